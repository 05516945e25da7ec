//! A cluster of server processes, and its REST client.

use std::{collections::BTreeMap, net::SocketAddr, ops::Range, process::Command, sync::Arc};

use liveshard_testkit::{ClusterOptions, Launcher, LiveshardLauncher, LocalCluster, NodeConfig};
use reqwest::{Client, RequestBuilder, header::CONTENT_TYPE};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Static credentials, so that no client asks an instance metadata service for them.
pub const S3_CREDENTIALS: [(&str, &str); 2] = [
    ("AWS_ACCESS_KEY_ID", "test-key"),
    ("AWS_SECRET_ACCESS_KEY", "test-secret"),
];

#[derive(Clone)]
pub struct StoreConfig {
    pub location: String,
    pub s3_address: Option<SocketAddr>,
}

struct StoreLauncher(Option<StoreConfig>);

impl Launcher for StoreLauncher {
    fn build_command(&self, node: &NodeConfig, cluster_nodes: &[NodeConfig]) -> Command {
        let launcher = LiveshardLauncher {
            binary_path: env!("CARGO_BIN_EXE_liveshard").into(),
            extra_arguments: self
                .0
                .iter()
                .map(|store| format!("--backup-store={}", store.location))
                .collect(),
        };
        let mut command = launcher.build_command(node, cluster_nodes);
        if let Some(address) = self.0.as_ref().and_then(|store| store.s3_address) {
            command
                .env_clear()
                .envs(S3_CREDENTIALS)
                .env("AWS_ENDPOINT_URL", format!("http://{address}"));
        }
        command
    }
}

pub struct Harness {
    pub cluster: LocalCluster,
    pub client: Client,
    _directory: TempDir,
}

impl Harness {
    pub async fn start(node_count: usize, store: Option<StoreConfig>) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let options = ClusterOptions::new(directory.path(), node_count);
        let cluster = LocalCluster::start_nodes(Arc::new(StoreLauncher(store)), options)
            .await
            .unwrap();
        Self {
            cluster,
            client: Client::builder().no_proxy().build().unwrap(),
            _directory: directory,
        }
    }

    pub fn get_url(&self, node_index: usize, path: &str) -> String {
        self.cluster.get_nodes()[node_index].get_http_url() + path
    }

    /// `line` is a method and a path. Returns the status code and the body.
    pub async fn send_request(&self, node_index: usize, line: &str, body: Value) -> (u16, Value) {
        let (method, path) = line.split_once(' ').unwrap();
        let request = self
            .client
            .request(method.parse().unwrap(), self.get_url(node_index, path));
        read_response(request.json(&body)).await
    }

    pub async fn fetch_result(&self, node_index: usize, line: &str, body: Value) -> Value {
        let (status, mut body) = self.send_request(node_index, line, body).await;
        assert_eq!(status, 200, "{line}: {body}");
        body["result"].take()
    }

    pub async fn download_archive(&self, node_index: usize, path: &str) -> Vec<u8> {
        let response = self
            .client
            .get(self.get_url(node_index, path))
            .send()
            .await
            .unwrap();
        response
            .error_for_status()
            .unwrap()
            .bytes()
            .await
            .unwrap()
            .into()
    }

    pub async fn upload_archive(&self, path: &str, archive: &[u8]) -> (u16, Value) {
        let head = "--test-boundary\r\nContent-Disposition: form-data; name=\"snapshot\"; filename=\"../sentinel\"\r\n\r\n";
        let request = self
            .client
            .post(self.get_url(0, path))
            .header(CONTENT_TYPE, "multipart/form-data; boundary=test-boundary");
        read_response(
            request.body([head.as_bytes(), archive, b"\r\n--test-boundary--\r\n"].concat()),
        )
        .await
    }

    /// Creates the collection `source`, whose points have revision 0.
    pub async fn create_source(&self, point_count: u64, dimension: u64) {
        let config = json!({"vectors": {"size": dimension, "distance": "Dot"}, "shard_number": 3, "replication_factor": 2});
        self.fetch_result(0, "PUT /collections/source", config)
            .await;
        for first_id in (0..point_count).step_by(500) {
            self.upsert_points(first_id..point_count.min(first_id + 500), dimension, 0)
                .await;
        }
    }

    pub async fn upsert_points(&self, ids: Range<u64>, dimension: u64, revision: u64) {
        let points = ids.map(|id| {
            let vector: Vec<_> = (1..=dimension)
                .map(|index| (id + revision) * index % 1009)
                .collect();
            json!({"id": id, "vector": vector, "payload": {"revision": revision}})
        });
        let body = json!({"points": Vec::from_iter(points)});
        self.fetch_result(0, "PUT /collections/source/points?wait=true", body)
            .await;
    }

    /// Returns the revision of each point.
    pub async fn read_revisions(&self, name: &str) -> BTreeMap<u64, u64> {
        let line = format!("POST /collections/{name}/points/scroll");
        let page = self
            .fetch_result(0, &line, json!({"limit": 1_000_000, "with_vector": true}))
            .await;
        let points = page["points"].as_array().unwrap().iter().map(|point| {
            let (id, revision) = (
                point["id"].as_u64().unwrap(),
                point["payload"]["revision"].as_u64().unwrap(),
            );
            assert_eq!(point["vector"][0], ((id + revision) % 1009) as f64);
            (id, revision)
        });
        points.collect()
    }

    /// Returns the path of a new snapshot below `base_path`, and its description.
    pub async fn create_snapshot(&self, base_path: &str) -> (String, Value) {
        let snapshot = self
            .fetch_result(0, &format!("POST {base_path}"), Value::Null)
            .await;
        (
            format!("{base_path}/{}", snapshot["name"].as_str().unwrap()),
            snapshot,
        )
    }
}

async fn read_response(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}
