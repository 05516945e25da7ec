//! The mutable state of a replica, and the synchronous changes that writes make to it.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_index::EncodedVector;
use liveshard_model::{ContentHash, Payload, PointId};
use liveshard_rows::Row;
use liveshard_runtime::MemoryCharge;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use crate::{
    PointWrite, StorageContext, View, checkpoint::CheckpointQueue, field_updates::FieldUpdate,
    memtable_budget::MemtableUsage, records::Layout, row_allocator::RowAllocator,
    superseded_views::ViewTracker, transaction::Mutation, view::FieldIndexes,
};

pub(crate) const PAYLOAD_LOG_NUMBER: usize = 0;

/// The encoded vectors of one write, by column index and codebook.
type NewPostings = BTreeMap<(usize, ContentHash), Vec<(Row, EncodedVector)>>;

pub(crate) struct State {
    pub context: Arc<StorageContext>,
    /// Shared with readers once published; `get_view_mut` then copies its top level.
    pub view: Arc<View>,
    /// Whether `view` has only a part of a write, and so must not be published or checkpointed.
    pub has_partial_write: bool,
    /// Whether the published view must not change before `ReplicaStore::publish_view`.
    pub is_publication_deferred: bool,
    /// The estimated cost of that write's index updates so far.
    pub entry_indexing_cost_ns: usize,
    /// The changes that the field indexes of `view` lack. Empty outside `apply_mutations`.
    field_updates: Vec<FieldUpdate>,
    /// Indexed by log number.
    pub layouts: Vec<Layout>,
    pub row_allocator: RowAllocator,
    pub checkpoints: CheckpointQueue,
    pub memtable_usage: MemtableUsage,
    pub point_memory: MemoryCharge,
    pub view_tracker: ViewTracker,
    /// While field indexes are being built: the rows whose changes they have not seen yet.
    pub payload_changes: Option<RoaringBitmap>,
    /// While a sparse segment is being built: the rows that have been removed since its start.
    pub removed_sparse_rows: Option<RoaringBitmap>,
    /// Whether the files may differ from the layouts.
    pub is_compaction_due: bool,
    pub is_compaction_paused: bool,
    pub last_write_time: Instant,
}

impl State {
    pub fn new(
        context: Arc<StorageContext>,
        view: View,
        layouts: Vec<Layout>,
        now: Instant,
    ) -> Self {
        let account = context.runtime.get_memory_account();
        let row_allocator = RowAllocator::new(view.get_live_rows());
        let vacant_bytes = view.estimate_vacant_bytes(row_allocator.get_row_capacity());
        let mut point_memory = account.create_point_memory();
        point_memory.set_byte_count(view.estimate_resident_bytes() + vacant_bytes);
        point_memory.set_overhead_bytes(view.estimate_overhead_bytes());
        let (view, mut view_tracker) = (Arc::new(view), ViewTracker::default());
        view_tracker.track_view(&view);
        Self {
            point_memory,
            view_tracker,
            row_allocator,
            checkpoints: CheckpointQueue::new(&context),
            memtable_usage: MemtableUsage::new(context.memtable_budget.clone()),
            has_partial_write: false,
            is_publication_deferred: false,
            entry_indexing_cost_ns: 0,
            field_updates: Vec::new(),
            payload_changes: None,
            removed_sparse_rows: None,
            is_compaction_due: true,
            is_compaction_paused: false,
            last_write_time: now,
            view,
            layouts,
            context,
        }
    }

    pub fn get_view_mut(&mut self) -> &mut View {
        Arc::make_mut(&mut self.view)
    }

    /// `version` is the log index of the write that `mutations` result from. The caller must apply
    /// the result to the field indexes.
    pub fn apply_mutations(&mut self, mutations: Vec<Mutation>, version: u64) -> Vec<FieldUpdate> {
        let mut postings = NewPostings::new();
        self.get_view_mut().log_index = version;
        for mutation in mutations {
            match mutation {
                Mutation::Upsert(point) => self.upsert_point(point, version, &mut postings),
                Mutation::Delete(id) => {
                    if let Some(row) = self.get_view_mut().points.remove_point(id) {
                        self.retire_row(row);
                    }
                }
                Mutation::ReplacePayload {
                    row,
                    previous_payload,
                    payload,
                } => {
                    let previous_payload = Some(previous_payload);
                    self.replace_payload(
                        FieldUpdate {
                            row,
                            payload,
                            previous_payload,
                        },
                        version,
                    )
                }
            }
        }
        for ((column_index, codebook_hash), vectors) in postings {
            let codebook = self
                .context
                .get_codebook_store()
                .get_codebook(codebook_hash);
            self.context.count_posted_vectors(vectors.len());
            let column = self.get_view_mut().get_column_mut(column_index);
            column.attach_vectors(codebook.as_ref(), vectors);
        }
        self.checkpoints.has_new_writes = true;
        self.last_write_time = Instant::now();
        self.update_memory_usage();
        std::mem::take(&mut self.field_updates)
    }

