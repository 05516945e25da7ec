//! Wide searches while hosts take CPU time from some machines. See `journal/decisions/slow-machines.md`.

use std::time::Duration;

use futures::future::join_all;
use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, TestCluster, Workload};
use liveshard_history::Write;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use tokio::time::{Instant, sleep};

/// Each part passes it once.
const PART_FAILPOINT: &str = "node.read_views";
const MEAN_PAUSE_MS: f64 = 12.0;
const WARMUP_DURATION: Duration = Duration::from_secs(5);

async fn sleep_exponentially(simulation: &Simulation, mean_ms: f64) {
    let factor = -simulation.generate_in_range(1e-4..1.0_f64).ln();
    sleep(Duration::from_secs_f64(factor * mean_ms / 1000.0)).await;
}

/// Pauses `host` for `stolen_share` of the time. Never returns.
async fn steal_time(simulation: &Simulation, host: &Host, stolen_share: f64) {
    loop {
        sleep_exponentially(simulation, MEAN_PAUSE_MS * (1.0 / stolen_share - 1.0)).await;
        host.machine.pause_process();
        sleep_exponentially(simulation, MEAN_PAUSE_MS).await;
        host.machine.resume_process();
    }
}

/// Returns the ascending latencies of `search_count` searches per host, beside writes.
async fn measure_searches(
    simulation: &Simulation,
    workload: &Workload,
    hosts: &[Host],
    search_count: usize,
) -> Vec<Duration> {
    let clients = hosts.iter().map(async |host| {
        let mut latencies = Vec::new();
        for index in 0..search_count {
            if index % 5 == host.index % 5 {
                let write = Write::Upsert(workload.allocate_write_id());
                (workload.write_keys(host, &[host.index as u64], write).await).unwrap();
            }
            sleep_exponentially(simulation, 300.0).await;
            let start_time = Instant::now();
            workload.search_neighbors(host, 10).await.unwrap();
            latencies.push(start_time.elapsed());
        }
        latencies
    });
    let mut latencies = join_all(clients).await.concat();
    latencies.sort();
    latencies
}

/// Prints the percentiles of `journal/decisions/slow-machines.md`.
#[test]
#[ignore = "a measurement of about two minutes"]
fn measure_searches_on_machines_with_stolen_time() {
    for seed in 1..=3 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation, 72).await;
            let workload = Workload::create_collection(&cluster, "products", 24, 3).await;
            workload.load_static_points(4_000).await;
            let has_codebook = || !cluster.get_collection("products").codebooks.is_empty();
            wait_until(RECOVERY_TIMEOUT, has_codebook).await;
            simulation.get_network().set_latency_ms(1..=1);
            let hosts = cluster.list_hosts();
            let pauses = join_all(hosts.iter().map(|host| {
                let stolen_share = match simulation.generate_in_range(0..100) {
                    0..45 => 0.03,
                    45..73 => 0.12,
                    73..90 => 0.28,
                    _ => 0.5,
                };
                steal_time(&simulation, host, stolen_share)
            }));
            let measure = async {
                sleep(WARMUP_DURATION).await;
                measure_searches(&simulation, &workload, &hosts, 3).await;
                let latencies = measure_searches(&simulation, &workload, &hosts, 14).await;
                let percentiles = [50, 90, 99].map(|rank| latencies[latencies.len() * rank / 100]);
                println!("seed {seed}: p50, p90 and p99 are {percentiles:?}");
            };
            tokio::select! { biased; () = measure => {}, _ = pauses => {} }
        });
    }
}

/// Returns 24 hosts with one replica each, whose links take 3 ms each way.
async fn start_cluster(simulation: &Simulation) -> (Workload, Vec<Host>) {
    let cluster = TestCluster::start(simulation, 24).await;
    let workload = Workload::create_collection(&cluster, "products", 8, 3).await;
    simulation.get_network().set_latency_ms(3..=3);
    (workload, cluster.list_hosts())
}

