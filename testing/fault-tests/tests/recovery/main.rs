//! Recovery from corrupt files, lost majorities, full disks and planned downtime.

mod accepted_truncation;
mod confined_damage;
mod corrupt_wal;
mod corruption;
mod damaged_metadata;
mod damaged_wal;
mod disk_waits;
mod divergent_survivors;
mod forked_logs;
mod founding;
mod full_disk;
mod joins;
mod lasting_outages;
mod lost_nodes;
mod lost_records;
mod majority_loss;
mod map_forks;
mod metadata_racks;
mod minimum_version;
mod missing_identity;
mod node_majority;
mod observed_stops;
mod old_disk;
mod operations;
mod overwritten_commands;
mod partitioned_coordinators;
mod pinned_wal;
mod readiness;
mod rebuild_targets;
mod removals;
mod repeated_recoveries;
mod replica_health;
mod restrictions;
mod rollback_evidence;
mod slow_drops;
mod slow_replicas;
mod space_admission;
mod transfer_latency;
mod transfer_progress;
mod truncated_wal;
mod uncached_joins;
mod unknown_voters;
mod unstored_maps;
mod verified_copies;

use std::ops::Range;

use liveshard_fault_tests::{FIRST_STATIC_KEY, Host, TestCluster, Workload, assert_error_contains};
use liveshard_model::GlobalShardId;
use liveshard_simulator::{Simulation, run_simulation};

const NAME: &str = "products";
const STATIC_POINT_COUNT: u64 = 200;
const STATIC_KEYS: Range<u64> = FIRST_STATIC_KEY..FIRST_STATIC_KEY + STATIC_POINT_COUNT;

/// `SEED_COUNT` raises the number of seeds, and `FIRST_SEED` selects others.
fn run_seeds(test: impl AsyncFn(Simulation)) {
    let [first_seed, seed_count]: [u64; 2] = [("FIRST_SEED", 0), ("SEED_COUNT", 2)]
        .map(|(name, default)| std::env::var(name).map_or(default, |text| text.parse().unwrap()));
    for seed in first_seed..first_seed + seed_count {
        println!("seed {seed}");
        run_simulation(seed, &test);
    }
}

/// Creates a collection with one shard that holds `STATIC_KEYS`.
async fn load_collection(cluster: &TestCluster, replication_factor: u32) -> Workload {
    let workload = Workload::create_collection(cluster, NAME, 1, replication_factor).await;
    workload.load_static_points(STATIC_POINT_COUNT).await;
    cluster.wait_for_equal_replicas().await;
    workload.take_statistics();
    workload
}

fn get_global_shard_id(cluster: &TestCluster) -> GlobalShardId {
    cluster.get_collection(NAME).shards[0].key
}

async fn finish_without_errors(workload: &Workload) {
    workload.finish_and_check().await;
    assert_eq!(workload.take_statistics().errors, []);
}
