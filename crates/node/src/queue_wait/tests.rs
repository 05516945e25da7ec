use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use futures::future::join_all;
use tokio::{
    sync::Semaphore,
    time::{sleep, sleep_until, timeout},
};

use super::*;

/// An open loop against a server that completes 1,000 requests per second.
#[derive(Clone, Copy)]
struct Load<'a> {
    /// The number of requests in each second.
    rates: &'a [u64],
    coordinator_count: u64,
    /// Maps the index of a request in its second, and its arrival time, to a coordinator.
    choose_coordinator: &'a dyn Fn(u64, u64) -> u64,
    client_timeout: Duration,
    /// Maps an arrival time to a delay that occupies no worker.
    get_delay_ms: &'a dyn Fn(u64) -> u64,
    /// Maps the start time of a request to the time for which it occupies one of 10 workers.
    get_work_ms: &'a dyn Fn(u64) -> u64,
}

const DEFAULT_LOAD: Load = Load {
    rates: &[],
    coordinator_count: 1,
    choose_coordinator: &|index, _| index,
    client_timeout: Duration::from_secs(60),
    get_delay_ms: &|_| 0,
    get_work_ms: &|_| 10,
};

/// Returns the latencies of the successful requests, by the second of their arrival.
async fn send_load(load: Load<'_>) -> Vec<Vec<Duration>> {
    let limits = Vec::from_iter((0..load.coordinator_count).map(|_| QueueWaitLimit::default()));
    let (workers, start_time) = (Semaphore::new(10), Instant::now());
    let send_request = async |index: u64, arrival_ms| {
        let arrival_time = start_time + Duration::from_millis(arrival_ms);
        sleep_until(arrival_time).await;
        let request = async {
            sleep(Duration::from_millis((load.get_delay_ms)(arrival_ms))).await;
            let _worker = workers.acquire().await;
            let work_ms = (load.get_work_ms)(start_time.elapsed().as_millis() as u64);
            sleep(Duration::from_millis(work_ms)).await;
            Result::<_>::Ok(arrival_time.elapsed())
        };
        let coordinator = (load.choose_coordinator)(index, arrival_ms);
        let limit = &limits[(coordinator % load.coordinator_count) as usize];
        (timeout(load.client_timeout, limit.run_request(request)).await)
            .ok()?
            .ok()
    };
    let seconds = (0..).zip(load.rates).map(async |(second, &rate)| {
        let requests =
            (0..rate).map(|index| send_request(index, 1000 * second + 1000 * index / rate));
        join_all(requests).await.into_iter().flatten().collect()
    });
    join_all(seconds).await
}

