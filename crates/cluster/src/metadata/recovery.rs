//! Founds a new metadata group from the newest surviving map. See `journal/decisions/majority-loss.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_model::{Error, GlobalShardId, NodeId, RecoveryId, RecoveryOutcome, Result};
use liveshard_replication::{Configuration, LogSummary, Stage};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Replica, ShardMap, create_recovered_map};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{sleep, timeout},
};

use super::{Checkpoint, METADATA_TIMEOUT, find_absent_majority, logged_map::LoggedMap};
use crate::{
    Cluster, Membership,
    log_damage::{LogDamage, list_unusable_voters},
};

/// Lets a node that has just started connect to its peers, and lets the survivors exchange maps.
const CONNECT_DELAY: Duration = Duration::from_secs(1);
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = METADATA_TIMEOUT.saturating_mul(3);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum RecoveryCause {
    LostMajority {
        accepts_data_loss: bool,
    },
    /// This node is the only voter, and its log lacks a committed version.
    OutdatedLog,
}

#[derive(Serialize, Deserialize)]
struct RecoverMetadata {
    accepts_data_loss: bool,
}

impl Rpc for RecoverMetadata {
    const NAME: &'static str = "cluster.recover_metadata";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<RecoveryOutcome>;
}

#[derive(Serialize, Deserialize)]
struct InspectSurvivor;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Survivor {
    node_id: NodeId,
    map: Arc<ShardMap>,
    reachable_ids: BTreeSet<NodeId>,
    /// The effective configuration of each running shard replica.
    configurations: Vec<(GlobalShardId, Replica, Arc<Configuration>)>,
}

/// Returns the voters of each shard whose replicas have acted on a version after `map`. They may have
/// committed writes under a lost decision, so the new group must not decide otherwise. For a lost
/// transfer without a known decision, these are the old voters.
fn collect_logged_voters(
    map: &ShardMap,
    survivors: &[Survivor],
) -> BTreeMap<GlobalShardId, Vec<Replica>> {
    let reports = survivors
        .iter()
        .flat_map(|survivor| &survivor.configurations);
    let later_configurations = reports.filter_map(|(global_shard_id, replica, configuration)| {
        let origin = configuration.origin?;
        let shard = map.get_shard(*global_shard_id)?;
        let is_member = shard.find_member(replica.node_id) == Some(*replica);
        let voters = Vec::from_iter(configuration.voters.iter().map(|voter| Replica {
            replica_id: voter.replica_id,
            node_id: voter.node_id,
        }));
        // A replica acts only on a committed decision, whereas `map` can have an uncommitted one.
        let is_decision_superseded = shard.transfer.as_ref().is_some_and(|transfer| {
            configuration.get_stage(transfer.id) == Some(Stage::Finished)
                && (transfer.is_running() || shard.replicas != voters)
        });
        (is_member && (origin.map_version > map.version || is_decision_superseded))
            .then_some((origin.map_version, (*global_shard_id, voters)))
    });
    // The last entry of a shard replaces its earlier ones.
    later_configurations
        .sorted_by_key(|(map_version, _)| *map_version)
        .map(|(_, entry)| entry)
        .collect()
}

impl Rpc for InspectSurvivor {
    const NAME: &'static str = "cluster.inspect_survivor";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Survivor;
}

/// Returns `None` if the replica is not running.
#[derive(Serialize, Deserialize)]
struct SummarizeMetadataLog(Replica);

impl Rpc for SummarizeMetadataLog {
    const NAME: &'static str = "cluster.summarize_metadata_log";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Option<LogSummary>;
}

/// Fails while a shard replica of the node cannot report its configuration.
#[derive(Serialize, Deserialize)]
pub(super) struct InspectLogs {
    pub committed_map: Arc<ShardMap>,
    pub survivor_logs: Vec<LogSummary>,
}

impl Rpc for InspectLogs {
    const NAME: &'static str = "cluster.inspect_logs";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<(Survivor, Option<LoggedMap>)>;
}

impl Membership {
    /// Returns the shards whose replicas are open on `node_id`. Every supported release answers.
    pub(crate) async fn fetch_open_shards(
        &self,
        node_id: NodeId,
    ) -> Option<BTreeSet<GlobalShardId>> {
        let call = self.transport.call(node_id, &InspectSurvivor);
        let survivor = timeout(INSPECTION_TIMEOUT, call).await.ok()?.ok()?;
        Some(
            survivor
                .configurations
                .iter()
                .map(|(key, ..)| *key)
                .collect(),
        )
    }
}

