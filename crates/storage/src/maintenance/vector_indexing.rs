//! Encodes vectors under their target codebook, and frees retired rows.
//!
//! One job does both, so no row is reused between the read of its vector and the installation
//! of its codes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_index::PostingSegment;
use liveshard_model::Result;
use liveshard_rows::Row;
use liveshard_runtime::Pool;
use roaring::RoaringBitmap;

use crate::{
    StorageContext, StoredCodebook, VectorColumn, View, posting_group::Segment, replica::Replica,
    state::State,
};

/// The files and buffers of a view stay in use for this many batches. Indexing a large shard takes hours.
const BATCHES_PER_VIEW: usize = 256;

pub(super) fn is_due(state: &State) -> bool {
    state.row_allocator.newly_retired_count >= state.context.options.batch_rows
        || !find_indexable_columns(&state.view, &state.context).is_empty()
}

/// The stale columns whose target codebook has arrived on this node.
fn find_indexable_columns(
    view: &View,
    context: &StorageContext,
) -> Vec<(usize, Arc<StoredCodebook>)> {
    let columns = view.iterate_stale_columns();
    columns
        .filter_map(|(column_index, hash)| {
            let codebook = context.get_codebook_store().get_codebook(hash)?;
            // The map and the log can have different vectors of one name.
            let params = view.columns[column_index].get_params();
            (codebook.get_codebook().get_params() == params).then_some((column_index, codebook))
        })
        .collect()
}

pub(super) async fn index_vectors(replica: &Arc<Replica>) -> Result<()> {
    free_retired_rows(replica).await;
    let columns = find_indexable_columns(&*replica.fetch_applied_view().await, &replica.context);
    for (column_index, codebook) in columns {
        index_column(replica, column_index, codebook).await?;
    }
    Ok(())
}

async fn free_retired_rows(replica: &Arc<Replica>) {
    let (view, mut rows) = replica
        .submit_update(|state| {
            state.row_allocator.newly_retired_count = 0;
            (state.view.clone(), state.row_allocator.retired_rows.clone())
        })
        .await;
    let job = move || {
        for group in view.columns.iter().flat_map(|column| &column.groups) {
            for segment in group.segments.iter() {
                rows -= &segment.rows;
            }
            if let Some(base) = &group.base {
                rows -= &*base.rows;
            }
            for buffer in group.iterate_buffers() {
                let retired_postings = buffer.to_segment(|row| rows.contains(row));
                rows -= RoaringBitmap::from_iter(retired_postings.iterate_rows());
            }
        }
        rows
    };
    let rows = replica.run_in_background(job).await;
    replica
        .submit_update(move |state| state.row_allocator.release_rows(&rows))
        .await;
}

/// Indexes the rows that are stale now. Returns early if the target changes.
async fn index_column(
    replica: &Arc<Replica>,
    column_index: usize,
    codebook: Arc<StoredCodebook>,
) -> Result<()> {
    let _permit = replica.context.indexing_permits.acquire().await;
    let column = replica.fetch_applied_view().await.columns[column_index].clone();
    let hash = codebook.get_hash();
    let job = move || {
        let rows = column.iterate_stale_row_sets(hash);
        column.log.sort_rows(rows.flat_map(|rows| rows.iter()))
    };
    let rows = replica.run_in_background(job).await;
    for rows in rows.chunks(BATCHES_PER_VIEW * replica.get_options().batch_rows) {
        if !index_rows(replica, column_index, &codebook, rows).await? {
            break;
        }
    }
    Ok(())
}

/// Indexes those of the stale `rows` that still have their vectors. Returns whether `codebook` has
/// remained the target.
async fn index_rows(
    replica: &Arc<Replica>,
    column_index: usize,
    codebook: &Arc<StoredCodebook>,
    rows: &[Row],
) -> Result<bool> {
    // Merges free the previous postings only if no view has them.
    let mut column = VectorColumn::clone(&replica.fetch_applied_view().await.columns[column_index]);
    column.groups.clear();
    let rows = Vec::from_iter((rows.iter().copied()).filter(|&row| column.rows.contains(row)));
    let (hash, column) = (codebook.get_hash(), &column);
    let encode_batch = |rows| async move {
        let byte_count = column.log.estimate_bulk_read_bytes(rows);
        let _memory = (replica.context.indexing_memory.reserve_bytes(byte_count)).await;
        encode_rows(replica, column, codebook.clone(), rows).await
    };
    let batch_rows = replica.get_options().batch_rows;
    let batches = (column.log).split_batches(&rows, batch_rows, |row| column.log.get_sequence(row));
    let mut segments = stream::iter(Vec::from_iter(batches.map(encode_batch)))
        .buffered(replica.get_runtime().get_thread_count(Pool::Background) + 1);
    while let Some(segment) = segments.try_next().await? {
        replica
            .get_runtime()
            .pass_failpoint("storage.index_vectors")
            .await;
        let codebook = codebook.clone();
        let install_segment = move |state: &mut State| {
            let is_target = state
                .view
                .iterate_stale_columns()
                .any(|target| target == (column_index, hash));
            if is_target {
                state.checkpoints.changes.vector_rows |= &segment.rows;
                state
                    .checkpoints
                    .add_unsaved_bytes(segment.get_postings().as_bytes().len(), false);
                state
                    .get_view_mut()
                    .get_column_mut(column_index)
                    .attach_segment(&codebook, segment);
            }
            is_target
        };
        if !replica.submit_update(install_segment).await {
            return Ok(false);
        }
    }
    Ok(true)
}

pub(crate) async fn encode_rows(
    replica: &Replica,
    column: &VectorColumn,
    codebook: Arc<StoredCodebook>,
    rows: &[Row],
) -> Result<Arc<Segment>> {
    let vectors = column.read_vectors_in_bulk(rows).await?;
    let (rows, runtime) = (rows.to_vec(), replica.get_runtime().clone());
    let job = move || {
        let vectors = vectors.iter().map(|vector| &**vector);
        let encoded_vectors = codebook.get_codebook().encode_vectors(vectors);
        Segment::new(
            PostingSegment::from_vectors(rows.into_iter().zip(&encoded_vectors)),
            &runtime,
        )
    };
    Ok(replica.run_in_background(job).await)
}
