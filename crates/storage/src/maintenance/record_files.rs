//! Flushes sealed buffers, and rewrites record files until they match their layout.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use liveshard_model::{Result, SpaceLevel, compute_reserve_bytes};
use liveshard_runtime::{BulkClass, SpacePurpose};
use roaring::RoaringTreemap;

use super::compaction_plan::{CompactionPlan, plan_compaction, sum_file_bytes};
use crate::{
    records::{RecordFile, RecordLog},
    replica::Replica,
};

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
        let headroom_bytes = replica.context.flush_headroom_bytes.load(Relaxed);
        let mut _space = None;
        if headroom_bytes > 0 && !replica.flush_claim.is_held() {
            let (runtime, byte_count) = (replica.get_runtime(), sealed.buffer.size_bytes);
            let purpose = SpacePurpose::Replacement;
            _space = Some(
                (runtime.reserve_space("a flush", purpose, byte_count + headroom_bytes)).await?,
            );
        }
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
        let mut result =
            write_records(replica, &log, &sealed.flushed_sequences, BulkClass::Flush).await;
        let first_sequence = sealed.flushed_sequences.min().unwrap_or_default();
        let input_files = &log.files[log.find_files(first_sequence, u64::MAX)];
        if result.is_err() && input_files.iter().any(|file| file.stored_file.is_suspect()) {
            // Checkpoints must not wait for a repair. A compaction combines the files after it.
            let mut sequences = RoaringTreemap::clone(&sealed.flushed_sequences);
            sequences.remove_range(..sealed.buffer.sequences.start);
            result = write_records(replica, &log, &sequences, BulkClass::Flush).await;
        }
        file = Some(result?);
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
        if replica.is_replaying.load(Relaxed) && replica.context.get_space_level() < SpaceLevel::Low
        {
            return Ok(());
        }
        wait_for_space(replica).await?;

        let _permit = replica.context.compaction_permits.acquire().await;
        replica.get_runtime().measure_space().await?;
        let budget = replica.get_runtime().get_space_budget();
        let free_bytes = budget.get_available_bytes(SpacePurpose::Replacement);
        let plan = replica.submit_update(move |state| plan_compaction(state, free_bytes));
        let Some(CompactionPlan {
            log_number,
            files,
            sequences,
            ..
        }) = plan.await
        else {
            return Ok(());
        };
        replica
            .get_runtime()
            .pass_failpoint("storage.compaction")
            .await;
        let input_log = RecordLog::from_files(files);
        let record_bytes = sequences
            .iter()
            .map(|sequence| input_log.get_record_len(sequence) as u64);
        let _space = (replica.get_runtime())
            .reserve_space(
                "a compaction",
                SpacePurpose::Replacement,
                record_bytes.sum(),
            )
            .await?;
        let output = write_records(replica, &input_log, &sequences, BulkClass::Compaction).await?;
        replica
            .submit_update(move |state| {
                let log = state.get_view_mut().get_log_mut(log_number);
                // Meanwhile, a flush may have replaced input files of the tail.
                if input_log.files.iter().all(|input| has_file(log, input)) {
                    // An input without a live record can lie outside the range of `output`.
                    Arc::make_mut(&mut log.files).retain(|file| !has_file(&input_log, file));
                    log.replace_files(output);
                    state.checkpoints.obsolete_bytes += sum_file_bytes(input_log.files.iter());
                }
            })
            .await;
    }
}

fn has_file(log: &RecordLog, file: &Arc<RecordFile>) -> bool {
    log.files.iter().any(|other| Arc::ptr_eq(other, file))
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
