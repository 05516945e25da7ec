//! Estimates the CPU time of a write before it is logged. See `journal/decisions/write-queue.md`.

use liveshard_model::{FieldType, Filter, PathStep, Payload, PayloadUpdate, PointChange, PointId};
use liveshard_payload_index::FieldIndex;

use crate::{
    PointWrite, ShardWrite, View,
    field_updates::{POSTING_COST_NS, find_field_text},
    transaction::estimate_passes_ns,
};

/// The approximate cost of changing one point in the id index, the columns and the memtable.
const POINT_COST_NS: usize = 20_000;
/// The approximate size of one value in the JSON text of an array.
const VALUE_BYTES: usize = 8;

impl View {
    /// Returns the approximate time that a replica needs to apply `write` to this view.
    pub fn estimate_apply_ns(&self, write: &ShardWrite) -> usize {
        match write {
            ShardWrite::Upsert(points) => self.estimate_points_ns(points, None),
            ShardWrite::ConditionalUpsert { points, condition } => {
                self.estimate_points_ns(points, condition.update_filter.as_ref())
            }
            ShardWrite::UpdateVectors { points, filter } => {
                self.estimate_points_ns(points, filter.as_ref())
            }
            ShardWrite::Change {
                ids,
                filter,
                change,
            } => self.estimate_change_ns(ids.iter().copied(), filter.as_ref(), change),
            ShardWrite::ChangeVersions { points, change, .. } => {
                self.estimate_change_ns(points.iter().map(|&(id, _)| id), None, change)
            }
            ShardWrite::Batch(writes) => (writes.iter())
                .map(|write| self.estimate_apply_ns(write))
                .sum(),
            ShardWrite::WithValueLimit(write) => self.estimate_apply_ns(write),
        }
    }

    /// Estimates an upsert of `point_count` points without their content. Returns `None` if that
    /// determines the cost, as it does with a text index.
    pub fn estimate_plain_upsert_ns(&self, point_count: usize) -> Option<usize> {
        let has_text_index = (self.field_indexes.iter()).any(|(_, index)| is_text_index(index));
        (!has_text_index)
            .then(|| point_count * (POINT_COST_NS + self.field_indexes.len() * POSTING_COST_NS))
    }

    fn estimate_points_ns(&self, points: &[PointWrite], filter: Option<&Filter>) -> usize {
        let pass_count = filter.map_or(0, Filter::count_passes);
        let estimate_point = |point: &PointWrite| {
            self.estimate_stored_point_ns(point.id, pass_count, true)
                + self.count_postings(&point.payload) * POSTING_COST_NS
        };
        points.iter().map(estimate_point).sum()
    }

    fn estimate_change_ns(
        &self,
        ids: impl Iterator<Item = PointId>,
        filter: Option<&Filter>,
        change: &PointChange,
    ) -> usize {
        let (added_count, pass_count) = match change {
            PointChange::Delete | PointChange::DeleteVectors(_) => (0, 0),
            PointChange::UpdatePayload(update) => match update {
                PayloadUpdate::DeleteKeys(keys) => (0, keys.len()),
                PayloadUpdate::Merge {
                    payload,
                    key: Some(key),
                } => (self.count_nested_postings(&key.steps[0], payload), 1),
                PayloadUpdate::Merge { payload, .. } | PayloadUpdate::Replace(payload) => {
                    (self.count_postings(payload), 1)
                }
            },
        };
        let pass_count = pass_count + filter.map_or(0, Filter::count_passes);
        // A merge skips the indexes of the keys that it does not set.
        let is_merge = matches!(
            change,
            PointChange::UpdatePayload(PayloadUpdate::Merge { .. })
        );
        let estimate_point = |id| {
            self.estimate_stored_point_ns(id, pass_count, !is_merge) + added_count * POSTING_COST_NS
        };
        ids.map(estimate_point).sum()
    }

    /// The cost that depends on the stored point: `pass_count` passes over its payload, and its postings.
    fn estimate_stored_point_ns(
        &self,
        id: PointId,
        pass_count: usize,
        removes_postings: bool,
    ) -> usize {
        let estimate_row = |row| {
            let indexes = self.field_indexes.iter().filter(|_| removes_postings);
            let posting_count: usize = indexes.map(|(_, index)| index.get_key_count(row)).sum();
            posting_count * POSTING_COST_NS
                + estimate_passes_ns(pass_count, self.get_payload_len(row))
        };
        POINT_COST_NS + self.find_row(id).map_or(0, estimate_row)
    }

    fn count_postings(&self, payload: &Payload) -> usize {
        let counts = self.field_indexes.iter().filter_map(|(path, index)| {
            let text = find_field_text(path, payload)?;
            Some(estimate_posting_count(index, text.len()))
        });
        counts.sum()
    }

    /// Like `count_postings`, for a `payload` that is stored below the top-level key `first_step`.
    fn count_nested_postings(&self, first_step: &PathStep, payload: &Payload) -> usize {
        (self.field_indexes.iter())
            .filter(|(path, _)| path.steps[0] == *first_step)
            .map(|(_, index)| estimate_posting_count(index, payload.as_bytes().len()))
            .sum()
    }
}

fn estimate_posting_count(index: &FieldIndex, text_bytes: usize) -> usize {
    match is_text_index(index) {
        true => text_bytes,
        false => text_bytes.div_ceil(VALUE_BYTES),
    }
}

/// Whether `index` can have one posting per byte.
pub(crate) fn is_text_index(index: &FieldIndex) -> bool {
    matches!(
        index.get_field_type(),
        FieldType::Text(_) | FieldType::PrefixKeyword
    )
}
