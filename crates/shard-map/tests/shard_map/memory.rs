//! The planner's use of the memory that nodes report.

use liveshard_model::*;
use liveshard_shard_map::*;

use crate::{controller::create_move, fixture::*, operations::add_nodes};

const SHARD_BYTES: u64 = 100;

/// Three nodes hold all replicas, and the others are empty.
fn create_fixture(node_count: usize, rack_count: usize, shard_count: u32) -> Fixture {
    let mut fixture = Fixture::new(3, rack_count).with_collection(shard_count, 3);
    for index in 3..node_count {
        fixture.join_node(create_location(index, index % rack_count));
    }
    let shards = fixture.map.iter_shards();
    fixture.observations.shard_memory_bytes =
        shards.map(|shard| (shard.key, SHARD_BYTES)).collect();
    fixture
}

fn set_point_bytes(fixture: &mut Fixture, node_id: u64, point_bytes: u64) -> &mut NodeMemory {
    let memory = NodeMemory {
        point_bytes,
        point_limit_bytes: 360,
        replica_limit_bytes: 420,
        charged_shards: [].into(),
    };
    let entry = fixture.observations.node_memories.entry(NodeId(node_id));
    entry.insert_entry(memory).into_mut()
}

#[test]
fn rebuild_prefers_its_rack_and_then_a_node_that_keeps_accepting_points() {
    // Nodes 4 and 7 share the rack of node 1.
    for (point_bytes, expected_id) in [([0, 0], 4), ([300, 0], 7), ([350, 300], 7), ([350, 350], 5)]
    {
        let mut fixture = create_fixture(7, 3, 1);
        set_point_bytes(&mut fixture, 4, point_bytes[0]);
        set_point_bytes(&mut fixture, 7, point_bytes[1]);
        fixture.set_downtime(NodeId(1), REBUILD_DELAY);
        fixture.run_until_idle();
        assert!(fixture.count_replicas().into_keys().eq([2, 3, expected_id]));
    }
}

#[test]
fn replicas_count_once_whether_or_not_the_report_includes_them() {
    for is_reported in [false, true] {
        let mut fixture = create_fixture(4, 1, 6);
        set_point_bytes(&mut fixture, 4, 0);
        fixture.set_downtime(NodeId(1), REBUILD_DELAY);
        let forecast = fixture.get_planner().forecast_transfers().unwrap();
        assert_eq!(forecast.requests.len(), 4);
        while fixture.run_controller() > 0 || fixture.advance_changes() > 0 {
            if is_reported {
                let members = fixture.map.iter_node_members(NodeId(4));
                let keys = Vec::from_iter(members.map(|(_, shard, _)| shard.key));
                let memory = set_point_bytes(&mut fixture, 4, SHARD_BYTES * keys.len() as u64);
                memory.charged_shards.extend(keys);
            }
        }
        assert_eq!(fixture.count_replicas()[&4], 4);
    }
}

#[test]
fn move_to_a_node_without_memory_is_refused() {
    let mut fixture = create_fixture(4, 1, 1);
    set_point_bytes(&mut fixture, 4, 350);
    let error = fixture.request_operation(0, create_move(1, 4)).unwrap_err();
    assert_eq!(
        error.to_string(),
        "Shard 0 requires 100 bytes of memory, but peer 4 has 70 bytes available for points"
    );
}

#[test]
fn fill_leaves_memory_for_new_points() {
    let mut fixture = create_fixture(3, 1, 8);
    add_nodes(&mut fixture, 3..4, 1);
    set_point_bytes(&mut fixture, 4, 0);
    crate::operations::run_until_fill_is_queued(&mut fixture);
    assert_eq!(fixture.map.queued_transfers.len(), 3);
    // The report of node 4 precedes all of its replicas.
    fixture.run_until_idle();
    assert_eq!(fixture.count_replicas()[&4], 3);
}
