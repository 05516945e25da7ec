//! Level-triggered loops that finish or clean up what a crashed or cancelled request left behind.
//! They are separate tasks, so a slow disk delays no restore decision.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_replica::ShardCommand;
use liveshard_shard_map::{ShardMap, Snapshot, SnapshotCommand};
use tokio::time::{Instant, sleep, timeout};

use super::{
    history::run_hash_pruning, majority_timer::MajorityTimer, restore_driver::drive_restore,
    restore_progress::is_silent,
};
use crate::context::Context;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
const DIRECTORY_SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// An unpublished snapshot retains files on other nodes only this long after its owner fails.
const OWNER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn start_tasks(context: &Arc<Context>) {
    let (runtime, majority) = (&context.runtime, MajorityTimer::start(context));
    runtime
        .spawn_task(drive_restores(context.clone(), majority.clone()))
        .detach();
    runtime
        .spawn_task(run_hash_pruning(context.clone()))
        .detach();
    runtime.spawn_task(unseal_shards(context.clone())).detach();
    runtime
        .spawn_task(delete_abandoned_snapshots(context.clone(), majority))
        .detach();
    runtime
        .spawn_task(delete_snapshot_directories(context.clone()))
        .detach();
}

/// The reachable node with the lowest id does the work that belongs to no particular node.
fn is_responsible(context: &Context, map: &ShardMap) -> bool {
    let mut lower_nodes = map.nodes.range(..context.cluster.get_node_id());
    !lower_nodes.any(|(&node_id, _)| context.transport.get_peer_status(node_id).is_reachable)
}

async fn drive_restores(context: Arc<Context>, majority: Arc<MajorityTimer>) {
    let (mut maps, mut tasks) = (context.cluster.subscribe_map(), BTreeMap::new());
    loop {
        let map = maps.borrow_and_update().clone();
        let is_driver = is_responsible(&context, &map);
        tasks.retain(|id, _| is_driver && map.restores.contains_key(id));
        for (&id, restore) in map.restores.iter().filter(|_| is_driver) {
            let start_task = || {
                context.runtime.spawn_task(drive_restore(
                    context.clone(),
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
async fn unseal_shards(context: Arc<Context>) {
    loop {
        sleep(SCAN_INTERVAL).await;
        let mut proposals = Vec::new();
        for (&key, replica) in context.reconciler.load_table().iter() {
            if let Some(id) = replica.get_seal()
                && let map = context.cluster.load_map()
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

async fn delete_abandoned_snapshots(context: Arc<Context>, majority: Arc<MajorityTimer>) {
    let start_time = Instant::now();
    let is_abandoned = |map: &ShardMap, snapshot: &Snapshot| match snapshot.owner_node_id {
        _ if snapshot.publication.is_some() => false,
        id if id == context.cluster.get_node_id() => !context
            .leased_snapshot_names
            .lock()
            .contains(&snapshot.name),
        id => {
            is_silent(&context, id, start_time, OWNER_TIMEOUT)
                && majority.has_majority_for(OWNER_TIMEOUT)
                && is_responsible(&context, map)
        }
    };
    let find_abandoned_id = |map: &ShardMap| {
        let mut snapshots = map.snapshots.iter();
        let entry = snapshots.find(|(id, snapshot)| {
            is_abandoned(map, snapshot) && map.find_snapshot_reader(**id).is_none()
        });
        entry.map(|(&id, _)| id)
    };
    loop {
        sleep(SCAN_INTERVAL).await;
        let abandoned_id = find_abandoned_id(&context.cluster.load_map());
        // The map may be stale, so the command itself refuses to delete a published snapshot.
        if let Some(id) = abandoned_id
            && let command = (SnapshotCommand::DeleteSnapshot {
                id,
                is_published: false,
            })
            && let Err(error) = context.cluster.submit_command(command.into()).await
        {
            tracing::debug!(snapshot_id = %id, %error, "cannot delete an abandoned snapshot");
        }
    }
}

async fn delete_snapshot_directories(context: Arc<Context>) {
    loop {
        sleep(DIRECTORY_SCAN_INTERVAL).await;
        if let Err(error) = context.repository.collect_garbage().await {
            tracing::warn!(%error, "cannot delete the files of a snapshot");
        }
    }
}
