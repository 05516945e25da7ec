//! The accepted range of every bounded request parameter.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::{Error, Record, Result, ScoredRecord};

/// An inclusive range, with the name that error messages give to the parameter.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub name: &'static str,
    pub min: usize,
    pub max: usize,
}

impl Limit {
    const fn new(name: &'static str, min: usize, max: usize) -> Self {
        Self { name, min, max }
    }

    /// Fails with `Error::OutOfRange` if `value` is outside the range.
    pub fn check_value(self, value: usize) -> Result<()> {
        let Self { name, min, max } = self;
        let (bound, direction) = match value {
            _ if value < min => (min, "larger"),
            _ if value > max => (max, "smaller"),
            _ => return Ok(()),
        };
        Err(Error::OutOfRange(format!(
            "{name} must be {bound} or {direction}, got {value}"
        )))
    }
}

pub const NAME_LENGTH: Limit = Limit::new("the length of a collection or alias name", 1, 255);
pub const VECTOR_NAME_BYTE_COUNT: Limit = Limit::new("the size of a vector name in bytes", 0, 200);
pub const VECTOR_NAME_COUNT: Limit = Limit::new("the number of named vectors", 0, 64);
/// A shard keeps an empty column for each removed name.
pub const ADDED_VECTOR_NAME_COUNT: Limit = Limit::new(
    "the number of vector names added since the creation of the collection",
    0,
    1_000,
);
pub const DIMENSION: Limit = Limit::new("the vector size", 1, 65_536);
pub const SPARSE_ELEMENT_COUNT: Limit =
    Limit::new("the number of `indices` in a sparse vector", 0, 65_536);
pub const SPARSE_MEAN_ELEMENT_COUNT: Limit = Limit::new(
    "the number of distinct `indices` in the examples of `average_vector`",
    0,
    4 * SPARSE_ELEMENT_COUNT.max,
);
/// Bounds the cost of `max_sim` for one point, which is quadratic.
pub const MULTI_VECTOR_LEN: Limit =
    Limit::new("the number of vectors in a multi-vector", 1, 16_384);
pub const MULTI_VECTOR_COMPONENT_COUNT: Limit = Limit::new(
    "the total size of the vectors in a multi-vector",
    1,
    1 << 20,
);
/// Keeps every dot product and squared distance finite in `f32`. Cosine vectors are exempt.
pub const MAX_VECTOR_NORM: f64 = 1e18;
pub const SHARD_COUNT: Limit = Limit::new("shard_number", 1, 4_096);
pub const DEFAULT_REPLICATION_FACTOR: u32 = 3;
pub const REPLICATION_FACTOR: Limit = Limit::new("replication_factor", 1, 64);
pub const PAYLOAD_INDEX_COUNT: Limit = Limit::new("the number of payload indexes", 0, 256);
/// Every node holds the tuning parameters in its shard map.
pub const TUNING_BYTE_COUNT: Limit =
    Limit::new("the size of tuning parameters in bytes", 0, 1 << 20);
/// The index of a snapshot contains these definitions, and has a limit of its own.
pub const PAYLOAD_SCHEMA_BYTE_COUNT: Limit = Limit::new(
    "the size in bytes of the definitions of a collection's payload indexes",
    0,
    8 << 20,
);
pub const ALIAS_COUNT: Limit = Limit::new("the number of aliases", 0, 100_000);
/// A joining node receives the shard map in one peer message.
pub const CATALOG_BYTE_COUNT: Limit = Limit::new(
    "the size in bytes of the definitions of all collections, aliases and snapshots",
    0,
    64 << 20,
);
/// Higher, so that a backup can be restored beside a catalog that has reached its limit.
pub const RESTORED_CATALOG_BYTE_COUNT: Limit = Limit {
    max: 256 << 20,
    ..CATALOG_BYTE_COUNT
};
/// A follower receives a log entry in one peer message.
pub const ENTRY_BYTE_COUNT: Limit = Limit::new(
    "the size in bytes of the ids, vector names, vectors and payloads that a request writes to one \
     shard",
    0,
    256 << 20,
);

