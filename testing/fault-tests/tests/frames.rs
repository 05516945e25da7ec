//! Wide searches whose parts share frames.

use std::time::Duration;

use futures::future::join_all;
use liveshard_fault_tests::{Host, TestCluster, Workload};
use liveshard_history::Write;
use liveshard_model::ClusterVersion;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::sleep;

const HOST_COUNT: usize = 24;
const CLIENT_COUNT: usize = 24;
/// Each frame passes it once.
const LOAD_FAILPOINT: &str = "node.load_views";
/// Each part passes it once.
const PART_FAILPOINT: &str = "node.read_views";

/// Stores one point for each client.
async fn start_loaded_cluster(
    simulation: &Simulation,
    version: ClusterVersion,
) -> (Workload, Vec<Host>) {
    let cluster = TestCluster::start_with_options(simulation, HOST_COUNT, |options| {
        options.cluster.max_cluster_version = version;
    });
    let cluster = cluster.await;
    let workload = Workload::create_collection(&cluster, "products", 16, 3).await;
    let (hosts, keys) = (cluster.list_hosts(), Vec::from_iter(0..CLIENT_COUNT as u64));
    let write = Write::Upsert(workload.allocate_write_id());
    workload.write_keys(&hosts[0], &keys, write).await.unwrap();
    (workload, hosts)
}

async fn search_all_points(workload: &Workload, host: &Host) {
    let points = workload.search_neighbors(host, CLIENT_COUNT).await.unwrap();
    assert_eq!(points.len(), CLIENT_COUNT);
}

/// Each client alternately rewrites its own point and searches for all points, on one of `hosts`.
async fn run_clients(workload: &Workload, hosts: &[Host]) {
    let clients = (0..CLIENT_COUNT).map(async |index| {
        let host = &hosts[index % hosts.len()];
        for _ in 0..50 {
            let write = Write::Upsert(workload.allocate_write_id());
            (workload.write_keys(host, &[index as u64], write).await).unwrap();
            search_all_points(workload, host).await;
        }
    });
    join_all(clients).await;
    workload.check_history();
}

/// Returns how often each of `hosts` passes the failpoint `name` during `future`.
async fn count_hits(hosts: &[Host], name: &str, future: impl Future) -> Vec<u64> {
    let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
    let counters = Vec::from_iter(failpoints.map(|set| set.count_hits(name)));
    future.await;
    Vec::from_iter(counters.iter().map(|counter| counter.get_hit_count()))
}

/// Returns the parts per load of views on the nodes other than the coordinator `hosts[0]`.
async fn measure_frame_size(hosts: &[Host], future: impl Future) -> f64 {
    let mut part_counts = Vec::new();
    let count_parts = async { part_counts = count_hits(&hosts[1..], PART_FAILPOINT, future).await };
    let load_counts = count_hits(&hosts[1..], LOAD_FAILPOINT, count_parts).await;
    part_counts.iter().sum::<u64>() as f64 / load_counts.iter().sum::<u64>() as f64
}

/// Returns the host that serves the most parts for the coordinator `hosts[0]`.
async fn find_busiest_host<'a>(workload: &Workload, hosts: &'a [Host]) -> &'a Host {
    let clients = run_clients(workload, &hosts[..1]);
    let part_counts = count_hits(&hosts[1..], PART_FAILPOINT, clients).await;
    let counted_hosts = hosts[1..].iter().zip(part_counts);
    counted_hosts.max_by_key(|(_, count)| *count).unwrap().0
}

#[test]
fn searches_are_complete_and_linearizable_whether_frames_are_answered_stall_or_are_lost() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation, ClusterVersion::LATEST).await;
        run_clients(&workload, &hosts).await;
        let frame_size = measure_frame_size(&hosts, run_clients(&workload, &hosts[..1])).await;
        assert!(frame_size > 2.0, "{frame_size}");

        for name in [LOAD_FAILPOINT, PART_FAILPOINT] {
            let host = find_busiest_host(&workload, &hosts).await;
            workload.take_statistics();
            let hold = host.machine.get_failpoints().hold_failpoint(name);
            run_clients(&workload, &hosts[..1]).await;
            assert!(hold.get_hit_count() > 0);
            assert!(workload.take_statistics().max_read_latency < Duration::from_secs(1));
            drop(hold);
            // The coordinator forgets the stall.
            sleep(Duration::from_secs(10)).await;
        }

        let host = find_busiest_host(&workload, &hosts).await;
        let hold = host.machine.get_failpoints().hold_failpoint(PART_FAILPOINT);
        let crash_host = async {
            hold.wait_for_hits(2).await;
            host.machine.kill_process();
        };
        futures::join!(crash_host, run_clients(&workload, &hosts[..1]));
    });
}

#[test]
fn burst_of_searches_shares_frames_and_completes() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation, ClusterVersion::LATEST).await;
        run_clients(&workload, &hosts).await;
        let searches = (hosts.iter().cycle().take(32 * HOST_COUNT))
            .map(|host| search_all_points(&workload, host));
        let frame_size = measure_frame_size(&hosts, join_all(searches)).await;
        assert!(frame_size > 2.0, "{frame_size}");
        workload.check_history();
    });
}

#[test]
fn coordinator_keeps_its_cover() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation, ClusterVersion::LATEST).await;
        sleep(Duration::from_secs(10)).await;
        let mut covers = Vec::new();
        for _ in 0..50 {
            let search = search_all_points(&workload, &hosts[0]);
            let part_counts = count_hits(&hosts, PART_FAILPOINT, search).await;
            covers.push(Vec::from_iter(part_counts.iter().map(|&count| count > 0)));
        }
        covers.dedup();
        assert!(covers.len() <= 5, "{} covers", covers.len());
    });
}

#[test]
fn searches_are_complete_and_linearizable_without_frames_at_cluster_version_3() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation, ClusterVersion::V3).await;
        run_clients(&workload, &hosts[..1]).await;
    });
}
