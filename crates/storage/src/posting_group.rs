//! The in-memory postings of one column under one codebook.

use std::sync::Arc;

use liveshard_index::{EncodedVector, PostingBuffer, PostingSegment, Postings, SegmentBuilder};
use liveshard_payload_index::{Dictionaries, EntryBlock};
use liveshard_rows::{Row, RowSet};
use liveshard_runtime::{Reclaimer, Runtime};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use crate::{
    StoredCodebook, VectorColumn,
    posting_base::{Base, CopiedRows},
};

/// The bounds of `PostingGroup::size_ratio`.
pub(crate) const MIN_SIZE_RATIO: u64 = 4;
pub(crate) const MAX_SIZE_RATIO: u64 = 256;
/// `PostingGroup::size_ratio` is this, divided by the vectors that the node receives per second.
/// Until the ratio reaches its minimum, merges then take a constant 2% of one core.
const SIZE_RATIO_RATE: f64 = 32_768.0;

/// Merges of a base pause while views retain the originals of one in this many rows.
const RETAINED_COPY_DIVISOR: u64 = 10;

/// Immutable postings. Their memory is freed off the request path.
pub(crate) struct Segment {
    /// `None` only during `drop`.
    postings: Option<PostingSegment>,
    /// Includes the rows that have left the group since the segment was built.
    pub rows: RoaringBitmap,
    reclaimer: Reclaimer,
}

impl Segment {
    pub fn new(postings: PostingSegment, runtime: &Runtime) -> Arc<Self> {
        let rows = RoaringBitmap::from_sorted_iter(postings.iterate_rows()).expect("rows ascend");
        Arc::new(Self {
            postings: Some(postings),
            rows,
            reclaimer: runtime.get_reclaimer().clone(),
        })
    }

    /// `postings` have the same rows.
    pub fn replace_postings(&self, postings: PostingSegment) -> Arc<Self> {
        Arc::new(Self {
            postings: Some(postings),
            rows: self.rows.clone(),
            reclaimer: self.reclaimer.clone(),
        })
    }

    pub fn get_row_count(&self) -> u64 {
        self.get_postings().get_row_count() as u64
    }

    pub fn get_postings(&self) -> &PostingSegment {
        self.postings.as_ref().expect("segment is not dropped")
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.reclaimer.enqueue_drop(self.postings.take());
    }
}

#[derive(Clone)]
pub struct PostingGroup {
    codebook: Arc<StoredCodebook>,
    pub(crate) rows: RowSet,
    /// Exists once the segments have exceeded `StorageOptions::max_segment_rows`.
    pub(crate) base: Option<Arc<Base>>,
    pub(crate) copied_rows: CopiedRows,
    /// In ascending order of row count.
    pub(crate) segments: Arc<Vec<Arc<Segment>>>,
    /// The input of a running merge.
    pub(crate) frozen_buffer: PostingBuffer,
    pub(crate) buffer: PostingBuffer,
    /// Whether a live row has moved to another group. The postings still contain that row, so
    /// the group accepts no more rows: if the row returned, they would contain it twice.
    pub(crate) is_draining: bool,
    /// While columns are being encoded: the rows whose changes they have not seen. It is locked only
    /// together with the state of the replica.
    pub(crate) changed_rows: Option<Arc<Mutex<RoaringBitmap>>>,
    /// The start of the last step that only encoded columns.
    pub(crate) column_update_time: Option<Instant>,
    /// Those of the latest columns.
    pub(crate) dictionaries: Dictionaries,
    /// Under writes, each segment is more than this many times as large as all smaller ones together.
    pub(crate) size_ratio: u64,
    /// The time and the argument of the last `freeze_buffer`.
    last_freeze: Option<(Instant, u64)>,
}

