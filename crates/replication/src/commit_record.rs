//! Durably records the last WAL sequence on which a sole voter has relied.
//!
//! A damaged or missing last batch looks like one whose write a power loss has interrupted. Only a
//! later durable write proves that it was complete, so a sole voter commits nothing before that
//! write. See `journal/undetected-wal-damage.md`.

use std::{io, path::Path, sync::Arc};

use liveshard_runtime::{AlignedBuffer, Backoff, File, FileFormat, OpenMode, OpenOptions, Runtime};
use liveshard_wal::{Wal, WalSequence};
use tokio::sync::watch;

/// Every release ignores this name, and discards the file together with the log.
const PATH: &str = "wal/commit-record";
const FORMAT: FileFormat = FileFormat {
    magic: *b"LVSCOMIT",
    version: 1,
};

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
                    runtime.stop_node(format!("cannot write {PATH}: {error}; if the rest of the disk works, delete that file"));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot write {PATH}, for which only replicas wait");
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
    let mut buffer = AlignedBuffer::default();
    buffer.extend_from_slice(&FORMAT.encode_value(&sequence.to_le_bytes()));
    file.write_durably(0, buffer.into_blocks()).await?;
    Ok(file)
}

async fn open_or_create_file(runtime: &Runtime) -> io::Result<Arc<dyn File>> {
    let (disk, path) = (runtime.get_disk(), Path::new(PATH));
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

/// Returns 0 for a missing or damaged file: a power loss can interrupt its write too.
pub(crate) async fn read_committed_sequence(runtime: &Runtime) -> WalSequence {
    let record_bytes = FORMAT.encode_value(&WalSequence::MIN.to_le_bytes()).len();
    let read = async {
        let file = runtime.get_disk().open_file(Path::new(PATH)).await?;
        FORMAT.decode_value(&file.read_at(0, record_bytes).await?)
    };
    let result = read.await.inspect_err(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "continuing without {PATH}");
        }
    });
    result.map_or(0, WalSequence::from_le_bytes)
}
