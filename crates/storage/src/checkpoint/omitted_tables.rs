//! Keeps the files of an omitted field index whose removal would free no space, so that a later
//! checkpoint writes only the missing rows. See `journal/bugs/disk-space/omitted-index-did-not-fit-again.md`.

use std::{collections::BTreeSet, io, sync::Arc};

use liveshard_model::JsonPath;

use super::{
    Checkpoint,
    queue::RowChanges,
    row_table::{RowFile, RowTables, TableKey, invalidate_rows},
};
use crate::StoredFile;

impl Checkpoint {
    /// The files of an omitted table can lack rows.
    pub(super) fn list_reusable_files(&self, key: &TableKey) -> Vec<RowFile> {
        let omitted_tables = self.omitted_tables.lock();
        let files = self.row_tables.get(key).or(omitted_tables.get(key));
        files.cloned().unwrap_or_default()
    }

    /// Returns the fields that this checkpoint has omitted, and those that `changes` has built.
    pub(super) fn list_unsaved_fields(&self, changes: &RowChanges) -> BTreeSet<JsonPath> {
        let omitted_tables = self.omitted_tables.lock();
        let omitted_paths = omitted_tables.keys().filter_map(|key| match key {
            TableKey::Field(path) => Some(path),
            _ => None,
        });
        omitted_paths
            .chain(&changes.built_fields)
            .cloned()
            .collect()
    }

    /// Releases the files of omitted tables whose snapshots have been deleted. No manifest lists
    /// them, so this needs no disk space.
    pub(crate) async fn release_unshared_files(&self) {
        let tables = self.omitted_tables.lock().clone();
        for row_file in tables.values().flatten() {
            if let Ok(false) = is_shared(&row_file.file).await {
                for files in self.omitted_tables.lock().values_mut() {
                    files.retain(|other| !Arc::ptr_eq(&other.file, &row_file.file));
                }
            }
        }
    }
}

/// Returns the `omitted_tables` of a checkpoint that differs from `previous` by `changes`, and lacks
/// the indexes of `paths`.
pub(super) async fn collect_omitted_tables(
    previous: &Checkpoint,
    changes: &RowChanges,
    paths: BTreeSet<JsonPath>,
) -> RowTables {
    let mut tables = RowTables::new();
    for path in paths.difference(&changes.built_fields) {
        let key = TableKey::Field(path.clone());
        let mut files = previous.list_reusable_files(&key);
        invalidate_rows(&mut files, &changes.point_rows);
        // Without an entry, the next checkpoint would write only the changed rows.
        let shared_files = tables.entry(key).or_default();
        for row_file in files {
            if !row_file.file.is_suspect() && is_shared(&row_file.file).await.unwrap_or(false) {
                shared_files.push(row_file);
            }
        }
    }
    tables
}

/// Returns the fields whose omission frees over twice the space of their valid rows after `changes`.
/// Without space for a rewrite beside the old files, only that frees their obsolete rows.
pub(super) async fn list_obsolete_fields(
    previous: &Checkpoint,
    changes: &RowChanges,
) -> Vec<JsonPath> {
    let mut paths = Vec::new();
    for (key, files) in &previous.row_tables {
        let TableKey::Field(path) = key else {
            continue;
        };
        let (mut freed_bytes, mut valid_bytes) = (0, 0);
        for row_file in files {
            if !is_shared(&row_file.file).await.unwrap_or(true) {
                let size_bytes = row_file.file.get_descriptor().size_bytes;
                let row_count = row_file.valid_rows.len() + row_file.obsolete_rows.len();
                freed_bytes += size_bytes;
                valid_bytes += size_bytes * row_file.valid_rows.difference_len(&changes.point_rows)
                    / row_count.max(1);
            }
        }
        paths.extend((freed_bytes > 2 * valid_bytes).then(|| path.clone()));
    }
    paths
}

async fn is_shared(file: &StoredFile) -> io::Result<bool> {
    let (disk, path) = (file.get_runtime().get_disk(), file.get_path());
    Ok(disk.open_file(&path).await?.get_link_count().await? > 1)
}