    fn upsert_point(&mut self, point: PointWrite, version: u64, postings: &mut NewPostings) {
        let row = self.row_allocator.allocate_row();
        let points = &mut self.get_view_mut().points;
        if let Some(previous_row) = points.insert_point(row, point.id, version) {
            self.retire_row(previous_row);
        }
        self.append_payload(FieldUpdate::new(row, point.payload));
        self.checkpoints.changes.vector_rows.insert(row);
        for (name, write) in point.vectors {
            let mut columns = self.view.columns.iter();
            let column_index =
                columns.position(|column| !column.is_removed && column.get_name() == name);
            let column_index = column_index.expect("a logged vector matches the schema");
            let datatype = self.view.columns[column_index].get_params().datatype;
            self.append_record(
                column_index + 1,
                row,
                &datatype.encode_components(&write.vector),
            );
            let column = self.get_view_mut().get_column_mut(column_index);
            column.rows.insert(row);
            if let Some((codebook_hash, encoded)) = write.encoding {
                let vectors = postings.entry((column_index, codebook_hash)).or_default();
                vectors.push((row, encoded));
            } else {
                column.unindexed_rows.insert(row);
            }
        }
    }

    /// `row` has just left the point table.
    fn retire_row(&mut self, row: Row) {
        self.remove_record(PAYLOAD_LOG_NUMBER, row);
        self.index_payload(FieldUpdate::new(row, Payload::default()));
        for column_index in 0..self.view.columns.len() {
            if self.view.columns[column_index].rows.contains(row) {
                let column = self.get_view_mut().get_column_mut(column_index);
                column.rows.remove(row);
                column.detach_row(row);
                self.remove_record(column_index + 1, row);
            }
        }
        self.checkpoints.changes.vector_rows.insert(row);
        self.checkpoints
            .add_unsaved_bytes(size_of::<PointId>(), false);
        if let Some(rows) = &mut self.removed_sparse_rows {
            rows.insert(row);
        }
        self.row_allocator.retire_row(row);
    }

    /// Keeps the row, and so its vectors and postings.
    fn replace_payload(&mut self, update: FieldUpdate, version: u64) {
        self.get_view_mut().points.set_version(update.row, version);
        self.view.mark_fields_changed(update.row);
        self.remove_record(PAYLOAD_LOG_NUMBER, update.row);
        self.append_payload(update);
    }

    pub fn seal_buffers(&mut self) {
        let view = Arc::make_mut(&mut self.view);
        for (log_number, layout) in self.layouts.iter_mut().enumerate() {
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

    /// Installs `indexes`, which were cloned and updated under `Replica::field_index_permit`.
    /// Meanwhile, indexes can have been dropped. The permit excludes all other changes.
    /// Returns the previous indexes, whose drop can be slow.
    #[must_use]
    pub fn replace_field_indexes(&mut self, mut indexes: FieldIndexes) -> FieldIndexes {
        for (path, index) in &mut self.get_view_mut().field_indexes {
            let updated = indexes.iter_mut().find(|(other, _)| other == path);
            std::mem::swap(index, &mut updated.expect("no index has been added").1);
        }
        indexes
    }

    pub fn can_publish_view(&self) -> bool {
        !self.has_partial_write && !self.is_publication_deferred
    }

    pub fn update_memory_usage(&mut self) {
        let resident_bytes = self.view.estimate_resident_bytes();
        let vacant_bytes = (self.view).estimate_vacant_bytes(self.row_allocator.get_row_capacity());
        (self.point_memory).set_byte_count(resident_bytes + vacant_bytes);
        (self.point_memory).set_overhead_bytes(self.view.estimate_overhead_bytes());
        let row_count = self.view.get_live_rows().len() as u64;
        (self.checkpoints.table_space).update_reservation(row_count, resident_bytes);
        (self.memtable_usage).set_used_bytes(self.view.get_buffered_bytes());
        self.view_tracker.track_view(&self.view);
    }

    fn append_payload(&mut self, update: FieldUpdate) {
        self.checkpoints.table_space.record_row_write();
        self.append_record(PAYLOAD_LOG_NUMBER, update.row, update.payload.as_bytes());
        self.index_payload(update);
    }

    fn index_payload(&mut self, update: FieldUpdate) {
        self.checkpoints.changes.point_rows.insert(update.row);
        if let Some(payload_changes) = &mut self.payload_changes {
            payload_changes.insert(update.row);
        }
        self.field_updates.push(update);
    }

    fn append_record(&mut self, log_number: usize, row: Row, record: &[u8]) {
        let size_bytes = record.len();
        let log = Arc::make_mut(&mut self.view).get_log_mut(log_number);
        let is_cut =
            self.layouts[log_number].append_record(log, row, record, &self.context.options);
        self.checkpoints
            .add_unsaved_bytes(size_bytes, is_cut && log_number != PAYLOAD_LOG_NUMBER);
    }

    fn remove_record(&mut self, log_number: usize, row: Row) {
        let log = Arc::make_mut(&mut self.view).get_log_mut(log_number);
        self.is_compaction_due |= self.layouts[log_number].remove_record(
            log,
            log.get_sequence(row),
            &self.context.options,
        );
    }
}
