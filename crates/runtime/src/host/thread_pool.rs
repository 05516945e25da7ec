//! Fixed sets of threads that sleep while they have no job.
//!
//! Threads are started eagerly, unlike those of tokio's blocking pool: a thread inherits the
//! priority of its creator, and an unprivileged process cannot raise it again.

use std::{
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use parking_lot::{Condvar, Mutex};

use crate::task::{Job, run_job};

/// Gives a thread about a tenth of a contended core, so that it slows down but never starves.
const LOW_PRIORITY_NICE_INCREMENT: i32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ThreadPriority {
    Normal,
    Low,
}

impl ThreadPriority {
    pub fn apply_to_current_thread(self) {
        // On Linux, the nice value belongs to the thread.
        if self == Self::Low
            && let Err(error) = rustix::process::nice(LOW_PRIORITY_NICE_INCREMENT)
        {
            tracing::warn!(%error, "cannot lower the thread priority");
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

/// After a drop, the threads run the remaining jobs and exit.
pub(super) struct ThreadPool(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    queue_changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Bounded by the submitters, which wait for their jobs or hand over a resource to free.
    jobs: VecDeque<Job>,
    is_closed: bool,
}

impl ThreadPool {
    pub fn new(name: &str, thread_count: usize, priority: ThreadPriority) -> io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..thread_count {
            let shared = pool.0.clone();
            spawn_thread(name, move || {
                priority.apply_to_current_thread();
                while let Some(job) = shared.wait_for_job() {
                    job();
                }
            })?;
        }
        Ok(pool)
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
