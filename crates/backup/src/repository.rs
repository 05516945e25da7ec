//! One node's access to the files of snapshots and backups.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    io,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use liveshard_cluster::Cluster;
use liveshard_model::{
    ClusterId, CollectionId, ContentHash, Error, GlobalShardId, MapVersion, NodeId, Result,
    ShardId, SnapshotId, VectorName,
};
use liveshard_runtime::{Backoff, BulkClass, Runtime};
use liveshard_shard_map::{FileLocation, SnapshotContents};
use liveshard_storage::{Checkpoint, FileDescriptor};
use liveshard_transfer::{ArchivedLog, ChunkSource, ShardSnapshot, SnapshotSources};
use liveshard_transport::{Rpc, Transport};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    BackupOptions, BackupPlan, BackupStore, SnapshotIndex, SnapshotReader,
    protocol::{self, HolderSource, RepairSharedFile, SNAPSHOTS_DIRECTORY, UploadFile, WriteRange},
    store::BackupSource,
};

pub(crate) const MANIFEST_CHUNK_BYTES: u32 = 1 << 20;
/// A failed node ends a call much sooner. This allows for the largest file on a throttled disk.
const CALL_TIMEOUT: Duration = Duration::from_secs(1800);
/// Outlasts the restart of a holder.
const CALL_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(15));
const HEALTH_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Holders, each with a file that it could not supply.
type HolderFailures = BTreeSet<(NodeId, ContentHash)>;

/// Clones are cheap and share all state.
#[derive(Clone)]
pub struct Repository {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    options: BackupOptions,
    seeds: Arc<Mutex<BTreeMap<GlobalShardId, Weak<SnapshotContents>>>>,
    failures: Option<Arc<Mutex<HolderFailures>>>,
    pub(crate) listing_permit: Arc<Semaphore>,
}

impl Repository {
    /// Registers the peer handlers.
    pub fn start(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        options: BackupOptions,
    ) -> Self {
        let repository = Self {
            runtime,
            transport,
            cluster,
            options,
            seeds: Arc::default(),
            failures: None,
            listing_permit: Arc::new(Semaphore::new(1)),
        };
        protocol::register_handlers(&repository);
        repository
    }

    /// Returns a clone whose reads and uploads record their failed holders for `take_failures`.
    pub fn with_failure_log(&self) -> Self {
        Self {
            failures: Some(Arc::default()),
            ..self.clone()
        }
    }

    pub fn take_failures(&self) -> HolderFailures {
        let failures = self.failures.as_ref();
        failures
            .map(|failures| std::mem::take(&mut *failures.lock()))
            .unwrap_or_default()
    }

    pub(crate) fn record_failure(&self, holder_id: NodeId, hash: ContentHash) {
        if let Some(failures) = &self.failures {
            failures.lock().insert((holder_id, hash));
        }
    }

    pub fn require_store(&self) -> Result<&BackupStore> {
        self.options.store.as_ref().ok_or_else(|| {
            let node_id = self.cluster.get_node_id();
            Error::InvalidInput(format!(
                "Peer {node_id} has no backup store. Start every node with --backup-store"
            ))
        })
    }

    /// Installs of `global_shard_id` on this node use `contents` until its last reference is dropped.
    pub fn offer_seed(&self, global_shard_id: GlobalShardId, contents: &Arc<SnapshotContents>) {
        let mut seeds = self.seeds.lock();
        seeds.retain(|_, seed| seed.strong_count() > 0);
        seeds.insert(global_shard_id, Arc::downgrade(contents));
    }

    pub async fn open_contents(&self, contents: &SnapshotContents) -> Result<SnapshotReader> {
        let index = SnapshotIndex::from_bytes(&contents.index)?;
        let mut sources = BTreeMap::<_, Arc<dyn ChunkSource>>::new();
        match &contents.location {
            FileLocation::Snapshot { id, holder_ids } => {
                for (&shard_id, &holder_id) in holder_ids {
                    let source = HolderSource {
                        repository: self.clone(),
                        snapshot_id: *id,
                        holder_id,
                    };
                    sources.insert(shard_id, Arc::new(source));
                }
            }
            FileLocation::Backup { name } => {
                let source = self.require_store()?.open_backup(name).await?;
                return Ok(self.create_backup_reader(index, &source));
            }
        }
        Ok(SnapshotReader {
            runtime: self.runtime.clone(),
            index,
            sources,
        })
    }

    pub(crate) fn create_backup_reader(
        &self,
        index: SnapshotIndex,
        source: &Arc<BackupSource>,
    ) -> SnapshotReader {
        let sources = (index.manifests.keys()).map(|&shard_id| (shard_id, source.clone() as _));
        SnapshotReader {
            runtime: self.runtime.clone(),
            sources: sources.collect(),
            index,
        }
    }

