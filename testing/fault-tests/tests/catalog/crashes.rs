//! Kills, power loss, and nodes that return with another disk.

use crate::scenario::*;

#[test]
fn f10_target_survives_two_power_losses_at_each_install_step() {
    for name in INSTALL_FAILPOINTS.into_iter().chain(["transfer.complete"]) {
        Layout::new(4, 1).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let probe = transfer.start_and_hold(name).await;
            transfer.target.machine.cut_power();
            drop(probe);
            let recovery = Probe::hold_on_hosts([&transfer.target], "transfer.publish");
            transfer.target.restart_process();
            recovery.wait_for_hits(1).await;
            transfer.target.machine.cut_power();
            drop(recovery);
            scenario.assert_service().await;
            assert!(scenario.has_replica(&transfer.source), "G5 at {name}");
            transfer.target.restart_process();
            transfer.assert_completion().await;
        });
    }
}

/// The trigger of a half-installed replica.
#[test]
fn f10_target_killed_during_staging_publishes_no_replica() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let probe = transfer.start_and_hold("transfer.sync").await;
        assert!(
            !transfer
                .target
                .machine
                .get_disk()
                .list_files("staging")
                .is_empty()
        );
        transfer.target.restart_process();
        probe.wait_for_hits(2).await;
        wait_for_condition(|| transfer.target.is_ready()).await;
        assert!(
            transfer
                .target
                .find_replica(scenario.get_shard(0).key)
                .is_none()
        );
        scenario.assert_service().await;
        drop(probe);
        transfer.assert_completion().await;
    });
}

#[test]
fn all_nodes_recover_from_a_kill_and_from_power_loss_during_a_transfer() {
    for name in ["transfer.sync", "transfer.complete", "transfer.retire"] {
        Layout::new(5, 3).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let probe = transfer.start_and_hold(name).await;
            let hosts = scenario.list_hosts();
            hosts.iter().for_each(|host| host.restart_process());
            scenario
                .retry_on_hosts(|host| async move { scenario.upsert_scripted_keys(&host).await })
                .await;
            hosts.iter().for_each(|host| host.machine.cut_power());
            drop(probe);
            hosts.iter().for_each(|host| host.restart_process());
            scenario.end_outage().await;
        });
    }
}

#[test]
fn f10_voter_survives_power_loss_at_each_step_of_a_reinstall() {
    for &name in &INSTALL_FAILPOINTS[..6] {
        Layout::new(3, 1).run_scenario(async |scenario| {
            let [_, host] = scenario.get_replica_hosts();
            host.machine.kill_process();
            scenario.wait_for_log_purge().await;
            let probe = Probe::hold_on_hosts([&host], name);
            for _ in 0..2 {
                host.restart_process();
                probe.wait_for_hits(probe.get_hit_count() + 1).await;
                host.machine.cut_power();
            }
            host.restart_process();
        });
    }
}

#[test]
fn f10_source_survives_power_loss_at_each_cleanup_step() {
    for name in ["transfer.delete_files", "transfer.delete_log"] {
        Layout::new(4, 1).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let _probe = transfer.start_and_hold(name).await;
            transfer.source.machine.cut_power();
            transfer.source.restart_process();
        });
    }
}

#[test]
fn nodes_with_an_empty_or_old_disk_rejoin_and_serve_nothing_stale() {
    for (host_index, is_empty) in [(0, true), (0, false), (2, true), (2, false)] {
        Layout::new(3, 3).run_scenario(async |scenario| {
            let host = scenario.get_host(host_index);
            let (old_node_id, disk) = (host.get_node_id(), host.machine.get_disk());
            scenario.upsert_scripted_keys(&host).await.unwrap();
            let image = disk.save_image();
            scenario.upsert_scripted_keys(&host).await.unwrap();
            scenario.assert_service().await;
            host.machine.kill_process();
            match is_empty {
                true => disk.wipe_content(),
                false => disk.restore_image(&image),
            }
            host.restart_process();
            while scenario.read_scripted_keys(&host).await.is_err() {
                sleep_seconds(0.02).await;
            }
            scenario.wait_for_convergence().await;
            assert_ne!(host.get_node_id(), old_node_id);
            assert!(scenario.has_replica(&host));
        });
    }
}

#[test]
fn transfer_finishes_when_its_target_dies_in_the_joint_configuration() {
    for replication_factor in 1..=3 {
        let layout = Layout::new(5, 1).with_replication_factor(replication_factor);
        layout.with_rebuilds().run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let _probe = transfer.start_and_hold("transfer.complete").await;
            transfer.target.machine.cut_power();
            transfer.assert_abort().await;
        });
    }
}

#[test]
fn transfer_is_aborted_when_a_reachable_target_blocks_the_joint_configuration() {
    for (replication_factor, is_disk_stalled, disables_relays) in
        itertools::iproduct!([1, 2], [true, false], [true, false])
    {
        Layout::new(7, 1)
            .with_replication_factor(replication_factor)
            .run_scenario(async |scenario| {
                let controller = scenario.find_metadata_leader().await;
                if scenario.has_replica(&controller) {
                    let spare_host = &scenario.list_spare_hosts(0)[0];
                    scenario
                        .plan_move_between(&controller, spare_host)
                        .run_to_completion()
                        .await;
                }
                let mut transfer = scenario.plan_move(0);
                transfer.target = scenario.list_spare_hosts(0).pop().unwrap();
                let (source, target) = (&transfer.source.machine, &transfer.target.machine);
                let _relay_checks =
                    disables_relays.then(|| scenario.hold_on_all_hosts("transport.check_link"));
                scenario
                    .get_network()
                    .set_link_latency_ms(source, target, 20..=20);
                futures::join!(transfer.start_transfer(), async {
                    scenario.wait_for_joint_entry(&transfer.source).await;
                    match is_disk_stalled {
                        true => target.get_disk().hold_all_operations(),
                        false => scenario.get_network().block_link(source, target),
                    }
                });
                // With two replicas and a blocked link, the other replica can lead the cutover.
                // A relay bypasses the link.
                let has_other_path = replication_factor == 2 || !disables_relays;
                let has_moved = transfer.wait_for_outcome().await;
                assert!(!has_moved || (has_other_path && !is_disk_stalled));
                scenario.upsert_scripted_keys(&controller).await.unwrap();
                target.get_disk().release_operations();
                if !is_disk_stalled {
                    scenario.end_outage().await;
                }
            });
    }
}

#[test]
fn codebook_training_and_retraining_survive_the_death_of_the_trainer() {
    // At the second failpoint, the map names a codebook of which the trainer has the only copy.
    for name in ["node.publish_codebook", "transfer.read_chunk"] {
        Layout::new(3, 2).run_scenario(async |scenario| {
            let get_codebook = || {
                scenario
                    .get_collection(COLLECTION)
                    .codebooks
                    .get("")
                    .cloned()
            };
            for (added_count, trained_count) in [(1700, 2000), (6200, 8000)] {
                let probe = scenario.hold_on_all_hosts(name);
                scenario.workload.load_static_points(added_count).await;
                probe.wait_for_hits(1).await;
                let [trainer] = scenario.get_replica_hosts();
                trainer.machine.kill_process();
                drop(probe);
                scenario.wait_for_indexing().await;
                let codebook = get_codebook().unwrap();
                assert!(codebook.trained_vector_count >= trained_count);
                assert_ne!(codebook.source_node_id, trainer.get_node_id());
                trainer.restart_process();
                scenario.wait_for_convergence().await;
            }
        });
    }
}
