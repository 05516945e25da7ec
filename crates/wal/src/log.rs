//! The public handle of the log.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use liveshard_model::{ReplicaId, SpaceLevel};
use liveshard_runtime::{Runtime, Task};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::{
    Entry, GroupState, LogPosition, WalError, WalOptions, WalSequence,
    format::{FIRST_FILE_NUMBER, Mutation, Record},
    group::Group,
    maintenance::Maintenance,
    reader::ReadPlan,
    recovery::recover_log,
    salvage::prepare_salvage,
    state::{Shared, State},
    summary::run_summary_loop,
    writer::Writer,
};

const MAX_PENDING_BYTES: usize = 64 << 20;

/// Why the WAL accepts no entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WalOverload {
    #[error("the WAL has {pending_bytes} pending bytes, and the limit is {MAX_PENDING_BYTES}")]
    Backlog { pending_bytes: usize },
    #[error("the disk of the WAL is full")]
    DiskFull,
}

/// Clones share one log, and dropping the last one stops it. A group is created by its first mutation.
#[derive(Clone)]
pub struct Wal {
    pub(crate) shared: Arc<Shared>,
    _tasks: Arc<[Task<()>; 3]>,
}

impl Wal {
    /// Recovers or creates the log in `wal/`. Everything recovered is durable.
    pub async fn open(runtime: &Runtime, options: WalOptions) -> Result<Self, WalError> {
        Self::open_with(runtime, options, Ok).await
    }

    /// Like [`Wal::open`]. A salvage stores the result of `convert_hard_state` for each group.
    pub async fn open_with(
        runtime: &Runtime,
        mut options: WalOptions,
        convert_hard_state: fn(Bytes) -> std::io::Result<Bytes>,
    ) -> Result<Self, WalError> {
        let disk_bytes = runtime.get_disk().get_space().await?.total_bytes;
        options.target_total_bytes = options.target_total_bytes.min(disk_bytes / 8);
        options.max_file_bytes = options.max_file_bytes.min(disk_bytes / 64);

        let is_salvage = prepare_salvage(runtime).await?;
        let log = recover_log(runtime).await?;
        let is_new = log.state.files.is_empty();
        let shared = Arc::new(Shared {
            runtime: runtime.clone(),
            options,
            durable_sequence: watch::Sender::new(log.state.submitted_sequence),
            state: Mutex::new(log.state),
            writer_wakeup: Notify::new(),
            maintenance_wakeup: Notify::new(),
            summarized_sequence: watch::Sender::default(),
            summary_wakeup: Notify::new(),
        });
        let mut maintenance = Maintenance::new(shared.clone(), log.free_paths);
        if is_new {
            maintenance
                .add_log_file(FIRST_FILE_NUMBER, shared.options.min_file_bytes)
                .await?;
        }
        let mut writer = Writer::new(shared.clone(), log.tail_offset, log.next_batch_number);
        // An empty batch takes the number of a torn one, so that no later recovery can accept it.
        writer.commit_records(Vec::new()).await;
        let tasks = [
            runtime.spawn_task(writer.run_commit_loop()),
            runtime.spawn_task(maintenance.run_maintenance_loop()),
            runtime.spawn_task(run_summary_loop(shared.clone())),
        ];
        let wal = Self {
            shared,
            _tasks: Arc::new(tasks),
        };
        if is_salvage {
            wal.complete_salvage(convert_hard_state).await?;
        }
        Ok(wal)
    }

    pub fn list_groups(&self) -> Vec<ReplicaId> {
        self.shared.state.lock().groups.keys().copied().collect()
    }

    /// Returns the state after all submitted mutations, durable or not.
    pub fn get_group_state(&self, replica_id: ReplicaId) -> Option<GroupState> {
        self.shared
            .state
            .lock()
            .groups
            .get(&replica_id)
            .map(Group::to_state)
    }

    /// Atomically replaces all entries from `entries[0].index` on. `entries` is non-empty and
    /// consecutive, and starts in `purged.index + 1..=last index + 1`.
    pub fn append_entries(&self, replica_id: ReplicaId, entries: Vec<Entry>) -> WalSequence {
        let first_index = entries.first().expect("entries is not empty").index;
        assert!(
            entries.is_sorted_by(|previous, next| previous.index + 1 == next.index),
            "entries of replica {replica_id} from index {first_index} are not consecutive"
        );
        self.shared.submit_record(|state| {
            let group = state.get_or_create_group(replica_id);
            let valid_indexes = group.purged.index + 1..=group.get_last_index() + 1;
            assert!(
                valid_indexes.contains(&first_index),
                "replica {replica_id} appends at index {first_index}, expected {valid_indexes:?}"
            );
            Record::from_entries(Mutation::Append(replica_id), entries)
        })
    }

