//! Exposes a `Device` as a file of a FUSE file system, for use by a loop device.
//!
//! The file's name is `Device::power_cycle_count`, and the files of earlier power cycles fail every
//! request. A mount that survives in another mount namespace is therefore never reused.

use std::ffi::OsStr;
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    BackgroundSession, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem,
    FopenFlags, Generation, INodeNo, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyWrite, Request, WriteFlags,
};
use parking_lot::{Mutex, MutexGuard};

use super::device::Device;

const FIRST_DEVICE_INODE: u64 = 2;
const ATTRIBUTE_TTL: Duration = Duration::from_secs(86_400);
/// Hardware does not wait for a CPU, so the device thread preempts the servers.
const DEVICE_THREAD_NICENESS: i32 = -15;

pub(super) struct DeviceFilesystem {
    pub device: Arc<Mutex<Device>>,
    pub capacity_bytes: u64,
}

impl DeviceFilesystem {
    /// Serves requests on one thread until the returned session is dropped.
    pub fn spawn_session(self, mount_point: &Path) -> io::Result<BackgroundSession> {
        let mount_point = mount_point.to_owned();
        // The session's thread inherits the priority and timer slack of the thread that spawns it.
        std::thread::spawn(move || {
            rustix::process::setpriority_process(None, DEVICE_THREAD_NICENESS)?;
            rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))?;
            fuser::spawn_mount(self, mount_point, &fuser::Config::default())
        })
        .join()
        .expect("mounting does not panic")
    }

    fn lock_device(&self, inode: INodeNo) -> io::Result<MutexGuard<'_, Device>> {
        let device = self.device.lock();
        if inode.0 != FIRST_DEVICE_INODE + device.power_cycle_count {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(device)
    }

    fn get_attributes(&self, inode: INodeNo) -> FileAttr {
        FileAttr {
            ino: inode,
            kind: if inode.0 >= FIRST_DEVICE_INODE {
                FileType::RegularFile
            } else {
                FileType::Directory
            },
            size: self.capacity_bytes,
            blksize: 4096,
            blocks: 0,
            perm: 0o700,
            uid: 0,
            gid: 0,
            nlink: 1,
            rdev: 0,
            flags: 0,
            crtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            atime: UNIX_EPOCH,
        }
    }
}

fn send_empty_reply(reply: ReplyEmpty, result: io::Result<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
    }
}

impl Filesystem for DeviceFilesystem {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let Ok(power_cycle_count) = name.to_string_lossy().parse::<u64>() else {
            return reply.error(Errno::ENOENT);
        };
        reply.entry(
            &ATTRIBUTE_TTL,
            &self.get_attributes(INodeNo(FIRST_DEVICE_INODE + power_cycle_count)),
            Generation(0),
        );
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&ATTRIBUTE_TTL, &self.get_attributes(inode));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // Without direct I/O the page cache of the FUSE file would absorb requests.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        byte_count: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self
            .lock_device(inode)
            .and_then(|mut device| device.read_range(offset, byte_count as usize))
        {
            Ok(data) => reply.data(&data),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self
            .lock_device(inode)
            .and_then(|mut device| device.write_range(offset, data))
        {
            Ok(()) => reply.written(data.len() as u32),
            Err(error) => reply.error(error.into()),
        }
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        send_empty_reply(
            reply,
            self.lock_device(inode)
                .and_then(|mut device| device.flush_cache()),
        );
    }

    /// The loop driver calls this only to discard a range or to zero it.
    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        byte_count: u64,
        _: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        send_empty_reply(
            reply,
            self.lock_device(inode)
                .and_then(|mut device| device.discard_range(offset, byte_count)),
        );
    }
}
