//! The format of the file that holds the last sequence on which a sole voter has relied.

use std::{io, path::Path};

use bytes::Bytes;
use liveshard_runtime::{AlignedBuffer, FileFormat, Runtime};

use crate::{WalSequence, format::DIRECTORY};

/// Every release discards the file together with the log.
pub const COMMIT_RECORD_PATH: &str = "wal/commit-record";
const FORMAT: FileFormat = FileFormat {
    magic: *b"LVSCOMIT",
    version: 1,
};

pub fn encode_commit_record(durable_sequence: WalSequence) -> Bytes {
    let mut buffer = AlignedBuffer::default();
    buffer.extend_from_slice(&FORMAT.encode_value(&durable_sequence.to_le_bytes()));
    buffer.into_blocks()
}

/// Returns 0 for a missing or damaged file: a power loss can interrupt its write too.
pub async fn read_committed_sequence(runtime: &Runtime) -> WalSequence {
    read_commit_record(runtime, Path::new(DIRECTORY)).await
}

/// Like [`read_committed_sequence`], for the log in `directory`.
pub(crate) async fn read_commit_record(runtime: &Runtime, directory: &Path) -> WalSequence {
    let file_name = Path::new(COMMIT_RECORD_PATH).file_name();
    let path = directory.join(file_name.expect("the path names a file"));
    let record_bytes = FORMAT.encode_value(&WalSequence::MIN.to_le_bytes()).len();
    let read = async {
        let file = runtime.get_disk().open_file(&path).await?;
        FORMAT.decode_value(&file.read_at(0, record_bytes).await?)
    };
    let result = read.await.inspect_err(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "continuing without {}", path.display());
        }
    });
    result.map_or(0, WalSequence::from_le_bytes)
}
