//! Verifies that the files of a checkpoint agree with each other. Checksums do not show that,
//! because a checkpoint can come from an uploaded snapshot.

use std::{io, sync::Arc};

use super::{
    Manifest,
    manifest::{ExtentContent, LogEntry},
    row_table::TableKey,
};
use crate::{
    FileDescriptor, View,
    records::{Extent, RecordFile, collect_sequences},
};

/// No replica reaches these values, and arithmetic below them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;
const MAX_RECORD_BYTES: u64 = 1 << 31;

pub(super) fn check_invariant(is_satisfied: bool, expectation: &str) -> io::Result<()> {
    if is_satisfied {
        return Ok(());
    }
    Err(io::Error::new(
        io::ErrorKind::InvalidData,
        format!("inconsistent checkpoint: expected {expectation}"),
    ))
}

pub(super) fn validate_manifest(manifest: &Manifest) -> io::Result<()> {
    let columns = manifest.list_columns();
    let column_count = columns.len();
    let mut named_columns = Vec::from_iter(
        (columns.iter()).filter_map(|column| Some((column.name.as_ref()?, &column.params))),
    );
    named_columns.sort_by_key(|(name, _)| *name);
    check_invariant(
        named_columns.into_iter().eq(&manifest.schema),
        "one column per vector of the schema",
    )?;
    check_invariant(
        (manifest.columns.iter()).all(|column| column.params.validate_for_name("").is_ok()),
        "valid parameters for each column",
    )?;
    check_invariant(manifest.log_index < MAX_COUNTER, "a log index below 2^62")?;
    check_invariant(
        manifest.logs.len() == column_count + 1,
        "one record log per column",
    )?;
    check_invariant(
        manifest.logs.iter().all(is_log_entry_valid),
        "valid record log extents",
    )?;
    check_invariant(
        manifest
            .iter_all_files()
            .all(FileDescriptor::has_valid_chunks),
        "one checksum per chunk",
    )?;
    let has_column = |key: &TableKey| match key {
        TableKey::Postings { column_index, .. } => *column_index < column_count,
        TableKey::SparsePostings { column_index } => {
            (columns.get(*column_index)).is_some_and(|column| column.params.sparse.is_some())
        }
        _ => true,
    };
    check_invariant(
        manifest.row_tables.keys().all(has_column),
        "a column for all postings",
    )
}

fn is_log_entry_valid(entry: &LogEntry) -> bool {
    (entry.tail_sequence..MAX_COUNTER).contains(&entry.next_sequence)
        && entry.tail_bytes < MAX_COUNTER
        && entry.extents.iter().all(|(content, mean_record_bytes)| {
            *mean_record_bytes < MAX_RECORD_BYTES
                && match content {
                    ExtentContent::File(position) => *position < entry.files.len(),
                    ExtentContent::Planned(sequences) => sequences.min().is_some(),
                }
        })
}

pub(super) fn validate_log(
    entry: &LogEntry,
    files: &[Arc<RecordFile>],
    extents: &[Extent],
    live_sequences: &[u64],
) -> io::Result<()> {
    check_invariant(
        files.is_sorted_by(|left, right| left.last_sequence < right.first_sequence)
            && files
                .last()
                .is_none_or(|file| file.last_sequence < entry.next_sequence),
        "record files with ascending sequences",
    )?;
    check_invariant(
        extents.is_sorted_by(|left, right| left.last_sequence < right.first_sequence)
            && extents
                .last()
                .is_none_or(|extent| extent.last_sequence < entry.tail_sequence),
        "extents with ascending sequences",
    )?;
    let mut live = collect_sequences(live_sequences.iter().copied());
    let stored = collect_sequences(files.iter().flat_map(|file| file.iterate_sequences()));
    check_invariant(
        live.len() == live_sequences.len() as u64 && live.is_subset(&stored),
        "a distinct stored record for each row",
    )?;
    live.remove_range(entry.tail_sequence..);
    for extent in extents {
        check_invariant(
            extent.sequences.is_subset(&stored),
            "extents of stored records",
        )?;
        live -= &*extent.sequences;
    }
    check_invariant(live.is_empty(), "an extent for each record before the tail")
}

pub(super) fn validate_view(view: &View) -> io::Result<()> {
    for column in &view.columns {
        let params = column.get_params();
        let mut lengths = column
            .log
            .files
            .iter()
            .flat_map(|file| file.iterate_record_lengths());
        check_invariant(
            lengths.all(|length| params.is_record_len_valid(length as usize)),
            "vectors of the column's dimension",
        )?;
        for group in &column.groups {
            let codebook = group.get_codebook().get_codebook();
            let mut segments = group.segments.iter();
            check_invariant(
                codebook.get_params() == params
                    && segments.all(|segment| segment.get_postings().is_compatible_with(codebook)),
                "postings and codebooks that fit their column",
            )?;
        }
    }
    Ok(())
}
