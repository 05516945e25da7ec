//! Divides the memory of a node. See `journal/decisions/memory-account.md`.
//!
//! Points take their memory from the shares of requests and memtables, and other work borrows from
//! the rest of the former. So all limits add up to the total at any time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use strum::EnumCount;
use tokio::time::Instant;

use crate::Platform;

/// The denominator of all fractions of the total.
const PART_COUNT: u64 = 64;
/// Above this, new points are refused.
const MAX_POINT_PART_COUNT: u64 = 36;
/// Above this, indexes omit new terms. The margin keeps the updates of a full node indexed.
const MAX_INDEXED_PART_COUNT: u64 = 38;
/// A further replica may take the points this far, so that a full node can still restore redundancy.
const MAX_REPLICA_PART_COUNT: u64 = 42;
/// Above this and `MIN_CONSUMER_BYTES`, a follower applies no new points, whatever is measured.
const MAX_APPLIED_PART_COUNT: u64 = 46;
/// Each `MemoryConsumer` may hold this much, and one part, whatever others have borrowed.
const MIN_CONSUMER_BYTES: u64 = 8 << 20;
/// What a replica with few points takes during a start: its store, its Raft group, its tasks and its entries in the map.
pub const MIN_REPLICA_BYTES: u64 = 160 << 10;
/// This much of the overhead of all replicas is part of the process, and no share pays for it.
const FREE_OVERHEAD_BYTES: u64 = 12 << 20;
/// Less available memory than this, or than `MAX_SHORTAGE_BYTES`, is a shortage. Half of it is exhaustion.
const SHORTAGE_PART_COUNT: u64 = 10;
const MAX_SHORTAGE_BYTES: u64 = 512 << 20;
/// The next measurement precedes the time at which this allocation rate would cause a shortage.
const MAX_ALLOCATED_BYTES_PER_MS: u64 = 2 << 20;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// One measurement of the memory of the process.
#[derive(Clone, Copy, Debug)]
pub struct MemorySample {
    /// How much more the process can allocate, on its machine and within its cgroups.
    pub available_bytes: u64,
    /// The lowest limit of its cgroups, or `u64::MAX`.
    pub limit_bytes: u64,
    /// The growth of its anonymous memory since its start.
    pub allocated_bytes: u64,
    /// The part of `allocated_bytes` that libraries hold for the dictionaries of tokenizers.
    pub dictionary_bytes: u64,
}

/// A use of memory that has its own guaranteed size. The shares add up to the total.
#[derive(Clone, Copy, Debug)]
pub enum MemoryShare {
    WriteSteps,
    FileBuffers,
    LogEntries,
    /// Merges, and the batches of a sample.
    Indexing,
    /// Of each of the two kinds of sources, snapshots and backups.
    RestoreDownloads,
    AnonymousConnections,
    /// Shrinks as the points and the borrowed memory grow.
    Requests,
    /// Shrinks as the points grow. It lends nothing, because a borrower may wait for its capacity.
    Memtables,
}

/// A use of memory that others cause, so that it cannot wait. It borrows from `MemoryShare::Requests`.
#[derive(Clone, Copy, Debug, EnumCount)]
pub enum MemoryConsumer {
    /// The buffers of clients' connections, unless they are anonymous.
    Connections,
    /// The large requests of peers, while their fragments arrive.
    IncompleteRequests,
    /// The writes that other coordinators have sent to this node's leaders.
    Proposals,
    /// Like `Proposals`, for the commands that store nothing.
    Deletions,
    /// The commands of parents that their children have not applied.
    SplitBacklogs,
    /// The frames that wait for the sockets of peers.
    SendQueues,
    /// What reads and jobs keep of earlier states of replicas.
    SupersededViews,
}

/// Which of the reads that hold superseded views must release them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewPressure {
    None,
    /// All but the oldest of each replica.
    Moderate,
    /// All.
    Severe,
}

impl MemoryShare {
    const FIXED_SHARES: [Self; 7] = [
        Self::WriteSteps,
        Self::FileBuffers,
        Self::LogEntries,
        Self::Indexing,
        Self::RestoreDownloads,
        Self::RestoreDownloads,
        Self::AnonymousConnections,
    ];

    /// The size on a node without points.
    const fn get_part_count(self) -> u64 {
        match self {
            Self::WriteSteps => 3,
            Self::FileBuffers | Self::Indexing => 2,
            Self::LogEntries => 4,
            Self::RestoreDownloads | Self::AnonymousConnections => 1,
            Self::Requests => 32,
            Self::Memtables => 18,
        }
    }

