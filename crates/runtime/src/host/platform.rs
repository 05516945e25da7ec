//! The executors, thread pools, clock and random generator of a real process.

use std::{
    future::poll_fn,
    io,
    panic::AssertUnwindSafe,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;

use super::{
    bulk_cpu::run_bulk_step,
    foreground::ForegroundExecutor,
    memory::{read_memory_sample, run_and_release_memory},
    shared_memory::SharedMemory,
    thread_pool::{ThreadPool, ThreadPriority},
};
use crate::{Executor, MemorySample, Platform, Pool, TaskHandle, VolatileFile, task::Job};

pub(super) struct HostPlatform {
    foreground_executor: Handle,
    control_executor: Handle,
    handshake_executor: Handle,
    expensive_executor: Handle,
    bulk_executor: Handle,
    transfer_executor: Handle,
    owned_executors: Vec<tokio::runtime::Runtime>,
    query_pool: ThreadPool,
    apply_pool: ThreadPool,
    slow_apply_pool: ThreadPool,
    expensive_pool: ThreadPool,
    flush_pool: ThreadPool,
    background_pool: ThreadPool,
    core_count: usize,
}

impl HostPlatform {
    pub fn new(core_count: usize) -> io::Result<Self> {
        // A node keeps its data files and several connections per peer open, which exceeds the
        // usual soft limit of 1,024 descriptors.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        )?;

        let query_pool = ThreadPool::new("query", core_count, ThreadPriority::Compute)?;
        let apply_pool = ThreadPool::new("apply", core_count, ThreadPriority::Compute)?;
        let slow_apply_pool = ThreadPool::new("slow-apply", core_count, ThreadPriority::Low)?;
        let expensive_pool = ThreadPool::new("expensive-job", core_count, ThreadPriority::Low)?;
        let flush_pool = ThreadPool::new("flush", core_count, ThreadPriority::Low)?;
        let background_pool = ThreadPool::new("background", core_count, ThreadPriority::Low)?;
        let control = build_executor("control", 1, ThreadPriority::Responsive)?;
        let handshake = build_executor("handshake", 1, ThreadPriority::Compute)?;
        let expensive = build_executor("expensive", core_count, ThreadPriority::Low)?;
        let bulk = build_executor("bulk", core_count.div_ceil(4), ThreadPriority::Low)?;
        let transfer = build_executor("transfer", core_count.div_ceil(4), ThreadPriority::Bulk)?;
        Ok(Self {
            foreground_executor: Handle::current(),
            control_executor: control.handle().clone(),
            handshake_executor: handshake.handle().clone(),
            expensive_executor: expensive.handle().clone(),
            bulk_executor: bulk.handle().clone(),
            transfer_executor: transfer.handle().clone(),
            owned_executors: vec![control, handshake, expensive, bulk, transfer],
            query_pool,
            apply_pool,
            slow_apply_pool,
            expensive_pool,
            flush_pool,
            background_pool,
            core_count,
        })
    }
}

fn build_executor(
    name: &str,
    thread_count: usize,
    priority: ThreadPriority,
) -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .on_thread_start(move || priority.apply_to_current_thread())
        .enable_all()
        .build()
}

impl Platform for HostPlatform {
    fn spawn_future(&self, executor: Executor, mut future: BoxFuture<'static, ()>) -> TaskHandle {
        let is_foreground = matches!(executor, Executor::Foreground | Executor::Messages);
        let tokio_executor = match executor {
            Executor::Foreground | Executor::Messages => &self.foreground_executor,
            Executor::Control => &self.control_executor,
            Executor::Handshake => &self.handshake_executor,
            Executor::Expensive => &self.expensive_executor,
            Executor::Bulk => &self.bulk_executor,
            Executor::Transfer => {
                future =
                    poll_fn(move |context| run_bulk_step(|| future.poll_unpin(context))).boxed();
                &self.transfer_executor
            }
        };
        let future = AssertUnwindSafe(future)
            .catch_unwind()
            .unwrap_or_else(|_| std::process::abort());
        match ForegroundExecutor::find_started().filter(|_| is_foreground) {
            Some(foreground) if executor == Executor::Messages => {
                TaskHandle::Foreground(foreground.spawn_short_future(future))
            }
            Some(foreground) => TaskHandle::Foreground(foreground.spawn_future(future)),
            None => TaskHandle::Tokio(tokio_executor.spawn(future).abort_handle()),
        }
    }

    fn submit_job(&self, pool: Pool, job: Job) {
        let job: Job = Box::new(|| run_and_release_memory(job));
        match pool {
            Pool::Query => self.query_pool.submit_job(job),
            Pool::Apply => self.apply_pool.submit_job(job),
            Pool::SlowApply => self.slow_apply_pool.submit_job(job),
            Pool::Expensive => self.expensive_pool.submit_job(job),
            Pool::Flush => self.flush_pool.submit_job(job),
            Pool::Background => self.background_pool.submit_job(job),
        }
    }

    fn get_thread_count(&self, _pool: Pool) -> usize {
        self.core_count
    }

    fn get_foreground_busy_time(&self) -> Duration {
        ForegroundExecutor::find_started().map_or(Duration::ZERO, ForegroundExecutor::get_busy_time)
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn measure_memory(&self) -> MemorySample {
        read_memory_sample()
    }

    fn open_volatile_file(&self, name: &str) -> io::Result<Arc<dyn VolatileFile>> {
        Ok(Arc::new(SharedMemory::open(name)?))
    }

    fn stop_node(&self, reason: &str) -> ! {
        let message = format!("fatal error, stopping the node: {reason}\n");
        drop(io::Write::write_all(&mut io::stderr(), message.as_bytes()));
        std::process::exit(1)
    }
}

impl Drop for HostPlatform {
    fn drop(&mut self) {
        // A plain drop blocks, which tokio forbids inside a task.
        self.owned_executors
            .drain(..)
            .for_each(tokio::runtime::Runtime::shutdown_background);
    }
}
