//! Reboots beside a dead node in a cluster whose metadata group records restrictions (G8).

use std::time::Duration;

use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT,
    checkers::{REBOOT_TIMEOUT, check_reboot_beside_dead_host, check_service_returns},
    use_five_racks,
};
use liveshard_model::{OperatorService, Service, ShardId, ShardOperation};
use liveshard_simulator::{DiskImage, wait_until};
use tokio::time::{sleep, timeout};

use super::{
    majority_loss::write_unrecorded_point,
    old_disk::{assert_remains_unavailable, write_key},
    removals::{list_free_hosts, request_move},
    *,
};

/// Returns the three hosts of the shard. No rebuild starts during a test.
async fn start_cluster(simulation: &Simulation) -> (TestCluster, Workload, [Host; 3]) {
    start_hosts(simulation, 5).await
}

async fn start_hosts(
    simulation: &Simulation,
    host_count: usize,
) -> (TestCluster, Workload, [Host; 3]) {
    let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
        if host_count >= 9 {
            use_five_racks(options);
        }
        options.cluster.policy.rebuild_delay = 10 * RECOVERY_TIMEOUT
    })
    .await;
    let workload = load_collection(&cluster, 3).await;
    let hosts = cluster.list_first_shard_hosts(NAME);
    (
        cluster,
        workload,
        [0, 1, 2].map(|index| hosts[index].clone()),
    )
}

#[test]
fn any_voter_reboots_beside_any_dead_one() {
    for (rebooted_index, dead_index, is_orderly) in itertools::iproduct!(0..3, 0..3, [false, true])
    {
        if rebooted_index != dead_index {
            run_seeds(async |simulation| {
                let (_, workload, hosts) = start_cluster(&simulation).await;
                let (rebooted, dead) = (&hosts[rebooted_index], &hosts[dead_index]);
                workload.start_clients(1);
                check_reboot_beside_dead_host(&workload, rebooted, dead, is_orderly).await;
                dead.restart_process();
                workload.finish_and_check().await;
            });
        }
    }
}

