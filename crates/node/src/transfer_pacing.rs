//! Slows this node's transfers while they raise the latency of its clients' reads (G3).
//!
//! The runtime paces transfers by the local disk and CPUs. Only the latency of whole reads also
//! shows a saturated network or another node's shortage. See `journal/decisions/rack-replacement.md`.

use std::{sync::Arc, time::Duration};

use liveshard_cluster::Cluster;
use liveshard_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::sleep;

const WINDOW: Duration = Duration::from_millis(500);
/// A window with fewer reads has no tail latency.
const MIN_SAMPLE_COUNT: usize = 10;
const MAX_SAMPLE_COUNT: usize = 1 << 14;
const TAIL_PERCENTILE: usize = 95;
/// A tail latency may exceed the baseline by this much, plus the larger of a share of the baseline
/// and a multiple of its mean deviation.
const TOLERANCE_SECONDS: f64 = 0.005;
const TOLERANCE_SHARE: f64 = 0.15;
const TOLERANCE_DEVIATION_COUNT: f64 = 2.0;
const BASELINE_WINDOW_COUNT: u32 = 16;
/// Latency that persists at the lowest limit has another cause, and slowly becomes the baseline.
const FLOOR_BASELINE_WINDOW_COUNT: u32 = 128;
const DECREASE_FACTOR: f64 = 0.6;
const INCREASE_FACTOR: f64 = 1.15;
/// The limit stays above this share of the highest throughput, so that repairs always end.
const FLOOR_SHARE: f64 = 0.15;
const MIN_BYTES_PER_SECOND: f64 = 8e6;
/// Under reads, transfers start at this limit, which doubles until the latency first rises.
const INITIAL_BYTES_PER_SECOND: f64 = 16e6;

/// The latencies of the reads that have succeeded in the current window.
#[derive(Default)]
pub(crate) struct ReadLatencies(Mutex<Vec<Duration>>);

impl ReadLatencies {
    pub(crate) fn record_latency(&self, latency: Duration) {
        let mut latencies = self.0.lock();
        if latencies.len() < MAX_SAMPLE_COUNT {
            latencies.push(latency);
        }
    }

    fn take_tail_seconds(&self) -> Option<f64> {
        let mut latencies = std::mem::take(&mut *self.0.lock());
        let index = latencies.len() * TAIL_PERCENTILE / 100;
        (latencies.len() >= MIN_SAMPLE_COUNT)
            .then(|| latencies.select_nth_unstable(index).1.as_secs_f64())
    }
}

pub(crate) async fn pace_transfers(
    runtime: Runtime,
    cluster: Cluster,
    read_latencies: Arc<ReadLatencies>,
) {
    let (bulk_io, mut controller) = (runtime.get_bulk_io(), LimitController::default());
    loop {
        sleep(WINDOW).await;
        let tail_seconds = read_latencies.take_tail_seconds();
        let throughput = bulk_io.take_transfer_byte_count() as f64 / WINDOW.as_secs_f64();
        if throughput > 0.0 || cluster.load_map().iter_transfers().next().is_some() {
            controller.record_transfer_window(tail_seconds, throughput);
        } else {
            controller.record_baseline_window(tail_seconds);
        }
        bulk_io.set_adaptive_transfer_limit(controller.bytes_per_second);
    }
}

#[derive(Default)]
struct LimitController {
    bytes_per_second: Option<f64>,
    has_decreased: bool,
    was_previous_window_slow: bool,
    max_throughput: f64,
    /// The mean tail latency without transfers, and the mean deviation from it.
    baseline_seconds: f64,
    deviation_seconds: f64,
    baseline_sample_count: u32,
}

impl LimitController {
    fn record_baseline_window(&mut self, tail_seconds: Option<f64>) {
        self.bytes_per_second = tail_seconds.map(|_| INITIAL_BYTES_PER_SECOND);
        self.has_decreased = false;
        self.max_throughput = 0.0;
        if let Some(tail_seconds) = tail_seconds {
            self.update_baseline(tail_seconds, BASELINE_WINDOW_COUNT);
        }
    }

