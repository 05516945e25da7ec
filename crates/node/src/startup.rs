//! Starts the components of a node, in the order of their dependencies.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use liveshard_backup::{BackupOptions, Repository};
use liveshard_cluster::{
    Cluster, ClusterOptions, InitReceiver, check_data_directory, join_cluster,
};
use liveshard_model::{Error, Result};
use liveshard_replication::{
    Replication, ReplicationOptions, remove_fences, write_truncation_marker,
};
use liveshard_runtime::{Runtime, retry_on_full_disk};
use liveshard_storage::{StorageContext, StorageOptions};
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use liveshard_wal::{Wal, WalError, WalOptions};
use parking_lot::Mutex;

use crate::{
    codebook,
    context::Context,
    disk_watchdog::DiskWatchdog,
    map_fences, operator, read, rebind, snapshot,
    space_monitor::SpaceMonitor,
    status,
    transfer_pacing::{ReadLatencies, pace_transfers},
    write,
};

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub peer_listen_address: String,
    pub cluster: ClusterOptions,
    pub replication: ReplicationOptions,
    pub storage: StorageOptions,
    pub wal: WalOptions,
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
        match Wal::open_with(runtime, options.clone(), remove_fences).await {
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
) -> Result<Option<Arc<Context>>> {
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
    let context = Arc::new(Context {
        read_router: read::ReadRouter::new(transport.clone()),
        read_queue: read::ReadQueue::new(&runtime),
        remote_parts: read::RemoteParts::new(&runtime),
        search_coalescer: read::SearchCoalescer::default(),
        search_load: read::SearchLoad::default(),
        delegate_permits: Default::default(),
        measured_recalls: Default::default(),
        leader_hints: write::LeaderHints::default(),
        read_latencies: ReadLatencies::default(),
        served_restores: snapshot::ServedRestores::from_map(&cluster.load_map()),
        runtime,
        transport,
        replication,
        cluster,
        storage,
        reconciler,
        repository,
        leased_snapshot_names: Mutex::default(),
    });
    read::register_handlers(&context);
    write::register_handlers(&context);
    context.register_handler(rebind::confirm_stored_map);
    context.register_handler(crate::descriptions::compare_map);
    status::register_handlers(&context);
    codebook::start_tasks(&context);
    context
        .runtime
        .spawn_task(space_monitor.monitor_space(context.clone(), wal))
        .detach();
    snapshot::start_tasks(&context);
    let fencing = map_fences::complete_fences(context.clone());
    context.runtime.spawn_task(fencing).detach();
    let settings = operator::apply_settings(context.clone(), options.max_transfer_rate);
    context.runtime.spawn_task(settings).detach();
    let pacing = pace_transfers(context.clone());
    context.runtime.spawn_task(pacing).detach();
    Ok(Some(context))
}
