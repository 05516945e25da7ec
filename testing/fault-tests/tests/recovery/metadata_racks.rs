//! The metadata group survives the failure of a rack and one more node.

use std::time::Duration;

use liveshard_fault_tests::RECOVERY_TIMEOUT;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

#[test]
fn rebooted_rack_returns_beside_a_dead_voter() {
    for (host_count, rack_count) in [(9, 3), (7, 4)] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::new(&simulation, host_count);
            for host in cluster.list_hosts() {
                host.update_options(|options| {
                    options.cluster.location.rack = format!("rack{}", host.index % rack_count);
                    options.cluster.policy.rebuild_delay = Duration::from_secs(3600);
                });
                host.restart_process();
            }
            wait_until(RECOVERY_TIMEOUT, || {
                cluster.list_hosts().iter().all(Host::is_ready)
            })
            .await;
            cluster.wait_for_convergence().await;

            let map = cluster.load_latest_map();
            let is_voter = |host: &&Host| {
                let voter = map.metadata_group.find_member(host.get_node_id());
                voter.is_some()
            };
            let hosts = cluster.list_hosts();
            let iter_rack_hosts = |rack_index| hosts.iter().skip(rack_index).step_by(rack_count);
            let rack_index = (0..rack_count)
                .max_by_key(|&index| iter_rack_hosts(index).filter(is_voter).count())
                .unwrap();
            let dead_host = iter_rack_hosts((rack_index + 1) % rack_count).find(is_voter);
            for host in iter_rack_hosts(rack_index).chain(dead_host) {
                host.machine.cut_power();
            }
            sleep(Duration::from_secs(3)).await;
            Workload::create_collection(&cluster, NAME, 1, 1).await;
            iter_rack_hosts(rack_index).for_each(Host::restart_process);
            wait_until(RECOVERY_TIMEOUT, || {
                iter_rack_hosts(rack_index).all(Host::is_ready)
            })
            .await;
        });
    }
}
