use itertools::Itertools;
use liveshard_model::*;
use liveshard_shard_map::*;

use crate::fixture::*;

pub fn create_move(from_node_id: u64, to_node_id: u64) -> ShardOperation {
    ShardOperation::Move {
        from_node_id: NodeId(from_node_id),
        to_node_id: NodeId(to_node_id),
    }
}

pub fn create_drop(node_id: u64) -> ShardOperation {
    ShardOperation::DropReplica {
        node_id: NodeId(node_id),
    }
}

fn list_targets(fixture: &Fixture) -> Vec<u64> {
    let transfers = fixture.map.iter_transfers();
    transfers
        .map(|transfer| transfer.added.unwrap().node_id.0)
        .collect()
}

#[test]
fn a_dead_node_is_rebuilt_after_the_delay_on_several_targets() {
    let mut fixture = Fixture::new(6, 1).with_collection(12, 3);
    fixture.set_downtime(NodeId(6), BRIEF_DOWNTIME);
    assert_eq!(fixture.run_controller(), 0);
    fixture.set_downtime(NodeId(6), REBUILD_DELAY);
    fixture.run_until_idle();
    assert_eq!(
        fixture.count_replicas(),
        [(1, 8), (2, 6), (3, 8), (4, 6), (5, 8)].into()
    );
}

#[test]
fn a_new_incarnation_receives_the_replicas_of_its_predecessor_at_once() {
    for node_count in [3, 6] {
        let mut fixture = Fixture::new(node_count, 1).with_collection(12, 3);
        let mut expected_counts = fixture.count_replicas();
        let node_id = fixture.join_node(create_location(1, 0));
        let replica_count = expected_counts.remove(&2).unwrap();
        expected_counts.insert(node_id.0, replica_count);
        fixture.set_downtime(node_id, Default::default());
        fixture.run_controller();
        assert_eq!(fixture.map.iter_transfers().count(), 0);
        fixture.observations.unreachable_durations.clear();
        fixture.run_until_idle();
        assert_eq!(fixture.count_replicas(), expected_counts);
    }
}

#[test]
fn a_lost_rack_of_a_large_cluster_is_rebuilt_on_distinct_racks() {
    let mut fixture = Fixture::new(1000, 10).with_collection(1024, 3);
    for node_id in (1..=1000).step_by(10) {
        fixture.set_downtime(NodeId(node_id), REBUILD_DELAY);
    }
    fixture.run_until_idle();
    let counts = fixture.count_replicas();
    assert_eq!(counts.len(), 900);
    assert!(counts.values().all(|count| (3..=4).contains(count)));
    assert!(
        fixture
            .map
            .iter_shards()
            .all(|shard| fixture.count_racks(&shard.replicas) == 3)
    );
}

#[test]
fn the_replica_count_follows_joins_and_the_replication_factor() {
    let mut fixture = Fixture::new(1, 1).with_collection(6, 3);
    for index in 1..3 {
        fixture.join_node(create_location(index, 0));
    }
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(1, 6), (2, 6), (3, 6)].into());
    fixture.set_replication_factor(2);
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(1, 4), (2, 4), (3, 4)].into());
}

#[test]
fn f20_no_change_removes_the_live_majority() {
    let mut fixture = Fixture::new(5, 1).with_collection(3, 5);
    fixture.set_downtime(NodeId(1), BRIEF_DOWNTIME);
    fixture.set_downtime(NodeId(4), BRIEF_DOWNTIME);
    fixture.set_replication_factor(3);
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(2, 3), (3, 3), (5, 3)].into());

    fixture.request_operation(1, create_drop(3)).unwrap();
    fixture.run_controller();
    fixture.set_downtime(NodeId(2), BRIEF_DOWNTIME);
    let error = fixture.request_operation(0, create_drop(3)).unwrap_err();
    assert!(error.to_string().contains("live majority"), "{error}");
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(2, 3), (3, 3), (5, 3)].into());
}

#[test]
fn operator_changes_are_not_undone() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
    let replicate = ShardOperation::Replicate {
        from_node_id: NodeId(2),
        to_node_id: NodeId(5),
    };
    for (operation, expected_node_ids) in [
        (create_move(1, 4), &[2, 3, 4][..]),
        (replicate, &[2, 3, 4, 5]),
        (create_drop(2), &[3, 4, 5]),
        (create_drop(3), &[4, 5]),
    ] {
        fixture.request_operation(0, operation).unwrap();
        fixture.run_until_idle();
        assert!(fixture.count_replicas().keys().eq(expected_node_ids));
    }
    fixture.set_replication_factor(3);
    fixture.run_until_idle();
    assert_eq!(fixture.get_shard(0).replicas.len(), 3);
}

