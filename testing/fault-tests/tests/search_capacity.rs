//! Measures wide searches on machines with limited CPU time. See `journal/decisions/search-delegation.md`.
//!
//! A machine is one queue. Its parts, plans and packets add work, and its writes wait for that work.
//! Only the writes of the query class wait, which are those of parts and barriers.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, TestCluster, Workload};
use liveshard_history::Write;
use liveshard_model::{QueryRequest, QueryTarget, Service, Vector};
use liveshard_runtime::Failpoint;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use liveshard_transport::{TrafficClass, parse_traffic_class};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const CORE_COUNT: u32 = 4;
/// Paid by the sender and by the receiver.
const PACKET_COST: Duration = Duration::from_micros(65);
/// The costs of one search: its scans and rescoring for all shards, and its coordination.
const SCAN_COST: Duration = Duration::from_micros(10_000);
const COORDINATION_COST: Duration = Duration::from_micros(3_000);
const VIEW_LOAD_COST: Duration = Duration::from_micros(10);
const WRITES_PER_SEARCH: f64 = 15.0 / 80.0;

struct MachineModel {
    host: Host,
    slowdown: f64,
    /// Each failpoint with its cost, and the hits that are already charged.
    costs: [(Failpoint, Duration, u64); 3],
    idle_time: Instant,
    /// The hits of `costs` in the current second.
    hit_counts: [u64; 3],
    busy_time: Duration,
}

impl MachineModel {
    /// Returns the time until the new work has finished on one core.
    fn charge_packet(&mut self) -> Duration {
        let mut cost = PACKET_COST;
        for ((failpoint, hit_cost, charged_count), hit_count) in
            self.costs.iter_mut().zip(&mut self.hit_counts)
        {
            let new_count = failpoint.get_hit_count() - *charged_count;
            *charged_count += new_count;
            *hit_count += new_count;
            cost += *hit_cost * new_count as u32;
        }
        let (cost, wait) = (cost.mul_f64(self.slowdown), self.idle_time - Instant::now());
        self.idle_time = Instant::now() + wait + cost / CORE_COUNT;
        self.busy_time += cost / CORE_COUNT;
        self.host.machine.add_busy_time(cost / CORE_COUNT);
        wait + cost
    }
}

#[derive(Default)]
struct Measurements {
    machines: Vec<MachineModel>,
    /// The writes of the other traffic classes, and of queries.
    write_counts: [u32; 2],
    /// `Duration::MAX` stands for an error.
    latencies: Vec<Duration>,
}

fn read_setting(name: &str, default: &str) -> Vec<f64> {
    let text = std::env::var(name).unwrap_or(default.into());
    Vec::from_iter(text.split(',').map(|number| number.parse().unwrap()))
}

/// One machine in twenty has 40% of the usual speed, and the others 80% to 125%.
fn create_models(simulation: &Simulation, cluster: &TestCluster) -> Vec<MachineModel> {
    let (hosts, map) = (cluster.list_hosts(), cluster.load_latest_map());
    let (member_counts, shard_count) = (map.count_node_members(), map.iter_shards().count());
    // A machine's rescoring parts pass the same failpoint as its scans.
    let set_count = hosts.len() as f64 / 3.0;
    let part_cost = SCAN_COST.div_f64(shard_count as f64 * (2.0 - (-12.0 / set_count).exp()));
    Vec::from_iter(hosts.into_iter().map(|host| {
        let count_hits = |name| host.machine.get_failpoints().count_hits(name);
        let part_cost = part_cost * member_counts[&host.get_node_id()] as u32;
        MachineModel {
            costs: [
                (count_hits("node.read_views"), part_cost, 0),
                (count_hits("node.rescore_candidates"), COORDINATION_COST, 0),
                (count_hits("node.load_views"), VIEW_LOAD_COST, 0),
            ],
            slowdown: match host.index % 20 {
                13 => 2.5,
                _ => simulation.generate_in_range(0.8..1.25),
            },
            idle_time: Instant::now(),
            hit_counts: [0; 3],
            busy_time: Duration::ZERO,
            host,
        }
    }))
}

/// Sends searches and writes to random hosts for one second, without waiting for them.
async fn send_load(
    simulation: &Simulation,
    cluster: &TestCluster,
    workload: &Workload,
    measurements: &Arc<Mutex<Measurements>>,
    search_rate: f64,
) {
    let (hosts, start_time) = (cluster.list_running_hosts(), Instant::now());
    for index in 0..search_rate as u32 {
        sleep_until(start_time + Duration::from_secs_f64(f64::from(index) / search_rate)).await;
        let host = hosts[simulation.generate_in_range(0..hosts.len())].clone();
        if simulation.generate_bool(WRITES_PER_SEARCH) {
            let (workload, host) = (workload.clone(), host.clone());
            let key = simulation.generate_in_range(0..1_000);
            let write = Write::Upsert(workload.allocate_write_id());
            let write = async move { workload.write_keys(&host, &[key], write).await };
            cluster.spawn_task(write).detach();
        }
        let vector = Vector::from_iter((0..8).map(|_| simulation.generate_in_range(0.0..255.0)));
        let queries = vec![QueryRequest::new(QueryTarget::from_vector(vector), 10)];
        let measurements = measurements.clone();
        let search = async move {
            let start_time = Instant::now();
            let search =
                host.run_request(async |node| node.query_points("products", queries).await);
            let latency = search.await.map_or(Duration::MAX, |_| start_time.elapsed());
            measurements.lock().latencies.push(latency);
        };
        cluster.spawn_task(search).detach();
    }
}

