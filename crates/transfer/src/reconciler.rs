//! Starts a supervisor for each replica that the map assigns to this node.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use arc_swap::{ArcSwap, Guard};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use liveshard_cluster::Cluster;
use liveshard_model::{
    ContentHash, Error, GlobalShardId, NodeId, RecoveryOutcome, ReplicaId, Result, SplitOverview,
    TransferId, TransferProgress,
};
use liveshard_replica::ShardTable;
use liveshard_replication::Replication;
use liveshard_runtime::{Executor, Runtime, Task};
use liveshard_shard_map::{ShardMap, Split, SplitStage};
use liveshard_storage::{StorageContext, StoredCodebook};
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tracing::Instrument;

use crate::{
    SnapshotSources,
    chunk_source::ChunkSource,
    codebooks::{copy_codebook, delete_unused_codebooks},
    conditions::{describe_replicas, estimate_replica_memory},
    context::{Context, DownloadPermits},
    drop_verification,
    garbage::{Supervision, collect_garbage},
    peer::{PeerSource, fetch_codebook_descriptor, start_server},
    restore::RestoreInstaller,
    scrub::scrub_files,
    shard_recovery, split,
    staging::Staging,
    stalls::abort_stalled_installs,
    supervisor::Supervisor,
    write_limits::{WriteLimits, start_write_limits},
};

const MAX_CONCURRENT_REINSTALLS: usize = 4;

/// Owns the replicas of one node. Clones share them.
#[derive(Clone)]
pub struct Reconciler(Arc<Context>);

impl Reconciler {
    /// Registers the peer handlers and starts tasks that run until the node stops.
    pub fn start(
        runtime: Runtime,
        transport: Transport,
        replication: Replication,
        cluster: Cluster,
        storage: Arc<StorageContext>,
        snapshot_sources: Arc<dyn SnapshotSources>,
    ) -> Self {
        let context = Arc::new(Context {
            runtime: runtime.clone(),
            transport,
            replication,
            cluster,
            storage,
            snapshot_sources,
            table: ArcSwap::default(),
            restored_replica_ids: Mutex::default(),
            open_errors: Mutex::default(),
            space_errors: Mutex::default(),
            verified_drop_ids: Mutex::default(),
            retirements: Mutex::default(),
            stagings: Mutex::default(),
            reinstall_permits: Semaphore::new(MAX_CONCURRENT_REINSTALLS),
            child_reports: Mutex::default(),
            child_permit: Semaphore::new(1),
            peer_permits: DownloadPermits::new(&runtime),
            backup_store_permits: DownloadPermits::new(&runtime),
            write_limits: WriteLimits::new({
                let account = runtime.get_memory_account().clone();
                move || account.get_total_bytes()
            }),
        });
        start_server(&context);
        start_write_limits(&context);
        drop_verification::register_handler(&context);
        crate::requested_verification::register_handler(&context);
        shard_recovery::register_handler(&context);
        split::register_handler(&context);
        crate::archive_wait::register_handler(&context);
        let reporter = context.clone();
        let estimator = context.clone();
        (context.cluster).set_report_source(
            move || describe_replicas(&reporter),
            move || estimate_replica_memory(&estimator),
        );
        runtime
            .spawn_task(reconcile_replicas(context.clone()))
            .detach();
        runtime
            .spawn_task(delete_unused_codebooks(context.clone()))
            .detach();
        runtime
            .spawn_task(abort_stalled_installs(context.clone()))
            .detach();
        runtime
            .spawn_task(split::drive_splits(context.clone()))
            .detach();
        Self(context)
    }

    /// Verifies each file once per `interval`, which must not be zero, until the node stops.
    pub fn start_scrub(&self, interval: Duration) {
        let scrub = scrub_files(self.0.clone(), interval);
        self.0.runtime.spawn_task_on(Executor::Bulk, scrub).detach();
    }

    /// Continues a shard that has lost its majority, and removes the nodes of its lost replicas.
    pub async fn recover_shard(
        &self,
        global_shard_id: GlobalShardId,
        source_node_id: Option<NodeId>,
        accepts_data_loss: bool,
    ) -> Result<RecoveryOutcome> {
        shard_recovery::recover_shard(&self.0, global_shard_id, source_node_id, accepts_data_loss)
            .await
    }

    /// Returns all running replicas, including learners. Drop the guard before any `.await`.
    pub fn load_table(&self) -> Guard<Arc<ShardTable>> {
        self.0.table.load()
    }

    pub fn get_write_limits(&self) -> &WriteLimits {
        &self.0.write_limits
    }

    /// Whether the latest attempt to open `replica_id` has ended with an error.
    pub fn has_failed_to_open(&self, replica_id: ReplicaId) -> bool {
        self.0.open_errors.lock().contains_key(&replica_id)
    }

    /// Returns the local voters and founders of restores whose files do not fit on the disk.
    pub fn get_space_errors(&self) -> BTreeMap<ReplicaId, Error> {
        self.0.space_errors.lock().clone()
    }

