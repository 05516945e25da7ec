//! A corrupt log is replaced with its intact part.

use std::{ops::Range, time::Duration};

use liveshard_model::ReplicaId;
use liveshard_runtime::BLOCK_BYTES;
use liveshard_simulator::SimulatedNode;
use liveshard_wal::{COMMIT_RECORD_PATH, Entry, Wal, encode_commit_record};
use tokio::time::{sleep, timeout};

use crate::{open_wal, scenarios::*};

/// Damages the batch that holds the 200-byte entry `index`, and requests the salvage.
async fn damage_entry(node: &SimulatedNode, index: u8) {
    sleep(TIMEOUT).await;
    node.kill_process();
    for path in list_log_files(node) {
        let content = node.get_disk().get_file_content(&path).unwrap();
        if let Some(offset) = content.windows(200).position(|data| data == [index; 200]) {
            node.get_disk().flip_bit(&path, offset as u64);
        }
    }
    assert!(open_wal(node).await.is_err());
    Wal::request_salvage(&node.restart_process()).await.unwrap();
}

fn create_entry_in_term(index: u64, term: u64, data_bytes: usize) -> Entry {
    Entry {
        term,
        ..create_entry(index, data_bytes)
    }
}

#[test]
fn salvage_loses_only_the_entries_of_the_damaged_group_despite_power_losses() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=10).await;
        let other_entries =
            [(1, 1), (2, 2)].map(|(index, term)| create_entry_in_term(index, term, 50));
        wal.append_entries(OTHER_GROUP, other_entries[..1].to_vec());
        wal.wait_until_durable(wal.purge_prefix(GROUP, 4)).await;
        wal.set_hard_state(GROUP, "vote".into());
        wal.wait_until_durable(wal.append_entries(GROUP, vec![create_entry(11, 200)]))
            .await;
        wal.append_entries(OTHER_GROUP, other_entries[1..].to_vec());
        commit_entries(&wal, 12..=20).await;
        damage_entry(&node, 11).await;
        let mut duration = Duration::ZERO;
        while timeout(duration, open_wal(&node)).await.is_err() {
            node.cut_power();
            duration += Duration::from_micros(200);
        }
        node.cut_power();
        let wal = open_wal(&node).await.unwrap();
        assert_eq!(
            wal.get_group_state(GROUP).unwrap().hard_state.unwrap(),
            "vote"
        );
        assert_eq!(
            wal.read_entries(GROUP, 5..21, usize::MAX).await.unwrap(),
            Vec::from_iter((5..=10).map(|index| create_entry(index, 100)))
        );
        assert_eq!(
            wal.read_entries(OTHER_GROUP, 1..3, usize::MAX)
                .await
                .unwrap(),
            other_entries
        );
        assert!(!node.get_disk().list_files("corrupt-wal").is_empty());
    });
}

#[test]
fn salvage_appends_no_entry_to_one_that_the_damaged_batch_has_replaced() {
    for has_trailers in [false, true] {
        run_scenario(async |node, wal| {
            let _old_format =
                (!has_trailers).then(|| node.get_failpoints().hold_failpoint("wal.omit_trailers"));
            commit_entries(&wal, 1..=3).await;
            for entry in [
                create_entry_in_term(3, 2, 200),
                create_entry_in_term(4, 2, 100),
            ] {
                wal.wait_until_durable(wal.append_entries(GROUP, vec![entry]))
                    .await;
            }
            damage_entry(&node, 3).await;
            let wal = open_wal(&node).await.unwrap();
            assert_eq!(wal.get_group_state(GROUP).unwrap().entry_terms, [1, 1, 1]);
        });
    }
}

/// Commits entry 1 of `GROUP` in a batch of its own, for `damage_entry`.
async fn commit_damageable_entry(wal: &Wal) {
    wal.wait_until_durable(wal.get_submitted_sequence()).await;
    wal.wait_until_durable(wal.append_entries(GROUP, vec![create_entry(1, 200)]))
        .await;
}

async fn commit_other_entry(wal: &Wal, index: u64, term: u64) {
    let entries = vec![create_entry_in_term(index, term, 50)];
    wal.wait_until_durable(wal.append_entries(OTHER_GROUP, entries))
        .await;
}

async fn read_other_terms(node: &SimulatedNode) -> Vec<u64> {
    let wal = open_wal(node).await.unwrap();
    wal.get_group_state(OTHER_GROUP).unwrap().entry_terms
}

