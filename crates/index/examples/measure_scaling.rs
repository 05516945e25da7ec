//! Measures the time, recall and memory of the index against its size, and prints CSV.
//! Vectors are generated from their ids on demand, so only codes use memory.
//!
//! `cargo run --release -p liveshard-index --example measure_scaling -- --help`

#![allow(
    clippy::disallowed_methods,
    reason = "a benchmark uses real threads and clocks"
)]

#[expect(dead_code, reason = "this example stores no vectors")]
#[path = "../tests/index/dataset.rs"]
mod dataset;
#[path = "../tests/index/sharded_index.rs"]
mod sharded_index;
mod support;

use std::ops::Range;

use clap::Parser;
use dataset::ClusterGenerator;
use liveshard_index::{CandidateRequest, TrainingSample, compute_score, train_codebook};
use liveshard_model::{ClusterVersion, Distance, SearchEffort, VectorParams};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use sharded_index::{ShardedIndex, find_candidates_on_nodes};
use support::{TokioRunner, export_vectors, get_thread_time, map_in_parallel, split_range};

const LIMIT: usize = 10;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "10000,100000,1000000", value_delimiter = ',')]
    vector_counts: Vec<usize>,
    #[arg(long, default_value_t = 384)]
    dimension: usize,
    /// Spreads the clusters over all dimensions instead of a subspace.
    #[arg(long)]
    full_rank: bool,
    #[arg(long, default_value_t = 1000)]
    query_count: usize,
    #[arg(long, default_value = "1,64", value_delimiter = ',')]
    shard_counts: Vec<usize>,
    /// Timed passes over the queries. Each prints one row.
    #[arg(long, default_value_t = 3)]
    repetitions: usize,
    /// Instead of measuring, writes the vectors and then the queries to stdout as raw `f32` values.
    #[arg(long)]
    export: bool,
}

/// The ids from `vector_count` on are queries.
struct Collection {
    generator: ClusterGenerator,
    vector_count: usize,
}

impl Collection {
    fn generate_vector(&self, id: usize) -> Vec<f32> {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        random.set_stream(id as u64);
        self.generator.generate_vector(&mut random)
    }

    fn generate_vectors(&self, ids: Range<usize>) -> Vec<Vec<f32>> {
        ids.map(|id| self.generate_vector(id)).collect()
    }

    /// Vectors are independent of each other, so the first ones are a uniform sample.
    fn draw_sample(&self, params: VectorParams) -> TrainingSample {
        let mut sample = TrainingSample::new(params, self.vector_count as u64, 1);
        for ids in split_range(0..sample.get_target_count(), 256) {
            sample.push_vectors(&self.generate_vectors(ids).concat());
        }
        sample
    }

    /// The ids of the exact `LIMIT` nearest neighbors of each query.
    fn find_neighbors(&self, queries: &[Vec<f32>]) -> Vec<Vec<usize>> {
        let parts = map_in_parallel(self.vector_count, |ids| {
            let mut neighbors = vec![[(f32::NEG_INFINITY, 0); LIMIT]; queries.len()];
            // A block stays in the L1 cache for all queries.
            for block in split_range(ids, 8192_usize.div_ceil(queries[0].len())) {
                let vectors = self.generate_vectors(block.clone());
                for (query, best) in queries.iter().zip(&mut neighbors) {
                    for (id, vector) in block.clone().zip(&vectors) {
                        let score = compute_score(Distance::Cosine, query, vector);
                        if score > best[0].0 {
                            best[0] = (score, id);
                            best.sort_by(|left, right| left.0.total_cmp(&right.0));
                        }
                    }
                }
            }
            vec![neighbors]
        });
        let merge_parts = |query_index: usize| {
            let mut best: Vec<_> = parts.iter().flat_map(|part| part[query_index]).collect();
            best.sort_by(|left, right| right.0.total_cmp(&left.0));
            best[..LIMIT].iter().map(|&(_, id)| id).collect()
        };
        (0..queries.len()).map(merge_parts).collect()
    }
}

#[tokio::main]
async fn main() -> std::io::Result<()> {
    let options = Options::parse();
    if !options.export {
        println!(
            "system,dimension,vector_count,shard_count,recall,estimated_recall,cpu_us,index_bytes"
        );
    }
    for &vector_count in &options.vector_counts {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let collection = Collection {
            generator: ClusterGenerator::new(
                vector_count,
                options.dimension,
                options.full_rank,
                random,
            ),
            vector_count,
        };
        if options.export {
            for ids in split_range(0..vector_count + options.query_count, 256) {
                export_vectors(&collection.generate_vectors(ids))?;
            }
        } else {
            measure_collection(&options, &collection).await;
        }
    }
    Ok(())
}

async fn measure_collection(options: &Options, collection: &Collection) {
    let (vector_count, dimension) = (collection.vector_count, options.dimension);
    let queries = collection.generate_vectors(vector_count..vector_count + options.query_count);
    let expected_ids = collection.find_neighbors(&queries);
    let params = VectorParams::from_dense(dimension, Distance::Cosine);
    let codebook = train_codebook(collection.draw_sample(params), &TokioRunner).await;
    let encoded = map_in_parallel(vector_count, |ids| {
        ids.map(|id| codebook.encode_vector(&collection.generate_vector(id)))
            .collect()
    });
    for &shard_count in &options.shard_counts {
        let index = ShardedIndex::new(&encoded, shard_count, 1, 0);
        let segments = index.shards.iter().flat_map(|shard| &shard.0);
        let posting_bytes: usize = segments.map(|segment| segment.as_bytes().len()).sum();
        let index_bytes = posting_bytes + codebook.to_bytes().len();
        let row_sets = index.to_row_sets(&Vec::from_iter(0..vector_count));
        let shards = index.list_postings(&row_sets);
        let search_query = |query: &Vec<f32>| {
            let request = CandidateRequest {
                query,
                limit: LIMIT,
                effort: SearchEffort::Default,
                margin_factor: 1.0,
                cluster_version: ClusterVersion::LATEST,
                probe_plan: None,
                scope: None,
            };
            index.to_ids(&find_candidates_on_nodes(&codebook, request, &shards, 1))
        };
        for _ in 0..options.repetitions {
            let start = get_thread_time();
            let results: Vec<_> = queries.iter().map(search_query).collect();
            let cpu_us = (get_thread_time() - start).as_micros() as usize / queries.len();
            let found_count: usize = results
                .iter()
                .zip(&expected_ids)
                .map(|(ids, expected)| expected.iter().filter(|id| ids.contains(id)).count())
                .sum();
            println!(
                "liveshard,{dimension},{vector_count},{shard_count},{:.3},{:.3},{cpu_us},{index_bytes}",
                found_count as f64 / (LIMIT * queries.len()) as f64,
                codebook.get_estimated_recall(),
            );
        }
    }
}
