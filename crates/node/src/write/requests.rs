//! Validates a client's write and splits it into one command per shard.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use futures::{StreamExt, stream};
use liveshard_model::{
    Error, Filter, Point, PointChange, PointId, PointSelector, Projection, Result, ShardId,
    WriteRequest,
};
use liveshard_replica::ShardCommand;
use liveshard_storage::ShardWrite;

use super::propose_to_shard;
use crate::{
    codebook::encode_points,
    context::Context,
    read::{FindIds, read_shards, retrieve_points},
    target::{Target, TargetError, TargetResult},
};

const MAX_CONCURRENT_SHARDS: usize = 256;
/// Bounds the time for which one entry of a filtered write occupies the apply task.
const FILTER_BATCH_POINT_COUNT: usize = 512;

/// The part of a request that one shard has not applied yet.
enum ShardWork {
    Write(ShardWrite),
    /// Advances through the matching ids in batches.
    Filtered {
        filter: Arc<Filter>,
        change: PointChange,
        start: Bound<PointId>,
    },
}

type PendingWork = Vec<(ShardId, ShardWork)>;

/// Returns the highest log index that the write received.
pub(crate) async fn write_points(
    context: &Context,
    name: &str,
    request: WriteRequest,
) -> Result<u64> {
    context.cluster.require_node_majority().await?;
    let mut target = context.resolve_target(name).await?;
    let mut pending_work = None;
    loop {
        let attempt = async {
            let work = match &mut pending_work {
                Some(work) => work,
                None => pending_work.insert(plan_write(context, &target, request.clone()).await?),
            };
            execute_work(context, &target, work).await
        };
        let error = match attempt.await {
            Ok(index) => return Ok(index),
            Err(error) => error,
        };
        // If the name is still bound to the same collection, only the refused parts are repeated.
        let next_target = context.refresh_target(name, &target, error).await?;
        if next_target.collection.id != target.collection.id {
            pending_work = None;
        }
        target = next_target;
    }
}

async fn plan_write(
    context: &Context,
    target: &Target,
    mut request: WriteRequest,
) -> TargetResult<PendingWork> {
    target.collection.config.prepare_write(&mut request)?;
    match request {
        WriteRequest::Upsert(points) => Ok(plan_upsert(context, target, points).await),
        WriteRequest::Change {
            selector: PointSelector::Ids(ids),
            change,
        } => {
            let create_write = |ids| ShardWrite::Change {
                ids,
                filter: None,
                change: change.clone(),
            };
            let work = group_by_shard(target, ids.clone(), |id| *id, create_write);
            // One shard rejects an unknown id atomically; several must agree before any applies.
            if work.len() > 1 && change != PointChange::Delete {
                require_points(context, target, &ids).await?;
            }
            Ok(work)
        }
        WriteRequest::Change {
            selector: PointSelector::Filter(filter),
            change,
        } => {
            let filter = Arc::new(filter);
            let create_work = || ShardWork::Filtered {
                filter: filter.clone(),
                change: change.clone(),
                start: Bound::Unbounded,
            };
            Ok(target
                .collection
                .shards
                .iter()
                .map(|shard| (shard.key.shard_id, create_work()))
                .collect())
        }
    }
}

async fn plan_upsert(context: &Context, target: &Target, points: Vec<Point>) -> PendingWork {
    let points = encode_points(context, &target.collection, points).await;
    group_by_shard(target, points, |point| point.id, ShardWrite::Upsert)
}

/// Keeps the order of `items` within each shard.
fn group_by_shard<T>(
    target: &Target,
    items: Vec<T>,
    get_id: impl Fn(&T) -> PointId,
    create_write: impl Fn(Vec<T>) -> ShardWrite,
) -> PendingWork {
    let mut groups = BTreeMap::<_, Vec<T>>::new();
    for item in items {
        groups
            .entry(target.collection.route_point(get_id(&item)).key.shard_id)
            .or_default()
            .push(item);
    }
    groups
        .into_iter()
        .map(|(shard_id, items)| (shard_id, ShardWork::Write(create_write(items))))
        .collect()
}

async fn require_points(context: &Context, target: &Target, ids: &[PointId]) -> TargetResult<()> {
    let mut records = retrieve_points(context, target.clone(), ids, &Projection::default()).await?;
    records.sort_unstable_by_key(|record| record.id);
    match ids.iter().find(|id| {
        records
            .binary_search_by_key(*id, |record| record.id)
            .is_err()
    }) {
        Some(&id) => Err(Error::from_unknown_point(id).into()),
        None => Ok(()),
    }
}

/// Waits for every shard, and leaves in `pending_work` what a shard refused for a stale map.
async fn execute_work(
    context: &Context,
    target: &Target,
    pending_work: &mut PendingWork,
) -> TargetResult<u64> {
    let is_atomic = matches!(&pending_work[..], [(_, ShardWork::Write(_))]);
    let mut outcomes = stream::iter(std::mem::take(pending_work))
        .map(|(shard_id, mut work)| async move {
            (
                execute_shard_work(context, target, shard_id, &mut work).await,
                shard_id,
                work,
            )
        })
        .buffer_unordered(MAX_CONCURRENT_SHARDS);
    let (mut max_index, mut stale_version, mut first_error) = (0, None, None);
    while let Some((result, shard_id, work)) = outcomes.next().await {
        match result {
            Ok(index) => max_index = max_index.max(index),
            Err(TargetError::StaleMap { minimum_version }) => {
                stale_version = stale_version.max(Some(minimum_version));
                pending_work.push((shard_id, work));
            }
            Err(TargetError::Failed(error)) => first_error = first_error.or(Some(error)),
        }
    }
    match (first_error, stale_version) {
        (Some(error), _) if is_atomic => Err(error.into()),
        (Some(error), _) => Err(mark_as_partial(error).into()),
        (None, Some(minimum_version)) => Err(TargetError::StaleMap { minimum_version }),
        (None, None) => Ok(max_index),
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

async fn execute_shard_work(
    context: &Context,
    target: &Target,
    shard_id: ShardId,
    work: &mut ShardWork,
) -> TargetResult<u64> {
    let propose_write = |write| {
        let command = ShardCommand::Write {
            map_version: target.map_version,
            write,
        };
        propose_to_shard(context, target, shard_id, command)
    };
    let (filter, change, start) = match work {
        ShardWork::Write(write) => return propose_write(write.clone()).await,
        ShardWork::Filtered {
            filter,
            change,
            start,
        } => (&**filter, change, start),
    };
    let mut last_index = 0;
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
            last_index = propose_write(ShardWrite::Change {
                ids,
                filter: Some(filter.clone()),
                change: change.clone(),
            })
            .await?;
            *start = Bound::Excluded(last_id);
        }
        if is_last_batch {
            return Ok(last_index);
        }
    }
}
