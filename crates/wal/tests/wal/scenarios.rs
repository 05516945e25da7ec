//! One test for each fault and each limit.

use std::{ops::RangeInclusive, path::PathBuf, time::Duration};

use liveshard_model::ReplicaId;
use liveshard_simulator::{DiskOperation, SimulatedNode, run_simulation, wait_until};
use liveshard_wal::{Entry, Wal, WalError, WalSequence};
use tokio::time::{sleep, timeout};

use crate::open_wal;

pub const GROUP: ReplicaId = ReplicaId(1);
pub const OTHER_GROUP: ReplicaId = ReplicaId(2);
pub const TIMEOUT: Duration = Duration::from_secs(10);

pub fn run_scenario(scenario: impl AsyncFnOnce(SimulatedNode, Wal)) {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let wal = open_wal(&node).await.unwrap();
        sleep(TIMEOUT).await;
        scenario(node, wal).await;
    });
}

pub fn create_entry(index: u64, data_bytes: usize) -> Entry {
    Entry {
        index,
        term: 1,
        data: vec![index as u8; data_bytes].into(),
    }
}

fn append_entry(wal: &Wal, index: u64, data_bytes: usize) -> WalSequence {
    wal.append_entries(GROUP, vec![create_entry(index, data_bytes)])
}

/// Commits each entry in its own one-block batch.
pub async fn commit_entries(wal: &Wal, indexes: RangeInclusive<u64>) {
    for index in indexes {
        wal.wait_until_durable(append_entry(wal, index, 100)).await;
        sleep(Duration::from_millis(10)).await;
    }
}

pub fn list_log_files(node: &SimulatedNode) -> Vec<PathBuf> {
    let mut paths = node.get_disk().list_files("wal");
    paths.retain(|path| path.extension() == Some("log".as_ref()));
    paths
}

async fn count_entries_after_power_loss(node: &SimulatedNode) -> usize {
    node.cut_power();
    let wal = open_wal(node).await.unwrap();
    wal.get_group_state(GROUP).unwrap().entry_terms.len()
}

#[test]
fn concurrent_mutations_share_one_sync() {
    run_scenario(async |node, wal| {
        let sync_count = node.get_disk().get_operation_count(DiskOperation::Sync);
        for id in 0..100 {
            wal.append_entries(ReplicaId(id), vec![create_entry(1, 1)]);
        }
        wal.wait_until_durable(wal.get_submitted_sequence()).await;
        assert_eq!(
            node.get_disk().get_operation_count(DiskOperation::Sync),
            sync_count + 1
        );
    });
}

#[test]
fn read_respects_range_byte_limit_and_purge() {
    run_scenario(async |_, wal| {
        commit_entries(&wal, 1..=9).await;
        append_entry(&wal, 10, 100);
        wal.purge_prefix(GROUP, 2);
        for (indexes, max_bytes, expected) in [
            (3..5, 1000, 3..5),
            (3..9, 350, 3..6),
            (4..9, 0, 4..5),
            (8..20, 1000, 8..11),
        ] {
            let expected: Vec<_> = expected.map(|index| create_entry(index, 100)).collect();
            assert_eq!(
                wal.read_entries(GROUP, indexes, max_bytes).await.unwrap(),
                expected
            );
        }
        for index in [2, 11] {
            assert!(matches!(
                wal.read_entries(GROUP, index..20, 1000).await,
                Err(WalError::MissingEntry { .. })
            ));
        }
    });
}

/// Kills the process, and leaves a log without a summary, like that of release 0.2.0.
pub async fn remove_summary(node: &SimulatedNode) {
    let disk = node.restart_process().get_disk().clone();
    disk.remove_file("wal-summary".as_ref()).await.unwrap();
    disk.sync_directory("".as_ref()).await.unwrap();
}

#[test]
fn damage_to_any_committed_block_is_an_error() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=20).await;
        sleep(TIMEOUT).await;
        remove_summary(&node).await;
        let disk = node.get_disk();
        let image = disk.save_image();
        let mut blocks = Vec::new();
        for path in list_log_files(&node) {
            let content = disk.get_file_content(&path).unwrap();
            let offsets = (0..content.len())
                .step_by(4096)
                .filter(|offset| content[*offset..][..32] != [0; 32]);
            blocks.extend(offsets.map(|offset| (path.clone(), offset as u64)));
        }
        // Skip the empty batch that seals the log. Only the header of the spare file follows it.
        blocks.remove(blocks.len() - 2);
        assert!(blocks.len() > 20);
        for (path, block_offset) in blocks {
            for offset in block_offset..block_offset + 32 {
                node.kill_process();
                disk.restore_image(&image);
                disk.flip_bit(&path, offset);
                assert!(
                    matches!(open_wal(&node).await, Err(WalError::Corrupt(_))),
                    "{path:?} at offset {offset}"
                );
            }
        }
    });
}

