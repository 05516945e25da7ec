//! Reads that are large or slow by nature.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use liveshard_fault_tests::{Host, TestCluster, Workload, assert_error_contains, create_point};
use liveshard_model::*;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation};
use tokio::time::{Instant, sleep, timeout};

const NAME: &str = "products";
const POINT_COUNT: usize = 240;
const PAYLOAD_BYTES: usize = 100_000;

fn create_payload(key: u64) -> Payload {
    let text = key.to_string() + &" ".repeat(PAYLOAD_BYTES);
    Payload::from_object(&JsonObject::from_iter([("text".into(), text.into())]))
}

/// Each of the three hosts has two of the three shards, so a read has a local and a remote part.
async fn start_loaded_cluster(simulation: &Simulation) -> (Workload, Vec<Host>) {
    load_cluster(TestCluster::start(simulation, 3).await, 3).await
}

async fn load_cluster(cluster: TestCluster, shard_count: u32) -> (Workload, Vec<Host>) {
    let workload = Workload::create_collection(&cluster, NAME, shard_count, 2).await;
    for key in 0..POINT_COUNT as u64 {
        let point = Point {
            payload: create_payload(key),
            ..create_point(key, 1)
        };
        let request = WriteRequest::Upsert(vec![point]);
        let host = cluster.get_host(0);
        host.run_request(|node| async move { node.write_points(NAME, request).await })
            .await
            .unwrap();
    }
    // A read on a replica that is still applying would wait at its barrier.
    cluster.wait_for_equal_replicas().await;
    (workload, cluster.list_hosts())
}

async fn scroll_points(host: &Host, limit: usize) -> Result<()> {
    let projection = Projection {
        payload: PayloadSelector::All,
        ..Projection::default()
    };
    let request = ScrollRequest {
        filter: Filter::default(),
        start_id: None,
        limit,
        projection,
    };
    let page = host
        .run_request(|node| async move { node.scroll_points(NAME, request).await })
        .await?;
    let payloads = page
        .records
        .into_iter()
        .map(|record| record.payload.unwrap());
    assert!(payloads.eq((0..limit as u64).map(create_payload)));
    Ok(())
}

fn get_reserved_bytes(host: &Host) -> usize {
    host.machine.get_runtime().get_reserved_memory_bytes()
}

fn set_disk_latency(hosts: &[Host], latency_ms: u64) {
    for host in hosts {
        host.machine
            .get_disk()
            .set_latency_ms(latency_ms..=latency_ms);
    }
}

#[test]
fn large_reads_through_all_nodes_queue_within_the_memory_budget() {
    const BUDGET_BYTES: usize = 128 << 20;
    run_simulation(1, async |simulation| {
        let (_, hosts) = start_loaded_cluster(&simulation).await;
        set_disk_latency(&hosts, 1);
        for host in &hosts {
            host.machine
                .set_available_memory_bytes(2 * BUDGET_BYTES as u64);
        }
        let scrolls = (hosts.iter().cycle().take(30)).map(|host| scroll_points(host, POINT_COUNT));
        let (mut scrolls, mut peak_bytes) = (try_join_all(scrolls), 0);
        while timeout(Duration::from_millis(1), &mut scrolls)
            .await
            .map(Result::unwrap)
            .is_err()
        {
            peak_bytes = hosts
                .iter()
                .map(get_reserved_bytes)
                .fold(peak_bytes, usize::max);
        }
        assert!(
            (POINT_COUNT * PAYLOAD_BYTES..BUDGET_BYTES).contains(&peak_bytes),
            "{peak_bytes}"
        );
        assert_eq!(hosts.iter().map(get_reserved_bytes).max(), Some(0));

        let mut query = QueryRequest::new(QueryTarget::IdOrder, POINT_COUNT);
        query.projection.payload = PayloadSelector::All;
        let batch = hosts[0]
            .run_request(|node| async move { node.query_points(NAME, vec![query; 4]).await });
        assert_error_contains(batch.await.map(drop), "memory budget has a limit of");
    });
}

