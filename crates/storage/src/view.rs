//! The immutable state that readers see.

use std::{collections::BTreeMap, iter, sync::Arc};

use liveshard_model::{
    ContentHash, FieldType, JsonPath, MapVersion, Payload, PayloadSchema, PointId, Result,
    Statistics, VectorName,
};
use liveshard_payload_index::{FieldIndex, RowSource};
use liveshard_rows::{Row, RowSet, prefetch_address};

use crate::{
    VectorColumn,
    point_table::PointTable,
    records::{ReadPriority, RecordLog},
    superseded_views::Retention,
};

/// The indexes that background work builds. The default has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IndexTargets {
    pub payload_schema: PayloadSchema,
    pub codebooks: BTreeMap<VectorName, ContentHash>,
}

pub(crate) type FieldIndexes = Vec<(Arc<JsonPath>, FieldIndex)>;

/// The points of a replica after some prefix of its log. A view keeps its files readable, also
/// after the store is closed, and blocks nothing.
///
/// Rows are meaningful only within one view. A method that takes rows requires live ones.
#[derive(Clone)]
pub struct View {
    pub(crate) points: PointTable,
    pub(crate) payloads: RecordLog,
    pub(crate) field_indexes: FieldIndexes,
    /// The founding columns in name order, then the added ones. Removed columns stay.
    pub(crate) columns: Vec<Arc<VectorColumn>>,
    pub(crate) schema_version: MapVersion,
    pub(crate) targets: Arc<IndexTargets>,
    pub(crate) log_index: u64,
    /// The outdated rows of `field_indexes` wait for memory, so nothing may wait for them.
    pub(crate) lacks_term_memory: bool,
    /// The last field, so that its charge ends after the memory of the others.
    pub(crate) retention: Retention,
}

impl View {
    /// The view has exactly the writes through this index.
    pub fn get_log_index(&self) -> u64 {
        self.log_index
    }

    /// The version of the last applied `ShardSchema`, or 0. The view serves no older map.
    pub fn get_schema_version(&self) -> MapVersion {
        self.schema_version
    }

    pub fn get_live_rows(&self) -> &RowSet {
        &self.points.live_rows
    }

    pub fn find_row(&self, id: PointId) -> Option<Row> {
        self.points.find_row(id)
    }

    pub fn get_id(&self, row: Row) -> PointId {
        self.points.get_id(row)
    }

    /// The log index of the last write that changed the point.
    pub fn get_version(&self, row: Row) -> u64 {
        self.points.get_version(row)
    }

    /// Prefetches the id and the version of `row`, and the sequence of its payload.
    pub fn prefetch_point(&self, row: Row) {
        self.points.prefetch_point(row);
        (self.payloads.sequences.get(row)).inspect(|&sequence| prefetch_address(sequence));
    }

    /// The points in id order, from the inclusive bound `start_id`.
    pub fn iterate_points(
        &self,
        start_id: Option<PointId>,
    ) -> impl Iterator<Item = (PointId, Row)> {
        let rows = self
            .points
            .iterate_rows(start_id.unwrap_or(PointId::Integer(0)));
        rows.map(|row| (self.get_id(row), row))
    }

    /// An index covers exactly the live rows. It is absent while it is being built.
    pub fn get_field_index(&self, path: &JsonPath) -> Option<&FieldIndex> {
        let mut field_indexes = self.field_indexes.iter();
        field_indexes.find_map(|(indexed_path, index)| (**indexed_path == *path).then_some(index))
    }

    pub fn get_vector_column(&self, name: &str) -> Option<&VectorColumn> {
        // `==` would pass the dangling address of an empty `String` to `memcmp`, whose masked load
        // of it takes about 100 ns.
        self.iterate_vector_columns()
            .find(|column| column.get_name().bytes().eq(name.bytes()))
    }

    /// One column per vector of the schema.
    pub fn iterate_vector_columns(&self) -> impl Iterator<Item = &VectorColumn> {
        (self.columns.iter().map(Arc::as_ref)).filter(|column| !column.is_removed)
    }

    /// The size of the payload in bytes, found without I/O.
    pub fn get_payload_len(&self, row: Row) -> usize {
        self.payloads
            .get_record_len(self.payloads.get_sequence(row))
    }

    /// An upper bound of the size of a point's vectors, apart from the sparse vectors and
    /// multi-vectors that a write adds. `row` is that of the stored point.
    pub fn estimate_vector_bytes(&self, row: Option<Row>) -> usize {
        let sizes = self
            .iterate_vector_columns()
            .map(|column| match column.get_params() {
                params if params.is_single_dense() => params.dimension * size_of::<f32>(),
                _ => row.map_or(0, |row| column.get_vector_bytes(row)),
            });
        sizes.sum()
    }

    /// Returns the verified payload of each of `rows`. Cache misses are read in parallel.
    pub async fn read_payloads(&self, rows: &[Row]) -> Result<Vec<Payload>> {
        Self::read_scattered_payloads(rows.iter().map(|&row| (self, row)).collect()).await
    }

