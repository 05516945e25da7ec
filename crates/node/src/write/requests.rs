//! Executes the steps of a client's write on their shards.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::{StreamExt, stream};
use liveshard_model::{
    Error, MapVersion, MigrationToken, PointChange, PointId, Result, ShardId, WriteRequest,
};
use liveshard_replica::ShardCommand;
use liveshard_runtime::request_scope::get_reserved_bytes;
use liveshard_storage::ShardWrite;

use super::{
    limit_check::check_write,
    planning::{PendingWork, Step, plan_write, update_plan},
    propose_to_shard,
};
use crate::{
    context::Context,
    migration::check_token,
    read::release_memory_above,
    target::{Target, TargetError, TargetResult},
};

/// Returns the highest log index that the write received.
pub(crate) async fn write_points(
    context: &Context,
    name: &str,
    request: WriteRequest,
    token: Option<MigrationToken>,
) -> Result<u64> {
    context.cluster.require_node_majority().await?;
    let mut target = context.resolve_target(name).await?;
    // 0 until a part of the request has been applied.
    let max_index = AtomicU64::new(0);
    let initial_bytes = get_reserved_bytes();
    // While no shard has applied a part, the request starts again in another collection or schema.
    let mut refused_work = None;
    let (mut work, mut minimum_version) = loop {
        let plan = match (
            check_token(context, name, &target, token).await,
            refused_work.take(),
        ) {
            (Err(TargetError::Failed(error)), _) => return Err(error),
            (Err(error), _) => Err(error),
            (Ok(()), Some(mut work)) => {
                update_plan(context, &target, &request, &mut work).await?;
                Ok(work)
            }
            (Ok(()), None) => plan_write(context, &target, &request).await,
        };
        let error = match plan {
            Ok(mut work) => match execute_work(context, &target, &mut work, &max_index).await? {
                None => return Ok(max_index.load(Relaxed)),
                Some(version) if max_index.load(Relaxed) > 0 => break (work, version),
                Some(minimum_version) => {
                    refused_work = Some(work);
                    TargetError::StaleMap { minimum_version }
                }
            },
            Err(error) => error,
        };
        let previous_id = target.collection.id;
        target = context.refresh_target(name, &target, error).await?;
        if previous_id != target.collection.id
            || (refused_work.as_ref()).is_none_or(|work| work.has_outdated_filter(&target))
        {
            refused_work = None;
            release_memory_above(initial_bytes);
        }
    };
    // From here on only the refused parts are repeated, because the others would apply twice.
    loop {
        let error = TargetError::StaleMap { minimum_version };
        let next_target = context.refresh_target(name, &target, error).await;
        let next_target = next_target.map_err(mark_as_partial)?;
        if next_target.collection.id != target.collection.id {
            return Err(mark_as_partial(Error::Unavailable(format!(
                "`{name}` was bound to another collection during the write"
            ))));
        }
        target = next_target;
        (context.cluster.load_map())
            .check_migration_token(target.collection.id, token)
            .map_err(mark_as_partial)?;
        (update_plan(context, &target, &request, &mut work).await).map_err(mark_as_partial)?;
        match execute_work(context, &target, &mut work, &max_index).await? {
            None => return Ok(max_index.load(Relaxed)),
            Some(version) => minimum_version = version,
        }
    }
}

