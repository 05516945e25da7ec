//! Point reads and writes, independent of the protocol that carried them.

use serde::{Deserialize, Serialize};

use crate::{
    Error, Filter, JsonPath, MatchValue, OrderValue, PayloadSelector, PayloadUpdate, Point,
    PointId, Record, Result, ScoredRecord, Vector, VectorName,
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
    /// `filter`, ids that are unknown or do not match are skipped. Without one, an unknown id fails
    /// with `Error::NotFound`.
    UpdateVectors {
        points: Vec<Point>,
        filter: Option<Filter>,
    },
    /// Operations, none of them a batch, that each shard applies in order. Consecutive operations
    /// without a `PointSelector::Filter` are atomic per shard.
    Batch(Vec<WriteRequest>),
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

/// The parts of a point that a read returns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Projection {
    pub payload: PayloadSelector,
    pub vectors: VectorSelector,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum VectorSelector {
    #[default]
    None,
    All,
    Include(Vec<VectorName>),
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

#[derive(Clone, Debug, PartialEq)]
pub struct QueryRequest {
    pub target: QueryTarget,
    pub vector_name: VectorName,
    pub filter: Filter,
    pub limit: usize,
    pub offset: usize,
    /// Exclusive: a lower bound for similarities and an upper bound for distances.
    pub score_threshold: Option<f32>,
    pub effort: SearchEffort,
    pub projection: Projection,
}

#[derive(Clone, Debug, PartialEq)]
pub enum QueryTarget {
    Nearest(VectorInput),
    /// The neighbors of `2 * mean(positive) - mean(negative)`, or of `mean(positive)` if `negative`
    /// is empty.
    Recommend {
        positive: Vec<VectorInput>,
        negative: Vec<VectorInput>,
    },
    /// The nearest `candidate_count` points, in the order of maximal marginal relevance.
    Mmr {
        input: VectorInput,
        /// From 0 (only relevance counts) to 1 (only dissimilarity to earlier results counts).
        diversity: f32,
        /// Defaults to `limit`.
        candidate_count: Option<usize>,
    },
    /// Points in id order.
    IdOrder,
    /// Points in the order of a payload field and then of their ids, once per distinct value.
    FieldOrder(OrderBy),
}

impl QueryTarget {
    pub fn from_vector(vector: Vector) -> Self {
        Self::Nearest(VectorInput::Vector(vector))
    }

    /// Returns the ids of the inputs that are stored points.
    pub fn list_input_ids(&self) -> Vec<PointId> {
        let get_id = |input: &VectorInput| match input {
            VectorInput::Vector(_) => None,
            VectorInput::Point(id) => Some(*id),
        };
        match self {
            Self::Nearest(input) | Self::Mmr { input, .. } => Vec::from_iter(get_id(input)),
            Self::Recommend { positive, negative } => {
                positive.iter().chain(negative).filter_map(get_id).collect()
            }
            Self::IdOrder | Self::FieldOrder(_) => Vec::new(),
        }
    }

    /// Replaces each input that is a stored point with its vector `vector_name` in `records`.
    pub fn resolve_inputs(&mut self, records: &[Record], vector_name: &str) -> Result<()> {
        for input in self.iterate_inputs_mut() {
            if let VectorInput::Point(id) = *input {
                let record = records.iter().find(|record| record.id == id);
                let record = record.ok_or_else(|| Error::from_unknown_point(id))?;
                let vector = record.find_vector(vector_name).ok_or_else(|| {
                    Error::NotFound(format!("Point {id} has no vector named {vector_name:?}"))
                })?;
                *input = VectorInput::Vector(vector.clone());
            }
        }
        Ok(())
    }

    pub(crate) fn iterate_inputs_mut(&mut self) -> impl Iterator<Item = &mut VectorInput> {
        let lists: [&mut [VectorInput]; 2] = match self {
            Self::Nearest(input) | Self::Mmr { input, .. } => {
                [std::slice::from_mut(input), &mut []]
            }
            Self::Recommend { positive, negative } => [positive, negative],
            Self::IdOrder | Self::FieldOrder(_) => [&mut [], &mut []],
        };
        lists.into_iter().flatten()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum VectorInput {
    Vector(Vector),
    /// The vector of a stored point. The result excludes that point.
    Point(PointId),
}

/// `key` must have an integer, float or datetime index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderBy {
    pub key: JsonPath,
    pub is_descending: bool,
    /// Inclusive.
    pub start_value: Option<OrderValue>,
}

/// The best `query.limit` groups of hits that share a string or an integer at `key`.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupRequest {
    /// Its `offset` must be 0.
    pub query: QueryRequest,
    pub key: JsonPath,
    pub group_size: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PointGroup {
    pub value: MatchValue,
    /// Best first, and never empty.
    pub hits: Vec<ScoredRecord>,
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchEffort {
    #[default]
    Default,
    /// The client's `hnsw_ef`. The value 100 equals `Default`.
    Scaled(u32),
    Exact,
}
