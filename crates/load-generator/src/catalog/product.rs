//! Product payloads and the filters over them.

use std::collections::HashMap;

use qdrant_client::qdrant::{Condition, Filter, Range, Value};
use rand::Rng;
use serde::Serialize;

use super::{Stream, create_rng};

pub(super) const CATEGORY_COUNT: u32 = 16;
const BRAND_COUNT: i64 = 100;
const MAX_PRICE_CENTS: u32 = 100_000;
const IN_STOCK_PROBABILITY: f64 = 0.8;

/// The name and schema of each payload index.
pub const INDEXED_FIELDS: [(&str, &str); 4] = [
    ("category", "keyword"),
    ("brand_id", "integer"),
    ("price", "float"),
    ("in_stock", "bool"),
];

/// One version of a point's payload. Price and stock change with each version.
pub struct Product {
    version: u32,
    pub(super) category: u32,
    brand_id: i64,
    price: f64,
    is_in_stock: bool,
}

impl Product {
    pub fn new(id: u64, version: u32) -> Self {
        let mut identity_rng = create_rng(Stream::Payload, &[id]);
        let mut version_rng = create_rng(Stream::Payload, &[id, version.into()]);
        Self {
            version,
            category: identity_rng.random_range(0..CATEGORY_COUNT),
            brand_id: identity_rng.random_range(0..BRAND_COUNT),
            price: f64::from(version_rng.random_range(1..=MAX_PRICE_CENTS)) / 100.0,
            is_in_stock: version_rng.random_bool(IN_STOCK_PROBABILITY),
        }
    }

    /// Returns the fields that change between versions.
    pub fn to_payload_update(&self) -> HashMap<String, Value> {
        HashMap::from([
            ("version".into(), i64::from(self.version).into()),
            ("price".into(), self.price.into()),
            ("in_stock".into(), self.is_in_stock.into()),
        ])
    }

    pub fn to_payload(&self) -> HashMap<String, Value> {
        let mut payload = self.to_payload_update();
        payload.insert("category".into(), format_category(self.category).into());
        payload.insert("brand_id".into(), self.brand_id.into());
        payload
    }

    /// Returns the version of point `id` whose payload equals `payload` in every field, if any.
    pub fn identify_version(id: u64, payload: &HashMap<String, Value>) -> Option<u32> {
        let version = payload.get("version")?.as_integer()?.try_into().ok()?;
        (Self::new(id, version).to_payload() == *payload).then_some(version)
    }
}

fn format_category(category: u32) -> String {
    format!("category-{category}")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FilterKind {
    /// No filter
    None,
    /// In stock and below a price: 24% to 56% of the points
    Price,
    /// One category, unrelated to the query: 6%
    Category,
    /// One brand: 1%
    Brand,
    /// One brand, in stock and below a low price: 0.1%
    Combined,
}

/// The conjunction of the conditions that are set.
#[derive(Default)]
pub struct ProductFilter {
    category: Option<u32>,
    brand_id: Option<i64>,
    /// Also requires the product to be in stock.
    max_price: Option<f64>,
}

impl ProductFilter {
    pub fn new(kind: FilterKind, rng: &mut impl Rng) -> Self {
        let category = Some(rng.random_range(0..CATEGORY_COUNT));
        let brand_id = Some(rng.random_range(0..BRAND_COUNT));
        let max_price = Some(rng.random_range(300.0..700.0));
        match kind {
            FilterKind::None => Self::default(),
            FilterKind::Price => Self {
                max_price,
                ..Self::default()
            },
            FilterKind::Category => Self {
                category,
                ..Self::default()
            },
            FilterKind::Brand => Self {
                brand_id,
                ..Self::default()
            },
            FilterKind::Combined => Self {
                category: None,
                brand_id,
                max_price: Some(125.0),
            },
        }
    }

    pub fn is_match(&self, product: &Product) -> bool {
        self.category
            .is_none_or(|category| category == product.category)
            && self
                .brand_id
                .is_none_or(|brand_id| brand_id == product.brand_id)
            && self
                .max_price
                .is_none_or(|price| product.is_in_stock && product.price <= price)
    }

    pub fn to_grpc_filter(&self) -> Option<Filter> {
        let mut conditions = Vec::new();
        if let Some(category) = self.category {
            conditions.push(Condition::matches_keyword(
                "category",
                format_category(category),
            ));
        }
        if let Some(brand_id) = self.brand_id {
            conditions.push(Condition::matches("brand_id", brand_id));
        }
        if self.max_price.is_some() {
            conditions.push(Condition::matches("in_stock", true));
            conditions.push(Condition::range(
                "price",
                Range {
                    lte: self.max_price,
                    ..Range::default()
                },
            ));
        }
        (!conditions.is_empty()).then(|| Filter::must(conditions))
    }
}
