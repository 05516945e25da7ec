//! Divides a record log into extents, each of which becomes one file.
//!
//! The extents are a function of the sequence of appends and removals. Neither checkpoints nor
//! restarts nor the progress of background work affect them, so all replicas of a shard converge
//! on files with the same content.

use std::{mem, sync::Arc};

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use liveshard_rows::Row;
use roaring::RoaringTreemap;

use super::{RecordFile, RecordLog};
use crate::StorageOptions;

/// The target file size is the live size divided by this. Many small replicas then buffer little
/// memory, and a large replica has few files.
const FILE_SIZE_DIVISOR: u64 = 16;
/// An extent is collected when more than one in this many of its records is dead.
const GARBAGE_DIVISOR: u64 = 4;
/// It is also collected when more than one in this many of its bytes is dead. With similar record sizes
/// the count decides, as in releases up to 0.2.0, so a rolling upgrade keeps the files of replicas equal.
const GARBAGE_BYTES_DIVISOR: u64 = 3;
/// In a log of at least this many files of the maximum size, each extent has its own limit between
/// those two fractions. Uniform updates would otherwise make all extents of an upload due together.
/// See `journal/decisions/large-replicas.md`.
const MIN_STAGGERED_FILE_COUNT: u64 = 32;
/// Buffered records share allocations of up to this size. Separate ones would lie between the long-lived
/// tree nodes, and leave unusable gaps after each flush; see `journal/decisions/memory.md`.
const BUFFER_BLOCK_BYTES: usize = 128 << 10;

/// The planned content of one file.
#[derive(Clone)]
pub(crate) struct Extent {
    /// The records that were live when the extent was cut or last collected. Never empty.
    pub sequences: Arc<RoaringTreemap>,
    pub first_sequence: u64,
    pub last_sequence: u64,
    pub mean_record_bytes: u64,
}

impl Extent {
    pub fn new(sequences: Arc<RoaringTreemap>, mean_record_bytes: u64) -> Self {
        let (first_sequence, last_sequence) = sequences
            .min()
            .zip(sequences.max())
            .expect("extent is not empty");
        Self {
            sequences,
            first_sequence,
            last_sequence,
            mean_record_bytes,
        }
    }

    /// Whether `dead_count` of its records are more than the limit of this extent.
    fn exceeds_garbage_limit(&self, dead_count: u64, is_staggered: bool) -> bool {
        let stored_count = self.sequences.len();
        let mut max_dead_count = stored_count / GARBAGE_DIVISOR;
        if is_staggered {
            // Replicas must agree on this value, also across releases.
            let fraction = u64::from(crc32fast::hash(&self.first_sequence.to_le_bytes()));
            max_dead_count +=
                ((stored_count / GARBAGE_BYTES_DIVISOR - max_dead_count) * fraction) >> 32;
        }
        dead_count > max_dead_count
    }

    /// The position of the file of `log` that has exactly this content. The extent must be flushed.
    pub fn find_file(&self, log: &RecordLog) -> Option<usize> {
        // The overlapping files contain all of `sequences`, so equal counts imply equal sets.
        let positions = log.find_files(self.first_sequence, self.last_sequence);
        let is_exact = positions.len() == 1
            && log.files[positions.start].get_record_count() == self.sequences.len();
        is_exact.then_some(positions.start)
    }
}

/// The part of a layout that cannot be derived from the live rows.
#[derive(Clone, Default)]
pub(crate) struct LayoutSnapshot {
    /// In ascending, disjoint sequence ranges.
    pub extents: Vec<Extent>,
    /// The first sequence of the tail, which is the part of the log after the last cut.
    pub tail_sequence: u64,
    pub tail_bytes: u64,
}

/// The live records of an extent or of the tail.
#[derive(Clone, Default)]
pub(crate) struct Usage {
    pub live_sequences: RoaringTreemap,
    pub live_bytes: u64,
    /// The size of `Extent::sequences`. Zero for the tail.
    pub planned_bytes: u64,
}

pub(crate) struct Layout {
    pub snapshot: LayoutSnapshot,
    /// One per extent, then that of the tail.
    usages: Vec<Usage>,
    live_count: u64,
    live_bytes: u64,
    /// The unused part of the allocation that holds the latest buffered records.
    buffer_block: BytesMut,
}

