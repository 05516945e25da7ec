//! The gRPC server.

mod call;
mod collections;
mod element_limits;
mod filters;
mod formulas;
mod introspection;
mod legacy_queries;
mod matrix;
mod payload_encoding;
mod points;
mod queries;
mod query_targets;
mod reads;
mod responses;
mod routes;
mod snapshots;
mod values;

use std::{io, sync::Arc};

use liveshard_model::Service;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub(crate) use self::call::build_status;
use crate::server::{Protocol, Server, serve_connections};

/// Written by `tools/update-grpc-descriptors`.
const QDRANT_DESCRIPTORS: &[u8] = include_bytes!("qdrant.binpb");

/// Serves gRPC until `shutdown` is cancelled and the requests in flight have finished. The caller
/// bounds that wait. The future of a `service` call is dropped if its client cancels the request.
pub async fn serve_grpc(
    listener: TcpListener,
    service: Arc<dyn Service>,
    server: Arc<Server>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let routes = routes::build_router(&service).into();
    let routes =
        introspection::add_introspection_services(routes, service.clone(), shutdown.clone())
            .map_err(io::Error::other)?;
    let router = Protocol::Grpc.guard_routes(routes.into_axum_router(), server.clone(), service);
    serve_connections(listener, Protocol::Grpc, router, server, shutdown).await;
    Ok(())
}
