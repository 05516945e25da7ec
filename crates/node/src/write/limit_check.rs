//! Rejects a write of several entries before any applies, if one would exceed a limit that depends
//! on the stored points.

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{ClusterVersion, Result, ShardId};
use liveshard_query::GroupedViews;
use liveshard_runtime::Runtime;
use liveshard_storage::{ShardWrite, check_write_limits};
use serde::{Deserialize, Serialize};

use super::planning::{PendingWork, Step};
use crate::{
    context::Context,
    read::{ReadOperation, read_shards},
    target::{Target, TargetResult},
};

/// The checks of local shards reserve their memory in the scope of the one request.
const MAX_CONCURRENT_SHARDS: usize = 16;

/// Since cluster version 3. Addresses one shard.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckLimits(pub ShardWrite);

impl ReadOperation for CheckLimits {
    const NAME: &'static str = "node.check_limits";
    type Output = ();

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<()> {
        for view in views.iter() {
            check_write_limits(runtime, view, self.0.clone()).await?;
        }
        Ok(())
    }
}

/// Checks the first step of each shard. The later ones depend on the result of a write by filter.
pub(super) async fn check_limits(
    context: &Context,
    target: &Target,
    work: &PendingWork,
) -> TargetResult<()> {
    if context.runtime.get_cluster_version() < ClusterVersion::V3 {
        return Ok(());
    }
    let vectors = target.collection.config.vectors.values();
    let total_dimension = vectors.map(|params| params.dimension).sum();
    let mut shard_ids = Vec::new();
    let mut concurrent_shard_count = work.concurrent_shard_count.min(MAX_CONCURRENT_SHARDS);
    for (&shard_id, steps) in &work.steps {
        let write = match &steps[0] {
            Step::Write(write) => write,
            Step::Filtered(write) => &write.build_unfiltered_write(Vec::new()),
        };
        if write.may_exceed_limits(total_dimension) {
            shard_ids.push(shard_id);
        }
        // The check of a small payload can then reserve the size of the largest possible result.
        if write.has_repeated_merge() {
            concurrent_shard_count = 1;
        }
    }
    let check_shard = |shard_id: ShardId| async move {
        match &work.steps[&shard_id][0] {
            Step::Write(write) => {
                let operation = CheckLimits(write.clone());
                (read_shards(context, target, &[shard_id], operation).await).map(drop)
            }
            Step::Filtered(write) => write.check_limits(context, target, shard_id).await,
        }
    };
    (stream::iter(shard_ids).map(Ok))
        .try_for_each_concurrent(concurrent_shard_count, check_shard)
        .await
}
