//! The REST server.

mod call;
mod cluster;
mod collections;
mod filters;
mod points;
mod queries;
mod query_targets;
mod records;
mod routes;
mod snapshots;
mod values;
mod vectors;

use std::{io, sync::Arc};

use axum::serve::ListenerExt;
use liveshard_model::Service;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tower_http::{
    CompressionLevel,
    compression::{
        CompressionLayer,
        predicate::{NotForContentType, Predicate, SizeAbove},
    },
    decompression::RequestDecompressionLayer,
};

/// Clients advertise gzip by default. This threshold keeps it off typical search responses.
const MIN_COMPRESSED_RESPONSE_BYTES: u16 = u16::MAX;

/// Serves REST until `shutdown` is cancelled and the requests in flight have finished. The caller
/// bounds that wait. The future of a `service` call is dropped if its client disconnects.
pub async fn serve_rest(
    listener: TcpListener,
    service: Arc<dyn Service>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let compression = CompressionLayer::new()
        .quality(CompressionLevel::Fastest)
        .compress_when(SizeAbove::new(MIN_COMPRESSED_RESPONSE_BYTES).and(
            NotForContentType::const_new(snapshots::ARCHIVE_CONTENT_TYPE),
        ));
    let router = routes::build_router()
        .layer(compression)
        .layer(RequestDecompressionLayer::new())
        .with_state(service);
    let listener = listener.tap_io(|stream| {
        // This fails only for a connection that is already closed, which its first read reports.
        let _ = stream.set_nodelay(true);
    });
    axum::serve(listener, router.into_make_service())
        .with_graceful_shutdown(shutdown.cancelled_owned())
        .await
}
