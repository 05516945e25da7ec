//! The files of the in-memory tables: points, field indexes and postings.
//!
//! A table is a list of files, in exactly one of which each of its rows is valid. A checkpoint
//! writes the changed rows together with the valid rows of small, corrupt or mostly obsolete files.
//! All are encoded from memory, so these files are read only at open.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use liveshard_index::PostingSegment;
use liveshard_index::SegmentBuilder;
use liveshard_model::{ContentHash, JsonPath, PointId};
use liveshard_rows::Row;
use liveshard_runtime::FileFormat;
use liveshard_sparse_index::Part;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, field_file::encode_field_file, queue::RowChanges};
use crate::{PostingGroup, StoredFile, VectorColumn, View, merge_policy::count_merge_inputs};

pub(super) const POINT_FORMAT: FileFormat = FileFormat {
    magic: *b"LSPOINTS",
    version: 1,
};

/// Bounds the work that one checkpoint spends on mostly obsolete files of one table.
const MAX_COLLECTED_FILES: usize = 2;
/// A row of a field index has one unit of weight per this many terms. Points and dense postings have one unit.
const TERMS_PER_WEIGHT_UNIT: usize = 4;
const MAX_ENCODED_TERM_BYTES: usize = 20;
/// A sparse vector has one unit of weight per this many bytes.
const SPARSE_BYTES_PER_WEIGHT_UNIT: usize = 64;

pub(super) fn compute_sparse_weight(column: &VectorColumn, row: Row) -> u64 {
    column
        .get_vector_bytes(row)
        .div_ceil(SPARSE_BYTES_PER_WEIGHT_UNIT) as u64
}

pub(super) fn compute_row_weight(term_count: usize) -> u64 {
    term_count.div_ceil(TERMS_PER_WEIGHT_UNIT).max(1) as u64
}

#[derive(Serialize, Deserialize)]
pub(super) struct PointFile {
    /// Row, id, version and payload sequence.
    pub points: Vec<(Row, PointId, u64, u64)>,
    /// Per column, the row and the sequence of each vector.
    pub vectors: Vec<Vec<(Row, u64)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum TableKey {
    Points,
    Field(JsonPath),
    Postings {
        column_index: usize,
        codebook_hash: ContentHash,
    },
    /// Since cluster version 4.
    SparsePostings {
        column_index: usize,
    },
}

#[derive(Clone)]
pub(super) struct RowFile {
    pub file: Arc<StoredFile>,
    /// See `share_equal_rows`.
    pub valid_rows: Arc<RoaringBitmap>,
    pub obsolete_rows: Arc<RoaringBitmap>,
    pub mean_row_weight: f64,
}

impl RowFile {
    fn estimate_valid_weight(&self) -> u64 {
        (self.valid_rows.len() as f64 * self.mean_row_weight) as u64
    }

    /// Whether more than half of the rows are obsolete, or more than a quarter if `is_space_low`.
    pub fn is_collectible(&self, is_space_low: bool) -> bool {
        let weight = if is_space_low { 3 } else { 1 };
        weight * self.obsolete_rows.len() > self.valid_rows.len()
    }
}

/// Marks `changed_rows` as obsolete, and removes the files without a valid row.
pub(super) fn invalidate_rows(files: &mut Vec<RowFile>, changed_rows: &RoaringBitmap) {
    files.retain_mut(|file| {
        let rows = &*file.valid_rows & changed_rows;
        if !rows.is_empty() {
            file.obsolete_rows = Arc::new(&*file.obsolete_rows | &rows);
            file.valid_rows = Arc::new(&*file.valid_rows - &rows);
        }
        !file.valid_rows.is_empty()
    });
}

/// The files of a table are in the order of their creation, which `obsolete_rows.rs` relies on for size.
pub(super) type RowTables = BTreeMap<TableKey, Vec<RowFile>>;

/// The points and most field indexes have files of the same rows. Once most points have been updated,
/// their bitmaps take over 3 bytes per point and table.
pub(super) fn share_equal_rows(tables: &mut RowTables) {
    let mut distinct_rows = BTreeMap::new();
    for file in tables.values_mut().flatten() {
        for rows in [&mut file.valid_rows, &mut file.obsolete_rows] {
            let key = (rows.len(), rows.min(), rows.max());
            let first_rows = distinct_rows.entry(key).or_insert_with(|| rows.clone());
            if first_rows == rows {
                *rows = first_rows.clone();
            }
        }
    }
}

/// Which intact files a checkpoint writes again, to merge them or to free their obsolete rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rewrites {
    /// Only the changed rows are written, so a checkpoint of deletions needs only its manifest.
    None,
    Normal,
    /// For a disk with little space.
    Eager,
}

pub(super) struct TablePlan {
    pub key: TableKey,
    pub retained_files: Vec<RowFile>,
    pub new_files: Vec<PlannedFile>,
}

