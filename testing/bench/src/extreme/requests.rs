//! The extreme request of each kind.

use std::sync::Arc;

use futures::future::BoxFuture;
use qdrant_client::qdrant::{self as proto, points_client::PointsClient};
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use tonic::{codec::CompressionEncoding, codegen::Bytes, transport::Channel};

use super::datasets::{
    Dataset::{self, *},
    WIDE_DIMENSION,
};

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum RequestKind {
    Groups,
    RecommendBatch,
    BestScoreBatch,
    Scrolls,
    GzipScrolls,
    GrpcScrolls,
    UnreadScrolls,
    SmallScrolls,
    ExpiringBatch,
    ExpiringGrpcCalls,
    DeepBatch,
    Retrieve,
    Sample,
    OrderBy,
    Facets,
    Mmr,
    Fusion,
    Formula,
    ManyConditions,
    ManyMatchValues,
    ArrayFilter,
    ArrayProjection,
    GrpcArrays,
    KindScrolls,
    GrpcKindScrolls,
    MaxSimBatch,
    MaxSimExamples,
    MaxSimMmr,
    SparseBatch,
    // The remaining kinds are writes.
    SetPayload,
    SetUnrelatedKey,
    DeleteDocuments,
    DeleteByValues,
    DeleteKeys,
    MergeArrays,
    UpsertManyPoints,
    UpsertLargeVectors,
    UpsertArray,
    GrpcGzipUpsert,
    UpdateVectors,
    OperationBatch,
    UpsertKinds,
    RewriteKinds,
    RemoveVectorName,
    AddVectorName,
}

type GrpcClient = PointsClient<Channel>;
type GrpcCall = dyn Fn(GrpcClient) -> BoxFuture<'static, tonic::Result<()>> + Send + Sync;

#[derive(Clone)]
pub(super) enum Message {
    /// The path is relative to the collection.
    Rest(Method, &'static str, Bytes),
    Grpc(Arc<GrpcCall>),
}

#[derive(Clone)]
pub struct ExtremeRequest {
    pub kind: RequestKind,
    /// How many copies are sent at once.
    pub copy_count: usize,
    pub(super) dataset: Dataset,
    pub(super) message: Message,
}

fn build_post(path: &'static str, body: Value) -> Message {
    Message::Rest(Method::POST, path, body.to_string().into())
}

fn build_put(path: &'static str, body: Value) -> Message {
    Message::Rest(Method::PUT, path, body.to_string().into())
}

fn build_call<M: Clone + Send + Sync + 'static, T, F>(
    message: M,
    call: impl Fn(GrpcClient, M) -> F + Send + Sync + 'static,
) -> Message
where
    F: Future<Output = tonic::Result<T>> + Send + 'static,
{
    Message::Grpc(Arc::new(move |client| {
        let response = call(client, message.clone());
        Box::pin(async { response.await.map(drop) })
    }))
}

fn build_grpc_scroll(dataset: Dataset, limit: usize) -> (Dataset, Message) {
    let scroll = proto::ScrollPointsBuilder::new(dataset.get_collection_name());
    let scroll = scroll.limit(limit as u32).with_vectors(true).build();
    (
        dataset,
        build_call(scroll, async |mut client: GrpcClient, scroll| {
            client.scroll(scroll).await
        }),
    )
}

impl RequestKind {
    pub fn is_write(self) -> bool {
        self >= Self::SetPayload
    }

    /// `scale`, from 0 to 1, multiplies the main size of the request.
    pub fn build_request(self, scale: f64) -> ExtremeRequest {
        let scale_size = |size: usize| (size as f64 * scale).ceil() as usize;
        let (dataset, message) = match self.is_write() {
            true => self.build_write(scale_size),
            false => self.build_read(scale_size),
        };
        let copy_count = match self {
            Self::Scrolls | Self::GzipScrolls | Self::GrpcScrolls | Self::UnreadScrolls => 32,
            Self::KindScrolls | Self::GrpcKindScrolls => 16,
            Self::SmallScrolls => 500,
            Self::ExpiringGrpcCalls => 3_000,
            _ => 1,
        };
        ExtremeRequest {
            kind: self,
            copy_count,
            dataset,
            message,
        }
    }

