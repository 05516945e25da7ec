//! The owner's interface to one replica.

use std::{
    path::Path,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
use liveshard_model::{Error, Result, VectorSchema};
use liveshard_runtime::{BulkClass, Executor, Runtime};
use tokio_util::sync::CancellationToken;

use crate::{
    Checkpoint, IndexTargets, MANIFEST_FILE_NAME, Manifest, StorageContext, StoredFile, View,
    checkpoint::load_replica,
    maintenance::{is_posting_merge_due, run_scheduler},
    replica::Replica,
    superseded_views::monitor_superseded_views,
};

/// One replica in one directory. Dropping it cancels its background work and keeps its files.
pub struct ReplicaStore {
    pub(crate) replica: Arc<Replica>,
    pub(crate) cancellation: CancellationToken,
    pub(crate) write_progress: Arc<AtomicU64>,
}

impl ReplicaStore {
    /// Durably creates an empty replica. Its checkpoint has log index 0 and `replication_state`.
    pub async fn create(
        context: &Arc<StorageContext>,
        directory: &Path,
        schema: &VectorSchema,
        replication_state: Bytes,
    ) -> Result<Self> {
        let disk = context.runtime.get_disk();
        let manifest_path = directory.join(MANIFEST_FILE_NAME);
        if disk.has_path(&manifest_path).await? {
            return Err(Error::AlreadyExists(format!(
                "{} already exists",
                manifest_path.display()
            )));
        }
        disk.create_directory(directory).await?;
        disk.write_atomically(
            &manifest_path,
            Manifest::new(schema, replication_state).to_bytes(),
        )
        .await?;
        Self::open(context, directory).await
    }

    /// Loads the checkpoint in `directory` and deletes all other files there. Vectors whose
    /// codebook is not in the codebook store are unindexed, and so are the rows of an unreadable index
    /// file.
    ///
    /// Fails with `Error::NotFound` if there is no manifest, and with `Error::Internal` if another file
    /// is missing or corrupt.
    pub async fn open(context: &Arc<StorageContext>, directory: &Path) -> Result<Self> {
        let runtime = &context.runtime;
        let replica = runtime
            .spawn_task_on(
                Executor::Bulk,
                load_replica(context.clone(), directory.into()),
            )
            .await?;
        let cancellation = CancellationToken::new();
        let maintenance = futures::future::join3(
            run_scheduler(replica.clone()),
            replica.directory.maintain_suspect_markers(),
            monitor_superseded_views(replica.clone()),
        );
        runtime
            .spawn_task(cancellation.clone().run_until_cancelled_owned(maintenance))
            .detach();
        replica.directory.enable_removals();
        Ok(Self {
            replica,
            cancellation,
            write_progress: Arc::default(),
        })
    }

    /// Makes all applied writes visible to `load_view`. They may become visible earlier.
    pub fn publish_view(&self) {
        (self.replica).update_state(|state| state.is_publication_deferred = false);
    }

    /// Keeps later writes invisible until `publish_view`.
    pub fn defer_publication(&self) {
        self.replica.state.lock().is_publication_deferred = true;
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.replica.get_runtime()
    }

    /// Returns a counter that rises with each part of a write.
    pub fn get_write_progress_counter(&self) -> Arc<AtomicU64> {
        self.write_progress.clone()
    }

    /// Reports that a copy of this replica awaits a checkpoint. A move frees more space than its flush takes.
    pub fn claim_flushes(&self) -> crate::FlushClaim {
        self.replica.flush_claim.clone()
    }

    pub fn load_view(&self) -> Arc<View> {
        self.replica.published_view.load_full()
    }

    /// The estimated memory of the points, as it is charged to the node's account.
    pub fn get_point_memory_bytes(&self) -> u64 {
        self.replica.state.lock().point_memory.get_byte_count()
    }

    /// The memory that a node reserves for a copy of this replica.
    pub fn estimate_copy_memory(&self) -> u64 {
        (self.get_checkpoint().get_manifest().estimate_point_memory())
            .max(self.get_point_memory_bytes())
    }

    /// Level-triggered and cheap. Indexes outside `targets` are dropped, and missing ones are
    /// built in the background, a vector index as soon as the codebook store has its codebook.
    /// Until the first call, the replica keeps the indexes of its checkpoint.
    pub fn set_index_targets(&self, targets: IndexTargets) {
        self.replica.update_state(|state| {
            state.get_view_mut().targets = Arc::new(targets);
            state.drop_obsolete_field_indexes();
        });
    }

    /// Whether a merge of the postings is running or due, even if writes continue.
    pub fn is_posting_merge_due(&self) -> bool {
        is_posting_merge_due(&self.replica.state.lock(), Duration::ZERO)
    }

    /// Whether enough has changed since the last checkpoint. It also becomes true some time after
    /// the last write, so poll it occasionally while the shard is idle.
    pub fn is_checkpoint_due(&self) -> bool {
        self.replica.state.lock().is_checkpoint_due()
    }

    /// Captures the applied writes, which must be exactly those up to `log_index`, and saves them
    /// in the background while writes continue. Disk errors are retried.
    ///
    /// The future need not be polled. It resolves when this checkpoint or a later one is durable,
    /// and fails only if the store is closed first.
    pub fn start_checkpoint(
        &self,
        log_index: u64,
        replication_state: Bytes,
    ) -> impl Future<Output = Result<Arc<Checkpoint>>> + Send + use<> {
        let completion = self
            .replica
            .update_state(|state| state.request_checkpoint(log_index, replication_state));
        self.replica.urgent_work_signal.notify_one();
        let completion = self
            .cancellation
            .clone()
            .run_until_cancelled_owned(completion);
        let closed_error = self.create_closed_error();
        async move { completion.await.and_then(Result::ok).ok_or(closed_error) }
    }

    /// The latest durable checkpoint.
    pub fn get_checkpoint(&self) -> Arc<Checkpoint> {
        self.replica.checkpoint.load_full()
    }

    /// Returns the files in which a read has failed since their last successful verification.
    pub fn list_suspect_files(&self) -> Vec<Arc<StoredFile>> {
        self.replica.directory.list_suspect_files()
    }

    pub async fn wait_for_suspect_file(&self) {
        self.replica.directory.wait_for_suspect_file().await;
    }

    /// Loads payload files and then vector files into the page cache, up to `max_bytes`.
    pub async fn warm_files(&self, max_bytes: u64) -> Result<()> {
        let files: Vec<_> = self
            .load_view()
            .iterate_logs()
            .flat_map(|log| log.files.to_vec())
            .collect();
        let mut total_bytes = 0;
        for file in files {
            total_bytes += file.stored_file.get_descriptor().size_bytes;
            if total_bytes > max_bytes {
                break;
            }
            self.replica
                .get_runtime()
                .get_bulk_io()
                .warm_file(&file.stored_file.get_path(), BulkClass::Compaction)
                .await?;
        }
        Ok(())
    }

    /// Cancels background work, and waits for at most a few renames. Afterwards the directory can
    /// be deleted, replaced or opened again. It takes no checkpoint.
    pub async fn close_store(&self) {
        self.start_closing();
        self.replica.directory.wait_until_closed().await;
    }

    fn start_closing(&self) {
        // Removals stop first: a cancelled checkpoint may already have replaced the manifest.
        self.replica.directory.start_closing();
        self.cancellation.cancel();
    }

    pub(crate) fn create_closed_error(&self) -> Error {
        Error::Unavailable(format!(
            "{} is closed",
            self.replica.directory.path.display()
        ))
    }
}

impl Drop for ReplicaStore {
    fn drop(&mut self) {
        self.start_closing();
        self.replica
            .get_runtime()
            .get_reclaimer()
            .enqueue_drop(self.replica.clone());
    }
}
