//! Compares the indexes of an imported checkpoint with its points.
//!
//! An index that differs is removed instead of refused, so that an encoding that depends on the
//! release or the CPU cannot make a backup unrestorable.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_index::PostingSegment;
use liveshard_model::{JsonPath, Payload, Result};
use liveshard_payload_index::encode_value_text;
use liveshard_rows::Row;
use liveshard_sparse_index::Part;

use super::{Manifest, row_table::TableKey};
use crate::{
    PostingGroup, VectorColumn, View,
    field_updates::find_field_text,
    maintenance::{build_segment, encode_rows},
    records::ReadPriority,
    replica::Replica,
};

/// Returns the manifest of `replica` with only the indexes that its points reproduce. The records
/// must be valid.
pub(super) async fn remove_inconsistent_indexes(replica: &Replica) -> Result<Manifest> {
    let (view, checkpoint) = (
        replica.published_view.load_full(),
        replica.checkpoint.load_full(),
    );
    let mut manifest = checkpoint.manifest.clone();
    // A file that the loader has skipped may be readable later.
    let mut keys: BTreeSet<_> = (manifest.row_tables.iter())
        .filter(|(key, files)| checkpoint.row_tables.get(key).map_or(0, Vec::len) != files.len())
        .map(|(key, _)| key.clone())
        .collect();
    let paths = list_inconsistent_fields(replica, &view).await?;
    keys.extend(paths.into_iter().map(TableKey::Field));
    for (column_index, column) in view.columns.iter().enumerate() {
        if !has_consistent_sparse_index(replica, column).await? {
            keys.insert(TableKey::SparsePostings { column_index });
        }
        for group in column.get_posting_groups() {
            if !has_consistent_postings(replica, column, group).await? {
                keys.insert(TableKey::Postings {
                    column_index,
                    codebook_hash: group.get_codebook().get_hash(),
                });
            }
        }
    }
    if !keys.is_empty() {
        let directory = replica.directory.path.display();
        tracing::warn!(%directory, ?keys, "rebuilding imported indexes that differ from their points");
        manifest.remove_index_tables(&keys);
    }
    Ok(manifest)
}

async fn list_inconsistent_fields(
    replica: &Replica,
    view: &Arc<View>,
) -> Result<BTreeSet<JsonPath>> {
    let mut paths = BTreeSet::new();
    if view.field_indexes.is_empty() {
        return Ok(paths);
    }
    let (log, job_view) = (&view.payloads, view.clone());
    let sort_rows = move || job_view.payloads.sort_rows(job_view.get_live_rows().iter());
    let rows = replica.run_in_background(sort_rows).await;
    let batch_rows = replica.get_options().batch_rows;
    for batch in log.split_batches(&rows, batch_rows, |row| log.get_sequence(row)) {
        let records = log.read_rows(batch, ReadPriority::Bulk).await?;
        let (view, rows) = (view.clone(), batch.to_vec());
        let compare_rows = move || {
            for (row, record) in rows.into_iter().zip(records) {
                compare_fields(&view, row, &Payload::from_stored_bytes(record), &mut paths);
            }
            paths
        };
        paths = replica.run_in_background(compare_rows).await;
    }
    Ok(paths)
}

/// Adds to `paths` each index whose values of `row` are not those of `payload`.
fn compare_fields(view: &View, row: Row, payload: &Payload, paths: &mut BTreeSet<JsonPath>) {
    for (path, index) in &view.field_indexes {
        // The replica extracts the values of an outdated row again.
        if index.get_outdated_rows().contains(row) {
            continue;
        }
        let text = find_field_text(path, payload);
        let expected = encode_value_text(path, index.get_field_type(), text, |_| true);
        if index.get_row_values(row) != expected {
            paths.insert(JsonPath::clone(path));
        }
    }
}

async fn has_consistent_postings(
    replica: &Replica,
    column: &VectorColumn,
    group: &PostingGroup,
) -> Result<bool> {
    // Bounds the copies of segments on the node.
    let _permit = replica.context.indexing_permits.acquire().await;
    for segment in group.segments.iter() {
        let (log, job_segment) = (column.log.clone(), segment.clone());
        let sort_rows = move || log.sort_rows(&job_segment.rows);
        let (rows, mut parts) = (replica.run_in_background(sort_rows).await, Vec::new());
        for batch in rows.chunks(replica.get_options().batch_rows) {
            parts.push(encode_rows(replica, column, group.get_codebook().clone(), batch).await?);
        }
        let segment = segment.clone();
        let compare_postings = move || {
            let parts = Vec::from_iter(parts.iter().map(|part| part.get_postings()));
            PostingSegment::merge_segments(&parts, |_| true).as_bytes()
                == segment.get_postings().as_bytes()
        };
        if !replica.run_in_background(compare_postings).await {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn has_consistent_sparse_index(replica: &Replica, column: &VectorColumn) -> Result<bool> {
    for part in column.get_sparse_index().get_parts() {
        let _permit = replica.context.indexing_permits.acquire().await;
        let expected = build_segment(replica, column, part.iterate_live_rows().collect()).await?;
        let parts = [part.clone()];
        if !(replica.run_in_background(move || Part::merge_parts(&parts, |_| true) == expected))
            .await
        {
            return Ok(false);
        }
    }
    Ok(true)
}
