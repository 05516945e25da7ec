//! Filtered searches that stand in for those of clients until some are sampled.

use std::sync::Arc;

use liveshard_model::{
    Condition, FieldType, Filter, JsonPath, MatchValue, PayloadSelector, Predicate, QueryRequest,
    QueryTarget, VectorName, flatten_values,
};
use liveshard_read::{SampledQuery, query_points};
use liveshard_routing::CollectionResult;
use liveshard_shard_map::Collection;

use crate::{manager::CodebookManager, sampling::run_on_vector};

/// Gives each of `queries` a filter on an indexed value of a random point. If that field correlates with
/// the vectors, most of these filters exclude the neighborhood of their query. Omits a query whose point
/// has no such value.
pub(crate) async fn add_stored_filters(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &VectorName,
    queries: &[SampledQuery],
) -> CollectionResult<Vec<SampledQuery>> {
    use FieldType::*;
    let fields = collection.config.payload_schema.iter();
    let keys = Vec::from_iter(fields.filter_map(|(key, field)| {
        matches!(field.field_type, Keyword | PrefixKeyword | Integer | Bool).then_some(key)
    }));
    if keys.is_empty() || queries.is_empty() {
        return Ok(Vec::new());
    }
    let mut request = QueryRequest::new(QueryTarget::RandomOrder, queries.len());
    request.vector_name = vector_name.clone();
    request.projection.payload =
        PayloadSelector::Include(Vec::from_iter(keys.iter().map(|key| JsonPath {
            steps: key.steps[..1].to_vec(),
        })));
    let sample = |resolved| query_points(&manager.executor, resolved, vec![request.clone()]);
    let hits = run_on_vector(manager, collection, vector_name, sample)
        .await?
        .remove(0);
    let inputs = queries.iter().zip(hits).zip(keys.into_iter().cycle());
    Ok(Vec::from_iter(inputs.filter_map(|((query, hit), key)| {
        let payload = hit.record.payload?.to_object();
        let value = flatten_values(&key.find_values(&payload)).find_map(MatchValue::from_json)?;
        Some(SampledQuery {
            vector: query.vector.clone(),
            filter: Filter::from(Condition::Field {
                key: key.clone(),
                predicate: Predicate::MatchAny([value].into()),
            }),
        })
    })))
}
