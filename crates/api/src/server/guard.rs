//! The middleware that every request of both protocols passes before its handler.

use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::{MatchedPath, Request},
    http::{
        HeaderValue, StatusCode, Version,
        header::{ACCEPT_ENCODING, CONTENT_ENCODING},
    },
    middleware::{self, Next},
    response::Response,
};
use futures::StreamExt;
use liveshard_model::{Error, Service};
use liveshard_runtime::{RequestScope, request_scope::reserve_memory};
use percent_encoding::percent_decode_str;
use tonic::Code;

use super::{
    RawBody, Server,
    access::{get_grpc_access, get_rest_access},
    anonymous::MAX_ANONYMOUS_REQUEST_COUNT,
    body::{BodyKind, BodyMeter},
    browser::check_origin,
    deadline::Deadline,
    grant::{Access, Credential, Grant},
    memory_backstop::admit_by_memory,
    response_body::attach_scope,
    token_check::check_token,
};
use crate::{
    client_context::ClientContext,
    grpc,
    monitoring::{RequestTimer, RequestTrace},
    rest,
};

/// How long the body of a refused HTTP/1 request is read and discarded. A client that sends its
/// whole request before it reads would otherwise see a closed connection instead of the refusal.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// The buffers of a streamed body. Its handler accounts for the validation of the content.
const UPLOAD_BUFFER_BYTES: usize = 3 << 20;

#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error("Must provide an API key or an Authorization bearer token")]
    MissingKey,
    #[error("Invalid API key or JWT")]
    InvalidKey,
    #[error("Invalid JWT: {0}")]
    InvalidToken(String),
    #[error("Cannot check the `value_exists` of the JWT: {0}")]
    UncheckedToken(Error),
    #[error(transparent)]
    Forbidden(Error),
    #[error(
        "Forbidden: a server without --api-key refuses requests from web pages of other origins"
    )]
    CrossOrigin,
    #[error(
        "Forbidden: without --api-key or --insecure, the Host header must be localhost or an IP address"
    )]
    UnknownHost,
    #[error(
        "the number of client connections is at its limit of {0} (--max-connections, or 3/8 of the limit on open files)"
    )]
    Connections(usize),
    #[error(
        "the buffers of active client connections exceed their limit of {0} bytes of the peer's memory"
    )]
    ConnectionMemory(u64),
    #[error(
        "the peer has almost reached its memory limit of {0} bytes; retry later or on another peer"
    )]
    ExhaustedMemory(u64),
    #[error(
        "the number of unfinished requests without an API key is at its limit of {MAX_ANONYMOUS_REQUEST_COUNT}"
    )]
    AnonymousRequests,
    #[error(
        "the request bodies in flight exceed the limit of {0} bytes (--max-inflight-body-bytes)"
    )]
    InflightBytes(usize),
    #[error("the request body exceeds the limit of {0} bytes for a route that needs no API key")]
    PublicBodyBytes(usize),
    #[error("the request body did not arrive within {0:?} (--body-timeout)")]
    BodyTimeout(Duration),
    #[error("unsupported Content-Encoding of the request body; expected gzip or identity")]
    ContentEncoding,
    #[error(transparent)]
    MemoryBudget(#[from] Error),
    #[error("the peer's memory budget is full, and the bodies of {count} HTTP/2 requests already wait for it", count = super::connections::MAX_WAITING_STREAM_COUNT)]
    WaitingStreams,
    #[error("invalid `timeout`: expected a whole number of seconds that is 1 or larger")]
    InvalidTimeout,
    #[error("invalid grpc-timeout header: expected up to 8 digits and a unit")]
    InvalidGrpcTimeout,
    #[error("Timeout: the read was stopped at its timeout of {0:?}")]
    ReadTimeout(Duration),
    #[error("Timeout: the request exceeded its timeout of {0:?}, and may still take effect")]
    WriteTimeout(Duration),
}

#[derive(Clone, Copy, strum::EnumCount, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Protocol {
    Rest,
    Grpc,
}

impl Protocol {
    /// Guards the routes that `router` has at this point, and its fallback.
    pub(crate) fn guard_routes(
        self,
        router: Router,
        server: Arc<Server>,
        service: Arc<dyn Service>,
    ) -> Router {
        router.layer(middleware::from_fn(move |request, next| {
            self.guard_request(server.clone(), service.clone(), request, next)
        }))
    }

