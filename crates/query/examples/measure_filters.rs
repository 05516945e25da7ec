//! Measures the CPU time of filtered reads on local shards, one request at a time.
//!
//! `cargo run --release -p liveshard-query --example measure_filters -- --help`
#![allow(clippy::disallowed_methods)]

use std::{
    collections::BTreeSet,
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use clap::Parser;
use futures::future::try_join_all;
use liveshard_index::{JobRunner, Postings, TrainingSample, train_codebook};
use liveshard_model::*;
use liveshard_query::*;
use liveshard_runtime::{Pool, Runtime};
use liveshard_storage::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const POINT_COUNT: u64 = 1_000_000;
const QUERY_COUNT: u64 = 1_000;
const PARAMS: VectorParams = VectorParams::from_dense(384, Distance::Cosine);

#[derive(Parser)]
struct Options {
    /// The first run writes about 2 GB to this directory, and later runs reuse it.
    data_directory: PathBuf,
    /// 1,000,000 normalized vectors of 384 dimensions in the `.fbin` format.
    #[arg(long)]
    vector_file: PathBuf,
    #[arg(long)]
    query_file: PathBuf,
    /// Must be the same in all runs on one directory.
    #[arg(long, default_value_t = 64)]
    shard_count: u64,
    #[arg(long, default_value_t = 10)]
    limit: usize,
    /// In percent of the default effort.
    #[arg(long, default_value_t = 100)]
    effort: u32,
    /// The number of queries whose results are compared with an exact search.
    #[arg(long, default_value_t = 20)]
    recall_query_count: usize,
    /// Also measures counts and scrolls.
    #[arg(long)]
    all_reads: bool,
    /// The names of the measured filters [default: all].
    #[arg(long, value_delimiter = ',')]
    filters: Vec<String>,
}

fn read_vector(file: &File, index: u64) -> Vector {
    let mut vector = vec![0.0_f32; PARAMS.dimension];
    let offset = 8 + index * size_of_val(&vector[..]) as u64;
    file.read_exact_at(bytemuck::cast_slice_mut(&mut vector), offset)
        .unwrap_or_else(|error| panic!("cannot read vector {index}: {error}"));
    vector.into()
}

async fn open_shard(
    context: Arc<StorageContext>,
    codebook: Arc<StoredCodebook>,
    options: Arc<Options>,
    shard_index: u64,
) -> Result<Arc<View>> {
    let vector_file = File::open(&options.vector_file)?;
    let directory = format!("replicas/{shard_index}");
    let schema = [(String::new(), PARAMS)].into();
    let store = match ReplicaStore::open(&context, Path::new(&directory)).await {
        Err(Error::NotFound(_)) => {
            ReplicaStore::create(&context, Path::new(&directory), &schema, Default::default())
                .await?
        }
        result => result?,
    };
    let fields = [
        ("brand", FieldType::Keyword),
        ("color", FieldType::Keyword),
        ("in_stock", FieldType::Bool),
        ("category", FieldType::Keyword),
        ("price", FieldType::Float),
        ("rating", FieldType::Integer),
    ];
    store.set_index_targets(IndexTargets {
        payload_schema: fields
            .map(|(key, field_type)| {
                (
                    key.parse().unwrap(),
                    FieldSchema {
                        field_type,
                        tuning: Payload::default(),
                    },
                )
            })
            .into(),
        codebooks: [(String::new(), codebook.get_hash())].into(),
    });
    if store.load_view().get_live_rows().is_empty() {
        let mut generator = ChaCha8Rng::seed_from_u64(shard_index);
        let points = (shard_index..POINT_COUNT)
            .step_by(options.shard_count as usize)
            .map(|id| {
                let vector = read_vector(&vector_file, id);
                let orthant =
                    (vector[..4].iter()).fold(0, |bits, &value| 2 * bits + u8::from(value > 0.0));
                let payload = json!({
                    "brand": generator.random_range(0..100).to_string(),
                    "category": orthant.to_string(),
                    "color": generator.random_range(0..16).to_string(),
                    "in_stock": generator.random_bool(0.8),
                    "price": generator.random_range(0.0..100.0),
                    "rating": generator.random_range(0..100),
                    "stock": generator.random_range(0..100),
                });
                let encoding = Some((
                    codebook.get_hash(),
                    codebook.get_codebook().encode_vector(&vector),
                ));
                PointWrite {
                    id: PointId::Integer(id),
                    vectors: [(String::new(), VectorWrite { vector, encoding })].into(),
                    payload: Payload::from_object(payload.as_object().unwrap()),
                }
            });
        store
            .apply_write(1, ShardWrite::Upsert(points.collect()))
            .await?;
        store.publish_view();
        store.start_checkpoint(1, Default::default()).await?;
    }
    // An idle store merges its postings.
    let idle_delay = StorageOptions::default().idle_delay;
    tokio::time::sleep(2 * idle_delay).await;
    while !is_merged(&store.load_view()) {
        tokio::time::sleep(idle_delay).await;
    }
    Ok(store.load_view())
}

fn is_merged(view: &View) -> bool {
    let groups = view
        .iterate_vector_columns()
        .flat_map(VectorColumn::get_posting_groups);
    let postings: Vec<_> = groups.flat_map(PostingGroup::iterate_postings).collect();
    matches!(postings[..], [Postings::Segment(_)]) && !view.get_statistics().is_indexing
}

struct PoolRunner(Runtime);

impl JobRunner for PoolRunner {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.0.run_blocking(Pool::Query, job).await
    }
}

