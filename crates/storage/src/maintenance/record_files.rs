//! Flushes sealed buffers, and rewrites record files until they match their layout.

use std::sync::Arc;

use liveshard_model::{Result, compute_reserve_bytes};
use liveshard_runtime::BulkClass;
use roaring::RoaringTreemap;

use crate::{
    View,
    merge_policy::count_merge_inputs,
    records::{LayoutSnapshot, RecordFile, RecordLog},
    replica::Replica,
    state::State,
};

/// Each checkpoint adds a file to the tail of a log. Beyond this count, the newest are combined.
const MAX_TAIL_FILES: usize = 8;
/// Compaction is not urgent, and a later start often finds more garbage in the same extent.
const COMPACTION_STAGGER_FACTOR: u32 = 25;
/// A flush holds up to two copies of this many bytes: a batch of records, and the write buffers.
const MAX_FLUSH_BATCH_BYTES: u64 = 8 << 20;

/// Flushes the sealed buffers of each log in order.
pub(super) async fn flush_buffers(replica: &Arc<Replica>) -> Result<()> {
    let log_count = replica.published_view.load().iterate_logs().count();
    loop {
        let mut has_flushed = false;
        for log_number in 0..log_count {
            has_flushed |= flush_oldest_buffer(replica, log_number).await?;
        }
        if !has_flushed {
            return Ok(());
        }
    }
}

/// Returns whether the log had a sealed buffer.
async fn flush_oldest_buffer(replica: &Arc<Replica>, log_number: usize) -> Result<bool> {
    let log = replica
        .submit_update(move |state| state.get_view_mut().get_log_mut(log_number).clone())
        .await;
    let Some(sealed) = log.sealed_buffers.first() else {
        return Ok(false);
    };
    replica.get_runtime().pass_failpoint("storage.flush").await;
    let mut file = None;
    if !sealed.flushed_sequences.is_empty() {
        // The file can also have records that were flushed earlier.
        let mut batch_bytes = 0;
        for sequence in sealed.flushed_sequences.iter() {
            batch_bytes += log.get_record_len(sequence) as u64;
            if batch_bytes >= MAX_FLUSH_BATCH_BYTES {
                break;
            }
        }
        let _reservation = replica
            .context
            .file_memory
            .reserve_bytes(2 * batch_bytes)
            .await;
        file =
            Some(write_records(replica, &log, &sealed.flushed_sequences, BulkClass::Flush).await?);
    }
    assert!(sealed.file.set(file).is_ok(), "buffer was already flushed");
    replica
        .submit_update(move |state| {
            state
                .get_view_mut()
                .get_log_mut(log_number)
                .release_flushed_buffers();
            state.is_compaction_due = true;
        })
        .await;
    replica.flush_events.send_replace(());
    Ok(true)
}

pub(super) async fn compact_logs(replica: &Arc<Replica>) -> Result<()> {
    replica
        .sleep_random_delay(replica.get_options().stagger_delay * COMPACTION_STAGGER_FACTOR)
        .await;
    loop {
        wait_for_space(replica).await?;

        let _permit = replica.context.compaction_permits.acquire().await;
        let Some((log_number, (files, sequences))) = replica.submit_update(plan_compaction).await
        else {
            return Ok(());
        };
        replica
            .get_runtime()
            .pass_failpoint("storage.compaction")
            .await;
        let sequences = sequences.unwrap_or_else(|| {
            Arc::new(
                files
                    .iter()
                    .flat_map(|file| file.iterate_sequences())
                    .collect(),
            )
        });
        let mut input_log = RecordLog::default();
        input_log.files = Arc::new(files);
        let output = write_records(replica, &input_log, &sequences, BulkClass::Compaction).await?;
        replica
            .submit_update(move |state| {
                let log = state.get_view_mut().get_log_mut(log_number);
                // Meanwhile, a flush may have replaced input files of the tail.
                let is_present = |input| log.files.iter().any(|file| Arc::ptr_eq(file, input));
                if input_log.files.iter().all(is_present) {
                    log.replace_files(output);
                    state.checkpoints.has_obsolete_files = true;
                }
            })
            .await;
    }
}

