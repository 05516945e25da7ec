//! Indexes the unindexed rows of sparse columns, and merges their segments. Only this job adds or
//! replaces the parts of a sparse index, so their positions are stable during one of its steps.

use std::{ops::Range, sync::Arc, time::Duration};

use liveshard_model::{Result, SparseVector};
use liveshard_rows::Row;
use liveshard_sparse_index::{Part, Segment};
use roaring::RoaringBitmap;

use crate::{
    StorageOptions, VectorColumn, merge_policy::count_merge_inputs, replica::Replica, state::State,
};

/// Each segment is more than this many times as large as all smaller ones together.
const SIZE_RATIO: u64 = 4;
/// A segment is rewritten when more than one in this many of its vectors is removed.
const GARBAGE_DIVISOR: usize = 8;
/// The maximum `Segment::get_size` of a merge, per unit of `StorageOptions::max_segment_rows`.
const MAX_SIZE_FACTOR: u64 = 4;
/// One step indexes at most this many batches of records.
const MAX_BATCH_COUNT: usize = 16;
const MEMORY_RETRY_DELAY: Duration = Duration::from_secs(10);

enum Step {
    IndexRows,
    MergeParts(Range<usize>),
}

pub(super) fn is_due(state: &State) -> bool {
    let mut columns = state.view.columns.iter();
    columns.any(|column| plan_steps(column, &state.context.options).next().is_some())
}

fn plan_steps(column: &VectorColumn, options: &StorageOptions) -> impl Iterator<Item = Step> {
    let parts = column.get_sparse_index().get_parts();
    let sizes = parts
        .iter()
        .map(|part| part.get_segment().get_size() as u64);
    let max_size = MAX_SIZE_FACTOR * options.max_segment_rows as u64;
    let merged_count = count_merge_inputs(sizes, 0, SIZE_RATIO, max_size);
    let garbage_position = parts.iter().position(|part| {
        part.get_removed_count() * GARBAGE_DIVISOR > part.get_segment().get_rows().len()
    });
    let has_new_rows = column.get_params().sparse.is_some() && !column.unindexed_rows.is_empty();
    let steps = [
        has_new_rows.then_some(Step::IndexRows),
        (merged_count > 0).then_some(Step::MergeParts(0..merged_count)),
        garbage_position.map(|position| Step::MergeParts(position..position + 1)),
    ];
    steps.into_iter().flatten()
}

/// Under steady writes, it returns after each pass, so that the scheduler's delay collects new rows.
pub(super) async fn index_sparse_vectors(replica: &Arc<Replica>) -> Result<()> {
    let (column_count, mut lacks_memory) = (replica.published_view.load().columns.len(), false);
    for column_index in 0..column_count {
        let mut is_first = true;
        loop {
            let result = run_next_step(replica, column_index, is_first).await;
            (replica.submit_update(|state| state.removed_sparse_rows = None)).await;
            match result? {
                Outcome::Progress => is_first = false,
                Outcome::Finished => break,
                Outcome::NoMemory => {
                    lacks_memory = true;
                    break;
                }
            }
        }
    }
    if lacks_memory {
        tokio::time::sleep(MEMORY_RETRY_DELAY).await;
    }
    Ok(())
}

enum Outcome {
    Progress,
    Finished,
    NoMemory,
}

async fn run_next_step(
    replica: &Arc<Replica>,
    column_index: usize,
    is_first: bool,
) -> Result<Outcome> {
    let _permit = replica.context.merge_permits.acquire().await;
    let start_step = move |state: &mut State| {
        state.removed_sparse_rows = Some(RoaringBitmap::new());
        state.view.columns[column_index].clone()
    };
    let column = replica.submit_update(start_step).await;
    let has_backlog = is_first || column.has_sparse_backlog();
    let mut steps = plan_steps(&column, replica.get_options());
    let Some(step) = steps.find(|step| has_backlog || matches!(step, Step::MergeParts(_))) else {
        return Ok(Outcome::Finished);
    };
    drop(steps);
    let (positions, new_rows) = match step {
        Step::MergeParts(positions) => (positions, Vec::new()),
        Step::IndexRows => (0..0, select_new_rows(replica, column.clone()).await),
    };
    let parts = column.get_sparse_index().get_parts()[positions.clone()].to_vec();
    let new_bytes: usize = new_rows
        .iter()
        .map(|&row| column.get_vector_bytes(row))
        .sum();
    let merged_size: usize = parts.iter().map(|part| part.get_segment().get_size()).sum();
    let byte_count =
        (new_bytes / size_of::<(u32, f32)>() + merged_size) * Segment::MAX_BYTES_PER_UNIT;
    let mut reservation = replica.context.term_budget.create_reservation();
    let lacks_memory = !reservation.try_cover_bytes(byte_count as u64);
    if lacks_memory != column.sparse_postings.lacks_memory {
        if lacks_memory {
            let directory = replica.directory.path.display();
            tracing::warn!(%directory, byte_count, "too little memory for a sparse index; searches scan the vectors that it omits");
        }
        let record_shortage = move |state: &mut State| {
            let column = state.get_view_mut().get_column_mut(column_index);
            column.sparse_postings.lacks_memory = lacks_memory;
        };
        replica.submit_update(record_shortage).await;
    }
    if lacks_memory {
        return Ok(Outcome::NoMemory);
    }
    let segment = match parts.is_empty() {
        true => build_segment(replica, &column, new_rows.clone()).await?,
        false => (replica.run_in_background(move || Part::merge_parts(&parts, |_| true))).await,
    };
    let runtime = replica.get_runtime();
    runtime.pass_failpoint("storage.index_sparse_vectors").await;
    let install_segment = move |state: &mut State| {
        let removed_rows = (state.removed_sparse_rows.take()).expect("the step records removals");
        if state.view.columns[column_index].is_removed {
            return;
        }
        state.checkpoints.changes.vector_rows.extend(&new_rows);
        state.checkpoints.add_unsaved_bytes(new_bytes, false);
        let column = state.get_view_mut().get_column_mut(column_index);
        column.attach_sparse_part(positions, Part::new(segment), new_rows, &removed_rows);
    };
    replica.submit_update(install_segment).await;
    Ok(Outcome::Progress)
}

async fn select_new_rows(replica: &Replica, column: Arc<VectorColumn>) -> Vec<Row> {
    let batch_rows = replica.get_options().batch_rows;
    let job = move || {
        let log = &column.log;
        let rows = log.sort_rows(
            column
                .unindexed_rows
                .iter()
                .take(MAX_BATCH_COUNT * batch_rows),
        );
        let batches = log.split_batches(&rows, batch_rows, |row| log.get_sequence(row));
        batches.take(MAX_BATCH_COUNT).flatten().copied().collect()
    };
    replica.run_in_background(job).await
}

pub(crate) async fn build_segment(
    replica: &Replica,
    column: &VectorColumn,
    rows: Vec<Row>,
) -> Result<Segment> {
    let vectors = column.read_vectors_in_bulk(&rows).await?;
    let job = move || {
        let vectors = vectors.iter().map(|words| SparseVector::from_words(words));
        Segment::from_vectors(rows.into_iter().zip(vectors))
    };
    Ok(replica.run_in_background(job).await)
}
