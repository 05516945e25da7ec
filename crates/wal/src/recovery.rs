//! Rebuilds the in-memory state from the log files.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use liveshard_runtime::{BLOCK_BYTES, Backoff, IoPriority, OpenMode, Runtime};

use crate::{
    WalError,
    format::{
        Batch, BatchHeader, DIRECTORY, FIRST_BATCH_OFFSET, FIRST_FILE_NUMBER, FileHeader,
        parse_log_name,
    },
    state::{BULK_PRIORITY, LogFile, State, open_direct_file},
};

/// A file that is unreadable for this long, as with a bad sector, counts as corrupt.
const READ_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_secs(10));

pub(crate) struct RecoveredLog {
    pub state: State,
    pub free_paths: Vec<PathBuf>,
    /// The end of the last valid batch in the active file.
    pub tail_offset: u64,
    pub next_batch_number: u64,
}

/// Replays all files and makes what it found durable.
pub(crate) async fn recover_log(runtime: &Runtime) -> Result<RecoveredLog, WalError> {
    let (disk, directory) = (runtime.get_disk(), Path::new(DIRECTORY));
    disk.create_directory(directory).await?;
    disk.sync_directory(directory).await?;
    let state = State {
        active_file_number: FIRST_FILE_NUMBER,
        first_required_file_number: FIRST_FILE_NUMBER,
        ..State::default()
    };
    let mut log = RecoveredLog {
        state,
        free_paths: Vec::new(),
        tail_offset: FIRST_BATCH_OFFSET,
        next_batch_number: 0,
    };
    for entry in disk.list_directory(directory).await? {
        let path = directory.join(&entry.name);
        if let Some(file_number) = parse_log_name(&entry.name) {
            let commit_handle =
                open_direct_file(runtime, &path, OpenMode::Write, IoPriority::Foreground).await?;
            let bulk_handle =
                open_direct_file(runtime, &path, OpenMode::Read, BULK_PRIORITY).await?;
            let length = bulk_handle.get_len().await?;
            let read = || bulk_handle.read_at(0, length as usize);
            let header = (READ_BACKOFF.retry_operation(read, |_| true).await)
                .map_err(|error| error.to_string())
                .and_then(|content| log.replay_file(file_number, &content))
                .map_err(|message| WalError::Corrupt(format!("{}: {message}", path.display())))?;
            log.state.files.insert(
                file_number,
                LogFile {
                    header,
                    length,
                    commit_handle: Some(commit_handle),
                    bulk_handle,
                },
            );
            drop(log.state.take_unused_handles());
        } else if entry.name.ends_with(".free") {
            log.free_paths.push(path);
        }
    }
    log.check_completeness().map_err(WalError::Corrupt)?;
    if let Some(file) = log.state.files.get(&log.state.active_file_number) {
        // A killed process can leave its last batch written but not synced.
        let handle = file.commit_handle.as_ref();
        handle.expect("the active file is open").sync_data().await?;
    }
    Ok(log)
}

impl RecoveredLog {
    fn replay_file(&mut self, file_number: u64, content: &Bytes) -> Result<FileHeader, String> {
        let file_header = FileHeader::from_content(content).map_err(|error| error.to_string())?;
        if file_header.file_number != file_number {
            return Err(format!(
                "header has file number {}, expected {file_number}",
                file_header.file_number
            ));
        }
        let previous_number = self.state.files.keys().next_back();
        if previous_number.is_some_and(|number| number + 1 != file_number) {
            return Err(format!("file {} is missing", file_number - 1));
        }
        // The first batch of the oldest file may have any number.
        let mut is_first_batch = previous_number.is_none();
        let parse_header =
            |offset: usize| BatchHeader::from_content(content.get(offset..)?, file_header.salt);

        let mut offset = FIRST_BATCH_OFFSET as usize;
        while let Some(header) = parse_header(offset)
            && (is_first_batch || header.batch_number == self.next_batch_number)
            && header.is_checksum_valid(&content[offset..])
        {
            let (batch, extents) = Batch::decode_content(&header, &content.slice(offset..))
                .map_err(|error| format!("batch at offset {offset} is malformed: {error}"))?;
            if !batch.is_valid() {
                return Err(format!(
                    "batch at offset {offset} has an invalid index or sequence"
                ));
            }
            self.state.active_file_number = file_number;
            self.state.submitted_sequence = batch.first_sequence - 1;
            for record in &batch.records {
                self.state.apply_record(record);
            }
            self.state.store_batch(&batch, offset as u64, extents);
            offset += header.get_batch_bytes().next_multiple_of(BLOCK_BYTES);
            self.tail_offset = offset as u64;
            self.next_batch_number = batch.batch_number + 1;
            is_first_batch = false;
        }

        // A later batch was started only after the expected one was durable.
        let expected_number = self.next_batch_number;
        let mut remaining_headers = (offset..content.len())
            .step_by(BLOCK_BYTES)
            .filter_map(parse_header);
        match remaining_headers.find(|header| header.batch_number > expected_number) {
            Some(header) => Err(format!(
                "a damaged or missing batch precedes batch {}; replay stopped at offset {offset}",
                header.batch_number
            )),
            None => Ok(file_header),
        }
    }

    fn check_completeness(&self) -> Result<(), String> {
        let required_number = self.state.first_required_file_number;
        if !self.state.files.is_empty() && !self.state.files.contains_key(&required_number) {
            return Err(format!("file {required_number} is missing"));
        }
        match self
            .state
            .groups
            .iter()
            .find(|(_, group)| group.base_index != group.purged.index)
        {
            Some((replica_id, group)) => Err(format!(
                "log of replica {replica_id} starts after index {}, expected {}",
                group.base_index, group.purged.index
            )),
            None => Ok(()),
        }
    }
}