#[test]
fn slow_read_is_hedged_only_if_it_makes_no_progress() {
    run_simulation(1, async |simulation| {
        let (_, hosts) = start_loaded_cluster(&simulation).await;
        sleep(Duration::from_secs(60)).await;
        set_disk_latency(&hosts, 900);
        let count_read_payloads = || {
            let disks = hosts.iter().map(|host| host.machine.get_disk());
            let byte_count: u64 = disks
                .map(|disk| disk.get_byte_count(DiskOperation::Read))
                .sum();
            byte_count as usize / PAYLOAD_BYTES
        };
        let (start_time, initial_count) = (Instant::now(), count_read_payloads());
        scroll_points(&hosts[0], POINT_COUNT).await.unwrap();
        assert!(start_time.elapsed() > Duration::from_secs(10));
        let payload_count = count_read_payloads() - initial_count;
        assert!(payload_count <= POINT_COUNT + 1, "{payload_count}");

        set_disk_latency(&hosts, 100);
        for stalled_host in &hosts {
            let stall_disk = async {
                sleep(Duration::from_millis(400)).await;
                stalled_host
                    .machine
                    .get_disk()
                    .hold_operation(DiskOperation::Read);
            };
            let scrolls = try_join_all(hosts.iter().map(|host| scroll_points(host, POINT_COUNT)));
            let (result, ()) =
                futures::join!(timeout(Duration::from_secs(15), scrolls), stall_disk);
            result.unwrap().unwrap();
            stalled_host.machine.get_disk().release_operations();
        }
    });
}

#[test]
fn part_ends_when_its_coordinator_cancels_it_or_is_paused() {
    run_simulation(1, async |simulation| {
        let (_, hosts) = start_loaded_cluster(&simulation).await;
        set_disk_latency(&hosts, 900);
        let is_part_running = || hosts[1..].iter().any(|host| get_reserved_bytes(host) > 0);
        for is_paused in [false, true] {
            let mut scroll = Box::pin(scroll_points(&hosts[0], POINT_COUNT));
            assert!(
                timeout(Duration::from_millis(500), &mut scroll)
                    .await
                    .is_err()
            );
            assert!(is_part_running());
            match is_paused {
                true => hosts[0].machine.pause_process(),
                false => drop(scroll),
            }
            sleep(Duration::from_millis(if is_paused { 4_000 } else { 100 })).await;
            assert!(!is_part_running());
        }
    });
}

#[test]
fn backlog_of_large_reads_causes_no_refusal_of_ordinary_reads() {
    run_simulation(1, async |simulation| {
        let (workload, hosts) = start_loaded_cluster(&simulation).await;
        for host in &hosts {
            host.machine.get_disk().set_bandwidth(Some(200 << 20));
        }
        let requests = (0..400).map(async |index| {
            sleep(index * Duration::from_millis(10)).await;
            match index % 10 {
                0 => assert_eq!(
                    workload.count_keys(&hosts[0], None).await,
                    Ok(POINT_COUNT as u64)
                ),
                _ => return scroll_points(&hosts[0], 50).await.is_err(),
            }
            false
        });
        assert!(
            join_all(requests).await.contains(&true),
            "the large reads must overload the node"
        );
    });
}

#[test]
fn burst_of_exact_searches_runs_a_few_at_a_time() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 1).await;
        workload.load_static_points(10).await;
        let host = cluster.get_host(0);
        let failpoint = (host.machine.get_failpoints()).hold_failpoint("node.read_views");
        let searches = try_join_all((0..200).map(|_| workload.search_keys(&host, &[1])));
        let (result, ()) = futures::join!(searches, async move {
            sleep(Duration::from_millis(500)).await;
            // The node also reads its own statistics.
            assert!((64..70).contains(&failpoint.get_hit_count()));
        });
        result.unwrap();
    });
}