/// The pause keeps the rate below that at which a node delegates.
async fn time_search(workload: &Workload, host: &Host) -> Duration {
    sleep(Duration::from_millis(100)).await;
    let start_time = Instant::now();
    workload.search_neighbors(host, 10).await.unwrap();
    start_time.elapsed()
}

#[test]
fn machine_with_long_round_trips_gets_parts_only_once_the_others_are_busy() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_cluster(&simulation).await;
        let (slow_host, other_hosts) = hosts.split_last().unwrap();
        let network = simulation.get_network();
        for host in other_hosts {
            network.set_link_latency_ms(&slow_host.machine, &host.machine, 15..=15);
        }
        sleep(WARMUP_DURATION).await;
        let parts = (slow_host.machine.get_failpoints()).count_hits(PART_FAILPOINT);
        for host in other_hosts {
            time_search(&workload, host).await;
        }
        assert_eq!(parts.get_hit_count(), 0);

        // The parts wait for up to 90 ms, and the heartbeats do not.
        let delay_parts = join_all(other_hosts.iter().map(async |host| {
            loop {
                let _hold = host.machine.get_failpoints().hold_failpoint(PART_FAILPOINT);
                sleep(Duration::from_millis(90)).await;
            }
        }));
        let searches = async {
            join_all(other_hosts.iter().map(async |host| {
                for _ in 0..39 {
                    time_search(&workload, host).await;
                }
            }))
            .await;
            let earlier_part_count = parts.get_hit_count();
            join_all(other_hosts.iter().map(|host| time_search(&workload, host))).await;
            assert!(parts.get_hit_count() > earlier_part_count);
        };
        tokio::select! { biased; () = searches => {}, _ = delay_parts => {} }
    });
}

#[test]
fn stalled_part_is_hedged_after_a_few_normal_latencies() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_cluster(&simulation).await;
        sleep(WARMUP_DURATION).await;
        for _ in 0..100 {
            time_search(&workload, &hosts[0]).await;
        }
        let failpoints =
            Vec::from_iter(hosts[1..].iter().map(|host| host.machine.get_failpoints()));
        let counters = Vec::from_iter(failpoints.iter().map(|set| set.count_hits(PART_FAILPOINT)));
        let normal_latency = time_search(&workload, &hosts[0]).await;
        let index = (counters.into_iter()).position(|counter| counter.get_hit_count() > 0);

        let hold = failpoints[index.unwrap()].hold_failpoint(PART_FAILPOINT);
        let ratio = (time_search(&workload, &hosts[0]).await).div_duration_f64(normal_latency);
        assert_eq!(hold.get_hit_count(), 1);
        assert!((4.0..7.0).contains(&ratio), "{ratio}");
    });
}

#[test]
fn delayed_part_is_not_repeated_on_saturated_replicas_before_it_stalls() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_cluster(&simulation).await;
        let saturate_hosts = async {
            loop {
                let interval = Duration::from_millis(50);
                (hosts.iter()).for_each(|host| host.machine.add_busy_time(interval));
                sleep(interval).await;
            }
        };
        let searches = async {
            sleep(WARMUP_DURATION).await;
            for _ in 0..100 {
                time_search(&workload, &hosts[0]).await;
            }
            let failpoints =
                Vec::from_iter(hosts[1..].iter().map(|host| host.machine.get_failpoints()));
            let counters =
                Vec::from_iter(failpoints.iter().map(|set| set.count_hits(PART_FAILPOINT)));
            time_search(&workload, &hosts[0]).await;
            let index = (counters.into_iter()).position(|counter| counter.get_hit_count() > 0);

            let hold = failpoints[index.unwrap()].hold_failpoint(PART_FAILPOINT);
            let latency = time_search(&workload, &hosts[0]).await;
            assert_eq!(hold.get_hit_count(), 1);
            assert!((1000..1100).contains(&latency.as_millis()), "{latency:?}");
        };
        tokio::select! { biased; () = searches => {}, () = saturate_hosts => {} }
    });
}
