//! Estimates the disk space and the memory of a serialized `ShardCommand`.

use std::sync::Arc;

use bytes::Bytes;
use liveshard_model::{Error, MapVersion, PayloadUpdate, PointChange, PointId, Result};
use liveshard_runtime::Runtime;
use liveshard_storage::{ShardWrite, View, measure_repeated_merge};

use crate::{ShardCommand, ShardReplica, state_machine::DECODING_COST_NS_PER_BYTE};

/// Returns `None` for an upsert, whose decoding would copy all its vectors.
fn decode_unless_upsert(command: &[u8]) -> Option<ShardCommand> {
    // These are the indexes of `ShardCommand::Write`, `Upsert` and `ConditionalUpsert`.
    match postcard::from_bytes::<(u32, MapVersion, u32)>(command) {
        Ok((0, _, 0 | 2)) => None,
        _ => postcard::from_bytes(command).ok(),
    }
}

/// `ShardCommand::is_growth` of the serialized `command`.
pub(crate) fn is_growth(command: &[u8]) -> bool {
    decode_unless_upsert(command).is_none_or(|command| command.is_growth())
}

/// Whether the serialized `command` may insert a point that `replica` lacks.
pub async fn has_new_point(replica: &ShardReplica, command: Bytes) -> bool {
    let (store, cost_ns) = (
        replica.get_store(),
        command.len() * DECODING_COST_NS_PER_BYTE,
    );
    let view = store.load_view();
    let find_new_point = move || match postcard::from_bytes(&command) {
        Ok(ShardCommand::Write { write, .. } | ShardCommand::TryWrite { write, .. }) => {
            inserts_point(&view, &write)
        }
        _ => false,
    };
    (store.get_runtime().run_apply_job(cost_ns, find_new_point)).await
}

fn inserts_point(view: &View, write: &ShardWrite) -> bool {
    match write {
        ShardWrite::ConditionalUpsert { condition, .. } if !condition.allows_insert => false,
        ShardWrite::Upsert(points) | ShardWrite::ConditionalUpsert { points, .. } => {
            points.iter().any(|point| view.find_row(point.id).is_none())
        }
        ShardWrite::Batch(writes) => writes.iter().any(|write| inserts_point(view, write)),
        ShardWrite::WithValueLimit(write) => inserts_point(view, write),
        ShardWrite::Change { .. }
        | ShardWrite::ChangeVersions { .. }
        | ShardWrite::UpdateVectors { .. } => false,
    }
}

/// Returns the size of the records that `command` stores without containing them: the copies of one
/// payload for many points or array elements, and the unchanged parts of the points in `view`.
/// Fails only with `Error::Overloaded`.
pub async fn estimate_rewritten_bytes(
    runtime: &Runtime,
    view: &Arc<View>,
    command: &[u8],
) -> Result<u64> {
    let Some(ShardCommand::Write { write, .. } | ShardCommand::TryWrite { write, .. }) =
        decode_unless_upsert(command)
    else {
        return Ok(0);
    };
    let estimated_bytes = estimate_write(view, &write);
    if !write.has_repeated_merge() {
        return Ok(estimated_bytes as u64);
    }
    match measure_repeated_merge(runtime, view, write).await {
        Ok(byte_count) => Ok(byte_count as u64),
        Err(error @ Error::Overloaded(_)) => Err(error),
        // The apply meets the same limit or corrupt record, and decides the outcome.
        Err(_) => Ok(estimated_bytes as u64),
    }
}

fn estimate_write(view: &View, write: &ShardWrite) -> usize {
    // A point whose vectors change is stored again as a whole.
    let estimate_point = |row| view.get_payload_len(row) + view.estimate_vector_bytes(Some(row));
    let estimate_change = |id: PointId, change: &PointChange| match (change, view.find_row(id)) {
        (PointChange::UpdatePayload(update), Some(row))
            if !matches!(update, PayloadUpdate::Replace(_)) =>
        {
            update.get_value_bytes() + view.get_payload_len(row)
        }
        (PointChange::DeleteVectors(_), Some(row)) => estimate_point(row),
        _ => change.get_value_bytes(),
    };
    match write {
        ShardWrite::Change { ids, change, .. } => {
            ids.iter().map(|&id| estimate_change(id, change)).sum()
        }
        ShardWrite::ChangeVersions { points, change, .. } => {
            (points.iter().map(|&(id, _)| estimate_change(id, change))).sum()
        }
        ShardWrite::Batch(writes) => writes.iter().map(|write| estimate_write(view, write)).sum(),
        ShardWrite::WithValueLimit(write) => estimate_write(view, write),
        ShardWrite::UpdateVectors { points, .. } => (points.iter())
            .filter_map(|point| view.find_row(point.id))
            .map(estimate_point)
            .sum(),
        ShardWrite::Upsert(_) | ShardWrite::ConditionalUpsert { .. } => 0,
    }
}
