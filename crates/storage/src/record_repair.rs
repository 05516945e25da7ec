//! Rewrites a corrupt record file that no other replica can replace, one record at a time.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use liveshard_model::{Payload, PointId, Result, VectorName};
use liveshard_runtime::{BulkClass, Pool};
use serde::{Deserialize, Serialize};

use crate::{
    ReplicaStore, View,
    records::{ReadPriority, RecordFile, RecordLog, RecordWriter},
    state::PAYLOAD_LOG_NUMBER,
};

/// Identifies a record on the replicas of a shard that descend from the same files.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordDescriptor {
    log_number: usize,
    sequence: u64,
    length_bytes: u64,
    checksum: u32,
}

impl RecordDescriptor {
    fn is_match(&self, record: &[u8]) -> bool {
        record.len() as u64 == self.length_bytes && crc32fast::hash(record) == self.checksum
    }

    async fn read_match(&self, log: &RecordLog, sequence: u64) -> Option<Bytes> {
        let sequences = [sequence];
        let records = (log.read_sequences(&sequences, ReadPriority::Foreground)).await;
        records.ok()?.pop().filter(|record| self.is_match(record))
    }
}

/// Identifies a live record on all replicas. Those that a split has derived number their records differently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordOwner {
    id: PointId,
    /// `None` for the payload.
    vector_name: Option<VectorName>,
}

/// Returns the owner of each live record of `file` by its sequence.
fn list_owners(view: &View, log_number: usize, file: &RecordFile) -> BTreeMap<u64, RecordOwner> {
    let column = (log_number.checked_sub(1)).map(|index| &view.columns[index]);
    let (log, rows) = match column {
        None => (&view.payloads, view.get_live_rows()),
        Some(column) => (&column.log, &column.rows),
    };
    let rows = rows
        .iter()
        .filter(|&row| file.has_record(log.get_sequence(row)));
    BTreeMap::from_iter(rows.map(|row| {
        let owner = RecordOwner {
            id: view.get_id(row),
            vector_name: column.map(|column| column.get_name().into()),
        };
        (log.get_sequence(row), owner)
    }))
}

impl ReplicaStore {
    /// Returns the current record of `owner`, if it is intact and has the content of `descriptor`.
    pub async fn read_owned_record(
        &self,
        descriptor: RecordDescriptor,
        owner: &RecordOwner,
    ) -> Option<Bytes> {
        let view = self.load_view();
        let row = view.find_row(owner.id)?;
        let log = match &owner.vector_name {
            None => &view.payloads,
            Some(name) => {
                &(view.get_vector_column(name))
                    .filter(|column| column.rows.contains(row))?
                    .log
            }
        };
        descriptor.read_match(log, log.get_sequence(row)).await
    }

    /// Returns `None` if this replica has no intact copy of the record.
    pub async fn read_record(&self, descriptor: RecordDescriptor) -> Option<Bytes> {
        let view = self.load_view();
        let log = view.iterate_logs().nth(descriptor.log_number);
        let log = log.filter(|log| log.has_record(descriptor.sequence))?;
        descriptor.read_match(log, descriptor.sequence).await
    }

    /// Rewrites each suspect record file for which `fetch_record` provides all unreadable live records.
    /// Continues after a file that it cannot rewrite, and returns the first error.
    pub async fn rewrite_record_files<F: Future<Output = Option<Bytes>>>(
        &self,
        fetch_record: impl Fn(RecordDescriptor, Option<RecordOwner>) -> F,
    ) -> Result<()> {
        let mut files = Vec::new();
        for (log_number, log) in self.load_view().iterate_logs().enumerate() {
            let suspects = log
                .files
                .iter()
                .filter(|file| file.stored_file.is_suspect());
            files.extend(suspects.map(|file| (log_number, file.clone())));
        }
        let mut result = Ok(());
        for (log_number, file) in files {
            result = result.and(
                self.rewrite_record_file(log_number, file, &fetch_record)
                    .await,
            );
        }
        result
    }

