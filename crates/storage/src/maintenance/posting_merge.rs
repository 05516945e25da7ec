//! Merges postings in memory. It performs no I/O: checkpoints save postings by row, whichever
//! segment holds them.

use std::{mem, sync::Arc, time::Duration};

use crate::{
    PostingGroup, StorageOptions, merge_policy::count_merge_inputs, posting_group::Segment,
    replica::Replica, state::State,
};

/// Under writes, each segment is more than this many times as large as all smaller ones together.
const SIZE_RATIO: u64 = 4;
/// A segment is rewritten when more than one in this many rows of its group is dead.
const GARBAGE_DIVISOR: u64 = 8;
/// The size ratio after `StorageOptions::idle_delay` without writes.
const IDLE_SIZE_RATIO: u64 = 256;
/// A full merge waits this many times as long, so that occasional writes do not cause one each.
const FULL_MERGE_DELAY_FACTOR: u32 = 20;

/// The segments to merge with the buffer.
#[derive(Clone, Copy)]
pub(super) enum MergeInputs {
    Smallest(usize),
    MostGarbage,
}

/// Returns the column index, the position of the group and the inputs of the next merge.
pub(super) fn plan_merge(
    state: &State,
    idle_time: Duration,
) -> Option<(usize, usize, MergeInputs)> {
    // Reindexing adds segments continuously, as writes do.
    let idle_time = if state.view.iterate_stale_columns().next().is_some() {
        Duration::ZERO
    } else {
        idle_time
    };
    state
        .view
        .columns
        .iter()
        .enumerate()
        .find_map(|(column_index, column)| {
            column
                .groups
                .iter()
                .enumerate()
                .find_map(|(position, group)| {
                    Some((
                        column_index,
                        position,
                        choose_inputs(group, idle_time, &state.context.options)?,
                    ))
                })
        })
}

fn choose_inputs(
    group: &PostingGroup,
    idle_time: Duration,
    options: &StorageOptions,
) -> Option<MergeInputs> {
    let sizes = group.segments.iter().map(|segment| segment.get_row_count());
    let buffer_rows = group.buffer.get_row_count() as u64;
    // The scheduler also plans while a merge holds the frozen buffer.
    let frozen_rows = group.frozen_buffer.get_row_count() as u64;
    let total_rows = sizes.clone().sum::<u64>() + buffer_rows + frozen_rows;
    let max_rows = options.max_segment_rows as u64;
    let (ratio, min_buffer_rows) = if idle_time >= options.idle_delay * FULL_MERGE_DELAY_FACTOR {
        (u64::MAX, 1)
    } else if idle_time >= options.idle_delay {
        (IDLE_SIZE_RATIO, 1)
    } else {
        (SIZE_RATIO, options.posting_buffer_rows as u64)
    };

    let new_rows = if buffer_rows >= min_buffer_rows {
        buffer_rows
    } else {
        0
    };
    let segment_count = count_merge_inputs(sizes, new_rows, ratio, max_rows);
    if new_rows > 0 || segment_count > 0 {
        return Some(MergeInputs::Smallest(segment_count));
    }
    let dead_rows = total_rows - group.rows.len() as u64;
    (dead_rows * GARBAGE_DIVISOR > total_rows).then_some(MergeInputs::MostGarbage)
}

pub(super) async fn merge_postings(replica: &Arc<Replica>) {
    loop {
        let _permit = replica.context.merge_permits.acquire().await;
        let Some((column_index, group, inputs)) = replica.submit_update(start_merge).await else {
            return;
        };
        replica.get_runtime().pass_failpoint("storage.merge").await;
        let (group_id, runtime) = (group.id, replica.get_runtime().clone());
        let job = move || {
            let segments = select_segments(&group, inputs);
            (
                Segment::new(group.merge_postings(&segments, |_| true), &runtime),
                segments,
            )
        };
        let (output, inputs) = replica.run_in_background(job).await;
        replica
            .submit_update(move |state| {
                let groups = &mut state.get_view_mut().get_column_mut(column_index).groups;
                // The group is gone if it lost its last row meanwhile.
                if let Some(group) = groups.iter_mut().find(|group| group.id == group_id) {
                    group.frozen_buffer = Default::default();
                    Arc::make_mut(&mut group.segments)
                        .retain(|segment| !inputs.iter().any(|input| Arc::ptr_eq(input, segment)));
                    group.insert_segment(output);
                }
            })
            .await;
    }
}

fn start_merge(state: &mut State) -> Option<(usize, PostingGroup, MergeInputs)> {
    let (column_index, position, inputs) = plan_merge(state, state.last_write_time.elapsed())?;
    let group = &mut state.get_view_mut().get_column_mut(column_index).groups[position];
    group.frozen_buffer = mem::take(&mut group.buffer);
    Some((column_index, group.clone(), inputs))
}

fn select_segments(group: &PostingGroup, inputs: MergeInputs) -> Vec<Arc<Segment>> {
    match inputs {
        MergeInputs::Smallest(segment_count) => group.segments[..segment_count].to_vec(),
        MergeInputs::MostGarbage => {
            let count_dead_rows = |segment: &&Arc<Segment>| {
                segment
                    .rows
                    .iter()
                    .filter(|&row| !group.rows.contains(row))
                    .count()
            };
            Vec::from_iter(group.segments.iter().max_by_key(count_dead_rows).cloned())
        }
    }
}
