//! The figures of a window and of a whole run, as text and as JSON.

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::checker::{Recall, Violations};
use crate::ingest::IngestReport;
use crate::statistics::WindowSummary;

#[derive(Serialize)]
pub struct WindowReport {
    pub recall: Recall,
    #[serde(flatten)]
    pub traffic: WindowSummary,
}

impl fmt::Display for WindowReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} | recall {:.3}",
            self.traffic.total, self.recall.mean
        )?;
        self.traffic
            .error_examples
            .iter()
            .try_for_each(|(code, message)| write!(formatter, "\n  {code}: {message}"))
    }
}

/// Figures that cover the whole run, including warmups.
#[derive(Serialize)]
pub struct RunReport {
    pub(crate) dimension: usize,
    pub(crate) ingest: IngestReport,
    pub(crate) checked_search_count: usize,
    pub(crate) checked_point_count: u64,
    pub(crate) acknowledged_write_count: usize,
    pub failed_request_count: usize,
    pub violations: Violations,
}

impl RunReport {
    /// Counts the failed requests, and the infinite durations in `collection_change_ms`.
    pub fn count_failures(&self, collection_change_ms: &[f64]) -> usize {
        let failed_changes = collection_change_ms
            .iter()
            .filter(|duration| duration.is_infinite());
        self.failed_request_count + failed_changes.count()
    }

    pub fn check_violations(&self) -> Result<()> {
        let violation_count = self.violations.get_total_count();
        ensure!(
            violation_count == 0,
            "the checker found {violation_count} violations"
        );
        Ok(())
    }
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let IngestReport {
            upload_seconds,
            seconds_until_green,
            ..
        } = self.ingest;
        writeln!(
            formatter,
            "Ingestion            uploaded in {upload_seconds:.1} s, green after {seconds_until_green:.1} s"
        )?;
        writeln!(
            formatter,
            "Checked              {} searches, and all {} points after {} acknowledged writes",
            self.checked_search_count, self.checked_point_count, self.acknowledged_write_count
        )?;
        writeln!(
            formatter,
            "Failed requests      {}",
            self.failed_request_count
        )?;
        write!(formatter, "Violations           {}", self.violations)
    }
}

/// Compares the worst second and the longest stall of the windows before and after a fault.
pub fn write_worst_moments(
    formatter: &mut fmt::Formatter<'_>,
    steady: &WindowSummary,
    rebuild: &WindowSummary,
) -> fmt::Result {
    writeln!(
        formatter,
        "Worst 1-second p99   {:.1} ms ({:.1} ms before the fault)",
        rebuild.worst_second_search_p99_ms, steady.worst_second_search_p99_ms
    )?;
    writeln!(
        formatter,
        "Longest stall        {:.1} ms ({:.1} ms before the fault)",
        rebuild.longest_search_stall_ms, steady.longest_search_stall_ms
    )
}

pub fn write_slowest_change(
    formatter: &mut fmt::Formatter<'_>,
    collection_change_ms: &[f64],
) -> fmt::Result {
    if let Some(slowest_ms) = collection_change_ms.iter().copied().reduce(f64::max) {
        let change_count = collection_change_ms.len();
        writeln!(
            formatter,
            "Collection change    on all live nodes in {slowest_ms:.1} ms (slowest of {change_count})"
        )?;
    }
    Ok(())
}
