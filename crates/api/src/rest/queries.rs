//! Handlers that read points.

use liveshard_model::{
    Error, FacetRequest, Filter, JsonPath, MatchValue, OrderBy, PayloadSelector, PointId,
    Projection, QueryRequest, QueryTarget, Result, ScrollRequest, VectorSelector,
};
use serde::{Deserialize, Deserializer, Serialize, de::IgnoredAny};
use serde_json::{Value, json};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    call::Call,
    records::{RecordBody, encode_records},
    values::{Wire, unwrap_list, unwrap_optional},
    vectors::NamedVector,
};
use crate::{
    errors::{SHARD_KEYS, reject_feature, require_field},
    reads::{
        GroupLookup, InputLookup, Query, run_grouped_query, run_queries, run_scroll,
        run_single_query,
    },
    requests::{DEFAULT_GROUP_SIZE, DEFAULT_LIMIT, parse_uuid, select_search_effort},
};

pub async fn get_point(call: Call) -> Result<RecordBody> {
    let name = call.get_collection_name();
    let text = call.get_path_param("id");
    let id = text
        .parse()
        .map(PointId::Integer)
        .or_else(|_| parse_uuid(text))?;
    let projection = Projection {
        payload: PayloadSelector::All,
        vectors: VectorSelector::All,
    };
    let mut records = call
        .service
        .retrieve_points(name, vec![id], projection)
        .await?;
    records
        .pop()
        .map(RecordBody::from)
        .ok_or_else(|| Error::NotFound(format!("point {id} does not exist in collection `{name}`")))
}

pub async fn retrieve_points(mut call: Call) -> Result<Vec<RecordBody>> {
    #[derive(Deserialize)]
    struct RetrieveBody {
        ids: Vec<Wire<PointId>>,
        with_payload: Option<Wire<PayloadSelector>>,
        #[serde(alias = "with_vectors")]
        with_vector: Option<Wire<VectorSelector>>,
        shard_key: Option<IgnoredAny>,
    }

    let body: RetrieveBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let projection = Projection {
        payload: unwrap_optional(body.with_payload),
        vectors: unwrap_optional(body.with_vector),
    };
    call.service
        .retrieve_points(
            call.get_collection_name(),
            unwrap_list(body.ids),
            projection,
        )
        .await
        .map(encode_records)
}

pub async fn scroll_points(mut call: Call) -> Result<impl Serialize> {
    #[derive(Deserialize)]
    struct ScrollBody {
        filter: Option<Wire<Filter>>,
        offset: Option<Wire<PointId>>,
        limit: Option<usize>,
        with_payload: Option<Wire<PayloadSelector>>,
        #[serde(alias = "with_vectors")]
        with_vector: Option<Wire<VectorSelector>>,
        order_by: Option<Wire<OrderBy>>,
        shard_key: Option<IgnoredAny>,
    }

    #[derive(Serialize)]
    struct ScrollResult {
        points: Vec<RecordBody>,
        next_page_offset: Option<Wire<PointId>>,
    }

    let body: ScrollBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let request = ScrollRequest {
        filter: unwrap_optional(body.filter),
        start_id: body.offset.map(|id| id.0),
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
        projection: Projection {
            payload: body
                .with_payload
                .map_or(PayloadSelector::All, |selector| selector.0),
            vectors: unwrap_optional(body.with_vector),
        },
    };
    let order_by = body.order_by.map(|order_by| order_by.0);
    let page = run_scroll(
        &*call.service,
        call.get_collection_name(),
        request,
        order_by,
    )
    .await?;
    Ok(ScrollResult {
        points: encode_records(page.records),
        next_page_offset: page.next_start_id.map(Wire),
    })
}

pub async fn count_points(mut call: Call) -> Result<Value> {
    #[derive(Deserialize)]
    struct CountBody {
        filter: Option<Wire<Filter>>,
        shard_key: Option<IgnoredAny>,
    }

    let body: CountBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let count = call
        .service
        .count_points(call.get_collection_name(), unwrap_optional(body.filter))
        .await?;
    Ok(json!({"count": count}))
}

pub async fn count_facets(mut call: Call) -> Result<Value> {
    #[derive(Deserialize)]
    struct FacetBody {
        key: Wire<JsonPath>,
        filter: Option<Wire<Filter>>,
        limit: Option<usize>,
        shard_key: Option<IgnoredAny>,
    }

    let body: FacetBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let request = FacetRequest {
        key: body.key.0,
        filter: unwrap_optional(body.filter),
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
    };
    let hits = call
        .service
        .count_facets(call.get_collection_name(), request)
        .await?;
    let hits = hits
        .into_iter()
        .map(|hit| json!({"value": Wire(hit.value), "count": hit.point_count}));
    Ok(json!({"hits": Value::from_iter(hits)}))
}

/// A query, a grouped query, or a legacy search, which has `vector` instead of `query` and `using`.
#[derive(Deserialize)]
struct QueryBody {
    query: Option<Wire<QueryTarget>>,
    using: Option<String>,
    vector: Option<Wire<NamedVector>>,
    filter: Option<Wire<Filter>>,
    params: Option<SearchParams>,
    score_threshold: Option<f32>,
    #[serde(alias = "top")]
    limit: Option<usize>,
    offset: Option<usize>,
    with_payload: Option<Wire<PayloadSelector>>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<Wire<VectorSelector>>,
    prefetch: Option<Value>,
    lookup_from: Option<InputLookupBody>,
    shard_key: Option<IgnoredAny>,
    group_by: Option<Wire<JsonPath>>,
    group_size: Option<usize>,
    with_lookup: Option<Wire<GroupLookup>>,
}

