//! Validates a client's write and splits it into a sequence of steps per shard.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    sync::Arc,
};

use liveshard_model::{
    Error, Filter, Point, PointChange, PointId, PointSelector, Projection, Result, ShardId,
    WriteRequest,
};
use liveshard_storage::{PointWrite, ShardWrite};

use crate::{
    codebook::encode_points,
    context::Context,
    read::retrieve_points,
    target::{Target, TargetResult},
};

pub(super) enum Step {
    Write(ShardWrite),
    /// Advances through the matching ids in batches.
    Filtered {
        filter: Arc<Filter>,
        change: PointChange,
        start: Bound<PointId>,
    },
}

/// The steps that each shard has not applied yet, in order.
pub(super) type PendingWork = BTreeMap<ShardId, VecDeque<Step>>;

/// Whether `work` is a single log entry.
pub(super) fn is_atomic(work: &PendingWork) -> bool {
    let mut steps = work.values().flatten();
    matches!((steps.next(), steps.next()), (Some(Step::Write(_)), None))
}

pub(super) async fn plan_write(
    context: &Context,
    target: &Target,
    mut request: WriteRequest,
) -> TargetResult<PendingWork> {
    target
        .collection
        .config
        .prepare_write(&mut request, context.runtime.get_cluster_version())?;
    let operations = match request {
        WriteRequest::Batch(operations) => operations,
        operation => vec![operation],
    };
    let required_ids = list_required_ids(&operations)?;
    let mut planner = Planner {
        context,
        target,
        work: PendingWork::new(),
    };
    for operation in operations {
        planner.add_operation(operation).await;
        tokio::task::coop::consume_budget().await;
    }
    // One entry rejects an unknown id atomically; several must agree before any applies.
    if !required_ids.is_empty() && !is_atomic(&planner.work) {
        require_points(context, target, &required_ids).await?;
    }
    Ok(planner.work)
}

struct Planner<'a> {
    context: &'a Context,
    target: &'a Target,
    work: PendingWork,
}

impl Planner<'_> {
    async fn add_operation(&mut self, operation: WriteRequest) {
        match operation {
            WriteRequest::Upsert(points) => self.add_points(points, ShardWrite::Upsert).await,
            WriteRequest::ConditionalUpsert { points, condition } => {
                let create_write = |points| ShardWrite::ConditionalUpsert {
                    points,
                    condition: condition.clone(),
                };
                self.add_points(points, create_write).await;
            }
            WriteRequest::UpdateVectors { points, filter } => {
                let create_write = |points| ShardWrite::UpdateVectors {
                    points,
                    filter: filter.clone(),
                };
                self.add_points(points, create_write).await;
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
                self.add_writes(ids, |id| *id, create_write);
            }
            WriteRequest::Change {
                selector: PointSelector::Filter(filter),
                change,
            } => {
                let filter = Arc::new(filter);
                for shard in &self.target.collection.shards {
                    self.work
                        .entry(shard.key.shard_id)
                        .or_default()
                        .push_back(Step::Filtered {
                            filter: filter.clone(),
                            change: change.clone(),
                            start: Bound::Unbounded,
                        });
                }
            }
            WriteRequest::Batch(_) => unreachable!("a batch contains no batch"),
        }
    }

    async fn add_points(
        &mut self,
        points: Vec<Point>,
        create_write: impl Fn(Vec<PointWrite>) -> ShardWrite,
    ) {
        let points = encode_points(self.context, &self.target.collection, points).await;
        self.add_writes(points, |point| point.id, create_write);
    }

    /// Keeps the order of `items` within each shard, and joins consecutive writes into one entry.
    fn add_writes<T>(
        &mut self,
        items: Vec<T>,
        get_id: impl Fn(&T) -> PointId,
        create_write: impl Fn(Vec<T>) -> ShardWrite,
    ) {
        let mut groups = BTreeMap::<_, Vec<T>>::new();
        for item in items {
            let shard = self.target.collection.route_point(get_id(&item));
            groups.entry(shard.key.shard_id).or_default().push(item);
        }
        for (shard_id, items) in groups {
            let steps = self.work.entry(shard_id).or_default();
            let write = create_write(items);
            match steps.back_mut() {
                Some(Step::Write(ShardWrite::Batch(writes))) => writes.push(write),
                Some(Step::Write(previous)) => {
                    *previous = ShardWrite::Batch(vec![previous.clone(), write])
                }
                _ => steps.push_back(Step::Write(write)),
            }
        }
    }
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
            WriteRequest::UpdateVectors {
                points,
                filter: None,
            } => {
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
async fn require_points(context: &Context, target: &Target, ids: &[PointId]) -> TargetResult<()> {
    let records = retrieve_points(context, target.clone(), ids, &Projection::default()).await?;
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
