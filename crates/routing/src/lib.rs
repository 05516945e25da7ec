//! Decides where a request goes: resolves collection names in the shard map, chooses the replicas
//! of a read, and defines the retry policy.

mod cover_plan;
mod cover_plans;
mod local_data;
mod map_confirmation;
mod map_reads;
mod name_resolution;
mod part_costs;
mod peer_calls;
mod read_router;
mod replica_choice;
mod replica_lags;
mod resolved_collection;
mod retry;

pub use cover_plan::Assignment;
pub use local_data::{get_codebook, get_local_replica, may_be_replaced};
pub use map_confirmation::{
    confirm_parameters, list_unconfirmed_nodes, register_map_handlers, wait_for_stored_map,
    wait_for_stored_update,
};
pub use map_reads::{
    MAP_READ_TIMEOUT, find_in_recent_map, read_current_map, require_recent_membership,
};
pub use name_resolution::{
    find_local_collection, get_placement, resolve_collection, resolve_current_collection,
};
pub use peer_calls::{collect_reports, register_handler};
pub use read_router::{PendingRead, ReadRouter};
pub use resolved_collection::{
    CollectionError, CollectionResult, ResolvedCollection, require_collection,
};
pub use retry::ShardBackoff;
