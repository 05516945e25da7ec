//! Handlers of queries, and of the legacy search, recommend and discover endpoints.

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{
    Filter, JsonPath, MatchValue, PayloadSelector, Projection, QueryRequest, QueryTarget, Result,
    VectorInput, VectorSelector, limits,
};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, IgnoredAny, SeqAccess, value::MapAccessDeserializer},
};
use serde_untagged::UntaggedEnumVisitor;

use super::{
    call::Call,
    query_targets::{DiscoverBody, PairBody, RecommendBody, Strategy},
    records::{RecordBody, encode_records},
    values::{Wire, deserialize_by_shape, unwrap_optional},
    vectors::NamedVector,
};
use crate::{
    errors::{PARTIAL_BATCHES, PREFETCH_SCORES, SHARD_KEYS, reject_feature, require_field},
    reads::{GroupLookup, InputLookup, Query, run_grouped_query, run_queries, run_single_query},
    requests::{DEFAULT_GROUP_SIZE, DEFAULT_LIMIT, select_search_effort},
};

/// A query, a grouped query or a prefetch. Instead of `query`, a legacy search has `vector`, and
/// the other legacy requests have the fields of `RecommendBody` or `DiscoverBody`.
#[derive(Deserialize)]
pub struct QueryBody {
    query: Option<Wire<QueryTarget>>,
    using: Option<String>,
    vector: Option<Wire<NamedVector>>,
    positive: Option<Vec<Wire<VectorInput>>>,
    negative: Option<Vec<Wire<VectorInput>>>,
    strategy: Option<Strategy>,
    target: Option<Wire<VectorInput>>,
    context: Option<Wire<Vec<PairBody>>>,
    filter: Option<Wire<Filter>>,
    params: Option<SearchParams>,
    score_threshold: Option<f32>,
    #[serde(alias = "top")]
    limit: Option<usize>,
    offset: Option<usize>,
    with_payload: Option<Wire<PayloadSelector>>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<Wire<VectorSelector>>,
    prefetch: Option<Wire<Vec<QueryBody>>>,
    with_prefetch_scores: Option<bool>,
    lookup_from: Option<InputLookupBody>,
    shard_key: Option<IgnoredAny>,
    group_by: Option<Wire<JsonPath>>,
    group_size: Option<usize>,
    with_lookup: Option<Wire<GroupLookup>>,
}

impl QueryBody {
    fn count_stages(&self) -> usize {
        let prefetches = self.prefetch.iter().flat_map(|list| &list.0);
        1 + prefetches.map(Self::count_stages).sum::<usize>()
    }
}

deserialize_by_shape! {
    Wire<Vec<QueryBody>>, "a prefetch or an array of prefetches",
    array(array) => read_queries(array, limits::PREFETCH_COUNT, QueryBody::count_stages).map(Wire),
    object(object) => Ok(Wire(vec![QueryBody::deserialize(MapAccessDeserializer::new(object))?])),
}

struct BatchQueries(Vec<QueryBody>);

deserialize_by_shape! {
    BatchQueries, "an array of queries",
    array(array) => read_queries(array, limits::BATCH_QUERY_COUNT, |_| 1).map(BatchQueries),
    object(_) => Err(Error::custom("expected an array of queries, got an object")),
}

/// Stops storing elements at `limit`, because a `QueryBody` has hundreds of times the size of `{}`.
fn read_queries<'de, A: SeqAccess<'de>>(
    mut array: A,
    limit: limits::Limit,
    get_count: fn(&QueryBody) -> usize,
) -> Result<Vec<QueryBody>, A::Error> {
    let (mut queries, mut total_count) = (Vec::new(), 0);
    while total_count <= limit.max {
        let Some(query) = array.next_element()? else {
            return Ok(queries);
        };
        total_count += get_count(&query);
        queries.push(query);
    }
    while let Some(IgnoredAny) = array.next_element()? {
        total_count += 1;
    }
    limit
        .check_value(total_count)
        .map(|()| queries)
        .map_err(Error::custom)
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
    idf: Option<IdfScope>,
    quantization: Option<QuantizationParams>,
}

#[derive(Deserialize)]
struct QuantizationParams {
    oversampling: Option<f32>,
}

/// The corpus, or `None` for `"global"`.
struct IdfScope(Option<Filter>);

impl<'de> Deserialize<'de> for IdfScope {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct CorpusBody {
            corpus: Wire<Filter>,
        }

        UntaggedEnumVisitor::new()
            .string(|name| match name {
                "global" => Ok(None),
                _ => Err(Error::unknown_variant(name, &["global"])),
            })
            .map(|object| Ok(Some(object.deserialize::<CorpusBody>()?.corpus.0)))
            .deserialize(deserializer)
            .map(Self)
    }
}

