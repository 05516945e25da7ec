//! Runs the Raft groups of one node over the shared WAL and the transport.
#![allow(unused)]

mod error;
mod state_machine;
mod status;

use std::{io, time::Duration};

use bytes::Bytes;
pub use error::{BarrierError, HandoverError, ProposeError, StartError};
use liveshard_model::{NodeId, ReplicaId};
pub use liveshard_raft::{Change, ChangeStep, Configuration, Decision, Member, Origin, Stage};
use liveshard_runtime::Runtime;
use liveshard_transport::Transport;
use liveshard_wal::Wal;
use serde::{Deserialize, Serialize};
pub use state_machine::StateMachine;
pub use status::{GroupProgress, GroupStatus};
use tokio::{sync::watch, time::Instant};

#[derive(Clone, Debug)]
pub struct ReplicationOptions {
    /// How long a restarted replica waits for a silent voter before WAL stamps decide (G8).
    pub rebuild_delay: Duration,
    /// The log bytes that a group retains behind its checkpoint for a lagging voter.
    pub voter_retention_bytes: u64,
    /// The same limit while the group has a learner or a joint configuration.
    pub transfer_retention_bytes: u64,
}

impl Default for ReplicationOptions {
    fn default() -> Self {
        todo!()
    }
}

/// The state that a [`StateMachine`] holds when its group starts.
pub enum InitialState {
    /// A founding replica that has no checkpoint yet, also after a restart. All founders pass the
    /// same list, and its first voter becomes the leader.
    Founding { voters: Vec<Member> },
    /// The `replication_state` of the checkpoint, which may come from another replica.
    Checkpoint { replication_state: Bytes },
}

/// All groups of one node. Clones share them.
#[derive(Clone)]
pub struct Replication;

impl Replication {
    /// Registers the peer handlers and keeps the file `wal-stamps`. `transport` needs its identity
    /// only from the first group or request id on.
    pub async fn start(
        runtime: Runtime,
        transport: Transport,
        wal: Wal,
        options: ReplicationOptions,
    ) -> io::Result<Self> {
        todo!()
    }

    /// Starts the local replica `member`, which must not be running, with whatever log and vote the
    /// WAL holds for it. Waits for no peer. The group runs until [`Self::stop_group`].
    pub async fn start_group(
        &self,
        member: Member,
        initial_state: InitialState,
        state_machine: impl StateMachine,
    ) -> Result<Group, StartError> {
        todo!()
    }

    /// Stops the replica if it runs, and keeps its log and vote. Returns once a running checkpoint
    /// has ended and the state machine is dropped.
    pub async fn stop_group(&self, replica_id: ReplicaId) {
        todo!()
    }

    /// Stops the replica and durably deletes its log and vote. It must never start again, so make
    /// its data unopenable first.
    pub async fn destroy_group(&self, replica_id: ReplicaId) {
        todo!()
    }

    /// Returns the replicas that have a log or a vote in the WAL, running or not.
    pub fn list_stored_groups(&self) -> Vec<ReplicaId> {
        todo!()
    }

    /// Waits until each of `groups` has published every write acknowledged before this call, and
    /// returns the outcomes in the same order. Waits through a failover; fails at once for a group
    /// without a reachable quorum. All concurrent calls share one message per peer.
    pub async fn wait_for_read_barrier(
        &self,
        groups: &[&Group],
        deadline: Instant,
    ) -> Vec<Result<(), BarrierError>> {
        todo!()
    }

    /// Reserves the id of one write. Hold the lease across all its retries. One id may be used for
    /// one command in each of several groups.
    pub fn allocate_request_id(&self) -> RequestLease {
        todo!()
    }

    /// For shutdown: hands over every leadership that has an eligible successor, and makes this
    /// node the last choice in later elections. Returns within about two seconds.
    pub async fn hand_over_leaderships(&self) {
        todo!()
    }

    /// Resolves once a peer has proved that this node's disk is older than one that it used before
    /// (G8). From then on, also after restarts, its replicas neither vote nor answer. The caller
    /// must discard the data directory and join as a new node.
    pub async fn wait_until_found_behind(&self) {
        todo!()
    }
}

/// Identifies a write across retries. A group applies each id at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId;

/// Dropping the lease lets groups forget the response and reject late duplicates.
pub struct RequestLease;

impl RequestLease {
    pub fn get_id(&self) -> RequestId {
        todo!()
    }
}

/// The outcome of a command. A duplicate gets the outcome of the first application.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub index: u64,
    pub response: Bytes,
}

/// The local replica of one group. Clones share it.
#[derive(Clone)]
pub struct Group;

impl Group {
    pub fn get_member(&self) -> Member {
        todo!()
    }

    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }

    pub fn subscribe_status(&self) -> watch::Receiver<GroupStatus> {
        todo!()
    }

    pub fn get_progress(&self) -> GroupProgress {
        todo!()
    }

    /// On the leader, returns once `command` is durable on a quorum, and applied and published
    /// here. Has no deadline, but fails when the leadership or the quorum is lost. Cancel safe.
    pub async fn propose_command(
        &self,
        request_id: Option<RequestId>,
        command: Bytes,
    ) -> Result<Applied, ProposeError> {
        todo!()
    }

    /// On the leader, returns once `change` is in [`GroupStatus::applied_configuration`].
    /// Idempotent and cancel safe.
    ///
    /// Add the learner before staging its data: from then on every replica retains the log for it,
    /// up to [`ReplicationOptions::transfer_retention_bytes`], across failovers and restarts.
    /// [`ChangeStep::EnterJoint`] first waits, without a deadline, until every added voter has
    /// caught up and a majority of the new voters is reachable.
    pub async fn change_configuration(&self, change: Change) -> Result<(), ProposeError> {
        todo!()
    }

    /// Reports the map's decision. Call it on every replica, also after a restart, while the map
    /// shows the transfer as finishing. A majority of the decided voters then elects and commits
    /// alone, whichever replica leads appends [`Stage::Finished`], and a removed leader hands over.
    /// Idempotent; an outdated decision is ignored.
    pub fn set_decision(&self, decision: Decision) {
        todo!()
    }

    /// Hands the leadership to `target`, or to any voter, once that voter has caught up. Returns
    /// `Ok` when this replica is not the leader, and an error after about two seconds.
    pub async fn transfer_leadership(
        &self,
        target: Option<ReplicaId>,
    ) -> Result<(), HandoverError> {
        todo!()
    }

    /// Returns once a checkpoint that covers the current applied index is durable, or `None` if the
    /// group stops first. The value is the index of that checkpoint.
    pub async fn create_checkpoint(&self) -> Option<u64> {
        todo!()
    }
}