    /// Returns the progress of the transfers whose target is this node.
    pub fn get_transfer_progress(&self) -> BTreeMap<TransferId, TransferProgress> {
        let (map, stagings) = (self.0.cluster.load_map(), self.0.stagings.lock());
        let entries = map.iter_transfers().filter_map(|transfer| {
            let staging = stagings.get(&transfer.added?.replica_id)?;
            Some((transfer.id, staging.get_progress()))
        });
        entries.collect()
    }

    /// Returns the progress of each local founder of a running restore, and whether its install is
    /// durable.
    pub fn get_restore_progress(&self) -> BTreeMap<ReplicaId, (TransferProgress, bool)> {
        let (map, stagings) = (self.0.cluster.load_map(), self.0.stagings.lock());
        let replicas = map
            .restores
            .values()
            .flat_map(|restore| restore.iter_replicas());
        let entries = replicas.filter_map(|replica| {
            let id = replica.replica_id;
            let is_installed = self.0.restored_replica_ids.lock().contains(&id);
            Some((id, (stagings.get(&id)?.get_progress(), is_installed)))
        });
        entries.collect()
    }

    /// Collects the progress of `split` from the nodes of its children.
    pub async fn describe_split(&self, map: &ShardMap, split: &Split) -> SplitOverview {
        split::describe_split(&self.0, map, split).await
    }

    /// Copies the codebook `hash` from the node `source` into the codebook store.
    pub async fn fetch_codebook(
        &self,
        source: NodeId,
        hash: ContentHash,
    ) -> Result<Arc<StoredCodebook>> {
        let transport = &self.0.transport;
        let file = fetch_codebook_descriptor(transport, source, hash).await?;
        let source: Arc<dyn ChunkSource> = Arc::new(PeerSource::new(transport.clone(), &[source]));
        copy_codebook(&self.0, &self.0.peer_permits, &source, &file).await
    }
}

/// Performs no I/O, so no replica's work delays the reaction to a map (F03).
async fn reconcile_replicas(context: Arc<Context>) {
    let mut maps = context.cluster.subscribe_map();
    let mut tasks = FuturesUnordered::new();
    let (supervisions, mut receiver) = watch::channel(start_supervisors(&context, &tasks));
    receiver.mark_changed();
    let _collector = context
        .runtime
        .spawn_task(collect_garbage(context.clone(), receiver));
    loop {
        tokio::select! {
            _ = maps.changed() => {}
            Some(replica_id) = tasks.next() => drop(context.stagings.lock().remove(&replica_id)),
        }
        supervisions.send_replace(start_supervisors(&context, &tasks));
    }
}

/// Adds a task to `tasks` for each local member of the current map that has none.
fn start_supervisors(
    context: &Arc<Context>,
    tasks: &FuturesUnordered<Task<ReplicaId>>,
) -> Arc<Supervision> {
    let (runtime, map) = (&context.runtime, context.cluster.load_map());
    let mut stagings = context.stagings.lock();
    let node_id = context.cluster.get_node_id();
    let undecided_children = Vec::from_iter(
        (map.splits
            .values()
            .filter(|split| split.stage == SplitStage::Preparing))
        .map(|split| Arc::new(split.create_child(&map.collections[&split.parent_id]))),
    );
    let founders = undecided_children.iter().flat_map(|child| {
        (child.shards.iter())
            .filter_map(move |shard| Some((child, shard, shard.find_replica(node_id)?)))
    });
    for (collection, shard, member) in map.iter_node_members(node_id).chain(founders) {
        let replica_id = member.replica_id;
        if let Entry::Vacant(entry) = stagings.entry(replica_id) {
            let staging = entry.insert(Arc::new(Staging::new(runtime.clone(), replica_id)));
            let supervisor = Supervisor::new(
                context.clone(),
                collection.clone(),
                shard.clone(),
                member,
                staging.clone(),
            );
            let span = tracing::error_span!(
                "replica",
                collection_name = collection.name,
                shard_id = shard.key.shard_id.0,
                replica_id = replica_id.0
            );
            let supervision = supervisor.supervise_replica().instrument(span);
            tasks.push(runtime.spawn_task(supervision.map(move |()| replica_id)));
        }
    }
    // A founder's entry delays its supervisor until its restore installer has ended.
    for (restore, shard_id, replica_id) in
        map.iter_restoring_replicas(context.cluster.get_node_id())
    {
        if let Entry::Vacant(entry) = stagings.entry(replica_id) {
            let staging = entry.insert(Arc::new(Staging::new(runtime.clone(), replica_id)));
            let installer = RestoreInstaller {
                context: context.clone(),
                restore: restore.clone(),
                shard_id,
                replica_id,
                staging: staging.clone(),
            };
            let span = tracing::error_span!(
                "restore",
                collection_name = restore.scope.collection_name,
                shard_id = shard_id.0,
                restore_id = restore.id.0
            );
            let install = installer.run_until_decided().instrument(span);
            tasks.push(runtime.spawn_task(install.map(move |()| replica_id)));
        }
    }
    let replica_ids = stagings.keys().copied().collect();
    Arc::new(Supervision { map, replica_ids })
}
