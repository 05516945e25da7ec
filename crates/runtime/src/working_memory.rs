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

use tokio::{sync::SemaphorePermit, time::timeout};

use crate::{MemoryAccount, MemoryCharge, MemoryShare, ProportionalSemaphore};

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

/// `numerator / denominator` of the present size of `share`.
struct Units {
    account: Arc<MemoryAccount>,
    get_share_bytes: fn(&MemoryAccount, MemoryShare) -> u64,
    share: MemoryShare,
    numerator: u64,
    denominator: u64,
    semaphore: ProportionalSemaphore,
}

impl Units {
    fn get_unit_count(&self) -> u64 {
        let share_bytes = (self.get_share_bytes)(&self.account, self.share);
        (share_bytes * self.numerator / self.denominator / UNIT_BYTES).max(1)
    }

    fn compute_excess_bytes(&self, byte_count: u64) -> u64 {
        (byte_count / UNIT_BYTES).saturating_sub(self.get_unit_count()) * UNIT_BYTES
    }

    fn try_acquire_bytes(&self, byte_count: u64) -> Option<SemaphorePermit<'_>> {
        (self.semaphore).try_acquire_amount(byte_count / UNIT_BYTES, self.get_unit_count())
    }

    async fn acquire_bytes(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let unit_count = self.get_unit_count();
        (self
            .semaphore
            .acquire_amount(byte_count / UNIT_BYTES, unit_count))
        .await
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
        let create_units = |get_share_bytes| Units {
            account: account.clone(),
            get_share_bytes,
            share,
            numerator,
            denominator,
            semaphore: ProportionalSemaphore::default(),
        };
        Self {
            account: account.clone(),
            max_units: create_units(MemoryAccount::get_max_share_bytes),
            guaranteed_units: create_units(MemoryAccount::get_share_bytes),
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
