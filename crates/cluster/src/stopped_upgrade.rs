//! Upgrades a stopped cluster whose version is below `ClusterVersion::MINIMUM`. See
//! `journal/decisions/minimum-cluster-version.md`.

use futures::future::try_join_all;
use liveshard_model::{ClusterVersion, Error, Result};
use liveshard_runtime::{Backoff, retry_on_full_disk};
use liveshard_shard_map::{Command, ShardMap};
use liveshard_transport::Transport;

use crate::{identity::Identity, metadata::Voter};

/// Makes the data directory unusable for releases below `ClusterVersion::MINIMUM`, before the node stores
/// anything that they cannot decode. Fails without a change while a member of `map` runs below that version.
pub(crate) async fn upgrade_data_directory(transport: &Transport, map: &ShardMap) -> Result<()> {
    let runtime = transport.get_runtime();
    let (version, _) = Identity::read_with_version(runtime).await?;
    if version >= ClusterVersion::MINIMUM {
        return Ok(());
    }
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
    try_join_all(checks).await?;
    retry_on_full_disk("upgrade the data directory", || {
        Identity::raise_file_version(runtime, ClusterVersion::MINIMUM)
    })
    .await?;
    tracing::info!(previous_version = %version, "upgraded the data directory");
    Ok(())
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
