//! The writes that a shard's log carries.

use liveshard_index::EncodedVector;
use liveshard_model::{
    ContentHash, Error, Filter, Payload, Point, PointChange, PointId, UpsertCondition, Vector,
    VectorName, format::deserialize_nested,
};
use serde::{Deserialize, Serialize};

/// One atomic, deterministic change of a shard. The variant order is part of the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardWrite {
    /// Replaces whole points. The last duplicate of an id is stored. The vectors must have been
    /// validated against the collection's schema.
    Upsert(Vec<PointWrite>),
    /// Changes each distinct id once.
    Change {
        ids: Vec<PointId>,
        /// If present, ids that are unknown or no longer match are skipped.
        filter: Option<Filter>,
        change: PointChange,
    },
    ConditionalUpsert {
        points: Vec<PointWrite>,
        condition: UpsertCondition,
    },
    /// Ignores the payloads in `points`.
    UpdateVectors {
        points: Vec<PointWrite>,
        /// If present, ids that are unknown or do not match are skipped.
        filter: Option<Filter>,
    },
    /// Each write sees the effects of the preceding ones. If one is not applied, none is.
    Batch(#[serde(deserialize_with = "deserialize_nested")] Vec<ShardWrite>),
    /// Since cluster version 2. Changes each point that still has the given version.
    ChangeVersions {
        points: Vec<(PointId, u64)>,
        /// `View::get_log_index` at the read of `points`. A restored point has a version from another
        /// log, which a write after this index can assign to it again.
        read_index: u64,
        change: PointChange,
    },
    /// Since cluster version 2. Also enforces `limits::MERGED_PAYLOAD_VALUE_COUNT`.
    WithValueLimit(#[serde(deserialize_with = "deserialize_nested")] Box<ShardWrite>),
}

impl ShardWrite {
    /// Counts a point once per mention.
    pub fn count_points(&self) -> usize {
        match self {
            Self::Upsert(points)
            | Self::ConditionalUpsert { points, .. }
            | Self::UpdateVectors { points, .. } => points.len(),
            Self::Change { ids, .. } => ids.len(),
            Self::ChangeVersions { points, .. } => points.len(),
            Self::Batch(writes) => writes.iter().map(Self::count_points).sum(),
            Self::WithValueLimit(write) => write.count_points(),
        }
    }

    /// Lists a point once per mention.
    pub fn list_ids(&self) -> Vec<PointId> {
        match self {
            Self::Upsert(points)
            | Self::ConditionalUpsert { points, .. }
            | Self::UpdateVectors { points, .. } => points.iter().map(|point| point.id).collect(),
            Self::Change { ids, .. } => ids.clone(),
            Self::ChangeVersions { points, .. } => points.iter().map(|&(id, _)| id).collect(),
            Self::Batch(writes) => writes.iter().flat_map(Self::list_ids).collect(),
            Self::WithValueLimit(write) => write.list_ids(),
        }
    }

    /// Removes the mentions of all other points. Each retained point gets the same change as before.
    pub fn retain_points(&mut self, is_retained: &impl Fn(PointId) -> bool) {
        match self {
            Self::Upsert(points)
            | Self::ConditionalUpsert { points, .. }
            | Self::UpdateVectors { points, .. } => points.retain(|point| is_retained(point.id)),
            Self::Change { ids, .. } => ids.retain(|&id| is_retained(id)),
            Self::ChangeVersions { points, .. } => points.retain(|&(id, _)| is_retained(id)),
            Self::Batch(writes) => {
                (writes.iter_mut()).for_each(|write| write.retain_points(is_retained))
            }
            Self::WithValueLimit(write) => write.retain_points(is_retained),
        }
    }

    /// Whether the write only deletes points, and so stores no new records.
    pub fn is_deletion(&self) -> bool {
        match self {
            Self::Change { change, .. } | Self::ChangeVersions { change, .. } => {
                *change == PointChange::Delete
            }
            Self::Batch(writes) => writes.iter().all(Self::is_deletion),
            Self::WithValueLimit(write) => write.is_deletion(),
            Self::Upsert(_) | Self::ConditionalUpsert { .. } | Self::UpdateVectors { .. } => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PointWrite {
    pub id: PointId,
    /// The names are distinct. A map has the same encoding, but needs over 1 kB per point.
    pub vectors: Vec<(VectorName, VectorWrite)>,
    pub payload: Payload,
}

impl PointWrite {
    /// The size of the sparse vectors and multi-vectors, which the schema does not determine.
    pub(crate) fn count_variable_bytes(&self) -> usize {
        (self.vectors.iter().map(|(_, write)| &write.vector))
            .filter(|vector| vector.as_sparse().is_some() || vector.is_multi())
            .map(|vector| size_of_val(&**vector))
            .sum()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorWrite {
    pub vector: Vector,
    /// The hash of a codebook and the vector's encoding under it. If it is absent, or the node
    /// lacks that codebook, the vector is scanned exactly until it is indexed in the background.
    pub encoding: Option<(ContentHash, EncodedVector)>,
}

/// Leaves every `encoding` empty.
impl From<Point> for PointWrite {
    fn from(point: Point) -> Self {
        let mut vectors = Vec::with_capacity(point.vectors.len());
        vectors.extend(point.vectors.into_iter().map(|(name, vector)| {
            (
                name,
                VectorWrite {
                    vector,
                    encoding: None,
                },
            )
        }));
        Self {
            id: point.id,
            vectors,
            payload: point.payload,
        }
    }
}

/// The same on every replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Applied,
    /// An update without a filter named this unknown id. Nothing changed.
    PointNotFound(PointId),
    /// The write would exceed a size limit. Nothing changed.
    Rejected(Error),
    /// A `ShardWrite::ChangeVersions` was applied, except to these points, which may have changed.
    Skipped(Vec<PointId>),
}
