//! Finds the highest rate with no errors and a search p99 under 50 ms.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use liveshard_load_generator::workload::TrafficMix;

use crate::benchmark::Benchmark;

const MAX_SEARCH_P99_MS: f64 = 50.0;
const TRIAL_DURATION: Duration = Duration::from_secs(2);
/// One stall can fail a short trial at any rate, so a rate is rejected only if all its trials fail.
const TRIALS_PER_RATE: usize = 2;
const RATE_STEP_FACTOR: f64 = 1.4;
/// Gives a resolution of 4%.
const BISECTION_COUNT: usize = 3;

/// Returns searches per second. The search starts at the rate of `mix`.
pub async fn measure_capacity(benchmark: &mut Benchmark, mix: &TrafficMix) -> Result<f64> {
    let mut sustained_rate = f64::from(mix.searches_per_second);
    let mut has_rejected_rate = false;
    while !is_rate_sustained(benchmark, mix, sustained_rate).await? {
        has_rejected_rate = true;
        sustained_rate /= RATE_STEP_FACTOR;
        ensure!(
            sustained_rate >= 1.0,
            "no rate has a search p99 under {MAX_SEARCH_P99_MS} ms without errors"
        );
    }
    let mut step_factor = RATE_STEP_FACTOR;
    while !has_rejected_rate
        && is_rate_sustained(benchmark, mix, sustained_rate * step_factor).await?
    {
        sustained_rate *= step_factor;
    }
    for _ in 0..BISECTION_COUNT {
        step_factor = step_factor.sqrt();
        if is_rate_sustained(benchmark, mix, sustained_rate * step_factor).await? {
            sustained_rate *= step_factor;
        }
    }
    Ok(sustained_rate)
}

/// The trials' answers are checked, but their failed requests do not count against the run.
async fn is_rate_sustained(benchmark: &mut Benchmark, mix: &TrafficMix, rate: f64) -> Result<bool> {
    let mix = TrafficMix {
        searches_per_second: rate as u32,
        ..mix.clone()
    };
    for _ in 0..TRIALS_PER_RATE {
        let mut load = (benchmark.start_load_with_warmup(mix.clone(), Duration::ZERO)).await?;
        let started_at = Instant::now();
        load.report_progress_for(&format!("capacity trial at {rate:.0}/s"), TRIAL_DURATION)
            .await;
        let interval = started_at..Instant::now();
        let [window] = benchmark.evaluate_records(&load.stop_traffic().await, [interval]);
        let total = window.traffic.total;
        if total.searches.p99_ms < MAX_SEARCH_P99_MS
            && total.searches.error_count + total.writes.error_count == 0
        {
            return Ok(true);
        }
    }
    Ok(false)
}
