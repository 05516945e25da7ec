//! Divides the memory of a node. See `journal/decisions/memory-account.md`.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::Platform;

/// The denominator of all fractions of the total.
const PART_COUNT: u64 = 64;
/// Leaves 14 parts to requests and memtables.
const MAX_POINT_PART_COUNT: u64 = 36;

/// A use of memory that has its own limit. The shares and the points add up to the total.
#[derive(Clone, Copy, Debug)]
pub enum MemoryShare {
    WriteSteps,
    FileBuffers,
    LogEntries,
    /// Of each of the two kinds of sources, snapshots and backups.
    RestoreDownloads,
    AnonymousConnections,
    /// Shrinks as the points grow.
    Requests,
    /// Shrinks as the points grow.
    Memtables,
}

impl MemoryShare {
    const FIXED_SHARES: [Self; 6] = [
        Self::WriteSteps,
        Self::FileBuffers,
        Self::LogEntries,
        Self::RestoreDownloads,
        Self::RestoreDownloads,
        Self::AnonymousConnections,
    ];

    /// The size on a node without points.
    const fn get_part_count(self) -> u64 {
        match self {
            Self::WriteSteps => 3,
            Self::FileBuffers | Self::RestoreDownloads => 2,
            Self::LogEntries => 4,
            Self::AnonymousConnections => 1,
            Self::Requests => 32,
            Self::Memtables => 18,
        }
    }
}

const FLEXIBLE_PART_COUNT: u64 =
    MemoryShare::Requests.get_part_count() + MemoryShare::Memtables.get_part_count();

const _: () = {
    let (mut part_count, mut index) = (FLEXIBLE_PART_COUNT, 0);
    while index < MemoryShare::FIXED_SHARES.len() {
        part_count += MemoryShare::FIXED_SHARES[index].get_part_count();
        index += 1;
    }
    assert!(part_count == PART_COUNT && MAX_POINT_PART_COUNT < FLEXIBLE_PART_COUNT);
};

pub struct MemoryAccount {
    platform: Arc<dyn Platform>,
    /// The most memory that has been available, which is usually that at the start.
    total_bytes: AtomicU64,
    point_bytes: AtomicU64,
}

/// The resident memory of the points of one replica. Dropping it releases the charge.
pub struct PointMemory {
    account: Arc<MemoryAccount>,
    byte_count: u64,
}

impl MemoryAccount {
    pub(crate) fn new(platform: Arc<dyn Platform>) -> Self {
        Self {
            platform,
            total_bytes: AtomicU64::new(0),
            point_bytes: AtomicU64::new(0),
        }
    }

    pub(crate) fn measure_available_bytes(&self) -> u64 {
        let available_bytes = self.platform.get_available_memory_bytes();
        self.total_bytes.fetch_max(available_bytes, Relaxed);
        available_bytes
    }

    fn get_total_bytes(&self) -> u64 {
        match self.total_bytes.load(Relaxed) {
            0 => self.measure_available_bytes(),
            total_bytes => total_bytes,
        }
    }

    pub fn get_share_bytes(&self, share: MemoryShare) -> u64 {
        let total_bytes = self.get_total_bytes();
        let share_bytes = total_bytes * share.get_part_count() / PART_COUNT;
        match share {
            // Beyond their limit, points must not take the memory that their deletion needs.
            MemoryShare::Requests | MemoryShare::Memtables => {
                let point_bytes = self.get_point_bytes().min(self.get_point_limit_bytes());
                share_bytes - point_bytes * share.get_part_count() / FLEXIBLE_PART_COUNT
            }
            _ => share_bytes,
        }
    }

    pub fn get_point_bytes(&self) -> u64 {
        self.point_bytes.load(Relaxed)
    }

    pub fn get_point_limit_bytes(&self) -> u64 {
        self.get_total_bytes() * MAX_POINT_PART_COUNT / PART_COUNT
    }

    /// Whether new points must be refused. Committed entries are applied regardless.
    pub fn is_full(&self) -> bool {
        self.get_point_bytes() > self.get_point_limit_bytes()
    }

    pub fn create_point_memory(self: &Arc<Self>) -> PointMemory {
        PointMemory {
            account: self.clone(),
            byte_count: 0,
        }
    }
}

impl PointMemory {
    pub fn set_byte_count(&mut self, byte_count: u64) {
        let old_byte_count = std::mem::replace(&mut self.byte_count, byte_count);
        (self.account.point_bytes).fetch_add(byte_count.wrapping_sub(old_byte_count), Relaxed);
    }
}

impl Drop for PointMemory {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}