impl Cluster {
    /// Replaces a metadata group that has lost its majority, and removes all unreachable nodes.
    pub async fn recover_metadata(&self, accepts_data_loss: bool) -> Result<RecoveryOutcome> {
        // Concurrent requests through different nodes reach the same founder.
        let founder_id = self
            .inspect_survivor()
            .reachable_ids
            .pop_first()
            .unwrap_or(self.get_node_id());
        self.call_survivor(founder_id, &RecoverMetadata { accepts_data_loss })
            .await?
    }

    pub(crate) fn register_recovery_handlers(&self) {
        let (transport, cluster) = (&self.membership.transport, self.clone());
        transport.register_handler(move |_, InspectSurvivor| {
            std::future::ready(cluster.inspect_survivor())
        });
        let cluster = self.clone();
        transport.register_handler(move |_, request| cluster.clone().inspect_logs(request));
        let replication = self.client.replication.clone();
        transport.register_handler(move |_, SummarizeMetadataLog(replica)| {
            let group = replication.find_group(replica.replica_id);
            async move { Some(group?.summarize_log().await) }
        });
        let (cluster, permits) = (self.clone(), Arc::new(Semaphore::new(1)));
        transport.register_handler(move |_, request| {
            cluster.clone().serve_recovery(permits.clone(), request)
        });
    }

    async fn serve_recovery(
        self,
        permits: Arc<Semaphore>,
        request: RecoverMetadata,
    ) -> Result<RecoveryOutcome> {
        let permit = permits
            .try_acquire_owned()
            .map_err(|_| Error::Unavailable("Another metadata recovery is in progress".into()))?;
        // A stored map must be published even if the caller disconnects.
        let (runtime, (sender, receiver)) = (self.membership.runtime.clone(), oneshot::channel());
        let task = runtime.spawn_task(async move {
            let cause = RecoveryCause::LostMajority {
                accepts_data_loss: request.accepts_data_loss,
            };
            let _ = sender.send(self.found_group(cause).await);
            drop(permit);
        });
        task.detach();
        receiver
            .await
            .map_err(|_| Error::UnknownOutcome("The peer stopped during the recovery".into()))?
    }

