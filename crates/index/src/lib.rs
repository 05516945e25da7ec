//! The vector index. It is synchronous and performs no I/O.
//!
//! One [`Codebook`] of IVF centroids serves all shards of a collection. Each vector is stored in
//! two lists (SOAR) as a 1-bit RaBitQ code of its residual. [`find_candidates`] scans the best
//! lists in all segments at once and returns the rows whose exact scores the caller must compute.
//! High-dimensional vectors are first projected onto their principal axes if the data allows it.
//!
//! Cosine vectors and queries must already be normalized ([`normalize_vector`]). A vector of the
//! wrong dimension is a programmer error.

mod buffer;
mod centroids;
mod codebook;
mod codes;
mod encoding;
mod kernels;
mod length_lists;
mod partitioned;
mod projection;
mod ranking;
mod search;
mod segment;
mod selection;
mod space;
mod tolerance;
mod training;

pub use buffer::PostingBuffer;
pub use codebook::Codebook;
pub use encoding::EncodedVector;
pub use kernels::{MultiQuery, compute_max_sim, compute_score, normalize_vector};
pub use partitioned::PartitionedPostings;
pub use search::{
    AbandonReason, AllowedRows, Candidate, CandidateRequest, FilteredRows, LazyFilter,
    MAX_PLANNED_LIST_COUNT, PointIdLookup, Postings, ProbePlan, ReleasedProbePlan, ScoreEstimate,
    ScoreScale, SearchScope, ShardPostings, choose_next_round, compute_scan_effort,
    count_planned_lists, find_candidates, get_row_as_id, try_find_candidates,
};
pub use segment::{PostingSegment, SegmentBuilder};
pub use training::{
    DRIFT_SAMPLE_SIZE, InlineRunner, JobRunner, ResidualEncoder, ResidualSample, SerializedEncoder,
    SplitTraining, TrainingSample, is_training_due, train_codebook, train_split_codebook,
};

// Arrays are stored in their in-memory form.
const _: () = assert!(cfg!(target_endian = "little"));

/// Malformed serialized data.
#[derive(Debug, thiserror::Error)]
#[error("invalid vector index data: {0}")]
pub struct FormatError(String);

impl FormatError {
    fn check_consistency(part: &str, is_consistent: bool) -> Result<(), Self> {
        is_consistent
            .then_some(())
            .ok_or_else(|| Self(format!("inconsistent {part}")))
    }

    fn check_equal<T: PartialEq + std::fmt::Debug>(
        field: &str,
        actual: T,
        expected: T,
    ) -> Result<(), Self> {
        if actual == expected {
            Ok(())
        } else {
            Err(Self(format!(
                "{field} is {actual:?}, expected {expected:?}"
            )))
        }
    }
}
