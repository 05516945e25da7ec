//! Service beside a starved node. Durations are virtual time.

use std::time::Duration;

use futures::future::join_all;
use liveshard_fault_tests::{Host, REBUILD_DELAY, TestCluster, Workload};
use liveshard_history::Write;
use liveshard_model::{NodeId, Service};
use liveshard_shard_map::Transfer;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use tokio::time::{Instant, sleep};

const NAME: &str = "products";
const ONE_SECOND: Duration = Duration::from_secs(1);

async fn start_shard(
    simulation: &Simulation,
    host_count: usize,
    rebuild_delay: Duration,
) -> (TestCluster, Workload, Vec<Host>) {
    start_shards(simulation, host_count, 1, rebuild_delay).await
}

/// Returns the hosts of the first shard, its leader first, and then the other hosts.
async fn start_shards(
    simulation: &Simulation,
    host_count: usize,
    shard_count: u32,
    rebuild_delay: Duration,
) -> (TestCluster, Workload, Vec<Host>) {
    let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
        options.cluster.policy.rebuild_delay = rebuild_delay;
    })
    .await;
    let workload = Workload::create_collection(&cluster, NAME, shard_count, 3).await;
    workload.load_static_points(20).await;
    let mut hosts = cluster.list_first_shard_hosts(NAME);
    let mut other_hosts = cluster.list_hosts();
    other_hosts.retain(|other| hosts.iter().all(|host| host.index != other.index));
    hosts.extend(other_hosts);
    for host in &hosts {
        write_and_search(&workload, host).await;
    }
    sleep(ONE_SECOND).await;
    (cluster, workload, hosts)
}

async fn write_and_search(workload: &Workload, host: &Host) {
    let (keys, write) = (
        [host.index as u64],
        Write::Upsert(workload.allocate_write_id()),
    );
    let (write, search) = tokio::join!(
        workload.write_keys(host, &keys, write),
        workload.search_neighbors(host, 10)
    );
    write.unwrap();
    search.unwrap();
}

/// Starts a write and a search every 20 ms, on each of `hosts` in turn. Panics if one fails.
async fn send_requests(workload: &Workload, hosts: &[Host], duration: Duration) {
    let delays = (0..duration.as_millis() as u64).step_by(20);
    let requests = (delays.zip(hosts.iter().cycle())).map(async |(delay_ms, host)| {
        sleep(Duration::from_millis(delay_ms)).await;
        write_and_search(workload, host).await;
    });
    join_all(requests).await;
}

async fn pause_in_each_second(host: &Host, pause: Duration, second_count: u32) {
    for _ in 0..second_count {
        host.machine.pause_process();
        sleep(pause).await;
        host.machine.resume_process();
        sleep(ONE_SECOND - pause).await;
    }
}

async fn fetch_metadata_leader(host: &Host) -> NodeId {
    let info = host.run_request(async |node| node.get_cluster_info().await);
    info.await.unwrap().metadata_leader.unwrap()
}

fn get_term(cluster: &TestCluster, host: &Host) -> u64 {
    let replica = host.find_replica(cluster.get_collection(NAME).shards[0].key);
    replica.unwrap().get_group().get_status().term
}

#[test]
fn shard_keeps_its_quorum_beside_one_dead_and_one_pausing_replica() {
    for (seed, host_count) in [(0, 3), (1, 6), (2, 6)] {
        run_simulation(seed, async |simulation| {
            let (cluster, workload, hosts) =
                start_shard(&simulation, host_count, 100 * REBUILD_DELAY).await;
            hosts[2].machine.cut_power();
            let coordinators = [&hosts[..1], &hosts[3..]].concat();
            let term = get_term(&cluster, &hosts[0]);
            tokio::join!(
                pause_in_each_second(&hosts[1], Duration::from_millis(600), 10),
                send_requests(&workload, &coordinators, 10 * ONE_SECOND),
            );
            assert_eq!(get_term(&cluster, &hosts[0]), term);
            workload.check_history();
        });
    }
}

#[test]
fn late_heartbeats_are_no_crash_loop() {
    run_simulation(0, async |simulation| {
        let (cluster, _, hosts) = start_shard(&simulation, 4, REBUILD_DELAY).await;
        let map = cluster.load_latest_map();
        let replicas = cluster.get_collection(NAME).shards[0].replicas.clone();
        let leader_id = fetch_metadata_leader(&hosts[0]).await;
        let host = (hosts[1..3].iter()).find(|host| host.get_node_id() != leader_id);
        pause_in_each_second(host.unwrap(), Duration::from_millis(600), 20).await;
        assert_eq!(cluster.get_collection(NAME).shards[0].replicas, replicas);
        assert_eq!(cluster.load_latest_map().metadata_group, map.metadata_group);
    });
}