    /// Like [`Self::read_payloads`], for rows of any views.
    pub async fn read_scattered_payloads(rows: Vec<(&Self, Row)>) -> Result<Vec<Payload>> {
        let rows: Vec<_> = rows
            .into_iter()
            .map(|(view, row)| (&view.payloads, row))
            .collect();
        let records = RecordLog::read_scattered_rows(&rows, ReadPriority::Foreground).await?;
        Ok(records
            .into_iter()
            .map(Payload::from_stored_bytes)
            .collect())
    }

    pub fn get_statistics(&self) -> Statistics {
        let groups = || self.columns.iter().flat_map(|column| &column.groups);
        Statistics {
            point_count: self.get_live_rows().len() as u64,
            vector_counts: self
                .iterate_vector_columns()
                .filter(|column| column.get_params().is_single_dense())
                .map(|column| (column.get_name().into(), column.rows.len() as u64))
                .collect(),
            indexed_vector_count: (groups().map(|group| group.rows.len()))
                .chain(
                    self.columns
                        .iter()
                        .map(|column| column.count_sparse_indexed_rows()),
                )
                .sum::<usize>() as u64,
            segment_count: groups()
                .flat_map(|group| group.iterate_postings())
                .count()
                .max(1) as u64,
            indexed_point_counts: self
                .field_indexes
                .iter()
                .map(|(path, index)| (JsonPath::clone(path), index.get_row_count() as u64))
                .collect(),
            is_indexing: self.is_indexing(),
        }
    }

    /// The size of the vectors and payloads, flushed or not, including uncollected garbage.
    pub fn get_record_bytes(&self) -> u64 {
        let file_bytes = self
            .iterate_logs()
            .flat_map(|log| log.files.iter())
            .map(|file| file.get_footer_offset());
        file_bytes.sum::<u64>() + self.get_buffered_bytes()
    }

    pub(crate) fn get_buffered_bytes(&self) -> u64 {
        self.iterate_logs().map(RecordLog::get_buffered_bytes).sum()
    }

    pub(crate) fn is_indexing(&self) -> bool {
        self.iterate_missing_fields().next().is_some()
            || !self.lacks_term_memory && self.iterate_outdated_fields().next().is_some()
            || self.iterate_stale_columns().next().is_some()
            || self
                .columns
                .iter()
                .any(|column| column.has_sparse_backlog())
    }

    pub(crate) fn iterate_outdated_fields(
        &self,
    ) -> impl Iterator<Item = &(Arc<JsonPath>, FieldIndex)> {
        (self.field_indexes.iter()).filter(|(_, index)| !index.get_outdated_rows().is_empty())
    }

    pub(crate) fn iterate_missing_fields(&self) -> impl Iterator<Item = (&JsonPath, FieldType)> {
        let fields = self.targets.payload_schema.iter();
        fields
            .filter(|(path, _)| self.get_field_index(path).is_none())
            .map(|(path, schema)| (path, schema.field_type.clone()))
    }

    /// The index and the target codebook of each column with rows outside that codebook.
    pub(crate) fn iterate_stale_columns(&self) -> impl Iterator<Item = (usize, ContentHash)> {
        self.columns
            .iter()
            .enumerate()
            .filter_map(|(column_index, column)| {
                let hash = *self.targets.codebooks.get(column.get_name())?;
                column
                    .iterate_stale_row_sets(hash)
                    .any(|rows| !rows.is_empty())
                    .then_some((column_index, hash))
            })
    }

    /// In the order of their log numbers: the payloads, then each vector column.
    pub(crate) fn iterate_logs(&self) -> impl Iterator<Item = &RecordLog> {
        iter::once(&self.payloads).chain(self.columns.iter().map(|column| &column.log))
    }

    /// Must accompany every change of the field values of a live row.
    pub(crate) fn mark_fields_changed(&self, row: Row) {
        let groups = self.columns.iter().flat_map(|column| &column.groups);
        groups.for_each(|group| group.mark_row_changed(row));
    }

    pub(crate) fn get_log_mut(&mut self, log_number: usize) -> &mut RecordLog {
        match log_number.checked_sub(1) {
            None => &mut self.payloads,
            Some(column_index) => &mut self.get_column_mut(column_index).log,
        }
    }

    pub(crate) fn get_column_mut(&mut self, column_index: usize) -> &mut VectorColumn {
        Arc::make_mut(&mut self.columns[column_index])
    }
}

impl RowSource for View {
    fn get_live_rows(&self) -> &RowSet {
        self.get_live_rows()
    }

    fn get_field_index(&self, path: &JsonPath) -> Option<&FieldIndex> {
        self.get_field_index(path)
    }

    fn get_vector_rows(&self, name: &str) -> Option<&RowSet> {
        self.get_vector_column(name).map(VectorColumn::get_rows)
    }

    fn get_id(&self, row: Row) -> PointId {
        self.get_id(row)
    }

    fn find_row(&self, id: PointId) -> Option<Row> {
        self.find_row(id)
    }
}