    /// While `is_only_copy` is set, each batch with entries of the group is written twice, so that
    /// damage to one of the two loses nothing. That needs cluster version 5 and free disk space.
    pub fn set_only_copy(&self, replica_id: ReplicaId, is_only_copy: bool) {
        let mut state = self.shared.state.lock();
        state.get_or_create_group(replica_id).is_only_copy = is_only_copy;
    }

    pub fn set_hard_state(&self, replica_id: ReplicaId, hard_state: Bytes) -> WalSequence {
        self.shared.submit_record(|_| {
            Record::from_mutation(Mutation::SetHardState(replica_id, hard_state))
        })
    }

    /// Discards the entries up to and including `index`, which is at most the last index.
    pub fn purge_prefix(&self, replica_id: ReplicaId, index: u64) -> WalSequence {
        self.discard_entries(replica_id, |group| {
            let last_index = group.get_last_index();
            assert!(
                index <= last_index,
                "replica {replica_id} purges index {index}, expected at most {last_index}"
            );
            Mutation::Purge(
                replica_id,
                group
                    .get_term(index)
                    .map_or(group.purged, |term| LogPosition { index, term }),
            )
        })
    }

    /// Discards all entries and keeps the hard state. The next entry is `position.index + 1`.
    pub fn reset_group(&self, replica_id: ReplicaId, position: LogPosition) -> WalSequence {
        self.discard_entries(replica_id, |_| Mutation::Reset(replica_id, position))
    }

    pub fn remove_group(&self, replica_id: ReplicaId) -> WalSequence {
        self.discard_entries(replica_id, |_| Mutation::Remove(replica_id))
    }

