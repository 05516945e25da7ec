//! Handlers of snapshots, backups and restores.

use std::{
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use axum::{
    Json, Router,
    body::Body,
    extract::{Request, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodFilter as Method, MethodRouter, on},
};
use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::*;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::call::{Call, MAX_DISCARDED_BODY_BYTES, bind_handler, encode_error, encode_result};

pub const ARCHIVE_CONTENT_TYPE: &str = "application/octet-stream";
const UPLOAD_FIELD_NAME: &str = "snapshot";

enum Reply {
    Result(Value),
    /// The operation continues in the background.
    Accepted,
    Archive(SnapshotInfo, ByteStream),
}

pub fn build_router() -> Router<Arc<dyn Service>> {
    let mut router = Router::new();
    for path in [
        "/collections/{name}/snapshots",
        "/collections/{name}/shards/{id}/snapshots",
    ] {
        router = router
            .route(path, bind_handler(Method::GET, list_snapshots))
            .route(path, bind_reply_handler(Method::POST, create_snapshot))
            .route(
                &format!("{path}/upload"),
                bind_reply_handler(Method::POST, upload_snapshot),
            )
            .route(
                &format!("{path}/recover"),
                bind_reply_handler(Method::PUT, recover_snapshot),
            )
            .route(
                &format!("{path}/{{snapshot}}"),
                bind_reply_handler(Method::GET, download_snapshot),
            )
            .route(
                &format!("{path}/{{snapshot}}"),
                bind_reply_handler(Method::DELETE, delete_snapshot),
            );
    }
    router
        .route(
            "/collections/{name}/backups",
            bind_handler(Method::POST, create_backup),
        )
        .route("/backups", bind_handler(Method::GET, list_backups))
        .route(
            "/backups/{backup}",
            bind_handler(Method::DELETE, delete_backup),
        )
        .route(
            "/backups/{backup}/verify",
            bind_handler(Method::POST, verify_backup),
        )
        .route(
            "/backups/{backup}/restore",
            bind_handler(Method::POST, restore_backup),
        )
        .route("/restores", bind_handler(Method::GET, list_restores))
        .route(
            "/restores/{id}",
            bind_handler(Method::DELETE, abort_restore),
        )
}

/// Like `bind_handler`, but `handler` reads the body itself and selects the form of the response.
fn bind_reply_handler<F>(
    method: Method,
    handler: fn(Arc<dyn Service>, Request) -> F,
) -> MethodRouter<Arc<dyn Service>>
where
    F: Future<Output = Result<Reply>> + Send + 'static,
{
    on(method, move |State(service), request: Request| async move {
        let start_time = Instant::now();
        let reply = handler(service, request).await;
        let time = start_time.elapsed().as_secs_f64();
        (reply.and_then(|reply| encode_reply(reply, time)))
            .unwrap_or_else(|error| encode_error(&error, time))
    })
}

fn encode_reply(reply: Reply, time: f64) -> Result<Response> {
    Ok(match reply {
        Reply::Result(result) => encode_result(result, time)?,
        Reply::Accepted => (
            StatusCode::ACCEPTED,
            Json(json!({"status": "accepted", "time": time})),
        )
            .into_response(),
        Reply::Archive(info, archive) => {
            let headers = [
                (header::CONTENT_TYPE, ARCHIVE_CONTENT_TYPE.to_owned()),
                (header::CONTENT_LENGTH, info.size_bytes.to_string()),
                (
                    header::CONTENT_DISPOSITION,
                    format!("attachment; filename=\"{}\"", info.name),
                ),
            ];
            (headers, Body::from_stream(archive)).into_response()
        }
    })
}

fn parse_scope(call: &Call) -> Result<SnapshotScope> {
    let shard_id = call
        .find_path_param("id")
        .map(|_| call.parse_path_param("id"));
    Ok(SnapshotScope {
        collection_name: call.get_collection_name().to_owned(),
        shard_id: shard_id.transpose()?.map(ShardId),
    })
}

/// `wait` defaults to true here, unlike for point writes.
fn is_asynchronous(call: &Call) -> Result<bool> {
    Ok(call.find_query_param("wait")?.is_some() && !call.parse_flag("wait")?)
}

fn build_success_reply(call: &Call) -> Result<Reply> {
    Ok(match is_asynchronous(call)? {
        true => Reply::Accepted,
        false => Reply::Result(true.into()),
    })
}

fn format_time(unix_time: Duration) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + unix_time).to_string()
}

fn encode_snapshot(info: SnapshotInfo) -> Value {
    json!({
        "name": info.name,
        "creation_time": format_time(info.creation_time).trim_end_matches('Z'),
        "size": info.size_bytes,
        "checksum": info.checksum,
    })
}

fn encode_backup(info: BackupInfo) -> Value {
    json!({
        "name": info.name,
        "collection_name": info.collection_name,
        "creation_time": format_time(info.creation_time),
        "status": if info.is_complete { "complete" } else { "incomplete" },
        "shard_number": info.shard_count,
        "points_count": info.point_count,
        "size_bytes": info.size_bytes,
        "uploaded_bytes": info.uploaded_bytes,
        "remaining_bytes": info.remaining_bytes,
    })
}

async fn create_snapshot(service: Arc<dyn Service>, request: Request) -> Result<Reply> {
    let call = Call::from_request(service, request).await?;
    let info = call
        .service
        .create_snapshot(parse_scope(&call)?, is_asynchronous(&call)?)
        .await?;
    Ok(info
        .map(encode_snapshot)
        .map_or(Reply::Accepted, Reply::Result))
}

