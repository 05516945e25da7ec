//! The order in which ready tasks run, and the decision to wake another thread for them.
//!
//! The tasks of connections and logs take microseconds, and requests on other nodes wait for them.
//! They run ahead of the requests of this node, whose polls may each scan an index.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::Duration,
};

/// Another thread is woken if the last queued task is expected to wait longer.
const MAX_EXPECTED_WAIT: Duration = Duration::from_micros(250);
const MAX_SHORT_POLL_DURATION: Duration = Duration::from_micros(150);
/// A task is long if more of its last eight polls were long. Fewer can be preemptions. A new task is
/// thus long until five polls have been short, since a request scans only after its barrier.
const MAX_LONG_POLL_COUNT: u32 = 3;
/// The number of polls over which the duration of a class is averaged.
const CLASS_WINDOW_POLL_COUNT: u32 = 16;
/// Bounds the effect of one preemption on a mean.
const MAX_POLL_DURATION: Duration = Duration::from_millis(2);
/// While both classes have queued tasks, the short ones get up to this multiple of the time of the long
/// ones, and `SHORT_TIME_SLICE` in advance. Those of a saturated node need up to half of its time.
const SHORT_TIME_FACTOR: u32 = 2;
const SHORT_TIME_SLICE: Duration = Duration::from_millis(4);

pub(super) enum PollHistory {
    /// One bit for each of the task's last polls, which is set if that poll was long.
    Measured(AtomicU8),
    AlwaysShort,
}

impl PollHistory {
    pub fn new() -> Self {
        Self::Measured(u8::MAX.into())
    }

    pub fn record_poll(&self, duration: Duration) {
        if let Self::Measured(bits) = self {
            let is_long = duration > MAX_SHORT_POLL_DURATION;
            bits.store(bits.load(Relaxed) << 1 | u8::from(is_long), Relaxed);
        }
    }

    pub fn get_class(&self) -> TaskClass {
        match self {
            Self::Measured(bits) if bits.load(Relaxed).count_ones() > MAX_LONG_POLL_COUNT => {
                TaskClass::Long
            }
            _ => TaskClass::Short,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum TaskClass {
    Short,
    Long,
}

/// The arrays are indexed by [`TaskClass`].
pub(super) struct RunQueue<T> {
    tasks: [VecDeque<T>; 2],
    mean_poll_durations: [Duration; 2],
    /// For how long short tasks have delayed long ones, less the time that long polls have earned them.
    short_run_time: Duration,
}

impl<T> RunQueue<T> {
    pub fn new() -> Self {
        Self {
            tasks: Default::default(),
            mean_poll_durations: Default::default(),
            short_run_time: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.iter().all(VecDeque::is_empty)
    }

    pub fn push_task(&mut self, task: T, class: TaskClass) {
        self.tasks[class as usize].push_back(task);
    }

    pub fn pop_task(&mut self) -> Option<(T, TaskClass)> {
        let [short_tasks, long_tasks] = &mut self.tasks;
        if (self.short_run_time < SHORT_TIME_SLICE || long_tasks.is_empty())
            && let Some(task) = short_tasks.pop_front()
        {
            return Some((task, TaskClass::Short));
        }
        Some((long_tasks.pop_front()?, TaskClass::Long))
    }

    pub fn record_poll(&mut self, class: TaskClass, duration: Duration) {
        let mean = &mut self.mean_poll_durations[class as usize];
        *mean = (*mean * (CLASS_WINDOW_POLL_COUNT - 1) + duration.min(MAX_POLL_DURATION))
            / CLASS_WINDOW_POLL_COUNT;
        self.short_run_time = match class {
            _ if self.tasks[TaskClass::Long as usize].is_empty() => Duration::ZERO,
            TaskClass::Short => self.short_run_time + duration.min(SHORT_TIME_SLICE),
            TaskClass::Long => (self.short_run_time).saturating_sub(duration * SHORT_TIME_FACTOR),
        };
    }

    /// Whether the queued tasks need another thread, while this one runs a task of `running_class`.
    pub fn has_backlog(&self, running_class: TaskClass) -> bool {
        let [short_count, long_count] = self.tasks.each_ref().map(|tasks| tasks.len() as u32);
        let [short_duration, long_duration] = self.mean_poll_durations;
        let queued_duration = match long_count.checked_sub(1) {
            Some(long_count) => short_duration * short_count + long_duration * long_count,
            None if short_count > 0 => short_duration * (short_count - 1),
            None => return false,
        };
        self.mean_poll_durations[running_class as usize] + queued_duration > MAX_EXPECTED_WAIT
    }
}

#[cfg(test)]
mod tests {
    use super::{TaskClass::*, *};

    #[test]
    fn task_is_short_after_five_short_polls_and_until_four_long_ones() {
        let history = PollHistory::new();
        let record_poll = |duration_us| {
            history.record_poll(Duration::from_micros(duration_us));
            history.get_class()
        };
        assert_eq!([1; 5].map(record_poll), [Long, Long, Long, Long, Short]);
        assert_eq!([600; 4].map(record_poll), [Short, Short, Short, Long]);
    }

    #[test]
    fn short_tasks_run_first_but_only_for_a_time_slice() {
        let mut queue = RunQueue::new();
        for (index, class) in [Long, Long, Short, Short, Short].into_iter().enumerate() {
            queue.push_task(index, class);
        }
        let indexes = std::iter::from_fn(|| {
            let (index, class) = queue.pop_task()?;
            queue.record_poll(class, SHORT_TIME_SLICE / 2);
            Some(index)
        });
        assert_eq!(Vec::from_iter(indexes), [2, 3, 0, 4, 1]);
    }

    #[test]
    fn backlogs_of_both_classes_share_the_time_whatever_their_polls_take() {
        for durations_us in [[100, 20], [100, 1500], [1000, 20]] {
            let (mut queue, mut run_times) = (RunQueue::new(), [Duration::ZERO; 2]);
            for class in [Short, Short, Long, Long] {
                queue.push_task((), class);
            }
            for _ in 0..100_000 {
                let ((), class) = queue.pop_task().unwrap();
                let duration = Duration::from_micros(durations_us[class as usize]);
                queue.record_poll(class, duration);
                queue.push_task((), class);
                run_times[class as usize] += duration;
            }
            let ratio = run_times[0].div_duration_f64(run_times[1]);
            assert!((1.9..2.1).contains(&ratio), "{durations_us:?}: {ratio}");
        }
    }

    #[test]
    fn only_a_second_long_task_or_many_short_ones_are_a_backlog() {
        for (short_count, long_count, expected) in [
            (0, 1, false),
            (5, 1, false),
            (0, 2, true),
            (1, 2, true),
            (50, 0, true),
        ] {
            let mut queue = RunQueue::new();
            for _ in 0..100 {
                queue.record_poll(Short, Duration::from_micros(20));
                queue.record_poll(Long, Duration::from_micros(500));
            }
            (0..short_count).for_each(|_| queue.push_task((), Short));
            (0..long_count).for_each(|_| queue.push_task((), Long));
            let ((), class) = queue.pop_task().unwrap();
            assert_eq!(
                queue.has_backlog(class),
                expected,
                "{short_count} {long_count}"
            );
        }
    }
}
