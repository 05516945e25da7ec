//! The memory that all requests on a node may hold. See `journal/decisions/request-isolation.md`.
//!
//! The budget is `MemoryShare::Requests`, or half of the available memory if that is less. It has
//! two pools. Small reservations share a quarter and never wait. Large ones share the rest, and
//! wait for it. Requests that grew side by side could fill that pool and wait for each other, so
//! they share only a quarter of it. The others queue, and only the first in the queue may use the
//! remainder, which is the limit for one request.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use liveshard_model::{Error, Result};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{MemoryAccount, MemoryShare};

const MIN_BUDGET_BYTES: usize = 64 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The allocator returns freed memory within this time, so a longer shortage is not transient.
const PEAK_PERIOD: Duration = Duration::from_secs(10);
/// Also ends a circular wait between nodes.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(30);
/// A small reservation leaves room for this many of its size, so smaller ones fail later.
const HEADROOM_FACTOR: usize = 256;

pub(crate) struct MemoryBudget {
    account: Arc<MemoryAccount>,
    budget_bytes: AtomicUsize,
    /// The peak of the current and the previous period. The budget may rise to this again.
    max_budget_bytes: AtomicUsize,
    samples: Mutex<Option<Samples>>,
    small_pool_bytes: AtomicUsize,
    large_pool: Mutex<LargePool>,
    waiter_count: AtomicUsize,
    released: Notify,
}

struct Samples {
    last_time: Instant,
    period_start_time: Instant,
    period_peak_bytes: usize,
}

#[derive(Default)]
struct LargePool {
    byte_count: usize,
    /// The part of `byte_count` with `Phase::Growing`.
    growing_byte_count: usize,
    /// The size of each queued reservation, by its sequence number.
    queue: BTreeMap<u64, usize>,
    last_sequence_number: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Small,
    Growing,
    /// In the large pool, and released without further waits on this node.
    Draining,
}

/// The memory of one request.
#[derive(Default)]
pub(crate) struct Reservation {
    byte_count: usize,
    phase: Phase,
    sequence_number: Option<u64>,
}

impl Reservation {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_large(&self) -> bool {
        self.phase != Phase::Small
    }
}

impl MemoryBudget {
    pub fn new(account: Arc<MemoryAccount>) -> Self {
        Self {
            account,
            budget_bytes: MIN_BUDGET_BYTES.into(),
            max_budget_bytes: MIN_BUDGET_BYTES.into(),
            samples: Mutex::default(),
            small_pool_bytes: AtomicUsize::default(),
            large_pool: Mutex::default(),
            waiter_count: AtomicUsize::default(),
            released: Notify::new(),
        }
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.small_pool_bytes.load(Relaxed) + self.large_pool.lock().byte_count
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.load(Relaxed) > 0
    }

    fn get_small_pool_size(&self) -> usize {
        self.budget_bytes.load(Relaxed) / 4
    }

    fn get_large_pool_size(&self) -> usize {
        3 * self.get_small_pool_size()
    }

    /// Reserved memory may or may not be allocated, so the budget changes only if it is wrong in
    /// both cases.
    fn update_budget(&self) {
        let (now, Some(mut samples)) = (Instant::now(), self.samples.try_lock()) else {
            return;
        };
        if (samples.as_ref()).is_some_and(|samples| now - samples.last_time < SAMPLE_INTERVAL) {
            return;
        }
        let min_bytes = MIN_BUDGET_BYTES.max(self.account.measure_available_bytes() as usize / 2);
        let share_bytes = self.account.get_share_bytes(MemoryShare::Requests) as usize;
        let lasting_bytes = (self.budget_bytes.load(Relaxed))
            .clamp(min_bytes, min_bytes + self.get_reserved_bytes());
        let budget_bytes = lasting_bytes.min(MIN_BUDGET_BYTES.max(share_bytes));
        // Borrowed memory returns, so it must cause no `Error::OutOfRange`.
        let max_share_bytes = self.account.get_max_share_bytes(MemoryShare::Requests) as usize;
        let samples = samples.get_or_insert(Samples {
            last_time: now,
            period_start_time: now,
            period_peak_bytes: 0,
        });
        samples.last_time = now;
        samples.period_peak_bytes = samples.period_peak_bytes.max(lasting_bytes);
        let mut peak_bytes = self.max_budget_bytes.load(Relaxed).max(lasting_bytes);
        if now - samples.period_start_time >= PEAK_PERIOD {
            samples.period_start_time = now;
            peak_bytes = std::mem::replace(&mut samples.period_peak_bytes, lasting_bytes);
        }
        (self.max_budget_bytes).store(
            peak_bytes.min(MIN_BUDGET_BYTES.max(max_share_bytes)),
            Relaxed,
        );
        self.budget_bytes.store(budget_bytes, Relaxed);
    }

    /// Grows `reservation` within its present pool, without waiting. It serves `client_count` clients.
    pub fn try_add_bytes(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
        client_count: usize,
    ) -> Result<()> {
        let total_bytes = reservation.byte_count + byte_count;
        if reservation.is_large() {
            let mut pool = self.large_pool.lock();
            let pool_size = self.get_large_pool_size();
            if pool.byte_count + byte_count > pool_size {
                return Err(build_overload_error(total_bytes, pool_size));
            }
            pool.resize_reservation(reservation, total_bytes, reservation.phase);
            return Ok(());
        }
        if self.small_pool_bytes.load(Relaxed) + byte_count > MIN_BUDGET_BYTES / 8 {
            self.update_budget();
        }
        let pool_size = self.get_small_pool_size();
        let headroom_bytes = (pool_size / 4).min(total_bytes / client_count * HEADROOM_FACTOR);
        let limit_bytes = pool_size - headroom_bytes;
        let add_bytes = |sum| Some(sum + byte_count).filter(|&sum| sum <= limit_bytes);
        (self
            .small_pool_bytes
            .fetch_update(Relaxed, Relaxed, add_bytes))
        .map_err(|_| build_overload_error(total_bytes, limit_bytes))?;
        reservation.byte_count = total_bytes;
        Ok(())
    }

