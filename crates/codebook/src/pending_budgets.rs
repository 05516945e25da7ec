//! A calibrated budget changes results, so the trainer publishes it only after a write. Between that
//! write and the publication, the collection is not green.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{ClusterVersion, CollectionId, VectorName};
use liveshard_routing::{collect_reports, register_handler};
use liveshard_shard_map::{Collection, ProbeBudgets};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{manager::CodebookManager, schedule::WriteCounters, training::get_written_counts};

#[derive(Clone, Copy)]
pub(crate) struct PendingBudgets {
    pub budgets: ProbeBudgets,
    /// Any other counters show a write. `None` once the trainer has seen one.
    pub counters: Option<WriteCounters>,
}

/// Since cluster version 5. Asks the trainer for the budgets that it has published or will publish.
#[derive(Serialize, Deserialize)]
struct GetDueBudgets {
    collection_id: CollectionId,
    vector_counts: BTreeMap<VectorName, u64>,
}

impl Rpc for GetDueBudgets {
    const NAME: &'static str = "node.get_due_budgets";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Vec<(VectorName, ProbeBudgets)>;
}

pub(crate) fn register_budget_handler(manager: &Arc<CodebookManager>) {
    register_handler(&manager.transport, manager, |manager, request| async move {
        list_due_budgets(&manager, request)
    });
}

fn list_due_budgets(
    manager: &CodebookManager,
    request: GetDueBudgets,
) -> Vec<(VectorName, ProbeBudgets)> {
    let collection = manager
        .cluster
        .load_map()
        .collections
        .get(&request.collection_id)
        .cloned();
    let Some(written_counts) =
        collection.and_then(|collection| get_written_counts(manager, &collection))
    else {
        return Vec::new();
    };
    let pending_budgets = manager.pending_budgets.lock();
    let find_due_budgets = |(vector_name, vector_count): (VectorName, u64)| {
        let pending = pending_budgets
            .get(&request.collection_id)?
            .get(&vector_name)?;
        let counters = WriteCounters {
            vector_count,
            written_count: written_counts.get(&vector_name).copied().unwrap_or(0),
        };
        (pending.counters != Some(counters)).then_some((vector_name, pending.budgets))
    };
    request
        .vector_counts
        .into_iter()
        .filter_map(find_due_budgets)
        .collect()
}

/// Whether a write has made a budget due that `collection` does not have yet.
pub async fn has_due_budget(
    manager: &CodebookManager,
    collection: &Collection,
    vector_counts: &BTreeMap<VectorName, u64>,
) -> bool {
    if collection.probe_budgets.is_empty()
        || manager.runtime.get_cluster_version() < ClusterVersion::V5
    {
        return false;
    }
    let node_ids = collection.shards[0].list_node_ids().into_iter().collect();
    let request = GetDueBudgets {
        collection_id: collection.id,
        vector_counts: vector_counts.clone(),
    };
    let reports = collect_reports(&manager.transport, node_ids, request).await;
    reports.into_iter().flatten().any(|(vector_name, due)| {
        (collection.probe_budgets.get(&vector_name)).is_some_and(|published| {
            published.codebook_hash == due.codebook_hash && *published != due
        })
    })
}
