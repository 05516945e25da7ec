//! Tracks the files in which a read has failed, and restores their content in place.

use std::{collections::BTreeSet, io, sync::Arc};

use bytes::Bytes;
use liveshard_model::{ContentHash, Result};
use liveshard_runtime::{BulkClass, IoPriority, OpenMode, OpenOptions};
use tokio::sync::watch;

use super::{FileDirectory, StoredFile};

/// A suspect is a file in which a read has failed since its last successful verification.
pub(super) type SuspectHashes = watch::Sender<BTreeSet<ContentHash>>;

impl FileDirectory {
    /// Returns the suspects that are still referenced.
    pub fn list_suspect_files(&self) -> Vec<Arc<StoredFile>> {
        let hashes = self.suspect_hashes.borrow().clone();
        hashes
            .into_iter()
            .filter_map(|hash| self.find_file(hash))
            .collect()
    }

    pub async fn wait_for_suspect_file(&self) {
        let mut receiver = self.suspect_hashes.subscribe();
        drop(receiver.wait_for(|hashes| !hashes.is_empty()).await);
    }
}

impl StoredFile {
    pub fn is_suspect(&self) -> bool {
        self.directory
            .suspect_hashes
            .borrow()
            .contains(&self.get_descriptor().hash)
    }

    pub(super) fn set_suspect(&self, is_suspect: bool) {
        let hash = self.get_descriptor().hash;
        self.directory
            .suspect_hashes
            .send_if_modified(|hashes| match is_suspect {
                true => hashes.insert(hash),
                false => hashes.remove(&hash),
            });
    }

    /// Reads the file from the device. After an error the file is a suspect, and otherwise not.
    pub async fn verify_content(&self, class: BulkClass) -> Result<()> {
        for chunk_index in 0..self.get_descriptor().get_chunk_count() {
            self.verify_chunk(chunk_index, class).await?;
        }
        let bulk_io = self.get_runtime().get_bulk_io();
        let reader = bulk_io.open_reader(&self.get_path(), class).await;
        self.verify_size(reader.map_err(|error| self.report_error(error))?.get_len())?;
        self.set_suspect(false);
        Ok(())
    }

    /// Durably overwrites one chunk with its original content, so a crash damages no other chunk.
    /// Open handles and hard links are repaired too. A missing file is created.
    pub async fn restore_chunk(&self, chunk_index: usize, chunk: Bytes) -> Result<()> {
        let (descriptor, path) = (self.get_descriptor(), self.get_path());
        descriptor.verify_chunk(chunk_index, &chunk)?;
        let disk = self.get_runtime().get_disk();
        let open_file = |mode| {
            let priority = IoPriority::Bulk(BulkClass::Flush);
            disk.open_file_with(
                &path,
                OpenOptions {
                    mode,
                    is_direct: false,
                    priority,
                },
            )
        };
        let file = match open_file(OpenMode::Write).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let file = open_file(OpenMode::Create).await?;
                self.directory.sync_names().await?;
                file
            }
            result => result?,
        };
        file.write_at(descriptor.get_chunk_range(chunk_index).start, chunk)
            .await?;
        Ok(file.sync_data().await?)
    }
}
