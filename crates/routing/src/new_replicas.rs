//! Raises the share of the reads that a transferred replica gets, while its page cache fills and its
//! node opens other replicas. See `journal/decisions/new-replica-reads.md`.

use std::{collections::BTreeMap, f64::consts::GOLDEN_RATIO, sync::Arc, time::Duration};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_shard_map::{Collection, Shard};
use tokio::time::Instant;

/// The other replicas serve the difference, so a longer ramp overloads them for longer.
const RAMP_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct NewReplicas {
    /// When a read last saw the running transfer of each replica.
    transfer_times: BTreeMap<ReplicaId, Instant>,
    /// A sequence that is uniform in `0.0..1.0`.
    sample: f64,
}

/// The new replicas that one read should not use, each as its shard and its node.
pub(crate) struct DeferredReplicas<'a>(Vec<(&'a Shard, NodeId)>);

impl NewReplicas {
    pub fn select_deferred<'a>(&mut self, collection: &'a Collection) -> DeferredReplicas<'a> {
        let shards = collection.shards.iter().map(Arc::as_ref);
        let transfers = shards.clone().filter_map(|shard| shard.transfer.as_ref());
        for added in transfers
            .filter(|transfer| transfer.is_running())
            .filter_map(|transfer| transfer.added)
        {
            self.transfer_times.insert(added.replica_id, Instant::now());
        }
        if self.transfer_times.is_empty() {
            return DeferredReplicas(Vec::new());
        }
        let now = Instant::now();
        (self.transfer_times).retain(|_, time| now - *time < RAMP_DURATION);
        self.sample = (self.sample + GOLDEN_RATIO).fract();
        let min_age = RAMP_DURATION.mul_f64(self.sample);
        let is_deferred = |replica_id| {
            (self.transfer_times.get(&replica_id)).is_some_and(|&time| now - time < min_age)
        };
        let replicas = shards.flat_map(|shard| {
            (shard.replicas.iter())
                .filter(|replica| is_deferred(replica.replica_id))
                .map(move |replica| (shard, replica.node_id))
        });
        DeferredReplicas(replicas.collect())
    }
}

impl DeferredReplicas<'_> {
    /// The result is the same for all shards of a group, so that one node serves all of them.
    pub fn contains_replica(&self, shard: &Shard, node_id: NodeId) -> bool {
        (self.0.iter()).any(|&(other, other_id)| other_id == node_id && other.has_same_nodes(shard))
    }
}
