//! The replica's side of a read.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::pending, stream::FuturesUnordered};
use liveshard_cluster::Cluster;
use liveshard_model::{CollectionId, Error, GlobalShardId, MapVersion, ShardId};
use liveshard_query::GroupedViews;
use liveshard_replica::{ShardReplica, is_schema_outdated};
use liveshard_replication::{BarrierError, Replication};
use liveshard_routing::may_be_replaced;
use liveshard_runtime::{
    Pool, Runtime, Stage,
    request_scope::{announce_cost, is_request_expensive},
};
use liveshard_transfer::Reconciler;
use liveshard_transport::RpcError;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

use crate::{
    operations::ReadOperation,
    shard_groups::load_grouped_views,
    view_loads::{LoadKey, SharedLoads},
};

/// Longer than a failover. After it, the coordinator tries another replica.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);
/// A shorter read does not subscribe to the expiry of its views.
const EXPIRY_SUBSCRIPTION_DELAY: Duration = Duration::from_millis(50);
/// While no read is queued, one in this many yields, which reveals a backlog of tasks.
const YIELD_INTERVAL_READ_COUNT: usize = 16;
/// Each running exact search holds a large batch of vectors.
const MAX_RUNNING_EXACT_SEARCH_COUNT: usize = 64;

/// One request covers all the shards that a node serves for a client's read.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadShards<O> {
    pub collection_id: CollectionId,
    /// The version of the map that resolved the collection name.
    pub map_version: MapVersion,
    pub shard_ids: Vec<ShardId>,
    pub operation: Arc<O>,
}

/// A node serves all the requested shards or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReadRefusal {
    StaleMap {
        minimum_version: MapVersion,
    },
    /// The node could serve the shards that are not listed.
    Shards(Vec<(ShardId, ReplicaFailure)>),
    Node(ReplicaFailure),
    /// The part has given up its wait for memory, or its views have expired. The coordinator must release
    /// the read's memory, and start it again.
    MemoryTimeout,
}

impl From<Error> for ReadRefusal {
    fn from(error: Error) -> Self {
        Self::Node(ReplicaFailure::Read(error))
    }
}

impl From<RpcError> for ReadRefusal {
    fn from(error: RpcError) -> Self {
        Self::Node(ReplicaFailure::Rpc(error))
    }
}

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub(crate) enum ReplicaFailure {
    #[error("the replica is not open or has not caught up")]
    NotCaughtUp,
    #[error(transparent)]
    Barrier(BarrierError),
    #[error(transparent)]
    Rpc(RpcError),
    #[error(transparent)]
    Read(Error),
}

/// Executes read operations on this node's replicas.
pub(crate) struct ReadServer {
    pub runtime: Runtime,
    cluster: Cluster,
    replication: Replication,
    pub reconciler: Reconciler,
    read_queue: ReadQueue,
    view_loads: SharedLoads<Result<LoadedViews, ReadRefusal>>,
}

impl ReadServer {
    pub fn new(
        runtime: Runtime,
        cluster: Cluster,
        replication: Replication,
        reconciler: Reconciler,
    ) -> Arc<Self> {
        Arc::new(Self {
            read_queue: ReadQueue::new(&runtime),
            view_loads: SharedLoads::new(),
            runtime,
            cluster,
            replication,
            reconciler,
        })
    }
}

/// Gives reads a lower priority than the executor's other tasks, which are short. A backlog then
/// forms here, in arrival order, and does not delay admission, barriers or replication.
struct ReadQueue {
    permits: Arc<Semaphore>,
    permit_count: usize,
    read_count: AtomicUsize,
    exact_search_permits: Semaphore,
}

impl ReadQueue {
    fn new(runtime: &Runtime) -> Self {
        let permit_count = runtime.get_thread_count(Pool::Query);
        Self {
            permits: Arc::new(Semaphore::new(permit_count)),
            permit_count,
            read_count: AtomicUsize::new(0),
            exact_search_permits: Semaphore::new(MAX_RUNNING_EXACT_SEARCH_COUNT),
        }
    }

