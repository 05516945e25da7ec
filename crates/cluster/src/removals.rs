//! Removes nodes. A lost node is accepted by exactly one of `remove --force` and `recover
//! without-peer`, and `status` proposes that one. See `journal/decisions/guarded-removals.md`.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use liveshard_model::{Error, NodeId, Remedy, ReplicaCondition, Result};
use liveshard_shard_map::{Command, ShardMap, WorkingReplicas, apply_command};
use tokio::time::timeout;

use crate::{
    Cluster, Membership, majority_changes::WaitForDurableMap, metadata::METADATA_TIMEOUT,
    redundancy::Redundancy, reports::collect_reports,
};

const DURABLE_MAP_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ATTEMPT_COUNT: usize = 3;
pub(crate) const NO_MAJORITY_REASON: &str =
    "the reachable peers that have stored the current shard map are no node majority";

/// What the removal of each unreachable node would risk.
pub(crate) struct RemovalRisks<'a> {
    map: &'a ShardMap,
    redundancy: Redundancy<'a>,
    guard: WorkingReplicas,
    has_node_majority: bool,
}

impl<'a> RemovalRisks<'a> {
    /// Needs no metadata quorum. `has_quorum` says whether there is one.
    pub async fn collect_evidence(
        membership: &Membership,
        map: &'a ShardMap,
        has_quorum: bool,
    ) -> Self {
        let mut lost_ids = BTreeSet::from_iter(map.nodes.keys().copied());
        lost_ids.retain(|&id| !membership.is_reachable(id));
        let (redundancy, has_node_majority) = tokio::join!(
            Redundancy::collect_evidence(membership, map, has_quorum, lost_ids),
            is_stored_by_node_majority(membership, map),
        );
        Self {
            map,
            guard: redundancy.create_guard(),
            redundancy,
            has_node_majority,
        }
    }

    pub fn has_dependent_shard(&self, node_id: NodeId) -> bool {
        self.redundancy.find_dependent_shard(node_id).is_some()
    }

    /// Returns why only a recovery may remove `node_id`, or `None` if its removal is safe.
    pub fn describe_removal_risk(&self, node_id: NodeId) -> Option<String> {
        let data_risk = match self.redundancy.find_dependent_shard(node_id) {
            Some(shard) => Some(format!(
                "{shard} has no intact majority without peer {node_id}, which may have the only \
                 copy of acknowledged writes"
            )),
            None => {
                let command = create_forced_removal(node_id).with_guard(self.guard.clone());
                (apply_command(self.map, &command).is_err()).then(|| {
                    format!(
                        "a restore or the metadata group has no majority without peer {node_id}"
                    )
                })
            }
        };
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
        let has_quorum = self.membership.refresh_map_from_voters().await;
        let map = self.load_map();
        if !map.nodes.contains_key(&node_id) {
            return Err(Error::NotFound(format!("Peer {node_id} is not a member")));
        }
        let risks = RemovalRisks::collect_evidence(&self.membership, &map, has_quorum).await;
        if !is_lost || self.is_node_reachable(node_id) {
            return Err(Error::InvalidInput(format!(
                "Peer {node_id} is running. Drain it, or stop it before the recovery"
            )));
        }
        let Some(reason) = risks.describe_removal_risk(node_id) else {
            return Err(Error::InvalidInput(format!(
                "The removal of peer {node_id} needs no recovery. Run `{}`",
                risks.choose_remedy(node_id).command
            )));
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
            let has_quorum = self.membership.refresh_map_from_voters().await;
            let map = self.load_map();
            let risks = RemovalRisks::collect_evidence(&self.membership, &map, has_quorum).await;
            if let Some(reason) = risks.describe_removal_risk(node_id) {
                return Err(Error::InvalidInput(format!(
                    "Cannot remove peer {node_id}: {reason}. Start or reconnect the unreachable \
                     peers, and let repairs end. If the peers are lost, make sure that they are \
                     stopped, and run `{}`",
                    risks.choose_remedy(node_id).command
                )));
            }
            attempt_count += 1;
            match self.submit_forced_removal(node_id, Some(risks.guard)).await {
                // The guard lacks the replicas that were assigned after `map`.
                Err(Error::InvalidInput(_)) if attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result.map(drop),
            }
        }
    }

    /// Fails unless each shard of `node_id` keeps a majority of working replicas (F20). That is
    /// stricter than `Redundancy`, because a running node can be drained instead.
    async fn remove_running_node(&self, node_id: NodeId) -> Result<()> {
        let map = self.prepare_planning().await?;
        self.require_stored_map(&map, node_id).await?;
        let node_ids = map.nodes.keys().copied().collect();
        let reports = collect_reports(&self.membership, node_ids).await;
        let guard = WorkingReplicas::from_map(&map, &[node_id].into(), |id, shard| {
            (reports.find_condition(id, shard.key)).is_some_and(ReplicaCondition::is_working)
        });
        let command = create_forced_removal(node_id);
        self.submit_with_guard(command, Some(guard)).await.map(drop)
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
