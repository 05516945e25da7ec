use liveshard_model::{ReplicaCondition::*, *};

use crate::{controller::create_drop, fixture::*};

#[test]
fn a_lower_replication_factor_drops_the_impaired_replica() {
    for condition in [
        LowSpace, CatchingUp, DiskFull, Corrupt, Unreported, Recovering,
    ] {
        for node_id in 1..=3 {
            let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
            fixture.set_condition(node_id, condition);
            let health = fixture
                .get_planner()
                .get_shard_health(&fixture.get_shard(0));
            assert_eq!(health, ShardHealth::Degraded);
            fixture.set_replication_factor(2);
            fixture.run_until_idle();
            let expected_ids = (1..=3).filter(|&id| id != node_id);
            assert!(fixture.count_replicas().into_keys().eq(expected_ids));
        }
    }
}

#[test]
fn a_drop_waits_for_a_majority_of_working_replicas() {
    let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
    fixture.set_condition(1, Corrupt);
    fixture.set_condition(2, Corrupt);
    fixture.set_replication_factor(2);
    assert_eq!(fixture.run_controller(), 0);
    fixture.set_condition(2, Healthy);
    fixture.run_until_idle();
    assert!(fixture.count_replicas().keys().eq(&[2, 3]));
}

#[test]
fn a_queued_or_running_drop_is_aborted_beside_a_corrupt_replica() {
    for is_running in [false, true] {
        let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
        fixture.request_operation(0, create_drop(3)).unwrap();
        if is_running {
            fixture.run_controller();
        }
        fixture.set_condition(1, Corrupt);
        fixture.run_until_idle();
        assert_eq!(fixture.map.list_undecided_transfers(), []);
        assert_eq!(fixture.get_shard(0).replicas.len(), 3);
    }
}

#[test]
fn a_queued_drop_selects_the_surplus_replica() {
    let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
    fixture.set_replication_factor(2);
    fixture.request_operation(0, create_drop(1)).unwrap();
    fixture.run_until_idle();
    assert!(fixture.count_replicas().keys().eq(&[2, 3]));
}

#[test]
fn a_shard_that_depends_on_one_rack_is_degraded_until_its_rack_repair() {
    let get_health = |fixture: &Fixture| {
        fixture
            .get_planner()
            .get_shard_health(&fixture.get_shard(0))
    };
    let mut fixture = Fixture::new(6, 3);
    for node_id in [1, 4] {
        fixture.set_downtime(NodeId(node_id), BRIEF_DOWNTIME);
    }
    let mut fixture = fixture.with_collection(1, 3);
    fixture.observations.unreachable_durations.clear();
    assert_eq!(get_health(&fixture), ShardHealth::Degraded);
    fixture.run_command(fixture.get_planner().plan_rack_repair().unwrap());
    fixture.run_until_idle();
    assert_eq!(get_health(&fixture), ShardHealth::Healthy);

    // No placement of these shards tolerates the failure of each rack.
    for (rack_count, replication_factor) in [(1, 3), (2, 3), (3, 1), (3, 2), (3, 4)] {
        let fixture = Fixture::new(6, rack_count).with_collection(1, replication_factor);
        assert_eq!(get_health(&fixture), ShardHealth::Healthy);
    }
}

fn get_first_shard_health(fixture: &Fixture) -> ShardHealth {
    fixture
        .get_planner()
        .get_shard_health(&fixture.get_shard(0))
}

#[test]
fn report_timeouts_degrade_a_shard_and_defer_its_drops() {
    let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
    let node_ids = [NodeId(2), NodeId(3)];
    fixture.observations.replica_conditions = node_ids.map(|id| (id, Default::default())).into();
    assert_eq!(get_first_shard_health(&fixture), ShardHealth::Unavailable);
    fixture.observations.timed_out_node_ids = node_ids.into();
    assert_eq!(get_first_shard_health(&fixture), ShardHealth::Degraded);
    fixture.set_replication_factor(2);
    assert_eq!(fixture.run_controller(), 0);
    for node_id in node_ids {
        fixture.set_downtime(node_id, BRIEF_DOWNTIME);
    }
    assert_eq!(get_first_shard_health(&fixture), ShardHealth::Unavailable);
}

#[test]
fn a_shard_is_healthy_after_the_rebuild_of_a_lost_rack() {
    let mut fixture = Fixture::new(6, 3).with_collection(1, 3);
    for node_id in [3, 6] {
        fixture.set_downtime(NodeId(node_id), REBUILD_DELAY);
    }
    fixture.run_until_idle();
    assert_eq!(fixture.count_racks(&fixture.get_shard(0).replicas), 2);
    assert_eq!(get_first_shard_health(&fixture), ShardHealth::Healthy);
    fixture.observations.unreachable_durations.clear();
    assert_eq!(get_first_shard_health(&fixture), ShardHealth::Degraded);
}

#[test]
fn a_corrupt_replica_is_not_reported_as_intact() {
    let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
    let global_shard_id = fixture.get_shard(0).key;
    for (condition, expected) in [
        (CatchingUp, true),
        (DiskFull, true),
        (Corrupt, false),
        (Unreported, false),
    ] {
        fixture.set_condition(1, condition);
        let is_intact = fixture
            .observations
            .is_reported_intact(NodeId(1), global_shard_id);
        assert_eq!(is_intact, expected, "{condition:?}");
    }
}

#[test]
fn a_replica_that_is_seeded_during_a_rebuild_preserves_rack_tolerance() {
    for (rack_count, node_id) in itertools::iproduct!([1, 3, 9], (1..=9).map(NodeId)) {
        let mut fixture = Fixture::new(9, rack_count).with_collection(1, 3);
        let lost_id = fixture.get_shard(0).replicas[2].node_id;
        fixture.set_downtime(lost_id, REBUILD_DELAY);
        fixture.run_controller();
        let shard = fixture.get_shard(0);
        if shard.find_member(node_id).is_some() {
            continue;
        }
        let target_id = shard.transfer.as_ref().unwrap().added.unwrap().node_id;
        let result = fixture
            .get_planner()
            .plan_seeded_replica(shard.key, node_id);
        let get_rack = |id: NodeId| fixture.map.nodes[&id].location.rack.clone();
        if rack_count == 3 && get_rack(node_id) == get_rack(target_id) {
            let message = result.unwrap_err().to_string();
            assert!(message.contains(&format!("Send the request to peer {target_id}")));
            continue;
        }
        fixture.run_command(result.unwrap());
        fixture.run_until_idle();
        let shard = fixture.get_shard(0);
        assert!(shard.find_replica(node_id).is_some());
        assert!(shard.find_replica(lost_id).is_none());
        if rack_count > 1 {
            assert_eq!(fixture.count_racks(&shard.replicas), shard.replicas.len());
        }
    }
}

#[test]
fn a_seeded_replica_is_refused_if_its_rack_tolerance_depends_on_a_move() {
    let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
    let to_node_id = fixture.join_node(create_location(3, 3));
    let receiver_id = fixture.join_node(create_location(4, 0));
    let operation = ShardOperation::Move {
        from_node_id: NodeId(1),
        to_node_id,
    };
    fixture.request_operation(0, operation).unwrap();
    let key = fixture.get_shard(0).key;
    let result = fixture.get_planner().plan_seeded_replica(key, receiver_id);
    assert!(matches!(result, Err(Error::InvalidInput(_))), "{result:?}");
    fixture.run_until_idle();
    (fixture.get_planner().plan_seeded_replica(key, receiver_id)).unwrap();
}
