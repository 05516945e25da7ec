//! Volatile files as POSIX shared memory objects, which are in `/dev/shm`.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
};

use rustix::{process::geteuid, shm};

use crate::VolatileFile;

pub(super) struct SharedMemory(File);

impl SharedMemory {
    pub fn open(name: &str) -> io::Result<Self> {
        let flags = shm::OFlags::CREATE | shm::OFlags::RDWR;
        let file = File::from(shm::open(name, flags, shm::Mode::RUSR | shm::Mode::WUSR)?);
        let (owner_id, user_id) = (file.metadata()?.uid(), geteuid().as_raw());
        if owner_id != user_id {
            return Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!("the owner is user {owner_id}, expected {user_id}"),
            ));
        }
        Ok(Self(file))
    }
}

impl VolatileFile for SharedMemory {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }
}
