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
