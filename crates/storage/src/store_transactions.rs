//! Evaluates a write that depends on stored points, in steps whose memory is reserved beforehand.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::future::try_join_all;
use liveshard_model::{Payload, Result, limits};
use liveshard_rows::Row;
use liveshard_runtime::{Backoff, Pool, WorkingReservation};

use crate::{
    ReplicaStore, ShardWrite, VectorColumn, VectorWrite, View, WriteOutcome,
    field_updates::PARSED_SIZE_FACTOR,
    store_writes::{JOB_COST_NS, MIN_MEASURED_PAYLOAD_BYTES, StepSize, estimate_parsing_bytes},
    transaction::{Failure, Mutation, PointProgress, StagedMutation, Transaction},
};

/// The part of a transaction's result beyond the size of this many steps is evaluated twice: first
/// only to find a failure, and then to apply it.
const MAX_RETAINED_STEP_COUNT: usize = 8;
const SORT_COST_NS_PER_POINT: usize = 200;
/// One operation on one payload is indivisible. With a higher estimate, it runs on `Pool::SlowApply`.
const MAX_APPLY_JOB_COST_NS: usize = 10 * JOB_COST_NS;
/// A step is first planned with this instead of `PARSED_SIZE_FACTOR`. It suffices for text.
const ASSUMED_PARSED_SIZE_FACTOR: usize = 4;

/// The points of one step.
pub(crate) struct StepPlan {
    transaction: Arc<Transaction>,
    pub item_indexes: Range<usize>,
    /// The stored row on which each point depends.
    pub rows: Vec<Option<Row>>,
    /// An upper bound, except for `parsing_bytes`.
    pub size: StepSize,
    pub writes_vectors: bool,
}

#[derive(Default)]
pub(crate) struct Step {
    pub mutations: Vec<StagedMutation>,
    size: StepSize,
    failures: Vec<Failure>,
}

/// The evaluation of a step, which can be divided into jobs between any two operations.
struct Staging {
    transaction: Arc<Transaction>,
    view: Arc<View>,
    /// The item indexes and the state of each unfinished point.
    points: VecDeque<(Range<usize>, PointProgress)>,
    step: Step,
}

impl Staging {
    /// `payloads` are those of the stored rows of `plan`.
    fn new(plan: &StepPlan, view: Arc<View>, payloads: Vec<Payload>) -> Self {
        let (mut payloads, mut end_index) = (payloads.into_iter(), plan.item_indexes.start);
        let points = plan
            .rows
            .iter()
            .zip(plan.transaction.iterate_points(end_index));
        let points = points.map(|(row, items)| {
            let stored = row.and_then(|row| Some((row, payloads.next()?)));
            end_index += items.len();
            (
                end_index - items.len()..end_index,
                PointProgress::new(stored),
            )
        });
        Self {
            transaction: plan.transaction.clone(),
            view,
            points: points.collect(),
            step: Step::default(),
        }
    }

    fn estimate_next_cost_ns(&self) -> Option<usize> {
        let (indexes, progress) = self.points.front()?;
        let items = self.transaction.get_items(indexes.clone());
        Some(self.transaction.plan_operation(items, progress).1)
    }

    /// Evaluates the next operations whose costs sum to at most `budget_ns`.
    fn stage_operations(mut self, mut budget_ns: usize) -> Self {
        while let Some((indexes, mut progress)) = self.points.pop_front() {
            let all_items = self.transaction.get_items(indexes.clone());
            let (items, cost_ns) = self.transaction.plan_operation(all_items, &progress);
            if cost_ns > budget_ns {
                self.points.push_front((indexes, progress));
                break;
            }
            budget_ns -= cost_ns;
            if let Err(failure) = self
                .transaction
                .advance_point(&self.view, items, &mut progress)
            {
                self.step.failures.push(failure);
            } else if progress.item_count < indexes.len() {
                self.points.push_front((indexes, progress));
            } else if let Some(staged) = progress.into_mutation(&self.view, items[0].id) {
                self.step.size.add_mutation(&staged.mutation);
                self.step.size.record_bytes += staged.missing_bytes;
                self.step.mutations.push(staged);
            }
        }
        self
    }
}

