//! Verified reads of records. Neighbors in a file share one disk read.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_model::Result;
use liveshard_rows::{Row, prefetch_address};
use liveshard_runtime::{BulkClass, read_file_ranges};

use super::{RecordFile, RecordLog};

/// A record may extend one of this many preceding reads: consecutive ids alternate between shards.
const EXTENSIBLE_READ_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(crate) enum ReadPriority {
    Foreground,
    Bulk,
}

/// A bulk read includes a gap of up to this size between two of its records.
const MAX_BULK_GAP_BYTES: u64 = 32 << 10;

impl RecordLog {
    pub async fn read_rows(&self, rows: &[Row], priority: ReadPriority) -> Result<Vec<Bytes>> {
        let rows: Vec<_> = rows.iter().map(|&row| (self, row)).collect();
        Self::read_scattered_rows(&rows, priority).await
    }

    /// The memory that a bulk read of `rows` holds, including the records between them. The rows are in
    /// disk order, and all records have about the size of the first.
    pub fn estimate_bulk_read_bytes(&self, rows: &[Row]) -> u64 {
        let sequences = rows.iter().map(|&row| self.get_sequence(row));
        let first_sequence = sequences.clone().next();
        let record_bytes =
            first_sequence.map_or(0, |sequence| self.get_record_len(sequence) as u64);
        let gaps = (sequences.tuple_windows())
            .map(|(previous, next)| (next - previous - 1).saturating_mul(record_bytes));
        let gap_bytes: u64 = gaps.filter(|&bytes| bytes <= MAX_BULK_GAP_BYTES).sum();
        rows.len() as u64 * record_bytes + gap_bytes
    }

    /// Like `read_rows`, for rows of any logs.
    pub async fn read_scattered_rows(
        rows: &[(&Self, Row)],
        priority: ReadPriority,
    ) -> Result<Vec<Bytes>> {
        let sequences: Vec<_> = rows
            .iter()
            .map(|&(log, row)| (log, log.get_sequence(row)))
            .collect();
        Self::read_records(&sequences, priority).await
    }

    /// Returns the records in the order of `sequences`. Each record from a file is verified.
    pub async fn read_sequences(
        &self,
        sequences: &[u64],
        priority: ReadPriority,
    ) -> Result<Vec<Bytes>> {
        let sequences: Vec<_> = sequences.iter().map(|&sequence| (self, sequence)).collect();
        Self::read_records(&sequences, priority).await
    }

    async fn read_records(
        sequences: &[(&Self, u64)],
        priority: ReadPriority,
    ) -> Result<Vec<Bytes>> {
        let (max_gap_bytes, max_parallel_reads) = match priority {
            ReadPriority::Foreground => (0, usize::MAX),
            ReadPriority::Bulk => (MAX_BULK_GAP_BYTES, 8),
        };
        let mut records = vec![Bytes::new(); sequences.len()];
        // Each step of the lookup is a loop of its own, so that the cache misses of different
        // records overlap.
        let mut files = Vec::with_capacity(sequences.len());
        for (output_index, &(log, sequence)) in sequences.iter().enumerate() {
            match log.find_buffered_record(sequence) {
                Some(record) => records[output_index] = record.clone(),
                None => files.push((output_index, log.find_file(sequence))),
            }
        }
        let mut requests = Vec::with_capacity(files.len());
        for (output_index, file) in files {
            prefetch_address(Arc::as_ptr(&file.handle).cast::<u8>());
            let (range, checksum) = file.locate_record(sequences[output_index].1);
            requests.push((
                file,
                RecordRequest {
                    output_index,
                    range,
                    checksum,
                },
            ));
        }
        let mut reads: Vec<RangeRead> = Vec::with_capacity(requests.len());
        for (file, request) in requests {
            let range = request.range.clone();
            let mut recent_reads = reads.iter_mut().rev().take(EXTENSIBLE_READ_COUNT);
            match recent_reads.find(|read| Arc::ptr_eq(read.file, file)) {
                Some(read)
                    if (read.range.end..=read.range.end + max_gap_bytes).contains(&range.start) =>
                {
                    read.range.end = range.end;
                    read.later_requests.push(request);
                }
                _ => reads.push(RangeRead {
                    file,
                    range,
                    first_request: request,
                    later_requests: Vec::new(),
                }),
            }
        }
        for reads in reads.chunks(max_parallel_reads) {
            for (read, content) in reads.iter().zip(read_contents(reads, priority).await?) {
                if read.extract_records(content, &mut records).is_err() {
                    let content = Box::pin(read.read_device_content(priority)).await?;
                    read.extract_records(content, &mut records)?;
                }
            }
        }
        Ok(records)
    }
}

async fn read_contents(reads: &[RangeRead<'_>], priority: ReadPriority) -> Result<Vec<Bytes>> {
    match priority {
        ReadPriority::Foreground => {
            let ranges = (reads.iter()).map(|read| (&*read.file.handle, read.range.clone()));
            let contents = read_file_ranges(&Vec::from_iter(ranges)).await;
            contents.map_err(|(index, error)| reads[index].file.stored_file.report_error(error))
        }
        ReadPriority::Bulk => try_join_all(reads.iter().map(RangeRead::read_in_bulk)).await,
    }
}

struct RecordRequest {
    output_index: usize,
    range: Range<u64>,
    checksum: u32,
}

/// One disk read that covers neighboring records.
struct RangeRead<'a> {
    file: &'a Arc<RecordFile>,
    range: Range<u64>,
    first_request: RecordRequest,
    later_requests: Vec<RecordRequest>,
}

impl RangeRead<'_> {
    async fn read_in_bulk(&self) -> Result<Bytes> {
        let stored_file = &self.file.stored_file;
        let (bulk_io, path) = (
            stored_file.get_runtime().get_bulk_io(),
            stored_file.get_path(),
        );
        let content = bulk_io.read_range(&path, self.range.clone(), BulkClass::Compaction);
        (content.await).map_err(|error| stored_file.report_error(error))
    }

    /// Replaces the cached pages, which can be corrupt while the device's copy is intact.
    async fn read_device_content(&self, priority: ReadPriority) -> Result<Bytes> {
        self.file
            .handle
            .evict_cached_pages(self.range.clone())
            .await?;
        Ok((read_contents(std::slice::from_ref(self), priority).await?).remove(0))
    }

    fn extract_records(&self, content: Bytes, records: &mut [Bytes]) -> Result<()> {
        // The first slice of `content` would allocate a reference count.
        if self.later_requests.is_empty() {
            return self.store_record(&self.first_request, content, records);
        }
        for request in [&self.first_request]
            .into_iter()
            .chain(&self.later_requests)
        {
            let [start, end] = [request.range.start, request.range.end]
                .map(|offset| (offset - self.range.start) as usize);
            self.store_record(request, content.slice(start..end), records)?;
        }
        Ok(())
    }

    fn store_record(
        &self,
        request: &RecordRequest,
        record: Bytes,
        records: &mut [Bytes],
    ) -> Result<()> {
        let RecordRequest {
            output_index,
            range,
            checksum,
        } = request;
        let actual = crc32fast::hash(&record);
        if actual != *checksum {
            return Err(self.file.stored_file.report_error(format!(
                "checksum of bytes {range:?} is {actual:#010x}, expected {checksum:#010x}"
            )));
        }
        records[*output_index] = record;
        Ok(())
    }
}
