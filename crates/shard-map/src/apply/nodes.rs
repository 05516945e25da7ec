//! Commands that change the members of the cluster and of the metadata group.

use liveshard_model::{ClusterVersion, Error, GlobalShardId, NodeId, Result, TransferId};

use super::{edit_node, upgrade::check_join_follows_upgrade};
use crate::{
    JoinNode, Node, NodeLocation, NodeState, ShardMap, TransferEvent, TransferStage, VoterChange,
    map::allocate_id,
};

impl ShardMap {
    /// Returns the member that has registered `address` last.
    pub fn find_address_owner(&self, address: &str) -> Option<&Node> {
        (self.nodes.values().map(AsRef::as_ref))
            .filter(|node: &&Node| node.location.peer_address == address)
            .max_by_key(|node| node.location_version)
    }

    /// Returns the nodes that `join` replaces. Fails if its address has a newer owner.
    pub fn list_predecessors(&self, join: &JoinNode) -> Result<Vec<NodeId>> {
        let address = &join.location.peer_address;
        let address_owner = self.find_address_owner(address);
        if let Some(owner) = address_owner
            && owner.location_version > join.observed_version
        {
            return Err(Error::Unavailable(format!(
                "Peer {} registered the address {address} in map version {}, after the version {} \
                 that the joining node observed",
                owner.id, owner.location_version, join.observed_version
            )));
        }
        let owner_id = address_owner.map(|owner| owner.id);
        Ok(owner_id.into_iter().chain(join.predecessor_id).collect())
    }

    /// Names a shard with a replica on `node_id` that has no majority without it. Another replica
    /// counts if its node is not being removed, and `is_available` accepts it.
    pub fn find_dependent_shard(
        &self,
        node_id: NodeId,
        is_available: impl Fn(NodeId, GlobalShardId) -> bool,
    ) -> Option<String> {
        let (collection, shard, _) =
            self.iter_node_members(node_id)
                .find(|(_, shard, replica)| {
                    let remaining_count = (shard.replicas.iter().map(|other| other.node_id))
                        .filter(|&id| {
                            id != node_id && self.is_staying(id) && is_available(id, shard.key)
                        })
                        .count();
                    shard.replicas.contains(replica) && 2 * remaining_count <= shard.replicas.len()
                })?;
        let (shard_id, name) = (shard.key.shard_id, &collection.name);
        Some(format!("shard {shard_id} of collection `{name}`"))
    }

    /// Whether `node_id` is a member whose removal has not been committed.
    pub fn is_staying(&self, node_id: NodeId) -> bool {
        (self.nodes.get(&node_id)).is_some_and(|node| node.state != NodeState::Leaving)
    }

    /// A replaced node can never return, and its disk may merely be unmounted.
    fn check_replaceable(&self, node_id: NodeId) -> Result<()> {
        match self.find_dependent_shard(node_id, |_, _| true) {
            Some(shard) if self.is_staying(node_id) => Err(Error::InvalidInput(format!(
                "Cannot replace peer {node_id}: {shard} has no majority without it. Start it with \
                 its current data directory. If that is lost, remove it with `force` and recover \
                 the shard"
            ))),
            _ => Ok(()),
        }
    }
}

pub fn join_node(map: &mut ShardMap, join: &JoinNode) -> Result<()> {
    if map.find_node_by_token(join.join_token).is_some() {
        return Ok(());
    }
    check_join_follows_upgrade(map, join)?;
    let mut predecessors = Vec::new();
    for node_id in map.list_predecessors(join)? {
        map.check_replaceable(node_id)?;
        predecessors.extend(map.nodes.remove(&node_id));
    }
    let node_id = map.insert_node(join.join_token, join.location.clone());
    if map.cluster_version >= ClusterVersion::V3 {
        (predecessors.iter()).for_each(|node| map.replace_holder(node.id, node_id));
    }
    // Rebuilds give a successor the share that its predecessor still holds.
    let has_share =
        |node: &Node| !node.is_fill_pending && map.iter_node_members(node.id).next().is_some();
    if predecessors.iter().any(|node| has_share(node)) {
        map.end_fill(Some(node_id));
    }
    Ok(())
}

pub fn set_location(map: &mut ShardMap, node_id: NodeId, location: &NodeLocation) -> Result<()> {
    let version = map.version;
    let node = edit_node(map, node_id)?;
    node.location = location.clone();
    node.location_version = version;
    Ok(())
}

