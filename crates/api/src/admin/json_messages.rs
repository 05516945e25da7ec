//! The JSON form of each collection, alias and replica message.

use liveshard_model::Result;
use qdrant_client::qdrant::{
    self as proto, max_optimization_threads, quantization_config_diff, vectors_config,
    vectors_config_diff,
};
use serde_json::{Value, json};

use super::json_form::{
    JsonEnum, JsonForm, build_object, build_type_error, map_messages, map_variants, map_wrappers,
};

pub const MEMORY: &[&str] = &["", "cold", "cached", "pinned"];
pub const DATATYPE: &[&str] = &[
    "", "float32", "uint8", "float16", "turbo4", "turbo8", "turbo16",
];
const COMPARATOR: &[&str] = &["max_sim"];
pub const RESCORING_STRATEGY: &[&str] = &["auto", "by_segment", "by_shard"];
const DISTANCE: &[&str] = &["", "Cosine", "Euclid", "Dot", "Manhattan"];
const MODIFIER: &[&str] = &["none", "idf"];
const INDEXING_ALGORITHM: &[&str] = &["", "auto", "hnsw"];
const INDEXING_EFFORT: &[&str] = &["", "low", "medium", "high", "xhigh"];
const SCALAR_TYPE: &[&str] = &["", "int8"];
const COMPRESSION: &[&str] = &["x4", "x8", "x16", "x32", "x64"];
const BINARY_ENCODING: &[&str] = &["one_bit", "two_bits", "one_and_half_bits"];
const QUERY_ENCODING: &[&str] = &["default", "binary", "scalar4bits", "scalar8bits"];
const TURBO_BITS: &[&str] = &["bits1", "bits1_5", "bits2", "bits4", "bits8"];
pub const SHARDING_METHOD: &[&str] = &["auto", "custom"];
const COLLECTION_STATUS: &[&str] = &["", "green", "yellow", "red"];
const SCHEMA_TYPE: &[&str] = &[
    "", "keyword", "integer", "float", "geo", "text", "bool", "datetime", "uuid",
];

// REST handlers convert `metadata` themselves. See `tuning::Metadata`.
map_messages! {
    proto::CreateCollection {
        vectors_config as "vectors", sparse_vectors_config as "sparse_vectors", shard_number,
        sharding_method in SHARDING_METHOD, replication_factor, write_consistency_factor,
        on_disk_payload, payload, id_tracker, hnsw_config, wal_config,
        optimizers_config | "optimizer_config", quantization_config | "quantization",
        strict_mode_config, rescoring_strategy in RESCORING_STRATEGY,
    }
    proto::UpdateCollection {
        vectors_config as "vectors", sparse_vectors_config as "sparse_vectors", params, hnsw_config,
        optimizers_config | "optimizer_config", quantization_config | "quantization",
        strict_mode_config, rescoring_strategy in RESCORING_STRATEGY,
    }
    proto::CollectionInfo {
        status in COLLECTION_STATUS, optimizer_status, indexed_vectors_count, points_count,
        segments_count, config, payload_schema,
    }
    proto::CollectionWarning { message }
    proto::CollectionConfig {
        params, hnsw_config, optimizer_config, wal_config, quantization_config,
        strict_mode_config, rescoring_strategy in RESCORING_STRATEGY,
    }
    proto::CollectionParams {
        vectors_config as "vectors", shard_number, sharding_method in SHARDING_METHOD,
        replication_factor, write_consistency_factor, read_fan_out_factor, read_fan_out_delay_ms,
        on_disk_payload, payload, id_tracker, sparse_vectors_config as "sparse_vectors",
    }
    proto::CollectionParamsDiff {
        replication_factor, write_consistency_factor, read_fan_out_factor, read_fan_out_delay_ms,
        on_disk_payload, payload, id_tracker,
    }
    proto::VectorParams {
        size, distance in DISTANCE, hnsw_config, quantization_config | "quantization", on_disk,
        memory in MEMORY, datatype in DATATYPE, multivector_config,
    }
    proto::VectorParamsDiff {
        hnsw_config, quantization_config | "quantization", on_disk, memory in MEMORY,
    }
    proto::DenseVectorCreationConfig {
        size, distance in DISTANCE, multivector_config, datatype in DATATYPE,
    }
    proto::SparseVectorCreationConfig { modifier in MODIFIER, datatype in DATATYPE }
    proto::SparseVectorParams { index, modifier in MODIFIER }
    proto::SparseIndexConfig { full_scan_threshold, on_disk, datatype in DATATYPE, memory in MEMORY }
    proto::HnswConfigDiff {
        m, ef_construct, full_scan_threshold | "full_scan_threshold_kb", max_indexing_threads,
        on_disk, payload_m, inline_storage, memory in MEMORY,
        indexing_algorithm in INDEXING_ALGORITHM, indexing_effort in INDEXING_EFFORT,
    }
    proto::OptimizersConfigDiff {
        deleted_threshold, vacuum_min_vector_number, default_segment_number,
        max_segment_size | "max_segment_size_kb", memmap_threshold | "memmap_threshold_kb",
        indexing_threshold | "indexing_threshold_kb", flush_interval_sec, max_optimization_threads,
        prevent_unoptimized,
    }
    proto::WalConfigDiff { wal_capacity_mb, wal_segments_ahead, wal_retain_closed }
    proto::ScalarQuantization {
        r#type as "type" in SCALAR_TYPE, quantile, always_ram, memory in MEMORY,
    }
    proto::ProductQuantization { compression in COMPRESSION, always_ram, memory in MEMORY }
    proto::BinaryQuantization {
        encoding in BINARY_ENCODING, query_encoding, always_ram, memory in MEMORY,
    }
    proto::TurboQuantization { bits in TURBO_BITS, always_ram, memory in MEMORY }
    proto::PayloadStorageParams { memory in MEMORY }
    proto::IdTrackerParams { memory in MEMORY }
    proto::PayloadSchemaInfo { data_type in SCHEMA_TYPE, params, points }

    proto::MultiVectorConfig { comparator in COMPARATOR }
    proto::StrictModeConfig {
        enabled, max_query_limit, max_timeout, unindexed_filtering_retrieve,
        unindexed_filtering_update, require_tenant_filter, search_max_hnsw_ef, search_allow_exact,
        search_max_oversampling, upsert_max_batchsize, search_max_batchsize,
        max_collection_vector_size_bytes, read_rate_limit, write_rate_limit,
        max_collection_payload_size_bytes, max_points_count, filter_max_conditions,
        condition_max_size, multivector_config, sparse_config, max_payload_index_count,
        max_resident_memory_percent,
    }
    proto::StrictModeMultivector { max_vectors }
    proto::StrictModeSparse { max_length }

    proto::ChangeAliases { actions }
    proto::CreateAlias { collection_name, alias_name }
    proto::RenameAlias { old_alias_name, new_alias_name }
    proto::DeleteAlias { alias_name }
    proto::AliasDescription { alias_name, collection_name }
    proto::ListAliasesResponse { aliases }

    proto::MoveShard { shard_id, to_shard_id, from_peer_id, to_peer_id }
    proto::ReplicateShard { shard_id, to_shard_id, from_peer_id, to_peer_id }
    proto::AbortShardTransfer { shard_id, to_shard_id, from_peer_id, to_peer_id }
    proto::Replica { shard_id, peer_id }
}

