//! Full disks, log retention, backpressure and leaks.

use std::{sync::Arc, time::Duration};

use liveshard_model::compute_reserve_bytes;
use liveshard_simulator::DiskOperation;
use tokio::time::timeout;

use crate::scenario::*;

#[test]
fn f13_oversized_transfer_is_refused_with_both_sizes() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        transfer.target.machine.get_disk().set_capacity(Some(1));
        let result = transfer.request_transfer().await;
        assert_error_contains(result.clone(), "requires");
        assert_error_contains(result, "has 0 bytes available");
        transfer.target.machine.get_disk().set_capacity(None);
    });
}

#[test]
fn f13_oversized_transfer_is_refused_although_the_disk_is_not_full() {
    const AVAILABLE_BYTES: u64 = 2000;
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let disk = transfer.target.machine.get_disk();
        // The node's own writes would change the expected size.
        disk.hold_operation(DiskOperation::Write);
        sleep_seconds(0.1).await;
        let required_bytes = disk.get_used_bytes() + AVAILABLE_BYTES;
        disk.set_capacity(
            (required_bytes..)
                .find(|&bytes| bytes - compute_reserve_bytes(bytes) == required_bytes),
        );
        let result = transfer.request_transfer().await;
        assert_error_contains(result.clone(), "requires");
        assert_error_contains(result, &format!("has {AVAILABLE_BYTES} bytes available"));
        disk.set_capacity(None);
        disk.release_operations();
    });
}

#[test]
fn f13_transfer_is_aborted_when_the_target_disk_fills() {
    for name in [
        "transfer.fetch_manifest",
        "transfer.write_chunk",
        "transfer.commit",
    ] {
        Layout::new(4, 2).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let disk = transfer.target.machine.get_disk();
            let probe = transfer.start_and_hold(name).await;
            disk.set_capacity(Some(1));
            drop(probe);
            transfer.assert_abort().await;
            wait_for_condition(|| disk.list_files("staging").is_empty()).await;
            scenario.assert_service().await;
            disk.set_capacity(None);
        });
    }
}

#[test]
fn f13_transfer_completes_when_the_source_disk_fills() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let probe = transfer.start_and_hold("transfer.create_checkpoint").await;
        transfer.source.machine.get_disk().set_capacity(Some(1024));
        drop(probe);
        let completion = timeout(Duration::from_secs(10), transfer.assert_completion());
        completion.await.expect("the target changes its source");
        transfer.source.machine.get_disk().set_capacity(None);
    });
}

/// A disk of 1 byte has no reserve, so its node does not consider it full.
#[test]
fn f13_transfer_completes_when_writes_fail_on_the_source_disk() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let probe = transfer.start_and_hold("transfer.create_checkpoint").await;
        transfer.source.machine.get_disk().set_capacity(Some(1));
        drop(probe);
        transfer.assert_completion().await;
        transfer.source.machine.get_disk().set_capacity(None);
    });
}

#[test]
fn f13_replica_is_deleted_while_its_checkpoint_waits_for_disk_space() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, follower] = scenario.get_replica_hosts();
        let (disk, group) = (
            follower.machine.get_disk(),
            scenario.get_replica(&follower).get_group().clone(),
        );
        let manifest = Probe::hold_on_hosts([&follower], "storage.manifest");
        let _checkpoint = (follower.machine.get_runtime())
            .spawn_task(async move { group.create_checkpoint().await });
        manifest.wait_for_hits(1).await;
        let retries = Probe::count_on_hosts([&follower], "storage.retry");
        disk.set_capacity(Some(1));
        drop(manifest);
        retries.wait_for_hits(3).await;
        scenario.drop_replica(&follower).await.unwrap();
        wait_for_condition(|| disk.list_files("replicas").is_empty()).await;
        disk.set_capacity(None);
    });
}

/// The staged files can hold the space for which the WAL, and so the replica's restart, waits.
#[test]
fn f13_staged_files_are_deleted_if_their_manifest_does_not_fit() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, follower] = scenario.get_replica_hosts();
        follower.machine.cut_power();
        scenario.wait_for_log_purge().await;
        let commit = Probe::hold_on_hosts([&follower], "transfer.commit");
        follower.restart_process();
        commit.wait_for_hits(1).await;
        let _restart = Probe::hold_on_hosts([&follower], "transfer.publish");
        let disk = follower.machine.get_disk();
        disk.set_capacity(Some(1));
        drop(commit);
        wait_for_condition(|| disk.list_files("staging").is_empty()).await;
        disk.set_capacity(None);
    });
}

