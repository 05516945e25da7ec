//! The p99 latencies that the ratios of a run are divided by.
//!
//! A disturbance raises the p99 of a window, and so lowers every ratio to that window. See
//! `journal/decisions/restore-benchmark-baseline.md`.

use liveshard_load_generator::statistics::TrafficSummary;
use serde::Serialize;

use super::report::PhaseReports;

#[derive(Debug, PartialEq, Serialize)]
pub(super) struct Baseline {
    pub search_p99_ms: f64,
    pub write_p99_ms: f64,
}

impl Baseline {
    /// The lowest p99 of the windows without a fault or a transfer counts.
    pub fn from_windows(steady: &TrafficSummary, phases: &PhaseReports) -> Self {
        let mut windows = vec![steady];
        windows.extend(phases.before_backup.iter().chain(&phases.recovered));
        let find_lowest = |get_p99_ms: fn(&TrafficSummary) -> f64| {
            let values = windows.iter().map(|window| get_p99_ms(window));
            // A window without such requests has a p99 of 0.
            values
                .filter(|&p99_ms| p99_ms > 0.0)
                .reduce(f64::min)
                .unwrap_or(0.0)
        };
        Self {
            search_p99_ms: find_lowest(|window| window.searches.p99_ms),
            write_p99_ms: find_lowest(|window| window.writes.p99_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The arguments are the search p99s of the windows. Each write p99 is half as high.
    fn compute_baseline(before_backup_ms: f64, steady_ms: f64, recovered_ms: f64) -> Baseline {
        let build_window = |p99_ms: f64| {
            let mut window = TrafficSummary::from_samples([]);
            (window.searches.p99_ms, window.writes.p99_ms) = (p99_ms, p99_ms / 2.0);
            window
        };
        let phases = PhaseReports {
            before_backup: Some(build_window(before_backup_ms)),
            recovered: Some(build_window(recovered_ms)),
            ..PhaseReports::default()
        };
        Baseline::from_windows(&build_window(steady_ms), &phases)
    }

    const UNDISTURBED: Baseline = Baseline {
        search_p99_ms: 10.0,
        write_p99_ms: 5.0,
    };

    #[test]
    fn one_undisturbed_window_sets_the_baseline() {
        for [before_backup_ms, steady_ms, recovered_ms] in [
            [10.0, 28.0, 28.0],
            [28.0, 10.0, 28.0],
            [28.0, 28.0, 10.0],
            [0.0, 28.0, 10.0],
            [10.0, f64::INFINITY, 0.0],
        ] {
            let baseline = compute_baseline(before_backup_ms, steady_ms, recovered_ms);
            assert_eq!(
                baseline, UNDISTURBED,
                "{before_backup_ms}, {steady_ms}, {recovered_ms}"
            );
        }
    }
}
