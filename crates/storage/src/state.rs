//! The mutable state of a replica, and the synchronous changes that writes make to it.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use liveshard_model::{JsonObject, Payload, PointId};
use liveshard_payload_index::extract_values;
use liveshard_rows::Row;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use crate::{
    PointWrite, StorageContext, View, checkpoint::CheckpointQueue, memtable_budget::MemtableUsage,
    records::Layout, vector_column::convert_to_record, view::FieldIndexes,
};

const PAYLOAD_LOG_NUMBER: usize = 0;

/// An upsert always takes a new row, so the postings of a row never change their meaning.
pub(crate) struct RowAllocator {
    /// Removed rows that postings may still contain.
    pub retired_rows: RoaringBitmap,
    /// The number of rows retired since the last attempt to free some.
    pub newly_retired_count: usize,
    free_rows: RoaringBitmap,
    next_row: Row,
}

impl RowAllocator {
    /// The postings of `view` must contain only live rows.
    fn new(view: &View) -> Self {
        let live_rows = view.get_live_rows();
        let next_row = live_rows.iter().last().map_or(0, |row| row + 1);
        let mut free_rows = RoaringBitmap::new();
        free_rows.insert_range(0..next_row);
        free_rows -= RoaringBitmap::from_iter(live_rows.iter());
        Self {
            retired_rows: RoaringBitmap::new(),
            newly_retired_count: 0,
            free_rows,
            next_row,
        }
    }

    fn allocate_row(&mut self) -> Row {
        if let Some(row) = self.free_rows.min() {
            self.free_rows.remove(row);
            return row;
        }
        let next_row = self
            .next_row
            .checked_add(1)
            .expect("a replica has fewer than 2^32 rows");
        mem::replace(&mut self.next_row, next_row)
    }

    /// `rows` must be retired and in no postings.
    pub fn release_rows(&mut self, rows: &RoaringBitmap) {
        self.retired_rows -= rows;
        self.free_rows |= rows;
    }
}

pub(crate) struct State {
    pub context: Arc<StorageContext>,
    /// Shared with readers once published; `get_view_mut` then copies its top level.
    pub view: Arc<View>,
    /// Indexed by log number.
    pub layouts: Vec<Layout>,
    pub row_allocator: RowAllocator,
    pub checkpoints: CheckpointQueue,
    pub memtable_usage: MemtableUsage,
    /// While field indexes are being built: the changes that they have not seen yet. A removed
    /// row has an empty payload.
    pub payload_changes: Option<BTreeMap<Row, Payload>>,
    /// Whether the files may differ from the layouts.
    pub is_compaction_due: bool,
    pub last_write_time: Instant,
}

impl State {
    pub fn new(
        context: Arc<StorageContext>,
        view: View,
        layouts: Vec<Layout>,
        now: Instant,
    ) -> Self {
        Self {
            row_allocator: RowAllocator::new(&view),
            checkpoints: CheckpointQueue::new(&context),
            memtable_usage: MemtableUsage::new(context.memtable_budget.clone()),
            payload_changes: None,
            is_compaction_due: true,
            last_write_time: now,
            view: Arc::new(view),
            layouts,
            context,
        }
    }

    pub fn get_view_mut(&mut self) -> &mut View {
        Arc::make_mut(&mut self.view)
    }

    pub fn upsert_point(&mut self, point: PointWrite, version: u64) {
        self.delete_point(point.id);
        let row = self.row_allocator.allocate_row();
        self.get_view_mut()
            .points
            .insert_point(row, point.id, version);
        self.append_payload(row, point.payload);
        self.checkpoints.changes.vector_rows.insert(row);
        for (name, write) in point.vectors {
            let column_index = self.view.columns.iter().position(|column| {
                column.get_name() == name && column.get_params().dimension == write.vector.len()
            });
            let column_index = column_index.expect("a logged vector matches the schema");
            self.append_record(column_index + 1, row, convert_to_record(write.vector));
            let codebook_store = self.context.get_codebook_store();
            let encoding = write
                .encoding
                .and_then(|(hash, encoded)| Some((codebook_store.get_codebook(hash)?, encoded)));
            let column = self.get_view_mut().get_column_mut(column_index);
            column.rows.insert(row);
            if let Some((codebook, encoded)) = encoding {
                let group = column.open_group(&codebook);
                group.rows.insert(row);
                group.buffer.push_vector(row, &encoded);
            } else {
                column.unindexed_rows.insert(row);
            }
        }
    }

