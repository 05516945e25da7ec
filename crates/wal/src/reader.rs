//! Reads entries back from the log files.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_runtime::{Backoff, File};
use parking_lot::Mutex;

use crate::{Entry, WalError, group::DataLocation, state::State};

/// Entries that are at most this far apart are fetched with one read.
const MAX_GAP_BYTES: u64 = 32 << 10;

/// Bounds the buffer of one read, which includes padding and the entries of other groups.
const MAX_SPAN_BYTES: u64 = 4 << 20;

/// A file counts as damaged once a read of it has failed for this long.
const READ_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(1));

/// A snapshot of the locations of consecutive entries. Its file handles keep the files from being
/// recycled.
pub(crate) struct ReadPlan {
    replica_id: ReplicaId,
    spans: Vec<Span>,
    pending_entries: Vec<Entry>,
}

struct Span {
    file_number: u64,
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

    /// Records a damaged file in `state`.
    pub async fn read_entries(self, state: &Mutex<State>) -> Result<Vec<Entry>, WalError> {
        let mut entries = Vec::new();
        for span in self.spans {
            let read =
                READ_BACKOFF.retry_operation(|| span.read_entries(self.replica_id), |_| true);
            entries.extend(read.await.inspect_err(|error| {
                let (file_number, mut state) = (span.file_number, state.lock());
                if state.damaged_file_number < Some(file_number) {
                    // The same fault may have damaged parts of later files that no reader visits.
                    state.damaged_file_number = state.files.keys().last().copied();
                    drop(state);
                    tracing::error!(file_number, %error, "a WAL file is damaged; checkpoints will replace its entries");
                }
            })?);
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
            && span.file_number == location.file_number
            && (span.range.end..=span.range.end + MAX_GAP_BYTES).contains(&range.start)
            && range.end - span.range.start <= MAX_SPAN_BYTES
        {
            span.range.end = range.end;
            span.entries.push((index, term, location));
        } else {
            self.spans.push(Span {
                file_number: location.file_number,
                file: file.clone(),
                range,
                entries: vec![(index, term, location)],
            });
        }
    }
}

impl Span {
    async fn read_entries(&self, replica_id: ReplicaId) -> Result<Vec<Entry>, WalError> {
        let Range { start, end } = self.range;
        let content = match self.file.read_at(start, (end - start) as usize).await {
            // A bad sector may lie between the entries, in a batch whose mirror has replaced it.
            Err(_) if self.entries.len() > 1 => None,
            result => Some(result?),
        };
        let mut entries = Vec::with_capacity(self.entries.len());
        for &(index, term, location) in &self.entries {
            let length = location.length as usize;
            let data = Bytes::copy_from_slice(&match &content {
                Some(content) => content
                    .slice((location.offset - start) as usize..)
                    .slice(..length),
                None => self.file.read_at(location.offset, length).await?,
            });
            let checksum = crc32fast::hash(&data);
            if checksum != location.checksum {
                return Err(WalError::Corrupt(format!(
                    "entry {index} of replica {replica_id} in file {} has checksum {checksum:#010x}, expected {:#010x}",
                    self.file_number, location.checksum
                )));
            }
            entries.push(Entry { index, term, data });
        }
        Ok(entries)
    }
}
