//! Checks that an acknowledged restore neither undoes a write by filter nor is aborted by one.

use std::time::Duration;

use futures::future::join_all;
use liveshard_history::Key;
use liveshard_model::*;
use tokio::time::{Instant, timeout};

use super::{COLLECTION_NAME, Run, operator::REQUEST_TIMEOUT};
use crate::{FIRST_STATIC_KEY, Host, points::*};

const MAX_RESTORE_GAP_MS: u64 = 2000;
const MAX_WRITE_GAP_MS: u64 = 300;
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns `key` if its deletion was acknowledged.
async fn delete_by_filter(host: Host, name: String, key: Key) -> Option<Key> {
    let request = WriteRequest::Change {
        selector: PointSelector::Filter(create_key_filter(&[key])),
        change: PointChange::Delete,
    };
    let deletion = host.run_request(async move |node| node.write_points(&name, request).await);
    matches!(timeout(REQUEST_TIMEOUT, deletion).await, Ok(Ok(_))).then_some(key)
}

impl Run {
    pub(super) async fn check_restore_writes(&self) {
        for round in (0..).take_while(|_| self.scenario.writes_during_restores && self.is_active())
        {
            self.cluster.sleep_random_duration(MAX_RESTORE_GAP_MS).await;
            let name = format!("filtered{round}");
            let result = self.check_filtered_deletions(&name).await;
            tracing::info!(round, ?result, "writes during a restore");
            let _ = self
                .send_request(async move |node| node.delete_collection(&name, false).await)
                .await;
        }
    }

    async fn check_filtered_deletions(&self, name: &str) -> Result<()> {
        let id = self.begin_restore(name).await?;
        let (deadline, mut deleted_keys) = (Instant::now() + RESTORE_TIMEOUT, Vec::new());
        while self.cluster.load_latest_map().restores.contains_key(&id) && Instant::now() < deadline
        {
            let deletions = self.cluster.list_running_hosts().into_iter().map(|host| {
                let key = FIRST_STATIC_KEY + host.index as Key;
                delete_by_filter(host, name.into(), key)
            });
            deleted_keys.extend(join_all(deletions).await.into_iter().flatten());
            self.cluster.sleep_random_duration(MAX_WRITE_GAP_MS).await;
        }
        if let Some(restore) = self.cluster.load_latest_map().finished_restores.get(&id) {
            assert_ne!(
                restore.outcome,
                Err(Error::from_written_target(&restore.scope)),
                "a write aborted the acknowledged restore of `{name}`"
            );
        }
        let (name, ids) = (name.to_owned(), to_point_ids(&deleted_keys));
        let records = self
            .send_request(async move |node| {
                node.retrieve_points(&name, ids, Projection::default())
                    .await
            })
            .await?;
        assert_eq!(records, [], "G1: restore {id} undid acknowledged deletions");
        Ok(())
    }

    /// Restores a new snapshot into a new or an empty collection, without waiting for its files.
    async fn begin_restore(&self, name: &str) -> Result<RestoreId> {
        let scope = SnapshotScope::from_collection(COLLECTION_NAME);
        let snapshot = self
            .send_request(async |node| node.create_snapshot(scope, false).await)
            .await?;
        let input = RestoreInput::Location(format!(
            "http://host0/collections/{COLLECTION_NAME}/snapshots/{}",
            snapshot.expect("the creation is synchronous").name
        ));
        if self.simulation.generate_bool(0.5) {
            let (name, request) = (
                name.to_owned(),
                create_collection_request(self.scenario.shard_count, 3),
            );
            self.send_request(async move |node| node.create_collection(&name, request).await)
                .await?;
            self.cluster.sleep_random_duration(MAX_RESTORE_GAP_MS).await;
        }
        let scope = SnapshotScope::from_collection(name);
        let options = RestoreOptions {
            replication_factor: Some(3),
            is_asynchronous: true,
            ..RestoreOptions::default()
        };
        let id = self
            .send_request(async |node| node.restore_snapshot(scope, input, options).await)
            .await?;
        Ok(id.expect("a collection restore has an id"))
    }
}