pub fn set_draining(map: &mut ShardMap, node_id: NodeId, is_draining: bool) -> Result<()> {
    let node = edit_node(map, node_id)?;
    node.state = match node.state {
        NodeState::Leaving => {
            return Err(Error::InvalidInput(format!(
                "Peer {node_id} is being removed"
            )));
        }
        _ if is_draining => NodeState::Draining,
        _ => NodeState::Active,
    };
    Ok(())
}

pub fn set_counted(map: &mut ShardMap, node_id: NodeId, is_counted: bool) -> Result<()> {
    if !is_counted && map.iter_node_members(node_id).next().is_some() {
        return Err(Error::InvalidInput(format!(
            "Peer {node_id} counts toward the node majority while it holds replicas"
        )));
    }
    edit_node(map, node_id)?.is_counted_in_majority = is_counted;
    Ok(())
}

pub fn remove_node(map: &mut ShardMap, node_id: NodeId, force: bool) -> Result<()> {
    if !map.nodes.contains_key(&node_id) {
        return Ok(());
    }
    if (map.nodes.values()).all(|node| node.id == node_id || node.state == NodeState::Leaving) {
        return Err(Error::InvalidInput(format!(
            "Cannot remove peer {node_id}: it is the last member of the cluster"
        )));
    }
    let replica_count = map.iter_node_members(node_id).count();
    if replica_count > 0 && !force {
        return Err(Error::InvalidInput(format!(
            "Cannot remove peer {node_id}: it holds {replica_count} shard replicas. \
             Drain the peer, move its shards, or set `force`"
        )));
    }
    if !force && map.cluster_version >= ClusterVersion::V3 {
        map.check_founder_removal(node_id)?;
    }
    edit_node(map, node_id)?.state = NodeState::Leaving;
    remove_leaving_nodes(map);
    Ok(())
}

fn remove_leaving_nodes(map: &mut ShardMap) {
    let metadata_group = map.metadata_group.clone();
    remove_matching_nodes(map, |node| {
        node.state == NodeState::Leaving && metadata_group.find_member(node.id).is_none()
    });
}

pub(super) fn remove_matching_nodes(map: &mut ShardMap, is_removed: impl Fn(&Node) -> bool) {
    const MAX_ADDRESS_COUNT: usize = 64;
    for node in map.nodes.clone().values().filter(|node| is_removed(node)) {
        map.nodes.remove(&node.id);
        (map.removed_addresses).push_front(node.location.peer_address.clone());
        if map.removed_addresses.len() > MAX_ADDRESS_COUNT {
            map.removed_addresses.pop_back();
        }
    }
}

pub fn start_voter_change(
    map: &mut ShardMap,
    added_node_ids: &[NodeId],
    removed_node_id: Option<NodeId>,
) -> Result<()> {
    let group = map.metadata_group.clone();
    let change = VoterChange {
        id: TransferId(allocate_id(&mut map.last_ids.transfer)),
        started_version: map.version,
        old_voters: group.voters.clone(),
        added: added_node_ids
            .iter()
            .map(|&node_id| map.allocate_replica(node_id))
            .collect(),
        removed: removed_node_id.and_then(|node_id| group.find_member(node_id)),
        stage: TransferStage::Running,
    };
    let new_voters = change.compute_new_voters();
    let is_valid = group.change.is_none()
        && added_node_ids
            .iter()
            .all(|&id| map.nodes.contains_key(&id) && group.find_member(id).is_none())
        && removed_node_id.is_some() == change.removed.is_some()
        && !new_voters.is_empty()
        && new_voters != group.voters;
    if !is_valid {
        return Err(Error::InvalidInput(format!(
            "Cannot add {added_node_ids:?} to and remove {removed_node_id:?} from {group:?}"
        )));
    }
    map.metadata_group.change = Some(change);
    Ok(())
}

pub fn advance_voter_change(
    map: &mut ShardMap,
    change_id: TransferId,
    event: &TransferEvent,
) -> Result<()> {
    let group = &mut map.metadata_group;
    let change = (group.change.take_if(|change| change.id == change_id)).ok_or_else(|| {
        Error::NotFound(format!(
            "Metadata voter change {change_id} is not in progress"
        ))
    })?;
    let next_stage = change.stage.apply_event(change_id, event, map.version)?;
    if *event == TransferEvent::Complete {
        group.voters = change.compute_new_voters();
    }
    group.change = next_stage.map(|stage| VoterChange { stage, ..change });
    remove_leaving_nodes(map);
    Ok(())
}
