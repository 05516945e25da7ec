//! `liveshard recover`: continues a group that has lost its majority.

use anyhow::Result;
use liveshard_cli_support::{rest_client::ClientOptions, terminal::OutputOptions};
use reqwest::Method;
use serde_json::Value;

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
    /// Continue a shard from its most up-to-date survivor, or else from a former replica, or empty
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
