//! Keeps the backlog of a shard's writes out of its log, where it would delay reads and could not
//! be refused. See `journal/decisions/write-queue.md`.

use std::{collections::VecDeque, time::Duration};

use liveshard_runtime::RateLimiter;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// The window stops growing once writes take this much longer than `State::base_latency`.
const TARGET_DELAY: Duration = Duration::from_millis(200);
/// The window and all costs are in the unit of `WriteCost::estimate_duration`, which assumes fast
/// hardware. These bounds correspond to 256 kB and 64 MB.
const MIN_WINDOW: Duration = Duration::from_micros(1024);
const MAX_WINDOW: Duration = Duration::from_millis(256);
/// A cheaper write counts with this cost.
const MIN_WRITE_COST: Duration = Duration::from_micros(32);
/// If all writes at `MIN_WINDOW` are slow for this long, the latency without a backlog has risen.
const BASE_LATENCY_TIMEOUT: Duration = Duration::from_secs(5);
/// The backlogs of other shards look like such a rise, and would otherwise raise each other without limit.
const MAX_RAISED_BASE_LATENCY: Duration = Duration::from_secs(1);
/// A queue that empties within this time holds a burst, such as the retries after a failover.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Beyond a burst, the queue holds the writes that it passes in this time.
const TARGET_WAIT: Duration = Duration::from_secs(1);
/// Flushes free memory in steps, so a shorter period shows neither the rate of a queue nor the end
/// of its overload.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(10);
/// So few writes are never an overload, so the workers of a bulk load only slow down.
const MIN_QUEUE_CAPACITY: usize = 16;
/// The rate limit alone must not make a queued write time out.
const MAX_PACING_DELAY: Duration = Duration::from_secs(10);

/// Deletions free the space and the memory that other writes may wait for, so they have their own queue.
#[derive(Default)]
pub(crate) struct ShardQueues {
    pub growth: ShardQueue,
    pub deletions: ShardQueue,
    /// Counts each nanosecond of cost as a byte.
    rate_limiter: RateLimiter,
    admitted_cost: Mutex<Duration>,
}

impl ShardQueues {
    /// `limit` is the cost that both queues admit per second, in seconds.
    pub fn set_cost_rate_limit(&self, limit: Option<f64>) {
        self.rate_limiter.reset_rate(limit.map(|limit| limit * 1e9));
    }

    /// The wait ends at most `MAX_PACING_DELAY` after this call.
    pub fn wait_for_rate_limit(&self, write_cost: Duration) -> impl Future<Output = ()> {
        let deadline = Instant::now() + MAX_PACING_DELAY;
        async move {
            let cost_ns = write_cost.as_nanos() as usize;
            let _ = timeout_at(deadline, self.rate_limiter.acquire_bytes(cost_ns)).await;
            *self.admitted_cost.lock() += write_cost;
        }
    }

    /// Returns the cost of the writes that have passed `wait_for_rate_limit` since the previous call.
    pub fn take_admitted_cost(&self) -> Duration {
        std::mem::take(&mut self.admitted_cost.lock())
    }

    pub fn has_queued_write(&self) -> bool {
        [&self.growth, &self.deletions]
            .iter()
            .any(|queue| queue.state.lock().queued_count > 0)
    }
}

/// Passes writes to the log of one shard in the order of their arrival, within a window that bounds
/// the cost of the unapplied ones.
pub(crate) struct ShardQueue {
    /// Held by the first write of the queue.
    head: tokio::sync::Mutex<()>,
    slot_released: Notify,
    state: Mutex<State>,
}

struct State {
    window: Duration,
    /// The shortest time from proposal to application, which a smaller window would not reduce.
    base_latency: Duration,
    /// Since when all writes have been slow at `MIN_WINDOW`, and the lowest of their latencies.
    slow_period: Option<(Instant, Duration)>,
    unapplied_cost: Duration,
    queued_count: usize,
    last_empty_time: Instant,
    last_overload_time: Option<Instant>,
    /// When writes left the queue, within the last `OBSERVATION_PERIOD`.
    dequeue_times: VecDeque<Instant>,
}