    /// `throughput` is this node's transfer traffic in bytes per second.
    fn record_transfer_window(&mut self, tail_seconds: Option<f64>, throughput: f64) {
        let limit = self.bytes_per_second.unwrap_or(f64::INFINITY);
        let is_slow = tail_seconds > Some(self.compute_threshold());
        let was_slow = std::mem::replace(&mut self.was_previous_window_slow, is_slow);
        self.max_throughput = self.max_throughput.max(throughput);
        match tail_seconds {
            Some(tail_seconds) if self.baseline_sample_count == 0 => {
                self.update_baseline(tail_seconds, BASELINE_WINDOW_COUNT);
            }
            Some(tail_seconds) if is_slow && was_slow && throughput > 0.0 => {
                let floor = MIN_BYTES_PER_SECOND.max(FLOOR_SHARE * self.max_throughput);
                let lower_limit = DECREASE_FACTOR * limit.min(throughput);
                self.bytes_per_second = Some(lower_limit.max(floor));
                self.has_decreased = true;
                if lower_limit < floor {
                    self.update_baseline(tail_seconds, FLOOR_BASELINE_WINDOW_COUNT);
                }
            }
            // One slow window is usually a pause of some machine, which a lower rate does not prevent.
            _ if is_slow => {}
            _ if limit > 2.0 * throughput => {}
            Some(_) if self.has_decreased => self.bytes_per_second = Some(INCREASE_FACTOR * limit),
            _ => self.bytes_per_second = Some(2.0 * limit),
        }
    }

    fn compute_threshold(&self) -> f64 {
        let variation = (TOLERANCE_SHARE * self.baseline_seconds)
            .max(TOLERANCE_DEVIATION_COUNT * self.deviation_seconds);
        self.baseline_seconds + variation + TOLERANCE_SECONDS
    }

    fn update_baseline(&mut self, tail_seconds: f64, window_count: u32) {
        if self.baseline_sample_count == 0 {
            self.baseline_seconds = tail_seconds;
        }
        self.baseline_sample_count = self.baseline_sample_count.saturating_add(1);
        let weight = f64::from(self.baseline_sample_count.min(window_count)).recip();
        // The failover that precedes a rebuild must not become part of its baseline.
        let difference = tail_seconds.min(2.0 * self.compute_threshold()) - self.baseline_seconds;
        self.baseline_seconds += weight * difference;
        self.deviation_seconds +=
            (difference.abs() - self.deviation_seconds) / f64::from(window_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK_MB_PER_SECOND: f64 = 200.0;

    /// Returns the rate of each window of a transfer in MB/s. `get_tail_ms` takes the index of a
    /// window, which is negative before the transfer, and its rate.
    fn run_transfer(get_tail_ms: impl Fn(i32, f64) -> f64) -> Vec<f64> {
        let mut controller = LimitController::default();
        for index in -200..0 {
            controller.record_baseline_window(Some(get_tail_ms(index, 0.0) / 1e3));
        }
        let run_window = |index| {
            let limit = controller.bytes_per_second.unwrap_or(f64::INFINITY);
            let rate = DISK_MB_PER_SECOND.min(limit / 1e6);
            controller.record_transfer_window(Some(get_tail_ms(index, rate) / 1e3), rate * 1e6);
            rate
        };
        (0..400).map(run_window).collect()
    }

    #[test]
    fn rate_settles_where_the_latency_starts_to_rise() {
        let rates = run_transfer(|index, rate| match index {
            -30 => 400.0,
            _ => 40.0 + (rate - 50.0).max(0.0),
        });
        assert!(rates[8..].iter().all(|rate| (35.0..75.0).contains(rate)));
    }

    #[test]
    fn latency_that_always_varies_does_not_slow_a_transfer() {
        let rates = run_transfer(|index, _| if index % 3 == 0 { 300.0 } else { 10.0 });
        assert!(rates[8..].iter().all(|&rate| rate == DISK_MB_PER_SECOND));
    }

    #[test]
    fn rate_recovers_if_the_latency_has_another_cause() {
        let rates = run_transfer(|index, _| if index < 10 { 40.0 } else { 120.0 });
        assert_eq!([rates[20], rates[399]], [30.0, DISK_MB_PER_SECOND]);
    }
}
