//! Creation and update of collections.

use std::collections::HashMap;

use liveshard_model::{
    CreateCollection, Datatype, Distance, Error, Result, Service, SparseParams, UpdateCollection,
    VectorParams, VectorSchema,
};
use qdrant_client::qdrant::{
    self as proto, quantization_config, quantization_config_diff, vectors_config,
    vectors_config_diff,
};

use super::tuning::{
    CollectionTuning, Metadata, StoredQuantization, VectorTuning, clear_omitted_limits,
    encode_metadata, encode_tuning,
};
use crate::errors::{SHARD_KEYS, build_unsupported_error, reject_feature};
use crate::{client_context::check_read_access, strict_mode::validate_limits};

/// `metadata` replaces `request.metadata`, here and in [`update_collection`].
pub fn convert_creation(
    request: proto::CreateCollection,
    metadata: Metadata,
) -> Result<CreateCollection> {
    let is_custom_sharding = request
        .sharding_method
        .is_some_and(|method| method != proto::ShardingMethod::Auto as i32);
    reject_feature(is_custom_sharding, SHARD_KEYS)?;

    let (has_vector_map, vector_configs) = match request
        .vectors_config
        .and_then(|vectors| vectors.config)
    {
        Some(vectors_config::Config::Params(params)) => (false, [(String::new(), params)].into()),
        Some(vectors_config::Config::ParamsMap(params)) => (true, params.map),
        None => (true, HashMap::new()),
    };
    let mut vectors = VectorSchema::new();
    let mut vector_tunings = HashMap::new();
    for (vector_name, config) in vector_configs {
        let (params, tuning) = split_vector_config(config)?;
        vectors.insert(vector_name.clone(), params);
        vector_tunings.insert(vector_name, tuning);
    }
    let sparse_vectors = (request.sparse_vectors_config).filter(|config| !config.map.is_empty());
    for (vector_name, config) in sparse_vectors.iter().flat_map(|config| &config.map) {
        let params = VectorParams::from_sparse(convert_sparse_config(config)?);
        if vectors.insert(vector_name.clone(), params).is_some() {
            return Err(Error::InvalidInput(format!(
                "the names in `vectors` and `sparse_vectors` must be unique, got {vector_name:?} twice"
            )));
        }
    }
    let tuning = encode_tuning(&CollectionTuning {
        sparse_vectors,
        has_vector_map: Some(has_vector_map),
        vectors: vector_tunings,
        params: Some(proto::CollectionParamsDiff {
            write_consistency_factor: request.write_consistency_factor,
            on_disk_payload: request.on_disk_payload,
            payload: request.payload,
            id_tracker: request.id_tracker,
            ..Default::default()
        }),
        sharding_method: request.sharding_method,
        hnsw_config: request.hnsw_config,
        optimizer_config: request.optimizers_config,
        wal_config: request.wal_config,
        quantization: request.quantization_config.map(|config| vec![config]),
        rescoring_strategy: request.rescoring_strategy,
        strict_mode: request
            .strict_mode_config
            .map(validate_limits)
            .transpose()?,
        metadata: encode_metadata(metadata, false),
    })?;
    Ok(CreateCollection {
        vectors,
        shard_count: request.shard_number,
        replication_factor: request.replication_factor,
        tuning,
    })
}

pub async fn create_collection(
    service: &dyn Service,
    request: proto::CreateCollection,
    metadata: Metadata,
) -> Result<()> {
    let name = request.collection_name.clone();
    let creation = convert_creation(request, metadata)?;
    match service.create_collection(&name, creation).await {
        // VectorDBBench and LlamaIndex search the error text for "already exists!".
        Err(Error::AlreadyExists(_)) => {
            let aliases = service.list_aliases().await.unwrap_or_default();
            Err(if aliases.iter().any(|alias| alias.alias_name == name) {
                Error::InvalidInput(format!("an alias named `{name}` already exists!"))
            } else {
                Error::AlreadyExists(format!("a collection named `{name}` already exists!"))
            })
        }
        result => result,
    }
}