#[test]
fn salvage_keeps_a_group_that_was_created_after_the_damaged_batch() {
    run_scenario(async |node, wal| {
        commit_damageable_entry(&wal).await;
        commit_other_entry(&wal, 1, 1).await;
        commit_other_entry(&wal, 2, 1).await;
        damage_entry(&node, 1).await;
        assert_eq!(read_other_terms(&node).await, [1, 1]);
    });
}

#[test]
fn salvage_keeps_a_new_term_after_a_purge_that_precedes_the_damaged_batch() {
    run_scenario(async |node, wal| {
        // Prevents a file release, whose checkpoint would repeat the purge after the damaged batch.
        wal.append_entries(ReplicaId(3), vec![create_entry(1, 50)]);
        commit_other_entry(&wal, 1, 1).await;
        wal.purge_prefix(OTHER_GROUP, 1);
        commit_damageable_entry(&wal).await;
        commit_other_entry(&wal, 2, 2).await;
        damage_entry(&node, 1).await;
        assert_eq!(read_other_terms(&node).await, [2]);
    });
}

#[test]
fn salvage_drops_a_replaced_entry_after_a_purge_that_follows_the_damaged_batch() {
    run_scenario(async |node, wal| {
        commit_other_entry(&wal, 1, 1).await;
        commit_other_entry(&wal, 2, 3).await;
        let entries = vec![create_entry_in_term(1, 2, 200)];
        wal.wait_until_durable(wal.append_entries(OTHER_GROUP, entries))
            .await;
        wal.wait_until_durable(wal.purge_prefix(OTHER_GROUP, 1))
            .await;
        wal.write_summary().await;
        remove_summary(&node).await;
        damage_entry(&node, 1).await;
        assert!(read_other_terms(&node).await.is_empty());
    });
}

#[test]
fn salvage_keeps_a_new_term_after_the_summary_only_if_no_later_record_is_missing() {
    for is_damage_summarized in [true, false] {
        run_scenario(async |node, wal| {
            commit_other_entry(&wal, 1, 1).await;
            wal.write_summary().await;
            commit_damageable_entry(&wal).await;
            if is_damage_summarized {
                wal.write_summary().await;
            }
            // No later record names a previous term.
            let _old_format = node.get_failpoints().hold_failpoint("wal.omit_trailers");
            node.kill_process();
            let wal = open_wal(&node).await.unwrap();
            commit_other_entry(&wal, 2, 2).await;
            commit_other_entry(&wal, 3, 2).await;
            // Prevents a further summary.
            node.kill_process();
            damage_entry(&node, 1).await;
            let expected_terms: &[u64] = if is_damage_summarized {
                &[1, 2, 2]
            } else {
                &[1]
            };
            assert_eq!(read_other_terms(&node).await, expected_terms);
        });
    }
}

#[test]
fn salvage_keeps_a_new_term_of_an_undamaged_group_without_a_later_summary() {
    run_scenario(async |node, wal| {
        commit_other_entry(&wal, 1, 1).await;
        commit_damageable_entry(&wal).await;
        commit_other_entry(&wal, 2, 2).await;
        node.kill_process();
        damage_entry(&node, 1).await;
        let terms = read_other_terms(&node).await;
        assert_eq!(terms, [1, 2], "an undamaged group has lost an entry");
    });
}

#[test]
fn salvage_keeps_the_records_of_other_groups_in_the_damaged_batch() {
    run_scenario(async |node, wal| {
        let other_entries =
            [(1, 1), (2, 2), (3, 2)].map(|(index, term)| create_entry_in_term(index, term, 50));
        wal.append_entries(OTHER_GROUP, other_entries[..1].to_vec());
        wal.append_entries(GROUP, vec![create_entry(1, 200)]);
        wal.append_entries(GROUP, vec![create_entry(2, 100)]);
        wal.set_hard_state(OTHER_GROUP, "vote".into());
        wal.wait_until_durable(wal.append_entries(OTHER_GROUP, other_entries[1..2].to_vec()))
            .await;
        commit_other_entry(&wal, 3, 2).await;
        node.kill_process();
        damage_entry(&node, 1).await;
        let wal = open_wal(&node).await.unwrap();
        let state = wal.get_group_state(OTHER_GROUP).unwrap_or_default();
        assert_eq!(state.entry_terms, [1, 2, 2]);
        assert_eq!(state.hard_state.unwrap(), "vote");
        let entries = wal.read_entries(OTHER_GROUP, 1..4, usize::MAX).await;
        assert_eq!(entries.unwrap(), other_entries);
        assert!(wal.get_group_state(GROUP).is_none());
    });
}

