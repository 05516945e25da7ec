//! Dense and sparse vectors. `format/vector.rs` has their stored layouts.

use std::{iter, ops::Deref, sync::Arc};

use crate::{Error, Result, limits};

/// A vector that is cheap to clone.
///
/// It dereferences to the 32-bit words of its record, so code that only measures or copies vectors
/// handles both kinds. Those are the components of a dense vector, or the layout of [`SparseVector`].
#[derive(Clone, Debug)]
pub struct Vector {
    words: Arc<[f32]>,
    is_sparse: bool,
}

/// A view of the words `[len, indexes.., values..]`. The indexes ascend strictly.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SparseVector<'a> {
    pub indexes: &'a [u32],
    pub values: &'a [f32],
}

impl<'a> SparseVector<'a> {
    /// `words` must be the record of a sparse vector.
    pub fn from_words(words: &'a [f32]) -> Self {
        let (indexes, values) = words[1..].split_at(words.len() / 2);
        let indexes = bytemuck::cast_slice(indexes);
        Self { indexes, values }
    }

    /// Returns `None` unless `words` have the layout of a sparse vector.
    pub fn parse_words(words: &'a [f32]) -> Option<Self> {
        let len = words.first()?.to_bits() as usize;
        (words.len() == Self::count_words(len))
            .then(|| Self::from_words(words))
            .filter(|vector| vector.indexes.is_sorted_by(|left, right| left < right))
    }

    pub const fn count_words(len: usize) -> usize {
        1 + 2 * len
    }

    pub fn iterate_elements(self) -> impl Iterator<Item = (u32, f32)> + Clone + use<'a> {
        iter::zip(self.indexes.iter().copied(), self.values.iter().copied())
    }
}

impl Vector {
    /// Sorts the elements of a client's sparse vector by index.
    pub fn from_sparse(indexes: &[u32], values: &[f32]) -> Result<Self> {
        if indexes.len() != values.len() {
            return Err(Error::OutOfRange(format!(
                "a sparse vector must have as many `values` as `indices` ({}), got {}",
                indexes.len(),
                values.len()
            )));
        }
        limits::SPARSE_ELEMENT_COUNT.check_value(indexes.len())?;
        let mut elements = Vec::from_iter(SparseVector { indexes, values }.iterate_elements());
        elements.sort_unstable_by_key(|(index, _)| *index);
        if let Some(pair) = elements.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(Error::OutOfRange(format!(
                "the `indices` of a sparse vector must be unique, got {} twice",
                pair[0].0
            )));
        }
        Ok(Self::from_sorted_elements(&elements))
    }

    /// The indexes of `elements` must ascend strictly.
    pub fn from_sorted_elements(elements: &[(u32, f32)]) -> Self {
        let indexes = elements.iter().map(|(index, _)| *index);
        let words = (iter::once(elements.len() as u32).chain(indexes))
            .map(f32::from_bits)
            .chain(elements.iter().map(|(_, value)| *value));
        Self::from_words(words.collect(), true)
    }

    /// `words` must be the record of a vector of that kind.
    pub fn from_words(words: Arc<[f32]>, is_sparse: bool) -> Self {
        Self { words, is_sparse }
    }

    pub fn as_sparse(&self) -> Option<SparseVector<'_>> {
        (self.is_sparse).then(|| SparseVector::from_words(&self.words))
    }
}

/// The bits of an index can be those of a NaN, so the words of sparse vectors are not compared.
impl PartialEq for Vector {
    fn eq(&self, other: &Self) -> bool {
        self.as_sparse() == other.as_sparse() && (self.is_sparse || self.words == other.words)
    }
}

impl Deref for Vector {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.words
    }
}

impl From<Vec<f32>> for Vector {
    fn from(components: Vec<f32>) -> Self {
        Self::from_words(components.into(), false)
    }
}

impl From<&[f32]> for Vector {
    fn from(components: &[f32]) -> Self {
        Self::from_words(components.into(), false)
    }
}

impl FromIterator<f32> for Vector {
    fn from_iter<I: IntoIterator<Item = f32>>(components: I) -> Self {
        Self::from_words(components.into_iter().collect(), false)
    }
}
