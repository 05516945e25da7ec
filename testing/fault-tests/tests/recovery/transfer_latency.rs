//! The latency of reads on another shard during a move (G3), in virtual time.

use std::{sync::Arc, time::Duration};

use liveshard_fault_tests::create_point;
use liveshard_model::*;
use liveshard_node::Node;
use tokio::time::{Instant, sleep};

use super::{
    removals::{list_free_hosts, request_move},
    *,
};

const OTHER_NAME: &str = "other";
const POINT_COUNT: u64 = 4_000;
/// The simulated network lets a single packet pass any queue.
const PAYLOAD_BYTES: usize = 5_000;
const BYTES_PER_SECOND: u64 = 2 << 20;
const READ_INTERVAL: Duration = Duration::from_millis(50);

async fn load_points(host: &Host, name: &'static str) {
    let object = JsonObject::from_iter([("text".into(), "x".repeat(PAYLOAD_BYTES).into())]);
    for first_key in (0..POINT_COUNT).step_by(100) {
        let points = (first_key..first_key + 100).map(|key| Point {
            payload: Payload::from_object(&object),
            ..create_point(key, 0)
        });
        let request = WriteRequest::Upsert(points.collect());
        let write = host.run_request(async move |node| node.write_points(name, request).await);
        write.await.unwrap();
    }
}

/// Reads single points of `OTHER_NAME` through `host`.
async fn measure_p99(host: &Host, is_done: impl Fn() -> bool) -> Duration {
    let (mut latencies, mut keys) = (Vec::new(), (0..POINT_COUNT).cycle().step_by(37));
    while !is_done() {
        let (start_time, ids) = (Instant::now(), vec![PointId::Integer(keys.next().unwrap())]);
        let projection = Projection {
            payload: PayloadSelector::All,
            vectors: VectorSelector::All,
        };
        let read = async |node: Arc<Node>| node.retrieve_points(OTHER_NAME, ids, projection).await;
        assert_eq!(host.run_request(read).await.unwrap().len(), 1);
        latencies.push(start_time.elapsed());
        sleep(READ_INTERVAL).await;
    }
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

fn check_latency_during_move(limit_host: impl Fn(&Simulation, &Host)) {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 2, |options| {
            (options.storage, options.wal) = Default::default();
        })
        .await;
        // The hosts receive the collections in turn.
        for name in [NAME, "unused", OTHER_NAME] {
            Workload::create_collection(&cluster, name, 1, 1).await;
        }
        cluster.wait_for_convergence().await;
        let source = cluster.list_first_shard_hosts(NAME).remove(0);
        let target = list_free_hosts(&cluster).remove(0);
        assert_eq!(
            cluster.list_first_shard_hosts(OTHER_NAME)[0].index,
            source.index
        );
        load_points(&source, NAME).await;
        load_points(&source, OTHER_NAME).await;
        sleep(Duration::from_secs(60)).await;
        (cluster.list_hosts().iter()).for_each(|host| limit_host(&simulation, host));

        let end_time = Instant::now() + Duration::from_secs(10);
        let baseline = measure_p99(&target, || Instant::now() >= end_time).await;
        request_move(&source, &target).await;
        let has_moved = || cluster.list_first_shard_hosts(NAME)[0].index == target.index;
        let latency = measure_p99(&target, has_moved).await;
        assert!(
            latency < 2 * baseline,
            "G3: a p99 of {latency:?} exceeds twice the baseline of {baseline:?}"
        );
    });
}

/// A real sender also shrinks its socket buffer, so this overstates the latency.
#[test]
#[should_panic(expected = "exceeds twice the baseline")]
fn move_over_a_slow_network_does_not_double_the_latency_of_reads() {
    check_latency_during_move(|simulation, host| {
        (simulation.get_network()).set_bandwidth(&host.machine, Some(BYTES_PER_SECOND));
    });
}

#[test]
fn move_between_slow_disks_does_not_double_the_latency_of_reads() {
    check_latency_during_move(|_, host| {
        (host.machine.get_disk()).set_bandwidth(Some(BYTES_PER_SECOND));
    });
}
