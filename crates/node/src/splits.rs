//! Implements `SplitService`.

use std::collections::BTreeMap;

use async_trait::async_trait;
use liveshard_model::{
    CollectionId, Error, Result, SplitOverview, SplitPeerPlan, SplitPlan, SplitService, SplitState,
};
use liveshard_routing::{find_in_recent_map, read_current_map, require_collection};
use liveshard_shard_map::{Planner, SplitCommand};

use crate::node::Node;

#[async_trait]
impl SplitService for Node {
    async fn split_collection(
        &self,
        name: &str,
        shard_count: u32,
        is_dry_run: bool,
    ) -> Result<SplitPlan> {
        let (components, _permit) = self.admit_request()?;
        let map = components.cluster.prepare_planning().await?;
        let collection_id = require_collection(&map, name)?.id;
        map.check_split(collection_id, shard_count)?;
        let plan_split = move |planner: Planner| plan_split(planner, collection_id, shard_count);
        let mut plan = components.cluster.observe_and_plan(map, plan_split).await?;
        if !is_dry_run {
            let command = SplitCommand::Begin {
                collection_id,
                shard_count,
            };
            plan.split_id = Some(components.cluster.submit_command(command.into()).await?);
        }
        Ok(plan)
    }

    async fn find_split(&self, name: &str) -> Result<Option<SplitOverview>> {
        let (components, _permit) = self.admit_request()?;
        let mut map = find_in_recent_map(&components.cluster, |map| {
            require_collection(map, name).map(|_| map.clone())
        })
        .await?;
        // Only the current map shows that no split runs.
        if map.find_split(require_collection(&map, name)?.id).is_none() {
            map = read_current_map(&components.cluster).await?;
        }
        let collection = require_collection(&map, name)?;
        if let Some(split) = map.find_split(collection.id) {
            return Ok(Some(
                components.reconciler.describe_split(&map, split).await,
            ));
        }
        Ok(map
            .find_cancelled_split(collection.id)
            .map(|split| SplitOverview {
                split_id: split.id,
                collection_name: collection.name.clone(),
                previous_shard_number: collection.config.shard_count,
                shard_number: split.shard_count,
                state: SplitState::Cancelled,
                replica_count: 0,
                ready_replica_count: 0,
                prepared_fraction: 0.0,
                waits_for: None,
                cancellation_reason: Some(split.reason.clone()),
            }))
    }

    async fn cancel_split(&self, name: &str) -> Result<()> {
        let (components, _permit) = self.admit_request()?;
        let map = components.cluster.read_linearizable_map().await?;
        let split = (map.find_split(require_collection(&map, name)?.id))
            .ok_or_else(|| Error::NotFound(format!("Collection `{name}` is not being split")))?;
        let command = SplitCommand::Cancel {
            id: split.id,
            reason: "An operator cancelled the split".into(),
        };
        components
            .cluster
            .submit_command(command.into())
            .await
            .map(drop)
    }
}

/// Fails if a node lacks the disk space.
fn plan_split(
    planner: Planner,
    collection_id: CollectionId,
    shard_count: u32,
) -> Result<SplitPlan> {
    let (collection, mut peers) = (&planner.map.collections[&collection_id], BTreeMap::new());
    for shard in &collection.shards {
        for peer_id in shard.list_node_ids() {
            let peer = peers.entry(peer_id).or_insert_with(|| SplitPeerPlan {
                peer_id,
                new_replica_count: 0,
                required_bytes: 0,
                free_bytes: planner.observations.free_byte_counts.get(&peer_id).copied(),
            });
            peer.new_replica_count += (shard_count / collection.config.shard_count) as usize;
            peer.required_bytes += planner.estimate_required_bytes(shard.key);
        }
    }
    for peer in peers.values() {
        if let Some(free_bytes) = peer.free_bytes.filter(|&bytes| bytes < peer.required_bytes) {
            return Err(Error::DiskFull(format!(
                "The split of collection `{}` requires {} bytes on peer {}, which has {free_bytes} \
                 bytes available. Move replicas away from it, or add disk space",
                collection.name, peer.required_bytes, peer.peer_id
            )));
        }
    }
    Ok(SplitPlan {
        split_id: None,
        collection_name: collection.name.clone(),
        previous_shard_number: collection.config.shard_count,
        shard_number: shard_count,
        peers: peers.into_values().collect(),
    })
}
