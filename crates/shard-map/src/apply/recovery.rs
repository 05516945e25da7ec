//! Changes that continue a group without its majority. See `journal/decisions/majority-loss.md`.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{
    ClusterVersion, CollectionId, Error, GlobalShardId, MapVersion, NodeId, RecoveryId, Result,
    TransferId,
};

use super::{
    edit_shard, nodes::remove_matching_nodes, remove_entries, restrictions::clear_restrictions,
};
use crate::{
    NodeState, RecoverySource, Replica, Shard, ShardMap, Transfer, TransferCause, TransferOutcome,
    TransferStage, check_invariants, map::allocate_id,
};

/// Exceeds the number of versions, and of ids of one kind, that only lost nodes can have seen.
/// Releases 0.1.0 and 0.2.0 add this gap in a recovery.
const SKIP_ID_GAP: u64 = 1_000_000_000;
/// Also exceeds the skips that only lost nodes can have seen.
const RECOVERY_ID_GAP: u64 = 1_000 * SKIP_ID_GAP;
/// A recovery continues in one of this many ranges of `SKIP_ID_GAP` ids. Ids stay below 2^53 for at
/// least 140 recoveries.
const RECOVERY_RANGE_COUNT: u64 = 63_000;

impl ShardMap {
    /// Whether a metadata recovery lies between `version` and this map.
    pub fn has_recovery_after(&self, version: MapVersion) -> bool {
        spans_recovery(version, self.version)
    }

    /// Whether the map of `node_id` at `version` cannot precede this one, because it has a node that
    /// this one has never had. Ids beyond a gap prove nothing: another recovery may have allocated them.
    pub fn is_forked_from(&self, node_id: NodeId, version: MapVersion) -> bool {
        let last_id = self.last_ids.node;
        version <= self.version
            && node_id.0 > last_id
            && node_id.0 / SKIP_ID_GAP == last_id / SKIP_ID_GAP
    }

    /// Whether a metadata recovery lies between `earlier_map` and this map. Cluster version 3 records
    /// none, so there a gap counts as one unless a metadata voter predates it.
    pub fn is_recovered_from(&self, earlier_map: &ShardMap) -> bool {
        if self.cluster_version.min(earlier_map.cluster_version) >= ClusterVersion::V4 {
            return !(earlier_map.recovery_history).descends_from(&self.recovery_history);
        }
        self.has_recovery_after(earlier_map.version)
            && (self.metadata_group.voters.iter())
                .all(|voter| voter.replica_id > earlier_map.get_last_replica_id())
    }
}

/// Whether a recovery of the metadata group, or a `Command::SkipVersions`, lies between `version` and `later_version`.
pub fn spans_recovery(version: MapVersion, later_version: MapVersion) -> bool {
    later_version.0 / SKIP_ID_GAP > version.0 / SKIP_ID_GAP
}

/// Returns the first map of a new metadata group whose only voter is on `founder_id`. It supersedes
/// every version of the old group, and reuses none of that group's ids.
///
/// `logged_voters` has the voters of each shard whose log is ahead of `map`.
pub fn create_recovered_map(
    map: &ShardMap,
    founder_id: NodeId,
    lost_node_ids: &[NodeId],
    logged_voters: &BTreeMap<GlobalShardId, Vec<Replica>>,
    recovery_id: RecoveryId,
) -> Result<ShardMap> {
    let (previous_map, mut map) = (map, map.clone());
    remove_lost_nodes(&mut map, lost_node_ids)?;
    map.require_node(founder_id)?;
    let first_id = compute_first_id(map.version, recovery_id);
    for counter in list_counters(&mut map) {
        *counter = first_id;
    }
    if map.cluster_version >= ClusterVersion::V4 {
        map.recovery_history.append_recovery(recovery_id);
    }
    for node_id in map.nodes.clone().keys() {
        let node = Arc::make_mut(&mut map.nodes[node_id]);
        node.is_counted_in_majority = true;
        // No voter change remains that would end the removal.
        if node.state == NodeState::Leaving {
            node.state = NodeState::Draining;
        }
    }
    map.record_gap(previous_map);
    map.metadata_group.voters = vec![map.allocate_replica(founder_id)];
    map.metadata_group.change = None;
    clear_restrictions(&mut map);
    for (&global_shard_id, voters) in logged_voters {
        // The voters may have lost their majority, and this replica may be the only copy.
        let losing_replica = map
            .require_shard(global_shard_id)?
            .iter_members()
            .find(|member| {
                map.nodes.contains_key(&member.node_id)
                    && voters.iter().all(|voter| voter.node_id != member.node_id)
            });
        decide_voters(&mut map, global_shard_id, voters, losing_replica)?;
    }
    super::splits::update_splits(&mut map, previous_map);
    check_invariants(&map)
        .map_err(|violation| Error::Internal(format!("{violation} after a metadata recovery")))?;
    Ok(map)
}

