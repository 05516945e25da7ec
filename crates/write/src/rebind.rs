//! Unbinds names only after no coordinator can use their former binding (G2).

use std::collections::BTreeSet;

use futures::future::join_all;
use liveshard_cluster::MAJORITY_WINDOW;
use liveshard_model::{Error, GlobalShardId, MapVersion, NodeId, Result};
use liveshard_routing::{list_unconfirmed_nodes, wait_for_stored_map};
use liveshard_shard_map::{Command, Shard, ShardMap};
use tokio::time::sleep;

use crate::{map_fences::fence_collection, proposal::Proposer};

/// Commits a command that unbinds `names`, after `fence_rebind` has succeeded.
pub async fn rebind_names(
    proposer: &Proposer,
    names: Vec<String>,
    force: bool,
    create_command: impl FnOnce(MapVersion) -> Command,
) -> Result<()> {
    let cluster = &proposer.cluster;
    let rebind_version = cluster
        .submit_command(Command::BeginRebind { names })
        .await?;
    let result = match fence_rebind(proposer, rebind_version, force).await {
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
async fn fence_rebind(proposer: &Proposer, version: MapVersion, force: bool) -> Result<()> {
    let fences: Vec<_> = {
        let map = proposer.cluster.load_map();
        (map.pending_rebinds.get(&version).into_iter())
            .flat_map(|rebind| &rebind.collection_ids)
            .filter_map(|id| map.collections.get(id))
            .map(|collection| fence_collection(proposer, collection.clone(), version))
            .collect()
    };
    let failures = join_all(fences).await.concat();
    if failures.is_empty() {
        return confirm_recovered_shards(proposer, version).await;
    }
    let (_, error) = &failures[0];
    let (remedy, error) = if !force {
        let remedy = "Retry once it has a quorum, or add `force=true` if it is lost";
        (remedy.into(), error)
    } else if let Some(refusal) = find_skip_refusal(proposer, &failures).await {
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

/// A fence does not reach the replicas that `recover shard` has given up. They serve the old name
/// while the members that have missed the recovery are a node majority of their older map.
async fn confirm_recovered_shards(proposer: &Proposer, version: MapVersion) -> Result<()> {
    let map = proposer.cluster.load_map();
    let is_recovered = (map.pending_rebinds.get(&version).into_iter())
        .flat_map(|rebind| &rebind.collection_ids)
        .any(|&id| map.may_have_recovered_shard(id));
    // The recovery can have ended the count of a member that the older map counts.
    let is_sufficient = |ids: &BTreeSet<NodeId>| {
        let counted_ids = ids.iter().filter(|&&id| map.is_node_counted(id));
        counted_ids.count() > map.nodes.len() - ids.len()
    };
    if !is_recovered || wait_for_stored_map(&proposer.transport, &map, version, is_sufficient).await
    {
        return Ok(());
    }
    Err(Error::Unavailable(format!(
        "No name was changed, because the peers {:?} have not stored the change, and may still serve the \
         old name from the lost replicas of a recovered shard. Repair them, or stop them and run \
         `liveshard remove ID --force`",
        list_unconfirmed_nodes(&proposer.transport, &map).await
    )))
}

/// Returns a remedy and one of `failures` if a member may still serve the old name.
///
/// The removal of a shard's replicas does not rule that out. A single member that has missed it can
/// complete the node majority of an older map for the removed nodes, and use their replicas.
async fn find_skip_refusal<'a>(
    proposer: &Proposer,
    failures: &'a [(GlobalShardId, Error)],
) -> Option<(String, &'a Error)> {
    let map = proposer.cluster.load_map();
    let quorum_failure = (failures.iter())
        .find(|(key, _)| (map.get_shard(*key)).is_some_and(|shard| may_have_quorum(&map, shard)));
    let node_ids = list_unconfirmed_nodes(&proposer.transport, &map).await;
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
