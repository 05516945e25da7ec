//! The number of matching points per value of a payload field.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{FacetHit, FieldType, Filter, JsonPath, MatchValue, Result, limits};
use liveshard_payload_index::{
    FieldIndex, KeyCounts, Term, TermCount, ValueRules, extract_facet_values,
};
use liveshard_rows::{Row, RowSet};
use liveshard_runtime::{
    Runtime,
    request_scope::{TemporaryMemory, announce_cost, reserve_memory},
};
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    batch_reader::{Batches, iterate_all_rows},
    selection::Selection,
};

/// The approximate cost of counting one indexed value.
const COUNTING_COST_NS: f64 = 50.0;
/// An upper bound of the cost per value of listing the keys of an index.
const POSTING_COST_NS: f64 = 5.0;
/// The approximate memory of one term in `Samples`.
const SAMPLE_BYTES: usize = 256;
/// The approximate memory of one key in `KeyCounts`, and in its list.
const KEY_COUNT_BYTES: usize = 80;
/// A chunk of rows ends with the row that reaches this many values.
const CHUNK_VALUE_COUNT: usize = 4_096;
/// The new values of one row reserve their memory in steps of this size.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

pub type FacetCounts = BTreeMap<MatchValue, u64>;

/// The counts of some shards. A value can have a part of its count in each field.
#[derive(Default, Serialize, Deserialize)]
pub struct PartialFacets {
    pub counts: FacetCounts,
    /// The counts of the terms whose values were not read, sorted by term.
    pub term_counts: Vec<(Term, u64)>,
}

impl From<FacetCounts> for PartialFacets {
    fn from(counts: FacetCounts) -> Self {
        Self {
            counts,
            ..Self::default()
        }
    }
}

/// Each term with one of its rows and its count, sorted by term.
type TermTotals = Vec<(Term, Candidate, u64)>;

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
    let read_counts = usize::MAX..=usize::MAX;
    let facets = count_frequent_values(runtime, views, filter, key, field_type, rules, read_counts);
    Ok(facets.await?.counts)
}

