//! Reads a log directly from the WAL, for the recovery from a lost majority.

use std::{io, path::Path, pin::pin};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use liveshard_model::ReplicaId;
use liveshard_raft::{Entry, LogId, LogSummary};
use liveshard_runtime::FileFormat;
use liveshard_wal::WalError;

use crate::{
    Applied, Group, InitialState, Replication, checkpoint::read_entries,
    deduplication::decode_command,
};

/// The content is a `Vec<Entry>`.
const EXPORT_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSLOGEX",
    version: 1,
};

impl Group {
    /// An unreadable entry counts as a command.
    pub async fn summarize_log(&self) -> LogSummary {
        let log = self.0.driver.lock().raft.get_log().clone();
        let (wal, replica_id) = (&self.0.context.wal, self.0.member.replica_id);
        let mut summary = log.to_summary();
        for index in (log.get_commit_index() + 1..=log.get_last_index()).rev() {
            match read_entries(wal, replica_id, index..index + 1)
                .await
                .as_deref()
            {
                Ok([entry]) if entry.id == log.get_id(index) && entry.to_command().is_none() => {
                    summary.last_command_id = log.get_id(index - 1);
                }
                _ => break,
            }
        }
        summary
    }
}

impl Replication {
    /// Returns the commands that a state machine in `initial_state` would apply if the whole stored
    /// log of `replica_id` were committed, up to the first unreadable entry.
    pub async fn read_stored_commands(
        &self,
        replica_id: ReplicaId,
        initial_state: InitialState,
    ) -> io::Result<Vec<(LogId, Bytes)>> {
        let mut state = initial_state.into_replication_state()?;
        let LogId { term, index } = state.applied_id;
        let stored = self.0.context.wal.get_group_state(replica_id);
        let mut commands = Vec::new();
        if stored.and_then(|stored| stored.get_term(index)) != Some(term) {
            return Ok(commands);
        }
        for entry in self.stream_entries(replica_id, index + 1).concat().await {
            let Some((request_id, command)) = entry.to_command().as_ref().map(decode_command)
            else {
                continue;
            };
            if let Some(id) = request_id {
                if state.deduplication.find_outcome(id).is_some() {
                    continue;
                }
                let (index, response) = (entry.id.index, Bytes::new());
                state
                    .deduplication
                    .record_outcome(id, Applied { index, response });
            }
            commands.push((entry.id, command));
        }
        Ok(commands)
    }

    /// Durably copies the stored log of `replica_id`, up to the first unreadable entry, into files
    /// named `log-<first index>` in `output_directory`.
    pub async fn export_log(
        &self,
        replica_id: ReplicaId,
        output_directory: &Path,
    ) -> io::Result<()> {
        let first_index = self.get_purged_index(replica_id).unwrap_or(0) + 1;
        let mut chunks = pin!(self.stream_entries(replica_id, first_index));
        while let Some(entries) = chunks.next().await {
            let path = output_directory.join(format!("log-{:020}", entries[0].id.index));
            EXPORT_FORMAT
                .write_file(&self.0.context.runtime, &path, &entries)
                .await?;
        }
        Ok(())
    }

    /// Yields non-empty chunks of consecutive entries.
    fn stream_entries(
        &self,
        replica_id: ReplicaId,
        first_index: u64,
    ) -> impl Stream<Item = Vec<Entry>> {
        stream::unfold(first_index, move |index| async move {
            match read_entries(&self.0.context.wal, replica_id, index..u64::MAX).await {
                Ok(entries) => {
                    let next_index = index + entries.len() as u64;
                    Some((entries, next_index))
                }
                Err(WalError::MissingEntry { .. }) => None,
                Err(error) => {
                    tracing::error!(%replica_id, index, %error, "cannot read the rest of a stored log");
                    None
                }
            }
        })
    }
}
