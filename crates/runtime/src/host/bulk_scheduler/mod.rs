//! The thread that performs all bulk I/O of a disk, one small request at a time.
//!
//! With a single request in flight, a foreground request waits for at most one bulk request. The
//! thread preempts computations and does its own timing, so CPU load distorts few of the latencies
//! that the [`Pacer`] sees.

mod foreground_requests;

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::channel::oneshot;
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::foreground_requests::ForegroundRequests;
use super::{
    bulk_cpu::{account_step, can_start_step, wait_for_idle_cpu},
    pacer::{BulkOperation, DiskLimits, ForegroundOperation, Pacer},
    thread_pool::{JobSequence, ThreadPriority, spawn_thread},
};
use crate::BulkClass;

/// The requests of each [`BulkClass`] in one round.
const CLASS_WEIGHTS: [u32; 6] = [8, 4, 4, 2, 1, 1];

/// The classes whose requests are bulk CPU work. Writes and free space depend on the others.
const CPU_LIMITED_CLASSES: [usize; 3] = [
    BulkClass::Transfer as usize,
    BulkClass::Snapshot as usize,
    BulkClass::Scrub as usize,
];

/// A request waits for foreground requests for at most this multiple of the previous request's
/// duration, so bulk I/O keeps a share of a saturated disk.
const MAX_WAIT_FACTOR: u32 = 4;

pub(super) struct BulkScheduler(Arc<Shared>);

struct Shared {
    pacer: Mutex<Pacer>,
    queue: Mutex<Queue<Box<dyn Job>>>,
    queue_changed: Condvar,
    foreground_requests: ForegroundRequests,
    request_sequence: JobSequence,
}

/// Weighted round robin among classes, and plain round robin within one.
struct Queue<T> {
    /// Bounded by the number of tasks, since each waits for its job.
    jobs: [VecDeque<T>; CLASS_WEIGHTS.len()],
    remaining_requests: [u32; CLASS_WEIGHTS.len()],
    is_closed: bool,
}

impl<T> Queue<T> {
    fn new() -> Self {
        Self {
            jobs: Default::default(),
            remaining_requests: CLASS_WEIGHTS,
            is_closed: false,
        }
    }

    /// Returns the next job and the index of its class.
    fn pop_job(&mut self, excluded_classes: &[usize]) -> Option<(usize, T)> {
        let mut busy_classes = (0..self.jobs.len())
            .filter(|index| !self.jobs[*index].is_empty() && !excluded_classes.contains(index));
        let class_index = busy_classes
            .clone()
            .find(|index| self.remaining_requests[*index] > 0)
            .or_else(|| {
                self.remaining_requests = CLASS_WEIGHTS;
                busy_classes.next()
            })?;
        self.remaining_requests[class_index] -= 1;
        Some((class_index, self.jobs[class_index].pop_front()?))
    }
}

trait Job: Send {
    fn get_operation(&self) -> BulkOperation;

    /// Performs one request of at most `max_bytes`, and returns its size.
    fn run_request(&mut self, max_bytes: usize) -> io::Result<usize>;

    /// Returns whether bytes remain and the submitter still waits.
    fn has_work(&self) -> bool;

    fn send_result(self: Box<Self>, result: io::Result<()>);
}

struct RangeJob<S, F> {
    operation: BulkOperation,
    remaining_range: Range<usize>,
    state: S,
    process_range: F,
    result_sender: oneshot::Sender<io::Result<S>>,
}

impl<S: Send, F: Fn(&mut S, Range<usize>) -> io::Result<()> + Send> Job for RangeJob<S, F> {
    fn get_operation(&self) -> BulkOperation {
        self.operation
    }

    fn run_request(&mut self, max_bytes: usize) -> io::Result<usize> {
        let (start, byte_count) = (
            self.remaining_range.start,
            self.remaining_range.len().min(max_bytes),
        );
        self.remaining_range.start += byte_count;
        (self.process_range)(&mut self.state, start..start + byte_count).map(|()| byte_count)
    }

    fn has_work(&self) -> bool {
        !self.remaining_range.is_empty() && !self.result_sender.is_canceled()
    }

    fn send_result(self: Box<Self>, result: io::Result<()>) {
        drop(self.result_sender.send(result.and(Ok(self.state))));
    }
}

