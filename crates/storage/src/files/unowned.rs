//! Content-named files outside the directory of a replica.

use std::{io, path::Path, sync::Arc};

use liveshard_runtime::{BulkClass, IoPriority, OpenMode, OpenOptions};

use super::{FileDescriptor, FileDirectory, StoredFile};
use crate::StorageContext;

impl StoredFile {
    /// Refers to a file in `directory`, which stays on disk when the reference is dropped.
    pub fn from_unowned_file(
        context: &StorageContext,
        directory: &Path,
        descriptor: FileDescriptor,
    ) -> Arc<Self> {
        FileDirectory::new(&context.runtime, directory, &context.options).reference_file(descriptor)
    }

    /// Durably removes the bytes beyond the size in the descriptor. A missing file has none.
    pub async fn truncate_appended_bytes(&self) -> io::Result<()> {
        let options = OpenOptions {
            mode: OpenMode::Write,
            is_direct: false,
            priority: IoPriority::Bulk(BulkClass::Flush),
        };
        let disk = self.get_runtime().get_disk();
        let file = match disk.open_file_with(&self.get_path(), options).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let size_bytes = self.get_descriptor().size_bytes;
        if file.get_len().await? > size_bytes {
            file.set_len(size_bytes).await?;
            file.sync_data().await?;
            tracing::warn!(path = %self.get_path().display(), size_bytes, "truncated a file to its recorded size");
        }
        Ok(())
    }
}
