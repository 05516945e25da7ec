//! The request counts and the violations of one run.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, ensure};
use itertools::Itertools;

const MAX_REPORTED_FINDINGS: usize = 10;

#[derive(Clone, Default)]
pub struct Report {
    /// The number of requests by operation, and then by outcome.
    pub(crate) request_counts: BTreeMap<&'static str, BTreeMap<String, u64>>,
    pub(crate) key_operation_count: usize,
    pub(crate) violations: Vec<String>,
    /// The reads and writes of points that failed in a way that the guarantees allow.
    pub(crate) failures: Vec<String>,
}

impl Report {
    pub fn get_success_count(&self, operation: &str) -> u64 {
        let counts = self.request_counts.get(operation);
        counts
            .and_then(|counts| counts.get("ok"))
            .map_or(0, |&count| count)
    }

    pub fn check_violations(&self) -> Result<()> {
        check_is_empty(&self.violations, "violations")
    }

    pub fn check_no_failures(&self) -> Result<()> {
        check_is_empty(&self.failures, "failed requests")
    }
}

fn check_is_empty(findings: &[String], description: &str) -> Result<()> {
    ensure!(
        findings.is_empty(),
        "found {} {description}, beginning with:\n{}",
        findings.len(),
        findings.iter().take(MAX_REPORTED_FINDINGS).join("\n")
    );
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (operation, counts) in &self.request_counts {
            writeln!(formatter, "{operation}: {counts:?}")?;
        }
        let (operation_count, violation_count) = (self.key_operation_count, self.violations.len());
        write!(
            formatter,
            "{operation_count} operations on keys, {violation_count} violations"
        )
    }
}
