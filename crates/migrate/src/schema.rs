//! Converts and compares the parameters and payload indexes in collection descriptions.

use std::{collections::BTreeMap, iter::zip};

use anyhow::Result;
use itertools::Itertools;
use liveshard_api::dry_run::{describe_ignored_datatype, normalize_index_params};
use liveshard_model::{
    Datatype, SparseParams, VectorParams, VectorSchema, limits::DEFAULT_REPLICATION_FACTOR,
};
use serde::Deserialize;
use serde_json::Value;

/// The `field_schema` of each indexed field.
pub type IndexSchemas = BTreeMap<String, Value>;

/// Includes unsupported features, so that they are refused by name.
pub fn build_creation_request(
    source_info: &Value,
    shard_count: Option<u32>,
    replication_factor: Option<u32>,
) -> Value {
    let config = &source_info["config"];
    let mut request = config["params"].clone();
    for (key, value) in list_entries(config) {
        match key {
            "params" => {}
            "optimizer_config" => request["optimizers_config"] = value.clone(),
            _ => request[key] = value.clone(),
        }
    }
    if let Some(shard_count) = shard_count {
        request["shard_number"] = shard_count.into();
    }
    // A shard needs a majority of its replicas, so fewer than 3 tolerate no failure.
    let source_factor = request["replication_factor"].as_u64().unwrap_or(0);
    let default_factor = source_factor.max(DEFAULT_REPLICATION_FACTOR.into());
    request["replication_factor"] = replication_factor.map_or(default_factor, u64::from).into();
    request
}

/// The name of an unnamed vector is empty.
pub fn list_vectors(info: &Value) -> Vec<(&str, &Value)> {
    match &info["config"]["params"]["vectors"] {
        params if params["size"].is_number() => vec![("", params)],
        vectors => list_entries(vectors).collect(),
    }
}

/// Returns nothing if `object` is not an object.
pub fn list_entries(object: &Value) -> impl Iterator<Item = (&str, &Value)> {
    (object.as_object().into_iter().flatten()).map(|(key, value)| (key.as_str(), value))
}

pub fn parse_vector_schema(info: &Value) -> Result<VectorSchema> {
    let sparse_vectors =
        list_entries(&info["config"]["params"]["sparse_vectors"]).map(|(name, params)| {
            let has_idf = params["modifier"] == "idf";
            Ok((
                name.to_owned(),
                VectorParams::from_sparse(SparseParams { has_idf }),
            ))
        });
    (list_vectors(info).into_iter())
        .map(|(name, params)| {
            let params = VectorParams {
                datatype: parse_datatype(info, name, params),
                is_multi: !params["multivector_config"].is_null(),
                ..VectorParams::from_dense(
                    Deserialize::deserialize(&params["size"])?,
                    Deserialize::deserialize(&params["distance"])?,
                )
            };
            Ok((name.to_owned(), params))
        })
        .chain(sparse_vectors)
        .collect()
}

/// Returns the datatype that is stored, which an earlier release of liveshard may have ignored.
fn parse_datatype(info: &Value, name: &str, params: &Value) -> Datatype {
    let mut warnings = info["warnings"].as_array().into_iter().flatten();
    match params["datatype"].as_str() {
        _ if warnings.any(|warning| warning["message"] == describe_ignored_datatype(name)) => {
            Datatype::Float32
        }
        Some("float16") => Datatype::Float16,
        Some("uint8") => Datatype::Uint8,
        _ => Datatype::Float32,
    }
}

/// Declares each `float16` vector of `info` as `float32` if it is stored so, as all are with `ignores_float16`.
pub fn declare_stored_datatypes(info: &mut Value, ignores_float16: bool) {
    let names = Vec::from_iter(list_vectors(info).into_iter().filter_map(|(name, params)| {
        let is_float32 = ignores_float16 || parse_datatype(info, name, params) == Datatype::Float32;
        (params["datatype"] == "float16" && is_float32).then(|| name.to_owned())
    }));
    for name in names {
        match &mut info["config"]["params"]["vectors"] {
            params if params["size"].is_number() => params["datatype"] = "float32".into(),
            vectors => vectors[name]["datatype"] = "float32".into(),
        }
    }
}

/// Whether the vectors of `source` can be copied to `target`. That may round to `float16`, but must
/// not truncate to `uint8`.
pub fn can_copy_vectors(source: &VectorSchema, target: &VectorSchema) -> bool {
    source.keys().eq(target.keys())
        && zip(source.values(), target.values()).all(|(source, target)| {
            let datatype = match target.datatype {
                Datatype::Uint8 => source.datatype,
                datatype => datatype,
            };
            *target
                == VectorParams {
                    datatype,
                    ..*source
                }
        })
}

/// Returns each field whose payload index differs, with its `field_schema` in the source.
pub fn list_index_changes<'a>(
    source_info: &'a Value,
    target_info: &'a Value,
) -> Vec<(&'a str, Option<&'a Value>)> {
    [source_info, target_info]
        .into_iter()
        .filter_map(|info| info["payload_schema"].as_object())
        .flat_map(|indexes| indexes.keys())
        .unique()
        .map(|field_name| {
            (
                field_name.as_str(),
                get_index_schema(source_info, field_name),
            )
        })
        .filter(|&(field_name, schema)| {
            schema.map(normalize_index_schema)
                != get_index_schema(target_info, field_name).map(normalize_index_schema)
        })
        .collect()
}

pub fn collect_index_schemas(info: &Value) -> IndexSchemas {
    list_entries(&info["payload_schema"])
        .filter_map(|(name, _)| {
            Some((
                name.to_owned(),
                normalize_index_schema(get_index_schema(info, name)?),
            ))
        })
        .collect()
}

fn get_index_schema<'a>(info: &'a Value, field_name: &str) -> Option<&'a Value> {
    let index = info["payload_schema"].get(field_name)?;
    index
        .get("params")
        .filter(|params| params.is_object())
        .or(index.get("data_type"))
}

/// Qdrant returns the parameters as they were given, and some unset ones as null.
pub fn normalize_index_schema(schema: &Value) -> Value {
    normalize_index_params(schema).unwrap_or_else(|| schema.clone())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn language_code_equals_its_name() {
        let [code_info, name_info] = ["en", "english"].map(|language| {
            let stemmer = json!({"type": "snowball", "language": language});
            let params = json!({"type": "text", "stemmer": stemmer, "stopwords": language});
            json!({"payload_schema": {"title": {"params": params}}})
        });
        assert_eq!(list_index_changes(&code_info, &name_info), []);
    }

    #[test]
    fn null_index_parameter_equals_an_absent_one() {
        let [null_info, absent_info, set_info] = [
            json!({"type": "integer", "is_principal": null}),
            json!({"type": "integer"}),
            json!({"type": "integer", "is_principal": true}),
        ]
        .map(|params| json!({"payload_schema": {"price": {"params": params}}}));
        assert_eq!(list_index_changes(&null_info, &absent_info), []);
        assert_eq!(list_index_changes(&set_info, &absent_info).len(), 1);
    }
}
