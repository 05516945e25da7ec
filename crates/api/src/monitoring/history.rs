//! An hour of the request rates and latencies of the whole cluster, and its bulk deletions.
//!
//! Each node samples its own counters, and adds the samples of all nodes. So the history of a dead
//! node survives on the others. See `journal/decisions/diagnosis.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    iter::zip,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    deletions::{Deletion, DeletionList},
    events::RecordedEvent,
    request_metrics::{DURATION_BUCKETS_SECONDS, POINT_OPERATION_NAMES},
};

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const RETAINED_INTERVAL_COUNT: u64 = 720;
/// A sample that is further in the future comes from a wrong clock.
const MAX_SKEW_INTERVAL_COUNT: u64 = 12;
const MAX_SAMPLE_DELETION_COUNT: usize = 8;

/// The index of an interval of `SAMPLE_INTERVAL` since the Unix epoch.
pub type IntervalIndex = u64;

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The finished requests of one operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RequestCounts {
    /// Cumulative, by `DURATION_BUCKETS_SECONDS`. They include the failed requests.
    pub bucket_counts: [u64; DURATION_BUCKETS_SECONDS.len()],
    pub request_count: u64,
    pub failure_count: u64,
}

impl RequestCounts {
    pub fn combine_with(&mut self, other: &Self, combine: fn(u64, u64) -> u64) {
        for (count, other_count) in zip(&mut self.bucket_counts, other.bucket_counts) {
            *count = combine(*count, other_count);
        }
        self.request_count = combine(self.request_count, other.request_count);
        self.failure_count = combine(self.failure_count, other.failure_count);
    }

    /// Counts a failed request as infinitely slow. Returns `None` for that, and without requests.
    fn estimate_quantile(&self, fraction: f64) -> Option<f64> {
        // Taking the failures for the fastest requests of the histogram never understates.
        let rank = fraction * self.request_count as f64 + self.failure_count as f64;
        if self.request_count == 0 || rank > self.request_count as f64 {
            return None;
        }
        let (mut lower_bound, mut lower_count) = (0.0, 0.0);
        for (bound, count) in zip(
            DURATION_BUCKETS_SECONDS,
            self.bucket_counts.map(|count| count as f64),
        ) {
            if count >= rank {
                return Some(
                    lower_bound
                        + (rank - lower_count) / (count - lower_count) * (bound - lower_bound),
                );
            }
            (lower_bound, lower_count) = (bound, count);
        }
        Some(lower_bound)
    }
}

pub(super) type OperationCounts = [RequestCounts; POINT_OPERATION_NAMES.len()];

/// The requests of one node in one interval. This is a peer message.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestSample {
    pub interval_index: IntervalIndex,
    counts: OperationCounts,
    deletions: DeletionList,
}

/// The requests of all nodes, as one node has counted them. This is a peer message.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterCounts(BTreeMap<IntervalIndex, OperationCounts>);

impl ClusterCounts {
    /// Two nodes have counted the same requests, except for those that one has missed.
    fn keep_larger_counts(&mut self, other: &BTreeMap<IntervalIndex, OperationCounts>) {
        for (&index, other_counts) in other {
            for (counts, other) in zip(self.0.entry(index).or_default(), other_counts) {
                if other.request_count > counts.request_count {
                    *counts = *other;
                }
            }
        }
    }
}

#[derive(Serialize)]
pub(crate) struct HistoryReport {
    interval_seconds: u64,
    operations: BTreeMap<&'static str, Vec<HistoryPoint>>,
}

#[derive(Debug, PartialEq, Serialize)]
struct HistoryPoint {
    /// The end of the interval, in seconds since the Unix epoch.
    time: u64,
    request_count: u64,
    failure_count: u64,
    p50_seconds: Option<f32>,
    p99_seconds: Option<f32>,
}

#[derive(Default)]
pub struct RequestHistory(Mutex<State>);

#[derive(Default)]
struct State {
    sampled_totals: OperationCounts,
    unsampled_deletions: DeletionList,
    /// In ascending order of their intervals.
    own_samples: VecDeque<RequestSample>,
    cluster_deletions: DeletionList,
    cluster_counts: BTreeMap<IntervalIndex, OperationCounts>,
    /// From the peers. Only these have the samples of processes that ended before this one started.
    inherited_counts: ClusterCounts,
}

impl RequestHistory {
    /// Assigns the increase of `totals` since the previous call to `interval_index`.
    pub(super) fn record_totals(&self, interval_index: IntervalIndex, totals: OperationCounts) {
        let state = &mut *self.0.lock();
        let mut counts = totals;
        for (counts, sampled) in zip(&mut counts, &state.sampled_totals) {
            counts.combine_with(sampled, u64::saturating_sub);
        }
        state.sampled_totals = totals;
        let mut deletions = std::mem::take(&mut state.unsampled_deletions);
        deletions.truncate(MAX_SAMPLE_DELETION_COUNT);
        // The clock may have been set back.
        let first_index = interval_index.saturating_sub(RETAINED_INTERVAL_COUNT - 1);
        (state.own_samples)
            .retain(|sample| (first_index..interval_index).contains(&sample.interval_index));
        state.own_samples.push_back(RequestSample {
            interval_index,
            counts,
            deletions,
        });
        let retained_indexes = first_index..=interval_index + MAX_SKEW_INTERVAL_COUNT;
        (state.cluster_counts).retain(|index, _| retained_indexes.contains(index));
        (state.inherited_counts.0).retain(|index, _| retained_indexes.contains(index));
    }