    pub(super) async fn found_group(&self, cause: RecoveryCause) -> Result<RecoveryOutcome> {
        sleep(CONNECT_DELAY).await;
        let survivors = self.list_survivors(cause).await?;
        if cause == RecoveryCause::OutdatedLog {
            let maps = survivors
                .iter()
                .map(|survivor| survivor.map.clone())
                .collect();
            self.check_forked_log(maps).await?;
        }
        let newest = survivors.iter().max_by_key(|survivor| survivor.map.version);
        let Survivor {
            node_id,
            map,
            reachable_ids,
            ..
        } = newest.expect("this node is a survivor");
        let voters = &map.metadata_group.voters;
        let damaged_ids = self.collect_log_damage().await;
        let unusable_ids = list_unusable_voters(&damaged_ids);
        let reachable_count = voters
            .iter()
            .filter(|voter| reachable_ids.contains(&voter.node_id))
            .filter(|voter| !unusable_ids.contains(&voter.node_id))
            .count();
        let is_majority_outdated = match &voters[..] {
            // A sole voter replaces its outdated log itself.
            [voter] => cause == RecoveryCause::OutdatedLog && voter.node_id == self.get_node_id(),
            _ => {
                cause != RecoveryCause::OutdatedLog
                    && damaged_ids.contains_key(&LogDamage::OutdatedMetadataLog)
            }
        };
        if 2 * reachable_count > voters.len()
            && !is_majority_outdated
            && !self.is_joint_majority_lost(map, reachable_ids).await
        {
            return Err(Error::InvalidInput(format!(
                "The metadata group has a majority: {reachable_count} of its {} voters are reachable",
                voters.len()
            )));
        }
        let request = InspectLogs {
            committed_map: map.clone(),
            survivor_logs: self.summarize_metadata_logs(map, reachable_ids).await?,
        };
        let calls = survivors
            .iter()
            .map(|survivor| self.fetch_logs(survivor, &request));
        let (survivors, logged_maps): (Vec<_>, Vec<_>) =
            try_join_all(calls).await?.into_iter().unzip();
        let (node_id, map) = (survivors.iter().zip(&logged_maps))
            .filter_map(|(survivor, logged)| Some((survivor, logged.as_ref()?)))
            .max_by_key(|(_, logged)| logged.entry_id)
            .map_or((node_id, map), |(survivor, logged)| {
                (&survivor.node_id, &logged.map)
            });
        let lost_ids = map
            .nodes
            .keys()
            .copied()
            .filter(|id| !reachable_ids.contains(id))
            .collect_vec();
        // The inspections can take seconds, in which a partition may have ended.
        let answering_id = self.find_answering_node(map, &lost_ids).await;
        let running_id = match answering_id.filter(|id| lost_ids.contains(id)) {
            Some(id) => Some(id),
            None => (self.list_survivors(cause).await?.into_iter())
                .flat_map(|survivor| survivor.reachable_ids)
                .find(|id| lost_ids.contains(id)),
        };
        if let Some(id) = running_id {
            return Err(Error::Unavailable(format!(
                "Peer {id} is running, and the recovery would remove it. Let it reconnect, or stop it"
            )));
        }
        let effects = format!(
            "continues from map version {} of peer {node_id}, loses all later metadata changes, and \
             permanently removes the peers [{}]",
            map.version,
            lost_ids.iter().join(", ")
        );
        if let RecoveryCause::LostMajority {
            accepts_data_loss: false,
        } = cause
        {
            return Err(Error::from_unaccepted_data_loss(&effects));
        }
        if cause == RecoveryCause::OutdatedLog
            && let Some(id) =
                (lost_ids.iter()).find(|&&id| !self.removal_requests.has_forced_request(id))
        {
            return Err(Error::Unavailable(format!(
                "Peer {id} is unreachable, and may have a newer shard map. Start it, or remove it \
                 with `liveshard remove {id} --force`"
            )));
        }

        tracing::warn!("the metadata recovery {effects}");
        let (runtime, store) = (&self.membership.runtime, &self.membership.store);
        let logged_voters = collect_logged_voters(map, &survivors);
        let map = Arc::new(create_recovered_map(
            map,
            self.get_node_id(),
            &lost_ids,
            &logged_voters,
            RecoveryId(runtime.generate_random_u64()),
        )?);
        // After an error the file may exist. Only a restart determines whether it does.
        let checkpoint = Checkpoint::from_founding_map(map.clone());
        let write = Backoff::for_background().retry_operation(
            || checkpoint.write_recovered_file(runtime),
            |error| error.kind() == ErrorKind::StorageFull,
        );
        if let Err(error) = write.await {
            runtime.stop_node(format!("cannot store the recovered shard map: {error}"));
        }
        runtime
            .pass_failpoint("cluster.publish_recovered_map")
            .await;
        (self.membership.knows_all_members).store(true, Ordering::SeqCst);
        store.receive_snapshot(map);
        self.read_linearizable_map().await?;
        Ok(RecoveryOutcome {
            source_node_id: Some(*node_id),
            removed_node_ids: lost_ids,
        })
    }

    /// Only a commit can abort a joint configuration, and it needs a majority of the new voters too.
    /// The map does not show whether the group has entered that configuration, or a later one.
    async fn is_joint_majority_lost(
        &self,
        map: &ShardMap,
        reachable_ids: &BTreeSet<NodeId>,
    ) -> bool {
        let voter_sets = self.collect_voter_sets(map).await;
        find_absent_majority(&voter_sets, |node_id| reachable_ids.contains(&node_id)).is_some()
            && self.read_linearizable_map().await.is_err()
    }

    /// Fails unless all survivors agree on who the survivors are, and so on one founder.
    async fn list_survivors(&self, cause: RecoveryCause) -> Result<Vec<Survivor>> {
        let (own_id, expected_ids) = (self.get_node_id(), self.inspect_survivor().reachable_ids);
        let calls = expected_ids
            .iter()
            .map(|&node_id| self.call_survivor(node_id, &InspectSurvivor));
        let survivors = try_join_all(calls).await?;
        if (cause != RecoveryCause::OutdatedLog && expected_ids.first() != Some(&own_id))
            || survivors
                .iter()
                .any(|survivor| survivor.reachable_ids != expected_ids)
        {
            let mut descriptions = survivors.iter().map(|survivor| {
                format!(
                    "peer {} reaches [{}]",
                    survivor.node_id,
                    survivor.reachable_ids.iter().join(", ")
                )
            });
            return Err(Error::Unavailable(format!(
                "The survivors do not agree on the reachable peers, or these have just changed: {}",
                descriptions.join("; ")
            )));
        }
        Ok(survivors)
    }

