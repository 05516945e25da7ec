//! The tar form of a snapshot.
//!
//! The entries are `index`, the manifests in shard order, and the other files in hash order, each
//! named by its hash. So the earlier entries determine the name and the size of each later one, and
//! a reader never derives a path from an entry (F24). The same snapshot always has the same bytes.

use std::{collections::BTreeMap, future::ready, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{ByteStream, Error, Result, ShardId};
use liveshard_storage::{FileDescriptor, Manifest};
use sha2::{Digest, Sha256};
use tar::{EntryType, Header};
use tokio::time::timeout;

use crate::{
    SnapshotIndex, SnapshotReader,
    index::{MAX_INDEX_BYTES, build_format_error, verify_hash},
};

const INDEX_ENTRY_NAME: &str = "index";
const BLOCK_BYTES: usize = 512;
const END_MARKER: &[u8] = &[0; 2 * BLOCK_BYTES];
/// Bounds the time for which a stalled upload retains its files.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Generates the archive while it is consumed.
pub async fn stream_archive(reader: SnapshotReader) -> Result<ByteStream> {
    let index = reader.index.to_bytes();
    let index_entry = stream_entry(INDEX_ENTRY_NAME, index.len() as u64, stream_bytes(index));
    let files = reader.list_all_files(&reader.read_manifests().await?);
    let file_entries = stream::iter(files).flat_map(move |(shard_id, file)| {
        stream_entry(
            &file.get_file_name(),
            file.size_bytes,
            reader.stream_file(shard_id, &file),
        )
    });
    Ok(index_entry
        .chain(file_entries)
        .chain(stream_bytes(END_MARKER.into()))
        .boxed())
}

/// Returns the size and the hexadecimal SHA-256 of `archive`.
pub async fn compute_checksum(mut archive: ByteStream) -> Result<(u64, String)> {
    let (mut size_bytes, mut hasher) = (0, Sha256::new());
    while let Some(bytes) = archive.try_next().await? {
        size_bytes += bytes.len() as u64;
        hasher.update(&bytes);
    }
    Ok((size_bytes, hex::encode(hasher.finalize())))
}

fn stream_entry(name: &str, size_bytes: u64, content: ByteStream) -> ByteStream {
    let mut header = Header::new_gnu();
    header
        .set_path(name)
        .expect("the name is one short path component");
    header.set_entry_type(EntryType::Regular);
    header.set_size(size_bytes);
    header.set_mode(0o644);
    header.set_uid(0);
    header.set_gid(0);
    header.set_cksum();
    let padding = stream_bytes(END_MARKER[..compute_padding_bytes(size_bytes)].into());
    stream_bytes(Bytes::copy_from_slice(header.as_bytes()))
        .chain(content)
        .chain(padding)
        .boxed()
}

fn stream_bytes(bytes: Bytes) -> ByteStream {
    stream::once(ready(Ok(bytes))).boxed()
}

fn compute_padding_bytes(offset: u64) -> usize {
    (offset.next_multiple_of(BLOCK_BYTES as u64) - offset) as usize
}

/// Parses and verifies an archive while it arrives. It hashes inline, so it belongs on the bulk
/// executor. Call `read_index`, `read_manifests`, then `begin_file` and `read_chunk` for each file
/// of `list_files`, and `finish_archive`.
pub struct ArchiveReader {
    input: ByteStream,
    unread_bytes: Bytes,
    offset: u64,
    archive_hasher: Sha256,
    file_hasher: Box<blake3::Hasher>,
}

impl ArchiveReader {
    pub fn new(input: ByteStream) -> Self {
        Self {
            input,
            unread_bytes: Bytes::new(),
            offset: 0,
            archive_hasher: Sha256::new(),
            file_hasher: Box::default(),
        }
    }

    pub async fn read_index(&mut self) -> Result<SnapshotIndex> {
        let size_bytes = self.read_header(INDEX_ENTRY_NAME).await?;
        if size_bytes > MAX_INDEX_BYTES {
            return Err(build_format_error(format!(
                "the index has {size_bytes} bytes, expected at most {MAX_INDEX_BYTES}"
            )));
        }
        SnapshotIndex::from_bytes(&self.read_bytes(size_bytes as usize).await?)
    }

    /// Returns the decoded manifests, and the content of their files.
    pub async fn read_manifests(
        &mut self,
        index: &SnapshotIndex,
    ) -> Result<(BTreeMap<ShardId, Manifest>, BTreeMap<ShardId, Bytes>)> {
        let (mut manifests, mut contents) = (BTreeMap::new(), BTreeMap::new());
        for (&shard_id, file) in &index.manifests {
            self.begin_file(file).await?;
            let mut content = BytesMut::new();
            for chunk_index in 0..file.get_chunk_count() {
                content.extend_from_slice(&self.read_chunk(file, chunk_index).await?);
            }
            manifests.insert(shard_id, index.decode_manifest(&content)?);
            contents.insert(shard_id, content.freeze());
        }
        // The content of a file is verified against only one of its descriptors.
        let mut descriptors = BTreeMap::new();
        for file in manifests.values().flat_map(Manifest::iter_all_files) {
            if *descriptors.entry(file.hash).or_insert(file) != file {
                return Err(build_format_error(format!(
                    "file {} has two different descriptors",
                    file.hash
                )));
            }
        }
        Ok((manifests, contents))
    }

    pub async fn begin_file(&mut self, file: &FileDescriptor) -> Result<()> {
        let size_bytes = self.read_header(&file.get_file_name()).await?;
        if size_bytes != file.size_bytes {
            return Err(build_format_error(format!(
                "file {} has {size_bytes} bytes, expected {}",
                file.hash, file.size_bytes
            )));
        }
        self.file_hasher.reset();
        Ok(())
    }

    /// The last chunk is returned only if the whole file has its hash.
    pub async fn read_chunk(&mut self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        let range = file.get_chunk_range(chunk_index);
        let chunk = self.read_bytes((range.end - range.start) as usize).await?;
        file.verify_chunk(chunk_index, &chunk)
            .map_err(build_format_error)?;
        self.file_hasher.update(&chunk);
        if range.end == file.size_bytes {
            verify_hash(file, &self.file_hasher)?;
        }
        Ok(chunk)
    }

    /// Returns the hexadecimal SHA-256 of the archive.
    pub async fn finish_archive(mut self) -> Result<String> {
        self.read_bytes(compute_padding_bytes(self.offset)).await?;
        let offset = self.offset;
        if self.read_bytes(END_MARKER.len()).await? != END_MARKER || self.fill_buffer().await? {
            return Err(build_format_error(format!(
                "expected the end of the archive at offset {offset}"
            )));
        }
        Ok(hex::encode(self.archive_hasher.finalize()))
    }

    /// Returns the size of the next entry.
    async fn read_header(&mut self, expected_name: &str) -> Result<u64> {
        self.read_bytes(compute_padding_bytes(self.offset)).await?;
        let offset = self.offset;
        let block = self.read_bytes(BLOCK_BYTES).await?;
        let header = Header::from_byte_slice(&block);
        let is_expected =
            header.entry_type().is_file() && header.path_bytes() == expected_name.as_bytes();
        header
            .entry_size()
            .ok()
            .filter(|_| is_expected)
            .ok_or_else(|| {
                build_format_error(format!(
                    "expected the regular file `{expected_name}` at offset {offset}"
                ))
            })
    }

    async fn read_bytes(&mut self, byte_count: usize) -> Result<Bytes> {
        let mut bytes = BytesMut::with_capacity(byte_count);
        while bytes.len() < byte_count {
            if !self.fill_buffer().await? {
                let size_bytes = self.offset + bytes.len() as u64;
                return Err(build_format_error(format!(
                    "the archive is truncated to {size_bytes} bytes"
                )));
            }
            let length = self.unread_bytes.len().min(byte_count - bytes.len());
            bytes.extend_from_slice(&self.unread_bytes.split_to(length));
        }
        self.offset += byte_count as u64;
        self.archive_hasher.update(&bytes);
        Ok(bytes.freeze())
    }

    /// Returns false at the end of the input.
    async fn fill_buffer(&mut self) -> Result<bool> {
        while self.unread_bytes.is_empty() {
            let next = timeout(IDLE_TIMEOUT, self.input.try_next())
                .await
                .map_err(|_| {
                    Error::InvalidInput(format!(
                        "No byte of the archive arrived for {IDLE_TIMEOUT:?}"
                    ))
                })?;
            match next? {
                Some(bytes) => self.unread_bytes = bytes,
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}
