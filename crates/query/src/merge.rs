//! Merging of the results that nodes return for disjoint sets of shards.

use std::collections::BTreeMap;

use liveshard_model::{Distance, PointId, Record, ScoredRecord, ScrollPage};

use crate::{PartialPage, rescoring::compare_scored_records};

/// Each node must have searched with the limit `offset + limit`.
pub fn merge_search_results(
    results: impl IntoIterator<Item = Vec<ScoredRecord>>,
    distance: Distance,
    offset: usize,
    limit: usize,
) -> Vec<ScoredRecord> {
    let is_better = |left: &ScoredRecord, right: &ScoredRecord| {
        compare_scored_records(distance, left, right).is_lt()
    };
    itertools::kmerge_by(results, is_better)
        .skip(offset)
        .take(limit)
        .collect()
}

/// Each node must have scrolled with the same `limit`.
pub fn merge_scroll_pages(
    pages: impl IntoIterator<Item = PartialPage>,
    limit: usize,
) -> ScrollPage {
    let (records, next_start_ids): (Vec<_>, Vec<_>) = pages
        .into_iter()
        .map(|page| (page.records, page.next_start_id))
        .unzip();
    let mut records =
        itertools::kmerge_by(records, |left: &Record, right: &Record| left.id < right.id);
    ScrollPage {
        records: records.by_ref().take(limit).collect(),
        next_start_id: next_start_ids
            .into_iter()
            .flatten()
            .chain(records.next().map(|record| record.id))
            .min(),
    }
}

/// Orders the records by the first occurrence of their ids in `ids`.
pub fn merge_retrieved_records(
    results: impl IntoIterator<Item = Vec<Record>>,
    ids: &[PointId],
) -> Vec<Record> {
    let mut records: BTreeMap<_, _> = results
        .into_iter()
        .flatten()
        .map(|record| (record.id, record))
        .collect();
    ids.iter().filter_map(|id| records.remove(id)).collect()
}
