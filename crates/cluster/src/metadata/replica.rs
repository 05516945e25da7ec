//! Installs, runs and destroys the node's metadata replica as the map directs.

use std::{error::Error, io, sync::Arc};

use futures::future::join;
use liveshard_replication::{Decision, Group, GroupStatus, StartError, is_log_forked};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Replica, TransferStage};
use tokio::time::timeout;

use super::{
    Checkpoint, Client, METADATA_TIMEOUT, Voter,
    leader::{self, FetchCheckpoint, VoterSlot},
    state_machine::MapStateMachine,
    to_member,
    voter_change::drive_voter_changes,
};
use crate::{
    Membership, controller::run_controller, log_damage::LogDamage, map_store::wait_for_map,
    upgrade::drive_upgrade,
};

type FatalError = Box<dyn Error + Send + Sync>;

pub(crate) struct ReplicaHost {
    membership: Arc<Membership>,
    client: Arc<Client>,
    slot: VoterSlot,
}

impl ReplicaHost {
    pub fn new(client: Arc<Client>) -> Self {
        let (membership, slot) = (client.membership.clone(), VoterSlot::default());
        leader::register_handlers(&membership.transport, &slot);
        Self {
            membership,
            client,
            slot,
        }
    }

    /// Runs until the node stops.
    pub async fn run_replicas(self) {
        loop {
            let is_disk_full = |error: &FatalError| {
                (error.downcast_ref().map(io::Error::kind)) == Some(io::ErrorKind::StorageFull)
            };
            let run =
                Backoff::for_background().retry_operation(|| self.run_replica(), is_disk_full);
            if let Err(error) = run.await {
                (self.membership.runtime)
                    .stop_node(format!("the metadata replica failed: {error}"));
            }
        }
    }

    /// Covers the lifetime of one replica id. Returns early if its checkpoint must be read again.
    async fn run_replica(&self) -> Result<(), FatalError> {
        let Membership {
            node_id,
            runtime,
            store,
            ..
        } = &*self.membership;
        let mut maps = store.subscribe_received_map();
        // A crash may have interrupted a recovery of the group.
        if let Some(recovered) = Checkpoint::read_recovered_file(runtime).await? {
            store.receive_snapshot(recovered.map);
        }
        // The log and the vote are in the WAL, so a damaged checkpoint can be fetched again.
        let read_result = Checkpoint::read_file(runtime).await;
        let is_unreadable = read_result.is_err();
        let damage = &self.membership.metadata_damage;
        damage.send_replace(is_unreadable.then_some(LogDamage::UnreadableMetadataCheckpoint));
        let mut checkpoint = read_result
            .inspect_err(|error| tracing::error!(%error, "cannot read the metadata checkpoint"))
            .unwrap_or_default()
            .filter(|checkpoint| checkpoint.map.cluster_id == store.load_map().cluster_id);
        let replica = match &checkpoint {
            Some(checkpoint) => {
                // After a process crash, the file can be visible without being durable. It must be
                // durable before the log is purged through its index.
                Checkpoint::sync_directory(runtime).await;
                store.receive_snapshot(checkpoint.map.clone());
                checkpoint.replica
            }
            None => {
                let assignment = wait_for_map(&mut maps, |map| {
                    map.metadata_group.find_member(*node_id).is_some()
                });
                let map = tokio::select! {
                    biased;
                    map = assignment => map,
                    () = self.wait_for_readable_checkpoint(), if is_unreadable => return Ok(()),
                };
                map.metadata_group
                    .find_member(*node_id)
                    .expect("the map has a member on this node")
            }
        };

        if checkpoint.is_none() {
            checkpoint = Checkpoint::install_recovered_file(runtime, replica).await?;
        }
        // The received map is at least as new as one that contained `replica`.
        let wait_for_retirement = async || {
            let mut maps = store.subscribe_received_map();
            wait_for_map(&mut maps, |map| {
                map.metadata_group.find_member(*node_id) != Some(replica)
            })
            .await
        };
        let is_log_forked = is_log_forked(runtime, replica.replica_id).await?;
        let (mut replacement, mut backoff) = (None, Backoff::for_background());
        loop {
            let (checkpoint, is_stored) = tokio::select! {
                biased;
                _ = wait_for_retirement() => break,
                Some(checkpoint) = async { checkpoint.take() } => (checkpoint, true),
                Some(checkpoint) = async { replacement.take() } => (checkpoint, false),
                checkpoint = self.fetch_checkpoint(replica) => (checkpoint, false),
                () = self.wait_for_readable_checkpoint(), if is_unreadable => return Ok(()),
            };
            if !is_stored && let Err(error) = checkpoint.write_file(runtime).await {
                tracing::warn!(%error, "cannot store the metadata checkpoint");
                backoff.wait_for_retry().await;
                replacement = Some(checkpoint);
                continue;
            }
            let voter = match self.start_voter(checkpoint, is_log_forked).await {
                // A new checkpoint of the leader replaces the unreadable entries.
                Err(StartError::Wal(error)) => {
                    let fetch = timeout(METADATA_TIMEOUT, self.fetch_checkpoint(replica));
                    replacement = Some(fetch.await.map_err(|_| error)?);
                    continue;
                }
                result => Arc::new(result?),
            };
            damage.send_replace(is_log_forked.then_some(LogDamage::OutdatedMetadataLog));
            self.slot.store(Some(voter.clone()));
            tokio::select! {
                _ = wait_for_retirement() => {}
                checkpoint = self.fetch_required_checkpoint(replica, &voter.group) => {
                    replacement = Some(checkpoint);
                }
                _ = join(
                    self.report_decisions(&voter.group),
                    self.membership.adopt_logged_decisions(&voter.group),
                ) => {}
                () = run_leader_tasks(&voter) => {}
            }
            self.slot.store(None);
            self.client.replication.stop_group(replica.replica_id).await;
        }
        // A later process must not mistake the deleted log for an empty one (G8).
        store.wait_until_cached().await;
        Checkpoint::remove_file(runtime).await?;
        self.client
            .replication
            .destroy_group(replica.replica_id)
            .await;
        Ok(())
    }