#[test]
fn damaged_entry_fails_the_read_and_the_recovery() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=2).await;
        let path = &list_log_files(&node)[0];
        let content = node.get_disk().get_file_content(path).unwrap();
        let offset = content
            .windows(100)
            .position(|window| window == [1; 100])
            .unwrap();
        node.get_disk().flip_bit(path, offset as u64 + 50);
        assert!(matches!(
            wal.read_entries(GROUP, 1..2, 0).await,
            Err(WalError::Corrupt(_))
        ));
        assert!(matches!(open_wal(&node).await, Err(WalError::Corrupt(_))));
    });
}

#[test]
fn missing_file_is_an_error() {
    for file_index in 0..2 {
        run_scenario(async |node, wal| {
            commit_entries(&wal, 1..=20).await;
            node.get_runtime()
                .get_disk()
                .remove_file(&list_log_files(&node)[file_index])
                .await
                .unwrap();
            let error = open_wal(&node).await.err().unwrap().to_string();
            assert!(
                error.ends_with(&format!("file {} is missing", file_index + 1)),
                "{error}"
            );
        });
    }
}

#[test]
fn recycled_files_are_not_filled_again_and_keep_the_hard_state() {
    run_scenario(async |node, wal| {
        wal.set_hard_state(OTHER_GROUP, "vote".into());
        for index in 1..=1000 {
            wal.purge_prefix(GROUP, index - 1);
            commit_entries(&wal, index..=index).await;
        }
        assert!(node.get_disk().get_byte_count(DiskOperation::Write) < 1300 * 4096);
        assert!(node.get_disk().get_used_bytes() <= 256 << 10);
        node.cut_power();
        let wal = open_wal(&node).await.unwrap();
        assert_eq!(
            wal.get_group_state(OTHER_GROUP)
                .unwrap()
                .hard_state
                .unwrap(),
            "vote"
        );
        assert_eq!(wal.get_group_state(GROUP).unwrap().entry_terms, [1]);
    });
}

#[test]
fn read_in_progress_survives_the_release_of_its_file() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=20).await;
        node.get_disk().hold_operation(DiskOperation::Read);
        let mut read = Box::pin(wal.read_entries(GROUP, 1..2, 0));
        assert!(timeout(TIMEOUT, &mut read).await.is_err());
        wal.purge_prefix(GROUP, 20);
        commit_entries(&wal, 21..=200).await;
        node.get_disk().release_operations();
        assert_eq!(read.await.unwrap(), [create_entry(1, 100)]);
    });
}

#[test]
fn idle_groups_are_reported_before_busy_ones() {
    run_scenario(async |_, wal| {
        wal.append_entries(OTHER_GROUP, vec![create_entry(1, 100)]);
        commit_entries(&wal, 1..=20).await;
        assert!(wal.get_pinning_groups().is_empty());
        commit_entries(&wal, 21..=100).await;
        assert_eq!(wal.get_pinning_groups(), [(OTHER_GROUP, 1)].into());
        commit_entries(&wal, 101..=200).await;
        assert!((1..100).contains(&wal.get_pinning_groups()[&GROUP]));
        for (id, index) in wal.get_pinning_groups() {
            wal.purge_prefix(id, index);
        }
        assert!(wal.get_pinning_groups().is_empty());
    });
}

#[test]
fn commits_do_not_wait_for_file_preparation() {
    run_scenario(async |node, wal| {
        let failpoint = node.get_failpoints().hold_failpoint("wal.prepare_file");
        commit_entries(&wal, 1..=100).await;
        assert_eq!(failpoint.get_hit_count(), 1);
        assert_eq!(count_entries_after_power_loss(&node).await, 100);
    });
}

#[test]
fn file_that_grew_without_a_spare_is_truncated_at_its_release() {
    run_scenario(async |node, wal| {
        let failpoint = node.get_failpoints().hold_failpoint("wal.prepare_file");
        commit_entries(&wal, 1..=200).await;
        // The active file, the spare file and two released files remain.
        let max_bytes = 4 * crate::OPTIONS.max_file_bytes;
        assert!(node.get_disk().get_used_bytes() > max_bytes);
        drop(failpoint);
        sleep(TIMEOUT).await;
        commit_entries(&wal, 201..=201).await;
        wal.purge_prefix(GROUP, 200);
        sleep(TIMEOUT).await;
        assert!(node.get_disk().get_used_bytes() <= max_bytes);
        // These entries reuse the truncated file.
        commit_entries(&wal, 202..=300).await;
        assert_eq!(count_entries_after_power_loss(&node).await, 100);
    });
}

