//! The routes of metrics and events.

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
    routing::{MethodFilter, get},
};
use liveshard_model::Service;

use super::responses::{bind_handler, encode_error};
use crate::{Server, monitoring::encode_cluster_metrics};

const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub fn build_router(server: Arc<Server>) -> Router<Arc<dyn Service>> {
    let list_events = {
        let server = server.clone();
        move |_| std::future::ready(Ok(server.events.list_events()))
    };
    let get_node_metrics = move |State(service): State<Arc<dyn Service>>| async move {
        build_metrics_response(server.encode_metrics(service.is_ready()))
    };
    Router::new()
        .route(
            "/cluster/events",
            bind_handler(MethodFilter::GET, list_events),
        )
        .route("/metrics", get(get_node_metrics))
        .route("/metrics/cluster", get(get_cluster_metrics))
}

async fn get_cluster_metrics(State(service): State<Arc<dyn Service>>) -> Response {
    match service.get_overview().await {
        Ok(overview) => build_metrics_response(encode_cluster_metrics(&overview)),
        Err(error) => encode_error(&error, 0.0),
    }
}

fn build_metrics_response(text: String) -> Response {
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response()
}
