//! Extracts again the values of the rows that a field index loaded in the format of release 0.1.0,
//! or whose terms did not fit in memory. The index stays in use: readers take the values of the
//! remaining rows from their payloads.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_model::{FieldType, JsonPath, Payload, Result};
use liveshard_payload_index::{FieldValues, UpdateMode, encode_value_text};
use liveshard_rows::Row;
use liveshard_runtime::Pool;
use tokio::time::{Instant, sleep};

use crate::{
    View,
    field_updates::{drop_indexes, find_field_text, select_leaf_update},
    records::ReadPriority,
    replica::Replica,
    state::State,
    term_budget::{TermBudget, TermReservation},
};

/// After a pass in which terms did not fit, the next waits this long, plus a multiple of its duration.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY_FACTOR: u32 = 10;
/// A pass continues after a row that does not fit only if this many terms do.
const MIN_FREE_TERM_COUNT: usize = 100_000;

/// The values of one row for one index.
struct Conversion {
    path: Arc<JsonPath>,
    field_type: FieldType,
    row: Row,
    /// Identifies the payload record that has `values`.
    sequence: u64,
    values: FieldValues,
    _reservation: TermReservation,
}

pub(super) async fn convert_fields(replica: &Arc<Replica>) -> Result<()> {
    let permit = replica.context.indexing_permits.acquire().await;
    let start_time = Instant::now();
    let view = replica.fetch_applied_view().await;
    let paths = (view.iterate_outdated_fields())
        .map(|(path, _)| JsonPath::clone(path))
        .collect_vec();
    let lacks_memory = !convert_rows(replica, view).await?;
    drop(permit);
    let record_result = move |state: &mut State| {
        let converted_paths = paths.into_iter().filter(|path| {
            (state.view.get_field_index(path))
                .is_none_or(|index| index.get_outdated_rows().is_empty())
        });
        state.checkpoints.converted_fields.extend(converted_paths);
        std::mem::replace(&mut state.get_view_mut().lacks_term_memory, lacks_memory)
    };
    let lacked_memory = replica.submit_update(record_result).await;
    if lacks_memory {
        if !lacked_memory {
            let directory = replica.directory.path.display();
            tracing::warn!(%directory, "too little memory for the payload indexes; reads scan the payloads of the points that they omit");
        }
        sleep(MIN_RETRY_DELAY + RETRY_DELAY_FACTOR * start_time.elapsed()).await;
    }
    Ok(())
}

/// Returns whether the terms of all outdated rows of `view` fitted in memory.
async fn convert_rows(replica: &Arc<Replica>, view: Arc<View>) -> Result<bool> {
    let (runtime, budget) = (replica.get_runtime(), &replica.context.term_budget);
    let log = view.payloads.clone();
    let job = move || {
        let row_sets =
            (view.iterate_outdated_fields()).map(|(_, index)| index.get_outdated_rows().iter());
        // During a write, an index can still have deleted rows.
        let rows = (row_sets.kmerge().dedup()).filter(|&row| view.get_live_rows().contains(row));
        view.payloads.sort_rows(rows)
    };
    let rows = replica.run_in_background(job).await;
    let (batch_rows, mut is_complete) = (replica.get_options().batch_rows, true);
    for batch in log.split_batches(&rows, batch_rows, |row| log.get_sequence(row)) {
        let records = log.read_rows(batch, ReadPriority::Bulk).await?;
        let payloads = (batch.iter().zip(records))
            .map(|(&row, record)| {
                (
                    row,
                    log.get_sequence(row),
                    Payload::from_stored_bytes(record),
                )
            })
            .collect_vec();
        let (view, job_budget) = (replica.fetch_applied_view().await, budget.clone());
        let job = move || extract_fields(&view, &payloads, &job_budget);
        let mut conversions = replica.run_in_background(job).await;
        let row_count = conversions.len();
        conversions.retain(|conversion| !conversion.values.is_outdated());
        is_complete &= conversions.len() == row_count;
        runtime.pass_failpoint("storage.convert_fields").await;
        if !conversions.is_empty() {
            (runtime.spawn_task(store_fields(replica.clone(), conversions))).await;
        }
        if !is_complete && !(budget.create_reservation()).try_cover_terms(MIN_FREE_TERM_COUNT) {
            break;
        }
    }
    Ok(is_complete)
}

/// Each of `payloads` has its row and its sequence.
fn extract_fields(
    view: &View,
    payloads: &[(Row, u64, Payload)],
    budget: &Arc<TermBudget>,
) -> Vec<Conversion> {
    let mut conversions = Vec::new();
    for (path, index) in view.iterate_outdated_fields() {
        for (row, sequence, payload) in payloads {
            if !index.get_outdated_rows().contains(*row) {
                continue;
            }
            let (field_type, mut reservation) =
                (index.get_field_type(), budget.create_reservation());
            let text = find_field_text(path, payload);
            let values = encode_value_text(path, field_type.clone(), text, |term_count| {
                reservation.try_cover_terms(term_count)
            });
            conversions.push(Conversion {
                path: path.clone(),
                field_type,
                row: *row,
                sequence: *sequence,
                values,
                _reservation: reservation,
            });
        }
    }
    conversions
}

/// Skips a row that has been written since its payload was read, which can have left it outdated.
/// Writes wait for the permit, so this uses no low-priority thread.
async fn store_fields(replica: Arc<Replica>, conversions: Vec<Conversion>) {
    let _permit = replica.field_index_permit.acquire().await;
    let view = replica.state.lock().view.clone();
    let rows = Vec::from_iter(conversions.iter().map(|conversion| conversion.row));
    let term_counts = (conversions.iter()).map(|conversion| conversion.values.get_term_count());
    let account = replica.get_runtime().get_memory_account();
    let mode = UpdateMode {
        defers_removals: false,
        leaf_update: select_leaf_update(account, &view.field_indexes, term_counts.sum()),
    };
    let job = move || {
        let mut indexes = view.field_indexes.clone();
        for conversion in conversions {
            if let Some((_, index)) = indexes
                .iter_mut()
                .find(|(path, _)| *path == conversion.path)
                && index.get_field_type() == conversion.field_type
                && index.get_outdated_rows().contains(conversion.row)
                && view.payloads.get_sequence(conversion.row) == conversion.sequence
            {
                index.update_row(conversion.row, &conversion.values, mode);
            }
        }
        indexes
    };
    let indexes = replica.get_runtime().run_blocking(Pool::Apply, job).await;
    let previous_indexes = replica.update_state(|state| {
        (rows.into_iter()).for_each(|row| state.view.mark_fields_changed(row));
        state.replace_field_indexes(indexes)
    });
    drop_indexes(replica.get_runtime(), previous_indexes, mode.leaf_update).await;
}
