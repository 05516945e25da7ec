//! Wide searches that another node coordinates.

use std::time::Duration;

use futures::future::{join_all, select_all};
use itertools::Itertools;
use liveshard_fault_tests::{Host, TestCluster, Workload};
use liveshard_history::Write;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::sleep;

const HOST_COUNT: usize = 24;
const FAILPOINT_NAME: &str = "node.delegated_search";
const SEARCHES_PER_CLIENT: usize = 40;

/// Stores one point for each host.
async fn start_loaded_cluster(simulation: &Simulation) -> (Workload, Vec<Host>) {
    let cluster = TestCluster::start(simulation, HOST_COUNT).await;
    let workload = Workload::create_collection(&cluster, "products", 16, 3).await;
    let (hosts, keys) = (cluster.list_hosts(), Vec::from_iter(0..HOST_COUNT as u64));
    let write = Write::Upsert(workload.allocate_write_id());
    workload.write_keys(&hosts[0], &keys, write).await.unwrap();
    (workload, hosts)
}

/// A client on each of `hosts` alternately rewrites its own point and searches for all points,
/// until its host is killed.
async fn run_clients(workload: &Workload, hosts: &[Host]) {
    let clients = hosts.iter().map(async |host| {
        for _ in 0..SEARCHES_PER_CLIENT {
            let write = Write::Upsert(workload.allocate_write_id());
            let write_result = workload.write_keys(host, &[host.index as u64], write).await;
            let search_result = workload.search_neighbors(host, HOST_COUNT).await;
            if !host.machine.is_running() {
                return;
            }
            write_result.unwrap();
            assert_eq!(search_result.unwrap().len(), HOST_COUNT);
        }
    });
    join_all(clients).await;
    workload.check_history();
}

#[test]
fn searches_are_complete_and_linearizable_whether_delegates_answer_stall_or_crash() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation).await;
        let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());

        let counters = Vec::from_iter(failpoints.clone().map(|set| set.count_hits(FAILPOINT_NAME)));
        run_clients(&workload, &hosts).await;
        assert!(
            counters
                .into_iter()
                .any(|counter| counter.get_hit_count() > 0)
        );

        workload.take_statistics();
        let holds = Vec::from_iter(
            failpoints
                .clone()
                .map(|set| set.hold_failpoint(FAILPOINT_NAME)),
        );
        run_clients(&workload, &hosts).await;
        assert!(holds.into_iter().any(|hold| hold.get_hit_count() > 0));
        assert!(workload.take_statistics().max_read_latency < Duration::from_secs(1));

        // The penalties of the stalled delegates expire.
        sleep(Duration::from_secs(2)).await;
        let holds = Vec::from_iter(failpoints.map(|set| set.hold_failpoint(FAILPOINT_NAME)));
        let crash_delegate = async {
            let hits = holds.iter().map(|hold| Box::pin(hold.wait_for_hits(2)));
            let (_, index, _) = select_all(hits).await;
            hosts[index].machine.kill_process();
            drop(holds);
        };
        futures::join!(crash_delegate, run_clients(&workload, &hosts));
    });
}

#[test]
fn delegates_accept_a_bounded_share_of_a_burst() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation).await;
        run_clients(&workload, &hosts).await;

        let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
        let holds = Vec::from_iter(failpoints.map(|set| set.hold_failpoint(FAILPOINT_NAME)));
        let searches = (hosts.iter().cycle().take(32 * HOST_COUNT))
            .map(|host| workload.search_neighbors(host, HOST_COUNT));
        for points in join_all(searches).await {
            assert_eq!(points.unwrap().len(), HOST_COUNT);
        }
        let accepted_counts = holds.iter().map(|hold| hold.get_hit_count());
        assert_eq!(accepted_counts.max(), Some(128));
    });
}