    async fn guard_request(
        self,
        server: Arc<Server>,
        service: Arc<dyn Service>,
        mut request: Request,
        next: Next,
    ) -> Response {
        let mut timer = RequestTimer::new(&server, self, &request);
        let version = request.version();
        let raw_body = request.extensions_mut().remove::<RawBody>();
        let admission =
            (self.admit_request(&server, &request)).and_then(|(access, body_kind, credential)| {
                let permit = admit_by_memory(&server, access, body_kind, &request)?;
                Ok((access, body_kind, credential, permit))
            });
        let (refusal, body) = 'refusal: {
            let (access, body_kind, credential, _permit) = match admission {
                Ok(admission) => admission,
                Err(refusal) => break 'refusal (refusal, request.into_body()),
            };
            let meter = BodyMeter::attach_meter(server.clone(), body_kind, &mut request);
            // Only buffered requests have a timeout.
            let deadline = (body_kind == BodyKind::Buffered)
                .then(|| Deadline::from_request(self, &mut request));
            let deadline = match deadline.transpose() {
                Ok(deadline) => deadline,
                Err(refusal) => break 'refusal (refusal, request.into_body()),
            };
            if let Some(point) = credential.required_point {
                let check = check_token(&server, service, *point, deadline.as_ref(), &mut request);
                if let Err(refusal) = Box::pin(check).await {
                    break 'refusal (meter.take_refusal())
                        .unwrap_or((refusal, request.into_body()));
                }
            }
            let result = match (deadline, body_kind) {
                (Some(deadline), _) => {
                    let (grant, response) = (credential.grant, next.run(request));
                    run_in_scope(
                        &server, &mut timer, access, grant, deadline, &meter, response,
                    )
                    .await
                }
                (None, BodyKind::Streamed) => run_upload(&server, request, next).await,
                (None, _) => Ok(next.run(request).await),
            };
            match (meter.take_refusal(), result) {
                (Some(refusal), _) => refusal,
                (None, Err(refusal)) => (refusal, Body::empty()),
                (None, Ok(response)) => return timer.record_response(response),
            }
        };
        let body = raw_body.map_or(body, RawBody::into_body);
        timer.record_response(self.refuse_request(refusal, version, body).await)
    }

    fn admit_request(
        self,
        server: &Server,
        request: &Request,
    ) -> Result<(Access, BodyKind, Credential), Refusal> {
        let (access, is_streamed) = match self {
            Self::Rest => {
                // Decompression has removed the header of a gzip body.
                let encoding = request.headers().get(CONTENT_ENCODING);
                if encoding.is_some_and(|encoding| encoding != "identity") {
                    return Err(Refusal::ContentEncoding);
                }
                let route = request.extensions().get().map_or("", MatchedPath::as_str);
                (
                    get_rest_access(request.method(), route),
                    route.ends_with("/snapshots/upload"),
                )
            }
            Self::Grpc => (get_grpc_access(request.uri().path()), false),
        };
        let options = &server.options;
        let credential: Credential = if access == Access::Public {
            return Ok((
                access,
                BodyKind::Public,
                Grant::Collections([].into()).into(),
            ));
        } else if options.api_keys.is_empty() {
            check_origin(request, options.allowed_host_names.as_deref())?;
            Grant::Manage.into()
        } else {
            options.api_keys.read_credential(request.headers())?
        };
        match (self, &credential.grant, access) {
            (_, Grant::Manage, _) => Ok(()),
            // `serve_call` checks the name in the message.
            (Self::Grpc, Grant::Collections(_), Access::Collection(_)) => Ok(()),
            (_, grant, _) => grant.check_access(
                access,
                find_collection_name(request.uri().path()).as_deref(),
            ),
        }
        .map_err(Refusal::Forbidden)?;
        Ok(match is_streamed {
            true => (access, BodyKind::Streamed, credential),
            false => (access, BodyKind::Buffered, credential),
        })
    }

    pub(super) async fn refuse_request(
        self,
        refusal: Refusal,
        version: Version,
        body: Body,
    ) -> Response {
        if version < Version::HTTP_2 {
            let mut chunks = body.into_data_stream();
            let discard_body = async { while let Some(Ok(_)) = chunks.next().await {} };
            let _ = tokio::time::timeout(DISCARD_TIMEOUT, discard_body).await;
        }
        let (status, code) = match refusal {
            Refusal::UncheckedToken(_) => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
            Refusal::MissingKey | Refusal::InvalidKey | Refusal::InvalidToken(_) => {
                (StatusCode::UNAUTHORIZED, Code::Unauthenticated)
            }
            Refusal::Forbidden(_) | Refusal::CrossOrigin | Refusal::UnknownHost => {
                (StatusCode::FORBIDDEN, Code::PermissionDenied)
            }
            Refusal::MemoryBudget(Error::OutOfRange(_)) => {
                (StatusCode::UNPROCESSABLE_ENTITY, Code::InvalidArgument)
            }
            Refusal::Connections(_)
            | Refusal::ConnectionMemory(_)
            | Refusal::ExhaustedMemory(_)
            | Refusal::AnonymousRequests
            | Refusal::InflightBytes(_)
            | Refusal::WaitingStreams
            | Refusal::MemoryBudget(_) => (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted),
            Refusal::PublicBodyBytes(_) | Refusal::InvalidTimeout | Refusal::InvalidGrpcTimeout => {
                (StatusCode::BAD_REQUEST, Code::InvalidArgument)
            }
            Refusal::ContentEncoding => (StatusCode::UNSUPPORTED_MEDIA_TYPE, Code::Unimplemented),
            // `DeadlineExceeded` would mean that the outcome of a write is unknown.
            Refusal::BodyTimeout(_) => (StatusCode::REQUEST_TIMEOUT, Code::Aborted),
            Refusal::ReadTimeout(_) => (StatusCode::REQUEST_TIMEOUT, Code::DeadlineExceeded),
            Refusal::WriteTimeout(_) => (StatusCode::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
        };
        match self {
            Self::Rest => {
                let mut response = rest::build_error_response(status, refusal.to_string(), 0.0);
                if matches!(refusal, Refusal::ContentEncoding) {
                    let encodings = HeaderValue::from_static("gzip");
                    response.headers_mut().insert(ACCEPT_ENCODING, encodings);
                }
                response
            }
            Self::Grpc => {
                let is_overloaded = code == Code::ResourceExhausted;
                grpc::build_status(code, refusal.to_string(), is_overloaded).into_http()
            }
        }
    }
}

