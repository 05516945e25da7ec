//! The on-disk format.
//!
//! A file is one header block followed by batches. A batch is one group commit: a header and
//! records, padded to whole blocks, so that no write touches a block that is already durable.
//!
//! Each use of a file has a random salt, which its batch headers repeat. Neither the previous
//! content of a recycled file nor client data that imitates a batch header has that salt.

use std::{
    io,
    path::{Path, PathBuf},
};

use bytes::{Buf, BufMut, Bytes};
use liveshard_model::ReplicaId;
use liveshard_runtime::{AlignedBuffer, BLOCK_BYTES, FileFormat};
use serde::{Deserialize, Serialize};

use crate::{Entry, LogPosition, WalSequence};

pub(crate) const DIRECTORY: &str = "wal";
pub(crate) const FIRST_FILE_NUMBER: u64 = 1;
pub(crate) const FIRST_BATCH_OFFSET: u64 = BLOCK_BYTES as u64;

const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"LSHD-WAL",
    version: 1,
};
const BATCH_HEADER_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = size_of::<u32>();

/// An upper bound of the encoded size of a record or an entry, without its byte strings.
const MAX_OVERHEAD_BYTES: usize = 40;

/// No log reaches this index, sequence or batch number, and arithmetic below it cannot overflow.
const MAX_NUMBER: u64 = 1 << 62;

pub(crate) fn format_log_path(file_number: u64) -> PathBuf {
    Path::new(DIRECTORY).join(format_log_name(file_number))
}

pub(crate) fn format_log_name(file_number: u64) -> String {
    format!("{file_number:020}.log")
}

