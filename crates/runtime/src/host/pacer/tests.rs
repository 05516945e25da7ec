//! Runs the pacer against models of disks, in virtual time.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const BUDGET_PERIOD_SECONDS: f64 = 0.1;
const RUN_SECONDS: f64 = 60.0;

/// A first-in, first-out device, optionally behind a byte budget that is renewed every period.
#[derive(Default)]
struct DiskModel {
    fixed_cost_seconds: f64,
    bytes_per_second: f64,
    budget_bytes_per_second: Option<f64>,
    /// Passed to the pacer.
    limits: DiskLimits,
    /// How much unused budget accumulates.
    max_credit_bytes: f64,
    /// The times at which the device pauses, latest first, each with its duration.
    pauses: Vec<(f64, f64)>,
    idle_time: f64,
    period_end_time: f64,
    remaining_budget_bytes: f64,
}

impl DiskModel {
    fn new(fixed_cost_seconds: f64, bytes_per_second: f64) -> Self {
        Self {
            fixed_cost_seconds,
            bytes_per_second,
            ..Self::default()
        }
    }

    /// Returns the completion time.
    fn serve_request(&mut self, arrival_time: f64, byte_count: usize) -> f64 {
        let mut start_time = arrival_time.max(self.idle_time);
        while let Some((time, seconds)) = self.pauses.pop_if(|pause| pause.0 <= start_time) {
            start_time = start_time.max(time + seconds);
        }
        if let Some(rate) = self.budget_bytes_per_second {
            while self.period_end_time <= start_time || self.remaining_budget_bytes <= 0.0 {
                start_time = start_time.max(self.period_end_time);
                self.period_end_time += BUDGET_PERIOD_SECONDS;
                self.remaining_budget_bytes =
                    self.remaining_budget_bytes.min(self.max_credit_bytes)
                        + rate * BUDGET_PERIOD_SECONDS;
            }
            self.remaining_budget_bytes -= byte_count as f64;
        }
        self.idle_time =
            start_time + self.fixed_cost_seconds + byte_count as f64 / self.bytes_per_second;
        self.idle_time
    }
}

#[derive(Debug)]
struct Outcome {
    bulk_bytes_per_second: f64,
    foreground_p99_seconds: f64,
}

/// Runs an endless bulk write beside 4 KiB foreground requests. `get_extra_latency` maps a time to
/// foreground latency that bulk I/O does not cause.
fn run_model(
    mut disk: DiskModel,
    foreground_per_second: f64,
    get_extra_latency: fn(f64) -> f64,
) -> Outcome {
    let origin = Instant::now();
    let to_instant = |time: f64| origin + Duration::from_secs_f64(time);
    let mut generator = StdRng::seed_from_u64(0);
    let mut pacer = Pacer::new(disk.limits, origin);
    let (mut bulk_time, mut foreground_time) = (0.0, 1.0 / foreground_per_second);
    let (mut bulk_bytes, mut latencies) = (0, Vec::new());
    while bulk_time < RUN_SECONDS {
        if foreground_time < bulk_time {
            let end_time =
                disk.serve_request(foreground_time, 4096) + get_extra_latency(foreground_time);
            pacer.record_foreground(
                ForegroundOperation::Read,
                4096,
                to_instant(foreground_time)..to_instant(end_time),
            );
            latencies.push(end_time - foreground_time);
            foreground_time += generator.random_range(0.0..2.0) / foreground_per_second;
        } else {
            let byte_count =
                pacer.choose_request_bytes(BulkOperation::Write, to_instant(bulk_time));
            let end_time = disk.serve_request(bulk_time, byte_count);
            let delay = pacer.record_bulk(
                BulkOperation::Write,
                byte_count,
                to_instant(bulk_time)..to_instant(end_time),
            );
            bulk_time = end_time + delay.as_secs_f64();
            bulk_bytes += byte_count;
        }
    }
    latencies.sort_by(f64::total_cmp);
    let foreground_p99_seconds = latencies
        .get(latencies.len() * 99 / 100)
        .copied()
        .unwrap_or_default();
    Outcome {
        bulk_bytes_per_second: bulk_bytes as f64 / RUN_SECONDS,
        foreground_p99_seconds,
    }
}

#[test]
fn idle_disk_runs_at_full_speed() {
    for rate in [20e6, 150e6, 3e9] {
        let outcome = run_model(DiskModel::new(50e-6, rate), 0.0, |_| 0.0);
        assert!(
            outcome.bulk_bytes_per_second > 0.95 * rate,
            "{rate}: {outcome:?}"
        );
    }
}

