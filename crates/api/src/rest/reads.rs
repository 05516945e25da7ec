//! Handlers that read points without ranking them.

use std::collections::BTreeMap;

use liveshard_model::{
    Error, FacetRequest, Filter, JsonPath, MatchValue, OrderBy, PayloadSelector, PointId,
    Projection, Result, ScrollRequest, VectorSelector,
};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::{Value, json};

use super::{
    call::Call,
    records::{RecordBody, encode_records},
    values::{Wire, unwrap_list, unwrap_optional},
};
use crate::{
    errors::{SHARD_KEYS, reject_feature},
    reads::{run_count, run_facets, run_retrieval, run_scroll},
    requests::{DEFAULT_LIMIT, parse_uuid},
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
    let records = run_retrieval(&*call.service, name, vec![id], projection).await?;
    (encode_records(records).await?.pop())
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
    let records = run_retrieval(
        &*call.service,
        call.get_collection_name(),
        unwrap_list(body.ids),
        projection,
    )
    .await?;
    encode_records(records).await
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
        points: encode_records(page.records).await?,
        next_page_offset: page.next_start_id.map(Wire),
    })
}

pub async fn count_points(mut call: Call) -> Result<Value> {
    #[derive(Deserialize)]
    struct CountBody {
        exact: Option<bool>,
        filter: Option<Wire<Filter>>,
        shard_key: Option<IgnoredAny>,
    }

    let body: CountBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let count = run_count(
        &*call.service,
        call.get_collection_name(),
        unwrap_optional(body.filter),
        body.exact,
    )
    .await?;
    Ok(json!({"count": count}))
}

pub async fn count_facets(mut call: Call) -> Result<impl Serialize> {
    #[derive(Deserialize)]
    struct FacetBody {
        exact: Option<bool>,
        key: Wire<JsonPath>,
        filter: Option<Wire<Filter>>,
        limit: Option<usize>,
        shard_key: Option<IgnoredAny>,
    }

    #[derive(Serialize)]
    struct HitBody {
        value: Wire<MatchValue>,
        count: u64,
    }

    let body: FacetBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let request = FacetRequest {
        key: body.key.0,
        filter: unwrap_optional(body.filter),
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
    };
    let hits = run_facets(
        &*call.service,
        call.get_collection_name(),
        request,
        body.exact,
    )
    .await?;
    let hits = hits.into_iter().map(|hit| HitBody {
        value: Wire(hit.value),
        count: hit.point_count,
    });
    Ok(BTreeMap::from([("hits", Vec::from_iter(hits))]))
}
