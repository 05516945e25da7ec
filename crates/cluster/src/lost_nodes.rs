//! The nodes whose logs and votes will never return, so that no restarted replica waits for them (G8).
//!
//! A shard relies only on a committed removal. The metadata group must commit that removal, so its
//! replicas also rely on the request. A replica that has continued during a forced removal or a
//! join commits it itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{ClusterVersion, Error, MapVersion, NodeId, Result};
use liveshard_shard_map::{
    JoinNode, JoinToken, NodeState, ShardMap, WorkingReplicas, apply_command,
};
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Cluster, cluster::poll_until, metadata::Checkpoint, removal_markers::Marker,
    removals::create_forced_removal, unknown_voters::AwaitedPeer,
};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);
/// How long a metadata replica may rely on one announcement.
const ANNOUNCEMENT_LIFETIME: Duration = ANNOUNCEMENT_INTERVAL.saturating_mul(2);
/// By this time after an announcement, a metadata replica has either relied on it or never will.
const COMPLETION_DELAY: Duration = ANNOUNCEMENT_LIFETIME.saturating_add(ANNOUNCEMENT_INTERVAL);

/// Tells a metadata voter that a command which removes `node_id` is being submitted.
#[derive(Serialize, Deserialize)]
struct AnnounceRemoval {
    node_id: NodeId,
    /// False for a replacing join.
    is_forced: bool,
    /// Whether the sender's map, which may be stale, refuses the command.
    is_refused: bool,
}

impl Rpc for AnnounceRemoval {
    const NAME: &'static str = "cluster.announce_removal";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// Replaces `AnnounceRemoval` for a forced removal that the sender has checked. Since protocol version 5.
#[derive(Serialize, Deserialize)]
struct AnnounceGuardedRemoval {
    node_id: NodeId,
    guard: WorkingReplicas,
}

impl Rpc for AnnounceGuardedRemoval {
    const NAME: &'static str = "cluster.announce_guarded_removal";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// Replaces `AnnounceRemoval` for a join that the sender has checked.
#[derive(Serialize, Deserialize)]
struct AnnounceJoin {
    replaced_id: NodeId,
    join: JoinNode,
}

impl Rpc for AnnounceJoin {
    const NAME: &'static str = "cluster.announce_join";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKind {
    Refused,
    Join,
    ForcedRemoval,
}

/// When the latest announcement of each uncommitted removal expires.
#[derive(Default)]
pub(crate) struct RemovalRequests(Mutex<BTreeMap<(NodeId, RequestKind), Instant>>);

impl RemovalRequests {
    /// Returns the time at which the request expires.
    fn record_request(&self, node_id: NodeId, kind: RequestKind) -> Instant {
        let deadline = Instant::now() + ANNOUNCEMENT_LIFETIME;
        self.0.lock().insert((node_id, kind), deadline);
        deadline
    }

    pub fn record_join(&self, node_id: NodeId, is_refused: bool) {
        let kind = match is_refused {
            true => RequestKind::Refused,
            false => RequestKind::Join,
        };
        self.record_request(node_id, kind);
    }

    fn find_deadline(&self, node_id: NodeId, kind: RequestKind) -> Option<Instant> {
        self.0.lock().get(&(node_id, kind)).copied()
    }

    /// Returns the greatest kind among the unexpired requests of each node.
    fn list_requests(&self) -> BTreeMap<NodeId, RequestKind> {
        (self.0.lock().iter())
            .filter(|(_, deadline)| Instant::now() < **deadline)
            .map(|(request, _)| *request)
            .collect()
    }

    pub fn has_forced_request(&self, node_id: NodeId) -> bool {
        self.list_requests().get(&node_id) == Some(&RequestKind::ForcedRemoval)
    }

    pub fn has_accepted_request(&self, node_id: NodeId) -> bool {
        self.list_requests().get(&node_id) >= Some(&RequestKind::Join)
    }

    /// The node of a refused request may return with its log. Five voters tolerate one such node
    /// beside an old disk, so that request counts only while there is no other.
    pub fn has_request(&self, node_id: NodeId) -> bool {
        self.has_accepted_request(node_id) || self.list_requests().keys().eq([&node_id])
    }
}

pub(crate) fn is_removal_committed(map: &ShardMap, node_id: NodeId) -> bool {
    map.is_node_removed(node_id)
        || (map.nodes.get(&node_id)).is_some_and(|node| node.state == NodeState::Leaving)
}

impl Cluster {
    pub(crate) fn register_removal_handler(&self) {
        let (cluster, transport) = (self.clone(), &self.membership.transport);
        transport.register_handler(move |_, announcement: AnnounceRemoval| {
            let AnnounceRemoval {
                node_id,
                is_forced,
                is_refused,
            } = announcement;
            if is_forced {
                let completion = cluster
                    .clone()
                    .complete_forced_removal(node_id, is_refused, None);
                cluster.accept_and_complete(node_id, Marker::Forced, completion);
            } else if cluster.needs_announcement(node_id) {
                cluster.removal_requests.record_join(node_id, is_refused);
            }
            std::future::ready(())
        });
        let cluster = self.clone();
        transport.register_handler(move |_, AnnounceGuardedRemoval { node_id, guard }| {
            let completion =
                (cluster.clone()).complete_forced_removal(node_id, false, Some(guard.clone()));
            cluster.accept_and_complete(node_id, Marker::Guarded(guard), completion);
            std::future::ready(())
        });
        let cluster = self.clone();
        transport.register_handler(move |_, AnnounceJoin { replaced_id, join }| {
            let completion = cluster.clone().complete_join(replaced_id, join);
            cluster.accept_and_complete(replaced_id, Marker::Join, completion);
            std::future::ready(())
        });
    }