    /// Grows `reservation` in the large pool. A request that `is_admitted` has already queued on
    /// another node. Queueing it here too would cause circular waits.
    pub async fn wait_for_bytes(
        &self,
        reservation: &Mutex<Reservation>,
        byte_count: usize,
        is_admitted: bool,
    ) -> Result<()> {
        let (start_time, mut waiter) = (Instant::now(), None);
        loop {
            let released = self.released.notified();
            self.update_budget();
            let total_bytes = reservation.lock().byte_count + byte_count;
            let pool_size = self.get_large_pool_size();
            let limit_bytes = compute_request_limit(self.max_budget_bytes.load(Relaxed));
            let current_limit_bytes = compute_request_limit(self.budget_bytes.load(Relaxed));
            if total_bytes > limit_bytes {
                return Err(Error::OutOfRange(format!(
                    "the request needs at least {total_bytes} bytes of memory, but the peer's \
                     memory budget has a limit of {limit_bytes} bytes per request; send or \
                     request fewer points"
                )));
            } else if total_bytes <= current_limit_bytes
                && self.try_add_large_bytes(&mut reservation.lock(), byte_count, is_admitted)
            {
                return Ok(());
            } else if start_time.elapsed() >= MAX_WAIT_DURATION {
                return Err(build_overload_error(total_bytes, pool_size));
            }
            waiter.get_or_insert_with(|| {
                self.waiter_count.fetch_add(1, Relaxed);
                scopeguard::guard((), |()| _ = self.waiter_count.fetch_sub(1, Relaxed))
            });
            let _ = timeout(SAMPLE_INTERVAL, released).await;
        }
    }

    fn try_add_large_bytes(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
        is_admitted: bool,
    ) -> bool {
        let total_bytes = reservation.byte_count + byte_count;
        let added_bytes = match reservation.phase {
            Phase::Small => total_bytes,
            _ => byte_count,
        };
        let pool = &mut *self.large_pool.lock();
        let pool_size = self.get_large_pool_size();
        let first_bytes = pool.queue.values().next().unwrap_or(&0);
        // A restarted read grows again from `Phase::Draining`.
        let growing_bytes = match reservation.phase {
            Phase::Growing => reservation.byte_count,
            _ => 0,
        };
        let shared_bytes = pool.growing_byte_count - first_bytes + total_bytes - growing_bytes;
        if !is_admitted && shared_bytes > pool_size / 4 {
            let sequence_number = reservation.sequence_number.get_or_insert_with(|| {
                pool.last_sequence_number += 1;
                (pool.queue).insert(pool.last_sequence_number, growing_bytes);
                pool.last_sequence_number
            });
            if pool.queue.keys().next() != Some(sequence_number) {
                return false;
            }
        }
        if pool.byte_count + added_bytes > pool_size {
            return false;
        }
        (self.small_pool_bytes).fetch_sub(added_bytes - byte_count, Relaxed);
        let phase = match is_admitted {
            true => Phase::Draining,
            false => Phase::Growing,
        };
        pool.resize_reservation(reservation, total_bytes, phase);
        true
    }

    /// Shrinks `reservation` to at most `byte_count`. If `is_final`, it also leaves the queue.
    pub fn truncate_reservation(
        &self,
        reservation: &mut Reservation,
        byte_count: usize,
        is_final: bool,
    ) {
        let byte_count = byte_count.min(reservation.byte_count);
        if !reservation.is_large() && byte_count < reservation.byte_count {
            (self.small_pool_bytes).fetch_sub(reservation.byte_count - byte_count, Relaxed);
            reservation.byte_count = byte_count;
        }
        if reservation.is_large() || reservation.sequence_number.is_some() {
            let mut pool = self.large_pool.lock();
            if let Some(sequence_number) = reservation.sequence_number.take_if(|_| is_final) {
                pool.queue.remove(&sequence_number);
            }
            match reservation.phase {
                Phase::Small => {}
                _ if is_final => pool.resize_reservation(reservation, byte_count, Phase::Draining),
                phase => pool.resize_reservation(reservation, byte_count, phase),
            }
            drop(pool);
            self.released.notify_waiters();
        }
    }
}

impl LargePool {
    fn resize_reservation(
        &mut self,
        reservation: &mut Reservation,
        byte_count: usize,
        phase: Phase,
    ) {
        if reservation.is_large() {
            self.byte_count -= reservation.byte_count;
        }
        if reservation.phase == Phase::Growing {
            self.growing_byte_count -= reservation.byte_count;
        }
        (reservation.byte_count, reservation.phase) = (byte_count, phase);
        self.byte_count += byte_count;
        if phase == Phase::Growing {
            self.growing_byte_count += byte_count;
            (self.queue).extend(reservation.sequence_number.zip(Some(byte_count)));
        }
    }
}

/// The large pool, without the quarter that growing requests share.
fn compute_request_limit(budget_bytes: usize) -> usize {
    budget_bytes / 16 * 9
}

fn build_overload_error(byte_count: usize, limit_bytes: usize) -> Error {
    Error::Overloaded(format!(
        "the request needs {byte_count} bytes of memory, and with other requests exceeds the \
         limit of {limit_bytes} bytes in the peer's memory budget"
    ))
}
