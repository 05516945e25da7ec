//! The stored layout of a vector, which the shard log and the peer messages share.
//!
//! | Kind | Encoding |
//! | --- | --- |
//! | Dense `f32` | A byte string of little-endian components |
//! | Any other, since cluster version 4 | The byte string `KIND_MARKER`, then a `VectorKind` |

use std::{fmt, marker::PhantomData, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{Datatype, SparseVector, Vector, vector::Shape};

/// Its length is no multiple of 4, so every earlier release refuses it.
const KIND_MARKER: &[u8] = &[0];

const _: () = assert!(
    cfg!(target_endian = "little"),
    "stored formats are little-endian"
);

/// The stored kinds other than dense `f32`. Append a variant for each, which borrows its arrays.
#[derive(Serialize, Deserialize)]
enum VectorKind<'a> {
    /// The little-endian words of a `SparseVector`.
    Sparse(#[serde(serialize_with = "serialize_bytes")] &'a [u8]),
    /// The little-endian components.
    Dense(
        Datatype,
        #[serde(serialize_with = "serialize_bytes")] &'a [u8],
    ),
    /// The dimension, and the little-endian components of all members.
    Multi(
        Datatype,
        u32,
        #[serde(serialize_with = "serialize_bytes")] &'a [u8],
    ),
}

fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let shape = self.get_shape();
        let bytes = &*get_datatype(shape).encode_components(self);
        match shape {
            Shape::Dense(Datatype::Float32) => StoredVector::Float32(bytes),
            Shape::Dense(datatype) => StoredVector::Other(VectorKind::Dense(datatype, bytes)),
            Shape::Sparse => StoredVector::Other(VectorKind::Sparse(bytes)),
            Shape::Multi {
                datatype,
                dimension,
            } => StoredVector::Other(VectorKind::Multi(datatype, dimension, bytes)),
        }
        .serialize(serializer)
    }
}

fn get_datatype(shape: Shape) -> Datatype {
    match shape {
        Shape::Dense(datatype) | Shape::Multi { datatype, .. } => datatype,
        Shape::Sparse => Datatype::Float32,
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, shape) = match StoredVector::deserialize(deserializer)? {
            StoredVector::Float32(bytes) => (bytes, Shape::Dense(Datatype::Float32)),
            StoredVector::Other(VectorKind::Sparse(bytes)) => (bytes, Shape::Sparse),
            StoredVector::Other(VectorKind::Dense(datatype, bytes)) => {
                (bytes, Shape::Dense(datatype))
            }
            StoredVector::Other(VectorKind::Multi(datatype, dimension, bytes)) => (
                bytes,
                Shape::Multi {
                    datatype,
                    dimension,
                },
            ),
        };
        let datatype = get_datatype(shape);
        if !bytes.len().is_multiple_of(datatype.get_component_bytes()) {
            return Err(Error::invalid_length(bytes.len(), &"whole components"));
        }
        let words: Arc<[f32]> = match datatype {
            // This allocates only once.
            Datatype::Float32 => bytes
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(f32::from_le_bytes)
                .collect(),
            _ => datatype.decode_components(bytes).into(),
        };
        match shape {
            Shape::Sparse if SparseVector::parse_words(&words).is_none() => Err(Error::custom(
                "expected a sparse vector with ascending indexes",
            )),
            Shape::Multi { dimension, .. }
                if words.is_empty() || !words.len().is_multiple_of(dimension as usize) =>
            {
                Err(Error::invalid_length(
                    words.len(),
                    &"a positive multiple of the dimension",
                ))
            }
            _ => Ok(Self::from_shape(words, shape)),
        }
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum StoredVector<'a, K> {
    Float32(&'a [u8]),
    Other(K),
}

/// A plain slice would be serialized one byte at a time.
struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<K: Serialize> Serialize for StoredVector<'_, K> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Float32(bytes) => (ByteString(bytes),).serialize(serializer),
            Self::Other(kind) => (ByteString(KIND_MARKER), kind).serialize(serializer),
        }
    }
}

impl<'de, K: Deserialize<'de>> Deserialize<'de> for StoredVector<'de, K> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, VectorVisitor(PhantomData))
    }
}

struct VectorVisitor<K>(PhantomData<K>);

impl<'de, K: Deserialize<'de>> Visitor<'de> for VectorVisitor<K> {
    type Value = StoredVector<'de, K>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a vector")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let vector = match elements.next_element::<&[u8]>()? {
            Some(KIND_MARKER) => elements.next_element()?.map(StoredVector::Other),
            bytes => bytes.map(StoredVector::Float32),
        };
        vector.ok_or_else(|| Error::custom("the vector is truncated"))
    }
}
