//! Fills, rebalancing, maintenance and forecasts.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;

use crate::{fixture::*, placement::count_covering_nodes};

pub fn add_nodes(fixture: &mut Fixture, host_indexes: Range<usize>, rack_count: usize) {
    for index in host_indexes {
        fixture.join_node(create_location(index, index % rack_count));
    }
    fixture.observations.time_since_last_join = REBUILD_DELAY;
}

fn run_operation(fixture: &mut Fixture, command: OperationCommand) {
    fixture.run_command(Command::Operation(command));
}

pub fn run_rebalance(fixture: &mut Fixture, clears_pins: bool) {
    let requests = fixture.get_planner().plan_rebalance(clears_pins);
    run_operation(
        fixture,
        OperationCommand::QueueRebalance {
            requests,
            clears_pins,
        },
    );
    fixture.run_until_idle();
}

fn move_replica(fixture: &mut Fixture, shard_index: usize, from_id: u64, to_id: u64) {
    let operation = ShardOperation::Move {
        from_node_id: NodeId(from_id),
        to_node_id: NodeId(to_id),
    };
    fixture.request_operation(shard_index, operation).unwrap();
    fixture.run_until_idle();
}

pub fn run_until_fill_is_queued(fixture: &mut Fixture) {
    let is_queued = (0..100).any(|_| {
        fixture.advance_changes();
        fixture.run_controller();
        !fixture.map.queued_transfers.is_empty()
    });
    assert!(is_queued);
}

#[test]
fn fill_balances_replicas_and_keeps_the_cover_small() {
    for (old_count, new_count, rack_count, shard_count) in [
        (3, 4, 1, 64),
        (3, 6, 1, 64),
        (3, 6, 3, 64),
        (6, 7, 1, 64),
        (6, 9, 3, 64),
        (6, 12, 3, 64),
        (12, 20, 4, 64),
        (60, 120, 6, 256),
    ] {
        let mut fixture = Fixture::new(old_count, rack_count).with_collection(shard_count, 3);
        add_nodes(&mut fixture, old_count..new_count, rack_count);
        fixture.run_until_idle();
        let counts = fixture.count_replicas();
        let (min_count, max_count) = counts.values().minmax().into_option().unwrap();
        let cover_size = count_covering_nodes(&fixture);
        let fresh_size = count_covering_nodes(
            &Fixture::new(new_count, rack_count).with_collection(shard_count, 3),
        );
        println!(
            "{old_count} to {new_count} nodes, {rack_count} racks: cover {cover_size}, fresh {fresh_size}, {min_count} to {max_count} replicas"
        );
        assert_eq!(counts.len(), new_count);
        assert!(max_count - min_count <= 1);
        assert!(cover_size <= fresh_size);
        assert!(
            fixture
                .map
                .iter_shards()
                .all(|shard| fixture.count_racks(&shard.replicas) == rack_count.min(3))
        );
        assert!(fixture.map.nodes.values().all(|node| !node.is_fill_pending));
    }
}

#[test]
fn replacing_every_rack_keeps_the_cover_small() {
    for (node_count, shard_count) in [(6, 12), (12, 64), (30, 64)] {
        let mut fixture = Fixture::new(node_count, 3).with_collection(shard_count, 3);
        let fresh_size = count_covering_nodes(&fixture);
        for rack_index in 0..3 {
            let host_indexes = (rack_index..node_count).step_by(3);
            for index in host_indexes.clone() {
                fixture.join_node(create_location(node_count + index, 3 + rack_index));
            }
            let node_ids = host_indexes.map(|index| NodeId(index as u64 + 1)).collect();
            run_operation(
                &mut fixture,
                OperationCommand::SetDraining {
                    node_ids,
                    is_draining: true,
                },
            );
            fixture.run_until_idle();
        }
        let counts = fixture.count_replicas();
        let (min_count, max_count) = counts.values().minmax().into_option().unwrap();
        let cover_size = count_covering_nodes(&fixture);
        println!(
            "{node_count} nodes: cover {cover_size}, fresh {fresh_size}, {min_count} to {max_count} replicas"
        );
        assert_eq!(counts.len(), node_count);
        assert!(max_count - min_count <= 1);
        assert!(cover_size <= fresh_size + 1);
    }
}

fn count_replica_sets(fixture: &Fixture) -> usize {
    let sets = (fixture.map.iter_shards())
        .map(|shard| shard.list_node_ids().into_iter().sorted().collect_vec());
    sets.unique().count()
}