    /// Durably adds `checkpoint` to the local files of a snapshot, and returns its manifest file.
    /// Only the manifest is written; all other files are hard links.
    pub async fn link_checkpoint(
        &self,
        snapshot_id: SnapshotId,
        checkpoint: &Checkpoint,
    ) -> Result<FileDescriptor> {
        let disk = self.runtime.get_disk();
        disk.create_directory(&protocol::get_directory(snapshot_id))
            .await?;
        for descriptor in checkpoint.get_manifest().iter_all_files() {
            let file = checkpoint
                .get_file(descriptor.hash)
                .expect("the manifest lists the file");
            let link_path = protocol::get_file_path(snapshot_id, descriptor.hash);
            match disk.create_hard_link(&file.get_path(), &link_path).await {
                // Another shard has the same file.
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => result?,
            }
        }
        let content = checkpoint.get_manifest_bytes().clone();
        let file = FileDescriptor::from_content(&content, MANIFEST_CHUNK_BYTES);
        // This also syncs the directory. It may use the reserve, so that a full disk can be backed up.
        protocol::store_range(
            &self.runtime,
            &WriteRange {
                snapshot_id,
                hash: file.hash,
                offset: 0,
                content,
            },
            BulkClass::Snapshot,
        )
        .await?;
        Ok(file)
    }

    /// Appends `content` to a snapshot file of `offset` bytes on `holder_id`. There is no retry,
    /// because a delayed first attempt could truncate the file.
    pub async fn write_range(
        &self,
        holder_id: NodeId,
        snapshot_id: SnapshotId,
        hash: ContentHash,
        offset: u64,
        content: Bytes,
    ) -> Result<()> {
        self.call_holder(
            holder_id,
            &WriteRange {
                snapshot_id,
                hash,
                offset,
                content,
            },
        )
        .await?
    }

    /// Makes `holder_id` copy a snapshot file into the backup `backup_name`.
    pub async fn upload_file(
        &self,
        holder_id: NodeId,
        snapshot_id: SnapshotId,
        file: FileDescriptor,
        backup_name: &str,
    ) -> Result<()> {
        let request = UploadFile {
            snapshot_id,
            file,
            backup_name: backup_name.to_owned(),
        };
        self.call_uploader(holder_id, &request, &request).await?;
        if self
            .require_store()?
            .has_file(backup_name, &request.file)
            .await?
        {
            return Ok(());
        }
        self.record_failure(holder_id, request.file.hash);
        Err(Error::Internal(format!(
            "Peer {holder_id} uploaded file {}, but peer {} does not find it. Either the backup \
             has been deleted, or --backup-store does not name the same storage on both nodes",
            request.file.hash,
            self.cluster.get_node_id()
        )))
    }

    /// Makes `holder_id` verify the object of `file` that `plan` shares, and repair it.
    pub async fn repair_shared_file(
        &self,
        holder_id: NodeId,
        snapshot_id: SnapshotId,
        file: FileDescriptor,
        plan: &BackupPlan,
    ) -> Result<()> {
        let request = RepairSharedFile {
            uploader: plan.files[&file.hash].1.clone(),
            upload: UploadFile {
                snapshot_id,
                file,
                backup_name: plan.name.clone(),
            },
            holder_id,
        };
        self.call_uploader(holder_id, &request, &request.upload)
            .await
    }

    /// Deletes the local directories of the snapshots that have left the map.
    pub async fn collect_garbage(&self) -> Result<()> {
        let (disk, directory) = (self.runtime.get_disk(), Path::new(SNAPSHOTS_DIRECTORY));
        if !disk.has_path(directory).await? {
            return Ok(());
        }
        let is_deleted = |id| {
            let map = self.cluster.load_map();
            id <= map.version && !map.snapshots.contains_key(&id)
        };
        for entry in disk.list_directory(directory).await? {
            if entry.name.parse().map(MapVersion).is_ok_and(is_deleted) {
                self.runtime
                    .get_reclaimer()
                    .move_to_trash(&directory.join(entry.name))
                    .await?;
            }
        }
        Ok(())
    }

    /// Fails with `Error::Unavailable` if no response arrives from a current member.
    pub async fn call_holder<R: Rpc>(&self, holder_id: NodeId, request: &R) -> Result<R::Response> {
        let call = timeout(CALL_TIMEOUT, self.call_without_timeout(holder_id, request));
        call.await.unwrap_or_else(|_| {
            let cause = format!("no response within {CALL_TIMEOUT:?}");
            Err(create_call_error::<R>(holder_id, cause))
        })
    }

    /// Like `call_holder`, for a request whose handler has its own timeout.
    pub async fn call_without_timeout<R: Rpc>(
        &self,
        holder_id: NodeId,
        request: &R,
    ) -> Result<R::Response> {
        if self.cluster.load_map().is_node_removed(holder_id) {
            return Err(Error::Internal(format!(
                "Peer {holder_id} held files of the snapshot, and has left the cluster"
            )));
        }
        let result = self.transport.call(holder_id, request).await;
        result.map_err(|error| create_call_error::<R>(holder_id, error))
    }

