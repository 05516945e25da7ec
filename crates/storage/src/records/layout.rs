//! Divides a record log into extents, each of which becomes one file.
//!
//! The extents are a function of the sequence of appends and removals. Neither checkpoints nor
//! restarts nor the progress of background work affect them, so all replicas of a shard converge
//! on files with the same content.

use std::{mem, sync::Arc};

use bytes::{Bytes, BytesMut};
use liveshard_rows::Row;
use roaring::RoaringTreemap;

use super::RecordLog;
use crate::StorageOptions;

/// The target file size is the live size divided by this. Many small replicas then buffer little
/// memory, and a large replica has few files.
const FILE_SIZE_DIVISOR: u64 = 16;
/// An extent is collected when more than one in this many of its records is dead.
const GARBAGE_DIVISOR: u64 = 4;
/// Buffered records share allocations of up to this size. Separate ones would lie between the long-lived
/// tree nodes, and leave unusable gaps after each flush; see `journal/memory.md`.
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

pub(crate) struct Layout {
    pub snapshot: LayoutSnapshot,
    /// The live records of each extent, then those of the tail.
    live_sequences: Vec<RoaringTreemap>,
    live_count: u64,
    /// The unused part of the allocation that holds the latest buffered records.
    buffer_block: BytesMut,
}

impl Layout {
    pub fn new(snapshot: LayoutSnapshot, live_sequences: impl Iterator<Item = u64>) -> Self {
        let mut layout = Self {
            live_sequences: vec![RoaringTreemap::new(); snapshot.extents.len() + 1],
            live_count: 0,
            buffer_block: BytesMut::new(),
            snapshot,
        };
        for sequence in live_sequences {
            let position = layout.find_extent(sequence);
            layout.live_sequences[position].insert(sequence);
            layout.live_count += 1;
        }
        layout
    }

    /// Appends the record of `row`. Returns whether that completed an extent.
    pub fn append_record(
        &mut self,
        log: &mut RecordLog,
        row: Row,
        record: &[u8],
        options: &StorageOptions,
    ) -> bool {
        self.snapshot.tail_bytes += record.len() as u64;
        let record = self.copy_record(record, log.active_buffer.size_bytes);
        let sequence = log.append_record(row, record);
        let tail_position = self.snapshot.extents.len();
        self.live_sequences[tail_position].insert(sequence);
        self.live_count += 1;

        let mean_record_bytes =
            self.snapshot.tail_bytes / (sequence + 1 - self.snapshot.tail_sequence);
        let is_complete =
            self.snapshot.tail_bytes >= self.compute_target_bytes(mean_record_bytes, options);
        if is_complete {
            let sequences = Arc::new(self.live_sequences[tail_position].clone());
            log.seal_buffer(sequences.clone());
            self.snapshot
                .extents
                .push(Extent::new(sequences, mean_record_bytes));
            self.live_sequences.push(RoaringTreemap::new());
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
            let mut sequences = self.live_sequences[self.snapshot.extents.len()].clone();
            sequences.remove_range(..buffered_sequences.start);
            log.seal_buffer(Arc::new(sequences));
        }
    }

    /// Marks a record as dead. Returns whether that changed the extents.
    pub fn remove_record(&mut self, sequence: u64, options: &StorageOptions) -> bool {
        let position = self.find_extent(sequence);
        assert!(
            self.live_sequences[position].remove(sequence),
            "record {sequence} is not live"
        );
        self.live_count -= 1;
        let is_collection_due = self.snapshot.extents.get(position).is_some_and(|extent| {
            let stored_count = extent.sequences.len();
            (stored_count - self.live_sequences[position].len()) * GARBAGE_DIVISOR > stored_count
        });
        if is_collection_due {
            self.collect_extent(position, options);
        }
        is_collection_due
    }

    /// Reduces an extent to its live records, together with each neighbor that fits in one file.
    fn collect_extent(&mut self, position: usize, options: &StorageOptions) {
        if self.live_sequences[position].is_empty() {
            self.snapshot.extents.remove(position);
            self.live_sequences.remove(position);
            return;
        }
        let extents = &self.snapshot.extents;
        let estimate_bytes = |position: usize| {
            self.live_sequences[position].len() * extents[position].mean_record_bytes
        };
        let target_bytes = self.compute_target_bytes(extents[position].mean_record_bytes, options);
        let mut positions = position..position + 1;
        let mut size_bytes = estimate_bytes(position);
        for neighbor in [position.wrapping_sub(1), position + 1] {
            if neighbor < extents.len() && size_bytes + estimate_bytes(neighbor) <= target_bytes {
                size_bytes += estimate_bytes(neighbor);
                positions = positions.start.min(neighbor)..positions.end.max(neighbor + 1);
            }
        }
        let mut sequences = RoaringTreemap::new();
        for live_sequences in &mut self.live_sequences[positions.clone()] {
            sequences |= mem::take(live_sequences);
        }
        let extent = Extent::new(Arc::new(sequences.clone()), size_bytes / sequences.len());
        self.snapshot.extents.splice(positions.clone(), [extent]);
        self.live_sequences.splice(positions, [sequences]);
    }

    /// Returns the number of extents for a sequence of the tail.
    fn find_extent(&self, sequence: u64) -> usize {
        self.snapshot
            .extents
            .partition_point(|extent| extent.last_sequence < sequence)
    }

    fn compute_target_bytes(&self, mean_record_bytes: u64, options: &StorageOptions) -> u64 {
        (self.live_count * mean_record_bytes / FILE_SIZE_DIVISOR)
            .clamp(options.min_record_file_bytes, options.max_record_file_bytes)
    }
}
