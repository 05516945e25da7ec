//! Estimates the disk space, the memory and the CPU time of a serialized `ShardCommand`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{Error, MapVersion, PayloadUpdate, PointChange, PointId, Result};
use liveshard_runtime::Runtime;
use liveshard_storage::{PointWrite, ReplicaStore, ShardWrite, View, measure_repeated_merge};

use crate::{ShardCommand, state_machine::DECODING_COST_NS_PER_BYTE};

/// The time in which a fast network and disk replicate, log and flush one byte.
const STORED_BYTE_COST_NS: u64 = 4;
const MIN_LONG_WRITE_DURATION: Duration = Duration::from_millis(100);

/// Returns `None` unless `command` is an upsert, whose decoding would copy all its vectors.
pub(crate) fn count_upserted_points(command: &[u8]) -> Option<u64> {
    // These are the indexes of `ShardCommand::Write` and `Upsert`.
    match postcard::from_bytes::<(u32, MapVersion, u32, u64)>(command) {
        Ok((0, _, 0, point_count)) => Some(point_count),
        _ => None,
    }
}

/// `ShardCommand::is_growth` of the serialized `command`.
pub(crate) fn is_growth(command: &[u8]) -> bool {
    count_upserted_points(command).is_some()
        || (postcard::from_bytes(command).ok())
            .is_none_or(|command: ShardCommand| command.is_growth())
}

/// Whether the serialized `command` may insert a point that `store` lacks, or a vector that its point lacks.
pub async fn has_new_point(store: &ReplicaStore, command: Bytes) -> bool {
    let cost_ns = command.len() * DECODING_COST_NS_PER_BYTE;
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
    let has_insertion = |points: &[PointWrite], allows_insert| {
        points.iter().any(|point| match view.find_row(point.id) {
            None => allows_insert,
            Some(row) => (point.vectors.iter()).any(|(name, _)| {
                (view.get_vector_column(name)).is_none_or(|column| !column.get_rows().contains(row))
            }),
        })
    };
    match write {
        ShardWrite::Upsert(points) => has_insertion(points, true),
        ShardWrite::ConditionalUpsert { points, condition } => {
            has_insertion(points, condition.allows_insert)
        }
        ShardWrite::UpdateVectors { points, .. } => has_insertion(points, false),
        ShardWrite::Batch(writes) => writes.iter().any(|write| inserts_point(view, write)),
        ShardWrite::WithValueLimit(write) => inserts_point(view, write),
        ShardWrite::Change { .. } | ShardWrite::ChangeVersions { .. } => false,
    }
}

/// What it takes to apply one command. A leader computes it once, and admits the command by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteCost {
    /// The size of the log entry.
    pub command_bytes: u64,
    /// The size of the records that the command stores without containing them: the copies of one
    /// payload for many points or array elements, and the unchanged parts of its points.
    pub rewritten_bytes: u64,
    /// The result of `View::estimate_apply_ns`. It is 0 for a command that names no point.
    pub apply_ns: u64,
}

impl WriteCost {
    /// The cost of the serialized `command` on `view`. Fails only with `Error::Overloaded`.
    pub async fn from_command(
        runtime: &Runtime,
        view: &Arc<View>,
        command: &Bytes,
    ) -> Result<Self> {
        let mut cost = Self {
            command_bytes: command.len() as u64,
            ..Self::default()
        };
        if let Some(point_count) = count_upserted_points(command)
            && let Some(apply_ns) = view.estimate_plain_upsert_ns(point_count as usize)
        {
            cost.apply_ns = apply_ns as u64;
            return Ok(cost);
        }
        let (cost_ns, job_view, command) = (
            command.len() * DECODING_COST_NS_PER_BYTE,
            view.clone(),
            command.clone(),
        );
        let decode_write = move || match postcard::from_bytes(&command) {
            Ok(ShardCommand::Write { write, .. } | ShardCommand::TryWrite { write, .. }) => {
                let apply_ns = job_view.estimate_apply_ns(&write);
                Some((estimate_write(&job_view, &write), apply_ns, write))
            }
            _ => None,
        };
        let Some((mut rewritten_bytes, apply_ns, write)) =
            runtime.run_apply_job(cost_ns, decode_write).await
        else {
            return Ok(cost);
        };
        cost.apply_ns = apply_ns as u64;
        if write.has_repeated_merge() {
            match measure_repeated_merge(runtime, view, write).await {
                Ok(byte_count) => rewritten_bytes = byte_count,
                Err(error @ Error::Overloaded(_)) => return Err(error),
                // The apply meets the same limit or corrupt record, and decides the outcome.
                Err(_) => {}
            }
        }
        cost.rewritten_bytes = rewritten_bytes as u64;
        Ok(cost)
    }

    /// The size that the command adds to the memtables and the files of each replica.
    pub fn get_stored_bytes(&self) -> u64 {
        self.command_bytes + self.rewritten_bytes
    }

    /// The time of the slower stage on fast hardware: storing the command, or applying it.
    pub fn estimate_duration(&self) -> Duration {
        Duration::from_nanos((self.get_stored_bytes() * STORED_BYTE_COST_NS).max(self.apply_ns))
    }

    /// Whether reads should not wait for the command. Its commit then overlaps no other command's
    /// application, so it must be a small part of its cost.
    pub fn is_long_write(&self) -> bool {
        let commit_duration = Duration::from_nanos(self.command_bytes * STORED_BYTE_COST_NS);
        self.estimate_duration() >= MIN_LONG_WRITE_DURATION.max(4 * commit_duration)
    }
}

fn estimate_write(view: &View, write: &ShardWrite) -> usize {
    // A point whose vectors change is stored again as a whole.
    let estimate_point = |row| view.get_payload_len(row) + view.estimate_vector_bytes(Some(row));
    let find_row =
        |id, change: &PointChange| (*change != PointChange::Delete).then(|| view.find_row(id))?;
    let estimate_change = |id: PointId, change: &PointChange| match (change, find_row(id, change)) {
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