    /// Ignores an unknown id.
    pub fn delete_point(&mut self, id: PointId) {
        let Some(row) = self.get_view_mut().points.remove_point(id) else {
            return;
        };
        self.remove_record(PAYLOAD_LOG_NUMBER, row);
        self.index_payload(row, &Payload::default());
        for column_index in 0..self.view.columns.len() {
            let column = self.get_view_mut().get_column_mut(column_index);
            if column.rows.remove(row) {
                column.detach_row(row);
                self.remove_record(column_index + 1, row);
            }
        }
        self.checkpoints.changes.vector_rows.insert(row);
        self.checkpoints
            .add_unsaved_bytes(size_of::<PointId>(), false);
        self.row_allocator.retired_rows.insert(row);
        self.row_allocator.newly_retired_count += 1;
    }

    /// Keeps the row, and so its vectors and postings.
    pub fn replace_payload(&mut self, row: Row, payload: Payload, version: u64) {
        self.get_view_mut().points.set_version(row, version);
        self.remove_record(PAYLOAD_LOG_NUMBER, row);
        self.append_payload(row, payload);
    }

    pub fn seal_buffers(&mut self) {
        let view = Arc::make_mut(&mut self.view);
        for (log_number, layout) in self.layouts.iter().enumerate() {
            layout.seal_partial_buffer(view.get_log_mut(log_number));
        }
    }

    /// Drops each field index whose path or type is not in the targets.
    pub fn drop_obsolete_field_indexes(&mut self) {
        let view = Arc::make_mut(&mut self.view);
        let obsolete_indexes = view.field_indexes.extract_if(.., |(path, index)| {
            let schema = view.targets.payload_schema.get(&**path);
            schema.is_none_or(|schema| schema.field_type != index.get_field_type())
        });
        for index in obsolete_indexes {
            self.context.runtime.get_reclaimer().enqueue_drop(index);
        }
    }

    pub fn update_memtable_usage(&mut self) {
        self.memtable_usage
            .set_used_bytes(self.view.get_buffered_bytes());
    }

    fn append_payload(&mut self, row: Row, payload: Payload) {
        self.index_payload(row, &payload);
        self.append_record(
            PAYLOAD_LOG_NUMBER,
            row,
            Bytes::copy_from_slice(payload.as_bytes()),
        );
    }

    fn index_payload(&mut self, row: Row, payload: &Payload) {
        update_field_indexes(&mut self.get_view_mut().field_indexes, row, payload);
        self.checkpoints.changes.point_rows.insert(row);
        if let Some(payload_changes) = &mut self.payload_changes {
            payload_changes.insert(row, payload.clone());
        }
    }

    fn append_record(&mut self, log_number: usize, row: Row, record: Bytes) {
        let size_bytes = record.len();
        let log = Arc::make_mut(&mut self.view).get_log_mut(log_number);
        let is_cut =
            self.layouts[log_number].append_record(log, row, record, &self.context.options);
        self.checkpoints
            .add_unsaved_bytes(size_bytes, is_cut && log_number != PAYLOAD_LOG_NUMBER);
    }

    fn remove_record(&mut self, log_number: usize, row: Row) {
        let sequence = self
            .get_view_mut()
            .get_log_mut(log_number)
            .get_sequence(row);
        self.is_compaction_due |=
            self.layouts[log_number].remove_record(sequence, &self.context.options);
    }
}

pub(crate) fn update_field_indexes(field_indexes: &mut FieldIndexes, row: Row, payload: &Payload) {
    if field_indexes.is_empty() {
        return;
    }
    let object: JsonObject = payload.to_object();
    for (path, index) in field_indexes {
        index.set_row_values(row, &extract_values(path, index.get_field_type(), &object));
    }
}
