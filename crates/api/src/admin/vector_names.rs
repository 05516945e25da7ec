//! Addition and removal of vector names.

use liveshard_model::{Datatype, Result, Service, VectorNameChange, VectorParams};
use qdrant_client::qdrant::{self as proto, create_vector_name_request::VectorConfig};
use serde_json::json;

use super::{
    collections::{convert_sparse_config, split_vector_config},
    json_form::require_object,
    tuning::{CollectionTuning, decode_tuning, encode_tuning},
};
use crate::requests::encode_payload;

pub async fn create_vector_name(
    service: &dyn Service,
    name: &str,
    vector_name: String,
    config: VectorConfig,
) -> Result<()> {
    let mut tuning = CollectionTuning::default();
    let mut params = match config {
        VectorConfig::DenseConfig(config) => {
            let (params, vector_tuning) = split_vector_config(proto::VectorParams {
                size: config.size,
                distance: config.distance,
                multivector_config: config.multivector_config,
                datatype: config.datatype,
                ..Default::default()
            })?;
            tuning.vectors.insert(vector_name.clone(), vector_tuning);
            params
        }
        VectorConfig::SparseConfig(proto::SparseVectorCreationConfig { modifier, datatype }) => {
            let index = datatype.map(|_| proto::SparseIndexConfig {
                datatype,
                ..Default::default()
            });
            let config = proto::SparseVectorParams { index, modifier };
            let map = [(vector_name.clone(), config)].into();
            tuning.sparse_vectors = Some(proto::SparseVectorConfig { map });
            VectorParams::from_sparse(convert_sparse_config(&config)?)
        }
    };
    if params.datatype == Datatype::Float16 {
        // The same configuration of an earlier release is no conflict.
        let config = service.get_collection_config(name).await?;
        if decode_tuning::<CollectionTuning>(&config.tuning)?
            .has_ignored_datatype(&config, &vector_name)
        {
            params.datatype = Datatype::Float32;
        }
    }
    let change = VectorNameChange {
        vector_name,
        params: Some(params),
        tuning_patch: encode_tuning(&tuning)?,
    };
    service.change_vector_name(name, change).await
}

pub async fn delete_vector_name(
    service: &dyn Service,
    name: &str,
    vector_name: String,
) -> Result<()> {
    let patch = json!({"vectors": {&vector_name: null}, "sparse_vectors": {&vector_name: null}});
    let tuning_patch = encode_payload(require_object(&patch, "config")?)?;
    let change = VectorNameChange {
        vector_name,
        params: None,
        tuning_patch,
    };
    service.change_vector_name(name, change).await
}
