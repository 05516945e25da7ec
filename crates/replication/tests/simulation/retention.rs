//! Checkpoints, log purging and catch-up.

use liveshard_replication::{BarrierError, ChangeStep, OverloadCause, ProposeError};
use liveshard_simulator::{run_simulation, wait_until};
use liveshard_wal::WalOverload;
use tokio::time::sleep;

use crate::cluster::{
    Cluster, TIMEOUT, TRANSFER_RETENTION_COUNT, VOTER_RETENTION_COUNT, get_member, run_cluster_test,
};

async fn assert_catches_up(cluster: &Cluster, node_index: usize, value_count: u64) {
    wait_until(TIMEOUT, || cluster.get_status(node_index).has_caught_up).await;
    assert_eq!(
        cluster.read_values(node_index).await.unwrap().len() as u64,
        value_count
    );
}

fn get_purged_index(cluster: &Cluster, node_index: usize) -> u64 {
    cluster
        .get_replica(node_index)
        .group
        .get_progress()
        .purged_index
}

#[test]
fn a_briefly_absent_voter_catches_up_from_the_retained_log() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.nodes[2].cut_power();
        cluster.append_values(0, VOTER_RETENTION_COUNT - 20).await;
        sleep(TIMEOUT).await;
        cluster.restart_node(2).await;
        assert_catches_up(cluster, 2, VOTER_RETENTION_COUNT - 20).await;
        wait_until(TIMEOUT, || {
            (0..3).all(|index| get_purged_index(cluster, index) > 50)
        })
        .await;
    });
}

#[test]
fn a_voter_behind_the_purged_log_asks_for_a_checkpoint() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.nodes[2].kill_process();
        cluster.append_values(0, 3 * VOTER_RETENTION_COUNT).await;
        cluster.restart_node(2).await;
        wait_until(TIMEOUT, || {
            cluster.get_status(2).required_checkpoint_index.is_some()
        })
        .await;
        assert_eq!(cluster.read_values(2).await, Err(BarrierError::NotServing));
        // The replica has passed the old-disk check, so its restart must not wait for node 0.
        cluster.nodes[0].kill_process();
        cluster.install_checkpoint(0, 1, 2).await;
        assert_catches_up(cluster, 2, 3 * VOTER_RETENTION_COUNT).await;
    });
}

#[test]
fn f14_a_learner_pins_the_log_across_a_failover() {
    run_cluster_test(4, 3, async |cluster| {
        cluster
            .change_configuration(ChangeStep::AddLearners(vec![get_member(0, 3)]))
            .await
            .unwrap();
        cluster.install_checkpoint(0, 0, 3).await;
        cluster.nodes[3].kill_process();
        cluster.append_values(0, TRANSFER_RETENTION_COUNT / 4).await;
        cluster.nodes[0].kill_process();
        sleep(TIMEOUT).await;
        cluster.restart_node(3).await;
        assert_catches_up(cluster, 3, TRANSFER_RETENTION_COUNT / 4).await;
    });
}

#[test]
fn f14_the_pin_of_a_learner_is_bounded() {
    run_cluster_test(2, 1, async |cluster| {
        cluster
            .change_configuration(ChangeStep::AddLearners(vec![get_member(0, 1)]))
            .await
            .unwrap();
        cluster
            .append_values(0, TRANSFER_RETENTION_COUNT + 500)
            .await;
        assert!(get_purged_index(cluster, 0) > 400);
    });
}

#[test]
fn wal_pressure_checkpoints_an_idle_group() {
    run_simulation(0, async |simulation| {
        let cluster = Cluster::start(simulation, 1, vec![vec![0], vec![0]]).await;
        let idle_replica = cluster.get_group_replica(1, 0);
        assert_eq!(idle_replica.append_value(None, 7).await, Some(Ok(1)));
        cluster.append_values(0, 2000).await;
        wait_until(TIMEOUT, || {
            idle_replica.group.get_progress().purged_index == 2
        })
        .await;

        cluster.nodes[0].cut_power();
        cluster.restart_node(0).await;
        assert_eq!(*cluster.get_group_replica(1, 0).values.lock(), [7]);
        assert_catches_up(&cluster, 0, 2000).await;
    });
}

#[test]
fn shortened_log_has_no_entry_to_replay() {
    run_cluster_test(3, 3, async |cluster| {
        cluster.append_values(0, 5).await;
        sleep(TIMEOUT).await;
        let replica = cluster.get_replica(0);
        let applied_index = replica.group.get_progress().applied_index;
        assert!(get_purged_index(cluster, 0) < applied_index);
        cluster.nodes[0]
            .run_task(async move { replica.replication.shorten_log().await })
            .await;
        assert_eq!(get_purged_index(cluster, 0), applied_index);

        cluster.nodes[0].cut_power();
        cluster.restart_node(0).await;
        assert_catches_up(cluster, 0, 5).await;
    });
}

#[test]
fn full_disks_refuse_writes_serve_reads_and_recover() {
    run_cluster_test(3, 3, async |cluster| {
        let list_disks = || cluster.nodes.iter().map(|node| node.get_disk());
        list_disks().for_each(|disk| disk.set_capacity(Some(disk.get_used_bytes())));
        let mut value_count = 0;
        let error = loop {
            match cluster.append_value(0, 1).await {
                Ok(length) => value_count = length as u64,
                Err(error) => break error,
            }
        };
        assert_eq!(
            error,
            ProposeError::Overloaded(OverloadCause::Wal(WalOverload::DiskFull))
        );
        sleep(TIMEOUT).await;
        assert_catches_up(
            cluster,
            cluster.wait_for_leader(&[0, 1, 2]).await,
            value_count,
        )
        .await;

        list_disks().for_each(|disk| disk.set_capacity(None));
        sleep(TIMEOUT).await;
        cluster
            .append_values(cluster.wait_for_leader(&[0, 1, 2]).await, 10)
            .await;
        for node_index in 0..3 {
            assert_catches_up(cluster, node_index, value_count + 10).await;
        }
    });
}
