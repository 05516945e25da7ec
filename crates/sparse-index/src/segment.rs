//! Immutable posting lists.

use std::{convert::identity, ops::Range};

use itertools::Itertools;
use liveshard_model::SparseVector;
use liveshard_rows::{Row, prefetch_address};

use crate::directory::Directory;

/// The number of consecutive postings with one maximum. A block may span several lists.
const BLOCK_LEN: usize = 64;

/// The arrays that a file stores. A vector's ordinal is its position in `rows`.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Postings {
    pub rows: Vec<Row>,
    /// The index of each list, in ascending order.
    pub indexes: Vec<u32>,
    /// The position in `ordinals` and `values` after each list. No list is empty.
    pub list_ends: Vec<u32>,
    /// Ascends within each list.
    pub ordinals: Vec<u32>,
    pub values: Vec<f32>,
}

impl Postings {
    fn with_capacity(posting_count: usize) -> Self {
        Self {
            ordinals: Vec::with_capacity(posting_count),
            values: Vec::with_capacity(posting_count),
            ..Self::default()
        }
    }

    /// Postings must arrive in the order of `(index, ordinal)`.
    #[inline]
    fn push_posting(&mut self, index: u32, ordinal: u32, value: f32) {
        self.ordinals.push(ordinal);
        self.values.push(value);
        if self.indexes.last() == Some(&index) {
            *self.list_ends.last_mut().expect("each list has an end") += 1;
        } else {
            self.indexes.push(index);
            self.list_ends.push(self.ordinals.len() as u32);
        }
    }

    fn list_empty_ordinals(&self) -> Vec<u32> {
        let mut is_empty = vec![true; self.rows.len()];
        for &ordinal in &self.ordinals {
            is_empty[ordinal as usize] = false;
        }
        let mut ordinals = Vec::from_iter(
            is_empty
                .into_iter()
                .positions(identity)
                .map(|ordinal| ordinal as u32),
        );
        ordinals.shrink_to_fit();
        ordinals
    }

    pub fn get_list_range(&self, list_position: usize) -> Range<usize> {
        let start = (list_position.checked_sub(1)).map_or(0, |previous| self.list_ends[previous]);
        start as usize..self.list_ends[list_position] as usize
    }
}

/// The vectors of distinct rows, as one posting list per index.
#[derive(Debug, PartialEq)]
pub struct Segment {
    pub(crate) postings: Postings,
    directory: Directory,
    /// The highest magnitude of each block of values.
    block_maxima: Vec<f32>,
    /// All ordinals, in the order of their rows.
    pub(crate) sorted_ordinals: Vec<u32>,
    /// The vectors without a posting, in ascending order.
    pub(crate) empty_ordinals: Vec<u32>,
}

impl Segment {
    /// The peak memory of building or merging, per unit of [`Self::get_size`], if no index repeats.
    pub const MAX_BYTES_PER_UNIT: usize = 32;

    pub(crate) fn new(mut postings: Postings) -> Self {
        for array in [
            &mut postings.indexes,
            &mut postings.list_ends,
            &mut postings.ordinals,
        ] {
            array.shrink_to_fit();
        }
        postings.values.shrink_to_fit();
        let mut sorted_ordinals = Vec::from_iter(0..postings.rows.len() as u32);
        sorted_ordinals.sort_by_key(|&ordinal| postings.rows[ordinal as usize]);
        Self {
            block_maxima: postings
                .values
                .chunks(BLOCK_LEN)
                .map(find_max_magnitude)
                .collect(),
            directory: Directory::new(&postings.indexes),
            sorted_ordinals,
            empty_ordinals: postings.list_empty_ordinals(),
            postings,
        }
    }

