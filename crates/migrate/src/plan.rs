//! Compares all points without writing, and lists the ranges that differ.

use std::{pin::pin, sync::Arc};

use anyhow::Result;
use futures::TryStreamExt;
use liveshard_cli_support::progress::{Progress, Unit};
use serde_json::Value;

use crate::{
    collection::{IdRange, PointId},
    compatibility::report_incompatible_points,
    digest::Digest,
    pass::Migration,
    points::{Difference, Synchronizer},
    summary::Summary,
};

#[derive(Default)]
pub struct Plan {
    pub summary: Summary,
    /// The part of `summary` for the ranges without differences.
    pub equal_summary: Summary,
    pub target_digest: Digest,
    pub differing_ranges: Vec<IdRange>,
    first_upserted_id: Option<PointId>,
    last_target_id: Option<PointId>,
}

impl Plan {
    /// Whether the target equals the source up to its own highest id.
    pub fn is_append_only(&self) -> bool {
        self.summary.extra_point_count == 0
            && self
                .first_upserted_id
                .is_none_or(|id| Some(id) > self.last_target_id)
    }
}

impl Migration {
    pub async fn compare_points(&self, synchronizer: &Arc<Synchronizer>) -> Result<Plan> {
        let (mut plan, mut progress) = (Plan::default(), Progress::new(Unit::Points));
        let point_count = self.source.count_points().await?;
        let tasks = synchronizer
            .list_ranges(&Value::Null, None)
            .map_ok(|(range, ids)| {
                let synchronizer = synchronizer.clone();
                let task = tokio::spawn(async move {
                    let Difference {
                        upserted_points,
                        target_digest,
                        last_target_id,
                        mut summary,
                        ..
                    } = synchronizer.compare_range(range, &ids).await?;
                    summary.incompatibility_count +=
                        report_incompatible_points(&synchronizer.schema, upserted_points.values())?;
                    let first_upserted_id = upserted_points.into_keys().next();
                    anyhow::Ok((
                        range,
                        target_digest,
                        summary,
                        first_upserted_id,
                        last_target_id,
                    ))
                });
                async { task.await? }
            });
        let mut results = pin!(tasks.try_buffered(self.options.concurrency.get()));
        while let Some(result) = results.try_next().await? {
            let (range, digest, summary, first_upserted_id, last_target_id) = result;
            plan.first_upserted_id = plan.first_upserted_id.or(first_upserted_id);
            plan.last_target_id = plan.last_target_id.max(last_target_id);
            plan.summary.add_point_counts(&summary);
            plan.target_digest += digest;
            match summary.has_differences() {
                true => plan.differing_ranges.push(range),
                false => plan.equal_summary.add_point_counts(&summary),
            }
            progress.show_progress(plan.summary.count_compared_points(), point_count, "");
        }
        Ok(plan)
    }
}
