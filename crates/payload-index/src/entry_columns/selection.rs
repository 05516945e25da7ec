//! Finds exactly the live entries that match a filter. The columns decide most of them, and the
//! field indexes the others, so the result does not depend on the state of the columns.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use liveshard_rows::{Row, RowSet, prefetch_address, retain_branchless, run_vectorized};

use super::{
    BATCH_LEN, EntryColumns, FlagWord,
    code_set::{CodeLine, CodeSet, CodeTest, LineMatcher},
    dictionary::{ABSENT_CODE, KeyDictionary, UNDECIDED_CODE},
    iterate_bits,
};
use crate::{
    BoundFilter, FieldIndex,
    expression::{Expression, Threshold},
    row_test::{FieldFlag, RowTest},
};

/// How many words ahead their codes are prefetched.
const PREFETCH_DISTANCE: usize = 32;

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
    pub bits: u64,
    pub block_index: u32,
    pub word_index: u32,
}

/// The entries of the `EntryWord` at `position` that the evaluated conditions allow.
#[derive(Clone, Copy)]
struct WordBounds {
    position: u32,
    block_index: u32,
    word_index: u32,
    possible: u64,
    /// Only its bits within `possible` have a meaning.
    certain: u64,
}

/// Clears the bits of the entries whose rows are not among `live_rows`, or that `filter` rules out.
/// The columns of `blocks` must have been encoded from the same set and indexes, in any earlier state.
pub fn retain_matching_entries(
    live_rows: &RowSet,
    filter: Option<&BoundFilter>,
    blocks: &[EntryBlock],
    words: &mut [EntryWord],
) {
    // For each word, the entries that match if they are live and unchanged, and those that may.
    let mut masks = Vec::from_iter(words.iter().map(|word| [word.bits; 2]));
    if let Some(filter) = filter {
        let mut bounds = Vec::from_iter(words.iter().zip(0..).map(|(word, position)| WordBounds {
            position,
            block_index: word.block_index,
            word_index: word.word_index,
            possible: word.bits,
            certain: u64::MAX,
        }));
        for condition in filter.expression.list_required_conditions() {
            condition.narrow_bounds(Threshold::Possible, blocks, &mut bounds);
            retain_branchless(&mut bounds, |bounds| bounds.possible != 0);
        }
        masks.fill([0; 2]);
        for bounds in &bounds {
            masks[bounds.position as usize] = [bounds.possible & bounds.certain, bounds.possible];
        }
    }
    let undecided_words = apply_flags(blocks, &masks, words);
    test_entries(live_rows, filter, blocks, &undecided_words, words);
}

/// Keeps the entries that certainly match. Returns the position of each word with entries that need
/// an exact test, and those entries.
fn apply_flags(
    blocks: &[EntryBlock],
    masks: &[[u64; 2]],
    words: &mut [EntryWord],
) -> Vec<(u32, u64)> {
    // A block without columns has only changed entries.
    let unknown_flags = FlagWord {
        live_bits: 0,
        changed_bits: u64::MAX.into(),
    };
    let flags = Vec::from_iter(blocks.iter().map(|block| {
        let columns = block.columns?;
        Some((&columns.flags[..], &columns.changed_words[..]))
    }));
    // Each element has the position of a word that may have a match, its entries and its flags.
    let mut pending = vec![(0, 0, &unknown_flags); words.len()];
    let mut pending_count = 0;
    for ((word, &[_, possible]), position) in words.iter_mut().zip(masks).zip(0_u32..) {
        let word_index = word.word_index as usize;
        let (flag_word, is_changed) = match flags[word.block_index as usize] {
            Some((flags, changed_words)) => {
                let changed_bits = changed_words[word_index / 64].load(Relaxed);
                (&flags[word_index], changed_bits >> (word_index % 64) & 1)
            }
            None => (&unknown_flags, 1),
        };
        pending[pending_count] = (position, std::mem::take(&mut word.bits), flag_word);
        pending_count += usize::from(possible | is_changed != 0);
    }
    let pending = &pending[..pending_count];
    (pending.iter().take(PREFETCH_DISTANCE)).for_each(|&(.., flags)| prefetch_address(flags));
    let mut undecided_words = Vec::with_capacity(pending_count);
    for (index, &(position, bits, flag_word)) in pending.iter().enumerate() {
        if let Some(&(.., later_flags)) = pending.get(index + PREFETCH_DISTANCE) {
            prefetch_address(later_flags);
        }
        let changed_bits = flag_word.changed_bits.load(Relaxed);
        let [certain, possible] =
            masks[position as usize].map(|mask| mask & flag_word.live_bits & !changed_bits);
        words[position as usize].bits = certain;
        undecided_words.push((position, possible & !certain | bits & changed_bits));
    }
    retain_branchless(&mut undecided_words, |(_, bits)| bits != 0);
    undecided_words
}

