//! Decides which postings to merge, and which columns to encode.
//! See `journal/decisions/partitioned-postings.md`.

use std::time::Duration;

use liveshard_payload_index::EntryBlock;
use liveshard_runtime::{MemoryAccount, MemoryShare};

use crate::{
    PostingGroup, StorageOptions,
    merge_policy::count_merge_inputs,
    posting_group::{MAX_SIZE_RATIO, MIN_SIZE_RATIO},
    state::State,
    view::FieldIndexes,
};

/// Postings are rewritten when more than one in this many rows of their group is dead.
const GARBAGE_DIVISOR: u64 = 8;
/// A new level copies at most one in this many rows of its group, or one segment.
const LEVEL_SIZE_DIVISOR: u64 = 8;
/// A full merge waits this many times as long, so that occasional writes do not cause one each.
const FULL_MERGE_DELAY_FACTOR: u32 = 20;
/// Columns are updated when one in this many of their entries has changed. A search tests such an
/// entry at about 200 times the cost of another.
const CHANGED_ENTRY_DIVISOR: usize = 256;
/// An update copies whole columns, so this divisor applies only to those of a certain age.
const OLD_CHANGED_ENTRY_DIVISOR: usize = 2048;
/// That age, as a multiple of `StorageOptions::idle_delay`.
const OLD_COLUMN_DELAY_FACTOR: u32 = 30;

/// Each kind gets a turn in every round of the job, so that none waits for a long backlog of another.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum StepKind {
    Segments,
    Base,
    Columns,
}

impl StepKind {
    pub const ALL: [Self; 3] = [Self::Segments, Self::Base, Self::Columns];
}

#[derive(Clone, Copy)]
pub(super) enum Step {
    /// Merges this many of the smallest segments with the buffer.
    MergeSmallest(usize),
    /// Rewrites the segment with the most dead rows, or starts to merge all levels of the base.
    CollectGarbage,
    /// Moves this many of the largest segments into a new level of the base.
    AddLevel(usize),
    /// Starts or continues the merge of the levels from this index.
    MergeLevels(usize),
    EncodeColumns,
}

/// Returns the column index, the position of the group and its next step of `kind`.
pub(super) fn plan_step(
    state: &State,
    idle_time: Duration,
    kind: StepKind,
) -> Option<(usize, usize, Step)> {
    let mut columns = state.view.columns.iter().enumerate();
    columns.find_map(|(column_index, column)| {
        (column.groups.iter().enumerate()).find_map(|(position, group)| {
            let planner = Planner::new(state, group, idle_time);
            let step = match kind {
                StepKind::Segments => planner.plan_segment_step(),
                StepKind::Base => planner.plan_base_step(),
                StepKind::Columns => {
                    let policy = ColumnPolicy::new(state, group, idle_time);
                    let is_due = |block| policy.is_due(block, &state.view.field_indexes);
                    (group.iterate_blocks().any(is_due)).then_some(Step::EncodeColumns)
                }
            };
            Some((column_index, position, step?))
        })
    })
}

struct Planner<'a> {
    group: &'a PostingGroup,
    options: &'a StorageOptions,
    account: &'a MemoryAccount,
    /// Whether a long write keeps the published view, and so the inputs of all steps.
    is_view_retained: bool,
    /// Each segment is more than this many times as large as all smaller ones together.
    segment_ratio: u64,
    /// The same for the base and the segments.
    base_ratio: u64,
    min_buffer_rows: u64,
    segment_rows: u64,
    base_rows: u64,
}

impl<'a> Planner<'a> {
    fn new(state: &'a State, group: &'a PostingGroup, mut idle_time: Duration) -> Self {
        let (options, mut ratio) = (&state.context.options, group.size_ratio);
        // Reindexing adds segments continuously, as a bulk upload does.
        if state.view.iterate_stale_columns().next().is_some() {
            (idle_time, ratio) = (Duration::ZERO, MIN_SIZE_RATIO);
        }
        let (segment_ratio, base_ratio, min_buffer_rows) =
            if idle_time >= options.idle_delay * FULL_MERGE_DELAY_FACTOR {
                (u64::MAX, MAX_SIZE_RATIO, 1)
            } else if idle_time >= options.idle_delay {
                (MAX_SIZE_RATIO, ratio, 1)
            } else {
                (ratio, ratio, options.posting_buffer_rows as u64)
            };
        Self {
            group,
            options,
            account: state.context.runtime.get_memory_account(),
            is_view_retained: !state.can_publish_view(),
            segment_ratio,
            base_ratio,
            min_buffer_rows,
            segment_rows: (group.segments.iter().map(|segment| segment.get_row_count())).sum(),
            base_rows: group.base.as_ref().map_or(0, |base| base.get_row_count()),
        }
    }

    fn iterate_segment_sizes(&self) -> impl DoubleEndedIterator<Item = u64> {
        (self.group.segments.iter()).map(|segment| segment.get_row_count())
    }

