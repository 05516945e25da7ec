//! Queries: reads that rank points.

use serde::{Deserialize, Serialize};

use crate::{
    Error, Filter, Formula, JsonPath, MatchValue, OrderValue, PointId, Projection, Record, Result,
    ScoredRecord, Vector, VectorName,
};

#[derive(Clone, Debug, PartialEq)]
pub struct QueryRequest {
    pub target: QueryTarget,
    /// If there are any, `target` ranks only their hits. `filter` also applies to them, and their
    /// `offset` and `projection` must be the defaults.
    pub prefetches: Vec<QueryRequest>,
    pub vector_name: VectorName,
    pub filter: Filter,
    pub limit: usize,
    pub offset: usize,
    /// Exclusive: a lower bound for similarities and an upper bound for distances. For a fusion or
    /// a formula, it is an inclusive lower bound.
    pub score_threshold: Option<f32>,
    pub effort: SearchEffort,
    /// The points over which the `idf` modifier of a sparse vector counts. Defaults to all.
    pub idf_corpus: Option<Box<Filter>>,
    pub projection: Projection,
}

impl QueryRequest {
    /// A query of all points by the unnamed vector, which returns only ids and scores.
    pub fn new(target: QueryTarget, limit: usize) -> Self {
        Self {
            target,
            prefetches: Vec::new(),
            vector_name: VectorName::new(),
            filter: Filter::default(),
            limit,
            offset: 0,
            score_threshold: None,
            effort: SearchEffort::Default,
            idf_corpus: None,
            projection: Projection::default(),
        }
    }

    /// Returns the target and the vector name of this query and of its direct and indirect prefetches.
    pub fn iterate_targets_mut(&mut self) -> impl Iterator<Item = (&mut QueryTarget, &str)> + Send {
        let (mut root, mut prefetches) = (Some(self), Vec::new());
        std::iter::from_fn(move || {
            let stage = root.take().or_else(|| prefetches.pop())?;
            prefetches.extend(&mut stage.prefetches);
            Some((&mut stage.target, stage.vector_name.as_str()))
        })
    }

    pub(crate) fn count_prefetches(&self) -> usize {
        self.sum_stages(|stage| stage.prefetches.len())
    }

    /// Sums `get_value` over this query and its direct and indirect prefetches.
    pub(crate) fn sum_stages(&self, get_value: fn(&Self) -> usize) -> usize {
        let sums = self
            .prefetches
            .iter()
            .map(|prefetch| prefetch.sum_stages(get_value));
        get_value(self) + sums.sum::<usize>()
    }
}

#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum QueryTarget {
    Nearest(VectorInput),
    /// The neighbors of `2 * mean(positive) - mean(negative)`, or of `mean(positive)` if `negative`
    /// is empty.
    Recommend {
        positive: Vec<VectorInput>,
        negative: Vec<VectorInput>,
    },
    /// The points with the highest score that is computed from their similarities to examples.
    Examples(Examples<VectorInput>),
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
    /// A uniform sample without replacement, in random order.
    RandomOrder,
    /// The hits of the prefetches, by the sum of their contributions.
    Fusion(Fusion),
    /// The hits of the prefetches, by the value of a formula.
    Formula(Box<Formula>),
    /// The points that have a token of the query, by BM25. `vector_name` is the key of a text index.
    Text(Box<TextQuery>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextQuery {
    pub text: String,
    /// The saturation of a token's frequency.
    pub k: f32,
    /// The share of the normalization by a document's length.
    pub b: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Examples<V> {
    pub scoring: ExampleScoring,
    /// Only with `ExampleScoring::Pairs`.
    pub target: Option<V>,
    pub positive: Vec<V>,
    pub negative: Vec<V>,
}

impl<V> Examples<V> {
    pub fn map_inputs<W>(&self, convert_input: impl Fn(&V) -> W) -> Examples<W> {
        Examples {
            scoring: self.scoring,
            target: self.target.as_ref().map(&convert_input),
            positive: self.positive.iter().map(&convert_input).collect(),
            negative: self.negative.iter().map(&convert_input).collect(),
        }
    }

    pub fn iterate_inputs(&self) -> impl Iterator<Item = &V> {
        self.target
            .iter()
            .chain(&self.positive)
            .chain(&self.negative)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExampleScoring {
    /// By the most similar example. The score is negative if that example is.
    BestScore,
    /// The similarities to the positive examples, minus those to the negative ones.
    SumScores,
    /// The positive and the negative example at each index form a pair, which a point satisfies if
    /// it is more similar to the positive one. With a `target` (`discover`), points are ranked by
    /// their satisfied pairs and then by their similarity to it. Without one (`context`), the score
    /// is 0 minus a loss for each other pair.
    Pairs,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fusion {
    pub method: FusionMethod,
    /// One per prefetch, or `None` if all are 1.
    pub weights: Option<Vec<f32>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FusionMethod {
    /// The hit at `rank`, counted from 1, contributes `1 / (rank / weight + k - 1)`.
    ReciprocalRank { k: u32 },
    /// A hit contributes `weight` times its score, on the scale on which 0 and 1 are three standard
    /// deviations below and above the mean of its prefetch.
    ScoreDistribution,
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
            Self::Examples(examples) => examples.iterate_inputs().filter_map(get_id).collect(),
            _ => Vec::new(),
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
        let lists: [&mut [VectorInput]; 3] = match self {
            Self::Nearest(input) | Self::Mmr { input, .. } => {
                [std::slice::from_mut(input), &mut [], &mut []]
            }
            Self::Recommend { positive, negative } => [&mut [], positive, negative],
            Self::Examples(Examples {
                target,
                positive,
                negative,
                ..
            }) => [target.as_mut_slice(), positive, negative],
            _ => Default::default(),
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchEffort {
    #[default]
    Default,
    /// The client's `hnsw_ef`. The value 100 equals `Default`.
    Scaled(u32),
    Exact,
    /// `Scaled`, in a collection that has a probe budget. Only a coordinator sets it, from cluster
    /// version 4.
    Budgeted(u32, ProbeBudget),
}

impl SearchEffort {
    /// Returns the effort in percent of the default. An exact search has 100.
    pub fn get_percent(self) -> u32 {
        match self {
            Self::Scaled(percent) | Self::Budgeted(percent, _) => percent,
            Self::Default | Self::Exact => 100,
        }
    }

    /// Returns `None` unless the effort is `Budgeted`.
    pub fn get_budget(self) -> Option<ProbeBudget> {
        match self {
            Self::Budgeted(_, budget) => Some(budget),
            _ => None,
        }
    }

    pub fn get_round(self) -> Option<ProbeRound> {
        Some(self.get_budget()?.round)
    }

    /// Changes only an effort that is `Budgeted`.
    pub fn set_round(&mut self, round: ProbeRound) {
        if let Self::Budgeted(_, budget) = self {
            budget.round = round;
        }
    }
}

/// How deep all shards probe for one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeBudget {
    /// The lists of an unfiltered search for 10 results at the default effort.
    pub list_count: u32,
    pub round: ProbeRound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ProbeRound {
    /// The budget itself. The coordinator decides from the merged candidates whether a round follows.
    First,
    /// The larger budget of a hard query.
    Second,
    /// For a query that the centroids do not describe: each group probes until its own best rows
    /// converge, up to a limit.
    Converging,
    /// The first round, and those that the candidates of the searched shards then require.
    All,
}
