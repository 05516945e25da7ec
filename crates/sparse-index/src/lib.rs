//! The inverted index of sparse vectors, and exact search on it. There is no I/O.
//!
//! A [`SparseIndex`] is a few immutable [`Segment`]s, each with the set of its removed vectors. A
//! search skips the postings that their block maxima rule out, and gives every other vector the
//! score of [`compute_score`]. See `journal/decisions/sparse-vectors.md`.

mod directory;
mod index;
mod score;
mod search;
mod segment;
mod segment_file;

pub use index::{Part, SparseIndex};
pub use score::{compute_idf, compute_score, iterate_common_positions};
pub use search::Collector;
pub use segment::Segment;
