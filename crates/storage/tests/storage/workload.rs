//! Generates schemas, codebooks and writes.

use std::{collections::BTreeMap, sync::LazyLock};

use liveshard_index::{Codebook, InlineRunner, TrainingSample, train_codebook};
use liveshard_model::{
    Condition, ContentHash, Distance, FieldSchema, FieldType, Filter, Payload, PayloadUpdate,
    PointChange, PointId, Predicate, Range, UpsertCondition, Vector, VectorParams, VectorSchema,
};
use liveshard_storage::{IndexTargets, PointWrite, ShardWrite, VectorWrite};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use uuid::Uuid;

pub const VECTOR_NAMES: [&str; 2] = ["", "image"];
const PARAMS: VectorParams = VectorParams::from_dense(16, Distance::Euclid);

pub static CODEBOOKS: LazyLock<[(ContentHash, Codebook); 2]> =
    LazyLock::new(|| [1, 2].map(|seed| create_codebook(PARAMS, seed)));

pub fn create_codebook(params: VectorParams, seed: u64) -> (ContentHash, Codebook) {
    let mut sample = TrainingSample::new(params, 500, seed);
    sample.push_vectors(&Workload::new(seed).generate_vector(params.dimension * 500));
    let codebook = futures::executor::block_on(train_codebook(sample, &InlineRunner));
    (ContentHash::from_content(&codebook.to_bytes()), codebook)
}

pub fn create_schema() -> VectorSchema {
    VECTOR_NAMES.map(|name| (name.to_owned(), PARAMS)).into()
}

pub fn create_targets(codebook_index: Option<usize>, fields: &[(&str, FieldType)]) -> IndexTargets {
    let create_field = |(path, field_type): &(&str, FieldType)| {
        let field_type = field_type.clone();
        (
            path.parse().unwrap(),
            FieldSchema {
                field_type,
                tuning: Payload::default(),
            },
        )
    };
    IndexTargets {
        payload_schema: fields.iter().map(create_field).collect(),
        codebooks: codebook_index
            .iter()
            .flat_map(|&index| VECTOR_NAMES.map(|name| (name.to_owned(), CODEBOOKS[index].0)))
            .collect(),
    }
}

pub fn create_deletion(ids: impl IntoIterator<Item = u64>) -> ShardWrite {
    create_change(ids, PointChange::Delete)
}

pub fn create_price_update(ids: impl IntoIterator<Item = u64>, price: u64) -> ShardWrite {
    create_change(ids, create_price_change(price))
}

pub fn create_change(ids: impl IntoIterator<Item = u64>, change: PointChange) -> ShardWrite {
    ShardWrite::Change {
        ids: ids.into_iter().map(PointId::Integer).collect(),
        filter: None,
        change,
    }
}

fn create_price_change(price: u64) -> PointChange {
    PointChange::UpdatePayload(PayloadUpdate::Merge {
        payload: create_payload(json!({"price": price})),
        key: None,
    })
}

pub fn create_payload(value: Value) -> Payload {
    Payload::from_object(value.as_object().unwrap())
}

pub fn format_marker(id: u64) -> String {
    format!("<point {id}>")
}