pub(crate) fn parse_log_name(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok()
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FileHeader {
    #[serde(with = "postcard::fixint::le")]
    pub file_number: u64,
    #[serde(with = "postcard::fixint::le")]
    pub salt: u64,
}

impl FileHeader {
    pub fn to_block(self) -> Bytes {
        let mut buffer = AlignedBuffer::default();
        buffer.extend_from_slice(&FILE_FORMAT.encode_value(&self));
        buffer.into_blocks()
    }

    pub fn from_content(content: &[u8]) -> io::Result<Self> {
        Self::decode_content(FILE_FORMAT, content)
    }

    /// False for the intact header of a newer format version.
    pub fn is_damaged(content: &[u8]) -> bool {
        Self::decode_content(FILE_FORMAT.with_version(u32::MAX), content).is_err()
    }

    fn decode_content(format: FileFormat, content: &[u8]) -> io::Result<Self> {
        let header_bytes = format.encode_value(&Self::default()).len();
        format.decode_value(content.get(..header_bytes).unwrap_or(content))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Mutation {
    /// Replaces the entries from the first one of the record on.
    Append(ReplicaId),
    SetHardState(ReplicaId, Bytes),
    Purge(ReplicaId, LogPosition),
    Reset(ReplicaId, LogPosition),
    Remove(ReplicaId),
    /// Repeats the hard state and the purged position of every group, so that the files before
    /// `first_file_number` are no longer needed.
    Checkpoint {
        first_file_number: u64,
        groups: Vec<(ReplicaId, Option<Bytes>, LogPosition)>,
    },
    /// Repeats retained entries, so that their earlier files are no longer needed. Requires cluster
    /// version 3.
    Relocate(ReplicaId),
}

/// Encoded as the postcard pair of `mutation` and the entry headers, followed by the entry data.
pub(crate) struct Record {
    pub mutation: Mutation,
    /// Empty unless `mutation` is [`Mutation::Append`] or [`Mutation::Relocate`].
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct EntryHeader {
    index: u64,
    term: u64,
    data_bytes: usize,
}

impl Record {
    pub fn from_mutation(mutation: Mutation) -> Self {
        Self {
            mutation,
            entries: Vec::new(),
        }
    }

    fn is_valid(&self) -> bool {
        let are_entries_valid = self
            .entries
            .iter()
            .all(|entry| (1..MAX_NUMBER).contains(&entry.index))
            && self
                .entries
                .is_sorted_by(|left, right| left.index + 1 == right.index);
        are_entries_valid
            && match &self.mutation {
                Mutation::Append(_) | Mutation::Relocate(_) => !self.entries.is_empty(),
                Mutation::Purge(_, position) | Mutation::Reset(_, position) => {
                    position.index < MAX_NUMBER
                }
                Mutation::Checkpoint { groups, .. } => {
                    groups.iter().all(|(.., purged)| purged.index < MAX_NUMBER)
                }
                Mutation::SetHardState(..) | Mutation::Remove(_) => true,
            }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.entries.iter().fold(MAX_OVERHEAD_BYTES, |sum, entry| {
            sum + MAX_OVERHEAD_BYTES + entry.data.len()
        })
    }
}

/// Little-endian fields in this order. `checksum` covers the other fields and the payload.
pub(crate) struct BatchHeader {
    checksum: u32,
    payload_bytes: u32,
    pub salt: u64,
    pub batch_number: u64,
    first_sequence: WalSequence,
}

impl BatchHeader {
    /// Returns the header at the start of `content` if it has the expected `salt`.
    pub fn from_content(content: &[u8], salt: u64) -> Option<Self> {
        Self::decode_fields(content).filter(|header| header.salt == salt)
    }

    /// Returns the header at the start of `content` if its batch is intact, whatever its salt.
    pub fn from_intact_batch(content: &[u8]) -> Option<Self> {
        Self::decode_fields(content).filter(|header| {
            header.batch_number < MAX_NUMBER
                && (1..MAX_NUMBER).contains(&header.first_sequence)
                && header.is_checksum_valid(content)
        })
    }

    fn decode_fields(mut content: &[u8]) -> Option<Self> {
        (content.len() >= BATCH_HEADER_BYTES).then(|| Self {
            checksum: content.get_u32_le(),
            payload_bytes: content.get_u32_le(),
            salt: content.get_u64_le(),
            batch_number: content.get_u64_le(),
            first_sequence: content.get_u64_le(),
        })
    }

    /// Returns the size of the batch without padding.
    pub fn get_batch_bytes(&self) -> usize {
        BATCH_HEADER_BYTES + self.payload_bytes as usize
    }

    /// Returns whether the batch at the start of `content` is complete and undamaged.
    pub fn is_checksum_valid(&self, content: &[u8]) -> bool {
        content
            .get(CHECKSUM_BYTES..self.get_batch_bytes())
            .is_some_and(|covered| crc32fast::hash(covered) == self.checksum)
    }
}

pub(crate) struct Batch {
    /// Consecutive across files, from 0.
    pub batch_number: u64,
    pub first_sequence: WalSequence,
    pub records: Vec<Record>,
}

/// The position of an entry's data in its batch, and the checksum that a later read verifies.
pub(crate) struct DataExtent {
    pub offset: usize,
    pub checksum: u32,
}

impl Batch {
    /// Whether the writer can have produced this batch. Replay relies on that.
    pub fn is_valid(&self) -> bool {
        self.batch_number < MAX_NUMBER
            && (1..MAX_NUMBER).contains(&self.first_sequence)
            && self.records.iter().all(Record::is_valid)
    }

    pub fn get_last_sequence(&self) -> WalSequence {
        self.first_sequence + self.records.len() as u64 - 1
    }

    /// Returns the padded batch and one extent for each entry.
    pub fn encode_blocks(&self, salt: u64) -> (Bytes, Vec<DataExtent>) {
        let estimated_bytes: usize = self.records.iter().map(Record::estimate_bytes).sum();
        let mut buffer = AlignedBuffer::with_capacity(BATCH_HEADER_BYTES + estimated_bytes);
        buffer.extend_from_slice(&[0; BATCH_HEADER_BYTES]);
        let mut extents = Vec::new();
        for Record { mutation, entries } in &self.records {
            let headers: Vec<_> = entries
                .iter()
                .map(|entry| EntryHeader {
                    index: entry.index,
                    term: entry.term,
                    data_bytes: entry.data.len(),
                })
                .collect();
            buffer.extend_from_slice(
                &postcard::to_stdvec(&(mutation, headers)).expect("records support postcard"),
            );
            for entry in entries {
                extents.push(DataExtent {
                    offset: buffer.len(),
                    checksum: crc32fast::hash(&entry.data),
                });
                buffer.extend_from_slice(&entry.data);
            }
        }
        let payload_bytes =
            u32::try_from(buffer.len() - BATCH_HEADER_BYTES).expect("a batch is below 4 GiB");
        let mut header = &mut buffer[CHECKSUM_BYTES..];
        header.put_u32_le(payload_bytes);
        header.put_u64_le(salt);
        header.put_u64_le(self.batch_number);
        header.put_u64_le(self.first_sequence);
        let (mut checksum, covered) = buffer.split_at_mut(CHECKSUM_BYTES);
        checksum.put_u32_le(crc32fast::hash(covered));
        (buffer.into_blocks(), extents)
    }

    /// Decodes the batch at the start of `content`, whose checksum the caller has verified.
    pub fn decode_content(
        header: &BatchHeader,
        content: &Bytes,
    ) -> postcard::Result<(Self, Vec<DataExtent>)> {
        let (mut records, mut extents) = (Vec::new(), Vec::new());
        let mut rest = &content[BATCH_HEADER_BYTES..header.get_batch_bytes()];
        while !rest.is_empty() {
            let (mutation, headers): (Mutation, Vec<EntryHeader>);
            ((mutation, headers), rest) = postcard::take_from_bytes(rest)?;
            let mut entries = Vec::with_capacity(headers.len());
            for EntryHeader {
                index,
                term,
                data_bytes,
            } in headers
            {
                let offset = header.get_batch_bytes() - rest.len();
                let data = rest
                    .split_off(..data_bytes)
                    .ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
                extents.push(DataExtent {
                    offset,
                    checksum: crc32fast::hash(data),
                });
                entries.push(Entry {
                    index,
                    term,
                    data: content.slice_ref(data),
                });
            }
            records.push(Record { mutation, entries });
        }
        Ok((
            Self {
                batch_number: header.batch_number,
                first_sequence: header.first_sequence,
                records,
            },
            extents,
        ))
    }
}
