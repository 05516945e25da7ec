//! A source with one shard that behaves as Qdrant 1.18.3 did in the trials of `journal/decisions/migration.md`.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use axum::{
    Router,
    body::Bytes,
    http::{StatusCode, Uri},
};
use serde_json::{Value, from_value, json};

pub type Replica = BTreeMap<u64, Value>;
type RequestHook = Box<dyn FnMut(&mut MockQdrant, &str) -> Option<StatusCode> + Send>;

pub struct MockQdrant {
    pub info: Value,
    /// The replica at index `i` is on the peer `(peer_id + i) % replicas.len()`.
    pub peer_id: usize,
    /// The visible points. The first replica answers the reads with a consistency of 1.
    pub replicas: Vec<Replica>,
    pub has_dead_replica: bool,
    /// The ids that also exist under a second shard key.
    pub duplicate_ids: Vec<u64>,
}

fn build_replica(point_count: u64) -> Replica {
    let build_point = |id| (id, json!({"id": id, "vector": [id, 1], "payload": {}}));
    (0..point_count).map(build_point).collect()
}

impl MockQdrant {
    pub fn new(point_counts: &[u64]) -> Self {
        Self {
            info: json!({
                "status": "green",
                "optimizer_status": "ok",
                "config": {"params": {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1}},
                "payload_schema": {},
                "update_queue": {"length": 0},
            }),
            replicas: point_counts.iter().copied().map(build_replica).collect(),
            peer_id: 0,
            has_dead_replica: false,
            duplicate_ids: Vec::new(),
        }
    }

    /// Returns the command that migrates from the server.
    pub async fn start_server(self) -> String {
        self.start_server_with_hook(Box::new(|_, _| None)).await
    }

    /// `hook` runs before each request with its last path segment, and can return an error status.
    pub async fn start_server_with_hook(self, hook: RequestHook) -> String {
        super::format_command(&self.serve_requests(hook).await)
    }

    /// Returns the URL of the server.
    pub async fn serve_requests(self, hook: RequestHook) -> String {
        let state = Arc::new(Mutex::new((self, hook)));
        let handle_request = move |uri: Uri, body: Bytes| async move {
            let (source, hook) = &mut *state.lock().unwrap();
            let endpoint = uri.path().rsplit('/').next().unwrap();
            let consistency = uri
                .query()
                .and_then(|query| query.strip_prefix("consistency="));
            let consistency = consistency.unwrap_or("1");
            if let Some(status) = hook(source, endpoint) {
                let body =
                    json!({"status": {"error": "1 of 1 read operations failed: Timeout error"}});
                return (status, body.to_string());
            }
            if source.has_dead_replica && consistency != "1" {
                let body = json!({"status": {"error": "does not have enough active replicas"}});
                return (StatusCode::INTERNAL_SERVER_ERROR, body.to_string());
            }
            if endpoint == "count"
                && source.info["config"]["strict_mode_config"]["search_allow_exact"] == false
            {
                let body = json!({"status": {"error": "Exact search disabled!"}});
                return (StatusCode::BAD_REQUEST, body.to_string());
            }
            let body = serde_json::from_slice(&body).unwrap_or_default();
            let result = match endpoint {
                "cluster" => source.describe_replicas(),
                "count" => source.count_points(&body, consistency),
                "points" => source.retrieve_points(&body, consistency),
                "scroll" => source.scroll_points(&body, consistency),
                _ => source.info.clone(),
            };
            (StatusCode::OK, json!({"result": result}).to_string())
        };
        super::serve_router(Router::new().fallback(handle_request)).await
    }

    fn describe_replicas(&self) -> Value {
        let remote_shards: Value = (0..self.replicas.len())
            .filter(|&peer_id| peer_id != self.peer_id)
            .map(|peer_id| json!({"shard_id": 0, "peer_id": peer_id}))
            .collect();
        json!({"peer_id": self.peer_id, "local_shards": [{"shard_id": 0}], "remote_shards": remote_shards})
    }

    fn select_replicas(&self, consistency: &str) -> &[Replica] {
        match consistency {
            "1" => &self.replicas[..1],
            _ => &self.replicas,
        }
    }

    fn count_points(&self, body: &Value, consistency: &str) -> Value {
        let ids: Option<Vec<u64>> =
            from_value(body["filter"]["must"][0]["has_id"].clone()).unwrap();
        let count_matches = |replica: &Replica| {
            (replica.keys().chain(&self.duplicate_ids))
                .filter(|id| ids.as_ref().is_none_or(|ids| ids.contains(id)))
                .count()
        };
        let mut counts: Vec<_> = self
            .select_replicas(consistency)
            .iter()
            .map(count_matches)
            .collect();
        counts.sort();
        json!({"count": counts[if consistency == "majority" { counts.len() / 2 } else { 0 }]})
    }

    fn retrieve_points(&self, body: &Value, consistency: &str) -> Value {
        assert_ne!(consistency, "majority", "the mock lacks this consistency");
        let ids: Vec<u64> = from_value(body["ids"].clone()).unwrap();
        let replicas = self.select_replicas(consistency);
        (ids.iter())
            .filter(|id| {
                replicas
                    .iter()
                    .all(|replica| replica.get(id) == replicas[0].get(id))
            })
            .filter_map(|id| replicas[0].get(id).cloned())
            .collect()
    }

    fn scroll_points(&self, body: &Value, consistency: &str) -> Value {
        assert_eq!(consistency, "1", "Qdrant would end this scroll early");
        let mut points = (self.replicas[0].range(body["offset"].as_u64().unwrap_or(0)..))
            .map(|(_, point)| point);
        let page: Vec<_> = points
            .by_ref()
            .take(body["limit"].as_u64().unwrap() as usize)
            .collect();
        json!({"points": page, "next_page_offset": points.next().map(|point| &point["id"])})
    }
}
