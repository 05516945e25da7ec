//! The [`Disk`] and [`File`] implementations through which one process uses a simulated disk.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use liveshard_runtime::{
    BLOCK_BYTES, DirectoryEntry, Disk, DiskSpace, File, IoPriority, OpenMode, OpenOptions,
    QuotaProbe,
};
use parking_lot::MutexGuard;

use super::{
    Device, DiskOperation, State,
    file_content::Change,
    file_system::{FileSystem, InodeId},
};
use crate::process::Process;

/// The size that a disk without a capacity limit reports.
const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

#[derive(Clone)]
pub(super) struct DiskHandle {
    pub device: Arc<Device>,
    pub process: Arc<Process>,
}

impl DiskHandle {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, State>> {
        self.process.check_running()?;
        Ok(self.device.state.lock())
    }

    /// Applies `action` before the latency elapses, so that a crash or a cancellation can leave an
    /// operation applied but not acknowledged.
    async fn run_metadata_operation<T>(
        &self,
        path: &Path,
        action: impl FnOnce(&mut FileSystem) -> Result<T, ErrorKind>,
    ) -> io::Result<T> {
        self.device.admit_operation(DiskOperation::Metadata).await?;
        let result = action(&mut self.lock_state()?.file_system);
        self.device
            .wait_for_completion(DiskOperation::Metadata, IoPriority::Foreground, 0)
            .await;
        result.map_err(|kind| io::Error::new(kind, format!("{}: {kind}", path.display())))
    }

    /// Returns the number of the last change that the sync covers.
    async fn wait_for_sync(&self) -> io::Result<u64> {
        let last_change_number = self.lock_state()?.file_system.get_last_change_number();
        self.device.admit_operation(DiskOperation::Sync).await?;
        self.device
            .wait_for_completion(DiskOperation::Sync, IoPriority::Foreground, 0)
            .await;
        Ok(last_change_number)
    }
}

#[async_trait]
impl Disk for DiskHandle {
    async fn open_file_with(&self, path: &Path, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        self.run_metadata_operation(path, |file_system| {
            let inode_id = file_system.open_file(path, options.mode)?;
            Ok(Arc::new(FileHandle {
                disk: self.clone(),
                inode_id,
                options,
            }) as Arc<dyn File>)
        })
        .await
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.run_metadata_operation(path, |file_system| file_system.create_directory(path))
            .await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        self.run_metadata_operation(path, |file_system| file_system.list_directory(path))
            .await
    }

    async fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.run_metadata_operation(source, |file_system| {
            file_system.rename_path(source, target)
        })
        .await
    }

    async fn create_hard_link(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.run_metadata_operation(source, |file_system| {
            file_system.create_hard_link(source, target)
        })
        .await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.run_metadata_operation(path, |file_system| file_system.remove_file(path))
            .await
    }

    async fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.run_metadata_operation(path, |file_system| file_system.remove_directory(path))
            .await
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let last_change_number = self.wait_for_sync().await?;
        Ok(self
            .lock_state()?
            .file_system
            .sync_directory(path, last_change_number)?)
    }

    async fn has_path(&self, path: &Path) -> io::Result<bool> {
        self.run_metadata_operation(path, |file_system| {
            Ok(file_system.resolve_path(path).is_ok())
        })
        .await
    }

    fn list_request_sequences(&self) -> Vec<u64> {
        vec![self.device.state.lock().has_hung_write.into()]
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        let state = self.lock_state()?;
        let total_bytes = state.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES);
        Ok(DiskSpace {
            free_bytes: total_bytes.saturating_sub(state.file_system.get_used_bytes()),
            total_bytes,
            free_inode_count: u64::MAX,
        })
    }
}

#[async_trait]
impl QuotaProbe for DiskHandle {
    async fn measure_used_bytes(&self) -> io::Result<u64> {
        Ok(self.lock_state()?.file_system.get_used_bytes())
    }

    async fn probe_allocation(&self, byte_count: u64) -> io::Result<()> {
        Ok(self.lock_state()?.check_growth(byte_count)?)
    }
}

struct FileHandle {
    disk: DiskHandle,
    inode_id: InodeId,
    options: OpenOptions,
}

impl FileHandle {
    fn is_byte_in_range(&self, &(inode_id, offset): &(InodeId, u64), range: &Range<u64>) -> bool {
        inode_id == self.inode_id && range.contains(&offset)
    }

