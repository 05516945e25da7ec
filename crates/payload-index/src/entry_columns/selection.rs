//! Finds exactly the live entries that match a filter. The columns decide most of them, and the
//! field indexes the others, so the result does not depend on the state of the columns.

use std::ptr;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use liveshard_rows::{
    Appender, Row, RowSet, prefetch_address, prefetch_ahead, prefetch_pages, retain_branchless,
    run_vectorized,
};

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

/// A selector keeps the columns of this many required conditions. Later ones see few words.
const MAX_RESOLVED_CONDITION_COUNT: usize = 8;

/// A sequence of entries.
#[derive(Clone, Copy)]
pub struct EntryBlock<'a> {
    /// The row of each entry.
    pub rows: &'a [Row],
    pub columns: Option<&'a EntryColumns>,
}

/// The entries `start..end` of one block. There is at least one.
#[derive(Clone, Copy, Default)]
pub struct EntryRun {
    pub start: u32,
    pub end: u32,
    pub block_index: u32,
    /// Any value of the caller.
    pub tag: u32,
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
    /// That of the run.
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

impl EntryRun {
    /// Requires that the run lies within one word.
    #[inline(always)]
    fn to_word(self) -> EntryWord {
        EntryWord {
            bits: u64::MAX << (self.start % 64) & u64::MAX >> (self.end.wrapping_neg() % 64),
            certain: u64::MAX,
            block_index: self.block_index,
            word_index: self.start / 64,
            tag: self.tag,
            pending_tests: 0,
        }
    }
}

impl EntryWord {
    /// Applies the masks of the possible and of the certain matches of the condition with `test_bit`.
    #[inline(always)]
    fn apply_masks(&mut self, [possible, certain]: [u64; 2], test_bit: u32) {
        self.bits &= possible;
        self.certain &= certain;
        self.pending_tests |= test_bit * u32::from(self.bits & !certain != 0);
    }
}

/// Applies one filter to the entries of one shard, in any number of batches.
pub struct EntrySelector<'a> {
    live_rows: &'a RowSet,
    conditions: &'a [Expression<RowTest<'a>>],
    blocks: &'a [EntryBlock<'a>],
    /// `EntryColumns::flags` of each block. Empty for one without columns.
    flags: Vec<&'a [FlagWord]>,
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
        let get_flags =
            |block: &EntryBlock<'a>| (block.columns).map_or(&[][..], |columns| &columns.flags);
        let first_conditions = conditions.iter().take(MAX_RESOLVED_CONDITION_COUNT);
        Self {
            live_rows,
            conditions,
            blocks,
            flags: blocks.iter().map(get_flags).collect(),
            leaf_columns: first_conditions.map(resolve_columns).collect(),
        }
    }

    /// Sets `words` to the entries of `runs` whose rows are live and which the filter does not rule out. The
    /// result has no empty word and no order, and can have the entries of one run in several words. It
    /// overwrites `runs`. Call it in `run_vectorized`.
    #[inline(always)]
    pub fn select_entries(&self, runs: &mut [EntryRun], words: &mut Vec<EntryWord>) {
        let mut undecided_words = Vec::new();
        let first_columns = self.leaf_columns.first().and_then(Option::as_ref);
        words.clear();
        if let Some(columns) = first_columns {
            let (mut changed_runs, mut other_words) = (Vec::new(), Vec::new());
            columns.split_runs(runs, words, &mut changed_runs);
            self.split_runs(&mut changed_runs, &mut other_words, &mut undecided_words);
            let count = columns.narrow_words::<true>(&mut other_words, get_test_bit(0));
            words.extend_from_slice(&other_words[..count]);
        } else {
            self.split_runs(runs, words, &mut undecided_words);
        }
        let conditions = self.conditions.iter().enumerate();
        for (index, condition) in conditions.skip(usize::from(first_columns.is_some())) {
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
        if !self.conditions.is_empty() {
            self.take_uncertain_entries(words, &mut undecided_words);
        }
        self.test_entries(&mut undecided_words);
        words.append(&mut undecided_words);
    }

    /// Appends the changed entries of `runs` to `changed_words`, and the other live ones to `words`. This is
    /// the only read of the changed bits, which later writes set at any time.
    #[inline(never)]
    fn split_runs(
        &self,
        runs: &mut [EntryRun],
        words: &mut Vec<EntryWord>,
        changed_words: &mut Vec<EntryWord>,
    ) {
        let flags = &self.flags[..];
        let get_address = |run: &EntryRun| {
            (flags[run.block_index as usize].as_ptr()).wrapping_add(run.start as usize / 64)
        };
        visit_passes(
            runs,
            #[inline(always)]
            |runs| {
                words.reserve(runs.len());
                take_first_words(
                    runs,
                    #[inline(always)]
                    |runs, position| prefetch_ahead(runs, position, get_address),
                    #[inline(always)]
                    |run| {
                        let word = run.to_word();
                        let flags = get_flags(flags, &word);
                        let changed_bits = word.bits & flags.changed_bits.load(Relaxed);
                        if changed_bits != 0 {
                            changed_words.push(EntryWord {
                                bits: changed_bits,
                                pending_tests: u32::MAX,
                                ..word
                            });
                        }
                        if let bits @ 1.. = word.bits & flags.live_bits & !changed_bits {
                            words.push(EntryWord { bits, ..word });
                        }
                    },
                )
            },
        )
    }

    /// Removes the dead entries of `words`, and moves the uncertain ones to `undecided_words`.
    #[inline(always)]
    fn take_uncertain_entries(
        &self,
        words: &mut Vec<EntryWord>,
        undecided_words: &mut Vec<EntryWord>,
    ) {
        let (slots, flags, mut count) = (&mut words[..], &self.flags[..], 0);
        for position in 0..slots.len() {
            prefetch_ahead(slots, position, |word| {
                (flags[word.block_index as usize].as_ptr()).wrapping_add(word.word_index as usize)
            });
            let word = slots[position];
            let live_bits = word.bits & get_flags(flags, &word).live_bits;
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
        if words.is_empty() {
            return;
        }
        let mut entries = Vec::with_capacity(2 * words.len());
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

#[inline(always)]
fn get_flags<'a>(flags: &[&'a [FlagWord]], word: &EntryWord) -> &'a FlagWord {
    (flags[word.block_index as usize].get(word.word_index as usize)).unwrap_or(&UNKNOWN_FLAGS)
}

