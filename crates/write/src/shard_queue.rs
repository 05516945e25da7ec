//! Keeps the backlog of a shard's writes out of its log, where it would delay reads and could not
//! be refused. See `journal/decisions/write-queue.md`.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// The window stops growing once writes take this much longer than `State::min_latency`.
const TARGET_DELAY: Duration = Duration::from_millis(200);
const MIN_WINDOW_BYTES: usize = 256 << 10;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// A smaller write counts as this size.
const MIN_WRITE_BYTES: usize = 8 << 10;
/// A queue that empties within this time holds a burst, such as the retries after a failover.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Beyond a burst, the queue holds the writes that it passes in this time.
const TARGET_WAIT: Duration = Duration::from_secs(1);
/// Flushes free memory in steps, so a shorter period shows neither the rate of a queue nor the end
/// of its overload.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(10);
/// So few writes are never an overload, so the workers of a bulk load only slow down.
const MIN_QUEUE_CAPACITY: usize = 16;

/// Passes writes to the log of one shard in the order of their arrival, within a window of
/// unapplied bytes.
pub(crate) struct ShardQueue {
    /// Held by the first write of the queue.
    head: tokio::sync::Mutex<()>,
    slot_released: Notify,
    state: Mutex<State>,
}

struct State {
    window_bytes: usize,
    /// The shortest time from proposal to application, which a smaller window would not reduce.
    min_latency: Duration,
    unapplied_bytes: usize,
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
    byte_count: usize,
    start_time: Instant,
}

impl Default for ShardQueue {
    fn default() -> Self {
        Self {
            head: Default::default(),
            slot_released: Notify::new(),
            state: Mutex::new(State {
                window_bytes: MIN_WINDOW_BYTES,
                min_latency: Duration::MAX,
                unapplied_bytes: 0,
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

    /// Returns by how much the expected wait of the last write exceeds `TARGET_WAIT`, up to
    /// `BURST_DURATION`. Returns `None` unless the queue is overloaded.
    pub fn estimate_excess_wait(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        if state.last_empty_time.elapsed() < BURST_DURATION
            && (state.last_overload_time).is_none_or(|time| time.elapsed() > OBSERVATION_PERIOD)
        {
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

    /// Two writes of any size fit, so that one can commit while the other is applied.
    fn compute_slot_bytes(&self, command_bytes: usize) -> usize {
        command_bytes.clamp(MIN_WRITE_BYTES, self.window_bytes / 2)
    }

    fn has_free_slot(&self, command_bytes: usize) -> bool {
        self.unapplied_bytes + self.compute_slot_bytes(command_bytes) <= self.window_bytes
    }
}

impl<'a> QueueEntry<'a> {
    /// Waits for the earlier writes, for the window, and then for `admission`.
    pub async fn wait_for_slot<T>(
        self,
        command_bytes: usize,
        admission: impl Future<Output = T>,
    ) -> (WindowSlot<'a>, T) {
        let queue = self.0;
        let _head = queue.head.lock().await;
        while !queue.state.lock().has_free_slot(command_bytes) {
            queue.slot_released.notified().await;
        }
        let output = admission.await;
        let (start_time, mut state) = (Instant::now(), queue.state.lock());
        let byte_count = state.compute_slot_bytes(command_bytes);
        state.unapplied_bytes += byte_count;
        state.remove_old_dequeue_times();
        state.dequeue_times.push_back(start_time);
        let slot = WindowSlot {
            queue,
            byte_count,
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
        state.min_latency = state.min_latency.min(latency);
        if latency - state.min_latency > TARGET_DELAY {
            let window_bytes = state.window_bytes.saturating_sub(self.byte_count / 2);
            state.window_bytes = MIN_WINDOW_BYTES.max(window_bytes);
        } else if state.queued_count > 0 && 2 * state.unapplied_bytes > state.window_bytes {
            state.window_bytes = MAX_WINDOW_BYTES.min(state.window_bytes + self.byte_count);
        }
    }
}

impl Drop for WindowSlot<'_> {
    fn drop(&mut self) {
        self.queue.state.lock().unapplied_bytes -= self.byte_count;
        self.queue.slot_released.notify_one();
    }
}
