//! Restarts, and disks that were rolled back (G8).

use futures::FutureExt;
use liveshard_replication::BarrierError;
use liveshard_simulator::wait_until;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, REBUILD_DELAY, TIMEOUT, run_cluster_test};

/// Commits the value 7 on nodes 0 and 1 only, stops all three voters and rolls node 1 back.
async fn roll_back_acknowledged_write(cluster: &Cluster) {
    cluster.nodes[2].kill_process();
    let image = cluster.nodes[1].get_disk().save_image();
    cluster.append_value(0, 7).await.unwrap();
    sleep(TIMEOUT).await;
    cluster.nodes[0].kill_process();
    cluster.nodes[1].kill_process();
    cluster.nodes[1].get_disk().restore_image(&image);
}

#[test]
fn a_power_loss_on_all_nodes_recovers_without_an_operator() {
    for node_count in [1, 2, 3, 5] {
        run_cluster_test(node_count, node_count, async |cluster| {
            cluster.append_values(0, 75).await;
            sleep(TIMEOUT).await;
            cluster.append_values(0, 5).await;
            cluster.nodes.iter().for_each(|node| node.cut_power());
            for node_index in 0..node_count {
                cluster.restart_node(node_index).await;
            }
            for node_index in 0..node_count {
                wait_until(TIMEOUT, || cluster.get_status(node_index).has_caught_up).await;
                assert_eq!(cluster.read_values(node_index).await.unwrap().len(), 80);
            }
        });
    }
}

#[test]
fn an_old_disk_forms_no_majority_with_a_lagging_voter() {
    run_cluster_test(3, 3, async |cluster| {
        roll_back_acknowledged_write(cluster).await;
        cluster.restart_node(1).await;
        cluster.restart_node(2).await;
        sleep(3 * REBUILD_DELAY).await;
        assert_eq!(cluster.read_values(1).await, Err(BarrierError::NotServing));
        // If the boot record of node 2 lists its replica, that one is active but finds no quorum.
        assert!(matches!(
            cluster.read_values(2).await,
            Err(BarrierError::NotServing | BarrierError::Timeout)
        ));

        cluster.restart_node(0).await;
        timeout(
            TIMEOUT,
            cluster.get_replication(1).wait_for_rollback_detection(),
        )
        .await
        .unwrap();
        wait_until(2 * REBUILD_DELAY, || cluster.get_status(2).has_caught_up).await;
        assert_eq!(cluster.read_values(2).await, Ok(vec![7]));
    });
}

#[test]
fn a_node_outside_the_group_detects_an_old_disk_and_the_rejection_persists() {
    run_cluster_test(5, 3, async |cluster| {
        roll_back_acknowledged_write(cluster).await;
        cluster.restart_node(1).await;
        timeout(
            TIMEOUT,
            cluster.get_replication(1).wait_for_rollback_detection(),
        )
        .await
        .unwrap();
        sleep(TIMEOUT).await;

        cluster
            .simulation
            .get_network()
            .isolate_nodes([&cluster.nodes[1]]);
        cluster.restart_node(1).await;
        assert_eq!(
            cluster
                .get_replication(1)
                .wait_for_rollback_detection()
                .now_or_never(),
            Some(())
        );
        assert!(cluster.get_status(1).is_stopped);
    });
}

#[test]
fn a_second_restart_does_not_make_an_old_disk_look_current() {
    run_cluster_test(3, 3, async |cluster| {
        roll_back_acknowledged_write(cluster).await;
        cluster.restart_node(2).await;
        for _ in 0..2 {
            cluster.restart_node(1).await;
            sleep(2 * REBUILD_DELAY).await;
            assert_eq!(cluster.read_values(1).await, Err(BarrierError::NotServing));
        }
    });
}

#[test]
fn a_restarted_process_does_not_wait_for_a_silent_voter() {
    run_cluster_test(3, 3, async |cluster| {
        sleep(TIMEOUT).await;
        cluster.nodes[2].cut_power();
        cluster.append_value(0, 7).await.unwrap();
        for _ in 0..2 {
            cluster.restart_node(1).await;
            wait_until(TIMEOUT, || cluster.get_status(1).has_caught_up).await;
            assert_eq!(cluster.read_values(1).await, Ok(vec![7]));
        }
    });
}
