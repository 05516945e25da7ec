//! The gRPC server.

mod collections;
mod filters;
mod formulas;
mod introspection;
mod legacy_queries;
mod points;
mod queries;
mod query_targets;
mod reads;
mod services;
mod snapshots;
mod values;

use std::{io, sync::Arc};

use liveshard_model::{Error, Service};
use qdrant_client::qdrant::{
    collections_server::CollectionsServer, points_server::PointsServer,
    qdrant_server::QdrantServer, snapshots_server::SnapshotsServer,
};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::{Code, Status, codec::CompressionEncoding, service::Routes};

use crate::server::{MAX_PUBLIC_BODY_BYTES, Protocol, Server, serve_connections};

/// Applies after decompression.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A status message travels percent-encoded in a header, and clients limit headers to 8 KiB.
const MAX_STATUS_MESSAGE_BYTES: usize = 2048;

/// Serves gRPC until `shutdown` is cancelled and the requests in flight have finished. The caller
/// bounds that wait. The future of a `service` call is dropped if its client cancels the request.
pub async fn serve_grpc(
    listener: TcpListener,
    service: Arc<dyn Service>,
    server: Arc<Server>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    // Responses are not compressed: clients advertise gzip by default, so every search would pay.
    macro_rules! build_server {
        ($server:ident) => {
            $server::new(services::Dispatcher(service.clone()))
                .accept_compressed(CompressionEncoding::Gzip)
                .max_decoding_message_size(MAX_MESSAGE_BYTES)
        };
    }

    let routes = Routes::default()
        // tonic allocates the declared size of a message before its content arrives.
        .add_service(build_server!(QdrantServer).max_decoding_message_size(MAX_PUBLIC_BODY_BYTES))
        .add_service(build_server!(CollectionsServer))
        .add_service(build_server!(PointsServer))
        .add_service(build_server!(SnapshotsServer));
    let routes = introspection::add_introspection_services(routes, service, shutdown.clone())
        .map_err(io::Error::other)?;
    let router = Protocol::Grpc.guard_routes(routes.into_axum_router(), server.clone());
    serve_connections(listener, Protocol::Grpc, router, server, shutdown).await;
    Ok(())
}

fn encode_error(error: Error) -> Status {
    let code = match error {
        Error::InvalidInput(_) | Error::OutOfRange(_) => Code::InvalidArgument,
        Error::Unsupported(_) => Code::Unimplemented,
        Error::NotFound(_) => Code::NotFound,
        Error::AlreadyExists(_) => Code::AlreadyExists,
        Error::Overloaded(_) | Error::DiskFull(_) => Code::ResourceExhausted,
        Error::Unavailable(_) => Code::Unavailable,
        Error::UnknownOutcome(_) => Code::DeadlineExceeded,
        Error::Internal(_) => Code::Internal,
    };
    build_status(
        code,
        error.to_string(),
        matches!(error, Error::Overloaded(_)),
    )
}

pub(crate) fn build_status(code: Code, mut message: String, is_overloaded: bool) -> Status {
    message.truncate(message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES));
    let mut status = Status::new(code, message);
    if is_overloaded {
        status
            .metadata_mut()
            .insert("retry-after", crate::errors::RETRY_AFTER_SECONDS.into());
    }
    status
}
