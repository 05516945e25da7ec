//! Imitates a page cache that is smaller than a node's data.
//!
//! A full cache keeps a page for a roughly constant time, so only pages that are read more often
//! than that are hits. Unlike a memory limit, eviction by time also drops the most popular pages,
//! and it does not affect mapped pages.

use std::fs::File;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use walkdir::WalkDir;

/// Evicts the files below a directory in turn, each once per interval, until it is dropped.
pub struct CacheEvictor {
    _stop_sender: mpsc::Sender<()>,
}

impl CacheEvictor {
    pub fn new(directory: PathBuf, interval: Duration) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            // The server may delete any file or directory at any time, so errors are skipped.
            while let entries @ [_, ..] =
                &Vec::from_iter(WalkDir::new(&directory).into_iter().flatten())[..]
            {
                for entry in entries {
                    if stop_receiver.recv_timeout(interval / entries.len() as u32)
                        != Err(RecvTimeoutError::Timeout)
                    {
                        return;
                    }
                    if let Ok(file) = File::open(entry.path()) {
                        let _ = fadvise(&file, 0, None, Advice::DontNeed);
                    }
                }
            }
        });
        Self {
            _stop_sender: stop_sender,
        }
    }
}