pub struct Workload(ChaCha8Rng);

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn generate_vector(&mut self, dimension: usize) -> Vector {
        (0..dimension)
            .map(|_| self.0.random_range(-1.0..1.0))
            .collect()
    }

    /// Every point has all vectors, encoded under the given codebook.
    pub fn generate_upsert(
        &mut self,
        ids: impl IntoIterator<Item = u64>,
        codebook_index: Option<usize>,
    ) -> ShardWrite {
        ShardWrite::Upsert(
            ids.into_iter()
                .map(|id| self.generate_point(PointId::Integer(id), codebook_index))
                .collect(),
        )
    }

    /// The payload of each point has its `format_marker`, and then `padding_bytes` spaces.
    pub fn generate_padded_upsert(
        &mut self,
        ids: impl IntoIterator<Item = u64>,
        padding_bytes: usize,
    ) -> ShardWrite {
        let points = ids.into_iter().map(|id| PointWrite {
            payload: create_payload(
                json!({"text": format_marker(id) + &" ".repeat(padding_bytes)}),
            ),
            ..self.generate_point(PointId::Integer(id), None)
        });
        ShardWrite::Upsert(points.collect())
    }

    /// Any kind of write, with duplicate and unknown ids, missing vectors and both codebooks.
    pub fn generate_write(&mut self, id_count: u64) -> ShardWrite {
        let max_batch_size = if self.0.random_bool(0.1) { 80 } else { 3 };
        let ids: Vec<_> = (0..self.0.random_range(1..=max_batch_size))
            .map(|_| match self.0.random_range(0..id_count) {
                number if number % 4 == 3 => PointId::Uuid(Uuid::from_u128(number.into())),
                number => PointId::Integer(number),
            })
            .collect();
        let predicate = Predicate::Range(Range {
            lt: Some(70.0),
            ..Range::default()
        });
        let condition = Condition::Field {
            key: "price".parse().unwrap(),
            predicate,
        };
        let filter = self.0.random_bool(0.5).then(|| Filter {
            must: vec![condition],
            ..Filter::default()
        });
        let change = match self.0.random_range(0..14) {
            0 => PointChange::Delete,
            1 => PointChange::UpdatePayload(PayloadUpdate::DeleteKeys(vec![
                "category".parse().unwrap(),
            ])),
            2..6 => create_price_change(self.0.random_range(0..100)),
            6 => PointChange::DeleteVectors(vec![VECTOR_NAMES[self.0.random_range(0..2)].into()]),
            7 => {
                let points = self.generate_points(ids);
                let points = points
                    .into_iter()
                    .filter(|point| !point.vectors.is_empty())
                    .collect();
                return ShardWrite::UpdateVectors { points, filter };
            }
            8 => {
                return ShardWrite::ConditionalUpsert {
                    points: self.generate_points(ids),
                    condition: UpsertCondition {
                        allows_insert: self.0.random(),
                        update_filter: filter,
                    },
                };
            }
            // With few ids, the writes of a batch depend on each other.
            9 => return ShardWrite::Batch((0..3).map(|_| self.generate_write(8)).collect()),
            _ => return ShardWrite::Upsert(self.generate_points(ids)),
        };
        ShardWrite::Change {
            ids,
            filter,
            change,
        }
    }

    fn generate_points(&mut self, ids: Vec<PointId>) -> Vec<PointWrite> {
        let generate_point = |id| {
            let codebook_index = self.generate_codebook_index();
            let mut point = self.generate_point(id, codebook_index);
            point.vectors.retain(|_| self.0.random_bool(0.8));
            point
        };
        ids.into_iter().map(generate_point).collect()
    }

    pub fn generate_targets(&mut self) -> IndexTargets {
        let mut fields = vec![
            ("category", FieldType::Keyword),
            ("price", FieldType::Integer),
            ("price", FieldType::Float),
        ];
        fields.retain(|_| self.0.random_bool(0.6));
        create_targets(self.generate_codebook_index(), &fields)
    }

    fn generate_codebook_index(&mut self) -> Option<usize> {
        self.0.random_range(0..=CODEBOOKS.len()).checked_sub(1)
    }

    fn generate_point(&mut self, id: PointId, codebook_index: Option<usize>) -> PointWrite {
        let vectors = BTreeMap::from(VECTOR_NAMES.map(|name| {
            let vector = self.generate_vector(PARAMS.dimension);
            let encoding = codebook_index.map(|index| {
                (
                    CODEBOOKS[index].0,
                    CODEBOOKS[index].1.encode_vector(&vector),
                )
            });
            (name.to_owned(), VectorWrite { vector, encoding })
        }));
        let payload = create_payload(json!({
            "category": format!("category-{}", self.0.random_range(0..9)),
            "price": self.0.random_range(0..100),
            "title": "x".repeat(self.0.random_range(0..40)),
        }));
        PointWrite {
            id,
            vectors: Vec::from_iter(vectors),
            payload,
        }
    }
}