    pub(crate) fn needs_announcement(&self, node_id: NodeId) -> bool {
        self.needs_removal_evidence() && !self.is_node_reachable(node_id)
    }

    pub(crate) fn has_reachable_voter_majority(&self) -> bool {
        let voters = &self.load_map().metadata_group.voters;
        let reachable_count = (voters.iter())
            .filter(|voter| self.is_node_reachable(voter.node_id))
            .count();
        2 * reachable_count > voters.len()
    }

    /// Runs `completion`, which lets the metadata replica rely on the removal of `node_id`.
    fn accept_and_complete(
        &self,
        node_id: NodeId,
        marker: Marker,
        completion: impl Future<Output = ()> + Send + 'static,
    ) {
        if !self.needs_announcement(node_id) {
            return;
        }
        let cluster = self.clone();
        let task = async move {
            let acceptance = async {
                if cluster.ignore_maps_everywhere(node_id).await
                    && cluster.needs_announcement(node_id)
                {
                    completion.await;
                }
            };
            cluster.run_with_marker(node_id, marker, acceptance).await;
        };
        self.membership.runtime.spawn_task(task).detach();
    }

    /// Removes an unreachable node. Meanwhile, metadata replicas do not wait for it.
    pub(crate) async fn submit_forced_removal(
        &self,
        node_id: NodeId,
        guard: Option<WorkingReplicas>,
    ) -> Result<MapVersion> {
        let command = create_forced_removal(node_id);
        let announcement = AnnounceRemoval {
            node_id,
            is_forced: true,
            is_refused: apply_command(&self.load_map(), &command).is_err(),
        };
        let guarded_announcement =
            (guard.clone()).map(|guard| AnnounceGuardedRemoval { node_id, guard });
        let is_guarded = |voter_id| {
            guard.is_some() && (self.membership).supports_version(voter_id, ClusterVersion::V5)
        };
        // A waiting voter of an earlier release completes the removal without the guard.
        let map = self.load_map();
        let may_ignore_guard = guard.is_some()
            && (map.metadata_group.iter_members()).any(|member| {
                self.is_node_reachable(member.node_id) && !is_guarded(member.node_id)
            })
            && (self
                .membership
                .fetch_awaited_peers()
                .await
                .values()
                .flatten())
            .contains(&AwaitedPeer::Member(node_id));
        let submission = self.submit_with_guard(command, guard.clone());
        let submission = self.announce_during(vec![announcement], |id| !is_guarded(id), submission);
        let submission =
            self.announce_during(Vec::from_iter(guarded_announcement), is_guarded, submission);
        submission.await.map_err(|error| match error {
            Error::InvalidInput(cause) if may_ignore_guard => Error::UnknownOutcome(format!(
                "{cause}. A metadata voter of an earlier release may still complete the removal"
            )),
            // A metadata replica may have accepted an announcement.
            Error::Unavailable(cause) => {
                Error::UnknownOutcome(format!("{cause}. The removal may still take effect, once the waits that `liveshard status` \
                 lists have ended"))
            }
            error => error,
        })
    }

    /// While `request` runs, metadata replicas do not wait for the nodes that `join` replaces.
    pub(crate) async fn announce_join<T>(
        &self,
        join: &JoinNode,
        replaced_ids: &[NodeId],
        is_refused: bool,
        request: impl Future<Output = T>,
    ) -> T {
        if is_refused {
            let announcements = replaced_ids.iter().map(|&node_id| AnnounceRemoval {
                node_id,
                is_forced: false,
                is_refused,
            });
            return self
                .announce_during(announcements.collect(), |_| true, request)
                .await;
        }
        let announcements = replaced_ids.iter().map(|&replaced_id| AnnounceJoin {
            replaced_id,
            join: join.clone(),
        });
        self.announce_during(announcements.collect(), |_| true, request)
            .await
    }