#[test]
fn exact_searches_that_wait_for_a_write_block_none_of_another_collection() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let written = Workload::create_collection(&cluster, NAME, 1, 1).await;
        let idle = Workload::create_collection(&cluster, "idle", 1, 1).await;
        written.load_static_points(10).await;
        idle.load_static_points(10).await;
        let host = cluster.get_host(0);
        let failpoint = (host.machine.get_failpoints()).hold_failpoint("storage.apply_step");
        let request = WriteRequest::Upsert(vec![create_point(1, 1)]);
        let write = host.run_request(async |node| node.write_points(NAME, request).await);
        let blocked_searches = async {
            failpoint.wait_for_hits(1).await;
            join_all((0..100).map(|_| written.search_keys(&host, &[1]))).await
        };
        let idle_search = async {
            sleep(Duration::from_millis(300)).await;
            timeout(Duration::from_millis(300), idle.search_keys(&host, &[1])).await
        };
        tokio::select! {
            biased;
            _ = write => panic!("the write passed its failpoint"),
            _ = blocked_searches => panic!("the searches did not wait for the write"),
            result = idle_search => assert!(matches!(result, Ok(Ok(_)))),
        }
    });
}

#[test]
fn large_reads_that_wait_for_each_other_across_nodes_are_restarted() {
    run_simulation(1, async |simulation| {
        let (_, hosts) = load_cluster(TestCluster::start(&simulation, 12).await, 4).await;
        set_disk_latency(&hosts, 1);
        for host in &hosts {
            host.machine.set_available_memory_bytes(192 << 20);
        }
        let scrolls = (hosts.iter().cycle().take(36)).map(|host| scroll_points(host, POINT_COUNT));
        let result = timeout(Duration::from_secs(25), try_join_all(scrolls)).await;
        result.unwrap().unwrap();
        assert_eq!(hosts.iter().map(get_reserved_bytes).max(), Some(0));
    });
}

#[test]
fn write_by_filter_searches_a_few_shards_at_a_time() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let workload = Workload::create_collection(&cluster, NAME, 100, 1).await;
        workload.load_static_points(300).await;
        let host = cluster.get_host(0);
        let failpoint = (host.machine.get_failpoints()).hold_failpoint("node.read_views");
        let request = WriteRequest::Change {
            selector: PointSelector::Filter(Filter::default()),
            change: PointChange::Delete,
        };
        let write = host.run_request(async |node| node.write_points(NAME, request).await);
        let (result, ()) = futures::join!(write, async move {
            sleep(Duration::from_millis(500)).await;
            // The node also reads its own statistics.
            let hit_count = failpoint.get_hit_count();
            assert!((32..38).contains(&hit_count), "{hit_count}");
        });
        result.unwrap();
        assert_eq!(workload.count_keys(&host, None).await, Ok(0));
    });
}

/// All parts have reserved their memory when the disks stall, and each is then hedged.
#[test]
fn hedges_do_not_make_a_legal_read_exceed_the_limit_per_request() {
    run_simulation(1, async |simulation| {
        let (_, hosts) = start_loaded_cluster(&simulation).await;
        hosts[0].machine.set_available_memory_bytes(144 << 20);
        scroll_points(&hosts[0], POINT_COUNT).await.unwrap();
        for host in &hosts {
            host.machine.get_disk().hold_operation(DiskOperation::Read);
        }
        let (result, ()) = futures::join!(scroll_points(&hosts[0], POINT_COUNT), async {
            sleep(Duration::from_secs(10)).await;
            for host in &hosts {
                host.machine.get_disk().release_operations();
            }
        });
        result.unwrap();
    });
}

/// The read exceeds the limit per request of both budgets, but grows in steps, so it reaches the
/// limit of the smaller one first.
#[test]
fn oversized_read_is_out_of_range_after_the_memory_budget_shrinks() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let host = cluster.get_host(0);
        host.machine.set_available_memory_bytes(256 << 20);
        load_cluster(cluster, 3).await;
        let run_oversized_read = async || {
            let mut query = QueryRequest::new(QueryTarget::IdOrder, POINT_COUNT);
            query.projection.payload = PayloadSelector::All;
            host.run_request(async |node| node.query_points(NAME, vec![query; 4]).await.map(drop))
                .await
        };
        assert_error_contains(run_oversized_read().await, "memory budget has a limit of");
        host.machine.set_available_memory_bytes(128 << 20);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(get_reserved_bytes(&host), 0);
        let result = run_oversized_read().await;
        assert!(
            matches!(result, Err(Error::OutOfRange(_))),
            "the oversized read got {result:?}"
        );
    });
}
