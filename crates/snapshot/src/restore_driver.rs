//! Takes a restore from its beginning in the map to its decision.
//!
//! The old groups are sealed through their logs, which fails if they have been written. The new
//! founders install their files meanwhile. One map command then replaces all groups. Every step is
//! idempotent, so any node can drive, and two may drive at once.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use liveshard_backup::SnapshotIndex;
use liveshard_model::{Error, RestoreId, Result};
use liveshard_replica::ShardCommand;
use liveshard_routing::{CollectionError, CollectionResult, ResolvedCollection};
use liveshard_shard_map::{Replica, Restore, SnapshotCommand};
use liveshard_write::propose_to_shard;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    majority_timer::MajorityTimer,
    restore_config::build_completion,
    restore_coordinator::RestoreCoordinator,
    restore_progress::{
        MINORITY_TIMEOUT, POLL_INTERVAL, collect_report, is_node_down_for, wait_for_decision,
    },
    restore_space::find_full_nodes,
};

/// A restore is aborted once the majority of a shard has been down for this long.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(300);
/// A driver that has had the node majority for less time may not have reconnected to all live peers.
const MIN_MAJORITY_DURATION: Duration = Duration::from_secs(60);
/// How long an asynchronous request waits for its seals.
const SEAL_TIMEOUT: Duration = Duration::from_secs(60);