    /// The rest of a burst waits on low-priority threads. Call it after the read barrier, so that no
    /// holder waits for a write.
    async fn admit_exact_search(&self) -> Option<SemaphorePermit<'_>> {
        if self.exact_search_permits.available_permits() == 0 {
            announce_cost(f64::INFINITY).await;
        }
        self.exact_search_permits.acquire().await.ok()
    }

    /// During a backlog, returns after the current thread has polled its sockets and run its ready
    /// tasks. Otherwise most reads skip this, because a yield wakes another thread.
    async fn yield_to_executor(&self, runtime: &Runtime) {
        if self.permits.available_permits() < self.permit_count
            || (self.read_count.fetch_add(1, Relaxed)).is_multiple_of(YIELD_INTERVAL_READ_COUNT)
        {
            let permits = self.permits.clone();
            let yield_with_permit = async move {
                let _permit = permits.acquire().await;
                tokio::task::yield_now().await;
            };
            // A read can become expensive during a wait, and would then keep its permit until a
            // low-priority thread polls it.
            match self.permits.available_permits() {
                0 => runtime.spawn_task(yield_with_permit).await,
                _ => yield_with_permit.await,
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct LoadedViews {
    views: GroupedViews,
    /// The views do not serve a request that was resolved with an older map.
    minimum_version: MapVersion,
    barrier_duration: Duration,
}

/// An output, and how long its part waited for the read barrier.
pub(crate) type TimedOutput<T> = (T, Duration);

pub(crate) async fn read_local_shards<O: ReadOperation>(
    server: &ReadServer,
    request: &ReadShards<O>,
) -> Result<TimedOutput<O::Output>, ReadRefusal> {
    let views = load_views(server, create_load_key(server, request)).await?;
    run_operation(server, request, views).await
}

fn create_load_key<O: ReadOperation>(server: &ReadServer, request: &ReadShards<O>) -> LoadKey {
    LoadKey {
        collection_id: request.collection_id,
        shard_ids: request.shard_ids.clone(),
        has_barrier: request.operation.get_pinned_node() != Some(server.cluster.get_node_id()),
    }
}

/// Loads the views for `request` together with the other parts that have arrived. The result must be
/// polled outside a `RequestScope`, so that no part waits for a low-priority thread.
pub(crate) fn join_view_load<O: ReadOperation>(
    server: &Arc<ReadServer>,
    request: &ReadShards<O>,
) -> impl Future<Output = Result<LoadedViews, ReadRefusal>> + use<O> {
    let (key, owned_server) = (create_load_key(server, request), server.clone());
    (server.view_loads).join_load(
        key,
        |key| async move { load_views(&owned_server, key).await },
    )
}

async fn load_views(server: &ReadServer, key: LoadKey) -> Result<LoadedViews, ReadRefusal> {
    let replicas = find_replicas(server, &key)?;
    let start_time = Instant::now();
    if key.has_barrier {
        let _timer = server.runtime.start_stage(Stage::ReadBarrier);
        pass_read_barrier(server, &key.shard_ids, &replicas).await?;
    }
    let barrier_duration = start_time.elapsed();
    if !is_request_expensive() {
        let _timer = server.runtime.start_stage(Stage::ReadQueue);
        server.read_queue.yield_to_executor(&server.runtime).await;
    }
    let mut minimum_version = replicas
        .iter()
        .map(|replica| replica.get_minimum_map_version())
        .max()
        .unwrap_or_default();
    let views = {
        let map = server.cluster.load_map();
        let collection = map.collections.get(&key.collection_id);
        let views = load_grouped_views(server.cluster.get_node_id(), collection, replicas);
        for view in views.iter() {
            minimum_version = minimum_version.max(view.get_schema_version());
            if collection
                .is_some_and(|collection| is_schema_outdated(view, collection, map.version))
            {
                let failures = (key.shard_ids.iter()).map(|&id| (id, ReplicaFailure::NotCaughtUp));
                return Err(ReadRefusal::Shards(failures.collect()));
            }
        }
        views
    };
    server.runtime.pass_failpoint("node.load_views").await;
    Ok(LoadedViews {
        views,
        minimum_version,
        barrier_duration,
    })
}

pub(crate) async fn run_operation<O: ReadOperation>(
    server: &ReadServer,
    request: &ReadShards<O>,
    LoadedViews {
        views,
        minimum_version,
        barrier_duration,
    }: LoadedViews,
) -> Result<TimedOutput<O::Output>, ReadRefusal> {
    if request.map_version < minimum_version {
        return Err(ReadRefusal::StaleMap { minimum_version });
    }
    let read_views = async {
        let mut _permit = None;
        if request.operation.is_exact_search() {
            _permit = server.read_queue.admit_exact_search().await;
        }
        server.runtime.pass_failpoint("node.read_views").await;
        let stage =
            (request.operation.get_pinned_node()).map_or(Stage::FirstRead, |_| Stage::LaterRead);
        let _timer = server.runtime.start_stage(stage);
        request.operation.read_views(&server.runtime, &views).await
    };
    tokio::select! {
        biased;
        output = read_views => Ok((output?, barrier_duration)),
        () = wait_for_expiry(&views) => Err(ReadRefusal::MemoryTimeout),
    }
}

/// It must not poll, because each poll of a read counts as its progress.
async fn wait_for_expiry(views: &GroupedViews) {
    sleep(EXPIRY_SUBSCRIPTION_DELAY).await;
    let mut expiries = FuturesUnordered::from_iter(views.iter().map(|view| view.wait_for_expiry()));
    if expiries.next().await.is_none() {
        pending().await
    }
}

async fn pass_read_barrier(
    server: &ReadServer,
    shard_ids: &[ShardId],
    replicas: &[Arc<ShardReplica>],
) -> Result<(), ReadRefusal> {
    let groups: Vec<_> = replicas.iter().map(|replica| replica.get_group()).collect();
    let outcomes = server
        .replication
        .wait_for_visible_writes(&groups, Instant::now() + BARRIER_TIMEOUT)
        .await;
    collect_outcomes(
        shard_ids,
        outcomes
            .into_iter()
            .map(|outcome| outcome.map_err(ReplicaFailure::Barrier)),
    )?;
    for (&shard_id, replica) in shard_ids.iter().zip(replicas) {
        if may_be_replaced(&server.cluster, replica).await {
            return Err(ReadRefusal::Shards(vec![(
                shard_id,
                ReplicaFailure::NotCaughtUp,
            )]));
        }
    }
    Ok(())
}

fn find_replicas(
    server: &ReadServer,
    key: &LoadKey,
) -> Result<Vec<Arc<ShardReplica>>, ReadRefusal> {
    let table = server.reconciler.load_table();
    let outcomes = key.shard_ids.iter().map(|&shard_id| {
        let replica = table.get(&GlobalShardId {
            collection_id: key.collection_id,
            shard_id,
        });
        replica
            .filter(|replica| replica.has_caught_up())
            .cloned()
            .ok_or(ReplicaFailure::NotCaughtUp)
    });
    collect_outcomes(&key.shard_ids, outcomes)
}

/// Returns one value per shard, or every failure.
fn collect_outcomes<T>(
    shard_ids: &[ShardId],
    outcomes: impl Iterator<Item = Result<T, ReplicaFailure>>,
) -> Result<Vec<T>, ReadRefusal> {
    let (mut values, mut failures) = (Vec::with_capacity(shard_ids.len()), Vec::new());
    for (&shard_id, outcome) in shard_ids.iter().zip(outcomes) {
        match outcome {
            Ok(value) => values.push(value),
            Err(failure) => failures.push((shard_id, failure)),
        }
    }
    if failures.is_empty() {
        Ok(values)
    } else {
        Err(ReadRefusal::Shards(failures))
    }
}
