//! Real replica stores on a simulated node, beside an in-memory copy of their points.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use liveshard_index::{InlineRunner, TrainingSample, compute_score, train_codebook};
use liveshard_model::*;
use liveshard_query::{SearchRequest, Views, collect_statistics};
use liveshard_runtime::Runtime;
use liveshard_simulator::wait_until;
use liveshard_storage::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const DIMENSION: usize = 32;
pub const CATEGORY_COUNT: usize = 16;

pub struct Collection {
    pub runtime: Runtime,
    pub distance: Distance,
    /// Each point with its version.
    pub points: BTreeMap<PointId, (Point, u64)>,
    /// Encodes the unnamed vector of later upserts.
    pub codebook: Option<Arc<StoredCodebook>>,
    pub indexed_fields: Vec<(&'static str, FieldType)>,
    dimension: usize,
    context: Arc<StorageContext>,
    stores: Vec<ReplicaStore>,
    generator: ChaCha8Rng,
    log_index: u64,
}

/// Every fifth id is a UUID.
pub fn create_id(number: u64) -> PointId {
    match number % 5 {
        0 => PointId::Uuid(format!("{number:032x}").parse().unwrap()),
        _ => PointId::Integer(number),
    }
}

impl Collection {
    pub async fn new(runtime: Runtime, distance: Distance, shard_count: usize) -> Self {
        Self::with_dimension(runtime, distance, shard_count, DIMENSION).await
    }

    pub async fn with_dimension(
        runtime: Runtime,
        distance: Distance,
        shard_count: usize,
        dimension: usize,
    ) -> Self {
        let options = StorageOptions {
            posting_buffer_rows: 64,
            min_record_file_bytes: 32 << 10,
            ..StorageOptions::default()
        };
        Self::with_options(runtime, distance, shard_count, dimension, options).await
    }

    pub async fn with_options(
        runtime: Runtime,
        distance: Distance,
        shard_count: usize,
        dimension: usize,
        options: StorageOptions,
    ) -> Self {
        runtime.raise_cluster_version(liveshard_model::ClusterVersion::LATEST);
        let context = StorageContext::open(runtime.clone(), options)
            .await
            .unwrap();
        let params = VectorParams::from_dense(dimension, distance);
        let schema = [(String::new(), params), ("image".into(), params)].into();
        let mut stores = Vec::new();
        for shard_index in 0..shard_count {
            let directory = format!("replicas/{shard_index}");
            stores.push(
                ReplicaStore::create(&context, Path::new(&directory), &schema, Default::default())
                    .await
                    .unwrap(),
            );
        }
        Self {
            runtime,
            distance,
            points: BTreeMap::new(),
            codebook: None,
            indexed_fields: vec![
                ("number", FieldType::Integer),
                ("category", FieldType::Keyword),
                ("price", FieldType::Float),
            ],
            dimension,
            context,
            stores,
            generator: ChaCha8Rng::seed_from_u64(1),
            log_index: 0,
        }
    }

    pub fn load_views(&self) -> Views {
        self.stores.iter().map(ReplicaStore::load_view).collect()
    }

    /// Each category is one cluster of vectors.
    pub fn generate_vector(&mut self, category: usize) -> Vector {
        let mut vector: Vec<f32> = (0..self.dimension)
            .map(|_| self.generator.random_range(-1.0..1.0))
            .collect();
        vector[category] += 5.0;
        let norm = match self.distance {
            Distance::Cosine => compute_score(Distance::Dot, &vector, &vector).sqrt(),
            _ => 1.0,
        };
        vector.iter().map(|component| component / norm).collect()
    }

    fn generate_point(&mut self, number: u64) -> Point {
        let category = self.generator.random_range(0..CATEGORY_COUNT);
        let price = match number % 97 {
            0 => json!("on request"),
            _ => json!(self.generator.random_range(0.0..100.0)),
        };
        let payload = json!({"number": number, "category": format!("category-{category}"), "price": price, "stock": self.generator.random_range(0..100)});
        let mut vectors = NamedVectors::new();
        for (name, probability) in [("", 0.95), ("image", 0.2)] {
            if self.generator.random_bool(probability) {
                vectors.insert(name.into(), self.generate_vector(category));
            }
        }
        Point {
            id: create_id(number),
            vectors,
            payload: Payload::from_object(payload.as_object().unwrap()),
        }
    }

    pub async fn upsert_points(&mut self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let point = self.generate_point(number);
            self.upsert_point(point).await;
        }
    }

