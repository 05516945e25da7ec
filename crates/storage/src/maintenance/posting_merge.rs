//! Merges postings in memory, and encodes their filter columns. It performs no I/O: checkpoints
//! save postings by row, whichever segment holds them.

use std::{mem, sync::Arc, time::Duration};

use liveshard_index::{PartitionedPostings, PostingSegment};
use liveshard_payload_index::{ColumnEncoder, Dictionaries};
use liveshard_runtime::Runtime;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::posting_plan::{ColumnPolicy, Step, StepKind, plan_step};
use crate::{
    PostingGroup,
    posting_base::{Base, LevelMerge},
    posting_group::Segment,
    replica::Replica,
    state::State,
    view::FieldIndexes,
};

/// More rows that changed during a step are marked in its output before the state is locked.
const MAX_LOCKED_ROW_COUNT: u64 = 256;
/// `StorageOptions::max_segment_rows` is this many ranges of rows of a base.
const ROW_RANGES_PER_SEGMENT: usize = 4;

pub(crate) fn is_due(state: &State, idle_time: Duration) -> bool {
    (StepKind::ALL.into_iter()).any(|kind| plan_step(state, idle_time, kind).is_some())
}

/// Changed columns alone do not prolong the job, so the scheduler's delay limits their updates.
pub(super) async fn merge_postings(replica: &Arc<Replica>) {
    loop {
        let mut has_merged = false;
        for kind in StepKind::ALL {
            has_merged |= run_step(replica, kind).await && kind != StepKind::Columns;
        }
        if !has_merged {
            return;
        }
    }
}

/// Returns whether a step of `kind` was due.
async fn run_step(replica: &Arc<Replica>, kind: StepKind) -> bool {
    let _permit = replica.context.merge_permits.acquire().await;
    let runtime = replica.get_runtime();
    let Some(input) = runtime.spawn_task(start_step(replica.clone(), kind)).await else {
        return false;
    };
    if kind != StepKind::Columns {
        runtime.pass_failpoint("storage.merge").await;
    }
    let _memory = (replica
        .context
        .indexing_memory
        .reserve_bytes(input.estimate_working_bytes()))
    .await;
    let mut output = replica.run_in_background(|| input.compute_output()).await;
    let mut max_row_count = u64::MAX;
    // Each pass marks the rows that changed during the previous one, while they become fewer.
    while let Some((pending, rows)) = replica
        .submit_update(move |state| output.try_install(state, max_row_count))
        .await
    {
        max_row_count = rows.len() / 2;
        let job = move || {
            pending.mark_rows_changed(&rows);
            pending
        };
        output = replica.run_in_background(job).await;
    }
    true
}

/// Under the permit, the field indexes have all changes of the rows.
async fn start_step(replica: Arc<Replica>, kind: StepKind) -> Option<StepInput> {
    let find_step = |state: &State| {
        let plan = plan_step(state, state.last_write_time.elapsed(), kind)?;
        let group = &state.view.columns[plan.0].groups[plan.1];
        // The step stays due, so the scheduler polls until a checkpoint or a scan drops its view.
        (kind != StepKind::Base || !group.has_retained_copies()).then_some(plan)
    };
    find_step(&replica.state.lock())?;
    let _permit = replica.field_index_permit.acquire().await;
    replica.update_state(|state| {
        let (column_index, position, step) = find_step(state)?;
        let vector_count = state.context.get_posted_vector_count();
        let group = &state.view.columns[column_index].groups[position];
        let column_policy = ColumnPolicy::new(state, group, state.last_write_time.elapsed());
        let group = &mut state.get_view_mut().get_column_mut(column_index).groups[position];
        group.changed_rows = Some(Arc::default());
        match kind {
            StepKind::Segments => group.freeze_buffer(vector_count),
            StepKind::Base => {}
            StepKind::Columns => group.column_update_time = Some(Instant::now()),
        }
        Some(StepInput {
            step,
            column_index,
            column_policy,
            group: group.clone(),
            field_indexes: state.view.field_indexes.clone(),
            range_row_count: state.context.options.max_segment_rows / ROW_RANGES_PER_SEGMENT,
            runtime: replica.get_runtime().clone(),
        })
    })
}

