//! Removes nodes. A lost node is accepted by exactly one of `remove --force` and `recover
//! without-peer`, and `status` proposes that one. See `journal/decisions/guarded-removals.md`.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use liveshard_model::{
    ClusterVersion, Error, NodeId, PENDING_VERIFICATION_TEXT, Remedy, ReplicaCondition, Result,
};
use liveshard_shard_map::{Command, Replica, Shard, ShardMap, WorkingReplicas, apply_command};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Cluster, Membership, majority_changes::WaitForDurableMap, metadata::METADATA_TIMEOUT,
    redundancy::Redundancy, reports::collect_reports,
};

/// How long one request waits for the verification of the remaining replicas, which then continues.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DURABLE_MAP_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ATTEMPT_COUNT: usize = 3;
pub(crate) const NO_MAJORITY_REASON: &str =
    "the reachable peers that have stored the current shard map are no node majority";

/// What the removal of each unreachable node would risk.
pub(crate) struct RemovalRisks<'a> {
    map: &'a Arc<ShardMap>,
    /// The later maps that a metadata leader may yet commit, or `None` if they are unknown.
    logged_maps: Option<Vec<Arc<ShardMap>>>,
    redundancy: Redundancy<'a>,
    has_node_majority: bool,
}

/// The replicas that a removal keeps and relies on.
struct KeptReplicas {
    /// The current map, and any later ones that may commit before the removal.
    maps: Vec<Arc<ShardMap>>,
    replicas: Vec<Replica>,
}

impl KeptReplicas {
    /// Selects among the other voters of the shards of `node_id`.
    fn from_maps(
        maps: Vec<Arc<ShardMap>>,
        node_id: NodeId,
        is_intact: impl Fn(NodeId, &Shard) -> bool,
    ) -> Self {
        let mut replicas = Vec::new();
        for (_, shard, member) in maps.iter().flat_map(|map| map.iter_node_members(node_id)) {
            replicas.extend(
                shard
                    .replicas
                    .iter()
                    .filter(|voter| **voter != member && is_intact(voter.node_id, shard)),
            );
        }
        Self { maps, replicas }
    }

    fn create_guard(&self) -> WorkingReplicas {
        self.replicas.iter().copied().collect()
    }

    /// Returns the error with which the metadata group would refuse the removal of `node_id`.
    fn check_guard(&self, node_id: NodeId) -> Result<()> {
        let command = create_forced_removal(node_id).with_guard(self.create_guard());
        (self.maps.iter()).try_for_each(|map| apply_command(map, &command).map(drop))
    }
}

/// The state of a forced removal before its submission.
enum Verdict {
    Safe(WorkingReplicas),
    /// Has the reason why only a recovery may remove the node.
    Unsafe(String),
    /// The remaining replicas would suffice, and their verification continues.
    Unverified,
}

impl<'a> RemovalRisks<'a> {
    /// Needs no metadata quorum. `has_quorum` says whether there is one.
    pub async fn collect_evidence(
        membership: &Membership,
        map: &'a Arc<ShardMap>,
        has_quorum: bool,
    ) -> Self {
        let mut lost_ids = BTreeSet::from_iter(map.nodes.keys().copied());
        lost_ids.retain(|&id| !membership.is_reachable(id));
        // After a power loss, the cached maps can lack committed commands.
        let collect_logged_maps = async {
            match has_quorum {
                true => Some(Vec::new()),
                false => membership.collect_logged_maps(map).await,
            }
        };
        let (redundancy, has_node_majority, logged_maps) = tokio::join!(
            Redundancy::collect_evidence(membership, map, has_quorum, lost_ids),
            is_stored_by_node_majority(membership, map),
            collect_logged_maps,
        );
        Self {
            map,
            logged_maps,
            redundancy,
            has_node_majority,
        }
    }

    /// Returns the maps to which the removal of `node_id` may apply.
    fn iter_maps(&self, node_id: NodeId) -> impl Iterator<Item = &Arc<ShardMap>> {
        ([self.map]
            .into_iter()
            .chain(self.logged_maps.iter().flatten()))
        .filter(move |map| map.is_staying(node_id))
    }

    fn find_dependent_shard(&self, node_id: NodeId) -> Option<String> {
        self.iter_maps(node_id).find_map(|map| {
            map.find_dependent_shard(node_id, |other_id, key| {
                (map.get_shard(key))
                    .is_some_and(|shard| self.redundancy.is_replica_confirmed(other_id, shard))
            })
        })
    }

