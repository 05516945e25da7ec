//! Keeps the terms of payload and sparse indexes from exhausting a node's memory. A row whose terms do not fit
//! is stored without them, and readers use its record. See `journal/bugs/memory/index-terms-exhausted-memory.md`.

use std::{sync::Arc, time::Duration};

use liveshard_runtime::Runtime;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// The peak memory of a term that no other row has, while it is encoded, inserted or saved.
const TERM_BYTES: u64 = 96;
/// So few terms take about as much memory as the rest of their point.
const MAX_UNRESERVED_TERM_COUNT: usize = 32;
/// New terms leave 3/8 of the memory, up to this, to requests, memtables and other temporary uses.
const MAX_HEADROOM_BYTES: u64 = 2 << 30;
/// The available memory is read again after this time, or after reservations of this size.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_UNSAMPLED_BYTES: u64 = 8 << 20;

pub(crate) struct TermBudget {
    runtime: Runtime,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// The sum of all `TermReservation`s, whose memory may not be allocated yet.
    reserved_bytes: u64,
    /// The growth of all reservations since the start.
    granted_bytes: u64,
    sample_time: Option<Instant>,
    /// The available memory at `sample_time`, without the `reserved_bytes` of that time.
    sampled_bytes: u64,
    /// The growth of all reservations since `sample_time`.
    unsampled_bytes: u64,
}

/// Covers terms until they are in their index, where they no longer count as available memory.
pub(crate) struct TermReservation {
    budget: Arc<TermBudget>,
    is_load: bool,
    byte_count: u64,
}

impl TermBudget {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            usage: Mutex::default(),
            runtime,
        }
    }

    /// Whether a row of `term_count` terms that is being loaded needs a reservation.
    pub fn requires_load_reservation(&self, term_count: usize) -> bool {
        term_count > MAX_UNRESERVED_TERM_COUNT || self.runtime.get_memory_account().has_shortage()
    }

    /// Returns an empty reservation for the terms of one row.
    pub fn create_reservation(self: &Arc<Self>) -> TermReservation {
        TermReservation {
            budget: self.clone(),
            is_load: false,
            byte_count: 0,
        }
    }

    /// Leaves less headroom, so that a start loads all terms that the node had.
    pub fn create_load_reservation(self: &Arc<Self>) -> TermReservation {
        let mut reservation = self.create_reservation();
        reservation.is_load = true;
        reservation
    }
}

impl TermReservation {
    /// Grows to `term_count` terms if they fit.
    pub fn try_cover_terms(&mut self, term_count: usize) -> bool {
        self.try_cover_bytes(term_count as u64 * TERM_BYTES)
    }

    /// Grows to `byte_count` if that fits.
    pub fn try_cover_bytes(&mut self, byte_count: u64) -> bool {
        let runtime = &self.budget.runtime;
        let added_bytes = byte_count.saturating_sub(self.byte_count);
        if added_bytes == 0 {
            return true;
        }
        let account = runtime.get_memory_account();
        let can_grow = match self.is_load {
            true => !account.has_shortage(),
            false => account.can_add_terms(),
        };
        if !can_grow || byte_count <= MAX_UNRESERVED_TERM_COUNT as u64 * TERM_BYTES {
            return can_grow;
        }
        let headroom_bytes =
            MAX_HEADROOM_BYTES.min(account.get_total_bytes() / 8 * 3) >> u32::from(self.is_load);
        let mut usage = self.budget.usage.lock();
        if usage.unsampled_bytes + added_bytes > MAX_UNSAMPLED_BYTES
            || (usage.sample_time).is_none_or(|time| time.elapsed() >= SAMPLE_INTERVAL)
        {
            // A foreground thread must not wait for a low-priority one that reads procfs. Terms that
            // are inserted meanwhile may be missing in the measurement, so they count as reserved.
            let (reserved_bytes, granted_bytes) = (usage.reserved_bytes, usage.granted_bytes);
            let available_bytes =
                MutexGuard::unlocked(&mut usage, || runtime.get_available_memory_bytes());
            let reserved_bytes = reserved_bytes + (usage.granted_bytes - granted_bytes);
            usage.sampled_bytes = available_bytes.saturating_sub(reserved_bytes);
            (usage.sample_time, usage.unsampled_bytes) = (Some(Instant::now()), 0);
        }
        if usage.unsampled_bytes + added_bytes + headroom_bytes > usage.sampled_bytes {
            return false;
        }
        usage.unsampled_bytes += added_bytes;
        usage.reserved_bytes += added_bytes;
        usage.granted_bytes += added_bytes;
        self.byte_count += added_bytes;
        true
    }
}

impl Drop for TermReservation {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            self.budget.usage.lock().reserved_bytes -= self.byte_count;
        }
    }
}
