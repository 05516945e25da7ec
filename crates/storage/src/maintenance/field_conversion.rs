//! Extracts again the values of the rows that a field index loaded in the format of release 0.1.0.
//! The index stays in use: readers take the values of the remaining rows from their payloads.

use std::sync::Arc;

use itertools::Itertools;
use liveshard_model::{JsonPath, Payload, Result};
use liveshard_payload_index::{FieldValues, extract_values};
use liveshard_rows::Row;

use crate::{View, records::ReadPriority, replica::Replica, state::State};

type ConvertedFields = Vec<(Arc<JsonPath>, Vec<(Row, FieldValues)>)>;

pub(super) async fn convert_fields(replica: &Arc<Replica>) -> Result<()> {
    let _permit = replica.context.indexing_permits.acquire().await;
    let view = replica.fetch_applied_view().await;
    let paths = (view
        .iterate_outdated_fields()
        .map(|(path, _)| JsonPath::clone(path)))
    .collect_vec();
    let log = view.payloads.clone();
    let job = move || {
        let row_sets =
            (view.iterate_outdated_fields()).map(|(_, index)| index.get_outdated_rows().iter());
        view.payloads.sort_rows(row_sets.kmerge().dedup())
    };
    let rows = replica.run_in_background(job).await;
    let batch_rows = replica.get_options().batch_rows;
    for batch in log.split_batches(&rows, batch_rows, |row| log.get_sequence(row)) {
        let records = log.read_rows(batch, ReadPriority::Bulk).await?;
        let payloads = records.into_iter().map(Payload::from_stored_bytes);
        let payloads = batch.iter().copied().zip(payloads).collect_vec();
        let view = replica.fetch_applied_view().await;
        let fields = (replica.run_in_background(move || extract_fields(&view, &payloads))).await;
        (replica
            .get_runtime()
            .pass_failpoint("storage.convert_fields"))
        .await;
        (replica.submit_field_update(|state| store_fields(state, fields))).await;
    }
    (replica.submit_update(|state| state.checkpoints.v1_fields.extend(paths))).await;
    Ok(())
}

fn extract_fields(view: &View, payloads: &[(Row, Payload)]) -> ConvertedFields {
    let objects = (payloads
        .iter()
        .map(|(row, payload)| (*row, payload.to_object())))
    .collect_vec();
    view.iterate_outdated_fields()
        .map(|(path, index)| {
            let rows = (objects.iter())
                .map(|(row, object)| (*row, extract_values(path, index.get_field_type(), object)));
            (path.clone(), rows.collect())
        })
        .collect()
}

/// Only loading makes a row outdated. So a row that is still outdated has not been written since
/// its payload was read, and its index has not been replaced.
fn store_fields(state: &mut State, fields: ConvertedFields) {
    for (path, index) in &mut state.get_view_mut().field_indexes {
        let fields = fields
            .iter()
            .filter(|(converted_path, _)| converted_path == path);
        for (row, values) in fields.flat_map(|(_, rows)| rows) {
            if index.get_outdated_rows().contains(*row) {
                index.set_row_values(*row, values);
            }
        }
    }
}
