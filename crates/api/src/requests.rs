//! The parts of point requests that do not depend on the protocol.

use liveshard_model::{
    Condition, Error, Filter, JsonObject, JsonPath, NamedVectors, Payload, PayloadUpdate, Point,
    PointId, Predicate, RESERVED_KEY, Result, SearchEffort, UpsertCondition, Vector, WriteRequest,
};
use liveshard_runtime::request_scope::{bind_to_scope, is_request_expensive};
use serde::Deserialize;

use crate::errors::reject_feature;

pub const DEFAULT_LIMIT: usize = 10;
pub const DEFAULT_GROUP_SIZE: usize = 3;

/// Returns the memory of the steps after the first, if `text` is parsed as a JSON path.
pub fn estimate_path_bytes(text: &[u8]) -> usize {
    const STEP_BYTES: usize = 40;
    STEP_BYTES * memchr::memchr2_iter(b'.', b'[', text).count()
}

fn reject_reserved_key(text: &str) -> Result<()> {
    if text.contains(RESERVED_KEY) {
        return Err(Error::InvalidInput(format!(
            "the key `{RESERVED_KEY}` is reserved"
        )));
    }
    Ok(())
}

/// Call it before parsing the JSON `text`, which replaces an object that starts with the key.
pub fn check_unparsed_keys(text: &str) -> Result<()> {
    for offset in memchr::memmem::find_iter(text.as_bytes(), RESERVED_KEY) {
        let rest = text[offset + RESERVED_KEY.len()..].strip_prefix('"');
        if rest.is_some_and(|rest| rest.trim_start().starts_with(':')) {
            return reject_reserved_key(RESERVED_KEY);
        }
    }
    check_escaped_keys(text)
}

/// Each character of the key has only the escape `\u00XX`, so no spelling of it contains a quote.
fn check_escaped_keys(text: &str) -> Result<()> {
    const ESCAPE_PREFIX: &str = r"\u00";
    if memchr::memmem::find(text.as_bytes(), ESCAPE_PREFIX.as_bytes()).is_none() {
        return Ok(());
    }
    let escaped_lengths = RESERVED_KEY.len()..=RESERVED_KEY.len() * r"\u00XX".len();
    for (segment, suffix) in text.split('"').zip(text.split('"').skip(1)) {
        if escaped_lengths.contains(&segment.len())
            && suffix.trim_start().starts_with(':')
            && segment.contains(ESCAPE_PREFIX)
            && let Ok(key) = serde_json::from_str::<String>(&format!("\"{segment}\""))
        {
            reject_reserved_key(&key)?;
        }
    }
    Ok(())
}

fn check_object_keys(object: &JsonObject) -> Result<()> {
    object.iter().try_for_each(|(key, value)| {
        reject_reserved_key(key)?;
        check_nested_keys(value)
    })
}

fn check_nested_keys(value: &serde_json::Value) -> Result<()> {
    match value {
        serde_json::Value::Object(object) => check_object_keys(object),
        serde_json::Value::Array(elements) => elements.iter().try_for_each(check_nested_keys),
        _ => Ok(()),
    }
}

pub fn encode_payload(object: &JsonObject) -> Result<Payload> {
    check_object_keys(object)?;
    Ok(Payload::from_object(object))
}

pub fn build_payload_merge(payload: Payload, key: Option<&str>) -> Result<PayloadUpdate> {
    key.map(reject_reserved_key).transpose()?;
    let key = key.map(str::parse).transpose()?;
    Ok(PayloadUpdate::Merge { payload, key })
}

pub fn build_payload_replacement(payload: Payload, key: Option<&str>) -> Result<PayloadUpdate> {
    reject_feature(key.is_some(), "`key` in a payload overwrite")?;
    Ok(PayloadUpdate::Replace(payload))
}

pub fn parse_paths(keys: &[String]) -> Result<Vec<JsonPath>> {
    keys.iter().map(|key| key.parse()).collect()
}

pub fn parse_uuid(text: &str) -> Result<PointId> {
    text.parse().map(PointId::Uuid).map_err(|_| {
        Error::InvalidInput(format!(
            "invalid point id {text:?}: expected an unsigned integer or a UUID"
        ))
    })
}

