//! Planning of new collections.

use itertools::Itertools;
use liveshard_model::{CollectionConfig, CreateCollection, Error, Result};

use crate::{
    Command, DEFAULT_REPLICATION_FACTOR, NodeState, Planner,
    apply::check_config,
    placement::{Candidate, place_replicas},
};

impl Planner<'_> {
    /// Applies the defaults of `request` and places its replicas on the reachable active nodes.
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
        Ok(Command::CreateCollection {
            name: name.to_owned(),
            placement: place_replicas(
                candidates,
                config.shard_count as usize,
                config.replication_factor as usize,
            ),
            config,
        })
    }
}
