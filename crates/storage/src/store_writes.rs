//! Applies a write in steps of bounded memory and duration. Readers see none of the steps until
//! the last has ended. See `journal/bounded-writes.md`.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::future::try_join_all;
use liveshard_model::{Payload, PointChange, Result, limits};
use liveshard_rows::Row;
use liveshard_runtime::{Backoff, MAX_INLINE_COST_NS};

use crate::{
    ReplicaStore, ShardWrite, VectorWrite, View, WriteOutcome,
    field_updates::{apply_field_updates, estimate_indexing_cost_ns},
    memtable_budget::MemoryPressure,
    transaction::{Failure, Mutation, StagedMutation, Transaction},
};

/// A transaction whose result exceeds this many steps is evaluated twice: first only to find a
/// failure, and then to apply it.
const MAX_RETAINED_STEP_COUNT: usize = 8;
const SORT_COST_NS_PER_POINT: usize = 200;

/// A position in one pass over a transaction.
struct Cursor {
    transaction: Arc<Transaction>,
    item_index: usize,
    /// The stored row and payload of the next points, which have been read ahead.
    inputs: VecDeque<Option<(Row, Payload)>>,
    /// The estimated time to stage the points that were last read.
    cost_ns: usize,
    first_failure: Option<Failure>,
}

impl Cursor {
    fn new(transaction: Arc<Transaction>) -> Self {
        Self {
            transaction,
            item_index: 0,
            inputs: VecDeque::new(),
            cost_ns: 0,
            first_failure: None,
        }
    }

    fn is_at_end(&self) -> bool {
        self.item_index == self.transaction.get_item_count()
    }

    /// Consumes `inputs` until their mutations reach `max_bytes`.
    fn stage_inputs(&mut self, view: &View, max_bytes: usize) -> Vec<StagedMutation> {
        let (mut step, mut byte_count) = (Vec::new(), 0);
        let mut points = self.transaction.iterate_points(self.item_index);
        while byte_count < max_bytes
            && let Some((stored, items)) = self.inputs.pop_front().zip(points.next())
        {
            self.item_index += items.len();
            match self.transaction.stage_point(view, items, stored) {
                Ok(None) => {}
                Ok(Some(staged)) => {
                    byte_count += staged.mutation.count_bytes() + staged.missing_bytes;
                    step.push(staged);
                }
                Err(failure) => {
                    let failures = self.first_failure.take().into_iter().chain([failure]);
                    self.first_failure = failures.min_by_key(|(item, _)| item.position);
                }
            }
        }
        step
    }
}

impl ReplicaStore {
    /// Applies the committed entry at `log_index`. Calls must not overlap. The call waits while
    /// flushes lag, as they do on a full disk, and while a record that it needs awaits repair.
    ///
    /// It fails only if the store is closed. After a cancellation, the caller must close it. No
    /// view and no checkpoint then has any part of the write.
    pub async fn apply_write(&self, log_index: u64, write: ShardWrite) -> Result<WriteOutcome> {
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
        self.replica.state.lock().has_partial_write = false;
        Ok(outcome)
    }

    async fn apply_mutations(
        &self,
        mutations: impl Iterator<Item = Mutation>,
        log_index: u64,
    ) -> Result<()> {
        let (mut step, mut byte_count) = (Vec::new(), 0);
        for mutation in mutations {
            if self.is_step_full(step.len(), byte_count) {
                self.apply_step(std::mem::take(&mut step), log_index)
                    .await?;
                tokio::task::yield_now().await;
                byte_count = 0;
            }
            byte_count += mutation.count_bytes();
            step.push(mutation);
        }
        self.apply_step(step, log_index).await
    }

    fn is_step_full(&self, point_count: usize, byte_count: usize) -> bool {
        let options = self.replica.get_options();
        point_count >= options.batch_rows || byte_count >= options.write_step_bytes
    }

