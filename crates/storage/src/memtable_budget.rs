//! Accounts for the unflushed vectors and payloads of a node.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use liveshard_runtime::{MemoryAccount, MemoryShare};
use tokio::sync::Notify;

pub(crate) struct MemtableBudget {
    account: Arc<MemoryAccount>,
    max_limit_bytes: u64,
    used_bytes: AtomicU64,
    /// The size of the admitted writes that have not been applied.
    admitted_bytes: AtomicU64,
    replica_count: AtomicU64,
    capacity_signal: Notify,
}

impl MemtableBudget {
    pub fn new(account: Arc<MemoryAccount>, max_limit_bytes: u64) -> Self {
        Self {
            account,
            max_limit_bytes,
            used_bytes: AtomicU64::new(0),
            admitted_bytes: AtomicU64::new(0),
            replica_count: AtomicU64::new(0),
            capacity_signal: Notify::new(),
        }
    }

    /// The memtables stay under 2.25 times this.
    fn get_limit_bytes(&self) -> u64 {
        (self.account.get_share_bytes(MemoryShare::Memtables) * 4 / 9).min(self.max_limit_bytes)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Whether `byte_count` more bytes would leave less than a quarter of the limit to the
    /// entries that leaders on other nodes have already admitted.
    pub fn exceeds_admission_limit(&self, byte_count: u64) -> bool {
        self.get_used_bytes() + self.admitted_bytes.load(Relaxed) + byte_count
            > self.get_limit_bytes() / 4 * 3
    }

    /// A step that ends above this starts a flush, unless its replica is within its share.
    fn get_flush_threshold_bytes(&self) -> u64 {
        self.get_limit_bytes() * 5 / 4
    }

    /// The shares sum to half of the limit, so started flushes free all bytes above this.
    fn get_hard_limit_bytes(&self) -> u64 {
        self.get_flush_threshold_bytes() + self.get_limit_bytes() / 2
    }

    pub async fn wait_for_capacity(&self) {
        let signal = self.capacity_signal.notified();
        if self.get_used_bytes() > self.get_hard_limit_bytes() {
            signal.await;
        }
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
    admitted_bytes: Arc<AtomicU64>,
}

/// Counts a proposed write against the memtable budget until it is dropped.
pub struct WriteAdmission {
    budget: Arc<MemtableBudget>,
    replica_bytes: Arc<AtomicU64>,
    byte_count: u64,
}

impl Drop for WriteAdmission {
    fn drop(&mut self) {
        self.budget
            .admitted_bytes
            .fetch_sub(self.byte_count, Relaxed);
        self.replica_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl MemtableUsage {
    pub fn new(budget: Arc<MemtableBudget>) -> Self {
        budget.replica_count.fetch_add(1, Relaxed);
        Self {
            budget,
            used_bytes: 0,
            admitted_bytes: Arc::default(),
        }
    }

    pub fn set_used_bytes(&mut self, used_bytes: u64) {
        let increase_bytes = used_bytes.wrapping_sub(self.used_bytes);
        let old_total_bytes = self.budget.used_bytes.fetch_add(increase_bytes, Relaxed);
        self.used_bytes = used_bytes;
        let total_bytes = old_total_bytes.wrapping_add(increase_bytes);
        if total_bytes < old_total_bytes && total_bytes <= self.budget.get_hard_limit_bytes() {
            self.budget.capacity_signal.notify_waiters();
        }
    }

    /// Returns `None` if a write of `byte_count` bytes would exceed the admission limit, and a flush
    /// or another write of this replica will lower its usage.
    pub fn try_admit_write(&self, byte_count: u64) -> Option<WriteAdmission> {
        let (budget, admitted_bytes) = (&self.budget, self.admitted_bytes.load(Relaxed));
        if budget.exceeds_admission_limit(byte_count)
            && self.used_bytes + admitted_bytes > self.get_share_bytes()
        {
            return None;
        }
        budget.admitted_bytes.fetch_add(byte_count, Relaxed);
        self.admitted_bytes.fetch_add(byte_count, Relaxed);
        Some(WriteAdmission {
            budget: budget.clone(),
            replica_bytes: self.admitted_bytes.clone(),
            byte_count,
        })
    }

    pub fn is_above_share(&self) -> bool {
        self.used_bytes > self.get_share_bytes()
    }

    /// If not, the replica must call `MemtableBudget::wait_for_capacity`.
    pub fn can_add_bytes(&self, byte_count: u64) -> bool {
        self.used_bytes + byte_count <= self.get_share_bytes()
            || self.budget.get_used_bytes() <= self.budget.get_hard_limit_bytes()
    }

    /// Whether other replicas may have to wait for the flush of this one.
    pub fn must_flush_after_step(&self) -> bool {
        self.used_bytes > self.get_share_bytes()
            && self.budget.get_used_bytes() > self.budget.get_flush_threshold_bytes()
    }

    fn get_share_bytes(&self) -> u64 {
        self.budget.get_limit_bytes() / 2 / self.budget.replica_count.load(Relaxed)
    }

    /// Half of the budget is divided equally. A replica within its share has no pressure, so a
    /// stalled replica only ever waits for its own flushes.
    pub fn get_pressure(&self) -> MemoryPressure {
        let limit_bytes = self.budget.get_limit_bytes();
        let total_bytes = self.budget.used_bytes.load(Relaxed);
        if self.used_bytes <= self.get_share_bytes() || total_bytes <= limit_bytes / 2 {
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
