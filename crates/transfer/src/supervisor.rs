//! The task that owns one replica, from its creation or install until it is retired.

use std::{convert::Infallible, future::pending, sync::Arc};

use liveshard_model::{Error, Result};
use liveshard_replica::{ChildStore, ShardReplica, ShardTable};
use liveshard_replication::Group;
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Collection, Replica, Shard, ShardMap};
use liveshard_storage::{Manifest, ReplicaStore};
use tokio::sync::watch;

use crate::{
    context::Context,
    cutover::{follow_map, prepare_cutover},
    drop_verification::verify_during_drops,
    garbage::{wait_for_deletion_version, wait_for_retirement},
    installer::{Installer, find_running_transfer},
    origin_recorder::OriginRecorder,
    peer::Target,
    repair::{repair_files, repair_records},
    retired_copies::install_retired_copy,
    split::{ChildBuilder, complete_cutover},
    staging::Staging,
    unlogged_transfers::detect_unlogged_transfers,
};

/// Bounds the delay of a cutover whose target has restarted.
const MAX_WARMED_BYTES: u64 = 4 << 30;

pub(crate) struct Supervisor {
    context: Arc<Context>,
    /// From the map that started the supervisor. Only their immutable fields are used.
    collection: Arc<Collection>,
    shard: Arc<Shard>,
    member: Replica,
    staging: Arc<Staging>,
    installer: Installer,
    child_builder: ChildBuilder,
    running_replica: Option<Arc<ShardReplica>>,
    /// The term of the running replica at the start of its latest checkpoint copy.
    staging_term: u64,
}

impl Supervisor {
    pub fn new(
        context: Arc<Context>,
        collection: Arc<Collection>,
        shard: Arc<Shard>,
        member: Replica,
        staging: Arc<Staging>,
    ) -> Self {
        let target = Target {
            global_shard_id: shard.key,
            replica_id: member.replica_id,
        };
        Self {
            installer: Installer::new(context.clone(), target, staging.clone()),
            child_builder: ChildBuilder::new(context.clone(), shard.key, member, staging.clone()),
            context,
            collection,
            shard,
            member,
            staging,
            running_replica: None,
            staging_term: 0,
        }
    }

    /// Returns once the map has retired the replica, and nothing writes to its directories.
    pub async fn supervise_replica(mut self) {
        let (context, global_shard_id, member) =
            (self.context.clone(), self.shard.key, self.member);
        let retirement = tokio::select! {
            biased;
            retirement = wait_for_retirement(&context, global_shard_id, member) => retirement,
            never = self.maintain_replica() => match never {},
        };
        (self.context.retirements.lock()).insert(member.replica_id, retirement);
        self.child_builder.stop_child().await;
        let replica = self.running_replica.clone();
        self.stop_replica().await;
        if let Some(replica) = replica {
            let mut recorder = OriginRecorder::new(&self.context, &replica, member);
            recorder.record_current_state().await;
        }
        (self.context.open_errors.lock()).remove(&member.replica_id);
        self.installer.release_space_claim();
    }

    async fn maintain_replica(&mut self) -> Infallible {
        // The files of an earlier process may have left the page cache.
        let is_cache_cold = self.staging.has_directory().await.unwrap_or(true);
        loop {
            let replica_id = self.member.replica_id;
            self.context.open_errors.lock().remove(&replica_id);
            let start_result = self.start_replica(is_cache_cold).await;
            if let Err(error) = &start_result {
                self.context
                    .open_errors
                    .lock()
                    .insert(replica_id, error.clone());
            }
            let result = match start_result {
                Ok(replica) => self.run_until_reinstall(&replica).await,
                Err(Error::NotFound(_)) => self.install_checkpoint().await,
                Err(error) => {
                    self.installer.handle_failure(error).await;
                    self.install_checkpoint().await
                }
            };
            if let Err(error) = result {
                self.installer.handle_failure(error).await;
            }
        }
    }

    /// Opens the replica, starts its group and publishes it. Fails with `Error::NotFound` if it has
    /// no files and must be copied from another replica.
    async fn start_replica(&mut self, is_cache_cold: bool) -> Result<Arc<ShardReplica>> {
        let replica = match self.child_builder.build_child().await {
            Some(replica) => self.running_replica.insert(replica).clone(),
            None => self.open_replica(is_cache_cold).await?,
        };
        self.context
            .runtime
            .pass_failpoint("transfer.publish")
            .await;
        self.context.table.rcu(|table| {
            let mut table = ShardTable::clone(table);
            // A retired replica of the same shard may still be stopping. It has a lower id.
            let entry = table
                .entry(self.shard.key)
                .or_insert_with(|| replica.clone());
            if entry.get_group().get_member().replica_id < self.member.replica_id {
                *entry = replica.clone();
            }
            table
        });
        Ok(replica)
    }