#[test]
fn stalled_disk_causes_backpressure() {
    run_scenario(async |node, wal| {
        node.get_disk().hold_all_operations();
        for index in 1..=64 {
            assert!(!wal.is_overloaded());
            append_entry(&wal, index, 1 << 20);
        }
        sleep(TIMEOUT).await;
        assert!(wal.is_overloaded());
        node.get_disk().release_operations();
        wal.wait_until_durable(wal.get_submitted_sequence()).await;
        assert_eq!(wal.get_pending_bytes(), 0);
    });
}

#[test]
fn full_disk_suspends_commits_until_space_is_freed() {
    run_scenario(async |node, wal| {
        node.get_disk()
            .set_capacity(Some(node.get_disk().get_used_bytes()));
        commit_entries(&wal, 1..=4).await;
        assert!(
            wal.is_overloaded(),
            "backpressure starts while preallocated space remains"
        );
        let sequence = append_entry(&wal, 5, 1 << 20);
        assert!(
            timeout(TIMEOUT, wal.wait_until_durable(sequence))
                .await
                .is_err()
        );
        node.get_disk().set_capacity(None);
        wal.wait_until_durable(sequence).await;
        wait_until(TIMEOUT, || !wal.is_overloaded()).await;
        assert_eq!(count_entries_after_power_loss(&node).await, 5);
    });
}

#[test]
fn log_accepts_entries_while_no_file_can_be_created() {
    run_scenario(async |node, wal| {
        let disk = node.get_disk();
        disk.set_failure_kind(std::io::ErrorKind::StorageFull);
        disk.set_failure_probability(DiskOperation::Metadata, 1.0);
        commit_entries(&wal, 1..=200).await;
        assert!(!wal.is_overloaded());
    });
}

#[test]
fn single_file_on_a_nearly_full_disk_is_released() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let (disk, failpoints) = (node.get_disk(), node.get_failpoints());
        let preparation = failpoints.hold_failpoint("wal.prepare_file");
        let wal = open_wal(&node).await.unwrap();
        commit_entries(&wal, 1..=200).await;
        disk.set_capacity(Some(disk.get_used_bytes() + (64 << 10)));
        drop(preparation);
        sleep(TIMEOUT).await;
        let full_bytes = wal.get_total_bytes();
        wal.purge_prefix(GROUP, 200);
        wait_until(TIMEOUT, || wal.get_total_bytes() < full_bytes / 2).await;
        wait_until(TIMEOUT, || !wal.is_overloaded()).await;
    });
}

#[test]
fn only_a_persistent_read_error_at_startup_is_corruption() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=5).await;
        let disk = node.get_disk();
        disk.set_failure_probability(DiskOperation::Read, 1.0);
        assert!(matches!(open_wal(&node).await, Err(WalError::Corrupt(_))));
        let end_failure = async {
            sleep(TIMEOUT / 2).await;
            disk.set_failure_probability(DiskOperation::Read, 0.0);
        };
        assert!(tokio::join!(open_wal(&node), end_failure).0.is_ok());
    });
}

#[test]
fn sync_error_stops_the_node() {
    run_scenario(async |node, wal| {
        node.get_disk()
            .set_failure_probability(DiskOperation::Sync, 1.0);
        let sequence = append_entry(&wal, 1, 100);
        wait_until(TIMEOUT, || !node.is_running()).await;
        assert!(wal.get_durable_sequence() < sequence);
        assert_eq!(
            node.get_stop_reason().unwrap(),
            "WAL commit failed: injected Sync failure"
        );
    });
}

#[test]
fn entry_that_imitates_a_batch_header_is_ignored_in_a_recycled_file() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=200).await;
        let last_full_file = list_log_files(&node).into_iter().nth_back(2).unwrap();
        let content = node.get_disk().get_file_content(last_full_file).unwrap();
        // A period of 33 bytes aligns a copy of the 32-byte header with every 33rd block.
        let data = content[4096..][..33].repeat(20_000).into();
        node.kill_process();
        node.get_disk().wipe_content();

        let mut wal = open_wal(&node).await.unwrap();
        wal.append_entries(
            GROUP,
            vec![Entry {
                index: 1,
                term: 1,
                data,
            }],
        );
        for index in 2..40 {
            wal.purge_prefix(GROUP, index - 1);
            commit_entries(&wal, index..=index).await;
            wal = open_wal(&node).await.unwrap();
            assert_eq!(wal.get_group_state(GROUP).unwrap().entry_terms, [1]);
        }
    });
}
