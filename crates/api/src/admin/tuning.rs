//! The stored form of `TuningParams`. Only the values that a client set are stored.
//!
//! The same structs encode a JSON merge patch, in which an absent field keeps its stored value.

use std::collections::HashMap;

use liveshard_model::{CollectionConfig, Datatype, Error, Result, TuningParams};
use qdrant_client::qdrant as proto;
use serde_json::Value;

use super::{
    json_form::{JsonEnum, JsonForm, map_messages, require_object},
    json_messages::{DATATYPE, MEMORY, RESCORING_STRATEGY, SHARDING_METHOD},
};
use crate::requests::encode_payload;

/// One configuration, or none if quantization is disabled. It is an array because a merge patch
/// replaces an array, whereas it would merge the objects of two quantization methods.
pub type StoredQuantization = Vec<proto::QuantizationConfig>;

/// Holds JSON values, because `proto::Value` has no integers above `i64::MAX`.
pub type Metadata = HashMap<String, Value>;

#[derive(Default)]
pub struct CollectionTuning {
    /// Whether `vectors` was given as a map. Frameworks branch on the form that is returned.
    pub has_vector_map: Option<bool>,
    pub vectors: HashMap<String, VectorTuning>,
    pub sparse_vectors: Option<proto::SparseVectorConfig>,
    /// Never holds `replication_factor`, which is part of the model.
    pub params: Option<proto::CollectionParamsDiff>,
    pub sharding_method: Option<i32>,
    pub hnsw_config: Option<proto::HnswConfigDiff>,
    pub optimizer_config: Option<proto::OptimizersConfigDiff>,
    pub wal_config: Option<proto::WalConfigDiff>,
    pub quantization: Option<StoredQuantization>,
    pub rescoring_strategy: Option<i32>,
    /// `liveshard_model::find_strict_mode` reads it.
    pub strict_mode: Option<proto::StrictModeConfig>,
    /// The result of [`encode_metadata`].
    pub metadata: Metadata,
}

impl CollectionTuning {
    /// Whether `vector_name` was declared as `float16` before cluster version 4.
    pub fn has_ignored_datatype(&self, config: &CollectionConfig, vector_name: &str) -> bool {
        let declared = self
            .vectors
            .get(vector_name)
            .and_then(|tuning| tuning.datatype);
        declared == Some(proto::Datatype::Float16.into())
            && (config.vectors.get(vector_name))
                .is_some_and(|params| params.datatype == Datatype::Float32)
    }
}

#[derive(Default)]
pub struct VectorTuning {
    pub hnsw_config: Option<proto::HnswConfigDiff>,
    pub quantization: Option<StoredQuantization>,
    pub on_disk: Option<bool>,
    pub memory: Option<i32>,
    pub datatype: Option<i32>,
}

map_messages! {
    CollectionTuning {
        has_vector_map, vectors, params, sharding_method in SHARDING_METHOD, hnsw_config,
        optimizer_config, wal_config, quantization, rescoring_strategy in RESCORING_STRATEGY,
        metadata, sparse_vectors, strict_mode,
    }
    VectorTuning { hnsw_config, quantization, on_disk, memory in MEMORY, datatype in DATATYPE }
}

/// Converts metadata between its JSON and protobuf forms.
pub fn convert_metadata<T: JsonForm>(metadata: &impl JsonForm) -> Result<T> {
    T::from_json(&metadata.to_json().unwrap_or_default(), "metadata")
}

/// Wraps each value in an array, so that a merge patch replaces it whole. In a patch, a null stays
/// unwrapped and deletes its key.
pub fn encode_metadata(mut metadata: Metadata, is_patch: bool) -> Metadata {
    for value in metadata.values_mut() {
        if !(is_patch && value.is_null()) {
            *value = vec![std::mem::take(value)].into();
        }
    }
    metadata
}

pub fn decode_metadata(metadata: Metadata) -> Metadata {
    let entries = metadata.into_iter();
    entries
        .filter_map(|(key, value)| Some((key, value.as_array()?.first()?.clone())))
        .collect()
}

/// Makes each map of strict-mode limits in `patch` replace the stored one, by a null for every other
/// name. Those include all vector names, whose limits a concurrent update may set.
pub fn clear_omitted_limits(
    patch: &TuningParams,
    config: &CollectionConfig,
) -> Result<TuningParams> {
    let [mut patch, stored] = [patch, &config.tuning].map(|json| Value::Object(json.to_object()));
    for (map_key, limit_key) in [
        ("multivector_config", "max_vectors"),
        ("sparse_config", "max_length"),
    ] {
        let Some(Value::Object(limits)) = patch["strict_mode"].get_mut(map_key) else {
            continue;
        };
        for entry in limits.values_mut().filter_map(Value::as_object_mut) {
            entry.entry(limit_key).or_insert(Value::Null);
        }
        let stored_limits = stored["strict_mode"][map_key].as_object();
        let stored_names = stored_limits.into_iter().flat_map(|limits| limits.keys());
        for name in stored_names.chain(config.vectors.keys()) {
            limits.entry(name).or_insert(Value::Null);
        }
    }
    encode_payload(require_object(&patch, "config")?)
}

pub fn encode_tuning<T: JsonForm>(tuning: &T) -> Result<TuningParams> {
    let json = tuning.to_json().unwrap_or_default();
    // A protobuf message can lack a value that the JSON form requires. Reject it before it is
    // stored, or every later `decode_tuning` would fail.
    T::from_json(&json, "config")?;
    encode_payload(require_object(&json, "config")?)
}

pub fn decode_tuning<T: JsonForm>(tuning: &TuningParams) -> Result<T> {
    T::from_json(&Value::Object(tuning.to_object()), "tuning")
        .map_err(|error| Error::Internal(format!("cannot decode stored parameters: {error}")))
}
