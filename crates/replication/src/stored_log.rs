//! Reads a log directly from the WAL, for the recovery from a lost majority and for orphans.

use std::{future::ready, io, ops::Range, path::Path, pin::pin};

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

/// The content is the `Vec<Range<u64>>` of the indexes that an export could not read.
const GAPS_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSLOGGP",
    version: 1,
};

const EXPORT_PREFIX: &str = "log-";
const GAPS_FILE_NAME: &str = "log-gaps";
/// Locating one takes several seconds. After this many, the rest of a log counts as unreadable.
const MAX_UNREADABLE_ENTRY_COUNT: usize = 8;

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
        let chunks = stream_entries(wal, replica_id, index + 1);
        let entries = chunks.scan((), |_, chunk| ready(chunk.ok())).concat().await;
        Ok(extract_commands(entries, CommandFilter::from_state(state)))
    }

    /// Durably copies the stored log of `replica_id` into files named `log-<first index>` in
    /// `output_directory`, and lists its unreadable entries in `log-gaps`.
    pub async fn export_log(
        &self,
        replica_id: ReplicaId,
        output_directory: &Path,
    ) -> io::Result<()> {
        let first_index = self.get_purged_index(replica_id).unwrap_or(0) + 1;
        let mut chunks = pin!(stream_entries(&self.0.context.wal, replica_id, first_index));
        let (runtime, mut gaps) = (&self.0.context.runtime, Vec::new());
        while let Some(chunk) = chunks.next().await {
            match chunk {
                Ok(entries) => {
                    let name = format!("{EXPORT_PREFIX}{:020}", entries[0].id.index);
                    let path = output_directory.join(name);
                    EXPORT_FORMAT.write_file(runtime, &path, &entries).await?;
                }
                Err(indexes) => gaps.push(indexes),
            }
        }
        if !gaps.is_empty() {
            let path = output_directory.join(GAPS_FILE_NAME);
            GAPS_FORMAT.write_file(runtime, &path, &gaps).await?;
        }
        Ok(())
    }
}

/// The retained entries of a replica that belongs to no group.
#[derive(Default)]
pub struct OrphanLog {
    entries: Vec<Entry>,
    /// The ascending indexes of the entries that were unreadable in the WAL.
    gaps: Vec<Range<u64>>,
}

impl OrphanLog {
    pub async fn read_wal(wal: &Wal, replica_id: ReplicaId) -> Self {
        let first_index = wal
            .get_group_state(replica_id)
            .unwrap_or_default()
            .purged
            .index
            + 1;
        let mut log = Self::default();
        let mut chunks = pin!(stream_entries(wal, replica_id, first_index));
        while let Some(chunk) = chunks.next().await {
            match chunk {
                Ok(entries) => log.entries.extend(entries),
                Err(indexes) => log.gaps.push(indexes),
            }
        }
        log
    }

    pub fn get_last_id(&self) -> Option<LogId> {
        Some(self.entries.last()?.id)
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
        let gaps = (GAPS_FORMAT.read_file(runtime, &directory.join(GAPS_FILE_NAME))).await?;
        Ok(Self {
            entries,
            gaps: gaps.unwrap_or_default(),
        })
    }

    /// Returns the first index after `applied_index` whose entry no export could read.
    pub fn find_unreadable_index(&self, applied_index: u64) -> Option<u64> {
        let mut indexes =
            (self.gaps.iter()).flat_map(|gap| gap.start.max(applied_index + 1)..gap.end);
        indexes.find(|index| {
            (self
                .entries
                .binary_search_by_key(index, |entry| entry.id.index))
            .is_err()
        })
    }

    /// Returns the commands that follow `checkpoint`, or else all, up to the first unreadable entry.
    /// Fails if another entry is missing.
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
        let end_index = (self.find_unreadable_index(applied_id.index)).unwrap_or(u64::MAX);
        let mut entries = self.entries;
        // The checkpoint of another replica has superseded a divergent log.
        if (entries.iter())
            .any(|entry| entry.id.index == applied_id.index && entry.id != applied_id)
        {
            return Ok(Vec::new());
        }
        entries.retain(|entry| (applied_id.index + 1..end_index).contains(&entry.id.index));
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

/// Yields non-empty chunks of consecutive entries, and the indexes of unreadable ones between them.
fn stream_entries(
    wal: &Wal,
    replica_id: ReplicaId,
    first_index: u64,
) -> impl Stream<Item = Result<Vec<Entry>, Range<u64>>> {
    let state = wal.get_group_state(replica_id).unwrap_or_default();
    let end_index = state.purged.index + 1 + state.entry_terms.len() as u64;
    stream::unfold((first_index, 0), move |(index, failure_count)| async move {
        let mut indexes = index..end_index;
        while !indexes.is_empty() {
            match read_entries(wal, replica_id, indexes.clone()).await {
                Ok(entries) => {
                    let next_index = index + entries.len() as u64;
                    return Some((Ok(entries), (next_index, failure_count)));
                }
                Err(WalError::MissingEntry { .. }) => break,
                // One damaged entry fails the read of its whole chunk.
                Err(_) if indexes.end > index + 1 => indexes.end = index.midpoint(indexes.end),
                Err(error) => {
                    tracing::error!(%replica_id, index, %error, "cannot read an entry of a stored log");
                    if failure_count == MAX_UNREADABLE_ENTRY_COUNT {
                        indexes.end = end_index;
                    }
                    return Some((Err(indexes.clone()), (indexes.end, failure_count + 1)));
                }
            }
        }
        None
    })
}
