//! Snapshots and restores during faults. A snapshot is a read of all keys, whose result becomes
//! known when it is restored.

use std::time::Duration;

use liveshard_history::{Interval, Key, Write};
use liveshard_model::*;

use super::{COLLECTION_NAME, Run};
use crate::{FIRST_STATIC_KEY, points::*};

const MAX_STEP_GAP_MS: u64 = 2000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A key that no snapshot contains.
const CONCURRENT_KEY: Key = FIRST_STATIC_KEY - 1;

impl Run {
    pub(super) async fn check_snapshots(&self) {
        for index in (0..).take_while(|_| self.scenario.restores_snapshots && self.is_active()) {
            self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;
            let result = self.check_snapshot(&format!("restored{index}")).await;
            tracing::info!(index, ?result, "snapshot and restore");
        }
    }

    async fn check_snapshot(&self, target_name: &str) -> Result<()> {
        let get_scope = || SnapshotScope::from_collection(COLLECTION_NAME);
        let creation = self.send_request_with_timeout(REQUEST_TIMEOUT, |node| async move {
            node.create_snapshot(get_scope(), false).await
        });
        let (interval, result) = self.cluster.measure_interval(creation).await;
        let name = result?.expect("the creation is synchronous").name;
        self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;

        // A node resolves the URL of its cluster's snapshot without fetching it.
        let location = format!("http://host0/collections/{COLLECTION_NAME}/snapshots/{name}");
        let result = if self.simulation.generate_bool(0.3) {
            let shard_id = Some(ShardId(
                self.simulation
                    .generate_in_range(0..self.scenario.shard_count),
            ));
            self.restore_snapshot(
                SnapshotScope {
                    shard_id,
                    ..get_scope()
                },
                location,
            )
            .await
        } else {
            let result = self.check_restore(target_name, location, interval).await;
            let target_name = target_name.to_owned();
            let _ = self
                .send_request(
                    |node| async move { node.delete_collection(&target_name, false).await },
                )
                .await;
            result
        };
        let _ = self
            .send_request(|node| async move { node.delete_snapshot(get_scope(), &name).await })
            .await;
        result
    }

    async fn restore_snapshot(&self, scope: SnapshotScope, location: String) -> Result<()> {
        let (input, options) = (
            RestoreInput::Location(location),
            RestoreOptions {
                replication_factor: Some(3),
                ..RestoreOptions::default()
            },
        );
        self.send_request_with_timeout(REQUEST_TIMEOUT, |node| async move {
            node.restore_snapshot(scope, input, options).await.map(drop)
        })
        .await
    }

    /// Restores into the new collection `target_name`, in a race with a write to that collection.
    async fn check_restore(
        &self,
        target_name: &str,
        location: String,
        snapshot_interval: Interval,
    ) -> Result<()> {
        let write_point = async {
            self.cluster
                .sleep_random_duration(MAX_STEP_GAP_MS / 2)
                .await;
            let (name, request) = (
                target_name.to_owned(),
                create_write_request(&[CONCURRENT_KEY], Write::Upsert(1)),
            );
            self.send_request(|node| async move { node.write_points(&name, request).await })
                .await
        };
        let (restore_result, write_result) = tokio::join!(
            self.restore_snapshot(SnapshotScope::from_collection(target_name), location),
            write_point
        );

        let keys = [self.workload.list_keys(..), vec![CONCURRENT_KEY]].concat();
        let (name, ids) = (target_name.to_owned(), to_point_ids(&keys));
        let mut records = self
            .send_request(|node| async move {
                node.retrieve_points(&name, ids, create_full_projection())
                    .await
            })
            .await?;
        let written_record = records.pop_if(|record| to_key(record.id) == CONCURRENT_KEY);
        assert!(
            write_result.is_err() || written_record.is_some(),
            "G1: the restore of `{target_name}` rolled back an acknowledged write"
        );
        // A restore that failed may have taken effect, but never in part.
        if restore_result.is_ok() || !records.is_empty() {
            self.workload.record_snapshot(snapshot_interval, &records);
        }
        restore_result
    }
}
