//! The payloads of the generated collection. The filters that a point matches are a function of its id.

use std::ops::Range;

use liveshard_model::{Condition, FieldType, Filter, MatchValue, Payload, Predicate};
use ndarray::ArrayView2;
use rand::Rng;
use rayon::prelude::*;
use serde_json::json;

use crate::collection::{Collection, PARAMS, create_random};
use crate::support::split_range;

pub const FIELDS: [(&str, FieldType); 4] = [
    ("category", FieldType::Keyword),
    ("brand_id", FieldType::Integer),
    ("price", FieldType::Float),
    ("in_stock", FieldType::Bool),
];

/// The filters of the load generator. They match 100%, 35%, 6%, 1% and 0.1% of the points.
pub const FILTER_NAMES: [&str; 5] = ["none", "price", "category", "brand", "combined"];

const CATEGORY_COUNT: usize = 16;
const BRAND_COUNT: usize = 100;
/// A write changes a price only within its band, so it changes no exact result.
const PRICE_BANDS_CENTS: [Range<u32>; 3] = [0..12_500, 12_500..43_750, 43_750..100_000];

/// For each filter, the score and id of a query's nearest point.
pub type Neighbors = [(f32, usize); FILTER_NAMES.len()];

pub struct Product {
    category: usize,
    brand_id: usize,
    price_band: usize,
    is_in_stock: bool,
}

impl Product {
    /// Independent of the vector.
    pub fn new(id: usize) -> Self {
        let mut random = create_random(3, id);
        let cents = random.random_range(0..PRICE_BANDS_CENTS[2].end);
        Self {
            category: random.random_range(0..CATEGORY_COUNT),
            brand_id: random.random_range(0..BRAND_COUNT),
            price_band: PRICE_BANDS_CENTS.partition_point(|band| band.end <= cents),
            is_in_stock: random.random_bool(0.8),
        }
    }

    pub fn generate_payload(&self, random: &mut impl Rng) -> Payload {
        let cents = random.random_range(PRICE_BANDS_CENTS[self.price_band].clone());
        let payload = json!({
            "category": format!("category-{}", self.category),
            "brand_id": self.brand_id,
            "price": f64::from(cents) / 100.0,
            "in_stock": self.is_in_stock,
        });
        Payload::from_stored_bytes(payload.to_string().into())
    }

    /// For each filter, the first query and the stride of those whose filter the product matches.
    pub fn list_matching_queries(&self) -> [Option<(usize, usize)>; FILTER_NAMES.len()] {
        let is_affordable = |band| self.is_in_stock && self.price_band <= band;
        [
            Some((0, 1)),
            is_affordable(1).then_some((0, 1)),
            Some((self.category, CATEGORY_COUNT)),
            Some((self.brand_id, BRAND_COUNT)),
            is_affordable(0).then_some((self.brand_id, BRAND_COUNT)),
        ]
    }
}

pub fn create_filter(filter_index: usize, query_index: usize) -> Filter {
    let create_condition = |key: &str, predicate| Condition::Field {
        key: key.parse().expect("the key is a valid path"),
        predicate,
    };
    let require_value = |key, value| create_condition(key, Predicate::MatchAny([value].into()));
    let require_price = |band: usize| {
        let range = liveshard_model::Range {
            lt: Some(f64::from(PRICE_BANDS_CENTS[band].end) / 100.0),
            ..Default::default()
        };
        create_condition("price", Predicate::Range(range))
    };
    let category = format!("category-{}", query_index % CATEGORY_COUNT);
    let brand_id = MatchValue::Integer((query_index % BRAND_COUNT) as i64);
    let brand = require_value("brand_id", brand_id);
    let in_stock = require_value("in_stock", MatchValue::Bool(true));
    let must = match filter_index {
        0 => vec![],
        1 => vec![in_stock, require_price(1)],
        2 => vec![require_value("category", MatchValue::Keyword(category))],
        3 => vec![brand],
        _ => vec![brand, in_stock, require_price(0)],
    };
    Filter {
        must,
        ..Filter::default()
    }
}

/// Searches `ids` exactly. `queries` are concatenated.
pub fn find_neighbors(
    collection: &Collection,
    queries: &[f32],
    ids: Range<usize>,
) -> Vec<Neighbors> {
    let queries = to_matrix(queries);
    let create_neighbors = || vec![[(f32::MIN, 0); _]; queries.nrows()];
    let search_block = |mut neighbors: Vec<Neighbors>, ids: Range<usize>| {
        let scores = to_matrix(&collection.generate_vectors(ids.clone())).dot(&queries.t());
        for (id, scores) in ids.zip(scores.rows()) {
            let filters = Product::new(id).list_matching_queries().into_iter();
            for (filter_index, matching_queries) in filters.enumerate() {
                let (first, stride) = matching_queries.unwrap_or((neighbors.len(), 1));
                for query_index in (first..neighbors.len()).step_by(stride) {
                    let best = &mut neighbors[query_index][filter_index];
                    keep_better(best, (scores[query_index], id));
                }
            }
        }
        neighbors
    };
    let merge_parts = |mut merged: Vec<Neighbors>, part: Vec<Neighbors>| {
        let pairs = merged.iter_mut().flatten().zip(part.into_iter().flatten());
        pairs.for_each(|(best, other)| keep_better(best, other));
        merged
    };
    (Vec::from_iter(split_range(ids, 256)).into_par_iter())
        .fold(create_neighbors, search_block)
        .reduce(create_neighbors, merge_parts)
}

fn keep_better(best: &mut (f32, usize), other: (f32, usize)) {
    if other.0 > best.0 {
        *best = other;
    }
}

fn to_matrix(vectors: &[f32]) -> ArrayView2<'_, f32> {
    ArrayView2::from_shape(
        (vectors.len() / PARAMS.dimension, PARAMS.dimension),
        vectors,
    )
    .expect("the vectors are concatenated")
}
