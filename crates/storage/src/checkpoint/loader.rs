//! Loads a replica from its manifest. No vector or payload is read, parsed or encoded.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream};
use liveshard_index::{FormatError, PostingSegment};
use liveshard_model::{ContentHash, Error, FieldType, JsonPath, Result};
use liveshard_payload_index::{FieldIndex, FieldIndexBuilder};
use liveshard_rows::Row;
use liveshard_runtime::{BulkClass, Pool, Runtime};
use liveshard_sparse_index::Part;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::{
    Checkpoint, DECODED_SIZE_FACTOR, MANIFEST_FILE_NAME, Manifest,
    field_file::decode_field_file,
    import_memory::estimate_loaded_bytes,
    obsolete_rows::{FileEntry, ObsoleteRows},
    point_lookups::{open_record_files, restore_lookups},
    row_table::{
        POINT_FORMAT, PointFile, RowFile, RowTables, TableKey, compute_row_weight,
        compute_sparse_weight, share_equal_rows,
    },
    validation::{check_invariant, validate_view},
};
use crate::{
    StorageContext, StoredCodebook, StoredFile, VectorColumn, View, files::FileDirectory,
    posting_group::Segment, records::RecordLog, replica::Replica, state::State,
    term_budget::TermBudget,
};

/// These have most bytes of a replica. With this many at a time, they take less time than a field.
const PARALLEL_POSTING_FILES: usize = 4;
/// The weight of the rows whose term reservations are released together.
const FIELD_BATCH_WEIGHT: u64 = 1 << 18;

/// A table's key, its files, and the in-memory value loaded from them.
type LoadedTable<T> = (TableKey, Vec<RowFile>, T);

/// Adds the rows of one file to a value, except the obsolete ones, and returns them.
type FileLoader<T, E> = fn(&mut T, Bytes, &mut ObsoleteRows) -> Result<RoaringBitmap, E>;

/// How to treat a posting file or a field file that cannot be loaded.
#[derive(Clone, Copy)]
pub(super) enum IndexErrorPolicy {
    Fail,
    /// The rows are loaded as unindexed, and the background jobs index them again.
    Recompute,
}

impl IndexErrorPolicy {
    fn filter_result<T>(self, result: Result<T>) -> Result<Option<T>> {
        match (self, result) {
            (Self::Recompute, Err(error)) => {
                tracing::warn!(%error, "recomputing the content of an unreadable index file");
                Ok(None)
            }
            (_, result) => result.map(Some),
        }
    }
}

pub(crate) async fn load_replica(
    context: Arc<StorageContext>,
    path: PathBuf,
) -> Result<Arc<Replica>> {
    let directory = FileDirectory::new(&context.runtime, &path, &context.options);
    let checkpoint = read_checkpoint(&context, &directory).await?;
    let account = context.runtime.get_memory_account();
    let _memory = account.charge_loading_replica(estimate_loaded_bytes(&checkpoint));
    // After a process crash, the manifest can be visible without being durable.
    directory.sync_names().await?;
    directory.remove_orphans(Some(MANIFEST_FILE_NAME)).await?;
    let replica =
        load_checkpoint(context, directory, checkpoint, IndexErrorPolicy::Recompute).await?;
    if !replica.directory.list_suspect_files().is_empty() {
        replica.make_checkpoint_due();
    }
    Ok(replica)
}