/// Calls `take_words`, which returns the result of `take_first_words`, until no run remains. Each pass
/// takes one word of each run, so no branch depends on the length of a run.
#[inline(always)]
fn visit_passes(mut runs: &mut [EntryRun], mut take_words: impl FnMut(&mut [EntryRun]) -> usize) {
    run_vectorized(
        #[inline(always)]
        move || {
            while !runs.is_empty() {
                let run_count = take_words(runs);
                runs = &mut runs[..run_count];
            }
        },
    )
}

/// Passes the part of each of `runs` in its first word to `visit_part`. Moves the other parts to the front,
/// and returns their number. `prefetch_runs` receives the position of the next run.
#[inline(always)]
fn take_first_words(
    runs: &mut [EntryRun],
    prefetch_runs: impl Fn(&[EntryRun], usize),
    mut visit_part: impl FnMut(EntryRun),
) -> usize {
    let mut run_count = 0;
    for position in 0..runs.len() {
        prefetch_runs(runs, position);
        let run = runs[position];
        let middle = (run.end - 1).min(run.start | 63) + 1;
        runs[run_count] = EntryRun {
            start: middle,
            ..run
        };
        run_count += usize::from(middle < run.end);
        visit_part(EntryRun { end: middle, ..run });
    }
    run_count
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
    /// `EntryColumns::changed_words`, if there are planes.
    changed_words: &'a [AtomicU64],
}

