//! A running shard replica joins a store to a Raft group. A node publishes its replicas as an
//! immutable [`ShardTable`]; see `journal/decisions/publishing-shard-tables.md`.

mod archive;
mod checkpoint_state;
mod command;
mod growth;
mod input_check;
mod replay;
mod restore_state;
mod schema;
mod shard_replica;
mod shard_table;
mod snapshot_hashes;
mod split;
mod state_machine;

pub use archive::{ArchiveChange, CommandKind, CommandStamp};
pub use command::{ShardCommand, ShardResponse};
pub use growth::{WriteCost, has_new_point};
pub use replay::{Replay, Replayer, replay_log};
pub use schema::is_schema_outdated;
pub use shard_replica::{ShardReplica, to_member};
pub use shard_table::ShardTable;
pub use snapshot_hashes::SnapshotHashChange;
pub use split::{ChildStore, Cutover, Derivation, ParentFork};
