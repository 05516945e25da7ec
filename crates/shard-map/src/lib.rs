//! The agreed, immutable, versioned description of a cluster, and the pure functions that change
//! it. This crate performs no I/O and reads no clock.

mod apply;
mod collection;
mod command;
mod format;
mod invariants;
mod map;
mod node;
mod node_majority;
mod placement;
mod planner;
mod probe_budgets;
mod redundancy;
mod snapshot;
mod snapshot_holders;
mod snapshot_quota;
mod split;
mod suspension;
mod transfer;

pub use apply::{
    ArchiveRecord, BackupSchedule, MigrationCommand, RestrictionRecord, ScheduleCommand,
    VectorAction, VectorCommand, WorkingReplicas, apply_command, check_size_limits,
    count_serialized_bytes, create_recovered_map, spans_recovery,
};
pub use collection::*;
pub use command::*;
pub use invariants::check_invariants;
pub use map::*;
pub use node::*;
pub use planner::{ControllerPolicy, Forecast, NodeMemory, Observations, Planner};
pub use probe_budgets::ProbeBudgets;
pub use redundancy::ReplicaOrigin;
pub use snapshot::*;
pub use split::*;
pub use suspension::RequeuedTransfer;
pub use transfer::*;
