//! Finds the lists that have an allowed entry. The lists of a group are consecutive, and so are their
//! entries in each block, so one sweep of the filter's columns decides a whole group.

use std::ops::Range;

use liveshard_payload_index::{EntryRun, EntrySelector, EntryWord};
use liveshard_rows::run_vectorized;

use super::AllowedRows;
use super::sources::{ShardSources, SourcePostings, Sources};
use crate::centroids::ListId;

/// Yields ascending lists, each with the indexes of its entries in one block.
type Runs<'a> = &'a mut dyn Iterator<Item = (ListId, Range<usize>)>;

pub struct ListFilter<'a> {
    sources: &'a Sources<'a>,
    /// By shard index, for the shards that have used their columns.
    selectors: Vec<Option<EntrySelector<'a>>>,
    /// Each lies within one word, and its tag is its index.
    word_runs: Vec<EntryRun>,
    words: Vec<EntryWord>,
    /// The lists that `append_matching_lists` has tested.
    pub tested_list_count: usize,
}

impl<'a> ListFilter<'a> {
    pub fn new(sources: &'a Sources<'a>) -> Self {
        Self {
            sources,
            selectors: sources.shard_sources.iter().map(|_| None).collect(),
            word_runs: Vec::new(),
            words: Vec::new(),
            tested_list_count: 0,
        }
    }

    /// Appends those of `lists` that have an allowed entry in any shard to `matching_lists`.
    pub fn append_matching_lists(
        &mut self,
        lists: Range<ListId>,
        matching_lists: &mut Vec<ListId>,
    ) {
        self.tested_list_count += lists.len();
        let mut match_flags = vec![false; lists.len()];
        for shard_index in 0..self.sources.shard_sources.len() {
            self.mark_matching_lists(shard_index, &lists, &mut match_flags);
            if !match_flags.contains(&false) {
                break;
            }
        }
        matching_lists.extend(
            lists
                .zip(match_flags)
                .filter_map(|(list, flag)| flag.then_some(list)),
        );
    }

    /// Sets the element of `match_flags` of each of `lists` that has an allowed entry in one shard.
    fn mark_matching_lists(
        &mut self,
        shard_index: usize,
        lists: &Range<ListId>,
        match_flags: &mut [bool],
    ) {
        let sources = self.sources;
        let shard = &sources.shard_sources[shard_index];
        let blocks = &sources.blocks[shard.block_indexes.clone()];
        let mut mark_runs = |runs: Runs, has_match: &dyn Fn(Range<usize>) -> bool| {
            for (list, entry_indexes) in runs {
                let flag = &mut match_flags[(list - lists.start) as usize];
                *flag = *flag || has_match(entry_indexes);
            }
        };
        let AllowedRows::Filtered(rows) = shard.allowed_rows else {
            return visit_blocks(sources, shard, lists, |block_index, _, runs| {
                mark_runs(runs, &|entry_indexes| {
                    (shard.allowed_rows).contains_any(&blocks[block_index].rows[entry_indexes])
                })
            });
        };
        let (word_runs, words) = (&mut self.word_runs, &mut self.words);
        word_runs.clear();
        visit_blocks(sources, shard, lists, |block_index, entry_indexes, _| {
            let Range { start, end } = entry_indexes;
            let word_indexes = (start / 64..end.div_ceil(64)).zip(word_runs.len() as u32..);
            word_runs.extend(word_indexes.map(|(word_index, tag)| EntryRun {
                start: start.max(64 * word_index) as u32,
                end: end.min(64 * (word_index + 1)) as u32,
                block_index: block_index as u32,
                tag,
            }));
        });
        let word_count = word_runs.len();
        let selector = self.selectors[shard_index]
            .get_or_insert_with(|| EntrySelector::new(rows.live_rows, Some(rows.filter), blocks));
        run_vectorized(
            #[inline(always)]
            || selector.select_entries(word_runs, words),
        );
        if words.is_empty() {
            return;
        }
        let mut match_bits = vec![0; word_count];
        (words.iter()).for_each(|word| match_bits[word.tag as usize] |= word.bits);
        let mut remaining_bits = &match_bits[..];
        visit_blocks(sources, shard, lists, |_, entry_indexes, runs| {
            let first_word_index = entry_indexes.start / 64;
            let block_bits;
            (block_bits, remaining_bits) =
                remaining_bits.split_at(entry_indexes.end.div_ceil(64) - first_word_index);
            if block_bits.iter().any(|&bits| bits != 0) {
                mark_runs(runs, &|entry_indexes| {
                    iterate_words(entry_indexes)
                        .any(|(index, bits)| block_bits[index - first_word_index] & bits != 0)
                });
            }
        });
    }
}

/// Yields the index and the bits of each 64-bit word that `entry_indexes` overlap.
fn iterate_words(entry_indexes: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    let Range { start, end } = entry_indexes;
    (start / 64..end.div_ceil(64)).map(move |word_index| {
        let low_count = start.saturating_sub(64 * word_index);
        let high_count = (64 * (word_index + 1)).saturating_sub(end);
        (word_index, u64::MAX << low_count & u64::MAX >> high_count)
    })
}

/// Calls `visit_block` for each block of `shard` that has entries of `lists`, with its index in the
/// shard, the indexes of those entries, and their runs.
fn visit_blocks(
    sources: &Sources,
    shard: &ShardSources,
    lists: &Range<ListId>,
    mut visit_block: impl FnMut(usize, Range<usize>, Runs),
) {
    let mut visit_entries = |block_index, entry_indexes: Range<usize>, runs: Runs| {
        if !entry_indexes.is_empty() {
            visit_block(block_index, entry_indexes, runs);
        }
    };
    for source in &sources.segments[shard.source_indexes.clone()] {
        let first_block_index = source.first_block_index - shard.block_indexes.start;
        match source.postings {
            SourcePostings::Segment(sections) => {
                let entry_indexes = sections.find_list_entries(lists.clone());
                let runs = &mut sections.iterate_runs(lists.clone());
                visit_entries(first_block_index, entry_indexes, runs);
            }
            SourcePostings::Partitioned(postings) => {
                let ranges = postings.get_entry_parts();
                let [first_index, last_index] =
                    [lists.start, lists.end - 1].map(|list| postings.get_range_index(list));
                let skipped_count: usize = ranges[..first_index].iter().map(Vec::len).sum();
                let parts = ranges[first_index..=last_index].iter().flatten();
                for (part, block_index) in parts.zip(first_block_index + skipped_count..) {
                    let (entry_indexes, mut runs) = part.select_runs(lists.clone());
                    visit_entries(block_index, entry_indexes, &mut runs);
                }
            }
        }
    }
}
