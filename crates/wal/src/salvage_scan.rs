//! Finds the part of each group's log that the damage of a corrupt log has not affected.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_runtime::{BLOCK_BYTES, OpenMode, Runtime};

use crate::{
    LogPosition, WalError, WalSequence,
    commit_record::read_commit_record,
    damaged_file::FileContent,
    format::{
        Batch, BatchHeader, BatchPosition, DataExtent, FIRST_BATCH_OFFSET, FileHeader,
        IntactRecords, Mutation, find_batch_offsets, parse_log_name,
    },
    group::DataLocation,
    state::{BULK_PRIORITY, open_direct_file},
    summary::{GroupSummary, SUMMARY_PATH, Summary},
};

pub(crate) struct SalvagedEntry {
    pub term: u64,
    pub location: DataLocation,
    /// The number of gaps in the log before the entry's record.
    gap_count: u64,
    /// The term of the preceding position, if the entry's record has it.
    previous_term: Option<u64>,
}

#[derive(Default)]
pub(crate) struct SalvagedGroup {
    pub hard_state: Option<Bytes>,
    pub purged: LogPosition,
    /// The number of gaps in the log before the record that set `purged`.
    purge_gap_count: u64,
    /// Consecutive from `purged.index + 1`, once the scan has ended.
    pub entries: BTreeMap<u64, SalvagedEntry>,
}

impl SalvagedGroup {
    fn purge_prefix(&mut self, position: LogPosition, gap_count: u64) {
        if position != self.purged {
            (self.purged, self.purge_gap_count) = (position, gap_count);
            self.entries = self.entries.split_off(&(position.index + 1));
        }
    }

    /// Keeps the longest prefix that the group has once had. A record in a gap may have replaced
    /// entries, so two on different sides of it are neighbors only in the same term, if the
    /// second names the term of the first, or if no gap can have replaced the first before the
    /// second was written.
    fn discard_unconfirmed_entries(
        &mut self,
        summary: Option<&GroupSummary>,
        summary_gap_count: Option<u64>,
    ) {
        let is_summarized =
            |position| summary.is_some_and(|summary| summary.has_position(position));
        let (mut previous, mut previous_gap_count) = (self.purged, self.purge_gap_count);
        for (
            &index,
            &SalvagedEntry {
                term,
                gap_count,
                previous_term,
                ..
            },
        ) in &self.entries
        {
            let position = LogPosition { index, term };
            // A purged position is never replaced, and `summary` covers the gaps before it.
            let is_previous_current = previous == self.purged
                || (is_summarized(previous) && summary_gap_count == Some(gap_count));
            let is_confirmed = gap_count == previous_gap_count
                || (gap_count > previous_gap_count && is_previous_current)
                || term == previous.term
                || previous_term == Some(previous.term)
                || (is_summarized(previous) && is_summarized(position));
            if index != previous.index + 1 || term < previous.term || !is_confirmed {
                break;
            }
            (previous, previous_gap_count) = (position, gap_count);
        }
        drop(self.entries.split_off(&(previous.index + 1)));
    }
}

/// The bytes from an offset at which a batch can start, but no intact one does, to the next such offset.
struct DamagedBatch {
    content: Bytes,
    salt: u64,
    file_number: u64,
    offset: u64,
}

#[derive(Default)]
pub(crate) struct Scan {
    pub groups: BTreeMap<ReplicaId, SalvagedGroup>,
    /// The sequence of the last applied [`Mutation::Append`].
    pub last_append_sequence: WalSequence,
    /// Those after the last intact batch. None is applied without a proof that it was durable.
    damaged_batches: Vec<DamagedBatch>,
    /// The position after the last intact batch.
    next_position: BatchPosition,
    gap_count: u64,
    summary: Option<Summary>,
    has_applied_summary: bool,
    /// The number of gaps before the record that directly follows the summary, if that is intact.
    summary_gap_count: Option<u64>,
}

