//! The routes of metrics, events, the history and slow requests.

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
    routing::{MethodFilter, get},
};
use liveshard_model::{Result, Service};
use serde_json::{Value, json};

use super::{
    call::Call,
    responses::{bind_handler, encode_error},
};
use crate::{
    Server,
    monitoring::{collect_collection_infos, encode_cluster_metrics},
};

const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
const DEFAULT_SLOW_REQUEST_COUNT: usize = 10;

pub fn build_router(server: Arc<Server>) -> Router<Arc<dyn Service>> {
    let list_events = {
        let server = server.clone();
        move |_| {
            std::future::ready(Ok(server
                .events
                .list_events(server.history.list_deletion_events())))
        }
    };
    let get_history = {
        let server = server.clone();
        move |_| std::future::ready(Ok(server.history.build_report()))
    };
    let list_slow_requests = {
        let server = server.clone();
        move |call| std::future::ready(list_slow_requests(&server, &call))
    };
    let get_node_metrics = move |State(service): State<Arc<dyn Service>>| async move {
        build_metrics_response(server.encode_metrics(service.is_ready()))
    };
    Router::new()
        .route(
            "/cluster/events",
            bind_handler(MethodFilter::GET, list_events),
        )
        .route(
            "/cluster/history",
            bind_handler(MethodFilter::GET, get_history),
        )
        .route(
            "/profiler/slow_requests",
            bind_handler(MethodFilter::GET, list_slow_requests),
        )
        .route("/metrics", get(get_node_metrics))
        .route("/metrics/cluster", get(get_cluster_metrics))
}

fn list_slow_requests(server: &Server, call: &Call) -> Result<Value> {
    let name_part = call.find_query_param("request")?.unwrap_or_default();
    let limit = (call.parse_query_param("limit")?).unwrap_or(DEFAULT_SLOW_REQUEST_COUNT);
    Ok(json!({ "requests": server.slow_requests.list_requests(&name_part, limit) }))
}

async fn get_cluster_metrics(State(service): State<Arc<dyn Service>>) -> Response {
    match service.get_overview().await {
        Ok(overview) => {
            let collections = collect_collection_infos(&*service, &overview).await;
            build_metrics_response(encode_cluster_metrics(&overview, &collections))
        }
        Err(error) => encode_error(&error, 0.0),
    }
}

fn build_metrics_response(text: String) -> Response {
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response()
}
