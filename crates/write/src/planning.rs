//! Validates a client's write and splits it into a sequence of steps per shard.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_codebook::encode_points;
use liveshard_model::{
    Error, Filter, Point, PointChange, PointId, PointSelector, Projection, Result, ShardId,
    VectorName, WriteRequest, limits,
};
use liveshard_read::{ShardReader, release_memory_above, retrieve_points};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::request_scope::{get_reserved_bytes, reserve_memory};
use liveshard_shard_map::{ShardMap, count_serialized_bytes};
use liveshard_storage::{PointWrite, ShardWrite};

use crate::{
    coordinator::WriteCoordinator,
    filtered::{FilteredChange, FilteredWrite},
    limit_check::{check_limits, has_large_update_filter},
    steps::{PendingWork, Step, is_atomic, remove_applied_steps},
};

const MAX_CONCURRENT_SHARDS: usize = 256;
/// Fewer shards run at once if their copies of a filtered operation would exceed this size.
const MAX_CONCURRENT_COPY_BYTES: usize = 64 << 20;
/// The memory of a filter's term, besides its text.
const TERM_BYTES: usize = 96;
/// A shard's entry is held as a plan, as a command, serialized and in a send queue.
const COPIES_PER_SHARD: usize = 4;

pub(crate) async fn plan_write(
    coordinator: &WriteCoordinator,
    resolved: &ResolvedCollection,
    request: &WriteRequest,
) -> CollectionResult<PendingWork> {
    let (work, required_ids) = plan_steps(coordinator, resolved, request.clone()).await?;
    check_restores(coordinator, resolved, &work).await?;
    // One entry rejects an unknown id atomically; several must agree before any applies. The entry
    // of a vector update with a filter skips an unknown id.
    if !required_ids.is_empty() && (!is_atomic(&work) || has_filter(request)) {
        require_points(&coordinator.reader, resolved, &required_ids).await?;
    }
    if !is_atomic(&work) || has_large_update_filter(&work) {
        // Boxed, so that this does not enlarge the future of every write.
        Box::pin(check_limits(&coordinator.reader, resolved, &work)).await?;
    }
    Ok(work)
}

/// Prepares the remaining `work` of `request` for a newer map of the same collection, which may have been split.
pub(crate) async fn update_plan(
    coordinator: &WriteCoordinator,
    resolved: &ResolvedCollection,
    request: &WriteRequest,
    work: &mut PendingWork,
) -> Result<()> {
    check_restores(coordinator, resolved, work).await?;
    if !work.is_outdated(resolved) {
        return Ok(());
    }
    // The earlier steps have used the removed vector, so the rest must not use its successor.
    if let Some(name) =
        (work.iterate_replaced_vector_names(resolved)).find(|name| uses_vector(request, name))
    {
        return Err(Error::InvalidInput(format!(
            "Vector `{name}` was removed and added again during the write"
        )));
    }
    let initial_bytes = get_reserved_bytes();
    let (mut new_work, _) = plan_steps(coordinator, resolved, request.clone()).await?;
    let children_per_shard =
        resolved.collection.config.shard_count / work.collection.config.shard_count;
    if children_per_shard == 0 {
        return Err(Error::Unavailable(format!(
            "A metadata recovery has undone the split of `{}` during the write",
            resolved.collection.name
        )));
    }
    new_work.steps.retain(|shard_id, new_steps| {
        match work.steps.get(&ShardId(shard_id.0 / children_per_shard)) {
            Some(steps) => remove_applied_steps(new_steps, steps),
            None => new_steps.clear(),
        }
        !new_steps.is_empty()
    });
    *work = new_work;
    release_memory_above(initial_bytes);
    Ok(())
}

/// Fails if a shard of `work` is being restored. Its seal refuses only log entries, and a write that
/// finds no point in the empty shard proposes none. The shard refuses a map that lacks the restore.
async fn check_restores(
    coordinator: &WriteCoordinator,
    resolved: &ResolvedCollection,
    work: &PendingWork,
) -> Result<()> {
    let find_restore_id = |map: &ShardMap| {
        let restore = map.restores.values().find(|restore| {
            restore.collection_id == resolved.collection.id
                && (restore.replicas.keys()).any(|shard_id| work.steps.contains_key(shard_id))
        });
        restore.map(|restore| restore.id)
    };
    // The local map may show a restore whose end has been reported to the client.
    if find_restore_id(&coordinator.cluster.load_map()).is_some()
        && let Some(id) = find_restore_id(&*coordinator.cluster.read_linearizable_map().await?)
    {
        return Err(Error::Unavailable(format!(
            "Collection `{}` refuses the write while it is being restored. Retry after the end of restore {id}",
            resolved.collection.name
        )));
    }
    Ok(())
}

