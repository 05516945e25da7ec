//! Startup and shutdown.

use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use liveshard_backup::{BackupOptions, Repository};
use liveshard_cluster::{Cluster, ClusterOptions, Exit, join_cluster};
use liveshard_model::{Error, Result};
use liveshard_replication::{Replication, ReplicationOptions};
use liveshard_runtime::Runtime;
use liveshard_storage::{StorageContext, StorageOptions};
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use liveshard_wal::{Wal, WalError, WalOptions};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    admission::AdmissionController,
    codebook,
    context::Context,
    operator, read, readiness, snapshot,
    space_monitor::SpaceMonitor,
    status,
    target::{Target, TargetResult},
    transfer_pacing::{ReadLatencies, pace_transfers},
    write,
};

/// The limit on client requests that one node coordinates at a time.
const MAX_CONCURRENT_REQUESTS: usize = 16_384;

/// Half of the 10 s after which `docker stop` sends SIGKILL.
const SHUTDOWN_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub peer_listen_address: String,
    pub cluster: ClusterOptions,
    pub replication: ReplicationOptions,
    pub storage: StorageOptions,
    pub wal: WalOptions,
    /// The period in which each file is verified once. Zero disables the scrub.
    pub scrub_interval: Duration,
    /// Whether a node with a corrupt WAL joins as a new incarnation instead of failing to start.
    pub rejoins_if_wal_is_corrupt: bool,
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
            backup: BackupOptions::default(),
            max_transfer_rate: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    Starting,
    Ready,
    Stopping,
}

/// Implements `liveshard_model::Service`. It exists before it is started, so that the protocol
/// servers can answer health checks during a long join or recovery.
pub struct Node {
    context: OnceLock<Arc<Context>>,
    pub(crate) phase: Mutex<Phase>,
    request_permits: Arc<Semaphore>,
    read_admission: AdmissionController,
    pub(crate) write_admission: AdmissionController,
}