pub const BATCH_POINT_COUNT: Limit = Limit::new("the number of points in a request", 0, 1_000_000);
pub const BATCH_QUERY_COUNT: Limit = Limit::new("the number of queries in a batch", 0, 10_000);
pub const RESULT_COUNT: Limit = Limit::new("limit", 1, 1_000_000);
pub const RESULT_OFFSET: Limit = Limit::new("offset", 0, 1_000_000);
pub const BATCH_RESULT_COUNT: Limit =
    Limit::new("the sum of limit and offset over a batch", 0, 10_000_000);
pub const BATCH_OPERATION_COUNT: Limit =
    Limit::new("the number of operations in a batch", 0, 100_000);
pub const BATCH_FILTER_COUNT: Limit = Limit::new(
    "the product of shard_number and the number of filtered operations in a batch",
    0,
    1_000_000,
);
/// A change of one vector rewrites the point's other vectors.
pub const REWRITTEN_VECTOR_BYTE_COUNT: Limit = Limit::new(
    "the size in bytes of the other vectors of the points whose vectors change in one shard",
    0,
    512 << 20,
);
/// Reads of a shard wait while it applies a write.
pub const COPIED_PAYLOAD_BYTE_COUNT: Limit = Limit::new(
    "the product of the size of a payload in bytes and the number of listed points in one shard \
     that receive it",
    0,
    256 << 20,
);
pub const PREFETCH_COUNT: Limit = Limit::new("the number of prefetches in a query", 0, 64);
pub const BATCH_PREFETCH_COUNT: Limit =
    Limit::new("the number of prefetches in a batch", 0, 100_000);
pub const INHERITED_TERM_COUNT: Limit = Limit::new(
    "the product of the number of prefetches and the number of conditions, ids and match values \
     in the filter that they inherit",
    0,
    1 << 21,
);
pub const FORMULA_EVALUATION_COUNT: Limit = Limit::new(
    "the product of the number of terms in a formula and the sum of the limits of its prefetches",
    0,
    1 << 26,
);
/// Keeps every fused score finite in `f32`.
pub const MAX_FUSION_WEIGHT: f32 = 1e18;
pub const RANK_CONSTANT: Limit = Limit::new("rrf.k", 1, u32::MAX as usize);
pub const EXAMPLE_COUNT: Limit = Limit::new("the number of examples in a query", 0, 1_000);
pub const MMR_CANDIDATE_COUNT: Limit = Limit::new("candidates_limit", 0, 16_384);
pub const MMR_COMPARISON_COUNT: Limit = Limit::new(
    "the product of candidates_limit and the number of mmr results",
    0,
    1 << 22,
);
pub const GROUP_COUNT: Limit = Limit::new("the limit of a grouped query", 1, 10_000);
pub const GROUP_SIZE: Limit = Limit::new("group_size", 1, GROUP_HIT_COUNT.max);
pub const GROUP_HIT_COUNT: Limit = Limit::new("the product of limit and group_size", 1, 1_000_000);
pub const UNGROUPABLE_HIT_COUNT: Limit = Limit::new(
    "the number of hits with a group_by value that is neither a string nor an integer",
    0,
    10_000,
);
pub const FACET_VALUE_COUNT: Limit = Limit::new(
    "the number of distinct facet values on one peer",
    0,
    1_000_000,
);
/// Applies to the nodes' partial results, before `offset` and `limit` select from them.
pub const RESULT_BYTE_COUNT: Limit = Limit::new(
    "the size in bytes of the vectors and payloads that one request reads",
    0,
    512 << 20,
);

pub const FILTER_DEPTH: Limit = Limit::new("the nesting depth of a filter", 0, 32);
pub const FILTER_CONDITION_COUNT: Limit =
    Limit::new("the number of conditions in a filter", 0, 65_536);
pub const FILTER_TERM_COUNT: Limit = Limit::new(
    "the number of conditions, ids and match values in a filter",
    0,
    1 << 20,
);
/// Every replica evaluates an `update_filter` after the commit, and cannot interrupt it within a point.
pub const UPDATE_FILTER_SCAN_BYTE_COUNT: Limit = Limit::new(
    "the product of the number of conditions, words and vertices in update_filter and the size in \
     bytes of a payload that it tests",
    0,
    1 << 31,
);
pub const TEXT_QUERY_BYTE_COUNT: Limit = Limit::new("the size of a text query in bytes", 0, 65_536);
/// Each text condition on the field has a copy of them.
pub const STOP_WORD_BYTE_COUNT: Limit =
    Limit::new("the size of the custom stop words in bytes", 0, 16_384);
