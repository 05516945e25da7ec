//! Estimates the disk space of a serialized `ShardCommand`.

use liveshard_model::{MapVersion, PayloadUpdate, PointChange, PointId};
use liveshard_storage::{ShardWrite, View};

use crate::ShardCommand;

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

/// Returns the size of the records that `command` stores without containing them: the copies of one
/// payload for many points, and the unchanged parts of the payloads in `view`.
pub fn estimate_rewritten_bytes(view: &View, command: &[u8]) -> u64 {
    match decode_unless_upsert(command) {
        Some(ShardCommand::Write { write, .. }) => estimate_write(view, &write) as u64,
        _ => 0,
    }
}

fn estimate_write(view: &View, write: &ShardWrite) -> usize {
    let estimate_change = |id: PointId, change: &PointChange| match (change, view.find_row(id)) {
        (PointChange::UpdatePayload(update), Some(row))
            if !matches!(update, PayloadUpdate::Replace(_)) =>
        {
            update.get_value_bytes() + view.get_payload_len(row)
        }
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
        ShardWrite::Upsert(_)
        | ShardWrite::ConditionalUpsert { .. }
        | ShardWrite::UpdateVectors { .. } => 0,
    }
}
