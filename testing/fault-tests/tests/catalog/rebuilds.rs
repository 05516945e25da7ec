//! A rebuild finishes however slow it is, and does not wait for moves.

use std::num::NonZeroU64;

use liveshard_fault_tests::Host;
use liveshard_shard_map::{Command, OperationCommand, Transfer, TransferCause};

use crate::scenario::*;

async fn set_throttle(scenario: &Scenario, bytes_per_second: Option<u64>) {
    let rate = bytes_per_second.and_then(NonZeroU64::new);
    submit_operation(scenario, OperationCommand::SetTransferThrottle(rate)).await;
}

async fn submit_operation(scenario: &Scenario, operation: OperationCommand) {
    let host = scenario.choose_operator_host();
    let request = host.run_request(|node| async move {
        node.get_cluster()
            .unwrap()
            .submit_command(Command::Operation(operation))
            .await
    });
    request.await.unwrap();
}

/// Stops a follower of the first shard, and returns its rebuild.
async fn start_rebuild(scenario: &Scenario) -> Transfer {
    let [_, follower] = scenario.get_replica_hosts();
    follower.machine.cut_power();
    wait_for_condition(|| scenario.get_shard(0).transfer.is_some()).await;
    scenario.get_shard(0).transfer.clone().unwrap()
}

async fn assert_completion(scenario: &Scenario, transfer: &Transfer) {
    wait_for_condition(|| scenario.get_shard(0).transfer.as_ref() != Some(transfer)).await;
    let shard = scenario.get_shard(0);
    assert!(
        shard.replicas.contains(&transfer.added.unwrap()),
        "{shard:?}"
    );
}

#[test]
fn f14_slow_rebuild_finishes_although_the_log_overruns_twenty_times() {
    let layout = Layout::new(4, 1)
        .with_point_count(4000)
        .with_options(|options| options.replication.transfer_retention_bytes = 8 << 10);
    layout.run_scenario(async |scenario| {
        set_throttle(scenario, Some(5000)).await;
        let leases = Probe::count_on_hosts(&scenario.list_hosts(), "transfer.create_checkpoint");
        let transfer = start_rebuild(scenario).await;
        for overrun_count in 1..=20 {
            leases.wait_for_hits(overrun_count + 1).await;
        }
        assert_completion(scenario, &transfer).await;
    });
}

#[test]
fn f14_retained_log_grows_to_half_of_the_free_space() {
    const FREE_BYTES: u64 = 6 << 20;
    Layout::new(4, 1)
        .with_rebuilds()
        .run_scenario(async |scenario| {
            let writes = scenario.hold_on_all_hosts("transfer.write_chunk");
            let transfer = start_rebuild(scenario).await;
            writes.wait_for_hits(1).await;
            let [leader] = scenario.get_replica_hosts();
            let disk = leader.machine.get_disk();
            let initial_bytes = disk.get_used_bytes();
            disk.set_capacity(Some(initial_bytes + FREE_BYTES));
            let get_progress = || scenario.get_replica(&leader).get_group().get_progress();
            let initial_index = get_progress().last_index;
            let mut max_bytes = 0;
            wait_for_condition(|| {
                max_bytes = max_bytes.max(disk.get_used_bytes());
                get_progress().purged_index > initial_index
            })
            .await;
            let growth_bytes = max_bytes - initial_bytes;
            assert!(
                (FREE_BYTES / 4..=FREE_BYTES / 2).contains(&growth_bytes),
                "{growth_bytes}"
            );
            drop(writes);
            assert_completion(scenario, &transfer).await;
        });
}

#[test]
fn f14_rebuild_finishes_although_its_learner_repeatedly_misses_the_log() {
    let layout = Layout::new(4, 1)
        .with_options(|options| options.replication.transfer_retention_bytes = 8 << 10);
    layout.run_scenario(async |scenario| {
        let mut starts = scenario.hold_on_all_hosts("transfer.start_learner");
        let transfer = start_rebuild(scenario).await;
        for _ in 0..20 {
            starts.wait_for_hits(1).await;
            scenario.wait_for_log_purge().await;
            let fetches = scenario.hold_on_all_hosts("transfer.fetch_manifest");
            drop(starts);
            fetches.wait_for_hits(1).await;
            starts = scenario.hold_on_all_hosts("transfer.start_learner");
        }
        drop(starts);
        assert_completion(scenario, &transfer).await;
    });
}

