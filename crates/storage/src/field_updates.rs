//! Brings field indexes up to date with changed payloads.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{JsonPath, PathStep, Payload};
use liveshard_payload_index::{FieldIndex, LeafUpdate, UpdateMode, encode_value_text};
use liveshard_rows::Row;
use liveshard_runtime::{MemoryAccount, Pool, Runtime, ViewPressure};

use crate::{apply_cost::is_text_index, term_budget::TermBudget, view::FieldIndexes};

/// The approximate costs of adding or removing one posting, and of parsing one byte of a payload.
pub(crate) const POSTING_COST_NS: usize = 300;
const PAYLOAD_BYTE_COST_NS: usize = 20;
/// The approximate highest ratio of the memory for parsing and indexing a payload to its size.
pub(crate) const PARSED_SIZE_FACTOR: usize = 64;
const COPIED_FRACTION_DIVISOR: usize = 16;

pub(crate) struct FieldUpdate {
    pub row: Row,
    /// Empty for a removed row.
    pub payload: Payload,
    /// The payload that the indexes have for `row`, if it is known.
    pub previous_payload: Option<Payload>,
}

impl FieldUpdate {
    pub fn new(row: Row, payload: Payload) -> Self {
        Self {
            row,
            payload,
            previous_payload: None,
        }
    }
}

/// Skips each index whose top-level key has the same text in `FieldUpdate::previous_payload`.
pub(crate) fn apply_field_updates(
    field_indexes: &mut FieldIndexes,
    updates: impl IntoIterator<Item = FieldUpdate>,
    budget: &Arc<TermBudget>,
) {
    apply_field_updates_with(field_indexes, updates, budget, UpdateMode::default());
}

pub(crate) fn apply_field_updates_with(
    field_indexes: &mut FieldIndexes,
    updates: impl IntoIterator<Item = FieldUpdate>,
    budget: &Arc<TermBudget>,
    mode: UpdateMode,
) {
    if field_indexes.is_empty() {
        return;
    }
    let mut indexes_by_key = BTreeMap::<_, Vec<_>>::new();
    for (path, index) in field_indexes {
        let path: &JsonPath = path;
        if let PathStep::Key(key) = &path.steps[0] {
            (indexes_by_key.entry(key.as_str()).or_default()).push((path, index));
        }
    }
    let keys: Vec<_> = indexes_by_key.keys().copied().collect();
    for update in updates {
        let texts = update.payload.find_value_texts(&keys);
        let previous_texts =
            (update.previous_payload.as_ref()).map(|payload| payload.find_value_texts(&keys));
        for (key_index, indexes) in indexes_by_key.values_mut().enumerate() {
            let text = texts[key_index];
            if (previous_texts.as_ref()).is_some_and(|texts| texts[key_index] == text) {
                continue;
            }
            for (path, index) in indexes {
                let mut reservation = budget.create_reservation();
                let values = encode_value_text(path, index.get_field_type(), text, |term_count| {
                    reservation.try_cover_terms(term_count)
                });
                index.update_row(update.row, &values, mode);
            }
        }
    }
}

/// Returns how many leaves an update, or the merge of its patches, may copy if the node lacks memory for more.
pub(crate) fn compute_max_copied_leaves(field_indexes: &FieldIndexes) -> usize {
    let leaf_counts = (field_indexes.iter()).map(|(_, index)| index.estimate_leaf_count());
    leaf_counts.sum::<usize>() / COPIED_FRACTION_DIVISOR
}

/// Selects the update of `posting_count` postings, each of which can be in another leaf. Earlier views
/// keep the leaves that it copies.
pub(crate) fn select_leaf_update(
    account: &MemoryAccount,
    field_indexes: &FieldIndexes,
    posting_count: usize,
) -> LeafUpdate {
    if !account.lacks_copy_memory() {
        return LeafUpdate::Copy;
    }
    match posting_count > compute_max_copied_leaves(field_indexes)
        || account.get_view_pressure(1.0) != ViewPressure::None
    {
        true => LeafUpdate::Patch,
        false => LeafUpdate::Copy,
    }
}

