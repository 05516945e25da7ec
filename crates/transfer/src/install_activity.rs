//! Whether the install of one replica advances, and whether it converges.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;

use crate::write_limits::WriteLimit;

/// Bounds `WriteLimit::max_delay` at about 9 hours.
const MAX_HALVING_COUNT: u32 = 8;
/// A shard is not at risk during a move, so a move that needs more than these limits is aborted.
const MAX_MOVE_HALVING_COUNT: u32 = 4;
const MAX_MOVE_DELAY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct InstallActivity {
    event_count: AtomicU64,
    received_byte_count: AtomicU64,
    convergence: Mutex<Convergence>,
    is_prepared: AtomicBool,
}

#[derive(Default)]
struct Convergence {
    /// The bytes that the previous checkpoint required from other nodes. `None` after a halving, whose
    /// effect only the second checkpoint after it can show.
    previous_missing_bytes: Option<u64>,
    halving_count: u32,
    bytes_per_second: f64,
}

impl InstallActivity {
    /// Records that a chunk was verified, or that a read still waits for its source's rate limit.
    pub fn record_event(&self) {
        self.event_count.fetch_add(1, Relaxed);
    }

    pub fn record_chunk(&self, byte_count: usize) {
        self.received_byte_count
            .fetch_add(byte_count as u64, Relaxed);
        self.record_event();
    }

    /// Records that the replica is open, and ready to start as a learner.
    pub fn record_preparation(&self) {
        self.is_prepared.store(true, Relaxed);
    }

    pub fn is_prepared(&self) -> bool {
        self.is_prepared.load(Relaxed)
    }

    pub fn get_event_count(&self) -> u64 {
        self.event_count.load(Relaxed)
    }

    pub fn get_received_byte_count(&self) -> u64 {
        self.received_byte_count.load(Relaxed)
    }

    /// Records that the copy of one checkpoint has ended, with `remaining_bytes` of it unstaged.
    /// Halves the write limit unless that checkpoint required fewer bytes than the previous one.
    pub fn record_round(&self, received_bytes: u64, remaining_bytes: u64, duration: Duration) {
        if received_bytes == 0 || duration.is_zero() {
            return;
        }
        let (mut state, missing_bytes) =
            (self.convergence.lock(), received_bytes + remaining_bytes);
        state.bytes_per_second = received_bytes as f64 / duration.as_secs_f64();
        let previous_bytes = state.previous_missing_bytes.replace(missing_bytes);
        if previous_bytes.is_some_and(|previous_bytes| missing_bytes >= previous_bytes) {
            state.previous_missing_bytes = None;
            state.halving_count = MAX_HALVING_COUNT.min(state.halving_count + 1);
        }
    }

    /// Returns `None` while the copy converges without a limit. The delay grows faster than the rate
    /// falls, because it alone limits the rate of many concurrent writers.
    pub fn compute_write_limit(&self, is_move: bool) -> Option<WriteLimit> {
        let state = self.convergence.lock();
        let factor = 1 << state.halving_count;
        let max_delay = Duration::from_secs(factor * factor / 2);
        (factor > 1).then(|| WriteLimit {
            bytes_per_second: state.bytes_per_second as u64 / factor,
            max_delay: if is_move {
                MAX_MOVE_DELAY.min(max_delay)
            } else {
                max_delay
            },
        })
    }

    pub fn exceeds_move_limit(&self) -> bool {
        self.convergence.lock().halving_count > MAX_MOVE_HALVING_COUNT
    }

    pub fn reset_convergence(&self) {
        *self.convergence.lock() = Convergence::default();
    }
}
