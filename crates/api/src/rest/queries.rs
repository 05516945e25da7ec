//! Handlers that read points.

use liveshard_model::{
    Error, Filter, PayloadSelector, PointId, Projection, QueryRequest, QueryTarget, Result,
    ScrollRequest, VectorSelector,
};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::{Value, json};

use super::{
    call::Call,
    records::{RecordBody, encode_records},
    values::{Wire, unwrap_list, unwrap_optional},
    vectors::NamedVector,
};
use crate::{
    errors::{SHARD_KEYS, reject_feature, require_field},
    requests::{DEFAULT_LIMIT, parse_uuid, run_single_query, select_search_effort},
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
        order_by: Option<IgnoredAny>,
        shard_key: Option<IgnoredAny>,
    }

    #[derive(Serialize)]
    struct ScrollResult {
        points: Vec<RecordBody>,
        next_page_offset: Option<Wire<PointId>>,
    }

    let body: ScrollBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    reject_feature(body.order_by.is_some(), "`order_by`")?;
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
    let page = call
        .service
        .scroll_points(call.get_collection_name(), request)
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

/// A query, or a legacy search, which has `vector` instead of `query` and `using`.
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
    lookup_from: Option<IgnoredAny>,
    shard_key: Option<IgnoredAny>,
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

type QueryDecoder = fn(QueryBody) -> Result<QueryRequest>;

fn decode_query(body: QueryBody) -> Result<QueryRequest> {
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    reject_feature(
        body.prefetch.is_some_and(|prefetch| prefetch != json!([])),
        "`prefetch`",
    )?;
    reject_feature(body.lookup_from.is_some(), "`lookup_from`")?;
    let params = body.params.unwrap_or_default();
    Ok(QueryRequest {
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
    })
}

fn decode_search(mut body: QueryBody) -> Result<QueryRequest> {
    let Wire(NamedVector { name, vector }) = require_field(body.vector.take(), "vector")?;
    require_field(body.limit, "limit")?;
    body.query = Some(Wire(QueryTarget::Vector(vector.0)));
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
    let results = call
        .service
        .query_points(call.get_collection_name(), requests)
        .await?;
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

pub async fn search_points(call: Call) -> Result<Vec<RecordBody>> {
    run_query(call, decode_search).await
}

pub async fn search_batch(call: Call) -> Result<Vec<Vec<RecordBody>>> {
    Ok(run_batch(call, decode_search).await?.collect())
}