/// Waits for every shard, and leaves in `pending_work` what a shard refused for a stale map.
/// Returns the map version that this remainder needs, or `None` if the write is complete.
async fn execute_work(
    context: &Context,
    target: &Target,
    pending_work: &mut PendingWork,
    max_index: &AtomicU64,
) -> Result<Option<MapVersion>> {
    let mut outcomes = stream::iter(std::mem::take(&mut pending_work.steps))
        .map(|(shard_id, mut work)| async move {
            let writer = ShardWriter {
                context,
                target,
                shard_id,
                max_index,
            };
            (writer.execute_steps(&mut work).await, shard_id, work)
        })
        .buffer_unordered(pending_work.concurrent_shard_count);
    let (mut stale_version, mut failure) = (None, None);
    while let Some((result, shard_id, work)) = outcomes.next().await {
        match result {
            Ok(()) => {}
            Err(TargetError::StaleMap { minimum_version }) => {
                stale_version = stale_version.max(Some(minimum_version));
                pending_work.steps.insert(shard_id, work);
            }
            // Only this kind tells the client that a part may still take effect.
            Err(TargetError::Failed(error @ Error::UnknownOutcome(_))) => failure = Some(error),
            Err(TargetError::Failed(error)) => failure = failure.or(Some(error)),
        }
    }
    match failure {
        Some(error) if max_index.load(Relaxed) == 0 => Err(error),
        Some(error) => Err(mark_as_partial(error)),
        None => Ok(stale_version),
    }
}

/// Keeps the kinds that name a remedy. The others state that nothing changed, which would be false.
fn mark_as_partial(error: Error) -> Error {
    let message = format!("{error}. Other parts of the request may have been applied");
    match error {
        Error::Overloaded(_) => Error::Overloaded(message),
        Error::NotFound(_) => Error::NotFound(message),
        Error::OutOfRange(_) => Error::OutOfRange(message),
        Error::DiskFull(_) => Error::DiskFull(message),
        Error::Internal(_) => Error::Internal(message),
        _ => Error::UnknownOutcome(message),
    }
}

fn has_conditional_update(write: &ShardWrite) -> bool {
    match write {
        ShardWrite::UpdateVectors { filter, .. } => filter.is_some(),
        ShardWrite::Batch(writes) => writes.iter().any(has_conditional_update),
        _ => false,
    }
}

/// Proposes the entries of one request to one shard.
pub(super) struct ShardWriter<'a> {
    pub context: &'a Context,
    pub target: &'a Target,
    pub shard_id: ShardId,
    max_index: &'a AtomicU64,
}

impl ShardWriter<'_> {
    /// Removes each step that has been applied.
    async fn execute_steps(&self, steps: &mut VecDeque<Step>) -> TargetResult<()> {
        while let Some(step) = steps.front_mut() {
            match step {
                Step::Write(write) => drop(self.propose_write(write.clone()).await?),
                Step::Filtered(write) => {
                    write.change_matches(self).await?;
                    self.check_next_step(steps.get(1)).await?;
                }
            }
            steps.pop_front();
        }
        Ok(())
    }

    /// A write by filter may have deleted a point that a conditional vector update would skip.
    async fn check_next_step(&self, step: Option<&Step>) -> TargetResult<()> {
        match step {
            Some(Step::Write(write)) if has_conditional_update(write) => {
                let check = check_write(self.context, self.target, self.shard_id, write.clone());
                Box::pin(check).await
            }
            _ => Ok(()),
        }
    }

    /// Makes the shard refuse restores. No point changes, so the request can still start again.
    pub async fn mark_as_written(&self) -> TargetResult<()> {
        let command = ShardCommand::Write {
            map_version: self.target.map_version,
            write: ShardWrite::Change {
                ids: Vec::new(),
                filter: None,
                change: PointChange::Delete,
            },
        };
        propose_to_shard(self.context, self.target, self.shard_id, command).await?;
        Ok(())
    }

    /// Returns the points that `write` skipped.
    pub async fn propose_write(&self, mut write: ShardWrite) -> TargetResult<Vec<PointId>> {
        let is_update = !matches!(write, ShardWrite::Upsert(_)) && !write.is_deletion();
        if is_update {
            write = ShardWrite::WithValueLimit(Box::new(write));
        }
        let map_version = self.target.map_version;
        let command = match is_update {
            true => ShardCommand::TryWrite { map_version, write },
            false => ShardCommand::Write { map_version, write },
        };
        let (index, skipped_ids) =
            propose_to_shard(self.context, self.target, self.shard_id, command).await?;
        self.max_index.fetch_max(index, Relaxed);
        Ok(skipped_ids)
    }
}
