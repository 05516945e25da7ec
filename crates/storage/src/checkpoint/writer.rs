//! Writes the files and the manifest of a requested checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use liveshard_model::{ClusterVersion, Error, JsonPath, Result, SpaceLevel, compute_reserve_bytes};
use liveshard_runtime::{Backoff, MemoryShare, Pool, SpacePurpose};

use super::{
    Checkpoint, MANIFEST_FILE_NAME, Manifest,
    manifest::{ColumnEntry, ExtentContent, LogEntry},
    obsolete_rows::describe_tables,
    omitted_tables::{collect_omitted_tables, list_obsolete_fields},
    queue::{CheckpointRequest, RowChanges},
    row_table::{
        PlannedFile, Rewrites, RowFile, RowTables, TableKey, plan_tables, share_equal_rows,
    },
};
use crate::{
    View,
    maintenance::wait_before_retry,
    records::{LayoutSnapshot, RecordLog},
    replica::Replica,
};

/// Saves the pending request, or else the indexes that were built since the last checkpoint.
pub(crate) async fn save_checkpoint(replica: &Arc<Replica>) {
    let previous = replica.checkpoint.load_full();
    let measure_space = || async {
        let space = replica.get_runtime().get_disk().get_space().await;
        space.map_or((0, 0), |space| {
            (space.free_bytes, compute_reserve_bytes(space.total_bytes))
        })
    };
    let (mut free_bytes, reserve_bytes) = measure_space().await;
    let request = replica.submit_update(move |state| {
        let may_fit = (state.checkpoints).may_save_indexes(free_bytes, reserve_bytes);
        if may_fit && state.checkpoints.has_only_index_changes() {
            let manifest = &previous.manifest;
            drop(state.request_checkpoint(manifest.log_index, manifest.replication_state.clone()));
        }
        state.checkpoints.is_interval_reached |=
            may_fit && state.checkpoints.has_writes_after_deferral();
        state.checkpoints.is_running = state.checkpoints.request.is_some();
        state.checkpoints.request.take()
    });
    let Some(mut request) = request.await else {
        return;
    };
    let (waiters, written_row_count) = (mem::take(&mut request.waiters), request.written_row_count);

    let mut flush_events = replica.flush_events.subscribe();
    for log_number in 0..request.layouts.len() {
        let log = Arc::make_mut(&mut request.view).get_log_mut(log_number);
        while log
            .sealed_buffers
            .iter()
            .any(|sealed| sealed.file.get().is_none())
        {
            flush_events
                .changed()
                .await
                .expect("the replica owns the sender");
        }
        log.release_flushed_buffers();
    }
    let view = request.view.clone();
    (replica.submit_update(move |state| state.view_tracker.track_view(&view))).await;

    // The request holds the only record of its changed rows, so it is retried until it succeeds.
    let (mut request, mut deferred_changes) = (Arc::new(request), None);
    let previous = replica.checkpoint.load_full();
    let indexed_fields: BTreeSet<_> = (request.view.field_indexes.iter())
        .map(|(path, _)| JsonPath::clone(path))
        .collect();
    let mut omitted_fields = previous.list_unsaved_fields(&request.changes);
    let mut omitted_tables = RowTables::new();
    let (mut backoff, mut was_disk_full) = (Backoff::for_background(), false);
    let mut skips_rewrites = false;
    let checkpoint = loop {
        let had_space = measure_space().await.0 >= reserve_bytes / 4;
        let rewrites = match replica.context.get_space_level() >= SpaceLevel::Low {
            _ if skips_rewrites => Rewrites::None,
            true => Rewrites::Eager,
            false => Rewrites::Normal,
        };
        let error = match write_checkpoint(replica, &request, rewrites, &mut deferred_changes).await
        {
            Ok(checkpoint) => {
                break Arc::new(Checkpoint {
                    omitted_tables: omitted_tables.into(),
                    ..checkpoint
                });
            }
            Err(error) => error,
        };
        // Only a checkpoint frees files, so indexes that do not fit are left to the next one.
        if let Error::DiskFull(_) = error {
            // An index that is omitted loses its unshared files, so new indexes go first.
            // Saved ones are not the cause if the disk was full before the attempt.
            if mem::replace(&mut was_disk_full, true) {
                if had_space {
                    omitted_fields.extend(indexed_fields.iter().cloned());
                } else {
                    omitted_fields.extend(list_obsolete_fields(&previous, &request.changes).await);
                    // The log of the deletions must not wait for the space of a rewrite.
                    skips_rewrites = !request.changes.point_rows.is_empty()
                        || replica.state.lock().checkpoints.has_new_writes;
                }
            }
            let paths = &omitted_fields & &indexed_fields;
            omitted_tables = collect_omitted_tables(&previous, &request.changes, paths).await;
            request = Arc::new(request.omit_fields(&omitted_fields));
            deferred_changes = Some(RowChanges {
                built_fields: request.changes.built_fields.clone(),
                has_omitted_tables: !omitted_tables.is_empty(),
                ..RowChanges::default()
            });
        }
        wait_before_retry(replica, &mut backoff, &error).await;
    };
    drop(previous);
    if deferred_changes.is_some() {
        // Concurrent writes may have taken the space only briefly.
        free_bytes = free_bytes.min(measure_space().await.0);
    }
    replica.checkpoint.store(checkpoint.clone());
    let has_garbage = checkpoint
        .row_tables
        .values()
        .flatten()
        .any(|file| file.is_collectible(true));
    let has_shared_files =
        (checkpoint.omitted_tables.lock().values()).any(|files| !files.is_empty());
    replica
        .submit_update(move |state| {
            let changes = deferred_changes.unwrap_or_default();
            state.update_index_deferral(changes, free_bytes, has_shared_files);
            state.checkpoints.is_running = false;
            state
                .checkpoints
                .table_space
                .release_rows(written_row_count);
            state.checkpoints.has_collectible_rows = has_garbage;
        })
        .await;
    for waiter in waiters {
        let _ = waiter.send(checkpoint.clone());
    }
}

