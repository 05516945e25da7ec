//! The middleware that every request of both protocols passes before its handler.

use std::{sync::Arc, time::Duration};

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
use tonic::Code;

use super::{
    Server,
    access::{Access, get_grpc_access, get_rest_access},
    body::{BodyKind, BodyMeter},
    browser::check_origin,
};
use crate::{grpc, monitoring::RequestTimer, rest};

/// How long the body of a refused HTTP/1 request is read and discarded. A client that sends its
/// whole request before it reads would otherwise see a closed connection instead of the refusal.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error("Must provide an API key or an Authorization bearer token")]
    MissingKey,
    #[error("Invalid API key")]
    InvalidKey,
    #[error("Forbidden: this request requires the read-write API key")]
    ReadOnlyKey,
    #[error(
        "Forbidden: a server without --api-key refuses requests from web pages of other origins"
    )]
    CrossOrigin,
    #[error(
        "Forbidden: without --api-key or --insecure, the Host header must be localhost or an IP address"
    )]
    UnknownHost,
    #[error("the number of client connections is at its limit of {0} (--max-connections)")]
    Connections(usize),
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
}

#[derive(Clone, Copy, strum::EnumCount, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Protocol {
    Rest,
    Grpc,
}

impl Protocol {
    /// Guards the routes that `router` has at this point, and its fallback.
    pub(crate) fn guard_routes(self, router: Router, server: Arc<Server>) -> Router {
        router.layer(middleware::from_fn(move |request, next| {
            self.guard_request(server.clone(), request, next)
        }))
    }

    async fn guard_request(
        self,
        server: Arc<Server>,
        mut request: Request,
        next: Next,
    ) -> Response {
        let timer = RequestTimer::new(&server.metrics, self, &request);
        let version = request.version();
        let (refusal, body) = match self.admit_request(&server, &request) {
            Err(refusal) => (refusal, request.into_body()),
            Ok(body_kind) => {
                let meter = BodyMeter::attach_meter(server.clone(), body_kind, request.body_mut());
                let response = next.run(request).await;
                match meter.take_refusal() {
                    Some(refusal) => refusal,
                    None => return timer.record_response(response),
                }
            }
        };
        timer.record_response(self.refuse_request(refusal, version, body).await)
    }

    fn admit_request(self, server: &Server, request: &Request) -> Result<BodyKind, Refusal> {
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
        if access == Access::Public {
            return Ok(BodyKind::Public);
        } else if options.api_keys.is_empty() {
            check_origin(request, options.allowed_host_names.as_deref())?;
        } else {
            options.api_keys.check_access(request.headers(), access)?;
        }
        Ok(if is_streamed {
            BodyKind::Streamed
        } else {
            BodyKind::Buffered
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
            Refusal::MissingKey | Refusal::InvalidKey => {
                (StatusCode::UNAUTHORIZED, Code::Unauthenticated)
            }
            Refusal::ReadOnlyKey | Refusal::CrossOrigin | Refusal::UnknownHost => {
                (StatusCode::FORBIDDEN, Code::PermissionDenied)
            }
            Refusal::Connections(_) | Refusal::InflightBytes(_) => {
                (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted)
            }
            Refusal::PublicBodyBytes(_) => (StatusCode::BAD_REQUEST, Code::InvalidArgument),
            Refusal::ContentEncoding => (StatusCode::UNSUPPORTED_MEDIA_TYPE, Code::Unimplemented),
            // `DeadlineExceeded` would mean that the outcome of a write is unknown.
            Refusal::BodyTimeout(_) => (StatusCode::REQUEST_TIMEOUT, Code::Aborted),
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
