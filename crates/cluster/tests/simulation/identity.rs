//! Bootstrap, join, restart and removal (G8).

use liveshard_cluster::Exit;
use liveshard_model::{Error, NodeId};
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn nodes_with_identical_bootstrap_arguments_found_one_cluster() {
    for seed in 0..5 {
        run_simulation(seed, async |simulation| {
            let mut harness = Harness::new(&simulation, 3);
            for host in &mut harness.hosts {
                host.options.bootstrap = true;
                host.options.join_addresses =
                    (0..3).map(|index| format!("host{index}:7000")).collect();
            }
            harness.hosts[..2].iter().for_each(Host::restart_process);
            sleep(REBUILD_DELAY).await;
            assert!(!harness.hosts.iter().any(Host::is_member));
            harness.hosts[2].restart_process();
            assert_eq!(harness.wait_for_convergence().await.nodes.len(), 3);
        });
    }
}

#[test]
fn a_node_with_neither_bootstrap_nor_join_fails() {
    run_simulation(1, async |simulation| {
        let host = &mut Harness::new(&simulation, 1).hosts[0];
        host.options.bootstrap = false;
        host.restart_process();
        wait_until(TIMEOUT, || host.get_exit().is_some()).await;
        let error = host.get_exit().unwrap().unwrap_err();
        assert!(matches!(error, Error::InvalidInput(text) if text.contains("--bootstrap")));
    });
}

#[test]
fn the_founder_rejoins_its_cluster_with_an_empty_disk() {
    run_simulation(2, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 3).await;
        let cluster_id = harness.hosts[0].load_map().cluster_id;
        harness.hosts[0].node.cut_power();
        sleep(GUARANTEE_TIMEOUT).await;
        harness.hosts[0].restart_with_empty_disk();
        let map = harness.wait_for_convergence().await;
        assert_eq!(map.cluster_id, cluster_id);
        assert!(map.nodes.keys().eq(&[2, 3, 4].map(NodeId)));
    });
}

#[test]
fn the_only_voter_founds_no_second_cluster_with_an_empty_disk() {
    run_simulation(3, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 2).await;
        harness.hosts[0].restart_with_empty_disk();
        sleep(TIMEOUT).await;
        assert!(!harness.hosts[0].is_member());
    });
}

#[test]
fn power_losses_during_a_join_add_one_node() {
    run_simulation(4, async |simulation| {
        let harness = Harness::new(&simulation, 2);
        let [founder, joiner] = &harness.hosts[..] else {
            unreachable!()
        };
        founder.restart_process();
        wait_until(TIMEOUT, || founder.is_member()).await;
        let failpoint = founder
            .node
            .get_failpoints()
            .hold_failpoint("cluster.publish_map");
        for _ in 0..3 {
            joiner.restart_process();
            sleep(GUARANTEE_TIMEOUT).await;
            assert!(!joiner.is_member());
            joiner.node.cut_power();
        }
        drop(failpoint);
        joiner.restart_process();
        // The last attempt finds its join in the published map, and commits no command.
        assert_eq!(harness.wait_for_convergence().await.version.0, 4);
        assert_eq!(joiner.get_node_id(), NodeId(2));
    });
}

#[test]
fn a_node_with_an_old_disk_rejoins_as_a_new_incarnation() {
    run_simulation(5, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 3).await;
        let (host, disk) = (&harness.hosts[0], harness.hosts[0].node.get_disk());
        let image = disk.save_image();
        host.submit_command(create_empty_command()).await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        host.node.kill_process();
        disk.restore_image(&image);
        host.restart_process();
        wait_until(TIMEOUT, || host.get_exit() == Some(Ok(Exit::Rejoin))).await;

        host.restart_process();
        let map = harness.wait_for_convergence().await;
        assert!(map.nodes.keys().eq(&[2, 3, 4].map(NodeId)));
        wait_until(TIMEOUT, || disk.list_files("outdated").is_empty()).await;
    });
}

#[test]
fn all_nodes_restart_with_new_addresses_and_racks() {
    run_simulation(6, async |simulation| {
        let mut harness = Harness::start_cluster(&simulation, 6).await;
        sleep(GUARANTEE_TIMEOUT).await;
        for host in &mut harness.hosts {
            let options = &mut host.options;
            options.location.rack += "b";
            for address in options
                .join_addresses
                .iter_mut()
                .chain([&mut options.location.peer_address])
            {
                *address = address.replace("7000", "8000");
            }
        }
        let map = harness.restart_all().await;
        assert!(map.nodes.keys().copied().eq((1..=6).map(NodeId)));
    });
}

#[test]
fn a_node_restarts_with_a_corrupt_cached_map_and_checkpoint() {
    run_simulation(7, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 3).await;
        let host = &harness.hosts[0];
        sleep(GUARANTEE_TIMEOUT).await;
        host.node.kill_process();
        for path in ["shard-map", "metadata/checkpoint"] {
            host.node.get_disk().flip_bit(path, 20);
        }
        host.restart_process();
        harness.wait_for_convergence().await;
        sleep(GUARANTEE_TIMEOUT).await;
        harness.hosts[1].node.kill_process();
        host.create_collection("products").await.unwrap();
    });
}

#[test]
fn removed_nodes_stop_whether_they_lead_or_are_offline() {
    run_simulation(8, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 4).await;
        for is_offline in [false, true, false] {
            let hosts = harness.list_hosts_by_role().await;
            let host = hosts[0];
            if is_offline {
                host.node.kill_process();
            }
            hosts[1]
                .remove_node(host.get_node_id(), false)
                .await
                .unwrap();
            if is_offline {
                host.restart_process();
            }
            wait_until(GUARANTEE_TIMEOUT, || {
                matches!(host.get_exit(), Some(Ok(Exit::Removed(_))))
            })
            .await;
            host.node.kill_process();
            harness.wait_for_convergence().await;
        }
        let survivor = harness.list_running_hosts()[0];
        survivor.create_collection("products").await.unwrap();
        assert_eq!(survivor.load_map().nodes.len(), 1);
    });
}
