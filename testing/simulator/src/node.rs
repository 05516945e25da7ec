//! A simulated machine: a disk, a host name, and at most one running process.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use liveshard_runtime::{
    Executor, Failpoints, MemorySample, Platform, Pool, Runtime, TaskHandle, VolatileFile,
};
use parking_lot::Mutex;

use crate::{
    SimulatedDisk, SimulatedNetwork,
    environment::Environment,
    network::HostIndex,
    process::{Process, ProcessExit},
    volatile_file::MemoryFile,
};

/// The wall-clock time at which every simulation starts.
const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

/// Above one, so that code which splits work among threads is exercised.
const POOL_THREAD_COUNT: usize = 2;

const DEFAULT_MEMORY_BYTES: u64 = 4 << 30;

/// The handle through which a test controls a machine. Clones share all state.
#[derive(Clone)]
pub struct SimulatedNode {
    machine: Arc<Machine>,
    runtime: Arc<Mutex<Runtime>>,
}

type Job = Box<dyn FnOnce() + Send>;

struct Machine {
    name: String,
    host_index: HostIndex,
    environment: Arc<Environment>,
    network: SimulatedNetwork,
    disk: SimulatedDisk,
    failpoints: Failpoints,
    process: Mutex<Arc<Process>>,
    stop_reason: Mutex<Option<String>>,
    clock_offset_ms: Mutex<i64>,
    busy_time: Mutex<Duration>,
    available_memory_bytes: Mutex<u64>,
    memory_limit_bytes: Mutex<u64>,
    /// The pool whose jobs never start, and those jobs.
    blocked_pool: Mutex<Option<(Pool, Vec<Job>)>>,
    volatile_files: Mutex<BTreeMap<String, Arc<MemoryFile>>>,
}

impl SimulatedNode {
    pub(crate) fn new(
        name: &str,
        environment: Arc<Environment>,
        network: SimulatedNetwork,
    ) -> Self {
        let machine = Arc::new(Machine {
            name: name.to_owned(),
            host_index: network.add_host(name),
            disk: SimulatedDisk::new(environment.clone()),
            environment,
            network,
            failpoints: Failpoints::default(),
            process: Mutex::new(Process::new(name)),
            stop_reason: Mutex::default(),
            clock_offset_ms: Mutex::default(),
            busy_time: Mutex::default(),
            available_memory_bytes: Mutex::new(DEFAULT_MEMORY_BYTES),
            memory_limit_bytes: Mutex::new(u64::MAX),
            blocked_pool: Mutex::default(),
            volatile_files: Mutex::default(),
        });
        Self {
            runtime: Arc::new(Mutex::new(machine.create_runtime())),
            machine,
        }
    }

    pub(crate) fn get_host_index(&self) -> HostIndex {
        self.machine.host_index
    }

    pub fn get_name(&self) -> &str {
        &self.machine.name
    }

    /// Returns the runtime of the latest process. Once that process stops, its tasks never run and
    /// its disk and network operations fail.
    pub fn get_runtime(&self) -> Runtime {
        self.runtime.lock().clone()
    }

    pub fn get_disk(&self) -> &SimulatedDisk {
        &self.machine.disk
    }

    /// Failpoints stay armed across restarts.
    pub fn get_failpoints(&self) -> &Failpoints {
        &self.machine.failpoints
    }

