//! The nodes whose logs and votes will never return, so that no restarted replica waits for them (G8).
//!
//! A shard relies only on a committed removal. The metadata group must commit that removal, so its
//! replicas also rely on the request. A replica that has continued during a forced removal commits
//! that removal itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_model::{Error, MapVersion, NodeId, Result};
use liveshard_shard_map::{Command, NodeState, ShardMap, apply_command};
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, metadata::Checkpoint};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);
/// How long a metadata replica may rely on one announcement.
const ANNOUNCEMENT_LIFETIME: Duration = ANNOUNCEMENT_INTERVAL.saturating_mul(2);

/// Tells a metadata voter that a command which removes `node_id` is being submitted.
#[derive(Serialize, Deserialize)]
struct AnnounceRemoval {
    node_id: NodeId,
    /// False for a replacing join, which the joining node repeats until it commits.
    is_forced: bool,
    /// Whether the sender's map, which may be stale, refuses the command.
    is_refused: bool,
}

impl Rpc for AnnounceRemoval {
    const NAME: &'static str = "cluster.announce_removal";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// When the latest announcement of each uncommitted removal expires, and its `is_refused`.
#[derive(Default)]
pub(crate) struct RemovalRequests(Mutex<BTreeMap<NodeId, (Instant, bool)>>);

impl RemovalRequests {
    fn record_request(&self, node_id: NodeId, is_refused: bool) {
        let deadline = Instant::now() + ANNOUNCEMENT_LIFETIME;
        self.0.lock().insert(node_id, (deadline, is_refused));
    }

    /// The node of a refused request may return with its log. Five voters tolerate one such node
    /// beside an old disk, so that request counts only while there is no other.
    pub fn has_request(&self, node_id: NodeId) -> bool {
        let (now, mut requests) = (Instant::now(), self.0.lock());
        requests.retain(|_, (deadline, _)| now < *deadline);
        (requests.get(&node_id)).is_some_and(|(_, is_refused)| !is_refused || requests.len() == 1)
    }
}

pub(crate) fn is_removal_committed(map: &ShardMap, node_id: NodeId) -> bool {
    map.is_node_removed(node_id)
        || (map.nodes.get(&node_id)).is_some_and(|node| node.state == NodeState::Leaving)
}

impl Cluster {
    pub(crate) fn register_removal_handler(&self) {
        let cluster = self.clone();
        let handle_announcement = move |_, announcement: AnnounceRemoval| {
            let node_id = announcement.node_id;
            if cluster.needs_removal_evidence() && !cluster.is_node_reachable(node_id) {
                cluster
                    .removal_requests
                    .record_request(node_id, announcement.is_refused);
                if announcement.is_forced {
                    let completion = cluster.clone().complete_forced_removal(node_id);
                    cluster.membership.runtime.spawn_task(completion).detach();
                }
            }
            std::future::ready(())
        };
        (self.membership.transport).register_handler(handle_announcement);
    }

    /// Submits `command`, which removes `node_ids`. Meanwhile, metadata replicas do not wait for
    /// those nodes.
    pub(crate) async fn submit_removal(
        &self,
        command: Command,
        node_ids: Vec<NodeId>,
    ) -> Result<MapVersion> {
        let is_forced = matches!(command, Command::RemoveNode { .. });
        let is_refused = apply_command(&self.load_map(), &command).is_err();
        let announce_removals = async {
            loop {
                let announcements = (node_ids.iter()).map(|&node_id| {
                    self.announce_removal(AnnounceRemoval {
                        node_id,
                        is_forced,
                        is_refused,
                    })
                });
                tokio::join!(join_all(announcements), sleep(ANNOUNCEMENT_INTERVAL));
            }
        };
        tokio::select! {
            biased;
            result = self.submit_command(command) => result.map_err(|error| match error {
                // A metadata replica may have accepted an announcement.
                Error::Unavailable(cause) if is_forced => {
                    Error::UnknownOutcome(format!("{cause}. The removal may still take effect"))
                }
                error => error,
            }),
            never = announce_removals => never,
        }
    }

    async fn announce_removal(&self, announcement: AnnounceRemoval) {
        let (map, transport) = (self.load_map(), &self.membership.transport);
        let calls = (map.metadata_group.iter_members())
            .map(|member| transport.call(member.node_id, &announcement));
        // The next announcement replaces one that fails.
        let _ = timeout(ANNOUNCEMENT_INTERVAL, join_all(calls)).await;
    }

    /// If the metadata replica has continued without `node_id`, that node must not return with a
    /// longer log, even if the requester has failed or timed out.
    async fn complete_forced_removal(self, node_id: NodeId) {
        sleep(ANNOUNCEMENT_LIFETIME + ANNOUNCEMENT_INTERVAL).await;
        while !self.needs_removal_evidence() && !is_removal_committed(&self.load_map(), node_id) {
            let command = Command::RemoveNode {
                node_id,
                force: true,
            };
            if let Err(error) = self.submit_command(command).await {
                tracing::warn!(%node_id, %error, "cannot complete the removal of the peer yet");
                sleep(ANNOUNCEMENT_LIFETIME).await;
            }
        }
    }

    /// Returns the map that a join will probably meet. After a power loss, the cached map can lack
    /// commands that the log of a waiting metadata replica has.
    pub(crate) async fn predict_map(&self) -> Arc<ShardMap> {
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
                    logged_map = Arc::new(next_map);
                }
            }
            return std::cmp::max_by_key(logged_map, map, |map| map.version);
        }
        map
    }

    /// Whether the metadata replica waits for a voter, and its disk may be old.
    fn needs_removal_evidence(&self) -> bool {
        let map = self.membership.store.load_received_map();
        (map.metadata_group.find_member(self.get_node_id()))
            .and_then(|member| self.client.replication.find_group(member.replica_id))
            .is_some_and(|group| group.is_awaiting_voter() && !group.is_disk_current())
    }
}
