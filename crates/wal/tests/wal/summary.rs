//! Damage that only the summary file reveals or excuses.

use liveshard_model::ReplicaId;
use liveshard_wal::{Entry, Wal};
use tokio::time::sleep;

use crate::{open_wal, scenarios::*};

#[test]
fn loss_of_any_number_of_newest_files_is_an_error() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=20).await;
        wal.write_summary().await;
        node.cut_power();
        for (index, path) in list_log_files(&node).iter().rev().enumerate() {
            let runtime = node.restart_process();
            runtime.get_disk().remove_file(path).await.unwrap();
            // The newest file is an empty spare.
            if index > 0 {
                let error = open_wal(&node).await.err().unwrap().to_string();
                assert!(error.contains("was durable through record 20"), "{error}");
            }
        }
    });
}

#[test]
fn damaged_batch_is_an_error_only_if_it_holds_a_retained_entry() {
    const REMOVED_GROUP: ReplicaId = ReplicaId(3);
    let create_replacement = |index| Entry {
        term: 2,
        ..create_entry(index, 200)
    };
    let get_states =
        |wal: &Wal| [GROUP, OTHER_GROUP, REMOVED_GROUP].map(|id| wal.get_group_state(id));
    run_scenario(async |node, wal| {
        // This entry keeps all files.
        wal.wait_until_durable(wal.append_entries(OTHER_GROUP, vec![create_replacement(1)]))
            .await;
        wal.wait_until_durable(wal.append_entries(REMOVED_GROUP, vec![create_entry(1, 1)]))
            .await;
        commit_entries(&wal, 1..=10).await;
        wal.wait_until_durable(wal.set_hard_state(GROUP, "vote".into()))
            .await;
        wal.wait_until_durable(wal.remove_group(REMOVED_GROUP))
            .await;
        wal.wait_until_durable(wal.purge_prefix(GROUP, 8)).await;
        let retained_entries = [9, 10, 11].map(create_replacement);
        for entry in &retained_entries {
            wal.wait_until_durable(wal.append_entries(GROUP, vec![entry.clone()]))
                .await;
        }
        sleep(TIMEOUT).await;

        let (disk, expected_states) = (node.get_disk(), get_states(&wal));
        let (image, mut blocks) = (disk.save_image(), Vec::new());
        for path in list_log_files(&node) {
            let content = disk.get_file_content(&path).unwrap();
            for (index, block) in content.chunks(4096).enumerate().skip(1) {
                let is_retained = [1, 9, 10, 11]
                    .iter()
                    .any(|&byte| block.windows(200).any(|data| data == [byte; 200]));
                if block[..32] != [0; 32] {
                    blocks.push((path.clone(), 4096 * index as u64, is_retained));
                }
            }
        }
        // Damage to the empty batch that seals the log can look like a missing batch before it.
        blocks.pop();
        assert_eq!(blocks.len(), 19);
        for (path, block_offset, is_retained) in blocks {
            for offset in block_offset..block_offset + 32 {
                node.kill_process();
                disk.restore_image(&image);
                disk.flip_bit(&path, offset);
                let result = open_wal(&node).await;
                assert_eq!(result.is_err(), is_retained, "{path:?} at offset {offset}");
                if let Ok(wal) = result {
                    assert_eq!(get_states(&wal), expected_states);
                    assert_eq!(
                        wal.read_entries(GROUP, 9..12, 1000).await.unwrap(),
                        retained_entries
                    );
                    // A later summary excuses the same damage.
                    wal.append_entries(GROUP, vec![create_replacement(12)]);
                    wal.write_summary().await;
                    assert_eq!(
                        get_states(&open_wal(&node).await.unwrap()),
                        get_states(&wal)
                    );
                }
            }
        }
    });
}

#[test]
fn unreadable_block_or_damaged_file_header_is_an_error_only_if_an_entry_may_be_lost() {
    run_scenario(async |node, wal| {
        // This entry keeps all files.
        let retained_entries = vec![create_entry(1, 200)];
        wal.wait_until_durable(wal.append_entries(OTHER_GROUP, retained_entries.clone()))
            .await;
        commit_entries(&wal, 1..=20).await;
        wal.wait_until_durable(wal.purge_prefix(GROUP, 20)).await;
        sleep(TIMEOUT).await;
        let (disk, paths) = (node.get_disk(), list_log_files(&node));
        let (image, expected_state) = (disk.save_image(), wal.get_group_state(GROUP));
        let spare_path = paths.last().unwrap();
        let header_cases = paths
            .iter()
            .flat_map(|path| [(path, 22, false, true), (path, 0, true, true)]);
        let content = disk.get_file_content(&paths[0]).unwrap();
        let entry_offset = content.windows(200).position(|data| data == [1; 200]);
        let batch_cases = [
            (&paths[0], entry_offset.unwrap() as u64, true, false),
            (&paths[1], 4096, true, true),
            // A batch that is newer than the summary can be in the first of these blocks.
            (spare_path, 4096, true, false),
            (spare_path, 8192, true, true),
        ];
        for (path, offset, is_unreadable, is_recoverable) in header_cases.chain(batch_cases) {
            node.kill_process();
            disk.restore_image(&image);
            match is_unreadable {
                true => disk.make_byte_unreadable(path, offset),
                false => disk.flip_bit(path, offset),
            }
            let result = open_wal(&node).await;
            assert_eq!(
                result.is_ok(),
                is_recoverable,
                "{path:?} at offset {offset}"
            );
            let Ok(wal) = result else { continue };
            assert_eq!(wal.get_group_state(GROUP), expected_state);
            commit_entries(&wal, 21..=40).await;
            let wal = open_wal(&node).await.unwrap();
            let read_entries = |id, indexes| wal.read_entries(id, indexes, usize::MAX);
            assert_eq!(read_entries(GROUP, 21..41).await.unwrap().len(), 20);
            assert_eq!(
                read_entries(OTHER_GROUP, 1..2).await.unwrap(),
                retained_entries
            );
        }
    });
}

#[test]
fn file_with_a_damaged_header_opens_after_the_release_of_all_other_files() {
    run_scenario(async |node, wal| {
        commit_entries(&wal, 1..=1).await;
        wal.write_summary().await;
        node.kill_process();
        let spare_path = list_log_files(&node).pop().unwrap();
        node.get_disk().flip_bit(&spare_path, 0);
        let wal = open_wal(&node).await.unwrap();
        let _preparation = node.get_failpoints().hold_failpoint("wal.prepare_file");
        wal.wait_until_durable(wal.purge_prefix(GROUP, 1)).await;
        commit_entries(&wal, 2..=2).await;
        assert_eq!(list_log_files(&node), [spare_path]);
        node.cut_power();
        let wal = open_wal(&node).await.unwrap();
        assert_eq!(
            wal.read_entries(GROUP, 2..3, usize::MAX).await.unwrap(),
            [create_entry(2, 100)]
        );
    });
}
