//! Matching points in the order of a payload field.

use std::{cmp::Ordering, collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{FieldType, Filter, JsonPath, OrderBy, PointId, Projection, Record, Result};
use liveshard_payload_index::{FieldIndex, FieldOrder, ROW_TEST_COST_NS, Rank, encode_values};
use liveshard_rows::{Row, RowSet};
use liveshard_runtime::{
    Runtime,
    request_scope::{TemporaryMemory, reserve_temporary_memory},
};
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    batch_reader::{Batches, iterate_all_rows},
    retrieve::read_records,
    selection::{LOOKAHEAD_COPY_COUNT, MAX_LOOKAHEAD_COUNT, Selection},
};

/// The approximate cost of testing and sorting one value.
const VALUE_COST_NS: f64 = 100.0;
/// The approximate cost of skipping one value of a row.
const SKIP_COST_NS: f64 = 2.0;
/// The approximate cost of `FieldOrder::find_end_rank`.
const RANK_SEARCH_COST_NS: f64 = 3_000.0;
/// The memory of one result before its record is read: in a growing vector, merged, and as a row.
const MATCH_BYTES: usize = 3 * size_of::<Entry>();
/// A scan of payloads reserves memory for this many results at a time.
const RESERVATION_STEP_COUNT: usize = 256;

/// What a coordinator sends to each node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderRequest {
    pub order_by: OrderBy,
    /// The type of the field's index in the coordinator's map.
    pub field_type: FieldType,
    pub filter: Filter,
    pub limit: usize,
    pub projection: Projection,
}

/// One value of one point. The derived order is that of the result.
type Entry = (Rank, PointId, Candidate);

/// Returns the first `request.limit` records, each with its `order_value`.
pub async fn order_points(
    runtime: &Runtime,
    views: &Views,
    request: &OrderRequest,
) -> Result<Vec<Record>> {
    let OrderRequest {
        order_by,
        field_type,
        limit,
        ..
    } = request;
    let order = FieldOrder {
        is_float: *field_type == FieldType::Float,
        is_descending: order_by.is_descending,
    };
    let Some(start_rank) =
        (order_by.start_value).map_or(Some(0), |value| order.find_start_rank(value))
    else {
        return Ok(Vec::new());
    };
    let selection = Selection::new(runtime, views, request.filter.clone()).await?;
    let indexes: Option<Arc<[_]>> = (views.iter())
        .map(|view| {
            let index = view.get_field_index(&order_by.key);
            index
                .filter(|index| index.get_field_type() == *field_type)
                .cloned()
        })
        .collect();
    let (mut entries, _scanned_memory) = scan_payloads(
        &selection,
        indexes.as_deref(),
        (&order_by.key, field_type),
        order,
        start_rank,
        *limit,
    )
    .await?;
    let mut memory = TemporaryMemory::default();
    if let Some(indexes) = indexes {
        let indexed_entries;
        (indexed_entries, memory) =
            traverse_indexes(&selection, indexes, order, start_rank, *limit).await?;
        entries = itertools::merge(entries, indexed_entries)
            .dedup()
            .take(*limit)
            .collect();
    }
    let candidates: Vec<_> = entries.iter().map(|(_, _, candidate)| *candidate).collect();
    entries.shrink_to_fit();
    (memory.resize_to(size_of_val(&*entries) + size_of_val(&*candidates))).await?;
    let mut records = read_records(views, &candidates, &request.projection).await?;
    for (record, (rank, _, _)) in records.iter_mut().zip_eq(entries) {
        record.order_value = Some(order.decode_rank(rank));
    }
    Ok(records)
}

