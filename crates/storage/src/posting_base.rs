//! The partitioned postings that hold most rows of a large group.

use std::sync::{Arc, Weak};

use liveshard_index::PartitionedPostings;
use liveshard_rows::RowSet;
use liveshard_runtime::{Reclaimer, Runtime};
use roaring::RoaringBitmap;

/// Immutable. Its memory is freed off the request path.
pub(crate) struct Base {
    /// `None` only during `drop`.
    postings: Option<PartitionedPostings>,
    /// Includes the rows that have left the group since they were added.
    pub rows: Arc<RoaringBitmap>,
    pub level_merge: Option<LevelMerge>,
    pub resident_bytes: usize,
    reclaimer: Reclaimer,
}

/// A merge of the newest levels, which advances by one range at a time.
#[derive(Clone)]
pub(crate) struct LevelMerge {
    pub first_level: usize,
    pub next_range_index: usize,
    /// The rows of the group at the start of the merge.
    pub retained_rows: RowSet,
}

impl Base {
    pub fn new(
        postings: PartitionedPostings,
        rows: Arc<RoaringBitmap>,
        level_merge: Option<LevelMerge>,
        runtime: &Runtime,
    ) -> Arc<Self> {
        Arc::new(Self {
            resident_bytes: postings.get_resident_bytes(),
            postings: Some(postings),
            rows,
            level_merge,
            reclaimer: runtime.get_reclaimer().clone(),
        })
    }

    pub fn get_row_count(&self) -> u64 {
        self.get_postings().get_row_count() as u64
    }

    pub fn get_postings(&self) -> &PartitionedPostings {
        self.postings.as_ref().expect("base is not dropped")
    }
}

impl Drop for Base {
    fn drop(&mut self) {
        self.reclaimer.enqueue_drop(self.postings.take());
    }
}

/// Counts the rows of a base that merges have copied, and whose originals older views keep in memory.
/// Each clone of a group shares the current generation.
#[derive(Clone, Default)]
pub(crate) struct CopiedRows {
    generation: Arc<()>,
    /// Earlier generations, oldest first, each with the number of rows that were copied to end it.
    earlier_generations: Arc<[(Weak<()>, u64)]>,
}

impl CopiedRows {
    pub fn add_rows(&mut self, row_count: u64) {
        let generation = Arc::downgrade(&std::mem::take(&mut self.generation));
        let earlier_generations = self.iterate_retained_generations().cloned();
        self.earlier_generations = earlier_generations
            .chain([(generation, row_count)])
            .collect();
    }

    pub fn count_retained_rows(&self) -> u64 {
        (self
            .iterate_retained_generations()
            .map(|(_, row_count)| row_count))
        .sum()
    }

    fn iterate_retained_generations(&self) -> impl Iterator<Item = &(Weak<()>, u64)> {
        (self.earlier_generations.iter())
            .skip_while(|(generation, _)| generation.strong_count() == 0)
    }
}