struct StepInput {
    step: Step,
    column_index: usize,
    group: PostingGroup,
    field_indexes: FieldIndexes,
    column_policy: ColumnPolicy,
    range_row_count: usize,
    runtime: Runtime,
}

/// Every step also consumes the frozen buffer, if there is one.
#[derive(Default)]
struct StepOutput {
    column_index: usize,
    /// `PostingGroup::changed_rows`, which identifies the group.
    changed_rows: Arc<Mutex<RoaringBitmap>>,
    removed_segments: Vec<Arc<Segment>>,
    added_segments: Vec<Arc<Segment>>,
    base: Option<Arc<Base>>,
    /// The share of the rows of `base` that this step has copied.
    copied_row_count: u64,
    dictionaries: Dictionaries,
}

impl StepInput {
    fn estimate_working_bytes(&self) -> u64 {
        let (group, segments) = (&self.group, &self.group.segments[..]);
        let count_rows = |segments: &[Arc<Segment>]| {
            segments.iter().map(|segment| segment.get_row_count()).sum()
        };
        let range_row_count = self.range_row_count.min(group.rows.len()) as u64;
        let row_count: u64 = match self.step {
            Step::MergeSmallest(segment_count) => count_rows(&segments[..segment_count]),
            Step::AddLevel(segment_count) => {
                count_rows(&segments[segments.len() - segment_count..])
            }
            Step::MergeLevels(_) => range_row_count,
            Step::CollectGarbage => range_row_count.max(count_rows(segments)),
            // Columns share the codes of their postings, and take one byte per row and field.
            Step::EncodeColumns => return (group.rows.len() * self.field_indexes.len()) as u64,
        };
        row_count * group.estimate_merge_bytes_per_row()
    }

    fn compute_output(self) -> StepOutput {
        let (group, segments) = (&self.group, &self.group.segments[..]);
        let mut output = StepOutput {
            column_index: self.column_index,
            changed_rows: group.changed_rows.clone().expect("the step has started"),
            ..StepOutput::default()
        };
        let indexes = self.field_indexes.iter().map(|(_, index)| index);
        let encoder = ColumnEncoder::new(&group.rows, indexes, &group.dictionaries);
        output.dictionaries = encoder.to_dictionaries();
        let mut merge_segments = |inputs: &[Arc<Segment>]| {
            let mut postings = group.merge_postings(inputs, |_| true);
            if self.needs_columns(&postings) {
                postings = postings.encode_columns(&encoder);
            }
            output.removed_segments = inputs.to_vec();
            output.added_segments = vec![Segment::new(postings, &self.runtime)];
        };
        match self.step {
            Step::MergeSmallest(segment_count) => merge_segments(&segments[..segment_count]),
            Step::CollectGarbage => {
                let count_dead_rows = |rows: &RoaringBitmap| {
                    rows.iter().filter(|&row| !group.rows.contains(row)).count()
                };
                let base_count = (group.base.as_ref()).map(|base| count_dead_rows(&base.rows));
                let counts =
                    (segments.iter()).map(|segment| (count_dead_rows(&segment.rows), segment));
                match counts.max_by_key(|&(count, _)| count) {
                    Some((count, segment)) if Some(count) >= base_count => {
                        merge_segments(std::slice::from_ref(segment))
                    }
                    _ => {
                        merge_segments(&[]);
                        output.base = self.merge_levels(0, &encoder);
                    }
                }
            }
            Step::AddLevel(segment_count) => {
                output.removed_segments = segments[segments.len() - segment_count..].to_vec();
                output.copied_row_count = (output.removed_segments.iter())
                    .map(|segment| segment.get_row_count())
                    .sum();
                output.base = Some(self.add_level(&output.removed_segments, &encoder));
            }
            Step::MergeLevels(first_level) => {
                output.base = self.merge_levels(first_level, &encoder);
                output.copied_row_count = (output.base.as_ref()).map_or(0, |base| {
                    base.get_row_count() / base.get_postings().get_range_count() as u64
                });
            }
            Step::EncodeColumns => {
                for segment in segments {
                    if self.needs_columns(segment.get_postings()) {
                        let postings = segment.get_postings().encode_columns(&encoder);
                        output.removed_segments.push(segment.clone());
                        output
                            .added_segments
                            .push(segment.replace_postings(postings));
                    }
                }
                output.base = group.base.as_ref().map(|base| {
                    let (mut postings, merge) = (base.get_postings().clone(), &base.level_merge);
                    postings.encode_columns(&encoder, |block| {
                        (self.column_policy).is_due(block, &self.field_indexes)
                    });
                    Base::new(postings, base.rows.clone(), merge.clone(), &self.runtime)
                });
            }
        }
        output
    }

