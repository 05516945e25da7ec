//! Fixed sets of threads that sleep while they have no job.
//!
//! Threads are started eagerly, unlike those of tokio's blocking pool: a thread inherits the
//! priority of its creator, and an unprivileged process cannot raise it again.

use std::{
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::{Condvar, Mutex};

use super::bulk_cpu::run_bulk_step;
use crate::task::{Job, run_job};

/// Gives a thread about a tenth of a contended core, so that it slows down but never starves.
const LOW_PRIORITY_NICE_INCREMENT: i32 = 10;

const MAX_NICE: i32 = 19;

/// Since Linux 6.12, a waking thread can preempt one that has a longer time slice; earlier kernels
/// ignore the slices. A slice does not change a thread's CPU share. See `journal/decisions/rebuild-latency.md`.
#[derive(Clone, Copy)]
pub(super) enum ThreadPriority {
    /// Runs briefly after each wakeup. While it waits for a CPU, a disk or a peer is idle.
    Responsive,
    /// Yields to the foreground executor, which has the kernel's default slice of at most 3 ms.
    Compute,
    /// Yields to the threads above, and preempts none.
    Low,
    /// Like `Low`, for work in short steps that [`run_bulk_step`] suspends. A yield forfeits the rest
    /// of the slice, so that is short too.
    Bulk,
}

impl ThreadPriority {
    pub fn apply_to_current_thread(self) {
        if let Err(error) = self.set_scheduling_attributes() {
            tracing::warn!(%error, "cannot set the thread priority");
        }
    }

    fn set_scheduling_attributes(self) -> io::Result<()> {
        let (policy, nice_increment, slice_us) = match self {
            Self::Responsive => (libc::SCHED_OTHER, 0, 300),
            Self::Compute => (libc::SCHED_OTHER, 0, 3_500),
            Self::Low => (libc::SCHED_BATCH, LOW_PRIORITY_NICE_INCREMENT, 4_000),
            Self::Bulk => (libc::SCHED_BATCH, LOW_PRIORITY_NICE_INCREMENT, 400),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: 0,
            // On Linux, the nice value belongs to the thread.
            sched_nice: MAX_NICE.min(rustix::process::getpriority_process(None)? + nice_increment),
            sched_priority: 0,
            sched_runtime: 1_000 * slice_us,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel reads `attributes.size` bytes. Thread id 0 is the calling thread.
        match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Starts a detached thread. A panic in it aborts the process.
pub(super) fn spawn_thread(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let run_body =
        || catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| std::process::abort());
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(run_body)
        .map(drop)
}

/// Rises at the start and at the end of each job of one thread. The alignment prevents false sharing.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct JobSequence(AtomicU64);

impl JobSequence {
    pub fn track_job<T>(&self, job: impl FnOnce() -> T) -> T {
        self.0.fetch_add(1, Relaxed);
        let output = job();
        self.0.fetch_add(1, Relaxed);
        output
    }

    pub fn get_value(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// After a drop, the threads run the remaining jobs and exit.
pub(super) struct ThreadPool(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    /// One per thread.
    job_sequences: Vec<JobSequence>,
}

#[derive(Default)]
struct Queue {
    /// Bounded by the submitters, which wait for their jobs or hand over a resource to free.
    jobs: VecDeque<Job>,
    is_closed: bool,
}

impl ThreadPool {
    pub fn new(name: &str, thread_count: usize, priority: ThreadPriority) -> io::Result<Self> {
        let pool = Self(Arc::new(Shared {
            job_sequences: (0..thread_count).map(|_| JobSequence::default()).collect(),
            ..Shared::default()
        }));
        for thread_index in 0..thread_count {
            let shared = pool.0.clone();
            spawn_thread(name, move || {
                priority.apply_to_current_thread();
                while let Some(job) = shared.wait_for_job() {
                    shared.job_sequences[thread_index].track_job(|| match priority {
                        ThreadPriority::Bulk => run_bulk_step(job),
                        _ => job(),
                    });
                }
            })?;
        }
        Ok(pool)
    }

    pub fn iterate_job_sequences(&self) -> impl Iterator<Item = u64> {
        self.0.job_sequences.iter().map(JobSequence::get_value)
    }

    pub fn submit_job(&self, job: Job) {
        self.0.queue.lock().jobs.push_back(job);
        self.0.queue_changed.notify_one();
    }

    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        run_job(|job| self.submit_job(job), job).await
    }
}

impl Shared {
    fn wait_for_job(&self) -> Option<Job> {
        let mut queue = self.queue.lock();
        self.queue_changed.wait_while(&mut queue, |queue| {
            queue.jobs.is_empty() && !queue.is_closed
        });
        queue.jobs.pop_front()
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.queue_changed.notify_all();
    }
}
