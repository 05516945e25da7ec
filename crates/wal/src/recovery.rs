//! Rebuilds the in-memory state from the log files.

use std::{
    io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use liveshard_runtime::{BLOCK_BYTES, IoPriority, OpenMode, Runtime};

use crate::{
    COMMIT_RECORD_PATH, WalError, WalSequence,
    damaged_file::FileContent,
    format::{
        Batch, BatchHeader, DIRECTORY, FIRST_BATCH_OFFSET, FIRST_FILE_NUMBER, FileHeader,
        format_log_path, parse_log_name,
    },
    group::Group,
    read_committed_sequence,
    salvage_scan::scan_directory,
    state::{BULK_PRIORITY, LogFile, State, open_direct_file},
    summary::{SUMMARY_PATH, Summary},
};

pub(crate) struct RecoveredLog {
    pub state: State,
    pub free_paths: Vec<PathBuf>,
    /// The end of the last valid batch in the active file.
    pub tail_offset: u64,
    pub next_batch_number: u64,
    summary: Option<Summary>,
    /// Describes the first skipped batch, until the summary proves that none is needed.
    damage: Option<String>,
    /// Describes an unreadable block that can hold batch `next_batch_number`. Unlike a torn write, that
    /// batch may have been acknowledged.
    unreadable_batch: Option<String>,
    /// Describes the first damaged file header. An intact one must confirm the format version.
    header_damage: Option<String>,
    damaged_header_numbers: Vec<u64>,
    has_intact_header: bool,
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
        summary: Summary::read_file(runtime, Path::new(SUMMARY_PATH)).await,
        damage: None,
        unreadable_batch: None,
        header_damage: None,
        damaged_header_numbers: Vec::new(),
        has_intact_header: false,
    };
    for entry in disk.list_directory(directory).await? {
        let path = directory.join(&entry.name);
        if let Some(file_number) = parse_log_name(&entry.name) {
            let commit_handle =
                open_direct_file(runtime, &path, OpenMode::Write, IoPriority::Foreground).await?;
            let bulk_handle =
                open_direct_file(runtime, &path, OpenMode::Read, BULK_PRIORITY).await?;
            let length = bulk_handle.get_len().await?;
            let header = (FileContent::read_file(&*bulk_handle, length as usize).await)
                .map_err(|error| error.to_string())
                .and_then(|content| log.replay_file(runtime, file_number, &content))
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
    log.state
        .groups
        .values_mut()
        .for_each(Group::attach_entries);
    log.check_completeness().map_err(WalError::Corrupt)?;
    check_discarded_records(runtime, log.state.submitted_sequence).await?;
    if let Some(file) = log.state.files.get(&log.state.active_file_number) {
        // A killed process can leave its last batch written but not synced.
        let handle = file.commit_handle.as_ref();
        handle.expect("the active file is open").sync_data().await?;
    }
    for file_number in &log.damaged_header_numbers {
        if let Err(error) = rewrite_header(runtime, log.state.files[file_number].header).await {
            tracing::warn!(file_number, %error, "cannot rewrite the header of a WAL file");
        }
    }
    Ok(log)
}

/// The next commit overwrites what follows `last_sequence`. Fails if a salvage can keep entries from there.
async fn check_discarded_records(
    runtime: &Runtime,
    last_sequence: WalSequence,
) -> Result<(), WalError> {
    let committed_sequence = read_committed_sequence(runtime).await;
    if committed_sequence > last_sequence
        && (scan_directory(runtime, Path::new(DIRECTORY)).await?).last_append_sequence
            > last_sequence
    {
        return Err(WalError::Corrupt(format!(
            "the batch after record {last_sequence} is damaged but has intact entries, and \
             {COMMIT_RECORD_PATH} shows that the log was durable through record {committed_sequence}"
        )));
    }
    Ok(())
}

/// The next recovery needs an intact header, and the files that have one may be released before it.
/// The header has its own block, so an interrupted write damages no batch.
async fn rewrite_header(runtime: &Runtime, header: FileHeader) -> io::Result<()> {
    let path = format_log_path(header.file_number);
    let file = open_direct_file(runtime, &path, OpenMode::Write, IoPriority::Foreground).await?;
    file.write_durably(0, header.to_block()).await
}

impl RecoveredLog {
    fn recover_header(
        &mut self,
        runtime: &Runtime,
        file_number: u64,
        file: &FileContent,
    ) -> Result<FileHeader, String> {
        let error = match FileHeader::from_content(&file.bytes) {
            Ok(header) => {
                self.has_intact_header = true;
                return Ok(header);
            }
            Err(error) => error,
        };
        // Only the summary shows whether a file without an intact batch had any.
        if self.summary.is_none() || !FileHeader::is_damaged(&file.bytes) {
            return Err(error.to_string());
        }
        let salt = file.recover_salt(self.next_batch_number)?;
        if salt.is_none() && (file.bytes.len() as u64) < 2 * FIRST_BATCH_OFFSET {
            return Err(error.to_string());
        }
        tracing::warn!(file_number, %error, "the header of a WAL file is damaged");
        self.state.damaged_file_number = Some(file_number);
        self.damaged_header_numbers.push(file_number);
        (self.header_damage)
            .get_or_insert_with(|| format!("{}: {error}", format_log_path(file_number).display()));
        Ok(FileHeader {
            file_number,
            salt: salt.unwrap_or_else(|| runtime.generate_random_u64()),
        })
    }

    fn replay_file(
        &mut self,
        runtime: &Runtime,
        file_number: u64,
        file: &FileContent,
    ) -> Result<FileHeader, String> {
        let (content, file_header) = (
            &file.bytes,
            self.recover_header(runtime, file_number, file)?,
        );
        if !file.unreadable_offsets.is_empty() {
            tracing::warn!(file_number, offsets = ?file.unreadable_offsets, "a WAL file has unreadable blocks");
            self.state.damaged_file_number = Some(file_number);
        }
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
        let mut offset = FIRST_BATCH_OFFSET as usize;
        let first_batch_offset = previous_number.is_none().then_some(offset);
        let mut expected_offset = offset;
        // The size of the last batch, while `expected_offset` is where its mirror would start.
        let mut mirror_bytes = 0;
        while offset < content.len() {
            let Some(header) = BatchHeader::from_content(&content[offset..], file_header.salt)
            else {
                offset += BLOCK_BYTES;
                continue;
            };
            let is_valid = header.is_checksum_valid(&content[offset..]);
            let (is_mirror, padded_bytes) = (
                header.is_mirror(file_header.salt),
                header.get_padded_bytes(),
            );
            if is_mirror
                && is_valid
                && offset == expected_offset
                && header.batch_number.checked_add(1) == Some(self.next_batch_number)
            {
                offset += padded_bytes;
                (self.tail_offset, expected_offset, mirror_bytes) = (offset as u64, offset, 0);
                continue;
            }
            let start_offset = offset.saturating_sub(if is_mirror { padded_bytes } else { 0 });
            let is_next = ([expected_offset, expected_offset + mirror_bytes]
                .contains(&start_offset)
                && header.batch_number == self.next_batch_number)
                || (is_valid && Some(start_offset) == first_batch_offset);
            // A later batch was started only after the expected one was durable.
            let follows_gap = !is_next && header.batch_number > self.next_batch_number;
            if follows_gap {
                self.state.damaged_file_number = Some(file_number);
                self.damage.get_or_insert_with(|| {
                    format!(
                        "{}: a damaged or missing batch precedes batch {}; replay stopped at offset {expected_offset}",
                        format_log_path(file_number).display(),
                        header.batch_number
                    )
                });
            }
            if is_valid && (is_next || follows_gap) {
                if is_mirror {
                    tracing::warn!(file_number, offset, "reading a WAL batch from its mirror");
                    self.state.damaged_file_number = Some(file_number);
                }
                self.replay_batch(file_number, &header, content, offset)?;
                offset = self.tail_offset as usize;
                (expected_offset, mirror_bytes) =
                    (offset, if is_mirror { 0 } else { padded_bytes });
            } else {
                if is_next {
                    tracing::warn!(
                        file_number,
                        offset,
                        "a WAL batch is damaged, or a crash has interrupted its write"
                    );
                }
                offset += BLOCK_BYTES;
            }
        }
        let next_header = (content.get(expected_offset..))
            .and_then(|rest| BatchHeader::from_content(rest, file_header.salt));
        let batch_bytes = next_header.map_or(1, |header| header.get_batch_bytes());
        if file.has_unreadable_block(expected_offset..expected_offset + batch_bytes) {
            self.unreadable_batch = Some(format!(
                "{}: the batch at offset {expected_offset} is unreadable",
                format_log_path(file_number).display()
            ));
        }
        Ok(file_header)
    }

    fn replay_batch(
        &mut self,
        file_number: u64,
        header: &BatchHeader,
        content: &Bytes,
        offset: usize,
    ) -> Result<(), String> {
        let (batch, extents) = Batch::decode_content(header, &content.slice(offset..))
            .map_err(|error| format!("batch at offset {offset} is malformed: {error}"))?;
        if !batch.is_valid() {
            return Err(format!(
                "batch at offset {offset} has an invalid index or sequence"
            ));
        }
        self.state.active_file_number = file_number;
        self.state.submitted_sequence = batch.first_sequence - 1;
        self.repair_damage();
        for record in &batch.records {
            self.state.apply_record(record);
            self.repair_damage();
        }
        self.state.store_batch(&batch, offset as u64, extents);
        self.tail_offset = (offset + header.get_padded_bytes()) as u64;
        self.next_batch_number = batch.batch_number + 1;
        self.unreadable_batch = None;
        Ok(())
    }

    /// Does nothing unless the replay is at the sequence of the summary.
    fn repair_damage(&mut self) {
        if let (Some(damage), Some(summary)) = (&self.damage, &self.summary)
            && self.state.submitted_sequence == summary.sequence
            && summary.repair_state(&mut self.state)
        {
            tracing::warn!(
                damage,
                "skipping a damaged part of the WAL that holds no retained entry"
            );
            self.damage = None;
        }
    }

    fn check_completeness(&self) -> Result<(), String> {
        let header_damage = self
            .header_damage
            .as_ref()
            .filter(|_| !self.has_intact_header);
        if let Some(damage) = header_damage
            .or(self.damage.as_ref())
            .or(self.unreadable_batch.as_ref())
        {
            return Err(damage.clone());
        }
        if let Some(summary) = &self.summary
            && self.state.submitted_sequence < summary.sequence
        {
            return Err(format!(
                "it ends at record {}, but was durable through record {} (to start without the missing \
                 records, and lose the writes that only they hold, delete the file {SUMMARY_PATH})",
                self.state.submitted_sequence, summary.sequence
            ));
        }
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
