//! The table from REST paths to their handlers.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    routing::{MethodFilter as Method, any, get},
};
use liveshard_model::Service;
use serde_json::{Value, json};

use super::{
    assets, backup_schedules, backups, cluster, collections, matrix, migrations, monitoring,
    operator,
    points::{self, Operation::*, apply_operation},
    queries::{
        self, decode_discovery, decode_query, decode_recommendation, decode_search, run_batch,
        run_groups, run_query,
    },
    reads,
    responses::{bind_handler, reject_request},
    snapshots, splits,
};
use crate::{
    PROTOCOL_VERSION, SERVER_TITLE, Server,
    errors::{NODE_SNAPSHOTS, SHARD_KEYS, build_unsupported_error},
    server::LIVENESS_TEXT,
};

/// Each path, and every path below it, reports its feature as unsupported.
const UNSUPPORTED_PATHS: &[(&str, &str)] = &[
    ("/snapshots", NODE_SNAPSHOTS),
    ("/telemetry", "telemetry"),
    ("/issues", "issue reports"),
    ("/quotas", "quotas"),
    ("/cluster/settings", "cluster settings"),
    ("/cluster/telemetry", "telemetry"),
    ("/cluster/recover", "manual consensus recovery"),
    ("/collections/{name}/optimizations", "optimization reports"),
    ("/collections/{name}/shards/delete", SHARD_KEYS),
    (
        "/collections/{name}/shards/{id}/snapshot",
        "unnamed shard snapshots",
    ),
];

macro_rules! define_routes {
    ($($method:ident $path:literal => $handler:expr;)*) => {
        Router::new()$(.route($path, bind_handler(Method::$method, $handler)))*
    };
}

