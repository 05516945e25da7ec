//! Point reads and writes, independent of the protocol that carried them.

use serde::{Deserialize, Serialize};

use crate::{Filter, PayloadSelector, PayloadUpdate, Point, PointId, Record, Vector, VectorName};

#[derive(Clone, Debug, PartialEq)]
pub enum WriteRequest {
    /// Replaces whole points. The last duplicate of an id is stored.
    Upsert(Vec<Point>),
    Change {
        selector: PointSelector,
        change: PointChange,
    },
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
    Vector(Vector),
    /// The neighbors of a stored point, excluding that point.
    Point(PointId),
    /// Points in id order, with the score 0.
    IdOrder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchEffort {
    #[default]
    Default,
    /// The client's `hnsw_ef`. The value 100 equals `Default`.
    Scaled(u32),
    Exact,
}