/// Adds those entries of `undecided_words` to `words` that the field indexes allow.
fn test_entries(
    live_rows: &RowSet,
    filter: Option<&BoundFilter>,
    blocks: &[EntryBlock],
    undecided_words: &[(u32, u64)],
    words: &mut [EntryWord],
) {
    // Each element has the position of a word, a bit, and the row of that entry.
    let (mut entries, mut matches) = (Vec::with_capacity(BATCH_LEN + 64), Vec::new());
    for (index, &(position, bits)) in undecided_words.iter().enumerate() {
        let word = words[position as usize];
        let rows = &blocks[word.block_index as usize].rows[64 * word.word_index as usize..];
        entries.extend(iterate_bits(bits).map(|bit| {
            prefetch_address(&rows[bit]);
            (position, bit as u32, &rows[bit])
        }));
        if entries.len() < BATCH_LEN && index + 1 < undecided_words.len() {
            continue;
        }
        matches.clear();
        matches.extend(entries.iter().map(|&(.., &row)| row));
        retain_branchless(&mut matches, |row| live_rows.contains(row));
        for condition in filter.map_or(&[][..], |filter| {
            filter.expression.list_required_conditions()
        }) {
            condition.retain_listed_matches(Threshold::Possible, &mut matches);
        }
        // The matches are a subsequence of the rows, and equal rows have equal results.
        let mut match_index = 0;
        for (position, bit, row) in entries.drain(..) {
            let is_match = matches.get(match_index) == Some(row);
            words[position as usize].bits |= u64::from(is_match) << bit;
            match_index += usize::from(is_match);
        }
    }
}

impl Expression<RowTest<'_>> {
    /// Intersects `words` with what the columns show of this expression.
    fn narrow_bounds(&self, threshold: Threshold, blocks: &[EntryBlock], words: &mut [WordBounds]) {
        let evaluate_operand = |operand: &Self, threshold, words: &[WordBounds]| {
            let mut results = words.to_vec();
            for result in &mut results {
                (result.possible, result.certain) = (u64::MAX, u64::MAX);
            }
            operand.narrow_bounds(threshold, blocks, &mut results);
            (results.into_iter()).map(|result| (result.possible, result.possible & result.certain))
        };
        match self {
            Self::Constant(truth) if threshold.is_met_by(*truth) => {}
            Self::Constant(_) => words.iter_mut().for_each(|word| word.possible = 0),
            Self::Leaf(test) => test.narrow_bounds(blocks, words),
            Self::Not(operand) => {
                let results = evaluate_operand(operand, !threshold, words);
                for (word, (possible, certain)) in words.iter_mut().zip(results) {
                    word.possible &= !certain;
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
                    word.possible &= possible;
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
            Self::Keys { ranges, .. } => return dictionary.translate_ranges(ranges),
            Self::Rows(_, Some((_, FieldFlag::Populated))) => CodeSet::from_range(0..ABSENT_CODE),
            _ => CodeSet::default(),
        };
        let mut possible = certain;
        possible.insert_range(UNDECIDED_CODE..UNDECIDED_CODE + 1);
        CodeTest { possible, certain }
    }

    fn narrow_bounds(&self, blocks: &[EntryBlock], words: &mut [WordBounds]) {
        let Some(index) = self.get_field() else {
            return words.iter_mut().for_each(|word| word.certain = 0);
        };
        let mut matchers: Vec<(&Arc<KeyDictionary>, LineMatcher)> = Vec::new();
        // The planes of each block, and the index of its matcher.
        let mut columns: Vec<(&[Box<[CodeLine]>], usize)> = vec![(&[], 0); blocks.len()];
        for (block, column) in blocks.iter().zip(&mut columns) {
            let Some(field) = block.columns.and_then(|columns| columns.find_field(index)) else {
                continue;
            };
            let mut dictionaries = matchers.iter().map(|&(dictionary, _)| dictionary);
            let position = dictionaries.position(|other| Arc::ptr_eq(other, &field.dictionary));
            *column = (&field.planes, position.unwrap_or(matchers.len()));
            if position.is_none() {
                let test = self.translate_to_codes(&field.dictionary);
                matchers.push((&field.dictionary, LineMatcher::new(test)));
            }
        }
        let prefetch_word = |word: &WordBounds| {
            for plane in columns[word.block_index as usize].0 {
                prefetch_address(plane.as_ptr().wrapping_add(word.word_index as usize));
            }
        };
        words.iter().take(PREFETCH_DISTANCE).for_each(prefetch_word);
        run_vectorized(
            #[inline(always)]
            || {
                for position in 0..words.len() {
                    if let Some(later) = words.get(position + PREFETCH_DISTANCE) {
                        prefetch_word(later);
                    }
                    let word = &mut words[position];
                    let (planes, matcher_index) = columns[word.block_index as usize];
                    let (mut possible, mut certain) = (u64::MAX * u64::from(planes.is_empty()), 0);
                    for plane in planes {
                        let line = &plane[word.word_index as usize];
                        let masks = matchers[matcher_index].1.match_line(line);
                        (possible, certain) = (possible | masks[0], certain | masks[1]);
                    }
                    word.possible &= possible;
                    word.certain &= certain;
                }
            },
        );
    }
}