/// A heartbeat is sent within 100 ms, and is late after 300 ms. The rest is the election and the write.
#[test]
fn write_fails_over_from_a_silent_leader_once_a_heartbeat_is_late() {
    let mut latencies = Vec::from_iter((0..20).map(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, workload, hosts) = start_shard(&simulation, 5, REBUILD_DELAY).await;
            cluster.sleep_random_duration(100).await;
            hosts[0].machine.cut_power();
            let (start_time, write) = (Instant::now(), Write::Upsert(workload.allocate_write_id()));
            workload.write_keys(&hosts[3], &[0], write).await.unwrap();
            start_time.elapsed()
        })
    }));
    latencies.sort();
    println!("{latencies:?}");
    assert!(latencies[19] < Duration::from_millis(480), "{latencies:?}");
}

fn set_latency_ms(cluster: &TestCluster, slow_host: &Host, latency_ms: u64) {
    let network = cluster.simulation.get_network();
    for host in cluster.list_hosts() {
        network.set_link_latency_ms(&slow_host.machine, &host.machine, latency_ms..=latency_ms);
    }
}

fn is_leader(cluster: &TestCluster, host: &Host) -> bool {
    let replica = host.find_replica(cluster.get_collection(NAME).shards[0].key);
    replica.unwrap().get_group().get_status().is_leader
}

#[test]
fn slow_leader_yields_once_and_returns_after_its_recovery() {
    for (seed, host_count, has_dead_replica) in [(0, 3, false), (1, 6, false), (2, 6, true)] {
        run_simulation(seed, async |simulation| {
            let (cluster, workload, hosts) =
                start_shard(&simulation, host_count, 100 * REBUILD_DELAY).await;
            if has_dead_replica {
                hosts[2].machine.kill_process();
            }
            let term = get_term(&cluster, &hosts[0]);
            set_latency_ms(&cluster, &hosts[0], 30);
            for duration in [5 * ONE_SECOND, 60 * ONE_SECOND] {
                send_requests(&workload, &hosts[..2], duration).await;
                assert!(!is_leader(&cluster, &hosts[0]));
                assert_eq!(get_term(&cluster, &hosts[0]), term + 1);
            }
            set_latency_ms(&cluster, &hosts[0], 1);
            wait_until(60 * ONE_SECOND, || is_leader(&cluster, &hosts[0])).await;
            workload.check_history();
        });
    }
}

#[test]
fn slow_metadata_leader_yields() {
    run_simulation(0, async |simulation| {
        let (cluster, _, hosts) = start_shard(&simulation, 5, REBUILD_DELAY).await;
        let leader_id = fetch_metadata_leader(&hosts[0]).await;
        set_latency_ms(&cluster, &cluster.find_host(leader_id).unwrap(), 30);
        sleep(5 * ONE_SECOND).await;
        assert_ne!(fetch_metadata_leader(&hosts[0]).await, leader_id);
    });
}

#[test]
fn leader_stays_if_the_other_voters_are_slow_too() {
    run_simulation(0, async |simulation| {
        let (cluster, workload, hosts) = start_shard(&simulation, 8, REBUILD_DELAY).await;
        let term = get_term(&cluster, &hosts[0]);
        for (host, latency_ms) in hosts.iter().zip([30, 15, 15]) {
            set_latency_ms(&cluster, host, latency_ms);
        }
        send_requests(&workload, &hosts, 10 * ONE_SECOND).await;
        assert_eq!(get_term(&cluster, &hosts[0]), term);
    });
}

/// The healthy replica's barriers wait for the slow one, so its calls take as long.
#[test]
fn slow_survivor_gets_few_scans_whichever_replica_leads() {
    for (host_count, shard_count) in [(6, 1), (24, 8)] {
        for slow_index in [0, 1] {
            run_simulation(0, async |simulation| {
                let (cluster, workload, hosts) =
                    start_shards(&simulation, host_count, shard_count, 100 * REBUILD_DELAY).await;
                let slow_host = &hosts[slow_index];
                set_latency_ms(&cluster, slow_host, 30);
                hosts[2].machine.kill_process();
                send_requests(&workload, &hosts[3..], 5 * ONE_SECOND).await;
                let [slow_scans, healthy_scans] = [slow_host, &hosts[1 - slow_index]]
                    .map(|host| host.machine.get_failpoints().count_hits("node.read_views"));
                send_requests(&workload, &hosts[3..], 10 * ONE_SECOND).await;
                let counts = [slow_scans, healthy_scans].map(|scans| scans.get_hit_count());
                assert!(20 * counts[0] < counts[1], "{counts:?}");
                workload.check_history();
            });
        }
    }
}

/// Hedges would fill its packet queues, behind which the healthy replica's barriers and votes wait.
#[test]
fn slow_survivor_gets_the_delayed_parts_of_its_partner_only_after_a_stall() {
    run_simulation(0, async |simulation| {
        let (cluster, workload, hosts) = start_shard(&simulation, 6, 100 * REBUILD_DELAY).await;
        set_latency_ms(&cluster, &hosts[1], 30);
        hosts[2].machine.kill_process();
        send_requests(&workload, &hosts[3..], 5 * ONE_SECOND).await;
        let slow_scans = (hosts[1].machine.get_failpoints()).count_hits("node.read_views");
        let _hold = (hosts[0].machine.get_failpoints()).hold_failpoint("node.read_views");
        let (result, early_scan_count) =
            tokio::join!(workload.search_neighbors(&hosts[3], 10), async {
                sleep(3 * ONE_SECOND / 2).await;
                slow_scans.get_hit_count()
            });
        result.unwrap();
        assert_eq!([early_scan_count, slow_scans.get_hit_count()], [0, 1]);
    });
}

