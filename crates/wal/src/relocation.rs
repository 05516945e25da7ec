//! Copies the entries of groups that cannot purge to the end of the log. Files are released only in
//! order, so one such entry would otherwise keep everything that all groups write after it.

use std::{collections::BTreeSet, ops::Range};

use liveshard_model::ReplicaId;

use crate::{
    Wal, WalError, find_first_index,
    format::{Mutation, Record},
    group::{DataLocation, Group},
    reader::ReadPlan,
};

/// Bounds the delay of other groups' commits. A chunk ends with the entry that reaches this size.
const CHUNK_BYTES: u64 = 1 << 20;

struct Chunk {
    replica_id: ReplicaId,
    indexes: Range<u64>,
    /// Changes if any entry of the chunk is replaced.
    last_location: DataLocation,
    byte_count: u64,
    plan: ReadPlan,
}

impl Wal {
    /// Copies the entries of `replica_ids` out of the old files that no other group uses. Does
    /// nothing unless the log is too large, and the copy frees twice the bytes that it writes.
    pub async fn relocate_entries(
        &self,
        replica_ids: &BTreeSet<ReplicaId>,
    ) -> Result<(), WalError> {
        if let Some(first_kept_file) = self.find_relocation_boundary(replica_ids) {
            while let Some(chunk) = self.plan_chunk(replica_ids, first_kept_file)
                && self.copy_chunk(chunk).await?
            {}
        }
        Ok(())
    }

    /// Returns the number of the first file whose entries stay.
    fn find_relocation_boundary(&self, replica_ids: &BTreeSet<ReplicaId>) -> Option<u64> {
        let (state, options) = (self.shared.state.lock(), &self.shared.options);
        // With no budget at all, each copy would cause the next.
        let (budget_bytes, kept_bytes) = match state.is_space_low() {
            true => (options.max_file_bytes, options.max_file_bytes),
            false => (options.target_total_bytes, options.target_total_bytes / 4),
        };
        let first_used_file = state.find_first_used_file();
        if replica_ids.is_empty() || first_used_file >= state.find_first_file_within(budget_bytes) {
            return None;
        }
        let (relocated_groups, other_groups): (Vec<_>, Vec<_>) = state
            .groups
            .iter()
            .partition(|(id, _)| replica_ids.contains(id));
        let first_kept_file = (other_groups.iter())
            .filter_map(|(_, group)| group.get_first_file_number())
            .fold(state.find_first_file_within(kept_bytes), u64::min);
        let copied_bytes: u64 = (relocated_groups.iter())
            .flat_map(|(_, group)| {
                group
                    .iter_runs_before(first_kept_file)
                    .map(|run| sum_bytes(group, run))
            })
            .sum();
        let freed_files = state.files.range(first_used_file..first_kept_file);
        let freed_bytes: u64 = freed_files.map(|(_, file)| file.length).sum();
        (2 * copied_bytes <= freed_bytes).then_some(first_kept_file)
    }

    /// Starts in the oldest file, so that the space of each copy is freed before the last is made.
    fn plan_chunk(&self, replica_ids: &BTreeSet<ReplicaId>, first_kept_file: u64) -> Option<Chunk> {
        let state = self.shared.state.lock();
        let (replica_id, group, run) = (replica_ids.iter())
            .filter_map(|id| state.groups.get_key_value(id))
            .flat_map(|(&id, group)| {
                group
                    .iter_runs_before(first_kept_file)
                    .map(move |run| (id, group, run))
            })
            .min_by_key(|(_, group, run)| group.get_location(run.start).file_number)?;
        let indexes = run.start..find_first_index(run.clone(), |end| {
            sum_bytes(group, run.start..end) >= CHUNK_BYTES
        });
        Some(Chunk {
            replica_id,
            last_location: group.get_stored_entry(indexes.end - 1)?.location,
            byte_count: sum_bytes(group, indexes.clone()),
            plan: ReadPlan::new(&state, replica_id, indexes.clone(), usize::MAX).ok()?,
            indexes,
        })
    }

    /// Returns false if the disk has no space for the copy, or the entries have changed.
    async fn copy_chunk(&self, chunk: Chunk) -> Result<bool, WalError> {
        let (shared, Range { start, end }) = (&self.shared, chunk.indexes);
        // A commit that does not fit would also suspend the one that releases the files.
        let free_bytes = shared.runtime.get_disk().get_space().await?.free_bytes;
        if self.is_overloaded()
            || free_bytes < chunk.byte_count + shared.options.get_min_free_bytes()
        {
            return Ok(false);
        }
        let entries = chunk.plan.read_entries(&shared.state).await?;
        let sequence = {
            let state = shared.state.lock();
            let is_unchanged = state.groups.get(&chunk.replica_id).is_some_and(|group| {
                group.base_index < start
                    && group
                        .get_stored_entry(end - 1)
                        .is_some_and(|entry| entry.location == chunk.last_location)
            });
            if !is_unchanged {
                return Ok(false);
            }
            let mutation = Mutation::Relocate(chunk.replica_id);
            shared.enqueue_record(state, Record::from_entries(mutation, entries))
        };
        shared.wait_until_durable(sequence).await;
        shared.maintenance_wakeup.notify_one();
        Ok(true)
    }
}

fn sum_bytes(group: &Group, indexes: Range<u64>) -> u64 {
    group.sum_bytes_after(indexes.start - 1) - group.sum_bytes_after(indexes.end - 1)
}
