//! The Raft group that orders the commands of the shard map.

mod client;
mod leader;
mod logged_map;
mod outdated_log;
mod recovery;
mod replica;
mod state_machine;
mod voter_change;
mod voter_sets;

pub(crate) use client::{Client, METADATA_TIMEOUT};
pub(crate) use leader::{Refusal, Voter};
use liveshard_replication::Member;
use liveshard_shard_map::Replica;
pub(crate) use replica::ReplicaHost;
pub(crate) use state_machine::Checkpoint;
pub(crate) use voter_sets::find_absent_majority;

pub(crate) fn to_member(
    Replica {
        replica_id,
        node_id,
    }: Replica,
) -> Member {
    Member {
        replica_id,
        node_id,
    }
}
