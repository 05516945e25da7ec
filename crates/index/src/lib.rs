//! The vector index. It is synchronous and performs no I/O.
//!
//! Cosine vectors and queries must already be normalized (`normalize_vector`). A vector of the
//! wrong dimension is a programmer error.
#![allow(unused_variables, unreachable_code)]

use bytes::Bytes;
use liveshard_model::{Distance, SearchEffort, VectorParams};
use liveshard_rows::{Row, RowSet};
use serde::{Deserialize, Serialize};

/// The exact score that clients see: dot product, Euclidean distance or Manhattan distance.
pub fn compute_score(distance: Distance, left: &[f32], right: &[f32]) -> f32 {
    todo!()
}

/// Scales `vector` to unit length. A zero vector is unchanged.
pub fn normalize_vector(vector: &mut [f32]) {
    todo!()
}

/// Malformed serialized data.
#[derive(Debug, thiserror::Error)]
#[error("invalid vector index data: {0}")]
pub struct FormatError(String);

/// The IVF centroids of one named vector of a collection.
#[derive(Debug)]
pub struct Codebook {}

impl Codebook {
    pub fn get_params(&self) -> VectorParams {
        todo!()
    }
    pub fn get_list_count(&self) -> usize {
        todo!()
    }
    /// The recall@10 of the default effort, measured during training.
    pub fn get_estimated_recall(&self) -> f32 {
        todo!()
    }
    /// A complete file, with magic, format version and checksum.
    pub fn to_bytes(&self) -> Bytes {
        todo!()
    }
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        todo!()
    }
    /// Costs 10 to 40 µs.
    pub fn encode_vector(&self, vector: &[f32]) -> EncodedVector {
        todo!()
    }
    /// Ranks the lists once, for a query that is sent to several nodes.
    pub fn plan_probes(&self, query: &[f32]) -> ProbePlan {
        todo!()
    }
    /// Whether the centroids no longer fit `vectors`: `DRIFT_SAMPLE_SIZE` concatenated vectors
    /// drawn uniformly from the collection.
    pub fn has_drifted(&self, vectors: &[f32]) -> bool {
        todo!()
    }
}

pub const DRIFT_SAMPLE_SIZE: usize = 512;

/// Whether a collection of `vector_count` vectors needs a first or a resized codebook.
/// `trained_vector_count` is the count at which the current codebook was trained.
pub fn is_training_due(vector_count: u64, trained_vector_count: Option<u64>) -> bool {
    todo!()
}

/// Vectors drawn uniformly from a collection, held at one byte per dimension.
pub struct TrainingSample {}

impl TrainingSample {
    /// `vector_count` is the size of the whole collection.
    pub fn new(params: VectorParams, vector_count: u64, seed: u64) -> Self {
        todo!()
    }
    /// How many vectors to push. Fewer (at least one) give a smaller codebook.
    pub fn get_target_count(&self) -> usize {
        todo!()
    }
    /// Adds a batch of concatenated vectors, at about 2 µs each.
    pub fn push_vectors(&mut self, vectors: &[f32]) {
        todo!()
    }
}

/// Executes the CPU-bound jobs of `train_codebook`.
pub trait JobRunner: Sync {
    fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}

/// Trains and calibrates a codebook. All computation runs in short concurrent jobs on `runner`.
/// The result does not depend on their scheduling. Dropping the future cancels the training.
pub async fn train_codebook(sample: TrainingSample, runner: &impl JobRunner) -> Codebook {
    todo!()
}

/// Runs each job on the polling thread.
pub struct InlineRunner;

impl JobRunner for InlineRunner {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        job()
    }
}

/// The two lists and the codes of one vector under one codebook.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncodedVector(Bytes);

/// The best lists for one query under one codebook.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProbePlan {}

/// Immutable postings of distinct, arbitrarily sparse rows under one codebook.
#[derive(Debug)]
pub struct PostingSegment {}

impl PostingSegment {
    pub fn from_vectors<'a>(vectors: impl IntoIterator<Item = (Row, &'a EncodedVector)>) -> Self {
        todo!()
    }
    /// Combines segments of one codebook, retaining the rows for which `is_retained` is true.
    pub fn merge_segments(segments: &[&Self], is_retained: impl Fn(Row) -> bool) -> Self {
        todo!()
    }
    /// In ascending order.
    pub fn iterate_rows(&self) -> impl Iterator<Item = Row> {
        todo!();
        std::iter::empty()
    }
    pub fn get_row_count(&self) -> usize {
        todo!()
    }
    /// The in-memory form is the serialized form, so this copies nothing. It has a magic and a
    /// format version; the containing file must provide checksums.
    pub fn as_bytes(&self) -> &Bytes {
        todo!()
    }
    /// Keeps `bytes` without copying if they are aligned to 8 bytes.
    pub fn from_bytes(bytes: Bytes) -> Result<Self, FormatError> {
        todo!()
    }
}

/// Appendable postings for a memtable. `clone` is O(1).
#[derive(Clone, Debug, Default)]
pub struct PostingBuffer {}

impl PostingBuffer {
    /// Rows are distinct and may arrive in any order.
    pub fn push_vector(&mut self, row: Row, vector: &EncodedVector) {
        todo!()
    }
    pub fn get_row_count(&self) -> usize {
        todo!()
    }
    pub fn to_segment(&self, is_retained: impl Fn(Row) -> bool) -> PostingSegment {
        todo!()
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Postings<'a> {
    Segment(&'a PostingSegment),
    Buffer(&'a PostingBuffer),
}

/// All postings of one shard under the searched codebook.
#[derive(Clone, Debug)]
pub struct ShardPostings<'a> {
    pub postings: Vec<Postings<'a>>,
    /// The live rows, or the filter's matches. May include rows that are not in `postings`.
    pub allowed_rows: &'a RowSet,
}

#[derive(Clone, Copy, Debug)]
pub struct CandidateRequest<'a> {
    pub query: &'a [f32],
    pub limit: usize,
    /// `Exact` returns every allowed row.
    pub effort: SearchEffort,
    /// Must come from the same codebook and query. Without it, the search ranks the lists itself.
    pub probe_plan: Option<&'a ProbePlan>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// An index into the `shards` of `find_candidates`.
    pub shard_index: usize,
    pub row: Row,
}

/// Returns the distinct allowed rows to rescore with `compute_score`, sorted by shard and row.
/// There are at least `limit`, or all allowed rows of the postings. Usually there are 2 to 5 times
/// `limit`; data that is hard for the codes yields more.
pub fn find_candidates(
    codebook: &Codebook,
    request: &CandidateRequest,
    shards: &[ShardPostings],
) -> Vec<Candidate> {
    todo!()
}

/// A filter that is evaluated only for the rows whose codes score well.
#[derive(Clone, Copy)]
pub struct LazyFilter<'a> {
    /// Takes a shard index and one of that shard's `allowed_rows`.
    pub is_match: &'a dyn Fn(usize, Row) -> bool,
    /// The estimated cost of computing all matches instead.
    pub materialization_cost_ns: u64,
}

/// Like `find_candidates`, for the allowed rows that also match `filter`. Returns `None` once it
/// would be cheaper to compute all matches and pass them to `find_candidates`.
pub fn find_candidates_lazily(
    codebook: &Codebook,
    request: &CandidateRequest,
    shards: &[ShardPostings],
    filter: LazyFilter,
) -> Option<Vec<Candidate>> {
    todo!()
}