#[derive(Deserialize)]
struct InputLookupBody {
    #[serde(flatten)]
    lookup: InputLookup,
    shard_key: Option<IgnoredAny>,
}

impl<'de> Deserialize<'de> for Wire<GroupLookup> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Default, Deserialize)]
        struct GroupLookupBody {
            collection: String,
            with_payload: Option<Wire<PayloadSelector>>,
            #[serde(alias = "with_vector")]
            with_vectors: Option<Wire<VectorSelector>>,
        }

        let body = UntaggedEnumVisitor::new()
            .string(|name| {
                Ok(GroupLookupBody {
                    collection: name.into(),
                    ..Default::default()
                })
            })
            .map(|object| object.deserialize())
            .deserialize(deserializer)?;
        Ok(Wire(GroupLookup {
            collection: body.collection,
            projection: Projection {
                payload: body
                    .with_payload
                    .map_or(PayloadSelector::All, |selector| selector.0),
                vectors: unwrap_optional(body.with_vectors),
            },
        }))
    }
}

#[derive(Default, Deserialize)]
struct SearchParams {
    exact: Option<bool>,
    hnsw_ef: Option<u64>,
}

#[derive(Serialize)]
pub struct QueryResult {
    points: Vec<RecordBody>,
}

type QueryDecoder = fn(QueryBody) -> Result<Query>;

fn decode_query(body: QueryBody) -> Result<Query> {
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    reject_feature(
        body.prefetch.is_some_and(|prefetch| prefetch != json!([])),
        "`prefetch`",
    )?;
    let has_lookup_shard_key = body
        .lookup_from
        .as_ref()
        .is_some_and(|lookup| lookup.shard_key.is_some());
    reject_feature(has_lookup_shard_key, SHARD_KEYS)?;
    let params = body.params.unwrap_or_default();
    let request = QueryRequest {
        target: body.query.map_or(QueryTarget::IdOrder, |target| target.0),
        vector_name: body.using.unwrap_or_default(),
        filter: unwrap_optional(body.filter),
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
        offset: body.offset.unwrap_or(0),
        score_threshold: body.score_threshold,
        effort: select_search_effort(params.exact, params.hnsw_ef),
        projection: Projection {
            payload: unwrap_optional(body.with_payload),
            vectors: unwrap_optional(body.with_vector),
        },
    };
    Ok(Query {
        request,
        lookup_from: body.lookup_from.map(|body| body.lookup),
    })
}

fn decode_search(mut body: QueryBody) -> Result<Query> {
    let Wire(NamedVector { name, vector }) = require_field(body.vector.take(), "vector")?;
    require_field(body.limit, "limit")?;
    body.query = Some(Wire(QueryTarget::from_vector(vector.0)));
    body.using = Some(name);
    decode_query(body)
}

async fn run_query(mut call: Call, decode: QueryDecoder) -> Result<Vec<RecordBody>> {
    let request = decode(call.parse_body().await?)?;
    run_single_query(&*call.service, call.get_collection_name(), request)
        .await
        .map(encode_records)
}

async fn run_batch(
    mut call: Call,
    decode: QueryDecoder,
) -> Result<impl Iterator<Item = Vec<RecordBody>>> {
    #[derive(Deserialize)]
    struct BatchBody {
        searches: Vec<QueryBody>,
        on_error: Option<String>,
    }

    let body: BatchBody = call.parse_body().await?;
    let is_partial = body.on_error.is_some_and(|mode| mode != "fail_batch");
    reject_feature(is_partial, "an `on_error` other than fail_batch")?;
    let requests = body
        .searches
        .into_iter()
        .map(decode)
        .collect::<Result<_>>()?;
    let results = run_queries(&*call.service, call.get_collection_name(), requests).await?;
    Ok(results.into_iter().map(encode_records))
}

pub async fn query_points(call: Call) -> Result<QueryResult> {
    let points = run_query(call, decode_query).await?;
    Ok(QueryResult { points })
}

pub async fn query_batch(call: Call) -> Result<Vec<QueryResult>> {
    let results = run_batch(call, decode_query).await?;
    Ok(results.map(|points| QueryResult { points }).collect())
}

pub async fn query_groups(mut call: Call) -> Result<impl Serialize> {
    #[derive(Serialize)]
    struct GroupBody {
        id: Wire<MatchValue>,
        hits: Vec<RecordBody>,
        #[serde(skip_serializing_if = "Option::is_none")]
        lookup: Option<RecordBody>,
    }

    #[derive(Serialize)]
    struct GroupsResult {
        groups: Vec<GroupBody>,
    }

    let mut body: QueryBody = call.parse_body().await?;
    reject_feature(
        body.offset.is_some_and(|offset| offset > 0),
        "`offset` in grouped queries",
    )?;
    let Wire(key) = require_field(body.group_by.take(), "group_by")?;
    let group_size = body.group_size.unwrap_or(DEFAULT_GROUP_SIZE);
    let lookup = body.with_lookup.take().map(|lookup| lookup.0);
    let (name, query) = (call.get_collection_name(), decode_query(body)?);
    let groups = run_grouped_query(&*call.service, name, query, key, group_size, lookup).await?;
    let groups = groups.into_iter().map(|(group, record)| GroupBody {
        id: Wire(group.value),
        hits: encode_records(group.hits),
        lookup: record.map(RecordBody::from),
    });
    Ok(GroupsResult {
        groups: groups.collect(),
    })
}

pub async fn search_points(call: Call) -> Result<Vec<RecordBody>> {
    run_query(call, decode_search).await
}

pub async fn search_batch(call: Call) -> Result<Vec<Vec<RecordBody>>> {
    Ok(run_batch(call, decode_search).await?.collect())
}
