//! Handlers of the `Snapshots` service.

use std::time::UNIX_EPOCH;

use liveshard_model::{Result, Service, SnapshotInfo, SnapshotScope};
use qdrant_client::qdrant as proto;

fn encode_snapshot(info: SnapshotInfo) -> proto::SnapshotDescription {
    proto::SnapshotDescription {
        name: info.name,
        creation_time: Some((UNIX_EPOCH + info.creation_time).into()),
        size: info.size_bytes as i64,
        checksum: Some(info.checksum),
    }
}

pub async fn create_snapshot(
    service: &dyn Service,
    request: proto::CreateSnapshotRequest,
) -> Result<proto::CreateSnapshotResponse> {
    let scope = SnapshotScope::from_collection(&request.collection_name);
    let info = service
        .create_snapshot(scope, request.wait == Some(false))
        .await?;
    Ok(proto::CreateSnapshotResponse {
        snapshot_description: info.map(encode_snapshot),
        ..Default::default()
    })
}

pub async fn list_snapshots(
    service: &dyn Service,
    request: proto::ListSnapshotsRequest,
) -> Result<proto::ListSnapshotsResponse> {
    let infos = service
        .list_snapshots(SnapshotScope::from_collection(&request.collection_name))
        .await?;
    Ok(proto::ListSnapshotsResponse {
        snapshot_descriptions: infos.into_iter().map(encode_snapshot).collect(),
        ..Default::default()
    })
}

pub async fn delete_snapshot(
    service: &dyn Service,
    request: proto::DeleteSnapshotRequest,
) -> Result<proto::DeleteSnapshotResponse> {
    let scope = SnapshotScope::from_collection(&request.collection_name);
    service
        .delete_snapshot(scope, &request.snapshot_name)
        .await?;
    Ok(Default::default())
}
