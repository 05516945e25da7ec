//! Writes that take effect exactly once, across retries and failovers (G1).

mod catch_up_pacing;
mod catch_up_reports;
mod coordinator;
mod filtered;
mod leader_admission;
mod limit_check;
mod map_fences;
mod memory_admission;
mod migration_lock;
mod overload_notices;
mod pacer;
mod planning;
mod pressure_reports;
mod proposal;
mod proposal_server;
mod rebind;
mod requests;
mod serving;
mod shard_queue;
mod shard_writer;
mod space_admission;
mod steps;

pub use coordinator::WriteCoordinator;
pub use map_fences::{commit_shard_schema, complete_fences, fence_collection};
pub use proposal::{Proposer, propose_to_shard};
pub use proposal_server::ProposalServer;
pub use rebind::rebind_names;
pub use requests::write_points;
