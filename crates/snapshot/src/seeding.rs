//! Restores a replica of a live shard. This is an ordinary transfer with one more chunk source, so
//! it cannot lose a write, and it survives the loss of its seed.

use std::{sync::Arc, time::Duration};

use liveshard_model::{Error, GlobalShardId, Result};
use liveshard_routing::get_local_replica;
use liveshard_shard_map::{ShardMap, SnapshotContents};
use tokio::time::{sleep, timeout};

use crate::{lease::SnapshotLease, restore_coordinator::RestoreCoordinator};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the retention of an uploaded seed whose replica never catches up.
const SEEDING_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Adds a replica on this node unless it has one, and waits until that replica has caught up.
pub(crate) async fn seed_local_replica(
    restores: Arc<RestoreCoordinator>,
    global_shard_id: GlobalShardId,
    contents: SnapshotContents,
    lease: Option<SnapshotLease>,
    is_asynchronous: bool,
) -> Result<()> {
    let (seed, node_id) = (Arc::new(contents), restores.cluster.get_node_id());
    restores.repository.offer_seed(global_shard_id, &seed);
    let (cluster, map) = (
        &restores.cluster,
        restores.cluster.prepare_planning().await?,
    );
    if is_replica_expected(&restores, &map, global_shard_id) {
        drop(map);
    } else {
        let plan = cluster.observe_and_plan(map, move |planner| {
            planner.plan_seeded_replica(global_shard_id, node_id)
        });
        cluster.submit_command(plan.await?).await?;
    }
    let task = restores.runtime.clone().spawn_task(async move {
        let result = timeout(
            SEEDING_TIMEOUT,
            wait_for_replica(&restores, global_shard_id),
        )
        .await;
        drop((seed, lease));
        result.map_err(|_| {
            Error::UnknownOutcome(format!(
                "The replica on peer {node_id} has not caught up after {SEEDING_TIMEOUT:?}"
            ))
        })?
    });
    if is_asynchronous {
        task.detach();
        return Ok(());
    }
    task.await
}

/// Whether this node has a replica of the shard, or is the target of one of its transfers.
fn is_replica_expected(
    restores: &RestoreCoordinator,
    map: &ShardMap,
    global_shard_id: GlobalShardId,
) -> bool {
    let node_id = restores.cluster.get_node_id();
    map.get_shard(global_shard_id)
        .is_some_and(|shard| shard.find_replica(node_id).is_some())
        || (map.iter_undecided_transfers(global_shard_id))
            .any(|(_, request)| request.added_node_id == Some(node_id))
}

async fn wait_for_replica(
    restores: &RestoreCoordinator,
    global_shard_id: GlobalShardId,
) -> Result<()> {
    let node_id = restores.cluster.get_node_id();
    loop {
        let map = restores.cluster.load_map();
        if !is_replica_expected(restores, &map, global_shard_id) {
            return Err(Error::Unavailable(format!(
                "The transfer of shard {} to peer {node_id} was aborted",
                global_shard_id.shard_id
            )));
        }
        if map
            .get_shard(global_shard_id)
            .is_some_and(|shard| shard.find_replica(node_id).is_some())
            && get_local_replica(&restores.reconciler, global_shard_id)
                .is_some_and(|replica| replica.has_caught_up())
        {
            return Ok(());
        }
        drop(map);
        sleep(POLL_INTERVAL).await;
    }
}
