//! Latency statistics. Latency starts at the scheduled send time, and is infinite for a failure.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::client::Reply;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Search,
    Write,
}

pub struct Sample {
    operation: Operation,
    scheduled_at: Instant,
    sent_at: Instant,
    pub finished_at: Instant,
    is_retried: bool,
    pub error: Option<tonic::Status>,
}

/// A [`Sample`] for another client.
#[derive(Serialize, Deserialize)]
pub struct ExportedSample {
    operation: Operation,
    /// When it was scheduled, sent and finished, relative to the clients' epoch.
    times_us: [u64; 3],
    is_retried: bool,
    error: Option<(i32, String)>,
}

impl Sample {
    pub fn to_exported(&self, epoch: Instant) -> ExportedSample {
        ExportedSample {
            operation: self.operation,
            times_us: [self.scheduled_at, self.sent_at, self.finished_at]
                .map(|time| (time - epoch).as_micros() as u64),
            is_retried: self.is_retried,
            error: (self.error.as_ref())
                .map(|status| (status.code().into(), status.message().into())),
        }
    }

    pub fn from_exported(sample: ExportedSample, epoch: Instant) -> Self {
        let [scheduled_at, sent_at, finished_at] = sample
            .times_us
            .map(|time_us| epoch + Duration::from_micros(time_us));
        Self {
            operation: sample.operation,
            scheduled_at,
            sent_at,
            finished_at,
            is_retried: sample.is_retried,
            error: (sample.error).map(|(code, message)| tonic::Status::new(code.into(), message)),
        }
    }

    pub fn from_reply<T>(
        operation: Operation,
        scheduled_at: Instant,
        sent_at: Instant,
        reply: &Reply<T>,
    ) -> Self {
        Self {
            operation,
            scheduled_at,
            sent_at,
            finished_at: Instant::now(),
            is_retried: reply.is_retried,
            error: reply.result.as_ref().err().cloned(),
        }
    }

    /// Returns the index of the last of the consecutive `windows` during which the request was in
    /// flight, so that a request interrupted by a fault counts against the fault's window.
    /// Returns `None` if it was scheduled outside all windows.
    pub fn find_window(&self, windows: &[Range<Instant>]) -> Option<usize> {
        windows
            .iter()
            .find(|window| window.contains(&self.scheduled_at))?;
        windows
            .iter()
            .rposition(|window| window.start <= self.finished_at)
    }

    /// Whether the request was in flight during one of `intervals`.
    pub fn overlaps_any(&self, intervals: &[Range<Instant>]) -> bool {
        (intervals.iter())
            .any(|interval| self.scheduled_at < interval.end && interval.start <= self.finished_at)
    }

    fn get_latency_ms(&self) -> f64 {
        match self.error {
            Some(_) => f64::INFINITY,
            None => to_milliseconds(self.finished_at - self.scheduled_at),
        }
    }
}

pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// Returns nearest-rank percentiles, given in thousandths. They are 0 without values.
fn compute_percentiles<const N: usize>(
    values: impl Iterator<Item = f64>,
    thousandths: [usize; N],
) -> [f64; N] {
    let sorted = values.sorted_unstable_by(f64::total_cmp).collect_vec();
    thousandths.map(|level| {
        (sorted.len() * level)
            .div_ceil(1000)
            .checked_sub(1)
            .map_or(0.0, |index| sorted[index])
    })
}

/// Infinite latencies are `null` in JSON.
#[derive(Serialize)]
pub struct LatencySummary {
    pub request_count: usize,
    pub error_count: usize,
    pub retry_count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The time until the response, separately for successful and for failed requests.
    pub success_p99_ms: f64,
    pub failure_p99_ms: f64,
    /// Of the requests that were not retried, which are those sent to a node that responded.
    pub first_attempt_p99_ms: f64,
    pub first_attempt_max_ms: f64,
}

impl LatencySummary {
    fn from_samples(samples: &[&Sample]) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] = compute_percentiles(
            samples.iter().map(|sample| sample.get_latency_ms()),
            [500, 990, 999, 1000],
        );
        let [success_p99_ms, failure_p99_ms] = [false, true].map(|is_failure| {
            let selected = samples
                .iter()
                .filter(|sample| sample.error.is_some() == is_failure);
            let times_ms =
                selected.map(|sample| to_milliseconds(sample.finished_at - sample.scheduled_at));
            compute_percentiles(times_ms, [990])[0]
        });
        let first_attempts = samples.iter().filter(|sample| !sample.is_retried);
        let [first_attempt_p99_ms, first_attempt_max_ms] = compute_percentiles(
            first_attempts.map(|sample| sample.get_latency_ms()),
            [990, 1000],
        );
        Self {
            first_attempt_p99_ms,
            first_attempt_max_ms,
            success_p99_ms,
            failure_p99_ms,
            request_count: samples.len(),
            error_count: samples
                .iter()
                .filter(|sample| sample.error.is_some())
                .count(),
            retry_count: samples.iter().filter(|sample| sample.is_retried).count(),
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        }
    }
}

#[derive(Serialize)]
pub struct TrafficSummary {
    pub searches: LatencySummary,
    pub writes: LatencySummary,
}

impl TrafficSummary {
    pub fn from_samples<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        let (searches, writes): (Vec<_>, Vec<_>) = samples
            .into_iter()
            .partition(|sample| sample.operation == Operation::Search);
        Self {
            searches: LatencySummary::from_samples(&searches),
            writes: LatencySummary::from_samples(&writes),
        }
    }
}