    pub fn has_dependent_shard(&self, node_id: NodeId) -> bool {
        self.find_dependent_shard(node_id).is_some()
    }

    fn list_kept_replicas(&self, node_id: NodeId) -> KeptReplicas {
        let maps = self.iter_maps(node_id).cloned().collect();
        KeptReplicas::from_maps(maps, node_id, |other_id, shard| {
            self.redundancy.is_replica_confirmed(other_id, shard)
        })
    }

    fn describe_data_risk(&self, node_id: NodeId) -> Option<String> {
        if let Some(shard) = self.find_dependent_shard(node_id) {
            let cause = self
                .redundancy
                .find_unconfirmed_node(node_id)
                .map(|waiting_id| {
                    format!(
                        " (the disk of peer {waiting_id} may be an old copy, and no peer that ran \
                     beside it at the end is reachable)"
                    )
                });
            Some(format!(
                "{shard} has no intact majority without peer {node_id}, which may have the only \
                 copy of acknowledged writes{}",
                cause.unwrap_or_default()
            ))
        } else if self
            .list_kept_replicas(node_id)
            .check_guard(node_id)
            .is_err()
        {
            Some(format!(
                "a restore or the metadata group has no majority without peer {node_id}"
            ))
        } else {
            self.logged_maps.is_none().then(|| {
                format!(
                    "no majority of the metadata voters has read its log, so peer {node_id} may \
                     have replicas that the cached shard map lacks"
                )
            })
        }
    }

    /// Returns why only a recovery may remove `node_id`, or `None` if no known damage forbids its removal.
    pub fn describe_removal_risk(&self, node_id: NodeId) -> Option<String> {
        let data_risk = self.describe_data_risk(node_id);
        let majority_risk = (!self.has_node_majority).then(|| {
            format!(
                "{NO_MAJORITY_REASON}, so unreachable peers that still run would serve outdated \
                 data, and acknowledge writes that are then lost"
            )
        });
        let mut reasons = data_risk.into_iter().chain(majority_risk);
        Some(reasons.join("; ")).filter(|text| !text.is_empty() && self.map.is_staying(node_id))
    }

    /// Returns the command that accepts the removal of `node_id`.
    pub fn choose_remedy(&self, node_id: NodeId) -> Remedy {
        let risk = format!("Peer {node_id} can return only with an empty data directory");
        match self.describe_removal_risk(node_id) {
            None => Remedy {
                command: format!("liveshard remove {node_id} --force"),
                risk,
            },
            Some(reason) => Remedy {
                command: format!("liveshard recover without-peer {node_id}"),
                risk: format!(
                    "With --accept-data-loss, it removes the peer although {reason}. {risk}"
                ),
            },
        }
    }
}

/// Whether the other nodes may have missed a removal, and be a majority together with the removed node.
/// A smaller cluster had only voters before it, and a voter leaves only after a change of the voters.
pub fn is_tie_after_removal(map: &ShardMap, confirmed_ids: &BTreeSet<NodeId>) -> bool {
    const MAX_VOTER_COUNT: usize = 5;
    let (confirmed, unconfirmed) = (map.nodes.keys())
        .filter(|&&id| map.is_node_counted(id))
        .partition::<Vec<&NodeId>, _>(|id| confirmed_ids.contains(id));
    confirmed.len() == unconfirmed.len()
        && map.nodes.len() >= MAX_VOTER_COUNT
        && (map.nodes.len() as u64) < map.get_last_node_id().0
}

/// If so, no earlier set of counted nodes can still form a majority, even after restarts (G7).
pub(crate) async fn is_stored_by_node_majority(membership: &Membership, map: &ShardMap) -> bool {
    let request = &WaitForDurableMap(map.version);
    let mut reachable_ids = map.nodes.keys().copied().collect_vec();
    reachable_ids.retain(|&id| membership.is_reachable(id));
    let calls = reachable_ids.into_iter().map(|node_id| async move {
        let call = membership.transport.call(node_id, request);
        matches!(timeout(DURABLE_MAP_TIMEOUT, call).await, Ok(Ok(()))).then_some(node_id)
    });
    let (mut responses, mut storing_ids) = (FuturesUnordered::from_iter(calls), BTreeSet::new());
    while let Some(node_id) = responses.next().await {
        storing_ids.extend(node_id);
        if map.has_node_majority(|id| storing_ids.contains(&id))
            && !is_tie_after_removal(map, &storing_ids)
        {
            return true;
        }
    }
    false
}

