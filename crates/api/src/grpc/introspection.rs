//! The standard health and reflection services.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use liveshard_model::Service;
use qdrant_client::qdrant::{collections_server, points_server, qdrant_server, snapshots_server};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, service::Routes};
use tonic_health::pb::{
    HealthCheckRequest, HealthCheckResponse,
    health_check_response::ServingStatus,
    health_server::{Health, HealthServer},
};

use super::QDRANT_DESCRIPTORS;
use crate::server::MAX_PUBLIC_BODY_BYTES;

/// The empty name stands for the whole server.
const SERVICE_NAMES: [&str; 5] = [
    "",
    collections_server::SERVICE_NAME,
    points_server::SERVICE_NAME,
    qdrant_server::SERVICE_NAME,
    snapshots_server::SERVICE_NAME,
];

const WATCH_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub fn add_introspection_services(
    routes: Routes,
    service: Arc<dyn Service>,
    shutdown: CancellationToken,
) -> Result<Routes, tonic_reflection::server::Error> {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(QDRANT_DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Ok(routes
        .add_service(
            HealthServer::new(Readiness { service, shutdown })
                .max_decoding_message_size(MAX_PUBLIC_BODY_BYTES),
        )
        .add_service(configure_reflection().build_v1()?)
        .add_service(configure_reflection().build_v1alpha()?))
}

/// Reports the same state as `GET /readyz`.
#[derive(Clone)]
struct Readiness {
    service: Arc<dyn Service>,
    shutdown: CancellationToken,
}

impl Readiness {
    fn get_health(&self, service_name: &str) -> HealthCheckResponse {
        let status = match (
            SERVICE_NAMES.contains(&service_name),
            self.service.is_ready(),
        ) {
            (false, _) => ServingStatus::ServiceUnknown,
            (true, false) => ServingStatus::NotServing,
            (true, true) => ServingStatus::Serving,
        };
        HealthCheckResponse {
            status: status.into(),
        }
    }
}

#[async_trait]
impl Health for Readiness {
    type WatchStream = BoxStream<'static, tonic::Result<HealthCheckResponse>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> tonic::Result<Response<HealthCheckResponse>> {
        let name = request.into_inner().service;
        let health = self.get_health(&name);
        if health.status() == ServingStatus::ServiceUnknown {
            return Err(Status::not_found(format!("unknown service {name:?}")));
        }
        Ok(Response::new(health))
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> tonic::Result<Response<Self::WatchStream>> {
        let initial_state = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(initial_state, |(readiness, name, reported)| async move {
            loop {
                let health = readiness.get_health(&name);
                if reported != Some(health) {
                    return Some((Ok(health), (readiness, name, Some(health))));
                }
                tokio::time::sleep(WATCH_POLL_INTERVAL).await;
            }
        });
        // An open stream would delay the shutdown.
        let changes = changes.take_until(self.shutdown.clone().cancelled_owned());
        Ok(Response::new(changes.boxed()))
    }
}