/// The tests of one field condition are combined with OR.
pub fn build_field_condition(
    key: &str,
    predicates: Vec<Predicate>,
    is_empty: Option<bool>,
    is_null: Option<bool>,
) -> Result<Condition> {
    let path: JsonPath = key.parse()?;
    let build_test = |predicate| Condition::Field {
        key: path.clone(),
        predicate,
    };
    let mut should: Vec<_> = predicates.into_iter().map(build_test).collect();
    for (expected, predicate) in [(is_empty, Predicate::IsEmpty), (is_null, Predicate::IsNull)] {
        match expected {
            Some(true) => should.push(build_test(predicate)),
            Some(false) => should.push(Condition::Filter(Filter {
                must_not: vec![build_test(predicate)],
                ..Filter::default()
            })),
            None => {}
        }
    }
    match should.len() {
        0 => Err(Error::InvalidInput(format!(
            "the condition on key `{key}` has no test: expected `match`, `range`, \
             `values_count`, `is_empty`, `is_null` or a geo condition"
        ))),
        1 => Ok(should.remove(0)),
        _ => Ok(Condition::Filter(Filter {
            should,
            ..Filter::default()
        })),
    }
}

pub fn select_search_effort(exact: Option<bool>, hnsw_ef: Option<u64>) -> SearchEffort {
    match (exact, hnsw_ef) {
        (Some(true), _) => SearchEffort::Exact,
        (_, Some(hnsw_ef)) => SearchEffort::Scaled(hnsw_ef.try_into().unwrap_or(u32::MAX)),
        (_, None) => SearchEffort::Default,
    }
}

/// Responses carry a bare vector instead of a map when the unnamed vector is the only one.
pub fn get_bare_vector(vectors: &NamedVectors) -> Option<&Vector> {
    (vectors.get("")).filter(|vector| vectors.len() == 1 && vector.as_sparse().is_none())
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateMode {
    #[default]
    Upsert,
    InsertOnly,
    UpdateOnly,
}

pub fn build_upsert(points: Vec<Point>, mode: UpdateMode, filter: Option<Filter>) -> WriteRequest {
    if mode == UpdateMode::Upsert && filter.is_none() {
        return WriteRequest::Upsert(points);
    }
    let condition = UpsertCondition {
        allows_insert: mode != UpdateMode::UpdateOnly,
        update_filter: (mode != UpdateMode::InsertOnly).then(|| filter.unwrap_or_default()),
    };
    WriteRequest::ConditionalUpsert { points, condition }
}

/// Runs a large conversion on a blocking thread, so that it does not delay the searches that share
/// the executor thread. A small conversion costs less than the thread handoff, and an expensive
/// request is already on a low-priority thread.
pub async fn run_conversion<T: Send + 'static>(
    is_large: bool,
    convert: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if !is_large || is_request_expensive() {
        return convert();
    }
    tokio::task::spawn_blocking(bind_to_scope(convert))
        .await
        .map_err(|error| Error::Internal(format!("the conversion task failed: {error}")))?
}

#[cfg(test)]
mod tests {
    use liveshard_model::ClusterVersion;
    use liveshard_runtime::{RequestScope, Runtime, request_scope::get_cluster_version};

    use super::*;

    #[tokio::test]
    async fn large_conversion_has_the_cluster_version_of_its_node() {
        let directory = tempfile::tempdir().unwrap();
        let runtime = Runtime::from_host(directory.path()).unwrap();
        runtime.raise_cluster_version(ClusterVersion::V4);
        let conversion = run_conversion(true, || Ok(get_cluster_version()));
        let version = RequestScope::new(&runtime).run_inline(conversion).await;
        assert_eq!(version, Ok(ClusterVersion::V4));
    }

    #[test]
    fn escaped_reserved_key_is_rejected_and_the_same_value_is_not() {
        let escape_text =
            |text: &str| String::from_iter(text.bytes().map(|byte| format!("\\u{byte:04X}")));
        for index in 0..RESERVED_KEY.len() {
            let (prefix, suffix) = RESERVED_KEY.split_at(index);
            let key = format!("{prefix}{}", escape_text(suffix));
            check_unparsed_keys(&format!(r#"{{"a\"": {{"{key}" : "[1]"}}}}"#)).unwrap_err();
            check_unparsed_keys(&format!(r#"{{"a": "{key}", "b": "{key}\":"}}"#)).unwrap();
        }
    }
}
