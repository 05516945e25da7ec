//! Counts the foreground requests of a disk, so that bulk requests can wait for them.

use std::{mem, time::Duration};

use parking_lot::{Condvar, Mutex};

pub(super) struct ForegroundRequests {
    counts: Mutex<Counts>,
    counts_changed: Condvar,
}

/// The number of bulk requests that had ended when a foreground request started.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Generation(u64);

#[derive(Default)]
struct Counts {
    generation: Generation,
    /// The requests in flight that overlapped a bulk request, and so may have queued behind it.
    delayed_count: usize,
    /// The other requests in flight.
    newer_count: usize,
    saturation_count: usize,
}

impl Counts {
    /// Newer requests count only at saturation, because a parallel device always has some.
    fn has_precedence(&self) -> bool {
        self.delayed_count > 0 || self.newer_count >= self.saturation_count
    }
}

impl ForegroundRequests {
    /// With `saturation_count` requests in flight, the disk is considered to have no spare time.
    pub fn new(saturation_count: usize) -> Self {
        Self {
            counts: Mutex::new(Counts {
                saturation_count,
                ..Counts::default()
            }),
            counts_changed: Condvar::new(),
        }
    }

    pub fn record_start(&self) -> Generation {
        let mut counts = self.counts.lock();
        counts.newer_count += 1;
        counts.generation
    }

    pub fn record_end(&self, generation: Generation) {
        let mut counts = self.counts.lock();
        if generation == counts.generation {
            counts.newer_count -= 1;
        } else {
            counts.delayed_count -= 1;
        }
        if !counts.has_precedence() {
            self.counts_changed.notify_one();
        }
    }

    /// Call this after each bulk request, so that a commit's write and flush together wait for only
    /// one. Returns false if `timeout` expired first.
    pub fn wait_for_delayed_requests(&self, timeout: Duration) -> bool {
        let mut counts = self.counts.lock();
        counts.generation.0 += 1;
        counts.delayed_count += mem::take(&mut counts.newer_count);
        !(self.counts_changed)
            .wait_while_for(&mut counts, |counts| counts.has_precedence(), timeout)
            .timed_out()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_requests_wait_for_delayed_requests_and_at_saturation() {
        let requests = ForegroundRequests::new(2);
        let has_precedence = || requests.counts.lock().has_precedence();
        let delayed = requests.record_start();
        assert!(!requests.wait_for_delayed_requests(Duration::ZERO));
        let first_newer = requests.record_start();
        requests.record_end(delayed);
        assert!(!has_precedence());
        let second_newer = requests.record_start();
        assert!(has_precedence());
        requests.record_end(first_newer);
        std::thread::scope(|scope| {
            scope.spawn(|| requests.record_end(second_newer));
            assert!(requests.wait_for_delayed_requests(Duration::from_secs(600)));
        });
    }
}
