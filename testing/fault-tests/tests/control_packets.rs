//! The packets that writes cause in a large cluster. See `journal/decisions/control-packets.md`.

use std::time::Duration;

use liveshard_fault_tests::{TestCluster, Workload};
use liveshard_history::Write;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::{Instant, sleep, sleep_until};

const HOST_COUNT: usize = 33;
/// A multiple of the intervals of heartbeats and audits.
const WINDOW_DURATION: Duration = Duration::from_secs(2);

/// Returns the socket writes of all nodes in a window with `request_count` sequential upserts.
async fn count_socket_writes(
    simulation: &Simulation,
    cluster: &TestCluster,
    workload: &Workload,
    request_count: u32,
) -> u64 {
    let (start_time, initial_count) = (Instant::now(), simulation.get_network().get_write_count());
    let keys = Vec::from_iter(0..64);
    for index in 1..=request_count {
        let write = Write::Upsert(workload.allocate_write_id());
        (workload
            .write_keys(&cluster.get_host(0), &keys, write)
            .await)
            .unwrap();
        sleep_until(start_time + WINDOW_DURATION * index / request_count).await;
    }
    sleep_until(start_time + WINDOW_DURATION).await;
    simulation.get_network().get_write_count() - initial_count
}

/// Returns the socket writes that each of `request_count` upserts adds to an idle cluster.
fn measure_upsert_cost(shard_count: u32, request_count: u32) -> u64 {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, HOST_COUNT).await;
        // Its replicas make all nodes count toward the node majority.
        Workload::create_collection(&cluster, "idle", 11, 3).await;
        let workload = Workload::create_collection(&cluster, "products", shard_count, 3).await;
        cluster.wait_for_convergence().await;
        simulation.get_network().set_latency_ms(2..=3);
        count_socket_writes(&simulation, &cluster, &workload, 1).await;
        sleep(3 * WINDOW_DURATION).await;
        let idle_count = count_socket_writes(&simulation, &cluster, &workload, 0).await;
        let busy_count = count_socket_writes(&simulation, &cluster, &workload, request_count).await;
        let cost = (busy_count - idle_count) / u64::from(request_count);
        println!("{idle_count} socket writes while idle, and {cost} per upsert");
        cost
    })
}

/// An upsert needs 18 heartbeats, a call to the delegate, one to the leader, and six Raft messages.
/// Heartbeats to all 32 peers would alone be 64 writes.
#[test]
fn majority_round_on_a_slow_network_asks_little_more_than_a_majority() {
    assert!(measure_upsert_cost(1, 40) < 55);
}

/// Announcements between all nodes, with their responses, would be 2,112 writes per second.
#[test]
fn watermarks_of_all_nodes_add_no_packets() {
    assert!(measure_upsert_cost(11, 2) < 400);
}