    pub async fn upsert_point(&mut self, point: Point) {
        let mut write = PointWrite::from(point.clone());
        if let (Some(codebook), Some(vector)) = (
            &self.codebook,
            write
                .vectors
                .iter_mut()
                .find_map(|(name, write)| name.is_empty().then_some(write)),
        ) {
            vector.encoding = Some((
                codebook.get_hash(),
                codebook.get_codebook().encode_vector(&vector.vector),
            ));
        }
        self.apply_write(point.id, ShardWrite::Upsert(vec![write]))
            .await;
        self.points.insert(point.id, (point, self.log_index));
    }

    /// Deletes, reprices and replaces a tenth each of the points with these numbers.
    pub async fn change_points(&mut self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let id = create_id(number);
            let change = match (self.generator.random_range(0..10), self.points.get_mut(&id)) {
                (0, _) => {
                    self.points.remove(&id);
                    PointChange::Delete
                }
                (1, Some((point, version))) => {
                    let patch = json!({"price": self.generator.random_range(0..100)});
                    let update = PayloadUpdate::Merge {
                        payload: Payload::from_object(patch.as_object().unwrap()),
                        key: None,
                    };
                    point.payload = update.apply_to_payload(&point.payload);
                    *version = self.log_index + 1;
                    PointChange::UpdatePayload(update)
                }
                (2, _) => {
                    self.upsert_points([number]).await;
                    continue;
                }
                _ => continue,
            };
            self.apply_write(
                id,
                ShardWrite::Change {
                    ids: vec![id],
                    filter: None,
                    change,
                },
            )
            .await;
        }
    }

    async fn apply_write(&mut self, id: PointId, write: ShardWrite) {
        self.log_index += 1;
        let store = &self.stores[id.compute_hash() as usize % self.stores.len()];
        assert_eq!(
            store.apply_write(self.log_index, write).await,
            Ok(WriteOutcome::Applied)
        );
        store.publish_view();
    }

    /// Leaves the stored vectors as they are indexed.
    pub async fn train_codebook(&mut self) {
        let params = VectorParams::from_dense(self.dimension, self.distance);
        let mut sample = TrainingSample::new(params, self.points.len() as u64, self.log_index);
        let vectors = self
            .points
            .values()
            .filter_map(|(point, _)| point.vectors.get(""));
        for vector in vectors.take(sample.get_target_count()) {
            sample.push_vectors(vector);
        }
        let content = train_codebook(sample, &InlineRunner).await.to_bytes();
        self.codebook = Some(
            self.context
                .get_codebook_store()
                .save_codebook(content)
                .await
                .unwrap(),
        );
    }

    /// Starts to index `indexed_fields`, and all unnamed vectors under `self.codebook`.
    pub fn set_index_targets(&self) {
        let targets = IndexTargets {
            payload_schema: (self.indexed_fields.iter().cloned())
                .map(|(key, field_type)| {
                    (
                        key.parse().unwrap(),
                        FieldSchema {
                            field_type,
                            tuning: Payload::default(),
                        },
                    )
                })
                .collect(),
            codebooks: self
                .codebook
                .iter()
                .map(|codebook| (String::new(), codebook.get_hash()))
                .collect(),
        };
        self.stores
            .iter()
            .for_each(|store| store.set_index_targets(targets.clone()));
    }

    pub async fn build_indexes(&self) {
        self.set_index_targets();
        wait_until(Duration::from_secs(60), || {
            !collect_statistics(&self.load_views()).is_indexing
        })
        .await;
    }

    /// Afterwards, reads take vectors and payloads from files.
    pub async fn save_checkpoints(&self) {
        for store in &self.stores {
            let checkpoint = store.start_checkpoint(self.log_index, Default::default());
            checkpoint.await.unwrap();
        }
    }

    /// Returns the matching points in id order, with all their parts.
    pub fn find_expected_records(&self, filter: &Filter) -> Vec<Record> {
        self.points
            .values()
            .filter(|(point, _)| {
                filter.matches_point(point.id, &point.payload.to_object(), &|name| {
                    point.vectors.contains_key(name)
                })
            })
            .map(|(point, version)| Record {
                id: point.id,
                version: *version,
                payload: Some(point.payload.clone()),
                vectors: Some(point.vectors.clone()),
                order_value: None,
            })
            .collect()
    }
}

/// Ranks all of `records`, which must be in id order, by brute force.
pub fn rank_records(records: &[Record], request: &SearchRequest) -> Vec<ScoredRecord> {
    let mut ranking: Vec<_> = records
        .iter()
        .filter_map(|record| {
            let vector = record.vectors.as_ref()?.get(&request.vector_name)?;
            Some(ScoredRecord {
                score: compute_score(request.distance, &request.vector, vector),
                record: record.clone(),
            })
        })
        .collect();
    let sign = if request.distance.is_similarity() {
        -1.0
    } else {
        1.0
    };
    ranking.sort_by(|left, right| (sign * left.score).total_cmp(&(sign * right.score)));
    ranking
}
