//! The `Search*`, `Recommend*` and `Discover*` methods, as their `Query*` equivalents.

use liveshard_bm25::TextRole;
use liveshard_model::{Result, Service};
use qdrant_client::qdrant::{
    self as proto, target_vector::Target, vector_example::Example, vector_input,
};

use super::{
    queries,
    responses::{BatchResponse, GroupsResponse, PointsResponse},
    values::{decode_vector, encode_multi_vector, encode_sparse_vector},
};
use crate::errors::require_field;

/// Builds a `$message` from the listed fields and those that all legacy requests share.
macro_rules! convert_request {
    ($request:ident, $message:ident { $($fields:tt)* }) => {
        proto::$message {
            $($fields)*,
            collection_name: $request.collection_name,
            filter: $request.filter,
            params: $request.params,
            limit: Some($request.limit.into()),
            with_payload: $request.with_payload,
            with_vectors: $request.with_vectors,
            shard_key_selector: $request.shard_key_selector,
            ..Default::default()
        }
    };
}

macro_rules! convert_recommend_input {
    ($request:ident) => {
        proto::RecommendInput {
            positive: convert_examples($request.positive, $request.positive_vectors)?,
            negative: convert_examples($request.negative, $request.negative_vectors)?,
            strategy: $request.strategy,
        }
    };
}

/// Defines handlers that convert the request and run a query handler.
macro_rules! define_handlers {
    ($($name:ident($request:ident) -> $response:ident = $handler:ident($convert:ident);)*) => {$(
        pub async fn $name(
            service: &dyn Service,
            request: proto::$request,
        ) -> Result<$response> {
            queries::$handler(service, $convert(request)?).await
        }
    )*};
}

define_handlers! {
    search_points(SearchPoints) -> PointsResponse = query_points(convert_search);
    search_batch(SearchBatchPoints) -> BatchResponse = query_batch(convert_search_batch);
    search_groups(SearchPointGroups) -> GroupsResponse = query_groups(convert_search_groups);
    recommend_points(RecommendPoints) -> PointsResponse = query_points(convert_recommendation);
    recommend_batch(RecommendBatchPoints) -> BatchResponse
        = query_batch(convert_recommendation_batch);
    recommend_groups(RecommendPointGroups) -> GroupsResponse
        = query_groups(convert_recommendation_groups);
    discover_points(DiscoverPoints) -> PointsResponse = query_points(convert_discovery);
    discover_batch(DiscoverBatchPoints) -> BatchResponse
        = query_batch(convert_discovery_batch);
}

fn convert_search(request: proto::SearchPoints) -> Result<proto::QueryPoints> {
    Ok(convert_request!(
        request,
        QueryPoints {
            query: Some(convert_search_vector(
                request.vector,
                request.sparse_indices
            )),
            using: request.vector_name,
            score_threshold: request.score_threshold,
            offset: request.offset
        }
    ))
}

fn convert_search_batch(request: proto::SearchBatchPoints) -> Result<proto::QueryBatchPoints> {
    convert_batch(
        request.collection_name,
        request.search_points,
        convert_search,
    )
}

fn convert_search_groups(request: proto::SearchPointGroups) -> Result<proto::QueryPointGroups> {
    Ok(convert_request!(
        request,
        QueryPointGroups {
            query: Some(convert_search_vector(
                request.vector,
                request.sparse_indices
            )),
            using: request.vector_name,
            score_threshold: request.score_threshold,
            group_by: request.group_by,
            group_size: Some(request.group_size.into()),
            with_lookup: request.with_lookup
        }
    ))
}

fn convert_recommendation(request: proto::RecommendPoints) -> Result<proto::QueryPoints> {
    Ok(convert_request!(
        request,
        QueryPoints {
            query: Some(convert_recommend_input!(request).into()),
            using: request.using,
            score_threshold: request.score_threshold,
            lookup_from: request.lookup_from,
            offset: request.offset
        }
    ))
}

fn convert_recommendation_batch(
    request: proto::RecommendBatchPoints,
) -> Result<proto::QueryBatchPoints> {
    convert_batch(
        request.collection_name,
        request.recommend_points,
        convert_recommendation,
    )
}

fn convert_recommendation_groups(
    request: proto::RecommendPointGroups,
) -> Result<proto::QueryPointGroups> {
    Ok(convert_request!(
        request,
        QueryPointGroups {
            query: Some(convert_recommend_input!(request).into()),
            using: request.using,
            score_threshold: request.score_threshold,
            lookup_from: request.lookup_from,
            group_by: request.group_by,
            group_size: Some(request.group_size.into()),
            with_lookup: request.with_lookup
        }
    ))
}

fn convert_discovery(request: proto::DiscoverPoints) -> Result<proto::QueryPoints> {
    let convert_input = |input: Option<proto::VectorExample>| {
        input
            .map(|input| convert_example(require_field(input.example, "example")?))
            .transpose()
    };
    let mut context = proto::ContextInput::default();
    for pair in request.context {
        context.pairs.push(proto::ContextInputPair {
            positive: convert_input(pair.positive)?,
            negative: convert_input(pair.negative)?,
        });
    }
    let target = request.target.and_then(|target| target.target);
    let query = match convert_input(target.map(|Target::Single(input)| input))? {
        None => context.into(),
        target => proto::DiscoverInput {
            target,
            context: Some(context),
        }
        .into(),
    };
    Ok(convert_request!(
        request,
        QueryPoints {
            query: Some(query),
            using: request.using,
            lookup_from: request.lookup_from,
            offset: request.offset
        }
    ))
}

fn convert_discovery_batch(request: proto::DiscoverBatchPoints) -> Result<proto::QueryBatchPoints> {
    convert_batch(
        request.collection_name,
        request.discover_points,
        convert_discovery,
    )
}

fn convert_batch<T>(
    collection_name: String,
    requests: Vec<T>,
    convert: fn(T) -> Result<proto::QueryPoints>,
) -> Result<proto::QueryBatchPoints> {
    Ok(proto::QueryBatchPoints {
        collection_name,
        query_points: requests.into_iter().map(convert).collect::<Result<_>>()?,
        ..Default::default()
    })
}

fn convert_examples(
    ids: Vec<proto::PointId>,
    vectors: Vec<proto::Vector>,
) -> Result<Vec<proto::VectorInput>> {
    let examples = ids
        .into_iter()
        .map(Example::Id)
        .chain(vectors.into_iter().map(Example::Vector));
    examples.map(convert_example).collect()
}

fn convert_example(example: Example) -> Result<proto::VectorInput> {
    Ok(match example {
        Example::Id(id) => id.into(),
        Example::Vector(vector) => {
            let vector = decode_vector(vector, TextRole::Query)?;
            match vector.as_sparse() {
                None if vector.is_multi() => proto::VectorInput {
                    variant: Some(vector_input::Variant::MultiDense(encode_multi_vector(
                        &vector,
                    ))),
                },
                None => vector.to_vec().into(),
                Some(sparse) => wrap_sparse_vector(encode_sparse_vector(sparse)),
            }
        }
    })
}

fn convert_search_vector(values: Vec<f32>, indexes: Option<proto::SparseIndices>) -> proto::Query {
    match indexes.map(|indexes| indexes.data) {
        None => values.into(),
        Some(indices) => {
            proto::Query::new_nearest(wrap_sparse_vector(proto::SparseVector { indices, values }))
        }
    }
}

fn wrap_sparse_vector(vector: proto::SparseVector) -> proto::VectorInput {
    proto::VectorInput {
        variant: Some(vector_input::Variant::Sparse(vector)),
    }
}
