//! Finds exactly the live entries that match a filter. The columns decide most of them, and the
//! field indexes the others, so the result does not depend on the state of the columns.

use std::ptr;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use liveshard_rows::{Row, RowSet, prefetch_pages, retain_branchless, run_vectorized};

use super::{
    EntryColumns, FlagWord,
    code_set::{CodeLine, CodeSet, CodeTest, LineMatcher},
    dictionary::{ABSENT_CODE, KeyDictionary, UNDECIDED_CODE},
    iterate_bits,
};
use crate::{
    BoundFilter, FieldIndex,
    expression::{Expression, Threshold},
    row_test::{FieldFlag, RowTest},
};

/// The codes of this many words are prefetched together.
const WORD_BATCH_LEN: usize = 256;
/// A selector keeps the columns of this many required conditions. Later ones see few words.
const MAX_RESOLVED_CONDITION_COUNT: usize = 8;

/// A sequence of entries.
#[derive(Clone, Copy)]
pub struct EntryBlock<'a> {
    /// The row of each entry.
    pub rows: &'a [Row],
    pub columns: Option<&'a EntryColumns>,
}

/// Some of the 64 entries from `64 * word_index` of one block.
#[derive(Clone, Copy, Default)]
pub struct EntryWord {
    /// During a selection, the entries that the evaluated conditions do not rule out.
    pub bits: u64,
    /// Those of `bits` that need no exact test. Its other bits have no meaning.
    certain: u64,
    pub block_index: u32,
    pub word_index: u32,
    /// Any value of the caller.
    pub tag: u32,
    /// The `get_test_bit` of each required condition that has left one of `bits` uncertain.
    pending_tests: u32,
}

/// In `EntryWord::pending_tests`, the test for a live row.
const LIVENESS_TEST_BIT: u32 = 1 << 31;

/// The last conditions of a long filter share a bit.
#[inline(always)]
fn get_test_bit(condition_index: usize) -> u32 {
    1 << condition_index.min(30)
}

impl EntryWord {
    #[inline(always)]
    pub fn new(bits: u64, block_index: u32, word_index: u32, tag: u32) -> Self {
        Self {
            bits,
            certain: u64::MAX,
            block_index,
            word_index,
            tag,
            pending_tests: 0,
        }
    }
}

/// Applies one filter to the entries of one shard, in any number of batches.
pub struct EntrySelector<'a> {
    live_rows: &'a RowSet,
    conditions: &'a [Expression<RowTest<'a>>],
    blocks: &'a [EntryBlock<'a>],
    /// `EntryColumns::flags` and `changed_words` of each block. Empty for one without columns.
    flags: Vec<(&'a [FlagWord], &'a [AtomicU64])>,
    /// For the first `conditions`, unless they are not leaves.
    leaf_columns: Vec<Option<LeafColumns<'a>>>,
}

/// A block without columns has only changed entries.
static UNKNOWN_FLAGS: FlagWord = FlagWord {
    live_bits: 0,
    changed_bits: AtomicU64::new(u64::MAX),
};