fn create_filters() -> Vec<(&'static str, Vec<Condition>)> {
    let create_condition = |key: &str, predicate| Condition::Field {
        key: key.parse().unwrap(),
        predicate,
    };
    let require_below = |key, bound| {
        create_condition(
            key,
            Predicate::Range(Range {
                lt: Some(bound),
                ..Range::default()
            }),
        )
    };
    let require_keyword = |key| {
        create_condition(
            key,
            Predicate::MatchAny([MatchValue::Keyword("7".into())].into()),
        )
    };
    let in_stock = create_condition(
        "in_stock",
        Predicate::MatchAny([MatchValue::Bool(true)].into()),
    );
    vec![
        ("none", vec![]),
        (
            "range 50% and flag 80%",
            vec![in_stock.clone(), require_below("price", 50.0)],
        ),
        ("keyword 6%", vec![require_keyword("color")]),
        (
            "three conditions 0.1%",
            vec![
                require_keyword("brand"),
                in_stock,
                require_below("price", 12.5),
            ],
        ),
        ("range 50%", vec![require_below("price", 50.0)]),
        ("range 10%", vec![require_below("price", 10.0)]),
        ("range 3%", vec![require_below("price", 3.0)]),
        ("keyword 1%", vec![require_keyword("brand")]),
        ("range 0.1%", vec![require_below("price", 0.1)]),
        (
            "range 30% and range 30%",
            vec![require_below("price", 30.0), require_below("rating", 30.0)],
        ),
        (
            "range 10% and range 10%",
            vec![require_below("price", 10.0), require_below("rating", 10.0)],
        ),
        (
            "keyword 1% and range 50%",
            vec![require_keyword("brand"), require_below("price", 50.0)],
        ),
        ("clustered keyword 6%", vec![require_keyword("category")]),
        ("unindexed 50%", vec![require_below("stock", 50.0)]),
        ("unindexed 1%", vec![require_below("stock", 1.0)]),
    ]
}

