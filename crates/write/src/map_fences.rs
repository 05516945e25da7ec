//! Makes shards refuse the requests of coordinators whose map is older than a change (G2).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_cluster::Cluster;
use liveshard_model::{Error, GlobalShardId, MapVersion, Tagged};
use liveshard_replica::ShardCommand;
use liveshard_routing::{CollectionError, ResolvedCollection};
use liveshard_runtime::{Runtime, Task};
use liveshard_shard_map::Collection;
use liveshard_transfer::Reconciler;
use tokio::time::{sleep, timeout};

use crate::proposal::{Proposer, propose_to_shard};

/// Leaves time to commit a rebind, which the controller aborts after 30 s.
const FENCE_TIMEOUT: Duration = Duration::from_secs(20);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);

/// Raises the minimum map version of every shard to `version`. Returns the shards that have not
/// confirmed it.
pub async fn fence_collection(
    proposer: &Proposer,
    collection: Arc<Collection>,
    version: MapVersion,
) -> Vec<(GlobalShardId, Error)> {
    commit_to_shards(
        proposer,
        collection,
        ShardCommand::RaiseMinimumMapVersion(version),
    )
    .await
}

/// Gives every shard the vector columns of `collection`. Returns the shards that have not confirmed them.
pub async fn commit_shard_schema(
    proposer: &Proposer,
    collection: Arc<Collection>,
) -> Vec<(GlobalShardId, Error)> {
    match collection.get_shard_schema().cloned() {
        Some(schema) => {
            commit_to_shards(
                proposer,
                collection,
                ShardCommand::SetSchema(Tagged(schema)),
            )
            .await
        }
        None => Vec::new(),
    }
}

async fn commit_to_shards(
    proposer: &Proposer,
    collection: Arc<Collection>,
    command: ShardCommand,
) -> Vec<(GlobalShardId, Error)> {
    let command = &command;
    let resolved = &ResolvedCollection::from_collection(collection);
    let proposals = resolved.collection.shards.iter().map(|shard| async move {
        let (shard_id, command) = (shard.key.shard_id, command.clone());
        let proposal = propose_to_shard(proposer, resolved, shard_id, command);
        let error = match timeout(FENCE_TIMEOUT, proposal).await {
            // `StaleMap` means here that the collection has been deleted.
            Ok(Ok(_) | Err(CollectionError::StaleMap { .. })) => return None,
            Ok(Err(CollectionError::Failed(error))) => error,
            Err(_) => Error::Unavailable(format!(
                "Shard {shard_id} of collection `{}` did not commit an entry within {FENCE_TIMEOUT:?}",
                resolved.collection.name
            )),
        };
        Some((shard.key, error))
    });
    join_all(proposals).await.into_iter().flatten().collect()
}

/// Proposes the fences and schemas that the shards led by this node lack, because their coordinator crashed or
/// the shard had no quorum. Also starts and ends the chains of their log archives.
pub async fn complete_fences(runtime: Runtime, cluster: Cluster, reconciler: Reconciler) {
    let mut proposals = BTreeMap::<GlobalShardId, Task<()>>::new();
    loop {
        sleep(SCAN_INTERVAL).await;
        runtime.pass_failpoint("write.complete_fences").await;
        proposals.retain(|_, task| !task.is_finished());
        let map = cluster.load_map();
        for (&key, replica) in reconciler.load_table().iter() {
            let version = map.get_minimum_map_version(key.collection_id);
            let schema_change = (map.collections.get(&key.collection_id))
                .and_then(|collection| replica.plan_schema_change(collection, map.version));
            let fence = (replica.get_minimum_map_version() < version)
                .then_some(ShardCommand::RaiseMinimumMapVersion(version));
            if let Some(command) =
                (schema_change.or(fence)).or_else(|| replica.plan_archive_change(&map))
                && !proposals.contains_key(&key)
                && replica.get_group().get_status().is_leader
            {
                let (group, cluster) = (replica.get_group().clone(), cluster.clone());
                let map = map.clone();
                let proposal = async move {
                    if let Ok(time) = cluster
                        .read_confirmed_stamp_time(&map, key.collection_id)
                        .await
                        && (time.is_some() || !command.is_chain_start())
                    {
                        let command = command.to_stamped_bytes(time, &map, key.collection_id);
                        drop(map);
                        drop(group.propose_command(None, command).await);
                    }
                };
                proposals.insert(key, runtime.spawn_task(proposal));
            }
        }
    }
}
