//! Writes that take effect exactly once, across retries and failovers (G1).

mod coordinator;
mod filtered;
mod flush_pressure;
mod limit_check;
mod map_fences;
mod migration_lock;
mod planning;
mod proposal;
mod rebind;
mod requests;
mod serving;
mod shard_writer;
mod space_admission;
mod steps;

pub use coordinator::WriteCoordinator;
pub use map_fences::{complete_fences, fence_collection};
pub use proposal::{Proposer, propose_to_shard};
pub use rebind::rebind_names;
pub use requests::write_points;
pub use serving::ProposalServer;
