//! Measures training, encoding, and the time and recall of single-threaded candidate search.
//!
//! `cargo run --release -p liveshard-index --example measure_search -- --help`

#![allow(
    clippy::disallowed_methods,
    reason = "a benchmark uses real threads and clocks"
)]

#[path = "../tests/index/dataset.rs"]
mod dataset;
#[path = "../tests/index/sharded_index.rs"]
mod sharded_index;

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use dataset::{Dataset, Distribution, generate_vectors};
use liveshard_index::{CandidateRequest, Codebook, JobRunner, train_codebook};
use liveshard_model::{Distance, SearchEffort};
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};
use sharded_index::{ShardedIndex, find_candidates_on_nodes};

/// Uses huge pages like the server's allocator. They matter for the scan.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// Vectors in the `.fbin` format, to use instead of generated ones.
    #[arg(long, requires = "query_file")]
    vector_file: Option<PathBuf>,
    #[arg(long)]
    query_file: Option<PathBuf>,
    #[arg(long, default_value = "clustered")]
    distribution: Distribution,
    /// Generates the queries independently of the vectors.
    #[arg(long)]
    query_distribution: Option<Distribution>,
    #[arg(long, default_value = "Cosine", value_parser = |name: &str| Distance::deserialize(StrDeserializer::<Error>::new(name)))]
    distance: Distance,
    #[arg(long, default_value_t = 384)]
    dimension: usize,
    #[arg(long, default_value_t = 1_000_000)]
    vector_count: usize,
    /// Trains on only this many vectors, as in a collection that has grown since.
    #[arg(long)]
    trained_count: Option<usize>,
    #[arg(long, default_value_t = 1000)]
    query_count: usize,
    #[arg(long, default_value = "1,64", value_delimiter = ',')]
    shard_counts: Vec<usize>,
    /// Divides the shards among this many separate searches, as among nodes.
    #[arg(long, default_value = "1", value_delimiter = ',')]
    node_counts: Vec<usize>,
    /// Per shard.
    #[arg(long, default_value = "1", value_delimiter = ',')]
    segment_counts: Vec<usize>,
    /// Per shard.
    #[arg(long, default_value_t = 0)]
    buffered_row_count: usize,
    #[arg(long, default_value = "10", value_delimiter = ',')]
    limits: Vec<usize>,
    /// In percent of the default effort.
    #[arg(long, default_value = "100", value_delimiter = ',')]
    efforts: Vec<u32>,
    #[arg(long, default_value = "1", value_delimiter = ',')]
    selectivities: Vec<f64>,
    /// Filters match the neighbors of one vector instead of random vectors.
    #[arg(long)]
    category: bool,
}

struct TokioRunner;

impl JobRunner for TokioRunner {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(job)
            .await
            .expect("a training job panicked")
    }
}

#[tokio::main]
async fn main() -> std::io::Result<()> {
    let options = Options::parse();
    let dataset = load_dataset(&options)?;
    let sample = dataset.draw_sample(options.trained_count.unwrap_or(dataset.vectors.len()));
    let start = Instant::now();
    let codebook = train_codebook(sample, &TokioRunner).await;
    println!("trained in {:.1?}: {codebook:?}", start.elapsed());

    let start = get_thread_time();
    for query in &dataset.queries {
        std::hint::black_box(codebook.encode_vector(query));
    }
    println!(
        "encoding: {:.1?} per vector",
        (get_thread_time() - start) / dataset.queries.len() as u32
    );
    let encoded = map_in_parallel(dataset.vectors.len(), |ids| {
        dataset.vectors[ids]
            .iter()
            .map(|vector| codebook.encode_vector(vector))
            .collect()
    });
    let mut indexes = Vec::new();
    for &shard_count in &options.shard_counts {
        for &segment_count in &options.segment_counts {
            let start = get_thread_time();
            let index = ShardedIndex::new(
                &encoded,
                shard_count,
                segment_count,
                options.buffered_row_count,
            );
            let byte_count: usize = index
                .shards
                .iter()
                .flat_map(|shard| &shard.0)
                .map(|segment| segment.as_bytes().len())
                .sum();
            let name = format!("{shard_count}x{segment_count}");
            println!(
                "{name}: {:.1?} and {} bytes per vector",
                (get_thread_time() - start) / encoded.len() as u32,
                byte_count / encoded.len()
            );
            indexes.push((name, index));
        }
    }
    let mut ids: Vec<usize> = (0..dataset.vectors.len()).collect();
    if options.category {
        let similarities: Vec<f32> = ids
            .iter()
            .map(|&id| dataset.compute_similarity(&dataset.vectors[0], id))
            .collect();
        ids.sort_by(|&left, &right| similarities[right].total_cmp(&similarities[left]));
    } else {
        rand::seq::SliceRandom::shuffle(&mut ids[..], &mut rand::rng());
    }
    for selectivity in &options.selectivities {
        let match_count = (selectivity * ids.len() as f64) as usize;
        measure_searches(&options, &dataset, &codebook, &indexes, &ids[..match_count]);
    }
    Ok(())
}