impl Layout {
    /// The files of `log` have all records of the extents, and all `live_sequences`, which ascend.
    pub fn new(snapshot: LayoutSnapshot, log: &RecordLog, live_sequences: &[u64]) -> Self {
        let mut layout = Self {
            usages: vec![Usage::default(); snapshot.extents.len() + 1],
            live_count: live_sequences.len() as u64,
            live_bytes: 0,
            buffer_block: BytesMut::new(),
            snapshot,
        };
        let extents = layout.snapshot.extents.iter();
        let last_sequences = extents.map(|extent| extent.last_sequence).chain([u64::MAX]);
        let mut remaining = live_sequences.iter().copied();
        for (usage, last_sequence) in layout.usages.iter_mut().zip(last_sequences) {
            usage.live_sequences =
                collect_sequences(remaining.take_while_ref(|&sequence| sequence <= last_sequence));
            usage.live_bytes = sum_record_bytes(log, &usage.live_sequences);
            layout.live_bytes += usage.live_bytes;
        }
        for (usage, extent) in layout.usages.iter_mut().zip(&layout.snapshot.extents) {
            let dead_sequences = &*extent.sequences - &usage.live_sequences;
            usage.planned_bytes = usage.live_bytes + sum_record_bytes(log, &dead_sequences);
        }
        layout
    }

