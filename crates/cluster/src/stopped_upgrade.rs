//! Upgrades a stopped cluster whose version is below `ClusterVersion::MINIMUM`. See
//! `journal/decisions/minimum-cluster-version.md`.

use std::{collections::BTreeMap, time::Duration};

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use liveshard_model::{ClusterId, ClusterVersion, Error, NodeId, Result};
use liveshard_runtime::{Backoff, retry_on_full_disk};
use liveshard_shard_map::{Command, ShardMap};
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    ClusterOptions,
    discovery::{Announcement, PROBE_INTERVAL, Probe, ProbeResponse, probe_address},
    identity::Identity,
    lost_nodes::is_removal_committed,
    metadata::Voter,
};

/// A member that stops probing may have returned to its previous release.
const PROBE_LIFETIME: Duration = Duration::from_secs(10);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// An unreachable member may still run its previous release, and form a majority with a node that returns
/// to it from a disk image. So no data directory changes before every member runs this release, or the
/// operator has confirmed that it has stopped.
#[derive(Default)]
pub(crate) struct StoppedUpgrade {
    /// When the latest probe of each node expires. Those of older releases reach another handler.
    probe_expiry_times: Mutex<BTreeMap<(ClusterId, NodeId), Instant>>,
}

impl StoppedUpgrade {
    pub fn answer_probe(&self, Probe(sender): Probe) -> ProbeResponse {
        let (now, mut expiry_times) = (Instant::now(), self.probe_expiry_times.lock());
        expiry_times.retain(|_, expiry_time| now < *expiry_time);
        expiry_times.extend(
            sender.map(|sender| ((sender.cluster_id, sender.node_id), now + PROBE_LIFETIME)),
        );
        ProbeResponse::Joining
    }

    /// Makes the data directory unusable for releases below `ClusterVersion::MINIMUM`, before the node stores
    /// anything that they cannot decode. Fails without a change if a member of `map` runs below that version.
    pub async fn upgrade_data_directory(
        &self,
        options: &ClusterOptions,
        transport: &Transport,
        node_id: NodeId,
        map: &ShardMap,
    ) -> Result<()> {
        let runtime = transport.get_runtime();
        let (version, _) = Identity::read_with_version(runtime).await?;
        if version >= ClusterVersion::MINIMUM {
            return Ok(());
        }
        let mut log_time = Instant::now();
        loop {
            check_member_versions(transport, map, version).await?;
            let has_upgraded_member = probe_members(options, transport, node_id, map).await;
            let awaited_ids = self.list_awaited_members(options, node_id, map);
            if has_upgraded_member || awaited_ids.is_empty() {
                break;
            }
            if log_time.elapsed() >= LOG_INTERVAL {
                log_time = Instant::now();
                let node_ids = awaited_ids
                    .iter()
                    .chain(&options.stopped_peer_ids)
                    .join(",");
                tracing::warn!(
                    peer_ids = ?Vec::from_iter(awaited_ids.iter().map(|node_id| node_id.0)),
                    "the upgrade of the data directory waits until these peers run this release. If \
                     their processes have ended, restart this node with `--stopped-peers {node_ids}`"
                );
            }
            sleep(PROBE_INTERVAL).await;
        }
        retry_on_full_disk("upgrade the data directory", || {
            Identity::raise_file_version(runtime, ClusterVersion::MINIMUM)
        })
        .await?;
        tracing::info!(previous_version = %version, "upgraded the data directory");
        Ok(())
    }

    fn list_awaited_members(
        &self,
        options: &ClusterOptions,
        own_id: NodeId,
        map: &ShardMap,
    ) -> Vec<NodeId> {
        let (now, expiry_times) = (Instant::now(), self.probe_expiry_times.lock());
        (map.nodes.keys().copied())
            .filter(|&id| id != own_id && !is_removal_committed(map, id))
            .filter(|id| !options.stopped_peer_ids.contains(id))
            .filter(|&id| (expiry_times.get(&(map.cluster_id, id))).is_none_or(|time| *time <= now))
            .collect()
    }
}

async fn check_member_versions(
    transport: &Transport,
    map: &ShardMap,
    version: ClusterVersion,
) -> Result<()> {
    let checks = map.nodes.values().map(|node| async move {
        let address = &node.location.peer_address;
        (transport.check_peer_version(address).await).map_err(|error| {
            Error::InvalidInput(format!(
                "The data directory stays at cluster version {version}, because peer {} is running \
                 at {address}: {error}",
                node.id
            ))
        })
    });
    try_join_all(checks).await.map(drop)
}

/// Announces this node, also to the join addresses, since the members may have moved. Returns whether
/// one of them has completed this wait, and so answers as a member.
async fn probe_members(
    options: &ClusterOptions,
    transport: &Transport,
    node_id: NodeId,
    map: &ShardMap,
) -> bool {
    let probe = Probe(Some(Announcement {
        cluster_id: map.cluster_id,
        node_id,
        peer_address: options.location.peer_address.clone(),
        map_version: map.version,
    }));
    let addresses = (map.nodes.values().map(|node| &node.location.peer_address))
        .chain(&options.join_addresses)
        .unique();
    let probes = Vec::from_iter(addresses.map(|address| probe_address(transport, address, &probe)));
    (join_all(probes).await.iter()).any(|response| {
        matches!(response, Some(ProbeResponse::Member { announcement, .. })
            if announcement.cluster_id == map.cluster_id)
    })
}

/// Needs no acceptance from the members: each one that can connect has upgraded its data directory.
pub(crate) async fn commit_minimum_version(voter: &Voter) {
    let mut backoff = Backoff::for_foreground();
    while let map = voter.membership.store.load_received_map()
        && map.cluster_version < ClusterVersion::MINIMUM
    {
        (voter
            .membership
            .runtime
            .pass_failpoint("cluster.raise_to_minimum"))
        .await;
        let command = Command::RaiseClusterVersion {
            version: ClusterVersion::MINIMUM,
            last_node_id: map.get_last_node_id(),
        };
        voter.commit_planned_command(command).await;
        backoff.wait_for_retry().await;
    }
}
