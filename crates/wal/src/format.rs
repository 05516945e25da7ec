//! The on-disk format.
//!
//! A file is one header block followed by batches. A batch is one group commit: a header and
//! records, padded to whole blocks, so that no write touches a block that is already durable.
//!
//! Each use of a file has a random salt, which its batch headers repeat. Neither the previous
//! content of a recycled file nor client data that imitates a batch header has that salt.
//!
//! From cluster version 3, a record can end with a [`RecordTrailer`], which only a salvage uses.
//!
//! From cluster version 5, a batch can be followed directly by its mirror: a copy with an inverted salt,
//! in the same write. Either of the two is the batch. See `journal/decisions/wal-mirrors.md`.

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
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
/// Precedes a [`RecordTrailer`]. No record starts with it, since no [`Mutation`] has that index.
const TRAILER_TAG: u8 = 0x7f;

/// An upper bound of the encoded size of a record or an entry, without its byte strings and trailer.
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
    /// The term of the position before the first entry, if it is known and differs from the entry's.
    pub previous_term: Option<u64>,
}

/// Follows each record that has a `previous_term` or shares its batch.
#[derive(Serialize, Deserialize)]
struct RecordTrailer {
    previous_term: Option<u64>,
    /// The result of [`compute_record_checksum`].
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
    location: RecordLocation,
}

/// The position of a record in its batch. It lets a salvage find the record behind any damage.
#[derive(Serialize, Deserialize)]
struct RecordLocation {
    #[serde(with = "postcard::fixint::le")]
    offset: u32,
    #[serde(with = "postcard::fixint::le")]
    index: u32,
}

/// `identity` is the salt, the batch number and the sequence, so a record is valid at one position only.
fn compute_record_checksum(
    identity: [u64; 3],
    encoded_headers: &[u8],
    extents: &[DataExtent],
    previous_term: Option<u64>,
) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(encoded_headers);
    let data_checksums = extents.iter().map(|extent| u64::from(extent.checksum));
    for value in data_checksums.chain(identity).chain(previous_term) {
        hasher.update(&value.to_le_bytes());
    }
    hasher.finalize()
}

struct DecodedRecord<'a> {
    record: Record,
    extents: Vec<DataExtent>,
    encoded_headers: &'a [u8],
    /// That of the trailer, not yet verified.
    checksum: Option<u32>,
}

/// Decodes the record at `offset` of the batch `content`, and advances `offset` past it.
fn decode_record<'a>(
    content: &'a Bytes,
    offset: &mut usize,
) -> postcard::Result<DecodedRecord<'a>> {
    let ((mutation, headers), mut rest) =
        postcard::take_from_bytes::<(Mutation, Vec<EntryHeader>)>(&content[*offset..])?;
    let encoded_headers = &content[*offset..content.len() - rest.len()];
    let (mut entries, mut extents) = (Vec::with_capacity(headers.len()), Vec::new());
    for EntryHeader {
        index,
        term,
        data_bytes,
    } in headers
    {
        let offset = content.len() - rest.len();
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
    let (mut previous_term, mut checksum) = (None, None);
    if let [TRAILER_TAG, encoded @ ..] = rest {
        let trailer: RecordTrailer;
        (trailer, rest) = postcard::take_from_bytes(encoded)?;
        (previous_term, checksum) = (trailer.previous_term, Some(trailer.checksum));
    }
    *offset = content.len() - rest.len();
    Ok(DecodedRecord {
        record: Record {
            mutation,
            entries,
            previous_term,
        },
        extents,
        encoded_headers,
        checksum,
    })
}

#[derive(Serialize, Deserialize)]
struct EntryHeader {
    index: u64,
    term: u64,
    data_bytes: usize,
}

impl Record {
    pub fn from_mutation(mutation: Mutation) -> Self {
        Self::from_entries(mutation, Vec::new())
    }

