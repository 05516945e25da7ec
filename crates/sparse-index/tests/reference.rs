//! Compares the index with a brute-force evaluation, through insertions, removals and merges.

use std::collections::BTreeMap;

use liveshard_model::{SparseVector, Vector};
use liveshard_rows::{Bitset, Row, RowSet};
use liveshard_sparse_index::{Collector, Part, Segment, SparseIndex, compute_score};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type ValueGenerator = fn(&mut ChaCha8Rng) -> f32;

/// Keeps all hits, and reports the score of the `limit`th best as its minimum.
struct TopHits {
    limit: usize,
    best_scores: Vec<f32>,
    hits: Vec<(Row, f32)>,
}

impl Collector for TopHits {
    fn get_min_score(&self) -> f32 {
        (self.best_scores.get(self.limit - 1)).map_or(f32::NEG_INFINITY, |score| *score)
    }

    fn add_hit(&mut self, row: Row, score: f32) {
        let position = self.best_scores.partition_point(|other| *other > score);
        self.best_scores.insert(position, score);
        self.best_scores.truncate(self.limit);
        self.hits.push((row, score));
    }
}

fn select_best_hits(mut hits: Vec<(Row, f32)>, limit: usize) -> Vec<(Row, f32)> {
    hits.sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
    hits.truncate(limit);
    hits
}

/// Low indexes are far more frequent than high ones.
fn generate_vector(rng: &mut ChaCha8Rng, generate_value: ValueGenerator) -> Vector {
    let elements = BTreeMap::from_iter((0..rng.random_range(0..14)).map(|_| {
        let index = 2_000f64.powf(rng.random()) as u32;
        (index.wrapping_mul(0x9e37_79b9), generate_value(rng))
    }));
    Vector::from_sorted_elements(&Vec::from_iter(elements))
}

fn compute_expected_score(query: SparseVector, vector: SparseVector) -> Option<f32> {
    let products = query.iterate_elements().filter_map(|(index, value)| {
        let position = vector.indexes.iter().position(|other| *other == index)?;
        Some(value * vector.values[position])
    });
    products
        .reduce(|sum, product| sum + product)
        .map(|sum| sum + 0.0)
}

fn check_query(index: &SparseIndex, vectors: &BTreeMap<Row, Vector>, query: SparseVector) {
    let vectors = (vectors.iter()).map(|(&row, vector)| (row, vector.as_sparse().unwrap()));
    let all_hits = Vec::from_iter(vectors.clone().filter_map(|(row, vector)| {
        let score = compute_expected_score(query, vector);
        assert_eq!(compute_score(query, vector), score);
        Some((row, score?))
    }));
    for limit in [1, 10, 700] {
        let mut collector = TopHits {
            limit,
            best_scores: Vec::new(),
            hits: Vec::new(),
        };
        index.search_vectors(query, &mut collector);
        assert_eq!(
            select_best_hits(collector.hits, limit),
            select_best_hits(all_hits.clone(), limit)
        );
    }
    let corpus = Bitset::from_row_set(&RowSet::from_iter((0..30_000).step_by(3)));
    for corpus in [None, Some(&corpus)] {
        let mut frequencies = vec![0; query.indexes.len()];
        index.count_frequencies(query.indexes, corpus, &mut frequencies);
        let expected = query.indexes.iter().map(|index| {
            let vectors =
                (vectors.clone()).filter(|(row, _)| corpus.is_none_or(|rows| rows.contains(*row)));
            vectors
                .filter(|(_, vector)| vector.indexes.contains(index))
                .count() as u64
        });
        assert_eq!(frequencies, Vec::from_iter(expected));
        let empty_vectors = vectors.clone().filter(|(row, vector)| {
            vector.indexes.is_empty() && corpus.is_none_or(|rows| rows.contains(*row))
        });
        assert_eq!(index.count_empty_vectors(corpus), empty_vectors.count());
    }
}

fn check_history(seed: u64, generate_value: ValueGenerator) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut index, mut vectors) = (SparseIndex::default(), BTreeMap::new());
    for (write_count, merged_count) in [(20_000, 0), (20, 0), (5_000, 0), (300, 2), (9_000, 3)] {
        let mut new_vectors = BTreeMap::new();
        for _ in 0..write_count {
            let row = rng.random_range(0..30_000);
            assert_eq!(index.remove_row(row), vectors.remove(&row).is_some());
            if rng.random_bool(0.9) {
                new_vectors.insert(row, generate_vector(rng, generate_value));
            }
        }
        let entries =
            (new_vectors.iter().rev()).map(|(&row, vector)| (row, vector.as_sparse().unwrap()));
        index.replace_parts(0..0, Part::new(Segment::from_vectors(entries)));
        vectors.append(&mut new_vectors);
        let content = Part::merge_parts(&index.get_parts()[..merged_count], |_| true).to_bytes();
        index.replace_parts(
            0..merged_count,
            Part::new(Segment::from_bytes(&content).unwrap()),
        );
        for _ in 0..12 {
            let query = generate_vector(rng, generate_value);
            check_query(&index, &vectors, query.as_sparse().unwrap());
        }
    }
}

#[test]
fn skewed_positive_values_match_the_reference() {
    check_history(1, |rng| rng.random::<f32>().powi(4));
}

#[test]
fn tied_and_zero_scores_match_the_reference() {
    check_history(2, |rng| {
        [1.0, 1.0, 0.1, 0.0, -0.0, -1.0][rng.random_range(0..6)]
    });
}

#[test]
fn signed_values_of_all_magnitudes_match_the_reference() {
    check_history(3, |rng| {
        rng.random_range(-1.0..1.0) * 10f32.powi(rng.random_range(-30..18))
    });
}

#[test]
fn corrupt_file_is_refused_or_searchable() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let vectors = Vec::from_iter((0..12).map(|_| generate_vector(rng, |rng| rng.random())));
    let sparse_vectors = vectors.iter().map(|vector| vector.as_sparse().unwrap());
    let content = Segment::from_vectors((0..).zip(sparse_vectors.clone())).to_bytes();
    for bit_index in 0..8 * content.len() {
        assert!(Segment::from_bytes(&content[..bit_index / 8]).is_err());
        let mut content = content.clone();
        content[bit_index / 8] ^= 1 << (bit_index % 8);
        let Ok(segment) = Segment::from_bytes(&content) else {
            continue;
        };
        let mut index = SparseIndex::default();
        index.replace_parts(0..0, Part::new(segment));
        assert_eq!(
            Part::merge_parts(index.get_parts(), |_| true).to_bytes(),
            content
        );
        for query in sparse_vectors.clone() {
            index.search_vectors(
                query,
                &mut TopHits {
                    limit: 1,
                    best_scores: Vec::new(),
                    hits: Vec::new(),
                },
            );
        }
    }
}

/// The sums of the pruning have another order, so they can be below the score of a tied vector.
#[test]
fn rounding_prunes_no_tied_vector() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    for _ in 0..20 {
        let [query, vector] = [(); 2].map(|()| {
            Vector::from_sorted_elements(&Vec::from_iter((0..8).map(|index| (index, rng.random()))))
        });
        let rows = (0..5_000).rev();
        let segment =
            Segment::from_vectors(rows.clone().map(|row| (row, vector.as_sparse().unwrap())));
        let mut index = SparseIndex::default();
        index.replace_parts(0..0, Part::new(segment));
        let vectors = rows.map(|row| (row, vector.clone())).collect();
        check_query(&index, &vectors, query.as_sparse().unwrap());
    }
}
