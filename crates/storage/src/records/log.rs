//! The files and buffers of a record log, as one view sees them.

use std::{
    iter, mem,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use liveshard_rows::{Row, SharedArray};
use roaring::RoaringTreemap;

use super::RecordFile;

#[derive(Clone, Default)]
pub(crate) struct Buffer {
    pub sequences: Range<u64>,
    pub size_bytes: u64,
    records: SharedArray<Bytes, 16>,
}

pub(crate) struct SealedBuffer {
    pub buffer: Buffer,
    /// The records of the file that replaces the buffer. If the buffer ends an extent, these are
    /// the records of the whole extent, and the file also replaces the extent's earlier files.
    pub flushed_sequences: Arc<RoaringTreemap>,
    /// Set by the flush. The inner value is `None` if `flushed_sequences` is empty.
    pub file: OnceLock<Option<Arc<RecordFile>>>,
}

/// `files`, `sealed_buffers` and `active_buffer` cover ascending, disjoint sequence ranges, and
/// contain every live record.
#[derive(Clone, Default)]
pub(crate) struct RecordLog {
    pub sequences: SharedArray<u64, 126>,
    pub files: Arc<Vec<Arc<RecordFile>>>,
    pub sealed_buffers: Arc<Vec<Arc<SealedBuffer>>>,
    pub active_buffer: Buffer,
    buffered_bytes: u64,
}

/// The memory that a buffered record needs besides its content.
const RECORD_OVERHEAD_BYTES: u64 = 96;
/// The memory of a record in an open file: its sequence, its offset and its checksum.
const FOOTER_ENTRY_BYTES: u64 = 12;
const MAX_BATCH_BYTES: usize = 4 << 20;

impl RecordLog {
    /// Returns a log without rows, for reads by sequence.
    pub fn from_files(files: Vec<Arc<RecordFile>>) -> Self {
        Self {
            files: Arc::new(files),
            ..Self::default()
        }
    }

    /// Whether a file or a buffer has the record, which may be dead.
    pub fn has_record(&self, sequence: u64) -> bool {
        (self.iterate_buffers()).any(|buffer| buffer.sequences.contains(&sequence))
            || (self.files[self.find_files(sequence, sequence)].iter())
                .any(|file| file.has_record(sequence))
    }

    fn iterate_buffers(&self) -> impl Iterator<Item = &Buffer> {
        let sealed_buffers = self.sealed_buffers.iter().map(|sealed| &sealed.buffer);
        sealed_buffers.chain([&self.active_buffer])
    }

    /// The memory that `newer`, a later state of this log, does not share.
    pub fn estimate_unshared_bytes(&self, newer: &Self) -> u64 {
        let flushed_buffers = self.iterate_buffers().filter(|buffer| {
            !(newer.iterate_buffers()).any(|other| other.sequences.start == buffer.sequences.start)
        });
        let mut byte_count: u64 = flushed_buffers.map(|buffer| buffer.size_bytes).sum();
        if !Arc::ptr_eq(&self.files, &newer.files) {
            for file in self.files.iter() {
                let others =
                    &newer.files[newer.find_files(file.first_sequence, file.last_sequence)];
                if !others.iter().any(|other| Arc::ptr_eq(file, other)) {
                    byte_count += file.get_record_count() * FOOTER_ENTRY_BYTES;
                }
            }
        }
        byte_count + self.sequences.estimate_unshared_bytes(&newer.sequences) as u64
    }

    pub fn get_sequence(&self, row: Row) -> u64 {
        *self.sequences.get(row).expect("row has a record")
    }

    pub fn get_buffered_bytes(&self) -> u64 {
        self.buffered_bytes
    }

    /// Returns `rows` in the order in which their records lie on disk.
    pub fn sort_rows(&self, rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_cached_key(|&row| self.get_sequence(row));
        rows
    }

    pub(super) fn append_record(&mut self, row: Row, record: Bytes) -> u64 {
        let buffer = &mut self.active_buffer;
        let sequence = buffer.sequences.end;
        let size_bytes = record.len() as u64 + RECORD_OVERHEAD_BYTES;
        *buffer
            .records
            .get_mut((sequence - buffer.sequences.start) as u32) = record;
        buffer.sequences.end += 1;
        buffer.size_bytes += size_bytes;
        self.buffered_bytes += size_bytes;
        *self.sequences.get_mut(row) = sequence;
        sequence
    }

    pub(super) fn seal_buffer(&mut self, flushed_sequences: Arc<RoaringTreemap>) {
        let buffer = mem::take(&mut self.active_buffer);
        self.active_buffer.sequences = buffer.sequences.end..buffer.sequences.end;
        Arc::make_mut(&mut self.sealed_buffers).push(Arc::new(SealedBuffer {
            buffer,
            flushed_sequences,
            file: OnceLock::new(),
        }));
    }

    /// Replaces each sealed buffer that has been flushed with its file.
    pub fn release_flushed_buffers(&mut self) {
        while let Some(file) = self
            .sealed_buffers
            .first()
            .and_then(|sealed| sealed.file.get().cloned())
        {
            let sealed = Arc::make_mut(&mut self.sealed_buffers).remove(0);
            self.buffered_bytes -= sealed.buffer.size_bytes;
            if let Some(file) = file {
                self.replace_files(file);
            }
        }
    }

    /// Inserts `file` in place of the files whose sequence ranges overlap its own.
    pub fn replace_files(&mut self, file: Arc<RecordFile>) {
        let positions = self.find_files(file.first_sequence, file.last_sequence);
        Arc::make_mut(&mut self.files).splice(positions, [file]);
    }

    /// The positions of the files that overlap an inclusive sequence range.
    pub fn find_files(&self, first_sequence: u64, last_sequence: u64) -> Range<usize> {
        let start = self
            .files
            .partition_point(|file| file.last_sequence < first_sequence);
        start
            ..self
                .files
                .partition_point(|file| file.first_sequence <= last_sequence)
    }

    pub fn get_record_len(&self, sequence: u64) -> usize {
        if let Some(record) = self.find_buffered_record(sequence) {
            return record.len();
        }
        let (range, _) = self.find_file(sequence).locate_record(sequence);
        (range.end - range.start) as usize
    }

    /// Splits `items` into batches of at most `max_count`. A batch also ends once its records
    /// reach `MAX_BATCH_BYTES`.
    pub fn split_batches<'a, T: Copy>(
        &self,
        mut items: &'a [T],
        max_count: usize,
        get_sequence: impl Fn(T) -> u64,
    ) -> impl Iterator<Item = &'a [T]> {
        iter::from_fn(move || {
            let (mut count, mut size_bytes) = (0, 0);
            while count < items.len().min(max_count) && size_bytes < MAX_BATCH_BYTES {
                size_bytes += self.get_record_len(get_sequence(items[count]));
                count += 1;
            }
            items.split_off(..count).filter(|batch| !batch.is_empty())
        })
    }

    pub(super) fn find_file(&self, sequence: u64) -> &Arc<RecordFile> {
        &self.files[self
            .files
            .partition_point(|file| file.last_sequence < sequence)]
    }

    /// Whether the record of `row` can be read without I/O.
    pub fn is_buffered(&self, row: Row) -> bool {
        self.find_buffered_record(self.get_sequence(row)).is_some()
    }

    pub(super) fn find_buffered_record(&self, sequence: u64) -> Option<&Bytes> {
        let position = self
            .sealed_buffers
            .partition_point(|sealed| sealed.buffer.sequences.end <= sequence);
        let buffer = self
            .sealed_buffers
            .get(position)
            .map_or(&self.active_buffer, |sealed| &sealed.buffer);
        buffer
            .records
            .get(sequence.checked_sub(buffer.sequences.start)? as u32)
    }
}
