//! A semaphore whose capacity changes with the node's memory limit.

use tokio::sync::{Semaphore, SemaphorePermit};

const PERMIT_COUNT: u32 = 1 << 31;

/// Grants fractions of a capacity that each request states, in the order of the requests. An
/// `amount` above `capacity` takes all of it. A change of the capacity affects only later requests.
pub struct ProportionalSemaphore(Semaphore);

impl Default for ProportionalSemaphore {
    fn default() -> Self {
        Self(Semaphore::new(PERMIT_COUNT as usize))
    }
}

impl ProportionalSemaphore {
    pub fn try_acquire_amount(&self, amount: u64, capacity: u64) -> Option<SemaphorePermit<'_>> {
        (self.0.try_acquire_many(count_permits(amount, capacity))).ok()
    }

    pub async fn acquire_amount(&self, amount: u64, capacity: u64) -> SemaphorePermit<'_> {
        let result = self.0.acquire_many(count_permits(amount, capacity)).await;
        result.expect("the semaphore is never closed")
    }
}

fn count_permits(amount: u64, capacity: u64) -> u32 {
    let capacity = u128::from(capacity.max(1));
    (u128::from(amount).min(capacity) * u128::from(PERMIT_COUNT) / capacity) as u32
}
