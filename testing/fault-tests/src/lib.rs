//! Runs production nodes in the deterministic simulator, injects faults, and checks the guarantees.
//!
//! ```
//! use std::time::Duration;
//!
//! use liveshard_fault_tests::{TestCluster, Workload};
//!
//! liveshard_simulator::run_simulation(1, async |simulation| {
//!     let cluster = TestCluster::start(&simulation, 3).await;
//!     let workload = Workload::create_collection(&cluster, "products", 2, 3).await;
//!     workload.load_static_points(100).await;
//!     workload.start_clients(3);
//!     cluster.get_host(0).machine.cut_power();
//!     tokio::time::sleep(Duration::from_secs(2)).await;
//!     cluster.get_host(0).restart_process();
//!     workload.finish_and_check().await;
//! });
//! ```
//!
//! Every checker panics with the id of the violated guarantee. `RUST_LOG=info` prints the nodes'
//! logs with virtual timestamps.

mod assertions;
pub mod checkers;
mod cluster;
mod convergence;
pub mod faulty_store;
mod host;
mod link_failure;
mod logging;
mod points;
mod random;
mod vector_kinds;
mod workload;

pub use assertions::assert_error_contains;
pub use cluster::{
    GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT, TestCluster, use_five_racks,
};
pub use host::Host;
pub use link_failure::LinkFailure;
pub use points::{
    create_collection_request, create_point, create_point_with_values, create_write_request,
};
pub use random::{CoveredPath, FIRST_COMBINED_SEED, RunSummary, run_random_faults};
pub use vector_kinds::{
    create_complete_query, create_name_change, create_stored_vector, list_vector_kinds,
};
pub use workload::{FIRST_STATIC_KEY, MUTABLE_KEYS, Workload, WorkloadStatistics};
