//! A small replica with every kind of file, and requests for it.

use std::{ops::Range, sync::LazyLock, time::Duration};

use bytes::Bytes;
use liveshard_index::{InlineRunner, TrainingSample, train_codebook};
use liveshard_model::{
    Condition, ContentHash, Distance, FieldSchema, FieldType, Filter, Payload, Point, PointChange,
    PointId, Predicate, Projection, SearchEffort, Vector, VectorParams,
};
use liveshard_query::SearchRequest;
use liveshard_simulator::run_simulation;
use liveshard_storage::{
    FileDescriptor, IndexTargets, Manifest, ReplicaStore, ShardWrite, StorageContext,
    StorageOptions,
};
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::mutation::Generator;

pub const DIRECTORY: &str = "replica";
pub const POINT_COUNT: u64 = 60;
/// Exceeds every delay of the background work.
pub const MAINTENANCE_DURATION: Duration = Duration::from_secs(30);
const PARAMS: VectorParams = VectorParams::from_dense(4, Distance::Dot);

pub struct Sample {
    pub manifest: Manifest,
    pub files: Vec<(FileDescriptor, Vec<u8>)>,
    pub codebook: Bytes,
}

/// Dereference it outside of a simulation.
pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    run_simulation(0, async |simulation| {
        let mut training_sample = TrainingSample::new(PARAMS, 200, 0);
        (0..200).for_each(|seed| training_sample.push_vectors(&generate_vector(seed)));
        let codebook = train_codebook(training_sample, &InlineRunner)
            .await
            .to_bytes();
        let node = simulation.add_node("sample");
        let context =
            StorageContext::open(node.get_runtime(), StorageOptions::with_tiny_thresholds())
                .await?;
        context
            .get_codebook_store()
            .save_codebook(codebook.clone())
            .await?;
        let schema = [(String::new(), PARAMS)].into();
        let store =
            ReplicaStore::create(&context, DIRECTORY.as_ref(), &schema, Bytes::new()).await?;
        store.set_index_targets(create_targets(&codebook));
        let writes = [
            create_upsert(0..POINT_COUNT),
            create_upsert(5..9),
            create_deletion(20..23),
        ];
        for (log_index, write) in (1..).zip(writes) {
            store.apply_write(log_index, write).await?;
            store.publish_view();
            tokio::time::sleep(MAINTENANCE_DURATION).await;
            store.start_checkpoint(log_index, Bytes::new()).await?;
        }
        let manifest = store.get_checkpoint().get_manifest().clone();
        let files = manifest.get_files().iter().map(|file| {
            let path = format!("{DIRECTORY}/{}", file.get_file_name());
            (
                file.clone(),
                node.get_disk().get_file_content(path).unwrap(),
            )
        });
        liveshard_model::Result::Ok(Sample {
            files: files.collect(),
            manifest,
            codebook,
        })
    })
    .unwrap_or_else(|error: liveshard_model::Error| panic!("{error}"))
});

pub fn create_targets(codebook: &[u8]) -> IndexTargets {
    let field = FieldSchema {
        field_type: FieldType::Integer,
        tuning: Payload::default(),
    };
    IndexTargets {
        payload_schema: [("sizes".parse().unwrap(), field)].into(),
        codebooks: [(String::new(), ContentHash::from_content(codebook))].into(),
    }
}

fn generate_vector(seed: u64) -> Vector {
    let mut generator = Generator::seed_from_u64(seed);
    (0..PARAMS.dimension)
        .map(|_| generator.random_range(-1.0..1.0))
        .collect()
}

pub fn create_upsert(ids: Range<u64>) -> ShardWrite {
    let points = ids.map(|id| Point {
        id: PointId::Integer(id),
        vectors: [(String::new(), generate_vector(id))].into(),
        payload: Payload::from_object(json!({"sizes": [id % 3, id % 5]}).as_object().unwrap()),
    });
    ShardWrite::Upsert(points.map(Into::into).collect())
}

pub fn create_deletion(ids: Range<u64>) -> ShardWrite {
    ShardWrite::Change {
        ids: ids.map(PointId::Integer).collect(),
        filter: None,
        change: PointChange::Delete,
    }
}

pub fn create_search(limit: usize) -> SearchRequest {
    let condition = Condition::Field {
        key: "sizes".parse().unwrap(),
        predicate: Predicate::IsEmpty,
    };
    SearchRequest {
        vector: generate_vector(0),
        vector_name: String::new(),
        distance: PARAMS.distance,
        filter: Filter {
            must_not: vec![condition],
            ..Filter::default()
        },
        limit,
        score_threshold: None,
        effort: SearchEffort::Default,
        probe_plan: None,
        scope: None,
        projection: Projection::default(),
    }
}