/// Within the disk's reserve, waits until a checkpoint has freed the inputs of earlier compactions.
async fn wait_for_space(replica: &Arc<Replica>) -> Result<()> {
    let space = replica.get_runtime().get_disk().get_space().await?;
    if space.free_bytes
        < compute_reserve_bytes(space.total_bytes) + replica.context.get_unflushed_bytes()
    {
        while replica
            .submit_update(|state| state.checkpoints.request_file_release())
            .await
        {
            replica
                .sleep_random_delay(replica.get_options().stagger_delay)
                .await;
        }
    }
    Ok(())
}

async fn write_records(
    replica: &Replica,
    log: &RecordLog,
    sequences: &RoaringTreemap,
    class: BulkClass,
) -> Result<Arc<RecordFile>> {
    RecordFile::create(
        &replica.directory,
        log,
        sequences,
        class,
        replica.get_options().batch_rows,
    )
    .await
}

/// The input files of a compaction, and the records to keep if not all.
type Inputs = (Vec<Arc<RecordFile>>, Option<Arc<RoaringTreemap>>);

/// Drops the files that have no live record, and returns the next compaction with its log number.
fn plan_compaction(state: &mut State) -> Option<(usize, Inputs)> {
    let view = Arc::make_mut(&mut state.view);
    let count_files = |view: &View| {
        view.iterate_logs()
            .map(|log| log.files.len())
            .sum::<usize>()
    };
    let file_count = count_files(view);
    let plan = state
        .layouts
        .iter()
        .enumerate()
        .find_map(|(log_number, layout)| {
            Some((
                log_number,
                plan_log_compaction(view.get_log_mut(log_number), &layout.snapshot)?,
            ))
        });
    state.checkpoints.has_obsolete_files |= count_files(view) < file_count;
    state.is_compaction_due = plan.is_some();
    plan
}

fn plan_log_compaction(log: &mut RecordLog, layout: &LayoutSnapshot) -> Option<Inputs> {
    // A pending flush reads and replaces the files of its extent, so they must stay.
    let flushed_minimums = log
        .sealed_buffers
        .iter()
        .filter_map(|sealed| sealed.flushed_sequences.min());
    let end_sequence = flushed_minimums.fold(layout.tail_sequence, u64::min);

    let is_needed = |file: &Arc<RecordFile>| {
        let position = layout
            .extents
            .partition_point(|extent| extent.last_sequence < file.first_sequence);
        file.last_sequence >= end_sequence
            || layout
                .extents
                .get(position)
                .is_some_and(|extent| extent.first_sequence <= file.last_sequence)
    };
    if !log.files.iter().all(is_needed) {
        Arc::make_mut(&mut log.files).retain(is_needed);
    }

    let flushed_extents = layout
        .extents
        .iter()
        .take_while(|extent| extent.last_sequence < end_sequence);
    let candidates = flushed_extents
        .filter(|extent| extent.find_file(log).is_none())
        .map(|extent| {
            (
                &log.files[log.find_files(extent.first_sequence, extent.last_sequence)],
                &extent.sequences,
            )
        });
    // The extent with the most stored records per copied record goes first.
    let best = candidates.max_by_key(|(files, sequences)| {
        files
            .iter()
            .map(|file| file.get_record_count())
            .sum::<u64>()
            * 100
            / sequences.len()
    });
    if let Some((files, sequences)) = best {
        return Some((files.to_vec(), Some(sequences.clone())));
    }

    let tail_files = &log.files[log.find_files(layout.tail_sequence, u64::MAX)];
    (tail_files.len() > MAX_TAIL_FILES).then(|| {
        let sizes = tail_files.iter().rev().map(|file| file.get_footer_offset());
        let input_count = count_merge_inputs(sizes, 0, 1, u64::MAX).max(2);
        (tail_files[tail_files.len() - input_count..].to_vec(), None)
    })
}
