//! Handlers of the `Collections` service.

use liveshard_model::{ReplicaState, Result, Service};
use qdrant_client::qdrant::{self as proto, CollectionOperationResponse};

use crate::{
    admin::{aliases, collection_info, collections, shards, tuning::convert_metadata},
    errors::require_field,
};

fn build_response(result: bool) -> CollectionOperationResponse {
    CollectionOperationResponse {
        result,
        ..Default::default()
    }
}

pub async fn list_collections(
    service: &dyn Service,
    _: proto::ListCollectionsRequest,
) -> Result<proto::ListCollectionsResponse> {
    let names = collections::list_collections(service).await?;
    Ok(proto::ListCollectionsResponse {
        collections: names
            .into_iter()
            .map(|name| proto::CollectionDescription { name })
            .collect(),
        ..Default::default()
    })
}

pub async fn get_collection(
    service: &dyn Service,
    request: proto::GetCollectionInfoRequest,
) -> Result<proto::GetCollectionInfoResponse> {
    let info = service
        .get_collection_info(&request.collection_name)
        .await?;
    Ok(proto::GetCollectionInfoResponse {
        result: Some(collection_info::describe_collection(&info)?),
        ..Default::default()
    })
}

pub async fn check_existence(
    service: &dyn Service,
    request: proto::CollectionExistsRequest,
) -> Result<proto::CollectionExistsResponse> {
    let exists = collections::has_collection(service, &request.collection_name).await?;
    Ok(proto::CollectionExistsResponse {
        result: Some(proto::CollectionExists { exists }),
        ..Default::default()
    })
}

pub async fn create_collection(
    service: &dyn Service,
    request: proto::CreateCollection,
) -> Result<CollectionOperationResponse> {
    let metadata = convert_metadata(&request.metadata)?;
    collections::create_collection(service, request, metadata).await?;
    Ok(build_response(true))
}

pub async fn update_collection(
    service: &dyn Service,
    request: proto::UpdateCollection,
) -> Result<CollectionOperationResponse> {
    let metadata = convert_metadata(&request.metadata)?;
    collections::update_collection(service, request, metadata).await?;
    Ok(build_response(true))
}

pub async fn delete_collection(
    service: &dyn Service,
    request: proto::DeleteCollection,
) -> Result<CollectionOperationResponse> {
    service
        .delete_collection(&request.collection_name, false)
        .await
        .map(build_response)
}

pub async fn update_aliases(
    service: &dyn Service,
    request: proto::ChangeAliases,
) -> Result<CollectionOperationResponse> {
    aliases::update_aliases(service, request, false).await?;
    Ok(build_response(true))
}

pub async fn list_aliases(
    service: &dyn Service,
    _: proto::ListAliasesRequest,
) -> Result<proto::ListAliasesResponse> {
    aliases::list_aliases(service, None).await
}

pub async fn list_collection_aliases(
    service: &dyn Service,
    request: proto::ListCollectionAliasesRequest,
) -> Result<proto::ListAliasesResponse> {
    aliases::list_aliases(service, Some(&request.collection_name)).await
}

pub async fn list_replicas(
    service: &dyn Service,
    request: proto::CollectionClusterInfoRequest,
) -> Result<proto::CollectionClusterInfoResponse> {
    let info = service
        .get_collection_cluster_info(&request.collection_name)
        .await?;
    let transfers = info
        .transfers
        .iter()
        .map(|transfer| proto::ShardTransferInfo {
            shard_id: transfer.shard_id.0,
            to_shard_id: None,
            from: transfer.from_node_id.0,
            to: transfer.to_node_id.0,
            sync: !transfer.is_move,
        });
    let mut response = proto::CollectionClusterInfoResponse {
        peer_id: info.node_id.0,
        shard_count: info.shard_count.into(),
        shard_transfers: transfers.collect(),
        ..Default::default()
    };
    for replica in info.replicas {
        let state = match replica.state {
            ReplicaState::Active => proto::ReplicaState::Active,
            ReplicaState::Recovery => proto::ReplicaState::Recovery,
            ReplicaState::Dead => proto::ReplicaState::Dead,
        };
        if replica.node_id == info.node_id {
            response.local_shards.push(proto::LocalShardInfo {
                shard_id: replica.shard_id.0,
                points_count: replica.point_count.unwrap_or(0),
                state: state.into(),
                shard_key: None,
            });
        } else {
            response.remote_shards.push(proto::RemoteShardInfo {
                shard_id: replica.shard_id.0,
                peer_id: replica.node_id.0,
                state: state.into(),
                shard_key: None,
            });
        }
    }
    Ok(response)
}

pub async fn change_shard(
    service: &dyn Service,
    request: proto::UpdateCollectionClusterSetupRequest,
) -> Result<proto::UpdateCollectionClusterSetupResponse> {
    let operation = require_field(request.operation, "operation")?;
    shards::change_shard(service, &request.collection_name, operation, None).await?;
    Ok(proto::UpdateCollectionClusterSetupResponse {
        result: true,
        ..Default::default()
    })
}
