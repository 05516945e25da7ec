use itertools::Itertools;
use liveshard_model::NodeId;
use proptest::prelude::*;

use crate::fixture::*;

/// The number of nodes in a greedy cover of all shards.
pub fn count_covering_nodes(fixture: &Fixture) -> usize {
    let mut uncovered = fixture
        .map
        .iter_shards()
        .map(|shard| shard.list_node_ids())
        .collect_vec();
    let mut node_count = 0;
    while !uncovered.is_empty() {
        let counts = uncovered.iter().flatten().copied().counts();
        let (_, best_id) = counts
            .into_iter()
            .map(|(id, count)| (count, id))
            .max()
            .unwrap();
        uncovered.retain(|node_ids| !node_ids.contains(&best_id));
        node_count += 1;
    }
    node_count
}

fn compute_spread(fixture: &Fixture, node_ids: impl Iterator<Item = NodeId>) -> usize {
    let counts = node_ids.chain(fixture.map.nodes.keys().copied()).counts();
    counts.values().max().unwrap() - counts.values().min().unwrap()
}

fn compute_replica_spread(fixture: &Fixture) -> usize {
    compute_spread(
        fixture,
        fixture
            .map
            .iter_shards()
            .flat_map(|shard| shard.list_node_ids()),
    )
}

fn compute_leader_spread(fixture: &Fixture) -> usize {
    compute_spread(
        fixture,
        fixture
            .map
            .iter_shards()
            .map(|shard| shard.replicas[0].node_id),
    )
}

#[test]
fn a_third_of_the_nodes_covers_all_shards() {
    for (node_count, rack_count, shard_count, expected_count) in [
        (6, 1, 6, 2),
        (6, 1, 64, 2),
        (6, 2, 64, 2),
        (6, 3, 64, 2),
        (6, 6, 64, 2),
        (6, 3, 5, 2),
        (12, 4, 64, 4),
        (120, 6, 64, 40),
    ] {
        let fixture = Fixture::new(node_count, rack_count).with_collection(shard_count, 3);
        assert_eq!(
            count_covering_nodes(&fixture),
            expected_count,
            "{node_count} nodes, {rack_count} racks, {shard_count} shards"
        );
    }
}

#[test]
fn small_collections_balance_each_other() {
    let mut fixture = Fixture::new(6, 3);
    for index in 0..12 {
        fixture.create_collection(&format!("collection{index}"), 1, 3);
    }
    assert_eq!(compute_replica_spread(&fixture), 0);
    assert_eq!(compute_leader_spread(&fixture), 0);
}

#[test]
fn unreachable_nodes_receive_no_replicas() {
    let mut fixture = Fixture::new(3, 1);
    fixture.set_downtime(NodeId(2), BRIEF_DOWNTIME);
    let fixture = fixture.with_collection(4, 3);
    assert_eq!(fixture.count_replicas(), [(1, 4), (3, 4)].into());
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn equal_racks_are_balanced(
        rack_count in 1..6usize,
        rack_size in 1..6usize,
        shard_count in 1..80u32,
        replication_factor in 1..6u32,
    ) {
        let fixture = Fixture::new(rack_count * rack_size, rack_count)
            .with_collection(shard_count, replication_factor);
        prop_assert!(compute_replica_spread(&fixture) <= 1);
        prop_assert!(compute_leader_spread(&fixture) <= 2);
    }

    #[test]
    fn shards_span_as_many_racks_as_possible(
        racks in prop::collection::vec(0..5usize, 0..20),
        shard_count in 1..40u32,
        replication_factor in 1..6usize,
    ) {
        let mut fixture = Fixture::new(1, 1);
        for (index, &rack) in racks.iter().enumerate() {
            fixture.join_node(create_location(index + 1, rack));
        }
        fixture.create_collection("products", shard_count, replication_factor as u32);
        let rack_count = racks.iter().chain([&0]).unique().count();
        for shard in fixture.map.iter_shards() {
            prop_assert_eq!(shard.replicas.len(), replication_factor.min(racks.len() + 1));
            let expected_count = replication_factor.min(rack_count);
            prop_assert_eq!(fixture.count_racks(&shard.replicas), expected_count);
        }
    }
}
