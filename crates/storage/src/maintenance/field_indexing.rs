//! Builds missing field indexes off to the side, and publishes them once they cover every row.

use std::sync::Arc;

use liveshard_model::{Payload, Result};
use liveshard_payload_index::FieldIndex;
use liveshard_runtime::Pool;
use roaring::RoaringBitmap;

use crate::{
    View,
    field_updates::{FieldUpdate, apply_field_updates},
    records::ReadPriority,
    replica::Replica,
    state::State,
    view::FieldIndexes,
};

/// While writes outpace the indexing, the last pass can instead have a few batches.
const MAX_FINAL_ROW_COUNT: u64 = 32;

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Scan,
    CatchUp,
    /// Indexes two batches for each step of a write, so that the backlog shrinks.
    ThrottlingCatchUp,
}

pub(super) async fn index_fields(replica: &Arc<Replica>) -> Result<()> {
    let _permit = replica.context.indexing_permits.acquire().await;
    let result = build_indexes(replica).await;
    (replica.submit_update(|state| state.payload_changes = None)).await;
    result
}

/// Each pass indexes the rows that changed during the previous one. Writes wait for the last pass.
async fn build_indexes(replica: &Arc<Replica>) -> Result<()> {
    let (view, _) = replica.submit_update(take_changes).await;
    let indexes = (view.iterate_missing_fields())
        .map(|(path, field_type)| {
            (
                replica.context.intern_field_path(path),
                FieldIndex::new(field_type),
            )
        })
        .collect();
    let live_rows = view.get_live_rows().clone();
    let rows = (replica.run_in_background(move || live_rows.iter().collect())).await;
    let mut indexes = index_rows(replica, indexes, view, rows, Pass::Scan).await?;
    let count_changes = |state: &mut State| state.payload_changes.as_ref().map(RoaringBitmap::len);
    for pass in [Pass::CatchUp, Pass::ThrottlingCatchUp] {
        let mut previous_count = u64::MAX;
        while let Some(count) = replica.submit_update(count_changes).await
            && (MAX_FINAL_ROW_COUNT + 1..previous_count).contains(&count)
        {
            previous_count = count;
            let (view, rows) = replica.submit_update(take_changes).await;
            indexes = index_rows(replica, indexes, view, rows, pass).await?;
        }
    }
    let finish = finish_build(replica.clone(), indexes);
    replica.get_runtime().spawn_task(finish).await
}

fn take_changes(state: &mut State) -> (Arc<View>, RoaringBitmap) {
    let rows = state.payload_changes.replace(RoaringBitmap::new());
    (state.view.clone(), rows.unwrap_or_default())
}

/// Writes wait for the permit, so it is held only for a pass that needs no disk read.
async fn finish_build(replica: Arc<Replica>, mut indexes: FieldIndexes) -> Result<()> {
    let _permit = loop {
        let permit = replica.field_index_permit.acquire().await;
        let (view, rows) = replica.update_state(take_changes);
        let is_last_pass = (rows.iter())
            .all(|row| !view.get_live_rows().contains(row) || view.payloads.is_buffered(row));
        let permit = is_last_pass.then_some(permit);
        let pass = if is_last_pass {
            Pass::CatchUp
        } else {
            Pass::ThrottlingCatchUp
        };
        indexes = index_rows(&replica, indexes, view, rows, pass).await?;
        if is_last_pass {
            break permit;
        }
    };
    replica.update_state(|state| {
        let paths = indexes.iter().map(|(path, _)| (**path).clone());
        state.checkpoints.changes.built_fields.extend(paths);
        state.get_view_mut().field_indexes.extend(indexes);
        state.drop_obsolete_field_indexes();
    });
    Ok(())
}

/// Gives `rows` the values that they have in `view`, or none if they are not live.
async fn index_rows(
    replica: &Replica,
    mut indexes: FieldIndexes,
    view: Arc<View>,
    rows: RoaringBitmap,
    pass: Pass,
) -> Result<FieldIndexes> {
    let (runtime, log) = (replica.get_runtime(), view.payloads.clone());
    let (priority, pool) = match pass {
        Pass::Scan => (ReadPriority::Bulk, Pool::Background),
        Pass::CatchUp | Pass::ThrottlingCatchUp => (ReadPriority::Foreground, Pool::Apply),
    };
    let (budget, row_count) = (
        replica.context.term_budget.clone(),
        view.get_live_rows().len(),
    );
    let remove_rows = move || {
        let (live_rows, removed_rows): (Vec<_>, Vec<_>) =
            (rows.iter()).partition(|&row| view.get_live_rows().contains(row));
        let updates = removed_rows
            .into_iter()
            .map(|row| FieldUpdate::new(row, Payload::default()));
        apply_field_updates(&mut indexes, updates, &budget);
        (indexes, view.payloads.sort_rows(live_rows))
    };
    let (mut indexes, rows) = runtime.run_blocking(pool, remove_rows).await;
    let batch_rows =
        replica.get_options().batch_rows << usize::from(pass == Pass::ThrottlingCatchUp);
    let mut memory = runtime.get_memory_account().create_point_memory();
    for batch in log.split_batches(&rows, batch_rows, |row| log.get_sequence(row)) {
        let sizes = (indexes.iter()).map(|(_, index)| index.estimate_resident_bytes(row_count));
        memory.set_byte_count(sizes.sum::<usize>() as u64);
        let records = log.read_rows(batch, priority).await?;
        let mut _permit = None;
        match pass {
            Pass::Scan => runtime.pass_failpoint("storage.index_fields").await,
            Pass::CatchUp => {}
            Pass::ThrottlingCatchUp => _permit = Some(replica.field_index_permit.acquire().await),
        }
        let updates: Vec<_> = (batch.iter().zip(records))
            .map(|(&row, record)| FieldUpdate::new(row, Payload::from_stored_bytes(record)))
            .collect();
        let budget = replica.context.term_budget.clone();
        let job = move || {
            apply_field_updates(&mut indexes, updates, &budget);
            indexes
        };
        indexes = runtime.run_blocking(pool, job).await;
    }
    Ok(indexes)
}
