//! Handlers of collection and shard snapshots.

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
use futures::{StreamExt, stream};
use liveshard_model::*;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::{
    call::{Call, MAX_DISCARDED_BODY_BYTES},
    responses::{bind_handler, encode_error, encode_result},
    upload::open_upload_field,
};

pub const ARCHIVE_CONTENT_TYPE: &str = "application/octet-stream";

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
pub fn is_asynchronous(call: &Call) -> Result<bool> {
    Ok(call.find_query_param("wait")?.is_some() && !call.parse_flag("wait")?)
}

fn build_success_reply(call: &Call) -> Result<Reply> {
    Ok(match is_asynchronous(call)? {
        true => Reply::Accepted,
        false => Reply::Result(true.into()),
    })
}

pub fn format_time(unix_time: Duration) -> String {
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