#[derive(Default)]
pub(super) struct PlannedFile {
    pub rows: RoaringBitmap,
    pub weight: u64,
}

/// Plans the tables of `view`, which differs from `previous` by `changes`. The encoding of a new file
/// takes about `max_encoding_bytes` at most.
pub(super) fn plan_tables(
    view: &View,
    changes: &RowChanges,
    previous: &Checkpoint,
    max_file_rows: u64,
    max_encoding_bytes: u64,
    rewrites: Rewrites,
) -> Vec<TablePlan> {
    let field_keys = view
        .field_indexes
        .iter()
        .map(|(path, _)| TableKey::Field(JsonPath::clone(path)));
    let posting_keys = view
        .columns
        .iter()
        .enumerate()
        .flat_map(|(column_index, column)| {
            column.groups.iter().map(move |group| TableKey::Postings {
                column_index,
                codebook_hash: group.get_codebook().get_hash(),
            })
        });
    let sparse_keys = (view.columns.iter())
        .positions(|column| column.count_sparse_indexed_rows() > 0)
        .map(|column_index| TableKey::SparsePostings { column_index });
    let keys = field_keys
        .chain(posting_keys)
        .chain(sparse_keys)
        .chain([TableKey::Points])
        .sorted()
        .dedup();
    keys.map(|key| {
        let files = previous.list_reusable_files(&key);
        let max_file_rows =
            (max_encoding_bytes / key.estimate_encoding_bytes(view, 1)).clamp(1, max_file_rows);
        match &key {
            TableKey::Field(path) if changes.built_fields.contains(path) => key.plan_table(
                view,
                Vec::new(),
                &view.get_live_rows().iter().collect(),
                max_file_rows,
                rewrites,
            ),
            TableKey::Field(_) if previous.omitted_tables.lock().contains_key(&key) => {
                let mut rows: RoaringBitmap = view.get_live_rows().iter().collect();
                files.iter().for_each(|file| rows -= &*file.valid_rows);
                rows |= &changes.point_rows;
                key.plan_table(view, files, &rows, max_file_rows, rewrites)
            }
            _ if key.is_vector_index() => {
                key.plan_table(view, files, &changes.vector_rows, max_file_rows, rewrites)
            }
            _ => key.plan_table(view, files, &changes.point_rows, max_file_rows, rewrites),
        }
    })
    .collect()
}

/// Returns how many files, whose `row_counts` ascend, to rewrite together with the new rows. While
/// few files are small, a small change rewrites few rows, which keeps the next backup small.
fn count_merged_files(row_counts: &[u64], new_row_count: u64, max_file_rows: u64) -> usize {
    const MAX_DEFERRED_FILE_COUNT: usize = 8;
    const MAX_AMPLIFICATION: u64 = 8;
    let small_file_count = row_counts.partition_point(|&row_count| row_count <= max_file_rows / 2);
    let max_row_count = match small_file_count <= MAX_DEFERRED_FILE_COUNT {
        true => max_file_rows.min(MAX_AMPLIFICATION * new_row_count),
        false => max_file_rows,
    };
    count_merge_inputs(row_counts.iter().copied(), new_row_count, 1, max_row_count)
}

impl TableKey {
    pub fn get_column_index(&self) -> Option<usize> {
        match *self {
            Self::Postings { column_index, .. } | Self::SparsePostings { column_index } => {
                Some(column_index)
            }
            Self::Points | Self::Field(_) => None,
        }
    }

    /// Whether the table may omit rows, which are then loaded as unindexed.
    pub fn is_vector_index(&self) -> bool {
        matches!(self, Self::Postings { .. } | Self::SparsePostings { .. })
    }

    fn plan_table(
        self,
        view: &View,
        mut files: Vec<RowFile>,
        changed_rows: &RoaringBitmap,
        max_file_rows: u64,
        rewrites: Rewrites,
    ) -> TablePlan {
        invalidate_rows(&mut files, changed_rows);
        let mut files = Vec::from_iter(files.into_iter().enumerate());
        files.sort_by_cached_key(|(_, file)| file.estimate_valid_weight());

        let mut rows: RoaringBitmap = changed_rows
            .iter()
            .filter(|&row| self.has_row(view, row))
            .collect();

        for (_, file) in files.extract_if(.., |(_, file)| file.file.is_suspect()) {
            rows |= &*file.valid_rows;
        }
        for (_, file) in files
            .extract_if(.., |(_, file)| {
                rewrites != Rewrites::None && file.is_collectible(rewrites == Rewrites::Eager)
            })
            .take(MAX_COLLECTED_FILES)
        {
            rows |= &*file.valid_rows;
        }
        let field_index = match &self {
            Self::Field(path) => view.get_field_index(path),
            _ => None,
        };
        let get_weight = |row| match self {
            Self::SparsePostings { column_index } => {
                compute_sparse_weight(&view.columns[column_index], row)
            }
            _ => field_index.map_or(1, |index| compute_row_weight(index.get_key_count(row))),
        };
        let weights = files
            .iter()
            .map(|(_, file)| file.estimate_valid_weight())
            .collect_vec();
        let new_weight = rows.iter().map(get_weight).sum();
        let merged_count = match rewrites {
            Rewrites::None => 0,
            _ => count_merged_files(&weights, new_weight, max_file_rows),
        };
        for (_, file) in files.drain(..merged_count) {
            rows |= &*file.valid_rows;
        }
        files.sort_by_key(|&(position, _)| position);
        let new_files = (rows.iter())
            .batching(|rows| {
                let mut file = PlannedFile::default();
                while file.weight < max_file_rows
                    && let Some(row) = rows.next()
                {
                    file.rows.insert(row);
                    file.weight += get_weight(row);
                }
                (file.weight > 0).then_some(file)
            })
            .collect();
        TablePlan {
            key: self,
            retained_files: files.into_iter().map(|(_, file)| file).collect(),
            new_files,
        }
    }

