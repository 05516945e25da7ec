//! An empty node joins at an address whose latest registration only the metadata logs have (G8).

use std::time::Duration;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT};
use liveshard_model::ClusterVersion;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{joins::reboot_from_image, *};

/// Runs `change`, and cuts the power of all hosts before they cache its maps.
async fn cut_power_after_uncached_change(cluster: &TestCluster, change: impl Future<Output = ()>) {
    let hosts = cluster.list_hosts();
    sleep(GUARANTEE_TIMEOUT).await;
    let hold_cache =
        |host: &Host| (host.machine.get_failpoints()).hold_failpoint("cluster.cache_map");
    let _cache_writes = Vec::from_iter(hosts.iter().map(hold_cache));
    change.await;
    hosts.iter().for_each(|host| host.machine.cut_power());
}

async fn replace_disk(cluster: &TestCluster, host: &Host) {
    let last_id = cluster.load_latest_map().get_last_node_id();
    host.restart_with_empty_disk();
    wait_until(RECOVERY_TIMEOUT, || {
        cluster.load_latest_map().get_last_node_id() > last_id
    })
    .await;
}

/// With the longer delays, the logs also make the intermediate node a voter.
async fn check_join_after_uncached_joins(
    version: ClusterVersion,
    simulation: &Simulation,
    join_count: usize,
    delay: Duration,
) {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.cluster.max_cluster_version = version;
    })
    .await;
    let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
    let joins = async {
        for _ in 0..join_count {
            replace_disk(&cluster, &hosts[2]).await;
            sleep(delay).await;
        }
    };
    cut_power_after_uncached_change(&cluster, joins).await;
    hosts[2].machine.get_disk().wipe_content();
    hosts.iter().for_each(Host::restart_process);
    workload.finish_and_check().await;
}

#[test]
fn empty_node_replaces_predecessors_whose_joins_are_not_cached() {
    for version in [ClusterVersion::MINIMUM, ClusterVersion::LATEST] {
        for (join_count, delay_ms) in [(1, 0), (1, 100), (1, 500), (2, 0), (2, 100)] {
            println!("{version:?}, join_count {join_count}, delay_ms {delay_ms}");
            let delay = Duration::from_millis(delay_ms);
            run_seeds(async |simulation| {
                check_join_after_uncached_joins(version, &simulation, join_count, delay).await
            });
        }
    }
}

#[test]
fn empty_node_replaces_a_predecessor_whose_new_rack_is_not_cached() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let node_id = hosts[2].get_node_id();
        let get_location = || cluster.load_latest_map().nodes[&node_id].location.clone();
        let rack_change = async {
            let old_location = get_location();
            hosts[2].update_options(|options| options.cluster.location.rack = "new".into());
            hosts[2].restart_process();
            wait_until(RECOVERY_TIMEOUT, || get_location() != old_location).await;
        };
        cut_power_after_uncached_change(&cluster, rack_change).await;
        hosts[2].machine.get_disk().wipe_content();
        hosts.iter().for_each(Host::restart_process);
        workload.finish_and_check().await;
    });
}

#[test]
fn empty_node_replaces_a_predecessor_whose_new_address_is_not_cached() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let (node_id, target) = (hosts[2].get_node_id(), cluster.add_host());
        let get_location = || cluster.load_latest_map().nodes[&node_id].location.clone();
        let address_change = async {
            let old_location = get_location();
            hosts[2].machine.cut_power();
            reboot_from_image(&target, &hosts[2].machine.get_disk().save_image());
            wait_until(RECOVERY_TIMEOUT, || get_location() != old_location).await;
        };
        cut_power_after_uncached_change(&cluster, address_change).await;
        target.machine.get_disk().wipe_content();
        [&hosts[0], &hosts[1], &target]
            .into_iter()
            .for_each(Host::restart_process);
        workload.finish_and_check().await;
        assert!(cluster.load_latest_map().is_node_removed(node_id));
    });
}

#[test]
fn empty_node_evicts_no_needed_predecessor_whose_join_is_not_cached() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (hosts, mut workload) = (cluster.list_hosts(), None);
        let change = async {
            replace_disk(&cluster, &hosts[2]).await;
            sleep(GUARANTEE_TIMEOUT).await;
            let created = Workload::create_collection(&cluster, NAME, 3, 1).await;
            sleep(GUARANTEE_TIMEOUT).await;
            workload = Some((created, hosts[2].get_node_id()));
        };
        cut_power_after_uncached_change(&cluster, change).await;
        let (workload, node_id) = workload.unwrap();
        let image = hosts[2].machine.get_disk().save_image();
        hosts[2].machine.get_disk().wipe_content();
        hosts.iter().for_each(Host::restart_process);
        sleep(4 * REBUILD_DELAY).await;
        reboot_from_image(&hosts[2], &image);
        sleep(4 * REBUILD_DELAY).await;
        assert_eq!(hosts[2].get_node_id(), node_id);
        workload.finish_and_check().await;
    });
}
