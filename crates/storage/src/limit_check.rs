//! Tests a write against the limits and the requirements that depend on stored points, without applying it.

use std::sync::Arc;

use itertools::Itertools;
use liveshard_model::{
    Filter, Payload, PayloadUpdate, PointChange, PointId, Result, estimate_json_tree_bytes, limits,
};
use liveshard_rows::Row;
use liveshard_runtime::{Pool, Runtime, request_scope::reserve_temporary_memory};

use crate::{
    ShardWrite, View, WriteOutcome,
    transaction::{Item, Mutation, PointProgress, Transaction},
};

/// The most that `PayloadUpdate::check_result_size` counts for a key without `[]`.
const MAX_KEY_BYTES: usize = 6 * (limits::PATH_BYTE_COUNT.max + limits::PATH_STEP_COUNT.max);

impl ShardWrite {
    /// Whether the outcome can be `WriteOutcome::Rejected`. `total_dimension` is the sum of
    /// `VectorParams::get_max_word_count` over the collection's vectors.
    pub fn may_exceed_limits(&self, total_dimension: usize) -> bool {
        self.has_merge(|_| true) || self.may_exceed_vector_limit(total_dimension)
    }

    /// Whether some payload would exceed `limits::UPDATE_FILTER_SCAN_BYTE_COUNT`. Only
    /// `check_write_limits` enforces that limit.
    pub fn has_large_update_filter(&self) -> bool {
        let filter = match self {
            Self::ConditionalUpsert { condition, .. } => &condition.update_filter,
            Self::UpdateVectors { filter, .. } => filter,
            Self::Batch(writes) => return writes.iter().any(Self::has_large_update_filter),
            Self::WithValueLimit(write) => return write.has_large_update_filter(),
            Self::Upsert(_) | Self::Change { .. } | Self::ChangeVersions { .. } => return false,
        };
        filter.as_ref().map_or(0, Filter::count_passes) * limits::MERGED_PAYLOAD_BYTE_COUNT.max
            > limits::UPDATE_FILTER_SCAN_BYTE_COUNT.max
    }

    /// Whether the write sets values in every element of an array.
    pub fn has_repeated_merge(&self) -> bool {
        self.has_merge(PayloadUpdate::is_repeated_per_element)
    }

    /// Whether the request fails if an id of one of the write's operations is unknown.
    pub fn requires_point(&self) -> bool {
        match self {
            Self::UpdateVectors { .. } => true,
            Self::Change { filter, change, .. } => {
                filter.is_none() && *change != PointChange::Delete
            }
            Self::Batch(writes) => writes.iter().any(Self::requires_point),
            Self::WithValueLimit(write) => write.requires_point(),
            Self::Upsert(_) | Self::ConditionalUpsert { .. } | Self::ChangeVersions { .. } => false,
        }
    }

    fn has_merge(&self, is_match: fn(&PayloadUpdate) -> bool) -> bool {
        match self {
            Self::Change { change, .. } | Self::ChangeVersions { change, .. } => matches!(
                change,
                PointChange::UpdatePayload(update @ PayloadUpdate::Merge { .. }) if is_match(update)
            ),
            Self::Batch(writes) => writes.iter().any(|write| write.has_merge(is_match)),
            Self::WithValueLimit(write) => write.has_merge(is_match),
            Self::Upsert(_) | Self::ConditionalUpsert { .. } | Self::UpdateVectors { .. } => false,
        }
    }

    fn may_exceed_vector_limit(&self, total_dimension: usize) -> bool {
        !matches!(self, Self::Upsert(_))
            && !self.is_deletion()
            && self.count_points() * total_dimension * size_of::<f32>()
                > limits::REWRITTEN_VECTOR_BYTE_COUNT.max
    }
}

/// The operations of a transaction that stand for writes by filter.
#[derive(Default)]
struct FilteredOperations {
    indexes: Vec<usize>,
    /// The most that they add to a payload together, unless a key has `[]`.
    added_bytes: usize,
    has_deletion: bool,
}

impl FilteredOperations {
    fn new(transaction: &Transaction) -> Self {
        let mut operations = Self::default();
        for (index, write) in transaction.iterate_operations().enumerate() {
            if let ShardWrite::Change {
                filter: Some(_),
                change,
                ..
            } = write
            {
                operations.indexes.push(index);
                operations.has_deletion |= *change == PointChange::Delete;
                if let PointChange::UpdatePayload(update) = change {
                    operations.added_bytes += update.count_added_bytes();
                }
            }
        }
        operations
    }

    /// Adds a mention in each of the operations to the `items` of one point.
    fn extend_items(&self, items: &[Item]) -> Vec<Item> {
        let create_item = |&index| Item {
            position: (index, 0),
            ..items[0]
        };
        let filtered_items = self.indexes.iter().map(create_item);
        items.iter().copied().merge(filtered_items).collect()
    }
}

/// Fails if `write` would exceed a limit on `view`, and returns a missing id that one of its updates
/// names. Reads only the points that can cause either.
///
/// A `ShardWrite::Change` with a filter stands for a write by filter: it is evaluated for every
/// point that `write` names anywhere.
pub async fn check_write_limits(
    runtime: &Runtime,
    view: &Arc<View>,
    write: ShardWrite,
) -> Result<Option<PointId>> {
    Ok(evaluate_write(runtime, view, write).await?.err())
}

