//! The sparse vectors of a catalog for hybrid searches: a unique term per point, and words of Zipf frequencies.

use itertools::Itertools;
use qdrant_client::qdrant::SparseVector;
use rand::Rng;
use rand_distr::Zipf;

use super::{Stream, create_rng};

pub const SPARSE_VECTOR_NAME: &str = "words";
/// The index of a point's unique term is its id plus this count.
const WORD_COUNT: u32 = 100_000;
/// The most frequent words are stop words, which no vector has.
const STOP_WORD_COUNT: u32 = 30;
const POINT_WORD_COUNT: usize = 12;
const QUERY_WORD_COUNT: usize = 4;
/// With this value, a unique term outscores all words of a query together.
const UNIQUE_TERM_QUERY_VALUE: f32 = 100.0;

/// Returns distinct words in ascending order.
fn draw_words(rng: &mut impl Rng, draw_count: usize) -> Vec<u32> {
    let ranks = Zipf::new(WORD_COUNT.into(), 1.0).expect("the parameters are positive");
    let words = rng.sample_iter(ranks).map(|rank: f64| rank as u32 - 1);
    let words = words.filter(|&word| word >= STOP_WORD_COUNT);
    words.take(draw_count).sorted().dedup().collect()
}

fn build_vector(
    mut indices: Vec<u32>,
    mut values: Vec<f32>,
    unique_term: Option<(u64, f32)>,
) -> SparseVector {
    if let Some((id, value)) = unique_term {
        indices.push(WORD_COUNT + u32::try_from(id).expect("a hybrid catalog has 32-bit ids"));
        values.push(value);
    }
    SparseVector { indices, values }
}

pub fn generate_point_terms(id: u64, vector_version: u32) -> SparseVector {
    let rng = &mut create_rng(Stream::Terms, &[id, vector_version.into()]);
    let words = draw_words(rng, POINT_WORD_COUNT);
    let values = words.iter().map(|_| rng.random_range(0.5..1.5)).collect();
    build_vector(words, values, Some((id, 1.0)))
}

/// The point `best_id` has the highest score of the query, in every version.
pub fn generate_query_terms(row: usize, best_id: Option<u64>) -> SparseVector {
    let rng = &mut create_rng(Stream::Terms, &[row as u64]);
    let words = draw_words(rng, QUERY_WORD_COUNT);
    let values = vec![1.0; words.len()];
    build_vector(
        words,
        values,
        best_id.map(|id| (id, UNIQUE_TERM_QUERY_VALUE)),
    )
}
