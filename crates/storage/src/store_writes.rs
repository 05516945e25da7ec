//! Applies a write in steps of bounded memory and duration. Readers see none of the steps until
//! the last has ended. See `journal/decisions/bounded-writes.md`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use liveshard_model::{Payload, PointChange, Result, estimate_json_tree_bytes};
use liveshard_payload_index::UpdateMode;
use liveshard_runtime::{MAX_INLINE_COST_NS, WorkingReservation};

use crate::{
    ReplicaStore, ShardWrite, View, WriteOutcome,
    field_updates::{
        PARSED_SIZE_FACTOR, POSTING_COST_NS, apply_field_updates_with, drop_indexes,
        estimate_indexing_cost_ns, select_leaf_update,
    },
    memtable_budget::{MemoryPressure, WriteAdmission},
    state::State,
    transaction::Mutation,
};

/// The working memory of a full step of ordinary points.
const MAX_SMALL_STEP_BYTES: usize = 4 << 20;
/// A step with a higher estimated cost holds no memory that ordinary steps wait for.
const MAX_SMALL_STEP_COST_NS: usize = 1_000_000_000;
/// After this much estimated work, a step queues behind the jobs of other replicas.
pub(crate) const JOB_COST_NS: usize = 10_000_000;
/// An entry whose index updates cost more leaves the removal of postings to a background job.
const MAX_EAGER_INDEXING_COST_NS: usize = 100_000_000;
/// A smaller payload counts with `PARSED_SIZE_FACTOR`.
pub(crate) const MIN_MEASURED_PAYLOAD_BYTES: usize = 16 << 10;

pub(crate) fn estimate_parsing_bytes(payload: &Payload) -> usize {
    let text = payload.as_bytes();
    match text.len() < MIN_MEASURED_PAYLOAD_BYTES {
        true => PARSED_SIZE_FACTOR * text.len(),
        false => (text.len() + estimate_json_tree_bytes(text)).min(PARSED_SIZE_FACTOR * text.len()),
    }
}

/// What determines the memory of one step.
#[derive(Clone, Copy, Default)]
pub(crate) struct StepSize {
    pub record_bytes: usize,
    /// The maximum of `estimate_parsing_bytes`. A filter or an index parses one payload at a time.
    pub parsing_bytes: usize,
    pub has_filter: bool,
    /// The estimated duration of staging.
    pub cost_ns: usize,
}

impl StepSize {
    pub fn add_mutation(&mut self, mutation: &Mutation) {
        let payload = match mutation {
            Mutation::Delete(_) => return,
            Mutation::Upsert(point) => &point.payload,
            Mutation::ReplacePayload { payload, .. } => payload,
        };
        self.record_bytes += mutation.count_bytes();
        self.parsing_bytes = self.parsing_bytes.max(estimate_parsing_bytes(payload));
    }
}

impl ReplicaStore {
    /// Applies the committed entry at `log_index`. Calls must not overlap. The call waits while
    /// flushes lag, as they do on a full disk, and while a record that it needs awaits repair.
    ///
    /// It fails only if the store is closed. After a cancellation, the caller must close it. No
    /// view and no checkpoint then has any part of the write.
    pub async fn apply_write(&self, log_index: u64, write: ShardWrite) -> Result<WriteOutcome> {
        if let Err(error) = self.get_applied_view().check_vectors(&write) {
            return Ok(WriteOutcome::Rejected(error));
        }
        let mut outcome = WriteOutcome::Applied;
        match write {
            ShardWrite::Upsert(points) => {
                let mutations = points.into_iter().map(Mutation::Upsert);
                self.apply_mutations(mutations, log_index).await?;
            }
            ShardWrite::Change {
                ids,
                filter: None,
                change: PointChange::Delete,
            } => {
                let mutations = ids.into_iter().map(Mutation::Delete);
                self.apply_mutations(mutations, log_index).await?;
            }
            write => outcome = self.apply_transaction(log_index, write).await?,
        }
        let mut state = self.replica.state.lock();
        (state.has_partial_write, state.entry_indexing_cost_ns) = (false, 0);
        Ok(outcome)
    }