/// A write that waits in the queue.
pub(crate) struct QueueEntry<'a>(&'a ShardQueue);

/// The part of the window that a write occupies until it is applied.
pub(crate) struct WindowSlot<'a> {
    queue: &'a ShardQueue,
    cost: Duration,
    start_time: Instant,
}

impl Default for ShardQueue {
    fn default() -> Self {
        Self {
            head: Default::default(),
            slot_released: Notify::new(),
            state: Mutex::new(State {
                window: MIN_WINDOW,
                base_latency: Duration::MAX,
                slow_period: None,
                unapplied_cost: Duration::ZERO,
                queued_count: 0,
                last_empty_time: Instant::now(),
                last_overload_time: None,
                dequeue_times: VecDeque::new(),
            }),
        }
    }
}

impl ShardQueue {
    pub fn enqueue_write(&self) -> QueueEntry<'_> {
        let mut state = self.state.lock();
        if state.queued_count == 0 {
            state.last_empty_time = Instant::now();
        }
        state.queued_count += 1;
        QueueEntry(self)
    }

    pub fn has_recent_overload(&self) -> bool {
        self.state.lock().has_recent_overload()
    }

    /// Returns by how much the expected wait of the last write exceeds `TARGET_WAIT`, up to
    /// `BURST_DURATION`. Returns `None` unless the queue is overloaded.
    pub fn estimate_excess_wait(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        if state.last_empty_time.elapsed() < BURST_DURATION && !state.has_recent_overload() {
            return None;
        }
        let capacity = MIN_QUEUE_CAPACITY
            .max((state.compute_dequeue_rate() * TARGET_WAIT.as_secs_f64()) as usize);
        if state.queued_count <= capacity {
            return None;
        }
        state.last_overload_time = Some(Instant::now());
        let excess_ratio = (state.queued_count - capacity) as f64 / capacity as f64;
        Some(BURST_DURATION.min(TARGET_WAIT.mul_f64(excess_ratio)))
    }
}

impl State {
    fn has_recent_overload(&self) -> bool {
        (self.last_overload_time).is_some_and(|time| time.elapsed() <= OBSERVATION_PERIOD)
    }

    fn remove_old_dequeue_times(&mut self) {
        let times = &mut self.dequeue_times;
        times.drain(..times.partition_point(|time| time.elapsed() > OBSERVATION_PERIOD));
    }

    /// Returns writes per second.
    fn compute_dequeue_rate(&mut self) -> f64 {
        self.remove_old_dequeue_times();
        let duration = (self.dequeue_times.front()).map_or(Duration::ZERO, Instant::elapsed);
        self.dequeue_times.len() as f64 / duration.max(BURST_DURATION).as_secs_f64()
    }

    /// Two writes of any cost fit, so that one can commit while the other is applied.
    fn compute_slot_cost(&self, write_cost: Duration) -> Duration {
        write_cost.clamp(MIN_WRITE_COST, self.window / 2)
    }

    fn has_free_slot(&self, write_cost: Duration) -> bool {
        self.unapplied_cost + self.compute_slot_cost(write_cost) <= self.window
    }

    /// A standing backlog raises every recent latency, so only writes at `MIN_WINDOW` can raise the base.
    fn update_base_latency(&mut self, latency: Duration) {
        self.base_latency = self.base_latency.min(latency);
        if self.window > MIN_WINDOW || latency <= self.base_latency + TARGET_DELAY {
            return self.slow_period = None;
        }
        let (start_time, min_latency) = self.slow_period.get_or_insert((Instant::now(), latency));
        *min_latency = latency.min(*min_latency);
        if start_time.elapsed() >= BASE_LATENCY_TIMEOUT {
            self.base_latency = MAX_RAISED_BASE_LATENCY.min(*min_latency);
            self.slow_period = None;
        }
    }
}

