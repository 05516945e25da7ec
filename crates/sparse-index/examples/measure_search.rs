//! Prints the CPU time of building, merging and searching an index of synthetic passages.

use std::collections::BTreeMap;

use liveshard_model::Vector;
use liveshard_rows::Row;
use liveshard_sparse_index::{Collector, Part, Segment, SparseIndex, compute_idf};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const BATCH_COUNT: u32 = 8;
const BATCH_LEN: u32 = 125_000;
const QUERY_COUNT: usize = 300;

/// The 10 best scores, in ascending order.
struct BestScores([f32; 10]);

impl Collector for BestScores {
    fn get_min_score(&self) -> f32 {
        self.0[0]
    }

    fn add_hit(&mut self, _: Row, score: f32) {
        self.0[0] = score;
        self.0.sort_by(f32::total_cmp);
    }
}

/// Draws from a Zipf distribution without its first 10 terms, and saturates frequencies as BM25 does.
fn generate_passage(rng: &mut ChaCha8Rng, token_count: u32) -> Vec<(u32, f32)> {
    let mut frequencies = BTreeMap::<u32, f32>::new();
    for _ in 0..token_count {
        let frequency = 1.0 + (rng.random::<f32>().powi(8) * 4.0).floor();
        *frequencies
            .entry((10.0 * 50_000f64.powf(rng.random())) as u32)
            .or_default() += frequency;
    }
    let offset = 1.2 * (0.25 + 0.75 * token_count as f32 / 50.0);
    (frequencies
        .into_iter()
        .map(|(index, count)| (index, 2.2 * count / (count + offset))))
    .collect()
}

fn measure_cpu_us<T>(label: &str, item_count: usize, job: impl FnOnce() -> T) -> T {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let output = job();
    let time = clock_gettime(ClockId::ThreadCPUTime) - start;
    let time_us = time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3;
    println!("{label}: {:.2} µs", time_us / item_count as f64);
    output
}

fn main() {
    let (rng, mut index) = (&mut ChaCha8Rng::seed_from_u64(1), SparseIndex::default());
    for first_row in (0..BATCH_COUNT).map(|batch_index| batch_index * BATCH_LEN) {
        let vectors = Vec::from_iter((0..BATCH_LEN).map(|_| {
            let token_count = rng.random_range(15..85);
            Vector::from_sorted_elements(&generate_passage(rng, token_count))
        }));
        let entries = (first_row..).zip(vectors.iter().flat_map(Vector::as_sparse));
        let segment = measure_cpu_us("build, per vector", vectors.len(), || {
            Segment::from_vectors(entries)
        });
        index.replace_parts(0..0, Part::new(segment));
    }
    let vector_count = (BATCH_COUNT * BATCH_LEN) as usize;
    let merge = || Part::merge_parts(index.get_parts(), |_| true);
    let content = measure_cpu_us("merge, per vector", vector_count, merge).to_bytes();
    println!("file, per vector: {} bytes", content.len() / vector_count);
    measure_cpu_us("load, per vector", vector_count, || {
        Segment::from_bytes(&content).unwrap()
    });
    for token_count in [2, 6, 30] {
        let queries = Vec::from_iter((0..QUERY_COUNT).map(|_| {
            let indexes =
                Vec::from_iter(generate_passage(rng, token_count).iter().map(|term| term.0));
            let mut frequencies = vec![0; indexes.len()];
            index.count_frequencies(&indexes, None, &mut frequencies);
            let values = frequencies
                .iter()
                .map(|&count| compute_idf(count, vector_count as u64));
            Vector::from_sparse(&indexes, &Vec::from_iter(values)).unwrap()
        }));
        let queries = queries.iter().flat_map(Vector::as_sparse);
        let posting_count: usize = queries
            .clone()
            .map(|query| index.count_postings(query.indexes))
            .sum();
        let label = format!(
            "search of {token_count} terms with {} postings",
            posting_count / QUERY_COUNT
        );
        measure_cpu_us(&label, QUERY_COUNT, || {
            queries.for_each(|query| index.search_vectors(query, &mut BestScores([0.0; 10])));
        });
    }
}
