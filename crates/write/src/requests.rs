//! Executes the steps of a client's write on their shards.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::{StreamExt, stream};
use liveshard_codebook::publish_offered_budgets;
use liveshard_model::{Error, MapVersion, MigrationToken, Result, WriteRequest};
use liveshard_read::{refresh_collection, release_memory_above};
use liveshard_routing::{
    CollectionError, CollectionResult, ResolvedCollection, resolve_collection,
};
use liveshard_runtime::request_scope::get_reserved_bytes;
use liveshard_storage::ShardWrite;

use crate::{
    coordinator::WriteCoordinator,
    limit_check::check_write,
    migration_lock::check_token,
    planning::{plan_write, update_plan},
    shard_writer::ShardWriter,
    steps::{PendingWork, Step},
};

/// Returns the highest log index that the write received.
pub async fn write_points(
    coordinator: &WriteCoordinator,
    name: &str,
    request: WriteRequest,
    token: Option<MigrationToken>,
) -> Result<u64> {
    let log_index = commit_request(coordinator, name, request, token).await?;
    publish_offered_budgets(&coordinator.codebooks, name).await;
    Ok(log_index)
}

async fn commit_request(
    coordinator: &WriteCoordinator,
    name: &str,
    request: WriteRequest,
    token: Option<MigrationToken>,
) -> Result<u64> {
    coordinator.cluster.require_node_majority().await?;
    let mut resolved = resolve_collection(&coordinator.cluster, name).await?;
    // 0 until a part of the request has been applied.
    let max_index = AtomicU64::new(0);
    let initial_bytes = get_reserved_bytes();
    // While no shard has applied a part, the request starts again in another collection or schema.
    let mut refused_work = None;
    let (mut work, mut minimum_version) = loop {
        let plan = match (
            check_token(
                &coordinator.cluster,
                &coordinator.reader,
                name,
                &resolved,
                token,
            )
            .await,
            refused_work.take(),
        ) {
            (Err(CollectionError::Failed(error)), _) => return Err(error),
            (Err(error), _) => Err(error),
            (Ok(()), Some(mut work)) => {
                update_plan(coordinator, &resolved, &request, &mut work).await?;
                Ok(work)
            }
            (Ok(()), None) => plan_write(coordinator, &resolved, &request).await,
        };
        let error = match plan {
            Ok(mut work) => {
                let overloaded_shards = &coordinator.proposer.server.overloaded_shards;
                overloaded_shards.check_write(&resolved.collection, |id| work.has_growth(id))?;
                let limits = coordinator.proposer.server.reconciler.get_write_limits();
                let _permit = limits.admit_request(get_reserved_bytes(), |key| {
                    key.collection_id == resolved.collection.id && work.has_growth(key.shard_id)
                })?;
                match execute_work(coordinator, &resolved, &mut work, &max_index).await? {
                    None => return Ok(max_index.load(Relaxed)),
                    Some(version) if max_index.load(Relaxed) > 0 => break (work, version),
                    Some(minimum_version) => {
                        refused_work = Some(work);
                        CollectionError::StaleMap { minimum_version }
                    }
                }
            }
            Err(error) => error,
        };
        let previous_id = resolved.collection.id;
        resolved = refresh_collection(&coordinator.reader, name, &resolved, error).await?;
        if previous_id != resolved.collection.id
            || (refused_work.as_ref()).is_none_or(|work| work.is_outdated(&resolved))
        {
            refused_work = None;
            release_memory_above(initial_bytes);
        }
    };
    // From here on only the refused parts are repeated, because the others would apply twice.
    loop {
        let error = CollectionError::StaleMap { minimum_version };
        let next_resolved = refresh_collection(&coordinator.reader, name, &resolved, error).await;
        let next_resolved = next_resolved.map_err(mark_as_partial)?;
        if next_resolved.collection.get_lineage_id() != resolved.collection.get_lineage_id() {
            return Err(mark_as_partial(Error::Unavailable(format!(
                "`{name}` was bound to another collection during the write"
            ))));
        }
        resolved = next_resolved;
        (coordinator.cluster.load_map())
            .check_migration_token(resolved.collection.id, token)
            .map_err(mark_as_partial)?;
        (update_plan(coordinator, &resolved, &request, &mut work).await)
            .map_err(mark_as_partial)?;
        match execute_work(coordinator, &resolved, &mut work, &max_index).await? {
            None => return Ok(max_index.load(Relaxed)),
            Some(version) => minimum_version = version,
        }
    }
}

/// Waits for every shard, and leaves in `pending_work` what a shard refused for a stale map.
/// Returns the map version that this remainder needs, or `None` if the write is complete.
async fn execute_work(
    coordinator: &WriteCoordinator,
    resolved: &ResolvedCollection,
    pending_work: &mut PendingWork,
    max_index: &AtomicU64,
) -> Result<Option<MapVersion>> {
    let mut outcomes = stream::iter(std::mem::take(&mut pending_work.steps))
        .map(|(shard_id, mut work)| async move {
            let writer = ShardWriter {
                reader: &coordinator.reader,
                proposer: &coordinator.proposer,
                resolved,
                shard_id,
                max_index,
            };
            (execute_steps(&writer, &mut work).await, shard_id, work)
        })
        .buffer_unordered(pending_work.concurrent_shard_count);
    let (mut stale_version, mut failure) = (None, None);
    while let Some((result, shard_id, work)) = outcomes.next().await {
        match result {
            Ok(()) => {}
            Err(CollectionError::StaleMap { minimum_version }) => {
                stale_version = stale_version.max(Some(minimum_version));
                pending_work.steps.insert(shard_id, work);
            }
            // Only this kind tells the client that a part may still take effect.
            Err(CollectionError::Failed(error @ Error::UnknownOutcome(_))) => failure = Some(error),
            Err(CollectionError::Failed(error)) => failure = failure.or(Some(error)),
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

/// Removes each step that has been applied.
async fn execute_steps(
    writer: &ShardWriter<'_>,
    steps: &mut VecDeque<Step>,
) -> CollectionResult<()> {
    while let Some(step) = steps.front_mut() {
        match step {
            Step::Write(write) => drop(writer.propose_write(write.clone()).await?),
            Step::Filtered(write) => {
                write.change_matches(writer).await?;
                check_next_step(writer, steps.get(1)).await?;
            }
        }
        steps.pop_front();
    }
    Ok(())
}

/// A write by filter may have deleted a point that a conditional vector update would skip.
async fn check_next_step(writer: &ShardWriter<'_>, step: Option<&Step>) -> CollectionResult<()> {
    match step {
        Some(Step::Write(write)) if has_conditional_update(write) => {
            let check = check_write(
                writer.reader,
                writer.resolved,
                writer.shard_id,
                write.clone(),
            );
            Box::pin(check).await
        }
        _ => Ok(()),
    }
}
