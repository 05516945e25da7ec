//! A calibrated budget changes results, so it takes effect during a write. The trainer offers it to all
//! nodes, and the coordinator of the next write publishes it before it responds.
//! See `journal/bugs/search/late-budget-shifts-pages.md`.

use std::{sync::Arc, time::Duration};

use liveshard_model::{CollectionId, VectorName, format::Tagged};
use liveshard_routing::{CollectionResult, collect_reports, register_handler};
use liveshard_shard_map::{Collection, ProbeBudgets};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::manager::CodebookManager;

/// The longest delay of a write, as while the metadata group has no leader. An offer delays one write
/// per node.
const PUBLICATION_TIMEOUT: Duration = Duration::from_millis(500);

/// Since cluster version 5.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OfferBudgets {
    pub collection_id: CollectionId,
    pub vector_name: VectorName,
    /// The offer is void once the collection has other budgets than these.
    pub replaced_budgets: Tagged<ProbeBudgets>,
    pub budgets: Tagged<ProbeBudgets>,
}

impl Rpc for OfferBudgets {
    const NAME: &'static str = "node.offer_budgets";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = ();
}

impl OfferBudgets {
    pub fn is_valid_for(&self, collection: &Collection) -> bool {
        collection.probe_budgets.get(&self.vector_name) == Some(&self.replaced_budgets.0)
            && self.budgets.0 != self.replaced_budgets.0
    }

    pub async fn send_to_nodes(self, manager: &CodebookManager) {
        let node_ids = manager.cluster.load_map().nodes.keys().copied().collect();
        collect_reports(&manager.transport, node_ids, self).await;
    }
}

pub(crate) fn register_offer_handler(manager: &Arc<CodebookManager>) {
    register_handler(
        &manager.transport,
        manager,
        |manager, offer: OfferBudgets| async move {
            let key = (offer.collection_id, offer.vector_name.clone());
            manager.offered_budgets.lock().insert(key, offer);
        },
    );
}

/// Follows each successful write to the collection or alias `name`.
pub async fn publish_offered_budgets(manager: &CodebookManager, name: &str) {
    if manager.offered_budgets.lock().is_empty() {
        return;
    }
    let Some(collection) = manager.cluster.load_map().resolve_name(name).cloned() else {
        return;
    };
    let offers = Vec::from_iter(
        (manager.offered_budgets.lock()).extract_if(.., |key, _| key.0 == collection.id),
    );
    let publish_offers = async {
        for (_, offer) in offers
            .iter()
            .filter(|(_, offer)| offer.is_valid_for(&collection))
        {
            publish_budgets(manager, &collection, &offer.vector_name, offer.budgets.0).await?;
        }
        CollectionResult::Ok(())
    };
    // The trainer repeats its offer.
    if !matches!(
        timeout(PUBLICATION_TIMEOUT, Box::pin(publish_offers)).await,
        Ok(Ok(()))
    ) {
        tracing::debug!(collection_id = %collection.id, "cannot publish a probe budget");
    }
}

pub(crate) async fn publish_budgets(
    manager: &CodebookManager,
    collection: &Collection,
    vector_name: &VectorName,
    budgets: ProbeBudgets,
) -> CollectionResult<()> {
    let command = collection.build_budget_command(vector_name, Some(budgets));
    manager.cluster.submit_command(command).await?;
    tracing::info!(collection_id = %collection.id, ?vector_name, list_counts = ?budgets.list_counts, "published a probe budget");
    Ok(())
}
