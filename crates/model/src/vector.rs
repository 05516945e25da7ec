//! Dense vectors, sparse vectors and multi-vectors. `format/vector.rs` has their stored layouts.

use std::{iter, ops::Deref, slice::Chunks, sync::Arc};

use crate::{Datatype, Error, Result, VectorParams, limits};

/// A vector that is cheap to clone.
///
/// It dereferences to 32-bit words, so code that only measures or copies vectors handles all kinds.
/// Those are the components of a dense vector or of the concatenated members of a multi-vector, or
/// the layout of [`SparseVector`].
#[derive(Clone, Debug)]
pub struct Vector {
    words: Arc<[f32]>,
    shape: Shape,
}

/// A `Datatype` represents all components exactly, and determines their encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    Dense(Datatype),
    Sparse,
    Multi { datatype: Datatype, dimension: u32 },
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
        Self::from_shape(words.collect(), Shape::Sparse)
    }

    /// Splits `components` into the `member_count` members of a client's multi-vector.
    pub fn from_multi(components: Vec<f32>, member_count: usize) -> Result<Self> {
        limits::MULTI_VECTOR_LEN.check_value(member_count)?;
        limits::MULTI_VECTOR_COMPONENT_COUNT.check_value(components.len())?;
        if !components.len().is_multiple_of(member_count) {
            return Err(Error::OutOfRange(format!(
                "the total size of a multi-vector must be a multiple of its {member_count} vectors, got {}",
                components.len()
            )));
        }
        let shape = Shape::Multi {
            datatype: Datatype::Float32,
            dimension: (components.len() / member_count) as u32,
        };
        Ok(Self::from_shape(components.into(), shape))
    }

    /// Concatenates the members of a client's multi-vector.
    pub fn from_members(members: &[impl AsRef<[f32]>]) -> Result<Self> {
        let members = Vec::from_iter(members.iter().map(AsRef::as_ref));
        (members.iter()).try_for_each(|member| check_member(members[0].len(), member.len()))?;
        Self::from_multi(members.concat(), members.len())
    }

    /// `words` must have the layout of `params`, and values that its datatype represents exactly.
    pub fn from_words(words: Arc<[f32]>, params: VectorParams) -> Self {
        let shape = match params.sparse {
            Some(_) => Shape::Sparse,
            None if params.is_multi => Shape::Multi {
                datatype: params.datatype,
                dimension: params.dimension as u32,
            },
            None => Shape::Dense(params.datatype),
        };
        Self::from_shape(words, shape)
    }

    pub(crate) fn from_shape(words: Arc<[f32]>, shape: Shape) -> Self {
        Self { words, shape }
    }

    pub(crate) fn get_shape(&self) -> Shape {
        self.shape
    }

    pub fn as_sparse(&self) -> Option<SparseVector<'_>> {
        (self.shape == Shape::Sparse).then(|| SparseVector::from_words(&self.words))
    }

    pub fn is_multi(&self) -> bool {
        matches!(self.shape, Shape::Multi { .. })
    }

    /// The length of a dense vector, or of each member of a multi-vector.
    pub fn get_dimension(&self) -> usize {
        match self.shape {
            Shape::Multi { dimension, .. } => dimension as usize,
            Shape::Dense(_) | Shape::Sparse => self.words.len(),
        }
    }

    /// A dense vector is its own only member. The vector must not be sparse.
    pub fn iterate_members(&self) -> Chunks<'_, f32> {
        self.words.chunks(self.get_dimension().max(1))
    }
}

/// Validates the length of a member of a client's multi-vector, whose first member has `first_len`.
pub fn check_member(first_len: usize, len: usize) -> Result<()> {
    match len {
        0 => Err(Error::OutOfRange(
            "in a multi-vector, all vectors must be non-empty".into(),
        )),
        _ if len != first_len => Err(Error::OutOfRange(format!(
            "in a multi-vector, all vectors must have the same dimension, found vector with dimension {len} after {first_len}"
        ))),
        _ => Ok(()),
    }
}

/// Ignores the datatype. The bits of an index can be those of a NaN, so the words of sparse vectors
/// are not compared.
impl PartialEq for Vector {
    fn eq(&self, other: &Self) -> bool {
        let get_layout = |vector: &Self| (vector.is_multi(), vector.get_dimension());
        get_layout(self) == get_layout(other)
            && self.as_sparse() == other.as_sparse()
            && (self.shape == Shape::Sparse || self.words == other.words)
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
        Self::from_shape(components.into(), Shape::Dense(Datatype::Float32))
    }
}

impl From<&[f32]> for Vector {
    fn from(components: &[f32]) -> Self {
        Self::from_shape(components.into(), Shape::Dense(Datatype::Float32))
    }
}

impl FromIterator<f32> for Vector {
    fn from_iter<I: IntoIterator<Item = f32>>(components: I) -> Self {
        Self::from_shape(
            components.into_iter().collect(),
            Shape::Dense(Datatype::Float32),
        )
    }
}
