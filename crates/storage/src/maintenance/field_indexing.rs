//! Builds missing field indexes off to the side, and publishes them once they cover every row.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{Payload, Result};
use liveshard_payload_index::FieldIndex;
use liveshard_rows::Row;
use roaring::RoaringBitmap;

use crate::{
    records::{ReadPriority, RecordLog},
    replica::Replica,
    state::{State, update_field_indexes},
    view::FieldIndexes,
};

struct FieldBuild {
    field_indexes: FieldIndexes,
    /// Rows whose payload in the scanned log is outdated.
    changed_rows: RoaringBitmap,
}

impl FieldBuild {
    fn apply_changes(&mut self, changes: Option<BTreeMap<Row, Payload>>) {
        for (row, payload) in changes.expect("changes are recorded during a build") {
            self.changed_rows.insert(row);
            update_field_indexes(&mut self.field_indexes, row, &payload);
        }
    }
}

pub(super) async fn index_fields(replica: &Arc<Replica>) -> Result<()> {
    let _permit = replica.context.indexing_permits.acquire().await;
    let (build, log, live_rows) = replica
        .submit_update(|state| {
            state.payload_changes = Some(BTreeMap::new());
            let fields = state.view.iterate_missing_fields();
            let field_indexes = fields
                .map(|(path, field_type)| (Arc::new(path.clone()), FieldIndex::new(field_type)))
                .collect();
            let build = FieldBuild {
                field_indexes,
                changed_rows: RoaringBitmap::new(),
            };
            (
                build,
                state.view.payloads.clone(),
                state.view.get_live_rows().clone(),
            )
        })
        .await;
    let (rows, log) = replica
        .run_in_background(move || (log.sort_rows(live_rows.iter()), log))
        .await;
    let result = scan_payloads(replica, build, &log, &rows).await;
    replica
        .submit_update(|state| finish_build(state, result))
        .await
}

async fn scan_payloads(
    replica: &Arc<Replica>,
    mut build: FieldBuild,
    log: &RecordLog,
    rows: &[Row],
) -> Result<FieldBuild> {
    for batch in log.split_batches(rows, replica.get_options().batch_rows, |row| {
        log.get_sequence(row)
    }) {
        let records = log.read_rows(batch, ReadPriority::Bulk).await?;
        let changes = replica
            .submit_update(|state| state.payload_changes.replace(BTreeMap::new()))
            .await;
        replica
            .get_runtime()
            .pass_failpoint("storage.index_fields")
            .await;
        let batch = batch.to_vec();
        let job = move || {
            build.apply_changes(changes);
            for (row, record) in batch.into_iter().zip(records) {
                if !build.changed_rows.contains(row) {
                    update_field_indexes(
                        &mut build.field_indexes,
                        row,
                        &Payload::from_stored_bytes(record),
                    );
                }
            }
            build
        };
        build = replica.run_in_background(job).await;
    }
    Ok(build)
}

/// Only the changes made during the last batch remain to be applied under the lock.
fn finish_build(state: &mut State, result: Result<FieldBuild>) -> Result<()> {
    let changes = state.payload_changes.take();
    let mut build = result?;
    build.apply_changes(changes);
    let paths = build.field_indexes.iter().map(|(path, _)| (**path).clone());
    state.checkpoints.changes.built_fields.extend(paths);
    state
        .get_view_mut()
        .field_indexes
        .extend(build.field_indexes);
    state.drop_obsolete_field_indexes();
    Ok(())
}
