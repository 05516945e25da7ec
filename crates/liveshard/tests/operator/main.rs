//! Runs the operator commands and `liveshard migrate` against clusters of real processes.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod cluster;
mod founding;
mod migration;
mod process;
mod recovery;

use std::{process::Output, sync::Arc, time::Duration};

use liveshard_testkit::{ClusterOptions, Launcher, LiveshardLauncher, LocalCluster, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_liveshard");
const API_KEY: &str = "operator-test-key";
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Harness {
    cluster: LocalCluster,
    directory: TempDir,
}

impl Harness {
    /// Each of the first four nodes has its own rack. Commands go to node 0.
    async fn start_cluster(node_count: usize) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let store_path = directory.path().join("backups");
        std::fs::create_dir(&store_path).unwrap();
        let launcher = LiveshardLauncher {
            binary_path: BINARY_PATH.into(),
            extra_arguments: vec![
                format!("--api-key={API_KEY}"),
                format!("--backup-store={}", store_path.display()),
                "--rebuild-delay=1h".into(),
            ],
        };
        let options = ClusterOptions {
            rack_count: 4,
            ..ClusterOptions::new(directory.path(), node_count)
        };
        let cluster = LocalCluster::start_nodes(Arc::new(launcher), options)
            .await
            .unwrap();
        Self { cluster, directory }
    }

    /// Does not wait for readiness.
    async fn spawn_nodes(
        launcher: impl Launcher + 'static,
        node_count: usize,
    ) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let options = ClusterOptions::new(directory.path(), node_count);
        let cluster = LocalCluster::spawn_nodes(Arc::new(launcher), options).await?;
        Ok(Self { cluster, directory })
    }

    async fn wait_for_metadata_voters(&self, voter_count: usize) -> anyhow::Result<()> {
        wait_until("metadata voters", TIMEOUT, POLL_INTERVAL, async || {
            let nodes = self.run_json_command("nodes").await;
            Ok((0..voter_count).all(|index| nodes[index]["is_metadata_voter"] == true))
        })
        .await
    }

    fn get_url(&self) -> String {
        self.cluster.get_nodes()[0].get_http_url()
    }

    /// `line` is a method and a path.
    async fn fetch_result(&self, line: &str, body: Value) -> Value {
        let (method, path) = line.split_once(' ').unwrap();
        let request = create_client().request(method.parse().unwrap(), self.get_url() + path);
        let response = request
            .bearer_auth(API_KEY)
            .json(&body)
            .send()
            .await
            .unwrap();
        let mut body: Value = response.json().await.unwrap();
        assert_eq!(body["status"], "ok", "{line}");
        body["result"].take()
    }

    /// Creates `products` with 4 shards and the points 0 to 99.
    async fn create_products(&self) {
        let config = json!({"vectors": {"size": 2, "distance": "Cosine"}, "shard_number": 4, "hnsw_config": {"m": 24}});
        self.fetch_result("PUT /collections/products", config).await;
        let points: Value = (0..100)
            .map(|id| json!({"id": id, "vector": [id, 1], "payload": {"price": id}}))
            .collect();
        self.fetch_result(
            "PUT /collections/products/points",
            json!({"points": points}),
        )
        .await;
    }

    async fn collect_output(&self, arguments: &str) -> Output {
        let mut command = Command::new(BINARY_PATH);
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory)
            .env_clear();
        command
            .env("LIVESHARD_URL", self.get_url())
            .env("LIVESHARD_API_KEY", API_KEY);
        command.output().await.unwrap()
    }

    /// Returns standard output.
    async fn run_command(&self, arguments: &str) -> String {
        let output = self.collect_output(arguments).await;
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    async fn run_json_command(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json")).await).unwrap()
    }

    async fn assert_command_fails(&self, arguments: &str, expected_text: &str) {
        let output = self.collect_output(arguments).await;
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            !output.status.success() && text.contains(expected_text),
            "{arguments}: {text}"
        );
    }
}

fn create_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}