    /// Runs `future` as a task of the current process. Panics if the process stops first; use
    /// [`liveshard_runtime::Task::try_join`] where that is expected.
    pub async fn run_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let output = self.get_runtime().spawn_task(future).try_join().await;
        output.unwrap_or_else(|| {
            panic!(
                "node {} stopped during the task, reason: {:?}",
                self.get_name(),
                self.get_stop_reason()
            )
        })
    }

    /// A paused process counts as running.
    pub fn is_running(&self) -> bool {
        self.machine.get_process().is_running()
    }

    pub fn is_paused(&self) -> bool {
        self.machine.get_process().is_paused()
    }

    /// Returns the reason if the latest process called [`Runtime::stop_node`].
    pub fn get_stop_reason(&self) -> Option<String> {
        self.machine.stop_reason.lock().clone()
    }

    /// SIGKILL: connections close, new ones are refused, and unsynced writes stay in the page cache.
    pub fn kill_process(&self) {
        self.machine.kill_process();
    }

    /// Kills the process and loses or tears unsynced changes. The host is silent until the restart.
    pub fn cut_power(&self) {
        self.machine
            .network
            .set_host_power(self.machine.host_index, false);
        self.machine.kill_process();
        self.machine.disk.lose_unsynced_changes();
        self.machine.volatile_files.lock().clear();
    }

    /// Cuts the power, and returns a function that restores the shared memory. The processes in
    /// between act like those of another machine with a copy of the disk.
    pub fn detach_volatile_files(&self) -> impl FnOnce() + use<> {
        let files = self.machine.volatile_files.lock().clone();
        self.cut_power();
        let machine = self.machine.clone();
        move || *machine.volatile_files.lock() = files
    }

    /// Kills the process if it is running, and starts a new one with no tasks.
    pub fn restart_process(&self) -> Runtime {
        let machine = &self.machine;
        machine.kill_process();
        machine.network.set_host_power(machine.host_index, true);
        *machine.stop_reason.lock() = None;
        *machine.process.lock() = Process::new(&machine.name);
        *self.runtime.lock() = machine.create_runtime();
        self.get_runtime()
    }

    /// SIGSTOP: no task runs, but the host still accepts connections and buffers data.
    pub fn pause_process(&self) {
        self.machine.get_process().pause_tasks();
    }

    /// SIGCONT: the tasks that became runnable during the pause run in random order.
    pub fn resume_process(&self) {
        let mut wakers = self.machine.get_process().resume_tasks();
        while !wakers.is_empty() {
            wakers
                .swap_remove(self.machine.environment.generate_in_range(0..wakers.len()))
                .wake();
        }
    }

    /// Sets the result of [`Runtime::get_available_memory_bytes`], which allocations do not change.
    pub fn set_available_memory_bytes(&self, byte_count: u64) {
        *self.machine.available_memory_bytes.lock() = byte_count;
    }

    /// Resizes the node's container, which the running process notices at once.
    pub fn set_memory_limit_bytes(&self, byte_count: u64) {
        *self.machine.memory_limit_bytes.lock() = byte_count;
        self.get_runtime().get_available_memory_bytes();
    }

    /// Lets no further job of `pool` start, as if endless jobs occupied its threads.
    pub fn block_pool(&self, pool: Pool) {
        *self.machine.blocked_pool.lock() = Some((pool, Vec::new()));
    }

    /// Increases [`Runtime::get_foreground_busy_time`], to which simulated tasks add nothing.
    pub fn add_busy_time(&self, duration: Duration) {
        *self.machine.busy_time.lock() += duration;
    }

    /// Skews [`Runtime::get_unix_time`] on this machine.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        *self.machine.clock_offset_ms.lock() = offset_ms;
    }
}

impl Machine {
    fn get_process(&self) -> Arc<Process> {
        self.process.lock().clone()
    }

    fn create_runtime(self: &Arc<Self>) -> Runtime {
        let process = self.get_process();
        let disk = self.disk.attach_process(process.clone());
        let network = self
            .network
            .attach_process(self.host_index, process.clone());
        let platform = Arc::new(SimulatedPlatform {
            machine: self.clone(),
            process,
        });
        Runtime::new(platform, disk, network, self.failpoints.clone())
    }

    fn kill_process(&self) {
        self.get_process().kill_tasks();
        self.network.close_sockets(self.host_index);
        self.disk.close_files();
    }
}

struct SimulatedPlatform {
    machine: Arc<Machine>,
    process: Arc<Process>,
}

impl Platform for SimulatedPlatform {
    fn spawn_future(&self, _executor: Executor, future: BoxFuture<'static, ()>) -> TaskHandle {
        TaskHandle::Tokio(self.process.spawn_future(future))
    }

    fn submit_job(&self, pool: Pool, job: Job) {
        if let Some((blocked_pool, jobs)) = &mut *self.machine.blocked_pool.lock()
            && *blocked_pool == pool
        {
            return jobs.push(job);
        }
        job();
    }

    fn get_thread_count(&self, _pool: Pool) -> usize {
        POOL_THREAD_COUNT
    }

    fn get_foreground_busy_time(&self) -> Duration {
        *self.machine.busy_time.lock()
    }

    fn generate_random_u64(&self) -> u64 {
        self.machine.environment.generate_in_range(0..=u64::MAX)
    }

    fn get_unix_time(&self) -> Duration {
        let time_ms = (START_UNIX_TIME + self.machine.environment.get_elapsed_time()).as_millis();
        Duration::from_millis(
            (time_ms as u64).saturating_add_signed(*self.machine.clock_offset_ms.lock()),
        )
    }

    fn measure_memory(&self) -> MemorySample {
        let limit_bytes = *self.machine.memory_limit_bytes.lock();
        MemorySample {
            available_bytes: limit_bytes.min(*self.machine.available_memory_bytes.lock()),
            limit_bytes,
            allocated_bytes: 0,
            dictionary_bytes: 0,
        }
    }

    fn open_volatile_file(&self, name: &str) -> io::Result<Arc<dyn VolatileFile>> {
        let mut files = self.machine.volatile_files.lock();
        Ok(files.entry(name.to_owned()).or_default().clone())
    }

    fn stop_node(&self, reason: &str) -> ! {
        assert!(
            tokio::task::try_id().is_some(),
            "node {} stopped outside its tasks: {reason}",
            self.machine.name
        );
        if self.process.is_running() {
            tracing::error!(reason, "stopping the node");
            *self.machine.stop_reason.lock() = Some(reason.to_owned());
            self.machine.kill_process();
        }
        std::panic::resume_unwind(Box::new(ProcessExit))
    }
}