#[test]
fn drain_onto_previously_drained_nodes_splits_no_replica_set() {
    let set_draining = |fixture: &mut Fixture, node_ids: &[NodeId], is_draining| {
        let command = OperationCommand::SetDraining {
            node_ids: node_ids.iter().copied().collect(),
            is_draining,
        };
        run_operation(fixture, command);
        fixture.run_until_idle();
    };
    for (node_count, shard_count) in [(15, 20), (6, 12), (12, 64)] {
        for drained_count in [node_count, 1] {
            let mut fixture = Fixture::new(node_count, 3).with_collection(shard_count, 3);
            let expected_count = count_replica_sets(&fixture);
            let indexes = (0..node_count).step_by(3);
            let old_ids = Vec::from_iter(indexes.clone().map(|index| NodeId(index as u64 + 1)));
            let new_ids = Vec::from_iter(
                indexes.map(|index| fixture.join_node(create_location(node_count + index, 0))),
            );
            set_draining(&mut fixture, &old_ids, true);
            set_draining(&mut fixture, &old_ids, false);
            for node_ids in new_ids.chunks(drained_count) {
                set_draining(&mut fixture, node_ids, true);
            }
            assert_eq!(
                (count_replica_sets(&fixture), fixture.count_replicas().len()),
                (expected_count, node_count),
                "{node_count} nodes, {drained_count} at a time"
            );
        }
    }
}

#[test]
fn draining_a_rack_node_by_node_splits_no_replica_set() {
    for (node_count, shard_count) in [(6, 12), (15, 20), (12, 64)] {
        for awaits_each_drain in [false, true] {
            let mut fixture = Fixture::new(node_count, 3).with_collection(shard_count, 3);
            let expected_count = count_replica_sets(&fixture);
            fixture.observations.time_since_last_join = Duration::ZERO;
            for index in (0..node_count).step_by(3) {
                fixture.join_node(create_location(node_count + index, 0));
            }
            for index in (0..node_count).step_by(3) {
                let command = OperationCommand::SetDraining {
                    node_ids: [NodeId(index as u64 + 1)].into(),
                    is_draining: true,
                };
                run_operation(&mut fixture, command);
                fixture.run_controller();
                if awaits_each_drain {
                    fixture.run_until_idle();
                }
            }
            fixture.run_until_idle();
            assert_eq!(
                (count_replica_sets(&fixture), fixture.count_replicas().len()),
                (expected_count, node_count),
                "{node_count} nodes, awaits_each_drain {awaits_each_drain}"
            );
        }
    }
}

#[test]
fn replacing_a_lost_rack_restores_the_replica_counts_and_the_cover() {
    // The new nodes have the addresses of the lost ones, or other addresses.
    for host_offset in [0, 120] {
        let mut fixture = Fixture::new(120, 6).with_collection(64, 3);
        let mut expected_counts = fixture.count_replicas();
        for index in (0..120).step_by(6) {
            fixture.set_downtime(NodeId(index as u64 + 1), REBUILD_DELAY);
            expected_counts.remove(&(index as u64 + 1));
            fixture.join_node(create_location(host_offset + index, 0));
        }
        fixture.run_until_idle();
        let mut counts = fixture.count_replicas();
        assert_eq!(counts.split_off(&121).len(), 20);
        assert_eq!(counts, expected_counts);
        assert_eq!(count_covering_nodes(&fixture), 40);
    }
}

#[test]
fn fill_balances_collections_with_one_shard() {
    let mut fixture = Fixture::new(2, 1);
    for index in 0..9 {
        fixture.create_collection(&format!("tenant{index}"), 1, 1);
    }
    add_nodes(&mut fixture, 2..3, 1);
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(1, 3), (2, 3), (3, 3)].into());
}

#[test]
fn fill_waits_for_further_nodes_and_respects_disk_space() {
    let mut fixture = Fixture::new(3, 1).with_collection(8, 3);
    let node_id = fixture.join_node(create_location(3, 0));
    fixture.observations.time_since_last_join = REBUILD_DELAY / 2;
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas().get(&4), None);

    fixture.observations.time_since_last_join = REBUILD_DELAY;
    fixture.observations.shard_byte_counts = fixture
        .map
        .iter_shards()
        .map(|shard| (shard.key, 100))
        .collect();
    fixture.observations.free_byte_counts.insert(node_id, 250);
    run_until_fill_is_queued(&mut fixture);
    assert_eq!(fixture.map.queued_transfers.len(), 2);
}

