//! The description of a collection. Tuning parameters that no client set have Qdrant's defaults,
//! because clients reject a response without them.

use std::collections::HashMap;

use liveshard_model::{
    CollectionConfig, CollectionInfo, CollectionStatus, Datatype, Distance, Result, VectorParams,
};
use qdrant_client::qdrant::{self as proto, vectors_config};

use super::{
    payload_indexes::describe_index,
    tuning::{
        CollectionTuning, Metadata, StoredQuantization, VectorTuning, convert_metadata,
        decode_metadata, decode_tuning,
    },
};

pub fn describe_collection(info: &CollectionInfo) -> Result<proto::CollectionInfo> {
    let statistics = info.statistics.as_ref();
    let mut payload_schema = HashMap::new();
    for (key, schema) in &info.config.payload_schema {
        let point_count =
            statistics.and_then(|totals| totals.indexed_point_counts.get(key).copied());
        payload_schema.insert(
            key.to_string(),
            describe_index(schema, point_count.unwrap_or(0))?,
        );
    }
    let status = match info.status {
        CollectionStatus::Green => proto::CollectionStatus::Green,
        CollectionStatus::Yellow => proto::CollectionStatus::Yellow,
        CollectionStatus::Red => proto::CollectionStatus::Red,
    };
    let config = describe_config(&info.config)?;
    let consistency_factor =
        (config.params.as_ref()).and_then(|params| params.write_consistency_factor);
    let warning = describe_ignored_consistency(consistency_factor, info.config.replication_factor);
    Ok(proto::CollectionInfo {
        status: status.into(),
        optimizer_status: Some(proto::OptimizerStatus {
            ok: true,
            error: String::new(),
        }),
        segments_count: statistics.map_or(0, |totals| totals.segment_count),
        points_count: statistics.map(|totals| totals.point_count),
        indexed_vectors_count: statistics.map(|totals| totals.indexed_vector_count),
        config: Some(config),
        payload_schema,
        warnings: (warning
            .into_iter()
            .chain(list_datatype_warnings(&info.config)?))
        .map(|message| proto::CollectionWarning { message })
        .collect(),
        ..Default::default()
    })
}

/// Returns a warning if `consistency_factor` demands more replicas than a write waits for. As in
/// Qdrant, one above `replication_factor` demands all. See `journal/decisions/ignored-request-fields.md`.
pub fn describe_ignored_consistency(
    consistency_factor: Option<u32>,
    replication_factor: u32,
) -> Option<String> {
    let (factor, majority) = (consistency_factor?, replication_factor / 2 + 1);
    let demanded_count = factor.min(replication_factor);
    (demanded_count > majority).then(|| {
        format!(
            "`write_consistency_factor` is {factor}, but a write waits for {majority} of \
             {replication_factor} replicas. Every later read sees it. To store it on \
             {demanded_count} disks before its acknowledgement, set `replication_factor` to {}",
            2 * demanded_count - 1
        )
    })
}

fn list_datatype_warnings(config: &CollectionConfig) -> Result<Vec<String>> {
    let tuning: CollectionTuning = decode_tuning(&config.tuning)?;
    let names = (config.vectors.keys()).filter(|name| tuning.has_ignored_datatype(config, name));
    Ok(names.map(|name| describe_ignored_datatype(name)).collect())
}

/// Returns the warning by which `migrate` recognizes the `float16` vectors of an earlier release.
pub fn describe_ignored_datatype(vector_name: &str) -> String {
    format!(
        "Vector {vector_name:?} has the datatype float16, but is stored as float32 because it was \
         created before cluster version 4. A new vector name or collection takes half the space"
    )
}

/// Unlike [`describe_collection`], returns integers above `i64::MAX` exactly.
pub fn describe_metadata(config: &CollectionConfig) -> Result<Metadata> {
    let tuning: CollectionTuning = decode_tuning(&config.tuning)?;
    Ok(decode_metadata(tuning.metadata))
}

