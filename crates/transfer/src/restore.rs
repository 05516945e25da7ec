//! Installs the files of a founding replica while its restore runs.
//!
//! The replica has its own id and directories, and no group runs on them. If the restore completes,
//! a supervisor opens them. If it is aborted, they are deleted like those of any retired replica.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use liveshard_model::{
    ClusterVersion, Error, MapVersion, ReplicaId, Result, ShardId, format::has_positional_encoding,
};
use liveshard_replica::ShardReplica;
use liveshard_runtime::{Backoff, Executor, MemoryCharge, SpacePurpose};
use liveshard_shard_map::{Collection, FileLocation, Restore, Shard, ShardMap, SnapshotCommand};
use liveshard_storage::{
    Checkpoint, Manifest, ReplicaStore, StoredCodebook, check_import_memory, prepare_import,
};
use tokio::time::Instant;
use tracing::Instrument;

use crate::{
    ShardSnapshot, codebooks::copy_codebooks, context::Context, log_replay::replay_archived_log,
    staging::Staging,
};

/// A restore is aborted by a permanent error after this time without progress.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// A restore is aborted once its source has been unavailable for this long without progress.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(300);
/// The approximate size of the buffers of one replica's download.
const DOWNLOAD_MEMORY_BYTES: u64 = 24 << 20;

pub(crate) struct RestoreInstaller {
    pub context: Arc<Context>,
    pub restore: Arc<Restore>,
    pub shard_id: ShardId,
    pub replica_id: ReplicaId,
    pub staging: Arc<Staging>,
}

/// What an install holds until the decision, after which the replica is loaded.
#[derive(Default)]
struct Resources {
    point_memory: Option<MemoryCharge>,
    /// A replay can remove all vectors under a codebook that the collection is about to get.
    codebooks: Vec<Arc<StoredCodebook>>,
}

impl RestoreInstaller {
    /// Returns once the map has decided the restore, and nothing writes to the directories.
    pub async fn run_until_decided(self) {
        let mut resources = Resources::default();
        match self.install_with_retries(&mut resources).await {
            // The checkpoint retains its codebooks.
            Ok(_checkpoint) => {
                self.context
                    .restored_replica_ids
                    .lock()
                    .insert(self.replica_id);
                self.wait_for_decision().await;
                self.context
                    .restored_replica_ids
                    .lock()
                    .remove(&self.replica_id);
            }
            // The driver decides whether a majority has the space.
            Err(error @ Error::DiskFull(_))
                if self.context.runtime.get_cluster_version() >= ClusterVersion::V4 =>
            {
                let (errors, error) = (&self.context.space_errors, self.describe_failure(error));
                tracing::warn!(%error, "leaving the restore to the other replicas");
                errors.lock().insert(self.replica_id, error);
                self.wait_for_decision().await;
                errors.lock().remove(&self.replica_id);
            }
            Err(error) => self.abort_restore(self.describe_failure(error)).await,
        }
    }

    async fn install_with_retries(&self, resources: &mut Resources) -> Result<Arc<Checkpoint>> {
        let (mut max_staged_bytes, mut first_failure_time) = (0, None);
        let mut backoff = Backoff::for_background();
        let mut is_source_unavailable = false;
        loop {
            let error = match self.install_files(is_source_unavailable, resources).await {
                Ok(checkpoint) => return Ok(checkpoint),
                Err(error) => error,
            };
            // The abort is a commit, which may need the space of these files.
            if let Error::DiskFull(_) = error
                && let Err(error) = self.staging.discard_files().await
            {
                tracing::warn!(%error, "cannot delete the staged files");
            }
            let staged_bytes = self.staging.get_progress().staged_byte_count;
            is_source_unavailable = matches!(error, Error::Unavailable(_));
            // The source may be available to the other side of a partition.
            if !self.context.cluster.has_node_majority() {
                backoff.record_success();
            }
            if staged_bytes > max_staged_bytes {
                (max_staged_bytes, first_failure_time) = (staged_bytes, None);
                backoff.record_success();
            }
            let has_timed_out = match error {
                Error::Unavailable(_) | Error::Overloaded(_) => {
                    backoff.get_outage_duration() >= UNAVAILABILITY_TIMEOUT
                }
                _ => {
                    first_failure_time
                        .get_or_insert_with(Instant::now)
                        .elapsed()
                        >= FAILURE_TIMEOUT
                }
            };
            if !self.is_running() || has_timed_out {
                return Err(error);
            }
            tracing::warn!(%error, "cannot restore the replica; retrying");
            backoff.wait_for_retry().await;
        }
    }