/// Returns once the throttled move has copied half of its shard.
async fn start_slow_move(scenario: &Scenario, transfer: &Move<'_>) {
    set_throttle(scenario, Some(10_000)).await;
    transfer.start_transfer().await;
    wait_for_condition(|| {
        let progress = transfer
            .target
            .get_node()
            .get_reconciler()
            .unwrap()
            .get_transfer_progress();
        (progress.values())
            .any(|progress| 2 * progress.staged_byte_count > progress.total_byte_count)
    })
    .await;
}

fn has_rebuild(scenario: &Scenario) -> bool {
    (scenario.load_latest_map().iter_transfers())
        .any(|transfer| transfer.cause == TransferCause::Rebuild)
}

/// Counts the files of the first shard's transfer.
fn count_staged_files(scenario: &Scenario, target: &Host) -> usize {
    let added = scenario.get_shard(0).transfer.as_ref().unwrap().added;
    let directory = format!("staging/{}", added.unwrap().replica_id);
    target.machine.get_disk().list_files(directory).len()
}

#[test]
fn move_resumes_with_its_files_after_the_rebuild_of_its_shard() {
    let layout = Layout::new(6, 1).with_point_count(3000).with_rebuilds();
    layout.run_scenario(async |scenario| {
        let [source, lost_host] = scenario.get_replica_hosts();
        let transfer =
            scenario.plan_move_between(&source, &scenario.get_host((source.index + 3) % 6));
        start_slow_move(scenario, &transfer).await;
        let file_count = count_staged_files(scenario, &transfer.target);
        lost_host.machine.cut_power();
        wait_for_condition(|| has_rebuild(scenario)).await;
        assert!(
            scenario.has_replica(&source),
            "the rebuild has waited for the move"
        );

        transfer.target.restart_process();
        let writes = Probe::hold_on_hosts([&transfer.target], "transfer.write_chunk");
        set_throttle(scenario, None).await;
        scenario.wait_until_empty(&lost_host).await;
        writes.wait_for_hits(1).await;
        let reused_count = count_staged_files(scenario, &transfer.target);
        assert!(
            2 * reused_count > file_count,
            "{reused_count} of {file_count} files"
        );
        drop(writes);
        transfer.assert_completion().await;
    });
}

#[test]
fn rebuild_takes_the_only_slot_from_a_move_of_another_shard() {
    let layout = Layout::new(6, 2)
        .with_point_count(6000)
        .with_options(|options| options.cluster.policy.max_transfers_per_node = 1);
    layout.run_scenario(async |scenario| {
        // Host 6 is in the rack of hosts 0 and 3, which have one shard each.
        let target = scenario.add_host();
        target.restart_process();
        scenario.wait_for_convergence().await;
        let [source, lost_host] = [0, 1].map(|shard_index| {
            let mut hosts = scenario.list_replica_hosts(shard_index).into_iter();
            hosts.find(|host| host.index % 3 == 0).unwrap()
        });
        let transfer = scenario.plan_move_between(&source, &target);
        start_slow_move(scenario, &transfer).await;
        let node_ids = [source.get_node_id()].into();
        submit_operation(
            scenario,
            OperationCommand::SetDraining {
                node_ids,
                is_draining: true,
            },
        )
        .await;
        lost_host.machine.cut_power();
        wait_for_condition(|| has_rebuild(scenario)).await;
        assert!(
            scenario.has_replica(&source),
            "the rebuild has waited for the move"
        );

        sleep_seconds(1.0).await;
        let file_count = count_staged_files(scenario, &target);
        let completion = scenario.hold_on_all_hosts("transfer.complete");
        completion.wait_for_hits(1).await;
        assert_eq!(count_staged_files(scenario, &target), file_count);
        drop(completion);
        transfer.assert_completion().await;
    });
}