#[test]
fn founding_nodes_and_their_successors_are_not_filled() {
    let mut fixture = Fixture::new(4, 1).with_collection(8, 3);
    fixture.observations.time_since_last_join = REBUILD_DELAY;
    fixture.set_downtime(NodeId(4), REBUILD_DELAY);
    fixture.run_until_idle();
    fixture.observations.unreachable_durations.clear();
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas().get(&4), None);

    run_rebalance(&mut fixture, false);
    assert!(fixture.count_replicas().into_values().eq([6; 4]));
    let successor_id = fixture.join_node(create_location(3, 0));
    assert!(!fixture.map.nodes[&successor_id].is_fill_pending);
}

#[test]
fn operator_moves_are_reverted_only_by_unpinning() {
    let mut fixture = Fixture::new(2, 1).with_collection(6, 1);
    for shard_index in 0..3 {
        move_replica(&mut fixture, shard_index, 1, 2);
        move_replica(&mut fixture, shard_index + 3, 2, 1);
    }
    add_nodes(&mut fixture, 2..3, 1);
    fixture.run_until_idle();
    run_rebalance(&mut fixture, false);
    assert_eq!(fixture.count_replicas(), [(1, 3), (2, 3)].into());

    run_rebalance(&mut fixture, true);
    assert_eq!(fixture.count_replicas(), [(1, 2), (2, 2), (3, 2)].into());
    assert!(
        fixture
            .map
            .iter_shards()
            .all(|shard| shard.pinned_node_ids.is_empty())
    );
}

#[test]
fn cancelled_fill_does_not_start_again() {
    let mut fixture = Fixture::new(3, 1).with_collection(8, 3);
    add_nodes(&mut fixture, 3..4, 1);
    run_until_fill_is_queued(&mut fixture);
    fixture.run_controller();
    let transfer_ids = fixture
        .map
        .list_undecided_transfers()
        .into_iter()
        .map(|(id, _)| id)
        .collect();
    run_operation(
        &mut fixture,
        OperationCommand::CancelTransfers(transfer_ids),
    );
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas().get(&4), None);
}

#[test]
fn aborted_fill_does_not_start_again() {
    let mut fixture = Fixture::new(1, 1).with_collection(2, 1);
    add_nodes(&mut fixture, 1..2, 1);
    run_until_fill_is_queued(&mut fixture);
    fixture.run_controller();
    let (_, request) = fixture.map.list_undecided_transfers()[0];
    let abort = ShardOperation::AbortTransfer {
        from_node_id: NodeId(1),
        to_node_id: NodeId(2),
    };
    fixture
        .request_operation(request.global_shard_id.shard_id.0 as usize, abort)
        .unwrap();
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas().get(&2), None);
}

#[test]
fn maintenance_defers_only_the_rebuild_of_its_node() {
    let mut fixture = Fixture::new(7, 1).with_collection(7, 5);
    let max_downtime = Duration::from_secs(3600);
    run_operation(
        &mut fixture,
        OperationCommand::SetMaintenance {
            node_ids: [NodeId(1)].into(),
            max_downtime: Some(max_downtime),
        },
    );
    fixture.set_downtime(NodeId(1), max_downtime / 2);
    fixture.set_downtime(NodeId(2), REBUILD_DELAY);
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas().get(&1), Some(&5));
    assert_eq!(fixture.count_replicas().get(&2), None);

    fixture.set_downtime(NodeId(1), max_downtime);
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas().get(&1), None);
}

fn start_maintenance(fixture: &mut Fixture, node_ids: &[u64]) {
    let command = OperationCommand::SetMaintenance {
        node_ids: node_ids.iter().map(|&id| NodeId(id)).collect(),
        max_downtime: Some(Duration::from_secs(3600)),
    };
    run_operation(fixture, command);
}

#[test]
fn racks_are_separated_from_and_to_nodes_in_maintenance() {
    for (node_ids, is_rebalance) in [&[1, 3][..], &[4]]
        .into_iter()
        .cartesian_product([false, true])
    {
        let mut fixture = Fixture::new(3, 2).with_collection(2, 3);
        fixture.join_node(create_location(3, 2));
        start_maintenance(&mut fixture, node_ids);
        if is_rebalance {
            run_rebalance(&mut fixture, false);
        } else {
            fixture.run_command(fixture.get_planner().plan_rack_repair().unwrap());
            fixture.run_until_idle();
        }
        for shard in fixture.map.iter_shards() {
            assert_eq!(fixture.count_racks(&shard.replicas), 3);
        }
    }
}

