//! Reads a log directly from the WAL, for the recovery from a lost majority and for orphans.

use std::{io, path::Path, pin::pin};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use liveshard_model::ReplicaId;
use liveshard_raft::{Entry, LogId, LogSummary};
use liveshard_runtime::{FileFormat, Runtime};
use liveshard_wal::{Wal, WalError};

use crate::{
    CommandFilter, Group, InitialState, LoggedCommand, Replication, checkpoint::read_entries,
};

/// The content is a `Vec<Entry>`.
const EXPORT_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSLOGEX",
    version: 1,
};

const EXPORT_PREFIX: &str = "log-";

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
        let (state, wal) = (initial_state.into_replication_state()?, &self.0.context.wal);
        let LogId { term, index } = state.applied_id;
        if (wal.get_group_state(replica_id)).and_then(|stored| stored.get_term(index)) != Some(term)
        {
            return Ok(Vec::new());
        }
        let entries = stream_entries(wal, replica_id, index + 1).concat().await;
        Ok(extract_commands(entries, CommandFilter::from_state(state)))
    }

    /// Durably copies the stored log of `replica_id`, up to the first unreadable entry, into files
    /// named `log-<first index>` in `output_directory`.
    pub async fn export_log(
        &self,
        replica_id: ReplicaId,
        output_directory: &Path,
    ) -> io::Result<()> {
        let first_index = self.get_purged_index(replica_id).unwrap_or(0) + 1;
        let mut chunks = pin!(stream_entries(&self.0.context.wal, replica_id, first_index));
        while let Some(entries) = chunks.next().await {
            let path = output_directory.join(format!("{EXPORT_PREFIX}{:020}", entries[0].id.index));
            EXPORT_FORMAT
                .write_file(&self.0.context.runtime, &path, &entries)
                .await?;
        }
        Ok(())
    }
}

/// The retained entries of a replica that belongs to no group.
pub struct OrphanLog(Vec<Entry>);

impl OrphanLog {
    pub async fn read_wal(wal: &Wal, replica_id: ReplicaId) -> Self {
        let first_index = wal
            .get_group_state(replica_id)
            .unwrap_or_default()
            .purged
            .index
            + 1;
        Self(stream_entries(wal, replica_id, first_index).concat().await)
    }

    /// Reads the result of `Replication::export_log`.
    pub async fn read_export(runtime: &Runtime, directory: &Path) -> io::Result<Self> {
        let mut entries = Vec::<Entry>::new();
        for file in runtime.get_disk().list_directory(directory).await? {
            if (file.name.strip_prefix(EXPORT_PREFIX))
                .is_some_and(|index| index.parse::<u64>().is_ok())
            {
                let path = directory.join(file.name);
                let chunk: Option<Vec<Entry>> = EXPORT_FORMAT.read_file(runtime, &path).await?;
                entries.extend(chunk.into_iter().flatten());
            }
        }
        entries.sort_by_key(|entry| entry.id.index);
        // A repeated export can split the log at other indexes.
        entries.dedup_by_key(|entry| entry.id);
        Ok(Self(entries))
    }

    /// Returns the commands that follow `checkpoint`, or else all. Fails if an entry is missing.
    pub fn into_commands(
        self,
        checkpoint: Option<InitialState>,
    ) -> io::Result<Vec<(LogId, Bytes)>> {
        let state = checkpoint
            .map(InitialState::into_replication_state)
            .transpose()?;
        let (applied_id, filter) = state
            .map(|state| (state.applied_id, CommandFilter::from_state(state)))
            .unwrap_or_default();
        let Self(mut entries) = self;
        // The checkpoint of another replica has superseded a divergent log.
        if (entries.iter())
            .any(|entry| entry.id.index == applied_id.index && entry.id != applied_id)
        {
            return Ok(Vec::new());
        }
        entries.retain(|entry| entry.id.index > applied_id.index);
        match ((applied_id.index + 1..).zip(&entries))
            .find(|(index, entry)| entry.id.index != *index)
        {
            Some((index, _)) => Err(io::Error::other(format!("the log lacks entry {index}"))),
            None => Ok(extract_commands(entries, filter)),
        }
    }
}

/// Omits the repetitions of a request.
fn extract_commands(entries: Vec<Entry>, mut filter: CommandFilter) -> Vec<(LogId, Bytes)> {
    let commands = entries.into_iter().filter_map(|entry| {
        let logged = LoggedCommand::from_entry(&entry)?;
        (filter.admit_command(&logged)).then_some((entry.id, logged.command))
    });
    commands.collect()
}

/// Yields non-empty chunks of consecutive entries.
fn stream_entries(
    wal: &Wal,
    replica_id: ReplicaId,
    first_index: u64,
) -> impl Stream<Item = Vec<Entry>> {
    stream::unfold(first_index, move |index| async move {
        match read_entries(wal, replica_id, index..u64::MAX).await {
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
