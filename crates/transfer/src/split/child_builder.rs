//! Builds one replica of a child from the replica of its parent on the same node.
//!
//! Nothing that it writes is used after a restart. The parent keeps the data until the child's group
//! has taken a checkpoint, so every attempt starts again from the parent's current files.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{FutureExt, future::try_join};
use liveshard_model::{Error, GlobalShardId, ReplicaId, Result, SpaceLevel};
use liveshard_replica::{ChildStore, Derivation, ParentFork, ShardReplica, to_member};
use liveshard_runtime::{Backoff, BulkClass, MemoryCharge};
use liveshard_shard_map::{Replica, Shard, ShardMap, Split, SplitCommand, SplitStage};
use liveshard_storage::{Checkpoint, MANIFEST_FILE_NAME, Manifest, ReplicaStore};
use tokio::time::{Instant, sleep, timeout};

use super::{
    recovered_parent::find_independent_child,
    reports::{ChildPhase, ChildReport},
};
use crate::{context::Context, origin_recorder::OriginRecorder, staging::Staging};

/// An undecided split is cancelled after this many consecutive failures, if they span `FAILURE_TIMEOUT`.
const MAX_FAILURE_COUNT: u32 = 4;
const FAILURE_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A child that leads its group gives that up if its parent has not reached the cutover by this time.
const HANDOVER_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct ChildBuilder {
    context: Arc<Context>,
    key: GlobalShardId,
    member: Replica,
    staging: Arc<Staging>,
    /// Open from the start of an attempt until the child is complete.
    store: Option<ChildStore>,
}

impl ChildBuilder {
    pub fn new(
        context: Arc<Context>,
        key: GlobalShardId,
        member: Replica,
        staging: Arc<Staging>,
    ) -> Self {
        Self {
            context,
            key,
            member,
            staging,
            store: None,
        }
    }

