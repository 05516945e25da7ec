//! The planned steps of a client's write.

use std::collections::{BTreeMap, VecDeque};

use liveshard_model::{PayloadSchema, ShardId};
use liveshard_routing::ResolvedCollection;
use liveshard_storage::ShardWrite;

use crate::filtered::FilteredWrite;

pub(crate) enum Step {
    Write(ShardWrite),
    Filtered(FilteredWrite),
}

pub(crate) struct PendingWork {
    /// The steps that each shard has not applied yet, in order.
    pub steps: BTreeMap<ShardId, VecDeque<Step>>,
    pub concurrent_shard_count: usize,
    /// The payload schema that the request's filters are bound to, if it has any.
    pub bound_schema: Option<PayloadSchema>,
}

/// Whether `work` is a single log entry.
pub(crate) fn is_atomic(work: &PendingWork) -> bool {
    let mut steps = work.steps.values().flatten();
    matches!((steps.next(), steps.next()), (Some(Step::Write(_)), None))
}

impl PendingWork {
    /// Whether a step on `shard_id` does more than delete.
    pub fn has_growth(&self, shard_id: ShardId) -> bool {
        (self.steps.get(&shard_id).into_iter().flatten()).any(|step| match step {
            Step::Write(write) => !write.is_deletion(),
            Step::Filtered(write) => !write.is_deletion(),
        })
    }

    pub fn has_outdated_filter(&self, resolved: &ResolvedCollection) -> bool {
        (self.bound_schema.as_ref())
            .is_some_and(|schema| *schema != resolved.collection.config.payload_schema)
    }
}
