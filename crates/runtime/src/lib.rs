//! The interfaces through which a node uses tasks, threads, disk, network, randomness and the wall
//! clock. Monotonic time comes from `tokio::time`.
//!
//! [`Runtime::from_host`] implements them on Linux. `liveshard-simulator` implements them
//! deterministically, so the same server code runs in both.

mod aligned_buffer;
mod backoff;
mod batch_reads;
mod bulk_io;
mod cached_blocks;
mod disk;
mod failpoints;
mod file_format;
mod host;
mod memory_account;
mod memory_budget;
mod network;
mod proportional_semaphore;
mod quota;
mod rate_limiter;
mod reclaimer;
pub mod request_scope;
mod runtime;
mod space_budget;
mod stage_timings;
mod task;
mod volatile_file;
mod working_memory;

pub use aligned_buffer::{AlignedBuffer, BLOCK_BYTES};
pub use backoff::{Backoff, DiskError, retry_on_full_disk};
pub use batch_reads::read_file_ranges;
pub use bulk_io::{BulkIo, BulkReader, BulkWriter, CachePolicy};
pub use cached_blocks::CachedBlocks;
pub use disk::{
    BulkClass, DirectoryEntry, Disk, DiskSpace, File, IoPriority, OpenMode, OpenOptions,
    ReadAttempt,
};
pub use failpoints::{Failpoint, Failpoints};
pub use file_format::FileFormat;
pub use host::{
    DiskLimits, ForegroundExecutor, MIN_HUGE_PAGE_MEMORY_BYTES, bind_listener, set_allocator_purge,
};
pub use memory_account::{
    MIN_REPLICA_BYTES, MemoryAccount, MemoryCharge, MemoryConsumer, MemorySample, MemoryShare,
    ViewPressure,
};
pub use network::{Connection, Listener, Network, ReadHalf, WriteHalf};
pub use proportional_semaphore::ProportionalSemaphore;
pub use quota::{QuotaAwareDisk, QuotaProbe};
pub use rate_limiter::RateLimiter;
pub use reclaimer::Reclaimer;
pub use request_scope::RequestScope;
pub use runtime::{Executor, MAX_INLINE_COST_NS, Platform, Pool, Runtime};
pub use space_budget::{SpaceBudget, SpacePurpose, SpaceReservation, SpaceShortage};
pub use stage_timings::{Stage, StageMaxima, StageTimer, StageTimings};
pub use task::{Task, TaskHandle};
pub use volatile_file::VolatileFile;
pub use working_memory::{WorkingMemory, WorkingReservation};