#[track_caller]
fn assert_successes(latencies: &[Duration], min_count: usize, max_latency: Duration) {
    let (count, latency) = (latencies.len(), latencies.iter().max());
    assert!(
        count >= min_count && latency < Some(&max_latency),
        "{count} successes within {latency:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn twice_the_capacity_keeps_goodput_and_latency_and_recovers_at_once() {
    let latencies = send_load(Load {
        rates: &[2000, 2000, 2000, 2000, 2000, 800],
        ..DEFAULT_LOAD
    })
    .await;
    assert_successes(&latencies[4], 950, 4 * TARGET_WAIT);
    assert_successes(&latencies[5], 790, 4 * TARGET_WAIT);
}

#[tokio::test(start_paused = true)]
async fn coordinators_do_not_raise_their_limits_against_each_other() {
    let latencies = send_load(Load {
        rates: &[2000; 30],
        coordinator_count: 12,
        ..DEFAULT_LOAD
    })
    .await;
    assert_successes(&latencies[29], 950, 10 * TARGET_WAIT);
}

#[tokio::test(start_paused = true)]
async fn random_arrivals_at_many_coordinators_raise_no_limit() {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let latencies = send_load(Load {
        rates: &[2000; 30],
        coordinator_count: 20,
        choose_coordinator: &|index, arrival_ms| hasher.hash_one((index, arrival_ms)),
        get_delay_ms: &|arrival_ms| hasher.hash_one(arrival_ms) % 100,
        ..DEFAULT_LOAD
    })
    .await;
    // The lowest limits of all coordinators admit 640 requests, which take 640 ms.
    assert_successes(&latencies[29], 950, Duration::from_millis(800));
}

#[tokio::test(start_paused = true)]
async fn random_arrivals_below_the_capacity_do_not_prolong_an_overload() {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let latencies = send_load(Load {
        rates: &[&[2000; 3][..], &[875; 9]].concat(),
        coordinator_count: 5,
        choose_coordinator: &|index, arrival_ms| hasher.hash_one((index, arrival_ms)),
        get_delay_ms: &|arrival_ms| if arrival_ms < 3000 { 50 } else { 160 },
        ..DEFAULT_LOAD
    })
    .await;
    assert!(latencies[2].len() < 2000);
    assert_eq!(latencies[8..].concat().len(), 4 * 875);
}

#[tokio::test(start_paused = true)]
async fn slight_overload_does_not_accumulate() {
    let latencies = send_load(Load {
        rates: &[1050; 20],
        ..DEFAULT_LOAD
    })
    .await;
    assert_successes(&latencies[19], 950, 4 * TARGET_WAIT);
}

#[tokio::test(start_paused = true)]
async fn overload_is_detected_although_clients_disconnect() {
    let latencies = send_load(Load {
        rates: &[4000; 6],
        client_timeout: Duration::from_millis(500),
        ..DEFAULT_LOAD
    })
    .await;
    assert_successes(&latencies[5], 900, 6 * TARGET_WAIT);
}

#[tokio::test(start_paused = true)]
async fn limit_ends_during_an_idle_period() {
    // The last load is below the capacity, but needs more concurrency than the overload did.
    let latencies = send_load(Load {
        rates: &[2000, 2000, 2000, 2000, 0, 0, 800],
        get_delay_ms: &|arrival_ms| if arrival_ms < 4000 { 0 } else { 300 },
        ..DEFAULT_LOAD
    })
    .await;
    assert!(latencies[3].len() < 2000);
    assert_eq!(latencies[6].len(), 800);
}

#[tokio::test(start_paused = true)]
async fn overload_ends_although_requests_have_become_slower_or_are_held() {
    let delay_all = |arrival_ms: u64| 300 * u64::from(arrival_ms >= 4000);
    let hold_some =
        |arrival_ms: u64| 20_000 * u64::from(arrival_ms >= 4000 && arrival_ms.is_multiple_of(10));
    for get_delay_ms in [&delay_all as &dyn Fn(u64) -> u64, &hold_some] {
        let latencies = send_load(Load {
            rates: &[&[2000; 5][..], &[500; 8]].concat(),
            get_delay_ms,
            ..DEFAULT_LOAD
        })
        .await;
        assert_eq!(latencies[12].len(), 500);
    }
}

#[tokio::test(start_paused = true)]
async fn overload_is_detected_when_requests_complete_in_batches() {
    let (limit, start_time) = (QueueWaitLimit::default(), Instant::now());
    // In every 300 ms, 60 requests arrive and 30 complete.
    let requests = (0..400).map(async |index| {
        sleep_until(start_time + Duration::from_millis(5 * index)).await;
        let request = async {
            sleep_until(start_time + Duration::from_millis(300 * (1 + index / 30))).await;
            Result::<_>::Ok(())
        };
        limit.run_request(request).await
    });
    assert!(join_all(requests).await[399].is_err());
}

#[tokio::test(start_paused = true)]
async fn failovers_and_inherently_slow_requests_cause_no_refusal() {
    let hold_all = |arrival_ms: u64| match arrival_ms {
        1000..3000 => 3000 - arrival_ms,
        _ => 0,
    };
    let hold_most = |arrival_ms| hold_all(arrival_ms) * u64::from(arrival_ms % 10 > 0);
    for get_delay_ms in [&hold_all as &dyn Fn(u64) -> u64, &hold_most, &|_| 700] {
        let latencies = send_load(Load {
            rates: &[800; 8],
            get_delay_ms,
            ..DEFAULT_LOAD
        })
        .await;
        assert_eq!(latencies.concat().len(), 8 * 800);
    }
}

#[tokio::test(start_paused = true)]
async fn short_loss_of_most_capacity_causes_no_refusal() {
    let latencies = send_load(Load {
        rates: &[600; 6],
        get_work_ms: &|start_ms| match start_ms {
            1000..2300 => 50,
            _ => 10,
        },
        ..DEFAULT_LOAD
    })
    .await;
    assert_eq!(latencies.concat().len(), 6 * 600);
}

#[tokio::test(start_paused = true)]
async fn slight_loss_of_capacity_for_a_few_seconds_causes_no_refusal() {
    let latencies = send_load(Load {
        rates: &[900; 8],
        get_work_ms: &|start_ms| match start_ms {
            1000..5000 => 12,
            _ => 10,
        },
        ..DEFAULT_LOAD
    })
    .await;
    assert_eq!(latencies.concat().len(), 8 * 900);
}

#[tokio::test(start_paused = true)]
async fn limit_grows_until_inherently_slow_requests_reach_the_capacity() {
    let latencies = send_load(Load {
        rates: &[[2000; 7], [700; 7]].concat(),
        get_delay_ms: &|_| 200,
        ..DEFAULT_LOAD
    })
    .await;
    assert!(latencies[6].len() >= 850);
    assert_eq!(latencies[9].len(), 700);
}