    pub fn iterate_extents(&self) -> impl Iterator<Item = (&Extent, &Usage)> {
        self.snapshot.extents.iter().zip(&self.usages)
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn get_tail_usage(&self) -> &Usage {
        &self.usages[self.snapshot.extents.len()]
    }

    pub fn is_record_live(&self, sequence: u64) -> bool {
        self.usages[self.find_extent(sequence)]
            .live_sequences
            .contains(sequence)
    }

    pub fn get_tail_files<'a>(&self, log: &'a RecordLog) -> &'a [Arc<RecordFile>] {
        &log.files[log.find_files(self.snapshot.tail_sequence, u64::MAX)]
    }

    /// Whether the files of the tail are due for a collection. They differ between replicas anyway.
    pub fn has_tail_garbage(&self, log: &RecordLog) -> bool {
        let files = self.get_tail_files(log).iter();
        let stored_bytes: u64 = files.map(|file| file.get_footer_offset()).sum();
        stored_bytes.saturating_sub(self.get_tail_usage().live_bytes) * GARBAGE_DIVISOR
            > stored_bytes
    }

    /// Appends the record of `row`. Returns whether that completed an extent.
    pub fn append_record(
        &mut self,
        log: &mut RecordLog,
        row: Row,
        record: &[u8],
        options: &StorageOptions,
    ) -> bool {
        let record_bytes = record.len() as u64;
        self.snapshot.tail_bytes += record_bytes;
        let record = self.copy_record(record, log.active_buffer.size_bytes);
        let sequence = log.append_record(row, record);
        let tail_position = self.snapshot.extents.len();
        self.usages[tail_position].live_sequences.insert(sequence);
        self.usages[tail_position].live_bytes += record_bytes;
        self.live_bytes += record_bytes;
        self.live_count += 1;

        let mean_record_bytes =
            self.snapshot.tail_bytes / (sequence + 1 - self.snapshot.tail_sequence);
        let is_complete =
            self.snapshot.tail_bytes >= self.compute_target_bytes(mean_record_bytes, options);
        if is_complete {
            let usage = &mut self.usages[tail_position];
            usage.planned_bytes = usage.live_bytes;
            let sequences = Arc::new(usage.live_sequences.clone());
            log.seal_buffer(sequences.clone());
            self.snapshot
                .extents
                .push(Extent::new(sequences, mean_record_bytes));
            self.usages.push(Usage::default());
            (self.snapshot.tail_sequence, self.snapshot.tail_bytes) = (sequence + 1, 0);
        }
        is_complete
    }

    fn copy_record(&mut self, record: &[u8], buffered_bytes: u64) -> Bytes {
        if self.buffer_block.capacity() < record.len() {
            // Blocks grow with the buffer, because no budget counts their unused parts.
            let block_bytes = BUFFER_BLOCK_BYTES.min(buffered_bytes as usize / 2);
            // Large records get their own allocation, so at most 1/8 of a block stays unused.
            if record.len() > block_bytes / 8 {
                return Bytes::copy_from_slice(record);
            }
            self.buffer_block = BytesMut::with_capacity(block_bytes);
        }
        self.buffer_block.extend_from_slice(record);
        self.buffer_block.split().freeze()
    }

    /// Seals the active buffer before the next cut. Its file is replaced at that cut.
    pub fn seal_partial_buffer(&mut self, log: &mut RecordLog) {
        self.buffer_block = BytesMut::new();
        let buffered_sequences = log.active_buffer.sequences.clone();
        if !buffered_sequences.is_empty() {
            let mut sequences = self.get_tail_usage().live_sequences.clone();
            sequences.remove_range(..buffered_sequences.start);
            log.seal_buffer(Arc::new(sequences));
        }
    }

    /// Marks a record as dead. Returns whether that made a compaction due.
    pub fn remove_record(
        &mut self,
        log: &RecordLog,
        sequence: u64,
        options: &StorageOptions,
    ) -> bool {
        let position = self.find_extent(sequence);
        let usage = &mut self.usages[position];
        assert!(
            usage.live_sequences.remove(sequence),
            "record {sequence} is not live"
        );
        let record_bytes = log.get_record_len(sequence) as u64;
        usage.live_bytes -= record_bytes;
        self.live_bytes -= record_bytes;
        self.live_count -= 1;
        let Some(extent) = self.snapshot.extents.get(position) else {
            return self.has_tail_garbage(log);
        };
        let dead_count = extent.sequences.len() - usage.live_sequences.len();
        let is_staggered =
            self.live_bytes / MIN_STAGGERED_FILE_COUNT >= options.max_record_file_bytes;
        let is_collection_due = extent.exceeds_garbage_limit(dead_count, is_staggered)
            || (usage.planned_bytes - usage.live_bytes) * GARBAGE_BYTES_DIVISOR
                > usage.planned_bytes;
        if is_collection_due {
            self.collect_extent(position, options);
        }
        is_collection_due
    }

    /// Reduces every extent to its live records.
    pub fn collect_all_extents(&mut self, options: &StorageOptions) {
        let has_dead_record = |(extent, usage): (&Extent, &Usage)| {
            usage.live_sequences.len() < extent.sequences.len()
        };
        loop {
            let Some(position) = self.iterate_extents().position(has_dead_record) else {
                return;
            };
            self.collect_extent(position, options);
        }
    }

    /// Reduces an extent to its live records, together with each neighbor that fits in one file.
    fn collect_extent(&mut self, position: usize, options: &StorageOptions) {
        if self.usages[position].live_sequences.is_empty() {
            self.snapshot.extents.remove(position);
            self.usages.remove(position);
            return;
        }
        let extents = &self.snapshot.extents;
        let target_bytes = self.compute_target_bytes(extents[position].mean_record_bytes, options);
        let mut positions = position..position + 1;
        let mut size_bytes = self.usages[position].live_bytes;
        for neighbor in [position.wrapping_sub(1), position + 1] {
            if neighbor < extents.len()
                && size_bytes + self.usages[neighbor].live_bytes <= target_bytes
            {
                size_bytes += self.usages[neighbor].live_bytes;
                positions = positions.start.min(neighbor)..positions.end.max(neighbor + 1);
            }
        }
        let mut live_sequences = RoaringTreemap::new();
        for usage in &mut self.usages[positions.clone()] {
            live_sequences |= mem::take(&mut usage.live_sequences);
        }
        let extent = Extent::new(
            Arc::new(live_sequences.clone()),
            size_bytes / live_sequences.len(),
        );
        self.snapshot.extents.splice(positions.clone(), [extent]);
        let usage = Usage {
            live_sequences,
            live_bytes: size_bytes,
            planned_bytes: size_bytes,
        };
        self.usages.splice(positions, [usage]);
    }

    /// Returns the number of extents for a sequence of the tail.
    fn find_extent(&self, sequence: u64) -> usize {
        self.snapshot
            .extents
            .partition_point(|extent| extent.last_sequence < sequence)
    }

    /// The estimate from `mean_record_bytes` gives the same cuts as in releases up to 0.2.0. It is bounded,
    /// because it can be far too high with mixed record sizes.
    fn compute_target_bytes(&self, mean_record_bytes: u64, options: &StorageOptions) -> u64 {
        ((self.live_count * mean_record_bytes).min(2 * self.live_bytes) / FILE_SIZE_DIVISOR)
            .clamp(options.min_record_file_bytes, options.max_record_file_bytes)
    }
}

/// Like `collect`, which looks up the containers of each sequence. `sequences` must ascend.
pub(crate) fn collect_sequences(sequences: impl Iterator<Item = u64>) -> RoaringTreemap {
    let groups = sequences.chunk_by(|sequence| (sequence >> 32) as u32);
    RoaringTreemap::from_bitmaps(
        (groups.into_iter())
            .map(|(high_bits, group)| (high_bits, group.map(|sequence| sequence as u32).collect())),
    )
}

/// All `sequences` are in the files of `log`.
fn sum_record_bytes(log: &RecordLog, sequences: &RoaringTreemap) -> u64 {
    let (mut sequences, mut byte_count) = (sequences.iter().peekable(), 0);
    while let Some(&first_sequence) = sequences.peek() {
        let file = log.find_file(first_sequence);
        let is_in_file = |&sequence: &u64| sequence <= file.last_sequence;
        byte_count += file.sum_record_bytes(sequences.peeking_take_while(is_in_file));
    }
    byte_count
}
