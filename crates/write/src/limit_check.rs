//! Rejects a write of several entries before any applies, if one would exceed a limit that depends
//! on the stored points, or update a point that an earlier one deletes.

use std::{collections::BTreeSet, mem};

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{Error, PointId, Result, ShardId};
use liveshard_query::GroupedViews;
use liveshard_read::{ReadOperation, ShardReader, read_shards};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::Runtime;
use liveshard_storage::{ShardWrite, check_write_limits};
use serde::{Deserialize, Serialize};

use crate::{
    filtered::FilteredWrite,
    steps::{PendingWork, Step},
};

/// The checks of local shards reserve their memory in the scope of the one request.
const MAX_CONCURRENT_SHARDS: usize = 16;
/// A checked point is tested against every filter. With more filters, only the first step is checked.
const MAX_FILTER_COUNT: usize = 100;

/// Addresses one shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckLimits(pub ShardWrite);

impl ReadOperation for CheckLimits {
    const NAME: &'static str = "node.check_limits";
    /// A missing id that an update names.
    type Output = Option<PointId>;

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let mut missing_id = None;
        for view in views.iter() {
            missing_id = missing_id.or(check_write_limits(runtime, view, self.0.clone()).await?);
        }
        Ok(missing_id)
    }
}

/// Whether `work` needs `check_limits` even if it is one entry.
pub(crate) fn has_large_update_filter(work: &PendingWork) -> bool {
    (work.steps.values().flatten())
        .any(|step| matches!(step, Step::Write(write) if write.has_large_update_filter()))
}

/// Evaluates the steps of each shard on its current points.
pub(crate) async fn check_limits(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    work: &PendingWork,
) -> CollectionResult<()> {
    let vectors = resolved.collection.config.vectors.values();
    let total_dimension = vectors.map(|params| params.get_max_word_count()).sum();
    let mut checks = Vec::new();
    let mut concurrent_shard_count = work.concurrent_shard_count.min(MAX_CONCURRENT_SHARDS);
    for (&shard_id, steps) in &work.steps {
        let mut steps = Vec::from_iter(steps);
        let filter_count = list_filtered_writes(&steps).len();
        if filter_count > MAX_FILTER_COUNT {
            steps.truncate(1);
        }
        let (mut step_count, mut follows_deletion) = (0, false);
        for (index, step) in steps.iter().enumerate() {
            let (write, may_miss_point) = match step {
                Step::Write(write) => (write, follows_deletion && write.requires_point()),
                Step::Filtered(write) => {
                    follows_deletion |= write.is_deletion();
                    (&write.build_unfiltered_write(Vec::new()), false)
                }
            };
            if may_miss_point
                || write.may_exceed_limits(total_dimension)
                || write.has_large_update_filter()
            {
                step_count = index + 1;
            }
            // The check of a small payload can then reserve the size of the largest possible result.
            if write.has_repeated_merge() {
                concurrent_shard_count = 1;
            }
        }
        steps.truncate(step_count);
        if !steps.is_empty() {
            // A check holds a copy of each of its filters.
            let copy_count = list_filtered_writes(&steps).len().max(1);
            concurrent_shard_count =
                (work.concurrent_shard_count / copy_count).clamp(1, concurrent_shard_count);
            checks.push(ShardCheck {
                reader,
                resolved,
                shard_id,
                steps,
                total_dimension,
            });
        }
    }
    (stream::iter(checks).map(Ok))
        .try_for_each_concurrent(concurrent_shard_count, ShardCheck::check_steps)
        .await
}

/// Fails if `write` would exceed a limit, or name a missing point in an update.
pub(crate) async fn check_write(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    shard_id: ShardId,
    write: ShardWrite,
) -> CollectionResult<()> {
    let outputs = read_shards(reader, resolved, &[shard_id], CheckLimits(write)).await?;
    match outputs.into_iter().flatten().next() {
        Some(id) => Err(Error::from_unknown_point(id).into()),
        None => Ok(()),
    }
}

fn list_filtered_writes<'a>(steps: &[&'a Step]) -> Vec<&'a FilteredWrite> {
    let get_write = |step: &&'a Step| match step {
        Step::Filtered(write) => Some(write),
        Step::Write(_) => None,
    };
    steps.iter().filter_map(get_write).collect()
}

struct ShardCheck<'a> {
    reader: &'a ShardReader,
    resolved: &'a ResolvedCollection,
    shard_id: ShardId,
    /// The steps up to the last that can fail.
    steps: Vec<&'a Step>,
    total_dimension: usize,
}

impl ShardCheck<'_> {
    /// The effect on a point depends on no other point, and one that no step names changes only if
    /// it matches a filter now.
    async fn check_steps(self) -> CollectionResult<()> {
        // Only the check of a single entry covers the limit of rewritten vectors.
        if let [Step::Write(write), _, ..] = self.steps[..]
            && write.may_exceed_limits(self.total_dimension)
        {
            self.check_write(write.clone()).await?;
        }
        let build_write = |step: &&Step| match step {
            Step::Write(write) => write.clone(),
            Step::Filtered(write) => write.build_filtered_write(Vec::new()),
        };
        let batch = ShardWrite::Batch(self.steps.iter().map(build_write).collect());
        let named_ids = BTreeSet::from_iter(batch.list_ids());
        if !named_ids.is_empty() {
            self.check_write(batch).await?;
        }
        self.check_matches(&named_ids).await
    }

    /// Checks the points that only the writes by filter change.
    async fn check_matches(&self, named_ids: &BTreeSet<PointId>) -> CollectionResult<()> {
        let mut writes = list_filtered_writes(&self.steps);
        writes.truncate(
            (writes.iter())
                .rposition(|write| {
                    write
                        .build_unfiltered_write(Vec::new())
                        .may_exceed_limits(0)
                })
                .map_or(0, |index| index + 1),
        );
        if writes.is_empty() {
            return Ok(());
        }
        let mut cursor = FilteredWrite::build_union_cursor(&writes);
        while let Some(mut ids) =
            (cursor.read_ids(self.reader, self.resolved, self.shard_id)).await?
        {
            ids.retain(|id| !named_ids.contains(id));
            if ids.is_empty() {
                continue;
            }
            let batch =
                (writes.iter()).map(|write| write.build_filtered_write(mem::take(&mut ids)));
            self.check_write(ShardWrite::Batch(batch.collect())).await?;
        }
        Ok(())
    }

    async fn check_write(&self, write: ShardWrite) -> CollectionResult<()> {
        check_write(self.reader, self.resolved, self.shard_id, write).await
    }
}
