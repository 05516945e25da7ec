//! Cluster membership and agreement on the shard map: node identity, the metadata Raft group,
//! delivery of map versions to every node, and the controller.
//!
//! A node calls [`join_cluster`], then opens its WAL and starts replication, then calls
//! [`Cluster::start`].
//!
//! The failpoint `cluster.publish_map` delays the publication of received map versions,
//! `cluster.fetch_checkpoint` the install of a metadata replica, and `cluster.start_voter` its start.
//! `cluster.submit_join` delays a join that is already being announced.

mod admission;
mod clock;
mod cluster;
mod conflicts;
mod controller;
mod corrupt_wal;
mod crash_loops;
mod descriptions;
mod discovery;
mod distribution;
mod duplicates;
mod first_peers;
mod identity;
mod inapplicable_commands;
mod init;
mod join;
mod last_peers;
mod liveness;
mod log_damage;
mod lost_nodes;
mod majority_changes;
mod majority_delegation;
mod majority_probes;
mod map_forks;
mod map_store;
mod membership;
mod metadata;
mod operations;
mod operator;
mod options;
mod origins;
mod outdated_data;
mod redundancy;
mod rejoin;
mod removal_markers;
mod removals;
mod reports;
mod restrictions;
mod slow_replicas;
mod slow_transfers;
mod stopped_upgrade;
mod unknown_voters;
mod upgrade;
mod verification;

pub use clock::{ClusterClock, ClusterTime, MAX_CLOCK_STEP};
pub use cluster::{Cluster, Exit};
pub use conflicts::{Conflict, ConflictEffect};
pub use first_peers::PeerMarkers;
pub use identity::check_data_directory;
pub use init::{InitReceiver, InitSender, create_init_channel};
pub use membership::{MAJORITY_WINDOW, Membership, join_cluster};
pub use options::ClusterOptions;
pub use origins::{ORIGINS_DIRECTORY, ORPHAN_DIRECTORY, OriginFiles, move_durably};
pub use removals::is_tie_after_removal;
pub use reports::ReplicaReport;
pub use verification::VerifyReplicas;
