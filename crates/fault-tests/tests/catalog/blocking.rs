//! Slow or suspended work blocks neither clients nor metadata.

use crate::scenario::*;

/// The trigger of a lock convoy.
#[test]
fn f01_configuration_changes_apply_at_every_step_of_a_held_install() {
    Layout::new(4, 2).run_scenario(async |scenario| {
        let mut names = [&INSTALL_FAILPOINTS[..], &CUTOVER_FAILPOINTS].concat();
        names.splice(1..1, ["transfer.create_checkpoint", "transfer.read_chunk"]);
        let probes = Vec::from_iter(names.iter().map(|name| scenario.hold_on_all_hosts(name)));
        let transfer = scenario.plan_move(0);
        transfer.start_transfer().await;
        for probe in probes {
            probe.wait_for_hits(1).await;
            scenario.assert_metadata_progress().await;
            scenario.assert_service().await;
            assert!(transfer.is_in_progress());
        }
        transfer.assert_completion().await;
    });
}

/// The trigger of a circular wait.
#[test]
fn f02_twenty_transfers_complete_with_delayed_metadata() {
    let layout = Layout::new(6, 20)
        .with_options(|options| options.cluster.policy.max_transfers_per_node = 20);
    layout.run_scenario(async |scenario| {
        let senders = scenario.list_hosts();
        let receivers = [scenario.add_host(), scenario.add_host()];
        receivers.iter().for_each(|host| host.restart_process());
        scenario.wait_for_convergence().await;

        let names = INSTALL_FAILPOINTS.iter().chain(&CUTOVER_FAILPOINTS[1..]);
        let probes = Vec::from_iter(names.map(|name| scenario.hold_on_all_hosts(name)));
        let learners = Probe::count_on_hosts(&senders, "transfer.enter_joint");
        let mut delay = Probe::hold_on_hosts(&receivers, "cluster.publish_map");
        let mut transfers = Vec::from_iter((0..20).map(|index| scenario.plan_move(index)));
        for (transfer, receiver) in transfers.iter_mut().zip(receivers.iter().cycle()) {
            transfer.target = receiver.clone();
            transfer.start_transfer().await;
        }
        // Each leader now sends its log to a node whose map does not have the transfer.
        learners.wait_for_hits(20).await;
        for probe in probes {
            scenario.assert_metadata_progress_on(&senders).await;
            delay.wait_for_hits(2).await;
            scenario.assert_service().await;
            drop(delay);
            probe.wait_for_hits(20).await;
            assert_eq!(scenario.load_latest_map().iter_transfers().count(), 20);
            scenario.assert_metadata_progress().await;
            delay = Probe::hold_on_hosts(&receivers, "cluster.publish_map");
        }
        drop(delay);
        for transfer in transfers {
            transfer.assert_completion().await;
        }
    });
}