impl fmt::Display for TrafficSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { searches, writes } = self;
        write!(
            formatter,
            "{:5} searches p50 {:5.1} p99 {:6.1} ms | {:4} writes p99 {:6.1} ms | {} errors, {} retries",
            searches.request_count,
            searches.p50_ms,
            searches.p99_ms,
            writes.request_count,
            writes.p99_ms,
            searches.error_count + writes.error_count,
            searches.retry_count + writes.retry_count
        )
    }
}

/// The requests of one window, including those that finished after its end.
#[derive(Serialize)]
pub struct WindowSummary {
    pub duration_seconds: f64,
    #[serde(flatten)]
    pub total: TrafficSummary,
    pub worst_second_search_p99_ms: f64,
    pub longest_search_stall_ms: f64,
    /// How late the load generator sent its requests. The latencies include this delay.
    pub send_delay_p99_ms: f64,
    /// One message for each gRPC status code that occurred.
    pub error_examples: BTreeMap<String, String>,
    /// One entry per second. The last one also covers the remaining fraction of a second.
    pub timeline: Vec<TrafficSummary>,
}

impl WindowSummary {
    pub fn from_samples(samples: &[&Sample], interval: &Range<Instant>) -> Self {
        let duration = interval.end - interval.start;
        let last_second = duration.as_secs().saturating_sub(1);
        let mut samples_by_second = vec![Vec::new(); last_second as usize + 1];
        for &sample in samples {
            let second = (sample.scheduled_at - interval.start)
                .as_secs()
                .min(last_second);
            samples_by_second[second as usize].push(sample);
        }
        let timeline = samples_by_second
            .into_iter()
            .map(TrafficSummary::from_samples)
            .collect_vec();
        let send_delays = samples
            .iter()
            .map(|sample| to_milliseconds(sample.sent_at - sample.scheduled_at));
        let errors = samples.iter().filter_map(|sample| sample.error.as_ref());
        Self {
            duration_seconds: duration.as_secs_f64(),
            total: TrafficSummary::from_samples(samples.iter().copied()),
            worst_second_search_p99_ms: timeline
                .iter()
                .map(|second| second.searches.p99_ms)
                .fold(0.0, f64::max),
            longest_search_stall_ms: to_milliseconds(find_longest_search_stall(samples)),
            send_delay_p99_ms: compute_percentiles(send_delays, [990])[0],
            error_examples: errors
                .map(|status| (format!("{:?}", status.code()), status.message().into()))
                .collect(),
            timeline,
        }
    }
}

/// Returns the longest time during which a search was waiting and no search succeeded.
/// A failed search counts as waiting until the next success.
fn find_longest_search_stall(samples: &[&Sample]) -> Duration {
    let searches = samples
        .iter()
        .filter(|sample| sample.operation == Operation::Search);
    let searches = searches
        .sorted_unstable_by_key(|sample| sample.finished_at)
        .collect_vec();
    let Some(last) = searches.last() else {
        return Duration::ZERO;
    };
    // Backwards in time: the next success, and the earliest start among searches that finish later.
    let (mut stall_end, mut waiting_since) = (last.finished_at, last.finished_at);
    let mut longest = Duration::ZERO;
    for search in searches.iter().rev() {
        if search.error.is_none() {
            longest = longest.max(stall_end - waiting_since.max(search.finished_at));
            stall_end = search.finished_at;
        }
        waiting_since = waiting_since.min(search.scheduled_at);
    }
    longest.max(stall_end - waiting_since)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each search is its scheduled and finishing millisecond, and whether it succeeded.
    fn summarize_searches(searches: impl IntoIterator<Item = (u64, u64, bool)>) -> WindowSummary {
        let epoch = Instant::now();
        let to_instant = |milliseconds| epoch + Duration::from_millis(milliseconds);
        let samples = searches
            .into_iter()
            .map(|(scheduled_ms, finished_ms, is_success)| Sample {
                operation: Operation::Search,
                scheduled_at: to_instant(scheduled_ms),
                sent_at: to_instant(finished_ms),
                finished_at: to_instant(finished_ms),
                is_retried: false,
                error: (!is_success).then(|| tonic::Status::internal("injected")),
            })
            .collect_vec();
        WindowSummary::from_samples(&samples.iter().collect_vec(), &(epoch..to_instant(2_500)))
    }

    #[test]
    fn failures_have_infinite_latency() {
        let summarize_failures = |failure_count| {
            summarize_searches(
                (0..100).map(|index| (index * 25, index * 25 + 3, index >= failure_count)),
            )
        };
        let window = summarize_failures(1);
        assert_eq!(window.total.searches.p99_ms, 3.0);
        assert_eq!(window.worst_second_search_p99_ms, f64::INFINITY);
        itertools::assert_equal(
            window
                .timeline
                .iter()
                .map(|second| second.searches.request_count),
            [40, 60],
        );
        assert_eq!(summarize_failures(2).total.searches.p99_ms, f64::INFINITY);
    }

    #[test]
    fn stall_includes_failures_and_excludes_idle_time() {
        let find_stall = |searches: [_; 3]| summarize_searches(searches).longest_search_stall_ms;
        assert_eq!(
            find_stall([(0, 1, true), (900, 902, true), (2_000, 2_001, true)]),
            2.0
        );
        assert_eq!(
            find_stall([(0, 500, true), (100, 200, true), (900, 901, true)]),
            300.0
        );
        assert_eq!(
            find_stall([(0, 1, true), (100, 101, false), (700, 701, true)]),
            601.0
        );
        assert_eq!(
            find_stall([(0, 1, true), (100, 101, false), (700, 701, false)]),
            601.0
        );
    }
}
