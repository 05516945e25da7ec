//! The access that each route requires. An unlisted route requires `Access::Manage`.

use axum::http::Method;

use super::grant::{Access, Operation::*};

/// `route` is the pattern that the router matched.
pub(super) fn get_rest_access(method: &Method, route: &str) -> Access {
    let method = if method == Method::HEAD {
        "GET"
    } else {
        method.as_str()
    };
    let Some(suffix) = route.strip_prefix("/collections/{name}") else {
        return match route {
            _ if method != "GET" => Access::Manage,
            "/" | "/healthz" | "/livez" | "/readyz" | "/console" | "/openapi.yaml" => {
                Access::Public
            }
            _ if route.starts_with("/console/") => Access::Public,
            "/aliases" | "/collections" => Access::Listing,
            "/backups"
            | "/cluster"
            | "/cluster/events"
            | "/cluster/history"
            | "/profiler/slow_requests"
            | "/cluster/overview"
            | "/metrics"
            | "/metrics/cluster"
            | "/restores" => Access::GlobalRead,
            _ => Access::Manage,
        };
    };
    Access::Collection(match (method, suffix) {
        ("GET", "" | "/aliases" | "/exists" | "/points/{id}")
        | (
            "POST",
            "/facet"
            | "/points"
            | "/points/count"
            | "/points/discover"
            | "/points/discover/batch"
            | "/points/query"
            | "/points/query/batch"
            | "/points/query/groups"
            | "/points/recommend"
            | "/points/recommend/batch"
            | "/points/recommend/groups"
            | "/points/scroll"
            | "/points/search"
            | "/points/search/batch"
            | "/points/search/groups"
            | "/points/search/matrix/offsets"
            | "/points/search/matrix/pairs",
        ) => ReadPoints,
        ("PUT", "/points" | "/points/payload" | "/points/vectors")
        | (
            "POST",
            "/points/batch"
            | "/points/delete"
            | "/points/payload"
            | "/points/payload/clear"
            | "/points/payload/delete"
            | "/points/vectors/delete",
        ) => WritePoints,
        (
            "GET",
            "/cluster"
            | "/shards/{id}/snapshots"
            | "/shards/{id}/snapshots/{snapshot}"
            | "/snapshots"
            | "/snapshots/{snapshot}",
        ) => ReadStorage,
        ("PUT", "/index" | "/vectors/{vector_name}")
        | ("POST", "/shards/{id}/snapshots" | "/snapshots")
        | (
            "DELETE",
            "/index/{field_name}"
            | "/shards/{id}/snapshots/{snapshot}"
            | "/snapshots/{snapshot}"
            | "/vectors/"
            | "/vectors/{vector_name}",
        ) => WriteStorage,
        ("GET", "/backups/windows" | "/migration" | "/split") => return Access::GlobalRead,
        _ => return Access::Manage,
    })
}

pub(super) fn get_grpc_access(path: &str) -> Access {
    Access::Collection(match path.rsplit_once('/').unwrap_or_default() {
        ("/grpc.health.v1.Health", _) | ("/qdrant.Qdrant", "HealthCheck") => return Access::Public,
        ("/grpc.reflection.v1.ServerReflection", _)
        | ("/grpc.reflection.v1alpha.ServerReflection", _)
        | ("/qdrant.Collections", "List" | "ListAliases") => return Access::Listing,
        ("/qdrant.Collections", "CollectionExists" | "Get" | "ListCollectionAliases")
        | (
            "/qdrant.Points",
            "Count"
            | "Discover"
            | "DiscoverBatch"
            | "Facet"
            | "Get"
            | "Query"
            | "QueryBatch"
            | "QueryGroups"
            | "Recommend"
            | "RecommendBatch"
            | "RecommendGroups"
            | "Scroll"
            | "Search"
            | "SearchBatch"
            | "SearchGroups"
            | "SearchMatrixOffsets"
            | "SearchMatrixPairs",
        ) => ReadPoints,
        (
            "/qdrant.Points",
            "ClearPayload" | "Delete" | "DeletePayload" | "DeleteVectors" | "OverwritePayload"
            | "SetPayload" | "UpdateBatch" | "UpdateVectors" | "Upsert",
        ) => WritePoints,
        ("/qdrant.Collections", "CollectionClusterInfo") | ("/qdrant.Snapshots", "List") => {
            ReadStorage
        }
        (
            "/qdrant.Points",
            "CreateFieldIndex" | "CreateVectorName" | "DeleteFieldIndex" | "DeleteVectorName",
        )
        | ("/qdrant.Snapshots", "Create" | "Delete") => WriteStorage,
        _ => return Access::Manage,
    })
}
