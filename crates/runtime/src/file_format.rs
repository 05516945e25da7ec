//! Small files that hold one postcard value.
//!
//! Layout: magic (8 bytes), format version (u32), value, CRC-32 of all preceding bytes (u32).
//! Integers are little-endian.

use std::{io, path::Path, time::Duration};

use bytes::Bytes;
use liveshard_model::format::{decode_file_body, select_file_body};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Backoff, Runtime, disk::add_path_to_error};

/// The type of a stored file, and the format version that is written.
#[derive(Clone, Copy, Debug)]
pub struct FileFormat {
    pub magic: [u8; 8],
    pub version: u32,
}

impl FileFormat {
    pub fn encode_value<T: Serialize>(&self, value: &T) -> Bytes {
        let header = [&self.magic[..], &self.version.to_le_bytes()].concat();
        let mut content = postcard::to_io(value, header).expect("value supports postcard");
        content.extend(crc32fast::hash(&content).to_le_bytes());
        content.into()
    }

    /// Returns the format that writes `version`, such as an earlier one for an earlier release.
    pub const fn with_version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// Decodes a format whose versions differ only by appended enum variants.
    pub fn decode_value<T: DeserializeOwned>(&self, content: &[u8]) -> io::Result<T> {
        self.decode_by_version(content, |_, body| postcard::from_bytes(body))
    }

    /// Encodes a value that may have tagged fields. `self.version` is `TAGGED_FILE_VERSION`.
    pub fn encode_extensible_value<T: Serialize>(&self, value: &T) -> Bytes {
        let (version, body) = select_file_body(value);
        self.with_version(version).encode_value(&body)
    }

    pub fn decode_extensible_value<T: DeserializeOwned>(&self, content: &[u8]) -> io::Result<T> {
        self.decode_by_version(content, decode_file_body)
    }

    /// Calls `decode_body` with the stored version, which is between 1 and `self.version`.
    /// Fails with [`io::ErrorKind::InvalidData`] if the magic, checksum, version or body is wrong.
    pub fn decode_by_version<'a, T>(
        &self,
        content: &'a [u8],
        decode_body: impl FnOnce(u32, &'a [u8]) -> postcard::Result<T>,
    ) -> io::Result<T> {
        self.verify_content(content)
            .and_then(|(version, body)| {
                decode_body(version, body).map_err(|error| error.to_string())
            })
            .map_err(|message| io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// Replaces `path` atomically and durably. Calls for the same `path` must not overlap.
    pub async fn write_file<T: Serialize>(
        &self,
        runtime: &Runtime,
        path: &Path,
        value: &T,
    ) -> io::Result<()> {
        runtime
            .get_disk()
            .write_atomically(path, self.encode_value(value))
            .await
    }

    /// Returns `None` if `path` does not exist.
    pub async fn read_file<T: DeserializeOwned>(
        &self,
        runtime: &Runtime,
        path: &Path,
    ) -> io::Result<Option<T>> {
        let content = runtime.get_disk().read_file(path).await;
        match content.and_then(|content| self.decode_value(&content)) {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(add_path_to_error(path, error)),
        }
    }

    /// Reads a file that the node can do without. One that is corrupt, or stays unreadable, counts as absent.
    pub async fn read_optional_file<T: DeserializeOwned>(
        &self,
        runtime: &Runtime,
        path: &Path,
    ) -> Option<T> {
        const READ_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_secs(10));
        let is_transient = |error: &io::Error| error.kind() != io::ErrorKind::InvalidData;
        let read = READ_BACKOFF.retry_operation(|| self.read_file(runtime, path), is_transient);
        (read.await)
            .inspect_err(|error| tracing::warn!(%error, "continuing without an unreadable file"))
            .unwrap_or_default()
    }

    fn verify_content<'a>(&self, content: &'a [u8]) -> Result<(u32, &'a [u8]), String> {
        let describe_truncation = || format!("content is truncated to {} bytes", content.len());
        let (covered, checksum) = content.split_last_chunk().ok_or_else(describe_truncation)?;
        let (magic, rest) = covered
            .split_first_chunk::<8>()
            .ok_or_else(describe_truncation)?;
        let (version, body) = rest.split_first_chunk().ok_or_else(describe_truncation)?;
        if *magic != self.magic {
            let (actual, expected) = (magic.escape_ascii(), self.magic.escape_ascii());
            return Err(format!("magic is \"{actual}\", expected \"{expected}\""));
        }
        let (actual, expected) = (crc32fast::hash(covered), u32::from_le_bytes(*checksum));
        if actual != expected {
            return Err(format!(
                "checksum is {actual:#010x}, expected {expected:#010x}"
            ));
        }
        let version = u32::from_le_bytes(*version);
        if !(1..=self.version).contains(&version) {
            let cause = match version > self.version {
                true => "; a newer release of liveshard wrote it",
                false => "",
            };
            return Err(format!(
                "format version is {version}, expected at most {}{cause}",
                self.version
            ));
        }
        Ok((version, body))
    }
}