impl ReplicaStore {
    pub(crate) async fn apply_transaction(
        &self,
        log_index: u64,
        write: ShardWrite,
    ) -> Result<WriteOutcome> {
        let (context, view) = (&self.replica.context, self.get_applied_view());
        let adds_records = !write.is_deletion();
        let transaction = self.create_transaction(view, log_index, write).await;

        let max_retained_bytes = MAX_RETAINED_STEP_COUNT * context.options.write_step_bytes;
        let (mut retained_steps, mut retained_item_count, mut retained_bytes) = (Vec::new(), 0, 0);
        let (mut item_index, mut rewritten_bytes, mut first_failure) = (0, 0, None);
        while let Some(plan) = self.plan_step(&self.get_applied_view(), &transaction, item_index) {
            let (mut step, _) = self.stage_step(&plan, false).await?;
            let failures = first_failure.into_iter().chain(step.failures.drain(..));
            first_failure = failures.min_by_key(|(item, _)| item.position);
            let missing_sizes = step.mutations.iter().map(|staged| staged.missing_bytes);
            rewritten_bytes += missing_sizes.sum::<usize>();
            let step_bytes = step.size.record_bytes + size_of_val(&step.mutations[..]);
            retained_bytes += step_bytes;
            if retained_item_count == item_index
                && retained_bytes <= max_retained_bytes
                && let Some(reservation) = context
                    .retained_step_memory
                    .try_reserve_bytes(step_bytes as u64)
            {
                retained_steps.push((step, reservation));
                retained_item_count = plan.item_indexes.end;
            }
            item_index = plan.item_indexes.end;
        }
        if let Some((_, outcome)) = first_failure {
            return Ok(outcome);
        }
        if let Err(error) = limits::REWRITTEN_VECTOR_BYTE_COUNT.check_value(rewritten_bytes) {
            return Ok(WriteOutcome::Rejected(error));
        }

        for (step, _retention) in retained_steps {
            let reservation = self
                .reserve_step(step.size, step.size.record_bytes > 0)
                .await?;
            self.apply_staged_step(step, reservation, log_index).await?;
        }
        item_index = retained_item_count;
        while let Some(plan) = self.plan_step(&self.get_applied_view(), &transaction, item_index) {
            let (step, reservation) = self.stage_step(&plan, adds_records).await?;
            self.apply_staged_step(step, reservation, log_index).await?;
            item_index = plan.item_indexes.end;
        }
        Ok(match transaction.skipped_ids.is_empty() {
            true => WriteOutcome::Applied,
            false => WriteOutcome::Skipped(transaction.skipped_ids.clone()),
        })
    }

    pub(crate) async fn create_transaction(
        &self,
        view: Arc<View>,
        log_index: u64,
        write: ShardWrite,
    ) -> Arc<Transaction> {
        let cost_ns = write.count_points() * SORT_COST_NS_PER_POINT;
        let job = move || Arc::new(Transaction::new(&view, log_index, write));
        self.get_runtime().run_apply_job(cost_ns, job).await
    }

    /// Returns `None` at the end of the transaction.
    pub(crate) fn plan_step(
        &self,
        view: &View,
        transaction: &Arc<Transaction>,
        item_index: usize,
    ) -> Option<Arc<StepPlan>> {
        if item_index == transaction.get_item_count() {
            return None;
        }
        let mut plan = StepPlan {
            transaction: transaction.clone(),
            item_indexes: item_index..item_index,
            rows: Vec::new(),
            size: StepSize {
                has_filter: transaction.has_filter,
                ..StepSize::default()
            },
            writes_vectors: false,
        };
        for items in transaction.iterate_points(item_index) {
            if self.is_step_full(plan.rows.len(), plan.size) {
                break;
            }
            let row = transaction.find_input_row(view, items);
            let stored_bytes = row.map_or(0, |row| view.get_payload_len(row));
            let estimate = transaction.estimate_point(items, stored_bytes);
            plan.size.record_bytes += stored_bytes + estimate.max_payload_bytes;
            if estimate.writes_vectors {
                plan.writes_vectors = true;
                plan.size.record_bytes +=
                    view.estimate_vector_bytes(row) + estimate.written_variable_bytes;
            }
            // The payload between two operations is not measured before a filter parses it.
            let unmeasured_bytes = match transaction.has_filter && items.len() > 1 {
                true => estimate.max_payload_bytes,
                false => estimate.max_payload_bytes.min(MIN_MEASURED_PAYLOAD_BYTES),
            };
            plan.size.parsing_bytes = (plan.size.parsing_bytes)
                .max(PARSED_SIZE_FACTOR * unmeasured_bytes)
                .max(ASSUMED_PARSED_SIZE_FACTOR * estimate.max_payload_bytes);
            plan.size.cost_ns = plan.size.cost_ns.saturating_add(estimate.cost_ns);
            plan.item_indexes.end += items.len();
            plan.rows.push(row);
        }
        Some(Arc::new(plan))
    }