impl PostingGroup {
    pub(crate) fn new(codebook: Arc<StoredCodebook>) -> Self {
        Self {
            codebook,
            rows: RowSet::default(),
            segments: Arc::default(),
            frozen_buffer: PostingBuffer::default(),
            buffer: PostingBuffer::default(),
            is_draining: false,
            base: None,
            copied_rows: CopiedRows::default(),
            changed_rows: None,
            column_update_time: None,
            dictionaries: Dictionaries::default(),
            size_ratio: MAX_SIZE_RATIO,
            last_freeze: None,
        }
    }

    pub fn get_codebook(&self) -> &Arc<StoredCodebook> {
        &self.codebook
    }

    /// The live rows of the group. The postings also contain removed rows, until they are merged.
    /// Such a row is never reused for another point meanwhile.
    pub fn get_rows(&self) -> &RowSet {
        &self.rows
    }

    pub fn iterate_postings(&self) -> impl Iterator<Item = Postings<'_>> {
        let segments = self
            .segments
            .iter()
            .map(|segment| Postings::Segment(segment.get_postings()));
        (self
            .base
            .iter()
            .map(|base| Postings::Partitioned(base.get_postings())))
        .chain(segments)
        .chain(self.iterate_buffers().map(Postings::Buffer))
    }

    /// Yields the blocks that can have columns.
    pub(crate) fn iterate_blocks(&self) -> impl Iterator<Item = EntryBlock<'_>> {
        let parts = (self.base.iter()).flat_map(|base| base.get_postings().iterate_blocks());
        (self.segments.iter())
            .map(|segment| segment.get_postings().to_block())
            .chain(parts)
    }

    /// Returns the numbers of rows and of bytes of the base and the segments.
    pub(crate) fn measure_merged_postings(&self) -> (u64, u64) {
        let segment_sizes = self.segments.iter().map(|segment| {
            let byte_count = segment.get_postings().get_resident_bytes();
            (segment.get_row_count(), byte_count)
        });
        (self
            .base
            .iter()
            .map(|base| (base.get_row_count(), base.resident_bytes)))
        .chain(segment_sizes)
        .fold((0, 0), |sums, size| {
            (sums.0 + size.0, sums.1 + size.1 as u64)
        })
    }

    /// Returns the memory that `merge_postings` allocates per row.
    pub(crate) fn estimate_merge_bytes_per_row(&self) -> u64 {
        let (row_count, byte_count) = self.measure_merged_postings();
        byte_count / row_count.max(1) + SegmentBuilder::ROW_BYTES as u64
    }

    /// Makes searches ignore what the columns have for `row`. It must precede the publication of any
    /// change of the row's field values, and of its removal from the group.
    pub(crate) fn mark_row_changed(&self, row: Row) {
        if let Some(rows) = &self.changed_rows {
            rows.lock().insert(row);
        }
        for segment in self.segments.iter() {
            segment.get_postings().mark_row_changed(row);
        }
        if let Some(base) = &self.base {
            base.get_postings().mark_row_changed(row);
        }
    }

    /// Whether older views keep so many replaced postings that the base must not copy more.
    pub(crate) fn has_retained_copies(&self) -> bool {
        self.copied_rows.count_retained_rows() * RETAINED_COPY_DIVISOR >= self.rows.len() as u64
    }

    /// Starts a merge of the buffer. `vector_count` counts the vectors that the node has received.
    pub(crate) fn freeze_buffer(&mut self, vector_count: u64) {
        self.frozen_buffer = std::mem::take(&mut self.buffer);
        let previous = self.last_freeze.replace((Instant::now(), vector_count));
        if let Some((time, previous_count)) = previous
            && self.frozen_buffer.get_row_count() > 0
        {
            let rate = (vector_count - previous_count) as f64 / time.elapsed().as_secs_f64();
            // One pause of an upload must not start a merge of the whole base.
            let max_ratio = MAX_SIZE_RATIO.min(2 * self.size_ratio);
            self.size_ratio = ((SIZE_RATIO_RATE / rate) as u64).clamp(MIN_SIZE_RATIO, max_ratio);
        }
    }

    /// Copies those of `rows` that are live in the group.
    pub(crate) fn extract_postings(&self, rows: &RoaringBitmap) -> PostingSegment {
        let segments = (self.segments.iter()).filter(|segment| !segment.rows.is_disjoint(rows));
        // Each entry of a segment is tested, which is slower in a compressed bitmap.
        let selected_rows = RowSet::from_iter(rows);
        let postings = self.merge_postings(&Vec::from_iter(segments.cloned()), |row| {
            selected_rows.contains(row)
        });
        let Some(base) = self
            .base
            .as_ref()
            .filter(|base| !base.rows.is_disjoint(rows))
        else {
            return postings;
        };
        let mut base_rows = Vec::from_iter(rows & &*base.rows);
        base_rows.retain(|&row| self.rows.contains(row));
        let base_postings = base.get_postings().to_segment(&base_rows);
        PostingSegment::merge_segments(&[&base_postings, &postings], |_| true)
    }

    pub(crate) fn iterate_buffers(&self) -> impl Iterator<Item = &PostingBuffer> {
        [&self.frozen_buffer, &self.buffer]
            .into_iter()
            .filter(|buffer| buffer.get_row_count() > 0)
    }

    /// Copies the selected live rows of `segments` and of both buffers into new postings.
    pub(crate) fn merge_postings(
        &self,
        segments: &[Arc<Segment>],
        is_selected: impl Fn(Row) -> bool,
    ) -> PostingSegment {
        let is_retained = |row| is_selected(row) && self.rows.contains(row);
        let buffers: Vec<_> = self
            .iterate_buffers()
            .map(|buffer| buffer.to_segment(is_retained))
            .collect();
        let inputs: Vec<_> = segments
            .iter()
            .map(|segment| segment.get_postings())
            .chain(&buffers)
            .collect();
        PostingSegment::merge_segments(&inputs, is_retained)
    }

    pub(crate) fn insert_segment(&mut self, segment: Arc<Segment>) {
        let row_count = segment.get_row_count();
        if row_count > 0 {
            let position = self
                .segments
                .partition_point(|other| other.get_row_count() < row_count);
            Arc::make_mut(&mut self.segments).insert(position, segment);
        }
    }
}