/// `directory` has the log files, and may have their summary. Fails for a newer format version.
pub(crate) async fn scan_directory(runtime: &Runtime, directory: &Path) -> Result<Scan, WalError> {
    let mut scan = Scan {
        summary: Summary::read_file(runtime, &directory.join(SUMMARY_PATH)).await,
        ..Scan::default()
    };
    for entry in runtime.get_disk().list_directory(directory).await? {
        let Some(file_number) = parse_log_name(&entry.name) else {
            continue;
        };
        let path = directory.join(&entry.name);
        let file = open_direct_file(runtime, &path, OpenMode::Read, BULK_PRIORITY).await?;
        match FileContent::read_file(&*file, file.get_len().await? as usize).await {
            Ok(content) => (scan.scan_file(file_number, &content))
                .map_err(|error| WalError::Corrupt(format!("{}: {error}", path.display())))?,
            Err(error) => tracing::error!(file_number, %error, "skipping an unreadable WAL file"),
        }
    }
    let summarized_sequence = scan.summary.as_ref().map_or(0, |summary| summary.sequence);
    scan.apply_last_batches(summarized_sequence.max(read_commit_record(runtime, directory).await));
    scan.gap_count += 1;
    scan.apply_summary_before(WalSequence::MAX);
    for (id, group) in &mut scan.groups {
        group.discard_unconfirmed_entries(
            scan.summary
                .as_ref()
                .and_then(|summary| summary.groups.get(id)),
            scan.summary_gap_count,
        );
    }
    Ok(scan)
}

impl Scan {
    fn scan_file(&mut self, file_number: u64, file: &FileContent) -> std::io::Result<()> {
        let content = &file.bytes;
        let salt = match FileHeader::from_content(content) {
            Ok(header) => Some(header.salt),
            Err(error) if !FileHeader::is_damaged(content) => return Err(error),
            Err(_) => file
                .recover_salt(self.next_position.batch_number)
                .unwrap_or(None),
        };
        let mut offset = FIRST_BATCH_OFFSET as usize;
        while let Some(salt) = salt
            && offset < content.len()
        {
            let rest = content.slice(offset..);
            if let Some(header) = self.decode_header(&rest, salt)
                && header.is_checksum_valid(&rest)
                && let Ok((batch, extents)) = Batch::decode_content(&header, &rest)
                && batch.is_valid()
            {
                self.apply_damaged_batches(header.get_position(), |_, _| false);
                self.gap_count += u64::from(batch.batch_number != self.next_position.batch_number);
                self.next_position = BatchPosition {
                    batch_number: batch.batch_number + 1,
                    first_sequence: batch.get_last_sequence() + 1,
                };
                self.apply_batch(batch, extents, file_number, offset as u64);
                offset += header.get_padded_bytes();
            } else if let Some(header) = BatchHeader::from_content(&rest, salt)
                && header.is_mirror(salt)
                && header.is_checksum_valid(&rest)
            {
                offset += header.get_padded_bytes();
            } else {
                let byte_count = ((BLOCK_BYTES..rest.len()).step_by(BLOCK_BYTES))
                    .find(|&start| self.decode_header(&rest[start..], salt).is_some())
                    .unwrap_or(rest.len());
                let starts = find_batch_offsets(&rest.slice(..byte_count));
                for (&start, &end) in starts
                    .iter()
                    .zip(starts.iter().skip(1).chain([&byte_count]))
                {
                    self.damaged_batches.push(DamagedBatch {
                        content: rest.slice(start..end),
                        salt,
                        file_number,
                        offset: (offset + start) as u64,
                    });
                }
                offset += byte_count;
            }
        }
        Ok(())
    }

    fn decode_header(&self, content: &[u8], salt: u64) -> Option<BatchHeader> {
        BatchHeader::from_content(content, salt)
            .filter(|header| header.batch_number >= self.next_position.batch_number)
    }

    /// Applies the intact records up to `durable_sequence` that no intact batch follows, unless
    /// another header shows that a recovery has reused their sequences.
    fn apply_last_batches(&mut self, durable_sequence: WalSequence) {
        let headers = Vec::from_iter(self.damaged_batches.iter().map(|batch| {
            (self.decode_header(&batch.content, batch.salt))
                .filter(|header| !header.is_mirror(batch.salt))
        }));
        self.apply_damaged_batches(BatchPosition::default(), |batch_index, record| {
            let mut other_headers = (headers[..batch_index].iter())
                .chain(&headers[batch_index + 1..])
                .flatten();
            record.first_sequence <= durable_sequence
                && !other_headers.any(|header| {
                    header.batch_number >= record.batch_number
                        && header.first_sequence <= record.first_sequence
                })
        });
    }

