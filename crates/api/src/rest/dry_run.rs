//! Runs the conversion and the validation of REST requests without a server.

use liveshard_model::{
    CollectionConfig, Result, VectorSchema,
    limits::{DEFAULT_REPLICATION_FACTOR, Limit},
};
use qdrant_client::qdrant::CreateCollection;
use serde_json::Value;

use super::{
    call::{MAX_BODY_BYTES, parse_json},
    collections::build_index_request,
    points::UpsertBody,
};
pub use crate::admin::collection_info::describe_ignored_datatype;
use crate::admin::{
    collection_info::describe_ignored_consistency,
    collections::convert_creation,
    json_form::JsonForm,
    payload_indexes::{convert_index, replace_language_codes},
    tuning::convert_metadata,
};

const BODY_BYTE_COUNT: Limit = Limit {
    name: "the size of a request body in bytes",
    min: 0,
    max: MAX_BODY_BYTES,
};

pub fn check_collection_creation(body: &Value) -> Result<()> {
    let request = JsonForm::from_json(body, "body")?;
    convert_creation(request, convert_metadata(&body["metadata"])?)?.validate()
}

/// Returns the warning in the description of the collection that `body` creates.
pub fn find_creation_warning(body: &Value) -> Option<String> {
    let request = CreateCollection::from_json(body, "body").ok()?;
    describe_ignored_consistency(
        request.write_consistency_factor,
        (request.replication_factor).unwrap_or(DEFAULT_REPLICATION_FACTOR),
    )
}

pub fn check_index_creation(field_name: &str, field_schema: &Value) -> Result<()> {
    let (key, schema) = convert_index(build_index_request(field_name.into(), field_schema)?)?;
    build_config(VectorSchema::new()).validate_payload_index(&key, &schema)
}

/// Returns the form in which a description has the parameters of an index, or `None` if
/// `field_schema` is only a type, or invalid.
pub fn normalize_index_params(field_schema: &Value) -> Option<Value> {
    let mut request = build_index_request(String::new(), field_schema).ok()?;
    (request.field_index_params.iter_mut()).for_each(replace_language_codes);
    request.field_index_params.to_json()
}

pub fn check_upsert(vectors: &VectorSchema, body: &[u8]) -> Result<()> {
    BODY_BYTE_COUNT.check_value(body.len())?;
    let mut request = parse_json::<UpsertBody>(body)?.into_request()?;
    build_config(vectors.clone()).prepare_write(&mut request)
}

fn build_config(vectors: VectorSchema) -> CollectionConfig {
    CollectionConfig {
        vectors,
        shard_count: 1,
        replication_factor: 1,
        payload_schema: Default::default(),
        tuning: Default::default(),
    }
}
