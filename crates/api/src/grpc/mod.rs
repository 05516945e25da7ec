//! The gRPC server.

mod collections;
mod filters;
mod points;
mod queries;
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
use tonic::{
    Code, Status,
    codec::CompressionEncoding,
    transport::{Server, server::TcpIncoming},
};

/// Applies after decompression.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The HTTP/2 default of 20 closes the connection, with all its requests, when a few client
/// deadlines expire together.
const MAX_PENDING_RESET_STREAMS: usize = 1024;

/// A status message travels percent-encoded in a header, and clients limit headers to 8 KiB.
const MAX_STATUS_MESSAGE_BYTES: usize = 2048;

/// Serves gRPC until `shutdown` is cancelled and the requests in flight have finished. The caller
/// bounds that wait. The future of a `service` call is dropped if its client cancels the request.
pub async fn serve_grpc(
    listener: TcpListener,
    service: Arc<dyn Service>,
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

    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    Server::builder()
        .http2_max_pending_accept_reset_streams(Some(MAX_PENDING_RESET_STREAMS))
        .add_service(build_server!(QdrantServer))
        .add_service(build_server!(CollectionsServer))
        .add_service(build_server!(PointsServer))
        .add_service(build_server!(SnapshotsServer))
        .serve_with_incoming_shutdown(incoming, shutdown.cancelled_owned())
        .await
        .map_err(io::Error::other)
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
    let mut message = error.to_string();
    message.truncate(message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES));
    let mut status = Status::new(code, message);
    if code == Code::ResourceExhausted {
        status
            .metadata_mut()
            .insert("retry-after", crate::errors::RETRY_AFTER_SECONDS.into());
    }
    status
}