impl<'a> EntrySelector<'a> {
    /// The columns of `blocks` must have been encoded from `live_rows` and the indexes of `filter`, in
    /// any earlier state.
    pub fn new(
        live_rows: &'a RowSet,
        filter: Option<&'a BoundFilter<'a>>,
        blocks: &'a [EntryBlock<'a>],
    ) -> Self {
        let conditions = filter.map_or(&[][..], |filter| {
            filter.expression.list_required_conditions()
        });
        let resolve_columns = |condition: &Expression<RowTest>| match condition {
            Expression::Leaf(test) => Some(LeafColumns::new(test, blocks)),
            _ => None,
        };
        let get_flags = |block: &EntryBlock<'a>| {
            let columns = block.columns;
            columns.map_or(Default::default(), |columns| {
                (&columns.flags[..], &columns.changed_words[..])
            })
        };
        let first_conditions = conditions.iter().take(MAX_RESOLVED_CONDITION_COUNT);
        Self {
            live_rows,
            conditions,
            blocks,
            flags: blocks.iter().map(get_flags).collect(),
            leaf_columns: first_conditions.map(resolve_columns).collect(),
        }
    }

    /// Reduces `words`, which come from `EntryWord::new`, to the entries whose rows are live and which
    /// the filter does not rule out. The result has no empty word and no order, and can have the
    /// entries of one input in several words. Call it in `run_vectorized`.
    #[inline(always)]
    pub fn retain_matching_entries(&self, words: &mut Vec<EntryWord>) {
        let mut undecided_words = self.take_changed_entries(words);
        for (index, condition) in self.conditions.iter().enumerate() {
            match self.leaf_columns.get(index) {
                Some(Some(columns)) => {
                    let count = columns.narrow_words::<true>(words, get_test_bit(index));
                    words.truncate(count);
                }
                _ => {
                    condition.narrow_bounds(Threshold::Possible, self.blocks, words);
                    retain_branchless(words, |word| word.bits != 0);
                    (words.iter_mut()).for_each(|word| word.pending_tests |= get_test_bit(index));
                }
            }
        }
        self.take_uncertain_entries(words, &mut undecided_words);
        self.test_entries(&mut undecided_words);
        words.append(&mut undecided_words);
    }

    #[inline(always)]
    fn get_flags(&self, word: &EntryWord) -> &'a FlagWord {
        let (flags, _) = self.flags[word.block_index as usize];
        (flags.get(word.word_index as usize)).unwrap_or(&UNKNOWN_FLAGS)
    }

    #[inline(always)]
    fn prefetch_flags<'b>(&self, words: impl Iterator<Item = &'b EntryWord>) {
        let flags = &self.flags[..];
        prefetch_pages(words.map(|word| {
            (flags[word.block_index as usize].0.as_ptr()).wrapping_add(word.word_index as usize)
        }));
    }

    /// Moves the entries that the columns do not describe out of `words`. It is the only read of the
    /// changed bits, which later writes set at any time.
    #[inline(always)]
    fn take_changed_entries(&self, words: &mut [EntryWord]) -> Vec<EntryWord> {
        let (mut positions, mut count) = (vec![0_u32; words.len()], 0);
        for (word, position) in words.iter().zip(0..) {
            let summary = self.flags[word.block_index as usize]
                .1
                .get(word.word_index as usize / 64);
            let summary = summary.map_or(u64::MAX, |bits| bits.load(Relaxed));
            positions[count] = position;
            count += (summary >> (word.word_index % 64) & 1) as usize;
        }
        self.prefetch_flags(
            positions[..count]
                .iter()
                .map(|&position| &words[position as usize]),
        );
        let take_bits = |&position: &u32| {
            let word = &mut words[position as usize];
            let bits = word.bits & self.get_flags(word).changed_bits.load(Relaxed);
            word.bits &= !bits;
            EntryWord {
                bits,
                pending_tests: u32::MAX,
                ..*word
            }
        };
        let mut changed_words = Vec::from_iter(positions[..count].iter().map(take_bits));
        retain_branchless(&mut changed_words, |word| word.bits != 0);
        changed_words
    }

    /// Removes the dead entries of `words`, and moves the uncertain ones to `undecided_words`.
    #[inline(always)]
    fn take_uncertain_entries(
        &self,
        words: &mut Vec<EntryWord>,
        undecided_words: &mut Vec<EntryWord>,
    ) {
        let slots = &mut words[..];
        self.prefetch_flags(slots.iter());
        let mut count = 0;
        for position in 0..slots.len() {
            let word = slots[position];
            let live_bits = word.bits & self.get_flags(&word).live_bits;
            if let bits @ 1.. = live_bits & !word.certain {
                undecided_words.push(EntryWord { bits, ..word });
            }
            let bits = live_bits & word.certain;
            slots[count] = EntryWord { bits, ..word };
            count += usize::from(bits != 0);
        }
        words.truncate(count);
    }

    /// Retains those entries of `words` that pass their `EntryWord::pending_tests` in the field indexes.
    fn test_entries(&self, words: &mut Vec<EntryWord>) {
        let mut entries = Vec::new();
        for (word, position) in words.iter_mut().zip(0..) {
            let rows =
                &self.blocks[word.block_index as usize].rows[64 * word.word_index as usize..];
            for bit in iterate_bits(std::mem::take(&mut word.bits)) {
                entries.push(UndecidedEntry {
                    row: &rows[bit],
                    position,
                    bit: bit as u32,
                    pending_tests: word.pending_tests,
                });
            }
        }
        prefetch_pages(entries.iter().map(|entry| ptr::from_ref(entry.row)));
        let mut rows = Vec::with_capacity(entries.len());
        let mut apply_test = |test_bit: u32, retain_matches: &dyn Fn(&mut Vec<Row>)| {
            let is_pending = |entry: &UndecidedEntry| entry.pending_tests & test_bit != 0;
            rows.clear();
            rows.extend(
                entries
                    .iter()
                    .filter(|entry| is_pending(entry))
                    .map(|entry| *entry.row),
            );
            if rows.is_empty() {
                return;
            }
            retain_matches(&mut rows);
            // The matches are a subsequence of the tested rows, and equal rows have equal results.
            let mut match_index = 0;
            retain_branchless(&mut entries, |entry| {
                let is_match = is_pending(&entry) & (rows.get(match_index) == Some(entry.row));
                match_index += usize::from(is_match);
                is_match | !is_pending(&entry)
            });
        };
        apply_test(LIVENESS_TEST_BIT, &|rows| {
            retain_branchless(rows, |row| self.live_rows.contains(row))
        });
        for (index, condition) in self.conditions.iter().enumerate() {
            apply_test(get_test_bit(index), &|rows| {
                condition.retain_listed_matches(Threshold::Possible, rows)
            });
        }
        for entry in entries {
            words[entry.position as usize].bits |= 1 << entry.bit;
        }
        retain_branchless(words, |word| word.bits != 0);
    }
}

