//! Executes the steps of a client's write on their shards.

use std::{
    collections::VecDeque,
    ops::Bound,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::{StreamExt, stream};
use liveshard_model::{Error, Result, ShardId, WriteRequest};
use liveshard_replica::ShardCommand;
use liveshard_storage::ShardWrite;

use super::{
    planning::{PendingWork, Step, is_atomic, plan_write},
    propose_to_shard,
};
use crate::{
    context::Context,
    read::{FindIds, read_shards},
    target::{Target, TargetError, TargetResult},
};

const MAX_CONCURRENT_SHARDS: usize = 256;
/// Bounds the time for which one entry of a filtered write occupies the apply task.
const FILTER_BATCH_POINT_COUNT: usize = 512;

/// Returns the highest log index that the write received.
pub(crate) async fn write_points(
    context: &Context,
    name: &str,
    request: WriteRequest,
) -> Result<u64> {
    context.cluster.require_node_majority().await?;
    let mut target = context.resolve_target(name).await?;
    let mut pending_work = None;
    // 0 until a part of the request has been applied.
    let max_index = AtomicU64::new(0);
    loop {
        let attempt = async {
            let work = match &mut pending_work {
                Some(work) => work,
                None => pending_work.insert(plan_write(context, &target, request.clone()).await?),
            };
            execute_work(context, &target, work, &max_index).await
        };
        let error = match attempt.await {
            Ok(()) => return Ok(max_index.load(Relaxed)),
            Err(error) => error,
        };
        // If the name is still bound to the same collection, only the refused parts are repeated.
        let is_partly_applied = max_index.load(Relaxed) > 0;
        let next_target = match error {
            TargetError::StaleMap { .. } if is_partly_applied => {
                let next_target = context.refresh_target(name, &target, error).await;
                next_target.map_err(mark_as_partial)?
            }
            error => context.refresh_target(name, &target, error).await?,
        };
        if next_target.collection.id != target.collection.id {
            if is_partly_applied {
                // A repetition would apply those parts twice, and could overwrite later writes.
                return Err(mark_as_partial(Error::Unavailable(format!(
                    "`{name}` was bound to another collection during the write"
                ))));
            }
            pending_work = None;
        }
        target = next_target;
    }
}

/// Waits for every shard, and leaves in `pending_work` what a shard refused for a stale map.
async fn execute_work(
    context: &Context,
    target: &Target,
    pending_work: &mut PendingWork,
    max_index: &AtomicU64,
) -> TargetResult<()> {
    let is_atomic = is_atomic(pending_work) && max_index.load(Relaxed) == 0;
    let mut outcomes = stream::iter(std::mem::take(pending_work))
        .map(|(shard_id, mut work)| async move {
            (
                execute_steps(context, target, shard_id, &mut work, max_index).await,
                shard_id,
                work,
            )
        })
        .buffer_unordered(MAX_CONCURRENT_SHARDS);
    let (mut stale_version, mut first_error) = (None, None);
    while let Some((result, shard_id, work)) = outcomes.next().await {
        match result {
            Ok(()) => {}
            Err(TargetError::StaleMap { minimum_version }) => {
                stale_version = stale_version.max(Some(minimum_version));
                pending_work.insert(shard_id, work);
            }
            Err(TargetError::Failed(error)) => first_error = first_error.or(Some(error)),
        }
    }
    match (first_error, stale_version) {
        (Some(error), _) if is_atomic => Err(error.into()),
        (Some(error), _) => Err(mark_as_partial(error).into()),
        (None, Some(minimum_version)) => Err(TargetError::StaleMap { minimum_version }),
        (None, None) => Ok(()),
    }
}

/// An overload keeps its kind, because clients react to it with a delay.
fn mark_as_partial(error: Error) -> Error {
    let message = format!("{error}. Other parts of the request may have been applied");
    match error {
        Error::Overloaded(_) => Error::Overloaded(message),
        Error::NotFound(_) => Error::NotFound(message),
        _ => Error::UnknownOutcome(message),
    }
}

/// Removes each step that has been applied.
async fn execute_steps(
    context: &Context,
    target: &Target,
    shard_id: ShardId,
    steps: &mut VecDeque<Step>,
    max_index: &AtomicU64,
) -> TargetResult<()> {
    while let Some(step) = steps.front_mut() {
        execute_step(context, target, shard_id, step, max_index).await?;
        steps.pop_front();
    }
    Ok(())
}

async fn execute_step(
    context: &Context,
    target: &Target,
    shard_id: ShardId,
    step: &mut Step,
    max_index: &AtomicU64,
) -> TargetResult<()> {
    let propose_write = |write| async move {
        let command = ShardCommand::Write {
            map_version: target.map_version,
            write,
        };
        let index = propose_to_shard(context, target, shard_id, command).await?;
        max_index.fetch_max(index, Relaxed);
        TargetResult::Ok(())
    };
    let (filter, change, start) = match step {
        Step::Write(write) => return propose_write(write.clone()).await,
        Step::Filtered {
            filter,
            change,
            start,
        } => (&**filter, change, start),
    };
    loop {
        let operation = FindIds {
            filter: filter.clone(),
            start: *start,
            limit: FILTER_BATCH_POINT_COUNT,
        };
        let ids = read_shards(context, target, &[shard_id], operation)
            .await?
            .concat();
        let is_last_batch = ids.len() < FILTER_BATCH_POINT_COUNT;
        if let Some(&last_id) = ids.last() {
            propose_write(ShardWrite::Change {
                ids,
                filter: Some(filter.clone()),
                change: change.clone(),
            })
            .await?;
            *start = Bound::Excluded(last_id);
        }
        if is_last_batch {
            return Ok(());
        }
    }
}