    /// Returns the running replica once its parent has applied the cutover. Returns `None` if the replica
    /// has its own files or needs those of a peer. After a cancellation, call `stop_child`.
    pub async fn build_child(&mut self) -> Option<Arc<ShardReplica>> {
        let (mut backoff, mut failure_count) = (Backoff::for_background(), 0);
        while let Some((split, parent_key, parent_member)) =
            self.find_source(&self.context.cluster.load_map())
        {
            let parent = (self.context.find_replica(parent_key))
                .filter(|parent| parent.get_group().get_member() == to_member(parent_member));
            let result = match (self.has_own_state().await, parent) {
                (Ok(true), _) => {
                    // The cached map of a restarted node can predate the decision.
                    let cluster = &self.context.cluster;
                    cluster
                        .wait_for_map(|map| map.get_shard(self.key).is_some())
                        .await;
                    break;
                }
                (Ok(false), Some(parent)) => {
                    let (context, key) = (self.context.clone(), self.key);
                    tokio::select! {
                        biased;
                        error = wait_for_shortage(&context, key) => Err(error),
                        result = self.derive_from_parent(&split, parent) => result,
                    }
                }
                (Ok(false), None) => {
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
                (Err(error), _) => Err(error),
            };
            let error = match result {
                Ok(None) => break,
                Ok(Some(replica)) => {
                    self.store = None;
                    self.stop_child().await;
                    return Some(replica);
                }
                Err(error) => error,
            };
            tracing::warn!(split_id = split.id.0, %error, "cannot derive the replica from its parent");
            let was_ready = self.get_report().phase >= ChildPhase::Ready;
            self.stop_child().await;
            self.update_report(|report| report.error = Some(error.to_string()));
            if was_ready || matches!(error, Error::Unavailable(_)) {
                failure_count = 0;
                backoff.record_success();
            }
            failure_count += 1;
            if matches!(error, Error::DiskFull(_))
                || failure_count >= MAX_FAILURE_COUNT
                    && backoff.get_outage_duration() >= FAILURE_TIMEOUT
            {
                self.cancel_split(&split, error).await;
            }
            backoff.wait_for_retry().await;
        }
        self.stop_child().await;
        None
    }

    /// Ends the current attempt. Afterwards nothing writes to the replica's directories. Cancel safe.
    pub async fn stop_child(&mut self) {
        (self.context.child_reports.lock()).remove(&self.member.replica_id);
        if let Some(store) = &self.store {
            futures::join!(
                self.context.replication.stop_group(self.member.replica_id),
                store.close_store()
            );
        }
        self.store = None;
    }

    /// Returns the split that has this replica as a founder, and the local replica of its parent.
    fn find_source(&self, map: &ShardMap) -> Option<(Arc<Split>, GlobalShardId, Replica)> {
        let (split, parent) = map.find_parent_shard(self.key)?;
        let parent_member = parent.find_replica(self.member.node_id)?;
        (split.founders[self.key.shard_id.0 as usize].contains(&self.member))
            .then(|| (split.clone(), parent.key, parent_member))
    }

    async fn has_own_state(&self) -> Result<bool> {
        self.staging.finish_install().await?;
        has_own_state(&self.context, &self.staging, self.member.replica_id).await
    }

    /// Returns `None` if the replica needs the files of a peer.
    async fn derive_from_parent(
        &mut self,
        split: &Split,
        parent: Arc<ShardReplica>,
    ) -> Result<Option<Arc<ShardReplica>>> {
        let context = self.context.clone();
        // Until it has deleted its foreign points, a child needs as much memory as its parent.
        let permit = context.child_permit.acquire().await;
        let (store, mut derivation) = self.open_child(split, parent).await?;
        store.get_store().pause_compaction();
        while derivation.has_foreign_points() {
            context.runtime.pass_failpoint("split.delete_points").await;
            derivation.apply_backlog().await?;
            derivation.delete_foreign_batch().await?;
            self.maintain_store(&store, &derivation);
            self.update_report(|report| {
                report.scanned_point_count = derivation.get_scanned_point_count()
            });
        }
        drop(permit);

        self.update_report(|report| report.phase = ChildPhase::Saving);
        // The child takes its disk space while a shortage can still cancel the split. Afterwards its
        // checkpoints, and so its backups and transfers, have no record of its siblings.
        let (compaction, mut poll_time) =
            (store.get_store().start_full_compaction(), Instant::now());
        while is_undecided(&context, self.key) && !derivation.has_reached_cutover() {
            if Instant::now() >= poll_time {
                if compaction.is_complete() {
                    break;
                }
                poll_time = Instant::now() + POLL_INTERVAL;
            }
            self.follow_parent(&store, &mut derivation).await?;
        }
        let mut checkpoint = Box::pin(derivation.start_checkpoint());
        let is_indexing = |store: &ReplicaStore| store.load_view().get_statistics().is_indexing;
        let mut is_saved = false;
        while !derivation.has_reached_cutover() {
            is_saved = is_saved || (&mut checkpoint).now_or_never().is_some();
            let parent = derivation.get_parent();
            // A recovery needs the child's group, and a parent without a majority needs that recovery.
            if is_saved
                && (parent.has_caught_up() || !is_undecided(&context, self.key))
                && (!is_indexing(store.get_store()) || is_indexing(parent.get_store()))
            {
                break;
            }
            self.follow_parent(&store, &mut derivation).await?;
        }

        self.update_report(|report| report.phase = ChildPhase::Ready);
        let reach_cutover = async {
            while !derivation.has_reached_cutover() {
                self.follow_parent(&store, &mut derivation).await?;
            }
            Ok(())
        };
        let (replica, ()) = tokio::select! {
            biased;
            result = try_join(self.start_group(&store), reach_cutover) => result?,
            never = self.yield_leadership() => match never {},
        };
        context.runtime.pass_failpoint("split.finish_child").await;
        if let Some(node_id) =
            find_independent_child(&context, self.key, derivation.get_parent()).await
        {
            tracing::warn!(%node_id, "the parent was recovered without a peer that has the child; copying that child");
            return Ok(None);
        }
        derivation.finish_child(self.key.shard_id).await?;
        Ok(Some(replica))
    }

    /// Opens hard links to the files of a new checkpoint of `parent`.
    async fn open_child(
        &mut self,
        split: &Split,
        parent: Arc<ShardReplica>,
    ) -> Result<(ChildStore, Derivation)> {
        let Context {
            runtime, storage, ..
        } = &*self.context;
        runtime.pass_failpoint("split.fork_parent").await;
        // The child loads all points of its parent.
        let _memory = self.reserve_child_memory(parent.get_store().get_point_memory_bytes())?;
        let fork = ParentFork::new(parent).await?;
        let manifest = fork.get_checkpoint().get_manifest();
        self.update_report(|report| {
            (report.phase, report.total_point_count) =
                (ChildPhase::Loading, manifest.get_point_count());
        });

        let (disk, directory) = (runtime.get_disk(), self.staging.get_directory());
        self.staging.discard_files().await?;
        disk.create_directory(directory).await?;
        for descriptor in manifest.get_files() {
            let file = (fork.get_checkpoint().get_file(descriptor.hash))
                .expect("a checkpoint has its files");
            (disk.create_hard_link(
                &file.get_path(),
                &directory.join(descriptor.get_file_name()),
            ))
            .await?;
        }
        runtime.pass_failpoint("split.open_child").await;
        self.staging
            .commit_manifest(fork.create_child_manifest())
            .await?;
        self.staging.finish_install().await?;
        let store = ReplicaStore::open(storage, self.staging.get_replica_directory()).await;
        if let Err(Error::Internal(_)) = store {
            verify_files(fork.get_checkpoint()).await;
        }
        let store = ChildStore::new(store?, split.id).await?;
        self.store = Some(store.clone());
        let hashes = Shard::compute_hash_range(self.key.shard_id, split.get_shard_count());
        let derivation = Derivation::new(fork, store.clone(), split.id, hashes)?;
        self.update_report(|report| report.phase = ChildPhase::Deleting);
        Ok((store, derivation))
    }

    /// A decided split cannot be cancelled, so its child waits only for memory that is measured to be missing.
    fn reserve_child_memory(&self, byte_count: u64) -> Result<MemoryCharge> {
        let Context {
            runtime, storage, ..
        } = &*self.context;
        let available_bytes = runtime.get_available_memory_bytes();
        if byte_count > available_bytes {
            return Err(Error::OutOfRange(format!(
                "the points of the replica need about {byte_count} bytes of memory, but only \
                 {available_bytes} bytes are available. Delete points, or add memory"
            )));
        } else if is_undecided(&self.context, self.key) {
            return storage.reserve_point_bytes(byte_count, true);
        }
        let mut memory = runtime.get_memory_account().create_point_memory();
        memory.set_byte_count(byte_count);
        Ok(memory)
    }

    /// Applies the parent's next commands, or returns after `POLL_INTERVAL`.
    async fn follow_parent(&self, store: &ChildStore, derivation: &mut Derivation) -> Result<()> {
        self.maintain_store(store, derivation);
        if let Ok(command) = timeout(POLL_INTERVAL, derivation.wait_for_command()).await {
            derivation.apply_command(command?).await?;
            derivation.apply_backlog().await?;
        }
        Ok(())
    }

    /// Does what the child's group and `follow_map` do later.
    fn maintain_store(&self, store: &ChildStore, derivation: &Derivation) {
        let map = self.context.cluster.load_map();
        if let Some(split) = map.find_split(self.key.collection_id) {
            store.update_index_targets(map.version, &map.collections[&split.get_visible_id()]);
        }
        if store.get_store().is_checkpoint_due() {
            drop(derivation.start_checkpoint());
        }
    }

    /// Does all slow steps of a start before the cutover, so that writes do not wait for them.
    async fn start_group(&self, store: &ChildStore) -> Result<Arc<ShardReplica>> {
        let Context {
            runtime,
            cluster,
            replication,
            ..
        } = &*self.context;
        let map = cluster
            .wait_for_map(|map| map.get_shard(self.key).is_some())
            .await;
        // A metadata recovery cancels a split unless a stored map has decided it.
        cluster.wait_for_durable_map(map.version).await?;
        runtime.pass_failpoint("split.start_group").await;
        let shard = map.get_shard(self.key).expect("the map has the child");
        let replica = Arc::new(store.start_group(replication, shard, self.member).await?);
        (OriginRecorder::new(&self.context, &replica, self.member).record_current_state()).await;
        self.update_report(|report| report.phase = ChildPhase::Started);
        Ok(replica)
    }

    /// A leader without its initial state accepts no write, although the other replicas could.
    async fn yield_leadership(&self) -> Infallible {
        let is_switched = |map: &ShardMap| {
            map.get_shard(self.key).is_some() && !map.is_collection_hidden(self.key.collection_id)
        };
        self.context.cluster.wait_for_map(is_switched).await;
        loop {
            sleep(HANDOVER_DELAY).await;
            if let Some(group) = self.context.replication.find_group(self.member.replica_id) {
                let _ = group.transfer_leadership(None).await;
            }
        }
    }

    /// Frees the disk space of the attempt first, because the command may need it.
    async fn cancel_split(&self, split: &Split, cause: Error) {
        if !is_undecided(&self.context, self.key) {
            return;
        }
        let reclaimer = self.context.runtime.get_reclaimer();
        if let Err(error) = reclaimer
            .move_to_trash(self.staging.get_replica_directory())
            .await
        {
            tracing::warn!(%error, "cannot delete the files of the child");
        }
        let reason = format!(
            "Peer {} cannot prepare shard {}: {cause}",
            self.member.node_id, self.key.shard_id
        );
        let command = SplitCommand::Cancel {
            id: split.id,
            reason,
        };
        let result = self.context.cluster.submit_command(command.into()).await;
        tracing::warn!(
            split_id = split.id.0,
            ?result,
            "requested the cancellation of the split"
        );
    }

    fn get_report(&self) -> ChildReport {
        let reports = self.context.child_reports.lock();
        reports
            .get(&self.member.replica_id)
            .cloned()
            .unwrap_or_default()
    }

    fn update_report(&self, update: impl FnOnce(&mut ChildReport)) {
        update(
            self.context
                .child_reports
                .lock()
                .entry(self.member.replica_id)
                .or_default(),
        );
    }
}

/// Whether the replica has had a checkpoint of its group. Its log may then have been purged.
pub(super) async fn has_own_state(
    context: &Context,
    staging: &Staging,
    replica_id: ReplicaId,
) -> Result<bool> {
    let purged_index = context.replication.get_purged_index(replica_id);
    let path = staging.get_replica_directory().join(MANIFEST_FILE_NAME);
    let disk = context.runtime.get_disk();
    if purged_index > Some(0) || !disk.has_path(&path).await? {
        return Ok(purged_index > Some(0));
    }
    let manifest = Manifest::from_bytes(&disk.read_file(&path).await?);
    // The installer replaces the corrupt manifest of a replica that has started.
    Ok(
        (manifest.and_then(|manifest| ChildStore::is_provisional(&manifest)))
            .map_or(purged_index.is_some(), |is_provisional| !is_provisional),
    )
}

/// A child shares the inodes of its parent, which repairs only the files that it has failed to read itself.
async fn verify_files(checkpoint: &Checkpoint) {
    let descriptors = checkpoint.get_manifest().get_files().iter();
    for file in descriptors.filter_map(|descriptor| checkpoint.get_file(descriptor.hash)) {
        if let Err(error) = file.verify_content(BulkClass::Flush).await {
            tracing::warn!(%error, "a file of the parent is corrupt");
        }
    }
}

fn is_undecided(context: &Context, child_key: GlobalShardId) -> bool {
    (context
        .cluster
        .load_map()
        .find_split(child_key.collection_id))
    .is_some_and(|split| split.stage == SplitStage::Preparing)
}

/// A full disk blocks the steps of a child without an error, and a child takes the space and the memory
/// of client writes.
async fn wait_for_shortage(context: &Context, child_key: GlobalShardId) -> Error {
    loop {
        if is_undecided(context, child_key) {
            if context.storage.get_space_level() >= SpaceLevel::Low {
                return Error::DiskFull("the disk has less free space than its reserve".into());
            } else if context.runtime.get_memory_account().is_exhausted() {
                return Error::OutOfRange("the peer has almost no available memory".into());
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
