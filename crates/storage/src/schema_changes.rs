//! Adds and removes vector columns. Neither reads or rewrites a point.
//!
//! A column keeps its index forever, because files, repairs and running jobs refer to it. A removed
//! column stays without a name and rows, and compaction drops its files like any without a live record.

use std::sync::Arc;

use liveshard_model::{Error, Result, ShardSchema, VectorSchema};

use crate::{
    ReplicaStore, ShardWrite, VectorColumn, View,
    records::{Layout, LayoutSnapshot},
    state::State,
};

impl ReplicaStore {
    /// Applies a committed entry, unless the replica has a later schema. Calls must not overlap with
    /// those of `apply_write`.
    pub fn apply_schema(&self, schema: &ShardSchema) {
        // The flush job finds the logs in the published view.
        self.replica
            .update_state(|state| state.apply_schema(schema));
    }
}

impl State {
    fn apply_schema(&mut self, schema: &ShardSchema) {
        let previous_version = self.view.schema_version;
        if schema.version <= previous_version {
            return;
        }
        for column_index in 0..self.view.columns.len() {
            let column = &self.view.columns[column_index];
            let is_kept = schema.vectors.get(column.get_name()) == Some(&column.get_params())
                && schema.get_added_version(column.get_name()) <= previous_version;
            if !is_kept && !column.is_removed {
                self.remove_column(column_index);
            }
        }
        for (name, &params) in &schema.vectors {
            if self.view.get_vector_column(name).is_none() {
                let column = VectorColumn::new(name, params);
                (self.layouts).push(Layout::new(LayoutSnapshot::default(), &column.log, &[]));
                self.get_view_mut().columns.push(Arc::new(column));
            }
        }
        self.get_view_mut().schema_version = schema.version;
        self.checkpoints.has_new_writes = true;
    }

    fn remove_column(&mut self, column_index: usize) {
        let column = &mut Arc::make_mut(&mut self.view).columns[column_index];
        let mut removed_column = VectorColumn::from_removed(column.get_params());
        // A pending checkpoint may wait for the flush of its buffers.
        removed_column.log = column.log.clone();
        let (log, layout) = (&mut removed_column.log, &mut self.layouts[column_index + 1]);
        layout.seal_partial_buffer(log);
        log.sequences = Default::default();
        let snapshot = LayoutSnapshot {
            tail_sequence: log.active_buffer.sequences.end,
            ..LayoutSnapshot::default()
        };
        let layout = std::mem::replace(layout, Layout::new(snapshot, log, &[]));
        let column = std::mem::replace(column, Arc::new(removed_column));
        (self.context.runtime.get_reclaimer()).enqueue_drop((column, layout));
        self.is_compaction_due = true;
    }
}

impl View {
    /// Whether the columns are exactly `vectors`.
    pub fn has_vectors(&self, vectors: &VectorSchema) -> bool {
        self.iterate_vector_columns().count() == vectors.len()
            && (self.iterate_vector_columns())
                .all(|column| vectors.get(column.get_name()) == Some(&column.get_params()))
    }

    /// A valid write fails this only on a shard that has lost a change of its schema.
    pub(crate) fn check_vectors(&self, write: &ShardWrite) -> Result<()> {
        let points = match write {
            ShardWrite::Upsert(points)
            | ShardWrite::ConditionalUpsert { points, .. }
            | ShardWrite::UpdateVectors { points, .. } => points,
            ShardWrite::Batch(writes) => {
                return writes
                    .iter()
                    .try_for_each(|write| self.check_vectors(write));
            }
            ShardWrite::WithValueLimit(write) => return self.check_vectors(write),
            ShardWrite::Change { .. } | ShardWrite::ChangeVersions { .. } => return Ok(()),
        };
        for (name, write) in points.iter().flat_map(|point| &point.vectors) {
            let column = self.get_vector_column(name);
            if !column.is_some_and(|column| column.get_params().is_vector_compatible(&write.vector))
            {
                return Err(Error::Unavailable(format!(
                    "The shard does not have vector `{name}` with the collection's parameters yet. Repeat the request"
                )));
            }
        }
        Ok(())
    }
}
