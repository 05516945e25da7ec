//! Planning of new collections.

use itertools::Itertools;
use liveshard_model::{
    CollectionConfig, CreateCollection, Error, NodeId, Result, limits::DEFAULT_REPLICATION_FACTOR,
};

use crate::{
    Command, NodeState, Planner,
    apply::check_config,
    placement::{Candidate, place_replicas},
};

impl Planner<'_> {
    /// Applies the defaults of `request` and places its replicas on the reachable active nodes.
    /// If those are too few, an unreachable one may get replicas too.
    pub fn plan_collection(&self, name: &str, request: CreateCollection) -> Result<Command> {
        let map = self.map;
        let replica_counts = map.count_node_members();
        let leader_counts = map
            .iter_shards()
            .counts_by(|shard| shard.replicas[0].node_id);
        let candidates = (map.nodes.values())
            .filter(|node| node.state == NodeState::Active && self.is_reachable(node.id))
            .map(|node| Candidate {
                node_id: node.id,
                rack: node.location.get_rack(),
                replica_count: replica_counts[&node.id],
                leader_count: leader_counts.get(&node.id).copied().unwrap_or(0),
            })
            .collect_vec();
        if candidates.is_empty() {
            return Err(Error::Unavailable(format!(
                "Cannot place collection `{name}`: every peer is draining or unreachable"
            )));
        }
        let config = CollectionConfig {
            vectors: request.vectors,
            shard_count: request.shard_count.unwrap_or(candidates.len() as u32),
            replication_factor: request
                .replication_factor
                .unwrap_or(DEFAULT_REPLICATION_FACTOR),
            payload_schema: Default::default(),
            tuning: request.tuning,
        };
        check_config(&config)?;
        let replication_factor = config.replication_factor as usize;
        let absent_id = self.find_absent_founder(candidates.len(), replication_factor);
        let mut placement =
            place_replicas(candidates, config.shard_count as usize, replication_factor);
        (placement.iter_mut()).for_each(|node_ids| node_ids.extend(absent_id));
        Ok(Command::CreateCollection {
            name: name.to_owned(),
            placement,
            config,
        })
    }

    /// Returns an unreachable node that gets a replica of every shard, and so votes as soon as it
    /// returns. Only beside an even `reachable_count` does it cost no fault tolerance until then.
    fn find_absent_founder(
        &self,
        reachable_count: usize,
        replication_factor: usize,
    ) -> Option<NodeId> {
        (self.map.nodes.values())
            .filter(|_| reachable_count < replication_factor && reachable_count.is_multiple_of(2))
            // A replica on any other node would add a dead node to those that the node majority counts.
            .filter(|node| node.state == NodeState::Active && node.is_counted_in_majority)
            .map(|node| node.id)
            .find(|&node_id| !self.is_reachable(node_id))
    }
}
