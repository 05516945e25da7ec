//! Appendable postings: a stack of small segments that are merged as they fill.

use std::sync::Arc;

use liveshard_rows::Row;

use crate::segment::SegmentBuilder;
use crate::{EncodedVector, PostingSegment};

/// A level is merged into the next one at this row count. The counts bound the copying of a push.
const LEVEL_ROW_COUNTS: [usize; 4] = [8, 64, 512, 4096];

/// Appendable postings for a memtable. `clone` is O(1).
#[derive(Clone, Debug, Default)]
pub struct PostingBuffer {
    levels: [Option<Arc<PostingSegment>>; LEVEL_ROW_COUNTS.len()],
    full_segments: Arc<Vec<Arc<PostingSegment>>>,
    row_count: usize,
}

impl PostingBuffer {
    /// Rows are distinct and may arrive in any order. A call builds one segment.
    pub fn push_vectors<'a>(
        &mut self,
        vectors: impl ExactSizeIterator<Item = (Row, &'a EncodedVector)>,
    ) {
        self.row_count += vectors.len();
        let mut merged_row_count = vectors.len();
        let full_levels =
            self.levels
                .iter()
                .zip(LEVEL_ROW_COUNTS)
                .take_while(|(segment, limit)| {
                    merged_row_count += segment.as_deref().map_or(0, PostingSegment::get_row_count);
                    merged_row_count >= *limit
                });
        let level = full_levels.count();
        let sources: Vec<_> = self
            .levels
            .iter_mut()
            .take(level + 1)
            .rev()
            .filter_map(Option::take)
            .collect();
        let mut builder = SegmentBuilder::with_capacity(merged_row_count);
        for source in &sources {
            builder.add_segment(source, |_| true);
        }
        for (row, vector) in vectors {
            builder.add_vector(row, vector);
        }
        let segment = Arc::new(builder.into_segment());
        match self.levels.get_mut(level) {
            Some(target) => *target = Some(segment),
            None => Arc::make_mut(&mut self.full_segments).push(segment),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn to_segment(&self, is_retained: impl Fn(Row) -> bool) -> PostingSegment {
        PostingSegment::merge_segments(&self.iterate_segments().collect::<Vec<_>>(), is_retained)
    }

    pub(crate) fn iterate_segments(&self) -> impl Iterator<Item = &PostingSegment> {
        self.full_segments
            .iter()
            .chain(self.levels.iter().rev().flatten())
            .map(Arc::as_ref)
    }
}