    async fn rewrite_record_file<F: Future<Output = Option<Bytes>>>(
        &self,
        log_number: usize,
        file: Arc<RecordFile>,
        fetch_record: &impl Fn(RecordDescriptor, Option<RecordOwner>) -> F,
    ) -> Result<()> {
        let (view, scanned_file) = (self.load_view(), file.clone());
        let scan_rows = move || list_owners(&view, log_number, &scanned_file);
        let owners = (self.get_runtime().run_blocking(Pool::Query, scan_rows)).await;
        let fetch_record = &|descriptor: RecordDescriptor| {
            fetch_record(descriptor, owners.get(&descriptor.sequence).cloned())
        };
        let input_log = RecordLog::from_files(vec![file.clone()]);
        let sequences: Vec<_> = file.iterate_sequences().collect();
        let batch_rows = self.replica.get_options().batch_rows;
        let batches: Vec<_> = input_log
            .split_batches(&sequences, batch_rows, |sequence| sequence)
            .collect();
        // The caller repeats a failed attempt, so that must not write.
        for batch in &batches {
            self.recover_records(log_number, &input_log, batch, fetch_record)
                .await?;
        }
        let mut writer = RecordWriter::create(&self.replica.directory, BulkClass::Flush).await?;
        for batch in &batches {
            let records = self
                .recover_records(log_number, &input_log, batch, fetch_record)
                .await?;
            writer = writer.append_records(batch, records).await?;
        }
        let output = writer.finish_file().await?;
        self.replica.update_state(|state| {
            let log = state.get_view_mut().get_log_mut(log_number);
            if log.files.iter().any(|other| Arc::ptr_eq(other, &file)) {
                log.replace_files(output);
            }
        });
        self.replica.make_checkpoint_due();
        tracing::warn!(path = %file.stored_file.get_path().display(), "rewrote a corrupt file from its records");
        Ok(())
    }

    /// `input_log` has one file. A dead record without an intact copy becomes a placeholder.
    async fn recover_records<F: Future<Output = Option<Bytes>>>(
        &self,
        log_number: usize,
        input_log: &RecordLog,
        sequences: &[u64],
        fetch_record: &impl Fn(RecordDescriptor) -> F,
    ) -> Result<Vec<Bytes>> {
        if let Ok(records) = input_log
            .read_sequences(sequences, ReadPriority::Bulk)
            .await
        {
            return Ok(records);
        }
        let mut records = Vec::new();
        for &sequence in sequences {
            let error = match input_log
                .read_sequences(&[sequence], ReadPriority::Foreground)
                .await
            {
                Ok(record) => {
                    records.extend(record);
                    continue;
                }
                Err(error) => error,
            };
            let (range, checksum) = input_log.files[0].locate_record(sequence);
            let length_bytes = range.end - range.start;
            let descriptor = RecordDescriptor {
                log_number,
                sequence,
                length_bytes,
                checksum,
            };
            records.push(match fetch_record(descriptor).await {
                Some(record) if descriptor.is_match(&record) => record,
                _ if self.is_record_required(log_number, sequence) => return Err(error),
                // An import also validates dead records.
                _ if log_number == PAYLOAD_LOG_NUMBER => {
                    Bytes::copy_from_slice(Payload::default().as_bytes())
                }
                _ => vec![0; length_bytes as usize].into(),
            });
        }
        Ok(records)
    }

    /// The file of a pending flush can become part of a checkpoint in which a dead record is still live.
    fn is_record_required(&self, log_number: usize, sequence: u64) -> bool {
        let mut state = self.replica.state.lock();
        state.layouts[log_number].is_record_live(sequence)
            || (state
                .get_view_mut()
                .get_log_mut(log_number)
                .sealed_buffers
                .iter())
            .any(|sealed| sealed.flushed_sequences.contains(sequence))
    }
}