/// The caller cancels the task once the map has decided `restore`.
pub(crate) async fn drive_restore(
    restores: Arc<RestoreCoordinator>,
    restore: Arc<Restore>,
    majority: Arc<MajorityTimer>,
) {
    let mut driver = Driver {
        restores: &restores,
        restore: &restore,
        majority: &majority,
        start_time: Instant::now(),
        sealed_founders: Vec::new(),
        seal_deadline: Instant::now() + MAJORITY_TIMEOUT,
    };
    loop {
        let id = restore.id;
        let command = driver
            .plan_completion()
            .await
            .unwrap_or_else(|error| Some(SnapshotCommand::AbortRestore { id, error }));
        if let Some(command) = command {
            restores.runtime.pass_failpoint("restore.decide").await;
            if let Err(error) = restores.cluster.submit_command(command.into()).await {
                tracing::warn!(restore_id = %id, %error, "cannot decide the restore");
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

struct Driver<'a> {
    restores: &'a RestoreCoordinator,
    restore: &'a Restore,
    majority: &'a MajorityTimer,
    start_time: Instant,
    /// The founders of the groups that have been sealed. A recovery founds an unsealed group.
    sealed_founders: Vec<Replica>,
    seal_deadline: Instant,
}

impl Driver<'_> {
    /// Returns whether the current group of each shard is sealed.
    async fn ensure_seals(&mut self) -> Result<bool> {
        let (restores, restore) = (self.restores, self.restore);
        let founders: Vec<_> = (restores
            .cluster
            .load_map()
            .collections
            .get(&restore.collection_id)
            .iter())
        .flat_map(|collection| &collection.shards)
        .filter(|shard| restore.replicas.contains_key(&shard.key.shard_id))
        .flat_map(|shard| shard.founding_replicas.iter().copied())
        .collect();
        if founders == self.sealed_founders || try_seal_shards(restores, restore).await? {
            (self.sealed_founders, self.seal_deadline) =
                (founders, Instant::now() + MAJORITY_TIMEOUT);
            return Ok(true);
        }
        match Instant::now() < self.seal_deadline
            || !self.majority.has_majority_for(MIN_MAJORITY_DURATION)
        {
            true => Ok(false),
            false => Err(create_seal_error(restore, MAJORITY_TIMEOUT)),
        }
    }

    /// Returns `None` if the restore is not ready, and an error if it must be aborted.
    async fn plan_completion(&mut self) -> Result<Option<SnapshotCommand>> {
        let Self {
            restores,
            restore,
            start_time,
            ..
        } = *self;
        let has_majorities = |is_included: &dyn Fn(&Replica) -> bool| {
            (restore.replicas.values()).all(|replicas| {
                2 * replicas
                    .iter()
                    .filter(|replica| is_included(replica))
                    .count()
                    > replicas.len()
            })
        };
        if !has_majorities(
            &|replica| match self.majority.has_majority_for(MIN_MAJORITY_DURATION) {
                true => !is_node_down_for(
                    &restores.transport,
                    &restores.cluster,
                    replica.node_id,
                    start_time,
                    MAJORITY_TIMEOUT,
                ),
                false => !restores.cluster.load_map().is_node_removed(replica.node_id),
            },
        ) {
            return Err(Error::Unavailable(format!(
                "The majority of a shard's peers has been removed, or unreachable for {MAJORITY_TIMEOUT:?}"
            )));
        }
        let is_sealed = self.ensure_seals().await?;
        let replicas: Vec<_> = restore.iter_replicas().collect();
        let (report, full_nodes) = tokio::join!(
            collect_report(restores, restore.collection_id, &replicas),
            find_full_nodes(restores, replicas.iter())
        );
        // A full node counts for none of its shards. Otherwise all nodes could end up full.
        let has_space = |replica: &Replica| !full_nodes.contains_key(&replica.node_id);
        if let Some(error) = full_nodes.values().next()
            && !has_majorities(&has_space)
        {
            return Err(error.clone());
        }
        let is_installed =
            |replica: &Replica| matches!(report.installs.get(&replica.replica_id), Some((_, true)));
        let is_awaited = |replica| {
            !is_installed(replica)
                && has_space(replica)
                && !is_node_down_for(
                    &restores.transport,
                    &restores.cluster,
                    replica.node_id,
                    start_time,
                    MINORITY_TIMEOUT,
                )
        };
        if !is_sealed
            || !has_majorities(&is_installed)
            || replicas.iter().any(is_awaited)
            || !self.ensure_seals().await?
        {
            return Ok(None);
        }
        let mut index = SnapshotIndex::from_bytes(&restore.contents.index)?;
        let source = replicas
            .iter()
            .find(|replica| is_installed(replica))
            .expect("a majority is installed");
        for codebook in index.codebooks.values_mut() {
            codebook.source_node_id = source.node_id;
        }
        Ok(Some(build_completion(
            &restores.cluster.load_map(),
            restore,
            index,
        )))
    }
}

fn create_seal_error(restore: &Restore, timeout: Duration) -> Error {
    Error::Unavailable(format!(
        "A shard of {} had no quorum for {timeout:?}. Start its peers, and repeat the restore",
        restore.scope
    ))
}

/// Returns false if a shard is unavailable, and an error if one has been written.
async fn try_seal_shards(restores: &RestoreCoordinator, restore: &Restore) -> Result<bool> {
    // The first command makes all coordinators see the restore, and so refuse writes themselves.
    for command in [
        ShardCommand::RaiseMinimumMapVersion(restore.id),
        ShardCommand::Seal(restore.id),
    ] {
        match propose_to_old_groups(restores, restore, command).await {
            Ok(()) => {}
            Err(CollectionError::Failed(Error::AlreadyExists(_))) => {
                return Err(Error::from_written_target(&restore.scope));
            }
            Err(error) => {
                tracing::debug!(restore_id = %restore.id, %error, "cannot seal a shard");
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Returns once every write to the target of restore `id` fails, or the restore is complete.
/// Aborts the restore if its shards cannot be sealed.
pub(crate) async fn wait_for_seals(restores: &RestoreCoordinator, id: RestoreId) -> Result<()> {
    let deadline = Instant::now() + SEAL_TIMEOUT;
    let find_restore = || restores.cluster.load_map().restores.get(&id).cloned();
    // Every map that has such a collection also has the restore, so coordinators refuse all writes.
    if (restores.cluster.load_map().collections.values())
        .any(|collection| collection.created_version == id)
    {
        return Ok(());
    }
    while let Some(restore) = find_restore() {
        let error = match timeout_at(deadline, try_seal_shards(restores, &restore)).await {
            Ok(Ok(true)) => return Ok(()),
            Ok(Ok(false)) if Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            Ok(Err(error)) => error,
            Ok(Ok(false)) | Err(_) => create_seal_error(&restore, SEAL_TIMEOUT),
        };
        let command = SnapshotCommand::AbortRestore { id, error };
        match restores.cluster.submit_command(command.into()).await {
            // `NotFound` means that the driver has decided first.
            Ok(_) | Err(Error::NotFound(_)) => break,
            Err(error) => {
                return Err(Error::UnknownOutcome(format!(
                    "Restore {id} has not sealed its shards, and may still be running. {error}"
                )));
            }
        }
    }
    wait_for_decision(restores, id).await
}

async fn propose_to_old_groups(
    restores: &RestoreCoordinator,
    restore: &Restore,
    command: ShardCommand,
) -> CollectionResult<()> {
    let collection = restores
        .cluster
        .load_map()
        .collections
        .get(&restore.collection_id)
        .cloned();
    let collection =
        collection.ok_or_else(|| Error::NotFound("The collection has been deleted".into()))?;
    let resolved = ResolvedCollection::from_collection(collection);
    let propose =
        |&shard_id| propose_to_shard(&restores.proposer, &resolved, shard_id, command.clone());
    try_join_all(restore.replicas.keys().map(propose))
        .await
        .map(drop)
}

/// Returns once the shards accept writes again, if they have a quorum.
pub async fn abort_restore(restores: Arc<RestoreCoordinator>, id: RestoreId) -> Result<()> {
    let restore = restores
        .cluster
        .read_linearizable_map()
        .await?
        .restores
        .get(&id)
        .cloned();
    let error = Error::InvalidInput(format!("Restore {id} was aborted by a request"));
    restores
        .cluster
        .submit_command(SnapshotCommand::AbortRestore { id, error }.into())
        .await?;
    if let Some(restore) = restore {
        // If this fails, each shard's leader unseals it later.
        let _ = propose_to_old_groups(&restores, &restore, ShardCommand::Unseal(id)).await;
    }
    Ok(())
}
