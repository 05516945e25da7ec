//! Measures the cost of each storage operation on one replica in a temporary directory.
//!
//! `cargo run --release -p liveshard-storage --example measure_costs -- POINT_COUNT DIMENSION`
#![allow(clippy::disallowed_methods)]

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use liveshard_index::{InlineRunner, PostingSegment, Postings, TrainingSample, train_codebook};
use liveshard_model::{
    Distance, FieldSchema, FieldType, Payload, PayloadUpdate, PointChange, PointId, Vector,
    VectorParams,
};
use liveshard_runtime::Runtime;
use liveshard_storage::{
    IndexTargets, PointWrite, ReplicaStore, ShardWrite, StorageContext, StorageOptions, VectorWrite,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

/// Points reuse these vectors, since encoding is the coordinator's cost.
const DISTINCT_VECTOR_COUNT: usize = 5003;
const SINGLE_WRITE_COUNT: u64 = 50_000;
const BATCH_SIZE: u64 = 100;

#[tokio::main]
async fn main() -> Result<()> {
    let get_argument = |index| {
        std::env::args()
            .nth(index)
            .context("usage: measure_costs POINT_COUNT DIMENSION")
    };
    let point_count: u64 = get_argument(1)?.parse()?;
    let params = VectorParams::from_dense(get_argument(2)?.parse()?, Distance::Dot);
    let data_directory = tempfile::tempdir()?;
    let context = StorageContext::open(
        Runtime::from_host(data_directory.path())?,
        StorageOptions::default(),
    )
    .await?;

    let mut generator = ChaCha8Rng::seed_from_u64(0);
    let vectors: Vec<Vector> = (0..DISTINCT_VECTOR_COUNT)
        .map(|_| {
            (0..params.dimension)
                .map(|_| generator.random_range(-1.0..1.0))
                .collect()
        })
        .collect();
    let mut sample = TrainingSample::new(params, point_count, 0);
    vectors
        .iter()
        .for_each(|vector| sample.push_vectors(vector));
    let codebook = train_codebook(sample, &InlineRunner).await;
    let hash = context
        .get_codebook_store()
        .save_codebook(codebook.to_bytes())
        .await?
        .get_hash();
    let vectors: Vec<_> = vectors
        .into_iter()
        .map(|vector| VectorWrite {
            encoding: Some((hash, codebook.encode_vector(&vector))),
            vector,
        })
        .collect();
    let create_point = |id: u64| PointWrite {
        id: PointId::Integer(id),
        vectors: [(String::new(), vectors[id as usize % vectors.len()].clone())].into(),
        payload: create_payload(
            json!({"category": format!("category-{}", id % 97), "price": id * 7919 % 100_000, "rating": id % 50, "in_stock": id % 5 < 4, "title": "x".repeat(100)}),
        ),
    };

    let directory = Path::new("replica");
    let store = ReplicaStore::create(
        &context,
        directory,
        &[(String::new(), params)].into(),
        Bytes::new(),
    )
    .await?;
    let fields = [
        ("category", FieldType::Keyword),
        ("price", FieldType::Float),
        ("rating", FieldType::Integer),
        ("in_stock", FieldType::Bool),
    ];
    let mut targets = IndexTargets {
        codebooks: [(String::new(), hash)].into(),
        ..IndexTargets::default()
    };
    for (path, field_type) in fields {
        targets.payload_schema.insert(
            path.parse()?,
            FieldSchema {
                field_type,
                tuning: Payload::default(),
            },
        );
    }
    store.set_index_targets(targets);
    while store.load_view().get_statistics().is_indexing {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let mut writer = Writer {
        store,
        log_index: 0,
    };
    let batches = (0..point_count)
        .step_by(BATCH_SIZE as usize)
        .map(|id| ShardWrite::Upsert((id..id + BATCH_SIZE).map(create_point).collect()));
    writer.measure_writes("insert 100 points", batches).await?;
    let ids =
        (0..SINGLE_WRITE_COUNT).map(|index| PointId::Integer(index).compute_hash() % point_count);
    let updates = ids.clone().map(|id| ShardWrite::Change {
        ids: vec![PointId::Integer(id)],
        filter: None,
        change: PointChange::UpdatePayload(PayloadUpdate::Merge {
            payload: create_payload(json!({"price": generator.random_range(0..100_000)})),
            key: None,
        }),
    });
    writer.measure_writes("update 1 payload", updates).await?;
    writer
        .measure_writes(
            "replace 1 point",
            ids.clone()
                .map(|id| ShardWrite::Upsert(vec![create_point(id)])),
        )
        .await?;
    writer.store.close_store().await;

    let start_time = Instant::now();
    let store = ReplicaStore::open(&context, directory).await?;
    println!("open: {:.1?}", start_time.elapsed());

    let view = store.load_view();
    let column = view.get_vector_column("").context("column is missing")?;
    let rows: Vec<_> = ids
        .filter_map(|id| view.find_row(PointId::Integer(id / 2)))
        .collect();
    let start_time = Instant::now();
    for rows in rows.chunks(10) {
        column.read_vectors(rows).await?;
    }
    println!(
        "read 1 random vector: {:.1?}",
        start_time.elapsed() / rows.len() as u32
    );

    let segments: Vec<_> = column.get_posting_groups()[0]
        .iterate_postings()
        .filter_map(|postings| match postings {
            Postings::Segment(segment) => Some(segment),
            _ => None,
        })
        .collect();
    let start_time = Instant::now();
    let merged = PostingSegment::merge_segments(&segments, |_| true);
    println!(
        "merge {} MB of postings: {:.1?}",
        merged.as_bytes().len() / 1_000_000,
        start_time.elapsed()
    );
    Ok(())
}

struct Writer {
    store: ReplicaStore,
    log_index: u64,
}

impl Writer {
    /// Publishes after every write, and takes checkpoints as they become due.
    async fn measure_writes(
        &mut self,
        name: &str,
        writes: impl Iterator<Item = ShardWrite>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let mut durations = Vec::new();
        for write in writes {
            self.log_index += 1;
            let write_time = Instant::now();
            self.store.apply_write(self.log_index, write).await?;
            self.store.publish_view();
            if self.store.is_checkpoint_due() {
                drop(self.store.start_checkpoint(self.log_index, Bytes::new()));
            }
            durations.push(write_time.elapsed());
        }
        let checkpoint = self
            .store
            .start_checkpoint(self.log_index, Bytes::new())
            .await?;
        durations.sort();
        let [median, p99, max] =
            [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
        println!(
            "{name}: median {median:.1?}, p99 {p99:.1?}, max {max:.1?}; durable after {:.1?} in {} files of {} MB; {} segments",
            start_time.elapsed(),
            checkpoint.get_manifest().get_files().len(),
            checkpoint.get_manifest().get_size_bytes() / 1_000_000,
            self.store.load_view().get_statistics().segment_count,
        );
        Ok(())
    }
}

fn create_payload(value: Value) -> Payload {
    Payload::from_object(value.as_object().expect("value is an object"))
}
