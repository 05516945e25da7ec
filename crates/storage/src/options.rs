//! Thresholds of the storage engine.

use std::time::Duration;

/// The defaults suit every deployment. Tests use [`StorageOptions::with_tiny_thresholds`].
#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// The size of the checksummed chunks of a file, which are the unit of transfer.
    pub chunk_bytes: u32,
    /// Vector and payload files are cut at 1/16 of the live data, within these two bounds.
    /// Replicas converge on the same files only if their nodes use the same bounds.
    pub min_record_file_bytes: u64,
    pub max_record_file_bytes: u64,
    /// Unflushed vectors and payloads of all replicas of the node. Above half of this, replicas
    /// flush early; above all of it, `apply` waits. The total stays under 2.25 times this value,
    /// plus the steps that hold working memory. It is reduced to fit `MemoryShare::Memtables`.
    pub memtable_budget_bytes: u64,
    /// The volume of writes after which a checkpoint is due. At most four times as much is
    /// replayed from the WAL after a crash, unless checkpoints lag.
    pub checkpoint_interval_bytes: u64,
    /// The maximum number of rows in one file of a row table. A row with many terms counts as several.
    pub max_row_file_rows: u64,
    /// The number of vectors at which the appendable postings are merged into a segment.
    pub posting_buffer_rows: usize,
    /// More rows are moved into partitioned postings. Bounds the extra memory and the duration of
    /// one merge.
    pub max_segment_rows: usize,
    /// The number of rows in one background read or computation, or in one step of a write.
    pub batch_rows: usize,
    /// The size of the records at which a step of a write ends.
    pub write_step_bytes: usize,
    /// The number of concurrent jobs per node, for each of merging, indexing and compaction.
    pub max_background_jobs: usize,
    /// Background work starts after a random delay of up to this duration, so that the replicas
    /// of a shard do it at different times.
    pub stagger_delay: Duration,
    /// The time without writes after which postings are merged eagerly. A checkpoint is due after
    /// 10 times this duration, and a full merge after 20 times.
    pub idle_delay: Duration,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            chunk_bytes: 1 << 20,
            min_record_file_bytes: 4 << 20,
            max_record_file_bytes: 128 << 20,
            memtable_budget_bytes: 1 << 30,
            checkpoint_interval_bytes: 64 << 20,
            max_row_file_rows: 1 << 18,
            posting_buffer_rows: 512,
            max_segment_rows: 1 << 21,
            batch_rows: 512,
            write_step_bytes: 1 << 20,
            max_background_jobs: 4,
            stagger_delay: Duration::from_millis(200),
            idle_delay: Duration::from_secs(1),
        }
    }
}

impl StorageOptions {
    /// Thresholds at which a few hundred small points exercise every background path.
    pub fn with_tiny_thresholds() -> Self {
        Self {
            chunk_bytes: 1 << 10,
            min_record_file_bytes: 1 << 10,
            max_record_file_bytes: 8 << 10,
            memtable_budget_bytes: 64 << 10,
            checkpoint_interval_bytes: 4 << 10,
            max_row_file_rows: 128,
            posting_buffer_rows: 16,
            max_segment_rows: 1 << 7,
            batch_rows: 32,
            write_step_bytes: 1 << 9,
            max_background_jobs: 2,
            stagger_delay: Duration::from_millis(20),
            idle_delay: Duration::from_millis(200),
        }
    }
}
