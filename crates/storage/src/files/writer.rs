//! Writes a file under a temporary name and renames it once it is durable.

use std::{path::PathBuf, sync::Arc};

use bytes::Bytes;
use liveshard_model::Result;
use liveshard_runtime::{BulkClass, BulkWriter, CachePolicy, Pool};

use super::{DescriptorBuilder, FileDirectory, StoredFile};

/// Removes the file when a write fails or is cancelled.
struct TemporaryFile {
    directory: FileDirectory,
    path: PathBuf,
    is_renamed: bool,
}

impl TemporaryFile {
    async fn create(
        directory: &FileDirectory,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> Result<(Self, BulkWriter)> {
        let runtime = &directory.runtime;
        let path = directory
            .path
            .join(format!("{:016x}.tmp", runtime.generate_random_u64()));
        let file = Self {
            directory: directory.clone(),
            path,
            is_renamed: false,
        };
        let writer = runtime
            .get_bulk_io()
            .create_writer(&file.path, class, cache_policy)
            .await?;
        Ok((file, writer))
    }

    async fn rename_file(mut self, name: &str) -> Result<()> {
        self.directory.rename_file(self.path.clone(), name).await?;
        self.is_renamed = true;
        Ok(())
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        if !self.is_renamed {
            self.directory
                .runtime
                .get_reclaimer()
                .enqueue_removal(self.path.clone());
        }
    }
}

pub(crate) struct FileWriter {
    writer: BulkWriter,
    temporary_file: TemporaryFile,
    descriptor_builder: DescriptorBuilder,
    /// For the computations of this file.
    pub pool: Pool,
}

impl FileWriter {
    pub async fn create(
        directory: &FileDirectory,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> Result<Self> {
        let (temporary_file, writer) =
            TemporaryFile::create(directory, class, cache_policy).await?;
        Ok(Self {
            writer,
            temporary_file,
            descriptor_builder: DescriptorBuilder::new(directory.chunk_bytes),
            pool: match class {
                BulkClass::Flush => Pool::Flush,
                _ => Pool::Background,
            },
        })
    }

    pub async fn append_bytes(mut self, bytes: Bytes) -> Result<Self> {
        let (builder, hashed_bytes) = (self.descriptor_builder, bytes.clone());
        let runtime = &self.temporary_file.directory.runtime;
        let hashing = runtime.run_blocking(self.pool, move || builder.append_bytes(&hashed_bytes));
        let (builder, result) = futures::join!(hashing, self.writer.write_all(&bytes));
        result?;
        self.descriptor_builder = builder;
        Ok(self)
    }

    /// The content is durable on return, and the name after [`FileDirectory::sync_names`].
    pub async fn finish_file(self) -> Result<Arc<StoredFile>> {
        let (temporary_file, file) = self.sync_content().await?;
        temporary_file
            .rename_file(&file.get_descriptor().get_file_name())
            .await?;
        Ok(file)
    }

    /// Like `finish_file`, but keeps an existing inode of that name, and repairs it if necessary. After
    /// a rename, its open handles would refer to content that no scrub verifies and no repair changes.
    pub async fn finish_or_repair_file(self) -> Result<Arc<StoredFile>> {
        let (temporary_file, file) = self.sync_content().await?;
        let (descriptor, directory) = (file.get_descriptor(), &temporary_file.directory);
        if !directory.has_file(&descriptor.get_file_name()).await? {
            temporary_file
                .rename_file(&descriptor.get_file_name())
                .await?;
            return Ok(file);
        }
        if file.verify_content(BulkClass::Flush).await.is_ok() {
            return Ok(file);
        }
        for chunk_index in 0..descriptor.get_chunk_count() {
            if file
                .verify_chunk(chunk_index, BulkClass::Flush)
                .await
                .is_err()
            {
                let (bulk_io, range) = (
                    directory.runtime.get_bulk_io(),
                    descriptor.get_chunk_range(chunk_index),
                );
                let chunk = bulk_io.read_range(&temporary_file.path, range, BulkClass::Flush);
                file.restore_chunk(chunk_index, chunk.await?).await?;
            }
        }
        file.truncate_appended_bytes().await?;
        file.verify_content(BulkClass::Flush).await?;
        Ok(file)
    }

    async fn sync_content(self) -> Result<(TemporaryFile, Arc<StoredFile>)> {
        self.writer.finish_file().await?;
        let descriptor = self.descriptor_builder.into_descriptor();
        let file = self.temporary_file.directory.reference_file(descriptor);
        Ok((self.temporary_file, file))
    }
}

impl FileDirectory {
    /// Writes a content-named file that is read only at open, so it bypasses the page cache.
    pub async fn write_file(&self, content: Bytes) -> Result<Arc<StoredFile>> {
        let writer = FileWriter::create(self, BulkClass::Flush, CachePolicy::Bypass).await?;
        writer.append_bytes(content).await?.finish_file().await
    }

    /// Atomically and durably replaces the file `name`. An error leaves the old content.
    pub async fn replace_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let (temporary_file, mut writer) =
            TemporaryFile::create(self, BulkClass::Flush, CachePolicy::Bypass).await?;
        writer.write_all(content).await?;
        writer.finish_file().await?;
        temporary_file.rename_file(name).await?;
        self.sync_names().await
    }
}
