//! The planned steps of a client's write.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use liveshard_model::{ShardId, VectorName};
use liveshard_routing::ResolvedCollection;
use liveshard_shard_map::Collection;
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
    /// The collection against which the request was validated.
    pub collection: Arc<Collection>,
    /// Filters are bound to the payload schema.
    pub has_filter: bool,
}

/// Whether `work` is a single log entry.
pub(crate) fn is_atomic(work: &PendingWork) -> bool {
    let mut steps = work.steps.values().flatten();
    matches!((steps.next(), steps.next()), (Some(Step::Write(_)), None))
}

/// Removes from `new_steps` what precedes `pending_steps`. Both are of one request, and the shard of
/// `pending_steps` contains that of `new_steps`.
///
/// Every shard has every `Step::Filtered`, with at most one `Step::Write` before, between and after them.
pub(crate) fn remove_applied_steps(new_steps: &mut VecDeque<Step>, pending_steps: &VecDeque<Step>) {
    let count_filtered = |steps: &VecDeque<Step>| {
        (steps
            .iter()
            .filter(|step| matches!(step, Step::Filtered(_))))
        .count()
    };
    for _ in count_filtered(pending_steps)..count_filtered(new_steps) {
        while let Some(Step::Write(_)) = new_steps.pop_front() {}
    }
    if let Some(Step::Filtered(write)) = pending_steps.front() {
        if let Some(Step::Write(_)) = new_steps.front() {
            new_steps.pop_front();
        }
        if let Some(Step::Filtered(new_write)) = new_steps.front_mut() {
            new_write.copy_progress(write);
        }
    }
}

impl PendingWork {
    /// Whether a step on `shard_id` does more than delete.
    pub fn has_growth(&self, shard_id: ShardId) -> bool {
        (self.steps.get(&shard_id).into_iter().flatten()).any(|step| match step {
            Step::Write(write) => !write.is_deletion(),
            Step::Filtered(write) => !write.is_deletion(),
        })
    }

    /// The names that were removed and added again since the request was validated.
    pub fn iterate_replaced_vector_names<'a>(
        &'a self,
        resolved: &'a ResolvedCollection,
    ) -> impl Iterator<Item = &'a VectorName> {
        (self.collection.config.vectors.keys()).filter(|name| {
            resolved.collection.config.vectors.contains_key(*name)
                && self.collection.find_added_version(name)
                    != resolved.collection.find_added_version(name)
        })
    }

    /// Whether the request must be validated and planned again for `resolved`.
    pub fn is_outdated(&self, resolved: &ResolvedCollection) -> bool {
        let (config, new_config) = (&self.collection.config, &resolved.collection.config);
        self.collection.id != resolved.collection.id
            || config.vectors != new_config.vectors
            || self
                .iterate_replaced_vector_names(resolved)
                .next()
                .is_some()
            || self.has_filter && config.payload_schema != new_config.payload_schema
    }
}
