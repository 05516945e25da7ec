//! A rebuild finishes however slow it is, and does not wait for moves.

use std::num::NonZeroU64;

use liveshard_shard_map::{Command, OperationCommand, Transfer};

use crate::scenario::*;

async fn set_throttle(scenario: &Scenario, bytes_per_second: Option<u64>) {
    let operation =
        OperationCommand::SetTransferThrottle(bytes_per_second.and_then(NonZeroU64::new));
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