#[test]
fn a_later_replication_factor_overrides_a_queued_or_running_request() {
    let replicate = ShardOperation::Replicate {
        from_node_id: NodeId(1),
        to_node_id: NodeId(4),
    };
    for (operation, replication_factor) in [(replicate, 2), (create_drop(1), 4)] {
        for is_running in [true, false] {
            let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
            fixture.request_operation(0, operation).unwrap();
            if is_running {
                fixture.run_controller();
            }
            fixture.set_replication_factor(replication_factor);
            fixture.run_until_idle();
            assert_eq!(
                fixture.get_shard(0).replicas.len() as u32,
                replication_factor
            );
        }
    }
}

#[test]
fn a_repeated_replication_factor_aborts_no_requested_drop() {
    let mut fixture = Fixture::new(5, 1).with_collection(1, 3);
    fixture.request_operation(0, create_drop(1)).unwrap();
    fixture.run_controller();
    for update_number in 1..=2 {
        fixture.set_replication_factor(3);
        let is_running = (fixture.map.iter_transfers()).any(|transfer| transfer.is_running());
        assert!(is_running, "update {update_number} ended the drop");
    }
}

#[test]
fn requests_over_the_limit_queue_and_can_be_aborted() {
    let mut fixture = Fixture::new(1, 1).with_collection(21, 1);
    fixture.join_node(create_location(1, 0));
    for shard_index in 0..21 {
        fixture
            .request_operation(shard_index, create_move(1, 2))
            .unwrap();
    }
    fixture
        .request_operation(20, create_move(1, 2))
        .unwrap_err();
    assert_eq!(fixture.run_controller(), 2);
    let abort = ShardOperation::AbortTransfer {
        from_node_id: NodeId(1),
        to_node_id: NodeId(2),
    };
    fixture.request_operation(20, abort).unwrap();
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas(), [(1, 1), (2, 20)].into());
}

#[test]
fn repairs_start_before_moves() {
    let mut fixture = Fixture::new(3, 1).with_collection(6, 1);
    fixture.create_collection("replicated", 4, 3);
    fixture.join_node(create_location(3, 0));
    fixture.request_operation(0, create_move(1, 4)).unwrap();
    fixture.set_downtime(NodeId(3), REBUILD_DELAY);
    fixture.run_controller();
    let causes = fixture.map.iter_transfers().map(|transfer| transfer.cause);
    assert_eq!(causes.collect_vec(), [TransferCause::Rebuild; 2]);
}

#[test]
fn a_draining_node_is_emptied_into_its_own_rack() {
    let mut fixture = Fixture::new(9, 3).with_collection(12, 3);
    fixture.run_command(Command::SetNodeDraining {
        node_id: NodeId(1),
        is_draining: true,
    });
    fixture.run_until_idle();
    let counts = fixture.count_replicas();
    assert_eq!(
        [1, 4, 7].map(|id| counts.get(&id)),
        [None, Some(&6), Some(&6)]
    );
}

#[test]
fn transfers_are_admitted_by_disk_space() {
    let mut fixture = Fixture::new(3, 1).with_collection(2, 3);
    let node_id = fixture.join_node(create_location(3, 0));
    fixture.observations.shard_byte_counts = fixture
        .map
        .iter_shards()
        .map(|shard| (shard.key, 1000))
        .collect();
    fixture.observations.free_byte_counts.insert(node_id, 900);
    let error = fixture.request_operation(0, create_move(1, 4)).unwrap_err();
    assert_eq!(
        error.to_string(),
        "Shard 0 requires 1100 bytes, but peer 4 has 900 bytes available"
    );

    fixture.observations.free_byte_counts.insert(node_id, 2000);
    fixture.set_downtime(NodeId(3), REBUILD_DELAY);
    fixture.run_controller();
    assert_eq!(list_targets(&fixture), [4]);
}

#[test]
fn a_transfer_is_aborted_once_its_target_stays_dead() {
    let mut fixture = Fixture::new(4, 1).with_collection(1, 3);
    fixture.request_operation(0, create_move(1, 4)).unwrap();
    fixture.run_controller();
    fixture.set_downtime(NodeId(4), BRIEF_DOWNTIME);
    assert_eq!(fixture.run_controller(), 0);
    fixture.set_downtime(NodeId(4), REBUILD_DELAY);
    fixture.run_until_idle();
    assert!(fixture.count_replicas().keys().eq(&[1, 2, 3]));
}

#[test]
fn a_rebuild_leaves_its_rack_only_after_repeated_failures() {
    let mut fixture = Fixture::new(5, 3).with_collection(1, 3);
    fixture.set_downtime(NodeId(1), REBUILD_DELAY);
    let backoff_key = (fixture.get_shard(0).key, NodeId(4));
    for (failure_count, expected_targets) in [(1, &[][..]), (3, &[5])] {
        fixture
            .observations
            .backoff_failure_counts
            .insert(backoff_key, failure_count);
        fixture.run_controller();
        assert_eq!(list_targets(&fixture), expected_targets);
    }
}
