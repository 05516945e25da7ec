//! Wide searches whose parts share frames.

use std::{future::poll_fn, time::Duration};

use futures::{FutureExt, future::join_all};
use liveshard_fault_tests::{
    Host, RECOVERY_TIMEOUT, TestCluster, Workload, create_collection_request,
};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use tokio::time::sleep;

const HOST_COUNT: usize = 24;
const CLIENT_COUNT: usize = 24;
const SEARCHES_PER_CLIENT: usize = 50;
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
        for _ in 0..SEARCHES_PER_CLIENT {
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

/// With one replica per shard there are no hedges, so each host gets one part of each started search.
#[test]
fn coordinator_starts_a_bounded_share_of_a_burst() {
    const SHARD_COUNT: usize = 8;
    const DIMENSION: usize = 4096;
    const MAX_IN_FLIGHT_BYTES: usize = 16 << 20;
    /// The vector, the other fields of the request, and the overhead of a part.
    const PART_BYTES: usize = 4 * DIMENSION + 64 + 512;
    const MAX_SEARCH_COUNT: usize = MAX_IN_FLIGHT_BYTES / (SHARD_COUNT * PART_BYTES);
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, SHARD_COUNT).await;
        let create_collection = cluster.retry_request(|node| async move {
            let mut request = create_collection_request(SHARD_COUNT as u32, 1);
            request.vectors.get_mut("").unwrap().dimension = DIMENSION;
            node.create_collection("products", request).await
        });
        create_collection.await;
        let (hosts, vector) = (cluster.list_hosts(), Vector::from_iter([1.0; DIMENSION]));
        let write = WriteRequest::Upsert(Vec::from_iter((0..10).map(|key| Point {
            id: PointId::Integer(key),
            vectors: [(VectorName::new(), vector.clone())].into(),
            payload: Payload::default(),
        })));
        let write = hosts[0].run_request(async |node| node.write_points("products", write).await);
        write.await.unwrap();
        sleep(Duration::from_secs(10)).await;

        let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
        let holds = Vec::from_iter(failpoints.map(|set| set.hold_failpoint(PART_FAILPOINT)));
        let searches = (0..3 * MAX_SEARCH_COUNT).map(async |_| {
            let queries = vec![QueryRequest::new(
                QueryTarget::from_vector(vector.clone()),
                10,
            )];
            let search =
                hosts[0].run_request(async |node| node.query_points("products", queries).await);
            assert_eq!(search.await.unwrap()[0].len(), 10);
        });
        let check_and_release_parts = async {
            // A stalled search returns its permits after 250 ms.
            sleep(Duration::from_millis(200)).await;
            let part_counts = Vec::from_iter(holds.into_iter().map(|hold| hold.get_hit_count()));
            assert_eq!(part_counts, [MAX_SEARCH_COUNT as u64; SHARD_COUNT]);
        };
        futures::join!(join_all(searches), check_and_release_parts);
    });
}

#[test]
fn two_phase_searches_share_frames_and_are_linearizable() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, HOST_COUNT).await;
        let workload = Workload::create_collection(&cluster, "products", 16, 3).await;
        workload.load_static_points(4_000).await;
        let has_codebook = || !cluster.get_collection("products").codebooks.is_empty();
        wait_until(RECOVERY_TIMEOUT, has_codebook).await;
        sleep(Duration::from_secs(20)).await;

        let hosts = cluster.list_hosts();
        let second_phases =
            (hosts[0].machine.get_failpoints()).count_hits("node.rescore_candidates");
        let frame_size = measure_frame_size(&hosts, run_clients(&workload, &hosts[..1])).await;
        assert!(frame_size > 2.0, "{frame_size}");
        let phase_count = second_phases.get_hit_count() as usize;
        assert!(
            phase_count >= CLIENT_COUNT * SEARCHES_PER_CLIENT,
            "{phase_count}"
        );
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

#[test]
fn wide_search_is_polled_once_per_round_and_not_per_response() {
    const SHARD_COUNT: usize = 16;
    const SEARCH_COUNT: usize = 100;
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, SHARD_COUNT).await;
        let workload =
            Workload::create_collection(&cluster, "products", SHARD_COUNT as u32, 1).await;
        workload.load_static_points(4_000).await;
        let has_codebook = || !cluster.get_collection("products").codebooks.is_empty();
        wait_until(RECOVERY_TIMEOUT, has_codebook).await;
        sleep(Duration::from_secs(20)).await;

        simulation.get_network().set_latency_ms(5..=15);
        let host = &cluster.list_hosts()[0];
        let mut poll_counts = Vec::new();
        for _ in 0..SEARCH_COUNT {
            let queries = vec![workload.create_query(10)];
            let search = host.run_request(async |node| {
                let (mut search, mut poll_count) = (node.query_points("products", queries), 0);
                let hits = poll_fn(|context| {
                    poll_count += 1;
                    search.poll_unpin(context)
                });
                assert_eq!(hits.await?[0].len(), 10);
                Ok(poll_count)
            });
            poll_counts.push(search.await.unwrap());
            sleep(Duration::from_millis(100)).await;
        }
        poll_counts.sort_unstable();
        assert!(poll_counts[SEARCH_COUNT / 2] <= 4, "{poll_counts:?}");
    });
}