/// Tests consecutive runs of entries, of growing length, until `limit` match. Also returns the memory
/// of the matches.
async fn traverse_indexes(
    selection: &Arc<Selection>,
    indexes: Arc<[FieldIndex]>,
    order: FieldOrder,
    mut start_rank: Rank,
    limit: usize,
) -> Result<(Vec<Entry>, TemporaryMemory)> {
    let shard_count = indexes.len().max(1);
    let mut traversal = Traversal {
        rejected_rows: vec![RowSet::default(); indexes.len()],
        indexes,
        order,
        last_entry: None,
    };
    let (mut matches, mut memory) = (Vec::new(), TemporaryMemory::default());
    let mut value_count = limit;
    while matches.len() < limit {
        value_count = value_count.min(MAX_LOOKAHEAD_COUNT.div_ceil(shard_count));
        let job = move |selection: &Selection| {
            let round = traversal.plan_round(selection, start_rank, value_count);
            (traversal, round)
        };
        let round;
        (traversal, round) =
            (selection.run_job(shard_count as f64 * RANK_SEARCH_COST_NS, job)).await;
        let (end_rank, max_entry_count) = (*round.ranks.end(), round.max_entry_count);
        let byte_count = LOOKAHEAD_COPY_COUNT * max_entry_count * size_of::<Entry>();
        let _entries = reserve_temporary_memory(byte_count).await?;
        let cost_ns = round.cost_ns;
        let job = move |selection: &Selection| {
            let entries = traversal.select_entries(selection, &round);
            (traversal, entries)
        };
        let entries;
        (traversal, entries) = selection.run_job(cost_ns, job).await;
        let missing_count = limit - matches.len();
        let new_matches =
            (selection.take_matches(&entries, |(_, _, candidate)| candidate, missing_count))
                .await?;
        (memory.resize_to((matches.len() + new_matches.len()) * MATCH_BYTES)).await?;
        matches.extend(&new_matches);
        start_rank = match (entries.get(max_entry_count - 1), end_rank.checked_add(1)) {
            _ if matches.len() == limit => break,
            (Some(&(rank, _, _)), _) | (None, Some(rank)) => rank,
            (None, None) => break,
        };
        traversal.record_tests(&entries, &new_matches);
        value_count *= 4;
        tokio::task::yield_now().await;
    }
    Ok((matches, memory))
}

/// The state of `traverse_indexes` between its rounds.
struct Traversal {
    indexes: Arc<[FieldIndex]>,
    order: FieldOrder,
    /// The entries up to this one are tested.
    last_entry: Option<Entry>,
    /// The rows of each shard whose payloads do not match.
    rejected_rows: Vec<RowSet>,
}

struct Round {
    ranks: RangeInclusive<Rank>,
    /// Whether the rows are enumerated from the filter, and not from `ranks`.
    sorts_matches: bool,
    /// Not 0. `ranks` can have any number of entries, since it includes all ties of its last rank.
    max_entry_count: usize,
    /// The estimated cost of `Traversal::select_entries`.
    cost_ns: f64,
}

impl Traversal {
    /// The range from `start_rank` has `value_count` values in some shard, or is unbounded if
    /// sorting all matches costs less.
    fn plan_round(&self, selection: &Selection, start_rank: Rank, value_count: usize) -> Round {
        let (indexes, order, estimate) = (&self.indexes, self.order, selection.estimate);
        let values_per_row =
            (indexes.iter().map(FieldIndex::compute_mean_value_count)).fold(1.0, f64::max);
        let sorting_cost_ns = estimate.materialization_cost_ns
            + estimate.possible_count * values_per_row * VALUE_COST_NS;
        let entry_count = value_count * indexes.len();
        let sorts_matches = sorting_cost_ns < entry_count as f64 * VALUE_COST_NS;
        let end_ranks =
            (indexes.iter()).map(|index| order.find_end_rank(index, start_rank, value_count));
        let ranks = match sorts_matches {
            true => start_rank..=Rank::MAX,
            false => start_rank..=end_ranks.fold(Rank::MAX, Rank::min),
        };
        let ranked_count: usize = (indexes
            .iter()
            .map(|index| order.count_values(index, &ranks)))
        .sum();
        let matching_cost_ns = VALUE_COST_NS + values_per_row * SKIP_COST_NS;
        let traversal_cost_ns = selection.binding_cost_ns
            + ranked_count as f64
                * (ROW_TEST_COST_NS as f64 + selection.get_selectivity() * matching_cost_ns);
        Round {
            ranks,
            sorts_matches,
            max_entry_count: entry_count.min(ranked_count) + 1,
            cost_ns: if sorts_matches {
                sorting_cost_ns
            } else {
                traversal_cost_ns
            },
        }
    }