    /// The size including borrowed memory.
    const fn get_max_part_count(self) -> u64 {
        match self {
            Self::WriteSteps => 9,
            Self::FileBuffers | Self::RestoreDownloads | Self::AnonymousConnections => 8,
            Self::Indexing => 16,
            Self::LogEntries | Self::Requests | Self::Memtables => self.get_part_count(),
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
    assert!(part_count == PART_COUNT && MAX_REPLICA_PART_COUNT < FLEXIBLE_PART_COUNT);
};

pub struct MemoryAccount {
    platform: Arc<dyn Platform>,
    /// The most memory that has been available under `limit_bytes`, which is usually that at the start.
    /// No budget may store a size that it has derived from this.
    total_bytes: AtomicU64,
    /// Of the latest `MemorySample`.
    limit_bytes: AtomicU64,
    point_bytes: AtomicU64,
    /// The sum of `MemoryCharge::overhead_bytes`. Beyond `FREE_OVERHEAD_BYTES`, it counts toward the points.
    overhead_bytes: AtomicU64,
    /// Counts toward the points.
    dictionary_bytes: AtomicU64,
    /// A high estimate of the replicas that are being loaded.
    loading_bytes: AtomicU64,
    /// Includes `consumer_bytes`.
    borrowed_bytes: AtomicU64,
    consumer_bytes: [AtomicU64; MemoryConsumer::COUNT],
    start_time: Instant,
    /// Since `start_time`.
    next_sample_time_ms: AtomicU64,
    /// The available memory above a shortage, in the latest sample.
    spare_bytes: AtomicU64,
    has_shortage: AtomicBool,
    is_exhausted: AtomicBool,
}

#[derive(Clone, Copy)]
enum ChargeKind {
    Points,
    Loading,
    Borrowed,
    Consumer(MemoryConsumer),
}

/// Resident or borrowed memory. Dropping it releases the charge.
pub struct MemoryCharge {
    account: Arc<MemoryAccount>,
    kind: ChargeKind,
    byte_count: u64,
    /// The memory of a replica that does not grow with its points. It is no part of `byte_count`.
    overhead_bytes: u64,
}

impl MemoryAccount {
    pub(crate) fn new(platform: Arc<dyn Platform>) -> Self {
        Self {
            platform,
            total_bytes: AtomicU64::new(0),
            limit_bytes: AtomicU64::new(u64::MAX),
            point_bytes: AtomicU64::new(0),
            overhead_bytes: AtomicU64::new(0),
            dictionary_bytes: AtomicU64::new(0),
            loading_bytes: AtomicU64::new(0),
            borrowed_bytes: AtomicU64::new(0),
            consumer_bytes: Default::default(),
            start_time: Instant::now(),
            next_sample_time_ms: AtomicU64::new(0),
            spare_bytes: AtomicU64::new(u64::MAX),
            has_shortage: AtomicBool::new(false),
            is_exhausted: AtomicBool::new(false),
        }
    }

    /// Also adapts the total to a changed limit, as after the resize of a container.
    pub(crate) fn measure_available_bytes(&self) -> u64 {
        let sample = self.platform.measure_memory();
        (self.dictionary_bytes).store(sample.dictionary_bytes, Relaxed);
        let is_resized = self.limit_bytes.swap(sample.limit_bytes, Relaxed) != sample.limit_bytes;
        let compute_total = |total_bytes: u64| {
            let total_bytes = match is_resized {
                true => sample.available_bytes + sample.allocated_bytes,
                false => total_bytes.max(sample.available_bytes),
            };
            Some(total_bytes.min(sample.limit_bytes))
        };
        let _ = self
            .total_bytes
            .fetch_update(Relaxed, Relaxed, compute_total);
        sample.available_bytes
    }

    /// Returns the memory that the shares divide.
    pub fn get_total_bytes(&self) -> u64 {
        if self.total_bytes.load(Relaxed) == 0 {
            self.measure_available_bytes();
        }
        self.total_bytes.load(Relaxed)
    }

    fn convert_to_bytes(&self, part_count: u64) -> u64 {
        self.get_total_bytes() * part_count / PART_COUNT
    }

    /// Returns the available memory above a shortage.
    fn measure_spare_bytes(&self) -> u64 {
        let available_bytes = self.measure_available_bytes();
        let shortage_bytes = MAX_SHORTAGE_BYTES.min(self.convert_to_bytes(SHORTAGE_PART_COUNT));
        (self.has_shortage).store(available_bytes < shortage_bytes, Relaxed);
        (self.is_exhausted).store(available_bytes < shortage_bytes / 2, Relaxed);
        let spare_bytes = available_bytes.saturating_sub(shortage_bytes);
        self.spare_bytes.store(spare_bytes, Relaxed);
        spare_bytes
    }

    /// Returns the memory for a job of `share` that chooses its size: as much as causes no shortage in the
    /// latest sample, but at least `share`.
    pub fn get_job_limit_bytes(&self, share: MemoryShare) -> u64 {
        (self.spare_bytes.load(Relaxed))
            .max(self.get_share_bytes(share))
            .max(MIN_CONSUMER_BYTES)
    }

    /// Whether the points are large and little memory is measured to be available. This covers the
    /// errors of their estimate, and the allocator's overhead.
    pub fn has_shortage(&self) -> bool {
        if self.get_point_bytes() <= self.get_point_limit_bytes() / 2 {
            return false;
        }
        self.sample_when_due();
        self.has_shortage.load(Relaxed)
    }

    /// Whether two further copies of the points would cause a shortage, in the latest sample.
    pub fn lacks_copy_memory(&self) -> bool {
        2 * self.get_point_bytes() > self.spare_bytes.load(Relaxed)
    }

    /// Whether almost no memory is measured to be available, whatever uses it. The node then refuses new
    /// work that allocates. See `journal/decisions/memory-backstop.md`.
    pub fn is_exhausted(&self) -> bool {
        self.sample_when_due();
        self.is_exhausted.load(Relaxed)
    }

    /// Whether the latest sample showed a shortage, whatever the size of the points.
    pub fn was_memory_short(&self) -> bool {
        self.has_shortage.load(Relaxed)
    }

    /// Measures the memory if the latest sample is outdated. Returns the time until the next one.
    pub(crate) fn sample_when_due(&self) -> Duration {
        let now = self.start_time.elapsed();
        let next_time = Duration::from_millis(self.next_sample_time_ms.load(Relaxed));
        if now < next_time {
            return next_time - now;
        }
        let delay = Duration::from_millis(self.measure_spare_bytes() / MAX_ALLOCATED_BYTES_PER_MS)
            .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
        (self.next_sample_time_ms).store((now + delay).as_millis() as u64, Relaxed);
        delay
    }

    /// Returns the size that `share` has now, without borrowing.
    pub fn get_share_bytes(&self, share: MemoryShare) -> u64 {
        match share {
            MemoryShare::Requests => {
                (self.get_max_share_bytes(share)).saturating_sub(self.get_borrowed_bytes())
            }
            MemoryShare::Memtables => self.get_max_share_bytes(share),
            _ => self.convert_to_bytes(share.get_part_count()),
        }
    }

    /// Returns the size that `share` can have at most, beside the present points.
    pub fn get_max_share_bytes(&self, share: MemoryShare) -> u64 {
        let share_bytes = self.convert_to_bytes(share.get_max_part_count());
        match share {
            // Beyond their limit, points must not take the memory that their deletion needs.
            MemoryShare::Requests | MemoryShare::Memtables => {
                let point_bytes = self
                    .get_point_bytes()
                    .min(self.convert_to_bytes(MAX_REPLICA_PART_COUNT));
                share_bytes
                    .saturating_sub(point_bytes * share.get_part_count() / FLEXIBLE_PART_COUNT)
            }
            _ => share_bytes,
        }
    }

    pub fn get_point_bytes(&self) -> u64 {
        let overhead_bytes =
            (self.overhead_bytes.load(Relaxed)).saturating_sub(FREE_OVERHEAD_BYTES);
        self.point_bytes.load(Relaxed) + self.dictionary_bytes.load(Relaxed) + overhead_bytes
    }

    /// Returns how many further empty replicas fit within the limit of the points.
    pub fn count_free_replicas(&self) -> u64 {
        let free_bytes = (self.get_point_limit_bytes()).saturating_sub(self.get_point_bytes());
        (free_bytes + self.get_free_overhead_bytes()) / MIN_REPLICA_BYTES
    }

    fn get_free_overhead_bytes(&self) -> u64 {
        FREE_OVERHEAD_BYTES.saturating_sub(self.overhead_bytes.load(Relaxed))
    }

    pub fn get_borrowed_bytes(&self) -> u64 {
        self.borrowed_bytes.load(Relaxed)
    }

    pub fn get_point_limit_bytes(&self) -> u64 {
        self.convert_to_bytes(MAX_POINT_PART_COUNT)
    }

    pub fn get_replica_limit_bytes(&self) -> u64 {
        self.convert_to_bytes(MAX_REPLICA_PART_COUNT)
    }

    /// Whether new points must be refused. Committed entries are applied until `is_overfull`.
    pub fn is_full(&self) -> bool {
        self.get_point_bytes() > self.get_point_limit_bytes()
    }

    /// Whether further points could end the process. Leaders admit too few for that, unless they have
    /// missed the reports of this node. Replicas that are being loaded count if `includes_loads`.
    pub fn is_overfull(&self, includes_loads: bool) -> bool {
        let max_bytes = self.convert_to_bytes(MAX_APPLIED_PART_COUNT) + MIN_CONSUMER_BYTES;
        let loading_bytes = u64::from(includes_loads) * self.loading_bytes.load(Relaxed);
        self.get_point_bytes() + loading_bytes > max_bytes || self.is_full() && self.has_shortage()
    }

    /// Keeps the replicas that a start has loaded first from filling the memory of this one.
    pub fn charge_loading_replica(self: &Arc<Self>, byte_count: u64) -> MemoryCharge {
        self.create_charge(ChargeKind::Loading, byte_count)
    }

    /// Whether indexes may grow. Otherwise they omit new terms, and reads use the records.
    pub fn can_add_terms(&self) -> bool {
        self.get_point_bytes() <= self.convert_to_bytes(MAX_INDEXED_PART_COUNT)
            && !self.has_shortage()
    }

    /// Returns an empty charge for resident data, which `MemoryCharge::set_byte_count` never refuses.
    pub fn create_point_memory(self: &Arc<Self>) -> MemoryCharge {
        self.create_charge(ChargeKind::Points, 0)
    }

    /// Charges the points of a replica that is yet to be loaded, and its overhead if it `is_new`. The error is
    /// the number of bytes that would fit.
    pub fn reserve_replica_bytes(
        self: &Arc<Self>,
        byte_count: u64,
        is_new: bool,
    ) -> Result<MemoryCharge, u64> {
        let free_bytes = (self.get_replica_limit_bytes()).saturating_sub(self.get_point_bytes());
        let overhead_bytes = u64::from(is_new) * MIN_REPLICA_BYTES;
        let counted_bytes = overhead_bytes.saturating_sub(self.get_free_overhead_bytes());
        if byte_count.saturating_add(counted_bytes) > free_bytes {
            return Err(free_bytes.saturating_sub(counted_bytes));
        }
        let mut charge = self.create_charge(ChargeKind::Points, byte_count);
        charge.set_overhead_bytes(overhead_bytes);
        Ok(charge)
    }

    pub fn get_consumer_bytes(&self, consumer: MemoryConsumer) -> u64 {
        self.consumer_bytes[consumer as usize].load(Relaxed)
    }

    /// Returns a quarter of the requests' share, or less if other work has borrowed most of that share.
    pub fn get_consumer_limit_bytes(&self, consumer: MemoryConsumer) -> u64 {
        let quarter_bytes = self.get_max_share_bytes(MemoryShare::Requests) / 4;
        let other_bytes =
            (self.get_borrowed_bytes()).saturating_sub(self.get_consumer_bytes(consumer));
        let min_bytes = self.convert_to_bytes(1).max(MIN_CONSUMER_BYTES);
        ((3 * quarter_bytes)
            .saturating_sub(other_bytes)
            .min(quarter_bytes))
        .max(min_bytes)
    }

    /// Whether writes must wait, because superseded views have a part in a measured shortage. Those of
    /// checkpoints and index builds cannot expire.
    pub fn has_view_shortage(&self) -> bool {
        let consumer = MemoryConsumer::SupersededViews;
        self.get_consumer_bytes(consumer) > self.get_consumer_limit_bytes(consumer)
            && self.was_memory_short()
    }

    /// Returns the pressure that `fraction` of the memory of all superseded views causes.
    pub fn get_view_pressure(&self, fraction: f64) -> ViewPressure {
        let view_bytes =
            (self.get_consumer_bytes(MemoryConsumer::SupersededViews) as f64 * fraction) as u64;
        let quarter_bytes = self.get_max_share_bytes(MemoryShare::Requests) / 4;
        if view_bytes <= MIN_CONSUMER_BYTES.min(quarter_bytes) {
            ViewPressure::None
        } else if view_bytes > 2 * quarter_bytes || self.is_exhausted() {
            ViewPressure::Severe
        } else if view_bytes > quarter_bytes || self.was_memory_short() {
            ViewPressure::Moderate
        } else {
            ViewPressure::None
        }
    }

    /// Ignores the limit of `consumer`.
    pub fn charge_consumer(
        self: &Arc<Self>,
        consumer: MemoryConsumer,
        byte_count: u64,
    ) -> MemoryCharge {
        self.create_charge(ChargeKind::Consumer(consumer), byte_count)
    }

    /// Succeeds while `consumer` is within its limit, whatever `byte_count` is, so that small charges
    /// starve no large one. The error is that limit.
    pub fn try_charge_consumer(
        self: &Arc<Self>,
        consumer: MemoryConsumer,
        byte_count: u64,
    ) -> Result<MemoryCharge, u64> {
        let limit_bytes = self.get_consumer_limit_bytes(consumer);
        (self.get_consumer_bytes(consumer) <= limit_bytes)
            .then(|| self.charge_consumer(consumer, byte_count))
            .ok_or(limit_bytes)
    }

    /// Borrows `byte_count` bytes for temporary work, if the points and other work leave them.
    pub fn try_borrow_bytes(self: &Arc<Self>, byte_count: u64) -> Option<MemoryCharge> {
        Some(self.borrow_bytes(0, byte_count)).filter(|charge| charge.byte_count == byte_count)
    }

    /// Borrows as much of `max_bytes` as is free, but at least `min_bytes`. Never waits.
    pub fn borrow_bytes(self: &Arc<Self>, min_bytes: u64, max_bytes: u64) -> MemoryCharge {
        let limit_bytes = self.get_max_share_bytes(MemoryShare::Requests) / 4 * 3;
        // Requests may already hold this memory.
        let max_bytes = match max_bytes > min_bytes && limit_bytes > self.get_borrowed_bytes() {
            true => max_bytes.min(self.measure_spare_bytes()),
            false => min_bytes,
        };
        let compute_bytes = |borrowed_bytes| {
            max_bytes
                .min(limit_bytes.saturating_sub(borrowed_bytes))
                .max(min_bytes)
        };
        let add_bytes = |borrowed_bytes| Some(borrowed_bytes + compute_bytes(borrowed_bytes));
        let (Ok(borrowed_bytes) | Err(borrowed_bytes)) = self
            .borrowed_bytes
            .fetch_update(Relaxed, Relaxed, add_bytes);
        MemoryCharge {
            account: self.clone(),
            kind: ChargeKind::Borrowed,
            byte_count: compute_bytes(borrowed_bytes),
            overhead_bytes: 0,
        }
    }

    fn create_charge(self: &Arc<Self>, kind: ChargeKind, byte_count: u64) -> MemoryCharge {
        let mut charge = MemoryCharge {
            account: self.clone(),
            kind,
            byte_count: 0,
            overhead_bytes: 0,
        };
        charge.set_byte_count(byte_count);
        charge
    }
}

impl MemoryCharge {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Ignores all limits.
    pub fn set_overhead_bytes(&mut self, byte_count: u64) {
        let old_byte_count = std::mem::replace(&mut self.overhead_bytes, byte_count);
        if byte_count != old_byte_count {
            (self.account.overhead_bytes)
                .fetch_add(byte_count.wrapping_sub(old_byte_count), Relaxed);
        }
    }

    /// Ignores all limits.
    pub fn set_byte_count(&mut self, byte_count: u64) {
        let old_byte_count = std::mem::replace(&mut self.byte_count, byte_count);
        let (account, added_bytes) = (&self.account, byte_count.wrapping_sub(old_byte_count));
        if let ChargeKind::Consumer(consumer) = self.kind {
            account.consumer_bytes[consumer as usize].fetch_add(added_bytes, Relaxed);
        }
        let total_bytes = match self.kind {
            ChargeKind::Points => &account.point_bytes,
            ChargeKind::Loading => &account.loading_bytes,
            ChargeKind::Borrowed | ChargeKind::Consumer(_) => &account.borrowed_bytes,
        };
        total_bytes.fetch_add(added_bytes, Relaxed);
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.set_byte_count(0);
        self.set_overhead_bytes(0);
    }
}