    /// Returns false if a deletion of that shape has been recorded since the last sample.
    pub(super) fn record_deletion(&self, deletion: Deletion) -> bool {
        self.0.lock().unsampled_deletions.add_deletion(deletion)
    }

    pub(crate) fn list_deletion_events(&self) -> Vec<RecordedEvent> {
        self.0.lock().cluster_deletions.list_events()
    }

    /// Returns this node's samples from the newest back to `first_index`, for a caller whose clock is at `current_index`.
    pub fn list_own_samples(
        &self,
        first_index: IntervalIndex,
        current_index: IntervalIndex,
    ) -> Vec<RequestSample> {
        let indexes = first_index..=current_index.saturating_add(MAX_SKEW_INTERVAL_COUNT);
        (self.0.lock().own_samples.iter().rev())
            .take_while(|sample| sample.interval_index >= first_index)
            .filter(|sample| indexes.contains(&sample.interval_index))
            .cloned()
            .collect()
    }

    /// Each sample of each node, including this one, must be added once.
    pub fn add_samples(&self, samples: &[RequestSample]) {
        let state = &mut *self.0.lock();
        for sample in samples {
            let sums = state
                .cluster_counts
                .entry(sample.interval_index)
                .or_default();
            for (sum, counts) in zip(sums, &sample.counts) {
                sum.combine_with(counts, u64::saturating_add);
            }
            state.cluster_deletions.add_list(&sample.deletions);
        }
    }

    pub fn inherit_counts(&self, counts: &ClusterCounts) {
        (self.0.lock().inherited_counts).keep_larger_counts(&counts.0);
    }

    pub fn read_cluster_counts(&self) -> ClusterCounts {
        let state = self.0.lock();
        let mut counts = state.inherited_counts.clone();
        counts.keep_larger_counts(&state.cluster_counts);
        counts
    }

    pub(crate) fn build_report(&self) -> HistoryReport {
        let (cluster_counts, interval_seconds) =
            (self.read_cluster_counts(), SAMPLE_INTERVAL.as_secs());
        let list_points = |operation_index: usize| {
            let points = cluster_counts.0.iter().map(|(index, counts)| {
                let counts = &counts[operation_index];
                let [p50_seconds, p99_seconds] =
                    [0.5, 0.99].map(|fraction| Some(counts.estimate_quantile(fraction)? as f32));
                HistoryPoint {
                    time: (index + 1) * interval_seconds,
                    request_count: counts.request_count,
                    failure_count: counts.failure_count,
                    p50_seconds,
                    p99_seconds,
                }
            });
            points.collect()
        };
        HistoryReport {
            interval_seconds,
            operations: zip(POINT_OPERATION_NAMES, (0..).map(list_points)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each group is a duration in seconds and a number of searches.
    fn create_totals(groups: &[(f64, u64)], failure_count: u64) -> OperationCounts {
        let count_requests = |bound| {
            (groups.iter().filter(|group| group.0 <= bound))
                .map(|group| group.1)
                .sum()
        };
        let mut totals = OperationCounts::default();
        totals[0] = RequestCounts {
            bucket_counts: DURATION_BUCKETS_SECONDS.map(count_requests),
            request_count: count_requests(f64::INFINITY),
            failure_count,
        };
        totals
    }

    fn list_searches(history: &RequestHistory) -> Vec<HistoryPoint> {
        history.build_report().operations.remove("search").unwrap()
    }

    #[test]
    fn quantiles_cover_one_interval_of_all_nodes() {
        let [fast_node, slow_node] = [(); 2].map(|()| RequestHistory::default());
        fast_node.record_totals(7, create_totals(&[(0.001, 1000)], 0));
        fast_node.record_totals(8, create_totals(&[(0.001, 1000), (0.01, 50)], 0));
        slow_node.record_totals(8, create_totals(&[(0.05, 50)], 0));
        for node in [&fast_node, &slow_node] {
            fast_node.add_samples(&node.list_own_samples(8, 8));
        }
        let expected = HistoryPoint {
            time: 45,
            request_count: 100,
            failure_count: 0,
            p50_seconds: Some(0.01),
            p99_seconds: Some(0.0495),
        };
        assert_eq!(list_searches(&fast_node), [expected]);
    }

    #[test]
    fn fast_failures_do_not_lower_a_quantile() {
        let counts = create_totals(&[(0.001, 40), (0.015, 60)], 40)[0];
        assert!(counts.estimate_quantile(0.5) > Some(0.014));
        assert_eq!(counts.estimate_quantile(0.99), None);
        assert_eq!(
            create_totals(&[(0.001, 9)], 9)[0].estimate_quantile(0.5),
            None
        );
    }

    #[test]
    fn samples_expire_and_those_of_a_wrong_clock_are_omitted() {
        let history = RequestHistory::default();
        for index in 0..1000 {
            history.record_totals(index, OperationCounts::default());
            history.add_samples(&history.list_own_samples(index, index));
        }
        assert_eq!(
            list_searches(&history).len() as u64,
            RETAINED_INTERVAL_COUNT
        );
        assert!(history.list_own_samples(990, 900).is_empty());
    }
}
