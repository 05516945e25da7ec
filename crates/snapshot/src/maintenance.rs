//! Level-triggered loops that finish or clean up what a crashed or cancelled request left behind.
//! They are separate tasks, so a slow disk delays no restore decision.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_replica::ShardCommand;
use liveshard_shard_map::{ShardMap, Snapshot, SnapshotCommand};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    coordinator::SnapshotCoordinator, history::run_hash_pruning, majority_timer::MajorityTimer,
    restore_coordinator::RestoreCoordinator, restore_driver::drive_restore,
    restore_progress::is_node_down_for, server::SnapshotServer,
};

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
const DIRECTORY_SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// An unpublished snapshot retains files on other nodes only this long after its owner fails.
const OWNER_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn start_maintenance(
    server: &Arc<SnapshotServer>,
    snapshots: &Arc<SnapshotCoordinator>,
    restores: &Arc<RestoreCoordinator>,
) {
    let (runtime, majority) = (
        &snapshots.runtime,
        MajorityTimer::start(&snapshots.runtime, &snapshots.cluster),
    );
    runtime
        .spawn_task(drive_restores(restores.clone(), majority.clone()))
        .detach();
    runtime
        .spawn_task(run_hash_pruning(server.clone()))
        .detach();
    runtime.spawn_task(unseal_shards(restores.clone())).detach();
    runtime
        .spawn_task(delete_abandoned_snapshots(snapshots.clone(), majority))
        .detach();
    runtime
        .spawn_task(delete_snapshot_directories(snapshots.clone()))
        .detach();
}

async fn drive_restores(restores: Arc<RestoreCoordinator>, majority: Arc<MajorityTimer>) {
    let (mut maps, mut tasks) = (restores.cluster.subscribe_map(), BTreeMap::new());
    loop {
        let map = maps.borrow_and_update().clone();
        let is_driver = restores.cluster.is_first_reachable_node(&map);
        tasks.retain(|id, _| is_driver && map.restores.contains_key(id));
        for (&id, restore) in map.restores.iter().filter(|_| is_driver) {
            let start_task = || {
                restores.runtime.spawn_task(drive_restore(
                    restores.clone(),
                    restore.clone(),
                    majority.clone(),
                ))
            };
            tasks.entry(id).or_insert_with(start_task);
        }
        drop(map);
        let _ = timeout(SCAN_INTERVAL, maps.changed()).await;
    }
}

/// Unseals the shards that this node leads, once the map shows that their restore was aborted.
async fn unseal_shards(restores: Arc<RestoreCoordinator>) {
    loop {
        sleep(SCAN_INTERVAL).await;
        let mut proposals = Vec::new();
        for (&key, replica) in restores.reconciler.load_table().iter() {
            if let Some(id) = replica.get_seal()
                && let map = restores.cluster.load_map()
                && id <= map.version
                && !map.restores.contains_key(&id)
                && map
                    .get_shard(key)
                    .is_some_and(|shard| shard.restored_version.is_none())
                && replica.get_group().get_status().is_leader
            {
                let (group, command) = (
                    replica.get_group().clone(),
                    ShardCommand::Unseal(id).to_bytes(),
                );
                proposals.push(async move { group.propose_command(None, command).await });
            }
        }
        let _ = timeout(SCAN_INTERVAL, join_all(proposals)).await;
    }
}

async fn delete_abandoned_snapshots(
    snapshots: Arc<SnapshotCoordinator>,
    majority: Arc<MajorityTimer>,
) {
    let start_time = Instant::now();
    let is_abandoned = |map: &ShardMap, snapshot: &Snapshot| match snapshot.owner_node_id {
        _ if snapshot.publication.is_some() => false,
        id if id == snapshots.cluster.get_node_id() => !snapshots
            .leased_snapshot_names
            .lock()
            .contains(&snapshot.name),
        id => {
            is_node_down_for(
                &snapshots.transport,
                &snapshots.cluster,
                id,
                start_time,
                OWNER_TIMEOUT,
            ) && majority.has_majority_for(OWNER_TIMEOUT)
                && snapshots.cluster.is_first_reachable_node(map)
        }
    };
    let find_abandoned_id = || {
        let map = &snapshots.cluster.load_map();
        let mut snapshots = map.snapshots.iter();
        let entry = snapshots.find(|(id, snapshot)| {
            is_abandoned(map, snapshot) && map.find_snapshot_reader(**id).is_none()
        });
        entry.map(|(&id, _)| id)
    };
    loop {
        sleep(SCAN_INTERVAL).await;
        // The map may be stale, so the command itself refuses to delete a published snapshot.
        while let Some(id) = find_abandoned_id() {
            let command = SnapshotCommand::DeleteSnapshot {
                id,
                is_published: false,
            };
            if let Err(error) = snapshots.cluster.submit_command(command.into()).await {
                tracing::debug!(snapshot_id = %id, %error, "cannot delete an abandoned snapshot");
                break;
            }
        }
    }
}

async fn delete_snapshot_directories(snapshots: Arc<SnapshotCoordinator>) {
    loop {
        sleep(DIRECTORY_SCAN_INTERVAL).await;
        if let Err(error) = snapshots.repository.collect_garbage().await {
            tracing::warn!(%error, "cannot delete the files of a snapshot");
        }
    }
}