fn load_dataset(options: &Options) -> std::io::Result<Dataset> {
    let read_vectors = |path: &PathBuf, count: usize| -> std::io::Result<Vec<Vec<f32>>> {
        let bytes = std::fs::read(path)?;
        Ok(bytes[8..]
            .chunks_exact(4 * options.dimension)
            .take(count)
            .map(bytemuck::pod_collect_to_vec)
            .collect())
    };
    let mut vectors = match (&options.vector_file, &options.query_file) {
        (Some(vectors), Some(queries)) => [
            read_vectors(vectors, options.vector_count)?,
            read_vectors(queries, options.query_count)?,
        ]
        .concat(),
        _ => generate_vectors(
            options.distribution,
            options.vector_count + options.query_count,
            options.dimension,
            1,
        ),
    };
    if let Some(distribution) = options.query_distribution {
        vectors.truncate(vectors.len() - options.query_count);
        vectors.extend(generate_vectors(
            distribution,
            options.query_count,
            options.dimension,
            2,
        ));
    }
    Ok(Dataset::new(options.distance, vectors, options.query_count))
}

fn measure_searches(
    options: &Options,
    dataset: &Dataset,
    codebook: &Codebook,
    indexes: &[(String, ShardedIndex)],
    matching_ids: &[usize],
) {
    let query_count = dataset.queries.len();
    for &limit in &options.limits {
        let thresholds = map_in_parallel(query_count, |range| {
            dataset.find_thresholds(&dataset.queries[range], matching_ids, limit)
        });
        for (name, index) in indexes {
            let row_sets = index.to_row_sets(matching_ids);
            let shards = index.list_postings(&row_sets);
            let node_counts = options
                .node_counts
                .iter()
                .filter(|&&count| count <= shards.len());
            for (&node_count, &effort) in
                node_counts.flat_map(|count| std::iter::repeat(count).zip(&options.efforts))
            {
                let search_query = |query: &Vec<f32>| {
                    let request = CandidateRequest {
                        query,
                        limit,
                        effort: SearchEffort::Scaled(effort),
                        probe_plan: None,
                        scope: None,
                    };
                    index.to_ids(&find_candidates_on_nodes(
                        codebook, request, &shards, node_count,
                    ))
                };
                let start = get_thread_time();
                let results: Vec<_> = dataset.queries.iter().map(search_query).collect();
                println!(
                    "{name} on {node_count}, {} matches, limit {limit}, effort {effort}: {} µs, {} candidates, recall {:.3}",
                    matching_ids.len(),
                    (get_thread_time() - start).as_micros() as usize / query_count,
                    results.iter().map(Vec::len).sum::<usize>() / query_count,
                    dataset.compute_recall(&results, &thresholds, limit),
                );
            }
        }
    }
}

fn map_in_parallel<T: Send>(
    count: usize,
    map_range: impl Fn(Range<usize>) -> Vec<T> + Sync,
) -> Vec<T> {
    const THREAD_COUNT: usize = 16;
    let map_range = &map_range;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREAD_COUNT)
            .map(|part| {
                scope.spawn(move || {
                    map_range(part * count / THREAD_COUNT..(part + 1) * count / THREAD_COUNT)
                })
            })
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a thread panicked"))
            .collect()
    })
}

/// The CPU time of this thread, which other processes disturb less than the wall clock.
fn get_thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
