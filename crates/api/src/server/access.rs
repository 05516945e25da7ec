//! API keys, and the access level that each route requires.

use std::io;

use axum::http::{HeaderMap, Method, header};

use super::guard::Refusal;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Access {
    /// Health probes and static content, which reveal no data.
    Public,
    ReadOnly,
    ReadWrite,
}

/// `route` is the pattern that the router matched. An unlisted route requires the read-write key.
pub(super) fn get_rest_access(method: &Method, route: &str) -> Access {
    match (method.as_str(), route.strip_prefix("/collections/{name}")) {
        ("GET" | "HEAD", None) => match route {
            "/" | "/healthz" | "/livez" | "/readyz" | "/console" | "/openapi.yaml" => {
                Access::Public
            }
            _ if route.starts_with("/console/") => Access::Public,
            "/aliases" | "/backups" | "/cluster" | "/cluster/events" | "/cluster/overview"
            | "/collections" | "/metrics" | "/metrics/cluster" | "/restores" => Access::ReadOnly,
            _ => Access::ReadWrite,
        },
        (
            "GET" | "HEAD",
            Some(
                ""
                | "/aliases"
                | "/cluster"
                | "/exists"
                | "/migration"
                | "/points/{id}"
                | "/shards/{id}/snapshots"
                | "/shards/{id}/snapshots/{snapshot}"
                | "/snapshots"
                | "/snapshots/{snapshot}",
            ),
        )
        | (
            "POST",
            Some(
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
                | "/points/search/groups",
            ),
        ) => Access::ReadOnly,
        _ => Access::ReadWrite,
    }
}

/// An unlisted method requires the read-write key.
pub(super) fn get_grpc_access(path: &str) -> Access {
    match path.rsplit_once('/').unwrap_or_default() {
        ("/grpc.health.v1.Health", _) | ("/qdrant.Qdrant", "HealthCheck") => Access::Public,
        ("/grpc.reflection.v1.ServerReflection", _)
        | ("/grpc.reflection.v1alpha.ServerReflection", _)
        | (
            "/qdrant.Collections",
            "CollectionClusterInfo"
            | "CollectionExists"
            | "Get"
            | "List"
            | "ListAliases"
            | "ListCollectionAliases",
        )
        | (
            "/qdrant.Points",
            "Count" | "Discover" | "DiscoverBatch" | "Facet" | "Get" | "Query" | "QueryBatch"
            | "QueryGroups" | "Recommend" | "RecommendBatch" | "RecommendGroups" | "Scroll"
            | "Search" | "SearchBatch" | "SearchGroups",
        )
        | ("/qdrant.Snapshots", "List") => Access::ReadOnly,
        _ => Access::ReadWrite,
    }
}

/// The hashes of the accepted keys. Without any, requests need no key.
#[derive(Clone, Default)]
pub struct ApiKeys(Vec<(blake3::Hash, Access)>);

impl ApiKeys {
    pub fn add_read_write_key(&mut self, key: &str) -> io::Result<()> {
        self.add_key(key, Access::ReadWrite)
    }

    pub fn add_read_only_key(&mut self, key: &str) -> io::Result<()> {
        self.add_key(key, Access::ReadOnly)
    }

    fn add_key(&mut self, key: &str, access: Access) -> io::Result<()> {
        if key.is_empty() || !key.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(io::Error::other(
                "expected one or more printable ASCII characters, without whitespace",
            ));
        }
        if self
            .find_access(key.as_bytes())
            .is_some_and(|other| other != access)
        {
            return Err(io::Error::other(
                "the read-only key must differ from the read-write keys",
            ));
        }
        self.0.push((blake3::hash(key.as_bytes()), access));
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_authenticated(&self, headers: &HeaderMap) -> bool {
        self.is_empty() || self.check_access(headers, Access::ReadOnly).is_ok()
    }

    fn find_access(&self, key: &[u8]) -> Option<Access> {
        // `blake3::Hash` compares in constant time.
        let hash = blake3::hash(key);
        let entry = self.0.iter().find(|(expected, _)| *expected == hash);
        entry.map(|(_, access)| *access)
    }

    pub(super) fn check_access(
        &self,
        headers: &HeaderMap,
        required: Access,
    ) -> Result<(), Refusal> {
        let key = find_key(headers).ok_or(Refusal::MissingKey)?;
        if self.find_access(key).ok_or(Refusal::InvalidKey)? < required {
            return Err(Refusal::ReadOnlyKey);
        }
        Ok(())
    }
}

fn find_key(headers: &HeaderMap) -> Option<&[u8]> {
    if let Some(key) = headers.get("api-key") {
        return Some(key.as_bytes());
    }
    let authorization = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, key) = authorization.split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(key.trim_start().as_bytes())
}
