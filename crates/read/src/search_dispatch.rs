//! Decides whether a client's searches run alone, or in batches with those of other clients.

use futures::future::try_join_all;
use liveshard_model::{
    Condition, Error, FieldType, Filter, PayloadSchema, Predicate, ScoredRecord, SearchEffort,
};
use liveshard_query::SearchRequest;
use liveshard_routing::{
    CollectionError, CollectionResult, ResolvedCollection, WIDE_READ_NODE_COUNT,
};
use liveshard_runtime::request_scope::{get_reserved_bytes, is_request_expensive};

use crate::{
    delegation::delegate_search, query_executor::QueryExecutor, repeated_search::search_all_shards,
    request_memory::release_memory_above, search::is_one_page, shard_reader::ShardReader,
};

/// A batch ends with its slowest search, so expensive searches run alone.
const MAX_LIMIT: usize = 100;
const MAX_EFFORT_PERCENT: u32 = 200;

pub(crate) struct SearchResults {
    /// One for each request.
    pub rankings: Vec<Vec<ScoredRecord>>,
    /// Whether the rankings of each page show each shard at the same instant.
    pub is_one_read: bool,
}

/// Returns the best `limit` hits of each of one client's `requests`.
/// See [`search_all_shards`] for `search_counts`.
pub(crate) async fn run_searches(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: Vec<SearchRequest>,
    search_counts: &[usize],
) -> CollectionResult<SearchResults> {
    if is_one_page(&requests)
        && (requests.iter()).all(|request| is_coalescible(&executor.reader, resolved, request))
    {
        let searches = requests.iter();
        let searches =
            searches.map(|request| delegate_search(&executor.delegator, resolved, request));
        let initial_bytes = get_reserved_bytes();
        match try_join_all(searches).await {
            // Another client's search may have exceeded a limit of the batch.
            Err(CollectionError::Failed(Error::OutOfRange(_))) => {
                release_memory_above(initial_bytes)
            }
            outcome => {
                return Ok(SearchResults {
                    rankings: outcome?,
                    is_one_read: false,
                });
            }
        }
    }
    Ok(SearchResults {
        rankings: search_all_shards(
            &executor.reader,
            resolved,
            requests.into(),
            search_counts,
            false,
        )
        .await?,
        is_one_read: true,
    })
}

fn is_coalescible(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    request: &SearchRequest,
) -> bool {
    let config = &resolved.collection.config;
    reader.read_router.estimate_node_count(config) >= WIDE_READ_NODE_COUNT
        && !is_request_expensive()
        && request.limit <= MAX_LIMIT
        && matches!(
            request.effort,
            SearchEffort::Default | SearchEffort::Scaled(..=MAX_EFFORT_PERCENT)
        )
        && is_indexed(&request.filter, &config.payload_schema)
}

fn is_indexed(filter: &Filter, schema: &PayloadSchema) -> bool {
    let conditions = [&filter.must, &filter.should, &filter.must_not];
    filter.min_should.is_none()
        && conditions
            .into_iter()
            .flatten()
            .all(|condition| match condition {
                Condition::Field { key, predicate } => (schema.get(key))
                    .is_some_and(|field| is_decided_by_index(predicate, field.field_type)),
                Condition::HasId(_) => true,
                Condition::Filter(filter) => is_indexed(filter, schema),
                _ => false,
            })
}

fn is_decided_by_index(predicate: &Predicate, field_type: FieldType) -> bool {
    use {FieldType::*, Predicate::*};
    matches!(
        (predicate, field_type),
        (MatchAny(_), Keyword | Integer | Float | Bool | Uuid)
            | (MatchAnyUuid(_), Uuid)
            | (Range(_) | ExactRange(_), Integer | Float)
            | (DatetimeRange(_) | DatetimeRangeV1(_), Datetime)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_is_indexed_only_if_the_index_type_decides_it() {
        let key: liveshard_model::JsonPath = "field".parse().unwrap();
        let filter = Filter::from(Condition::Field {
            key: key.clone(),
            predicate: Predicate::MatchAny([].into()),
        });
        for (field_type, expected) in [(FieldType::Keyword, true), (FieldType::Datetime, false)] {
            let field = liveshard_model::FieldSchema {
                field_type,
                tuning: Default::default(),
            };
            let schema = PayloadSchema::from([(key.clone(), field)]);
            assert_eq!(is_indexed(&filter, &schema), expected);
        }
    }
}
