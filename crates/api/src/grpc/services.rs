//! The table from gRPC methods to their handlers.

use std::{sync::Arc, time::Instant};

use async_trait::async_trait;
use liveshard_model::Service;
use qdrant_client::qdrant::{
    self as proto, collections_server::Collections, points_server::Points, qdrant_server::Qdrant,
    snapshots_server::Snapshots,
};
use tonic::{Request, Response, Status};

use super::{collections, encode_error, legacy_queries, points, queries, reads, snapshots};
use crate::{
    PROTOCOL_VERSION, SERVER_TITLE,
    errors::{SHARD_KEYS, build_unsupported_error},
};

pub struct Dispatcher(pub Arc<dyn Service>);

/// Implements a service trait. It fills in the `time` field of each handler's response.
macro_rules! implement_service {
    (
        $service:ident
        supported { $($method:ident($request:ident) -> $response:ident = $handler:path;)* }
        unsupported { $($missing:ident($input:ident) -> $output:ident = $feature:expr;)* }
    ) => {
        #[async_trait]
        impl $service for Dispatcher {
            $(async fn $method(
                &self,
                request: Request<proto::$request>,
            ) -> Result<Response<proto::$response>, Status> {
                let start_time = Instant::now();
                let result = $handler(&*self.0, request.into_inner()).await;
                let mut response = result.map_err(encode_error)?;
                response.time = start_time.elapsed().as_secs_f64();
                Ok(Response::new(response))
            })*

            $(async fn $missing(
                &self,
                _: Request<proto::$input>,
            ) -> Result<Response<proto::$output>, Status> {
                Err(encode_error(build_unsupported_error($feature)))
            })*
        }
    };
}

#[async_trait]
impl Qdrant for Dispatcher {
    async fn health_check(
        &self,
        _: Request<proto::HealthCheckRequest>,
    ) -> Result<Response<proto::HealthCheckReply>, Status> {
        Ok(Response::new(proto::HealthCheckReply {
            title: SERVER_TITLE.into(),
            version: PROTOCOL_VERSION.into(),
            commit: None,
        }))
    }
}

implement_service! {
    Collections
    supported {
        get(GetCollectionInfoRequest) -> GetCollectionInfoResponse = collections::get_collection;
        list(ListCollectionsRequest) -> ListCollectionsResponse = collections::list_collections;
        create(CreateCollection) -> CollectionOperationResponse = collections::create_collection;
        update(UpdateCollection) -> CollectionOperationResponse = collections::update_collection;
        delete(DeleteCollection) -> CollectionOperationResponse = collections::delete_collection;
        collection_exists(CollectionExistsRequest) -> CollectionExistsResponse
            = collections::check_existence;
        update_aliases(ChangeAliases) -> CollectionOperationResponse = collections::update_aliases;
        list_aliases(ListAliasesRequest) -> ListAliasesResponse = collections::list_aliases;
        list_collection_aliases(ListCollectionAliasesRequest) -> ListAliasesResponse
            = collections::list_collection_aliases;
        collection_cluster_info(CollectionClusterInfoRequest) -> CollectionClusterInfoResponse
            = collections::list_replicas;
        update_collection_cluster_setup(UpdateCollectionClusterSetupRequest)
            -> UpdateCollectionClusterSetupResponse = collections::change_shard;
    }
    unsupported {
        create_shard_key(CreateShardKeyRequest) -> CreateShardKeyResponse = SHARD_KEYS;
        delete_shard_key(DeleteShardKeyRequest) -> DeleteShardKeyResponse = SHARD_KEYS;
        list_shard_keys(ListShardKeysRequest) -> ListShardKeysResponse = SHARD_KEYS;
    }
}

implement_service! {
    Points
    supported {
        upsert(UpsertPoints) -> PointsOperationResponse = points::upsert_points;
        delete(DeletePoints) -> PointsOperationResponse = points::delete_points;
        set_payload(SetPayloadPoints) -> PointsOperationResponse = points::set_payload;
        overwrite_payload(SetPayloadPoints) -> PointsOperationResponse = points::overwrite_payload;
        delete_payload(DeletePayloadPoints) -> PointsOperationResponse = points::delete_payload;
        clear_payload(ClearPayloadPoints) -> PointsOperationResponse = points::clear_payload;
        update_vectors(UpdatePointVectors) -> PointsOperationResponse = points::update_vectors;
        delete_vectors(DeletePointVectors) -> PointsOperationResponse = points::delete_vectors;
        update_batch(UpdateBatchPoints) -> UpdateBatchResponse = points::apply_batch;
        create_field_index(CreateFieldIndexCollection) -> PointsOperationResponse
            = points::create_index;
        delete_field_index(DeleteFieldIndexCollection) -> PointsOperationResponse
            = points::delete_index;
        get(GetPoints) -> GetResponse = reads::retrieve_points;
        scroll(ScrollPoints) -> ScrollResponse = reads::scroll_points;
        count(CountPoints) -> CountResponse = reads::count_points;
        facet(FacetCounts) -> FacetResponse = reads::count_facets;
        query(QueryPoints) -> QueryResponse = queries::query_points;
        query_batch(QueryBatchPoints) -> QueryBatchResponse = queries::query_batch;
        query_groups(QueryPointGroups) -> QueryGroupsResponse = queries::query_groups;
        search(SearchPoints) -> SearchResponse = legacy_queries::search_points;
        search_batch(SearchBatchPoints) -> SearchBatchResponse = legacy_queries::search_batch;
        search_groups(SearchPointGroups) -> SearchGroupsResponse = legacy_queries::search_groups;
        recommend(RecommendPoints) -> RecommendResponse = legacy_queries::recommend_points;
        recommend_batch(RecommendBatchPoints) -> RecommendBatchResponse
            = legacy_queries::recommend_batch;
        recommend_groups(RecommendPointGroups) -> RecommendGroupsResponse
            = legacy_queries::recommend_groups;
        discover(DiscoverPoints) -> DiscoverResponse = legacy_queries::discover_points;
        discover_batch(DiscoverBatchPoints) -> DiscoverBatchResponse
            = legacy_queries::discover_batch;
    }
    unsupported {
        create_vector_name(CreateVectorNameRequest) -> PointsOperationResponse
            = "vector schema changes";
        delete_vector_name(DeleteVectorNameRequest) -> PointsOperationResponse
            = "vector schema changes";
        search_matrix_pairs(SearchMatrixPoints) -> SearchMatrixPairsResponse = "distance matrices";
        search_matrix_offsets(SearchMatrixPoints) -> SearchMatrixOffsetsResponse
            = "distance matrices";
    }
}

implement_service! {
    Snapshots
    supported {
        create(CreateSnapshotRequest) -> CreateSnapshotResponse = snapshots::create_snapshot;
        list(ListSnapshotsRequest) -> ListSnapshotsResponse = snapshots::list_snapshots;
        delete(DeleteSnapshotRequest) -> DeleteSnapshotResponse = snapshots::delete_snapshot;
    }
    unsupported {
        create_full(CreateFullSnapshotRequest) -> CreateSnapshotResponse = "whole-node snapshots";
        list_full(ListFullSnapshotsRequest) -> ListSnapshotsResponse = "whole-node snapshots";
        delete_full(DeleteFullSnapshotRequest) -> DeleteSnapshotResponse = "whole-node snapshots";
    }
}