    fn needs_columns(&self, postings: &PostingSegment) -> bool {
        (self.column_policy).is_due(postings.to_block(), &self.field_indexes)
    }

    fn add_level(&self, segments: &[Arc<Segment>], encoder: &ColumnEncoder) -> Arc<Base> {
        let group = &self.group;
        let (mut postings, mut rows) = match &group.base {
            Some(base) => (base.get_postings().clone(), (*base.rows).clone()),
            None => (
                PartitionedPostings::new(group.get_codebook().get_codebook(), self.range_row_count),
                RoaringBitmap::new(),
            ),
        };
        let inputs = Vec::from_iter(segments.iter().map(|segment| segment.get_postings()));
        postings.add_level(&inputs, |row| group.rows.contains(row), encoder);
        for segment in segments {
            let live_rows = segment.rows.iter().filter(|&row| group.rows.contains(row));
            rows |= RoaringBitmap::from_sorted_iter(live_rows).expect("rows ascend");
        }
        Base::new(postings, Arc::new(rows), None, &self.runtime)
    }

    /// Merges the next range.
    fn merge_levels(&self, first_level: usize, encoder: &ColumnEncoder) -> Option<Arc<Base>> {
        let base = self.group.base.as_ref()?;
        let mut merge = base.level_merge.clone().unwrap_or_else(|| LevelMerge {
            first_level,
            next_range_index: 0,
            retained_rows: self.group.rows.clone(),
        });
        let (mut postings, mut rows) = (base.get_postings().clone(), base.rows.clone());
        let is_retained = |row| merge.retained_rows.contains(row);
        let removed_rows =
            postings.merge_range(merge.next_range_index, first_level, is_retained, encoder);
        if !removed_rows.is_empty() {
            *Arc::make_mut(&mut rows) -= RoaringBitmap::from_iter(removed_rows);
        }
        merge.next_range_index += 1;
        let merge = (merge.next_range_index < postings.get_range_count()).then_some(merge);
        Some(Base::new(postings, rows, merge, &self.runtime))
    }
}

impl StepOutput {
    /// Installs nothing, and returns the rows that the columns of `self` have missed, if there are too
    /// many for the lock but at most `max_row_count`.
    fn try_install(self, state: &mut State, max_row_count: u64) -> Option<(Self, RoaringBitmap)> {
        let groups = &mut state
            .get_view_mut()
            .get_column_mut(self.column_index)
            .groups;
        // The group is gone if it lost its last row meanwhile.
        let group = groups.iter_mut().find(|group| {
            (group.changed_rows.as_ref()).is_some_and(|rows| Arc::ptr_eq(rows, &self.changed_rows))
        })?;
        let rows = mem::take(&mut *self.changed_rows.lock());
        if (MAX_LOCKED_ROW_COUNT + 1..=max_row_count).contains(&rows.len()) {
            return Some((self, rows));
        }
        self.mark_rows_changed(&rows);
        (group.changed_rows, group.frozen_buffer) = Default::default();
        group.dictionaries = self.dictionaries;
        if self.copied_row_count > 0 {
            group.copied_rows.add_rows(self.copied_row_count);
        }
        let inputs = &self.removed_segments;
        Arc::make_mut(&mut group.segments)
            .retain(|segment| !inputs.iter().any(|input| Arc::ptr_eq(input, segment)));
        (self.added_segments.into_iter()).for_each(|segment| group.insert_segment(segment));
        if let Some(base) = self.base {
            group.base = Some(base).filter(|base| base.get_row_count() > 0);
        }
        None
    }

    fn mark_rows_changed(&self, rows: &RoaringBitmap) {
        for row in rows {
            for segment in &self.added_segments {
                segment.get_postings().mark_row_changed(row);
            }
            if let Some(base) = &self.base {
                base.get_postings().mark_row_changed(row);
            }
        }
    }
}
