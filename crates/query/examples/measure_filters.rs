//! Measures filtered reads on 64 local shards of synthetic points, one request at a time.
//!
//! Usage: `cargo run --release -p liveshard-query --example measure_filters -- DATA_DIRECTORY`
//!
//! The first run writes about 2 GB to the directory, and later runs reuse it.
#![allow(clippy::disallowed_methods)]

use std::{
    collections::BTreeSet,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use liveshard_index::{JobRunner, TrainingSample, train_codebook};
use liveshard_model::*;
use liveshard_query::*;
use liveshard_runtime::{Pool, Runtime};
use liveshard_storage::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const SHARD_COUNT: u64 = 64;
const POINT_COUNT: u64 = 1_000_000;
const LATENT_DIMENSION: usize = 96;
const PARAMS: VectorParams = VectorParams {
    dimension: 384,
    distance: Distance::Cosine,
};

fn normalize_vector(components: impl Iterator<Item = f32>) -> Vec<f32> {
    let vector: Vec<_> = components.collect();
    let norm = vector
        .iter()
        .map(|component| component * component)
        .sum::<f32>()
        .sqrt();
    vector.iter().map(|component| component / norm).collect()
}

/// Returns one of 4,096 clusters of uneven size, and a vector with a decaying spectrum in it.
fn generate_vector(seed: u64) -> (u64, Vector) {
    let generate_latent = |generator: &mut ChaCha8Rng, exponent| {
        normalize_vector(
            (0..LATENT_DIMENSION)
                .map(|axis| generator.random_range(-1.0..1.0) * (axis as f32 + 4.0).powf(exponent)),
        )
    };
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let cluster = (generator.random::<f64>().powi(3) * 4_096.0) as u64;
    let center = generate_latent(&mut ChaCha8Rng::seed_from_u64(!cluster), -0.45);
    let mut offset = generate_latent(&mut generator, -1.0);
    offset.rotate_right(cluster as usize % LATENT_DIMENSION);
    let components = (0..PARAMS.dimension).map(|axis| {
        center
            .get(axis)
            .map_or(0.0, |center| 0.7 * center + offset[axis])
            + generator.random_range(-0.035..0.035)
    });
    (cluster, normalize_vector(components).into())
}

async fn open_shard(
    context: Arc<StorageContext>,
    codebook: Arc<StoredCodebook>,
    shard_index: u64,
) -> Result<Arc<View>> {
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
            .step_by(SHARD_COUNT as usize)
            .map(|id| {
                let (cluster, vector) = generate_vector(id);
                let payload = json!({
                    "brand": generator.random_range(0..100).to_string(),
                    "category": (cluster % 16).to_string(),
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
    tokio::time::sleep(3 * StorageOptions::default().idle_delay).await;
    Ok(store.load_view())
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
    vec![
        ("none", vec![]),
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

/// Repeats `run_request` for half a second and returns its median duration.
async fn measure_duration_us<T>(
    run_request: impl AsyncFn(usize) -> liveshard_model::Result<T>,
) -> Result<u128> {
    let deadline = Instant::now() + Duration::from_millis(500);
    let mut durations = Vec::new();
    while durations.is_empty() || Instant::now() < deadline {
        let start = Instant::now();
        run_request(durations.len()).await?;
        durations.push(start.elapsed());
    }
    durations.sort_unstable();
    Ok(durations[durations.len() / 2].as_micros())
}

async fn measure_filter(
    runtime: &Runtime,
    views: &Views,
    queries: &[Vector],
    filter: Filter,
) -> Result<String> {
    let run_search = async |query_index: usize, effort| {
        let request = SearchRequest {
            vector: queries[query_index % queries.len()].clone(),
            vector_name: String::new(),
            distance: PARAMS.distance,
            filter: filter.clone(),
            limit: 10,
            score_threshold: None,
            effort,
            probe_plan: None,
            scope: None,
            projection: Projection::default(),
        };
        search_points(runtime, views, request).await
    };
    let search_us =
        measure_duration_us(async |index| run_search(index, SearchEffort::Default).await).await?;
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
    let exact_us =
        measure_duration_us(async |index| run_search(index, SearchEffort::Exact).await).await?;
    let (mut found_count, mut expected_count) = (0, 0);
    for query_index in 0..20 {
        let expected = run_search(query_index, SearchEffort::Exact).await?;
        let expected_ids: BTreeSet<_> = expected.iter().map(|result| result.record.id).collect();
        let results = run_search(query_index, SearchEffort::Default).await?;
        found_count += results
            .iter()
            .filter(|result| expected_ids.contains(&result.record.id))
            .count();
        expected_count += expected_ids.len();
    }
    let recall = found_count as f64 / expected_count as f64;
    Ok(format!(
        "{search_us} | {recall:.3} | {exact_us} | {count_us} | {scroll_us}"
    ))
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let data_directory = std::env::args()
        .nth(1)
        .context("missing argument DATA_DIRECTORY")?;
    let runtime = Runtime::from_host(Path::new(&data_directory))?;
    let context = StorageContext::open(runtime.clone(), StorageOptions::default()).await?;
    let mut sample = TrainingSample::new(PARAMS, POINT_COUNT, 1);
    for id in (0..POINT_COUNT).take(sample.get_target_count()) {
        sample.push_vectors(&generate_vector(id).1);
    }
    let codebook = train_codebook(sample, &PoolRunner(runtime.clone())).await;
    let codebook = context
        .get_codebook_store()
        .save_codebook(codebook.to_bytes())
        .await?;
    let tasks = (0..SHARD_COUNT)
        .map(|index| runtime.spawn_task(open_shard(context.clone(), codebook.clone(), index)));
    let views: Views = try_join_all(tasks).await?.into();
    let queries: Vec<_> = (POINT_COUNT..)
        .take(10_000)
        .map(|seed| generate_vector(seed).1)
        .collect();
    println!("| Filter | Search, µs | Recall@10 | Exact search, µs | Count, µs | Scroll 100, µs |");
    for (name, must) in create_filters() {
        let filter = Filter {
            must,
            ..Filter::default()
        };
        println!(
            "| {name} | {} |",
            measure_filter(&runtime, &views, &queries, filter).await?
        );
    }
    Ok(())
}