    pub fn from_entries(mutation: Mutation, entries: Vec<Entry>) -> Self {
        Self {
            mutation,
            entries,
            previous_term: None,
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
    pub first_sequence: WalSequence,
}

impl BatchHeader {
    /// Returns the header at the start of `content` if it belongs to the file with `salt`.
    pub fn from_content(content: &[u8], salt: u64) -> Option<Self> {
        Self::decode_fields(content).filter(|header| header.salt == salt || header.is_mirror(salt))
    }

    /// `salt` is that of the file.
    pub fn is_mirror(&self, salt: u64) -> bool {
        self.salt == !salt
    }

    pub fn get_padded_bytes(&self) -> usize {
        self.get_batch_bytes().next_multiple_of(BLOCK_BYTES)
    }

    /// Writes the header of `batch`, which has no padding.
    fn write_fields(batch: &mut [u8], identity: [u64; 3]) {
        let fields = Self::encode_fields(batch.len() - BATCH_HEADER_BYTES, identity);
        batch[CHECKSUM_BYTES..BATCH_HEADER_BYTES].copy_from_slice(&fields);
        let (mut checksum, covered) = batch.split_at_mut(CHECKSUM_BYTES);
        checksum.put_u32_le(crc32fast::hash(covered));
    }

    /// Returns the header at the start of `content` if its batch is intact, whatever its salt.
    pub fn from_intact_batch(content: &[u8]) -> Option<Self> {
        Self::decode_fields(content).filter(|header| {
            header.batch_number < MAX_NUMBER
                && (1..MAX_NUMBER).contains(&header.first_sequence)
                && header.is_checksum_valid(content)
        })
    }

    /// Returns the fields that `checksum` covers.
    fn encode_fields(payload_bytes: usize, identity: [u64; 3]) -> Vec<u8> {
        let mut fields = Vec::with_capacity(BATCH_HEADER_BYTES);
        fields.put_u32_le(u32::try_from(payload_bytes).expect("a batch is below 4 GiB"));
        fields.extend(identity.into_iter().flat_map(u64::to_le_bytes));
        fields
    }

    pub fn get_position(&self) -> BatchPosition {
        BatchPosition {
            batch_number: self.batch_number,
            first_sequence: self.first_sequence,
        }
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

#[derive(Clone, Copy, Default)]
pub(crate) struct BatchPosition {
    pub batch_number: u64,
    pub first_sequence: WalSequence,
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

    /// Returns the padded batch and one extent for each entry. `allows_trailers` requires cluster
    /// version 3.
    pub fn encode_blocks(&self, salt: u64, allows_trailers: bool) -> (Bytes, Vec<DataExtent>) {
        let estimated_bytes: usize = self.records.iter().map(Record::estimate_bytes).sum();
        let mut buffer = AlignedBuffer::with_capacity(BATCH_HEADER_BYTES + estimated_bytes);
        buffer.extend_from_slice(&[0; BATCH_HEADER_BYTES]);
        let mut extents = Vec::new();
        for (sequence, record) in (self.first_sequence..).zip(&self.records) {
            let (entries, previous_term) = (&record.entries, record.previous_term);
            let headers: Vec<_> = entries
                .iter()
                .map(|entry| EntryHeader {
                    index: entry.index,
                    term: entry.term,
                    data_bytes: entry.data.len(),
                })
                .collect();
            let location = RecordLocation {
                offset: buffer.len() as u32,
                index: (sequence - self.first_sequence) as u32,
            };
            let encoded_headers = encode_value(&(&record.mutation, headers));
            buffer.extend_from_slice(&encoded_headers);
            for entry in entries {
                extents.push(DataExtent {
                    offset: buffer.len(),
                    checksum: crc32fast::hash(&entry.data),
                });
                buffer.extend_from_slice(&entry.data);
            }
            if allows_trailers && (self.records.len() > 1 || previous_term.is_some()) {
                let checksum = compute_record_checksum(
                    [salt, self.batch_number, sequence],
                    &encoded_headers,
                    &extents[extents.len() - entries.len()..],
                    previous_term,
                );
                let trailer = RecordTrailer {
                    previous_term,
                    checksum,
                    location,
                };
                buffer.extend_from_slice(&encode_value(&(TRAILER_TAG, trailer)));
            }
        }
        BatchHeader::write_fields(&mut buffer, [salt, self.batch_number, self.first_sequence]);
        (buffer.into_blocks(), extents)
    }

    /// Decodes the batch at the start of `content`, whose checksum the caller has verified.
    pub fn decode_content(
        header: &BatchHeader,
        content: &Bytes,
    ) -> postcard::Result<(Self, Vec<DataExtent>)> {
        let (mut records, mut extents) = (Vec::new(), Vec::new());
        let (content, mut offset) = (
            content.slice(..header.get_batch_bytes()),
            BATCH_HEADER_BYTES,
        );
        while offset < content.len() {
            let decoded = decode_record(&content, &mut offset)?;
            records.push(decoded.record);
            extents.extend(decoded.extents);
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

/// Returns `blocks`, a result of [`Batch::encode_blocks`], followed by its mirror.
pub(crate) fn append_mirror(blocks: &[u8]) -> Bytes {
    let header = BatchHeader::decode_fields(blocks).expect("a batch has a header");
    let mut buffer = AlignedBuffer::with_capacity(2 * blocks.len());
    buffer.extend_from_slice(blocks);
    buffer.extend_from_slice(&blocks[..header.get_batch_bytes()]);
    let identity = [!header.salt, header.batch_number, header.first_sequence];
    BatchHeader::write_fields(&mut buffer[blocks.len()..], identity);
    buffer.into_blocks()
}

/// The records of a damaged batch that match their checksums.
pub(crate) struct IntactRecords {
    pub position: BatchPosition,
    /// Each record as a valid batch of its own.
    pub records: Vec<(Batch, Vec<DataExtent>)>,
}

impl IntactRecords {
    /// `content` starts with the batch. Its header may be damaged, so its position is the one that a
    /// checksum confirms: that of the header, `expected`, or the one that ends at `successor`.
    pub fn decode_content(
        content: &Bytes,
        salt: u64,
        expected: BatchPosition,
        successor: BatchPosition,
    ) -> Option<Self> {
        let header = BatchHeader::decode_fields(content)?;
        let locations = find_record_locations(content);
        let candidates = locations.iter().filter_map(|&(index, mut offset)| {
            let decoded = decode_record(content, &mut offset).ok()?;
            Some((index, decoded, offset))
        });
        let is_intact = |(index, decoded, end_offset): &(u64, DecodedRecord, usize),
                         position: &BatchPosition| {
            let sequence = position.first_sequence.saturating_add(*index);
            let identity = [salt, position.batch_number, sequence];
            let (headers, previous_term) = (decoded.encoded_headers, decoded.record.previous_term);
            match decoded.checksum {
                Some(checksum) => {
                    checksum
                        == compute_record_checksum(
                            identity,
                            headers,
                            &decoded.extents,
                            previous_term,
                        )
                }
                // The only record of a batch has the checksum of that batch.
                None if *index == 0 => {
                    let payload = &content[BATCH_HEADER_BYTES..*end_offset];
                    let mut hasher = crc32fast::Hasher::new();
                    hasher.update(&BatchHeader::encode_fields(payload.len(), identity));
                    hasher.update(payload);
                    hasher.finalize() == header.checksum
                }
                None => false,
            }
        };
        let position = candidates.clone().find_map(|candidate| {
            let before_successor = BatchPosition {
                batch_number: successor.batch_number.saturating_sub(1),
                first_sequence: successor.first_sequence.saturating_sub(candidate.0 + 1),
            };
            let mut positions = [header.get_position(), expected, before_successor].into_iter();
            positions.find(|position| {
                position.batch_number >= expected.batch_number && is_intact(&candidate, position)
            })
        })?;
        let records = candidates
            .filter(|candidate| is_intact(candidate, &position))
            .map(|(index, decoded, _)| {
                let batch = Batch {
                    batch_number: position.batch_number,
                    first_sequence: position.first_sequence.saturating_add(index),
                    records: vec![decoded.record],
                };
                (batch, decoded.extents)
            })
            .filter(|(batch, _)| batch.is_valid())
            .collect();
        Some(Self { position, records })
    }
}

/// Yields the location in, and the byte range of, everything in `content` that resembles a trailer.
fn iter_trailers(content: &[u8]) -> impl Iterator<Item = (RecordLocation, Range<usize>)> {
    (BATCH_HEADER_BYTES..content.len()).filter_map(|tag_offset| {
        let encoded = content[tag_offset..].strip_prefix(&[TRAILER_TAG])?;
        let (RecordTrailer { location, .. }, rest) = postcard::take_from_bytes(encoded).ok()?;
        let is_valid = (BATCH_HEADER_BYTES..tag_offset).contains(&(location.offset as usize));
        is_valid.then_some((location, tag_offset..content.len() - rest.len()))
    })
}

/// Returns the index and the offset of each possible record of the batch at the start of `content`:
/// the first one, and those before and after any bytes that resemble a trailer.
fn find_record_locations(content: &[u8]) -> BTreeSet<(u64, usize)> {
    let mut locations = BTreeSet::from([(0, BATCH_HEADER_BYTES)]);
    for (location, range) in iter_trailers(content) {
        let index = u64::from(location.index);
        locations.extend([(index, location.offset as usize), (index + 1, range.end)]);
    }
    locations
}

/// Returns 0, and the offset of each further batch of `content` that has no header but a whole record
/// with a trailer. Client data can imitate one, so only the checksums of its records confirm it.
pub(crate) fn find_batch_offsets(content: &Bytes) -> BTreeSet<usize> {
    let mut offsets = BTreeSet::from([0]);
    for (location, range) in iter_trailers(content) {
        let record_offset = location.offset as usize;
        let has_record = |batch_offset: &usize| {
            let mut offset = batch_offset + record_offset;
            decode_record(content, &mut offset).is_ok() && offset == range.end
        };
        let last_offset = offsets.last().copied().unwrap_or(0);
        let mut candidates = (last_offset..range.start - record_offset).step_by(BLOCK_BYTES);
        offsets.extend(candidates.find(has_record));
    }
    offsets
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("records support postcard")
}
