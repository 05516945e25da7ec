//! Accounts for the unflushed vectors and payloads of a node.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

pub(crate) struct MemtableBudget {
    limit_bytes: u64,
    used_bytes: AtomicU64,
    replica_count: AtomicU64,
}

impl MemtableBudget {
    pub fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes,
            used_bytes: AtomicU64::new(0),
            replica_count: AtomicU64::new(0),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemoryPressure {
    None,
    /// The replica must flush without waiting for the next cut.
    Flush,
    /// The replica must also stop applying writes.
    Stall,
}

/// The part of the budget that one replica uses.
pub(crate) struct MemtableUsage {
    budget: Arc<MemtableBudget>,
    used_bytes: u64,
}

impl MemtableUsage {
    pub fn new(budget: Arc<MemtableBudget>) -> Self {
        budget.replica_count.fetch_add(1, Relaxed);
        Self {
            budget,
            used_bytes: 0,
        }
    }

    pub fn set_used_bytes(&mut self, used_bytes: u64) {
        let increase_bytes = used_bytes.wrapping_sub(self.used_bytes);
        self.budget.used_bytes.fetch_add(increase_bytes, Relaxed);
        self.used_bytes = used_bytes;
    }

    /// Half of the budget is divided equally. A replica within its share has no pressure, so a
    /// stalled replica only ever waits for its own flushes.
    pub fn get_pressure(&self) -> MemoryPressure {
        let limit_bytes = self.budget.limit_bytes;
        let total_bytes = self.budget.used_bytes.load(Relaxed);
        let share_bytes = limit_bytes / 2 / self.budget.replica_count.load(Relaxed);
        if self.used_bytes <= share_bytes || total_bytes <= limit_bytes / 2 {
            MemoryPressure::None
        } else if total_bytes <= limit_bytes {
            MemoryPressure::Flush
        } else {
            MemoryPressure::Stall
        }
    }
}

impl Drop for MemtableUsage {
    fn drop(&mut self) {
        self.set_used_bytes(0);
        self.budget.replica_count.fetch_sub(1, Relaxed);
    }
}
