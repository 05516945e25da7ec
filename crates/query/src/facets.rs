//! The number of matching points per value of a payload field.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{FacetHit, FieldType, Filter, JsonPath, MatchValue, Result, limits};
use liveshard_payload_index::{FieldIndex, Term, ValueRules, extract_facet_values};
use liveshard_rows::{Row, RowSet};
use liveshard_runtime::{
    Runtime,
    request_scope::{TemporaryMemory, announce_cost, reserve_memory},
};

use crate::{
    Views,
    batch_reader::{Batches, iterate_all_rows},
    selection::Selection,
};

/// The approximate cost of counting one indexed value.
const COUNTING_COST_NS: f64 = 50.0;
/// The approximate memory of one term in `Samples`.
const SAMPLE_BYTES: usize = 256;
/// A chunk of rows ends with the row that reaches this many values.
const CHUNK_VALUE_COUNT: usize = 4_096;
/// The new values of one row reserve their memory in steps of this size.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

pub type FacetCounts = BTreeMap<MatchValue, u64>;

/// For each term, one of its rows and its count.
type TermTotals = BTreeMap<Term, (Candidate, u64)>;

/// For each row whose payload must be read, the terms that it resolves, with their counts.
type Samples = BTreeMap<Candidate, Vec<(Term, u64)>>;

/// Counts every value of type `field_type` at `key`, because a value that is rare on one node can
/// be frequent overall. The result is incomplete if it exceeds `limits::FACET_VALUE_COUNT`, which
/// `merge_facet_counts` reports.
pub async fn count_facet_values(
    runtime: &Runtime,
    views: &Views,
    filter: &Filter,
    key: &JsonPath,
    field_type: FieldType,
    rules: ValueRules,
) -> Result<FacetCounts> {
    let selection = Selection::new(runtime, views, filter.clone()).await?;
    let mut rows = selection.find_matching_rows().await?;
    let indexes = Vec::from_iter(views.iter().map(|view| {
        (view.get_field_index(key)).filter(|index| index.get_field_type() == field_type)
    }));
    let (totals, _samples) = count_indexed_rows(&selection, &indexes, rules, &mut rows).await?;
    let cost_ns = totals.len() as f64 * COUNTING_COST_NS;
    let samples = selection.run_job(cost_ns, |_| select_samples(totals)).await;

    let uncounted_candidates = iterate_all_rows(&rows);
    let mut batches = Batches::new(samples.keys().copied().chain(uncounted_candidates));
    let mut counts = FacetCounts::new();
    while counts.len() <= limits::FACET_VALUE_COUNT.max
        && let Some(batch) = batches.read_next_payloads(views).await?
    {
        for (candidate, payload) in batch {
            let (sample, mut added_bytes) = (samples.get(&candidate), 0);
            let mut row_terms = BTreeSet::new();
            for (term, value) in extract_facet_values(key, field_type, rules, &payload) {
                if !row_terms.insert(term) {
                    continue;
                }
                if added_bytes >= RESERVATION_STEP_BYTES {
                    reserve_memory(std::mem::take(&mut added_bytes)).await?;
                }
                let count = counts.entry(value).or_insert_with_key(|value| {
                    added_bytes += estimate_facet_bytes(value);
                    0
                });
                *count += sample.map_or(1, |terms| {
                    let position = terms.binary_search_by_key(&term, |(term, _)| *term);
                    position.map_or(0, |position| terms[position].1)
                });
            }
            reserve_memory(added_bytes).await?;
        }
    }
    Ok(counts)
}

/// The memory of one counted value, with its merged and its encoded form.
pub fn estimate_facet_bytes(value: &MatchValue) -> usize {
    let text_bytes = match value {
        MatchValue::Keyword(text) => text.len(),
        _ => 0,
    };
    4 * size_of::<FacetHit>() + 2 * text_bytes
}

/// Also returns the memory of the totals as `Samples`. Leaves in `shard_rows` those that no index
/// could count.
async fn count_indexed_rows(
    selection: &Arc<Selection>,
    indexes: &[Option<&FieldIndex>],
    rules: ValueRules,
    shard_rows: &mut [RowSet],
) -> Result<(TermTotals, TemporaryMemory)> {
    let value_counts = (indexes.iter().zip_eq(&*shard_rows))
        .filter_map(|(index, rows)| Some((*index)?.compute_mean_value_count() * rows.len() as f64));
    let cost_ns = value_counts.sum::<f64>() * COUNTING_COST_NS;
    announce_cost(cost_ns).await;
    let (mut totals, mut memory) = (TermTotals::new(), TemporaryMemory::default());
    for (shard_index, uncounted_rows) in shard_rows.iter_mut().enumerate() {
        let Some(index) = indexes[shard_index] else {
            continue;
        };
        let rows = std::mem::take(uncounted_rows);
        let mut rows = rows.iter();
        while let Some((chunk, value_count)) = take_chunk(&mut rows, index) {
            (memory.resize_to((totals.len() + value_count) * SAMPLE_BYTES)).await?;
            let index = index.clone();
            let job = move |_: &Selection| {
                let (counts, skipped_rows) = index.count_terms(&chunk, rules);
                for count in counts {
                    let row = count.sample_row;
                    let total = totals.entry(count.term);
                    total.or_insert((Candidate { shard_index, row }, 0)).1 += count.row_count;
                }
                (totals, skipped_rows)
            };
            let cost_ns = value_count as f64 * COUNTING_COST_NS;
            let skipped_rows;
            (totals, skipped_rows) = selection.run_job(cost_ns, job).await;
            uncounted_rows.extend(skipped_rows);
            limits::FACET_VALUE_COUNT.check_value(totals.len())?;
            tokio::task::yield_now().await;
        }
    }
    memory.resize_to(totals.len() * SAMPLE_BYTES).await?;
    Ok((totals, memory))
}

/// Returns the next rows, and an upper bound of the number of their values.
fn take_chunk(
    rows: &mut impl Iterator<Item = Row>,
    index: &FieldIndex,
) -> Option<(Vec<Row>, usize)> {
    let (mut chunk, mut value_count) = (Vec::new(), 0);
    while value_count < CHUNK_VALUE_COUNT
        && let Some(row) = rows.next()
    {
        value_count += index.get_key_count(row).max(1);
        chunk.push(row);
    }
    (value_count > 0).then_some((chunk, value_count))
}

/// The terms of each sample are sorted.
fn select_samples(totals: TermTotals) -> Samples {
    let mut samples = Samples::new();
    for (term, (candidate, total)) in totals {
        samples.entry(candidate).or_default().push((term, total));
    }
    samples
}

/// Returns the `limit` most frequent values, by descending count and then by value.
pub fn merge_facet_counts(results: Vec<FacetCounts>, limit: usize) -> Result<Vec<FacetHit>> {
    let mut totals = FacetCounts::new();
    for counts in results {
        limits::FACET_VALUE_COUNT.check_value(counts.len())?;
        for (value, count) in counts {
            *totals.entry(value).or_default() += count;
        }
    }
    let hit_count = limit.min(totals.len());
    let hits = totals
        .into_iter()
        .map(|(value, count)| (Reverse(count), value))
        .k_smallest(hit_count)
        .map(|(Reverse(point_count), value)| FacetHit { value, point_count });
    Ok(hits.collect())
}
