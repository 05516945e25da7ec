//! `liveshard recover`: continues a group that has lost its majority.

use anyhow::{Result, ensure};
use liveshard_model::ClusterVersion;
use reqwest::Method;
use serde_json::Value;

use crate::{
    rest_client::{ClientOptions, RestClient},
    terminal::OutputOptions,
};

#[derive(clap::Args)]
pub struct RecoverOptions {
    #[command(subcommand)]
    group: Group,
    /// Perform the recovery. Without this flag, the command only describes its effects
    #[arg(long, global = true)]
    accept_data_loss: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
enum Group {
    /// Continue a shard from its most up-to-date survivor, or empty if it has none
    Shard {
        collection: String,
        shard_id: u32,
        /// Continue from this peer's replica. Required if the survivors have conflicting writes
        #[arg(long, value_name = "PEER_ID")]
        source_peer_id: Option<u64>,
    },
    /// Continue the metadata group from the newest surviving map, and remove all unreachable peers
    Metadata,
    /// Remove a lost peer although a shard or the node majority needs it
    WithoutPeer { peer_id: u64 },
}

pub fn run_recovery(options: RecoverOptions) -> Result<()> {
    options.client.run_command(async |client| {
        let mut query_pairs = vec![("accept_data_loss", options.accept_data_loss.to_string())];
        if let Group::Shard {
            source_peer_id: Some(peer_id),
            ..
        } = &options.group
        {
            require_source_selection(&client).await?;
            query_pairs.push(("source_peer_id", peer_id.to_string()));
        }
        let path_segments: &[&str] = match &options.group {
            Group::Shard {
                collection,
                shard_id,
                ..
            } => &[
                "collections",
                collection,
                "shards",
                &shard_id.to_string(),
                "recover",
            ],
            Group::Metadata => &["cluster", "metadata", "recover"],
            Group::WithoutPeer { peer_id } => {
                &["cluster", "peer", &peer_id.to_string(), "recover-without"]
            }
        };
        let request = client.build_request(Method::POST, path_segments, &query_pairs)?;
        let outcome: Value = client.send_request(request).await?;
        let source = match &outcome["source_peer_id"] {
            _ if matches!(options.group, Group::WithoutPeer { .. }) => {
                "Run `liveshard status` for any further step.".to_owned()
            }
            Value::Null => "Recreated the shard empty.".to_owned(),
            peer_id => format!("Recovered from peer {peer_id}."),
        };
        let text = format!("{source}\nRemoved peers: {}", outcome["removed_peer_ids"]);
        options.output.print_result(&outcome, text)
    })
}

/// Fails for a node of an older release, which ignores the parameter `source_peer_id`.
async fn require_source_selection(client: &RestClient) -> Result<()> {
    let overview: Value = client.fetch_resource(&["cluster", "overview"]).await?;
    // No entry exceeds the version of the answering node, and its own entry equals it.
    let mut nodes = overview["nodes"].as_array().into_iter().flatten();
    let min_version = Some(ClusterVersion::V3.0.into());
    ensure!(
        nodes.any(|node| node["supported_cluster_version"].as_u64() >= min_version),
        "The node at {} runs an older release, which ignores --source-peer-id. Pass the --url of \
         an upgraded node",
        client.get_origin()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::get};
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn source_selection_requires_support_for_cluster_version_3() {
        for (version, is_supported) in [(None, false), (Some(2), false), (Some(3), true)] {
            let body = json!({"result": {"nodes": [{"supported_cluster_version": version}]}});
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            let router = Router::new().route("/cluster/overview", get(body.to_string()));
            let client = RestClient::new(url.parse().unwrap(), None, None).unwrap();
            tokio::select! {
                result = require_source_selection(&client) => assert_eq!(result.is_ok(), is_supported),
                _ = axum::serve(listener, router).into_future() => unreachable!("the server does not end"),
            }
        }
    }
}