/// Bit `bit` of the word at `position`.
#[derive(Clone, Copy)]
struct UndecidedEntry<'a> {
    row: &'a Row,
    position: u32,
    bit: u32,
    pending_tests: u32,
}

impl Expression<RowTest<'_>> {
    /// Intersects `words` with what the columns show of this expression.
    fn narrow_bounds(&self, threshold: Threshold, blocks: &[EntryBlock], words: &mut [EntryWord]) {
        let evaluate_operand = |operand: &Self, threshold, words: &[EntryWord]| {
            let mut results = words.to_vec();
            for result in &mut results {
                (result.bits, result.certain) = (u64::MAX, u64::MAX);
            }
            operand.narrow_bounds(threshold, blocks, &mut results);
            (results.into_iter()).map(|result| (result.bits, result.bits & result.certain))
        };
        match self {
            Self::Constant(truth) if threshold.is_met_by(*truth) => {}
            Self::Constant(_) => words.iter_mut().for_each(|word| word.bits = 0),
            Self::Leaf(test) => _ = LeafColumns::new(test, blocks).narrow_words::<false>(words, 0),
            Self::Not(operand) => {
                let results = evaluate_operand(operand, !threshold, words);
                for (word, (possible, certain)) in words.iter_mut().zip(results) {
                    word.bits &= !certain;
                    word.certain &= !possible;
                }
            }
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => {
                for operand in operands {
                    operand.narrow_bounds(threshold, blocks, words);
                }
            }
            Self::AtLeast {
                min_count,
                operands,
            } => {
                let mut unions = vec![(0, 0); words.len()];
                for operand in operands {
                    let results = evaluate_operand(operand, threshold, words);
                    for (union, (possible, certain)) in unions.iter_mut().zip(results) {
                        *union = (union.0 | possible, union.1 | certain);
                    }
                }
                for (word, (possible, certain)) in words.iter_mut().zip(unions) {
                    word.bits &= possible;
                    word.certain &= if *min_count == 1 { certain } else { 0 };
                }
            }
        }
    }

    /// Returns the expected fractions of the entries that `narrow_bounds` leaves possible and certain.
    pub(crate) fn estimate_bounds(&self, threshold: Threshold, row_count: usize) -> (f64, f64) {
        match self {
            Self::Leaf(test)
                if !test
                    .get_field()
                    .is_some_and(FieldIndex::supports_entry_columns) =>
            {
                (1.0, 0.0)
            }
            Self::Constant(_) | Self::Leaf(_) => {
                let selectivity = self.estimate_selectivity(threshold, row_count);
                (selectivity, selectivity)
            }
            Self::Not(operand) => {
                let (possible, certain) = operand.estimate_bounds(!threshold, row_count);
                (1.0 - certain, 1.0 - possible)
            }
            Self::AtLeast {
                min_count,
                operands,
            } => {
                let bounds =
                    (operands.iter()).map(|test| test.estimate_bounds(threshold, row_count));
                if *min_count == operands.len() {
                    return bounds.fold((1.0, 1.0), |all, one| (all.0 * one.0, all.1 * one.1));
                }
                let sums = bounds.fold((0.0, 0.0), |sums, one| (sums.0 + one.0, sums.1 + one.1));
                let certain = if *min_count == 1 { sums.1 } else { 0.0 };
                (sums.0.min(1.0), certain.min(1.0))
            }
        }
    }
}

