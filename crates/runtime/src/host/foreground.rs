//! The executor of client requests and replication. See `journal/decisions/foreground-executor.md`.
//!
//! Most tasks are shorter than the wakeup of a thread, so one thread runs all that are ready. An idle
//! thread is woken only for a backlog, or by the watchdog during a long poll. The threads take turns
//! at tokio's driver, which provides the sockets and the timers.

mod run_queue;

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    os::fd::OwnedFd,
    sync::{Arc, OnceLock},
    task::{Poll, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use parking_lot::{Mutex, MutexGuard};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use self::run_queue::{PollHistory, RunQueue, TaskClass};
use super::{
    bulk_cpu::{Gate, install_gate},
    thread_pool::{ThreadPriority, spawn_thread},
};

/// While tasks are queued, the driver is polled between them at this interval.
const DRIVER_POLL_INTERVAL: Duration = Duration::from_micros(500);
/// The watchdog expires within these bounds after the latest start of a poll. Their difference is the
/// shortest interval between two system calls that postpone it.
const MIN_WATCHDOG_DELAY: Duration = Duration::from_millis(2);
const MAX_WATCHDOG_DELAY: Duration = Duration::from_millis(3);
/// An executor that becomes idle at a shorter mean interval leaves the watchdog armed, since it rarely
/// stays idle until the expiry. That saves two system calls per wakeup.
const MIN_DISARMING_INTERVAL: Duration = Duration::from_micros(500);
const IDLE_WINDOW_COUNT: u32 = 8;

static SERVER_EXECUTOR: OnceLock<&ForegroundExecutor> = OnceLock::new();

thread_local!(static IS_POLLING_TASK: Cell<bool> = const { Cell::new(false) });

type ReadyTask = (Runnable, Arc<PollHistory>);

pub struct ForegroundExecutor {
    /// Runs only the tasks that libraries spawn on it.
    driver: tokio::runtime::Runtime,
    gate: &'static Gate,
    thread_count: u32,
    watchdog_timer: OwnedFd,
    state: Mutex<State>,
}

/// A thread sleeps only while another one has the driver, so some thread will visit `ready_tasks`.
struct State {
    ready_tasks: RunQueue<ReadyTask>,
    /// They become ready after the next poll of the driver, behind the tasks that it wakes.
    yielded_tasks: Vec<ReadyTask>,
    is_driver_taken: bool,
    /// Set while the driver's thread waits for events.
    driver_waker: Option<Waker>,
    driver_poll_time: Instant,
    /// A stack, because the last thread has the warmest caches.
    sleeping_threads: Vec<Thread>,
    running_task_count: usize,
    /// The sum of the durations of all finished polls.
    busy_time: Duration,
    /// Set whenever a task runs.
    watchdog_deadline: Option<Instant>,
    idle_history: IdleHistory,
}

/// When the executor has last become idle, and the mean interval at which it does.
struct IdleHistory {
    last_time: Instant,
    mean_interval: Duration,
}

impl IdleHistory {
    fn new(now: Instant) -> Self {
        Self {
            last_time: now,
            mean_interval: MAX_WATCHDOG_DELAY,
        }
    }

    /// Returns whether to disarm the watchdog.
    fn record_idle_start(&mut self, now: Instant) -> bool {
        let interval = now - std::mem::replace(&mut self.last_time, now);
        self.mean_interval =
            (self.mean_interval * (IDLE_WINDOW_COUNT - 1) + interval) / IDLE_WINDOW_COUNT;
        self.mean_interval >= MIN_DISARMING_INTERVAL
    }
}

impl State {
    /// The result must be called without the lock.
    fn take_idle_thread(&mut self) -> impl FnOnce() + use<> {
        let waker = self.driver_waker.take();
        let thread = self.sleeping_threads.pop_if(|_| waker.is_none());
        move || {
            waker.into_iter().for_each(Waker::wake);
            thread.iter().for_each(Thread::unpark);
        }
    }
}

impl ForegroundExecutor {
    /// Starts the executor of a server, which runs until the process exits. It becomes
    /// [`crate::Executor::Foreground`] of each later [`crate::Runtime`].
    pub fn start() -> io::Result<&'static Self> {
        let core_count = thread::available_parallelism()?.get();
        let executor = Self::start_threads(core_count, install_gate()?)?;
        Ok(SERVER_EXECUTOR.get_or_init(|| executor))
    }

    pub(super) fn find_started() -> Option<&'static Self> {
        SERVER_EXECUTOR.get().copied()
    }

    pub(super) fn start_threads(
        thread_count: usize,
        gate: &'static Gate,
    ) -> io::Result<&'static Self> {
        let executor: &Self = Box::leak(Box::new(Self {
            driver: (tokio::runtime::Builder::new_current_thread().enable_all()).build()?,
            gate,
            thread_count: thread_count as u32,
            watchdog_timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            state: Mutex::new(State {
                ready_tasks: RunQueue::new(),
                yielded_tasks: Vec::new(),
                is_driver_taken: false,
                driver_waker: None,
                driver_poll_time: Instant::now(),
                sleeping_threads: Vec::new(),
                running_task_count: 0,
                busy_time: Duration::ZERO,
                watchdog_deadline: None,
                idle_history: IdleHistory::new(Instant::now()),
            }),
        }));
        for _ in 0..thread_count {
            spawn_thread("foreground", || executor.run_worker())?;
        }
        spawn_thread("watchdog", || executor.run_watchdog())?;
        Ok(executor)
    }

    /// Polls `future` on the calling thread, which may then use sockets and timers.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.driver.handle().block_on(future)
    }

    /// Returns for how long the average thread has polled tasks.
    pub(super) fn get_busy_time(&self) -> Duration {
        self.state.lock().busy_time / self.thread_count
    }

    pub(super) fn spawn_future(
        &'static self,
        future: impl Future<Output = ()> + Send + 'static,
    ) -> async_task::Task<()> {
        self.spawn_with_history(future, PollHistory::new())
    }

    /// The task runs ahead of the long ones, whatever its polls take.
    pub(super) fn spawn_short_future(
        &'static self,
        future: impl Future<Output = ()> + Send + 'static,
    ) -> async_task::Task<()> {
        self.spawn_with_history(future, PollHistory::AlwaysShort)
    }

    fn spawn_with_history(
        &'static self,
        future: impl Future<Output = ()> + Send + 'static,
        history: PollHistory,
    ) -> async_task::Task<()> {
        let future = async move {
            // A detached task without any waker would be dropped, with the resources that it holds.
            let _waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
            future.await
        };
        let history = Arc::new(history);
        let schedule =
            WithInfo(move |task, info| self.schedule_task((task, history.clone()), info));
        let (task, handle) = async_task::spawn(future, schedule);
        task.schedule();
        handle
    }

    fn schedule_task(&self, task: ReadyTask, info: ScheduleInfo) {
        let mut state = self.state.lock();
        if info.woken_while_running {
            return state.yielded_tasks.push(task);
        }
        let class = task.1.get_class();
        state.ready_tasks.push_task(task, class);
        // A thread that polls a task visits the queue next.
        let waker = state.driver_waker.take_if(|_| !IS_POLLING_TASK.get());
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    fn run_worker(&self) {
        let (mut state, mut now) = (self.state.lock(), Instant::now());
        loop {
            let is_driver_due = !state.yielded_tasks.is_empty()
                || !state.ready_tasks.is_empty()
                    && now >= state.driver_poll_time + DRIVER_POLL_INTERVAL;
            if is_driver_due && !state.is_driver_taken {
                now = self.run_driver(&mut state, tokio::task::yield_now());
            }
            let tasks = &mut *state;
            for task in tasks.yielded_tasks.drain(..) {
                let class = task.1.get_class();
                tasks.ready_tasks.push_task(task, class);
            }
            now = match state.ready_tasks.pop_task() {
                Some((task, class)) => self.run_task(&mut state, task, class, now),
                None => self.wait_for_tasks(&mut state, now),
            };
        }
    }

    /// Returns the current time, like `wait_for_tasks` and `run_driver`.
    fn run_task(
        &self,
        state: &mut MutexGuard<State>,
        (task, history): ReadyTask,
        class: TaskClass,
        now: Instant,
    ) -> Instant {
        state.running_task_count += 1;
        if state.watchdog_deadline < Some(now + MIN_WATCHDOG_DELAY) {
            self.set_watchdog(state, Some(now));
        }
        let wake_thread = state
            .ready_tasks
            .has_backlog(class)
            .then(|| state.take_idle_thread());
        let end_time = MutexGuard::unlocked(state, || {
            wake_thread.into_iter().for_each(|wake| wake());
            IS_POLLING_TASK.set(true);
            // This gives the poll tokio's context and its budget of operations.
            self.block_on(async { task.run() });
            IS_POLLING_TASK.set(false);
            Instant::now()
        });
        state.running_task_count -= 1;
        state.busy_time += end_time - now;
        history.record_poll(end_time - now);
        state.ready_tasks.record_poll(class, end_time - now);
        end_time
    }

    fn wait_for_tasks(&self, state: &mut MutexGuard<State>, now: Instant) -> Instant {
        if state.running_task_count == 0
            && state.watchdog_deadline.is_some()
            && state.idle_history.record_idle_start(now)
        {
            self.set_watchdog(state, None);
        }
        if !state.is_driver_taken {
            let wait_for_task = poll_fn(|context| {
                let mut state = self.state.lock();
                let is_ready = !state.ready_tasks.is_empty();
                state.driver_waker = (!is_ready).then(|| context.waker().clone());
                if is_ready {
                    Poll::Ready(())
                } else {
                    Poll::Pending
                }
            });
            return self.run_driver(state, async {
                let _idle_thread = self.gate.count_idle_thread();
                wait_for_task.await
            });
        }
        let thread_id = thread::current().id();
        state.sleeping_threads.push(thread::current());
        MutexGuard::unlocked(state, || {
            let _idle_thread = self.gate.count_idle_thread();
            thread::park();
        });
        // `park` may return without an `unpark`.
        (state.sleeping_threads).retain(|thread| thread.id() != thread_id);
        Instant::now()
    }

    /// Delivers the events of sockets and timers until `future` is ready.
    fn run_driver(&self, state: &mut MutexGuard<State>, future: impl Future) -> Instant {
        state.is_driver_taken = true;
        MutexGuard::unlocked(state, || self.driver.block_on(future));
        state.is_driver_taken = false;
        state.driver_poll_time = Instant::now();
        state.driver_poll_time
    }

    /// Arms the watchdog at `start_time`, or disarms it. The lock orders the system calls.
    fn set_watchdog(&self, state: &mut State, start_time: Option<Instant>) {
        state.watchdog_deadline = start_time.map(|time| time + MAX_WATCHDOG_DELAY);
        let delay = start_time.map_or(Duration::ZERO, |_| MAX_WATCHDOG_DELAY);
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: delay.try_into().expect("the delay is short"),
        };
        timerfd_settime(&self.watchdog_timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
    }

    /// Bounds the time for which a long poll delays the other tasks, the sockets and the timers.
    fn run_watchdog(&self) {
        ThreadPriority::Responsive.apply_to_current_thread();
        loop {
            let read_timer = || rustix::io::read(&self.watchdog_timer, &mut [0; 8]);
            rustix::io::retry_on_intr(read_timer).expect("the timer is readable");
            let mut state = self.state.lock();
            let start_time = (state.running_task_count > 0).then(Instant::now);
            self.set_watchdog(&mut state, start_time);
            if !state.ready_tasks.is_empty() || !state.is_driver_taken {
                let wake_thread = state.take_idle_thread();
                drop(state);
                wake_thread();
            }
        }
    }
}

#[cfg(test)]
mod tests;
