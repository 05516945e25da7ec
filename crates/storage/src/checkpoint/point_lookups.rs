//! Derives the id order and the layouts of the record logs from the loaded points.

use std::{io, sync::Arc};

use futures::future::{join_all, try_join_all};
use itertools::izip;
use liveshard_model::Result;
use liveshard_rows::Row;
use liveshard_runtime::{Pool, Runtime};

use super::{
    Checkpoint, Manifest,
    loader::find_listed_file,
    manifest::{ExtentContent, LogEntry},
    validation::{check_invariant, validate_log},
};
use crate::{
    View,
    records::{Extent, Layout, LayoutSnapshot, RecordFile, RecordLog, collect_sequences},
};

const PARALLEL_FOOTER_READS: usize = 16;

/// Each log and the id order are a job of their own. `record_files` is indexed by log number.
pub(super) async fn restore_lookups(
    runtime: &Runtime,
    view: &mut View,
    manifest: &Manifest,
    record_files: Vec<Vec<Arc<RecordFile>>>,
) -> io::Result<Vec<Layout>> {
    let mut points = view.points.clone();
    let sort_points =
        move || check_invariant(points.sort_loaded_points(), "distinct point ids").map(|()| points);
    let row_sets = [view.get_live_rows()].into_iter();
    let row_sets = row_sets.chain(view.columns.iter().map(|column| &column.rows));
    let inputs = izip!(view.iterate_logs(), &manifest.logs, record_files, row_sets);
    let log_jobs = Vec::from_iter(inputs.map(|(log, entry, files, rows)| {
        let (mut log, entry, rows) = (log.clone(), entry.clone(), rows.clone());
        move || restore_log(&mut log, &entry, files, rows.iter()).map(|layout| (log, layout))
    }));
    let log_jobs = (log_jobs.into_iter()).map(|job| runtime.run_blocking(Pool::Background, job));
    let (points, logs) = futures::join!(
        runtime.run_blocking(Pool::Background, sort_points),
        join_all(log_jobs)
    );
    view.points = points?;
    let install_log = |(log_number, result): (usize, io::Result<_>)| {
        let (log, layout) = result?;
        *view.get_log_mut(log_number) = log;
        Ok(layout)
    };
    logs.into_iter().enumerate().map(install_log).collect()
}

pub(super) async fn open_record_files(
    checkpoint: &Checkpoint,
    entry: &LogEntry,
) -> Result<Vec<Arc<RecordFile>>> {
    let mut files = Vec::new();
    for batch in entry.files.chunks(PARALLEL_FOOTER_READS) {
        let opening = try_join_all(batch.iter().map(|&(hash, footer_offset)| async move {
            RecordFile::open(find_listed_file(checkpoint, hash)?, footer_offset).await
        }));
        files.extend(opening.await?);
    }
    Ok(files)
}

fn restore_log(
    log: &mut RecordLog,
    entry: &LogEntry,
    files: Vec<Arc<RecordFile>>,
    live_rows: impl Iterator<Item = Row>,
) -> io::Result<Layout> {
    let extents = entry.extents.iter().map(|(content, mean_record_bytes)| {
        let sequences = match content {
            ExtentContent::File(position) => {
                Arc::new(collect_sequences(files[*position].iterate_sequences()))
            }
            ExtentContent::Planned(sequences) => sequences.clone(),
        };
        Extent::new(sequences, *mean_record_bytes)
    });
    let snapshot = LayoutSnapshot {
        extents: extents.collect(),
        tail_sequence: entry.tail_sequence,
        tail_bytes: entry.tail_bytes,
    };
    let mut live_sequences: Vec<_> = live_rows.map(|row| log.get_sequence(row)).collect();
    live_sequences.sort_unstable();
    validate_log(entry, &files, &snapshot.extents, &live_sequences)?;
    log.files = Arc::new(files);
    log.active_buffer.sequences = entry.next_sequence..entry.next_sequence;
    Ok(Layout::new(snapshot, log, &live_sequences))
}
