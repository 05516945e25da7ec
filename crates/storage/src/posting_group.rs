//! The in-memory postings of one column under one codebook.

use std::sync::Arc;

use liveshard_index::{EncodedVector, PostingBuffer, PostingSegment, Postings};
use liveshard_rows::{Row, RowSet};
use liveshard_runtime::{Reclaimer, Runtime};
use roaring::RoaringBitmap;

use crate::{StoredCodebook, VectorColumn};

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
    /// Unique within the column.
    pub(crate) id: u64,
    codebook: Arc<StoredCodebook>,
    pub(crate) rows: RowSet,
    /// In ascending order of row count.
    pub(crate) segments: Arc<Vec<Arc<Segment>>>,
    /// The input of a running merge.
    pub(crate) frozen_buffer: PostingBuffer,
    pub(crate) buffer: PostingBuffer,
    /// Whether a live row has moved to another group. The postings still contain that row, so
    /// the group accepts no more rows: if the row returned, they would contain it twice.
    pub(crate) is_draining: bool,
}

impl PostingGroup {
    pub(crate) fn new(id: u64, codebook: Arc<StoredCodebook>) -> Self {
        Self {
            id,
            codebook,
            rows: RowSet::default(),
            segments: Arc::default(),
            frozen_buffer: PostingBuffer::default(),
            buffer: PostingBuffer::default(),
            is_draining: false,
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
        segments.chain(self.iterate_buffers().map(Postings::Buffer))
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