    /// Applies a write that depends on stored points.
    async fn apply_transaction(&self, log_index: u64, write: ShardWrite) -> Result<WriteOutcome> {
        let (runtime, view) = (self.replica.get_runtime(), self.get_applied_view());
        let cost_ns = write.count_points() * SORT_COST_NS_PER_POINT;
        let job = move || Arc::new(Transaction::new(&view, log_index, write));
        let transaction = runtime.run_apply_job(cost_ns, job).await;

        let mut cursor = Cursor::new(transaction.clone());
        let (mut steps, mut retained_item_count, mut rewritten_bytes) = (Vec::new(), 0, 0);
        while !cursor.is_at_end() {
            let step = self.stage_step(&mut cursor).await?;
            rewritten_bytes += step
                .iter()
                .map(|staged| staged.missing_bytes)
                .sum::<usize>();
            if steps.len() < MAX_RETAINED_STEP_COUNT {
                steps.push(step);
                retained_item_count = cursor.item_index;
            }
        }
        if let Some((_, outcome)) = cursor.first_failure {
            return Ok(outcome);
        }
        if let Err(error) = limits::REWRITTEN_VECTOR_BYTE_COUNT.check_value(rewritten_bytes) {
            return Ok(WriteOutcome::Rejected(error));
        }

        for step in steps {
            self.apply_staged_step(step, log_index).await?;
        }
        cursor.item_index = retained_item_count;
        while !cursor.is_at_end() {
            let step = self.stage_step(&mut cursor).await?;
            self.apply_staged_step(step, log_index).await?;
        }
        Ok(match transaction.skipped_ids.is_empty() {
            true => WriteOutcome::Applied,
            false => WriteOutcome::Skipped(transaction.skipped_ids.clone()),
        })
    }

    /// Earlier steps change only other points, so it is irrelevant whether they have been applied.
    async fn stage_step(&self, cursor: &mut Cursor) -> Result<Vec<StagedMutation>> {
        let view = self.get_applied_view();
        self.write_progress.fetch_add(1, Relaxed);
        if cursor.inputs.is_empty() {
            self.read_inputs(&view, cursor).await?;
        }
        let mut owned_cursor = std::mem::replace(cursor, Cursor::new(cursor.transaction.clone()));
        let (cost_ns, max_bytes) = (
            owned_cursor.cost_ns,
            self.replica.get_options().write_step_bytes,
        );
        let job = move || (owned_cursor.stage_inputs(&view, max_bytes), owned_cursor);
        let step;
        (step, *cursor) = self.replica.get_runtime().run_apply_job(cost_ns, job).await;
        Ok(step)
    }

    async fn read_inputs(&self, view: &View, cursor: &mut Cursor) -> Result<()> {
        let (mut rows, mut byte_count, mut cost_ns) = (Vec::new(), 0, 0usize);
        for items in cursor.transaction.iterate_points(cursor.item_index) {
            if self.is_step_full(rows.len(), byte_count) {
                break;
            }
            let row = cursor.transaction.find_input_row(view, items);
            let payload_bytes = row.map_or(0, |row| view.get_payload_len(row));
            byte_count += payload_bytes;
            cost_ns =
                cost_ns.saturating_add(cursor.transaction.estimate_cost_ns(items, payload_bytes));
            rows.push(row);
        }
        let stored_rows: Vec<_> = rows.iter().flatten().copied().collect();
        let payloads = self.retry_read(|| view.read_payloads(&stored_rows)).await?;
        let mut payloads = payloads.into_iter();
        let inputs = rows.into_iter().map(|row| Some((row?, payloads.next()?)));
        (cursor.inputs, cursor.cost_ns) = (inputs.collect(), cost_ns);
        Ok(())
    }

    async fn apply_staged_step(&self, mut step: Vec<StagedMutation>, log_index: u64) -> Result<()> {
        let mut copies = Vec::new();
        for staged in &mut step {
            if !staged.missing_vectors.is_empty() {
                copies.push(self.copy_vectors(staged));
            }
        }
        try_join_all(copies).await?;
        let mutations = step.into_iter().map(|staged| staged.mutation);
        self.apply_step(mutations.collect(), log_index).await
    }

