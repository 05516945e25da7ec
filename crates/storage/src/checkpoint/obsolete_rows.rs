//! How a manifest stores the obsolete rows of its files.
//!
//! It can list them for each file, at up to 2 bytes per row and table. A manifest with `removed_rows`
//! omits the *implied* ones for the points and the field indexes: those that are removed, or valid in a
//! later file of their table. A vector index lists all, since the loader can skip any of its files.
//! See `journal/decisions/large-replicas.md`.

use std::{collections::BTreeMap, mem};

use liveshard_model::ContentHash;
use liveshard_rows::{Row, RowSet};
use roaring::RoaringBitmap;

use super::{
    Manifest,
    row_table::{RowFile, RowTables, TableKey},
};

pub(super) type FileEntry = (ContentHash, RoaringBitmap);

/// Returns `Manifest::row_tables` and `Manifest::removed_rows`. The latter is `None` unless the tables
/// with implied rows have more than `max_listed_count` obsolete ones.
pub(super) fn describe_tables(
    tables: &RowTables,
    live_rows: &RowSet,
    max_listed_count: u64,
) -> (BTreeMap<TableKey, Vec<FileEntry>>, Option<RoaringBitmap>) {
    let files = (tables.iter())
        .filter(|(key, _)| !key.is_vector_index())
        .flat_map(|(_, files)| files);
    let obsolete_count: u64 = files.map(|file| file.obsolete_rows.len()).sum();
    let mut removed_rows = (obsolete_count > max_listed_count).then(RoaringBitmap::new);
    let describe_table = |(key, files): (&TableKey, &Vec<RowFile>)| {
        let get_hash = |file: &RowFile| file.file.get_descriptor().hash;
        let Some(removed_rows) = removed_rows.as_mut().filter(|_| !key.is_vector_index()) else {
            let entries =
                (files.iter()).map(|file| (get_hash(file), (*file.obsolete_rows).clone()));
            return (key.clone(), entries.collect());
        };
        let (mut entries, mut later_rows) = (Vec::new(), RoaringBitmap::new());
        for file in files.iter().rev() {
            let rows = &*file.obsolete_rows - &later_rows;
            // A file can precede an older one, if a manifest without `removed_rows` had that order.
            let listed_rows = rows.iter().filter(|&row| live_rows.contains(row)).collect();
            *removed_rows |= rows - &listed_rows;
            later_rows |= &*file.valid_rows;
            entries.push((get_hash(file), listed_rows));
        }
        entries.reverse();
        (key.clone(), entries)
    };
    (tables.iter().map(describe_table).collect(), removed_rows)
}

/// Finds the obsolete rows of the files of one table, which it visits from the last to the first.
#[derive(Default)]
pub(super) struct ObsoleteRows {
    /// `None` if the manifest lists all rows.
    implied_rows: Option<RoaringBitmap>,
    /// The listed rows of the current file, and the implied ones that `is_obsolete` has found.
    file_rows: RoaringBitmap,
}

impl ObsoleteRows {
    pub fn new(manifest: &Manifest, key: &TableKey) -> Self {
        let removed_rows = manifest.removed_rows.as_ref();
        Self {
            implied_rows: removed_rows.filter(|_| !key.is_vector_index()).cloned(),
            file_rows: RoaringBitmap::new(),
        }
    }

    pub fn start_file(&mut self, listed_rows: RoaringBitmap) {
        self.file_rows = listed_rows;
    }

    /// Requires that the table is a vector index.
    pub fn get_listed_rows(&self) -> &RoaringBitmap {
        assert!(self.implied_rows.is_none(), "the table has implied rows");
        &self.file_rows
    }

    /// `row` is in the current file.
    #[inline]
    pub fn is_obsolete(&mut self, row: Row) -> bool {
        if (self.implied_rows.as_ref()).is_some_and(|rows| rows.contains(row)) {
            self.file_rows.insert(row);
            return true;
        }
        self.file_rows.contains(row)
    }

    /// Returns the obsolete rows of the current file.
    pub fn finish_file(&mut self, valid_rows: &RoaringBitmap) -> RoaringBitmap {
        if let Some(rows) = &mut self.implied_rows {
            *rows |= valid_rows;
        }
        mem::take(&mut self.file_rows)
    }
}
