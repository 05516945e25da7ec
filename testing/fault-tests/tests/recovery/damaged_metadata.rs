//! The nodes of all metadata voters run, but their checkpoints or logs are unusable.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, REBUILD_DELAY, create_collection_request};
use liveshard_model::Service;
use tokio::time::sleep;

use super::{
    disk_waits::{fetch_waits, reboot_cluster},
    majority_loss::recover_metadata,
    *,
};

const CHECKPOINT_PATH: &str = "metadata/checkpoint";

async fn run_proposed_recovery(host: &Host) {
    let [wait] = fetch_waits(host).await.try_into().unwrap();
    assert_eq!(wait.remedy.unwrap().command, "liveshard recover metadata");
    recover_metadata(host, true).await.unwrap();
}

#[test]
fn scrub_rewrites_a_corrupt_metadata_checkpoint() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 1, |options| {
            options.scrub_interval = GUARANTEE_TIMEOUT;
        })
        .await;
        let (workload, hosts) = (load_collection(&cluster, 1).await, cluster.list_hosts());
        hosts[0].machine.get_disk().flip_bit(CHECKPOINT_PATH, 30);
        sleep(4 * GUARANTEE_TIMEOUT).await;
        reboot_cluster(&cluster, &hosts).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn recovery_replaces_the_corrupt_checkpoints_of_a_majority() {
    for host_count in [1, 2, 3] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, host_count).await;
            let (workload, hosts) = (load_collection(&cluster, 1).await, cluster.list_hosts());
            sleep(GUARANTEE_TIMEOUT).await;
            for host in &hosts[..host_count.div_ceil(2)] {
                host.machine.cut_power();
                host.machine.get_disk().flip_bit(CHECKPOINT_PATH, 30);
            }
            reboot_cluster(&cluster, &hosts).await;
            run_proposed_recovery(hosts.last().unwrap()).await;
            workload.finish_and_check().await;
            assert_eq!(fetch_waits(&hosts[0]).await, []);
        });
    }
}

/// Only a node without a vote has the last versions.
#[test]
fn group_that_has_lost_versions_acknowledges_no_command() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let hosts = cluster.list_hosts();
        sleep(GUARANTEE_TIMEOUT).await;
        let saves =
            (hosts[3].machine.get_failpoints()).hold_failpoint("replication.save_watermarks");
        let images =
            Vec::from_iter((hosts[..3].iter()).map(|host| host.machine.get_disk().save_image()));
        Workload::create_collection(&cluster, NAME, 1, 1).await;
        for _ in 0..20 {
            cluster.set_replication_factor(NAME, 1).await;
        }
        reboot_cluster(&cluster, &[]).await;
        drop(saves);
        hosts[3].restart_process();
        for (host, image) in hosts.iter().zip(&images) {
            joins::reboot_from_image(host, image);
        }
        sleep(REBUILD_DELAY).await;
        let creation = hosts[0].run_request(async |node| {
            let request = create_collection_request(1, 1);
            node.create_collection("later", request).await
        });
        assert_error_contains(creation.await, "The metadata group is unavailable");
        run_proposed_recovery(&hosts[3]).await;
        Workload::create_collection(&cluster, "later", 1, 1).await;
        assert!(cluster.has_collection(NAME));
    });
}
