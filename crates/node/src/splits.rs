//! Implements `SplitService`.

use std::collections::BTreeMap;

use async_trait::async_trait;
use liveshard_model::{
    CollectionId, Error, NodeId, Result, SplitOverview, SplitPeerPlan, SplitPlan, SplitService,
    SplitState,
};
use liveshard_routing::{find_in_recent_map, read_current_map, require_collection};
use liveshard_shard_map::{Planner, SplitCommand, SplitStage};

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
        let (cluster, known_splits) = (&components.cluster, map.splits.clone());
        let plan_split = move |planner: Planner| plan_split(planner, collection_id, shard_count);
        let mut plan = cluster.observe_and_plan(map, plan_split).await?;
        (components.replica_admission)
            .reserve_children(collection_id, &plan, is_dry_run)
            .await?;
        if is_dry_run {
            return Ok(plan);
        }
        let command = SplitCommand::Begin {
            collection_id,
            shard_count,
        };
        let id = cluster.submit_command(command.into()).await?;
        // A concurrent request may have passed the check with the same free space.
        let map = cluster.load_map();
        if map.splits.contains_key(&id)
            && (map.splits.range(..id)).any(|(id, _)| !known_splits.contains_key(id))
            && let Err(error) = cluster.observe_and_plan(map, plan_split).await
        {
            let reason = error.to_string();
            match (cluster.submit_command(SplitCommand::Cancel { id, reason }.into())).await {
                Ok(_) => return Err(error),
                Err(error) => tracing::warn!(split_id = id.0, %error, "cannot cancel the split"),
            }
        }
        plan.split_id = Some(id);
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

/// Returns the disk space that the splits before that of `collection_id` may still take on each node.
/// A split has written its files at its decision.
fn estimate_reserved_bytes(
    planner: &Planner,
    collection_id: CollectionId,
) -> BTreeMap<NodeId, u64> {
    let splits = (planner.map.splits.values())
        .take_while(|split| split.parent_id != collection_id)
        .filter(|split| split.stage == SplitStage::Preparing);
    let mut byte_counts = BTreeMap::new();
    for shard in splits.flat_map(|split| &planner.map.collections[&split.parent_id].shards) {
        for node_id in shard.list_node_ids() {
            *byte_counts.entry(node_id).or_default() += planner.estimate_required_bytes(shard.key);
        }
    }
    byte_counts
}

/// Fails if a node lacks the disk space.
fn plan_split(
    planner: Planner,
    collection_id: CollectionId,
    shard_count: u32,
) -> Result<SplitPlan> {
    let (collection, mut peers) = (&planner.map.collections[&collection_id], BTreeMap::new());
    let reserved_byte_counts = estimate_reserved_bytes(&planner, collection_id);
    let get_reserved_bytes = |peer_id| reserved_byte_counts.get(&peer_id).copied().unwrap_or(0);
    for shard in &collection.shards {
        for peer_id in shard.list_node_ids() {
            let peer = peers.entry(peer_id).or_insert_with(|| SplitPeerPlan {
                peer_id,
                new_replica_count: 0,
                required_bytes: 0,
                free_bytes: (planner.observations.free_byte_counts.get(&peer_id))
                    .map(|bytes| bytes.saturating_sub(get_reserved_bytes(peer_id))),
            });
            peer.new_replica_count += (shard_count / collection.config.shard_count) as usize;
            peer.required_bytes += planner.estimate_required_bytes(shard.key);
        }
    }
    for peer in peers.values() {
        if let Some(free_bytes) = peer.free_bytes.filter(|&bytes| bytes < peer.required_bytes) {
            let remedy = match get_reserved_bytes(peer.peer_id) {
                0 => "Move replicas away from it".into(),
                bytes => format!("Wait for the running splits, which reserve {bytes} bytes"),
            };
            return Err(Error::DiskFull(format!(
                "The split of collection `{}` requires {} bytes on peer {}, which has {free_bytes} \
                 bytes available. {remedy}, or add disk space",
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