    /// Whether the base is about to copy the large segments.
    fn is_level_due(&self) -> bool {
        self.segment_rows > self.options.max_segment_rows as u64
            || (1..=self.segment_rows * self.base_ratio).contains(&self.base_rows)
    }

    fn plan_segment_step(&self) -> Option<Step> {
        let mut max_rows = self.options.max_segment_rows as u64;
        if self.is_level_due() {
            // The outputs of the buffer must not accumulate while the base waits.
            let small_rows = LEVEL_SIZE_DIVISOR * self.options.posting_buffer_rows as u64;
            max_rows = small_rows.max(max_rows / LEVEL_SIZE_DIVISOR);
        }
        // Further segments cost searches time, but a merge that does not fit ends the process.
        let max_bytes = self.account.get_job_limit_bytes(MemoryShare::Indexing);
        let max_fitting_rows = max_bytes / self.group.estimate_merge_bytes_per_row();
        max_rows = max_rows.min(max_fitting_rows);
        let buffer_rows = self.group.buffer.get_row_count() as u64;
        let new_rows = buffer_rows * u64::from(buffer_rows >= self.min_buffer_rows);
        let sizes = self.iterate_segment_sizes();
        let segment_count = count_merge_inputs(sizes, new_rows, self.segment_ratio, max_rows);
        if new_rows > 0 || segment_count > 0 {
            return Some(Step::MergeSmallest(segment_count));
        }
        // The scheduler also plans while a merge holds the frozen buffer.
        let frozen_rows = self.group.frozen_buffer.get_row_count() as u64;
        let total_rows = self.base_rows + self.segment_rows + buffer_rows + frozen_rows;
        let dead_rows = total_rows - self.group.rows.len() as u64;
        let is_merging = (self.group.base.as_ref()).is_some_and(|base| base.level_merge.is_some());
        let lacks_memory = self.is_view_retained
            && (self.iterate_segment_sizes()).any(|row_count| row_count > max_fitting_rows);
        (dead_rows * GARBAGE_DIVISOR > total_rows && !is_merging && !lacks_memory)
            .then_some(Step::CollectGarbage)
    }

    fn plan_base_step(&self) -> Option<Step> {
        let base = self.group.base.as_ref();
        if let Some(merge) = base.and_then(|base| base.level_merge.as_ref()) {
            return Some(Step::MergeLevels(merge.first_level));
        }
        let max_rows = self.options.max_segment_rows as u64;
        if self.is_level_due() {
            let sizes = self.iterate_segment_sizes().rev();
            let max_rows = max_rows.min((self.base_rows + self.segment_rows) / LEVEL_SIZE_DIVISOR);
            let segment_count = count_merge_inputs(sizes, 1, u64::MAX, max_rows + 1);
            return Some(Step::AddLevel(segment_count.max(1)));
        }
        // Outside a bulk upload, a new level is large enough to be merged at once.
        let level_ratio = match self.base_ratio {
            MIN_SIZE_RATIO => 1,
            ratio => 2 * ratio,
        };
        let sizes = base?.get_postings().list_level_row_counts();
        let newest_sizes = sizes.iter().rev().map(|&size| size as u64);
        let level_count = count_merge_inputs(newest_sizes, 0, level_ratio, u64::MAX);
        (level_count > 1).then(|| Step::MergeLevels(sizes.len() - level_count))
    }
}

/// Selects the blocks of one group whose columns are worth encoding.
#[derive(Clone, Copy)]
pub(super) struct ColumnPolicy {
    /// A search tests all entries of a smaller segment, which the next merges replace soon.
    min_entry_count: usize,
    min_changed_count: usize,
    changed_entry_divisor: usize,
}

impl ColumnPolicy {
    pub fn new(state: &State, group: &PostingGroup, idle_time: Duration) -> Self {
        let planner = Planner::new(state, group, idle_time);
        let buffer_rows = planner.options.posting_buffer_rows;
        let ratio = planner.base_ratio as usize;
        let old_age = planner.options.idle_delay * OLD_COLUMN_DELAY_FACTOR;
        let min_row_count = (group.rows.len() / (8 * ratio)).max(buffer_rows / 2);
        Self {
            min_entry_count: if planner.is_level_due() {
                usize::MAX
            } else {
                2 * min_row_count
            },
            min_changed_count: buffer_rows.div_ceil(8),
            changed_entry_divisor: match group.column_update_time {
                Some(time) if time.elapsed() < old_age => CHANGED_ENTRY_DIVISOR,
                _ => OLD_CHANGED_ENTRY_DIVISOR,
            },
        }
    }

    pub fn is_due(self, block: EntryBlock, indexes: &FieldIndexes) -> bool {
        let Some(columns) = block.columns else {
            return block.rows.len() >= self.min_entry_count;
        };
        let min_count = (block.rows.len() / self.changed_entry_divisor).max(self.min_changed_count);
        columns.get_changed_count() >= min_count
            || !columns.covers_indexes(indexes.iter().map(|(_, index)| index))
    }
}
