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
    let (hash, sorted_column) = (codebook.get_hash(), column.clone());
    let job = move || {
        sorted_column.log.sort_rows(
            sorted_column
                .iterate_stale_row_sets(hash)
                .flat_map(|rows| rows.iter()),
        )
    };
    let rows = replica.run_in_background(job).await;

    let batch_rows = replica.get_options().batch_rows;
    let mut segments = stream::iter((0..rows.len()).step_by(batch_rows))
        .map(|start| {
            encode_rows(
                replica,
                &column,
                codebook.clone(),
                &rows[start..rows.len().min(start + batch_rows)],
            )
        })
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
            break;
        }
    }
    Ok(())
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
        let encoded_vectors: Vec<_> = vectors
            .iter()
            .map(|vector| codebook.get_codebook().encode_vector(vector))
            .collect();
        Segment::new(
            PostingSegment::from_vectors(rows.into_iter().zip(&encoded_vectors)),
            &runtime,
        )
    };
    Ok(replica.run_in_background(job).await)
}