impl Node {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            context: OnceLock::new(),
            phase: Mutex::new(Phase::Starting),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
            read_admission: AdmissionController::default(),
            write_admission: AdmissionController::default(),
        })
    }

    /// Joins the cluster and serves. Returns if startup fails or the node cannot continue under
    /// its id. The node's tasks end only with the process.
    pub async fn run_until_exit(&self, runtime: Runtime, options: NodeOptions) -> Result<Exit> {
        let Some(context) = start_components(runtime, options).await? else {
            return Ok(Exit::Rejoin);
        };
        assert!(
            self.context.set(context.clone()).is_ok(),
            "a node runs only once"
        );
        let announce_readiness = async {
            readiness::wait_until_ready(&context).await;
            self.advance_phase(Phase::Ready);
            tracing::info!(node_id = %context.cluster.get_node_id(), "ready");
            std::future::pending().await
        };
        tokio::select! {
            biased;
            exit = context.cluster.wait_for_exit() => Ok(exit),
            never = announce_readiness => never,
        }
    }

    /// Reports the node as not ready, checkpoints its replicas and hands over its leaderships.
    /// Requests still succeed.
    pub async fn prepare_shutdown(&self) {
        self.advance_phase(Phase::Stopping);
        if let Some(context) = self.context.get() {
            let checkpoints = context.replication.shorten_log();
            if tokio::time::timeout(SHUTDOWN_CHECKPOINT_TIMEOUT, checkpoints)
                .await
                .is_err()
            {
                tracing::info!(
                    "checkpoints are unfinished after {SHUTDOWN_CHECKPOINT_TIMEOUT:?}, so the next start replays the log"
                );
            }
            context.replication.hand_over_leaderships().await;
        }
    }

    /// The last call before the process ends. Writes may fail afterwards.
    pub async fn finish_shutdown(&self) {
        const DISK_TIMEOUT: Duration = Duration::from_secs(2);
        if let Some(context) = self.context.get() {
            let _ =
                tokio::time::timeout(DISK_TIMEOUT, context.replication.write_shutdown_mark()).await;
        }
    }

    /// `None` until the node has joined its cluster and recovered its WAL.
    pub fn get_cluster(&self) -> Option<&Cluster> {
        Some(&self.context.get()?.cluster)
    }

    /// `None` until the node has joined its cluster and recovered its WAL.
    pub fn get_reconciler(&self) -> Option<&Reconciler> {
        Some(&self.context.get()?.reconciler)
    }

    /// Tells the other nodes which fraction of its cores this process has recently used.
    pub fn report_cpu_utilization(&self, utilization: f32) {
        if let Some(context) = self.context.get() {
            context
                .transport
                .set_cpu_permille((1000.0 * utilization) as u16);
        }
    }

    /// The request holds the permit until it ends.
    pub(crate) fn admit_request(&self) -> Result<(&Arc<Context>, OwnedSemaphorePermit)> {
        let context = self.context.get().ok_or_else(|| {
            Error::Unavailable(
                "The peer is starting: it is joining its cluster or reading its log".into(),
            )
        })?;
        let permit = self
            .request_permits
            .clone()
            .try_acquire_owned()
            .map_err(|_| {
                Error::Overloaded(format!(
                    "The peer is at its limit of {MAX_CONCURRENT_REQUESTS} concurrent requests"
                ))
            })?;
        Ok((context, permit))
    }

    /// Admits a read of points, and runs it on the collection that `name` is bound to.
    pub(crate) async fn run_read<'a, T, F>(
        &'a self,
        name: &str,
        read: impl Fn(&'a Arc<Context>, Target) -> F,
    ) -> Result<T>
    where
        F: Future<Output = TargetResult<T>>,
    {
        let (context, _permit) = self.admit_request()?;
        let request = context.run_on_target(name, |target| read(context, target));
        let start_time = tokio::time::Instant::now();
        let output = self.read_admission.run_request(request).await?;
        context.read_latencies.record_latency(start_time.elapsed());
        Ok(output)
    }

    /// Admits a request of several steps, which must not stop midway if its client disconnects.
    pub(crate) async fn run_to_completion<T: Send + 'static, F>(
        &self,
        run_request: impl FnOnce(Arc<Context>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (context, permit) = self.admit_request()?;
        let (request, (sender, receiver)) = (run_request(context.clone()), oneshot::channel());
        let task = context.runtime.spawn_task(async move {
            let _ = sender.send(request.await);
            drop(permit);
        });
        task.detach();
        receiver
            .await
            .map_err(|_| Error::UnknownOutcome("The peer stopped during the request".into()))?
    }

    fn advance_phase(&self, next_phase: Phase) {
        let mut phase = self.phase.lock();
        *phase = next_phase.max(*phase);
    }
}

/// Returns `None` if the node must restart as a new incarnation.
async fn start_components(runtime: Runtime, options: NodeOptions) -> Result<Option<Arc<Context>>> {
    let address = &options.peer_listen_address;
    let transport = Transport::start(runtime.clone(), address)
        .await
        .map_err(|error| {
            Error::Internal(format!(
                "cannot listen on the peer address {address}: {error}"
            ))
        })?;
    let space_monitor = SpaceMonitor::prepare_startup(&runtime, &options.wal).await?;
    let membership = join_cluster(&options.cluster, &runtime, &transport).await?;
    let wal = match Wal::open(&runtime, options.wal).await {
        Err(WalError::Corrupt(cause)) => {
            membership
                .abandon_corrupt_wal(&cause, options.rejoins_if_wal_is_corrupt)
                .await?;
            return Ok(None);
        }
        result => result.map_err(|error| Error::Internal(error.to_string()))?,
    };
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
        search_coalescer: read::SearchCoalescer::default(),
        search_load: read::SearchLoad::default(),
        leader_hints: write::LeaderHints::default(),
        read_latencies: ReadLatencies::default(),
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
    status::register_handlers(&context);
    codebook::start_tasks(&context);
    context
        .runtime
        .spawn_task(space_monitor.monitor_space(context.clone(), wal))
        .detach();
    snapshot::start_tasks(&context);
    let settings = operator::apply_settings(context.clone(), options.max_transfer_rate);
    context.runtime.spawn_task(settings).detach();
    let pacing = pace_transfers(context.clone());
    context.runtime.spawn_task(pacing).detach();
    Ok(Some(context))
}
