//! Point reads and writes, independent of the protocol that carried them.

use serde::{Deserialize, Serialize};

use crate::{
    Filter, JsonPath, MatchValue, PayloadSelector, PayloadUpdate, Point, PointId, Record,
    VectorName,
};

#[derive(Clone, Debug, PartialEq)]
pub enum WriteRequest {
    /// Replaces whole points. The last duplicate of an id is stored.
    Upsert(Vec<Point>),
    Change {
        selector: PointSelector,
        change: PointChange,
    },
    /// Like `Upsert`, but skips each point that `condition` excludes.
    ConditionalUpsert {
        points: Vec<Point>,
        condition: UpsertCondition,
    },
    /// Sets the given vectors of stored points, and ignores the payloads in `points`. With a
    /// `filter`, points that do not match are skipped. An unknown id fails with `Error::NotFound`.
    UpdateVectors {
        points: Vec<Point>,
        filter: Option<Filter>,
    },
    /// Operations, none of them a batch, that each shard applies in order. Consecutive operations
    /// without a `PointSelector::Filter` are atomic per shard.
    Batch(Vec<WriteRequest>),
}

impl WriteRequest {
    /// Counts the operations with a `PointSelector::Filter`.
    pub fn count_filtered_operations(&self) -> usize {
        match self {
            Self::Change { selector, .. } => matches!(selector, PointSelector::Filter(_)).into(),
            Self::Batch(operations) => operations.iter().map(Self::count_filtered_operations).sum(),
            Self::Upsert(_) | Self::ConditionalUpsert { .. } | Self::UpdateVectors { .. } => 0,
        }
    }
}

/// Evaluated atomically with the write, against the state before the operation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpsertCondition {
    /// Whether a point with an unknown id is stored.
    pub allows_insert: bool,
    /// The stored points that may be replaced. `None` allows no replacement.
    pub update_filter: Option<Filter>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum PointSelector {
    Ids(Vec<PointId>),
    Filter(Filter),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PointChange {
    /// Ignores an unknown id.
    Delete,
    /// Fails with `Error::NotFound` for an unknown id in `PointSelector::Ids`.
    UpdatePayload(PayloadUpdate),
    /// Fails with `Error::NotFound` for an unknown id in `PointSelector::Ids`.
    DeleteVectors(Vec<VectorName>),
}

impl PointChange {
    /// Returns the size of the payload values that the change sets in each point.
    pub fn get_value_bytes(&self) -> usize {
        match self {
            Self::UpdatePayload(update) => update.get_value_bytes(),
            Self::Delete | Self::DeleteVectors(_) => 0,
        }
    }
}

/// The parts of a point that a read returns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Projection {
    pub payload: PayloadSelector,
    pub vectors: VectorSelector,
}

impl Projection {
    pub fn from_vector_name(name: &str) -> Self {
        Self {
            payload: PayloadSelector::None,
            vectors: VectorSelector::Include(vec![name.into()]),
        }
    }

    /// Removes the unselected parts of `record`, which was read with its whole payload.
    pub fn project_record(&self, record: &mut Record) {
        record.payload = record
            .payload
            .as_ref()
            .and_then(|payload| self.payload.project_payload(payload));
        self.vectors.remove_unselected_vectors(record);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum VectorSelector {
    #[default]
    None,
    All,
    Include(Vec<VectorName>),
}

impl VectorSelector {
    pub fn is_selected(&self, name: &str) -> bool {
        match self {
            Self::None => false,
            Self::All => true,
            Self::Include(names) => names.iter().any(|other| other == name),
        }
    }

    pub fn remove_unselected_vectors(&self, record: &mut Record) {
        match (self, &mut record.vectors) {
            (Self::None, vectors) => *vectors = None,
            (Self::Include(names), Some(vectors)) => vectors.retain(|name, _| names.contains(name)),
            _ => {}
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScrollRequest {
    pub filter: Filter,
    /// The inclusive lower bound of the ids returned.
    pub start_id: Option<PointId>,
    pub limit: usize,
    pub projection: Projection,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ScrollPage {
    pub records: Vec<Record>,
    pub next_start_id: Option<PointId>,
}

/// The `limit` most frequent values at `key`, which must have a keyword, integer, bool or uuid index.
#[derive(Clone, Debug, PartialEq)]
pub struct FacetRequest {
    pub key: JsonPath,
    pub filter: Filter,
    pub limit: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FacetHit {
    pub value: MatchValue,
    pub point_count: u64,
}
