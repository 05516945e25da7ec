use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::*;

fn list_voters(fixture: &Fixture) -> Vec<u64> {
    let voters = fixture.map.metadata_group.voters.iter();
    voters.map(|voter| voter.node_id.0).sorted().collect()
}

fn remove_node(fixture: &mut Fixture, node_id: u64, force: bool) -> Result<MapVersion> {
    fixture.try_command(Command::RemoveNode {
        node_id: NodeId(node_id),
        force,
    })
}

#[test]
fn a_repeated_or_delayed_join_changes_no_member() {
    let mut fixture = Fixture::new(1, 1);
    let join = Command::JoinNode(fixture.create_join(create_location(1, 0)));
    fixture.run_command(join.clone());
    fixture.run_command(join.clone());
    assert_eq!(fixture.join_node(create_location(1, 0)), NodeId(3));
    fixture.try_command(join).unwrap_err();
    assert!(fixture.map.nodes.keys().eq(&[NodeId(1), NodeId(3)]));
    assert!(fixture.map.is_node_removed(NodeId(2)));
    assert!(!fixture.map.is_node_removed(NodeId(4)));
}

#[test]
fn the_voter_count_follows_the_node_count() {
    let mut fixture = Fixture::new(1, 1);
    for (index, expected_count) in [1, 3, 3, 5, 5].into_iter().enumerate() {
        fixture.join_node(create_location(index + 1, 0));
        fixture.run_until_idle();
        assert_eq!(list_voters(&fixture).len(), expected_count);
    }
    for (node_id, expected_count) in (1..).zip([5, 3, 3, 1, 1]) {
        remove_node(&mut fixture, node_id, false).unwrap();
        fixture.run_until_idle();
        assert!(fixture.map.is_node_removed(NodeId(node_id)));
        assert_eq!(list_voters(&fixture).len(), expected_count);
    }
    remove_node(&mut fixture, 6, true).unwrap_err();
}

#[test]
fn voters_spread_over_racks_and_dead_voters_are_replaced() {
    let mut fixture = Fixture::new(5, 1);
    fixture.run_until_idle();
    for index in 5..9 {
        fixture.join_node(create_location(index, 1 + index % 2));
    }
    fixture.run_until_idle();
    assert_eq!(list_voters(&fixture), [1, 2, 6, 7, 8]);
    fixture.set_downtime(NodeId(1), BRIEF_DOWNTIME);
    assert_eq!(fixture.run_controller(), 0);
    fixture.set_downtime(NodeId(1), REBUILD_DELAY);
    fixture.run_until_idle();
    assert_eq!(list_voters(&fixture), [2, 3, 6, 7, 8]);
}

#[test]
fn the_voter_count_follows_the_racks_from_cluster_version_4() {
    for (node_count, rack_count, expected_count) in [
        (12, 2, 5),
        (8, 3, 5),
        (9, 3, 9),
        (12, 3, 9),
        (6, 4, 5),
        (7, 4, 7),
        (12, 4, 7),
        (12, 5, 5),
    ] {
        let mut fixture = Fixture::new(node_count, rack_count);
        fixture.map.cluster_version = ClusterVersion::V3;
        fixture.run_until_idle();
        assert_eq!(list_voters(&fixture).len(), 5);
        fixture.map.cluster_version = ClusterVersion::V4;
        fixture.run_until_idle();
        let voter_count = list_voters(&fixture).len();
        assert_eq!(
            voter_count, expected_count,
            "{node_count} nodes in {rack_count} racks"
        );
    }
}

#[test]
fn a_dead_rack_does_not_shrink_the_group_but_new_racks_do() {
    let mut fixture = Fixture::new(18, 3);
    fixture.run_until_idle();
    for node_id in (1..=18).step_by(3).chain([2]) {
        fixture.set_downtime(NodeId(node_id), REBUILD_DELAY);
        fixture.run_until_idle();
        assert!(!list_voters(&fixture).contains(&node_id));
        assert_eq!(list_voters(&fixture).len(), 9);
    }
    for (rack_index, expected_count) in [(3, 7), (4, 5)] {
        fixture.join_node(create_location(18 + rack_index, rack_index));
        fixture.run_until_idle();
        assert_eq!(list_voters(&fixture).len(), expected_count);
    }
}

#[test]
fn a_dead_voter_without_a_replacement_stays() {
    let mut fixture = Fixture::new(3, 1).with_collection(2, 3);
    fixture.set_downtime(NodeId(3), REBUILD_DELAY);
    assert_eq!(fixture.run_controller(), 0);
}

#[test]
fn a_node_with_replicas_is_removed_only_by_force() {
    let mut fixture = Fixture::new(3, 1).with_collection(2, 3);
    remove_node(&mut fixture, 3, false).unwrap_err();
    fixture.run_command(fixture.plan_forced_removal(NodeId(3)));
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(1, 2), (2, 2)].into());
    fixture
        .try_command(fixture.plan_forced_removal(NodeId(2)))
        .unwrap_err();
}

#[test]
fn at_most_one_drained_node_keeps_its_vote() {
    for (node_count, drained_count, expected_voter_count) in
        [(3, 1, 3), (3, 2, 1), (5, 1, 5), (5, 3, 3), (6, 3, 3)]
    {
        let mut fixture = Fixture::new(node_count, 1);
        fixture.run_until_idle();
        for id in 1..=drained_count {
            fixture.run_command(Command::SetNodeDraining {
                node_id: NodeId(id),
                is_draining: true,
            });
        }
        fixture.run_until_idle();
        let voters = &fixture.map.metadata_group.voters;
        assert_eq!(
            voters.len(),
            expected_voter_count,
            "{drained_count} of {node_count}"
        );
        assert!(
            voters
                .iter()
                .filter(|voter| voter.node_id.0 <= drained_count)
                .count()
                <= 1
        );
    }
}
