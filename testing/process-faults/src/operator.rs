//! Keeps transfers, restores and splits running, so that faults hit them in every stage.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::{random_bool, random_range, seq::IndexedRandom};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    Workload,
    client::{NodeClient, RequestError, Response},
    recorder::{COLLECTION_PATH, scan_collection},
    retry::retry_until_success,
    topology::{REPLICA_COUNT, fetch_placement},
};

pub(crate) const COMPLETED_SPLIT: &str = "completed split";
const TRANSFER_INTERVAL: Duration = Duration::from_millis(400);
const RESTORE_INTERVAL: Duration = Duration::from_secs(1);

impl Workload {
    /// Never returns. Any request may fail (G6); the report counts the outcomes.
    pub(crate) async fn run_operator(&self) {
        let change_shards = async {
            loop {
                let _ = self.change_random_shard().await;
                sleep(TRANSFER_INTERVAL).await;
            }
        };
        let restore_snapshots = async {
            for index in 0u64.. {
                let _ = self.restore_collection(index).await;
                let _ = self.seed_replica().await;
                sleep(RESTORE_INTERVAL).await;
            }
        };
        let split_shards = async {
            while self.get_success_count(COMPLETED_SPLIT) < u64::from(self.options.split_count) {
                let _ = self.advance_splits().await;
                sleep(TRANSFER_INTERVAL).await;
            }
        };
        tokio::join!(change_shards, restore_snapshots, split_shards);
    }

    /// Counts a split that has ended, starts the next one, or cancels the running one.
    async fn advance_splits(&self) -> Result<()> {
        let (node, path) = (self.choose_node(), format!("{COLLECTION_PATH}/split"));
        let shard_count = self.options.shard_count << (self.get_success_count(COMPLETED_SPLIT) + 1);
        let is_switched = fetch_placement(node).await?.shard_count == shard_count;
        match node.get_result(&path).await?["state"].as_str() {
            None if is_switched => self
                .recorder
                .count_response(COMPLETED_SPLIT, &Ok(Value::Null)),
            None | Some("cancelled") => {
                let body = json!({"shard_number": shard_count});
                let response = node.send_request(Method::POST, &path, &body).await;
                self.recorder.count_response("split", &response);
            }
            Some("preparing") if random_bool(0.03) => {
                let response = node.send_request(Method::DELETE, &path, &Value::Null).await;
                self.recorder
                    .count_response("cancellation of a split", &response);
            }
            _ => {}
        }
        Ok(())
    }

    async fn change_random_shard(&self) -> Result<()> {
        let placement = fetch_placement(self.choose_node()).await?;
        let (shard_id, target_id) = (
            random_range(0..placement.shard_count),
            placement.get_peer_id(),
        );
        let peer_ids = placement.list_peer_ids(shard_id, "Active");
        let source_id = peer_ids
            .choose(&mut rand::rng())
            .context("no replica is active")?;
        let mut transfers = placement.shard_transfers.iter();
        let (operation, arguments) = match transfers
            .find(|transfer| transfer["shard_id"] == shard_id)
        {
            Some(transfer) if random_bool(0.15) => (
                "abort_transfer",
                json!({"shard_id": shard_id, "from_peer_id": transfer["from"], "to_peer_id": transfer["to"]}),
            ),
            None if peer_ids.len() > REPLICA_COUNT => (
                "drop_replica",
                json!({"shard_id": shard_id, "peer_id": source_id}),
            ),
            None if !peer_ids.contains(&target_id) => (
                "move_shard",
                json!({"shard_id": shard_id, "from_peer_id": source_id, "to_peer_id": target_id}),
            ),
            _ => return Ok(()),
        };
        let (path, body) = (
            format!("{COLLECTION_PATH}/cluster"),
            json!({operation: arguments}),
        );
        let response = self
            .choose_node()
            .send_request(Method::POST, &path, &body)
            .await;
        self.recorder.count_response(operation, &response);
        Ok(())
    }

    /// Restores a new snapshot into a new collection, and records the points of that collection as
    /// a read during the creation of the snapshot.
    async fn restore_collection(&self, index: u64) -> Result<()> {
        let creation = self.create_snapshot(COLLECTION_PATH);
        let (interval, snapshot_path) = self.recorder.measure_interval(creation).await;
        let (snapshot_path, target_path) = (snapshot_path?, format!("{COLLECTION_PATH}-{index}"));
        let node = self.choose_node();
        let restore = self.restore_snapshot(node, "restore", &snapshot_path, &target_path);
        if restore.await.is_ok()
            && let Ok(pages) =
                scan_collection(self.choose_node(), &target_path, self.get_used_keys()).await
        {
            self.recorder
                .count_response("scan of a restore", &Ok(Value::Null));
            for (keys, points) in pages {
                self.recorder.record_points(interval, keys, &points);
            }
        }
        self.delete_resource(&target_path).await?;
        self.delete_resource(&snapshot_path).await
    }

    /// Restores an outdated snapshot of a live shard, which must roll back no write.
    async fn seed_replica(&self) -> Result<()> {
        let shard_id = random_range(0..self.options.shard_count);
        let shard_path = format!("{COLLECTION_PATH}/shards/{shard_id}");
        let snapshot_path = self.create_snapshot(&shard_path).await?;
        sleep(RESTORE_INTERVAL).await;
        let node = self.choose_node();
        let _ = self
            .restore_snapshot(node, "restore of a live shard", &snapshot_path, &shard_path)
            .await;
        self.delete_resource(&snapshot_path).await
    }

    /// Returns the download path of the snapshot.
    async fn create_snapshot(&self, source_path: &str) -> Result<String> {
        let node = self.choose_node().with_long_timeout();
        let path = format!("{source_path}/snapshots");
        let response = node.send_request(Method::POST, &path, &Value::Null).await;
        self.recorder.count_response("snapshot", &response);
        let name: String = serde_json::from_value(response?["name"].take())?;
        Ok(format!("{path}/{name}"))
    }

    async fn restore_snapshot(
        &self,
        node: &NodeClient,
        operation: &'static str,
        snapshot_path: &str,
        target_path: &str,
    ) -> Response {
        let path = format!("{target_path}/snapshots/recover?wait=true");
        let body = json!({"location": format!("{}{snapshot_path}", node.url)});
        let node = node.with_long_timeout();
        let response = node.send_request(Method::PUT, &path, &body).await;
        self.recorder.count_response(operation, &response);
        response
    }

    pub(crate) async fn delete_resource(&self, path: &str) -> Result<()> {
        retry_until_success(|| async {
            match self
                .choose_node()
                .send_request(Method::DELETE, path, &Value::Null)
                .await
            {
                Ok(_) | Err(RequestError::Status(reqwest::StatusCode::NOT_FOUND, _)) => Ok(()),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }
}
