//! Caches the [`CoverPlan`] of each collection.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use itertools::Itertools;
use liveshard_model::{CollectionId, NodeId};
use liveshard_shard_map::Collection;
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cover_plan::CoverPlan;

/// A plan may miss the failure or the return of a node for this long, which affects only the balance.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct CoverPlans(Mutex<BTreeMap<CollectionId, Entry>>);

struct Entry {
    collection: Weak<Collection>,
    check_time: Instant,
    /// The live replica nodes of each shard, and whether the shards are large.
    inputs: (Vec<Vec<NodeId>>, bool),
    plan: Arc<CoverPlan>,
}

impl CoverPlans {
    pub fn get_plan(&self, transport: &Transport, collection: &Arc<Collection>) -> Arc<CoverPlan> {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        if let Some(entry) = entries.get(&collection.id)
            && entry.collection.as_ptr() == Arc::as_ptr(collection)
            && now < entry.check_time + CHECK_INTERVAL
        {
            return entry.plan.clone();
        }
        let shard_nodes = collection.shards.iter().map(|shard| {
            let mut node_ids = shard.list_node_ids();
            node_ids.retain(|&node_id| !transport.get_peer_status(node_id).is_down);
            node_ids
        });
        let inputs = (shard_nodes.collect_vec(), collection.has_large_shards());
        let plan = match entries.remove(&collection.id) {
            Some(entry) if entry.inputs == inputs => entry.plan,
            _ => {
                entries.retain(|_, entry| entry.collection.strong_count() > 0);
                Arc::new(CoverPlan::new(&inputs.0, transport.get_node_id(), inputs.1))
            }
        };
        let entry = Entry {
            collection: Arc::downgrade(collection),
            check_time: now,
            inputs,
            plan: plan.clone(),
        };
        entries.insert(collection.id, entry);
        plan
    }
}
