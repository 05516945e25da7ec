//! Matching points in the order of a payload field.

use std::{cmp::Ordering, collections::BinaryHeap, ops::RangeInclusive, sync::Arc};

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{
    ClusterVersion, FieldType, Filter, JsonPath, OrderBy, PointId, Projection, Record, Result,
};
use liveshard_payload_index::{FieldIndex, FieldOrder, FieldValues, Rank, extract_values};
use liveshard_rows::Row;
use liveshard_runtime::{Runtime, request_scope::reserve_temporary_memory};
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    batch_reader::{Batches, iterate_all_rows},
    retrieve::read_records,
    selection::{MAX_INLINE_COST_NS, Selection},
};

/// The approximate cost of testing and sorting one value.
const VALUE_COST_NS: f64 = 100.0;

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
        field_type: *field_type,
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
    let mut entries = scan_payloads(
        &selection,
        indexes.as_deref(),
        &order_by.key,
        order,
        start_rank,
        *limit,
    )
    .await?;
    if let Some(indexes) = indexes {
        let indexed_entries =
            traverse_indexes(&selection, indexes, order, start_rank, *limit).await?;
        entries = itertools::merge(entries, indexed_entries)
            .dedup()
            .take(*limit)
            .collect();
    }
    let candidates: Vec<_> = entries.iter().map(|(_, _, candidate)| *candidate).collect();
    let mut records = read_records(views, &candidates, &request.projection).await?;
    for (record, (rank, _, _)) in records.iter_mut().zip_eq(entries) {
        record.order_value = Some(order.decode_rank(rank));
    }
    Ok(records)
}

/// Tests consecutive ranges of ranks, of growing size, until `limit` entries match.
async fn traverse_indexes(
    selection: &Arc<Selection>,
    indexes: Arc<[FieldIndex]>,
    order: FieldOrder,
    start_rank: Rank,
    limit: usize,
) -> Result<Vec<Entry>> {
    let mut matches = Vec::new();
    let (mut next_rank, mut value_count) = (Some(start_rank), limit);
    while matches.len() < limit
        && let Some(start_rank) = next_rank
    {
        let (job_indexes, indexes) = (indexes.clone(), indexes.clone());
        let job = move |selection: &Selection| {
            collect_rows(selection, &job_indexes, order, start_rank, value_count)
        };
        // A range includes all ties of its last rank, and those can be all rows.
        let cost_ns = match selection.binding_cost_ns + selection.row_count as f64 * VALUE_COST_NS {
            max_cost_ns @ ..=MAX_INLINE_COST_NS => max_cost_ns,
            _ => f64::INFINITY,
        };
        let (rows, ranks) = selection.run_job(cost_ns, job).await;
        let (row_count, end_rank) = (rows.iter().map(Vec::len).sum::<usize>(), *ranks.end());
        let _entries = reserve_temporary_memory(2 * row_count * size_of::<Entry>()).await?;
        let job =
            move |selection: &Selection| sort_entries(selection, &indexes, order, rows, ranks);
        let entries = selection
            .run_job(row_count as f64 * VALUE_COST_NS, job)
            .await;
        let missing_count = limit - matches.len();
        matches.extend(
            selection
                .take_matches(&entries, |(_, _, candidate)| candidate, missing_count)
                .await?,
        );
        next_rank = end_rank.checked_add(1);
        value_count *= 4;
    }
    Ok(matches)
}

/// Returns a range from `start_rank`, and each shard's rows in it that the indexes do not rule out.
/// The range has `value_count` values in some shard, or is unbounded if sorting all matches costs
/// less.
fn collect_rows(
    selection: &Selection,
    indexes: &[FieldIndex],
    order: FieldOrder,
    start_rank: Rank,
    value_count: usize,
) -> (Vec<Vec<Row>>, RangeInclusive<Rank>) {
    let sorting_cost_ns = selection.estimate.materialization_cost_ns
        + selection.estimate.possible_count * VALUE_COST_NS;
    let mut ranks = start_rank..=Rank::MAX;
    let rows: Vec<Vec<Row>> =
        if sorting_cost_ns < (value_count * indexes.len()) as f64 * VALUE_COST_NS {
            let matches = selection.find_possible_matches().into_iter();
            matches
                .map(|matches| matches.possible_rows.iter().collect())
                .collect()
        } else {
            let end_ranks = indexes
                .iter()
                .map(|index| order.find_end_rank(index, start_rank, value_count));
            ranks = start_rank..=end_ranks.fold(Rank::MAX, Rank::min);
            let filters = selection.bind_lazily();
            let find_rows = |(shard_index, index)| {
                let mut rows = order.find_rows(index, &ranks);
                rows.retain(|&row| filters.get_filter(shard_index).is_possible_match(row));
                rows
            };
            indexes.iter().enumerate().map(find_rows).collect()
        };
    (rows, ranks)
}

fn sort_entries(
    selection: &Selection,
    indexes: &[FieldIndex],
    order: FieldOrder,
    rows: Vec<Vec<Row>>,
    ranks: RangeInclusive<Rank>,
) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (shard_index, rows) in rows.into_iter().enumerate() {
        for row in rows {
            let id = selection.views[shard_index].get_id(row);
            let (index, candidate) = (&indexes[shard_index], Candidate { shard_index, row });
            let to_entry = |rank| ranks.contains(&rank).then_some((rank, id, candidate));
            if selection.cluster_version >= ClusterVersion::V2 {
                entries.extend(order.iterate_row_ranks(index, row).filter_map(to_entry));
            } else if !index.get_outdated_rows().contains(row) {
                let values = index.get_row_values(row);
                entries.extend(iterate_ranks(selection, order, values).filter_map(to_entry));
            }
        }
    }
    entries.sort_unstable();
    entries
}

/// In cluster version 1, omits the values that nodes of release 0.1.0 omit from their shards.
fn iterate_ranks(
    selection: &Selection,
    order: FieldOrder,
    mut values: FieldValues,
) -> impl Iterator<Item = Rank> {
    if selection.cluster_version < ClusterVersion::V2 {
        values.remove_v2_terms();
    }
    order.iterate_value_ranks(values)
}

/// Returns the first entries of the rows whose values `indexes` may lack: the outdated rows, or
/// all rows while an index is still being built.
async fn scan_payloads(
    selection: &Arc<Selection>,
    indexes: Option<&[FieldIndex]>,
    key: &JsonPath,
    order: FieldOrder,
    start_rank: Rank,
    limit: usize,
) -> Result<Vec<Entry>> {
    if indexes.is_some_and(|indexes| {
        indexes
            .iter()
            .all(|index| index.get_outdated_rows().is_empty())
    }) {
        return Ok(Vec::new());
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
    let mut entries = BinaryHeap::new();
    while let Some(batch) = batches.read_next_payloads(&selection.views).await? {
        for (candidate, payload) in batch {
            let id = selection.views[candidate.shard_index].get_id(candidate.row);
            let values = extract_values(key, order.field_type, &payload.to_object());
            for rank in iterate_ranks(selection, order, values).filter(|&rank| rank >= start_rank) {
                entries.push((rank, id, candidate));
                if entries.len() > limit {
                    entries.pop();
                }
            }
        }
    }
    Ok(entries.into_sorted_vec())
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