    async fn open_replica(&mut self, is_cache_cold: bool) -> Result<Arc<ShardReplica>> {
        let Context {
            runtime,
            replication,
            storage,
            ..
        } = &*self.context;
        runtime.pass_failpoint("transfer.open_replica").await;
        if replication
            .get_purged_index(self.member.replica_id)
            .is_none()
        {
            // A metadata recovery keeps only the replicas that a stored map contains.
            let cluster = &self.context.cluster;
            cluster
                .wait_for_durable_map(cluster.load_map().version)
                .await?;
        }
        self.staging.finish_install().await?;
        let directory = self.staging.get_replica_directory();
        let store = match ReplicaStore::open(storage, directory).await {
            Err(Error::NotFound(_)) if self.is_empty_founder().await? => {
                if install_retired_copy(&self.context, &self.staging, self.shard.key).await? {
                    ReplicaStore::open(storage, directory).await?
                } else {
                    let schema = self.collection.get_founding_vectors();
                    ShardReplica::create_founding_store(storage, directory, schema).await?
                }
            }
            result => result?,
        };
        if ChildStore::is_provisional(store.get_checkpoint().get_manifest())? {
            store.close_store().await;
            return Err(Error::NotFound("the parent of the replica is gone".into()));
        }
        if self.installer.is_transfer_target() {
            // The leader enters the joint configuration as soon as the started learner catches up.
            if is_cache_cold {
                store.warm_files(MAX_WARMED_BYTES).await?;
            }
            let target = self.installer.get_target();
            prepare_cutover(&self.context, target, &self.staging, &store).await;
            runtime.pass_failpoint("transfer.start_learner").await;
        }
        let replica =
            Arc::new(ShardReplica::start(replication, &self.shard, self.member, store).await?);
        self.running_replica = Some(replica.clone());
        self.installer.record_start();
        let mut recorder = OriginRecorder::new(&self.context, &replica, self.member);
        recorder.record_current_state().await;
        Ok(replica)
    }

    /// Whether this is a founding replica that has never voted or acknowledged an entry. A founder
    /// that missed its shard's restore copies the files of another one instead.
    async fn is_empty_founder(&self) -> Result<bool> {
        let replica_id = self.member.replica_id;
        Ok(self.shard.founding_replicas.contains(&self.member)
            && self.shard.restored_version.is_none()
            && self
                .context
                .replication
                .get_purged_index(replica_id)
                .is_none()
            && !wait_for_deletion_version(&self.context)
                .await?
                .is_replica_retired(replica_id))
    }

    /// Stages and commits a checkpoint for a replica that is not running.
    async fn install_checkpoint(&mut self) -> Result<()> {
        let (context, target) = (&self.context, self.installer.get_target());
        let purged_index = context.replication.get_purged_index(target.replica_id);
        if purged_index.is_none() {
            let map = wait_for_deletion_version(context).await?;
            if is_authoritative(&map, target)
                && !self.shard.founding_replicas.contains(&self.member)
            {
                // A replica is published only after it has written to the WAL (G8).
                tracing::error!("the WAL has no log and no vote of the replica, so it is outdated");
                if !context.replication.has_only_replica() {
                    context.replication.mark_as_rolled_back();
                    return pending().await;
                }
                context.replication.report_truncation();
            }
        }
        let is_obsolete = |map: &ShardMap| {
            !is_authoritative(map, target) && find_running_transfer(map, target).is_none()
        };
        tokio::select! {
            biased;
            _ = context.cluster.wait_for_map(is_obsolete) => {}
            // The local files may be the only copy of the purged entries, and the error that kept
            // them from opening may be transient. An older checkpoint must not replace them (G1).
            manifest = self.installer.stage_checkpoint(purged_index.unwrap_or(0)) => {
                return Ok(self.staging.commit_manifest(manifest?.to_bytes()).await?);
            }
        }
        // The map has decided against the replica, and retires it next.
        let requeued = context
            .cluster
            .load_map()
            .find_requeued_transfer(target.global_shard_id);
        if requeued.is_none_or(|requeued| requeued.staged_replica != self.member) {
            self.staging.discard_files().await?;
        }
        pending().await
    }

