//! Matching points in id order.

use std::{
    ops::{Bound, RangeBounds},
    sync::Arc,
};

use itertools::Itertools;
use liveshard_index::Candidate;
use liveshard_model::{Filter, PointId, Record, Result, ScrollRequest};
use liveshard_runtime::{
    Runtime,
    request_scope::{TemporaryMemory, reserve_temporary_memory},
};
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    batch_reader::iterate_shard_rows,
    retrieve::read_records,
    selection::{LOOKAHEAD_COPY_COUNT, MAX_INLINE_COST_NS, MAX_LOOKAHEAD_COUNT, Selection},
};

/// Approximate costs per row: of a step in id order with its filter test, and of selecting the
/// lowest ids among materialized matches.
const TRAVERSAL_COST_NS: f64 = 80.0;
const SELECTION_COST_NS: f64 = 20.0;

/// The first round takes at most this many points more than the estimated matches.
const SURPLUS_POINT_COUNT: usize = 1_024;

/// One node's part of a `ScrollPage`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartialPage {
    pub records: Vec<Record>,
    pub next_start_id: Option<PointId>,
}

type LocatedPoint = (PointId, Candidate);

pub async fn scroll_points(
    runtime: &Runtime,
    views: &Views,
    request: &ScrollRequest,
) -> Result<PartialPage> {
    let selection = Selection::new(runtime, views, request.filter.clone()).await?;
    let start = request.start_id.map_or(Bound::Unbounded, Bound::Included);
    let (points, mut memory) = find_matching_points(&selection, start, request.limit + 1).await?;
    let next_start_id = points.get(request.limit).map(|(id, _)| *id);
    let mut candidates: Vec<_> = (points.into_iter().take(request.limit))
        .map(|(_, candidate)| candidate)
        .collect();
    candidates.shrink_to_fit();
    memory.resize_to(size_of_val(&*candidates)).await?;
    Ok(PartialPage {
        records: read_records(views, &candidates, &request.projection).await?,
        next_start_id,
    })
}

/// Returns the lowest `limit` ids from `start` that match `filter`, in ascending order. A shorter
/// result means that no further id matches.
pub async fn find_matching_ids(
    runtime: &Runtime,
    views: &Views,
    filter: &Filter,
    start: Bound<PointId>,
    limit: usize,
) -> Result<Vec<PointId>> {
    let selection = Selection::new(runtime, views, filter.clone()).await?;
    let (points, _memory) = find_matching_points(&selection, start, limit).await?;
    Ok(points.into_iter().map(|(id, _)| id).collect())
}

/// Also returns the memory of the points, with room for one copy.
async fn find_matching_points(
    selection: &Arc<Selection>,
    mut start: Bound<PointId>,
    limit: usize,
) -> Result<(Vec<LocatedPoint>, TemporaryMemory)> {
    let (mut matches, mut memory) = (Vec::new(), TemporaryMemory::default());
    let mut point_count = limit
        .min(selection.estimate.possible_count as usize + SURPLUS_POINT_COUNT)
        .min(MAX_LOOKAHEAD_COUNT);
    while matches.len() < limit {
        let byte_count = point_count.min(selection.row_count) * size_of::<LocatedPoint>();
        let _points = reserve_temporary_memory(LOOKAHEAD_COPY_COUNT * byte_count).await?;
        let points = find_possible_points(selection, start, point_count).await;
        let missing_count = limit - matches.len();
        let new_matches =
            (selection.take_matches(&points, |(_, candidate)| candidate, missing_count)).await?;
        (memory.resize_to(2 * (size_of_val(&*matches) + size_of_val(&*new_matches)))).await?;
        matches.extend(new_matches);
        let Some(&(last_id, _)) = points.get(point_count - 1) else {
            break;
        };
        start = Bound::Excluded(last_id);
        point_count = (point_count * 4).min(MAX_LOOKAHEAD_COUNT);
    }
    Ok((matches, memory))
}

/// Returns the first `point_count` points from `start` that the indexes do not rule out.
///
/// A traversal in id order suits dense matches, and sorting suits few. Matches may be correlated
/// with ids, so the traversal is abandoned once it has cost as much as the sorting would.
async fn find_possible_points(
    selection: &Arc<Selection>,
    start: Bound<PointId>,
    point_count: usize,
) -> Vec<LocatedPoint> {
    let sorting_cost_ns = selection.estimate.materialization_cost_ns
        + selection.estimate.possible_count * SELECTION_COST_NS;
    let inline_budget_ns = sorting_cost_ns.min(MAX_INLINE_COST_NS);
    if let Some(points) = traverse_ids(selection, start, point_count, inline_budget_ns) {
        return points;
    }
    let job = move |selection: &Selection| {
        if sorting_cost_ns > inline_budget_ns
            && let Some(points) = traverse_ids(selection, start, point_count, sorting_cost_ns)
        {
            return points;
        }
        sort_possible_matches(selection, start, point_count)
    };
    selection.run_job(sorting_cost_ns, job).await
}

/// Returns `None` if the expected or the actual cost exceeds `budget_ns`.
fn traverse_ids(
    selection: &Selection,
    start: Bound<PointId>,
    point_count: usize,
    budget_ns: f64,
) -> Option<Vec<LocatedPoint>> {
    let max_step_count = (budget_ns - selection.binding_cost_ns) / TRAVERSAL_COST_NS;
    if max_step_count * selection.get_selectivity() < point_count as f64 {
        return None;
    }
    let start_id = match start {
        Bound::Included(id) | Bound::Excluded(id) => Some(id),
        Bound::Unbounded => None,
    };
    let filters = selection.bind_lazily();
    let mut all_points = selection
        .views
        .iter()
        .enumerate()
        .map(|(shard_index, view)| {
            view.iterate_points(start_id)
                .map(move |(id, row)| (id, Candidate { shard_index, row }))
        })
        .kmerge()
        .skip_while(|(id, _)| start == Bound::Excluded(*id));
    let points: Vec<_> = all_points
        .by_ref()
        .take(max_step_count as usize)
        .filter(|(_, candidate)| {
            filters
                .get_filter(candidate.shard_index)
                .is_possible_match(candidate.row)
        })
        .take(point_count)
        .collect();
    (points.len() == point_count || all_points.next().is_none()).then_some(points)
}

fn sort_possible_matches(
    selection: &Selection,
    start: Bound<PointId>,
    point_count: usize,
) -> Vec<LocatedPoint> {
    selection
        .find_possible_matches()
        .iter()
        .enumerate()
        .flat_map(|(shard_index, matches)| iterate_shard_rows(shard_index, &matches.possible_rows))
        .map(|candidate| {
            (
                selection.views[candidate.shard_index].get_id(candidate.row),
                candidate,
            )
        })
        .filter(|(id, _)| (start, Bound::Unbounded).contains(id))
        .k_smallest_relaxed(point_count.min(selection.row_count))
        .collect()
}