impl VectorColumn {
    /// Adds new rows to the group of `codebook`, or to the unindexed rows if the node lacks it.
    pub(crate) fn attach_vectors(
        &mut self,
        codebook: Option<&Arc<StoredCodebook>>,
        mut vectors: Vec<(Row, EncodedVector)>,
    ) {
        // A write that repeats an id has already removed the earlier row.
        vectors.retain(|&(row, _)| self.rows.contains(row));
        let rows = vectors.iter().map(|&(row, _)| row);
        match codebook.filter(|_| !vectors.is_empty()) {
            Some(codebook) => {
                let group = self.open_group(codebook);
                group.rows.extend(rows);
                group
                    .buffer
                    .push_vectors(vectors.iter().map(|(row, vector)| (*row, vector)));
            }
            None => self.unindexed_rows.extend(rows),
        }
    }

    /// Moves the live rows of `segment`, which is encoded under `codebook`, to that codebook.
    pub(crate) fn attach_segment(&mut self, codebook: &Arc<StoredCodebook>, segment: Arc<Segment>) {
        let live_rows: Vec<_> = segment
            .rows
            .iter()
            .filter(|&row| self.rows.contains(row))
            .collect();
        let (unindexed_rows, moved_rows): (Vec<_>, Vec<_>) =
            (live_rows.iter()).partition(|&&row| self.unindexed_rows.contains(row));
        self.unindexed_rows.remove_rows(unindexed_rows);
        for row in moved_rows {
            self.detach_row(row);
        }
        if !live_rows.is_empty() {
            let group = self.open_group(codebook);
            group.rows.extend(live_rows);
            group.insert_segment(segment);
        }
    }
}
