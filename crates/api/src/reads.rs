//! Reads that are composed of other `Service` calls. Each call is linearizable by itself.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::{
    Error, GroupRequest, JsonPath, MatchValue, OrderBy, PointGroup, PointId, Projection,
    QueryRequest, QueryTarget, Record, Result, ScoredRecord, ScrollPage, ScrollRequest, Service,
    VectorName, limits,
};
use liveshard_runtime::request_scope::charge_memory;
use serde::Deserialize;

use crate::requests::parse_uuid;

pub struct Query {
    /// Its `prefetches` are empty until their inputs have been looked up.
    pub request: QueryRequest,
    pub prefetches: Vec<Query>,
    pub lookup_from: Option<InputLookup>,
}

/// Where the point ids among the inputs of a query are stored.
#[derive(Deserialize)]
pub struct InputLookup {
    pub collection: String,
    /// Defaults to the searched vector name.
    pub vector: Option<VectorName>,
}

/// The collection in which the value of each group is a point id.
pub struct GroupLookup {
    pub collection: String,
    pub projection: Projection,
}

/// Resolves the inputs that have a `lookup_from`, and excludes those that are points of the
/// searched collection `name`.
async fn look_up_inputs(service: &dyn Service, name: &str, query: Query) -> Result<QueryRequest> {
    let mut excluded_ids = BTreeSet::new();
    let mut request = look_up_stage(service, name, query, &mut excluded_ids).await?;
    request.filter.exclude_ids(excluded_ids);
    Ok(request)
}

async fn look_up_stage(
    service: &dyn Service,
    name: &str,
    query: Query,
    excluded_ids: &mut BTreeSet<PointId>,
) -> Result<QueryRequest> {
    // An empty query has 2 bytes in a message. The service copies each query twice.
    charge_memory(4 * size_of::<Query>()).await?;
    let mut request = query.request;
    limits::PREFETCH_COUNT.check_value(query.prefetches.len())?;
    for prefetch in query.prefetches {
        let lookup = Box::pin(look_up_stage(service, name, prefetch, excluded_ids));
        request.prefetches.push(lookup.await?);
    }
    if let Some(lookup) = query.lookup_from {
        let ids = request.target.list_input_ids();
        limits::EXAMPLE_COUNT.check_value(ids.len())?;
        if lookup.collection == name {
            excluded_ids.extend(&ids);
        }
        let vector_name = lookup.vector.as_ref().unwrap_or(&request.vector_name);
        let projection = Projection::from_vector_name(vector_name);
        let records = service
            .retrieve_points(&lookup.collection, ids, projection)
            .await?;
        request.target.resolve_inputs(&records, vector_name)?;
    }
    Ok(request)
}

pub async fn run_queries(
    service: &dyn Service,
    name: &str,
    queries: Vec<Query>,
) -> Result<Vec<Vec<ScoredRecord>>> {
    limits::BATCH_QUERY_COUNT.check_value(queries.len())?;
    let mut requests = Vec::with_capacity(queries.len());
    for query in queries {
        requests.push(look_up_inputs(service, name, query).await?);
    }
    service.query_points(name, requests).await
}

pub async fn run_single_query(
    service: &dyn Service,
    name: &str,
    query: Query,
) -> Result<Vec<ScoredRecord>> {
    let mut results = run_queries(service, name, vec![query]).await?;
    Ok(results
        .pop()
        .expect("the service returns one result list per request"))
}

/// Returns each group with the point that `lookup` finds for it.
pub async fn run_grouped_query(
    service: &dyn Service,
    name: &str,
    query: Query,
    key: JsonPath,
    group_size: usize,
    lookup: Option<GroupLookup>,
) -> Result<Vec<(PointGroup, Option<Record>)>> {
    let query = look_up_inputs(service, name, query).await?;
    let groups = service
        .query_groups(
            name,
            GroupRequest {
                query,
                key,
                group_size,
            },
        )
        .await?;
    let mut records = BTreeMap::new();
    if let Some(lookup) = lookup {
        let ids = groups.iter().filter_map(parse_group_id).collect();
        let found = service
            .retrieve_points(&lookup.collection, ids, lookup.projection)
            .await?;
        records.extend(found.into_iter().map(|record| (record.id, record)));
    }
    let attach_record = |group| {
        let record = parse_group_id(&group).and_then(|id| records.get(&id).cloned());
        (group, record)
    };
    Ok(groups.into_iter().map(attach_record).collect())
}

fn parse_group_id(group: &PointGroup) -> Option<PointId> {
    match &group.value {
        MatchValue::Integer(integer) => u64::try_from(*integer).ok().map(PointId::Integer),
        MatchValue::Keyword(text) => parse_uuid(text).ok(),
        MatchValue::Bool(_) => None,
    }
}

/// A scroll with `order_by` is a query. Clients continue it with `start_from`.
pub async fn run_scroll(
    service: &dyn Service,
    name: &str,
    scroll: ScrollRequest,
    order_by: Option<OrderBy>,
) -> Result<ScrollPage> {
    let Some(order_by) = order_by else {
        return service.scroll_points(name, scroll).await;
    };
    if scroll.start_id.is_some() {
        return Err(Error::InvalidInput(
            "`offset` cannot be combined with `order_by`: use `order_by.start_from`".into(),
        ));
    }
    let request = QueryRequest {
        filter: scroll.filter,
        projection: scroll.projection,
        ..QueryRequest::new(QueryTarget::FieldOrder(order_by), scroll.limit)
    };
    let hits = service.query_points(name, vec![request]).await?.remove(0);
    Ok(ScrollPage {
        records: hits.into_iter().map(|hit| hit.record).collect(),
        next_start_id: None,
    })
}
