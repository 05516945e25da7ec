//! Measures one node's part of a search in a large collection, and prints CSV. It trains the codebook
//! of the whole collection, but indexes only that node's slice. Full vectors are generated on demand.
//!
//! `cargo run --release -p liveshard-index --example measure_probes -- --help`

#![allow(
    clippy::disallowed_methods,
    reason = "a benchmark uses real threads and clocks"
)]

mod cache;
mod collection;
#[expect(dead_code, reason = "this example stores no vectors")]
#[path = "../../tests/index/dataset.rs"]
mod dataset;
mod neighbors;
mod searches;
#[expect(dead_code, reason = "this example exports no vectors")]
#[path = "../support/mod.rs"]
mod support;
mod training;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use cache::Cache;
use clap::Parser;
use collection::{Collection, PARAMS};
use liveshard_index::{Codebook, PostingSegment};
use liveshard_rows::Row;
use neighbors::{find_neighbors, find_remote_neighbors, merge_neighbors};
use searches::{Query, Shard, Slice};
use support::{map_in_parallel, split_range};
use training::train_on_ids;

/// The default of `StorageOptions::max_segment_rows`.
const SEGMENT_ROW_COUNT: usize = 1 << 21;
const QUERY_COUNT: usize = 1000;

#[derive(Parser)]
pub struct Options {
    /// The size of the whole collection.
    #[arg(long, default_value_t = 2_000_000_000)]
    point_count: usize,
    #[arg(long, default_value_t = 80)]
    shard_count: usize,
    /// The shards of the slice. They take 300 bytes of memory per point.
    #[arg(long, default_value_t = 2)]
    local_shard_count: usize,
    /// Trains up to a million lists in two levels, instead of at most 65,535.
    #[arg(long)]
    split: bool,
    /// Omits the filters that match a larger fraction of the points.
    #[arg(long, default_value_t = 1.0)]
    max_selectivity: f32,
    /// List counts of a probe budget. With 0, the slice probes until its own best rows converge.
    #[arg(long, default_value = "0,100,200,400", value_delimiter = ',')]
    budgets: Vec<u32>,
    /// Timed passes over the queries. Each prints one row.
    #[arg(long, default_value_t = 3)]
    repetitions: usize,
    /// Stores the codebook, the postings and the exact results, for runs with the same `--point-count`.
    #[arg(long)]
    cache_directory: Option<PathBuf>,
}

fn build_segment(
    collection: &Collection,
    codebook: &Codebook,
    ids: &[usize],
    first_row: usize,
) -> PostingSegment {
    let vectors = map_in_parallel(ids.len(), |offsets| {
        offsets
            .map(|offset| codebook.encode_vector(&collection.generate_vector(ids[offset])))
            .collect()
    });
    PostingSegment::from_vectors((first_row as Row..).zip(&vectors))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let collection = Arc::new(Collection::new(options.point_count));
    let cache = Cache {
        directory: options.cache_directory.clone(),
    };
    let query_ids = options.point_count..options.point_count + QUERY_COUNT;
    let queries = collection.generate_vectors(query_ids.clone());
    let method = if options.split { "split" } else { "unsplit" };
    let train = async || {
        train_on_ids(
            &collection,
            options.point_count,
            options.split,
            query_ids.end,
        )
        .await
        .to_bytes()
    };
    let codebook = Codebook::from_bytes(
        &cache
            .load_content(&format!("{method}-codebook"), train)
            .await?,
    )?;
    eprintln!("{codebook:?}");

    // Shard `index` holds the ids from `index * shard_row_count`.
    let shard_row_count = options.point_count / options.shard_count;
    let (mut shards, mut neighbors) = (Vec::new(), Vec::new());
    for first_id in (0..options.local_shard_count).map(|index| index * shard_row_count) {
        let mut segments = Vec::new();
        for ids in split_range(first_id..first_id + shard_row_count, SEGMENT_ROW_COUNT) {
            let build = async || {
                let segment = build_segment(
                    &collection,
                    &codebook,
                    &Vec::from_iter(ids.clone()),
                    ids.start - first_id,
                );
                segment.as_bytes().clone()
            };
            let name = format!("{method}-postings-{first_id}-{ids:?}");
            segments.push(PostingSegment::from_bytes(
                cache.load_content(&name, build).await?,
            )?);
            let search = || find_neighbors(&collection, &queries, ids.clone());
            neighbors.push(cache.load_value(&format!("best-{ids:?}"), search).await?);
        }
        let ids = Vec::from_iter(first_id..first_id + shard_row_count);
        shards.push(Shard::new(&collection, segments, ids));
    }
    let slice_neighbors = merge_neighbors(neighbors);
    let mut global_neighbors = slice_neighbors.clone();
    let remote_count = (options.shard_count - options.local_shard_count) * shard_row_count;
    if remote_count > 0 {
        let search = || find_remote_neighbors(&collection, query_ids.clone(), remote_count);
        let name = format!("remote-best-{remote_count}");
        let remote_neighbors = cache.load_value(&name, search).await?;
        let ids = remote_neighbors
            .iter()
            .flatten()
            .flatten()
            .map(|&(_, id)| id);
        let ids = Vec::from_iter(BTreeSet::from_iter(ids));
        let segment = build_segment(&collection, &codebook, &ids, 0);
        shards.push(Shard::new(&collection, vec![segment], ids));
        global_neighbors = merge_neighbors(vec![global_neighbors, remote_neighbors]);
    }
    let neighbors = slice_neighbors.into_iter().zip(global_neighbors);
    let queries = (queries.chunks(PARAMS.dimension).zip(neighbors)).map(
        |(vector, (slice_neighbors, global_neighbors))| Query {
            vector,
            slice_neighbors,
            global_neighbors,
        },
    );
    let slice = Slice {
        codebook,
        shards,
        options: &options,
    };
    slice.print_measurements(&Vec::from_iter(queries));
    Ok(())
}