#[test]
fn salvage_joins_no_entries_around_a_damaged_replacement_in_their_batch() {
    run_scenario(async |node, wal| {
        wal.append_entries(OTHER_GROUP, vec![create_entry_in_term(1, 1, 50)]);
        wal.append_entries(OTHER_GROUP, vec![create_entry_in_term(1, 2, 200)]);
        commit_other_entry(&wal, 2, 2).await;
        commit_other_entry(&wal, 3, 3).await;
        node.kill_process();
        damage_entry(&node, 1).await;
        assert_eq!(read_other_terms(&node).await, [1]);
    });
}

#[test]
fn salvage_joins_no_entry_to_a_predecessor_of_another_term() {
    run_scenario(async |node, wal| {
        commit_other_entry(&wal, 1, 1).await;
        let replacement = vec![create_entry_in_term(1, 2, 200)];
        wal.wait_until_durable(wal.append_entries(OTHER_GROUP, replacement))
            .await;
        commit_other_entry(&wal, 2, 3).await;
        node.kill_process();
        damage_entry(&node, 1).await;
        assert_eq!(read_other_terms(&node).await, [1]);
    });
}

/// Commits one batch with a 200-byte entry of `GROUP`, followed by entry 2 of `OTHER_GROUP`.
async fn commit_shared_batch(wal: &Wal) {
    commit_other_entry(wal, 1, 1).await;
    wal.append_entries(GROUP, vec![create_entry(1, 200)]);
    commit_other_entry(wal, 2, 2).await;
}

/// Kills the process, and damages each byte at `offsets` of the batch of `commit_shared_batch`.
fn damage_shared_batch(node: &SimulatedNode, offsets: Range<usize>) {
    node.kill_process();
    for path in list_log_files(node) {
        let content = node.get_disk().get_file_content(&path).unwrap();
        if let Some(entry_offset) = content.windows(200).position(|data| data == [1; 200]) {
            let batch_offset = entry_offset - entry_offset % BLOCK_BYTES;
            for offset in offsets.clone() {
                node.get_disk()
                    .flip_bit(&path, (batch_offset + offset) as u64);
            }
        }
    }
}

async fn salvage_other_terms(node: &SimulatedNode) -> Vec<u64> {
    assert!(open_wal(node).await.is_err(), "the damage is undetected");
    Wal::request_salvage(&node.restart_process()).await.unwrap();
    read_other_terms(node).await
}

/// Each header field, the header together with the first record, and only that record.
const DAMAGED_RANGES: [Range<usize>; 7] = [0..4, 4..8, 8..16, 16..24, 24..32, 0..200, 100..101];

#[test]
fn salvage_keeps_the_records_behind_a_damaged_batch_header() {
    for offsets in DAMAGED_RANGES {
        run_scenario(async |node, wal| {
            commit_shared_batch(&wal).await;
            commit_other_entry(&wal, 3, 2).await;
            damage_shared_batch(&node, offsets.clone());
            assert_eq!(salvage_other_terms(&node).await, [1, 2, 2], "{offsets:?}");
        });
    }
}

async fn write_commit_record(node: &SimulatedNode, sequence: u64) {
    let (runtime, content) = (node.get_runtime(), encode_commit_record(sequence));
    let write = (runtime.get_disk()).write_atomically(COMMIT_RECORD_PATH.as_ref(), content);
    write.await.unwrap();
}

#[test]
fn salvage_keeps_the_intact_records_of_a_durable_last_batch() {
    for offsets in DAMAGED_RANGES {
        for has_summary in [false, true] {
            run_scenario(async |node, wal| {
                commit_shared_batch(&wal).await;
                match has_summary {
                    true => wal.write_summary().await,
                    false => write_commit_record(&node, wal.get_durable_sequence()).await,
                }
                damage_shared_batch(&node, offsets.clone());
                assert_eq!(salvage_other_terms(&node).await, [1, 2], "{offsets:?}");
            });
        }
    }
}

#[test]
fn intact_records_of_a_torn_last_batch_are_discarded() {
    for is_salvaged in [false, true] {
        run_scenario(async |node, wal| {
            commit_shared_batch(&wal).await;
            write_commit_record(&node, wal.get_durable_sequence() - 2).await;
            damage_shared_batch(&node, 100..101);
            if is_salvaged {
                Wal::request_salvage(&node.restart_process()).await.unwrap();
            }
            assert_eq!(read_other_terms(&node).await, [1]);
        });
    }
}