    async fn install_files(
        &self,
        is_source_unavailable: bool,
        resources: &mut Resources,
    ) -> Result<Arc<Checkpoint>> {
        match self.verify_install().await {
            Err(Error::NotFound(_)) => {}
            result => return result,
        }
        // Only these two steps are cancelled, so no rename can overlap the start of the supervisor.
        let manifest = self
            .run_while_undecided(self.stage_files(is_source_unavailable, resources))
            .await?;
        let (manifest, _replayed_checkpoint) =
            (self.run_while_undecided(self.prepare_content(manifest, resources))).await?;
        let manifest = self.bind_schema(manifest)?;
        let continues_versions = (self.context.cluster.load_map()).continues_point_versions(self.restore.id)
            // Tests need the groups that a restore below cluster version 3 has founded.
            && !(self.context.runtime.get_failpoints()).is_held("restore.repeat_versions");
        let source_hash = (self.context.snapshot_sources)
            .get_manifest_hash(&self.restore.contents, self.shard_id)?;
        let source_hash = (self.context.runtime.get_cluster_version() >= ClusterVersion::V4)
            .then_some(source_hash);
        let manifest =
            ShardReplica::to_founding_manifest(manifest, continues_versions, source_hash);
        self.staging.commit_manifest(manifest.to_bytes()).await?;
        self.verify_install().await
    }

    /// All founders get the same result, because the vector names cannot change during a restore.
    fn bind_schema(&self, manifest: Manifest) -> Result<Manifest> {
        let map = self.context.cluster.load_map();
        let collection = (map.collections.get(&self.restore.collection_id))
            .filter(|_| map.restores.contains_key(&self.restore.id))
            .ok_or_else(|| {
                Error::NotFound(format!("Restore {} is not running", self.restore.id))
            })?;
        if !manifest.has_vectors(&collection.config.vectors) {
            return Err(Error::InvalidInput(format!(
                "The snapshot has vectors {:?}, expected {:?}",
                manifest.get_schema(),
                collection.config.vectors
            )));
        }
        // The files keep the columns of their time, even if the new manifest does not show that.
        let has_released_files = has_positional_encoding(&manifest);
        let schema_version = self.select_schema_version(&map, collection, &manifest)?;
        let manifest = manifest.into_schema(&collection.config.vectors, schema_version);
        if map.cluster_version < ClusterVersion::V4
            && !(has_released_files && has_positional_encoding(&manifest))
        {
            return Err(Error::InvalidInput(format!(
                "The snapshot has changed vector names or a manifest of a later format, so it needs cluster version {}, but the cluster has version {}",
                ClusterVersion::V4,
                map.cluster_version
            )));
        }
        Ok(manifest)
    }

    /// A snapshot of `collection` itself keeps its version if a name has been replaced since. Its shard
    /// then serves only after it has logged the current schema, which removes the old column.
    fn select_schema_version(
        &self,
        map: &ShardMap,
        collection: &Collection,
        manifest: &Manifest,
    ) -> Result<MapVersion> {
        let (sources, contents) = (&self.context.snapshot_sources, &self.restore.contents);
        let is_own_snapshot = sources.get_cluster_id(contents)? == map.cluster_id
            && sources.get_collection_id(contents)? == collection.id;
        let version = manifest.get_schema_version();
        let replaced_name = (collection.config.vectors.keys())
            .find(|name| is_own_snapshot && collection.find_added_version(name) > Some(version));
        match replaced_name {
            None => Ok(collection.get_schema_version()),
            Some(_) if map.cluster_version >= ClusterVersion::V5 => Ok(version),
            // A founder of an earlier release would keep the column.
            Some(name) => Err(Error::InvalidInput(format!(
                "Vector `{name}` was removed and added again after the snapshot. Restore it into a \
                 new collection, or finish the upgrade to cluster version {} first",
                ClusterVersion::V5
            ))),
        }
    }

    async fn stage_files(
        &self,
        is_source_unavailable: bool,
        resources: &mut Resources,
    ) -> Result<Manifest> {
        let open_shard =
            || (self.context.snapshot_sources).open_shard(&self.restore.contents, self.shard_id);
        // A source that hangs must not keep the permits from the restores of other sources.
        if is_source_unavailable {
            open_shard().await?;
        }
        let permits = match self.restore.contents.location {
            FileLocation::Snapshot { .. } => &self.context.peer_permits,
            FileLocation::Backup { .. } => &self.context.backup_store_permits,
        };
        let _memory = (permits.restore_memory.reserve_bytes(DOWNLOAD_MEMORY_BYTES)).await;
        let ShardSnapshot { manifest, source } = open_shard().await?;
        resources.point_memory = None;
        resources.point_memory = Some(manifest.reserve_point_memory(&self.context.storage)?);
        resources.codebooks = copy_codebooks(&self.context, permits, &source, &manifest).await?;
        self.staging
            .stage_files(&source, manifest.get_files(), SpacePurpose::Import)
            .await?;
        Ok(manifest)
    }