    fn build_read(self, scale_size: impl Fn(usize) -> usize) -> (Dataset, Message) {
        let list_ids = |count| Vec::from_iter(0..scale_size(count));
        let build_query = |body| build_post("/points/query", body);
        let build_scroll = |body| build_post("/points/scroll?timeout=10", body);
        let build_batch = |path, count, query: Value| {
            build_post(path, json!({"searches": vec![query; scale_size(count)]}))
        };
        let long_batch_path = "/points/query/batch?timeout=10";
        let build_recommendation = |strategy| json!({"query": {"recommend": {"positive": Vec::from_iter(0..1_000), "strategy": strategy}}});
        let build_count = |condition: Value, count| {
            build_post(
                "/points/count?timeout=5",
                json!({"filter": {"should": vec![condition; count]}}),
            )
        };
        let deep_search = json!({"query": [1, 1], "limit": scale_size(150_000)});
        match self {
            Self::Groups => {
                let body = json!({"group_by": "tags", "limit": scale_size(1_000), "group_size": 500, "with_vector": true});
                (Wide, build_post("/points/query/groups", body))
            }
            Self::RecommendBatch => (
                Wide,
                build_batch(
                    long_batch_path,
                    1_500,
                    build_recommendation("average_vector"),
                ),
            ),
            Self::BestScoreBatch => (
                Wide,
                build_batch(long_batch_path, 1_500, build_recommendation("best_score")),
            ),
            Self::Scrolls | Self::GzipScrolls | Self::UnreadScrolls => (
                Wide,
                build_scroll(json!({"limit": scale_size(10_000), "with_vector": true})),
            ),
            Self::GrpcScrolls => build_grpc_scroll(Wide, scale_size(10_000)),
            Self::SmallScrolls => (
                Wide,
                build_scroll(json!({"limit": scale_size(100), "with_vector": true})),
            ),
            Self::ExpiringBatch => {
                let query = json!({"query": 1, "params": {"exact": true}});
                (
                    Wide,
                    build_batch("/points/query/batch?timeout=1", 5_000, query),
                )
            }
            Self::ExpiringGrpcCalls => {
                let query = proto::QueryPointsBuilder::new(Wide.get_collection_name())
                    .query(proto::PointId::from(1))
                    .params(proto::SearchParamsBuilder::default().exact(true));
                let call = build_call(query.build(), async |mut client: GrpcClient, query| {
                    let mut request = tonic::Request::new(query);
                    request.set_timeout(std::time::Duration::from_secs(1));
                    client.query(request).await
                });
                (Wide, call)
            }
            Self::DeepBatch => (Narrow, build_batch(long_batch_path, 64, deep_search)),
            Self::Retrieve => {
                let body =
                    json!({"ids": list_ids(1_000_000), "with_vector": true, "with_payload": true});
                (Narrow, build_post("/points", body))
            }
            Self::Sample => {
                let body = json!({"query": {"sample": "random"}, "limit": scale_size(1_000_000), "with_vector": true});
                (Narrow, build_query(body))
            }
            Self::OrderBy => (
                Narrow,
                build_scroll(json!({"order_by": "rank", "limit": scale_size(1_000_000)})),
            ),
            Self::Facets => (
                Narrow,
                build_post(
                    "/facet",
                    json!({"key": "sku", "limit": scale_size(1_000_000)}),
                ),
            ),
            Self::Mmr => {
                let query = json!({"nearest": 1, "mmr": {"candidates_limit": scale_size(16_384)}});
                (Wide, build_query(json!({"query": query, "limit": 256})))
            }
            Self::Fusion => (
                Narrow,
                build_query(json!({"prefetch": vec![deep_search; 64], "query": {"fusion": "rrf"}})),
            ),
            Self::Formula => {
                let formula = json!({"formula": {"sum": vec!["sku"; 400]}});
                (
                    Narrow,
                    build_query(json!({"prefetch": deep_search, "query": formula})),
                )
            }
            Self::ManyConditions => (
                Narrow,
                build_count(
                    json!({"key": "absent", "match": {"value": 1}}),
                    scale_size(65_000),
                ),
            ),
            Self::ManyMatchValues => (
                Narrow,
                build_count(
                    json!({"key": "sku", "match": {"any": list_ids(1_000_000)}}),
                    1,
                ),
            ),
            Self::ArrayFilter => (
                Arrays,
                build_count(
                    json!({"key": "values", "match": {"value": 1}}),
                    scale_size(100),
                ),
            ),
            Self::ArrayProjection => (
                Arrays,
                build_scroll(json!({"limit": scale_size(40), "with_payload": ["values"]})),
            ),
            Self::KindScrolls => (
                Kinds,
                build_scroll(json!({"limit": scale_size(400), "with_vector": true})),
            ),
            Self::GrpcKindScrolls => build_grpc_scroll(Kinds, scale_size(400)),
            Self::MaxSimBatch => (
                Kinds,
                build_batch(
                    long_batch_path,
                    1_000,
                    json!({"query": 1, "using": "tokens"}),
                ),
            ),
            Self::MaxSimExamples => {
                let query =
                    json!({"recommend": {"positive": list_ids(300), "strategy": "best_score"}});
                (
                    Kinds,
                    build_post(
                        "/points/query?timeout=10",
                        json!({"query": query, "using": "tokens"}),
                    ),
                )
            }
            Self::MaxSimMmr => {
                let query = json!({"nearest": 1, "mmr": {"candidates_limit": scale_size(400)}});
                let body = json!({"query": query, "using": "tokens", "limit": 200});
                (Kinds, build_post("/points/query?timeout=10", body))
            }
            Self::SparseBatch => (
                Kinds,
                build_batch(
                    long_batch_path,
                    3_000,
                    json!({"query": 1, "using": "terms"}),
                ),
            ),
            Self::GrpcArrays => build_grpc_scroll(Arrays, scale_size(40)),
            _ => unreachable!("{self:?} is a write"),
        }
    }