/// Like `prefetch_ahead`, for all planes. `locate_word` returns the block index and the word index of an item.
#[inline(always)]
fn prefetch_codes<T>(
    blocks: &[BlockPlanes],
    items: &[T],
    position: usize,
    locate_word: impl Fn(&T) -> (u32, u32),
) {
    prefetch_ahead(
        items,
        position,
        #[inline(always)]
        |item| {
            let (block_index, word_index) = locate_word(item);
            let planes = &blocks[block_index as usize];
            let get_address = |plane: &[CodeLine]| plane.as_ptr().wrapping_add(word_index as usize);
            (planes.later_planes.iter()).for_each(|plane| prefetch_address(get_address(plane)));
            get_address(planes.first_plane)
        },
    );
}

impl BlockPlanes<'_> {
    /// Returns the masks of the possible and of the certain matches in one word.
    #[inline(always)]
    fn match_word(&self, matchers: &[LineMatcher], word_index: usize) -> [u64; 2] {
        let Some(line) = self.first_plane.get(word_index) else {
            return [u64::MAX, 0];
        };
        let matcher = &matchers[self.matcher_index];
        let [mut possible, mut certain] = matcher.match_line(line);
        for plane in self.later_planes {
            let masks = matcher.match_line(&plane[word_index]);
            (possible, certain) = (possible | masks[0], certain | masks[1]);
        }
        [possible, certain]
    }
}

impl<'a> LeafColumns<'a> {
    fn new(test: &RowTest, blocks: &[EntryBlock<'a>]) -> Self {
        let (mut dictionaries, mut matchers) = (Vec::new(), Vec::new());
        let mut find_planes = |block: &EntryBlock<'a>| {
            let columns = block.columns?;
            let field = columns.find_field(test.get_field()?)?;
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
                changed_words: &columns.changed_words,
            })
        };
        let blocks =
            Vec::from_iter((blocks.iter()).map(|block| find_planes(block).unwrap_or_default()));
        Self { blocks, matchers }
    }

    /// Appends to `words` the entries of `runs` that the codes do not rule out, as those of the first
    /// condition. The parts of runs in a word with a changed entry go to `changed_runs` instead.
    #[inline(never)]
    fn split_runs(
        &self,
        runs: &mut [EntryRun],
        words: &mut Vec<EntryWord>,
        changed_runs: &mut Vec<EntryRun>,
    ) {
        let (blocks, matchers) = (&self.blocks[..], &self.matchers[..]);
        let locate_word = |run: &EntryRun| (run.block_index, run.start / 64);
        visit_passes(
            runs,
            #[inline(always)]
            |runs| {
                let mut words = Appender::new(words, runs.len());
                let mut changed_runs = Appender::new(changed_runs, runs.len());
                take_first_words(
                    runs,
                    #[inline(always)]
                    |runs, position| prefetch_codes(blocks, runs, position, locate_word),
                    #[inline(always)]
                    |run| {
                        let (planes, index) =
                            (&blocks[run.block_index as usize], run.start as usize / 64);
                        let summary = planes.changed_words.get(index / 64);
                        let summary = summary.map_or(u64::MAX, |bits| bits.load(Relaxed));
                        let has_changes = summary >> (index % 64) & 1 == 1;
                        changed_runs.push_if(has_changes, run);
                        let mut word = run.to_word();
                        word.apply_masks(planes.match_word(matchers, index), get_test_bit(0));
                        words.push_if(!has_changes & (word.bits != 0), word);
                    },
                )
            },
        )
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
        run_vectorized(
            #[inline(always)]
            move || {
                let mut count = 0;
                for position in 0..words.len() {
                    prefetch_codes(blocks, words, position, |word| {
                        (word.block_index, word.word_index)
                    });
                    let mut word = words[position];
                    let planes = &blocks[word.block_index as usize];
                    word.apply_masks(
                        planes.match_word(matchers, word.word_index as usize),
                        test_bit,
                    );
                    words[count] = word;
                    count += usize::from(!REMOVES_EMPTY || word.bits != 0);
                }
                count
            },
        )
    }
}
