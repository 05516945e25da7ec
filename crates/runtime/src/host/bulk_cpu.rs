//! The class of bulk CPU work: short steps that start only while a foreground thread is idle.
//!
//! It uses no measurement of latency or of other processes, and shares no lock with the foreground
//! executor. See `journal/decisions/bulk-cpu-class.md`.

use std::{
    cell::RefCell,
    io, mem,
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    thread::{futex, sched_getaffinity},
    time::{ClockId, clock_gettime},
};

use super::cgroups::read_cpu_quota;

/// A thread yields after this much CPU time. The kernel would end its time slice only at the next
/// tick, and a foreground thread that has woken up would wait for up to 4 ms.
const SLICE: Duration = Duration::from_micros(300);

/// A thread that has waited for this multiple of its previous slice is granted another one, so it
/// keeps 3% of a CPU on a saturated node.
const MAX_WAIT_FACTOR: u32 = 32;
/// Short enough for the timeout of a handshake on a waiting executor.
const MAX_WAIT: Duration = Duration::from_millis(50);

/// The kernel stops all threads of a process that exhausts its CPU quota.
const MAX_QUOTA_SHARE: f64 = 0.85;
/// The capacity of the quota's token bucket, and the most that it can be overdrawn by.
const QUOTA_BURST: Duration = Duration::from_millis(10);

/// A process without it, such as a test, never counts as busy.
static GATE: OnceLock<Gate> = OnceLock::new();

/// Returns the gate by which the busy threads of the foreground executor suspend bulk work.
pub(super) fn install_gate() -> io::Result<&'static Gate> {
    let cpu_count = f64::from(sched_getaffinity(None)?.count());
    let quota_cpus = read_cpu_quota().filter(|&cpus| cpus < cpu_count);
    Ok(GATE.get_or_init(|| Gate::new(quota_cpus)))
}

/// Blocks until the calling thread may start a step of bulk work, and returns whether it waited.
pub(super) fn wait_for_idle_cpu() -> bool {
    let mut has_waited = false;
    while let Some((gate, deadline)) = find_closed_gate() {
        gate.wait_until_open(deadline);
        has_waited = true;
    }
    has_waited
}

/// Whether [`wait_for_idle_cpu`] would return at once.
pub(super) fn can_start_step() -> bool {
    find_closed_gate().is_none()
}

/// Returns the gate that the calling thread must wait for, and the deadline of that wait.
fn find_closed_gate() -> Option<(&'static Gate, Instant)> {
    let (gate, now) = (GATE.get()?, Instant::now());
    let deadline =
        THREAD_STATE.with_borrow_mut(|state| state.find_deadline(gate.is_open(), now))?;
    Some((gate, deadline))
}

/// Runs `step`, and returns its output and whether the thread is due to yield.
pub(super) fn account_step<T>(step: impl FnOnce() -> T) -> (T, bool) {
    let start_cpu_time = read_cpu_time(ClockId::ThreadCPUTime);
    let output = step();
    let cpu_time = read_cpu_time(ClockId::ThreadCPUTime) - start_cpu_time;
    let is_yield_due = THREAD_STATE.with_borrow_mut(|state| state.record_step(cpu_time));
    (output, is_yield_due)
}

/// Runs `step` as bulk work. It should take about [`SLICE`] or less.
pub(super) fn run_bulk_step<T>(step: impl FnOnce() -> T) -> T {
    wait_for_idle_cpu();
    let (output, is_yield_due) = account_step(step);
    if is_yield_due {
        std::thread::yield_now();
    }
    output
}

fn read_cpu_time(clock_id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock_id)).expect("CPU time is not negative")
}

thread_local!(static THREAD_STATE: RefCell<ThreadState> = RefCell::default());

#[derive(Default)]
struct ThreadState {
    /// Set while the thread waits.
    wait_deadline: Option<Instant>,
    /// The current slice may end although the gate is closed.
    is_slice_granted: bool,
    slice_cpu_time: Duration,
    previous_slice_cpu_time: Duration,
}

impl ThreadState {
    /// Returns `None` if a step may start.
    fn find_deadline(&mut self, is_gate_open: bool, now: Instant) -> Option<Instant> {
        let max_wait = MAX_WAIT.min(MAX_WAIT_FACTOR * self.previous_slice_cpu_time.max(SLICE));
        let deadline = self.wait_deadline.take().unwrap_or(now + max_wait);
        if !is_gate_open && !self.is_slice_granted {
            self.is_slice_granted = now >= deadline;
            self.wait_deadline = (now < deadline).then_some(deadline);
        }
        self.wait_deadline
    }

    /// Returns whether the step has ended a slice.
    fn record_step(&mut self, cpu_time: Duration) -> bool {
        self.slice_cpu_time += cpu_time;
        let has_ended = self.slice_cpu_time >= SLICE;
        if has_ended {
            self.previous_slice_cpu_time = mem::take(&mut self.slice_cpu_time);
            self.is_slice_granted = false;
        }
        has_ended
    }
}

pub(super) struct Gate {
    /// The parked foreground threads. It is a futex word.
    idle_thread_count: AtomicU32,
    waiter_count: AtomicU32,
    /// Only bulk threads lock it.
    quota: Option<Mutex<QuotaBucket>>,
}

impl Gate {
    pub fn new(quota_cpus: Option<f64>) -> Self {
        let create_bucket = |cpus: f64| QuotaBucket {
            cpus: MAX_QUOTA_SHARE * cpus,
            charged_cpu_time: read_cpu_time(ClockId::ProcessCPUTime),
            resume_time: Instant::now(),
        };
        Self {
            idle_thread_count: AtomicU32::new(0),
            waiter_count: AtomicU32::new(0),
            quota: quota_cpus.map(create_bucket).map(Mutex::new),
        }
    }