    pub fn from_vectors<'a>(vectors: impl IntoIterator<Item = (Row, SparseVector<'a>)>) -> Self {
        let (mut rows, mut elements) = (Vec::new(), Vec::new());
        for (ordinal, (row, vector)) in (0..).zip(vectors) {
            rows.push(row);
            elements
                .extend((vector.iterate_elements()).map(|(index, value)| (index, ordinal, value)));
        }
        elements.sort_unstable_by_key(|&(index, ordinal, _)| {
            u64::from(index) << 32 | u64::from(ordinal)
        });
        let mut postings = Postings::with_capacity(elements.len());
        for (index, ordinal, value) in elements {
            postings.push_posting(index, ordinal, value);
        }
        Self::new(Postings { rows, ..postings })
    }

    /// Concatenates the vectors of `segments` for which `is_retained(segment position, ordinal)` holds.
    pub(crate) fn merge_segments(
        segments: &[&Self],
        is_retained: impl Fn(usize, u32) -> bool,
    ) -> Self {
        let (mut rows, mut inputs, mut posting_count) = (Vec::new(), Vec::new(), 0);
        for (position, Self { postings, .. }) in segments.iter().enumerate() {
            let first_ordinal = rows.len();
            let new_ordinals = Vec::from_iter((0..).zip(&postings.rows).map(|(ordinal, &row)| {
                is_retained(position, ordinal).then(|| {
                    rows.push(row);
                    rows.len() as u32 - 1
                })
            }));
            if rows.len() > first_ordinal {
                let is_posting_retained =
                    |ordinal: &&u32| new_ordinals[**ordinal as usize].is_some();
                posting_count += match rows.len() - first_ordinal == new_ordinals.len() {
                    true => postings.ordinals.len(),
                    false => postings.ordinals.iter().filter(is_posting_retained).count(),
                };
                inputs.push((postings, new_ordinals));
            }
        }
        let lists = inputs
            .iter()
            .enumerate()
            .map(|(input_position, (input, _))| {
                let indexes = input.indexes.iter().enumerate();
                indexes.map(move |(list_position, &index)| (index, input_position, list_position))
            });
        let mut postings = Postings::with_capacity(posting_count);
        for (index, input_position, list_position) in lists.kmerge() {
            let (input, new_ordinals) = &inputs[input_position];
            let range = input.get_list_range(list_position);
            for (&ordinal, &value) in input.ordinals[range.clone()]
                .iter()
                .zip(&input.values[range])
            {
                if let Some(ordinal) = new_ordinals[ordinal as usize] {
                    postings.push_posting(index, ordinal, value);
                }
            }
        }
        Self::new(Postings { rows, ..postings })
    }

    /// In the order in which they were added.
    pub fn get_rows(&self) -> &[Row] {
        &self.postings.rows
    }

    /// The number of postings plus that of the vectors, which may be empty.
    pub fn get_size(&self) -> usize {
        self.postings.ordinals.len() + self.postings.rows.len()
    }

    /// A posting, a vector and a list each take two words of 4 bytes. A list has a byte in the directory.
    pub fn estimate_resident_bytes(&self) -> usize {
        let list_count = self.postings.indexes.len();
        2 * size_of::<u32>() * (self.get_size() + list_count)
            + list_count
            + size_of_val(&*self.empty_ordinals)
    }

    pub(crate) fn find_ordinal(&self, row: Row) -> Option<u32> {
        let get_row = |&ordinal: &u32| self.postings.rows[ordinal as usize];
        let position = self.sorted_ordinals.binary_search_by_key(&row, get_row);
        Some(self.sorted_ordinals[position.ok()?])
    }

    /// Returns the positions of the postings of each of `indexes`. Their cache misses overlap.
    pub(crate) fn find_lists(&self, indexes: &[u32]) -> impl Iterator<Item = Range<usize>> {
        let postings = &self.postings;
        (indexes.iter()).for_each(|&index| self.directory.prefetch_bucket(index));
        for &index in indexes {
            let start = self.directory.find_positions(index).start;
            prefetch_address(postings.indexes.as_ptr().wrapping_add(start));
            prefetch_address(postings.list_ends.as_ptr().wrapping_add(start));
        }
        indexes.iter().map(move |index| {
            let positions = self.directory.find_positions(*index);
            let offset = postings.indexes[positions.clone()].binary_search(index);
            offset.map_or(0..0, |offset| {
                postings.get_list_range(positions.start + offset)
            })
        })
    }

    /// Returns an upper bound of the magnitudes of the values at `positions`.
    #[inline(always)]
    pub(crate) fn compute_value_bound(&self, positions: Range<usize>) -> f32 {
        find_max_magnitude(match positions.len() <= BLOCK_LEN / 2 {
            true => &self.postings.values[positions],
            false => {
                &self.block_maxima[positions.start / BLOCK_LEN..positions.end.div_ceil(BLOCK_LEN)]
            }
        })
    }
}

/// Magnitudes have the order of their bits, and the compiler vectorizes a maximum of integers.
#[inline(always)]
fn find_max_magnitude(values: &[f32]) -> f32 {
    f32::from_bits((values.iter()).fold(0, |max_bits, value| max_bits.max(value.abs().to_bits())))
}