    /// Applies the intact records of `damaged_batches`, each after a gap, if the next batch or
    /// `is_durable` covers them. `successor` follows the last one. A recovery reuses the sequences of
    /// a torn batch, so the next batch covers none of its records.
    fn apply_damaged_batches(
        &mut self,
        successor: BatchPosition,
        is_durable: impl Fn(usize, &Batch) -> bool,
    ) {
        let (batches, expected) = (
            std::mem::take(&mut self.damaged_batches),
            self.next_position,
        );
        let decode_batch = |(index, batch): (usize, &DamagedBatch)| {
            IntactRecords::decode_content(&batch.content, batch.salt, expected, successor)
                .map(|intact| (index, intact))
        };
        let mut decoded = batches
            .iter()
            .enumerate()
            .filter_map(decode_batch)
            .peekable();
        while let Some((index, intact)) = decoded.next() {
            let next = decoded.peek().map_or(successor, |(_, next)| next.position);
            for (record, extents) in intact.records {
                let precedes_next = record.batch_number + 1 == next.batch_number
                    && record.first_sequence < next.first_sequence;
                if precedes_next || is_durable(index, &record) {
                    self.gap_count += 1;
                    self.apply_batch(
                        record,
                        extents,
                        batches[index].file_number,
                        batches[index].offset,
                    );
                }
            }
        }
    }

    fn apply_batch(
        &mut self,
        batch: Batch,
        extents: Vec<DataExtent>,
        file_number: u64,
        offset: u64,
    ) {
        let (gap_count, mut extents) = (self.gap_count, extents.into_iter());
        for (sequence, record) in (batch.first_sequence..).zip(batch.records) {
            self.apply_summary_before(sequence);
            if matches!(record.mutation, Mutation::Append(_)) {
                self.last_append_sequence = sequence;
            }
            let mut previous_term = record.previous_term;
            let entries = record
                .entries
                .iter()
                .zip(&mut extents)
                .map(|(entry, extent)| {
                    let location = DataLocation {
                        file_number,
                        offset: offset + extent.offset as u64,
                        length: entry.data.len() as u32,
                        checksum: extent.checksum,
                    };
                    (
                        entry.index,
                        SalvagedEntry {
                            term: entry.term,
                            location,
                            gap_count,
                            previous_term: previous_term.replace(entry.term),
                        },
                    )
                });
            let entries = Vec::from_iter(entries);
            self.apply_mutation(record.mutation, entries);
        }
    }

    fn apply_mutation(&mut self, mutation: Mutation, entries: Vec<(u64, SalvagedEntry)>) {
        let (groups, gap_count) = (&mut self.groups, self.gap_count);
        match mutation {
            Mutation::Append(id) => {
                let stored = &mut groups.entry(id).or_default().entries;
                drop(stored.split_off(&entries[0].0));
                stored.extend(entries);
            }
            Mutation::Relocate(id) => groups.entry(id).or_default().entries.extend(entries),
            Mutation::SetHardState(id, state) => {
                groups.entry(id).or_default().hard_state = Some(state)
            }
            Mutation::Purge(id, position) => groups
                .entry(id)
                .or_default()
                .purge_prefix(position, gap_count),
            Mutation::Reset(id, position) => {
                let group = groups.entry(id).or_default();
                group.entries.clear();
                (group.purged, group.purge_gap_count) = (position, gap_count);
            }
            Mutation::Remove(id) => drop(groups.remove(&id)),
            Mutation::Checkpoint { groups, .. } => self.apply_checkpoint(groups),
        }
    }

    fn apply_checkpoint(&mut self, states: Vec<(ReplicaId, Option<Bytes>, LogPosition)>) {
        for (id, hard_state, purged) in states {
            let group = self.groups.entry(id).or_default();
            group.hard_state = hard_state;
            group.purge_prefix(purged, self.gap_count);
        }
    }

