//! The recall of some queries as a function of the probe budget.

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{ProbeBudget, ProbeRound, SearchEffort};
use liveshard_read::SampledQuery;
use liveshard_routing::CollectionResult;

use crate::{miss_counts::MissCounts, recall::RecallProbe};

/// Later rounds may supply at most this much of the recall that selects a budget. Otherwise the lowest
/// budget would pass, since it sends most queries to the second round, which costs far more.
const MAX_LATER_ROUND_GAIN: f32 = 0.015;

/// Keeps the logarithm of a miss rate finite.
const MIN_MISS_RATE: f32 = 0.002;

#[derive(Clone, Copy)]
struct CurvePoint {
    list_count: u32,
    first_round_recall: f32,
    recall: f32,
}

impl CurvePoint {
    fn compute_limited_recall(self) -> f32 {
        (self.recall).min(self.first_round_recall + MAX_LATER_ROUND_GAIN)
    }
}

/// Has at least one point. They are in ascending order of their list counts.
pub(crate) struct RecallCurve(Vec<CurvePoint>);

impl RecallCurve {
    /// Compares searches at each of the ascending `list_counts` with the second round of `reference_count`.
    /// With a `concurrency` of 1, client requests do not wait.
    pub async fn measure_queries(
        probe: &RecallProbe<'_>,
        queries: &[SampledQuery],
        list_counts: &[u32],
        reference_count: u32,
        concurrency: usize,
    ) -> CollectionResult<Self> {
        let measurements =
            (queries.iter()).map(|query| count_misses(probe, query, list_counts, reference_count));
        let measurements = stream::iter(Vec::from_iter(measurements)).buffered(concurrency);
        let measurements: Vec<_> = measurements.try_collect().await?;
        let compute_recall = |index: usize, round_index: usize| {
            let mut miss_counts = MissCounts::default();
            for (query, counts) in queries.iter().zip(&measurements) {
                if let Some(counts) = counts.get(index) {
                    miss_counts.add_search(&query.filter, counts[round_index]);
                }
            }
            miss_counts.compute_recall(probe.count_neighbors())
        };
        let create_point = |(index, &list_count)| CurvePoint {
            list_count,
            first_round_recall: compute_recall(index, 0),
            recall: compute_recall(index, 1),
        };
        Ok(Self(
            list_counts.iter().enumerate().map(create_point).collect(),
        ))
    }

    /// Returns the recall of all rounds at the largest measured count that is at most `list_count`.
    pub fn get_recall(&self, list_count: u32) -> f32 {
        let point_count = (self.0).partition_point(|point| point.list_count <= list_count);
        self.0[point_count.saturating_sub(1)].recall
    }

    /// Returns the lowest list count that reaches `target_recall`, if a measured one does. Between two
    /// measured counts, the miss rate is taken to be a power of the count.
    pub fn find_list_count(&self, target_recall: f32) -> Option<u32> {
        let is_sufficient = |point: &CurvePoint| point.compute_limited_recall() >= target_recall;
        let index = self.0.iter().position(is_sufficient)?;
        let (low, high) = (self.0[index.saturating_sub(1)], self.0[index]);
        if index == 0 {
            return Some(high.list_count);
        }
        let [low_miss, high_miss, target_miss] = [
            low.compute_limited_recall(),
            high.compute_limited_recall(),
            target_recall,
        ]
        .map(|recall| (1.0 - recall).max(MIN_MISS_RATE).ln());
        let weight = (low_miss - target_miss) / (low_miss - high_miss);
        let ratio = high.list_count as f32 / low.list_count as f32;
        Some(((low.list_count as f32 * ratio.powf(weight)).ceil() as u32).min(high.list_count))
    }
}

/// Returns the misses of the first round and of all rounds for each of `list_counts`, or nothing if `query`
/// has too few hits. Its searches follow each other at once, because a write between them can look like a miss.
async fn count_misses(
    probe: &RecallProbe<'_>,
    query: &SampledQuery,
    list_counts: &[u32],
    reference_count: u32,
) -> CollectionResult<Vec<[usize; 2]>> {
    let create_effort =
        |list_count, round| SearchEffort::Budgeted(100, ProbeBudget { list_count, round });
    let reference_effort = create_effort(reference_count, ProbeRound::Second);
    let Some(threshold) = probe.find_threshold(query, reference_effort).await? else {
        return Ok(Vec::new());
    };
    let mut miss_counts = vec![[0; 2]; list_counts.len()];
    for (&list_count, counts) in list_counts.iter().zip(&mut miss_counts) {
        let count_round_misses =
            |round| probe.count_misses(query, threshold, create_effort(list_count, round));
        // Further lists and rounds hardly ever lose a neighbor.
        let first_count @ 1.. = count_round_misses(ProbeRound::First).await? else {
            break;
        };
        *counts = [first_count, count_round_misses(ProbeRound::All).await?];
    }
    Ok(miss_counts)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each element has a list count, and the recalls of the first round and of all rounds.
    fn create_curve(points: &[(u32, f32, f32)]) -> RecallCurve {
        let create_point = |&(list_count, first_round_recall, recall)| CurvePoint {
            list_count,
            first_round_recall,
            recall,
        };
        RecallCurve(points.iter().map(create_point).collect())
    }

    #[test]
    fn list_count_is_interpolated_between_measured_counts() {
        let curve = create_curve(&[(50, 0.92, 0.92), (100, 0.96, 0.96), (200, 0.98, 0.98)]);
        assert_eq!(curve.find_list_count(0.97), Some(134));
        assert_eq!(curve.find_list_count(0.9), Some(50));
        assert_eq!(curve.find_list_count(0.99), None);
        assert_eq!(curve.get_recall(100), 0.96);
    }

    #[test]
    fn later_rounds_cannot_replace_the_first_one() {
        let curve = create_curve(&[(8, 0.7, 0.99), (16, 0.94, 0.975), (32, 0.97, 0.98)]);
        assert_eq!(curve.find_list_count(0.97), Some(23));
    }
}
