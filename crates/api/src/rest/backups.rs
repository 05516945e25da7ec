//! Handlers of backups and restores.

use liveshard_model::*;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    call::Call,
    snapshots::{format_time, is_asynchronous},
};

fn encode_backup(info: BackupInfo) -> Value {
    json!({
        "name": info.name,
        // A JSON number would exceed the precision of many clients.
        "cluster_id": info.cluster_id.to_string(),
        "collection_name": info.collection_name,
        "creation_time": format_time(info.creation_time),
        "status": if info.is_complete { "complete" } else { "incomplete" },
        "is_scheduled": info.is_scheduled,
        "shard_number": info.shard_count,
        "points_count": info.point_count,
        "size_bytes": info.size_bytes,
        "uploaded_bytes": info.uploaded_bytes,
        "remaining_bytes": info.remaining_bytes,
    })
}

pub async fn create_backup(call: Call) -> Result<Value> {
    let (name, is_full) = (call.get_collection_name(), call.parse_flag("full")?);
    let request = match call.parse_flag("dry_run")? {
        true => call.service.preview_backup(name, is_full),
        false => call
            .service
            .create_backup(name, is_full, is_asynchronous(&call)?),
    };
    request.await.map(encode_backup)
}

pub async fn list_backups(call: Call) -> Result<Value> {
    let infos = call.service.list_backups().await?;
    Ok(infos.into_iter().map(encode_backup).collect())
}

pub async fn delete_backup(call: Call) -> Result<bool> {
    call.service
        .delete_backup(call.get_path_param("backup"))
        .await?;
    Ok(true)
}

pub async fn verify_backup(call: Call) -> Result<Value> {
    let errors = call
        .service
        .verify_backup(call.get_path_param("backup"))
        .await?;
    Ok(json!({"valid": errors.is_empty(), "errors": errors}))
}

pub async fn restore_backup(mut call: Call) -> Result<Value> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct RestoreRequest {
        collection_name: String,
        replication_factor: Option<u32>,
    }

    let body: RestoreRequest = call.parse_body().await?;
    let scope = SnapshotScope::from_collection(&body.collection_name);
    let input = RestoreInput::Backup {
        name: call.get_path_param("backup").to_owned(),
    };
    let options = RestoreOptions {
        replication_factor: body.replication_factor,
        is_asynchronous: is_asynchronous(&call)?,
        ..RestoreOptions::default()
    };
    Ok(json!({"id": call.service.restore_snapshot(scope, input, options).await?}))
}

pub async fn list_restores(call: Call) -> Result<Value> {
    let encode_restore = |info: RestoreInfo| {
        let (status, error) = match info.outcome {
            None => ("running", None),
            Some(Ok(())) => ("completed", None),
            Some(Err(error)) => ("aborted", Some(error.to_string())),
        };
        json!({
            "id": info.id,
            "collection_name": info.scope.collection_name,
            "shard_id": info.scope.shard_id,
            "status": status,
            "error": error,
            "staged_bytes": info.progress.staged_byte_count,
            "total_bytes": info.progress.total_byte_count,
        })
    };
    Ok(call
        .service
        .list_restores()
        .await?
        .into_iter()
        .map(encode_restore)
        .collect())
}

pub async fn abort_restore(call: Call) -> Result<bool> {
    call.service
        .abort_restore(MapVersion(call.parse_path_param("id")?))
        .await?;
    Ok(true)
}
