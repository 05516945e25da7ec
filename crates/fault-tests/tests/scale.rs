//! Map delivery, idle traffic and the repair of a lost rack in large clusters.

use std::time::Duration;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Host, RECOVERY_TIMEOUT, TestCluster, Workload};
use liveshard_model::{Filter, Payload, Service, UpdateCollection};
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NAME: &str = "products";
const RACK_COUNT: usize = 10;

#[test]
fn cluster_of_60_nodes_repairs_a_lost_rack() {
    repair_lost_rack(60, 64);
}

#[test]
#[ignore = "needs many gigabytes and minutes; run it with --release --nocapture"]
fn cluster_of_1000_nodes_repairs_a_lost_rack() {
    repair_lost_rack(
        std::env::var("N").map_or(1000, |n| n.parse().unwrap()),
        1024,
    );
}

fn repair_lost_rack(host_count: usize, shard_count: u32) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::new(&simulation, host_count);
        let hosts = cluster.list_hosts();
        for host in &hosts {
            host.update_options(|options| {
                options.cluster.location.rack = format!("rack{}", host.index % RACK_COUNT);
                options.cluster.join_addresses.truncate(3);
            });
            host.restart_process();
        }
        wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
        println!("ready after {:?}", simulation.get_elapsed_time());

        let workload = Workload::create_collection(&cluster, NAME, shard_count, 3).await;
        let point_count = 2 * u64::from(shard_count);
        workload.load_static_points(point_count).await;
        println!("loaded after {:?}", simulation.get_elapsed_time());

        sleep(Duration::from_secs(5)).await;
        let (network, idle_seconds) = (simulation.get_network(), 3);
        let initial_bytes = network.get_sent_bytes();
        sleep(Duration::from_secs(idle_seconds)).await;
        let idle_rate =
            (network.get_sent_bytes() - initial_bytes) / idle_seconds / host_count as u64;
        println!("an idle node sends {idle_rate} bytes per second");
        assert!(idle_rate < 200 * host_count as u64);

        let start_time = Instant::now();
        let tuning = Payload::from_iter([("revision".into(), 1.into())]);
        let update = UpdateCollection {
            tuning_patch: tuning,
            replication_factor: None,
        };
        let request = async move |node: std::sync::Arc<liveshard_node::Node>| {
            node.update_collection(NAME, update).await
        };
        hosts[host_count - 1].run_request(request).await.unwrap();
        let version = cluster.load_latest_map().version;
        wait_until(GUARANTEE_TIMEOUT - start_time.elapsed(), || {
            (hosts.iter()).all(|host| host.load_map().unwrap().version >= version)
        })
        .await;
        println!("a map change took {:?}", start_time.elapsed());

        let start_time = Instant::now();
        let lost_hosts = hosts.iter().step_by(RACK_COUNT);
        let lost_ids = Vec::from_iter(lost_hosts.clone().map(Host::get_node_id));
        lost_hosts.for_each(|host| host.machine.cut_power());
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.get_collection(NAME).shards.iter().all(|shard| {
                let node_ids = shard.list_node_ids();
                shard.replicas.len() == 3 && !node_ids.iter().any(|id| lost_ids.contains(id))
            })
        })
        .await;
        println!("the repair took {:?}", start_time.elapsed());
        let count = cluster
            .retry_request(|node| async move { node.count_points(NAME, Filter::default()).await });
        assert_eq!(count.await, point_count);
    });
}