#[test]
fn rebalance_moves_no_replica_from_or_to_a_node_in_maintenance() {
    for node_ids in [&[1, 2, 3][..], &[4]] {
        let mut fixture = Fixture::new(3, 1).with_collection(8, 3);
        fixture.join_node(create_location(3, 0));
        assert_ne!(fixture.get_planner().plan_rebalance(false), []);
        start_maintenance(&mut fixture, node_ids);
        assert_eq!(fixture.get_planner().plan_rebalance(false), []);
    }
}

#[test]
fn rebuild_adds_no_second_replica_to_a_rack_in_maintenance() {
    let mut fixture = Fixture::new(3, 3).with_collection(4, 3);
    for index in [3, 4] {
        fixture.join_node(create_location(index, index % 3));
    }
    start_maintenance(&mut fixture, &[1, 4]);
    fixture.set_downtime(NodeId(3), REBUILD_DELAY);
    fixture.run_until_idle();
    assert!(fixture.count_replicas().into_keys().eq([1, 2, 5]));
}

#[test]
fn lower_replication_factor_keeps_a_starting_replica_beside_draining_ones() {
    for condition in [ReplicaCondition::Unreported, ReplicaCondition::CatchingUp] {
        let mut fixture = Fixture::new(3, 1).with_collection(1, 3);
        fixture.join_node(create_location(3, 0));
        move_replica(&mut fixture, 0, 1, 4);
        let new_replica = fixture.get_shard(0).find_replica(NodeId(4)).unwrap();
        fixture.set_condition(4, condition);
        let command = OperationCommand::SetDraining {
            node_ids: [2, 3].map(NodeId).into(),
            is_draining: true,
        };
        run_operation(&mut fixture, command);
        fixture.set_replication_factor(1);
        fixture.run_until_idle();
        fixture.set_condition(4, ReplicaCondition::Healthy);
        fixture.run_until_idle();
        assert_eq!(fixture.get_shard(0).replicas, [new_replica]);
    }
}

#[test]
fn forecast_lists_the_moves_of_a_drain_or_why_it_cannot_proceed() {
    let mut fixture = Fixture::new(3, 1).with_collection(6, 3);
    let [full_id, down_id] = [3, 4].map(|index| fixture.join_node(create_location(index, 0)));
    fixture.observations.shard_byte_counts = fixture
        .map
        .iter_shards()
        .map(|shard| (shard.key, 100))
        .collect();
    fixture.observations.free_byte_counts.insert(full_id, 50);
    fixture.set_downtime(down_id, BRIEF_DOWNTIME);
    run_operation(
        &mut fixture,
        OperationCommand::SetDraining {
            node_ids: [NodeId(1)].into(),
            is_draining: true,
        },
    );
    assert_eq!(
        fixture.get_planner().forecast_transfers().unwrap().requests,
        []
    );
    assert_eq!(
        fixture
            .get_planner()
            .find_placement_problem(&fixture.get_shard(0))
            .unwrap(),
        "peers [1, 2, 3] already have a replica; peers [5] are unreachable; peers [4] have too little free disk space"
    );

    fixture.observations.unreachable_durations.clear();
    assert_eq!(
        fixture
            .get_planner()
            .find_placement_problem(&fixture.get_shard(0)),
        None
    );
    let requests = fixture.get_planner().forecast_transfers().unwrap().requests;
    assert_eq!(requests.len(), 6);
    let endpoints: BTreeSet<_> = requests
        .iter()
        .filter_map(TransferRequest::get_endpoints)
        .collect();
    assert_eq!(endpoints, [(NodeId(1), down_id)].into());
}

#[test]
fn forecast_of_the_largest_collection_spreads_a_rack_over_its_replacement() {
    let mut fixture = Fixture::new(6, 3).with_collection(MAX_SHARD_COUNT, 3);
    let new_ids = [6, 7].map(|index| fixture.join_node(create_location(index, 3)));
    run_operation(
        &mut fixture,
        OperationCommand::SetDraining {
            node_ids: [NodeId(1), NodeId(4)].into(),
            is_draining: true,
        },
    );
    let requests = fixture.get_planner().forecast_transfers().unwrap().requests;
    let count_requests = |id| {
        requests
            .iter()
            .filter(|request| request.added_node_id == Some(id))
            .count()
    };
    assert_eq!(
        new_ids.map(count_requests),
        [MAX_SHARD_COUNT as usize / 2; 2]
    );
}
