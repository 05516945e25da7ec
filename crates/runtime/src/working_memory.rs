//! Bounds the temporary memory of one kind of work on a node. See
//! `journal/decisions/node-wide-working-memory.md`.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

use crate::{MemoryAccount, MemoryCharge, MemoryShare};

/// Reservations are rounded down to this unit, so small work never waits behind large work.
const UNIT_BYTES: u64 = 16 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Grants reservations in the order of their requests. Beyond its guaranteed size, it borrows the
/// memory that the points do not use. A reservation that exceeds both runs alone.
///
/// Other work waits for a reservation's holder. It must therefore not wait for another reservation,
/// a flush, a repair or a retry.
pub struct WorkingMemory {
    account: Arc<MemoryAccount>,
    /// For all reservations.
    max_units: Units,
    /// For those that borrow nothing.
    guaranteed_units: Units,
    grant_count: AtomicU64,
}

pub struct WorkingReservation<'a> {
    _permit: SemaphorePermit<'a>,
    _guaranteed_permit: Option<SemaphorePermit<'a>>,
    _borrowed_memory: Option<MemoryCharge>,
}

struct Units {
    semaphore: Semaphore,
    unit_count: u32,
}

impl Units {
    fn new(byte_count: u64) -> Self {
        let unit_count = (byte_count / UNIT_BYTES).clamp(1, u32::MAX.into()) as u32;
        Self {
            semaphore: Semaphore::new(unit_count as usize),
            unit_count,
        }
    }

    fn compute_excess_bytes(&self, byte_count: u64) -> u64 {
        (byte_count / UNIT_BYTES).saturating_sub(self.unit_count.into()) * UNIT_BYTES
    }

    fn count_units(&self, byte_count: u64) -> u32 {
        (byte_count / UNIT_BYTES).min(self.unit_count.into()) as u32
    }

    fn try_acquire_bytes(&self, byte_count: u64) -> Option<SemaphorePermit<'_>> {
        self.semaphore
            .try_acquire_many(self.count_units(byte_count))
            .ok()
    }

    async fn acquire_bytes(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let result = self
            .semaphore
            .acquire_many(self.count_units(byte_count))
            .await;
        result.expect("the semaphore is never closed")
    }
}

impl WorkingMemory {
    pub fn new(account: &Arc<MemoryAccount>, share: MemoryShare) -> Self {
        Self::from_fraction(account, share, 1, 1)
    }

    /// Takes `numerator / denominator` of `share`.
    pub fn from_fraction(
        account: &Arc<MemoryAccount>,
        share: MemoryShare,
        numerator: u64,
        denominator: u64,
    ) -> Self {
        let create_units = |share_bytes| Units::new(share_bytes * numerator / denominator);
        Self {
            account: account.clone(),
            max_units: create_units(account.get_max_share_bytes(share)),
            guaranteed_units: create_units(account.get_share_bytes(share)),
            grant_count: AtomicU64::new(0),
        }
    }

    pub fn is_exceeded_by(&self, byte_count: u64) -> bool {
        self.max_units.compute_excess_bytes(byte_count) > 0
    }

    /// Returns `permit` if neither the guaranteed nor borrowed memory has `byte_count` bytes.
    fn try_cover_permit<'a>(
        &'a self,
        permit: SemaphorePermit<'a>,
        byte_count: u64,
    ) -> Result<WorkingReservation<'a>, SemaphorePermit<'a>> {
        let units = &self.guaranteed_units;
        let (_guaranteed_permit, _borrowed_memory) = if units.compute_excess_bytes(byte_count) == 0
            && let Some(guaranteed_permit) = units.try_acquire_bytes(byte_count)
        {
            (Some(guaranteed_permit), None)
        } else if let Some(memory) = self.account.try_borrow_bytes(byte_count) {
            (None, Some(memory))
        } else {
            return Err(permit);
        };
        Ok(WorkingReservation {
            _permit: permit,
            _guaranteed_permit,
            _borrowed_memory,
        })
    }

    pub fn try_reserve_bytes(&self, byte_count: u64) -> Option<WorkingReservation<'_>> {
        let permit = self.max_units.try_acquire_bytes(byte_count)?;
        self.try_cover_permit(permit, byte_count).ok()
    }

    pub async fn reserve_bytes(&self, byte_count: u64) -> WorkingReservation<'_> {
        let permit = self.max_units.acquire_bytes(byte_count).await;
        let reservation = match self.try_cover_permit(permit, byte_count) {
            Ok(reservation) => reservation,
            Err(_permit) => {
                let excess_bytes = self.guaranteed_units.compute_excess_bytes(byte_count);
                WorkingReservation {
                    _permit,
                    _guaranteed_permit: Some(self.guaranteed_units.acquire_bytes(byte_count).await),
                    _borrowed_memory: Some(self.account.borrow_bytes(excess_bytes, excess_bytes)),
                }
            }
        };
        self.grant_count.fetch_add(1, Relaxed);
        reservation
    }

    /// Increments `progress` while the queue advances, so that the wait does not count as a stall.
    pub async fn reserve_with_progress(
        &self,
        byte_count: u64,
        progress: &AtomicU64,
    ) -> WorkingReservation<'_> {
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
}