fn get_process_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Waits for the checkpoint that follows a merge, whose CPU time would count as that of requests.
async fn wait_until_idle() {
    let mut previous_time = Duration::ZERO;
    while get_process_time() - previous_time > Duration::from_millis(10) {
        previous_time = get_process_time();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Repeats `run_request` for half a CPU-second and returns its mean CPU time.
async fn measure_duration_us<T>(
    run_request: impl AsyncFn(usize) -> liveshard_model::Result<T>,
) -> Result<u128> {
    let start_time = get_process_time();
    let mut request_count = 0;
    while get_process_time() - start_time < Duration::from_millis(500) {
        for _ in 0..1 + request_count / 8 {
            run_request(request_count).await?;
            request_count += 1;
        }
    }
    Ok((get_process_time() - start_time).as_micros() / request_count as u128)
}

async fn measure_filter(
    runtime: &Runtime,
    views: &Views,
    queries: &[Vector],
    options: &Options,
    filter: Filter,
) -> Result<String> {
    let run_search = async |query_index: usize, effort| {
        let request = SearchRequest {
            vector: queries[query_index % queries.len()].clone(),
            vector_name: String::new(),
            distance: PARAMS.distance,
            filter: filter.clone(),
            limit: options.limit,
            score_threshold: None,
            effort,
            probe_plan: None,
            scope: None,
            projection: Projection {
                payload: PayloadSelector::All,
                ..Projection::default()
            },
        };
        search_points(runtime, views, request).await
    };
    let effort = SearchEffort::Scaled(options.effort);
    let search_us = measure_duration_us(async |index| run_search(index, effort).await).await?;
    let mut report = format!("search {search_us} µs");
    let (mut found_count, mut expected_count) = (0, 0);
    for query_index in 0..options.recall_query_count {
        let expected = run_search(query_index, SearchEffort::Exact).await?;
        let expected_ids: BTreeSet<_> = expected.iter().map(|result| result.record.id).collect();
        let results = run_search(query_index, effort).await?;
        found_count += results
            .iter()
            .filter(|result| expected_ids.contains(&result.record.id))
            .count();
        expected_count += expected_ids.len();
    }
    if expected_count > 0 {
        report += &format!(", recall {:.3}", found_count as f64 / expected_count as f64);
    }
    if options.all_reads {
        let count_us =
            measure_duration_us(async |_| count_points(runtime, views, &filter).await).await?;
        let request = ScrollRequest {
            filter: filter.clone(),
            start_id: None,
            limit: 100,
            projection: Projection::default(),
        };
        let scroll_us =
            measure_duration_us(async |_| scroll_points(runtime, views, &request).await).await?;
        report += &format!(", count {count_us} µs, scroll of 100 {scroll_us} µs");
    }
    Ok(report)
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let options = Arc::new(Options::parse());
    let (vector_file, query_file) = (
        File::open(&options.vector_file)?,
        File::open(&options.query_file)?,
    );
    let runtime = Runtime::from_host(&options.data_directory)?;
    runtime.raise_cluster_version(liveshard_model::ClusterVersion::LATEST);
    let context = StorageContext::open(runtime.clone(), StorageOptions::default()).await?;
    let codebook_path = options.data_directory.join("trained-codebook");
    if !codebook_path.exists() {
        let mut sample = TrainingSample::new(PARAMS, POINT_COUNT, 1);
        let ids: Vec<_> = (0..POINT_COUNT).take(sample.get_target_count()).collect();
        for batch in ids.chunks(256) {
            let vectors: Vec<_> = batch
                .iter()
                .map(|&id| read_vector(&vector_file, id).to_vec())
                .collect();
            sample.push_vectors(&vectors.concat());
        }
        let codebook = train_codebook(sample, &PoolRunner(runtime.clone())).await;
        std::fs::write(&codebook_path, codebook.to_bytes())?;
    }
    let codebook = context
        .get_codebook_store()
        .save_codebook(std::fs::read(codebook_path)?.into())
        .await?;
    let tasks = (0..options.shard_count).map(|index| {
        runtime.spawn_task(open_shard(
            context.clone(),
            codebook.clone(),
            options.clone(),
            index,
        ))
    });
    let views: Views = try_join_all(tasks).await?.into();
    let queries: Vec<_> = (0..QUERY_COUNT)
        .map(|index| read_vector(&query_file, index))
        .collect();
    wait_until_idle().await;
    for (name, must) in create_filters() {
        if !options.filters.is_empty() && !options.filters.iter().any(|filter| filter == name) {
            continue;
        }
        let filter = Filter {
            must,
            ..Filter::default()
        };
        println!(
            "{name}: {}",
            measure_filter(&runtime, &views, &queries, &options, filter).await?
        );
    }
    Ok(())
}