#[test]
fn foreground_requests_wait_for_one_short_request() {
    for rate in [20e6, 150e6, 3e9] {
        let outcome = run_model(DiskModel::new(100e-6, rate), 200.0, |_| 0.0);
        assert!(
            outcome.foreground_p99_seconds < 0.002,
            "{rate}: {outcome:?}"
        );
        assert!(
            outcome.bulk_bytes_per_second > 0.8 * rate,
            "{rate}: {outcome:?}"
        );
    }
}

#[test]
fn high_latency_disk_keeps_most_of_its_throughput() {
    let outcome = run_model(DiskModel::new(0.002, 200e6), 20.0, |_| 0.0);
    assert!(outcome.bulk_bytes_per_second > 130e6, "{outcome:?}");
}

#[test]
fn rate_stays_within_a_byte_budget() {
    for rate in [20e6, 150e6, 1e9] {
        for max_credit_bytes in [0.0, 0.2 * rate] {
            let disk = DiskModel {
                budget_bytes_per_second: Some(rate),
                max_credit_bytes,
                ..DiskModel::new(100e-6, 3e9)
            };
            let outcome = run_model(disk, 200.0, |_| 0.0);
            assert!(outcome.foreground_p99_seconds < 0.01, "{rate}: {outcome:?}");
            assert!(
                outcome.bulk_bytes_per_second > 0.75 * rate,
                "{rate}: {outcome:?}"
            );
        }
    }
}

#[test]
fn configured_limit_prevents_every_stall_beside_heavy_foreground_reads() {
    let disk = DiskModel {
        budget_bytes_per_second: Some(20e6),
        limits: DiskLimits {
            bytes_per_second: NonZeroU64::new(20_000_000),
            requests_per_second: None,
        },
        ..DiskModel::new(100e-6, 3e9)
    };
    let outcome = run_model(disk, 2_000.0, |_| 0.0);
    let spare_bytes_per_second = 20e6 - 2_000.0 * 4096.0;
    assert!(outcome.foreground_p99_seconds < 0.0005, "{outcome:?}");
    assert!(
        outcome.bulk_bytes_per_second > 0.8 * spare_bytes_per_second,
        "{outcome:?}"
    );
}

#[test]
fn bulk_requests_use_the_rest_of_a_request_limit_and_keep_a_tenth() {
    for (foreground_per_second, expected_count) in [(1_000.0, 1_700.0), (5_000.0, 300.0)] {
        let disk = DiskModel {
            limits: DiskLimits {
                bytes_per_second: None,
                requests_per_second: NonZeroU64::new(3_000),
            },
            ..DiskModel::new(10e-6, 3e9)
        };
        let outcome = run_model(disk, foreground_per_second, |_| 0.0);
        let ratio = outcome.bulk_bytes_per_second / f64::from(256 << 10) / expected_count;
        assert!((0.85..1.05).contains(&ratio), "{ratio}: {outcome:?}");
    }
}

#[test]
fn pauses_of_the_device_cost_little_more_than_their_duration() {
    let mut generator = StdRng::seed_from_u64(0);
    let mut draw_pause = |_| {
        let time = generator.random_range(0.0..RUN_SECONDS);
        (time, generator.random_range(0.01..0.05))
    };
    let random_pauses = Vec::from_iter((0..400).map(&mut draw_pause));
    let periodic_pauses = Vec::from_iter((0..600).map(|index| (f64::from(index) * 0.1, 0.02)));
    let brief_series = Vec::from_iter((0..12).map(|index| (5.0 + f64::from(index) * 0.1, 0.098)));
    for mut pauses in [random_pauses, periodic_pauses, brief_series] {
        pauses.sort_by(|left, right| right.0.total_cmp(&left.0));
        let paused_share = pauses.iter().map(|pause| pause.1).sum::<f64>() / RUN_SECONDS;
        let disk = DiskModel {
            pauses,
            ..DiskModel::new(100e-6, 150e6)
        };
        let outcome = run_model(disk, 200.0, |_| 0.0);
        assert!(
            outcome.bulk_bytes_per_second > 0.75 * (1.0 - paused_share) * 150e6,
            "{paused_share}: {outcome:?}"
        );
    }
}

#[test]
fn latency_with_another_cause_does_not_hold_the_rate_down() {
    let outcome = run_model(DiskModel::new(100e-6, 150e6), 200.0, |time| {
        if time > 5.0 { 0.03 } else { 0.0 }
    });
    assert!(outcome.bulk_bytes_per_second > 100e6, "{outcome:?}");
}