    async fn change_file(&self, change: Change) -> io::Result<()> {
        assert_ne!(
            self.options.mode,
            OpenMode::Read,
            "file is open for reading only"
        );
        let (end_offset, byte_count) = match &change {
            Change::Write { offset, data, .. } => (offset + data.len(), data.len()),
            Change::SetLength(length) => (*length, 0),
        };
        let device = &self.disk.device;
        device.admit_operation(DiskOperation::Write).await?;
        {
            let mut state = self.disk.lock_state()?;
            let length = state.file_system.get_content(self.inode_id).len();
            state.check_growth(end_offset.saturating_sub(length) as u64)?;
            state.file_system.change_file(self.inode_id, change);
        }
        device
            .wait_for_completion(
                DiskOperation::Write,
                self.options.priority,
                byte_count as u64,
            )
            .await;
        Ok(())
    }
}

#[async_trait]
impl File for FileHandle {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let device = &self.disk.device;
        device.admit_operation(DiskOperation::Read).await?;
        device
            .wait_for_completion(DiskOperation::Read, self.options.priority, length as u64)
            .await;
        let state = self.disk.lock_state()?;
        let content = state.file_system.get_content(self.inode_id);
        let data = content.get(offset as usize..offset as usize + length);
        let mut data = data.ok_or(ErrorKind::UnexpectedEof)?.to_vec();
        let is_read = |byte| self.is_byte_in_range(byte, &(offset..offset + length as u64));
        if state.unreadable_bytes.iter().any(is_read) {
            return Err(io::Error::other("unreadable sector"));
        }
        for byte in &state.corrupt_cached_bytes {
            if !self.options.is_direct && is_read(byte) {
                data[(byte.1 - offset) as usize] ^= u8::MAX;
            }
        }
        Ok(data.into())
    }

    async fn evict_cached_pages(&self, range: Range<u64>) -> io::Result<()> {
        let mut state = self.disk.lock_state()?;
        (state.corrupt_cached_bytes).retain(|byte| !self.is_byte_in_range(byte, &range));
        Ok(())
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        if data.is_empty() {
            return Ok(());
        }
        let is_hung = {
            let (mut state, range) = (
                self.disk.device.state.lock(),
                offset..offset + data.len() as u64,
            );
            (state.unreadable_bytes).retain(|byte| !self.is_byte_in_range(byte, &range));
            let is_hung = self.options.priority != IoPriority::Foreground
                && std::mem::take(&mut state.hangs_next_bulk_write);
            state.has_hung_write |= is_hung;
            is_hung
        };
        if is_hung {
            return std::future::pending().await;
        }
        let (offset, is_direct) = (offset as usize, self.options.is_direct);
        assert!(
            !is_direct || (offset | data.len() | data.as_ptr().addr()).is_multiple_of(BLOCK_BYTES),
            "direct write of {} bytes at offset {offset} has an unaligned address, offset or length",
            data.len()
        );
        self.change_file(Change::Write {
            offset,
            data,
            is_direct,
        })
        .await
    }

    async fn sync_data(&self) -> io::Result<()> {
        let last_change_number = self.disk.wait_for_sync().await?;
        self.disk
            .lock_state()?
            .file_system
            .get_content_mut(self.inode_id)
            .sync_changes(last_change_number);
        Ok(())
    }

    async fn set_len(&self, length: u64) -> io::Result<()> {
        self.change_file(Change::SetLength(length as usize)).await
    }

    async fn get_len(&self) -> io::Result<u64> {
        Ok(self
            .disk
            .lock_state()?
            .file_system
            .get_content(self.inode_id)
            .len() as u64)
    }

    async fn get_link_count(&self) -> io::Result<u64> {
        let state = self.disk.lock_state()?;
        Ok(state.file_system.get_link_count(self.inode_id))
    }

    async fn is_last_reference(&self) -> io::Result<bool> {
        Ok(self
            .disk
            .lock_state()?
            .file_system
            .is_last_reference(self.inode_id))
    }
}

impl Drop for FileHandle {
    fn drop(&mut self) {
        // The files of a stopped process are already closed.
        if let Ok(mut state) = self.disk.lock_state() {
            state.file_system.close_file(self.inode_id);
        }
    }
}