    /// Counts a foreground thread as idle until the result is dropped.
    pub fn count_idle_thread(&self) -> impl Sized {
        if self.idle_thread_count.fetch_add(1, SeqCst) == 0 && self.waiter_count.load(SeqCst) > 0 {
            // A waiter that misses the wakeup continues at its deadline.
            let _ = futex::wake(
                &self.idle_thread_count,
                futex::Flags::PRIVATE,
                i32::MAX as u32,
            );
        }
        scopeguard::guard((), |()| {
            self.idle_thread_count.fetch_sub(1, SeqCst);
        })
    }

    fn is_open(&self) -> bool {
        self.idle_thread_count.load(SeqCst) > 0 && self.get_quota_delay().is_zero()
    }

    fn get_quota_delay(&self) -> Duration {
        self.quota.as_ref().map_or(Duration::ZERO, |quota| {
            let mut bucket = quota.lock();
            bucket.charge_cpu_time(read_cpu_time(ClockId::ProcessCPUTime), Instant::now())
        })
    }

    fn wait_until_open(&self, deadline: Instant) {
        while !self.is_open()
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            let quota_delay = self.get_quota_delay();
            if !quota_delay.is_zero() {
                std::thread::sleep(quota_delay.min(timeout));
                continue;
            }
            let timeout = timeout.try_into().expect("the timeout is short");
            self.waiter_count.fetch_add(1, SeqCst);
            // Each error means that the condition must be checked again.
            let _ = futex::wait(
                &self.idle_thread_count,
                futex::Flags::PRIVATE,
                0,
                Some(&timeout),
            );
            self.waiter_count.fetch_sub(1, SeqCst);
        }
    }
}

/// A token bucket that is charged all CPU time of the process. Only bulk work waits for it.
struct QuotaBucket {
    cpus: f64,
    charged_cpu_time: Duration,
    resume_time: Instant,
}

impl QuotaBucket {
    /// Takes the total CPU time of the process, and returns the time until the bucket has tokens.
    fn charge_cpu_time(&mut self, total_cpu_time: Duration, now: Instant) -> Duration {
        let cpu_time = total_cpu_time.saturating_sub(self.charged_cpu_time);
        self.charged_cpu_time = total_cpu_time;
        self.resume_time = (self.resume_time + cpu_time.div_f64(self.cpus))
            .clamp(now - QUOTA_BURST, now + QUOTA_BURST);
        self.resume_time.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::ForegroundExecutor;

    #[test]
    fn bulk_work_waits_while_all_foreground_threads_are_busy_until_its_deadline() {
        let gate: &Gate = Box::leak(Box::new(Gate::new(None)));
        let executor = ForegroundExecutor::start_threads(2, gate).unwrap();
        let occupy_thread = || {
            let ((start_sender, start), (end_sender, end)) = (mpsc::channel(), mpsc::channel());
            let task = executor.spawn_future(async move {
                start_sender.send(()).unwrap();
                let _: Result<(), _> = end.recv();
            });
            task.detach();
            start.recv().unwrap();
            end_sender
        };
        let distant_deadline = Instant::now() + Duration::from_secs(600);
        let _first_task = occupy_thread();
        gate.wait_until_open(distant_deadline);

        let second_task = occupy_thread();
        let deadline = Instant::now() + Duration::from_millis(5);
        gate.wait_until_open(deadline);
        assert!(!gate.is_open() && Instant::now() >= deadline);

        std::thread::scope(|scope| {
            scope.spawn(|| gate.wait_until_open(distant_deadline));
            while gate.waiter_count.load(SeqCst) == 0 {
                std::thread::yield_now();
            }
            drop(second_task);
        });
        assert!(Instant::now() < distant_deadline);
    }

    #[test]
    fn thread_keeps_a_share_of_a_saturated_node_whatever_its_step_size() {
        for step in [5, 300, 1_000].map(Duration::from_micros) {
            let (mut state, start_time) = (ThreadState::default(), Instant::now());
            let mut now = start_time;
            for _ in 0..6_000 {
                while let Some(deadline) = state.find_deadline(false, now) {
                    now = deadline;
                }
                state.record_step(step);
                now += step;
            }
            let share = (6_000 * step).div_duration_f64(now - start_time);
            assert!((0.029..0.032).contains(&share), "{step:?}: {share}");
            assert_eq!(state.find_deadline(true, now), None);
        }
    }

    #[test]
    fn bulk_work_fills_only_the_rest_of_the_quota_share() {
        for foreground_cpus in [0.0, 0.6, 1.2] {
            let (start_time, step) = (Instant::now(), Duration::from_micros(100));
            let mut bucket = QuotaBucket {
                cpus: 1.7,
                charged_cpu_time: Duration::ZERO,
                resume_time: start_time,
            };
            let mut total_cpu_time = Duration::ZERO;
            for index in 0..10_000 {
                let delay = bucket.charge_cpu_time(total_cpu_time, start_time + index * step);
                let bulk_cpus = if delay.is_zero() { 2.0 } else { 0.0 };
                total_cpu_time += step.mul_f64(foreground_cpus + bulk_cpus);
            }
            let total_cpus = total_cpu_time.as_secs_f64();
            assert!((1.68..1.72).contains(&total_cpus), "{total_cpus}");
        }
    }
}