impl RowTest<'_> {
    /// The field whose codes can decide this test.
    fn get_field(&self) -> Option<&FieldIndex> {
        match self {
            Self::Keys { index, .. } | Self::Rows(_, Some((index, _))) => Some(index),
            _ => None,
        }
    }

    fn translate_to_codes(&self, dictionary: &KeyDictionary) -> CodeTest {
        let certain = match self {
            Self::Keys { index, ranges, .. } => return dictionary.translate_ranges(index, ranges),
            Self::Rows(_, Some((_, FieldFlag::Populated))) => CodeSet::from_range(0..ABSENT_CODE),
            _ => CodeSet::default(),
        };
        let mut possible = certain;
        possible.insert_range(UNDECIDED_CODE..UNDECIDED_CODE + 1);
        CodeTest { possible, certain }
    }
}

/// The planes of the field of one leaf in each block, and the tests of their codes.
struct LeafColumns<'a> {
    matchers: Vec<LineMatcher>,
    /// For each block, its planes and the index of their matcher. There may be no planes.
    blocks: Vec<BlockPlanes<'a>>,
}

#[derive(Clone, Copy, Default)]
struct BlockPlanes<'a> {
    /// Empty if the block has no column of the field.
    first_plane: &'a [CodeLine],
    later_planes: &'a [Box<[CodeLine]>],
    matcher_index: usize,
}

impl<'a> LeafColumns<'a> {
    fn new(test: &RowTest, blocks: &[EntryBlock<'a>]) -> Self {
        let (mut dictionaries, mut matchers) = (Vec::new(), Vec::new());
        let mut find_planes = |block: &EntryBlock<'a>| {
            let field = block.columns?.find_field(test.get_field()?)?;
            let dictionary = Arc::as_ptr(&field.dictionary);
            let position = dictionaries.iter().position(|&other| other == dictionary);
            let matcher_index = position.unwrap_or_else(|| {
                dictionaries.push(dictionary);
                matchers.push(LineMatcher::new(test.translate_to_codes(&field.dictionary)));
                matchers.len() - 1
            });
            Some(BlockPlanes {
                first_plane: &field.planes[0],
                later_planes: &field.planes[1..],
                matcher_index,
            })
        };
        let blocks = blocks
            .iter()
            .map(|block| find_planes(block).unwrap_or_default());
        Self {
            blocks: blocks.collect(),
            matchers,
        }
    }

    /// Intersects `words` with what the codes show. With `REMOVES_EMPTY`, it moves the words that still
    /// have entries to the front. Returns their number, or else that of all words.
    #[inline(never)]
    fn narrow_words<const REMOVES_EMPTY: bool>(
        &self,
        words: &mut [EntryWord],
        test_bit: u32,
    ) -> usize {
        let (blocks, matchers) = (&self.blocks[..], &self.matchers[..]);
        let plane_count = blocks.iter().map(|planes| planes.later_planes.len()).max();
        let prefetch_words = |words: &[EntryWord]| {
            prefetch_pages(words.iter().map(|word| {
                let plane = blocks[word.block_index as usize].first_plane;
                plane.as_ptr().wrapping_add(word.word_index as usize)
            }));
            for plane_index in 0..plane_count.unwrap_or(0) {
                prefetch_pages(words.iter().filter_map(|word| {
                    let plane = blocks[word.block_index as usize]
                        .later_planes
                        .get(plane_index)?;
                    Some(plane.as_ptr().wrapping_add(word.word_index as usize))
                }));
            }
        };
        run_vectorized(
            #[inline(always)]
            move || {
                let mut count = 0;
                for position in 0..words.len() {
                    if position % WORD_BATCH_LEN == 0 {
                        prefetch_words(
                            &words[position..words.len().min(position + WORD_BATCH_LEN)],
                        );
                    }
                    let mut word = words[position];
                    let (planes, index) =
                        (&blocks[word.block_index as usize], word.word_index as usize);
                    let [mut possible, mut certain] = [u64::MAX, 0];
                    if let Some(line) = planes.first_plane.get(index) {
                        let matcher = &matchers[planes.matcher_index];
                        [possible, certain] = matcher.match_line(line);
                        for plane in planes.later_planes {
                            let masks = matcher.match_line(&plane[index]);
                            (possible, certain) = (possible | masks[0], certain | masks[1]);
                        }
                    }
                    word.bits &= possible;
                    word.certain &= certain;
                    word.pending_tests |= test_bit * u32::from(word.bits & !certain != 0);
                    words[count] = word;
                    count += usize::from(!REMOVES_EMPTY || word.bits != 0);
                }
                count
            },
        )
    }
}