/// Like `count_facet_values`, but reads the values of only the most frequent indexed terms: the
/// minimum of `read_counts`, and up to its maximum those that tie with them.
pub async fn count_frequent_values(
    runtime: &Runtime,
    views: &Views,
    filter: &Filter,
    key: &JsonPath,
    field_type: FieldType,
    rules: ValueRules,
    read_counts: RangeInclusive<usize>,
) -> Result<PartialFacets> {
    let selection = Selection::new(runtime, views, filter.clone()).await?;
    let mut rows = selection.find_matching_rows().await?;
    let indexes = Vec::from_iter(views.iter().map(|view| {
        (view.get_field_index(key)).filter(|index| index.get_field_type() == field_type)
    }));
    let (totals, _samples) = count_indexed_rows(&selection, &indexes, rules, &mut rows).await?;
    let cost_ns = totals.len() as f64 * COUNTING_COST_NS;
    let job = move |_: &Selection| select_samples(totals, read_counts);
    let (samples, term_counts) = selection.run_job(cost_ns, job).await;

    let uncounted_candidates = iterate_all_rows(&rows);
    let mut batches = Batches::new(samples.keys().copied().chain(uncounted_candidates));
    let mut counts = FacetCounts::new();
    while counts.len() <= limits::FACET_VALUE_COUNT.max
        && let Some(batch) = batches.read_next_payloads(views).await?
    {
        for (candidate, payload) in batch {
            let (sample, mut added_bytes) = (samples.get(&candidate), 0);
            let mut row_terms = BTreeSet::new();
            for (term, value) in extract_facet_values(key, field_type.clone(), rules, &payload) {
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
    Ok(PartialFacets {
        counts,
        term_counts,
    })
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
    for (shard_index, rows) in shard_rows.iter_mut().enumerate() {
        let Some(index) = indexes[shard_index].cloned() else {
            continue;
        };
        let (key_count, key_counts) =
            match selection.filter.is_empty() && index.has_all_values(rules) {
                true => (
                    count_all_keys(selection, &index, std::mem::take(rows)).await,
                    None,
                ),
                false => {
                    let counts = count_row_keys(selection, &index, rules, rows).await?;
                    (counts.count_keys(), Some(counts))
                }
            };
        limits::FACET_VALUE_COUNT.check_value(key_count)?;
        let term_count = totals.len() + key_count;
        memory.resize_to(term_count * SAMPLE_BYTES).await?;
        let job = move |_: &Selection| match key_counts {
            Some(counts) => add_term_counts(totals, shard_index, index.list_term_counts(counts)),
            None => add_term_counts(totals, shard_index, index.iterate_term_counts()),
        };
        totals = selection
            .run_job(term_count as f64 * COUNTING_COST_NS, job)
            .await;
        limits::FACET_VALUE_COUNT.check_value(totals.len())?;
        tokio::task::yield_now().await;
    }
    memory.resize_to(totals.len() * SAMPLE_BYTES).await?;
    Ok((totals, memory))
}

/// Stops above `limits::FACET_VALUE_COUNT`. `rows` are all rows of the shard.
async fn count_all_keys(selection: &Arc<Selection>, index: &FieldIndex, rows: RowSet) -> usize {
    let cost_ns = index.compute_mean_value_count() * rows.len() as f64 * POSTING_COST_NS;
    let (index, max_count) = (index.clone(), limits::FACET_VALUE_COUNT.max + 1);
    let job = move |_: &Selection| index.iterate_term_counts().take(max_count).count();
    selection.run_job(cost_ns, job).await
}

/// Leaves in `uncounted_rows` those that `index` cannot count.
async fn count_row_keys(
    selection: &Arc<Selection>,
    index: &FieldIndex,
    rules: ValueRules,
    uncounted_rows: &mut RowSet,
) -> Result<KeyCounts> {
    let rows = std::mem::take(uncounted_rows);
    let mut rows = rows.iter();
    let (mut counts, mut memory) = (KeyCounts::default(), TemporaryMemory::default());
    while let Some((chunk, value_count)) = take_chunk(&mut rows, index) {
        memory
            .resize_to((counts.count_keys() + value_count) * KEY_COUNT_BYTES)
            .await?;
        let index = index.clone();
        let job = move |_: &Selection| (index.count_keys(&chunk, rules, &mut counts), counts);
        let skipped_rows;
        (skipped_rows, counts) = selection
            .run_job(value_count as f64 * COUNTING_COST_NS, job)
            .await;
        uncounted_rows.extend(skipped_rows);
        limits::FACET_VALUE_COUNT.check_value(counts.count_keys())?;
        tokio::task::yield_now().await;
    }
    Ok(counts)
}

/// `counts` must be sorted by term.
fn add_term_counts(
    totals: TermTotals,
    shard_index: usize,
    counts: impl Iterator<Item = TermCount>,
) -> TermTotals {
    let counts = counts.map(|count| {
        let row = count.sample_row;
        (count.term, Candidate { shard_index, row }, count.row_count)
    });
    let terms = (totals.into_iter()).merge_by(counts, |left, right| left.0 <= right.0);
    let totals = terms.coalesce(|left, right| match left.0 == right.0 {
        true => Ok((left.0, left.1, left.2 + right.2)),
        false => Err((left, right)),
    });
    totals.collect()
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

/// Returns the samples of the terms that `read_counts` selects, and the counts of the others. The
/// terms of each list are sorted.
fn select_samples(
    totals: TermTotals,
    read_counts: RangeInclusive<usize>,
) -> (Samples, Vec<(Term, u64)>) {
    let ranks = totals.iter().map(|&(term, _, total)| (total, term));
    let min_total = find_kth_largest(ranks.clone().map(|rank| rank.0), *read_counts.start());
    let min_rank = find_kth_largest(ranks, *read_counts.end());
    let (mut samples, mut term_counts) = (Samples::new(), Vec::new());
    for (term, candidate, total) in totals {
        match Some(total) >= min_total && Some((total, term)) >= min_rank {
            true => samples.entry(candidate).or_default().push((term, total)),
            false => term_counts.push((term, total)),
        }
    }
    (samples, term_counts)
}

/// Returns `None` unless there are more than `count` items.
fn find_kth_largest<T: Ord>(items: impl ExactSizeIterator<Item = T>, count: usize) -> Option<T> {
    (items.len() > count).then(|| items.k_largest_relaxed(count).last())?
}

/// Returns the `limit` most frequent values, by descending count and then by value. Returns `None`
/// if a term whose value no result has may be among them.
pub fn merge_facet_counts(
    results: Vec<PartialFacets>,
    limit: usize,
) -> Result<Option<Vec<FacetHit>>> {
    let (mut values, mut term_lists) = (FacetCounts::new(), Vec::new());
    for PartialFacets {
        counts,
        term_counts,
    } in results
    {
        limits::FACET_VALUE_COUNT.check_value(counts.len())?;
        term_lists.push(term_counts);
        for (value, count) in counts {
            *values.entry(value).or_default() += count;
        }
    }
    let terms = term_lists
        .into_iter()
        .kmerge()
        .coalesce(|left, right| match left.0 == right.0 {
            true => Ok((left.0, left.1 + right.1)),
            false => Err((left, right)),
        });
    let mut terms = terms.collect_vec();
    if !terms.is_empty() {
        for (value, count) in &mut values {
            let find_index = |term| terms.binary_search_by_key(&term, |term| term.0).ok();
            if let Some(index) = Term::list_facet_terms(value)
                .into_iter()
                .find_map(find_index)
            {
                *count += std::mem::take(&mut terms[index].1);
            }
        }
    }
    let hit_count = limit.min(values.len());
    let hits = values
        .into_iter()
        .map(|(value, count)| (Reverse(count), value))
        .k_smallest(hit_count)
        .map(|(Reverse(point_count), value)| FacetHit { value, point_count })
        .collect_vec();
    let min_count = hits
        .get(limit.saturating_sub(1))
        .map_or(1, |hit| hit.point_count);
    Ok(terms
        .iter()
        .all(|&(_, count)| count < min_count)
        .then_some(hits))
}
