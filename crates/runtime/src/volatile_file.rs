//! Memory that outlives a process, but not the machine's boot.

use std::io;

/// A small file that is on no disk, so that restoring a disk does not change it. Calls never wait
/// for a device, and a completed write survives the death of the process.
pub trait VolatileFile: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Extends the file if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
}
