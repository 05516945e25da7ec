//! The Linux implementation.
use std::{io, path::Path};
impl crate::Runtime {
    /// Creates and locks `data_directory`. The calling tokio runtime becomes the foreground executor.
    pub fn from_host(_data_directory: &Path) -> io::Result<Self> {
        todo!()
    }
}
