//! The conditions of `Command::Guarded`. They compare the maps before and after the inner command,
//! so they cover every command that removes a node or assigns replicas.

use std::collections::BTreeSet;

use itertools::Itertools;
use liveshard_model::{Error, GlobalShardId, NodeId, ReplicaId, Result};
use serde::{Deserialize, Serialize};

use crate::{Command, NodeState, Replica, Shard, ShardMap};

/// The shard replicas that worked when a removal was planned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingReplicas(BTreeSet<ReplicaId>);

impl FromIterator<Replica> for WorkingReplicas {
    fn from_iter<T: IntoIterator<Item = Replica>>(replicas: T) -> Self {
        Self(
            replicas
                .into_iter()
                .map(|replica| replica.replica_id)
                .collect(),
        )
    }
}

impl WorkingReplicas {
    /// Selects among the other voters of the shards of `removed_ids`.
    pub fn from_map(
        map: &ShardMap,
        removed_ids: &BTreeSet<NodeId>,
        is_working: impl Fn(NodeId, &Shard) -> bool,
    ) -> Self {
        let mut replica_ids = BTreeSet::new();
        for (_, shard, _) in removed_ids.iter().flat_map(|&id| map.iter_node_members(id)) {
            let voters = shard.replicas.iter().filter(|voter| {
                !removed_ids.contains(&voter.node_id) && is_working(voter.node_id, shard)
            });
            replica_ids.extend(voters.map(|voter| voter.replica_id));
        }
        Self(replica_ids)
    }

    pub fn has_replica(
        &self,
        map: &ShardMap,
        node_id: NodeId,
        global_shard_id: GlobalShardId,
    ) -> bool {
        (map.get_shard(global_shard_id))
            .and_then(|shard| shard.find_replica(node_id))
            .is_some_and(|replica| self.0.contains(&replica.replica_id))
    }
}

pub(super) fn check_change(
    command: &Command,
    previous_map: &ShardMap,
    map: &ShardMap,
    working_replicas: &WorkingReplicas,
) -> Result<()> {
    if let Command::RemoveNode {
        node_id,
        force: false,
    } = *command
    {
        previous_map.check_holder_removal(node_id)?;
    }
    if !previous_map.nodes.ptr_eq(&map.nodes) {
        for &node_id in previous_map.nodes.keys() {
            if previous_map.is_staying(node_id) && !map.is_staying(node_id) {
                check_removal(map, node_id, working_replicas)?;
            }
        }
    }
    if !previous_map.collections.ptr_eq(&map.collections) {
        for shard in map.iter_shards() {
            match previous_map.get_shard(shard.key) {
                // The children of a split stay beside their parents, even on a draining node.
                None if map.is_collection_hidden(shard.key.collection_id) => {}
                None => check_placement(map, shard)?,
                Some(previous_shard) => check_replica_change(map, previous_shard, shard)?,
            }
        }
    }
    Ok(())
}

fn check_removal(map: &ShardMap, node_id: NodeId, working: &WorkingReplicas) -> Result<()> {
    let is_working = |id, key| working.has_replica(map, id, key);
    if let Some(shard) = map.find_dependent_shard(node_id, is_working) {
        return Err(Error::InvalidInput(format!(
            "Cannot remove peer {node_id}: {shard} would lose its majority. Start its other peers, \
             or drain this peer first"
        )));
    }
    // A leaving node still votes, whereas a replaced one has left at once.
    let loses_majority = |voters: Vec<Replica>| {
        let member_count = (voters.iter())
            .filter(|voter| map.nodes.contains_key(&voter.node_id))
            .count();
        voters.iter().any(|voter| voter.node_id == node_id) && 2 * member_count <= voters.len()
    };
    if map.metadata_group.iter_voter_sets().any(loses_majority) {
        return Err(Error::InvalidInput(format!(
            "Cannot remove peer {node_id}: the metadata group would lose its majority. Wait until \
             it has replaced its removed voters"
        )));
    }
    let needs_node = |founders: &Vec<Replica>| {
        founders.iter().any(|founder| founder.node_id == node_id)
            && !has_staying_majority(map, founders)
    };
    match (map.restores.values()).find(|restore| restore.replicas.values().any(needs_node)) {
        Some(restore) => Err(Error::InvalidInput(format!(
            "Cannot remove peer {node_id}: the restore of {} would lose its majority. Wait for its end",
            restore.scope
        ))),
        None => Ok(()),
    }
}

fn has_staying_majority(map: &ShardMap, voters: &[Replica]) -> bool {
    let staying_voters = voters.iter().filter(|voter| map.is_staying(voter.node_id));
    2 * staying_voters.count() > voters.len()
}

fn check_placement(map: &ShardMap, shard: &Shard) -> Result<()> {
    let is_active =
        |id: &NodeId| map.nodes.get(id).map(|node| node.state) == Some(NodeState::Active);
    match shard.list_node_ids().into_iter().find(|id| !is_active(id)) {
        Some(node_id) => Err(Error::Unavailable(format!(
            "Peer {node_id} was drained or removed while collection `{}` was being created",
            map.collections[&shard.key.collection_id].name
        ))),
        None => Ok(()),
    }
}

/// A cutover, a restore or a recovery needs a majority of its voters on staying nodes. So does the
/// deletion of a losing replica, which may otherwise be the last copy.
fn check_replica_change(map: &ShardMap, previous_shard: &Shard, shard: &Shard) -> Result<()> {
    let is_staying = |replica: &Replica| map.is_staying(replica.node_id);
    let deletes_copy = (previous_shard.iter_members())
        .any(|member| shard.find_member(member.node_id) != Some(member) && is_staying(&member));
    if shard.replicas == previous_shard.replicas && !deletes_copy {
        return Ok(());
    }
    let promotes_removed_target = (previous_shard.transfer.iter())
        .filter_map(|transfer| transfer.added.filter(|_| transfer.is_running()))
        .any(|added| shard.replicas.contains(&added) && !is_staying(&added));
    if promotes_removed_target || !has_staying_majority(map, &shard.replicas) {
        let mut removed_ids = (shard.list_node_ids().into_iter()).filter(|&id| !map.is_staying(id));
        return Err(Error::Unavailable(format!(
            "The change of shard {} relies on the removed peers [{}]",
            shard.key,
            removed_ids.join(", ")
        )));
    }
    Ok(())
}