/// Returns the value at which the version and all ids continue. It depends on the random `recovery_id`,
/// because a disk is the same whether or not it has missed another recovery. It lies in the lower half
/// of its range, so that only a gap leaves that range.
fn compute_first_id(version: MapVersion, RecoveryId(random_bits): RecoveryId) -> u64 {
    let range_index =
        (version.0 + RECOVERY_ID_GAP) / SKIP_ID_GAP + 1 + random_bits % RECOVERY_RANGE_COUNT;
    range_index * SKIP_ID_GAP + random_bits / RECOVERY_RANGE_COUNT % (SKIP_ID_GAP / 2)
}

fn list_counters(map: &mut ShardMap) -> [&mut u64; 5] {
    let ids = &mut map.last_ids;
    [
        &mut map.version.0,
        &mut ids.node,
        &mut ids.collection,
        &mut ids.replica,
        &mut ids.transfer,
    ]
}

/// Records all gaps from before cluster version 4 as one recovery, which the map version identifies.
pub(super) fn record_earlier_recoveries(map: &mut ShardMap) {
    if map.has_recovery_after(MapVersion::default()) {
        let recovery_id = RecoveryId(map.version.0);
        map.recovery_history.append_recovery(recovery_id);
    }
}

pub(super) fn skip_versions(map: &mut ShardMap, expected_version: MapVersion) -> Result<()> {
    let previous_version = MapVersion(map.version.0 - 1);
    if previous_version != expected_version {
        return Err(Error::Unavailable(format!(
            "The map version is {previous_version}, expected {expected_version}"
        )));
    }
    for counter in list_counters(map) {
        *counter += SKIP_ID_GAP;
    }
    Ok(())
}

/// Replaces the shard's transfer with one that has decided `voters`, which lets them act without any
/// earlier quorum. `losing_replica` is retained until they have committed the decision.
fn decide_voters(
    map: &mut ShardMap,
    global_shard_id: GlobalShardId,
    voters: &[Replica],
    losing_replica: Option<Replica>,
) -> Result<()> {
    let outcome = match losing_replica {
        None => TransferOutcome::Completed,
        Some(_) => TransferOutcome::Aborted {
            reason: "The shard's log excludes the replica".into(),
        },
    };
    let transfer = Transfer {
        id: TransferId(allocate_id(&mut map.last_ids.transfer)),
        global_shard_id,
        started_version: map.version,
        old_replicas: voters.to_vec(),
        added: losing_replica,
        removed: None,
        source_node_id: None,
        cause: TransferCause::Rebuild,
        stage: TransferStage::Finishing {
            outcome,
            decided_version: map.version,
        },
    };
    let shard = edit_shard(map, global_shard_id)?;
    shard.replicas = voters.to_vec();
    shard.transfer = Some(transfer);
    Ok(())
}

pub(super) fn remove_lost_nodes(map: &mut ShardMap, node_ids: &[NodeId]) -> Result<()> {
    remove_matching_nodes(map, |node| node_ids.contains(&node.id));
    if map.nodes.is_empty() {
        return Err(Error::InvalidInput(
            "Cannot remove all members of the cluster".into(),
        ));
    }
    Ok(())
}

impl ShardMap {
    /// Whether `Command::RecoverShard` may have changed a shard of the collection, or of one from which it
    /// was split. Cluster version 3 records none.
    pub fn may_have_recovered_shard(&self, collection_id: CollectionId) -> bool {
        self.collections
            .get(&collection_id)
            .is_some_and(|collection| {
                self.cluster_version < ClusterVersion::V4
                    || collection.split_origin.is_some()
                    || (collection.shards.iter())
                        .any(|shard| self.get_recovery_version(shard.key).is_some())
            })
    }
}

pub(super) fn recover_shard(
    map: &mut ShardMap,
    expected_shard: &Shard,
    source: &RecoverySource,
) -> Result<()> {
    let global_shard_id = expected_shard.key;
    if **map.require_shard(global_shard_id)? != *expected_shard {
        return Err(Error::Unavailable(format!(
            "Shard {global_shard_id} changed during its recovery. Repeat the request"
        )));
    }
    remove_entries(&mut map.queued_transfers, |request| {
        request.global_shard_id == global_shard_id
    });
    map.record_shard_recovery(global_shard_id);
    super::vector_names::cancel_pending_names(map, global_shard_id.collection_id)?;
    match source {
        RecoverySource::Survivors(replicas) => decide_voters(map, global_shard_id, replicas, None)?,
        RecoverySource::Empty(node_id) => {
            map.require_node(*node_id)?;
            let founder = map.allocate_replica(*node_id);
            let shard = edit_shard(map, global_shard_id)?;
            shard.replicas = vec![founder];
            shard.founding_replicas = vec![founder];
            shard.restored_version = None;
            shard.transfer = None;
        }
    }
    Ok(())
}
