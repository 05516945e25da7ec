//! Checks the `value_exists` claim of a JWT. See `journal/bugs/security/revoked-token-was-authenticated.md`.

use std::{future::pending, mem, sync::Arc};

use axum::{body::Body, extract::Request, http::Version};
use futures::{StreamExt, stream};
use liveshard_model::{Error, Filter, Projection, ScrollRequest, Service};
use liveshard_runtime::RequestScope;

use super::{Server, connections::UnauthenticatedRequest, deadline::Deadline, guard::Refusal};

/// Authenticates the connection of `request` if `point` exists. Only a buffered request has a `deadline`.
pub(super) async fn check_token(
    server: &Server,
    service: Arc<dyn Service>,
    point: (String, Filter),
    deadline: Option<&Deadline>,
    request: &mut Request,
) -> Result<(), Refusal> {
    let check = require_point(server, service, point);
    match deadline {
        None => check.await?,
        Some(deadline) => tokio::select! {
            biased;
            result = run_beside_body(request, check) => result?,
            timeout = deadline.wait_for_expiry() => return Err(Refusal::ReadTimeout(timeout)),
        },
    }
    if let Some(request) = request.extensions().get::<Arc<UnauthenticatedRequest>>() {
        request.complete_authentication();
    }
    Ok(())
}

/// HTTP/2 buffers a body that nobody reads, outside all limits. So this reads it through its meter
/// while `check` runs.
async fn run_beside_body(
    request: &mut Request,
    check: impl Future<Output = Result<(), Refusal>>,
) -> Result<(), Refusal> {
    if request.version() < Version::HTTP_2 {
        return check.await;
    }
    let mut chunks = mem::take(request.body_mut()).into_data_stream();
    let mut received_chunks = Vec::new();
    let wait_for_body_error = async {
        loop {
            match chunks.next().await {
                Some(Err(error)) => return error,
                Some(chunk) => received_chunks.push(chunk),
                None => pending().await,
            }
        }
    };
    tokio::select! {
        biased;
        result = check => result?,
        error = wait_for_body_error => {
            let error = Error::Unavailable(format!("the request body failed: {error}"));
            return Err(Refusal::UncheckedToken(error));
        }
    }
    *request.body_mut() = Body::from_stream(stream::iter(received_chunks).chain(chunks));
    Ok(())
}

async fn require_point(
    server: &Server,
    service: Arc<dyn Service>,
    (name, filter): (String, Filter),
) -> Result<(), Refusal> {
    let request = ScrollRequest {
        filter,
        start_id: None,
        limit: 1,
        projection: Projection::default(),
    };
    let scope = RequestScope::new(&server.runtime);
    match scope
        .run_request(async move { service.scroll_points(&name, request).await })
        .await
    {
        Ok(page) if !page.records.is_empty() => Ok(()),
        Ok(_) | Err(Error::NotFound(_)) => Err(Refusal::InvalidToken(
            "no point matches its `value_exists`".into(),
        )),
        Err(error) => Err(Refusal::UncheckedToken(error)),
    }
}
