//! The state that all queries of a node share.

use std::sync::Arc;

use liveshard_storage::StorageContext;

use crate::{
    plan_lengths::PlanLengths, repeated_search::RepeatedSearch, search::Search,
    search_phases::SearchPhase, shard_reader::ShardReader,
};

/// Plans clients' queries, and runs their stages through a [`ShardReader`].
pub struct QueryExecutor {
    pub(crate) reader: Arc<ShardReader>,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) plan_lengths: PlanLengths,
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
            plan_lengths: PlanLengths::default(),
        })
    }
}