    fn has_row(&self, view: &View, row: Row) -> bool {
        match *self {
            Self::Points | Self::Field(_) => view.get_live_rows().contains(row),
            Self::Postings {
                column_index,
                codebook_hash,
            } => iterate_groups(view, column_index, codebook_hash)
                .any(|group| group.rows.contains(row)),
            Self::SparsePostings { column_index } => {
                let column = &view.columns[column_index];
                column.rows.contains(row) && !column.unindexed_rows.contains(row)
            }
        }
    }

    /// Estimates the peak memory of encoding and writing a file of `weight`.
    pub fn estimate_encoding_bytes(&self, view: &View, weight: u64) -> u64 {
        let unit_bytes = match *self {
            Self::Points => {
                size_of::<(Row, PointId, u64, u64)>() + view.columns.len() * size_of::<(Row, u64)>()
            }
            Self::Field(_) => TERMS_PER_WEIGHT_UNIT * MAX_ENCODED_TERM_BYTES,
            Self::SparsePostings { .. } => 2 * SPARSE_BYTES_PER_WEIGHT_UNIT,
            Self::Postings {
                column_index,
                codebook_hash,
            } => {
                let groups = iterate_groups(view, column_index, codebook_hash);
                let (row_count, byte_count) = (groups.map(PostingGroup::measure_merged_postings))
                    .max()
                    .unwrap_or_default();
                (byte_count / row_count.max(1)) as usize + SegmentBuilder::ROW_BYTES / 2
            }
        };
        2 * weight * unit_bytes as u64
    }

    pub fn encode_file(&self, view: &View, rows: &RoaringBitmap) -> Bytes {
        match self {
            Self::Points => POINT_FORMAT.encode_value(&PointFile {
                points: rows
                    .iter()
                    .map(|row| {
                        (
                            row,
                            view.get_id(row),
                            view.get_version(row),
                            view.payloads.get_sequence(row),
                        )
                    })
                    .collect(),
                vectors: view
                    .columns
                    .iter()
                    .map(|column| {
                        let rows = rows.iter().filter(|&row| column.rows.contains(row));
                        rows.map(|row| (row, column.log.get_sequence(row)))
                            .collect()
                    })
                    .collect(),
            }),
            Self::Field(path) => {
                let index = view
                    .get_field_index(path)
                    .expect("a planned field is indexed");
                encode_field_file(index, rows)
            }
            Self::SparsePostings { column_index } => {
                let parts = view.columns[*column_index].get_sparse_index().get_parts();
                Part::merge_parts(parts, |row| rows.contains(row))
                    .to_bytes()
                    .into()
            }
            Self::Postings {
                column_index,
                codebook_hash,
            } => {
                let postings = iterate_groups(view, *column_index, *codebook_hash)
                    .map(|group| group.extract_postings(rows))
                    .reduce(|left, right| {
                        PostingSegment::merge_segments(&[&left, &right], |_| true)
                    });
                postings
                    .expect("a planned codebook has a group")
                    .as_bytes()
                    .clone()
            }
        }
    }
}

fn iterate_groups(
    view: &View,
    column_index: usize,
    codebook_hash: ContentHash,
) -> impl Iterator<Item = &PostingGroup> {
    view.columns[column_index]
        .groups
        .iter()
        .filter(move |group| group.get_codebook().get_hash() == codebook_hash)
}

#[cfg(test)]
mod tests {
    use super::count_merged_files;

    #[test]
    fn small_change_defers_a_large_merge_until_files_accumulate() {
        assert_eq!(count_merged_files(&[24_500, 25_000], 500, 1 << 18), 0);
        assert_eq!(count_merged_files(&[24_500, 25_000], 10_000, 1 << 18), 2);
        assert_eq!(count_merged_files(&[4_000; 9], 500, 1 << 18), 9);
    }
}