/// Also returns the result of `list_required_ids`.
async fn plan_steps(
    coordinator: &WriteCoordinator,
    resolved: &ResolvedCollection,
    mut request: WriteRequest,
) -> Result<(PendingWork, Vec<PointId>)> {
    resolved.collection.config.prepare_write(&mut request)?;
    let operations = match request {
        WriteRequest::Batch(operations) => operations,
        operation => vec![operation],
    };
    let required_ids = list_required_ids(&operations)?;
    let mut planner = Planner {
        coordinator,
        resolved,
        work: PendingWork {
            steps: BTreeMap::new(),
            concurrent_shard_count: MAX_CONCURRENT_SHARDS,
            collection: resolved.collection.clone(),
            has_filter: operations.iter().any(has_filter),
        },
        copied_payload_bytes: BTreeMap::new(),
    };
    for operation in operations {
        planner.add_operation(operation).await?;
        tokio::task::coop::consume_budget().await;
    }
    for step in planner.work.steps.values().flatten() {
        if let Step::Write(write) = step {
            limits::ENTRY_BYTE_COUNT.check_value(count_serialized_bytes(write))?;
        }
    }
    Ok((planner.work, required_ids))
}

fn has_filter(operation: &WriteRequest) -> bool {
    match operation {
        WriteRequest::Upsert(_) => false,
        WriteRequest::ConditionalUpsert { condition, .. } => condition.update_filter.is_some(),
        WriteRequest::UpdateVectors { filter, .. } => filter.is_some(),
        WriteRequest::Change { selector, .. } => matches!(selector, PointSelector::Filter(_)),
        WriteRequest::Batch(operations) => operations.iter().any(has_filter),
    }
}

/// Whether `operation` sets or deletes the vector `name`.
fn uses_vector(operation: &WriteRequest, name: &VectorName) -> bool {
    match operation {
        WriteRequest::Upsert(points)
        | WriteRequest::ConditionalUpsert { points, .. }
        | WriteRequest::UpdateVectors { points, .. } => {
            points.iter().any(|point| point.vectors.contains_key(name))
        }
        WriteRequest::Change { change, .. } => {
            matches!(change, PointChange::DeleteVectors(names) if names.contains(name))
        }
        WriteRequest::Batch(operations) => {
            (operations.iter()).any(|operation| uses_vector(operation, name))
        }
    }
}

struct Planner<'a> {
    coordinator: &'a WriteCoordinator,
    resolved: &'a ResolvedCollection,
    work: PendingWork,
    copied_payload_bytes: BTreeMap<ShardId, usize>,
}

