use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::*;

fn create_version_2_fixture(node_count: usize) -> Fixture {
    let mut fixture = Fixture::new(1, 1);
    fixture.map.cluster_version = ClusterVersion::V2;
    for index in 1..node_count {
        fixture.join_node(create_location(index, 0));
    }
    fixture
}

fn list_counted_ids(fixture: &Fixture) -> Vec<u64> {
    let node_ids = fixture.map.nodes.keys();
    node_ids
        .filter(|&&id| fixture.map.is_node_counted(id))
        .map(|id| id.0)
        .collect()
}

fn is_in_mask(mask: u32, node_id: NodeId) -> bool {
    mask >> (node_id.0 - 1) & 1 == 1
}

fn check_all_splits(map: &ShardMap, wins_tie: impl Fn(u32) -> bool) {
    let node_count = map.nodes.len();
    for mask in 0..1u32 << node_count {
        let expected = (2 * mask.count_ones() as usize, wins_tie(mask)) > (node_count, false);
        assert_eq!(map.has_node_majority(|id| is_in_mask(mask, id)), expected);
        assert_eq!(map.has_node_majority(|id| !is_in_mask(mask, id)), !expected);
    }
}

#[test]
fn exactly_one_side_of_every_split_has_the_node_majority() {
    for node_count in 1..=8 {
        let map = create_version_2_fixture(node_count).map;
        check_all_splits(&map, |mask| is_in_mask(mask, NodeId(1)));

        let map = Fixture::new(node_count, 1).with_collection(8, 1).map;
        let voters = &map.metadata_group.voters;
        check_all_splits(&map, |mask| {
            2 * voters
                .iter()
                .filter(|voter| is_in_mask(mask, voter.node_id))
                .count()
                > voters.len()
        });
    }
}

#[test]
fn a_tie_during_a_voter_change_requires_both_voter_majorities() {
    let mut fixture = Fixture::new(4, 1).with_collection(4, 1);
    fixture.run_command(Command::StartVoterChange {
        added_node_ids: vec![NodeId(4)],
        removed_node_id: Some(NodeId(1)),
    });
    for _stage in ["running", "finishing"] {
        for side in (1..=4).combinations(2) {
            assert_eq!(
                fixture.map.has_node_majority(|id| side.contains(&id.0)),
                side == [2, 3]
            );
        }
        fixture.advance_changes();
    }
}

#[test]
fn a_dead_node_counts_until_it_is_rebuilt_and_again_when_it_returns() {
    let mut upgraded = create_version_2_fixture(6);
    upgraded.run_command(Command::RaiseClusterVersion {
        version: ClusterVersion::MINIMUM,
        last_node_id: NodeId(6),
    });
    for fixture in [upgraded, Fixture::new(6, 1)] {
        let mut fixture = fixture.with_collection(6, 3);
        let is_counted = |fixture: &Fixture| fixture.map.nodes[&NodeId(1)].is_counted_in_majority;
        fixture.set_downtime(NodeId(1), REBUILD_DELAY);
        fixture.run_controller();
        assert!(is_counted(&fixture));
        fixture.run_until_idle();
        assert!(!is_counted(&fixture));
        assert!(fixture.map.has_node_majority(|node_id| node_id.0 > 3));
        fixture.observations.unreachable_durations.clear();
        fixture.run_until_idle();
        assert!(!is_counted(&fixture));
        fixture.create_collection("logs", 6, 3);
        fixture.run_until_idle();
        assert!(is_counted(&fixture));
    }
}

#[test]
fn abandoned_ids_do_not_count() {
    let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
    for index in 3..8 {
        let node_id = fixture.join_node(create_location(index, 2));
        fixture.run_until_idle();
        fixture.set_downtime(node_id, BRIEF_DOWNTIME);
    }
    assert_eq!(list_counted_ids(&fixture), [1, 2, 3]);
}

/// Returns 11 nodes, of which only the 5 voters count, although all have just received a replica.
fn create_growing_fixture() -> Fixture {
    let mut fixture = Fixture::new(11, 1);
    fixture.run_until_idle();
    fixture.create_collection("products", 11, 1);
    assert_eq!(list_counted_ids(&fixture), [1, 2, 3, 4, 5]);
    fixture
}