/// Returns the size of the records that `write` stores on `view`. It must have a repeated merge,
/// whose result only an evaluation of every point determines.
pub async fn measure_repeated_merge(
    runtime: &Runtime,
    view: &Arc<View>,
    write: ShardWrite,
) -> Result<usize> {
    assert!(write.has_repeated_merge());
    // A write with a missing id stores nothing.
    Ok(evaluate_write(runtime, view, write).await?.unwrap_or(0))
}

/// Like `check_write_limits`. Without a missing id, returns the size of the evaluated records.
async fn evaluate_write(
    runtime: &Runtime,
    view: &Arc<View>,
    write: ShardWrite,
) -> Result<Result<usize, PointId>> {
    let columns = view.iterate_vector_columns();
    let total_dimension = columns
        .map(|column| column.get_params().get_max_word_count())
        .sum();
    let has_repeated_merge = write.has_repeated_merge();
    let may_exceed_vector_limit = write.may_exceed_vector_limit(total_dimension);
    let job_view = view.clone();
    let job = move || {
        let write = ShardWrite::WithValueLimit(write.into());
        let transaction = Transaction::new(&job_view, job_view.get_log_index() + 1, write);
        (FilteredOperations::new(&transaction), Arc::new(transaction))
    };
    let (filtered, transaction) = runtime.run_blocking(Pool::Query, job).await;
    // That limit applies to each entry, and a write by filter separates entries.
    let counts_vectors = may_exceed_vector_limit && filtered.indexes.is_empty();
    let (mut item_index, mut rewritten_bytes, mut record_bytes) = (0, 0, 0);
    loop {
        tokio::task::coop::consume_budget().await;
        let Some(items) = transaction.iterate_points(item_index).next() else {
            limits::REWRITTEN_VECTOR_BYTE_COUNT.check_value(rewritten_bytes)?;
            return Ok(Ok(record_bytes));
        };
        item_index += items.len();
        let id = items[0].id;
        let stored_row = view.find_row(id);
        let may_be_missing = (stored_row.is_none() || filtered.has_deletion)
            && (items.iter()).any(|&item| transaction.get_operation(item).requires_point());
        let key_bytes = items.len() * MAX_KEY_BYTES + filtered.added_bytes;
        let items = filtered.extend_items(items);
        let row = transaction.find_input_row(view, &items);
        let stored_bytes = row.map_or(0, |row| view.get_payload_len(row));
        let result_bytes = (transaction.estimate_point(&items, stored_bytes)).max_payload_bytes;
        // A payload has fewer values than bytes.
        let may_exceed_payload_limit =
            has_repeated_merge || result_bytes + key_bytes > limits::MERGED_PAYLOAD_VALUE_COUNT.max;
        let may_exceed_filter_limit = items.iter().any(|&item| {
            transaction.get_update_filter_passes(item) * result_bytes
                > limits::UPDATE_FILTER_SCAN_BYTE_COUNT.max
        });
        if !(may_be_missing
            || may_exceed_payload_limit
            || may_exceed_filter_limit
            || counts_vectors)
        {
            continue;
        }
        let _payload_memory = reserve_temporary_memory(stored_bytes + result_bytes).await?;
        let payload = view.read_payloads(row.as_slice()).await?.pop();
        let parsed_payload = payload.as_ref().filter(|_| transaction.has_filter);
        let tree_bytes = parsed_payload
            .map(Payload::as_bytes)
            .map_or(0, estimate_json_tree_bytes);
        let _parsing_memory = reserve_temporary_memory(tree_bytes).await?;
        let (transaction, view) = (transaction.clone(), view.clone());
        let job = move || check_point(&transaction, &view, &items, row.zip(payload));
        let Some(size) = runtime.run_blocking(Pool::Query, job).await? else {
            return Ok(Err(id));
        };
        record_bytes += size.record_bytes;
        if counts_vectors {
            rewritten_bytes += size.rewritten_vector_bytes;
        }
    }
}

#[derive(Default)]
struct MutationSize {
    record_bytes: usize,
    rewritten_vector_bytes: usize,
}

/// Evaluates the `items` of one point, and returns the size of their effect, or
/// `None` if an update finds no point.
fn check_point(
    transaction: &Transaction,
    view: &View,
    items: &[Item],
    stored: Option<(Row, Payload)>,
) -> Result<Option<MutationSize>> {
    let (id, mut progress) = (items[0].id, PointProgress::new(stored));
    while progress.item_count < items.len() {
        let (items, _) = transaction.plan_operation(items, &progress);
        if transaction.get_operation(items[0]).requires_point() && !progress.has_point() {
            return Ok(None);
        }
        let pass_count = transaction.get_update_filter_passes(items[0]);
        limits::UPDATE_FILTER_SCAN_BYTE_COUNT
            .check_value(pass_count * progress.get_payload_bytes())?;
        if let Err((_, WriteOutcome::Rejected(error))) =
            transaction.advance_point(view, items, &mut progress)
        {
            return Err(error);
        }
    }
    let staged = progress.into_mutation(view, id);
    let size = staged.map(|staged| MutationSize {
        record_bytes: staged.missing_bytes
            + match &staged.mutation {
                Mutation::ReplacePayload { payload, .. } => payload.as_bytes().len(),
                mutation => mutation.count_bytes(),
            },
        rewritten_vector_bytes: staged.missing_bytes,
    });
    Ok(Some(size.unwrap_or_default()))
}
