//! The REST server.

mod assets;
mod backup_schedules;
mod backups;
mod call;
mod cluster;
mod collections;
pub mod dry_run;
mod filters;
mod formulas;
mod geo_areas;
mod matrix;
mod migrations;
mod monitoring;
#[cfg(test)]
mod openapi_tests;
mod operator;
mod parsed_size;
mod points;
mod predicates;
mod queries;
mod query_targets;
mod reads;
mod records;
mod responses;
mod routes;
mod snapshots;
mod splits;
mod upload;
mod values;
mod vectors;

use std::{io, sync::Arc};

use liveshard_model::Service;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tower::util::MapRequestLayer;
use tower_http::{
    CompressionLevel,
    compression::{
        CompressionLayer,
        predicate::{NotForContentType, Predicate, SizeAbove},
    },
    decompression::RequestDecompressionLayer,
};

pub(crate) use self::responses::build_error_response;
use crate::server::{Protocol, RawBody, Server, serve_connections};

/// Clients advertise gzip by default. This threshold keeps it off typical search responses.
const MIN_COMPRESSED_RESPONSE_BYTES: u16 = u16::MAX;

/// Serves REST until `shutdown` is cancelled and the requests in flight have finished. The caller
/// bounds that wait. The future of a `service` call is dropped if its client disconnects.
pub async fn serve_rest(
    listener: TcpListener,
    service: Arc<dyn Service>,
    server: Arc<Server>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let compression = CompressionLayer::new()
        .quality(CompressionLevel::Fastest)
        .compress_when(SizeAbove::new(MIN_COMPRESSED_RESPONSE_BYTES).and(
            NotForContentType::const_new(snapshots::ARCHIVE_CONTENT_TYPE),
        ));
    let router = routes::build_router(server.clone()).with_state(service.clone());
    let router = Protocol::Rest
        .guard_routes(router.layer(compression), server.clone(), service)
        // The guard refuses the other encodings, with a message.
        .layer(RequestDecompressionLayer::new().pass_through_unaccepted(true))
        .layer(MapRequestLayer::new(RawBody::attach_extension));
    serve_connections(listener, Protocol::Rest, router, server, shutdown).await;
    Ok(())
}