/// Returns the name in a path `/collections/{name}/...`, as the router decodes it.
fn find_collection_name(path: &str) -> Option<Cow<'_, str>> {
    let segment = path.strip_prefix("/collections/")?.split('/').next()?;
    percent_decode_str(segment).decode_utf8().ok()
}

/// An expired request is dropped, which also cancels its calls to other nodes.
async fn run_in_scope(
    server: &Arc<Server>,
    timer: &mut RequestTimer<'_>,
    access: Access,
    grant: Grant,
    deadline: Deadline,
    meter: &BodyMeter,
    response: impl Future<Output = Response> + Send + 'static,
) -> Result<Response, Refusal> {
    let scope = RequestScope::new(&server.runtime);
    // The check of a token can have read a part of the body.
    if let byte_count @ 1.. = meter.get_byte_count() {
        scope.charge_memory(byte_count)?;
    }
    let trace = RequestTrace::new(server.clone(), scope.clone());
    timer.trace = Some(trace.clone());
    let client = ClientContext {
        grant,
        access,
        timeout: deadline
            .find_parameter()
            .map_or_else(OnceLock::new, OnceLock::from),
        migration_token: OnceLock::new(),
        usage: server.usage.clone(),
        trace,
    };
    let response = tokio::select! {
        biased;
        response = scope.run_request(client.run_request(response)) => response,
        timeout = deadline.wait_for_expiry() => return Err(match access.is_write() {
            true => Refusal::WriteTimeout(timeout),
            false => Refusal::ReadTimeout(timeout),
        }),
    };
    Ok(attach_scope(response, scope, server))
}

async fn run_upload(server: &Server, request: Request, next: Next) -> Result<Response, Refusal> {
    let scope = RequestScope::new(&server.runtime);
    scope
        .run_inline(reserve_memory(UPLOAD_BUFFER_BYTES))
        .await?;
    scope.finish_reservation(UPLOAD_BUFFER_BYTES);
    Ok(next.run(request).await)
}