impl BulkScheduler {
    pub fn new(limits: DiskLimits, read_thread_count: usize) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            pacer: Mutex::new(Pacer::new(limits, Instant::now())),
            queue: Mutex::new(Queue::new()),
            queue_changed: Condvar::new(),
            foreground_requests: ForegroundRequests::new(read_thread_count / 2),
            request_sequence: JobSequence::default(),
        });
        let thread_shared = shared.clone();
        spawn_thread("io-bulk", move || {
            ThreadPriority::Responsive.apply_to_current_thread();
            thread_shared.serve_jobs();
        })?;
        Ok(Self(shared))
    }

    /// Runs a blocking foreground request ahead of bulk requests, and charges it to the budget.
    pub fn run_foreground<T>(
        &self,
        operation: ForegroundOperation,
        byte_count: usize,
        request: impl FnOnce() -> T,
    ) -> T {
        let (generation, start_time) = (self.0.foreground_requests.record_start(), Instant::now());
        let result = request();
        let interval = start_time..Instant::now();
        self.0.foreground_requests.record_end(generation);
        self.0
            .pacer
            .lock()
            .record_foreground(operation, byte_count, interval);
        result
    }

    pub fn get_request_sequence(&self) -> u64 {
        self.0.request_sequence.get_value()
    }

    pub fn get_write_bytes_per_second(&self) -> f64 {
        (self.0.pacer.lock()).get_request_bytes_per_second(BulkOperation::Write)
    }

    /// Calls `process_range` for consecutive block-aligned parts of `0..total_bytes`, and returns
    /// the final `state`. Dropping the future cancels the remaining parts.
    pub async fn run_job<S: Send + 'static>(
        &self,
        class: BulkClass,
        operation: BulkOperation,
        total_bytes: usize,
        state: S,
        process_range: impl Fn(&mut S, Range<usize>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<S> {
        if total_bytes == 0 {
            return Ok(state);
        }
        let (result_sender, result) = oneshot::channel();
        let job = RangeJob {
            operation,
            remaining_range: 0..total_bytes,
            state,
            process_range,
            result_sender,
        };
        self.0.queue.lock().jobs[class as usize].push_back(Box::new(job));
        self.0.queue_changed.notify_one();
        result
            .await
            .expect("the scheduler thread outlives its jobs")
    }
}

impl Drop for BulkScheduler {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.queue_changed.notify_one();
    }
}

impl Shared {
    fn serve_jobs(&self) {
        while let Some((class_index, mut job)) = self.wait_for_job() {
            let operation = job.get_operation();
            let max_bytes = self
                .pacer
                .lock()
                .choose_request_bytes(operation, Instant::now());
            let start_time = Instant::now();
            let mut run_request =
                || (self.request_sequence).track_job(|| job.run_request(max_bytes));
            let result = match CPU_LIMITED_CLASSES.contains(&class_index) {
                // The thread sleeps during each request, so it need not yield.
                true => account_step(run_request).0,
                false => run_request(),
            };
            let end_time = Instant::now();
            let delay = result
                .as_ref()
                .map(|byte_count| {
                    self.pacer
                        .lock()
                        .record_bulk(operation, *byte_count, start_time..end_time)
                })
                .unwrap_or_default();
            if result.is_ok() && job.has_work() {
                self.queue.lock().jobs[class_index].push_back(job);
            } else {
                job.send_result(result.map(drop));
            }
            self.pause_after_request(start_time..end_time, delay);
        }
    }

    fn pause_after_request(&self, interval: Range<Instant>, min_delay: Duration) {
        let timeout = MAX_WAIT_FACTOR * (interval.end - interval.start);
        self.foreground_requests.wait_for_delayed_requests(timeout);
        std::thread::sleep(min_delay.saturating_sub(interval.end.elapsed()));
    }

    fn wait_for_job(&self) -> Option<(usize, Box<dyn Job>)> {
        let mut queue = self.queue.lock();
        self.queue_changed.wait_while(&mut queue, |queue| {
            queue.jobs.iter().all(VecDeque::is_empty) && !queue.is_closed
        });
        if !can_start_step()
            && let Some(entry) = queue.pop_job(&CPU_LIMITED_CLASSES)
        {
            return Some(entry);
        }
        let has_waited = MutexGuard::unlocked(&mut queue, wait_for_idle_cpu);
        let entry = queue.pop_job(&[]);
        drop(queue);
        self.pacer.lock().record_cpu_limit(has_waited);
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_classes_share_requests_by_weight() {
        let mut queue = Queue::new();
        queue.jobs.iter_mut().for_each(|jobs| jobs.push_back(()));
        let mut request_counts = [0; 6];
        for _ in 0..200 {
            let (class_index, job) = queue.pop_job(&[]).unwrap();
            request_counts[class_index] += 1;
            queue.jobs[class_index].push_back(job);
        }
        assert_eq!(request_counts, [80, 40, 40, 20, 10, 10]);
    }
}