#[test]
fn both_survivors_lose_power_repeatedly_during_a_rebuild() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 7).await;
        let workload = load_collection(&cluster, 3).await;
        let hold_transfers = |host: Host| {
            host.machine
                .get_failpoints()
                .hold_failpoint("transfer.sync")
        };
        let transfers = Vec::from_iter(cluster.list_hosts().into_iter().map(hold_transfers));
        let hosts = cluster.list_first_shard_hosts(NAME);
        workload.start_clients(1);
        hosts[0].machine.cut_power();
        sleep(2 * REBOOT_TIMEOUT).await;
        assert!(cluster.get_collection(NAME).shards[0].transfer.is_some());
        for _ in 0..3 {
            hosts[1..].iter().for_each(|host| host.machine.cut_power());
            hosts[1..].iter().for_each(Host::restart_process);
            check_service_returns(&workload, &hosts[1]).await;
        }
        drop(transfers);
        hosts[0].restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn excluded_voter_counts_again_once_it_returns() {
    run_seeds(async |simulation| {
        let (_, workload, [first, second, survivor]) = start_cluster(&simulation).await;
        sleep(GUARANTEE_TIMEOUT).await;
        first.machine.kill_process();
        sleep(REBOOT_TIMEOUT).await;
        second.machine.cut_power();
        first.restart_process();
        check_service_returns(&workload, &survivor).await;
        second.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn simultaneous_power_losses_leave_no_evidence() {
    run_seeds(async |simulation| {
        let (_, workload, [dead, rebooted, intact]) = start_cluster(&simulation).await;
        dead.machine.cut_power();
        rebooted.machine.cut_power();
        rebooted.restart_process();
        assert_remains_unavailable(&workload, [&rebooted, &intact]).await;
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

/// Restarts the running hosts without the watermarks that would expose the rollback.
fn restore_undetected(cluster: &TestCluster, old: &Host, image: &DiskImage) {
    let hosts = cluster.list_running_hosts();
    hosts.iter().for_each(|host| host.machine.kill_process());
    old.machine.cut_power();
    old.machine.get_disk().restore_image(image);
    hosts.iter().for_each(Host::restart_process);
}

#[test]
fn image_with_a_released_restriction_is_no_evidence() {
    for is_orderly in [false, true] {
        run_seeds(async |simulation| {
            let (cluster, workload, [observer, old, lagging]) = start_cluster(&simulation).await;
            let hold_watermarks = |host: Host| {
                host.machine
                    .get_failpoints()
                    .hold_failpoint("replication.save_watermarks")
            };
            let _saves = Vec::from_iter(cluster.list_hosts().into_iter().map(hold_watermarks));
            sleep(GUARANTEE_TIMEOUT).await;
            observer.machine.kill_process();
            sleep(REBOOT_TIMEOUT).await;
            if is_orderly {
                old.shut_down_node().await.unwrap();
            }
            let image = old.machine.get_disk().save_image();
            lagging.machine.kill_process();
            old.restart_process();
            observer.restart_process();
            sleep(GUARANTEE_TIMEOUT).await;
            write_key(&workload, &old).await;

            observer.machine.kill_process();
            lagging.restart_process();
            restore_undetected(&cluster, &old, &image);
            assert_remains_unavailable(&workload, [&old, &lagging]).await;
            observer.restart_process();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn voter_loses_power_at_the_end_of_a_move_beside_a_dead_one() {
    for (is_target_rebooted, is_retired) in itertools::iproduct!([false, true], [false, true]) {
        run_seeds(async |simulation| {
            let (cluster, workload, [retained, source, dead]) = start_cluster(&simulation).await;
            let target = list_free_hosts(&cluster).remove(0);
            workload.start_clients(1);
            dead.machine.cut_power();
            sleep(REBOOT_TIMEOUT).await;
            request_move(&source, &target).await;
            let has_ended = || {
                let shard = &cluster.get_collection(NAME).shards[0];
                shard.find_replica(target.get_node_id()).is_some()
                    && (!is_retired || shard.transfer.is_none())
            };
            while !has_ended() {
                sleep(Duration::from_millis(1)).await;
            }
            let rebooted = if is_target_rebooted {
                &target
            } else {
                &retained
            };
            rebooted.machine.cut_power();
            sleep(2 * REBOOT_TIMEOUT).await;
            rebooted.restart_process();
            check_service_returns(&workload, rebooted).await;
            dead.restart_process();
            workload.finish_and_check().await;
        });
    }
}

/// The command that adds the target to a restriction commits after the target has been deleted.
#[test]
#[should_panic(expected = "does not serve within 5s of a reboot")]
fn voter_loses_power_after_an_aborted_move_beside_a_dead_one() {
    run_seeds(async |simulation| {
        let (cluster, workload, [retained, source, dead]) = start_cluster(&simulation).await;
        let target = list_free_hosts(&cluster).remove(0);
        dead.machine.cut_power();
        sleep(REBOOT_TIMEOUT).await;
        let hold_failpoint = |host: &Host, name| host.machine.get_failpoints().hold_failpoint(name);
        let _completions =
            [&retained, &source, &target].map(|host| hold_failpoint(host, "transfer.complete"));
        let submission = hold_failpoint(&retained, "cluster.submit_restrictions");
        request_move(&source, &target).await;
        submission.wait_for_hits(1).await;
        let operation = ShardOperation::AbortTransfer {
            from_node_id: source.get_node_id(),
            to_node_id: target.get_node_id(),
        };
        let abort = source
            .run_request(async move |node| node.change_shard(NAME, ShardId(0), operation).await);
        abort.await.unwrap();
        let key = get_global_shard_id(&cluster);
        wait_until(RECOVERY_TIMEOUT, || target.find_replica(key).is_none()).await;

        let version = cluster.load_latest_map().version;
        drop(submission);
        while cluster.load_latest_map().version == version {
            sleep(Duration::from_millis(1)).await;
        }
        retained.machine.cut_power();
        retained.restart_process();
        sleep(RECOVERY_TIMEOUT).await;
        check_service_returns(&workload, &retained).await;
    });
}

/// Only `informed` knows a later log position than that of the image, which has the recorded restriction.
#[test]
fn late_rejection_keeps_a_required_replica_that_relied_on_its_restriction() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 9, |options| {
            use_five_racks(options);
            options.cluster.policy.rebuild_delay = 10 * RECOVERY_TIMEOUT
        })
        .await;
        let (workload, network) = (load_collection(&cluster, 3).await, simulation.get_network());
        let group = &cluster.load_latest_map().metadata_group;
        let is_voter = |host: &Host| group.find_member(host.get_node_id()).is_some();
        let mut hosts = cluster.list_first_shard_hosts(NAME);
        hosts.sort_by_key(is_voter);
        let (old, dead, old_id) = (&hosts[0], &hosts[1], hosts[0].get_node_id());
        let informed = (list_free_hosts(&cluster)
            .into_iter()
            .find(|host| !is_voter(host)))
        .unwrap();
        dead.machine.cut_power();
        sleep(REBOOT_TIMEOUT).await;
        let mut others = cluster.list_running_hosts();
        others.retain(|host| host.index != informed.index);
        let _saves = Vec::from_iter((others.iter()).map(|host| {
            (host.machine.get_failpoints()).hold_failpoint("replication.save_watermarks")
        }));
        let image = old.machine.get_disk().save_image();
        write_key(&workload, old).await;
        sleep(GUARANTEE_TIMEOUT).await;

        network.isolate_nodes([&informed.machine]);
        others.iter().for_each(|host| host.machine.kill_process());
        old.machine.cut_power();
        old.machine.get_disk().restore_image(&image);
        others.iter().for_each(Host::restart_process);
        check_service_returns(&workload, old).await;
        network.heal_partitions();
        sleep(RECOVERY_TIMEOUT).await;
        check_service_returns(&workload, old).await;
        assert_eq!(old.get_node_id(), old_id);
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

/// Beside a dead voter, a move removes the leader, whose last entry no other replica has. Both
/// remaining voters then restart with restrictions that name it. Returns one of them, and the dead host.
async fn restart_behind_former_leader(simulation: &Simulation) -> (Workload, Host, Host) {
    let (cluster, workload, [dead, mut leader, mut follower]) = start_hosts(simulation, 9).await;
    let (key, map) = (get_global_shard_id(&cluster), cluster.load_latest_map());
    // The metadata group must not wait for the dead host.
    let target = (list_free_hosts(&cluster).into_iter())
        .find(|host| map.metadata_group.find_member(host.get_node_id()).is_none())
        .unwrap();
    let is_leader = |host: &Host| {
        host.find_replica(key)
            .unwrap()
            .get_group()
            .get_status()
            .is_leader
    };
    dead.machine.cut_power();
    sleep(REBOOT_TIMEOUT).await;
    if is_leader(&follower) {
        std::mem::swap(&mut leader, &mut follower);
    }
    let hosts = [&leader, &follower, &target];
    let completions =
        hosts.map(|host| (host.machine.get_failpoints()).hold_failpoint("transfer.complete"));
    request_move(&leader, &target).await;
    sleep(2 * REBOOT_TIMEOUT).await;
    assert!(is_leader(&leader));
    let messages = Vec::from_iter(itertools::iproduct!(hosts, hosts).map(|(from, to)| {
        let replica_id = from
            .find_replica(key)
            .unwrap()
            .get_group()
            .get_member()
            .replica_id;
        let name = format!("replication.send.{replica_id}.{}", to.get_node_id());
        from.machine.get_failpoints().hold_failpoint(&name)
    }));
    let request = write_unrecorded_point(&leader, 0);
    timeout(Duration::from_millis(200), request)
        .await
        .unwrap_err();
    drop(completions);
    wait_until(GUARANTEE_TIMEOUT, || {
        cluster.get_collection(NAME).shards[0]
            .find_replica(leader.get_node_id())
            .is_none()
    })
    .await;
    leader.machine.kill_process();
    follower.machine.cut_power();
    target.machine.cut_power();
    drop(messages);
    hosts.into_iter().for_each(Host::restart_process);
    (workload, follower, dead)
}

#[test]
fn return_or_removal_of_the_excluded_voter_ends_the_wait_for_a_former_leader() {
    for is_removed in [false, true] {
        run_seeds(async |simulation| {
            let (workload, voter, dead) = restart_behind_former_leader(&simulation).await;
            assert_remains_unavailable(&workload, [&voter]).await;
            if is_removed {
                let dead_id = dead.get_node_id();
                let overview = voter.run_request(async |node| node.get_overview().await);
                let mut overview = overview.await.unwrap();
                assert!(
                    overview.metadata_leader_id.is_some() && !overview.is_available(),
                    "{overview:?}"
                );
                let commands = overview
                    .iter_remedies_mut()
                    .map(|remedy| remedy.command.clone());
                assert_eq!(
                    Vec::from_iter(commands),
                    [format!("liveshard remove {dead_id} --force")]
                );
                let removal =
                    voter.run_request(async move |node| node.remove_node(dead_id, true).await);
                removal.await.unwrap();
            } else {
                dead.restart_process();
            }
            check_service_returns(&workload, &voter).await;
            workload.finish_and_check().await;
        });
    }
}