    /// Returns the members that `node_id` reaches.
    pub(crate) async fn fetch_reachable_ids(&self, node_id: NodeId) -> Result<BTreeSet<NodeId>> {
        Ok((self.call_survivor(node_id, &InspectSurvivor).await?).reachable_ids)
    }

    async fn summarize_metadata_logs(
        &self,
        map: &ShardMap,
        survivor_ids: &BTreeSet<NodeId>,
    ) -> Result<Vec<LogSummary>> {
        let mut logs = Vec::new();
        for &node_id in survivor_ids {
            if let Some(replica) = map.metadata_group.find_member(node_id) {
                let request = SummarizeMetadataLog(replica);
                logs.extend(self.call_survivor(node_id, &request).await?);
            }
        }
        Ok(logs)
    }

    async fn fetch_logs(
        &self,
        survivor: &Survivor,
        request: &InspectLogs,
    ) -> Result<(Survivor, Option<LoggedMap>)> {
        self.call_survivor(survivor.node_id, request).await?
    }

    async fn inspect_logs(self, request: InspectLogs) -> Result<(Survivor, Option<LoggedMap>)> {
        let InspectLogs {
            committed_map,
            survivor_logs,
        } = request;
        self.membership
            .store
            .receive_snapshot(committed_map.clone());
        let backoff = Backoff::for_foreground().with_timeout(METADATA_TIMEOUT);
        let survivor = backoff
            .retry_operation(|| self.inspect_loaded_survivor(), |_| true)
            .await?;
        let logged_map = self
            .read_logged_map(&committed_map, &survivor.reachable_ids, &survivor_logs)
            .await;
        // The recovery is also the remedy for a damaged metadata checkpoint.
        let logged_map = logged_map
            .inspect_err(|error| tracing::error!(%error, "cannot replay the metadata log"))
            .unwrap_or_default();
        Ok((survivor, logged_map))
    }

    /// Fails unless each shard replica that has a log and files reports its configuration.
    async fn inspect_loaded_survivor(&self) -> Result<Survivor> {
        let survivor = self.inspect_survivor();
        let (node_id, disk) = (survivor.node_id, self.membership.runtime.get_disk());
        let members = survivor.map.iter_node_members(node_id).collect_vec();
        for (collection, shard, replica) in members {
            let directory = PathBuf::from(format!("replicas/{}", replica.replica_id));
            if (survivor.configurations.iter()).all(|(_, reporter, _)| *reporter != replica)
                && self
                    .client
                    .replication
                    .get_purged_index(replica.replica_id)
                    .is_some()
                && disk.has_path(&directory).await?
            {
                return Err(Error::Unavailable(format!(
                    "Peer {node_id} has files of shard {} of collection `{}` that are still loading \
                     or are corrupt. Repeat the request later. To recover without them, move {} out \
                     of its data directory",
                    shard.key.shard_id,
                    collection.name,
                    directory.display()
                )));
            }
        }
        Ok(survivor)
    }

    fn inspect_survivor(&self) -> Survivor {
        let map = self.membership.store.load_received_map();
        let reachable_ids = map
            .nodes
            .keys()
            .copied()
            .filter(|&id| self.membership.is_reachable(id))
            .collect();
        let configurations = (map.iter_node_members(self.get_node_id()))
            .filter_map(|(_, shard, replica)| {
                let group = self.client.replication.find_group(replica.replica_id)?;
                Some((
                    shard.key,
                    replica,
                    group.get_status().effective_configuration,
                ))
            })
            .collect();
        Survivor {
            node_id: self.get_node_id(),
            map,
            reachable_ids,
            configurations,
        }
    }

    async fn call_survivor<R: Rpc>(&self, node_id: NodeId, request: &R) -> Result<R::Response> {
        let create_error = |cause| {
            Error::Unavailable(format!(
                "Peer {node_id} did not answer during the recovery: {cause}"
            ))
        };
        let response = timeout(
            CALL_TIMEOUT,
            self.membership.transport.call(node_id, request),
        )
        .await;
        response
            .map_err(|error| create_error(error.to_string()))?
            .map_err(|error| create_error(error.to_string()))
    }
}