#[derive(Serialize)]
pub struct QueryResult {
    points: Vec<RecordBody>,
}

type QueryDecoder = fn(QueryBody) -> Result<Query>;

pub fn decode_query(body: QueryBody) -> Result<Query> {
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    reject_feature(body.with_prefetch_scores == Some(true), PREFETCH_SCORES)?;
    let has_lookup_shard_key = body
        .lookup_from
        .as_ref()
        .is_some_and(|lookup| lookup.shard_key.is_some());
    reject_feature(has_lookup_shard_key, SHARD_KEYS)?;
    let params = body.params.unwrap_or_default();
    let request = QueryRequest {
        target: body.query.map_or(QueryTarget::IdOrder, |target| target.0),
        prefetches: Vec::new(),
        vector_name: body.using.unwrap_or_default(),
        filter: unwrap_optional(body.filter),
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
        offset: body.offset.unwrap_or(0),
        score_threshold: body.score_threshold,
        effort: select_search_effort(params.exact, params.hnsw_ef),
        idf_corpus: params.idf.and_then(|scope| scope.0).map(Box::new),
        projection: Projection {
            payload: unwrap_optional(body.with_payload),
            vectors: unwrap_optional(body.with_vector),
        },
    };
    let prefetches = unwrap_optional(body.prefetch).into_iter();
    Ok(Query {
        request,
        oversampling: params.quantization.and_then(|params| params.oversampling),
        prefetches: prefetches.map(decode_prefetch).collect::<Result<_>>()?,
        lookup_from: body.lookup_from.map(|body| body.lookup),
    })
}

fn decode_prefetch(body: QueryBody) -> Result<Query> {
    decode_query(QueryBody {
        offset: None,
        with_payload: None,
        with_vector: None,
        ..body
    })
}

pub fn decode_recommendation(mut body: QueryBody) -> Result<Query> {
    require_field(body.limit, "limit")?;
    let examples = RecommendBody {
        positive: body.positive.take(),
        negative: body.negative.take(),
        strategy: body.strategy.take(),
    };
    body.query = Some(Wire(examples.into_target()));
    decode_query(body)
}

pub fn decode_discovery(mut body: QueryBody) -> Result<Query> {
    require_field(body.limit, "limit")?;
    let (target, context) = (body.target.take(), body.context.take());
    body.query = Some(Wire(DiscoverBody { target, context }.into_target()));
    decode_query(body)
}

pub fn decode_search(mut body: QueryBody) -> Result<Query> {
    let Wire(NamedVector { name, vector }) = require_field(body.vector.take(), "vector")?;
    require_field(body.limit, "limit")?;
    body.query = Some(Wire(QueryTarget::from_vector(vector.0)));
    body.using = Some(name);
    decode_query(body)
}

pub async fn run_query(mut call: Call, decode: QueryDecoder) -> Result<Vec<RecordBody>> {
    let request = decode(call.parse_body().await?)?;
    encode_records(run_single_query(&*call.service, call.get_collection_name(), request).await?)
        .await
}

pub async fn run_batch(mut call: Call, decode: QueryDecoder) -> Result<Vec<Vec<RecordBody>>> {
    #[derive(Deserialize)]
    struct BatchBody {
        searches: BatchQueries,
        on_error: Option<String>,
    }

    let body: BatchBody = call.parse_body().await?;
    let is_partial = body.on_error.is_some_and(|mode| mode != "fail_batch");
    reject_feature(is_partial, PARTIAL_BATCHES)?;
    let requests = body
        .searches
        .0
        .into_iter()
        .map(decode)
        .collect::<Result<_>>()?;
    let results = run_queries(&*call.service, call.get_collection_name(), requests).await?;
    stream::iter(results)
        .then(encode_records)
        .try_collect()
        .await
}

pub async fn query_points(call: Call) -> Result<QueryResult> {
    let points = run_query(call, decode_query).await?;
    Ok(QueryResult { points })
}

pub async fn query_batch(call: Call) -> Result<Vec<QueryResult>> {
    let results = run_batch(call, decode_query).await?;
    Ok(results
        .into_iter()
        .map(|points| QueryResult { points })
        .collect())
}

pub async fn run_groups(mut call: Call, decode: QueryDecoder) -> Result<impl Serialize> {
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
    let (name, query) = (call.get_collection_name(), decode(body)?);
    let groups = run_grouped_query(&*call.service, name, query, key, group_size, lookup).await?;
    let mut bodies = Vec::with_capacity(groups.len());
    for (group, record) in groups {
        bodies.push(GroupBody {
            id: Wire(group.value),
            hits: encode_records(group.hits).await?,
            lookup: encode_records(record).await?.pop(),
        });
    }
    Ok(GroupsResult { groups: bodies })
}
