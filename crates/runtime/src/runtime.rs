//! The per-node handle to every source of nondeterminism.

use std::{
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use liveshard_model::ClusterVersion;

use crate::{
    BulkIo, Disk, Failpoints, MemoryAccount, MemorySample, Network, Reclaimer, RequestScope,
    SpaceBudget, Stage, StageTimer, StageTimings, Task, TaskHandle, VolatileFile,
    memory_budget::MemoryBudget, task::run_job,
};

/// The longest step of a log entry that runs on an executor thread.
pub const MAX_INLINE_COST_NS: usize = 500_000;

/// The threads that poll a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Executor {
    /// Client requests and replication.
    Foreground,
    /// The threads of `Foreground`, ahead of its scans. For tasks that only pass on the messages of peers.
    Messages,
    /// One dedicated thread, so that heartbeats never queue behind other tasks.
    Control,
    /// One dedicated thread for the work that a peer can cause before it has shown the cluster secret.
    Handshake,
    /// Low-priority threads for the requests that a [`RequestScope`] has found to be expensive.
    Expensive,
    /// Low-priority threads for file maintenance and snapshots.
    Bulk,
    /// Threads that copy chunks between nodes, while a foreground thread is idle.
    Transfer,
}

/// The threads that run CPU-bound closures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Work that a client waits for.
    Query,
    /// Long steps of log entries. Reads wait for them, so they must not queue behind other reads.
    Apply,
    /// Low-priority threads for the indivisible steps of log entries that would occupy `Apply`.
    SlowApply,
    /// Low-priority threads, which replace `Query` in the [`RequestScope`] of an expensive request.
    Expensive,
    /// Low-priority threads for flushes and drops. They free the memory that writes wait for, so they
    /// must not queue behind the jobs of `Background`.
    Flush,
    /// Low-priority threads for index builds, merges and training.
    Background,
}

/// The process-level services behind a [`Runtime`], whose methods document the semantics.
pub trait Platform: Send + Sync {
    fn spawn_future(&self, executor: Executor, future: BoxFuture<'static, ()>) -> TaskHandle;
    fn submit_job(&self, pool: Pool, job: Box<dyn FnOnce() + Send>);
    fn get_thread_count(&self, pool: Pool) -> usize;
    fn get_foreground_busy_time(&self) -> Duration;
    fn generate_random_u64(&self) -> u64;
    fn get_unix_time(&self) -> Duration;
    fn measure_memory(&self) -> MemorySample;
    fn open_volatile_file(&self, name: &str) -> io::Result<Arc<dyn VolatileFile>>;
    fn stop_node(&self, reason: &str) -> !;
}

/// The environment of one node. Clones are cheap and share all state.
#[derive(Clone)]
pub struct Runtime(Arc<Services>);

#[derive(Clone)]
struct Services {
    platform: Arc<dyn Platform>,
    disk: Arc<dyn Disk>,
    network: Arc<dyn Network>,
    failpoints: Failpoints,
    bulk_io: BulkIo,
    reclaimer: Reclaimer,
    memory_account: Arc<MemoryAccount>,
    memory_budget: Arc<MemoryBudget>,
    space_budget: Arc<SpaceBudget>,
    stage_timings: Arc<StageTimings>,
    cluster_version: Arc<AtomicU32>,
}

impl Runtime {
    pub fn new(
        platform: Arc<dyn Platform>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
        failpoints: Failpoints,
    ) -> Self {
        let bulk_io = BulkIo::new(platform.clone(), disk.clone());
        let reclaimer = Reclaimer::new(platform.clone(), disk.clone());
        let memory_account = Arc::new(MemoryAccount::new(platform.clone()));
        Self(Arc::new(Services {
            memory_budget: Arc::new(MemoryBudget::new(memory_account.clone())),
            memory_account,
            platform,
            disk,
            network,
            failpoints,
            bulk_io,
            reclaimer,
            space_budget: Arc::default(),
            stage_timings: Arc::default(),
            cluster_version: Arc::new(ClusterVersion::MINIMUM.0.into()),
        }))
    }

    pub fn get_space_budget(&self) -> &Arc<SpaceBudget> {
        &self.0.space_budget
    }

    pub fn get_stage_timings(&self) -> &StageTimings {
        &self.0.stage_timings
    }

    /// Counts the time until the result is dropped toward `stage`.
    pub fn start_stage(&self, stage: Stage) -> StageTimer<'_> {
        self.0.stage_timings.start_timer(stage)
    }

    /// Returns a runtime that uses `network` and shares everything else with this one.
    pub fn with_network(mut self, network: Arc<dyn Network>) -> Self {
        Arc::make_mut(&mut self.0).network = network;
        self
    }

