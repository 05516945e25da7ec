//! Verifies the files of the replicas that a drop keeps, while the dropped one can still repair them.
//!
//! A move needs none of this, because its target verifies what it copies.

use std::{convert::Infallible, future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_model::{GlobalShardId, NodeId, Result, TransferId};
use liveshard_replica::ShardReplica;
use liveshard_runtime::{Backoff, BulkClass};
use liveshard_shard_map::{ShardMap, Transfer};
use liveshard_storage::ReplicaStore;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{context::Context, peer::call_peer};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_secs(1));

/// Whether the node has verified its replica since the drop began.
#[derive(Serialize, Deserialize)]
struct IsReplicaVerified(TransferId);

impl Rpc for IsReplicaVerified {
    const NAME: &'static str = "transfer.is_replica_verified";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = bool;
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    let handler = context.clone();
    (context.transport).register_handler(move |_, IsReplicaVerified(transfer_id)| {
        ready(handler.verified_drop_ids.lock().contains(&transfer_id))
    });
}

/// The replica of a removed node has no files to lose.
fn find_running_drop(map: &ShardMap, global_shard_id: GlobalShardId) -> Option<&Transfer> {
    let transfer = map.get_shard(global_shard_id)?.transfer.as_ref()?;
    (transfer.is_running()
        && transfer.added.is_none()
        && !map.is_node_removed(transfer.removed?.node_id))
    .then_some(transfer)
}

fn list_kept_node_ids(transfer: &Transfer) -> Vec<NodeId> {
    let replicas = transfer.compute_new_replicas();
    replicas.iter().map(|replica| replica.node_id).collect()
}

/// Each kept replica verifies itself, so a change of the leader repeats no read.
pub(crate) async fn verify_during_drops(context: &Context, replica: &ShardReplica) -> Infallible {
    let (cluster, global_shard_id) = (&context.cluster, replica.get_key());
    let find_drop_id = |map: &ShardMap| {
        let transfer = find_running_drop(map, global_shard_id)?;
        (list_kept_node_ids(transfer).contains(&cluster.get_node_id())).then_some(transfer.id)
    };
    loop {
        let map = cluster.wait_for_map(|map| find_drop_id(map).is_some());
        let transfer_id = find_drop_id(&*map.await).expect("the map has a drop");
        let _registration = scopeguard::guard((), |()| {
            context.verified_drop_ids.lock().remove(&transfer_id);
        });
        let verification = async {
            context
                .runtime
                .pass_failpoint("transfer.verify_kept_replica")
                .await;
            let mut backoff = Backoff::for_bulk_io();
            while let Err(error) = verify_files(replica.get_store()).await {
                tracing::warn!(%error, "a replica that a drop would keep has an unreadable file");
                backoff.wait_for_retry().await;
            }
            context.verified_drop_ids.lock().insert(transfer_id);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = cluster.wait_for_map(|map| find_drop_id(map) != Some(transfer_id)) => {}
            () = verification => {}
        }
    }
}

/// A file that fails becomes a suspect, which starts its repair and makes the replica `corrupt`.
pub(crate) async fn verify_files(store: &ReplicaStore) -> Result<()> {
    store.scrub_manifest().await?;
    // A file that a compaction replaces meanwhile must not keep its disk space.
    let files = Vec::from_iter(store.list_files().iter().map(Arc::downgrade));
    for file in files {
        if let Some(file) = file.upgrade() {
            file.verify_content(BulkClass::Snapshot).await?;
        }
    }
    Ok(())
}

/// If the shard has a running drop, waits until a majority of the kept replicas is verified.
pub(crate) async fn wait_for_verified_majority(context: &Context, global_shard_id: GlobalShardId) {
    let Some(transfer) = find_running_drop(&context.cluster.load_map(), global_shard_id).cloned()
    else {
        return;
    };
    let (request, node_ids) = (
        IsReplicaVerified(transfer.id),
        list_kept_node_ids(&transfer),
    );
    let wait_for_node = async |node_id| {
        let mut backoff = POLL_BACKOFF;
        while call_peer(&context.transport, node_id, &request, CALL_TIMEOUT).await != Ok(true) {
            backoff.wait_for_retry().await;
        }
    };
    let waits = FuturesUnordered::from_iter(node_ids.iter().copied().map(wait_for_node));
    // The replicas verify nothing once the dropped replica's node is removed.
    let is_obsolete = |map: &ShardMap| {
        find_running_drop(map, global_shard_id).is_none_or(|current| current.id != transfer.id)
    };
    tokio::select! {
        biased;
        _ = context.cluster.wait_for_map(is_obsolete) => {}
        _ = waits.take(node_ids.len() / 2 + 1).count() => {}
    }
}