impl Planner<'_> {
    async fn add_operation(&mut self, operation: WriteRequest) -> Result<()> {
        match operation {
            WriteRequest::Upsert(points) => self.add_points(points, None, ShardWrite::Upsert).await,
            WriteRequest::ConditionalUpsert { points, condition } => {
                let create_write = |points| ShardWrite::ConditionalUpsert {
                    points,
                    condition: condition.clone(),
                };
                self.add_points(points, condition.update_filter.as_ref(), create_write)
                    .await
            }
            WriteRequest::UpdateVectors { points, filter } => {
                let create_write = |points| ShardWrite::UpdateVectors {
                    points,
                    filter: filter.clone(),
                };
                self.add_points(points, filter.as_ref(), create_write).await
            }
            WriteRequest::Change {
                selector: PointSelector::Ids(ids),
                change,
            } => {
                let create_write = |ids| ShardWrite::Change {
                    ids,
                    filter: None,
                    change: change.clone(),
                };
                let shared_bytes = count_serialized_bytes(&change);
                self.add_writes(ids, |id| *id, shared_bytes, create_write)
                    .await
            }
            WriteRequest::Change {
                selector: PointSelector::Filter(filter),
                change,
            } => self.add_filtered_change(filter, change).await,
            WriteRequest::Batch(_) => unreachable!("a batch contains no batch"),
        }
    }

    async fn add_filtered_change(&mut self, filter: Filter, change: PointChange) -> Result<()> {
        let (shards, work) = (&self.resolved.collection.shards, &mut self.work);
        reserve_memory(shards.len() * size_of::<Step>()).await?;
        let shared_bytes = estimate_filter_bytes(&filter) + count_serialized_bytes(&change);
        let shard_count = MAX_CONCURRENT_COPY_BYTES / (COPIES_PER_SHARD * shared_bytes);
        work.concurrent_shard_count = shard_count.clamp(1, work.concurrent_shard_count);
        let request = FilteredChange::new(filter, change);
        for shard in shards {
            let steps = work.steps.entry(shard.key.shard_id).or_default();
            steps.push_back(Step::Filtered(FilteredWrite::new(request.clone())));
        }
        Ok(())
    }

    async fn add_points(
        &mut self,
        points: Vec<Point>,
        filter: Option<&Filter>,
        create_write: impl Fn(Vec<PointWrite>) -> ShardWrite,
    ) -> Result<()> {
        let points = encode_points(
            &self.coordinator.runtime,
            &self.coordinator.storage,
            &self.resolved.collection,
            points,
        )
        .await;
        let shared_bytes = filter.map_or(0, estimate_filter_bytes);
        self.add_writes(points, |point| point.id, shared_bytes, create_write)
            .await
    }

    /// Keeps the order of `items` within each shard, and joins consecutive writes into one entry.
    /// `create_write` copies `shared_bytes` for each shard.
    async fn add_writes<T>(
        &mut self,
        items: Vec<T>,
        get_id: impl Fn(&T) -> PointId,
        shared_bytes: usize,
        create_write: impl Fn(Vec<T>) -> ShardWrite,
    ) -> Result<()> {
        let mut groups = BTreeMap::<_, Vec<T>>::new();
        for item in items {
            let shard = self.resolved.collection.route_point(get_id(&item));
            groups.entry(shard.key.shard_id).or_default().push(item);
        }
        reserve_memory(groups.len() * COPIES_PER_SHARD * shared_bytes).await?;
        for (shard_id, items) in groups {
            let steps = self.work.steps.entry(shard_id).or_default();
            let write = create_write(items);
            if let ShardWrite::Change { ids, change, .. } = &write {
                let byte_count = self.copied_payload_bytes.entry(shard_id).or_default();
                *byte_count += ids.len() * change.get_value_bytes();
                limits::COPIED_PAYLOAD_BYTE_COUNT.check_value(*byte_count)?;
            }
            match steps.back_mut() {
                Some(Step::Write(ShardWrite::Batch(writes))) => writes.push(write),
                Some(Step::Write(previous)) => {
                    *previous = ShardWrite::Batch(vec![previous.clone(), write])
                }
                _ => steps.push_back(Step::Write(write)),
            }
        }
        Ok(())
    }
}

fn estimate_filter_bytes(filter: &Filter) -> usize {
    count_serialized_bytes(filter) + filter.count_terms() * TERM_BYTES
}

/// Returns the ids that must exist before `operations`, by following each requirement back to the
/// last earlier operation that creates or deletes its id. Fails if that is a deletion.
fn list_required_ids(operations: &[WriteRequest]) -> Result<Vec<PointId>> {
    let mut required_ids = BTreeSet::new();
    for operation in operations.iter().rev() {
        match operation {
            WriteRequest::ConditionalUpsert { condition, .. } if !condition.allows_insert => {}
            WriteRequest::Upsert(points) | WriteRequest::ConditionalUpsert { points, .. } => {
                for point in points {
                    required_ids.remove(&point.id);
                }
            }
            WriteRequest::UpdateVectors { points, .. } => {
                required_ids.extend(points.iter().map(|point| point.id));
            }
            WriteRequest::Change {
                selector: PointSelector::Ids(ids),
                change,
            } => {
                if *change != PointChange::Delete {
                    required_ids.extend(ids.iter().copied());
                } else if let Some(&id) = ids.iter().find(|&id| required_ids.contains(id)) {
                    return Err(Error::from_unknown_point(id));
                }
            }
            _ => {}
        }
    }
    Ok(Vec::from_iter(required_ids))
}

/// `ids` must be sorted.
async fn require_points(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    ids: &[PointId],
) -> CollectionResult<()> {
    let records = retrieve_points(reader, resolved.clone(), ids, &Projection::default()).await?;
    let is_unknown = |id: &&PointId| {
        records
            .binary_search_by_key(*id, |record| record.id)
            .is_err()
    };
    match ids.iter().find(is_unknown) {
        Some(&id) => Err(Error::from_unknown_point(id).into()),
        None => Ok(()),
    }
}
