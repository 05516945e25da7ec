//! Agreement on the map, and its delivery (G4, G7).

use futures::future::join_all;
use liveshard_model::Error;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn nodes_with_stalled_disks_receive_changes() {
    run_simulation(1, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 6).await;
        let hosts = harness.list_hosts_by_role().await;
        for index in [0, 1, 5] {
            hosts[index].node.get_disk().hold_all_operations();
        }
        for host in &hosts {
            let version = host.submit_command(create_empty_command()).await.unwrap();
            wait_for_delivery(&hosts, version).await;
            sleep(GUARANTEE_TIMEOUT).await;
        }
    });
}

#[test]
fn a_node_that_cannot_reach_the_leader_receives_changes() {
    for disables_relays in [false, true] {
        run_simulation(2, async |simulation| {
            let harness = Harness::start_cluster(&simulation, 4).await;
            let hosts = harness.list_hosts_by_role().await;
            let failpoints = (hosts.iter())
                .filter(|_| disables_relays)
                .map(|host| host.node.get_failpoints());
            let _relay_checks = Vec::from_iter(
                failpoints.map(|failpoints| failpoints.hold_failpoint("transport.check_link")),
            );
            simulation
                .get_network()
                .block_link(&hosts[0].node, &hosts[3].node);
            let version = hosts[1]
                .submit_command(create_empty_command())
                .await
                .unwrap();
            wait_for_delivery(&hosts, version).await;
        });
    }
}

#[test]
fn a_linearizable_read_waits_for_a_delayed_publication() {
    run_simulation(3, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 4).await;
        let hosts = harness.list_hosts_by_role().await;
        for host in [hosts[0], hosts[3]] {
            let failpoint = host
                .node
                .get_failpoints()
                .hold_failpoint("cluster.publish_map");
            let version = hosts[1]
                .submit_command(create_empty_command())
                .await
                .unwrap();
            let (map, ()) = tokio::join!(host.read_linearizable_map(), async {
                sleep(GUARANTEE_TIMEOUT).await;
                assert!(host.load_map().version < version);
                drop(failpoint);
            });
            assert_eq!(map.unwrap().version, version);
        }
    });
}

#[test]
fn concurrent_linearizable_reads_share_requests() {
    run_simulation(4, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 2).await;
        let initial_byte_count = simulation.get_network().get_sent_bytes();
        let maps = join_all((0..1000).map(|_| harness.hosts[1].read_linearizable_map())).await;
        assert!(maps.iter().all(Result::is_ok));
        assert!(simulation.get_network().get_sent_bytes() - initial_byte_count < 1000);
    });
}

#[test]
fn a_voter_behind_the_compacted_log_catches_up_across_a_failover() {
    run_simulation(5, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 3).await;
        let hosts = harness.list_hosts_by_role().await;
        let installs = hosts[2]
            .node
            .get_failpoints()
            .hold_failpoint("cluster.fetch_checkpoint");
        hosts[2].node.kill_process();
        for _ in 0..1000 {
            hosts[0]
                .submit_command(create_empty_command())
                .await
                .unwrap();
        }
        sleep(GUARANTEE_TIMEOUT).await;
        hosts[2].restart_process();
        installs.wait_for_hits(1).await;
        hosts[0].node.kill_process();
        drop(installs);
        hosts[2].create_collection("products").await.unwrap();
    });
}

#[test]
fn a_node_restarts_from_its_cached_map_without_a_metadata_quorum() {
    run_simulation(6, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 7).await;
        let hosts = harness.list_hosts_by_role().await;
        hosts[0].create_collection("products").await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        hosts.iter().for_each(|host| host.node.cut_power());
        hosts[6].restart_process();
        wait_until(GUARANTEE_TIMEOUT, || hosts[6].is_member()).await;
        assert!(hosts[6].load_map().resolve_name("products").is_some());

        hosts[3..6].iter().for_each(|host| host.restart_process());
        wait_until(GUARANTEE_TIMEOUT, || {
            hosts[6].get_cluster().has_node_majority()
        })
        .await;
        let result = hosts[6].submit_command(create_empty_command()).await;
        assert!(matches!(result, Err(Error::Unavailable(text)) if text.contains("2 of its 5")));
    });
}

#[test]
fn a_minority_refuses_changes_even_with_the_metadata_quorum() {
    run_simulation(7, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 7).await;
        let hosts = harness.list_hosts_by_role().await;
        hosts[0].create_collection("products").await.unwrap();
        let version = hosts[0].load_map().version;
        simulation
            .get_network()
            .isolate_nodes(hosts[..3].iter().map(|host| &host.node));
        sleep(GUARANTEE_TIMEOUT).await;
        for (index, host) in hosts.iter().enumerate() {
            assert_eq!(host.get_cluster().has_node_majority(), index >= 3);
        }
        let result = hosts[0].submit_command(create_empty_command()).await;
        assert!(matches!(result, Err(Error::Unavailable(_))));

        // The controller rebuilds nothing, neither during the split nor while it heals.
        sleep(2 * REBUILD_DELAY).await;
        simulation.get_network().heal_partitions();
        sleep(REBUILD_DELAY).await;
        assert_eq!(
            hosts[6].read_linearizable_map().await.unwrap().version,
            version
        );
    });
}
