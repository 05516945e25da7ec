//! Samples the logs of all replicas. It detects a violation of G1, G5 or G8 even if no later fault
//! makes it visible to a client.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{GlobalShardId, NodeId, ReplicaId};
use liveshard_replica::to_member;
use liveshard_shard_map::Shard;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::TestCluster;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Runs until the simulation ends. Clones share all state.
#[derive(Clone)]
pub struct LogMonitor {
    cluster: TestCluster,
    lost_node_ids: Arc<Mutex<BTreeSet<NodeId>>>,
    recovered_global_shard_ids: Arc<Mutex<BTreeSet<GlobalShardId>>>,
}

#[derive(Default)]
struct ShardRecord {
    /// The highest commit index that a replica has reported, and that replica's term at the time.
    commit_index: u64,
    commit_term: u64,
    /// For the target of each transfer, the last commit index before it became a voter.
    required_indexes: BTreeMap<ReplicaId, u64>,
}

impl LogMonitor {
    pub fn start(cluster: &TestCluster) -> Self {
        let monitor = Self {
            cluster: cluster.clone(),
            lost_node_ids: Arc::default(),
            recovered_global_shard_ids: Arc::default(),
        };
        cluster.spawn_task(monitor.clone().sample_logs()).detach();
        monitor
    }

    /// Declares that the disk of `node_id` has been replaced by an old or an empty one.
    pub fn record_disk_loss(&self, node_id: NodeId) {
        self.lost_node_ids.lock().insert(node_id);
    }

    /// Declares that `node_id` has caught up since the loss of its disk, if it had one.
    pub fn record_disk_repair(&self, node_id: NodeId) {
        self.lost_node_ids.lock().remove(&node_id);
    }

    /// Runs `recovery`, which may lose committed entries. The checks of the shard then begin anew.
    pub async fn run_shard_recovery<T>(
        &self,
        global_shard_id: GlobalShardId,
        recovery: impl Future<Output = T>,
    ) -> T {
        self.recovered_global_shard_ids
            .lock()
            .insert(global_shard_id);
        let (output, ()) = tokio::join!(recovery, sleep(2 * SAMPLE_INTERVAL));
        self.recovered_global_shard_ids
            .lock()
            .remove(&global_shard_id);
        output
    }

    pub fn has_lost_disk(&self, node_id: NodeId) -> bool {
        self.lost_node_ids.lock().contains(&node_id)
    }

    async fn sample_logs(self) {
        // A restore founds a new group for its shard, so a founding replica identifies a log.
        let mut records = BTreeMap::<ReplicaId, ShardRecord>::new();
        loop {
            for shard in self.cluster.load_latest_map().iter_shards() {
                let founder_id = shard.founding_replicas[0].replica_id;
                if self.recovered_global_shard_ids.lock().contains(&shard.key) {
                    records.remove(&founder_id);
                    continue;
                }
                self.check_shard(shard, records.entry(founder_id).or_default());
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn check_shard(&self, shard: &Shard, record: &mut ShardRecord) {
        let target = (shard.transfer.as_ref())
            .and_then(|transfer| transfer.added.filter(|_| transfer.is_running()));
        let key = shard.key;
        // A replica that is not running, or whose disk was lost, counts as having every entry.
        let mut durable_indexes = Vec::new();
        for member in shard.iter_members() {
            let replica = self
                .cluster
                .find_host(member.node_id)
                .and_then(|host| host.find_replica(key));
            let Some(replica) = replica
                .filter(|replica| replica.get_group().get_member().replica_id == member.replica_id)
            else {
                continue;
            };
            let (status, progress) = (
                replica.get_group().get_status(),
                replica.get_group().get_progress(),
            );
            assert!(
                !status.is_leader
                    || status.term < record.commit_term
                    || progress.last_index >= record.commit_index,
                "G8: {member:?} of shard {key} was elected in term {} without the committed index {}: {progress:?}",
                status.term,
                record.commit_index
            );
            if progress.commit_index > record.commit_index {
                (record.commit_index, record.commit_term) = (progress.commit_index, status.term);
            }
            if let Some(target) = target
                && !status.effective_configuration.has_voter(to_member(target))
            {
                let required_index = record
                    .required_indexes
                    .entry(target.replica_id)
                    .or_default();
                *required_index = progress.commit_index.max(*required_index);
            }
            if shard.replicas.contains(&member) && !self.has_lost_disk(member.node_id) {
                let required_index = record
                    .required_indexes
                    .get(&member.replica_id)
                    .copied()
                    .unwrap_or(0);
                assert!(
                    progress.durable_index >= required_index,
                    "G5: {member:?} of shard {key} was published before it had the index {required_index}: {progress:?}"
                );
                durable_indexes.push(progress.durable_index);
            }
        }
        let lagging_count = durable_indexes
            .iter()
            .filter(|&&index| index < record.commit_index)
            .count();
        assert!(
            2 * lagging_count < shard.replicas.len(),
            "G1: index {} is committed, but the durable indexes are {durable_indexes:?} in {shard:?}",
            record.commit_index
        );
    }
}
