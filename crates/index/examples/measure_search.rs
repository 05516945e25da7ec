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
mod support;

use std::path::{Path, PathBuf};
use std::time::Instant;

use clap::Parser;
use dataset::{Dataset, Distribution, generate_vectors};
use liveshard_index::{CandidateRequest, Codebook, compute_score, train_codebook};
use liveshard_model::{ClusterVersion, Distance, ProbeBudget, ProbeRound, SearchEffort};
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};
use sharded_index::{ShardedIndex, find_candidates_on_nodes};
use support::{TokioRunner, export_vectors, get_thread_time, map_in_parallel};

#[derive(Parser)]
struct Options {
    /// Vectors in the `.fbin` format, to use instead of generated ones.
    #[arg(long, requires = "query_file")]
    vector_file: Option<PathBuf>,
    /// Each file is measured separately.
    #[arg(long, value_delimiter = ',')]
    query_file: Vec<PathBuf>,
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
    /// Trains in two levels.
    #[arg(long)]
    split: bool,
    /// Orders the vectors by category, so that `--trained-count` omits whole categories.
    #[arg(long)]
    sort_by_category: bool,
    /// Generates the queries and this many of the last vectors in another subspace.
    #[arg(long, conflicts_with = "query_distribution")]
    drifted_count: Option<usize>,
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
    /// List counts of a probe budget. With 0, each node probes until its own best rows converge.
    #[arg(long, default_value = "0", value_delimiter = ',')]
    budgets: Vec<u32>,
    #[arg(long, default_value = "1", value_delimiter = ',')]
    selectivities: Vec<f64>,
    /// Filters match the neighbors of one vector instead of random vectors.
    #[arg(long)]
    category: bool,
    /// Each selects the rules of a release, and is measured separately.
    #[arg(long, default_values_t = [ClusterVersion::LATEST.0], value_delimiter = ',')]
    cluster_versions: Vec<u32>,
    /// Instead of measuring, writes the vectors and then the queries to stdout as raw `f32` values.
    #[arg(long)]
    export: bool,
}

#[tokio::main]
async fn main() -> std::io::Result<()> {
    let options = Options::parse();
    let mut dataset = load_dataset(&options)?;
    if options.export {
        export_vectors(&dataset.vectors)?;
        return export_vectors(&dataset.queries);
    }
    let trained_count = options.trained_count.unwrap_or(dataset.vectors.len());
    let start = Instant::now();
    let codebook = match options.split {
        true => {
            dataset
                .train_in_two_levels(trained_count, &TokioRunner)
                .await
        }
        false => train_codebook(dataset.draw_sample(trained_count), &TokioRunner).await,
    };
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
    for file_index in 0..options.query_file.len().max(1) {
        if let Some(path) = options.query_file.get(file_index) {
            println!("queries of {}", path.display());
            let queries = read_vectors(path, options.dimension, options.query_count)?;
            dataset.queries = Dataset::new(options.distance, queries, 0).vectors;
        }
        for selectivity in &options.selectivities {
            let match_count = (selectivity * ids.len() as f64) as usize;
            measure_searches(&options, &dataset, &codebook, &indexes, &ids[..match_count]);
        }
    }
    Ok(())
}

fn read_vectors(path: &Path, dimension: usize, count: usize) -> std::io::Result<Vec<Vec<f32>>> {
    let content = std::fs::read(path)?;
    if content.get(4..8) != Some(&(dimension as u32).to_le_bytes()) {
        let message = format!(
            "{} has no header of --dimension {dimension}",
            path.display()
        );
        return Err(std::io::Error::other(message));
    }
    Ok(content[8..]
        .chunks_exact(4 * dimension)
        .take(count)
        .map(bytemuck::pod_collect_to_vec)
        .collect())
}

fn load_dataset(options: &Options) -> std::io::Result<Dataset> {
    let mut vectors = match (&options.vector_file, options.query_file.first()) {
        (Some(vectors), Some(queries)) => [
            read_vectors(vectors, options.dimension, options.vector_count)?,
            read_vectors(queries, options.dimension, options.query_count)?,
        ]
        .concat(),
        _ => generate_vectors(
            options.distribution,
            options.vector_count + options.query_count,
            options.dimension,
            1,
        ),
    };
    if options.query_distribution.is_some() || options.drifted_count.is_some() {
        let distribution = options.query_distribution.unwrap_or(options.distribution);
        let count = options.query_count + options.drifted_count.unwrap_or(0);
        vectors.truncate(vectors.len() - count);
        vectors.extend(generate_vectors(distribution, count, options.dimension, 2));
    }
    let mut dataset = Dataset::new(options.distance, vectors, options.query_count);
    if options.sort_by_category {
        sort_by_category(&mut dataset.vectors);
    }
    Ok(dataset)
}

/// The category of a vector is the nearest of `CATEGORY_COUNT` evenly spaced vectors.
fn sort_by_category(vectors: &mut [Vec<f32>]) {
    const CATEGORY_COUNT: usize = 16;
    let step = vectors.len().div_ceil(CATEGORY_COUNT);
    let centers: Vec<_> = vectors.iter().step_by(step).cloned().collect();
    vectors.sort_by_cached_key(|vector| {
        (0..centers.len())
            .min_by_key(|&index| compute_score(Distance::Euclid, vector, &centers[index]).to_bits())
    });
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
            let efforts = (options.efforts.iter())
                .flat_map(|&effort| options.budgets.iter().map(move |&budget| (effort, budget)));
            let settings =
                node_counts.flat_map(|count| std::iter::repeat(count).zip(efforts.clone()));
            let versions = options.cluster_versions.iter().copied().map(ClusterVersion);
            for ((&node_count, (effort, list_count)), cluster_version) in
                settings.flat_map(|setting| std::iter::repeat(setting).zip(versions.clone()))
            {
                let round = ProbeRound::First;
                let search_query = |query: &Vec<f32>| {
                    // A coordinator plans once for all nodes.
                    let plan = (node_count > 1).then(|| {
                        codebook.plan_list_count(
                            query,
                            80.max(list_count as usize),
                            cluster_version,
                        )
                    });
                    let request = CandidateRequest {
                        query,
                        limit,
                        effort: match list_count {
                            0 => SearchEffort::Scaled(effort),
                            _ => SearchEffort::Budgeted(effort, ProbeBudget { list_count, round }),
                        },
                        margin_factor: 1.0,
                        cluster_version,
                        probe_plan: plan.as_ref(),
                        scope: None,
                    };
                    index.to_ids(&find_candidates_on_nodes(
                        codebook, request, &shards, node_count,
                    ))
                };
                let start = get_thread_time();
                let results: Vec<_> = dataset.queries.iter().map(search_query).collect();
                println!(
                    "{name} on {node_count}, {} matches, limit {limit}, effort {effort}, budget {list_count}, version {cluster_version}: {} µs, {} candidates, recall {:.3}",
                    matching_ids.len(),
                    (get_thread_time() - start).as_micros() as usize / query_count,
                    results.iter().map(Vec::len).sum::<usize>() / query_count,
                    dataset.compute_recall(&results, &thresholds, limit),
                );
            }
        }
    }
}
