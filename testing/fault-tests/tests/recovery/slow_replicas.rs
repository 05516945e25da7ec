//! A replica behind a slow disk or link counts as lagging, for reads, leadership and replacement.

use std::{sync::Arc, time::Duration};

use liveshard_fault_tests::{REBUILD_DELAY, RECOVERY_TIMEOUT, create_point};
use liveshard_model::{
    ClusterVersion, JsonObject, NodeId, Payload, Service, ShardHealth, WriteRequest,
};
use liveshard_runtime::Task;
use liveshard_simulator::wait_until;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{corruption::get_shard_health, *};

const WRITE_INTERVAL: Duration = Duration::from_millis(50);
const WRITE_BYTES: usize = 8 << 10;
const WRITE_BYTES_PER_SECOND: u64 = 20 * WRITE_BYTES as u64;
const MAX_LATENCY: Duration = Duration::from_millis(200);
/// Twice the time after which the controller replaces a slow replica.
const REPLACEMENT_TIMEOUT: Duration = REBUILD_DELAY.saturating_mul(10);

/// Open-loop upserts of `WRITE_BYTES_PER_SECOND` to the collection `name`, until it is dropped.
struct Feed {
    max_latency: Arc<Mutex<Duration>>,
    _task: Task<()>,
}

impl Feed {
    fn start(cluster: &TestCluster, name: &'static str, host: &Host) -> Self {
        Self::start_scaled(cluster, name, host, 1)
    }

    /// Each write is `size_factor` times as large.
    fn start_scaled(
        cluster: &TestCluster,
        name: &'static str,
        host: &Host,
        size_factor: u64,
    ) -> Self {
        let max_latency = Arc::new(Mutex::new(Duration::ZERO));
        let padding = (
            "padding".to_owned(),
            "x".repeat(WRITE_BYTES * size_factor as usize).into(),
        );
        let payload = Payload::from_object(&JsonObject::from_iter([padding]));
        let (spawner, host, shared_latency) = (cluster.clone(), host.clone(), max_latency.clone());
        let task = cluster.spawn_task(async move {
            for key in (100..120).cycle() {
                let mut point = create_point(key, 1);
                point.payload = payload.clone();
                let (host, max_latency) = (host.clone(), shared_latency.clone());
                let write = async move {
                    let (start_time, request) = (Instant::now(), WriteRequest::Upsert(vec![point]));
                    let send_write = |node: Arc<liveshard_node::Node>| async move {
                        node.write_points(name, request).await
                    };
                    let result = host.run_request(send_write).await;
                    let latency = result.map_or(Duration::MAX, |_| start_time.elapsed());
                    let mut max_latency = max_latency.lock();
                    *max_latency = latency.max(*max_latency);
                };
                spawner.spawn_task(write).detach();
                sleep(WRITE_INTERVAL).await;
            }
        });
        Self {
            max_latency,
            _task: task,
        }
    }

    /// Covers the writes that have ended since the previous call. A failure is `Duration::MAX`.
    fn take_max_latency(&self) -> Duration {
        std::mem::take(&mut self.max_latency.lock())
    }
}

/// Returns the hosts of the shard with the preferred leader first.
async fn start_cluster(
    simulation: &Simulation,
    host_count: usize,
    max_cluster_version: ClusterVersion,
) -> (TestCluster, Workload, Vec<Host>) {
    let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
        (options.storage, options.wal) = Default::default();
        options.replication.voter_retention_bytes = 256 << 20;
        options.cluster.max_cluster_version = max_cluster_version;
    })
    .await;
    let workload = load_collection(&cluster, 3).await;
    let hosts = cluster.list_first_shard_hosts(NAME);
    wait_until(RECOVERY_TIMEOUT, || is_leader(&cluster, &hosts[0])).await;
    (cluster, workload, hosts)
}

fn is_leader(cluster: &TestCluster, host: &Host) -> bool {
    (host.find_replica(get_global_shard_id(cluster)))
        .is_some_and(|replica| replica.get_group().get_status().is_leader)
}

/// Sets the bandwidth of the host's link to `percentage` of one feed.
fn limit_link(cluster: &TestCluster, host: &Host, percentage: Option<u64>) {
    let limit = percentage.map(|percentage| WRITE_BYTES_PER_SECOND * percentage / 100);
    (cluster.simulation.get_network()).set_bandwidth(&host.machine, limit);
}

fn limit_disk(host: &Host, percentage: Option<u64>) {
    let limit = percentage.map(|percentage| WRITE_BYTES_PER_SECOND * percentage / 100);
    host.machine.get_disk().set_bandwidth(limit);
}

async fn wait_for_healthy_shard(host: &Host) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while get_shard_health(host).await != ShardHealth::Healthy {
        assert!(Instant::now() < deadline, "the shard is not healthy");
        sleep(Duration::from_millis(200)).await;
    }
}