    /// The summary repeats the hard states and purges of the missing records up to its sequence.
    fn apply_summary_before(&mut self, sequence: WalSequence) {
        if let Some(summary) = &self.summary
            && summary.sequence < sequence
            && !std::mem::replace(&mut self.has_applied_summary, true)
        {
            self.summary_gap_count = (sequence == summary.sequence + 1).then_some(self.gap_count);
            self.groups.retain(|id, _| summary.groups.contains_key(id));
            let states = (summary.groups.iter())
                .map(|(id, group)| (*id, group.hard_state.clone(), group.purged));
            self.apply_checkpoint(states.collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Record;

    const SALT: u64 = 7;

    /// Encodes one hard state for each of `replica_ids`.
    fn encode_batch(batch_number: u64, first_sequence: u64, replica_ids: &[u64]) -> Vec<u8> {
        let create_record =
            |&id| Record::from_mutation(Mutation::SetHardState(ReplicaId(id), "vote".into()));
        let records = replica_ids.iter().map(create_record).collect();
        let batch = Batch {
            batch_number,
            first_sequence,
            records,
        };
        batch.encode_blocks(SALT, true).0.to_vec()
    }

    fn scan_replica_ids(batches: &[Vec<u8>]) -> Vec<u64> {
        scan_durable_replica_ids(batches, 0)
    }

    fn scan_durable_replica_ids(batches: &[Vec<u8>], durable_sequence: WalSequence) -> Vec<u64> {
        let header = FileHeader {
            file_number: 1,
            salt: SALT,
        };
        let file = FileContent {
            bytes: [header.to_block().to_vec(), batches.concat()]
                .concat()
                .into(),
            unreadable_offsets: Vec::new(),
        };
        let mut scan = Scan::default();
        scan.scan_file(1, &file).unwrap();
        scan.apply_last_batches(durable_sequence);
        for group in scan.groups.values() {
            assert_eq!(group.hard_state, Some("vote".into()));
        }
        scan.groups.keys().map(|id| id.0).collect()
    }

    #[test]
    fn records_of_a_torn_batch_are_not_applied() {
        let mut damaged = encode_batch(0, 1, &[1, 2]);
        damaged[0] ^= 1;
        for (successors, expected_ids) in [
            (encode_batch(1, 3, &[3]), vec![1, 2, 3]),
            (Vec::new(), vec![]),
            (encode_batch(0, 1, &[]), vec![]),
            (encode_batch(1, 1, &[3]), vec![3]),
            (encode_batch(2, 3, &[3]), vec![3]),
        ] {
            assert_eq!(
                scan_replica_ids(&[damaged.clone(), successors]),
                expected_ids
            );
        }
    }

    #[test]
    fn last_batch_is_applied_only_if_it_was_durable() {
        let [mut damaged, mut replacement] = [&[1, 2][..], &[]].map(|ids| encode_batch(5, 11, ids));
        damaged[0] ^= 1;
        replacement[0] ^= 1;
        for (batches, durable_sequence, expected_ids) in [
            (vec![damaged.clone()], 12, vec![1, 2]),
            (vec![damaged.clone()], 10, vec![]),
            (vec![damaged.clone(), encode_batch(5, 11, &[])], 12, vec![]),
            (vec![encode_batch(5, 11, &[]), damaged.clone()], 12, vec![]),
            (vec![damaged.clone(), replacement.clone()], 12, vec![]),
            (vec![replacement, damaged], 12, vec![]),
        ] {
            assert_eq!(
                scan_durable_replica_ids(&batches, durable_sequence),
                expected_ids
            );
        }
    }

    #[test]
    fn only_record_of_a_batch_survives_damage_to_the_header_fields() {
        let mut damaged = encode_batch(6, 12, &[2]);
        damaged[4..32].fill(0xff);
        let batches = [
            encode_batch(5, 11, &[1]),
            damaged,
            encode_batch(7, 13, &[3]),
        ];
        assert_eq!(scan_replica_ids(&batches), [1, 2, 3]);
    }

    #[test]
    fn records_survive_the_destroyed_headers_of_two_adjacent_batches() {
        let mut batches = [
            encode_batch(5, 11, &[1]),
            encode_batch(6, 12, &[2, 3]),
            encode_batch(7, 14, &[4, 5]),
            encode_batch(8, 16, &[6]),
        ];
        batches[1][..32].fill(0xff);
        batches[2][..32].fill(0xff);
        assert_eq!(scan_replica_ids(&batches), [1, 2, 3, 4, 5, 6]);
    }

    #[test]
    fn flipped_bit_loses_at_most_one_record() {
        for bit_index in 0..8 * 110 {
            let mut damaged = encode_batch(0, 1, &[10, 20, 40]);
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            let ids = scan_replica_ids(&[damaged, encode_batch(1, 4, &[80])]);
            let is_in_header = bit_index < 8 * 32;
            assert!(
                ids.len() >= 3 + usize::from(is_in_header)
                    && ids.contains(&80)
                    && ids.iter().all(|id| [10, 20, 40, 80].contains(id)),
                "bit_index={bit_index}: {ids:?}"
            );
        }
    }
}
