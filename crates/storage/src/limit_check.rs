//! Tests a write against the limits that depend on stored points, without applying it.

use std::sync::Arc;

use liveshard_model::{
    Payload, PayloadUpdate, PointChange, Result, estimate_json_tree_bytes, limits,
};
use liveshard_runtime::{Pool, Runtime, request_scope::reserve_temporary_memory};

use crate::{ShardWrite, View, WriteOutcome, transaction::Transaction};

/// The most that `PayloadUpdate::check_result_size` counts for a key without `[]`.
const MAX_KEY_BYTES: usize = 6 * (limits::PATH_BYTE_COUNT.max + limits::PATH_STEP_COUNT.max);

impl ShardWrite {
    /// Whether the outcome can be `WriteOutcome::Rejected`. `total_dimension` is the sum of the
    /// dimensions of the collection's vectors.
    pub fn may_exceed_limits(&self, total_dimension: usize) -> bool {
        self.has_merge(|_| true) || self.may_exceed_vector_limit(total_dimension)
    }

    /// Whether the write sets values in every element of an array.
    pub fn has_repeated_merge(&self) -> bool {
        self.has_merge(PayloadUpdate::is_repeated_per_element)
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

/// Fails if `write` would have the outcome `WriteOutcome::Rejected` on `view`. Reads only the points
/// that can cause this.
pub async fn check_write_limits(
    runtime: &Runtime,
    view: &Arc<View>,
    write: ShardWrite,
) -> Result<()> {
    let columns = view.iterate_vector_columns();
    let total_dimension = columns.map(|column| column.get_params().dimension).sum();
    let stages_all_points =
        write.has_repeated_merge() || write.may_exceed_vector_limit(total_dimension);
    let job_view = view.clone();
    let job = move || {
        let write = ShardWrite::WithValueLimit(write.into());
        Arc::new(Transaction::new(
            &job_view,
            job_view.get_log_index() + 1,
            write,
        ))
    };
    let transaction = runtime.run_blocking(Pool::Query, job).await;
    let (mut item_index, mut rewritten_bytes) = (0, 0);
    loop {
        tokio::task::coop::consume_budget().await;
        let Some(items) = transaction.iterate_points(item_index).next() else {
            return limits::REWRITTEN_VECTOR_BYTE_COUNT.check_value(rewritten_bytes);
        };
        item_index += items.len();
        let row = transaction.find_input_row(view, items);
        let stored_bytes = row.map_or(0, |row| view.get_payload_len(row));
        let result_bytes = (transaction.estimate_point(items, stored_bytes)).max_payload_bytes;
        // A payload has fewer values than bytes.
        if !stages_all_points
            && result_bytes + items.len() * MAX_KEY_BYTES <= limits::MERGED_PAYLOAD_VALUE_COUNT.max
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
        let (transaction, view, items) = (transaction.clone(), view.clone(), items.to_vec());
        let job = move || transaction.stage_point(&view, &items, row.zip(payload));
        match runtime.run_blocking(Pool::Query, job).await {
            Ok(Some(staged)) => rewritten_bytes += staged.missing_bytes,
            Err((_, WriteOutcome::Rejected(error))) => return Err(error),
            Ok(None) | Err(_) => {}
        }
    }
}