/// Changes no file. `checkpoint` is the result of [`reference_files`].
pub(super) async fn load_checkpoint(
    context: Arc<StorageContext>,
    directory: FileDirectory,
    mut checkpoint: Checkpoint,
    policy: IndexErrorPolicy,
) -> Result<Arc<Replica>> {
    let (runtime, path) = (context.runtime.clone(), directory.path.clone());
    let manifest = &checkpoint.manifest;
    let posting_keys = manifest.row_tables.keys().filter(|key| {
        matches!(key, TableKey::Postings { codebook_hash, .. } if checkpoint.codebooks.contains_key(codebook_hash))
    });
    let posting_tables = try_join_all(posting_keys.map(|key| {
        load_posting_table(
            &context,
            &checkpoint,
            key,
            policy,
            PARALLEL_POSTING_FILES,
            runtime.clone(),
            load_posting_file,
        )
    }));
    let sparse_keys =
        (manifest.row_tables.keys()).filter(|key| matches!(key, TableKey::SparsePostings { .. }));
    let sparse_tables = try_join_all(sparse_keys.map(|key| {
        load_posting_table(
            &context,
            &checkpoint,
            key,
            policy,
            1,
            context.term_budget.clone(),
            load_sparse_file,
        )
    }));
    let field_tables = try_join_all(manifest.indexed_fields.iter().map(|(path, field_type)| {
        load_field_table(&context, &checkpoint, path, field_type.clone(), policy)
    }));
    let record_files = try_join_all(
        manifest
            .logs
            .iter()
            .map(|entry| open_record_files(&checkpoint, entry)),
    );
    let point_table = load_table(
        &context,
        &checkpoint,
        TableKey::Points,
        create_empty_view(manifest),
        load_point_file,
    );
    let add_path = |error: io::Error| Error::Internal(format!("{}: {error}", path.display()));
    let points = async {
        let (mut table, record_files) = futures::try_join!(point_table, record_files)?;
        let layouts = restore_lookups(&runtime, &mut table.2, manifest, record_files).await;
        Ok((table, layouts.map_err(add_path)?))
    };
    let (points, field_tables, posting_tables, sparse_tables) =
        futures::try_join!(points, field_tables, posting_tables, sparse_tables)?;

    let now = Instant::now();
    let assemble_replica = move || {
        let ((key, files, mut view), layouts) = points;
        checkpoint.row_tables.insert(key, files);
        for (path, table) in checkpoint.manifest.indexed_fields.keys().zip(field_tables) {
            let Some((key, files, index)) = table else {
                continue;
            };
            let mut rows = files.iter().flat_map(|file| &*file.valid_rows);
            check_invariant(
                rows.all(|row| view.get_live_rows().contains(row)),
                "a point for each indexed row",
            )?;
            view.field_indexes
                .push((context.intern_field_path(path), index));
            checkpoint.row_tables.insert(key, files);
        }
        for (key, files, segments) in posting_tables {
            if let TableKey::Postings {
                column_index,
                codebook_hash,
            } = key
            {
                let mut rows = RoaringBitmap::new();
                for segment in segments {
                    let vector_rows = &view.columns[column_index].rows;
                    check_invariant(
                        rows.is_disjoint(&segment.rows)
                            && segment.rows.iter().all(|row| vector_rows.contains(row)),
                        "a distinct vector for each posting",
                    )?;
                    rows |= &segment.rows;
                    view.get_column_mut(column_index)
                        .attach_segment(&checkpoint.codebooks[&codebook_hash], segment);
                }
            }
            checkpoint.row_tables.insert(key, files);
        }
        validate_view(&view)?;
        for (key, mut files, parts) in sparse_tables {
            if let TableKey::SparsePostings { column_index } = key {
                for (file, part) in files.iter_mut().zip(parts) {
                    attach_sparse_file(view.get_column_mut(column_index), file, part)?;
                }
            }
            checkpoint.row_tables.insert(key, files);
        }
        share_equal_rows(&mut checkpoint.row_tables);
        Ok(Replica::new(
            directory,
            State::new(context, view, layouts, now),
            checkpoint,
        ))
    };
    let result = runtime
        .run_blocking(Pool::Background, assemble_replica)
        .await;
    result.map_err(add_path)
}