async fn list_snapshots(call: Call) -> Result<Value> {
    let infos = call.service.list_snapshots(parse_scope(&call)?).await?;
    Ok(infos.into_iter().map(encode_snapshot).collect())
}

async fn download_snapshot(service: Arc<dyn Service>, request: Request) -> Result<Reply> {
    let call = Call::from_request(service, request).await?;
    let (scope, name) = (parse_scope(&call)?, call.get_path_param("snapshot"));
    let (info, archive) = call.service.download_snapshot(scope, name).await?;
    Ok(Reply::Archive(info, archive))
}

async fn delete_snapshot(service: Arc<dyn Service>, request: Request) -> Result<Reply> {
    let call = Call::from_request(service, request).await?;
    let reply = build_success_reply(&call)?;
    call.service
        .delete_snapshot(parse_scope(&call)?, call.get_path_param("snapshot"))
        .await?;
    Ok(reply)
}

async fn recover_snapshot(service: Arc<dyn Service>, request: Request) -> Result<Reply> {
    #[derive(Deserialize)]
    struct RecoverRequest {
        location: String,
        priority: Option<String>,
        checksum: Option<String>,
    }

    let mut call = Call::from_request(service, request).await?;
    let body: RecoverRequest = call.parse_body().await?;
    restore_snapshot(
        &call,
        RestoreInput::Location(body.location),
        body.priority,
        body.checksum,
    )
    .await
}

async fn upload_snapshot(service: Arc<dyn Service>, request: Request) -> Result<Reply> {
    let (parts, body) = request.into_parts();
    let content_type = parts
        .headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok());
    let field = Arc::new(Mutex::new(
        open_upload_field(content_type.unwrap_or_default(), body).await?,
    ));
    let call = Call::from_request(service, Request::from_parts(parts, Body::empty())).await?;
    let (priority, checksum) = (
        call.find_query_param("priority")?,
        call.find_query_param("checksum")?,
    );
    let archive = stream::unfold(field.clone(), |field| async move {
        let chunk = field.lock().await.next().await;
        Some((chunk?, field))
    });
    let result = restore_snapshot(
        &call,
        RestoreInput::Archive(archive.boxed()),
        priority,
        checksum,
    )
    .await;
    let (mut field, mut discarded_bytes) = (field.lock().await, 0);
    while discarded_bytes <= MAX_DISCARDED_BODY_BYTES
        && let Some(Ok(chunk)) = field.next().await
    {
        discarded_bytes += chunk.len();
    }
    result
}

async fn open_upload_field(content_type: &str, body: Body) -> Result<ByteStream> {
    let convert_error = |error| Error::InvalidInput(format!("invalid multipart body: {error}"));
    let boundary = multer::parse_boundary(content_type).map_err(convert_error)?;
    let mut multipart = multer::Multipart::new(body.into_data_stream(), boundary);
    while let Some(field) = multipart.next_field().await.map_err(convert_error)? {
        if field.name() == Some(UPLOAD_FIELD_NAME) {
            return Ok(field.map_err(convert_error).fuse().boxed());
        }
    }
    Err(Error::InvalidInput(format!(
        "missing multipart field `{UPLOAD_FIELD_NAME}`"
    )))
}

async fn restore_snapshot(
    call: &Call,
    input: RestoreInput,
    priority: Option<String>,
    checksum: Option<String>,
) -> Result<Reply> {
    let requires_snapshot_contents = match priority.as_deref() {
        None | Some("replica") => false,
        Some("snapshot" | "no_sync") => true,
        Some(text) => {
            return Err(Error::InvalidInput(format!(
                "invalid `priority` {text:?}: expected `replica`, `snapshot` or `no_sync`"
            )));
        }
    };
    let options = RestoreOptions {
        checksum,
        requires_snapshot_contents,
        replication_factor: None,
        is_asynchronous: is_asynchronous(call)?,
    };
    call.service
        .restore_snapshot(parse_scope(call)?, input, options)
        .await?;
    build_success_reply(call)
}

async fn create_backup(call: Call) -> Result<Value> {
    let (name, is_full) = (call.get_collection_name(), call.parse_flag("full")?);
    let request = match call.parse_flag("dry_run")? {
        true => call.service.preview_backup(name, is_full),
        false => call
            .service
            .create_backup(name, is_full, is_asynchronous(&call)?),
    };
    request.await.map(encode_backup)
}

async fn list_backups(call: Call) -> Result<Value> {
    let infos = call.service.list_backups().await?;
    Ok(infos.into_iter().map(encode_backup).collect())
}

async fn delete_backup(call: Call) -> Result<bool> {
    call.service
        .delete_backup(call.get_path_param("backup"))
        .await?;
    Ok(true)
}

async fn verify_backup(call: Call) -> Result<Value> {
    let errors = call
        .service
        .verify_backup(call.get_path_param("backup"))
        .await?;
    Ok(json!({"valid": errors.is_empty(), "errors": errors}))
}

async fn restore_backup(mut call: Call) -> Result<Value> {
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

async fn list_restores(call: Call) -> Result<Value> {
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

async fn abort_restore(call: Call) -> Result<bool> {
    call.service
        .abort_restore(MapVersion(call.parse_path_param("id")?))
        .await?;
    Ok(true)
}
