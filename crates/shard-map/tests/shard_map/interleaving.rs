//! The conversion of identical replica sets into rings.

use std::collections::BTreeSet;

use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;
use proptest::prelude::*;

use crate::{fixture::*, operations::run_rebalance};

fn create_fixture(
    node_count: usize,
    rack_count: usize,
    shard_count: u32,
    shard_vector_count: u64,
) -> Fixture {
    let mut fixture = Fixture::new(node_count, rack_count).with_collection(shard_count, 3);
    fixture.run_command(Command::SetCodebook {
        collection_id: CollectionId(1),
        vector_name: Default::default(),
        expected_hash: None,
        codebook: CodebookInfo {
            hash: ContentHash::from_content(b"codebook"),
            byte_count: 8,
            trained_vector_count: u64::from(shard_count) * shard_vector_count,
            source_node_id: NodeId(1),
        },
    });
    fixture
}

/// Returns the shards that the busiest node scans per search under nearly optimal routing, divided
/// by the mean without a failure.
fn compute_peak_load(fixture: &Fixture, failed_ids: &BTreeSet<NodeId>) -> f64 {
    let shards = (fixture.map.iter_shards())
        .map(|shard| &BTreeSet::from_iter(shard.list_node_ids()) - failed_ids)
        .collect_vec();
    let node_count = fixture.map.nodes.len();
    let (mut weights, mut loads) = (vec![1.0; node_count + 1], Vec::new());
    for _ in 0..50 {
        loads = vec![0.0; node_count + 1];
        for node_ids in &shards {
            let indexes = node_ids.iter().map(|id| id.0 as usize);
            let total_weight: f64 = indexes.clone().map(|index| weights[index]).sum();
            indexes.for_each(|index| loads[index] += weights[index] / total_weight);
        }
        std::iter::zip(&mut weights, &loads).for_each(|(weight, load)| *weight /= load);
    }
    loads.into_iter().fold(0.0, f64::max) * node_count as f64 / shards.len() as f64
}

/// Returns the peak load without a failure, after the worst node's and after the worst rack's.
fn list_peak_loads(fixture: &Fixture) -> [f64; 3] {
    let racks = (fixture
        .map
        .nodes
        .values()
        .map(|node| (node.location.get_rack(), node.id)))
    .into_grouping_map()
    .collect::<BTreeSet<_>>();
    let failures = [
        vec![BTreeSet::new()],
        fixture.map.nodes.keys().map(|&id| [id].into()).collect(),
        racks.into_values().collect(),
    ];
    failures.map(|failures| {
        let loads = failures.iter().map(|ids| compute_peak_load(fixture, ids));
        loads.fold(0.0, f64::max)
    })
}

#[test]
fn rebalance_spreads_the_failures_of_large_shards() {
    for (node_count, rack_count, shard_count, max_move_count, max_loads) in [
        (6, 6, 64, 32, [1.01, 1.21, 1.21]),
        (12, 4, 8, 4, [1.01, 1.11, 1.35]),
        (12, 6, 64, 32, [1.01, 1.11, 1.23]),
        (120, 3, 64, 40, [1.08, 1.28, 1.9]),
        (120, 6, 64, 40, [1.08, 1.28, 1.51]),
    ] {
        let mut fixture = create_fixture(node_count, rack_count, shard_count, 30_000_000);
        let old_loads = list_peak_loads(&fixture);
        let move_count = fixture.get_planner().plan_rebalance(false).len();
        run_rebalance(&mut fixture, false);
        let loads = list_peak_loads(&fixture);
        let case =
            format!("{node_count} nodes: {move_count} moves, {old_loads:.2?} to {loads:.2?}");
        assert!(move_count <= max_move_count, "{case}");
        assert!(
            std::iter::zip(loads, max_loads).all(|(load, max)| load <= max),
            "{case}"
        );
    }
}

#[test]
fn rebalance_keeps_the_identical_sets_of_small_shards() {
    let fixture = create_fixture(6, 3, 64, 1_000_000);
    assert_eq!(fixture.get_planner().plan_rebalance(false), []);
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn interleaving_keeps_the_counts_and_the_racks_and_is_idempotent(
        node_count in 3..40usize,
        rack_count in 1..7usize,
        shard_count in 1..50u32,
    ) {
        let mut fixture = create_fixture(node_count, rack_count, shard_count, 30_000_000);
        let list_rack_counts = |fixture: &Fixture| {
            let shards = fixture.map.iter_shards();
            shards.map(|shard| fixture.count_racks(&shard.replicas)).collect_vec()
        };
        let expected = (fixture.count_replicas(), list_rack_counts(&fixture));
        run_rebalance(&mut fixture, false);
        prop_assert_eq!((fixture.count_replicas(), list_rack_counts(&fixture)), expected);
        prop_assert_eq!(fixture.get_planner().plan_rebalance(false), []);
    }
}
