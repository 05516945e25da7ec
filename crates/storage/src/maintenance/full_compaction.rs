//! Rewrites the record files of a replica once, after the deletion of a large part of its points.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use liveshard_model::ContentHash;

use super::compaction_plan::{list_due_compactions, sum_file_bytes};
use crate::{ReplicaStore, records::RecordFile, replica::Replica};

/// The progress of [`ReplicaStore::start_full_compaction`]. It keeps no file on disk.
pub struct FullCompaction {
    replica: Weak<Replica>,
    initial_hashes: BTreeSet<ContentHash>,
}

impl ReplicaStore {
    /// Starts no compaction before [`Self::start_full_compaction`]. Each would otherwise copy
    /// records that are about to be deleted.
    pub fn pause_compaction(&self) {
        self.replica.state.lock().is_compaction_paused = true;
    }

    /// While `is_replaying` is set, compactions start only if disk space is low. They would take disk
    /// time from the replay, and copy records that it is about to replace.
    pub fn set_replaying(&self, is_replaying: bool) {
        self.replica.is_replaying.store(is_replaying, Relaxed);
    }

    /// Makes the removal of all dead records due. The files of this replica then differ from those
    /// of a replica that has not called it after the same write.
    pub fn start_full_compaction(&self) -> FullCompaction {
        let initial_hashes = self.replica.update_state(|state| {
            for layout in &mut state.layouts {
                layout.collect_all_extents(&state.context.options);
            }
            (state.is_compaction_paused, state.is_compaction_due) = (false, true);
            let list_files = || state.view.iterate_logs().flat_map(|log| log.files.iter());
            // The scheduler's delays would be most of the preparation of a small shard.
            match sum_file_bytes(list_files()) < state.context.options.min_record_file_bytes {
                true => BTreeSet::new(),
                false => list_files().map(get_hash).collect(),
            }
        });
        FullCompaction {
            replica: Arc::downgrade(&self.replica),
            initial_hashes,
        }
    }
}

impl FullCompaction {
    /// Whether no initial file awaits a compaction, except suspects. The next checkpoint releases them.
    /// Files below `StorageOptions::min_record_file_bytes` in total are not awaited.
    pub fn is_complete(&self) -> bool {
        let plans =
            (self.replica.upgrade()).map(|replica| replica.update_state(list_due_compactions));
        let mut inputs = plans.iter().flatten().flat_map(|plan| &plan.files);
        inputs.all(|file| !self.initial_hashes.contains(&get_hash(file)))
    }
}

fn get_hash(file: &Arc<RecordFile>) -> ContentHash {
    file.stored_file.get_descriptor().hash
}
