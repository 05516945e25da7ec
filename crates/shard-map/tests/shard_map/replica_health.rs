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