fn list_node_ids(cluster: &TestCluster, name: &str) -> Vec<NodeId> {
    cluster.get_collection(name).shards[0].list_node_ids()
}

#[test]
fn shard_is_degraded_until_a_follower_with_a_slow_disk_has_caught_up() {
    for version in [ClusterVersion::V3, ClusterVersion::V4] {
        run_seeds(async |simulation| {
            let (cluster, _, hosts) = start_cluster(&simulation, 3, version).await;
            limit_disk(&hosts[2], Some(50));
            let feed = Feed::start(&cluster, NAME, &hosts[0]);
            sleep(Duration::from_secs(8)).await;
            drop(feed);
            assert_eq!(get_shard_health(&hosts[0]).await, ShardHealth::Degraded);
            wait_for_healthy_shard(&hosts[0]).await;

            // The shard is healthy, so the other follower may stop.
            hosts[1].machine.kill_process();
            limit_disk(&hosts[2], Some(200));
            let feed = Feed::start(&cluster, NAME, &hosts[0]);
            sleep(Duration::from_secs(5)).await;
            let latency = feed.take_max_latency();
            assert!((Duration::from_millis(1)..Duration::from_secs(3)).contains(&latency));
        });
    }
}

#[test]
fn reads_avoid_a_follower_behind_a_slow_link() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 4, ClusterVersion::V4).await;
        limit_link(&cluster, &hosts[2], Some(80));
        let _feed = Feed::start(&cluster, NAME, &hosts[0]);
        sleep(Duration::from_secs(5)).await;
        for host in cluster.list_hosts().iter().cycle().take(100) {
            (workload.retrieve_keys(host, &[FIRST_STATIC_KEY]).await).unwrap();
            sleep(WRITE_INTERVAL).await;
        }
        let latency = workload.take_statistics().max_read_latency;
        assert!(latency < MAX_LATENCY, "a read took {latency:?}");
        assert_eq!(get_shard_health(&hosts[0]).await, ShardHealth::Degraded);
    });
}

#[test]
fn restarted_node_is_not_ready_while_its_replica_lags() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 3, ClusterVersion::V4).await;
        let _feed = Feed::start(&cluster, NAME, &hosts[0]);
        hosts[2].machine.kill_process();
        sleep(Duration::from_secs(4)).await;
        limit_link(&cluster, &hosts[2], Some(50));
        hosts[2].restart_process();
        wait_until(RECOVERY_TIMEOUT, || {
            (hosts[2].find_replica(get_global_shard_id(&cluster)))
                .is_some_and(|replica| replica.has_caught_up())
        })
        .await;
        sleep(Duration::from_secs(5)).await;
        assert!(!hosts[2].is_ready());
        limit_link(&cluster, &hosts[2], None);
        wait_until(RECOVERY_TIMEOUT, || hosts[2].is_ready()).await;
    });
}

#[test]
fn leader_behind_a_slow_link_yields_and_returns_only_after_a_backoff() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 3, ClusterVersion::V4).await;
        // This suffices for a follower, but a leader sends each entry twice.
        limit_link(&cluster, &hosts[0], Some(150));
        let feed = Feed::start(&cluster, NAME, &hosts[1]);
        sleep(Duration::from_secs(10)).await;
        assert!(!is_leader(&cluster, &hosts[0]));
        assert!(feed.take_max_latency() < Duration::from_secs(4));
        sleep(Duration::from_secs(45)).await;
        assert!(feed.take_max_latency() < MAX_LATENCY);
        drop(feed);
        wait_until(2 * RECOVERY_TIMEOUT, || is_leader(&cluster, &hosts[0])).await;
    });
}

/// With writes of this size, a link of 160% carries the flow control window in less than 400 ms.
const LARGE_SIZE_FACTOR: u64 = 100;

/// Returns the positions in `hosts` of the successive leaders within `duration`.
async fn list_leaders(cluster: &TestCluster, hosts: &[Host], duration: Duration) -> Vec<usize> {
    let (deadline, mut positions) = (Instant::now() + duration, Vec::new());
    while Instant::now() < deadline {
        positions.extend(hosts.iter().position(|host| is_leader(cluster, host)));
        positions.dedup();
        sleep(WRITE_INTERVAL).await;
    }
    positions
}

#[test]
fn leader_yields_if_its_saturated_link_is_too_fast_for_late_receipts() {
    run_simulation(0, async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 3, ClusterVersion::V5).await;
        limit_link(&cluster, &hosts[0], Some(160 * LARGE_SIZE_FACTOR));
        let feed = Feed::start_scaled(&cluster, NAME, &hosts[1], LARGE_SIZE_FACTOR);
        let leaders = list_leaders(&cluster, &hosts, Duration::from_secs(20)).await;
        assert!(matches!(leaders[..], [0, _]), "{leaders:?}");
        feed.take_max_latency();
        let later_leaders = list_leaders(&cluster, &hosts, Duration::from_secs(20)).await;
        assert_eq!(later_leaders, leaders[1..]);
        assert!(feed.take_max_latency() < MAX_LATENCY);
    });
}

