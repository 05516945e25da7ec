//! The number of matching points per value of a payload field.

use std::{cmp::Reverse, collections::BTreeMap};

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{FacetHit, FieldType, Filter, JsonPath, MatchValue, Result, limits};
use liveshard_payload_index::{Term, ValueRules, extract_facet_values};
use liveshard_rows::RowSet;
use liveshard_runtime::{
    Runtime,
    request_scope::{reserve_memory, reserve_temporary_memory},
};

use crate::{
    Views,
    batch_reader::{Batches, iterate_all_rows},
    selection::Selection,
};

/// The approximate cost of counting the indexed values of one row.
const COUNTING_COST_NS: f64 = 50.0;
/// The approximate memory of one term in `Samples`.
const SAMPLE_BYTES: usize = 256;

pub type FacetCounts = BTreeMap<MatchValue, u64>;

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
    let cost_ns = rows.iter().map(RowSet::len).sum::<usize>() as f64 * COUNTING_COST_NS;
    let job_key = key.clone();
    let job = move |selection: &Selection| {
        (
            count_indexed_rows(&selection.views, &job_key, field_type, rules, &mut rows),
            rows,
        )
    };
    let (term_counts, uncounted_rows) = selection.run_job(cost_ns, job).await;
    let term_counts = term_counts?;
    let _samples = reserve_temporary_memory(term_counts.len() * SAMPLE_BYTES).await?;
    let cost_ns = term_counts.len() as f64 * COUNTING_COST_NS;
    let samples = selection
        .run_job(cost_ns, |_| select_samples(term_counts))
        .await;

    let uncounted_candidates = iterate_all_rows(&uncounted_rows);
    let mut batches = Batches::new(samples.keys().copied().chain(uncounted_candidates));
    let mut counts = FacetCounts::new();
    while counts.len() <= limits::FACET_VALUE_COUNT.max
        && let Some(batch) = batches.read_next_payloads(views).await?
    {
        for (candidate, payload) in batch {
            let (sample, mut added_bytes) = (samples.get(&candidate), 0);
            for (term, value) in extract_facet_values(key, field_type, rules, &payload.to_object())
            {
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

/// Returns the terms of each shard, with one of their rows and their counts. Leaves in `rows` those
/// that no index could count.
fn count_indexed_rows(
    views: &Views,
    key: &JsonPath,
    field_type: FieldType,
    rules: ValueRules,
    rows: &mut [RowSet],
) -> Result<Vec<(Term, Candidate, u64)>> {
    let mut term_counts = Vec::new();
    for (shard_index, (view, rows)) in views.iter().zip_eq(rows).enumerate() {
        let Some(index) = view
            .get_field_index(key)
            .filter(|index| index.get_field_type() == field_type)
        else {
            continue;
        };
        let counts;
        (counts, *rows) = index.count_terms(rows, rules);
        limits::FACET_VALUE_COUNT.check_value(counts.len())?;
        term_counts.extend(counts.into_iter().map(|count| {
            let row = count.sample_row;
            (count.term, Candidate { shard_index, row }, count.row_count)
        }));
    }
    Ok(term_counts)
}

/// The terms of each sample are sorted.
fn select_samples(term_counts: Vec<(Term, Candidate, u64)>) -> Samples {
    let mut totals = BTreeMap::new();
    for (term, candidate, row_count) in term_counts {
        totals.entry(term).or_insert((candidate, 0)).1 += row_count;
    }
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
