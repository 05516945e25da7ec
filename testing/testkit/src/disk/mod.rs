//! A disk with limited speed that can lose power: ext4 on a loop device on a FUSE file.
//!
//! The limit applies below the file system, so it covers kernel writeback, the ext4 journal and
//! page faults, and the server needs no support for it. Requires root, `mkfs.ext4` and `mount`.

mod device;
mod fuse;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use self::device::Device;
pub use self::device::{DiskSpeed, DiskTraffic};
use self::fuse::DeviceFilesystem;
use crate::commands::{CleanupCommand, run_command};

#[derive(Clone, Copy, Debug)]
pub struct DiskOptions {
    /// The image is sparse: it occupies only the blocks that ext4 has in use.
    pub capacity_bytes: u64,
    /// A power loss reverts at most this many of the newest bytes written after the last flush.
    /// With 0, only the page cache is lost, and writes cost less CPU time.
    pub write_cache_bytes: usize,
}

/// The disk and its contents disappear when this value is dropped or its process dies.
pub struct ThrottledDisk {
    /// Dropped before `_session`, which serves the writes of the unmount.
    _unmount: CleanupCommand,
    _session: fuser::BackgroundSession,
    device: Arc<Mutex<Device>>,
    fuse_mount_point: PathBuf,
    mount_point: PathBuf,
}

impl ThrottledDisk {
    /// Creates and mounts an empty disk below `directory`, at first with no speed limit.
    pub fn new(directory: &Path, options: DiskOptions) -> Result<Self> {
        ensure!(
            rustix::process::geteuid().is_root(),
            "throttled disks require root"
        );
        let directory = directory.canonicalize()?;
        let fuse_mount_point = directory.join("fuse");
        let mount_point = directory.join("mount");
        std::fs::create_dir_all(&fuse_mount_point)?;
        std::fs::create_dir_all(&mount_point)?;

        let image = create_image(&directory.join("image"), options.capacity_bytes)?;
        let device = Arc::new(Mutex::new(Device::new(image, options.write_cache_bytes)));
        let filesystem = DeviceFilesystem {
            device: device.clone(),
            capacity_bytes: options.capacity_bytes,
        };
        let disk = Self {
            _unmount: CleanupCommand::new(
                r#"umount --lazy --no-canonicalize "$@""#,
                &[&mount_point, &fuse_mount_point],
            )?,
            _session: filesystem
                .spawn_session(&fuse_mount_point)
                .with_context(|| format!("cannot mount FUSE at {}", fuse_mount_point.display()))?,
            device,
            fuse_mount_point,
            mount_point,
        };
        disk.mount_filesystem()?;
        Ok(disk)
    }

    pub fn get_mount_point(&self) -> &Path {
        &self.mount_point
    }

    pub fn get_traffic(&self) -> DiskTraffic {
        self.device.lock().traffic
    }

    /// Applies from the next request. `None` removes the limit.
    pub fn set_speed(&self, speed: Option<DiskSpeed>) {
        assert!(
            speed.is_none_or(|speed| speed.bytes_per_second > 0 && speed.operations_per_second > 0),
            "both limits must be positive: {speed:?}"
        );
        self.device.lock().speed = speed;
    }

    /// Writes all dirty pages of the file system to the device.
    pub fn sync_filesystem(&self) -> Result<()> {
        run_command(
            Command::new("sync")
                .arg("--file-system")
                .arg(&self.mount_point),
        )
    }

    /// Discards the device's write cache, and fails all requests until `restore_power`.
    pub fn cut_power(&self) -> Result<()> {
        Ok(self.device.lock().cut_power()?)
    }

    /// Remounts the disk, which drops its page cache and replays the ext4 journal.
    /// No file on the disk may be open.
    pub fn restore_power(&self) -> Result<()> {
        run_command(Command::new("umount").arg(&self.mount_point))?;
        self.device.lock().restore_power();
        let read_bytes = self.get_traffic().read_bytes;
        self.mount_filesystem()?;
        ensure!(
            self.get_traffic().read_bytes > read_bytes,
            "the mount at {} read nothing from its device",
            self.mount_point.display()
        );
        Ok(())
    }

    /// The `loop` option allocates a loop device that the kernel releases at the unmount.
    fn mount_filesystem(&self) -> Result<()> {
        let file_name = self.device.lock().power_cycle_count.to_string();
        run_command(
            Command::new("mount")
                .args(["-t", "ext4", "-o", "loop,noatime,discard"])
                .args([&self.fuse_mount_point.join(file_name), &self.mount_point]),
        )
    }
}

/// Returns a formatted image that is already unlinked, so that it cannot outlive this process.
fn create_image(path: &Path, capacity_bytes: u64) -> Result<File> {
    let image =
        File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
    image.set_len(capacity_bytes)?;
    let result = run_command(
        Command::new("mkfs.ext4")
            .args(["-q", "-b", "4096", "-m", "0", "-i", "65536"])
            // Lazy initialization would write in the background during measurements.
            .args(["-E", "lazy_itable_init=0,lazy_journal_init=0"])
            .arg(path),
    );
    std::fs::remove_file(path)?;
    result.map(|()| image)
}

impl Drop for ThrottledDisk {
    fn drop(&mut self) {
        // The unmount writes all dirty pages, which could take minutes at the limited speed.
        self.set_speed(None);
    }
}
