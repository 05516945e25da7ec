//! Copies the intact part of a corrupt log into a new one.
//!
//! Durable records are lost, so the caller must treat the result like the log of an old disk.

use std::{io, path::Path};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_runtime::{OpenMode, Runtime};

use crate::{
    Entry, LogPosition, Wal, WalError,
    format::{DIRECTORY, format_log_name},
    salvage_scan::{SalvagedGroup, scan_directory},
    state::{BULK_PRIORITY, open_direct_file},
    summary::SUMMARY_PATH,
};

/// Holds the corrupt log until its copy is complete.
const SOURCE_DIRECTORY: &str = "wal-salvage";
/// Holds the corrupt logs afterwards. Only an operator deletes them.
const ARCHIVE_DIRECTORY: &str = "corrupt-wal";
/// An appended record takes no further entry once it has this size.
const MAX_RECORD_BYTES: usize = 4 << 20;

impl Wal {
    /// Makes the next [`Wal::open`] replace the corrupt log with its intact part.
    pub async fn request_salvage(runtime: &Runtime) -> Result<(), WalError> {
        let (disk, directory) = (runtime.get_disk(), Path::new(DIRECTORY));
        // The log of a newer release must stay in place.
        scan_directory(runtime, directory).await?;
        if disk.has_path(Path::new(SUMMARY_PATH)).await? {
            rename_durably(
                runtime,
                Path::new(SUMMARY_PATH),
                &directory.join(SUMMARY_PATH),
            )
            .await?;
        }
        Ok(rename_durably(runtime, directory, Path::new(SOURCE_DIRECTORY)).await?)
    }

    /// Copies the log that `request_salvage` has moved into this empty one.
    pub(crate) async fn complete_salvage(
        &self,
        convert_hard_state: fn(Bytes) -> io::Result<Bytes>,
    ) -> Result<(), WalError> {
        let (runtime, source) = (&self.shared.runtime, Path::new(SOURCE_DIRECTORY));
        for (replica_id, mut group) in scan_directory(runtime, source).await?.groups {
            group.hard_state = group.hard_state.map(convert_hard_state).transpose()?;
            self.copy_group(replica_id, group).await?;
        }
        self.wait_until_durable(self.get_submitted_sequence()).await;
        let archive = Path::new(ARCHIVE_DIRECTORY);
        runtime.get_disk().create_directory(archive).await?;
        let target = archive.join(runtime.get_unix_time().as_millis().to_string());
        tracing::warn!(
            "salvaged the corrupt WAL, and moved it to {}",
            target.display()
        );
        Ok(rename_durably(runtime, source, &target).await?)
    }

    async fn copy_group(
        &self,
        replica_id: ReplicaId,
        group: SalvagedGroup,
    ) -> Result<(), WalError> {
        if group.purged != LogPosition::default() {
            self.reset_group(replica_id, group.purged);
        }
        if let Some(hard_state) = group.hard_state {
            self.set_hard_state(replica_id, hard_state);
        }
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        let last_index = group.entries.keys().next_back().copied();
        for (index, entry) in group.entries {
            let location = entry.location;
            let path = Path::new(SOURCE_DIRECTORY).join(format_log_name(location.file_number));
            let file = open_direct_file(&self.shared.runtime, &path, OpenMode::Read, BULK_PRIORITY);
            let data = (file
                .await?
                .read_at(location.offset, location.length as usize))
            .await?;
            if crc32fast::hash(&data) != location.checksum {
                return Err(WalError::Io(io::Error::other(format!(
                    "entry {index} of replica {replica_id} in {} changed between two reads",
                    path.display()
                ))));
            }
            byte_count += data.len();
            entries.push(Entry {
                index,
                term: entry.term,
                data: data.to_vec().into(),
            });
            if byte_count >= MAX_RECORD_BYTES || Some(index) == last_index {
                let sequence = self.append_entries(replica_id, std::mem::take(&mut entries));
                self.wait_until_durable(sequence).await;
                byte_count = 0;
            }
        }
        Ok(())
    }
}

/// Returns whether a salvage is requested. If so, deletes the output of an interrupted attempt.
pub(crate) async fn prepare_salvage(runtime: &Runtime) -> io::Result<bool> {
    let is_requested = runtime
        .get_disk()
        .has_path(Path::new(SOURCE_DIRECTORY))
        .await?;
    if is_requested {
        for path in [SUMMARY_PATH, DIRECTORY] {
            runtime
                .get_reclaimer()
                .move_to_trash(Path::new(path))
                .await?;
        }
    }
    Ok(is_requested)
}

async fn rename_durably(runtime: &Runtime, source: &Path, target: &Path) -> io::Result<()> {
    let disk = runtime.get_disk();
    disk.rename_path(source, target).await?;
    disk.sync_parent_directory(target).await?;
    disk.sync_parent_directory(source).await
}
