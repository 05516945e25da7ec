//! The group commit loop.
//!
//! One batch is in flight at a time, so the presence of a batch proves that all earlier ones were
//! durable. Recovery relies on this to tell a torn tail from corruption.

use std::{io, sync::Arc, time::Duration};

use liveshard_model::ClusterVersion;
use liveshard_runtime::Backoff;

use crate::{
    format::{Batch, FIRST_BATCH_OFFSET, Mutation, Record, append_mirror},
    state::{LogFile, Shared},
};

/// A batch takes no further record once it has this size.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// From this mean batch size, files are extended instead of preallocated: writing every byte twice
/// would cost more than the metadata update of an extending write.
const LARGE_BATCH_BYTES: usize = 128 << 10;

/// After this idle time, an empty batch is written, so that damage to the last records is reported
/// as corruption instead of being discarded as a torn tail.
const SEAL_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Writer {
    shared: Arc<Shared>,
    /// The offset of the next batch in the active file.
    offset: u64,
    next_batch_number: u64,
    mean_batch_bytes: usize,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, offset: u64, next_batch_number: u64) -> Self {
        Self {
            shared,
            offset,
            next_batch_number,
            mean_batch_bytes: 0,
        }
    }

    pub async fn run_commit_loop(mut self) {
        let mut is_sealed = true;
        loop {
            let records = self.take_records();
            if !records.is_empty() {
                self.commit_records(records).await;
                is_sealed = false;
            } else if is_sealed {
                self.shared.writer_wakeup.notified().await;
            } else if tokio::time::timeout(SEAL_DELAY, self.shared.writer_wakeup.notified())
                .await
                .is_err()
            {
                self.commit_records(Vec::new()).await;
                is_sealed = true;
            }
        }
    }

    pub async fn commit_records(&mut self, records: Vec<Record>) {
        let record_bytes: usize = records.iter().map(Record::estimate_bytes).sum();
        self.mean_batch_bytes = (7 * self.mean_batch_bytes + record_bytes) / 8;
        let first_sequence = *self.shared.durable_sequence.borrow() + 1;
        let batch = Batch {
            batch_number: self.next_batch_number,
            first_sequence,
            records,
        };
        // Submitted records cannot be dropped, so a full disk is retried until space is freed.
        let mut backoff = Backoff::for_foreground();
        while let Err(error) = self.write_batch(&batch, record_bytes).await {
            if error.kind() != io::ErrorKind::StorageFull {
                self.shared
                    .runtime
                    .stop_node(format!("WAL commit failed: {error}"));
            }
            if !std::mem::replace(&mut self.shared.state.lock().is_commit_out_of_space, true) {
                tracing::error!(%error, "WAL commits are suspended until disk space is freed");
            }
            backoff.wait_for_retry().await;
        }
        self.next_batch_number += 1;
        if !batch.records.is_empty() {
            self.shared
                .durable_sequence
                .send_replace(batch.get_last_sequence());
        }
    }

    fn take_records(&self) -> Vec<Record> {
        let queue = &mut self.shared.state.lock().queue;
        let (mut records, mut batch_bytes) = (Vec::new(), 0);
        while let Some(record) = queue.pop_front_if(|_| batch_bytes < MAX_BATCH_BYTES) {
            batch_bytes += record.estimate_bytes();
            records.push(record);
        }
        records
    }

    /// The admission of writes to an almost full disk counts each entry once.
    fn needs_mirror(&self, batch: &Batch) -> bool {
        let state = self.shared.state.lock();
        self.shared.runtime.get_cluster_version() >= ClusterVersion::V5
            && !state.is_space_low()
            && batch.records.iter().any(|record| match &record.mutation {
                Mutation::Append(id) | Mutation::Relocate(id) => {
                    (state.groups.get(id)).is_some_and(|group| group.is_only_copy)
                }
                _ => false,
            })
    }

    async fn write_batch(&mut self, batch: &Batch, record_bytes: usize) -> io::Result<()> {
        let is_mirrored = self.needs_mirror(batch);
        let file = self.select_file(record_bytes * (1 + usize::from(is_mirrored)));
        // Salvage tests need the batches of release 0.2.0.
        let allows_trailers =
            !(self.shared.runtime.get_failpoints()).is_held(format_args!("wal.omit_trailers"));
        let (mut blocks, extents) = batch.encode_blocks(file.header.salt, allows_trailers);
        if is_mirrored {
            blocks = append_mirror(&blocks);
        }
        let end_offset = self.offset + blocks.len() as u64;
        (file
            .commit_handle
            .as_ref()
            .expect("the active file is open"))
        .write_durably(self.offset, blocks)
        .await?;

        let mut state = self.shared.state.lock();
        state.store_batch(batch, self.offset, extents);
        state.files.insert(
            file.header.file_number,
            LogFile {
                length: file.length.max(end_offset),
                ..file
            },
        );
        state.pending_bytes -= record_bytes;
        state.is_commit_out_of_space = false;
        self.offset = end_offset;
        Ok(())
    }

    /// Switches to the spare file if the active one is full or damaged. A commit never waits for a
    /// spare: it extends the active file instead. No file is left without a batch.
    fn select_file(&mut self, record_bytes: usize) -> LogFile {
        let mut state = self.shared.state.lock();
        state.has_large_batches = self.mean_batch_bytes >= LARGE_BATCH_BYTES;
        let mut limit_bytes = state.files[&state.active_file_number].length;
        if state.has_large_batches && !state.is_commit_out_of_space {
            limit_bytes = limit_bytes.max(self.shared.options.max_file_bytes);
        }
        let is_damaged = state.damaged_file_number >= Some(state.active_file_number);
        if (is_damaged || self.offset + record_bytes as u64 >= limit_bytes)
            && self.offset > FIRST_BATCH_OFFSET
            && state.has_spare_file()
        {
            state.active_file_number += 1;
            self.offset = FIRST_BATCH_OFFSET;
            self.shared.maintenance_wakeup.notify_one();
        }
        state.files[&state.active_file_number].clone()
    }
}
