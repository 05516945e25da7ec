//! Chooses the record files to drop and to rewrite.

use std::sync::Arc;

use roaring::RoaringTreemap;

use crate::{
    merge_policy::count_merge_inputs,
    records::{Layout, RecordFile, RecordLog},
    state::State,
};

/// Each checkpoint adds a file to the tail of a log. Beyond this count, the newest are combined.
const MAX_TAIL_FILES: usize = 8;

pub(super) struct CompactionPlan {
    pub log_number: usize,
    pub files: Vec<Arc<RecordFile>>,
    /// The records to keep. Never empty.
    pub sequences: Arc<RoaringTreemap>,
    /// An upper bound on the size of `sequences`.
    pub output_bytes: u64,
}

impl CompactionPlan {
    /// The input bytes per 100 bytes of output.
    fn compute_priority(&self) -> u64 {
        sum_record_bytes(&self.files) * 100 / self.output_bytes.max(1)
    }

    /// Returns the plan itself if no input is a suspect. Otherwise returns one for each run of intact
    /// files that has several files or a dead record.
    fn split_at_suspects(self) -> Vec<Self> {
        let is_suspect = |file: &Arc<RecordFile>| file.stored_file.is_suspect();
        if !self.files.iter().any(is_suspect) {
            return vec![self];
        }
        let plans = self.files.split(is_suspect).filter_map(|files| {
            let sequences = select_sequences(&self.sequences, files)?;
            let is_due = files.len() > 1 || files[0].get_record_count() > sequences.len();
            (is_due && !sequences.is_empty()).then(|| Self {
                log_number: self.log_number,
                files: files.to_vec(),
                sequences: Arc::new(sequences),
                output_bytes: self.output_bytes.min(sum_record_bytes(files)),
            })
        });
        plans.collect()
    }
}

/// Drops the files that have no live record, and returns the most effective compaction of all logs.
/// One that exceeds `free_bytes`, or needs a suspect input, stays due and delays no other.
pub(super) fn plan_compaction(state: &mut State, free_bytes: u64) -> Option<CompactionPlan> {
    if state.is_compaction_paused {
        return None;
    }
    (list_due_compactions(state).into_iter())
        .filter(|plan| plan.output_bytes <= free_bytes)
        .max_by_key(CompactionPlan::compute_priority)
}

/// Drops the files that have no live record, and returns the compactions that need no suspect input.
pub(super) fn list_due_compactions(state: &mut State) -> Vec<CompactionPlan> {
    let view = Arc::make_mut(&mut state.view);
    let mut plans = Vec::new();
    for (log_number, layout) in state.layouts.iter().enumerate() {
        let log = view.get_log_mut(log_number);
        // A pending flush reads and replaces the files of its extent, so they must stay.
        let flush_sequence = (log.sealed_buffers.iter())
            .filter_map(|sealed| sealed.flushed_sequences.min())
            .fold(layout.snapshot.tail_sequence, u64::min);
        state.checkpoints.obsolete_bytes += drop_dead_files(log, layout, flush_sequence);
        let extents = (layout.iterate_extents())
            .take_while(|(extent, _)| extent.last_sequence < flush_sequence)
            .filter(|(extent, _)| extent.find_file(log).is_none());
        plans.extend(extents.map(|(extent, usage)| CompactionPlan {
            log_number,
            files: log.files[log.find_files(extent.first_sequence, extent.last_sequence)].to_vec(),
            sequences: extent.sequences.clone(),
            output_bytes: usage.planned_bytes,
        }));
        plans.extend(plan_tail_compaction(log_number, log, layout));
    }
    state.is_compaction_due = !plans.is_empty();
    (plans.into_iter())
        .flat_map(CompactionPlan::split_at_suspects)
        .collect()
}

/// Keeps the extents from `flush_sequence` on. Returns the size of the dropped files.
fn drop_dead_files(log: &mut RecordLog, layout: &Layout, flush_sequence: u64) -> u64 {
    let extents = &layout.snapshot.extents;
    let is_needed = |file: &Arc<RecordFile>| {
        if file.first_sequence >= layout.snapshot.tail_sequence {
            return has_any_record(file, &layout.get_tail_usage().live_sequences);
        }
        let position = extents.partition_point(|extent| extent.last_sequence < file.first_sequence);
        file.last_sequence >= flush_sequence
            || extents
                .get(position)
                .is_some_and(|extent| has_any_record(file, &extent.sequences))
    };
    let dead_bytes = sum_file_bytes(log.files.iter().filter(|file| !is_needed(file)));
    if dead_bytes > 0 {
        Arc::make_mut(&mut log.files).retain(is_needed);
    }
    dead_bytes
}

fn plan_tail_compaction(
    log_number: usize,
    log: &RecordLog,
    layout: &Layout,
) -> Option<CompactionPlan> {
    let (mut files, usage) = (layout.get_tail_files(log), layout.get_tail_usage());
    if !layout.has_tail_garbage(log) {
        if files.len() <= MAX_TAIL_FILES {
            return None;
        }
        let sizes = files.iter().rev().map(|file| file.get_footer_offset());
        files = &files[files.len() - count_merge_inputs(sizes, 0, 1, u64::MAX).max(2)..];
    }
    let sequences = select_sequences(&usage.live_sequences, files)?;
    Some(CompactionPlan {
        log_number,
        files: files.to_vec(),
        sequences: Arc::new(sequences),
        output_bytes: usage.live_bytes.min(sum_record_bytes(files)),
    })
}

/// Returns those of `sequences` that lie in the range of `files`, or `None` without a file.
fn select_sequences(
    sequences: &RoaringTreemap,
    files: &[Arc<RecordFile>],
) -> Option<RoaringTreemap> {
    let mut sequences = sequences.clone();
    sequences.remove_range(..files.first()?.first_sequence);
    sequences.remove_range(files.last()?.last_sequence + 1..);
    Some(sequences)
}

/// Whether one of `sequences` lies in the range of `file`.
fn has_any_record(file: &RecordFile, sequences: &RoaringTreemap) -> bool {
    sequences.contains(file.first_sequence)
        || sequences.rank(file.last_sequence) > sequences.rank(file.first_sequence)
}

pub(super) fn sum_file_bytes<'a>(files: impl Iterator<Item = &'a Arc<RecordFile>>) -> u64 {
    files
        .map(|file| file.stored_file.get_descriptor().size_bytes)
        .sum()
}

fn sum_record_bytes(files: &[Arc<RecordFile>]) -> u64 {
    files.iter().map(|file| file.get_footer_offset()).sum()
}