/// Each text condition carries those of its index to the replicas.
pub const FILTER_STOP_WORD_BYTE_COUNT: Limit = Limit::new(
    "the size of the custom stop words of all text conditions in a filter, in bytes",
    0,
    16 << 20,
);
pub const MATCH_TEXT_BYTE_COUNT: Limit = Limit::new("the size of match.text in bytes", 0, 65_536);

pub const PATH_BYTE_COUNT: Limit = Limit::new("the size of a JSON path in bytes", 0, 4_096);
pub const PATH_STEP_COUNT: Limit = Limit::new("the number of steps in a JSON path", 1, 32);
pub const PATH_COUNT: Limit = Limit::new("the number of payload keys in a request", 0, 10_000);
/// Applies to a payload in a request. The top-level object has depth 1.
pub const PAYLOAD_DEPTH: Limit = Limit::new("the nesting depth of a payload", 0, 64);
/// Keeps the result of an update valid as the payload of an upsert.
pub const MERGED_PAYLOAD_DEPTH: Limit = Limit::new(
    "the nesting depth of a payload plus the number of steps in its key",
    0,
    PAYLOAD_DEPTH.max,
);
pub const PAYLOAD_BYTE_COUNT: Limit = Limit::new("the size of a payload in bytes", 0, 32 << 20);

pub const MERGED_PAYLOAD_BYTE_COUNT: Limit = Limit::new(
    "the combined size in bytes of a stored payload and the values set in it",
    0,
    64 << 20,
);
/// Bounds the memory in which a filter or an index parses a payload that updates have enlarged.
pub const MERGED_PAYLOAD_VALUE_COUNT: Limit = Limit::new(
    "the number of values in a payload after an update that adds values",
    0,
    1 << 20,
);

// Releases up to 0.4.0 had no `MERGED_PAYLOAD_DEPTH`. An update never moves stored values, so this
// sum bounds the depth of every stored payload. `serde_json` parses a depth of up to 127.
const _: () = assert!(PATH_STEP_COUNT.max + PAYLOAD_DEPTH.max < 128);

/// The running total of one result.
#[derive(Default)]
pub struct ResultSize {
    content_bytes: AtomicUsize,
    memory_bytes: AtomicUsize,
}

impl ResultSize {
    /// Fails once the total exceeds [`RESULT_BYTE_COUNT`].
    pub fn add_records<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Result<()> {
        let (mut byte_count, mut overhead_bytes) = (0, 0);
        for record in records {
            byte_count += count_record_bytes(record);
            overhead_bytes += estimate_record_overhead(
                record.vectors.as_ref().map_or(0, |vectors| vectors.len()),
            );
        }
        self.add_memory_bytes(byte_count + overhead_bytes);
        RESULT_BYTE_COUNT
            .check_value(self.content_bytes.fetch_add(byte_count, Relaxed) + byte_count)
    }

    pub fn add_memory_bytes(&self, byte_count: usize) {
        self.memory_bytes.fetch_add(byte_count, Relaxed);
    }

    /// Returns an estimate of the memory that the result holds.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    pub fn add_scored_records(&self, records: &[ScoredRecord]) -> Result<()> {
        self.add_records(records.iter().map(|scored| &scored.record))
    }
}

/// The bytes of a record besides its payload and vector components: its positions in a partial and
/// a merged result, and the nodes of its map of vectors.
pub fn estimate_record_overhead(vector_count: usize) -> usize {
    3 * size_of::<ScoredRecord>() + 512 * vector_count.div_ceil(3)
}

fn count_record_bytes(record: &Record) -> usize {
    let payload_sizes = record
        .payload
        .iter()
        .map(|payload| payload.as_bytes().len());
    let vectors = record.vectors.iter().flatten();
    payload_sizes
        .chain(vectors.map(|(_, vector)| size_of_val(&vector[..])))
        .sum()
}