    /// Earlier steps change only other points, so it is irrelevant whether they have been applied.
    async fn stage_step(
        &self,
        plan: &Arc<StepPlan>,
        adds_records: bool,
    ) -> Result<(Step, WorkingReservation<'_>)> {
        let stored_rows: Vec<_> = plan.rows.iter().flatten().copied().collect();
        let mut backoff = Backoff::for_background();
        self.write_progress.fetch_add(1, Relaxed);
        let mut size = plan.size;
        loop {
            let reservation = self.reserve_step(size, adds_records).await?;
            let view = self.get_applied_view();
            let Ok(payloads) = view.read_payloads(&stored_rows).await else {
                drop((reservation, view));
                self.wait_for_repair(&mut backoff).await?;
                continue;
            };
            let filtered_payloads = payloads.iter().filter(|_| size.has_filter);
            let mut parsing_bytes = filtered_payloads
                .map(estimate_parsing_bytes)
                .max()
                .unwrap_or(0);
            if parsing_bytes <= size.parsing_bytes {
                let step = self.stage_points(plan, view, payloads).await?;
                parsing_bytes = step.size.parsing_bytes;
                if parsing_bytes <= size.parsing_bytes
                    || !adds_records
                    || !self.is_step_parsed(size)
                {
                    return Ok((step, reservation));
                }
            }
            // A holder must not wait for more memory, so the step starts again.
            size.parsing_bytes = parsing_bytes;
        }
    }

    /// Fails only if the store is closed.
    pub(crate) async fn stage_points(
        &self,
        plan: &StepPlan,
        view: Arc<View>,
        payloads: Vec<Payload>,
    ) -> Result<Step> {
        let mut staging = Staging::new(plan, view, payloads);
        while let Some(first_cost_ns) = staging.estimate_next_cost_ns() {
            let cost_ns = plan.size.cost_ns.min(JOB_COST_NS).max(first_cost_ns);
            let job = move || staging.stage_operations(cost_ns);
            let runtime = self.get_runtime();
            staging = if cost_ns > MAX_APPLY_JOB_COST_NS {
                runtime.pass_failpoint("storage.slow_operation").await;
                runtime.run_blocking(Pool::SlowApply, job).await
            } else {
                runtime.run_apply_job(cost_ns, job).await
            };
            self.write_progress.fetch_add(1, Relaxed);
            if self.cancellation.is_cancelled() && !staging.points.is_empty() {
                return Err(self.create_closed_error());
            }
        }
        Ok(staging.step)
    }

    async fn apply_staged_step<'a>(
        &'a self,
        mut step: Step,
        mut reservation: WorkingReservation<'a>,
        log_index: u64,
    ) -> Result<()> {
        let mut backoff = Backoff::for_background();
        loop {
            let mut copies = Vec::new();
            for staged in &mut step.mutations {
                if !staged.missing_vectors.is_empty() {
                    copies.push(self.copy_vectors(staged));
                }
            }
            if try_join_all(copies).await.is_ok() {
                break;
            }
            drop(reservation);
            self.wait_for_repair(&mut backoff).await?;
            reservation = self.reserve_step(step.size, true).await?;
        }
        let mutations = step.mutations.into_iter().map(|staged| staged.mutation);
        self.apply_step(mutations.collect(), reservation, log_index)
            .await;
        Ok(())
    }

    /// The copies have no encoding, so background work indexes them again.
    async fn copy_vectors(&self, staged: &mut StagedMutation) -> Result<()> {
        let view = self.get_applied_view();
        let Mutation::Upsert(point) = &mut staged.mutation else {
            unreachable!("only an upsert lacks vectors");
        };
        for &(column_index, row) in &staged.missing_vectors {
            let column = &view.columns[column_index];
            let write = VectorWrite {
                vector: VectorColumn::copy_vectors(vec![(column, row)])
                    .await?
                    .remove(0),
                encoding: None,
            };
            point.vectors.push((column.get_name().into(), write));
        }
        Ok(())
    }

    /// A failed read makes its file a suspect, which the store's owner reports and repairs.
    async fn wait_for_repair(&self, backoff: &mut Backoff) -> Result<()> {
        self.run_until_closed(backoff.wait_for_retry()).await
    }
}