    /// Returns the first untested entries of `round` that the indexes do not rule out, sorted.
    fn select_entries(&self, selection: &Selection, round: &Round) -> Vec<Entry> {
        let filters = selection.bind_lazily();
        let matches = (round.sorts_matches).then(|| selection.find_possible_matches());
        let find_candidates = |shard_index: usize| {
            let mut rows: Vec<Row> = match &matches {
                Some(matches) => matches[shard_index].possible_rows.iter().collect(),
                None => (self.order).find_rows(&self.indexes[shard_index], &round.ranks),
            };
            rows.retain(|&row| {
                !self.rejected_rows[shard_index].contains(row)
                    && (round.sorts_matches
                        || filters.get_filter(shard_index).is_possible_match(row))
            });
            (rows.into_iter()).map(move |row| Candidate { shard_index, row })
        };
        let find_entries = |candidate: Candidate| {
            let id = selection.views[candidate.shard_index].get_id(candidate.row);
            self.order
                .iterate_row_ranks(&self.indexes[candidate.shard_index], candidate.row)
                .filter(|rank| round.ranks.contains(rank))
                .map(move |rank| (rank, id, candidate))
        };
        (0..self.indexes.len())
            .flat_map(find_candidates)
            .flat_map(find_entries)
            .filter(|&entry| Some(entry) > self.last_entry)
            .k_smallest_relaxed(round.max_entry_count)
            .collect()
    }

    /// `matches` must be all matches of `entries`, in the same order.
    fn record_tests(&mut self, entries: &[Entry], matches: &[Entry]) {
        let mut matches = matches.iter().peekable();
        for entry @ (_, _, candidate) in entries {
            if matches.next_if_eq(&entry).is_none() {
                self.rejected_rows[candidate.shard_index].insert(candidate.row);
            }
            self.last_entry = Some(*entry);
        }
    }
}

/// Returns the first entries of the rows whose values `indexes` may lack: the outdated rows, or
/// all rows while an index is still being built. Also returns their memory.
async fn scan_payloads(
    selection: &Arc<Selection>,
    indexes: Option<&[FieldIndex]>,
    (key, field_type): (&JsonPath, &FieldType),
    order: FieldOrder,
    start_rank: Rank,
    limit: usize,
) -> Result<(Vec<Entry>, TemporaryMemory)> {
    if indexes.is_some_and(|indexes| {
        indexes
            .iter()
            .all(|index| index.get_outdated_rows().is_empty())
    }) {
        return Ok(Default::default());
    }
    let mut rows = selection.find_matching_rows().await?;
    for (rows, index) in rows.iter_mut().zip(indexes.unwrap_or_default()) {
        *rows = index
            .get_outdated_rows()
            .iter()
            .filter(|&row| rows.contains(row))
            .collect();
    }
    let mut batches = Batches::new(iterate_all_rows(&rows));
    let (mut entries, mut memory) = (BTreeSet::new(), TemporaryMemory::default());
    while let Some(batch) = batches.read_next_payloads(&selection.views).await? {
        for (candidate, payload) in batch {
            let id = selection.views[candidate.shard_index].get_id(candidate.row);
            for element in key.iterate_elements(&payload) {
                let values = encode_values(field_type.clone(), &[&element]);
                let ranks = order.iterate_value_ranks(values);
                entries.extend(
                    (ranks.filter(|&rank| rank >= start_rank)).map(|rank| (rank, id, candidate)),
                );
                if entries.len() > limit {
                    entries.pop_last();
                }
                let entry_count = entries.len().next_multiple_of(RESERVATION_STEP_COUNT);
                memory
                    .resize_to(entry_count.min(limit) * MATCH_BYTES)
                    .await?;
            }
        }
    }
    Ok((Vec::from_iter(entries), memory))
}

/// Compares two records of the results of one `OrderRequest`.
pub fn compare_ordered_records(order_by: &OrderBy, left: &Record, right: &Record) -> Ordering {
    let ordering = left
        .order_value
        .partial_cmp(&right.order_value)
        .expect("a payload holds no NaN");
    let ordering = if order_by.is_descending {
        ordering.reverse()
    } else {
        ordering
    };
    ordering.then(left.id.cmp(&right.id))
}

/// Each node must have used the same `limit`.
pub fn merge_ordered_records(
    results: Vec<Vec<Record>>,
    order_by: &OrderBy,
    limit: usize,
) -> Vec<Record> {
    let is_earlier =
        |left: &Record, right: &Record| compare_ordered_records(order_by, left, right).is_lt();
    itertools::kmerge_by(results, is_earlier)
        .take(limit)
        .collect()
}