pub(crate) fn create_forced_removal(node_id: NodeId) -> Command {
    Command::RemoveNode {
        node_id,
        force: true,
    }
}

fn create_verification_error(node_id: NodeId) -> Error {
    Error::Unavailable(format!(
        "Cannot remove peer {node_id} yet: {PENDING_VERIFICATION_TEXT}. That continues, so repeat \
         the request"
    ))
}

impl Cluster {
    /// Returns once the node has left the map. Removing an unknown node succeeds.
    pub async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()> {
        if !force {
            let map = self.prepare_planning().await?;
            map.check_holder_removal(node_id)?;
            self.require_stored_map(&map, node_id).await?;
            (self.submit_command(Command::RemoveNode { node_id, force })).await?;
        } else if self.is_node_lost(node_id).await? {
            self.remove_lost_node(node_id).await?;
        } else {
            self.remove_running_node(node_id).await?;
        }
        self.wait_for_removal(node_id).await
    }

    /// Removes a lost node whose forced removal is refused. Without `accepts_data_loss`, it fails with
    /// a description of the effects.
    pub async fn recover_without_node(
        &self,
        node_id: NodeId,
        accepts_data_loss: bool,
    ) -> Result<()> {
        let is_lost = self.is_node_lost(node_id).await?;
        self.membership.refresh_map_from_voters().await;
        if !self.load_map().nodes.contains_key(&node_id) {
            return Err(Error::NotFound(format!("Peer {node_id} is not a member")));
        }
        let verdict = match is_lost {
            true => Some(self.judge_lost_node(node_id).await),
            false => None,
        };
        let reason = match verdict.filter(|_| !self.is_node_reachable(node_id)) {
            None => {
                return Err(Error::InvalidInput(format!(
                    "Peer {node_id} is running. Drain it, or stop it before the recovery"
                )));
            }
            Some(Verdict::Safe(_)) => {
                return Err(Error::InvalidInput(format!(
                    "The removal of peer {node_id} needs no recovery. Run `liveshard remove \
                     {node_id} --force`"
                )));
            }
            Some(Verdict::Unsafe(reason)) => reason,
            Some(Verdict::Unverified) => PENDING_VERIFICATION_TEXT.into(),
        };
        let effects = format!("permanently removes peer {node_id}, although {reason}");
        if !accepts_data_loss {
            return Err(Error::from_unaccepted_data_loss(&effects));
        }
        tracing::warn!("the recovery {effects}");
        self.submit_forced_removal(node_id, None).await?;
        self.wait_for_removal(node_id).await
    }

    async fn remove_lost_node(&self, node_id: NodeId) -> Result<()> {
        let mut attempt_count = 0;
        loop {
            let guard = match self.judge_lost_node(node_id).await {
                Verdict::Safe(guard) => guard,
                Verdict::Unverified => return Err(create_verification_error(node_id)),
                Verdict::Unsafe(reason) => {
                    return Err(Error::InvalidInput(format!(
                        "Cannot remove peer {node_id}: {reason}. Start or reconnect the unreachable \
                         peers, and let repairs end. If the peers are lost, make sure that they are \
                         stopped, and run `liveshard recover without-peer {node_id}`"
                    )));
                }
            };
            attempt_count += 1;
            let runtime = &self.membership.runtime;
            runtime.pass_failpoint("cluster.submit_removal").await;
            match self.submit_forced_removal(node_id, Some(guard)).await {
                // The guard lacks the replicas that were assigned after its creation.
                Err(Error::InvalidInput(_)) if attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result.map(drop),
            }
        }
    }

    async fn judge_lost_node(&self, node_id: NodeId) -> Verdict {
        let result = self.verify_kept_replicas(node_id, || async {
            let has_quorum = self.membership.refresh_map_from_voters().await;
            let map = self.load_map();
            let risks = RemovalRisks::collect_evidence(&self.membership, &map, has_quorum).await;
            match risks.describe_removal_risk(node_id) {
                Some(reason) => Err(reason),
                None => Ok(risks.list_kept_replicas(node_id)),
            }
        });
        match result.await {
            Ok(Some(guard)) => Verdict::Safe(guard),
            Ok(None) => Verdict::Unverified,
            Err(reason) => Verdict::Unsafe(reason),
        }
    }