impl<'a> QueueEntry<'a> {
    /// Waits for the earlier writes, for the window, and then for `admission`.
    pub async fn wait_for_slot<T>(
        self,
        write_cost: Duration,
        admission: impl Future<Output = T>,
    ) -> (WindowSlot<'a>, T) {
        let queue = self.0;
        let _head = queue.head.lock().await;
        while !queue.state.lock().has_free_slot(write_cost) {
            queue.slot_released.notified().await;
        }
        let output = admission.await;
        let (start_time, mut state) = (Instant::now(), queue.state.lock());
        let cost = state.compute_slot_cost(write_cost);
        state.unapplied_cost += cost;
        state.remove_old_dequeue_times();
        state.dequeue_times.push_back(start_time);
        let slot = WindowSlot {
            queue,
            cost,
            start_time,
        };
        (slot, output)
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.0.state.lock().queued_count -= 1;
    }
}

impl WindowSlot<'_> {
    /// A full window of fast writes doubles it, and one of slow writes halves it.
    pub fn complete_write(self) {
        let mut state = self.queue.state.lock();
        let latency = self.start_time.elapsed();
        state.update_base_latency(latency);
        if latency > state.base_latency + TARGET_DELAY {
            state.window = MIN_WINDOW.max(state.window.saturating_sub(self.cost / 2));
        } else if state.queued_count > 0 && 2 * state.unapplied_cost > state.window {
            state.window = MAX_WINDOW.min(state.window + self.cost);
        }
    }
}

impl Drop for WindowSlot<'_> {
    fn drop(&mut self) {
        self.queue.state.lock().unapplied_cost -= self.cost;
        self.queue.slot_released.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use liveshard_simulator::run_simulation;
    use tokio::time::sleep;

    use super::*;

    const WRITE_COST: Duration = Duration::from_millis(1);

    /// Runs 48 closed loops for `duration`, and returns the highest number of concurrent writes.
    async fn run_writers(
        queue: &ShardQueue,
        duration: Duration,
        commit_write: impl AsyncFn(),
    ) -> usize {
        let (start_time, running_count, max_count) = (Instant::now(), Cell::new(0), Cell::new(0));
        join_all((0..48).map(async |_| {
            while start_time.elapsed() < duration {
                let (slot, ()) = (queue.enqueue_write().wait_for_slot(WRITE_COST, async {})).await;
                running_count.update(|count| count + 1);
                max_count.update(|count| count.max(running_count.get()));
                commit_write().await;
                running_count.update(|count| count - 1);
                slot.complete_write();
            }
        }))
        .await;
        max_count.get()
    }

    #[test]
    fn window_recovers_from_a_lasting_rise_of_the_latency() {
        run_simulation(1, async |_| {
            let queue = ShardQueue::default();
            let run_at_latency = async |duration, latency_ms| {
                let commit_write = async || sleep(Duration::from_millis(latency_ms)).await;
                run_writers(&queue, duration, commit_write).await
            };
            run_at_latency(Duration::from_secs(1), 1).await;
            run_at_latency(Duration::from_secs(15), 220).await;
            assert_eq!(run_at_latency(Duration::from_secs(1), 220).await, 48);
        });
    }

    #[test]
    fn standing_backlog_does_not_raise_the_base_latency() {
        // The window can double once before the first slow write ends.
        for (service_ms, max_count) in [(20, 24), (300, 4)] {
            run_simulation(1, async |_| {
                let (queue, server) = (ShardQueue::default(), tokio::sync::Mutex::new(()));
                let commit_write = async || {
                    let _guard = server.lock().await;
                    sleep(Duration::from_millis(service_ms)).await
                };
                run_writers(&queue, Duration::from_secs(600), commit_write).await;
                // The minimum window holds two writes.
                let base_ms = queue.state.lock().base_latency.as_millis() as u64;
                assert!(base_ms <= 2 * service_ms, "{base_ms} ms at {service_ms} ms");
                let count = run_writers(&queue, Duration::from_secs(10), commit_write).await;
                assert!(count <= max_count, "{count} writes of {service_ms} ms");
            });
        }
    }
}
