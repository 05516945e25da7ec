//! Unbinds names only after no coordinator can use their former binding (G2).

use std::sync::Arc;

use futures::future::join_all;
use liveshard_cluster::MAJORITY_WINDOW;
use liveshard_model::{Error, MapVersion, NodeId, Result, ShardKey};
use liveshard_shard_map::{Command, Shard, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{context::Context, map_fences::fence_collection, status::collect_reports};

/// Returns the node's id once it cannot use an older map, even after a restart.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmStoredMap(pub MapVersion);

impl Rpc for ConfirmStoredMap {
    const NAME: &'static str = "node.confirm_stored_map";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = NodeId;
}

pub(crate) async fn confirm_stored_map(context: Arc<Context>, request: ConfirmStoredMap) -> NodeId {
    context.cluster.wait_for_version(request.0).await;
    context.cluster.wait_until_map_is_cached().await;
    context.cluster.get_node_id()
}

/// Commits a command that unbinds `names`, after `fence_rebind` has succeeded.
pub(crate) async fn rebind_names(
    context: &Context,
    names: Vec<String>,
    force: bool,
    create_command: impl FnOnce(MapVersion) -> Command,
) -> Result<()> {
    let cluster = &context.cluster;
    let rebind_version = cluster
        .submit_command(Command::BeginRebind { names })
        .await?;
    let result = match fence_rebind(context, rebind_version, force).await {
        Ok(()) => cluster.submit_command(create_command(rebind_version)).await,
        Err(error) => Err(error),
    };
    if result.is_err() {
        // If this fails too, the controller aborts the rebind later.
        let _ = cluster
            .submit_command(Command::AbortRebind { rebind_version })
            .await;
    }
    result.map(drop)
}

/// Makes every shard of the rebind refuse maps older than `version`. A shard that does not respond
/// may have a quorum beyond a partition, so `force` skips it only if `find_skip_refusal` allows it.
async fn fence_rebind(context: &Context, version: MapVersion, force: bool) -> Result<()> {
    let fences: Vec<_> = {
        let map = context.cluster.load_map();
        (map.pending_rebinds.get(&version).into_iter())
            .flat_map(|rebind| &rebind.collection_ids)
            .filter_map(|id| map.collections.get(id))
            .map(|collection| fence_collection(context, collection.clone(), version))
            .collect()
    };
    let failures = join_all(fences).await.concat();
    let Some((_, error)) = failures.first() else {
        return Ok(());
    };
    let (remedy, error) = if !force {
        let remedy = "Retry once it has a quorum, or add `force=true` if it is lost";
        (remedy.into(), error)
    } else if let Some(refusal) = find_skip_refusal(context, &failures).await {
        refusal
    } else {
        // A removed node serves reads until its last heartbeats from the members have expired.
        sleep(MAJORITY_WINDOW).await;
        return Ok(());
    };
    Err(Error::Unavailable(format!(
        "No name was changed, because a shard could not record the change. {remedy}. {error}"
    )))
}

/// Returns a remedy and one of `failures` if a member may still serve the old name.
///
/// The removal of a shard's replicas does not rule that out. A single member that has missed it can
/// complete the node majority of an older map for the removed nodes, and use their replicas.
async fn find_skip_refusal<'a>(
    context: &Context,
    failures: &'a [(ShardKey, Error)],
) -> Option<(String, &'a Error)> {
    let map = context.cluster.load_map();
    let quorum_failure = (failures.iter())
        .find(|(key, _)| (map.get_shard(*key)).is_some_and(|shard| may_have_quorum(&map, shard)));
    let node_ids = list_unconfirmed_nodes(context, &map).await;
    let (_, error) = quorum_failure.or(failures.first())?;
    (!node_ids.is_empty()).then(|| {
        let remedy = format!(
            "Peers {node_ids:?} have not stored it either, and may still serve the old name. Repair \
             them, or stop them and run `liveshard remove ID --force`"
        );
        (remedy, error)
    })
}

/// Whether the nodes that have not been removed are a majority of the shard's replicas, now or
/// after its running transfer.
fn may_have_quorum(map: &ShardMap, shard: &Shard) -> bool {
    let mut next_replicas = shard.replicas.clone();
    if let Some(transfer) = shard
        .transfer
        .as_ref()
        .filter(|transfer| transfer.is_running())
    {
        next_replicas.retain(|&replica| Some(replica) != transfer.removed);
        next_replicas.extend(transfer.added);
    }
    [&shard.replicas, &next_replicas]
        .into_iter()
        .any(|replicas| {
            let remaining_replicas = replicas
                .iter()
                .filter(|replica| !map.is_node_removed(replica.node_id));
            2 * remaining_replicas.count() > replicas.len()
        })
}

/// Returns the ids of the members that may use an older map than `map`, and so may lack its pending
/// rebinds or answer the heartbeats of the nodes that it has removed.
async fn list_unconfirmed_nodes(context: &Context, map: &ShardMap) -> Vec<u64> {
    let node_ids = map.nodes.keys().copied().collect();
    let confirmed_ids = collect_reports(context, node_ids, ConfirmStoredMap(map.version)).await;
    (map.nodes.keys())
        .filter(|id| !confirmed_ids.contains(id))
        .map(|id| id.0)
        .collect()
}
