//! Reads entries back from the log files.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_runtime::File;

use crate::{Entry, WalError, group::DataLocation, state::State};

/// Entries that are at most this far apart are fetched with one read.
const MAX_GAP_BYTES: u64 = 32 << 10;

/// Bounds the buffer of one read, which includes padding and the entries of other groups.
const MAX_SPAN_BYTES: u64 = 4 << 20;

/// A snapshot of the locations of consecutive entries. Its file handles keep the files from being
/// recycled.
pub(crate) struct ReadPlan {
    replica_id: ReplicaId,
    spans: Vec<Span>,
    pending_entries: Vec<Entry>,
}

struct Span {
    file: Arc<dyn File>,
    range: Range<u64>,
    /// The index, term and location of each entry.
    entries: Vec<(u64, u64, DataLocation)>,
}

impl ReadPlan {
    pub fn new(
        state: &State,
        replica_id: ReplicaId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Self, WalError> {
        let first_index = indexes.start;
        let group = state
            .groups
            .get(&replica_id)
            .filter(|group| group.get_term(first_index).is_some());
        let group = group.ok_or(WalError::MissingEntry {
            replica_id,
            index: first_index,
        })?;
        let mut plan = Self {
            replica_id,
            spans: Vec::new(),
            pending_entries: Vec::new(),
        };
        let mut total_bytes = 0;
        for index in indexes {
            let mut reserve_bytes = |data_bytes: usize| {
                total_bytes += data_bytes;
                total_bytes <= max_bytes || index == first_index
            };
            match (
                group.get_stored_entry(index),
                group.get_pending_entry(index),
            ) {
                (Some(entry), _) if reserve_bytes(entry.location.length as usize) => {
                    let file = &state.files[&entry.location.file_number].bulk_handle;
                    plan.add_stored_entry(file, index, entry.term, entry.location);
                }
                (_, Some(entry)) if reserve_bytes(entry.data.len()) => {
                    plan.pending_entries.push(entry.clone())
                }
                _ => break,
            }
        }
        Ok(plan)
    }

    pub async fn read_entries(self) -> Result<Vec<Entry>, WalError> {
        let mut entries = Vec::new();
        for span in self.spans {
            let content = span
                .file
                .read_at(
                    span.range.start,
                    (span.range.end - span.range.start) as usize,
                )
                .await?;
            for (index, term, location) in span.entries {
                let data = &content[(location.offset - span.range.start) as usize..]
                    [..location.length as usize];
                let checksum = crc32fast::hash(data);
                if checksum != location.checksum {
                    return Err(WalError::Corrupt(format!(
                        "entry {index} of replica {} in file {} has checksum {checksum:#010x}, expected {:#010x}",
                        self.replica_id, location.file_number, location.checksum
                    )));
                }
                entries.push(Entry {
                    index,
                    term,
                    data: Bytes::copy_from_slice(data),
                });
            }
        }
        entries.extend(self.pending_entries);
        Ok(entries)
    }

    fn add_stored_entry(
        &mut self,
        file: &Arc<dyn File>,
        index: u64,
        term: u64,
        location: DataLocation,
    ) {
        let range = location.offset..location.offset + u64::from(location.length);
        if let Some(span) = self.spans.last_mut()
            && Arc::ptr_eq(&span.file, file)
            && range.start - span.range.end <= MAX_GAP_BYTES
            && range.end - span.range.start <= MAX_SPAN_BYTES
        {
            span.range.end = range.end;
            span.entries.push((index, term, location));
        } else {
            self.spans.push(Span {
                file: file.clone(),
                range,
                entries: vec![(index, term, location)],
            });
        }
    }
}
