//! Deletes files and frees large values away from the request path.
#![allow(unused)]
use crate::{BulkIo, Disk, Platform};
use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

/// Other hard links and open handles of a removed file keep their content.
#[derive(Clone)]
pub struct Reclaimer;
impl Reclaimer {
    pub(crate) fn new(platform: Arc<dyn Platform>, disk: Arc<dyn Disk>, bulk_io: BulkIo) -> Self {
        Self
    }
    /// Removes a file or a directory tree later; callable from `Drop`. `path` must NEVER be
    /// created again in this process. A crash forgets the request. A missing path is ignored.
    pub fn enqueue_removal(&self, path: PathBuf) {
        todo!()
    }
    /// Durably moves a file or a directory tree into `trash/`, where it is deleted later. `path`
    /// can be reused on return. A missing path is ignored.
    pub async fn move_to_trash(&self, path: &Path) -> io::Result<()> {
        todo!()
    }
    /// Drops `value` on a low-priority thread.
    pub fn enqueue_drop(&self, value: impl Send + 'static) {
        todo!()
    }
    /// Waits until all earlier removals are complete.
    pub async fn wait_until_idle(&self) {
        todo!()
    }
}
