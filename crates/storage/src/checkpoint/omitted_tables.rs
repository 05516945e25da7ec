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

async fn is_shared(file: &StoredFile) -> io::Result<bool> {
    let (disk, path) = (file.get_runtime().get_disk(), file.get_path());
    Ok(disk.open_file(&path).await?.get_link_count().await? > 1)
}
