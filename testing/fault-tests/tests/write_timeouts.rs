//! The answer to a write that busy replicas hold for longer than a failover takes.

use std::pin::pin;

use futures::future::join_all;
use liveshard_fault_tests::{Host, TestCluster, create_collection_request, create_point};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::{Duration, sleep, timeout};

const NAME: &str = "products";
const POINT_COUNT: u64 = 10_000;

async fn upsert_points(host: &Host, point_count: u64) -> Result<u64> {
    let points = (0..point_count).map(|key| create_point(key, key));
    let request = WriteRequest::Upsert(points.collect());
    (host.run_request(|node| async move { node.write_points(NAME, request).await })).await
}

async fn start_hosts(simulation: &Simulation, host_count: usize) -> Vec<Host> {
    let hosts = (TestCluster::start(simulation, host_count).await).list_hosts();
    let request = create_collection_request(1, host_count as u32);
    hosts[0]
        .run_request(|node| async move { node.create_collection(NAME, request).await })
        .await
        .unwrap();
    hosts
}

/// Runs `task` while each step of an apply takes `step_duration` on all `hosts`.
async fn run_with_slow_steps<T>(
    hosts: &[Host],
    step_duration: Duration,
    task: impl Future<Output = T>,
) -> T {
    let delay_steps = join_all(hosts.iter().map(async |host| {
        loop {
            let _failpoint = (host.machine.get_failpoints()).hold_failpoint("storage.apply_step");
            sleep(step_duration).await;
        }
    }));
    tokio::select! {
        biased;
        _ = delay_steps => unreachable!(),
        output = task => output,
    }
}

/// A step of over a second is a stall, at which a leader hands over.
#[test]
fn write_that_takes_minutes_is_acknowledged() {
    for (host_count, step_ms) in [(1, 500), (3, 1_500)] {
        run_simulation(1, async |simulation| {
            let hosts = start_hosts(&simulation, host_count).await;
            let mut upsert = pin!(upsert_points(&hosts[0], POINT_COUNT));
            let slow_phase = timeout(Duration::from_secs(150), &mut upsert);
            let step_duration = Duration::from_millis(step_ms);
            let result = run_with_slow_steps(&hosts, step_duration, slow_phase).await;
            assert!(result.is_err(), "the write ended early: {result:?}");
            upsert.await.unwrap();
        });
    }
}

#[test]
fn concurrent_long_writes_are_acknowledged_or_refused() {
    run_simulation(1, async |simulation| {
        let hosts = start_hosts(&simulation, 3).await;
        let upserts = join_all((0..8).map(async |index| {
            sleep(Duration::from_secs(index as u64)).await;
            upsert_points(&hosts[index % 3], 600).await
        }));
        let results = run_with_slow_steps(&hosts, Duration::from_millis(1_500), upserts).await;
        assert!(results.iter().any(Result::is_ok), "{results:?}");
        assert!(
            (results.iter()).all(|result| matches!(result, Ok(_) | Err(Error::Overloaded(_)))),
            "{results:?}"
        );
    });
}
