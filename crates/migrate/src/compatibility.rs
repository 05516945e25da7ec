//! Finds everything in a source collection that liveshard refuses, by the server's own validation.

use std::collections::BTreeMap;

use anyhow::Result;
use itertools::Itertools;
use liveshard_api::dry_run::{check_collection_creation, check_index_creation, check_upsert};
use liveshard_cli_support::terminal::escape_text;
use liveshard_model::{VectorSchema, limits, validate_name};
use serde_json::{Value, json};

use crate::{
    collection::Point,
    schema::{
        can_copy_vectors, list_entries, list_index_changes, list_vectors, parse_vector_schema,
    },
};

/// Covers all but the points. `creation_request` matters only if `target_info` is `None`.
pub fn list_incompatibilities(
    source_info: &Value,
    target_name: &str,
    target_info: Option<&Value>,
    creation_request: &Value,
) -> Result<Vec<String>> {
    let mut errors = ErrorList::default();
    for (name, params) in list_vectors(source_info) {
        let subject = format!("vector {name:?}");
        let minimal_params = json!({"size": 1, "distance": "Dot"});
        let request = json!({"vectors": {name: minimal_params}});
        errors.add_result(&subject, check_collection_creation(&request));
        // An existing target stores the values in its own datatype.
        let is_copied = |(key, _): &(&str, _)| target_info.is_none() || *key != "datatype";
        for (_, params) in isolate_parameters(&minimal_params, params).filter(is_copied) {
            errors.add_result(
                &subject,
                check_collection_creation(&json!({"vectors": params})),
            );
        }
    }
    if target_info.is_none() {
        for (name, params) in list_entries(&creation_request["sparse_vectors"]) {
            let request = json!({"sparse_vectors": {name: params}});
            errors.add_result(
                &format!("vector {name:?}"),
                check_collection_creation(&request),
            );
        }
        for (key, request) in isolate_parameters(&json!({}), creation_request) {
            errors.add_new_error(
                &format!("parameter {key:?}"),
                check_collection_creation(&request),
            );
        }
    }
    let vectors = parse_vector_schema(source_info)?;
    match target_info.map(parse_vector_schema).transpose()? {
        None => {
            errors.add_result("name", validate_name(target_name));
            errors.add_new_error(
                "vectors",
                limits::VECTOR_NAME_COUNT.check_value(vectors.len()),
            );
            errors.add_new_error("parameters", check_collection_creation(creation_request));
        }
        Some(target_vectors) if !can_copy_vectors(&vectors, &target_vectors) => {
            let message = format!("the target has {target_vectors:?}, expected {vectors:?}");
            errors.add_result("vectors", Err(message));
        }
        Some(_) => {}
    }
    check_indexes(source_info, &mut errors);
    let entries = errors.0.into_iter().unique();
    Ok(entries
        .map(|(subject, message)| format!("{subject}: {message}"))
        .collect())
}

fn check_indexes(source_info: &Value, errors: &mut ErrorList) {
    let indexes = list_index_changes(source_info, &Value::Null);
    errors.add_result(
        "payload indexes",
        limits::PAYLOAD_INDEX_COUNT.check_value(indexes.len()),
    );
    for (field_name, schema) in indexes {
        let schema = schema.unwrap_or(&Value::Null);
        let subject = format!("payload index {field_name:?}");
        for (_, schema) in isolate_parameters(&json!({"type": schema["type"]}), schema) {
            errors.add_result(&subject, check_index_creation(field_name, &schema));
        }
        errors.add_result(&subject, check_index_creation(field_name, schema));
    }
}

/// Returns `base` with each entry of `params` in turn, because validation stops at its first error.
fn isolate_parameters<'a>(
    base: &Value,
    params: &'a Value,
) -> impl Iterator<Item = (&'a str, Value)> {
    list_entries(params).map(|(key, value)| {
        let mut object = base.clone();
        object[key] = value.clone();
        (key, object)
    })
}

/// Pairs of a subject and an error message.
#[derive(Default)]
struct ErrorList(Vec<(String, String)>);

impl ErrorList {
    fn add_result(&mut self, subject: &str, result: Result<(), impl ToString>) {
        self.0.extend(
            result
                .err()
                .map(|error| (subject.to_owned(), error.to_string())),
        );
    }

    /// Skips an error that is already listed for a more specific subject.
    fn add_new_error(&mut self, subject: &str, result: liveshard_model::Result<()>) {
        if let Err(error) = &result
            && self
                .0
                .iter()
                .all(|(_, message)| *message != error.to_string())
        {
            self.add_result(subject, result);
        }
    }
}

/// Prints each of `points` that liveshard refuses, and returns their number.
pub fn report_incompatible_points<'a>(
    schema: &VectorSchema,
    points: impl Iterator<Item = &'a Point>,
) -> Result<u64> {
    let mut point_count = 0;
    for point in points {
        let body = serde_json::to_vec(&BTreeMap::from([("points", [point])]))?;
        if let Err(error) = check_upsert(schema, &body) {
            let message = match point.parse_vectors() {
                // Qdrant returns null for a component that has overflowed float16.
                Err(_) if point.vector.get().contains("null") => {
                    "a vector has a component that is not a finite number".into()
                }
                _ => error.to_string(),
            };
            eprintln!(
                "Incompatible point {}: {}",
                json!(point.id),
                escape_text(&message)
            );
            point_count += 1;
        }
    }
    Ok(point_count)
}
