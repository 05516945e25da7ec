//! The reads of both protocols: their admission, and their `Service` calls. Each call is linearizable
//! by itself.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::{
    Error, FacetHit, FacetRequest, Filter, GroupRequest, JsonPath, MatchValue, NameBinding,
    OrderBy, PointGroup, PointId, Projection, QueryRequest, QueryTarget, Record, Result,
    ScoredRecord, ScrollPage, ScrollRequest, Service, VectorName, limits,
};
use liveshard_runtime::request_scope::{charge_memory, get_reserved_bytes, release_memory};
use serde::Deserialize;

use crate::{
    client_context::check_read_access,
    requests::parse_uuid,
    strict_mode::{Request, admit_request},
};

const MAX_ATTEMPT_COUNT: usize = 16;

type NameBindings = BTreeMap<String, NameBinding>;

#[derive(Clone)]
pub struct Query {
    /// Its `prefetches` are empty until their inputs have been looked up.
    pub request: QueryRequest,
    pub prefetches: Vec<Query>,
    pub lookup_from: Option<InputLookup>,
    /// Only strict mode reads it.
    pub oversampling: Option<f32>,
}

impl Query {
    fn collect_lookup_names(&self, names: &mut BTreeSet<String>) {
        names.extend(
            self.lookup_from
                .iter()
                .map(|lookup| lookup.collection.clone()),
        );
        for prefetch in &self.prefetches {
            prefetch.collect_lookup_names(names);
        }
    }
}

/// Where the point ids among the inputs of a query are stored.
#[derive(Clone, Deserialize)]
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

/// Runs `read`, whose calls each resolve `name` or one of `lookup_names`, again until none of them
/// was rebound meanwhile. Without `lookup_names`, it must make only one call.
pub async fn run_with_stable_names<I: Clone, T, F: Future<Output = Result<T>>>(
    service: &dyn Service,
    name: &str,
    lookup_names: BTreeSet<String>,
    input: I,
    read: impl Fn(I, NameBindings) -> F,
) -> Result<T> {
    if lookup_names.is_empty() {
        return read(input, NameBindings::new()).await;
    }
    (lookup_names.iter()).try_for_each(|name| check_read_access(name))?;
    let mut names = lookup_names;
    names.insert(name.to_owned());
    let initial_bytes = get_reserved_bytes();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let bindings = service.get_name_bindings(&names);
        let result = read(input.clone(), bindings.clone()).await;
        if service.get_name_bindings(&names) == bindings {
            return result;
        }
        release_memory(get_reserved_bytes().saturating_sub(initial_bytes));
    }
    Err(Error::Unavailable(format!(
        "The binding of `{name}` or of a lookup's collection changed during each of {MAX_ATTEMPT_COUNT} attempts"
    )))
}

/// Resolves the inputs that have a `lookup_from`, and excludes those that are points of the
/// searched collection `name`.
async fn look_up_inputs(
    service: &dyn Service,
    name: &str,
    bindings: &NameBindings,
    query: Query,
) -> Result<QueryRequest> {
    let mut excluded_ids = BTreeSet::new();
    let mut request = look_up_stage(service, name, bindings, query, &mut excluded_ids).await?;
    request.filter.exclude_ids(excluded_ids);
    Ok(request)
}

async fn look_up_stage(
    service: &dyn Service,
    name: &str,
    bindings: &NameBindings,
    query: Query,
    excluded_ids: &mut BTreeSet<PointId>,
) -> Result<QueryRequest> {
    // An empty query has 2 bytes in a message. The service copies each query twice.
    charge_memory(4 * size_of::<Query>()).await?;
    let mut request = query.request;
    limits::PREFETCH_COUNT.check_value(query.prefetches.len())?;
    for prefetch in query.prefetches {
        let lookup = Box::pin(look_up_stage(
            service,
            name,
            bindings,
            prefetch,
            excluded_ids,
        ));
        request.prefetches.push(lookup.await?);
    }
    if let Some(lookup) = query.lookup_from {
        let ids = request.target.list_input_ids();
        limits::EXAMPLE_COUNT.check_value(ids.len())?;
        let get_id = |name| bindings.get(name).map(|binding| binding.collection_id);
        if get_id(name) == get_id(&lookup.collection) {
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
    admit_request(service, name, Request::Queries(&queries)).await?;
    let mut lookup_names = BTreeSet::new();
    for query in &queries {
        query.collect_lookup_names(&mut lookup_names);
    }
    let read = |queries: Vec<Query>, bindings| async move {
        let mut requests = Vec::with_capacity(queries.len());
        for query in queries {
            requests.push(look_up_inputs(service, name, &bindings, query).await?);
        }
        service.query_points(name, requests).await
    };
    run_with_stable_names(service, name, lookup_names, queries, read).await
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
    admit_request(
        service,
        name,
        Request::Groups {
            query: &query,
            key: &key,
            group_size,
        },
    )
    .await?;
    let mut lookup_names =
        BTreeSet::from_iter(lookup.iter().map(|lookup| lookup.collection.clone()));
    query.collect_lookup_names(&mut lookup_names);
    let lookup = lookup.as_ref();
    let read = |(query, key), bindings| async move {
        let query = look_up_inputs(service, name, &bindings, query).await?;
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
        look_up_groups(service, groups, lookup).await
    };
    run_with_stable_names(service, name, lookup_names, (query, key), read).await
}

async fn look_up_groups(
    service: &dyn Service,
    groups: Vec<PointGroup>,
    lookup: Option<&GroupLookup>,
) -> Result<Vec<(PointGroup, Option<Record>)>> {
    let mut records = BTreeMap::new();
    if let Some(lookup) = lookup {
        let ids = groups.iter().filter_map(parse_group_id).collect();
        let found = service
            .retrieve_points(&lookup.collection, ids, lookup.projection.clone())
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
    admit_request(service, name, Request::Scroll(&scroll)).await?;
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

pub async fn run_retrieval(
    service: &dyn Service,
    name: &str,
    ids: Vec<PointId>,
    projection: Projection,
) -> Result<Vec<Record>> {
    admit_request(
        service,
        name,
        Request::Retrieval {
            id_count: ids.len(),
        },
    )
    .await?;
    service.retrieve_points(name, ids, projection).await
}

/// Only strict mode reads `exact`, here and in `run_facets`.
pub async fn run_count(
    service: &dyn Service,
    name: &str,
    filter: Filter,
    exact: Option<bool>,
) -> Result<u64> {
    let is_exact = exact.unwrap_or(true);
    admit_request(
        service,
        name,
        Request::Count {
            filter: &filter,
            is_exact,
        },
    )
    .await?;
    service.count_points(name, filter).await
}

pub async fn run_facets(
    service: &dyn Service,
    name: &str,
    request: FacetRequest,
    exact: Option<bool>,
) -> Result<Vec<FacetHit>> {
    let is_exact = exact.unwrap_or(false);
    admit_request(
        service,
        name,
        Request::Facet {
            request: &request,
            is_exact,
        },
    )
    .await?;
    service.count_facets(name, request).await
}