    /// Returns the longest prefix of the non-empty range `indexes` that exists at the first poll,
    /// durable or not, and fits in `max_bytes`. The first entry is returned regardless of its size.
    ///
    /// After an I/O or checksum error, [`Self::get_pinning_groups`] reports all entries of that file.
    pub async fn read_entries(
        &self,
        replica_id: ReplicaId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, WalError> {
        let plan = ReadPlan::new(&self.shared.state.lock(), replica_id, indexes, max_bytes)?;
        plan.read_entries(&self.shared.state).await
    }

    /// Returns the size of the entry's data, or 0 if it does not exist.
    pub fn get_entry_bytes(&self, replica_id: ReplicaId, index: u64) -> usize {
        let state = self.shared.state.lock();
        let Some(group) = state.groups.get(&replica_id) else {
            return 0;
        };
        match group.get_stored_entry(index) {
            Some(entry) => entry.location.length as usize,
            None => (group.get_pending_entry(index)).map_or(0, |entry| entry.data.len()),
        }
    }

    pub fn get_submitted_sequence(&self) -> WalSequence {
        self.shared.state.lock().submitted_sequence
    }

    pub fn get_durable_sequence(&self) -> WalSequence {
        *self.shared.durable_sequence.borrow()
    }

    pub fn subscribe_durable_sequence(&self) -> watch::Receiver<WalSequence> {
        self.shared.durable_sequence.subscribe()
    }

    pub async fn wait_until_durable(&self, sequence: WalSequence) {
        self.shared.wait_until_durable(sequence).await;
    }

    /// Waits until a recovery would detect the loss of any record that has been submitted so far.
    /// Does not return while the disk is stalled or full.
    pub async fn write_summary(&self) {
        let sequence = self.get_submitted_sequence();
        let mut sequences = self.shared.summarized_sequence.subscribe();
        self.shared.summary_wakeup.notify_one();
        drop(
            sequences
                .wait_for(|summarized| *summarized >= sequence)
                .await,
        );
    }

    /// Returns the approximate size of the records that are submitted and not yet durable.
    pub fn get_pending_bytes(&self) -> u64 {
        self.shared.state.lock().pending_bytes as u64
    }

    /// While true (too many pending bytes, or a full disk), callers must not append entries:
    /// reject proposals and drop append messages.
    pub fn is_overloaded(&self) -> bool {
        self.find_overload().is_some()
    }

    pub fn find_overload(&self) -> Option<WalOverload> {
        let state = self.shared.state.lock();
        let pending_bytes = state.pending_bytes;
        if state.is_disk_full() {
            Some(WalOverload::DiskFull)
        } else {
            (pending_bytes >= MAX_PENDING_BYTES).then_some(WalOverload::Backlog { pending_bytes })
        }
    }

    /// Records the measured level of the log's disk, by which callers limit their appends.
    pub fn set_space_level(&self, level: SpaceLevel) {
        self.shared.state.lock().space_level = level;
        self.shared.maintenance_wakeup.notify_one();
    }

    pub fn get_space_level(&self) -> SpaceLevel {
        self.shared.state.lock().space_level
    }

    /// Records the measured disk space that nothing else needs. The log may use half of the sum of
    /// that and its own size, so its growth does not change the budget.
    pub fn set_spare_bytes(&self, spare_bytes: u64) {
        let budget_bytes = spare_bytes.midpoint(self.get_total_bytes());
        self.shared.state.lock().retention_budget_bytes = Some(budget_bytes);
    }

    /// Returns the index through which the group keeps the log above `max_bytes`, or above the
    /// budget that [`Self::set_spare_bytes`] has set.
    pub fn find_index_over_budget(&self, replica_id: ReplicaId, max_bytes: u64) -> Option<u64> {
        let state = self.shared.state.lock();
        let budget_bytes = self.compute_retention_budget(&state, max_bytes);
        (state.groups.get(&replica_id)?)
            .find_last_index_before(state.find_first_file_within(budget_bytes))
    }

    /// Returns the bytes that each group can retain beyond the budget of [`Self::find_index_over_budget`], if
    /// [`Self::relocate_entries`] moves them out of the old files.
    pub fn compute_relocation_quota(&self, max_bytes: u64) -> u64 {
        let state = self.shared.state.lock();
        self.compute_retention_budget(&state, max_bytes) / 4 / state.groups.len().max(1) as u64
    }

    fn compute_retention_budget(&self, state: &State, max_bytes: u64) -> u64 {
        max_bytes
            .min(state.retention_budget_bytes.unwrap_or(u64::MAX))
            .max(self.shared.options.target_total_bytes)
    }

    /// Whether a file holds no retained entry, but has not been released yet.
    pub fn has_unused_files(&self) -> bool {
        let state = self.shared.state.lock();
        state
            .files
            .range(..state.find_first_used_file())
            .next()
            .is_some()
    }

    /// Returns the size of all log files, including preallocated space.
    pub fn get_total_bytes(&self) -> u64 {
        self.shared
            .state
            .lock()
            .files
            .values()
            .map(|file| file.length)
            .sum()
    }

    /// Returns the total size of the group's entries after `index`.
    pub fn get_retained_bytes(&self, replica_id: ReplicaId, index: u64) -> u64 {
        self.shared
            .state
            .lock()
            .groups
            .get(&replica_id)
            .map_or(0, |group| group.sum_bytes_after(index))
    }

    /// Returns the groups that should purge, each with the index through which it pins old files.
    /// Cheap enough to poll on a timer.
    ///
    /// Files are old beyond [`WalOptions::target_total_bytes`], and all are if space is low. A group
    /// that has no entry within a quarter of that size is reported too, since it is idle and alone
    /// would keep the log at its full size.
    pub fn get_pinning_groups(&self) -> BTreeMap<ReplicaId, u64> {
        let state = self.shared.state.lock();
        let budget_bytes = if state.is_space_low() {
            0
        } else {
            self.shared.options.target_total_bytes
        };
        let first_kept_file = state.find_first_file_within(budget_bytes);
        let first_recent_file = state.find_first_file_within(budget_bytes / 4);
        let find_pinning_index = |group: &Group| {
            let idle_index = group
                .find_last_index_before(first_recent_file)
                .filter(|index| *index == group.get_last_index());
            idle_index.or_else(|| group.find_last_index_before(first_kept_file))
        };
        state
            .groups
            .iter()
            .filter_map(|(id, group)| Some((*id, find_pinning_index(group)?)))
            .collect()
    }

    fn discard_entries(
        &self,
        replica_id: ReplicaId,
        build_mutation: impl FnOnce(&Group) -> Mutation,
    ) -> WalSequence {
        let sequence = self.shared.submit_record(|state| {
            Record::from_mutation(build_mutation(state.get_or_create_group(replica_id)))
        });
        self.shared.maintenance_wakeup.notify_one();
        sequence
    }
}
