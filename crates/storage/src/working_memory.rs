//! Bounds the temporary memory of all replicas of a node. See `journal/decisions/node-wide-working-memory.md`.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

/// Reservations are rounded down to this unit, so small work never waits behind large work.
const UNIT_BYTES: u64 = 16 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Grants reservations in the order of their requests. One that exceeds the limit runs alone.
///
/// Other replicas wait for a reservation's holder. It must therefore not wait for another
/// reservation, a flush, a repair or a retry.
pub(crate) struct WorkingMemory {
    units: Semaphore,
    unit_count: u32,
    grant_count: AtomicU64,
}

pub(crate) type Reservation<'a> = SemaphorePermit<'a>;

impl WorkingMemory {
    pub fn new(limit_bytes: u64) -> Self {
        let unit_count = (limit_bytes / UNIT_BYTES).clamp(1, u32::MAX.into()) as u32;
        Self {
            units: Semaphore::new(unit_count as usize),
            unit_count,
            grant_count: AtomicU64::new(0),
        }
    }

    pub fn is_exceeded_by(&self, byte_count: u64) -> bool {
        byte_count / UNIT_BYTES > self.unit_count.into()
    }

    pub fn try_reserve_bytes(&self, byte_count: u64) -> Option<Reservation<'_>> {
        let unit_count = self.count_units(byte_count);
        self.units.try_acquire_many(unit_count).ok()
    }

    pub async fn reserve_bytes(&self, byte_count: u64) -> Reservation<'_> {
        let result = self.units.acquire_many(self.count_units(byte_count)).await;
        self.grant_count.fetch_add(1, Relaxed);
        result.expect("the semaphore is never closed")
    }

    /// Increments `progress` while the queue advances, so that the wait does not count as a stall.
    pub async fn reserve_with_progress(
        &self,
        byte_count: u64,
        progress: &AtomicU64,
    ) -> Reservation<'_> {
        if let Some(reservation) = self.try_reserve_bytes(byte_count) {
            return reservation;
        }
        let mut request = pin!(self.reserve_bytes(byte_count));
        loop {
            let grant_count = self.grant_count.load(Relaxed);
            if let Ok(reservation) = timeout(PROGRESS_INTERVAL, &mut request).await {
                return reservation;
            }
            progress.fetch_add(self.grant_count.load(Relaxed) - grant_count, Relaxed);
        }
    }

    fn count_units(&self, byte_count: u64) -> u32 {
        (byte_count / UNIT_BYTES).min(self.unit_count.into()) as u32
    }
}