fn print_and_reset(measurements: &mut Measurements, search_rate: f64) {
    let latencies = std::mem::take(&mut measurements.latencies);
    let (errors, mut latencies): (Vec<_>, Vec<_>) =
        (latencies.into_iter()).partition(|&latency| latency == Duration::MAX);
    latencies.sort();
    let percentiles_ms = [50, 99].map(|rank| {
        let latency = latencies.get(latencies.len() * rank / 100);
        latency.map_or(0, Duration::as_millis)
    });
    let write_counts = std::mem::take(&mut measurements.write_counts);
    let machines = measurements
        .machines
        .iter()
        .sorted_by_key(|machine| machine.busy_time);
    let percents = Vec::from_iter(
        machines
            .clone()
            .map(|machine| machine.busy_time.as_millis() / 10),
    );
    println!(
        "{search_rate}/s: {} successes, {} errors; p50, p99 {percentiles_ms:?} ms; other and query \
         packets per search {:?}; utilization at p10, p50, p90, p100 {:?}",
        latencies.len(),
        errors.len(),
        write_counts.map(|count| count as usize / latencies.len().max(1)),
        [10, 50, 90, 100].map(|rank| percents[(percents.len() - 1) * rank / 100]),
    );
    let hit_counts = [0, 2].map(|index| {
        let hit_counts = machines.clone().map(|machine| machine.hit_counts[index]);
        hit_counts.sum::<u64>() as usize / latencies.len().max(1)
    });
    print!("  parts and loads of views per search {hit_counts:?};");
    let coordinator_count = machines
        .clone()
        .filter(|machine| machine.hit_counts[1] > 10)
        .count();
    let busiest_machines = machines.rev().take(4).map(|machine| {
        let (index, slowdown, hit_counts) =
            (machine.host.index, machine.slowdown, machine.hit_counts);
        format!("{index}: {slowdown:.1} {hit_counts:?}")
    });
    let busiest_machines = busiest_machines.format("; ");
    println!(
        " {coordinator_count} coordinators; slowdown, parts, searches and loads of views of {busiest_machines}"
    );
    for machine in &mut measurements.machines {
        (machine.hit_counts, machine.busy_time) = Default::default();
    }
}

async fn start_modeled_cluster(
    simulation: &Simulation,
    host_count: usize,
    shard_count: u32,
) -> (TestCluster, Workload, Arc<Mutex<Measurements>>) {
    let cluster = TestCluster::start(simulation, host_count).await;
    let workload = Workload::create_collection(&cluster, "products", shard_count, 3).await;
    workload.load_static_points(4_000).await;
    let has_codebook = || !cluster.get_collection("products").codebooks.is_empty();
    wait_until(RECOVERY_TIMEOUT, has_codebook).await;
    sleep(Duration::from_secs(5)).await;

    let measurements = Arc::new(Mutex::new(Measurements {
        machines: create_models(simulation, &cluster),
        ..Default::default()
    }));
    let (network, shared_measurements) = (simulation.get_network(), measurements.clone());
    network.set_latency_ms(1..=1);
    network.set_write_delay(move |host_indexes, greeting| {
        let mut measurements = shared_measurements.lock();
        let is_query = parse_traffic_class(greeting) == Some(TrafficClass::Query);
        measurements.write_counts[usize::from(is_query)] += 1;
        let [delay, _] = host_indexes.map(|index| measurements.machines[index].charge_packet());
        if is_query { delay } else { Duration::ZERO }
    });
    (cluster, workload, measurements)
}

/// Prints two lines per second. `LOAD` lists the search rate of each second, where 0 kills every
/// sixth node, and `TOPOLOGY` the numbers of nodes and shards.
#[test]
#[ignore = "a measurement of several minutes"]
fn measure_searches_on_machines_with_limited_cpu_time() {
    run_simulation(read_setting("SEED", "1")[0] as u64, async |simulation| {
        let topology = read_setting("TOPOLOGY", "120,64");
        let (cluster, workload, measurements) =
            start_modeled_cluster(&simulation, topology[0] as usize, topology[1] as u32).await;
        for search_rate in read_setting("LOAD", "4000,4000,4000") {
            if search_rate == 0.0 {
                let hosts = cluster.list_hosts().into_iter();
                (hosts.skip(1).step_by(6)).for_each(|host| host.machine.kill_process());
                continue;
            }
            send_load(&simulation, &cluster, &workload, &measurements, search_rate).await;
            print_and_reset(&mut measurements.lock(), search_rate);
        }
        (simulation.get_network()).set_write_delay(|_, _| Duration::ZERO);
    });
}

#[test]
#[should_panic(expected = "failed after the loss")]
fn loss_of_a_rack_near_the_highest_rate_fails_no_search() {
    const SEARCH_RATE: f64 = 1_500.0;
    run_simulation(1, async |simulation| {
        let (cluster, workload, measurements) = start_modeled_cluster(&simulation, 3, 3).await;
        (measurements.lock().machines.iter_mut()).for_each(|machine| machine.slowdown = 1.0);
        let count_errors = async |duration_seconds| {
            for _ in 0..duration_seconds {
                send_load(&simulation, &cluster, &workload, &measurements, SEARCH_RATE).await;
            }
            sleep(Duration::from_secs(10)).await;
            let latencies = std::mem::take(&mut measurements.lock().latencies);
            (latencies
                .into_iter()
                .filter(|&latency| latency == Duration::MAX))
            .count()
        };
        assert_eq!(count_errors(2).await, 0);
        cluster.get_host(2).machine.kill_process();
        let error_count = count_errors(6).await;
        (simulation.get_network()).set_write_delay(|_, _| Duration::ZERO);
        assert!(
            error_count == 0,
            "{error_count} searches failed after the loss"
        );
    });
}