async fn read_checkpoint(
    context: &StorageContext,
    directory: &FileDirectory,
) -> Result<Checkpoint> {
    let path = directory.path.join(MANIFEST_FILE_NAME);
    if !context.runtime.get_disk().has_path(&path).await? {
        return Err(Error::NotFound(format!(
            "{} does not exist",
            path.display()
        )));
    }
    // The page cache can keep a corrupt copy across restarts of the process.
    let bulk_io = context.runtime.get_bulk_io();
    let reader = bulk_io.open_reader(&path, BulkClass::Flush).await?;
    let content = reader.read_at(0, reader.get_len() as usize).await?;
    let mut manifest = Manifest::from_bytes(&content)
        .map_err(|error| Error::Internal(format!("{}: {error}", path.display())))?;
    let codebooks = find_stored_codebooks(context, &manifest);
    // A transfer from this checkpoint must not ask for a codebook that this node lacks.
    manifest.codebooks = codebooks
        .values()
        .map(|codebook| codebook.get_file().get_descriptor().clone())
        .collect();
    Ok(reference_files(directory, manifest, codebooks))
}

/// Returns the codebooks of `manifest` that the node has.
pub(super) fn find_stored_codebooks(
    context: &StorageContext,
    manifest: &Manifest,
) -> BTreeMap<ContentHash, Arc<StoredCodebook>> {
    let store = context.get_codebook_store();
    (manifest.codebooks.iter())
        .filter_map(|file| Some((file.hash, store.get_codebook(file.hash)?)))
        .collect()
}

/// The result has no row tables yet.
pub(super) fn reference_files(
    directory: &FileDirectory,
    manifest: Manifest,
    codebooks: BTreeMap<ContentHash, Arc<StoredCodebook>>,
) -> Checkpoint {
    Checkpoint {
        files: manifest
            .files
            .iter()
            .map(|descriptor| {
                (
                    descriptor.hash,
                    directory.reference_file(descriptor.clone()),
                )
            })
            .collect(),
        manifest_bytes: manifest.to_bytes(),
        manifest,
        codebooks,
        row_tables: RowTables::new(),
        omitted_tables: Default::default(),
    }
}

pub(super) fn find_listed_file(
    checkpoint: &Checkpoint,
    hash: ContentHash,
) -> Result<Arc<StoredFile>> {
    let file = checkpoint.files.get(&hash).cloned();
    file.ok_or_else(|| Error::Internal(format!("manifest has no descriptor of file {hash}")))
}

fn create_empty_view(manifest: &Manifest) -> View {
    View {
        points: Default::default(),
        payloads: RecordLog::default(),
        field_indexes: Vec::new(),
        columns: (manifest.list_columns().into_iter())
            .map(|entry| match entry.name {
                Some(name) => VectorColumn::new(&name, entry.params),
                None => VectorColumn::from_removed(entry.params),
            })
            .map(Arc::new)
            .collect(),
        schema_version: manifest.schema_version,
        targets: Arc::default(),
        log_index: manifest.log_index,
        lacks_term_memory: false,
        retention: Default::default(),
    }
}

async fn load_table<T: Send + 'static, E: ToString + 'static>(
    context: &StorageContext,
    checkpoint: &Checkpoint,
    key: TableKey,
    value: T,
    load_file: FileLoader<T, E>,
) -> Result<LoadedTable<T>> {
    let mut state = (value, ObsoleteRows::new(&checkpoint.manifest, &key));
    let mut row_files = Vec::new();
    let entries = checkpoint.manifest.row_tables.get(&key).cloned();
    for entry in entries.unwrap_or_default().into_iter().rev() {
        let row_file;
        (state, row_file) = load_row_file(context, checkpoint, entry, state, load_file).await?;
        row_files.push(row_file);
    }
    row_files.reverse();
    Ok((key, row_files, state.0))
}

async fn load_row_file<T: Send + 'static, E: ToString + 'static>(
    context: &StorageContext,
    checkpoint: &Checkpoint,
    (hash, listed_rows): FileEntry,
    (mut value, mut obsolete_rows): (T, ObsoleteRows),
    load_file: FileLoader<T, E>,
) -> Result<((T, ObsoleteRows), RowFile)> {
    let stored_file = find_listed_file(checkpoint, hash)?;
    let file = stored_file.clone();
    let decode = move |content| {
        obsolete_rows.start_file(listed_rows);
        let valid_rows = load_file(&mut value, content, &mut obsolete_rows)?;
        let row_file = RowFile {
            file,
            obsolete_rows: Arc::new(obsolete_rows.finish_file(&valid_rows)),
            valid_rows: Arc::new(valid_rows),
            mean_row_weight: 1.0,
        };
        Ok::<_, E>(((value, obsolete_rows), row_file))
    };
    let byte_count = (stored_file.get_descriptor().size_bytes).saturating_mul(DECODED_SIZE_FACTOR);
    let _reservation = context.file_memory.reserve_bytes(byte_count).await;
    stored_file.decode_content(decode).await
}

