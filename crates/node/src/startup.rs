//! Starts the components of a node, in the order of their dependencies.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use liveshard_backup::{BackupOptions, Repository};
use liveshard_cluster::{
    Cluster, ClusterOptions, InitReceiver, check_data_directory, join_cluster,
};
use liveshard_codebook::{CodebookManager, CodebookOptions, start_codebook_tasks};
use liveshard_model::{Error, Result};
use liveshard_read::{QueryExecutor, ReadOptions, ShardReader, register_delegate_handler};
use liveshard_replication::{
    Replication, ReplicationOptions, remove_restrictions, write_truncation_marker,
};
use liveshard_routing::register_map_handlers;
use liveshard_runtime::{Runtime, retry_on_full_disk};
use liveshard_snapshot::{
    RestoreCoordinator, SnapshotCoordinator, SnapshotServer, start_snapshot_tasks,
};
use liveshard_storage::{StorageContext, StorageOptions};
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use liveshard_wal::{Wal, WalError, WalOptions};
use liveshard_write::{ProposalServer, Proposer, WriteCoordinator, complete_fences};

use crate::{
    catalog::Catalog,
    components::Components,
    disk_watchdog::DiskWatchdog,
    readiness::ReadinessChecker,
    replica_admission::ReplicaAdmission,
    settings::apply_settings,
    space_monitor::SpaceMonitor,
    status::{StatusReporter, register_status_handlers},
};

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub peer_listen_address: String,
    pub cluster: ClusterOptions,
    pub replication: ReplicationOptions,
    pub storage: StorageOptions,
    pub wal: WalOptions,
    pub codebooks: CodebookOptions,
    pub reads: ReadOptions,
    /// The period in which each file is verified once. Zero disables the scrub.
    pub scrub_interval: Duration,
    /// Whether a node with a corrupt WAL rejoins even if a group has no majority without it.
    pub rejoins_if_wal_is_corrupt: bool,
    /// Whether a node with a corrupt WAL and an only copy continues with the intact part of that WAL.
    pub salvages_corrupt_wal: bool,
    pub backup: BackupOptions,
    /// The limit on transfer disk traffic in bytes per second, unless an operator sets a throttle.
    pub max_transfer_rate: Option<NonZeroU64>,
}

impl NodeOptions {
    pub const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_hours(7 * 24);

    pub fn new(peer_listen_address: String, cluster: ClusterOptions) -> Self {
        Self {
            peer_listen_address,
            replication: ReplicationOptions {
                rebuild_delay: cluster.policy.rebuild_delay,
                ..ReplicationOptions::default()
            },
            cluster,
            storage: StorageOptions::default(),
            wal: WalOptions::default(),
            codebooks: CodebookOptions::default(),
            reads: ReadOptions::default(),
            scrub_interval: Self::DEFAULT_SCRUB_INTERVAL,
            rejoins_if_wal_is_corrupt: false,
            salvages_corrupt_wal: false,
            backup: BackupOptions::default(),
            max_transfer_rate: None,
        }
    }
}

/// Waits for disk space. A new node has no reserve file to release, and is already a member.
async fn open_wal(runtime: &Runtime, options: &WalOptions) -> Result<Wal, WalError> {
    runtime.pass_failpoint("node.open_wal").await;
    let open = || async {
        match Wal::open_with(runtime, options.clone(), remove_restrictions).await {
            Err(WalError::Io(error)) => Err(error),
            result => Ok(result),
        }
    };
    retry_on_full_disk("open the WAL", open).await?
}

/// The result lacks durable records, so its only replicas wait for an operator, as after a truncation.
async fn salvage_wal(runtime: &Runtime, options: &WalOptions) -> Result<Wal, WalError> {
    write_truncation_marker(runtime).await?;
    Wal::request_salvage(runtime).await?;
    open_wal(runtime, options).await
}

