//! The collections that extreme requests use.

use std::ops::Range;

use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value, json};

pub(super) const WIDE_DIMENSION: usize = 1_536;
const TOKEN_DIMENSION: usize = 128;
const TOKEN_COUNT: usize = 1_024;
const TERM_COUNT: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Dataset {
    /// Large vectors. The first 600 points share 1,000 `tags`.
    Wide,
    /// Many small points, with a distinct `sku` and an equal `rank`.
    Narrow,
    /// A `text` of 200 words under a prefix index.
    Documents,
    /// Payloads of 1 MB that consist of small `values`.
    Arrays,
    /// A `uint8` multi-vector of 512 kB when decoded, a long sparse vector and a `float16` vector.
    Kinds,
    Empty,
}

impl Dataset {
    pub fn get_collection_name(self) -> String {
        format!("extreme_{self:?}").to_lowercase()
    }

    /// Returns the vector parameters of a request to create the collection.
    pub fn build_config(self) -> Value {
        let params = json!({"size": self.get_dimension(), "distance": "Cosine"});
        if self != Self::Kinds {
            return json!({"vectors": params});
        }
        let tokens = json!({"size": TOKEN_DIMENSION, "distance": "Cosine", "datatype": "uint8", "multivector_config": {"comparator": "max_sim"}});
        let half = json!({"size": self.get_dimension(), "distance": "Dot", "datatype": "float16"});
        json!({"vectors": {"tokens": tokens, "half": half}, "sparse_vectors": {"terms": {"modifier": "idf"}}})
    }

    fn get_dimension(self) -> usize {
        match self {
            Self::Wide => WIDE_DIMENSION,
            _ => 2,
        }
    }

    /// Returns the number of points, and how many of them one upsert has.
    pub fn get_point_counts(self) -> (u64, u64) {
        match self {
            Self::Wide => (10_000, 250),
            Self::Narrow => (200_000, 10_000),
            Self::Documents => (15_000, 250),
            Self::Arrays => (40, 1),
            Self::Kinds => (400, 10),
            Self::Empty => (0, 1),
        }
    }

    pub fn list_indexes(self) -> Vec<(&'static str, Value)> {
        match self {
            Self::Narrow => vec![("sku", json!("integer")), ("rank", json!("integer"))],
            Self::Documents => vec![("text", json!({"type": "text", "tokenizer": "prefix"}))],
            _ => Vec::new(),
        }
    }

    pub fn generate_point(self, id: u64) -> Value {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(id);
        let payload = match self {
            Self::Wide if id < 600 => json!({"tags": Vec::from_iter(0..1_000)}),
            Self::Wide | Self::Kinds | Self::Empty => json!({}),
            Self::Narrow => json!({"sku": id, "rank": 0}),
            Self::Documents => {
                let mut words = (0..200)
                    .map(|_| format!("{:x}", 0x9e37_79b9 * rng.random_range(1..50_000_u64)));
                json!({"text": words.join(" ")})
            }
            Self::Arrays => json!({"values": vec![0; 500_000]}),
        };
        let mut generate_components = |len, range: Range<i32>| {
            Vec::from_iter((0..len).map(|_| rng.random_range(range.clone())))
        };
        let mut vector = json!(generate_components(self.get_dimension(), -99..100));
        if self == Self::Kinds {
            let tokens = Vec::from_iter(
                (0..TOKEN_COUNT).map(|_| generate_components(TOKEN_DIMENSION, 0..10)),
            );
            let terms = json!({"indices": Vec::from_iter(0..TERM_COUNT), "values": generate_components(TERM_COUNT, 1..10)});
            vector = json!({"half": vector, "tokens": tokens, "terms": terms});
        }
        json!({"id": id, "vector": vector, "payload": payload})
    }
}
