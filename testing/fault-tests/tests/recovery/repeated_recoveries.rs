//! A metadata recovery on a node that has missed an earlier one.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{joins::reboot_from_image, majority_loss::recover_metadata, old_disk::write_key, *};

async fn restart_and_recover(host: &Host) {
    host.restart_process();
    sleep(REBUILD_DELAY).await;
    recover_metadata(host, true).await.unwrap();
}

#[test]
fn node_that_joined_after_a_missed_recovery_removes_no_survivor() {
    for indexes in [[1, 2], [2, 1]] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let [first, second] = indexes.map(|index| cluster.get_host(index));
            sleep(GUARANTEE_TIMEOUT).await;
            (cluster.list_hosts().iter()).for_each(|host| host.machine.kill_process());
            restart_and_recover(&first).await;
            let added = cluster.add_host();
            added.restart_process();
            wait_until(RECOVERY_TIMEOUT, || added.is_ready()).await;
            let added_id = added.get_node_id();
            Workload::create_collection(&cluster, "earlier", 1, 1).await;
            // The lost versions outnumber those that follow the second recovery.
            for _ in 0..20 {
                cluster.set_replication_factor("earlier", 1).await;
            }
            sleep(GUARANTEE_TIMEOUT).await;
            first.machine.kill_process();
            added.machine.kill_process();

            restart_and_recover(&second).await;
            let workload = Workload::create_collection(&cluster, NAME, 1, 1).await;
            write_key(&workload, &second).await;
            added.restart_process();
            sleep(4 * REBUILD_DELAY).await;
            assert!(second.is_ready(), "{:?}", second.get_exit());
            added.machine.kill_process();
            write_key(&workload, &second).await;

            first.restart_with_empty_disk();
            wait_until(RECOVERY_TIMEOUT, || first.is_ready()).await;
            assert_ne!(first.get_node_id(), added_id);
            added.restart_process();
            sleep(4 * REBUILD_DELAY).await;
            added.machine.kill_process();
            for host in [&first, &second] {
                assert!(host.is_ready(), "{:?}", host.get_exit());
                write_key(&workload, host).await;
            }
        });
    }
}

#[test]
fn disk_of_another_recovery_at_the_address_of_a_member_is_another_cluster() {
    for indexes in [[0, 1], [1, 0], [1, 1]] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let ([first, second], added) = (
                indexes.map(|index| cluster.get_host(index)),
                cluster.get_host(2),
            );
            sleep(GUARANTEE_TIMEOUT).await;
            (cluster.list_hosts().iter()).for_each(|host| host.machine.cut_power());
            let unrecovered_image = second.machine.get_disk().save_image();
            let recover_and_add_node = async |founder: &Host| {
                restart_and_recover(founder).await;
                added.restart_with_empty_disk();
                wait_until(RECOVERY_TIMEOUT, || added.is_ready()).await;
                sleep(GUARANTEE_TIMEOUT).await;
            };
            recover_and_add_node(&first).await;
            (cluster.list_hosts().iter()).for_each(|host| host.machine.cut_power());
            let diverged_image = added.machine.get_disk().save_image();

            second.machine.get_disk().restore_image(&unrecovered_image);
            recover_and_add_node(&second).await;
            let workload = load_collection(&cluster, 1).await;
            let node_id = second.get_node_id();
            reboot_from_image(&added, &diverged_image);
            sleep(4 * REBUILD_DELAY).await;
            for host in [&second, &added] {
                assert!(host.get_exit().is_none(), "{:?}", host.get_exit());
            }
            assert!(second.is_ready() && !added.is_ready());
            assert_eq!(second.get_node_id(), node_id);
            write_key(&workload, &second).await;
        });
    }
}

#[test]
fn second_recovery_from_an_old_disk_reuses_no_id() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let survivor = cluster.get_host(1);
        sleep(GUARANTEE_TIMEOUT).await;
        (cluster.list_hosts().iter()).for_each(|host| host.machine.cut_power());
        let image = survivor.machine.get_disk().save_image();
        let recover_from_image = async || {
            reboot_from_image(&survivor, &image);
            restart_and_recover(&survivor).await;
            survivor.load_map().unwrap().metadata_group.voters[0].replica_id
        };
        assert_ne!(
            recover_from_image().await,
            recover_from_image().await,
            "the recovery has reused a replica id"
        );
    });
}