fn load_point_file(
    view: &mut View,
    content: Bytes,
    obsolete_rows: &mut ObsoleteRows,
) -> io::Result<RoaringBitmap> {
    let mut file: PointFile = POINT_FORMAT.decode_value(&content)?;
    (file.points).retain(|&(row, ..)| !obsolete_rows.is_obsolete(row));
    let rows: RoaringBitmap = file.points.iter().map(|(row, ..)| *row).collect();
    let points = file.points.iter();
    check_invariant(
        !rows.contains(Row::MAX)
            && (view.points).load_points(
                points
                    .clone()
                    .map(|&(row, id, version, _)| (row, id, version)),
            ),
        "distinct rows",
    )?;
    (view.payloads.sequences).set_values(points.map(|&(row, .., sequence)| (row, sequence)));
    // A file lacks the columns that were added after it.
    check_invariant(
        file.vectors.len() <= view.columns.len(),
        "a column for all vector rows",
    )?;
    for (column_index, mut vectors) in file.vectors.into_iter().enumerate() {
        if view.columns[column_index].is_removed {
            continue;
        }
        vectors.retain(|&(row, _)| !obsolete_rows.is_obsolete(row));
        let vector_rows = vectors.iter().map(|&(row, _)| row);
        check_invariant(
            vector_rows.clone().all(|row| rows.contains(row)),
            "a point for each vector",
        )?;
        let column = view.get_column_mut(column_index);
        column.rows.extend(vector_rows.clone());
        column.unindexed_rows.extend(vector_rows);
        column.log.sequences.set_values(vectors);
    }
    Ok(rows)
}

async fn load_field_table(
    context: &StorageContext,
    checkpoint: &Checkpoint,
    path: &JsonPath,
    field_type: FieldType,
    policy: IndexErrorPolicy,
) -> Result<Option<LoadedTable<FieldIndex>>> {
    let result = load_table(
        context,
        checkpoint,
        TableKey::Field(path.clone()),
        (
            FieldIndexBuilder::new(field_type),
            RoaringBitmap::new(),
            Vec::new(),
            context.term_budget.clone(),
        ),
        load_field_file,
    )
    .await;
    let Some((key, mut files, (builder, _, weights, _))) = policy.filter_result(result)? else {
        return Ok(None);
    };
    for (file, weight) in files.iter_mut().rev().zip(weights) {
        file.mean_row_weight = weight as f64 / file.valid_rows.len().max(1) as f64;
    }
    let index = (context.runtime).run_blocking(Pool::Background, move || builder.into_index());
    Ok(Some((key, files, index.await)))
}

/// Appends the weight of the file's valid rows to `file_weights`.
fn load_field_file(
    (builder, loaded_rows, file_weights, budget): &mut (
        FieldIndexBuilder,
        RoaringBitmap,
        Vec<u64>,
        Arc<TermBudget>,
    ),
    content: Bytes,
    obsolete_rows: &mut ObsoleteRows,
) -> io::Result<RoaringBitmap> {
    let (mut rows, mut file_weight) = (RoaringBitmap::new(), 0);
    let (mut reservations, mut batch_end_weight) = (Vec::new(), FIELD_BATCH_WEIGHT);
    for entry in decode_field_file(&content, builder.get_field_type())? {
        let (row, mut values) = entry?;
        if obsolete_rows.is_obsolete(row) {
            continue;
        }
        check_invariant(
            !loaded_rows.contains(row)
                && (rows.try_push(row).is_ok() || rows.insert(row))
                && values.is_valid(),
            "distinct rows with sorted values",
        )?;
        let term_count = values.get_term_count();
        file_weight += compute_row_weight(term_count);
        // All fields of the node share the reference count of `budget`.
        if budget.requires_load_reservation(term_count) {
            let mut reservation = budget.create_load_reservation();
            match reservation.try_cover_terms(term_count) {
                true => reservations.push(reservation),
                false => values.defer_terms(),
            }
        }
        builder.add_row(row, &values);
        if file_weight >= batch_end_weight {
            reservations.clear();
            batch_end_weight = file_weight + FIELD_BATCH_WEIGHT;
        }
    }
    *loaded_rows |= &rows;
    file_weights.push(file_weight);
    Ok(rows)
}

