//! Compares the served OpenAPI document and the access tests with the router.

use std::collections::BTreeSet;

use yaml_rust2::YamlLoader;

use super::routes::build_router;
use crate::{Server, ServerOptions};

/// Qdrant's own OpenAPI document describes these paths.
fn is_qdrant_path(path: &str) -> bool {
    matches!(
        path.split('/').skip(1).collect::<Vec<_>>()[..],
        ["" | "aliases" | "cluster" | "collections" | "healthz" | "livez" | "readyz"]
            | ["cluster", "peer", _]
            | ["collections", _]
            | ["collections", _, "aliases" | "cluster" | "exists" | "facet"]
            | [
                "collections",
                _,
                "index" | "points" | "snapshots" | "vectors",
                ..
            ]
            | ["collections", _, "shards", _, "snapshots", ..]
    )
}

/// axum exposes its routes only through `Debug`, which prints each `RouteId` once with its methods
/// and once with its path. An unsupported path has only a fallback, so it has no method.
fn list_routes() -> BTreeSet<(String, String)> {
    let (directory, executor) = (
        tempfile::tempdir().unwrap(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    let runtime =
        executor.block_on(async { liveshard_runtime::Runtime::from_host(directory.path()) });
    let server = Server::new(runtime.unwrap(), ServerOptions::default());
    let text = format!("{:?}", build_router(server));
    let text = text.split("fallback_router").next().unwrap();
    let entries = text
        .split("RouteId(")
        .filter_map(|entry| entry.split_once("): "));
    let (paths, endpoints): (Vec<_>, Vec<_>) =
        entries.partition(|(_, value)| value.starts_with('"'));
    let mut routes = BTreeSet::new();
    for (route_id, value) in paths {
        let path = value.split('"').nth(1).unwrap();
        let (_, endpoint) = endpoints.iter().find(|(id, _)| *id == route_id).unwrap();
        for method in ["delete", "get", "patch", "post", "put"] {
            if !endpoint.contains(&format!(" {method}: None")) {
                routes.insert((path.to_owned(), method.to_owned()));
            }
        }
    }
    routes
}

#[test]
fn document_lists_exactly_the_routes_that_qdrant_lacks() {
    let document =
        &YamlLoader::load_from_str(include_str!("../../assets/openapi.yaml")).unwrap()[0];
    assert_eq!(
        document["info"]["version"].as_str(),
        Some(env!("CARGO_PKG_VERSION"))
    );
    let mut documented_routes = BTreeSet::new();
    for (path, operations) in document["paths"].as_hash().unwrap() {
        for method in operations.as_hash().unwrap().keys() {
            documented_routes.insert(
                [path, method]
                    .map(|key| key.as_str().unwrap().to_owned())
                    .into(),
            );
        }
    }
    let mut expected_routes = list_routes();
    expected_routes.retain(|(path, _)| !is_qdrant_path(path) && !path.starts_with("/console"));
    assert_eq!(
        documented_routes, expected_routes,
        "update assets/openapi.yaml"
    );
}

/// `tests/protocol/tokens.rs` sends each listed request with each kind of credential.
#[test]
fn access_tests_list_every_route() {
    let lines = include_str!("../../tests/protocol/route_access.txt").lines();
    let tested_routes = lines.filter_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [_, method, path] if method != "GRPC" => Some((path.to_owned(), method.to_lowercase())),
        _ => None,
    });
    let (tested_routes, routes) = (BTreeSet::from_iter(tested_routes), list_routes());
    let differences = Vec::from_iter(routes.symmetric_difference(&tested_routes));
    assert!(
        differences.is_empty(),
        "update route_access.txt: {differences:?}"
    );
}