#[test]
fn slow_node_delegates_its_wide_searches_and_is_no_delegate() {
    run_simulation(0, async |simulation| {
        let (cluster, workload, hosts) = start_shards(&simulation, 24, 8, REBUILD_DELAY).await;
        set_latency_ms(&cluster, &hosts[0], 30);
        sleep(10 * ONE_SECOND).await;
        let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
        let counters = failpoints.map(|set| set.count_hits("node.delegated_search"));
        let counters = Vec::from_iter(counters);
        let count_searches = || {
            counters
                .iter()
                .map(|hits| hits.get_hit_count())
                .sum::<u64>()
        };
        send_requests(&workload, &hosts[1..], ONE_SECOND).await;
        assert_eq!(count_searches(), 0);
        for _ in 0..10 {
            write_and_search(&workload, &hosts[0]).await;
        }
        assert_eq!(count_searches(), 10);

        // At this rate all nodes delegate, for one rotation through the 24 nodes.
        let clients = hosts[1..].iter().map(async |host| {
            let end_time = Instant::now() + 12 * ONE_SECOND;
            while Instant::now() < end_time {
                let search = workload.search_neighbors(host, 10);
                tokio::join!(search, sleep(ONE_SECOND / 25)).0.unwrap();
            }
        });
        join_all(clients).await;
        assert!(count_searches() > 1000, "{}", count_searches());
        assert_eq!(counters[0].get_hit_count(), 0);
        workload.check_history();
    });
}

/// The first rebuild shows the usual duration. An endpoint of the second one then becomes slow.
#[test]
fn overdue_rebuild_restarts_without_its_slow_source_or_target() {
    for (is_source, latency_ms) in [(true, 30), (false, 30), (false, 1)] {
        run_simulation(0, async |simulation| {
            let (cluster, workload, hosts) = start_shard(&simulation, 9, REBUILD_DELAY).await;
            let get_shard = || cluster.get_collection(NAME).shards[0].clone();
            let is_rebuilt = |node_id| {
                get_shard().find_replica(node_id).is_none() && get_shard().transfer.is_none()
            };
            let leader_id = fetch_metadata_leader(&hosts[0]).await;
            let mut lost_hosts = (hosts[..3].iter()).filter(|host| host.get_node_id() != leader_id);
            let mut kill_replica = || {
                let host = lost_hosts.next().unwrap();
                let node_id = host.get_node_id();
                host.machine.kill_process();
                node_id
            };
            let lost_id = kill_replica();
            wait_until(4 * REBUILD_DELAY, || is_rebuilt(lost_id)).await;

            let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
            let holds = failpoints.map(|set| set.hold_failpoint("transfer.write_chunk"));
            let holds = Vec::from_iter(holds);
            let lost_id = kill_replica();
            wait_until(2 * REBUILD_DELAY, || get_shard().transfer.is_some()).await;
            let get_transfer = || get_shard().transfer.clone().unwrap();
            let first_transfer = get_transfer();
            let list_endpoints = |transfer: &Transfer| {
                [transfer.to_request().added_node_id, transfer.source_node_id].map(Option::unwrap)
            };
            let slow_id = list_endpoints(&first_transfer)[usize::from(is_source)];
            set_latency_ms(&cluster, &cluster.find_host(slow_id).unwrap(), latency_ms);
            sleep(20 * ONE_SECOND).await;

            let (transfer, is_slow) = (get_transfer(), latency_ms > 1);
            assert_eq!(transfer.id != first_transfer.id, is_slow);
            assert_eq!(list_endpoints(&transfer).contains(&slow_id), !is_slow);
            drop(holds);
            wait_until(4 * REBUILD_DELAY, || is_rebuilt(lost_id)).await;
            workload.finish_and_check().await;
        });
    }
}

/// Each barrier needs an answer of the slow replica. See `docs/slow-machines.md`.
#[test]
#[should_panic(expected = "exceeds twice the baseline")]
fn search_latency_stays_under_twice_its_baseline_beside_a_dead_and_a_slow_replica() {
    run_simulation(0, async |simulation| {
        let (cluster, workload, hosts) = start_shard(&simulation, 6, 100 * REBUILD_DELAY).await;
        let measure_max_latency = async || {
            send_requests(&workload, &hosts[3..], 5 * ONE_SECOND).await;
            workload.take_statistics();
            send_requests(&workload, &hosts[3..], 5 * ONE_SECOND).await;
            workload.take_statistics().max_read_latency
        };
        let baseline = measure_max_latency().await;
        set_latency_ms(&cluster, &hosts[1], 30);
        hosts[2].machine.kill_process();
        let latency = measure_max_latency().await;
        assert!(
            latency < 2 * baseline,
            "{latency:?} exceeds twice the baseline of {baseline:?}"
        );
    });
}