fn describe_config(config: &CollectionConfig) -> Result<proto::CollectionConfig> {
    let mut tuning: CollectionTuning = decode_tuning(&config.tuning)?;

    let mut map = HashMap::new();
    for (vector_name, params) in
        (config.vectors.iter()).filter(|(_, params)| params.sparse.is_none())
    {
        let vector_tuning = tuning.vectors.remove(vector_name).unwrap_or_default();
        map.insert(vector_name.clone(), describe_vector(params, vector_tuning));
    }
    let vectors = match map.get("") {
        Some(params) if map.len() == 1 && tuning.has_vector_map != Some(true) => {
            vectors_config::Config::Params(*params)
        }
        _ => vectors_config::Config::ParamsMap(proto::VectorParamsMap { map }),
    };

    let mut hnsw_config = tuning.hnsw_config.unwrap_or_default();
    hnsw_config.m.get_or_insert(16);
    hnsw_config.ef_construct.get_or_insert(100);
    hnsw_config.full_scan_threshold.get_or_insert(10_000);
    hnsw_config.max_indexing_threads.get_or_insert(0);
    let mut optimizer_config = tuning.optimizer_config.unwrap_or_default();
    optimizer_config.deleted_threshold.get_or_insert(0.2);
    optimizer_config
        .vacuum_min_vector_number
        .get_or_insert(1000);
    optimizer_config.default_segment_number.get_or_insert(0);
    optimizer_config.indexing_threshold.get_or_insert(10_000);
    optimizer_config.flush_interval_sec.get_or_insert(5);
    let mut wal_config = tuning.wal_config.unwrap_or_default();
    wal_config.wal_capacity_mb.get_or_insert(32);
    wal_config.wal_segments_ahead.get_or_insert(0);
    wal_config.wal_retain_closed.get_or_insert(1);

    let params = tuning.params.unwrap_or_default();
    Ok(proto::CollectionConfig {
        params: Some(proto::CollectionParams {
            vectors_config: Some(proto::VectorsConfig {
                config: Some(vectors),
            }),
            sparse_vectors_config: describe_sparse_vectors(config, tuning.sparse_vectors),
            shard_number: config.shard_count,
            sharding_method: tuning.sharding_method,
            replication_factor: Some(config.replication_factor),
            write_consistency_factor: params.write_consistency_factor.or(Some(1)),
            read_fan_out_factor: params.read_fan_out_factor,
            read_fan_out_delay_ms: params.read_fan_out_delay_ms,
            on_disk_payload: params.on_disk_payload.unwrap_or(true),
            payload: params.payload,
            id_tracker: params.id_tracker,
        }),
        hnsw_config: Some(hnsw_config),
        optimizer_config: Some(optimizer_config),
        wal_config: Some(wal_config),
        quantization_config: describe_quantization(tuning.quantization),
        strict_mode_config: tuning.strict_mode,
        metadata: convert_metadata(&decode_metadata(tuning.metadata))?,
        rescoring_strategy: tuning.rescoring_strategy,
    })
}

/// A gRPC creation can store a message without a method, which clients cannot convert.
fn describe_quantization(stored: Option<StoredQuantization>) -> Option<proto::QuantizationConfig> {
    stored?.pop().filter(|config| config.quantization.is_some())
}

fn describe_sparse_vectors(
    config: &CollectionConfig,
    tuning: Option<proto::SparseVectorConfig>,
) -> Option<proto::SparseVectorConfig> {
    let mut tunings = tuning.unwrap_or_default().map;
    let map = HashMap::from_iter(config.vectors.iter().filter_map(|(name, params)| {
        let mut description = tunings.remove(name).unwrap_or_default();
        if params.sparse?.has_idf {
            description.set_modifier(proto::Modifier::Idf);
        }
        Some((name.clone(), description))
    }));
    (!map.is_empty()).then_some(proto::SparseVectorConfig { map })
}

fn describe_vector(params: &VectorParams, tuning: VectorTuning) -> proto::VectorParams {
    let distance = match params.distance {
        Distance::Cosine => proto::Distance::Cosine,
        Distance::Euclid => proto::Distance::Euclid,
        Distance::Dot => proto::Distance::Dot,
        Distance::Manhattan => proto::Distance::Manhattan,
    };
    proto::VectorParams {
        size: params.dimension as u64,
        distance: distance.into(),
        hnsw_config: tuning.hnsw_config,
        quantization_config: describe_quantization(tuning.quantization),
        on_disk: tuning.on_disk,
        memory: tuning.memory,
        datatype: match params.datatype {
            Datatype::Float32 => tuning.datatype,
            Datatype::Float16 => Some(proto::Datatype::Float16.into()),
            Datatype::Uint8 => Some(proto::Datatype::Uint8.into()),
        },
        multivector_config: params.is_multi.then(proto::MultiVectorConfig::default),
    }
}