map_variants! {
    proto::create_vector_name_request::VectorConfig {
        DenseConfig as "dense", SparseConfig as "sparse",
    }
    proto::quantization_config::Quantization {
        Scalar as "scalar", Product as "product", Binary as "binary", Turboquant as "turbo",
    }
    quantization_config_diff::Quantization {
        Scalar as "scalar", Product as "product", Binary as "binary", Turboquant as "turbo",
    }
    proto::alias_operations::Action {
        CreateAlias as "create_alias", RenameAlias as "rename_alias", DeleteAlias as "delete_alias",
    }
    proto::update_collection_cluster_setup_request::Operation {
        MoveShard as "move_shard", ReplicateShard as "replicate_shard",
        AbortTransfer as "abort_transfer", DropReplica as "drop_replica",
    }
}

map_wrappers! {
    proto::StrictModeMultivectorConfig { multivector_config }
    proto::StrictModeSparseConfig { sparse_config }
    proto::VectorsConfig { config }
    proto::VectorParamsMap { map }
    proto::VectorsConfigDiff { config }
    proto::VectorParamsDiffMap { map }
    proto::SparseVectorConfig { map }
    proto::QuantizationConfig { quantization }
    proto::BinaryQuantizationQueryEncoding { variant }
    proto::MaxOptimizationThreads { variant }
    proto::AliasOperations { action }
    proto::PayloadIndexParams { index_params }
}

impl JsonForm for vectors_config::Config {
    fn to_json(&self) -> Option<Value> {
        match self {
            Self::Params(params) => params.to_json(),
            Self::ParamsMap(map) => map.to_json(),
        }
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        // In the map form, `size` and `distance` can be vector names, whose values are objects.
        let is_scalar = |key| value.get(key).is_some_and(|field| !field.is_object());
        if is_scalar("size") || is_scalar("distance") {
            JsonForm::from_json(value, path).map(Self::Params)
        } else {
            JsonForm::from_json(value, path).map(Self::ParamsMap)
        }
    }
}

impl JsonForm for vectors_config_diff::Config {
    fn to_json(&self) -> Option<Value> {
        match self {
            Self::Params(params) => Some(build_object([("", params.to_json())])),
            Self::ParamsMap(map) => map.to_json(),
        }
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        JsonForm::from_json(value, path).map(Self::ParamsMap)
    }
}

impl JsonForm for proto::QuantizationConfigDiff {
    fn to_json(&self) -> Option<Value> {
        match &self.quantization {
            Some(quantization_config_diff::Quantization::Disabled(_)) => Some("Disabled".into()),
            quantization => quantization.to_json(),
        }
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        let quantization = if value == "Disabled" {
            Some(quantization_config_diff::Quantization::Disabled(
                proto::Disabled {},
            ))
        } else {
            JsonForm::from_json(value, path)?
        };
        Ok(Self { quantization })
    }
}

impl JsonForm for proto::binary_quantization_query_encoding::Variant {
    fn to_json(&self) -> Option<Value> {
        let Self::Setting(number) = self;
        number.to_json_name(QUERY_ENCODING)
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        i32::from_json_name(value, path, QUERY_ENCODING).map(Self::Setting)
    }
}

impl JsonForm for max_optimization_threads::Variant {
    /// Responses represent `auto` as null, which in a merge patch also deletes an earlier number.
    fn to_json(&self) -> Option<Value> {
        match self {
            Self::Value(thread_count) => thread_count.to_json(),
            Self::Setting(_) => Some(Value::Null),
        }
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        if value.is_string() {
            i32::from_json_name(value, path, &["auto"]).map(Self::Setting)
        } else {
            u64::from_json(value, path).map(Self::Value)
        }
    }
}

impl JsonForm for proto::OptimizerStatus {
    fn to_json(&self) -> Option<Value> {
        Some(if self.ok {
            json!("ok")
        } else {
            json!({"error": self.error})
        })
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        let error = Option::from_json(&value["error"], path)?.unwrap_or_default();
        Ok(Self {
            ok: value == "ok",
            error,
        })
    }
}