    /// A read error may be transient, and without this replica there may be no leader to fetch from.
    async fn wait_for_readable_checkpoint(&self) {
        let mut backoff = Backoff::for_background();
        loop {
            backoff.wait_for_retry().await;
            if Checkpoint::read_file(&self.membership.runtime)
                .await
                .is_ok()
            {
                return;
            }
        }
    }

    /// Resolves once `group` has the checkpoint that it requires. The replica keeps voting during the
    /// fetch, because the leader can fail and its successor may need that vote.
    async fn fetch_required_checkpoint(&self, replica: Replica, group: &Group) -> Checkpoint {
        let is_required = |status: &GroupStatus| status.required_checkpoint_index.is_some();
        let mut backoff = Backoff::for_background();
        loop {
            drop(group.subscribe_status().wait_for(is_required).await);
            let checkpoint = self.fetch_checkpoint(replica).await;
            let replication_state = checkpoint.replication_state.as_deref().unwrap_or_default();
            if group.get_status().accepts_checkpoint(replication_state) {
                return checkpoint;
            }
            backoff.wait_for_retry().await;
        }
    }

    async fn fetch_checkpoint(&self, replica: Replica) -> Checkpoint {
        let runtime = &self.membership.runtime;
        runtime.pass_failpoint("cluster.fetch_checkpoint").await;
        let stored_ids = self.client.replication.list_stored_groups();
        let request = FetchCheckpoint {
            replica,
            is_first_install: !stored_ids.contains(&replica.replica_id),
        };
        let mut backoff = Backoff::for_background();
        loop {
            match self.client.call_leader(&request).await {
                Ok(checkpoint) => return checkpoint,
                Err(error) => tracing::warn!(%error, "cannot fetch the metadata checkpoint"),
            }
            backoff.wait_for_retry().await;
        }
    }

    async fn start_voter(
        &self,
        checkpoint: Checkpoint,
        is_log_forked: bool,
    ) -> Result<Voter, StartError> {
        let Membership { runtime, store, .. } = &*self.membership;
        runtime.pass_failpoint("cluster.start_voter").await;
        store.receive_snapshot(checkpoint.map.clone());
        let state_machine = MapStateMachine::new(runtime.clone(), store.clone(), &checkpoint);
        let applied_version = state_machine.applied_version.clone();
        let unrecorded_deletion_version = state_machine.unrecorded_deletion_version.clone();
        let member = to_member(checkpoint.replica);
        let replication = self.client.replication.clone();
        let group = replication
            .start_group(member, checkpoint.to_initial_state(), state_machine)
            .await?;
        Ok(Voter {
            membership: self.membership.clone(),
            replication,
            group,
            applied_version,
            is_log_forked,
            inspected_term: 0.into(),
            is_raising_version: false.into(),
            unrecorded_deletion_version,
            removal_lock: Default::default(),
            uncounted_node_id: Default::default(),
        })
    }

    async fn report_decisions(&self, group: &Group) {
        let mut maps = self.membership.store.subscribe_received_map();
        let mut map = self.membership.store.load_received_map();
        loop {
            if let Some(change) = &map.metadata_group.change
                && let TransferStage::Finishing {
                    decided_version, ..
                } = change.stage
            {
                group.set_decision(Decision {
                    transfer_id: change.id,
                    map_version: decided_version,
                    voters: map
                        .metadata_group
                        .voters
                        .iter()
                        .copied()
                        .map(to_member)
                        .collect(),
                });
            }
            map = wait_for_map(&mut maps, |next_map| next_map.version > map.version).await;
        }
    }
}

/// Runs the leader's tasks during each term in which `voter` leads.
async fn run_leader_tasks(voter: &Voter) {
    let mut statuses = voter.group.subscribe_status();
    while let Ok(term) =
        (statuses.wait_for(|status| status.is_leader).await).map(|status| status.term)
    {
        tracing::info!(term, "this node is the metadata leader");
        tokio::select! {
            _ = statuses.wait_for(|status| !status.is_leader || status.term != term) => {}
            () = voter.broadcast_versions() => {}
            () = drive_voter_changes(voter) => {}
            () = run_controller(voter) => {}
            () = drive_upgrade(voter) => {}
        }
    }
}