async fn write_checkpoint(
    replica: &Replica,
    request: &Arc<CheckpointRequest>,
    rewrites: Rewrites,
    deferred_changes: &mut Option<RowChanges>,
) -> Result<Checkpoint> {
    let row_tables = write_row_tables(replica, request.clone(), rewrites, deferred_changes).await?;
    let request = request.clone();
    let max_listed_count = match replica.get_runtime().get_cluster_version() >= ClusterVersion::V4 {
        true => replica.get_options().max_row_file_rows,
        false => u64::MAX,
    };
    let checkpoint = replica
        .run_in_background(move || assemble_checkpoint(&request, row_tables, max_listed_count))
        .await;
    // The names of the files must be durable before the manifest that lists them.
    replica.directory.sync_names().await?;
    replica
        .get_runtime()
        .pass_failpoint("storage.manifest")
        .await;
    replica
        .directory
        .replace_file(MANIFEST_FILE_NAME, &checkpoint.manifest_bytes)
        .await?;
    Ok(checkpoint)
}

/// With `deferred_changes`, adds the rows of new posting files to it instead of writing them. It
/// starts to do so before such a file would take space from the reserve, which deletions need.
async fn write_row_tables(
    replica: &Replica,
    request: Arc<CheckpointRequest>,
    rewrites: Rewrites,
    deferred_changes: &mut Option<RowChanges>,
) -> Result<RowTables> {
    let (view, previous) = (request.view.clone(), replica.checkpoint.load_full());
    let max_file_rows = replica.get_options().max_row_file_rows;
    let account = replica.get_runtime().get_memory_account();
    let max_encoding_bytes = account.get_job_limit_bytes(MemoryShare::FileBuffers);
    let unsaved_fields = previous.list_unsaved_fields(&request.changes);
    let job = move || {
        plan_tables(
            &request.view,
            &request.changes,
            &previous,
            max_file_rows,
            max_encoding_bytes,
            rewrites,
        )
    };
    let mut row_tables = RowTables::new();
    for plan in replica.run_in_background(job).await {
        let mut files = plan.retained_files;
        for PlannedFile { rows, weight } in plan.new_files {
            if plan.key.is_vector_index()
                && let Some(deferred) = deferred_changes
            {
                deferred.vector_rows |= rows;
                continue;
            }
            let byte_count = plan.key.estimate_encoding_bytes(&view, weight);
            let _reservation = replica.context.file_memory.reserve_bytes(byte_count).await;
            let (key, view) = (plan.key.clone(), view.clone());
            // Flushes can wait for the reservation.
            let (content, valid_rows) = (replica.get_runtime())
                .run_blocking(Pool::Flush, move || (key.encode_file(&view, &rows), rows))
                .await;
            if plan.key.is_vector_index()
                && !fits_above_reserve(replica, content.len() as u64).await?
            {
                deferred_changes.get_or_insert_default().vector_rows |= valid_rows;
                continue;
            }
            // Without a reservation, each attempt to save an index that does not fit fills the disk.
            let _space = match &plan.key {
                TableKey::Field(path) if unsaved_fields.contains(path) => {
                    let (runtime, byte_count) = (replica.get_runtime(), content.len() as u64);
                    Some(
                        runtime
                            .reserve_space("a field index", SpacePurpose::Replacement, byte_count)
                            .await?,
                    )
                }
                _ => None,
            };
            let file = replica.directory.write_file(content).await?;
            files.push(RowFile {
                file,
                mean_row_weight: weight as f64 / valid_rows.len() as f64,
                valid_rows: Arc::new(valid_rows),
                obsolete_rows: Arc::default(),
            });
        }
        row_tables.insert(plan.key, files);
    }
    Ok(row_tables)
}