/// Drops the state of the indexes from before `update`.
pub(crate) async fn drop_indexes(runtime: &Runtime, indexes: FieldIndexes, update: LeafUpdate) {
    match update {
        LeafUpdate::Copy => runtime.get_reclaimer().enqueue_drop(indexes),
        // The reclaimer has a low priority, and could lag by all steps of a write.
        LeafUpdate::Patch => runtime.run_blocking(Pool::Apply, || drop(indexes)).await,
    }
}

/// Returns the JSON value of the first key of `path`, if `payload` has that key.
pub(crate) fn find_field_text<'a>(path: &JsonPath, payload: &'a Payload) -> Option<&'a str> {
    match &path.steps[0] {
        PathStep::Key(key) => payload.find_value_texts(&[key])[0],
        _ => None,
    }
}

/// A text or prefix index can have one posting per byte.
pub(crate) fn estimate_indexing_cost_ns(
    field_indexes: &FieldIndexes,
    updates: &[FieldUpdate],
) -> usize {
    let payload_sizes = updates.iter().map(|update| update.payload.as_bytes().len());
    let payload_bytes: usize = payload_sizes.sum();
    let count_postings = |index: &FieldIndex| {
        let old_counts = updates.iter().map(|update| index.get_key_count(update.row));
        let new_count = match is_text_index(index) {
            true => payload_bytes,
            false => updates.len(),
        };
        old_counts.sum::<usize>() + new_count
    };
    match (field_indexes.iter())
        .map(|(_, index)| count_postings(index))
        .sum::<usize>()
    {
        0 => 0,
        posting_count => posting_count * POSTING_COST_NS + payload_bytes * PAYLOAD_BYTE_COST_NS,
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::FieldType;
    use liveshard_simulator::run_simulation;

    use super::*;

    /// Returns the peak of the allocated bytes.
    fn measure_update(indexes: &mut FieldIndexes, update: FieldUpdate) -> u64 {
        run_simulation(1, async |simulation| {
            let budget = Arc::new(TermBudget::new(simulation.add_node("a").get_runtime()));
            allocation_counter::measure(|| apply_field_updates(indexes, [update], &budget))
                .bytes_max
        })
    }

    #[test]
    fn objects_and_inner_arrays_at_the_indexed_path_are_not_parsed() {
        let object = serde_json::json!({"x": {"x": 1}, "lat": {"lat": [1]}});
        let elements = serde_json::json!([vec![&object; 5_000], {"x": vec![&object; 5_000]}, 7]);
        let text = serde_json::json!({"offers": [{"x": elements}]}).to_string();
        let path = Arc::new("offers[].x".parse().unwrap());
        let mut indexes = vec![(path, FieldIndex::new(FieldType::Integer))];
        let update = FieldUpdate::new(0, Payload::from_stored_bytes(text.into()));
        let peak_bytes = measure_update(&mut indexes, update);
        assert_eq!(indexes[0].1.get_key_count(0), 1);
        assert!(peak_bytes < 100_000, "{peak_bytes}");
    }

    #[test]
    fn values_beside_the_indexed_path_are_not_parsed() {
        let path = Arc::new("variants[].sku".parse().unwrap());
        let mut indexes = vec![(path, FieldIndex::new(FieldType::Integer))];
        let variants = [1, 2].map(|sku| serde_json::json!({"sku": sku, "stock": vec![0; 100_000]}));
        let text = serde_json::json!({"variants": variants}).to_string();
        let update = FieldUpdate::new(0, Payload::from_stored_bytes(text.into()));
        let peak_bytes = measure_update(&mut indexes, update);
        assert_eq!(indexes[0].1.get_key_count(0), 2);
        assert!(peak_bytes < 100_000, "{peak_bytes}");
    }

    #[test]
    fn only_changed_fields_are_indexed() {
        let create_index = |key: &str| {
            (
                Arc::new(key.parse().unwrap()),
                FieldIndex::new(FieldType::Integer),
            )
        };
        let mut indexes = vec![create_index("price"), create_index("stock")];
        let update = FieldUpdate {
            row: 0,
            payload: Payload::from_stored_bytes(r#"{"price":2,"stock":1}"#.into()),
            previous_payload: Some(Payload::from_stored_bytes(
                r#"{"stock":1,"price":1}"#.into(),
            )),
        };
        measure_update(&mut indexes, update);
        assert!(
            indexes
                .iter()
                .map(|(_, index)| index.get_key_count(0))
                .eq([1, 0])
        );
    }
}
