//! Rebuilds do not wait for other transfers, and a rebalance leaves no slot unused.

use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::{TransferCause::*, *};

use crate::{
    controller::create_move,
    fixture::*,
    operations::{add_nodes, run_until_fill_is_queued},
};

/// Returns the cause, the target and the stage of each started transfer.
fn list_transfers(fixture: &Fixture) -> Vec<(TransferCause, u64, &'static str)> {
    (fixture.map.iter_transfers())
        .map(|transfer| {
            (
                transfer.cause,
                transfer.added.unwrap().node_id.0,
                fixture.map.get_stage_name(transfer),
            )
        })
        .collect()
}

/// Shard 0 is on nodes 1 to 3, and is moving from node 1 to node 4 when `lost_id` is lost.
fn lose_node_during_move(rack_count: usize, lost_id: u64) -> Fixture {
    let mut fixture = Fixture::new(6, rack_count).with_collection(1, 3);
    fixture.request_operation(0, create_move(1, 4)).unwrap();
    fixture.run_controller();
    fixture.set_downtime(NodeId(lost_id), REBUILD_DELAY);
    fixture
}

fn start_rebuild_after_requeue(fixture: &mut Fixture) {
    fixture.run_controller();
    assert_eq!(list_transfers(fixture)[0].2, "aborting");
    fixture.advance_changes();
    fixture.run_controller();
}

#[test]
fn rebuild_suspends_the_moves_that_occupy_its_slots() {
    let mut fixture = Fixture::new(3, 1).with_collection(2, 1);
    fixture.create_collection("replicated", 1, 3);
    fixture.join_node(create_location(3, 0));
    for index in 0..2 {
        fixture
            .request_operation(index, create_move(index as u64 + 1, 4))
            .unwrap();
    }
    fixture.run_controller();
    fixture.set_downtime(NodeId(3), REBUILD_DELAY);
    fixture.run_controller();
    let suspended_move = (Operator, 4, "suspended");
    assert_eq!(
        list_transfers(&fixture),
        [suspended_move, suspended_move, (Rebuild, 4, "running")]
    );

    let rebuild = fixture.map.iter_transfers().last().unwrap().clone();
    fixture
        .advance_transfer(&rebuild, TransferEvent::Complete)
        .unwrap();
    assert_eq!(list_transfers(&fixture)[..2], [(Operator, 4, "running"); 2]);
}

#[test]
fn rebuild_precedes_the_running_move_of_its_shard() {
    for (rack_count, lost_id, target_id, expected_ids) in [
        (3, 2, 5, [3, 4, 5]),
        (1, 2, 5, [3, 4, 5]),
        (1, 1, 4, [2, 3, 4]),
    ] {
        let mut fixture = lose_node_during_move(rack_count, lost_id);
        start_rebuild_after_requeue(&mut fixture);
        assert_eq!(list_transfers(&fixture), [(Rebuild, target_id, "running")]);
        fixture.run_until_idle();
        assert!(fixture.count_replicas().keys().eq(&expected_ids));
        assert_eq!(fixture.map.iter_requeued_transfers().count(), 0);
    }
}

#[test]
fn rebuild_reuses_the_staged_files_of_a_drain_although_they_fill_the_disk() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
    fixture.run_command(Command::SetNodeDraining {
        node_id: NodeId(1),
        is_draining: true,
    });
    fixture.run_controller();
    assert_eq!(list_transfers(&fixture), [(Drain, 4, "running")]);
    fixture.observations.shard_byte_counts = [(fixture.get_shard(0).key, 1000)].into();
    fixture.observations.free_byte_counts = [(NodeId(4), 500)].into();
    fixture.set_downtime(NodeId(2), REBUILD_DELAY);
    start_rebuild_after_requeue(&mut fixture);
    assert_eq!(list_transfers(&fixture), [(Rebuild, 4, "running")]);
    fixture.run_until_idle();
    assert!(fixture.count_replicas().keys().eq(&[3, 4, 5]));
}

#[test]
fn move_is_not_requeued_after_its_copy() {
    let mut fixture = lose_node_during_move(3, 2);
    fixture.set_condition(4, ReplicaCondition::Healthy);
    fixture.run_controller();
    assert_eq!(list_transfers(&fixture), [(Operator, 4, "running")]);
}

#[test]
fn fill_uses_every_slot_of_the_new_nodes_until_it_ends() {
    for (old_count, rack_count) in [(3, 1), (3, 3), (6, 3), (9, 3)] {
        let mut fixture = Fixture::new(old_count, rack_count).with_collection(48, 3);
        add_nodes(&mut fixture, old_count..old_count + 3, rack_count);
        run_until_fill_is_queued(&mut fixture);
        while !fixture.map.queued_transfers.is_empty() {
            fixture.run_controller();
            let transfers = list_transfers(&fixture);
            let counts = transfers
                .iter()
                .counts_by(|transfer| transfer.1)
                .into_values()
                .collect_vec();
            assert_eq!(counts, [2; 3], "{old_count} nodes: {transfers:?}");
            while fixture.advance_changes() > 0 {}
        }
        assert!(fixture.count_replicas().values().all_equal());
    }
}

#[test]
fn slow_node_is_the_last_choice_as_the_source_and_the_target_of_a_rebuild() {
    let plan_rebuild = |slow_ids: &[NodeId]| {
        let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
        fixture.observations.slow_node_ids.extend(slow_ids);
        fixture.set_downtime(NodeId(1), REBUILD_DELAY);
        fixture.run_controller();
        let request = fixture.get_shard(0).transfer.unwrap().to_request();
        [request.source_node_id, request.added_node_id].map(Option::unwrap)
    };
    let first_ids = plan_rebuild(&[]);
    let second_ids = plan_rebuild(&first_ids);
    assert!(second_ids.iter().all(|id| !first_ids.contains(id)));
    assert_eq!(plan_rebuild(&[first_ids, second_ids].concat()), first_ids);
}