    /// Runs the replica until a checkpoint is staged, because it is corrupt or behind the leader's
    /// purged log. It keeps voting during the download.
    async fn run_until_reinstall(&mut self, replica: &ShardReplica) -> Result<()> {
        let context = self.context.clone();
        let (target, needs_checkpoint) = (self.installer.get_target(), watch::Sender::new(false));
        let mut recorder = OriginRecorder::new(&context, replica, self.member);
        let manifest = tokio::select! {
            biased;
            never = recorder.follow_changes() => match never {},
            never = detect_unlogged_transfers(&context, replica) => match never {},
            never = complete_cutover(&context, replica) => match never {},
            never = follow_map(&context, replica) => match never {},
            never = verify_during_drops(&context, replica) => match never {},
            never = repair_files(&context, target, replica.get_store(), &needs_checkpoint) => match never {},
            manifest = self.stage_replacement(replica.get_group(), needs_checkpoint.subscribe()) => manifest,
        };
        self.stop_replica().await;
        if replica.get_group().get_status().term != self.staging_term {
            return Ok(());
        }
        let Some(manifest) = manifest else {
            // The purged entries committed without this replica, so a majority has all its writes (G1).
            tracing::warn!(
                "deleting the outdated files, because the checkpoint does not fit beside them"
            );
            let directory = self.staging.get_replica_directory();
            context
                .runtime
                .get_reclaimer()
                .move_to_trash(directory)
                .await?;
            context
                .replication
                .purge_applied_entries(replica.get_group());
            return Ok(());
        };
        let (progress, is_corrupt) = (
            replica.get_group().get_progress(),
            *needs_checkpoint.borrow(),
        );
        if is_corrupt && manifest.get_log_index() < progress.purged_index {
            // The replica kept applying and purging during the download.
            return self.install_checkpoint().await;
        }
        // Another leader may have supplied the missing entries just before the stop.
        if is_corrupt || manifest.get_log_index() > progress.applied_index {
            self.staging.commit_manifest(manifest.to_bytes()).await?;
        }
        Ok(())
    }

    /// A later term may follow a recovery, which abandons the history of the source. The copy is
    /// then repeated from the current replicas, and reuses the staged files.
    async fn stage_within_term(&mut self, group: &Group, min_log_index: u64) -> Result<Manifest> {
        loop {
            self.staging_term = group.get_status().term;
            let manifest = self.installer.stage_checkpoint(min_log_index).await?;
            if group.get_status().term == self.staging_term {
                return Ok(manifest);
            }
        }
    }

    async fn stage_replacement(
        &mut self,
        group: &Group,
        mut corruption: watch::Receiver<bool>,
    ) -> Option<Manifest> {
        loop {
            tokio::select! {
                biased;
                _ = corruption.wait_for(|is_corrupt| *is_corrupt) => {}
                manifest = self.stage_when_behind(group) => return manifest,
            }
            let result = tokio::select! {
                result = self.stage_within_term(group, group.get_progress().applied_index) => result,
                _ = corruption.wait_for(|is_corrupt| !is_corrupt) => continue,
            };
            match result {
                Ok(manifest) => return Some(manifest),
                Err(error) => {
                    repair_records(&self.context, self.shard.key).await;
                    self.installer.handle_failure(error).await;
                }
            }
        }
    }

    /// Returns `None` if the checkpoint fits on the disk only without the replica's files.
    async fn stage_when_behind(&mut self, group: &Group) -> Option<Manifest> {
        let mut statuses = group.subscribe_status();
        let mut may_have_staged_files = true;
        let mut backoff = Backoff::for_background();
        loop {
            let status = statuses.borrow_and_update().clone();
            let Some(min_log_index) = status.required_checkpoint_index else {
                if status.has_caught_up && may_have_staged_files {
                    if self.staging.discard_files().await.is_err() {
                        backoff.wait_for_retry().await;
                        continue;
                    }
                    may_have_staged_files = false;
                    self.installer.release_space_claim();
                }
                statuses.changed().await.expect("the group owns the sender");
                continue;
            };
            may_have_staged_files = true;
            let result = tokio::select! {
                result = self.stage_within_term(group, min_log_index) => result,
                _ = statuses.wait_for(|status| {
                    status.required_checkpoint_index.is_none() && status.has_caught_up
                }) => continue,
            };
            match result {
                Ok(manifest) => return Some(manifest),
                // In a later term, the replica would stop and keep its files. It could not start
                // again while the full disk suspends WAL commits.
                Err(Error::DiskFull(_))
                    if self.installer.fits_without_old_files().await
                        && group.get_status().term == self.staging_term =>
                {
                    return None;
                }
                Err(error) => self.installer.handle_failure(error).await,
            }
        }
    }

    /// Reads in flight keep their views and open files (F22). Cancel safe.
    async fn stop_replica(&mut self) {
        let Some(replica) = &self.running_replica else {
            return;
        };
        self.context.table.rcu(|table| {
            let mut table = ShardTable::clone(table);
            table.retain(|_, entry| !Arc::ptr_eq(entry, replica));
            table
        });
        // The first poll stops the group, after which a write to a closed store is no longer fatal.
        // Closing the store cancels the flush for which the group may be waiting (F03, F13).
        futures::join!(
            self.context.replication.stop_group(self.member.replica_id),
            replica.get_store().close_store()
        );
        self.running_replica = None;
    }
}

fn is_authoritative(map: &ShardMap, target: Target) -> bool {
    map.get_shard(target.global_shard_id).is_some_and(|shard| {
        (shard.replicas.iter()).any(|replica| replica.replica_id == target.replica_id)
    })
}