pub fn build_router(server: Arc<Server>) -> Router<Arc<dyn Service>> {
    let mut router = define_routes! {
        GET "/cluster" => cluster::get_cluster;
        GET "/cluster/overview" => operator::get_overview;
        POST "/cluster/init" => operator::init_cluster;
        POST "/cluster/operations" => operator::run_operation;
        DELETE "/cluster/peer/{peer_id}" => cluster::remove_peer;
        PUT "/cluster/peer/{peer_id}/drain" => |call| cluster::set_draining(call, true);
        DELETE "/cluster/peer/{peer_id}/drain" => |call| cluster::set_draining(call, false);
        GET "/collections/{name}/cluster" => cluster::list_replicas;
        POST "/collections/{name}/cluster" => cluster::change_shard;
        POST "/collections/{name}/shards/{id}/recover" => cluster::recover_shard;
        GET "/collections/{name}/split" => splits::get_split;
        POST "/collections/{name}/split" => splits::split_collection;
        DELETE "/collections/{name}/split" => splits::cancel_split;
        POST "/cluster/metadata/recover" => cluster::recover_metadata;
        POST "/cluster/peer/{peer_id}/recover-without" => cluster::recover_without_peer;

        POST "/collections/{name}/backups" => backups::create_backup;
        PUT "/collections/{name}/backups/schedule" => backup_schedules::set_schedule;
        DELETE "/collections/{name}/backups/schedule" => backup_schedules::remove_schedule;
        GET "/collections/{name}/backups/windows" => backup_schedules::list_windows;
        POST "/collections/{name}/backups/restore" => backup_schedules::restore_to_time;
        GET "/backups" => backups::list_backups;
        DELETE "/backups/{backup}" => backups::delete_backup;
        POST "/backups/{backup}/verify" => backups::verify_backup;
        POST "/backups/{backup}/restore" => backups::restore_backup;
        GET "/restores" => backups::list_restores;
        DELETE "/restores/{id}" => backups::abort_restore;

        GET "/collections/{name}/migration" => migrations::get_lock;
        PUT "/collections/{name}/migration" => migrations::acquire_lock;
        DELETE "/collections/{name}/migration" => migrations::release_lock;

        GET "/collections" => collections::list_collections;
        GET "/collections/{name}" => collections::get_collection;
        PUT "/collections/{name}" => collections::create_collection;
        PATCH "/collections/{name}" => collections::update_collection;
        DELETE "/collections/{name}" => collections::delete_collection;
        GET "/collections/{name}/exists" => collections::check_existence;
        PUT "/collections/{name}/index" => collections::create_index;
        DELETE "/collections/{name}/index/{field_name}" => collections::delete_index;
        PUT "/collections/{name}/vectors/{vector_name}" => collections::create_vector_name;
        DELETE "/collections/{name}/vectors/{vector_name}" => collections::delete_vector_name;
        DELETE "/collections/{name}/vectors/" => collections::delete_unnamed_vector;
        GET "/aliases" => collections::list_aliases;
        GET "/collections/{name}/aliases" => collections::list_collection_aliases;
        // A literal `/collections/aliases` route would shadow a collection named `aliases`.
        POST "/collections/{name}" => collections::update_aliases;

        PUT "/collections/{name}/points" => |call| apply_operation(call, Upsert);
        POST "/collections/{name}/points/delete" => |call| apply_operation(call, Delete);
        POST "/collections/{name}/points/payload" => |call| apply_operation(call, SetPayload);
        PUT "/collections/{name}/points/payload" => |call| apply_operation(call, OverwritePayload);
        POST "/collections/{name}/points/payload/delete"
            => |call| apply_operation(call, DeletePayload);
        POST "/collections/{name}/points/payload/clear"
            => |call| apply_operation(call, ClearPayload);
        PUT "/collections/{name}/points/vectors" => |call| apply_operation(call, UpdateVectors);
        POST "/collections/{name}/points/vectors/delete"
            => |call| apply_operation(call, DeleteVectors);
        POST "/collections/{name}/points/batch" => points::apply_batch;

        GET "/collections/{name}/points/{id}" => reads::get_point;
        POST "/collections/{name}/points" => reads::retrieve_points;
        POST "/collections/{name}/points/scroll" => reads::scroll_points;
        POST "/collections/{name}/points/count" => reads::count_points;
        POST "/collections/{name}/facet" => reads::count_facets;
        POST "/collections/{name}/points/search/matrix/pairs" => matrix::list_pairs;
        POST "/collections/{name}/points/search/matrix/offsets" => matrix::list_offsets;

        POST "/collections/{name}/points/query" => queries::query_points;
        POST "/collections/{name}/points/query/batch" => queries::query_batch;
        POST "/collections/{name}/points/query/groups" => |call| run_groups(call, decode_query);
        POST "/collections/{name}/points/search" => |call| run_query(call, decode_search);
        POST "/collections/{name}/points/search/batch" => |call| run_batch(call, decode_search);
        POST "/collections/{name}/points/search/groups" => |call| run_groups(call, decode_search);
        POST "/collections/{name}/points/recommend"
            => |call| run_query(call, decode_recommendation);
        POST "/collections/{name}/points/recommend/batch"
            => |call| run_batch(call, decode_recommendation);
        POST "/collections/{name}/points/recommend/groups"
            => |call| run_groups(call, decode_recommendation);
        POST "/collections/{name}/points/discover" => |call| run_query(call, decode_discovery);
        POST "/collections/{name}/points/discover/batch"
            => |call| run_batch(call, decode_discovery);
    };

    let reject_feature = |feature: &'static str| {
        any(move |request| {
            reject_request(
                request,
                StatusCode::BAD_REQUEST,
                build_unsupported_error(feature),
            )
        })
    };
    for (path, feature) in UNSUPPORTED_PATHS {
        router = router
            .route(path, reject_feature(feature))
            .route(&format!("{path}/{{*suffix}}"), reject_feature(feature));
    }
    router
        .merge(assets::build_router())
        .merge(monitoring::build_router(server))
        .merge(snapshots::build_router())
        .route("/collections/{name}/shards", reject_feature(SHARD_KEYS))
        .route("/", get(get_version))
        .route("/healthz", get(LIVENESS_TEXT))
        .route("/livez", get(LIVENESS_TEXT))
        .route("/readyz", get(check_readiness))
        .fallback(|request| reject_request(request, StatusCode::NOT_FOUND, "unknown path"))
        .method_not_allowed_fallback(|request| {
            reject_request(
                request,
                StatusCode::METHOD_NOT_ALLOWED,
                "the path does not accept this method",
            )
        })
}

async fn get_version() -> Json<Value> {
    Json(json!({
        "title": SERVER_TITLE,
        "version": PROTOCOL_VERSION,
        "liveshard_version": env!("CARGO_PKG_VERSION"),
    }))
}

async fn check_readiness(State(service): State<Arc<dyn Service>>) -> (StatusCode, String) {
    match service.check_readiness() {
        Ok(()) => (StatusCode::OK, "all shards are ready".into()),
        Err(reason) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("the node is not ready: {reason}"),
        ),
    }
}
