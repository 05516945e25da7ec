//! The new files of successive checkpoints, which are what an incremental backup uploads.

use liveshard_model::{Distance, Payload, Point, PointId, VectorParams};
use liveshard_simulator::run_simulation;
use liveshard_storage::{IndexTargets, ShardWrite, StorageOptions};
use serde_json::json;

use crate::{
    harness::TestReplica,
    workload::{Workload, create_codebook, create_payload},
};

/// Models a shard of 50,000 points, with the point count and the thresholds divided by this.
const SCALE_DIVISOR: u64 = 10;
const POINT_COUNT: u64 = 50_000 / SCALE_DIVISOR;
const PARAMS: VectorParams = VectorParams::from_dense(256, Distance::Euclid);

/// Single increments exceed 10% once compaction starts. See `journal/decisions/backup-store.md`.
#[test]
fn changes_of_one_percent_of_the_points_rewrite_under_five_percent_on_average() {
    run_simulation(1, async |simulation| {
        let mut options = StorageOptions::default();
        options.min_record_file_bytes /= SCALE_DIVISOR;
        options.max_row_file_rows /= SCALE_DIVISOR;
        let schema = [(String::new(), PARAMS)].into();
        let mut replica =
            TestReplica::create_with(simulation.add_node("a"), options, &schema).await;
        let (hash, codebook) = create_codebook(PARAMS, 1);
        let codebook_store = replica.context.get_codebook_store();
        codebook_store
            .save_codebook(codebook.to_bytes())
            .await
            .unwrap();
        replica.store.set_index_targets(IndexTargets {
            codebooks: [(String::new(), hash)].into(),
            ..IndexTargets::default()
        });
        let mut workload = Workload::new(1);
        let mut generate_point = |id| {
            let point = Point {
                id: PointId::Integer(id),
                vectors: [(String::new(), workload.generate_vector(PARAMS.dimension))].into(),
                payload: create_payload(json!({"title": format!("{id:0100}")})),
            };
            point.into()
        };
        let points = (0..POINT_COUNT).map(&mut generate_point).collect();
        replica.apply_write(ShardWrite::Upsert(points)).await;

        let mut previous = replica.take_final_checkpoint().await;
        let mut percentages = Vec::new();
        for _ in 0..110 {
            let ids = (0..POINT_COUNT / 100).map(|_| simulation.generate_in_range(0..POINT_COUNT));
            replica
                .apply_write(ShardWrite::Upsert(ids.map(&mut generate_point).collect()))
                .await;
            let checkpoint = replica.take_final_checkpoint().await;
            let manifest = checkpoint.get_manifest();
            let new_bytes: u64 = (manifest.get_files().iter())
                .filter(|file| previous.get_file(file.hash).is_none())
                .map(|file| file.size_bytes)
                .sum();
            percentages.push(100.0 * new_bytes as f64 / manifest.get_size_bytes() as f64);
            previous = checkpoint;
        }
        assert!(!replica.store.load_view().get_statistics().is_indexing);
        println!("percentages of new bytes: {percentages:.1?}");
        // No extent has enough dead records for a compaction in these rounds.
        assert!(
            percentages[..20]
                .iter()
                .all(|&percentage| percentage < 10.0)
        );
        assert!(percentages.iter().sum::<f64>() < 5.0 * percentages.len() as f64);
    });
}

/// Uniform updates take all extents of an upload to any common limit at the same time.
#[test]
fn extents_of_a_large_log_are_compacted_at_different_times() {
    const POINT_COUNT: u64 = 160_000;
    const ROUND_COUNT: usize = 65;
    run_simulation(2, async |simulation| {
        let params = VectorParams {
            dimension: 32,
            ..PARAMS
        };
        // 40 extents of 4,000 vectors.
        let options = StorageOptions {
            min_record_file_bytes: 512_000,
            max_record_file_bytes: 512_000,
            ..StorageOptions::default()
        };
        let schema = [(String::new(), params)].into();
        let mut replica =
            TestReplica::create_with(simulation.add_node("a"), options, &schema).await;
        let mut workload = Workload::new(2);
        let mut generate_point = |id| {
            let point = Point {
                id: PointId::Integer(id),
                vectors: [(String::new(), workload.generate_vector(params.dimension))].into(),
                payload: Payload::default(),
            };
            point.into()
        };
        let points = (0..POINT_COUNT).map(&mut generate_point).collect();
        replica.apply_write(ShardWrite::Upsert(points)).await;
        let initial_bytes = (replica.take_final_checkpoint().await.get_manifest()).get_size_bytes();

        let (mut compaction_counts, mut max_bytes) = (Vec::new(), 0);
        for _ in 0..ROUND_COUNT {
            let compactions = (replica.node.get_failpoints()).count_hits("storage.compaction");
            let ids = (0..POINT_COUNT / 100).map(|_| simulation.generate_in_range(0..POINT_COUNT));
            replica
                .apply_write(ShardWrite::Upsert(ids.map(&mut generate_point).collect()))
                .await;
            let checkpoint = replica.take_final_checkpoint().await;
            max_bytes = max_bytes.max(checkpoint.get_manifest().get_size_bytes());
            compaction_counts.push(compactions.get_hit_count());
        }
        let growth_factor = max_bytes as f64 / initial_bytes as f64;
        println!("compactions: {compaction_counts:?}; peak size factor: {growth_factor:.3}");
        assert!(compaction_counts.iter().sum::<u64>() >= 40);
        // Half of the extents take more than four rounds.
        let sums = compaction_counts
            .windows(4)
            .map(|counts| counts.iter().sum::<u64>());
        assert!(sums.max().unwrap() < 20);
        assert!(growth_factor < 1.4);
    });
}