#[test]
fn f14_one_checkpoint_suffices_while_the_source_takes_many_more() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let leases = Probe::count_on_hosts(&scenario.list_hosts(), "transfer.create_checkpoint");
        let probe = transfer.start_and_hold("transfer.write_chunk").await;
        let checkpoints = Probe::count_on_hosts([&transfer.source], "storage.manifest");
        checkpoints.wait_for_hits(3).await;
        // The next leader must have retained the log too.
        transfer.source.machine.pause_process();
        sleep_seconds(0.8).await;
        transfer.source.machine.resume_process();
        checkpoints.wait_for_hits(6).await;
        drop(probe);
        transfer.assert_completion().await;
        assert_eq!(leases.get_hit_count(), 1);
    });
}

#[test]
fn f14_stalled_transfer_is_aborted_at_the_retention_limit() {
    let layout = Layout::new(4, 1)
        .with_options(|options| options.replication.transfer_retention_bytes = 8 << 10);
    layout.run_scenario(async |scenario| {
        let _probe = scenario.hold_on_all_hosts("transfer.write_chunk");
        let reason = scenario.plan_move(0).start_and_await_abort_reason().await;
        assert!(reason.contains("retention limit"), "{reason}");
    });
}

#[test]
fn f15_target_with_a_stalled_writer_requests_a_bounded_number_of_chunks() {
    /// Three files at a time, each with four chunks in flight.
    const MAX_CHUNKS_PER_TRANSFER: u64 = 12;
    Layout::new(3, 3)
        .with_point_count(1800)
        .run_scenario(async |scenario| {
            let target = scenario.add_host();
            target.restart_process();
            scenario.wait_for_convergence().await;
            let reads = Probe::count_on_hosts(&scenario.list_hosts(), "transfer.read_chunk");
            let writes = Probe::hold_on_hosts([&target], "transfer.write_chunk");
            let transfers = [0, 1, 2].map(|index| scenario.plan_move(index));
            for transfer in &transfers {
                transfer.start_transfer().await;
            }
            writes.wait_for_hits(9).await;
            scenario.assert_service().await;
            scenario.assert_metadata_progress().await;
            let buffered_count = reads.get_hit_count();
            // A chunk may be requested from each of the three sources, if two of them lack its file.
            assert!(buffered_count <= 3 * 3 * MAX_CHUNKS_PER_TRANSFER);
            drop(writes);
            for transfer in transfers {
                transfer.assert_completion().await;
            }
            assert!(reads.get_hit_count() > 2 * buffered_count);
        });
}

#[test]
fn f16_hundred_cancelled_transfers_leak_nothing() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let (mut checkpoints, mut learners) = (Vec::new(), Vec::new());
        for _ in 0..100 {
            let names = INSTALL_FAILPOINTS.iter().chain(&CUTOVER_FAILPOINTS[..2]);
            let name = *scenario.choose_item(names).unwrap();
            let _probe = transfer.start_and_hold(name).await;
            let source = scenario.get_replica(&transfer.source);
            checkpoints.push(Arc::downgrade(&source.get_store().get_checkpoint()));
            learners.extend(
                transfer
                    .target
                    .find_replica(source.get_key())
                    .as_ref()
                    .map(Arc::downgrade),
            );
            transfer.abort_transfer().await;
            transfer.assert_abort().await;
            // Convergence includes the deletion of the target's files.
            scenario.wait_for_convergence().await;
        }
        assert!(!learners.is_empty());
        wait_for_condition(|| learners.iter().all(|learner| learner.strong_count() == 0)).await;
        wait_for_condition(|| {
            checkpoints
                .iter()
                .all(|checkpoint| checkpoint.strong_count() == 0)
        })
        .await;
        transfer.run_to_completion().await;
    });
}

/// The simulated disk has no page cache. A restart makes the node treat its files as evicted, and
/// disk latency stands for the cache misses after the cutover.
#[test]
fn f17_cold_replica_is_warmed_before_the_cutover_and_fails_no_query() {
    Layout::new(4, 1)
        .with_point_count(2100)
        .run_scenario(async |scenario| {
            scenario.wait_for_indexing().await;
            let transfer = scenario.plan_move(0);
            let disk = transfer.target.machine.get_disk();
            let probe = transfer.start_and_hold("transfer.start_learner").await;
            transfer.target.machine.cut_power();
            let read_bytes = disk.get_byte_count(DiskOperation::Read);
            transfer.target.restart_process();
            probe.wait_for_hits(2).await;
            let paths = disk.list_files("replicas");
            let size_bytes: usize = paths
                .iter()
                .map(|path| disk.get_file_content(path).unwrap().len())
                .sum();
            assert!(disk.get_byte_count(DiskOperation::Read) - read_bytes >= size_bytes as u64);

            disk.set_latency_ms(5..=10);
            scenario.workload.start_clients(8);
            drop(probe);
            transfer.assert_completion().await;
            for _ in 0..20 {
                let points = scenario
                    .workload
                    .search_neighbors(&transfer.target, 10)
                    .await;
                assert_eq!(points.unwrap().len(), 10);
            }
        });
}