/// Returns `None` if the node must restart as a new incarnation.
pub(crate) async fn start_components(
    runtime: Runtime,
    options: NodeOptions,
    init_receiver: InitReceiver,
) -> Result<Option<Arc<Components>>> {
    check_data_directory(&runtime).await?;
    runtime.get_reclaimer().resume_removals();
    let address = &options.peer_listen_address;
    let transport = Transport::start(runtime.clone(), address)
        .await
        .map_err(|error| {
            Error::Internal(format!(
                "cannot listen on the peer address {address}: {error}"
            ))
        })?;
    let space_monitor = SpaceMonitor::prepare_startup(&runtime, &options.wal).await?;
    let membership = join_cluster(&options.cluster, &runtime, &transport, init_receiver).await?;
    let disk_watchdog = DiskWatchdog::start(&runtime, &transport);
    let wal = match open_wal(&runtime, &options.wal).await {
        Err(WalError::Corrupt(cause)) => {
            let rejoin = membership.abandon_corrupt_wal(&cause, options.rejoins_if_wal_is_corrupt);
            match rejoin.await {
                Ok(()) => return Ok(None),
                Err(_) if options.salvages_corrupt_wal && membership.has_only_copy() => {
                    salvage_wal(&runtime, &options.wal).await
                }
                Err(error) => return Err(error),
            }
        }
        result => result,
    };
    let wal = wal.map_err(|error| Error::Internal(error.to_string()))?;
    disk_watchdog.watch_wal(&wal);
    let storage = StorageContext::open(runtime.clone(), options.storage).await?;
    let replication = Replication::start(
        runtime.clone(),
        transport.clone(),
        wal.clone(),
        options.replication,
    )
    .await?;
    let cluster = Cluster::start(membership, replication.clone());
    let repository = Repository::start(
        runtime.clone(),
        transport.clone(),
        cluster.clone(),
        options.backup,
    );
    let reconciler = Reconciler::start(
        runtime.clone(),
        transport.clone(),
        replication.clone(),
        cluster.clone(),
        storage.clone(),
        Arc::new(repository.clone()),
    );
    if !options.scrub_interval.is_zero() {
        reconciler.start_scrub(options.scrub_interval);
    }

    let reader = ShardReader::start(
        runtime.clone(),
        transport.clone(),
        cluster.clone(),
        replication.clone(),
        reconciler.clone(),
        options.reads,
    );
    let executor = QueryExecutor::start(reader.clone(), storage.clone());
    register_delegate_handler(&executor);
    let proposal_server = ProposalServer::start(
        runtime.clone(),
        transport.clone(),
        cluster.clone(),
        storage.clone(),
        reconciler.clone(),
    );
    let proposer = Proposer::new(
        runtime.clone(),
        transport.clone(),
        cluster.clone(),
        replication.clone(),
        reconciler.clone(),
        proposal_server,
    );
    let codebooks = CodebookManager::new(
        runtime.clone(),
        transport.clone(),
        cluster.clone(),
        storage.clone(),
        reconciler.clone(),
        reader.clone(),
        executor.clone(),
        options.codebooks,
    );
    let writer = WriteCoordinator::start(
        runtime.clone(),
        cluster.clone(),
        storage.clone(),
        reader.clone(),
        proposer.clone(),
        codebooks.clone(),
    );
    let snapshot_server = SnapshotServer::new(
        runtime.clone(),
        cluster.clone(),
        replication.clone(),
        storage.clone(),
        reconciler.clone(),
        repository.clone(),
        proposer.clone(),
    );
    let snapshots = SnapshotCoordinator::new(
        runtime.clone(),
        transport.clone(),
        cluster.clone(),
        repository,
    );
    let restores = RestoreCoordinator::new(
        snapshots.clone(),
        storage.clone(),
        reconciler.clone(),
        reader.clone(),
        proposer.clone(),
    );
    let status = Arc::new(StatusReporter {
        transport: transport.clone(),
        cluster: cluster.clone(),
        reconciler: reconciler.clone(),
        reader: reader.clone(),
        codebooks: codebooks.clone(),
    });
    register_map_handlers(&transport, &cluster);
    register_status_handlers(&status);

    start_codebook_tasks(&codebooks);
    let monitoring = space_monitor.monitor_space(storage.clone(), wal);
    runtime.spawn_task(monitoring).detach();
    start_snapshot_tasks(&snapshot_server, &snapshots, &restores);
    let fencing = complete_fences(runtime.clone(), cluster.clone(), reconciler.clone());
    runtime.spawn_task(fencing).detach();
    let settings = apply_settings(
        runtime.clone(),
        cluster.clone(),
        replication.clone(),
        options.max_transfer_rate,
    );
    runtime.spawn_task(settings).detach();

    Ok(Some(Arc::new(Components {
        catalog: Catalog {
            transport: transport.clone(),
            cluster: cluster.clone(),
            proposer,
        },
        replica_admission: ReplicaAdmission::start(
            runtime.clone(),
            transport.clone(),
            cluster.clone(),
            reconciler.clone(),
        ),
        readiness: ReadinessChecker {
            transport: transport.clone(),
            cluster: cluster.clone(),
            replication: replication.clone(),
            storage: storage.clone(),
            reconciler: reconciler.clone(),
        },
        runtime,
        transport,
        replication,
        cluster,
        storage,
        reconciler,
        reader,
        executor,
        writer,
        snapshots,
        restores,
        status,
    })))
}