    /// The copies have no encoding, so background work indexes them again.
    async fn copy_vectors(&self, staged: &mut StagedMutation) -> Result<()> {
        let view = self.get_applied_view();
        let Mutation::Upsert(point) = &mut staged.mutation else {
            unreachable!("only an upsert lacks vectors");
        };
        for &(column_index, row) in &staged.missing_vectors {
            let (column, rows) = (&view.columns[column_index], [row]);
            let vectors = self.retry_read(|| column.read_vectors(&rows)).await?;
            let write = VectorWrite {
                vector: vectors[0][..].into(),
                encoding: None,
            };
            point.vectors.insert(column.get_name().into(), write);
        }
        Ok(())
    }

    async fn apply_step(&self, mutations: Vec<Mutation>, log_index: u64) -> Result<()> {
        // A deletion needs no memory, and must proceed on a full disk.
        if !(mutations.iter()).all(|mutation| matches!(mutation, Mutation::Delete(_))) {
            self.wait_for_memory().await?;
        }
        let runtime = self.replica.get_runtime();
        runtime.pass_failpoint("storage.apply_step").await;
        let _permit = self.replica.field_index_permit.acquire().await;
        self.write_progress.fetch_add(1, Relaxed);
        let (updates, cost_ns) = {
            let mut state = self.replica.state.lock();
            state.has_partial_write = true;
            let updates = state.apply_mutations(mutations, log_index);
            let cost_ns = estimate_indexing_cost_ns(&state.view.field_indexes, &updates);
            if cost_ns <= MAX_INLINE_COST_NS {
                apply_field_updates(&mut state.get_view_mut().field_indexes, updates);
                return Ok(());
            }
            (updates, cost_ns)
        };
        let mut indexes = self.get_applied_view().field_indexes.clone();
        let progress = self.get_write_progress_counter();
        let job = move || {
            let updates = updates
                .into_iter()
                .inspect(|_| _ = progress.fetch_add(1, Relaxed));
            apply_field_updates(&mut indexes, updates);
            indexes
        };
        let mut indexes = runtime.run_apply_job(cost_ns, job).await;
        // Meanwhile, indexes can have been dropped. The permit excludes all other changes.
        for (path, index) in &mut self.replica.state.lock().get_view_mut().field_indexes {
            let updated = indexes.iter_mut().find(|(other, _)| other == path);
            std::mem::swap(index, &mut updated.expect("no index has been added").1);
        }
        runtime.get_reclaimer().enqueue_drop(indexes);
        Ok(())
    }

    fn get_applied_view(&self) -> Arc<View> {
        self.replica.state.lock().view.clone()
    }

    async fn wait_for_memory(&self) -> Result<()> {
        loop {
            let mut flush_events = {
                let mut state = self.replica.state.lock();
                let pressure = state.memtable_usage.get_pressure();
                if pressure != MemoryPressure::None
                    && state
                        .view
                        .iterate_logs()
                        .all(|log| log.sealed_buffers.is_empty())
                {
                    state.seal_buffers();
                    self.replica.urgent_work_signal.notify_one();
                }
                if pressure != MemoryPressure::Stall {
                    return Ok(());
                }
                self.replica.flush_events.subscribe()
            };
            self.replica.urgent_work_signal.notify_one();
            if self
                .cancellation
                .run_until_cancelled(flush_events.changed())
                .await
                .is_none()
            {
                return Err(self.create_closed_error());
            }
        }
    }

    async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut backoff = Backoff::for_background();
        loop {
            // A failure makes the file a suspect, which the store's owner reports and repairs.
            if let Ok(records) = read().await {
                return Ok(records);
            }
            let delay = backoff.wait_for_retry();
            (self.cancellation.run_until_cancelled(delay).await)
                .ok_or_else(|| self.create_closed_error())?;
        }
    }
}
