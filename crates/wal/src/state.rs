//! The state that the [`crate::Wal`] handle, the writer and the maintenance task share.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::Path,
    sync::Arc,
};

use liveshard_model::{ReplicaId, SpaceLevel};
use liveshard_runtime::{BulkClass, File, IoPriority, OpenMode, OpenOptions, Runtime};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};

use crate::{
    WalOptions, WalSequence,
    format::{Batch, DataExtent, FileHeader, Mutation, Record},
    group::{DataLocation, Group},
};

pub(crate) struct Shared {
    pub runtime: Runtime,
    pub options: WalOptions,
    pub state: Mutex<State>,
    pub durable_sequence: watch::Sender<WalSequence>,
    pub writer_wakeup: Notify,
    pub maintenance_wakeup: Notify,
    /// The sequence of the last summary that this process has written.
    pub summarized_sequence: watch::Sender<WalSequence>,
    pub summary_wakeup: Notify,
}

impl Shared {
    /// Builds a record from the state and submits it, atomically.
    pub fn submit_record(&self, build_record: impl FnOnce(&mut State) -> Record) -> WalSequence {
        let mut state = self.state.lock();
        let record = build_record(&mut state);
        self.enqueue_record(state, record)
    }

    pub fn enqueue_record(&self, mut state: MutexGuard<State>, mut record: Record) -> WalSequence {
        record.previous_term = state.find_previous_term(&record);
        let sequence = state.apply_record(&record);
        state.pending_bytes += record.estimate_bytes();
        state.queue.push_back(record);
        drop(state);
        self.writer_wakeup.notify_one();
        sequence
    }

    pub async fn wait_until_durable(&self, sequence: WalSequence) {
        drop(
            self.durable_sequence
                .subscribe()
                .wait_for(|durable| *durable >= sequence)
                .await,
        );
    }
}

/// A file with a durable name and header.
#[derive(Clone)]
pub(crate) struct LogFile {
    pub header: FileHeader,
    pub length: u64,
    /// Closed once the file precedes the active one, because a long log has thousands of files.
    pub commit_handle: Option<Arc<dyn File>>,
    /// A read-only handle for reads of old entries, which must not delay commits.
    pub bulk_handle: Arc<dyn File>,
}

pub(crate) const BULK_PRIORITY: IoPriority = IoPriority::Bulk(BulkClass::Flush);

pub(crate) async fn open_direct_file(
    runtime: &Runtime,
    path: &Path,
    mode: OpenMode,
    priority: IoPriority,
) -> io::Result<Arc<dyn File>> {
    runtime
        .get_disk()
        .open_file_with(
            path,
            OpenOptions {
                mode,
                is_direct: true,
                priority,
            },
        )
        .await
}

#[derive(Default)]
pub(crate) struct State {
    /// Reflects all records up to `submitted_sequence`.
    pub groups: BTreeMap<ReplicaId, Group>,
    pub submitted_sequence: WalSequence,
    /// Submitted records that the writer has not taken yet.
    pub queue: VecDeque<Record>,
    /// The size of `queue` and of the batch being written.
    pub pending_bytes: usize,
    /// Keyed by consecutive file numbers. A file after the active one is an empty spare.
    pub files: BTreeMap<u64, LogFile>,
    pub active_file_number: u64,
    /// The `first_file_number` of the latest checkpoint record.
    pub first_required_file_number: u64,
    /// The newest file at the time of the last failed read. It and all older files exceed every budget.
    pub damaged_file_number: Option<u64>,
    /// Whether recent batches are so large that extending a file costs less than preallocating it.
    pub has_large_batches: bool,
    pub is_commit_out_of_space: bool,
    pub is_spare_out_of_space: bool,
    pub space_level: SpaceLevel,
    /// The size to which the log may grow for a member that catches up. `None` until it is measured.
    pub retention_budget_bytes: Option<u64>,
}

impl State {
    pub fn get_or_create_group(&mut self, replica_id: ReplicaId) -> &mut Group {
        self.groups.entry(replica_id).or_default()
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_commit_out_of_space || self.is_spare_out_of_space
    }

