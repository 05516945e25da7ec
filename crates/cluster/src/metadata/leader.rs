//! The requests that the metadata leader serves.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use arc_swap::ArcSwapOption;
use liveshard_model::{ClusterVersion, MapVersion, NodeId};
use liveshard_replication::{Group, ProposeError, Replication, RequestId};
use liveshard_shard_map::{Command, Replica, apply_command};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, oneshot},
    time::{Instant, timeout},
};

use super::{
    state_machine::{Checkpoint, CommandOutcome},
    to_member,
};
use crate::{
    Membership,
    log_damage::LogDamage,
    map_store::wait_for_map,
    removals::{NO_MAJORITY_REASON, is_stored_by_node_majority},
    upgrade::ReadFinalVersion,
};

const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the wait for another removal, and that for the change of the node majority.
const REMOVAL_STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// The request may be sent again, preferably to `leader`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub reason: String,
    pub leader: Option<NodeId>,
    pub is_outcome_unknown: bool,
    /// From `ProposeError::ProcessIdTooLow`.
    pub used_process_id: Option<u64>,
}

impl Refusal {
    pub fn new(reason: impl ToString) -> Self {
        Self {
            reason: reason.to_string(),
            leader: None,
            is_outcome_unknown: false,
            used_process_id: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SubmitCommand {
    pub request_id: RequestId,
    pub command: Command,
}

impl Rpc for SubmitCommand {
    const NAME: &'static str = "cluster.submit_command";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<CommandOutcome, Refusal>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadVersion;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ConfirmedVersion {
    /// At least every version that was committed before the request.
    pub version: MapVersion,
    pub term: u64,
    pub leader_id: NodeId,
}

impl Rpc for ReadVersion {
    const NAME: &'static str = "cluster.read_version";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<ConfirmedVersion, Refusal>;
}

/// Requests a new checkpoint for a current member.
#[derive(Serialize, Deserialize)]
pub(super) struct FetchCheckpoint {
    pub replica: Replica,
    /// Whether the requester has neither a log nor a vote of `replica`.
    pub is_first_install: bool,
}

impl Rpc for FetchCheckpoint {
    const NAME: &'static str = "cluster.fetch_checkpoint";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Checkpoint, Refusal>;
}

/// The node's running replica of the metadata group.
pub(crate) struct Voter {
    pub membership: Arc<Membership>,
    pub replication: Replication,
    pub group: Group,
    pub applied_version: Arc<AtomicU64>,
    /// Whether the log may have other commands than those that produced the committed versions.
    pub is_log_forked: bool,
    /// The last term in which `collect_ignored_peers` succeeded.
    pub inspected_term: AtomicU64,
    /// Whether `drive_upgrade` may propose a command for bindings that it has requested.
    pub is_raising_version: AtomicBool,
    pub unrecorded_deletion_version: Arc<AtomicU64>,
    /// Held from the check of a guarded removal until its commit.
    pub removal_lock: Mutex<()>,
    /// The node that the holder of `removal_lock` is about to remove.
    pub uncounted_node_id: parking_lot::Mutex<Option<NodeId>>,
}

pub(super) type VoterSlot = Arc<ArcSwapOption<Voter>>;

pub(super) fn register_handlers(transport: &Transport, slot: &VoterSlot) {
    register_leader_handler(
        transport,
        slot,
        |voter, request: SubmitCommand| async move {
            if let Command::Guarded { command, .. } = &request.command
                && let Command::RemoveNode { node_id, .. } = **command
            {
                // A cancelled call must not release the lock before its entry is decided.
                let runtime = voter.membership.runtime.clone();
                let (sender, receiver) = oneshot::channel();
                let removal =
                    async move { drop(sender.send(voter.serve_removal(node_id, request).await)) };
                runtime.spawn_task(removal).detach();
                return receiver.await.map_err(Refusal::new)?;
            }
            voter.serve_command(request).await
        },
    );
    register_leader_handler(transport, slot, |voter, ReadVersion| async move {
        voter.confirm_version().await
    });
    register_leader_handler(transport, slot, |voter, ReadFinalVersion| async move {
        voter.read_final_version().await
    });
    register_leader_handler(
        transport,
        slot,
        |voter, request: FetchCheckpoint| async move { voter.export_checkpoint(request).await },
    );
}

fn register_leader_handler<R, T, F>(
    transport: &Transport,
    slot: &VoterSlot,
    handler: fn(Arc<Voter>, R) -> F,
) where
    R: Rpc<Response = Result<T, Refusal>>,
    F: Future<Output = R::Response> + Send + 'static,
{
    let slot = slot.clone();
    transport.register_handler(move |_, request| {
        let voter = slot.load_full();
        async move {
            let voter = voter.ok_or_else(|| Refusal::new("it has no running metadata replica"))?;
            let status = voter.group.get_status();
            if !status.is_leader {
                return Err(Refusal {
                    leader: status.leader.map(|leader| leader.node_id),
                    ..Refusal::new("it is not the metadata leader")
                });
            }
            handler(voter, request).await
        }
    });
}

impl Voter {
    /// Commits one removal at a time, each once the node majority has stored the previous one and the
    /// node no longer counts. Two maps with different counted nodes can have disjoint majorities (G7).
    async fn serve_removal(
        &self,
        node_id: NodeId,
        request: SubmitCommand,
    ) -> Result<CommandOutcome, Refusal> {
        let _guard = (timeout(REMOVAL_STEP_TIMEOUT, self.removal_lock.lock()).await)
            .map_err(|_| Refusal::new("another removal is in progress"))?;
        let term = self.confirm_version().await?.term;
        let map = self.membership.store.load_received_map();
        if map.is_staying(node_id) && !is_stored_by_node_majority(&self.membership, &map).await {
            return Err(Refusal::new(NO_MAJORITY_REASON));
        }
        let _exclusion = scopeguard::guard((), |()| *self.uncounted_node_id.lock() = None);
        // A removal that its guard refuses changes nothing.
        if map.is_staying(node_id) && apply_command(&map, &request.command).is_ok() {
            *self.uncounted_node_id.lock() = Some(node_id);
            let mut maps = self.membership.store.subscribe_received_map();
            let change = wait_for_map(&mut maps, |map| !map.is_node_counted(node_id));
            timeout(REMOVAL_STEP_TIMEOUT, change).await.map_err(|_| {
                Refusal::new(format!(
                    "no node majority has agreed to stop counting peer {node_id}"
                ))
            })?;
        }
        if self.group.get_status().term != term {
            return Err(Refusal::new("its term has changed"));
        }
        self.serve_command(request).await
    }

    async fn serve_command(&self, request: SubmitCommand) -> Result<CommandOutcome, Refusal> {
        let result = self.propose_command(Some(request.request_id), &request.command);
        result.await.map_err(|error| Refusal {
            is_outcome_unknown: error == ProposeError::UnknownOutcome,
            used_process_id: match error {
                ProposeError::ProcessIdTooLow { process_id } => Some(process_id),
                _ => None,
            },
            ..Refusal::new(error)
        })
    }

    async fn propose_command(
        &self,
        request_id: Option<RequestId>,
        command: &Command,
    ) -> Result<CommandOutcome, ProposeError> {
        if !self.collect_ignored_peers().await {
            return Err(ProposeError::NotLeader { leader: None });
        }
        // A command would reuse a version that the log has lost.
        if self.lacks_version(self.membership.store.get_received_version())
            && self.confirm_version().await.is_err()
        {
            return Err(ProposeError::NotLeader { leader: None });
        }
        while let version = MapVersion(self.applied_version.load(Ordering::SeqCst))
            && self.membership.needs_version_skip(version)
        {
            let skip = self
                .commit_entry(None, &Command::SkipVersions(version))
                .await;
            if skip
                .map_err(|_| ProposeError::NotLeader { leader: None })?
                .result
                .is_ok()
            {
                tracing::warn!(%version, "skipped the map versions that the metadata group may have lost");
            }
        }
        // A map below this version lacks fields that other commands set. Their submitters retry.
        if self.membership.store.load_received_map().cluster_version < ClusterVersion::MINIMUM
            && !matches!(command, Command::RaiseClusterVersion { .. })
        {
            return Err(ProposeError::NotLeader { leader: None });
        }
        let outcome = self.commit_entry(request_id, command).await?;
        // A recovery replays a deletion, and so the later commands, only with this record.
        let version = MapVersion(self.unrecorded_deletion_version.load(Ordering::SeqCst));
        if version.0 > 0 {
            let record = Command::RecordCommittedVersion(version);
            (self.commit_entry(None, &record).await).map_err(|_| ProposeError::UnknownOutcome)?;
        }
        Ok(outcome)
    }

    async fn commit_entry(
        &self,
        request_id: Option<RequestId>,
        command: &Command,
    ) -> Result<CommandOutcome, ProposeError> {
        let entry = postcard::to_stdvec(command).expect("a command supports postcard");
        let applied = self.group.propose_command(request_id, entry.into()).await?;
        Ok(postcard::from_bytes(&applied.response).expect("the state machine encoded an outcome"))
    }

    /// Proposes a command that the leader derives from the map, and derives again after a failure.
    /// Returns whether it succeeded.
    pub async fn commit_planned_command(&self, command: Command) -> bool {
        let reason = match self.propose_command(None, &command).await {
            Ok(CommandOutcome {
                version,
                result: Ok(()),
            }) => {
                tracing::info!(%version, ?command, "the controller changed the shard map");
                return true;
            }
            Ok(CommandOutcome {
                result: Err(error), ..
            }) => error.to_string(),
            Err(error) => error.to_string(),
        };
        tracing::debug!(?command, reason, "a controller command failed");
        false
    }

    /// Whether this replica is a voter, and has not applied `version`.
    fn lacks_version(&self, version: MapVersion) -> bool {
        let map = self.membership.store.load_received_map();
        let mut voters = map.metadata_group.voters.iter().copied().map(to_member);
        (self.is_log_forked || self.applied_version.load(Ordering::SeqCst) < version.0)
            && voters.any(|voter| voter == self.group.get_member())
    }

    pub async fn confirm_version(&self) -> Result<ConfirmedVersion, Refusal> {
        let received_version = self.membership.store.get_received_version();
        let deadline = Instant::now() + BARRIER_TIMEOUT;
        let outcomes = self
            .replication
            .wait_for_read_barrier(&[&self.group], deadline)
            .await;
        outcomes[0].map_err(Refusal::new)?;
        if self.lacks_version(received_version) {
            (self.membership.metadata_damage).send_replace(Some(LogDamage::OutdatedMetadataLog));
            return Err(Refusal::new("its disk is outdated"));
        }
        Ok(ConfirmedVersion {
            version: self.membership.store.get_received_version(),
            term: self.group.get_status().term,
            leader_id: self.membership.node_id,
        })
    }

    async fn export_checkpoint(&self, request: FetchCheckpoint) -> Result<Checkpoint, Refusal> {
        // Without the barrier, a deposed leader could recreate a destroyed replica (F18). A lagging
        // voter must not need it, because the quorum may depend on that voter's catch-up.
        if request.is_first_install {
            self.confirm_version().await?;
        }
        let replica = request.replica;
        let configuration = self.group.get_status().effective_configuration;
        if !configuration.has_member(to_member(replica)) {
            return Err(Refusal::new(format!(
                "replica {} is not in the metadata group",
                replica.replica_id
            )));
        }
        let create_stop_refusal = || Refusal::new("its metadata replica has stopped");
        self.group
            .create_checkpoint()
            .await
            .ok_or_else(create_stop_refusal)?;
        let checkpoint = Checkpoint::read_file(&self.membership.runtime).await;
        let checkpoint = checkpoint
            .map_err(Refusal::new)?
            .ok_or_else(create_stop_refusal)?;
        Ok(Checkpoint {
            replica,
            ..checkpoint
        })
    }

    /// Sends every new version to all other nodes.
    pub(super) async fn broadcast_versions(&self) {
        let Membership {
            node_id,
            transport,
            store,
            ..
        } = &*self.membership;
        let mut maps = store.subscribe_received_map();
        let mut sent_version = store.get_received_version();
        loop {
            let map = wait_for_map(&mut maps, |map| map.version > sent_version).await;
            let update = store
                .create_update(sent_version)
                .expect("the store has a newer version");
            for peer_id in map.nodes.keys().filter(|peer_id| *peer_id != node_id) {
                transport.send_message(*peer_id, &update);
            }
            sent_version = map.version;
        }
    }
}
