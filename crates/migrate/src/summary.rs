//! The result of a pass.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::staleness::Staleness;

/// What a pass found in the target, and the sizes of both sides at its end.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub equal_point_count: u64,
    pub missing_point_count: u64,
    pub changed_point_count: u64,
    /// The points that the source lacks.
    pub extra_point_count: u64,
    pub changed_index_count: u64,
    #[serde(default)]
    pub missing_alias_count: u64,
    pub source_point_count: u64,
    pub target_point_count: u64,
    /// The points in which the replicas of the source differ.
    #[serde(default)]
    pub diverged_point_count: u64,
    /// The parameters and points that liveshard does not support.
    #[serde(default)]
    pub incompatibility_count: u64,
    /// The points that the target lacks, and that `--filter` has not selected.
    #[serde(default)]
    pub unmatched_point_count: u64,
    /// Why reads of the source may have omitted writes that it had acknowledged.
    pub stale_source_reason: Option<String>,
}

impl Summary {
    pub fn add_point_counts(&mut self, other: &Self) {
        self.equal_point_count += other.equal_point_count;
        self.missing_point_count += other.missing_point_count;
        self.changed_point_count += other.changed_point_count;
        self.extra_point_count += other.extra_point_count;
        self.diverged_point_count += other.diverged_point_count;
        self.unmatched_point_count += other.unmatched_point_count;
        self.incompatibility_count += other.incompatibility_count;
    }

    /// Keeps the reason of an interrupted run, whose omissions remain in the target.
    pub fn record_staleness(&mut self, staleness: Option<Staleness>) {
        if let Some(staleness) = staleness {
            self.stale_source_reason = Some(staleness.to_string());
        }
    }

    pub fn count_compared_points(&self) -> u64 {
        self.equal_point_count + self.missing_point_count + self.changed_point_count
    }

    pub fn has_differences(&self) -> bool {
        self.missing_point_count + self.changed_point_count + self.extra_point_count > 0
            || self.changed_index_count + self.missing_alias_count > 0
            || self.source_point_count != self.target_point_count
    }

    pub fn check_compatibility(&self) -> Result<()> {
        ensure!(
            self.incompatibility_count == 0,
            "found {} incompatibilities, which are listed above",
            self.incompatibility_count
        );
        Ok(())
    }

    /// Fails unless the pass has read every acknowledged write, and the target supports them all.
    pub fn check_completeness(&self) -> Result<()> {
        self.check_compatibility()?;
        if let Some(reason) = &self.stale_source_reason {
            bail!("the pass may have missed acknowledged writes, because {reason}");
        }
        ensure!(
            self.diverged_point_count == 0,
            "the replicas of the source differ in {} points, which are listed above. Upsert or delete them in Qdrant again, unless the list names another remedy",
            self.diverged_point_count
        );
        ensure!(
            self.unmatched_point_count == 0,
            "the target lacks {} points that --filter does not select, so it can also miss changes. Widen it, or run a pass without it",
            self.unmatched_point_count
        );
        Ok(())
    }

    pub fn format_report(
        &self,
        is_read_only: bool,
        is_filtered: bool,
        has_uncounted_replicas: bool,
    ) -> String {
        let conclusion = match (self.check_completeness().is_ok(), is_read_only) {
            (true, _) if is_filtered => {
                "The matches of --filter were copied. Other points may differ until a pass without --keep-lock compares them."
            }
            (true, _) if !self.has_differences() && has_uncounted_replicas => {
                "The target equals the replicas of the source that were read."
            }
            (true, _) if !self.has_differences() => "The collections are equal.",
            (_, true) => "Nothing was changed.",
            (true, false) => {
                "The differences were copied. To copy later changes, run a pass with --update."
            }
            (false, false) => {
                "The copy may be incomplete. To complete it, run a pass with --update."
            }
        };
        format!(
            "Points in the target: {} equal, {} missing, {} changed, {} extra\n\
             Payload indexes that differed: {}\n\
             Aliases that were missing: {}\n\
             Points now: {} in the source, {} in the target\n{conclusion}",
            self.equal_point_count,
            self.missing_point_count,
            self.changed_point_count,
            self.extra_point_count,
            self.changed_index_count,
            self.missing_alias_count,
            self.source_point_count,
            self.target_point_count,
        )
    }
}
