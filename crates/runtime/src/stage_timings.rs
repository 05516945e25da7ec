//! Histograms of the time that searches and writes spend in each stage. See `docs/monitoring.md`.

use std::{
    array,
    iter::zip,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use prometheus::{Histogram, HistogramOpts, HistogramVec, exponential_buckets};
use strum::{EnumCount, VariantNames};
use tokio::time::Instant;

use crate::RequestScope;

/// The buckets range from 50 µs to 4 s.
const FIRST_BUCKET_SECONDS: f64 = 50e-6;
const BUCKET_FACTOR: f64 = 1.6;
const BUCKET_COUNT: usize = 25;

#[derive(Clone, Copy, EnumCount, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// The call by which a node forwards a search to a delegate.
    Delegation,
    /// The coordinator's choice of the probes.
    Planning,
    /// The coordinator's wait for its limit on the request bytes in flight.
    InFlightWait,
    /// The first round of a search, until its slowest part has returned.
    FirstRound,
    /// A further round, which rescores candidates or scans more lists.
    LaterRound,
    /// Any read of a set of shards, with its retries, until its slowest part has returned.
    FanOut,
    /// One remote part, as its coordinator sees it.
    PartCall,
    /// The time from the first queued part until the flush of the frames.
    FlushWait,
    /// A hedge, until it or the first attempt has returned.
    Hedge,
    /// One remote part on the serving node, from its decoding to its output.
    PartService,
    /// One read barrier, which the parts of a frame share.
    ReadBarrier,
    /// The wait of one load of views behind the serving node's other tasks.
    ReadQueue,
    /// The work of a part that chose its replica, such as a scan.
    FirstRead,
    /// The work of a part that returns to the replica of an earlier round.
    LaterRead,
    /// One shard's part of a write, with its retries, as its coordinator sees it.
    WriteCall,
    /// A write on its shard's leader, from its arrival until it is durable and applied.
    WriteCommit,
}

pub struct StageTimings {
    family: HistogramVec,
    histograms: [Histogram; Stage::COUNT],
}

impl Default for StageTimings {
    fn default() -> Self {
        let buckets = exponential_buckets(FIRST_BUCKET_SECONDS, BUCKET_FACTOR, BUCKET_COUNT);
        let options = HistogramOpts::new(
            "liveshard_stage_duration_seconds",
            "Time in one stage of a read or a write",
        )
        .buckets(buckets.expect("the bucket constants are positive"));
        let family = HistogramVec::new(options, &["stage"]).expect("the names are valid");
        Self {
            histograms: array::from_fn(|index| family.with_label_values(&[Stage::VARIANTS[index]])),
            family,
        }
    }
}

impl StageTimings {
    pub fn get_family(&self) -> &HistogramVec {
        &self.family
    }

    pub fn record_duration(&self, stage: Stage, duration: Duration) {
        self.histograms[stage as usize].observe(duration.as_secs_f64());
    }

    pub fn start_timer(&self, stage: Stage) -> StageTimer<'_> {
        StageTimer {
            timings: self,
            stage,
            scope: RequestScope::find_current(),
            start_time: Instant::now(),
            end_time: None,
        }
    }
}

/// Records its stage when it is dropped, which includes a cancellation.
#[must_use]
pub struct StageTimer<'a> {
    timings: &'a StageTimings,
    stage: Stage,
    /// A cancelled timer is dropped outside of its scope.
    scope: Option<Arc<RequestScope>>,
    start_time: Instant,
    end_time: Option<Instant>,
}

impl StageTimer<'_> {
    /// Records a stage that has ended at `end_time`, which is in the past.
    pub fn stop_at(mut self, end_time: Instant) {
        self.end_time = Some(end_time);
    }
}

impl Drop for StageTimer<'_> {
    fn drop(&mut self) {
        let duration = self.end_time.unwrap_or_else(Instant::now) - self.start_time;
        self.timings.record_duration(self.stage, duration);
        if let Some(scope) = &self.scope {
            let duration_us = duration.as_micros().try_into().unwrap_or(u32::MAX);
            scope.get_stage_maxima().0[self.stage as usize].fetch_max(duration_us, Relaxed);
        }
    }
}

/// The longest instance of each stage in one request, in µs.
#[derive(Default)]
pub struct StageMaxima([AtomicU32; Stage::COUNT]);

impl StageMaxima {
    /// Omits the stages that the request has not passed.
    pub fn list_durations(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        zip(Stage::VARIANTS, &self.0)
            .map(|(&name, duration_us)| {
                (
                    name,
                    Duration::from_micros(duration_us.load(Relaxed).into()),
                )
            })
            .filter(|(_, duration)| !duration.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cancelled_stage_is_recorded_under_its_label() {
        let timings = StageTimings::default();
        let stage = async {
            let _timer = timings.start_timer(Stage::ReadBarrier);
            sleep(Duration::from_secs(60)).await;
        };
        timeout(Duration::from_secs(2), stage).await.unwrap_err();
        for (label, expected) in [("read_barrier", (1, 2.0)), ("read_queue", (0, 0.0))] {
            let histogram = timings.get_family().with_label_values(&[label]);
            let actual = (histogram.get_sample_count(), histogram.get_sample_sum());
            assert_eq!(actual, expected, "{label}");
        }
    }
}
