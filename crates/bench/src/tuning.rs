//! Finds the lowest search effort that reaches a target recall, on queries that are not reported.

use std::time::Instant;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::catalog::FilterKind;
use crate::checker::{SearchAnswer, Violations, check_searches};
use crate::load::Workload;
use crate::queries::{QueryKey, QuerySet};
use crate::requests::{SearchEffort, parse_hits};

pub const TUNING_QUERY_COUNT: usize = 600;
const CONCURRENT_SEARCH_COUNT: usize = 16;

/// `hnsw_ef` as a multiple of the limit, and the oversampling factor, by ascending cost.
const EFFORT_LEVELS: [(f64, f64); 16] = [
    (1.0, 1.0),
    (1.3, 1.0),
    (1.6, 1.0),
    (2.0, 1.0),
    (2.5, 1.5),
    (3.2, 2.0),
    (4.0, 3.0),
    (5.0, 4.0),
    (6.4, 5.0),
    (8.0, 6.0),
    (10.0, 8.0),
    (13.0, 10.0),
    (20.0, 16.0),
    (32.0, 24.0),
    (64.0, 48.0),
    (160.0, 120.0),
];

pub fn iterate_effort_levels(limit: usize) -> impl Iterator<Item = SearchEffort> {
    let to_effort = move |(ef_factor, oversampling): (f64, f64)| SearchEffort {
        limit,
        hnsw_ef: Some((ef_factor * limit as f64).round() as u64),
        oversampling: Some(oversampling),
    };
    EFFORT_LEVELS.into_iter().map(to_effort)
}

pub async fn tune_effort(
    workload: &Workload,
    queries: &QuerySet,
    filter_kinds: &[FilterKind],
    limit: usize,
    target_recall: f64,
    violations: &mut Violations,
) -> Result<SearchEffort> {
    for effort in iterate_effort_levels(limit) {
        let keys = (0..queries.get_row_count()).zip(filter_kinds.iter().cycle());
        let answers: Vec<_> = futures::stream::iter(keys)
            .map(|(row, &filter_kind)| {
                fetch_answer(
                    workload,
                    queries,
                    QueryKey {
                        row,
                        filter_kind,
                        limit,
                    },
                    effort,
                )
            })
            .buffer_unordered(CONCURRENT_SEARCH_COUNT)
            .try_collect()
            .await?;
        let (recall, new_violations) = check_searches(
            &workload.catalog,
            &workload.ledger.read(),
            queries,
            &answers.iter().collect_vec(),
        );
        violations.merge_violations(new_violations);
        eprintln!("Tuning: {effort:?}: recall {:.4}", recall.mean);
        if recall.mean >= target_recall {
            return Ok(effort);
        }
    }
    bail!("no search effort reaches --target-recall {target_recall}")
}

async fn fetch_answer(
    workload: &Workload,
    queries: &QuerySet,
    key: QueryKey,
    effort: SearchEffort,
) -> Result<SearchAnswer> {
    let sent_at = Instant::now();
    let search = workload.client.send_bulk_request(|mut points| async move {
        points
            .query(workload.requests.build_search(queries, key, effort))
            .await
    });
    let hits = parse_hits(search.await?);
    Ok(SearchAnswer {
        key,
        interval: sent_at..Instant::now(),
        hits,
    })
}