    /// Spawns `future` on [`Executor::Foreground`].
    pub fn spawn_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.spawn_task_on(Executor::Foreground, future)
    }

    /// Spawns `future` on `executor`. A panic in it stops the process.
    pub fn spawn_task_on<T: Send + 'static>(
        &self,
        executor: Executor,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        Task::spawn(&*self.0.platform, executor, future)
    }

    /// Like `spawn_task`, but `future` belongs to the caller's [`RequestScope`], if there is one.
    pub fn spawn_subtask<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        match RequestScope::find_current() {
            Some(scope) => {
                let future = Box::pin(future);
                self.spawn_task(async move { scope.run_at_priority(future).await })
            }
            None => self.spawn_task(future),
        }
    }

    /// Runs the CPU-bound `job` on `pool`. The job is skipped if the returned future is dropped
    /// before a thread starts it. The simulator runs it inline.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        pool: Pool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match RequestScope::find_current() {
            Some(scope) if pool == Pool::Query => scope.run_job(job).await,
            _ => self.run_on_pool(pool, job).await,
        }
    }

    /// Runs `job`, which takes about `cost_ns`, on [`Pool::Apply`], or on this thread if it is short.
    pub async fn run_apply_job<T: Send + 'static>(
        &self,
        cost_ns: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if cost_ns > MAX_INLINE_COST_NS {
            return self.run_on_pool(Pool::Apply, job).await;
        }
        // A sequence of short jobs must not monopolize the thread either.
        if cost_ns > MAX_INLINE_COST_NS / 10 {
            tokio::task::yield_now().await;
        }
        job()
    }

    pub(crate) async fn run_on_pool<T: Send + 'static>(
        &self,
        pool: Pool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        run_job(|job| self.0.platform.submit_job(pool, job), job).await
    }

    /// Returns how many jobs `pool` runs in parallel.
    pub fn get_thread_count(&self, pool: Pool) -> usize {
        self.0.platform.get_thread_count(pool)
    }

    /// Returns for how long the average thread of [`Executor::Foreground`] has polled tasks. This
    /// includes the time in which a quota, other processes or the host have kept it from a CPU.
    pub fn get_foreground_busy_time(&self) -> Duration {
        self.0.platform.get_foreground_busy_time()
    }

    /// Returns a value from a cryptographic generator, or from the seed in a simulation.
    pub fn generate_random_u64(&self) -> u64 {
        self.0.platform.generate_random_u64()
    }

    /// Returns the wall-clock time since the Unix epoch. It is not monotonic.
    pub fn get_unix_time(&self) -> Duration {
        self.0.platform.get_unix_time()
    }

    /// Returns how much more the process can allocate, on its machine and within its container's limit.
    pub fn get_available_memory_bytes(&self) -> u64 {
        self.0.memory_account.measure_available_bytes()
    }

    pub fn get_memory_account(&self) -> &Arc<MemoryAccount> {
        &self.0.memory_account
    }

    /// Returns the sum over all [`RequestScope`]s.
    pub fn get_reserved_memory_bytes(&self) -> usize {
        self.0.memory_budget.get_reserved_bytes()
    }

    /// Whether a request is waiting for others to release memory.
    pub fn has_memory_waiters(&self) -> bool {
        self.0.memory_budget.has_waiters()
    }

    pub(crate) fn get_memory_budget(&self) -> &MemoryBudget {
        &self.0.memory_budget
    }

    /// Opens or creates the file `name`, which all processes of the machine share.
    pub fn open_volatile_file(&self, name: &str) -> io::Result<Arc<dyn VolatileFile>> {
        self.0.platform.open_volatile_file(name)
    }

    /// Waits while a test holds the failpoint `name`. Costs one atomic load if none is armed.
    pub async fn pass_failpoint(&self, name: &str) {
        self.0.failpoints.pass_failpoint(name).await;
    }

    /// Terminates the node at once, as in a crash, after an error such as a failed fsync.
    pub fn stop_node(&self, reason: impl fmt::Display) -> ! {
        self.0.platform.stop_node(&reason.to_string())
    }

    /// Returns the cluster version of the node's newest shard map, and at least `ClusterVersion::MINIMUM`.
    /// Other nodes can know a higher one, so it decides what to encode, never what to decode.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.0.cluster_version.load(Ordering::Acquire))
    }

    pub fn raise_cluster_version(&self, version: ClusterVersion) {
        self.0
            .cluster_version
            .fetch_max(version.0, Ordering::AcqRel);
    }

    pub fn get_disk(&self) -> &Arc<dyn Disk> {
        &self.0.disk
    }

    pub fn get_network(&self) -> &Arc<dyn Network> {
        &self.0.network
    }

    pub fn get_failpoints(&self) -> &Failpoints {
        &self.0.failpoints
    }

    pub fn get_bulk_io(&self) -> &BulkIo {
        &self.0.bulk_io
    }

    pub fn get_reclaimer(&self) -> &Reclaimer {
        &self.0.reclaimer
    }
}

impl fmt::Debug for Runtime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Runtime").finish_non_exhaustive()
    }
}