#[test]
fn a_side_with_an_older_map_never_has_a_second_majority() {
    let mut shrinking = create_growing_fixture();
    shrinking.run_until_idle();
    let rebind_version = shrinking.run_command(Command::BeginRebind {
        names: vec!["products".into()],
    });
    shrinking.run_command(Command::DeleteCollection {
        collection_id: CollectionId(1),
        rebind_version,
    });
    for mut fixture in [create_growing_fixture(), shrinking] {
        // The split precedes the first or the second step, and the controller does not detect it.
        for _ in 0..2 {
            let old_map = &fixture.map;
            for mask in
                (0..1 << 11).filter(|&mask| old_map.has_node_majority(|id| is_in_mask(mask, id)))
            {
                let mut other_side = Fixture {
                    map: old_map.clone(),
                    observations: Observations::default(),
                };
                let isolated_ids = old_map.nodes.keys().filter(|&&id| is_in_mask(mask, id));
                other_side.observations.map_versions =
                    isolated_ids.map(|&id| (id, old_map.version)).collect();
                other_side.run_until_idle();
                assert!(
                    !other_side.map.has_node_majority(|id| !is_in_mask(mask, id)),
                    "{mask:b}"
                );
            }
            assert_eq!(fixture.run_controller(), 1);
        }
    }
}

#[test]
fn a_change_is_aborted_if_its_new_nodes_fail() {
    let mut fixture = create_growing_fixture();
    fixture.run_controller();
    for node_id in 6..=11 {
        fixture.set_downtime(NodeId(node_id), BRIEF_DOWNTIME);
    }
    assert!(!fixture.map.has_node_majority(|id| id.0 <= 5));
    fixture.run_command(fixture.get_planner().plan_majority_change_end().unwrap());
    assert_eq!(list_counted_ids(&fixture), [1, 2, 3, 4, 5]);
}

#[test]
fn only_a_rack_with_more_than_half_of_the_nodes_is_critical() {
    for (node_count, expected_racks) in [(4, &[][..]), (5, &["rack0"])] {
        let mut fixture = Fixture::new(3, 3);
        for index in 3..node_count {
            fixture.join_node(create_location(index, 0));
        }
        assert_eq!(
            fixture.with_collection(6, 3).map.list_critical_racks(),
            expected_racks
        );
    }
}

#[test]
fn spare_nodes_count_only_to_prevent_a_critical_rack_or_a_tie() {
    let mut fixture = Fixture::new(11, 3);
    // With nine metadata voters, the spare nodes would count for their votes.
    fixture.map.cluster_version = ClusterVersion::V3;
    fixture.join_node(create_location(11, 0));
    let mut fixture = fixture.with_collection(12, 3);
    // The racks have 5, 4 and 3 nodes. Those with replicas will be 5, 2 and 2.
    let spare_ids = [8, 9, 11].map(NodeId);
    for node_id in spare_ids {
        fixture.set_downtime(node_id, REBUILD_DELAY);
        fixture.run_until_idle();
    }
    assert_eq!(fixture.map.list_critical_racks(), ["rack0"]);
    fixture.observations.unreachable_durations.clear();
    fixture.run_until_idle();
    assert_eq!(
        list_counted_ids(&fixture),
        [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12]
    );
    assert!(fixture.map.list_critical_racks().is_empty());
    assert!(fixture.map.has_node_majority(|id| !spare_ids.contains(&id)));

    fixture.set_downtime(NodeId(8), BRIEF_DOWNTIME);
    fixture.run_until_idle();
    assert_eq!(
        list_counted_ids(&fixture),
        [1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12]
    );
    fixture.observations.unreachable_durations.clear();
    assert_eq!(fixture.run_controller(), 0);

    fixture.set_downtime(NodeId(12), REBUILD_DELAY);
    fixture.run_until_idle();
    assert_eq!(list_counted_ids(&fixture), [1, 2, 3, 4, 5, 6, 7, 9, 10]);
}
