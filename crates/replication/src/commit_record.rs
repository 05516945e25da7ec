//! Durably records the last WAL sequence on which a sole voter has relied.
//!
//! A damaged or missing last batch looks like one whose write a power loss has interrupted. Only a
//! later durable write proves that it was complete, so a sole voter commits nothing before that
//! write. See `journal/bugs/wal/undetected-wal-damage.md`.

use std::{io, path::Path, sync::Arc};

use liveshard_runtime::{Backoff, File, OpenMode, OpenOptions, Runtime};
use liveshard_wal::{COMMIT_RECORD_PATH, Wal, WalSequence, encode_commit_record};
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct CommitRecord {
    requested_sequence: watch::Sender<WalSequence>,
    /// The last sequence that this process has written.
    pub recorded_sequence: watch::Sender<WalSequence>,
}

impl CommitRecord {
    /// Starts to record `durable_sequence`, unless the file already covers it.
    pub fn request_sequence(&self, durable_sequence: WalSequence) {
        (self.requested_sequence)
            .send_modify(|sequence| *sequence = durable_sequence.max(*sequence));
    }

    fn is_awaited(&self) -> bool {
        *self.requested_sequence.borrow() > *self.recorded_sequence.borrow()
    }

    /// Replaces the record of the previous process, so a truncation must be recorded by now. The first
    /// write precedes any request, so that later ones need no free space.
    pub async fn run_write_loop(&self, runtime: &Runtime, wal: &Wal) {
        let (mut requests, mut file) = (self.requested_sequence.subscribe(), None);
        let mut backoff = Backoff::for_background();
        loop {
            let sequence = wal.get_durable_sequence();
            match write_sequence(runtime, file.take(), sequence).await {
                Ok(handle) => {
                    file = Some(handle);
                    backoff.record_success();
                    self.recorded_sequence.send_replace(sequence);
                    drop(requests.wait_for(|requested| *requested > sequence).await);
                }
                Err(error) if error.kind() != io::ErrorKind::StorageFull && self.is_awaited() => {
                    runtime.stop_node(format!("cannot write {COMMIT_RECORD_PATH}: {error}; if the rest of the disk works, delete that file"));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot write {COMMIT_RECORD_PATH}, for which only replicas wait");
                    backoff.wait_for_retry().await;
                }
            }
        }
    }
}

/// Opens or creates the file unless `file` is set, and returns its handle.
async fn write_sequence(
    runtime: &Runtime,
    file: Option<Arc<dyn File>>,
    sequence: WalSequence,
) -> io::Result<Arc<dyn File>> {
    let file = match file {
        Some(file) => file,
        None => open_or_create_file(runtime).await?,
    };
    (file.write_durably(0, encode_commit_record(sequence))).await?;
    Ok(file)
}

async fn open_or_create_file(runtime: &Runtime) -> io::Result<Arc<dyn File>> {
    let (disk, path) = (runtime.get_disk(), Path::new(COMMIT_RECORD_PATH));
    let options = OpenOptions {
        mode: match disk.has_path(path).await? {
            true => OpenMode::Write,
            false => OpenMode::Create,
        },
        is_direct: true,
        ..OpenOptions::default()
    };
    let file = disk.open_file_with(path, options).await?;
    disk.sync_parent_directory(path).await?;
    Ok(file)
}