    async fn apply_mutations(
        &self,
        mutations: impl Iterator<Item = Mutation>,
        log_index: u64,
    ) -> Result<()> {
        let mut mutations = mutations.peekable();
        loop {
            let (mut step, mut size) = (Vec::new(), StepSize::default());
            while let Some(mutation) = mutations.next_if(|_| !self.is_step_full(step.len(), size)) {
                size.add_mutation(&mutation);
                step.push(mutation);
            }
            let reservation = self.reserve_step(size, size.record_bytes > 0).await?;
            self.apply_step(step, reservation, log_index).await;
            if mutations.peek().is_none() {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    pub(crate) fn is_step_full(&self, point_count: usize, size: StepSize) -> bool {
        let options = self.replica.get_options();
        point_count >= options.batch_rows || size.record_bytes >= options.write_step_bytes
    }

    pub(crate) fn is_step_parsed(&self, size: StepSize) -> bool {
        size.has_filter || !self.replica.state.lock().view.field_indexes.is_empty()
    }

    /// Waits for the working memory of a step, and for the memtable budget if it `adds_records`.
    /// A deletion adds none, and must proceed on a full disk.
    pub(crate) async fn reserve_step(
        &self,
        size: StepSize,
        adds_records: bool,
    ) -> Result<WorkingReservation<'_>> {
        // The memtable copies each record.
        let byte_count =
            2 * size.record_bytes + usize::from(self.is_step_parsed(size)) * size.parsing_bytes;
        let context = &self.replica.context;
        let is_slow = size.cost_ns > MAX_SMALL_STEP_COST_NS;
        let memory = match byte_count <= MAX_SMALL_STEP_BYTES {
            true if is_slow => &context.slow_write_memory,
            true => &context.small_write_memory,
            // Two steps that exceed `write_memory` must not run at once.
            false if is_slow && !context.write_memory.is_exceeded_by(byte_count as u64) => {
                &context.slow_write_memory
            }
            false => &context.write_memory,
        };
        let added_bytes = adds_records.then_some(size.record_bytes as u64);
        loop {
            if adds_records {
                self.wait_for_memory().await?;
            }
            let request = memory.reserve_with_progress(byte_count as u64, &self.write_progress);
            let reservation = self.run_until_closed(request).await?;
            // Other replicas may have filled the memtables while this one waited.
            let can_add = |bytes| {
                self.replica
                    .state
                    .lock()
                    .memtable_usage
                    .can_add_bytes(bytes)
            };
            if added_bytes.is_none_or(can_add) {
                return Ok(reservation);
            }
            drop(reservation);
            let budget = &self.replica.context.memtable_budget;
            self.run_until_closed(budget.wait_for_capacity()).await?;
            self.write_progress.fetch_add(1, Relaxed);
        }
    }

    pub(crate) async fn apply_step(
        &self,
        mutations: Vec<Mutation>,
        _reservation: WorkingReservation<'_>,
        log_index: u64,
    ) {
        let (runtime, budget) = (
            self.replica.get_runtime(),
            &self.replica.context.term_budget,
        );
        runtime.pass_failpoint("storage.apply_step").await;
        let _permit = self.replica.field_index_permit.acquire().await;
        self.write_progress.fetch_add(1, Relaxed);
        let (mut updates, mode) = {
            let mut state = self.replica.state.lock();
            state.has_partial_write = true;
            let updates = state.apply_mutations(mutations, log_index);
            if state.memtable_usage.must_flush_after_step() {
                state.seal_buffers();
                self.replica.urgent_work_signal.notify_one();
            }
            let cost_ns = estimate_indexing_cost_ns(&state.view.field_indexes, &updates);
            state.entry_indexing_cost_ns += cost_ns;
            let (account, entry_cost_ns) =
                (runtime.get_memory_account(), state.entry_indexing_cost_ns);
            let posting_count = entry_cost_ns / POSTING_COST_NS;
            let mode = UpdateMode {
                defers_removals: entry_cost_ns > MAX_EAGER_INDEXING_COST_NS,
                leaf_update: select_leaf_update(account, &state.view.field_indexes, posting_count),
            };
            if cost_ns <= MAX_INLINE_COST_NS {
                let indexes = &mut state.get_view_mut().field_indexes;
                apply_field_updates_with(indexes, updates, budget, mode);
                return;
            }
            (updates.into_iter(), mode)
        };
        let mut indexes = self.get_applied_view().field_indexes.clone();
        while updates.len() > 0 {
            let (mut job_updates, mut cost_ns) = (Vec::new(), 0);
            while cost_ns < JOB_COST_NS
                && let Some(update) = updates.next()
            {
                cost_ns += estimate_indexing_cost_ns(&indexes, std::slice::from_ref(&update));
                job_updates.push(update);
            }
            let budget = budget.clone();
            let job = move || {
                apply_field_updates_with(&mut indexes, job_updates, &budget, mode);
                indexes
            };
            indexes = runtime.run_apply_job(cost_ns, job).await;
            self.write_progress.fetch_add(1, Relaxed);
        }
        let previous_indexes = self.replica.state.lock().replace_field_indexes(indexes);
        drop_indexes(runtime, previous_indexes, mode.leaf_update).await;
    }

    pub(crate) fn get_applied_view(&self) -> Arc<View> {
        self.replica.state.lock().view.clone()
    }

    /// Returns `None` while a write of `byte_count` bytes might wait for a flush after its commit,
    /// which would block the shard's reads. A flush is then running. Also does during a view shortage.
    pub fn try_admit_write(&self, byte_count: u64) -> Option<WriteAdmission> {
        if self.get_runtime().get_memory_account().has_view_shortage() {
            return None;
        }
        let mut state = self.replica.state.lock();
        let admission = state.memtable_usage.try_admit_write(byte_count);
        if admission.is_none() && state.memtable_usage.is_above_share() {
            self.start_flush(&mut state);
        }
        admission
    }

    /// Whether this replica would admit no write.
    pub fn has_flush_backlog(&self) -> bool {
        self.try_admit_write(0).is_none()
    }

    /// Does nothing while a flush is pending.
    fn start_flush(&self, state: &mut State) {
        if state
            .view
            .iterate_logs()
            .all(|log| log.sealed_buffers.is_empty())
        {
            state.seal_buffers();
            self.replica.urgent_work_signal.notify_one();
        }
    }

    async fn wait_for_memory(&self) -> Result<()> {
        loop {
            let mut flush_events = {
                let mut state = self.replica.state.lock();
                let pressure = state.memtable_usage.get_pressure();
                if pressure != MemoryPressure::None {
                    self.start_flush(&mut state);
                }
                if pressure != MemoryPressure::Stall {
                    return Ok(());
                }
                self.replica.flush_events.subscribe()
            };
            self.replica.urgent_work_signal.notify_one();
            let _ = self.run_until_closed(flush_events.changed()).await?;
        }
    }

    /// A future that is ready succeeds also in a closed store.
    pub(crate) async fn run_until_closed<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = self.cancellation.cancelled() => Err(self.create_closed_error()),
        }
    }
}