    /// Validates the staged files. A restore to a time also replays its log, and gets the checkpoint that
    /// retains the result's codebooks.
    async fn prepare_content(
        &self,
        manifest: Manifest,
        resources: &mut Resources,
    ) -> Result<(Manifest, Option<Arc<Checkpoint>>)> {
        let (context, contents) = (&self.context, &self.restore.contents);
        let Some(log) = (context.snapshot_sources.open_log(contents, self.shard_id)).await? else {
            return Ok((
                self.validate_content(manifest, None, resources).await?,
                None,
            ));
        };
        let hashes = log.logs.first().map(|log| log.hashes.clone());
        let manifest = self.validate_content(manifest, hashes, resources).await?;
        let memory = &context.backup_store_permits.restore_memory;
        let _memory = memory
            .reserve_bytes(log.memory_bytes.max(DOWNLOAD_MEMORY_BYTES))
            .await;
        // The open store is charged instead.
        resources.point_memory = None;
        let directory = self.staging.get_directory().to_owned();
        let replay = replay_archived_log(context.storage.clone(), directory, manifest, log);
        let checkpoint = (context
            .runtime
            .spawn_task_on(Executor::Bulk, replay.in_current_span()))
        .await?;
        let manifest = self
            .validate_content(checkpoint.get_manifest().clone(), None, resources)
            .await?;
        Ok((manifest, Some(checkpoint)))
    }

    /// Opens a committed install once, so that unusable files abort the restore before the old
    /// group is retired. Fails with `Error::NotFound` if no install is committed.
    async fn verify_install(&self) -> Result<Arc<Checkpoint>> {
        self.staging.finish_install().await?;
        let store =
            ReplicaStore::open(&self.context.storage, self.staging.get_replica_directory()).await?;
        store.close_store().await;
        Ok(store.get_checkpoint())
    }

    /// Runs before the commit, because a restore can complete without the report of this replica.
    /// `id_hashes` defaults to those of the restored shard.
    async fn validate_content(
        &self,
        manifest: Manifest,
        id_hashes: Option<RangeInclusive<u64>>,
        resources: &mut Resources,
    ) -> Result<Manifest> {
        let (context, contents) = (&self.context, &self.restore.contents);
        let (directory, point_memory) = (self.staging.get_directory(), &mut resources.point_memory);
        // The cluster's own replicas have written a published snapshot.
        if let FileLocation::Snapshot { id, .. } = &contents.location
            && (context.cluster.load_map().snapshots.get(id))
                .is_some_and(|snapshot| snapshot.publication.is_some())
        {
            check_import_memory(&context.storage, directory, &manifest, point_memory).await?;
            return Ok(manifest);
        }
        let (codebook_hashes, shard_count) = context.snapshot_sources.get_layout(contents)?;
        prepare_import(
            &context.storage,
            directory,
            manifest,
            &codebook_hashes,
            id_hashes.unwrap_or_else(|| Shard::compute_hash_range(self.shard_id, shard_count)),
            point_memory,
        )
        .await
    }

    async fn run_while_undecided<T>(&self, step: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.wait_for_decision() => {
                Err(Error::NotFound(format!("restore {} is not running", self.restore.id)))
            }
            result = step => result,
        }
    }

    fn describe_failure(&self, cause: Error) -> Error {
        let message = format!(
            "Peer {} cannot restore shard {}: {cause}",
            self.context.cluster.get_node_id(),
            self.shard_id
        );
        match cause {
            Error::DiskFull(_) => Error::DiskFull(message),
            Error::OutOfRange(_) => Error::OutOfRange(message),
            _ => Error::Internal(message),
        }
    }

    async fn abort_restore(&self, error: Error) {
        let cluster = &self.context.cluster;
        let command = SnapshotCommand::AbortRestore {
            id: self.restore.id,
            error,
        };
        let mut backoff = Backoff::for_background();
        while self.is_running()
            && cluster
                .submit_command(command.clone().into())
                .await
                .is_err()
        {
            backoff.wait_for_retry().await;
        }
    }

    fn is_running(&self) -> bool {
        self.context
            .cluster
            .load_map()
            .restores
            .contains_key(&self.restore.id)
    }

    async fn wait_for_decision(&self) {
        let cluster = &self.context.cluster;
        cluster
            .wait_for_map(|map| !map.restores.contains_key(&self.restore.id))
            .await;
    }
}
