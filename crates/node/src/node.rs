//! The phases of a node, and the admission of its requests.

use std::sync::Arc;
use std::time::Duration;

use liveshard_cluster::{Cluster, ConflictEffect, Exit, InitSender, create_init_channel};
use liveshard_model::{Error, Result};
use liveshard_read::run_on_collection;
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::Runtime;
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce, oneshot};

use crate::{
    components::Components,
    queue_wait::QueueWaitLimit,
    read_classes::ReadAdmission,
    readiness,
    startup::{NodeOptions, start_components},
};

/// The limit on client requests that one node coordinates at a time.
const MAX_CONCURRENT_REQUESTS: usize = 16_384;

/// Half of the 10 s after which `docker stop` sends SIGKILL.
const SHUTDOWN_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(5);

const JOINING_REASON: readiness::Reason =
    "it is joining its cluster, reading its log or waiting for `liveshard init`";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Starting(readiness::Reason),
    Started,
    Stopping,
}

/// Implements `liveshard_model::Service`. It exists before it is started, so that the protocol
/// servers can answer health checks during a long join or recovery.
pub struct Node {
    pub(crate) components: SetOnce<Arc<Components>>,
    init_sender: SetOnce<InitSender>,
    pub(crate) phase: Mutex<Phase>,
    request_permits: Arc<Semaphore>,
    read_admission: ReadAdmission,
    /// A write by filter searches for its points before it reaches the queue of any shard.
    pub(crate) filtered_write_admission: Arc<QueueWaitLimit>,
}

impl Node {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            components: SetOnce::new(),
            init_sender: SetOnce::new(),
            phase: Mutex::new(Phase::Starting(JOINING_REASON)),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
            read_admission: ReadAdmission::default(),
            filtered_write_admission: Arc::default(),
        })
    }

    /// Joins the cluster and serves. Returns if startup fails or the node cannot continue under
    /// its id. The node's tasks end only with the process.
    pub async fn run_until_exit(&self, runtime: Runtime, options: NodeOptions) -> Result<Exit> {
        let (init_sender, init_receiver) = create_init_channel();
        drop(self.init_sender.set(init_sender));
        let Some(components) = start_components(runtime, options, init_receiver).await? else {
            return Ok(Exit::Rejoin);
        };
        assert!(
            self.components.set(components.clone()).is_ok(),
            "a node runs only once"
        );
        let announce_readiness = async {
            let report_reason = |reason| self.advance_phase(Phase::Starting(reason));
            readiness::wait_until_started(&components.readiness, report_reason).await;
            self.advance_phase(Phase::Started);
            tracing::info!(node_id = %components.cluster.get_node_id(), "ready");
            std::future::pending().await
        };
        tokio::select! {
            biased;
            exit = components.cluster.wait_for_exit() => Ok(exit),
            () = components.replication.wait_for_required_restart() => Ok(Exit::Rejoin),
            never = announce_readiness => never,
        }
    }

    /// Whether the node has been ready, and is not stopping.
    pub fn has_started(&self) -> bool {
        *self.phase.lock() == Phase::Started
    }

    pub(crate) async fn found_cluster(&self) -> Result<()> {
        self.init_sender.wait().await.request_init().await?;
        self.components.wait().await;
        Ok(())
    }

    /// Reports the node as not ready, checkpoints its replicas and hands over its leaderships.
    /// Requests still succeed.
    pub async fn prepare_shutdown(&self) {
        self.advance_phase(Phase::Stopping);
        if let Some(components) = self.components.get() {
            let checkpoints = components.replication.shorten_log();
            if tokio::time::timeout(SHUTDOWN_CHECKPOINT_TIMEOUT, checkpoints)
                .await
                .is_err()
            {
                tracing::info!(
                    "checkpoints are unfinished after {SHUTDOWN_CHECKPOINT_TIMEOUT:?}, so the next start replays the log"
                );
            }
            components.replication.hand_over_leaderships().await;
        }
    }

    /// The last call before the process ends. Writes may fail afterwards.
    pub async fn finish_shutdown(&self) {
        const STOP_RECORD_TIMEOUT: Duration = Duration::from_secs(2);
        if let Some(components) = self.components.get() {
            let record_stop = async {
                components.cluster.record_orderly_stop().await;
                components.replication.write_wal_summary().await;
            };
            let _ = tokio::time::timeout(STOP_RECORD_TIMEOUT, record_stop).await;
        }
    }

    /// `None` until the node has joined its cluster and recovered its WAL.
    pub fn get_cluster(&self) -> Option<&Cluster> {
        Some(&self.components.get()?.cluster)
    }

    /// `None` until the node has joined its cluster and recovered its WAL.
    pub fn get_reconciler(&self) -> Option<&Reconciler> {
        Some(&self.components.get()?.reconciler)
    }

    /// `None` until the node has joined its cluster and recovered its WAL.
    pub fn get_storage(&self) -> Option<&StorageContext> {
        Some(&self.components.get()?.storage)
    }

    /// `None` until the node has joined its cluster and recovered its WAL.
    pub fn get_transport(&self) -> Option<&liveshard_transport::Transport> {
        Some(&self.components.get()?.transport)
    }

    /// The request holds the permit until it ends.
    pub(crate) fn admit_request(&self) -> Result<(&Arc<Components>, OwnedSemaphorePermit)> {
        let (components, permit) = self.admit_operator_request()?;
        readiness::check_cluster_version(&components.cluster)
            .map_err(|reason| Error::Unavailable(format!("The peer is starting: {reason}")))?;
        Ok((components, permit))
    }

    /// Like `admit_request`, for the requests that restore the metadata quorum, which an upgrade needs.
    pub(crate) fn admit_operator_request(
        &self,
    ) -> Result<(&Arc<Components>, OwnedSemaphorePermit)> {
        let components = self
            .components
            .get()
            .ok_or_else(|| Error::Unavailable(format!("The peer is starting: {JOINING_REASON}")))?;
        if let Some(message) = components
            .cluster
            .find_conflict(ConflictEffect::RefusesRequests)
        {
            return Err(Error::Unavailable(message));
        }
        let permit = self
            .request_permits
            .clone()
            .try_acquire_owned()
            .map_err(|_| {
                Error::Overloaded(format!(
                    "The peer is at its limit of {MAX_CONCURRENT_REQUESTS} concurrent requests"
                ))
            })?;
        Ok((components, permit))
    }

    /// Admits a read of points, and runs it on the collection that `name` is bound to.
    pub(crate) async fn run_read<'a, T, F>(
        &'a self,
        name: &str,
        read: impl Fn(&'a Arc<Components>, ResolvedCollection) -> F,
    ) -> Result<T>
    where
        F: Future<Output = CollectionResult<T>>,
    {
        let (components, _permit) = self.admit_request()?;
        let request = std::pin::pin!(run_on_collection(
            &components.reader,
            name,
            |resolved| read(components, resolved)
        ));
        self.read_admission.run_read(request).await
    }

    /// Admits a request of several steps, which must not stop midway if its client disconnects.
    pub(crate) async fn run_to_completion<T: Send + 'static, F>(
        &self,
        run_request: impl FnOnce(Arc<Components>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (components, permit) = self.admit_request()?;
        let (request, (sender, receiver)) = (run_request(components.clone()), oneshot::channel());
        let task = components.runtime.spawn_subtask(async move {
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
        if *phase != Phase::Stopping {
            *phase = next_phase;
        }
    }
}