    /// Fails unless each shard of `node_id` keeps a majority of working replicas (F20). That is
    /// stricter than `Redundancy`, because a running node can be drained instead.
    async fn remove_running_node(&self, node_id: NodeId) -> Result<()> {
        let verification = self.verify_kept_replicas(node_id, || async {
            let map = self.prepare_planning().await?;
            self.require_stored_map(&map, node_id).await?;
            let node_ids = map.nodes.keys().copied().collect();
            let reports = collect_reports(&self.membership, node_ids).await;
            let kept = KeptReplicas::from_maps(vec![map], node_id, |id, shard| {
                (reports.find_condition(id, shard.key)).is_some_and(ReplicaCondition::is_working)
            });
            kept.check_guard(node_id).map(|()| kept)
        });
        let guard = (verification.await?).ok_or_else(|| create_verification_error(node_id))?;
        let command = create_forced_removal(node_id);
        self.submit_with_guard(command, Some(guard)).await.map(drop)
    }

    /// Returns the guard of a forced removal once the verified replicas suffice, or `None` after
    /// `VERIFICATION_TIMEOUT`. It repeats `select_replicas`, because a verification may find damage.
    async fn verify_kept_replicas<E, F: Future<Output = Result<KeptReplicas, E>>>(
        &self,
        node_id: NodeId,
        select_replicas: impl Fn() -> F,
    ) -> Result<Option<WorkingReplicas>, E> {
        let (membership, times) = (&self.membership, &self.verification_times);
        let start_time = self.start_verification(node_id);
        let mut deadline = None;
        let result = loop {
            let mut kept = match select_replicas().await {
                Ok(kept) => kept,
                Err(error) => break Err(error),
            };
            // An earlier release cannot verify on request, so its reported condition counts.
            let (verifiable_replicas, reported_replicas): (Vec<_>, Vec<_>) = (kept.replicas.iter())
                .partition(|replica| {
                    membership.supports_version(replica.node_id, ClusterVersion::V5)
                });
            let verified_ids = membership
                .poll_verifications(verifiable_replicas, start_time)
                .await;
            kept.replicas.retain(|replica| {
                verified_ids.contains(&replica.replica_id) || reported_replicas.contains(replica)
            });
            if kept.check_guard(node_id).is_ok() {
                break Ok(Some(kept.create_guard()));
            }
            if Instant::now() >= *deadline.get_or_insert(Instant::now() + VERIFICATION_TIMEOUT) {
                return Ok(None);
            }
            sleep(VERIFICATION_POLL_INTERVAL).await;
        };
        times.lock().remove(&node_id);
        result
    }

    /// Returns since when a verification counts. An earlier request's does not if the node has responded since.
    fn start_verification(&self, node_id: NodeId) -> Instant {
        let downtime = self
            .membership
            .transport
            .get_peer_status(node_id)
            .get_downtime();
        let mut times = self.verification_times.lock();
        let start_time = times.entry(node_id).or_insert_with(Instant::now);
        if !self.membership.is_reachable(node_id)
            && downtime.is_some_and(|downtime| downtime < start_time.elapsed())
        {
            *start_time = Instant::now();
        }
        *start_time
    }

    async fn require_stored_map(&self, map: &ShardMap, node_id: NodeId) -> Result<()> {
        if !map.is_staying(node_id) || is_stored_by_node_majority(&self.membership, map).await {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "Cannot remove peer {node_id}: {NO_MAJORITY_REASON}. Start or reconnect the other \
             peers. If they are lost, follow `liveshard status`"
        )))
    }

    async fn wait_for_removal(&self, node_id: NodeId) -> Result<()> {
        let removed = self.wait_for_map(|map| !map.nodes.contains_key(&node_id));
        timeout(METADATA_TIMEOUT, removed).await.map(drop).map_err(|_| {
            Error::UnknownOutcome(format!(
                "Peer {node_id} is still a metadata voter after {METADATA_TIMEOUT:?}. It will be \
                 removed once the other peers can form a quorum without it"
            ))
        })
    }
}
