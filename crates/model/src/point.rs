//! Points: an id, named vectors and a payload.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Payload, Vector};

/// The derived order is the scroll order: integers before UUIDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PointId {
    Integer(u64),
    Uuid(Uuid),
}

impl PointId {
    /// The position of the id in the hash space that shards divide into contiguous ranges.
    /// Stored data depends on this function, so its values must never change.
    pub fn compute_hash(self) -> u64 {
        match self {
            Self::Integer(value) => mix_bits(value),
            Self::Uuid(uuid) => {
                let (high, low) = uuid.as_u64_pair();
                mix_bits(mix_bits(high) ^ low)
            }
        }
    }
}

/// One step of the SplitMix64 generator.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl fmt::Display for PointId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(value) => value.fmt(formatter),
            Self::Uuid(uuid) => uuid.fmt(formatter),
        }
    }
}

/// The unnamed vector has the name `""`.
pub type VectorName = String;

/// A point may omit any vector of its collection.
pub type NamedVectors = BTreeMap<VectorName, Vector>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub id: PointId,
    pub vectors: NamedVectors,
    pub payload: Payload,
}

/// One version of a stored point. A part that the request did not select is `None`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub id: PointId,
    /// The index, in its shard's log, of the last entry that changed the point.
    pub version: u64,
    pub payload: Option<Payload>,
    pub vectors: Option<NamedVectors>,
    /// Present in the result of a `QueryTarget::FieldOrder`.
    pub order_value: Option<OrderValue>,
}

impl Record {
    pub fn find_vector(&self, name: &str) -> Option<&Vector> {
        self.vectors.as_ref()?.get(name)
    }
}

/// A datetime is an `Integer` of microseconds since the Unix epoch. The values of one result have
/// the same variant, and the derived order is meaningful only for those.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum OrderValue {
    Integer(i64),
    Float(f64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoredRecord {
    /// The exact similarity or distance, as clients see it.
    pub score: f32,
    pub record: Record,
}
