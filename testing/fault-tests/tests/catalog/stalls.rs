//! Slow links and hung disks of nodes whose heartbeats continue.

use std::time::Duration;

use futures::future::join_all;
use liveshard_fault_tests::{Host, TestCluster, Workload, create_point};
use liveshard_model::*;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation};
use tokio::time::{Instant, sleep, timeout};

const NAME: &str = "products";

async fn upsert_points(
    host: &Host,
    name: &'static str,
    point_count: u64,
    payload_bytes: usize,
) -> Result<u64> {
    let payload = JsonObject::from_iter([("text".into(), "x".repeat(payload_bytes).into())]);
    let points = (0..point_count).map(|key| Point {
        payload: Payload::from_object(&payload),
        ..create_point(key, 1)
    });
    let request = WriteRequest::Upsert(points.collect());
    host.run_request(async move |node| node.write_points(name, request).await)
        .await
}

#[test]
fn large_entry_on_a_slow_link_commits_and_delays_no_other_group() {
    for coordinator_index in 0..3 {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            Workload::create_collection(&cluster, NAME, 1, 3).await;
            Workload::create_collection(&cluster, "other", 3, 3).await;
            cluster.wait_for_convergence().await;
            // A connection delivers one window of 256 KiB per latency.
            simulation.get_network().set_latency_ms(60..=60);
            let (hosts, start_time) = (cluster.list_hosts(), Instant::now());
            let other_writes = join_all(hosts.iter().map(async |host| {
                loop {
                    let write = upsert_points(host, "other", 6, 50_000);
                    timeout(Duration::from_secs(2), write)
                        .await
                        .unwrap()
                        .unwrap();
                }
            }));
            tokio::select! {
                biased;
                result = upsert_points(&hosts[coordinator_index], NAME, 30, 1 << 20) => drop(result.unwrap()),
                _ = other_writes => {}
            }
            assert!(start_time.elapsed() > Duration::from_secs(5));
        });
    }
}

#[test]
fn reads_on_a_distant_link_replace_no_leader() {
    check_reads_on_distant_link(ClusterVersion::V4, 0);
}

/// From version 5 on, a distant leader transfers its leadership once.
#[test]
fn reads_on_a_distant_link_cause_at_most_one_handover() {
    check_reads_on_distant_link(ClusterVersion::LATEST, 1);
}

fn check_reads_on_distant_link(version: ClusterVersion, max_handover_count: u64) {
    for latency_ms in [30, 60, 120] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
                options.cluster.max_cluster_version = version;
            })
            .await;
            Workload::create_collection(&cluster, NAME, 1, 3).await;
            cluster.wait_for_convergence().await;
            let (hosts, network) = (
                cluster.list_first_shard_hosts(NAME),
                simulation.get_network(),
            );
            let replica = hosts[0].find_replica(cluster.get_collection(NAME).shards[0].key);
            let get_term = || replica.as_ref().unwrap().get_group().get_status().term;
            let initial_term = get_term();
            for follower in &hosts[1..] {
                network.set_link_latency_ms(
                    &hosts[0].machine,
                    &follower.machine,
                    latency_ms..=latency_ms,
                );
            }
            sleep(Duration::from_secs(1)).await;
            for _ in 0..20 {
                for result in join_all(hosts.iter().map(read_payloads)).await {
                    assert_eq!(result, Ok(0));
                }
                sleep(Duration::from_secs(1)).await;
            }
            let term = get_term();
            assert!(
                (initial_term..=initial_term + max_handover_count).contains(&term),
                "term {initial_term} became {term} at a latency of {latency_ms} ms"
            );
        });
    }
}

#[test]
fn large_write_on_a_slow_link_follows_several_redirects() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        Workload::create_collection(&cluster, NAME, 1, 3).await;
        cluster.wait_for_convergence().await;
        simulation.get_network().set_latency_ms(60..=60);
        let (hosts, key) = (
            cluster.list_hosts(),
            cluster.get_collection(NAME).shards[0].key,
        );
        let coordinator = hosts.iter().find(|host| host.find_replica(key).is_none());
        // Each attempt takes over 7 s, and its receiver hands the leadership over meanwhile.
        let hand_over_leadership = async {
            sleep(Duration::from_secs(3)).await;
            for _ in 0..4 {
                let mut replicas = hosts.iter().filter_map(|host| host.find_replica(key));
                let leader = replicas.find(|replica| replica.get_group().get_status().is_leader);
                let group = leader.unwrap().get_group().clone();
                let (result, ()) = tokio::join!(
                    group.transfer_leadership(None),
                    sleep(Duration::from_millis(7500))
                );
                result.unwrap();
            }
        };
        let write = async {
            let start_time = Instant::now();
            let result = upsert_points(coordinator.unwrap(), NAME, 30, 1 << 20).await;
            result.map(|_| start_time.elapsed())
        };
        let (duration, ()) = tokio::join!(write, hand_over_leadership);
        assert!(duration.unwrap() > Duration::from_secs(35));
    });
}

/// Returns the hosts, whose payloads are only on their disks.
async fn start_loaded_cluster(simulation: &Simulation, replication_factor: u32) -> Vec<Host> {
    let cluster = TestCluster::start(simulation, 3).await;
    Workload::create_collection(&cluster, NAME, 1, replication_factor).await;
    upsert_points(&cluster.get_host(0), NAME, 10, 10_000)
        .await
        .unwrap();
    sleep(Duration::from_secs(600)).await;
    cluster.list_hosts()
}

async fn read_payloads(host: &Host) -> Result<usize> {
    let request = ScrollRequest {
        filter: Filter::default(),
        start_id: None,
        limit: 10,
        projection: Projection {
            payload: PayloadSelector::All,
            ..Projection::default()
        },
    };
    let page = host.run_request(async |node| node.scroll_points(NAME, request).await);
    let page = timeout(Duration::from_secs(100), page).await.unwrap();
    Ok(page?.records.len())
}

fn hold_disk_reads(hosts: &[Host]) {
    for host in hosts {
        host.machine.get_disk().hold_operation(DiskOperation::Read);
    }
}

#[test]
fn read_on_a_hung_disk_restarts_if_its_hedge_needs_a_newer_map() {
    run_simulation(1, async |simulation| {
        let hosts = start_loaded_cluster(&simulation, 3).await;
        hold_disk_reads(&hosts[..1]);
        let create_index = async {
            sleep(Duration::from_millis(100)).await;
            let (field_type, tuning) = (FieldType::Bool, Payload::default());
            let (key, schema) = ("flag".parse().unwrap(), FieldSchema { field_type, tuning });
            hosts[1]
                .run_request(async |node| node.set_payload_index(NAME, key, Some(schema)).await)
                .await
        };
        // So many reads exhaust the tokens of the early hedges.
        let reads = join_all((0..200).map(|_| read_payloads(&hosts[0])));
        let (results, index_result) = tokio::join!(reads, create_index);
        assert_eq!((results, index_result), (vec![Ok(10); 200], Ok(())));
    });
}

#[test]
fn read_of_an_only_replica_on_a_hung_disk_fails() {
    run_simulation(1, async |simulation| {
        let hosts = start_loaded_cluster(&simulation, 1).await;
        hold_disk_reads(&hosts);
        for result in join_all(hosts.iter().map(read_payloads)).await {
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        }
    });
}
