//! A file in the memory of a simulated machine.

use std::io;

use liveshard_runtime::VolatileFile;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct MemoryFile(Mutex<Vec<u8>>);

impl VolatileFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let content = self.0.lock();
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(content.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut content = self.0.lock();
        let mut cursor = io::Cursor::new(&mut *content);
        cursor.set_position(offset);
        io::Write::write_all(&mut cursor, data)
    }
}