    /// Like `call_holder`, but also fails once the disk of `holder_id` counts as hung.
    pub async fn call_healthy_holder<R: Rpc>(
        &self,
        holder_id: NodeId,
        request: &R,
    ) -> Result<R::Response> {
        let wait_for_hung_disk = async {
            loop {
                sleep(HEALTH_POLL_INTERVAL).await;
                let status = self.transport.get_peer_status(holder_id);
                if status.is_reachable && !status.is_healthy() {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.call_holder(holder_id, request) => result,
            () = wait_for_hung_disk => Err(create_call_error::<R>(holder_id, "its disk does not respond")),
        }
    }

    /// The outer error means that `holder_id` did not respond.
    pub(crate) async fn call_with_retries<R: Rpc>(
        &self,
        holder_id: NodeId,
        request: &R,
    ) -> Result<R::Response> {
        CALL_BACKOFF
            .retry_operation(
                || self.call_healthy_holder(holder_id, request),
                |error| matches!(error, Error::Unavailable(_)),
            )
            .await
    }

    /// `request` makes `node_id` perform `upload`.
    async fn call_uploader(
        &self,
        node_id: NodeId,
        request: &impl Rpc<Response = Result<()>>,
        upload: &UploadFile,
    ) -> Result<()> {
        let (store, hash) = (self.require_store()?, upload.file.hash);
        let mut result = self.call_with_retries(node_id, request).await;
        // A node that has not reached the store since its start does not wait for the end of an
        // outage. This node has written the plan, so its own request does.
        if matches!(result, Ok(Err(Error::Unavailable(_)))) {
            store.require_no_tombstone(&upload.backup_name).await?;
            result = self.call_with_retries(node_id, request).await;
        }
        // An error of the store is a failure of `node_id` if this node reaches the store.
        let is_remote = node_id != self.cluster.get_node_id();
        if matches!(result, Err(_) | Ok(Err(Error::Internal(_))))
            || is_remote && matches!(result, Ok(Err(Error::Unavailable(_))))
        {
            store.require_no_tombstone(&upload.backup_name).await?;
            self.record_failure(node_id, hash);
        }
        result?
    }

    async fn find_latest_backup(
        &self,
        global_shard_id: GlobalShardId,
    ) -> Result<Option<SnapshotContents>> {
        let (cluster_id, collection) = {
            let map = self.cluster.load_map();
            (
                map.cluster_id,
                map.collections.get(&global_shard_id.collection_id).cloned(),
            )
        };
        let Some(collection) = collection.filter(|_| self.options.rebuilds_from_backup) else {
            return Ok(None);
        };
        let plan = self
            .require_store()?
            .find_latest_plan(cluster_id, &collection.name)
            .await?;
        Ok(plan.map(|plan| plan.to_contents()))
    }
}

fn create_call_error<R: Rpc>(holder_id: NodeId, cause: impl Display) -> Error {
    Error::Unavailable(format!("{} failed on peer {holder_id}: {cause}", R::NAME))
}

#[async_trait]
impl SnapshotSources for Repository {
    async fn open_shard(
        &self,
        contents: &SnapshotContents,
        shard_id: ShardId,
    ) -> Result<ShardSnapshot> {
        let reader = self.open_contents(contents).await?;
        let manifest = reader.read_manifest(shard_id).await?;
        Ok(ShardSnapshot {
            manifest,
            source: reader.sources[&shard_id].clone(),
        })
    }

    async fn open_log(
        &self,
        contents: &SnapshotContents,
        shard_id: ShardId,
    ) -> Result<Option<ArchivedLog>> {
        let Some(replay) = SnapshotIndex::from_bytes(&contents.index)?.replay else {
            return Ok(None);
        };
        self.open_replay(replay, shard_id).await.map(Some)
    }

    fn get_layout(
        &self,
        contents: &SnapshotContents,
    ) -> Result<(BTreeMap<VectorName, ContentHash>, u32)> {
        let index = SnapshotIndex::from_bytes(&contents.index)?;
        Ok((index.get_codebook_hashes(), index.config.shard_count))
    }

    fn get_manifest_hash(
        &self,
        contents: &SnapshotContents,
        shard_id: ShardId,
    ) -> Result<ContentHash> {
        Ok(SnapshotIndex::from_bytes(&contents.index)?
            .require_manifest_file(shard_id)?
            .hash)
    }

    fn get_collection_id(&self, contents: &SnapshotContents) -> Result<CollectionId> {
        Ok(SnapshotIndex::from_bytes(&contents.index)?.collection_id)
    }

    fn get_cluster_id(&self, contents: &SnapshotContents) -> Result<ClusterId> {
        Ok(SnapshotIndex::from_bytes(&contents.index)?.cluster_id)
    }

    async fn find_seed(&self, global_shard_id: GlobalShardId) -> Result<Option<ShardSnapshot>> {
        let offered = self
            .seeds
            .lock()
            .get(&global_shard_id)
            .and_then(Weak::upgrade);
        let contents = match offered {
            Some(contents) => Some(contents),
            None => self
                .find_latest_backup(global_shard_id)
                .await?
                .map(Arc::new),
        };
        match contents {
            Some(contents) => self
                .open_shard(&contents, global_shard_id.shard_id)
                .await
                .map(Some),
            None => Ok(None),
        }
    }
}
