//! Qdrant's envelope around results and errors.

use std::{fmt::Display, sync::Arc, time::Instant};

use axum::{
    Json,
    extract::{Request, State},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
    routing::{MethodFilter, MethodRouter, on},
};
use liveshard_model::{Error, Result, Service};
use liveshard_runtime::RequestScope;
use serde::Serialize;
use serde_json::json;

use super::call::{Call, read_body};
use crate::errors::{RETRY_AFTER_SECONDS, abbreviate_message};

const MIN_RESPONSE_BYTES: usize = 1024;

/// Serves `method` with `handler`, whose result is wrapped in Qdrant's response envelope.
pub fn bind_handler<T, F>(
    method: MethodFilter,
    handler: impl Fn(Call) -> F + Clone + Send + Sync + 'static,
) -> MethodRouter<Arc<dyn Service>>
where
    T: Serialize,
    F: Future<Output = Result<T>> + Send,
{
    on(method, move |State(service), request: Request| async move {
        let start_time = Instant::now();
        let result = async { handler(Call::from_request(service, request).await?).await }.await;
        let time = start_time.elapsed().as_secs_f64();
        result
            .and_then(|result| encode_result(result, time))
            .unwrap_or_else(|error| encode_error(&error, time))
    })
}

/// Reads the body first, because an HTTP/1 connection with an unread body is closed.
pub async fn reject_request(request: Request, status: StatusCode, cause: impl Display) -> Response {
    let message = format!("{} {}: {cause}", request.method(), request.uri().path());
    let _ = read_body(request.into_body()).await;
    build_error_response(status, message, 0.0)
}

pub fn encode_result<T: Serialize>(result: T, time: f64) -> Result<Response> {
    #[derive(Serialize)]
    struct Envelope<T> {
        result: T,
        status: &'static str,
        time: f64,
    }

    let scope = RequestScope::find_current();
    // Growing a large buffer would copy it, and unused capacity takes no physical memory.
    let reserved_bytes = scope.as_ref().map_or(0, |scope| scope.get_reserved_bytes());
    let mut body = Vec::with_capacity(reserved_bytes.max(MIN_RESPONSE_BYTES));
    serde_json::to_writer(
        &mut body,
        &Envelope {
            result,
            status: "ok",
            time,
        },
    )
    .map_err(|error| Error::Internal(format!("cannot serialize the response: {error}")))?;
    if let Some(scope) = scope {
        if scope.is_large() {
            body.shrink_to_fit();
        }
        scope.finish_reservation(body.capacity());
    }
    let content_type = HeaderValue::from_static("application/json");
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}

pub fn encode_error(error: &Error, time: f64) -> Response {
    let status = match error {
        // `Unsupported` is not 501, because proxies and clients treat 5xx as a server failure.
        Error::InvalidInput(_) | Error::Unsupported(_) => StatusCode::BAD_REQUEST,
        Error::OutOfRange(_) => StatusCode::UNPROCESSABLE_ENTITY,
        Error::NotFound(_) => StatusCode::NOT_FOUND,
        Error::AlreadyExists(_) => StatusCode::CONFLICT,
        Error::Forbidden(_) => StatusCode::FORBIDDEN,
        Error::Overloaded(_) | Error::RateLimited { .. } => StatusCode::TOO_MANY_REQUESTS,
        Error::DiskFull(_) => StatusCode::INSUFFICIENT_STORAGE,
        Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        Error::UnknownOutcome(_) => StatusCode::GATEWAY_TIMEOUT,
        Error::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
    };
    let mut response = build_error_response(status, error.to_string(), time);
    if let Error::RateLimited {
        retry_after_seconds,
        ..
    } = *error
    {
        (response.headers_mut()).insert(header::RETRY_AFTER, retry_after_seconds.into());
    }
    response
}

pub fn build_error_response(status: StatusCode, message: String, time: f64) -> Response {
    let body = json!({"status": {"error": abbreviate_message(message)}, "time": time});
    let mut response = (status, Json(body)).into_response();
    if status == StatusCode::TOO_MANY_REQUESTS {
        response
            .headers_mut()
            .insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS.into());
    }
    response
}
