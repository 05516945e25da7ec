//! The state that all queries of a node share.

use std::sync::Arc;

use liveshard_storage::StorageContext;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    delegate_choice::SearchHistory, delegate_weights::DelegateWeights, plan_lengths::PlanLengths,
    query_samples::QuerySamples, repeated_search::RepeatedSearch, search::Search,
    search_phases::SearchPhase, shard_reader::ShardReader,
};

/// Bounds the memory of the searches that a delegate coordinates for others.
pub(crate) const MAX_DELEGATED_SEARCH_COUNT: usize = 1024;
/// When one replica set stalls, the delegates of all searches are late, and hedges only add load.
const MAX_DELEGATE_HEDGE_COUNT: usize = 4;

/// Plans clients' queries, and runs their stages through a [`ShardReader`].
pub struct QueryExecutor {
    pub(crate) reader: Arc<ShardReader>,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) plan_lengths: Arc<PlanLengths>,
    pub(crate) search_history: Mutex<SearchHistory>,
    pub(crate) delegate_weights: Mutex<DelegateWeights>,
    /// One permit for each search that this node coordinates for another node.
    pub(crate) delegate_permits: Semaphore,
    /// One permit for each search that this node has sent to a second delegate.
    pub(crate) delegate_hedge_permits: Semaphore,
    pub query_samples: QuerySamples,
}

impl QueryExecutor {
    /// Registers the peer handlers.
    pub fn start(reader: Arc<ShardReader>, storage: Arc<StorageContext>) -> Arc<Self> {
        reader.register_operation::<SearchPhase>();
        reader.register_operation::<Search>();
        reader.register_operation::<RepeatedSearch>();
        Arc::new(Self {
            reader,
            storage,
            plan_lengths: Arc::default(),
            search_history: Mutex::default(),
            delegate_weights: Mutex::default(),
            delegate_permits: Semaphore::new(MAX_DELEGATED_SEARCH_COUNT),
            delegate_hedge_permits: Semaphore::new(MAX_DELEGATE_HEDGE_COUNT),
            query_samples: QuerySamples::default(),
        })
    }
}