/// Either both followers have slow links, or the writes saturate all links alike.
#[test]
fn leadership_returns_unless_its_successor_replicates_faster() {
    const SIZE_FACTOR: u64 = 8;
    for percentages in [[None, Some(90), Some(90)], [Some(160); 3]] {
        run_seeds(async |simulation| {
            let (cluster, _, hosts) = start_cluster(&simulation, 3, ClusterVersion::V5).await;
            for (host, percentage) in hosts.iter().zip(percentages) {
                limit_link(&cluster, host, percentage.map(|value| value * SIZE_FACTOR));
            }
            let _feed = Feed::start_scaled(&cluster, NAME, &hosts[0], SIZE_FACTOR);
            let leaders = list_leaders(&cluster, &hosts, Duration::from_secs(20)).await;
            assert!(
                matches!(leaders[..], [0, _, 0]),
                "{leaders:?}, {percentages:?}"
            );
            let leaders = list_leaders(&cluster, &hosts, Duration::from_secs(15)).await;
            assert_eq!(leaders, [0]);
        });
    }
}

/// The smallest write window takes over 3 s on these links.
#[test]
#[should_panic(expected = "a slow follower leads")]
fn leadership_returns_from_followers_on_links_of_1_mbit() {
    // The outcome of the elections depends on the schedule.
    for seed in 0..10 {
        run_simulation(seed, async |simulation| {
            let (cluster, _, hosts) = start_cluster(&simulation, 3, ClusterVersion::V5).await;
            (hosts[1..].iter()).for_each(|host| limit_link(&cluster, host, Some(90)));
            let _feed = Feed::start(&cluster, NAME, &hosts[0]);
            let leaders = list_leaders(&cluster, &hosts, Duration::from_secs(90)).await;
            assert_eq!(
                leaders.last(),
                Some(&0),
                "a slow follower leads: {leaders:?}"
            );
        });
    }
}

#[test]
#[should_panic(expected = "the shard is not healthy")]
fn slightly_slow_replica_catches_up_or_is_replaced() {
    run_simulation(0, async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 6, ClusterVersion::LATEST).await;
        limit_link(&cluster, &hosts[2], Some(75));
        let _feed = Feed::start(&cluster, NAME, &hosts[0]);
        sleep(REPLACEMENT_TIMEOUT).await;
        wait_for_healthy_shard(&hosts[0]).await;
    });
}

#[test]
fn slow_replicas_are_replaced_one_at_a_time() {
    const NAMES: [&str; 3] = [NAME, "second", "third"];
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 3, ClusterVersion::V4).await;
        for name in &NAMES[1..] {
            Workload::create_collection(&cluster, name, 1, 3).await;
        }
        let spare_host = cluster.add_host();
        spare_host.update_options(|options| {
            (options.storage, options.wal) = Default::default();
            options.cluster.location.rack = format!("rack{}", hosts[2].index);
        });
        spare_host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || spare_host.is_ready()).await;
        sleep(2 * REBUILD_DELAY).await;
        cluster.wait_for_convergence().await;

        let count_replicas = |host: &Host| {
            let node_ids = NAMES.iter().flat_map(|name| list_node_ids(&cluster, name));
            node_ids.filter(|&id| id == host.get_node_id()).count()
        };
        let slow_host = [&hosts[2], &spare_host]
            .into_iter()
            .find(|host| count_replicas(host) >= 2)
            .expect("the two hosts of a rack hold three replicas");
        limit_link(&cluster, slow_host, Some(40));
        let _feeds = NAMES.map(|name| Feed::start(&cluster, name, &hosts[0]));
        wait_until(2 * REPLACEMENT_TIMEOUT, || {
            assert!(cluster.load_latest_map().iter_transfers().count() <= 1);
            count_replicas(slow_host) == 0
        })
        .await;
    });
}

#[test]
fn write_flood_starts_no_rebuild() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 6, ClusterVersion::V4).await;
        // In a flood, the fastest majority sets the commit rate, and a slightly slower replica lags.
        limit_link(&cluster, &hosts[2], Some(75));
        let version = cluster.load_latest_map().version;
        let _feed = Feed::start(&cluster, NAME, &hosts[0]);
        sleep(REPLACEMENT_TIMEOUT).await;
        assert_eq!(get_shard_health(&hosts[0]).await, ShardHealth::Degraded);
        assert_eq!(cluster.load_latest_map().version, version);
    });
}