    /// Whether the log must be as small as possible.
    pub fn is_space_low(&self) -> bool {
        self.is_disk_full() || self.space_level >= SpaceLevel::Low
    }

    pub fn has_spare_file(&self) -> bool {
        self.files.contains_key(&(self.active_file_number + 1))
    }

    /// Returns [`Record::previous_term`] for the next record.
    fn find_previous_term(&self, record: &Record) -> Option<u64> {
        let (Mutation::Append(id) | Mutation::Relocate(id)) = &record.mutation else {
            return None;
        };
        let (group, entry) = (self.groups.get(id)?, record.entries.first()?);
        let term = match entry.index - 1 {
            index if index == group.purged.index => group.purged.term,
            index => group.get_term(index)?,
        };
        (term != entry.term).then_some(term)
    }

    /// Applies the next record, at submission or in a replay, and returns its sequence.
    pub fn apply_record(&mut self, record: &Record) -> WalSequence {
        self.submitted_sequence += 1;
        let sequence = self.submitted_sequence;
        match &record.mutation {
            Mutation::Append(id) => self
                .get_or_create_group(*id)
                .append_entries(sequence, &record.entries),
            Mutation::SetHardState(id, hard_state) => {
                self.get_or_create_group(*id).hard_state = Some(hard_state.clone())
            }
            Mutation::Purge(id, position) => self.get_or_create_group(*id).purge_prefix(*position),
            Mutation::Reset(id, position) => {
                self.get_or_create_group(*id).reset_position(*position)
            }
            Mutation::Relocate(id) => self
                .get_or_create_group(*id)
                .add_detached_entries(&record.entries),
            Mutation::Remove(id) => drop(self.groups.remove(id)),
            Mutation::Checkpoint {
                first_file_number,
                groups,
            } => {
                self.first_required_file_number = *first_file_number;
                for (id, hard_state, purged) in groups {
                    let group = self.get_or_create_group(*id);
                    group.hard_state = hard_state.clone();
                    group.purge_prefix(*purged);
                }
            }
        }
        sequence
    }

    /// Records that `batch` is durable at `batch_offset` of the active file.
    pub fn store_batch(&mut self, batch: &Batch, batch_offset: u64, extents: Vec<DataExtent>) {
        let mut extents = extents.into_iter();
        for (sequence, record) in (batch.first_sequence..).zip(&batch.records) {
            let (Mutation::Append(replica_id) | Mutation::Relocate(replica_id)) = record.mutation
            else {
                continue;
            };
            for (entry, extent) in record.entries.iter().zip(&mut extents) {
                let location = DataLocation {
                    file_number: self.active_file_number,
                    offset: batch_offset + extent.offset as u64,
                    length: entry.data.len() as u32,
                    checksum: extent.checksum,
                };
                if let Some(group) = self.groups.get_mut(&replica_id) {
                    match record.mutation {
                        Mutation::Relocate(_) => group.relocate_entry(entry.index, location),
                        _ => group.store_entry(sequence, entry.index, location),
                    }
                }
            }
        }
    }

    /// Takes the commit handles of the files before the active one.
    pub fn take_unused_handles(&mut self) -> Vec<Arc<dyn File>> {
        let files = self.files.range_mut(..self.active_file_number).rev();
        files
            .map_while(|(_, file)| file.commit_handle.take())
            .collect()
    }

    /// Returns the number of the oldest file that is active or holds a retained entry.
    pub fn find_first_used_file(&self) -> u64 {
        self.groups
            .values()
            .filter_map(Group::get_first_file_number)
            .min()
            .unwrap_or(self.active_file_number)
    }

    /// Returns the number of the oldest file such that the files from it to the last one before
    /// the active file total at most `budget_bytes`, and no file from it on is damaged.
    pub fn find_first_file_within(&self, budget_bytes: u64) -> u64 {
        let mut total_bytes = 0;
        let kept_files = self
            .files
            .range(..self.active_file_number)
            .rev()
            .take_while(|(_, file)| {
                total_bytes += file.length;
                total_bytes <= budget_bytes
            });
        let first_intact_number = self.damaged_file_number.map_or(0, |number| number + 1);
        first_intact_number.max(self.active_file_number - kept_files.count() as u64)
    }
}