    /// Repeats `announcements` to the metadata replicas that `is_recipient` accepts, until `request` ends.
    async fn announce_during<T>(
        &self,
        announcements: Vec<impl Rpc>,
        is_recipient: impl Fn(NodeId) -> bool,
        request: impl Future<Output = T>,
    ) -> T {
        let repeat_announcements = async {
            loop {
                let (map, mut calls) = (self.load_map(), Vec::new());
                for announcement in &announcements {
                    for member in map.metadata_group.iter_members() {
                        if is_recipient(member.node_id) {
                            calls
                                .push(self.membership.transport.call(member.node_id, announcement));
                        }
                    }
                }
                // The next announcement replaces one that fails.
                let round = timeout(ANNOUNCEMENT_INTERVAL, join_all(calls));
                drop(tokio::join!(round, sleep(ANNOUNCEMENT_INTERVAL)));
            }
        };
        tokio::select! {
            biased;
            output = request => output,
            never = repeat_announcements => never,
        }
    }

    /// If the metadata replica has continued without `replaced_id`, that node must not return with
    /// map versions that the group has lost, even if the joining process has ended. It stays only if
    /// a shard has come to need its disk.
    async fn complete_join(self, replaced_id: NodeId, join: JoinNode) {
        self.removal_requests.record_join(replaced_id, false);
        let has_returned = || self.is_node_reachable(replaced_id);
        let is_wait_over = || has_returned() || !self.needs_removal_evidence();
        if !poll_until(COMPLETION_DELAY, is_wait_over).await || has_returned() {
            return;
        }
        loop {
            sleep(COMPLETION_DELAY).await;
            let map = self.load_map();
            if is_removal_committed(&map, replaced_id)
                || map.find_node_by_token(join.join_token).is_some()
            {
                return;
            }
            if let Err(error) = self.repeat_join(&join).await {
                tracing::warn!(%replaced_id, %error, "cannot complete the replacement of the peer");
                if has_returned() {
                    return;
                }
            }
        }
    }

    /// If the metadata replica has continued without `node_id`, that node must not return with a
    /// longer log, even if the requester has failed or timed out. It stays only if `guard` refuses the
    /// removal, as it then does for the requester.
    async fn complete_forced_removal(
        self,
        node_id: NodeId,
        is_refused: bool,
        guard: Option<WorkingReplicas>,
    ) {
        let kind = match is_refused {
            true => RequestKind::Refused,
            false => RequestKind::ForcedRemoval,
        };
        let requests = &self.removal_requests;
        let mut deadline = requests.record_request(node_id, kind);
        sleep(ANNOUNCEMENT_INTERVAL).await;
        while !is_removal_committed(&self.load_map(), node_id) {
            if !self.needs_removal_evidence() {
                let command = create_forced_removal(node_id);
                match self.submit_with_guard(command, guard.clone()).await {
                    Ok(_) => {}
                    Err(error @ Error::InvalidInput(_)) if guard.is_some() => {
                        return tracing::warn!(%node_id, %error, "the announced removal is refused");
                    }
                    Err(error) => {
                        tracing::warn!(%node_id, %error, "cannot complete the removal of the peer yet");
                    }
                }
            } else if !is_refused
                && requests.find_deadline(node_id, kind) == Some(deadline)
                && !self.is_node_reachable(node_id)
                && self.has_reachable_voter_majority()
            {
                // The wait may need a further removal, so the latest announcement stays valid.
                deadline = requests.record_request(node_id, kind);
            } else if Instant::now() >= deadline + ANNOUNCEMENT_INTERVAL {
                return;
            }
            sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }

    /// Returns the map that a join will probably meet. After a power loss, the cached map can lack
    /// commands that the log of a waiting metadata replica has.
    pub(crate) async fn predict_map(&self, join_token: JoinToken) -> Arc<ShardMap> {
        let map = self.load_map();
        if self.needs_removal_evidence()
            && let Ok(Some(checkpoint)) = Checkpoint::read_file(&self.membership.runtime).await
            && let Some(group) = (self.client.replication).find_group(checkpoint.replica.replica_id)
        {
            let mut logged_map = checkpoint.map;
            for command in group.read_unapplied_commands().await {
                if let Ok(command) = postcard::from_bytes(&command)
                    && let Ok(next_map) = apply_command(&logged_map, &command)
                {
                    // A later map no longer has the nodes that this join replaces.
                    if next_map.find_node_by_token(join_token).is_some() {
                        break;
                    }
                    logged_map = Arc::new(next_map);
                }
            }
            return std::cmp::max_by_key(logged_map, map, |map| map.version);
        }
        map
    }

    /// Whether the metadata replica waits for a voter while its disk may
    /// be old, for the responses of dead peers, or for the maps that replace its outdated log.
    fn needs_removal_evidence(&self) -> bool {
        self.find_metadata_group().is_some_and(|group| {
            (group.is_awaiting_voter() && !group.is_disk_current())
                || (self.client.replication.lacks_confirmations(&group)
                    && self.has_reachable_voter_majority())
                || self.is_outdated_sole_voter()
        })
    }
}
