//! A file of records in sequence order.
//!
//! The records start at offset 0 and have no framing, so a vector spans as few pages as possible.
//! The magic, the format version and the checksum of each record are in a footer.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use liveshard_model::Result;
use liveshard_runtime::{BulkClass, CachePolicy, File, FileFormat, Pool, Runtime};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{ReadPriority, RecordLog, ascending_list::AscendingList};
use crate::{
    StoredFile,
    files::{FileDirectory, FileWriter},
};

const FOOTER_FORMAT: FileFormat = FileFormat {
    magic: *b"LSRECORD",
    version: 1,
};

#[derive(Serialize, Deserialize)]
struct FooterEntry {
    /// The difference from the previous sequence, or from 0.
    sequence_increment: u64,
    length_bytes: u64,
    checksum: u32,
}

/// Whether the sequences ascend and the records end at `footer_offset`.
fn is_footer_valid(footer: &[FooterEntry], footer_offset: u64) -> bool {
    let sum_field = |get_field: fn(&FooterEntry) -> u64| {
        footer.iter().map(get_field).try_fold(0, u64::checked_add)
    };
    !footer.is_empty()
        && footer[1..].iter().all(|entry| entry.sequence_increment > 0)
        && sum_field(|entry| entry.sequence_increment).is_some()
        && sum_field(|entry| entry.length_bytes) == Some(footer_offset)
}

fn decode_footer(footer_bytes: &[u8], footer_offset: u64) -> io::Result<Vec<FooterEntry>> {
    let footer: Vec<FooterEntry> = FOOTER_FORMAT.decode_value(footer_bytes)?;
    match is_footer_valid(&footer, footer_offset) {
        true => Ok(footer),
        false => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "the footer does not describe the records",
        )),
    }
}

/// The length in bytes and the checksum of a record.
pub(crate) type RecordSummary = (u64, u32);

/// Returns the sequence and the summary of each record of a file.
pub(crate) fn decode_record_summaries(
    footer_bytes: &[u8],
    footer_offset: u64,
) -> io::Result<impl Iterator<Item = (u64, RecordSummary)> + use<>> {
    let entries = decode_footer(footer_bytes, footer_offset)?.into_iter();
    Ok(entries.scan(0, |sequence, entry| {
        *sequence += entry.sequence_increment;
        Some((*sequence, (entry.length_bytes, entry.checksum)))
    }))
}

pub(crate) struct RecordWriter {
    runtime: Runtime,
    writer: FileWriter,
    footer: Vec<FooterEntry>,
    previous_sequence: u64,
}

impl RecordWriter {
    pub async fn create(directory: &FileDirectory, class: BulkClass) -> Result<Self> {
        Ok(Self {
            runtime: directory.runtime.clone(),
            writer: FileWriter::create(directory, class, CachePolicy::Retain).await?,
            footer: Vec::new(),
            previous_sequence: 0,
        })
    }

    /// `sequences` has one element for each of `records`, and ascends across all calls.
    pub async fn append_records(mut self, sequences: &[u64], records: Vec<Bytes>) -> Result<Self> {
        let job = move || {
            let summaries = records
                .iter()
                .map(|record| (record.len() as u64, crc32fast::hash(record)));
            (summaries.collect_vec(), Bytes::from(records.concat()))
        };
        let (summaries, content) = self.runtime.run_blocking(self.writer.pool, job).await;
        for (&sequence, (length_bytes, checksum)) in sequences.iter().zip(summaries) {
            self.footer.push(FooterEntry {
                sequence_increment: sequence - self.previous_sequence,
                length_bytes,
                checksum,
            });
            self.previous_sequence = sequence;
        }
        self.writer = self.writer.append_bytes(content).await?;
        Ok(self)
    }

    pub async fn finish_file(self) -> Result<Arc<RecordFile>> {
        let job = move || FOOTER_FORMAT.encode_value(&self.footer);
        let pool = self.writer.pool;
        let footer_bytes = self.runtime.run_blocking(pool, job).await;
        let writer = self.writer.append_bytes(footer_bytes.clone()).await?;
        RecordFile::from_footer(writer.finish_or_repair_file().await?, footer_bytes, pool).await
    }
}

/// An open record file with its footer in memory. It has at least one record.
pub(crate) struct RecordFile {
    /// Closed before `stored_file` is dropped: only a file without handles is deleted in steps.
    pub handle: Arc<dyn File>,
    pub stored_file: Arc<StoredFile>,
    pub first_sequence: u64,
    pub last_sequence: u64,
    sequences: AscendingList,
    /// One per record, then the offset of the footer.
    offsets: AscendingList,
    checksums: Box<[u32]>,
}