    fn build_write(self, scale_size: impl Fn(usize) -> usize) -> (Dataset, Message) {
        let list_ids = |count| Vec::from_iter(0..scale_size(count));
        let build_points = |dataset: Dataset, count| json!({"points": Vec::from_iter((0..scale_size(count) as u64).map(|id| dataset.generate_point(id)))});
        let set_payload = |count, payload: Value| {
            build_post(
                "/points/payload",
                json!({"points": list_ids(count), "payload": payload}),
            )
        };
        match self {
            Self::SetPayload => (
                Narrow,
                set_payload(100_000, json!({"text": "x".repeat(30_000)})),
            ),
            Self::SetUnrelatedKey => (Documents, set_payload(15_000, json!({"rank": 1}))),
            Self::DeleteDocuments => (
                Documents,
                build_post("/points/delete", json!({"points": list_ids(15_000)})),
            ),
            Self::DeleteByValues => {
                let condition = json!({"key": "sku", "match": {"any": list_ids(200_000)}});
                (
                    Narrow,
                    build_post("/points/delete", json!({"filter": {"must": condition}})),
                )
            }
            Self::DeleteKeys => {
                let keys = Vec::from_iter((0..10_000).map(|index| format!("key{index}")));
                (
                    Narrow,
                    build_post(
                        "/points/payload/delete",
                        json!({"points": list_ids(20_000), "keys": keys}),
                    ),
                )
            }
            Self::MergeArrays => (Arrays, set_payload(40, json!({"more": vec![0; 500_000]}))),
            Self::UpsertManyPoints => {
                let batch = json!({"ids": list_ids(1_000_000), "vectors": vec![[1, 1]; scale_size(1_000_000)]});
                (Empty, build_put("/points", json!({"batch": batch})))
            }
            Self::UpsertLargeVectors => (Wide, build_put("/points", build_points(Wide, 5_500))),
            Self::UpsertArray => {
                let values = "0,".repeat(scale_size(16_000_000));
                let body = format!(
                    r#"{{"points":[{{"id":1,"vector":[1,1],"payload":{{"values":[{values}0]}}}}]}}"#
                );
                (Empty, Message::Rest(Method::PUT, "/points", body.into()))
            }
            Self::GrpcGzipUpsert => {
                let build_point = |id| {
                    proto::PointStruct::new(
                        id as u64,
                        vec![1.0; WIDE_DIMENSION],
                        qdrant_client::Payload::new(),
                    )
                };
                let points = Vec::from_iter((0..scale_size(10_000)).map(build_point));
                let upsert = proto::UpsertPointsBuilder::new(Wide.get_collection_name(), points);
                let call = build_call(upsert.build(), async |client: GrpcClient, upsert| {
                    client
                        .send_compressed(CompressionEncoding::Gzip)
                        .upsert(upsert)
                        .await
                });
                (Wide, call)
            }
            Self::UpdateVectors => (
                Narrow,
                build_put("/points/vectors", build_points(Empty, 200_000)),
            ),
            Self::UpsertKinds => (Kinds, build_put("/points", build_points(Kinds, 80))),
            // Each point takes a new row, with a copy of its other vectors.
            Self::RewriteKinds => {
                let body = json!({"points": list_ids(400), "vector": ["half"]});
                (Kinds, build_post("/points/vectors/delete", body))
            }
            Self::RemoveVectorName => (
                Kinds,
                Message::Rest(Method::DELETE, "/vectors/tokens", Bytes::new()),
            ),
            Self::AddVectorName => {
                let body = json!({"dense": {"size": 65_536, "distance": "Dot"}});
                (Narrow, build_put("/vectors/added", body))
            }
            Self::OperationBatch => {
                let operations =
                    (0..scale_size(100_000)).map(|id| json!({"clear_payload": {"points": [id]}}));
                (
                    Narrow,
                    build_post(
                        "/points/batch",
                        json!({"operations": Vec::from_iter(operations)}),
                    ),
                )
            }
            _ => unreachable!("{self:?} is a read"),
        }
    }
}