pub async fn update_collection(
    service: &dyn Service,
    request: proto::UpdateCollection,
    metadata: Metadata,
) -> Result<()> {
    let name = request.collection_name;
    let vector_diffs = match request.vectors_config.and_then(|vectors| vectors.config) {
        Some(vectors_config_diff::Config::Params(diff)) => [(String::new(), diff)].into(),
        Some(vectors_config_diff::Config::ParamsMap(diffs)) => diffs.map,
        None => HashMap::new(),
    };
    // The service cannot check these names, because the tuning patch is opaque to it.
    let sparse_vectors = (request.sparse_vectors_config).filter(|config| !config.map.is_empty());
    if !vector_diffs.is_empty() || sparse_vectors.is_some() {
        let config = service.get_collection_config(&name).await?;
        for vector_name in vector_diffs.keys() {
            if config.get_vector_params(vector_name)?.sparse.is_some() {
                return Err(Error::InvalidInput(format!(
                    "`vectors` must name dense vectors, got the sparse vector {vector_name:?}"
                )));
            }
        }
        for (vector_name, diff) in sparse_vectors.iter().flat_map(|diffs| &diffs.map) {
            let params = config.get_vector_params(vector_name)?.sparse.ok_or_else(|| {
                Error::InvalidInput(format!(
                    "`sparse_vectors` must name sparse vectors, got the dense vector {vector_name:?}"
                ))
            })?;
            let is_changed = convert_sparse_config(diff)? != params && diff.modifier.is_some();
            reject_feature(is_changed, "changing the `modifier` of a sparse vector")?;
        }
    }

    let mut params = request.params;
    let replication_factor = params
        .as_mut()
        .and_then(|params| params.replication_factor.take());
    let has_named_limits = (request.strict_mode_config.as_ref()).is_some_and(|limits| {
        limits.multivector_config.is_some() || limits.sparse_config.is_some()
    });
    let mut tuning_patch = encode_tuning(&CollectionTuning {
        vectors: vector_diffs
            .into_iter()
            .map(|(vector_name, diff)| (vector_name, convert_vector_diff(diff)))
            .collect(),
        sparse_vectors,
        params,
        hnsw_config: request.hnsw_config,
        optimizer_config: request.optimizers_config,
        quantization: request
            .quantization_config
            .and_then(convert_quantization_diff),
        rescoring_strategy: request.rescoring_strategy,
        strict_mode: request
            .strict_mode_config
            .map(validate_limits)
            .transpose()?,
        metadata: encode_metadata(metadata, true),
        ..Default::default()
    })?;
    if has_named_limits {
        let config = service.get_collection_config(&name).await?;
        tuning_patch = clear_omitted_limits(&tuning_patch, &config)?;
    }
    service
        .update_collection(
            &name,
            UpdateCollection {
                replication_factor,
                tuning_patch,
            },
        )
        .await
}

pub async fn has_collection(service: &dyn Service, name: &str) -> Result<bool> {
    match service.get_collection_config(name).await {
        Ok(_) => Ok(true),
        Err(Error::NotFound(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Omits the collections that the client may not read.
pub async fn list_collections(service: &dyn Service) -> Result<Vec<String>> {
    let mut names = service.list_collections().await?;
    names.retain(|name| check_read_access(name).is_ok());
    Ok(names)
}

fn convert_datatype(datatype: Option<i32>) -> Result<Datatype> {
    match datatype.unwrap_or_default().try_into() {
        Ok(proto::Datatype::Default | proto::Datatype::Float32) => Ok(Datatype::Float32),
        Ok(proto::Datatype::Float16) => Ok(Datatype::Float16),
        Ok(proto::Datatype::Uint8) => Ok(Datatype::Uint8),
        _ => Err(build_unsupported_error(
            "a `datatype` other than float32, float16 and uint8",
        )),
    }
}

/// The `datatype` describes Qdrant's index, and has no effect here.
pub fn convert_sparse_config(config: &proto::SparseVectorParams) -> Result<SparseParams> {
    convert_datatype(config.index.and_then(|index| index.datatype))?;
    let modifier = config.modifier.unwrap_or_default();
    let modifier = proto::Modifier::try_from(modifier).map_err(|_| {
        Error::InvalidInput(format!(
            "invalid `modifier` {modifier}: expected None or Idf"
        ))
    })?;
    Ok(SparseParams {
        has_idf: modifier == proto::Modifier::Idf,
    })
}

pub fn split_vector_config(config: proto::VectorParams) -> Result<(VectorParams, VectorTuning)> {
    let comparator = config.multivector_config.map(|config| config.comparator);
    if let Some(comparator) =
        comparator.filter(|&value| value != proto::MultiVectorComparator::MaxSim as i32)
    {
        return Err(Error::InvalidInput(format!(
            "invalid `comparator` {comparator}: expected MaxSim"
        )));
    }
    let distance = match config.distance() {
        proto::Distance::Cosine => Distance::Cosine,
        proto::Distance::Euclid => Distance::Euclid,
        proto::Distance::Dot => Distance::Dot,
        proto::Distance::Manhattan => Distance::Manhattan,
        proto::Distance::UnknownDistance => {
            return Err(Error::InvalidInput(format!(
                "invalid `distance` {}: expected Cosine, Euclid, Dot or Manhattan",
                config.distance
            )));
        }
    };
    let params = VectorParams {
        datatype: convert_datatype(config.datatype)?,
        is_multi: comparator.is_some(),
        ..VectorParams::from_dense(config.size as usize, distance)
    };
    let tuning = VectorTuning {
        hnsw_config: config.hnsw_config,
        quantization: config.quantization_config.map(|config| vec![config]),
        on_disk: config.on_disk,
        memory: config.memory,
        datatype: config.datatype,
    };
    Ok((params, tuning))
}

fn convert_vector_diff(diff: proto::VectorParamsDiff) -> VectorTuning {
    VectorTuning {
        hnsw_config: diff.hnsw_config,
        quantization: diff.quantization_config.and_then(convert_quantization_diff),
        on_disk: diff.on_disk,
        memory: diff.memory,
        datatype: None,
    }
}

fn convert_quantization_diff(diff: proto::QuantizationConfigDiff) -> Option<StoredQuantization> {
    use quantization_config::Quantization;
    use quantization_config_diff::Quantization as Diff;

    let quantization = Some(match diff.quantization? {
        Diff::Scalar(config) => Quantization::Scalar(config),
        Diff::Product(config) => Quantization::Product(config),
        Diff::Binary(config) => Quantization::Binary(config),
        Diff::Turboquant(config) => Quantization::Turboquant(config),
        Diff::Disabled(_) => return Some(Vec::new()),
    });
    Some(vec![proto::QuantizationConfig { quantization }])
}
