//! Finds the lowest search effort that reaches a target recall, on queries that are not reported.

use std::time::Instant;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use liveshard_load_generator::catalog::FilterKind;
use liveshard_load_generator::checker::{SearchAnswer, Violations, check_searches};
use liveshard_load_generator::queries::{QueryKey, QuerySet};
use liveshard_load_generator::requests::{SearchEffort, parse_hits};
use liveshard_load_generator::workload::Workload;

pub const TUNING_QUERY_COUNT: usize = 600;
const CONCURRENT_SEARCH_COUNT: usize = 16;
const BISECTION_COUNT: usize = 3;
const NEGLIGIBLE_RECALL_LOSS: f64 = 0.002;

/// `hnsw_ef` as a multiple of the limit, and the oversampling factor.
type EffortLevel = (f64, f64);

/// By ascending cost.
const EFFORT_LEVELS: [EffortLevel; 16] = [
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
    EFFORT_LEVELS
        .into_iter()
        .map(move |level| build_effort(limit, level))
}

fn build_effort(limit: usize, (ef_factor, oversampling): EffortLevel) -> SearchEffort {
    SearchEffort {
        limit,
        hnsw_ef: Some((ef_factor * limit as f64).ceil() as u64),
        oversampling: Some(oversampling),
    }
}

pub async fn tune_effort(
    workload: &Workload,
    queries: &QuerySet,
    filter_kinds: &[FilterKind],
    limit: usize,
    target_recall: f64,
    violations: &mut Violations,
) -> Result<SearchEffort> {
    let measure_recall = async |level| {
        let effort = build_effort(limit, level);
        let keys = (0..queries.get_row_count())
            .zip(filter_kinds.iter().cycle())
            .map(|(row, &filter_kind)| QueryKey {
                row,
                filter_kind,
                limit,
            });
        let answers: Vec<_> = futures::stream::iter(keys)
            .map(|key| fetch_answer(workload, queries, key, effort))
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
        Ok(recall.mean)
    };
    let level = find_lowest_level(target_recall, measure_recall).await?;
    Ok(build_effort(limit, level))
}

async fn find_lowest_level(
    target_recall: f64,
    mut measure_recall: impl AsyncFnMut(EffortLevel) -> Result<f64>,
) -> Result<EffortLevel> {
    let mut low = (0.0, 1.0);
    for mut high in EFFORT_LEVELS {
        let recall = measure_recall(high).await?;
        if recall < target_recall {
            low = high;
            continue;
        }
        // The levels suit 1-bit codes. Finer codes need less oversampling.
        let min_recall = target_recall.max(recall - NEGLIGIBLE_RECALL_LOSS);
        while let reduced = (high.0, f64::max(1.0, high.1 / 1.5))
            && reduced.1 < high.1
            && measure_recall(reduced).await? >= min_recall
        {
            high = reduced;
        }
        low.1 = f64::min(low.1, high.1);
        for _ in 0..BISECTION_COUNT {
            let middle = (f64::midpoint(low.0, high.0), f64::midpoint(low.1, high.1));
            if measure_recall(middle).await? >= target_recall {
                high = middle;
            } else {
                low = middle;
            }
        }
        return Ok(high);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn tuning_minimizes_both_parameters() {
        let measure_recall = async |(ef_factor, oversampling): EffortLevel| {
            Ok(f64::min(ef_factor / 15.0, 1.0) * f64::min(oversampling / 2.0, 1.0))
        };
        let (ef_factor, oversampling) = find_lowest_level(0.95, measure_recall).await.unwrap();
        assert!((14.25..15.0).contains(&ef_factor), "{ef_factor}");
        assert!((2.0..3.0).contains(&oversampling), "{oversampling}");
    }

    #[tokio::test]
    async fn unreachable_recall_is_an_error() {
        let error = find_lowest_level(0.95, async |_| Ok(0.9))
            .await
            .unwrap_err();
        assert!(error.to_string().contains("--target-recall 0.95"));
    }
}