impl RecordFile {
    /// Copies the records `sequences` of `log` into a new file, which stays in the page cache.
    /// The content depends only on those records and their sequences.
    pub async fn create(
        directory: &FileDirectory,
        log: &RecordLog,
        sequences: &RoaringTreemap,
        class: BulkClass,
        batch_rows: usize,
    ) -> Result<Arc<Self>> {
        let sequences: Vec<u64> = sequences.iter().collect();
        let mut writer = RecordWriter::create(directory, class).await?;
        for batch in log.split_batches(&sequences, batch_rows, |sequence| sequence) {
            let records = log.read_sequences(batch, ReadPriority::Bulk).await?;
            writer = writer.append_records(batch, records).await?;
        }
        writer.finish_file().await
    }

    pub async fn open(stored_file: Arc<StoredFile>, footer_offset: u64) -> Result<Arc<Self>> {
        let report_error = |error| stored_file.report_error(error);
        let bulk_io = stored_file.get_runtime().get_bulk_io();
        let reader = bulk_io
            .open_reader(&stored_file.get_path(), BulkClass::Flush)
            .await
            .map_err(report_error)?;
        stored_file.verify_size(reader.get_len())?;
        let footer_length = reader.get_len().saturating_sub(footer_offset) as usize;
        let footer_bytes = reader
            .read_at(footer_offset, footer_length)
            .await
            .map_err(report_error)?;
        Self::from_footer(stored_file, footer_bytes, Pool::Background).await
    }

    async fn from_footer(
        stored_file: Arc<StoredFile>,
        footer_bytes: Bytes,
        pool: Pool,
    ) -> Result<Arc<Self>> {
        let runtime = stored_file.get_runtime().clone();
        let handle = runtime.get_disk().open_file(&stored_file.get_path()).await;
        let handle = handle.map_err(|error| stored_file.report_error(error))?;
        let job = move || {
            let footer_offset = stored_file.get_descriptor().size_bytes - footer_bytes.len() as u64;
            let footer = decode_footer(&footer_bytes, footer_offset)
                .map_err(|error| stored_file.report_error(error))?;
            let sequences =
                AscendingList::from_increments(footer.iter().map(|entry| entry.sequence_increment));
            let lengths = footer.iter().map(|entry| entry.length_bytes);
            Ok(Arc::new(Self {
                stored_file,
                handle,
                first_sequence: sequences.get_value(0),
                last_sequence: sequences.get_value(footer.len() - 1),
                sequences,
                offsets: AscendingList::from_increments([0].into_iter().chain(lengths)),
                checksums: footer.iter().map(|entry| entry.checksum).collect(),
            }))
        };
        runtime.run_blocking(pool, job).await
    }

    pub fn get_record_count(&self) -> u64 {
        self.checksums.len() as u64
    }

    pub fn get_footer_offset(&self) -> u64 {
        self.offsets.get_value(self.checksums.len())
    }

    pub fn iterate_record_lengths(&self) -> impl Iterator<Item = u64> {
        (0..self.checksums.len())
            .map(|index| self.offsets.get_value(index + 1) - self.offsets.get_value(index))
    }

    /// `sequences` ascend, and are records of this file.
    pub fn sum_record_bytes(&self, sequences: impl Iterator<Item = u64>) -> u64 {
        let mut records = self.iterate_sequences().zip(self.iterate_record_lengths());
        let find_length = |sequence| {
            let record = records.find(|&(stored, _)| stored == sequence);
            record.expect("the file has the record").1
        };
        sequences.map(find_length).sum()
    }

    pub fn iterate_sequences(&self) -> impl Iterator<Item = u64> {
        (0..self.checksums.len()).map(|index| self.sequences.get_value(index))
    }

    pub fn has_record(&self, sequence: u64) -> bool {
        (self.first_sequence..=self.last_sequence).contains(&sequence)
            && self.sequences.search_value(sequence).is_some()
    }

    /// Returns the byte range and the checksum of a record of this file.
    pub fn locate_record(&self, sequence: u64) -> (Range<u64>, u32) {
        let index = self.sequences.find_index(sequence);
        (
            self.offsets.get_value(index)..self.offsets.get_value(index + 1),
            self.checksums[index],
        )
    }
}