/// `load_file` receives `input`, and appends the segment of its file, unless that does not fit in memory.
async fn load_posting_table<I: Clone + Send + 'static, S: Send + 'static, E: ToString + 'static>(
    context: &StorageContext,
    checkpoint: &Checkpoint,
    key: &TableKey,
    policy: IndexErrorPolicy,
    parallel_file_count: usize,
    input: I,
    load_file: FileLoader<(I, Vec<S>), E>,
) -> Result<LoadedTable<Vec<S>>> {
    let (mut row_files, mut segments) = (Vec::new(), Vec::new());
    let entries = checkpoint.manifest.row_tables[key].clone();
    let load_entry = |entry| {
        let value = ((input.clone(), Vec::new()), ObsoleteRows::default());
        load_row_file(context, checkpoint, entry, value, load_file)
    };
    let loads = Vec::from_iter(entries.into_iter().map(load_entry));
    let mut results = stream::iter(loads).buffered(parallel_file_count);
    while let Some(result) = results.next().await {
        if let Some((((_, file_segments), _), row_file)) = policy.filter_result(result)?
            && !file_segments.is_empty()
        {
            segments.extend(file_segments);
            row_files.push(row_file);
        }
    }
    Ok((key.clone(), row_files, segments))
}

fn load_posting_file(
    (runtime, segments): &mut (Runtime, Vec<Arc<Segment>>),
    content: Bytes,
    obsolete_rows: &mut ObsoleteRows,
) -> Result<RoaringBitmap, FormatError> {
    let mut postings = PostingSegment::from_bytes(content)?;
    let obsolete_rows = obsolete_rows.get_listed_rows();
    // An obsolete row may have been reused for another point.
    if !obsolete_rows.is_empty() {
        postings = PostingSegment::merge_segments(&[&postings], |row| !obsolete_rows.contains(row));
    }
    let segment = Segment::new(postings, runtime);
    segments.push(segment.clone());
    Ok(segment.rows.clone())
}

fn load_sparse_file(
    (budget, parts): &mut (Arc<TermBudget>, Vec<Part>),
    content: Bytes,
    obsolete_rows: &mut ObsoleteRows,
) -> io::Result<RoaringBitmap> {
    let mut reservation = budget.create_load_reservation();
    if !reservation.try_cover_bytes(content.len() as u64) {
        return Ok(RoaringBitmap::new());
    }
    let mut part = Part::new(liveshard_sparse_index::Segment::from_bytes(&content)?);
    for row in obsolete_rows.get_listed_rows() {
        part.remove_row(row);
    }
    let rows = part.iterate_live_rows().collect();
    parts.push(part);
    Ok(rows)
}

fn attach_sparse_file(column: &mut VectorColumn, file: &mut RowFile, part: Part) -> io::Result<()> {
    let rows = &*file.valid_rows;
    check_invariant(
        rows.iter().all(|row| column.unindexed_rows.contains(row)),
        "a distinct vector for each posting",
    )?;
    let weights = rows.iter().map(|row| compute_sparse_weight(column, row));
    file.mean_row_weight = weights.sum::<u64>() as f64 / rows.len().max(1) as f64;
    column.attach_sparse_part(0..0, part, rows, &RoaringBitmap::new());
    Ok(())
}
