//! What Qdrant needs beyond the common protocol: its command line, tuning and manual repair.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use itertools::Itertools;
use liveshard_load_generator::admin::{AdminClient, Placement};
use liveshard_testkit::{Launcher, NodeConfig};
use reqwest::Method;
use serde_json::{Value, json};

/// Qdrant's default, restored after the upload.
pub const INDEXING_THRESHOLD_KB: u64 = 10_000;
/// With fewer dimensions, 1-bit codes need so much rescoring that 8-bit codes are faster.
const MIN_BINARY_DIMENSION: usize = 1024;

pub struct QdrantLauncher {
    pub binary_path: PathBuf,
    pub extra_arguments: Vec<String>,
}

impl Launcher for QdrantLauncher {
    fn build_command(&self, node: &NodeConfig, cluster_nodes: &[NodeConfig]) -> Command {
        let mut command = Command::new(&self.binary_path);
        command
            .current_dir(&node.data_directory)
            .env("QDRANT__SERVICE__HOST", node.http_address.ip().to_string())
            .env(
                "QDRANT__SERVICE__HTTP_PORT",
                node.http_address.port().to_string(),
            )
            .env(
                "QDRANT__SERVICE__GRPC_PORT",
                node.grpc_address.port().to_string(),
            )
            .env(
                "QDRANT__CLUSTER__P2P__PORT",
                node.peer_address.port().to_string(),
            )
            .env("QDRANT__CLUSTER__ENABLED", "true")
            .arg("--disable-telemetry")
            .arg(format!("--uri=http://{}", node.peer_address))
            .args(&self.extra_arguments);
        if node.index > 0 {
            command.arg(format!(
                "--bootstrap=http://{}",
                cluster_nodes[0].peer_address
            ));
        }
        command
    }

    fn is_startup_sequential(&self) -> bool {
        true
    }
}

/// The fastest collection settings found; `journal/decisions/benchmark-method.md` lists the alternatives.
pub fn build_collection_settings(dimension: usize) -> [(String, Value); 3] {
    let quantization = if dimension >= MIN_BINARY_DIMENSION {
        json!({ "binary": { "always_ram": true } })
    } else {
        json!({ "scalar": { "type": "int8", "always_ram": true } })
    };
    [
        ("on_disk_payload".into(), json!(false)),
        ("quantization_config".into(), quantization),
        // One indexed segment per shard, built after the upload.
        (
            "optimizers_config".into(),
            json!({
                "default_segment_number": 1,
                "max_segment_size": 1_000_000_000,
                "indexing_threshold": 0,
            }),
        ),
    ]
}

/// Performs the operator's next step, if any: removes a failed peer, or requests one replica.
pub async fn advance_repair(
    admin: &AdminClient,
    placement: &Placement,
    failed_peer_ids: &[u64],
    replication_factor: usize,
) -> Result<()> {
    let peer_ids = admin.list_peer_ids().await?;
    if let Some(failed_peer_id) = failed_peer_ids.iter().find(|id| peer_ids.contains(id)) {
        // A proposal sent to a dead leader is lost; the default timeout would delay the retry by 10 s.
        let path = format!("/cluster/peer/{failed_peer_id}?force=true&timeout=2");
        admin.send_request(Method::DELETE, &path, None).await?;
    } else if let Some(request) = plan_replication(placement, &peer_ids, replication_factor) {
        admin
            .send_collection_request(
                Method::POST,
                "/cluster",
                Some(json!({ "replicate_shard": request })),
            )
            .await?;
    }
    Ok(())
}

/// Keeps to Qdrant's limit for automatic transfers: one incoming and one outgoing per node.
fn plan_replication(
    placement: &Placement,
    peer_ids: &[u64],
    replication_factor: usize,
) -> Option<Value> {
    let transfers = &placement.shard_transfers;
    let live_replicas = placement
        .iter_replicas()
        .filter(|replica| peer_ids.contains(&replica.peer_id));
    live_replicas
        .into_group_map_by(|replica| replica.shard_id)
        .into_iter()
        .filter(|(_, replicas)| replicas.len() < replication_factor)
        .filter(|(shard_id, _)| transfers.iter().all(|transfer| transfer.shard_id != *shard_id))
        .sorted_by_key(|(shard_id, _)| *shard_id)
        .find_map(|(shard_id, replicas)| {
            let source = replicas.iter().find(|replica| {
                replica.is_active() && transfers.iter().all(|transfer| transfer.from != replica.peer_id)
            })?;
            let target = peer_ids
                .iter()
                .filter(|&&peer_id| replicas.iter().all(|replica| replica.peer_id != peer_id))
                .filter(|&&peer_id| transfers.iter().all(|transfer| transfer.to != peer_id))
                .min_by_key(|&&peer_id| placement.count_peer_replicas(peer_id))?;
            Some(json!({ "shard_id": shard_id, "from_peer_id": source.peer_id, "to_peer_id": target }))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replication_avoids_busy_peers() {
        let placement = Placement::from_json(json!({
            "peer_id": 1,
            "local_shards": [
                { "shard_id": 0, "state": "Active" },
                { "shard_id": 1, "state": "Active" },
            ],
            "remote_shards": [{ "shard_id": 1, "peer_id": 2, "state": "Active" }],
            "shard_transfers": [{ "shard_id": 0, "from": 1, "to": 3 }],
        }))
        .unwrap();
        assert_eq!(plan_replication(&placement, &[1, 2, 3], 3), None);
        assert_eq!(
            plan_replication(&placement, &[1, 2, 3, 4], 3),
            Some(json!({ "shard_id": 1, "from_peer_id": 2, "to_peer_id": 4 }))
        );
    }
}