async fn fits_above_reserve(replica: &Replica, size_bytes: u64) -> Result<bool> {
    let space = replica.get_runtime().get_disk().get_space().await?;
    let required_bytes = size_bytes + replica.context.get_unflushed_bytes();
    Ok(space.free_bytes >= required_bytes + compute_reserve_bytes(space.total_bytes))
}

/// `max_listed_count` is that of `describe_tables`.
fn assemble_checkpoint(
    request: &CheckpointRequest,
    mut row_tables: RowTables,
    max_listed_count: u64,
) -> Checkpoint {
    share_equal_rows(&mut row_tables);
    let view = &request.view;
    let record_files = view
        .iterate_logs()
        .flat_map(|log| log.files.iter())
        .map(|file| &file.stored_file);
    let files: BTreeMap<_, _> = record_files
        .chain(row_tables.values().flatten().map(|row_file| &row_file.file))
        .map(|file| (file.get_descriptor().hash, file.clone()))
        .collect();
    let groups = view.columns.iter().flat_map(|column| &column.groups);
    let codebooks: BTreeMap<_, _> = groups
        .map(|group| {
            (
                group.get_codebook().get_hash(),
                group.get_codebook().clone(),
            )
        })
        .collect();
    let (table_entries, removed_rows) =
        describe_tables(&row_tables, view.get_live_rows(), max_listed_count);
    let manifest = Manifest {
        log_index: request.log_index,
        replication_state: request.replication_state.clone(),
        point_count: view.get_live_rows().len() as u64,
        columns: describe_columns(view),
        schema_version: view.schema_version,
        schema: view
            .iterate_vector_columns()
            .map(|column| (column.get_name().into(), column.get_params()))
            .collect(),
        files: files
            .values()
            .map(|file| file.get_descriptor().clone())
            .collect(),
        codebooks: codebooks
            .values()
            .map(|codebook| codebook.get_file().get_descriptor().clone())
            .collect(),
        indexed_fields: view
            .field_indexes
            .iter()
            .map(|(path, index)| (JsonPath::clone(path), index.get_field_type()))
            .collect(),
        logs: view
            .iterate_logs()
            .zip(&request.layouts)
            .map(|(log, layout)| describe_log(log, layout))
            .collect(),
        row_tables: table_entries,
        removed_rows,
    };
    Checkpoint {
        manifest_bytes: manifest.to_bytes(),
        manifest,
        files,
        codebooks,
        row_tables,
        omitted_tables: Default::default(),
    }
}

/// A replica whose columns have never changed keeps the format of release 0.3.0.
fn describe_columns(view: &View) -> Vec<ColumnEntry> {
    let is_founding_order = view.columns.iter().all(|column| !column.is_removed)
        && view.columns.is_sorted_by_key(|column| column.get_name());
    if is_founding_order {
        return Vec::new();
    }
    let entries = view.columns.iter().map(|column| ColumnEntry {
        name: (!column.is_removed).then(|| column.get_name().into()),
        params: column.get_params(),
    });
    entries.collect()
}

fn describe_log(log: &RecordLog, layout: &LayoutSnapshot) -> LogEntry {
    let extents = layout.extents.iter().map(|extent| {
        let content = match extent.find_file(log) {
            Some(position) => ExtentContent::File(position),
            None => ExtentContent::Planned(extent.sequences.clone()),
        };
        (content, extent.mean_record_bytes)
    });
    LogEntry {
        files: log
            .files
            .iter()
            .map(|file| {
                (
                    file.stored_file.get_descriptor().hash,
                    file.get_footer_offset(),
                )
            })
            .collect(),
        extents: extents.collect(),
        tail_sequence: layout.tail_sequence,
        tail_bytes: layout.tail_bytes,
        next_sequence: log.active_buffer.sequences.end,
    }
}