/// Returns the searches that each of `hosts` coordinates for others, while each receives `search_rate`.
async fn count_delegated_searches(
    workload: &Workload,
    hosts: &[Host],
    search_rate: u32,
    second_count: u32,
) -> Vec<u64> {
    let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
    let counters = Vec::from_iter(failpoints.map(|set| set.count_hits(FAILPOINT_NAME)));
    let clients = hosts.iter().map(async |host| {
        for _ in 0..search_rate * second_count {
            let interval = sleep(Duration::from_secs(1) / search_rate);
            let (points, ()) = tokio::join!(workload.search_neighbors(host, 1), interval);
            assert_eq!(points.unwrap().len(), 1);
        }
    });
    join_all(clients).await;
    Vec::from_iter(counters.iter().map(|counter| counter.get_hit_count()))
}

#[test]
fn delegate_keeps_its_role_until_it_is_busy() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation).await;
        count_delegated_searches(&workload, &hosts, 20, 1).await;
        let counts = count_delegated_searches(&workload, &hosts, 20, 2).await;
        let index = counts.iter().position_max().unwrap();
        assert_eq!(counts[index], 23 * 40, "{counts:?}");

        let occupy_delegate = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                (hosts[index].machine).add_busy_time(Duration::from_millis(100));
            }
        };
        let searches = async {
            count_delegated_searches(&workload, &hosts, 20, 2).await;
            let counts = count_delegated_searches(&workload, &hosts, 20, 1).await;
            assert_eq!((counts[index], counts.iter().sum()), (0, 23 * 20));
        };
        tokio::select! { biased; () = searches => {}, () = occupy_delegate => {} }
    });
}

#[test]
fn searches_of_over_20_nodes_are_delegated_to_the_node_with_the_fewest_shards() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 22).await;
        let workload = Workload::create_collection(&cluster, "products", 43, 1).await;
        let (hosts, write) = (cluster.list_hosts(), workload.allocate_write_id());
        (workload
            .write_keys(&hosts[0], &[0], Write::Upsert(write))
            .await)
            .unwrap();
        count_delegated_searches(&workload, &hosts, 25, 1).await;
        let counts = count_delegated_searches(&workload, &hosts, 25, 1).await;
        let shard_counts = cluster.load_latest_map().count_node_members();
        let expected = (hosts.iter()).map(|host| match shard_counts[&host.get_node_id()] {
            1 => 21 * 25,
            _ => 0,
        });
        assert_eq!(counts, Vec::from_iter(expected));
    });
}

#[test]
fn delegate_with_a_few_times_the_usual_round_trip_loses_its_role() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation).await;
        let counts = count_delegated_searches(&workload, &hosts, 20, 1).await;
        let index = counts.iter().position_max().unwrap();
        for host in &hosts {
            let network = simulation.get_network();
            network.set_link_latency_ms(&hosts[index].machine, &host.machine, 11..=11);
        }
        sleep(Duration::from_secs(10)).await;
        let counts = count_delegated_searches(&workload, &hosts, 20, 1).await;
        assert_eq!(counts[index], 0, "{counts:?}");
    });
}

#[test]
fn delegates_decline_no_search_while_all_searches_are_slow() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation).await;
        let delay_parts = join_all(hosts.iter().map(async |host| {
            loop {
                let _hold = host
                    .machine
                    .get_failpoints()
                    .hold_failpoint("node.read_views");
                sleep(Duration::from_millis(800)).await;
            }
        }));
        let send_searches = async |search_count: u32| {
            let indexes = (0..search_count).cartesian_product(&hosts);
            let searches = indexes.map(async |(index, host)| {
                sleep(Duration::from_millis(25) * index).await;
                workload.search_neighbors(host, 1).await.unwrap();
            });
            join_all(searches).await;
        };
        let count_coordinators = async {
            sleep(Duration::from_secs(5)).await;
            let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
            let counters = Vec::from_iter(failpoints.map(|set| set.count_hits(FAILPOINT_NAME)));
            sleep(Duration::from_millis(1_600)).await;
            let counts = Vec::from_iter(counters.iter().map(|counter| counter.get_hit_count()));
            // Three delegates serve the other 21 nodes, and each has up to 224 pending searches.
            let counts = Vec::from_iter(counts.into_iter().filter(|&count| count > 0));
            assert_eq!(counts, [7 * 64; 3]);
        };
        let load = async { tokio::join!(send_searches(280), count_coordinators) };
        tokio::select! { biased; _ = load => {}, _ = delay_parts => {} }
    });
}
