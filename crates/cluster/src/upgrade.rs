//! Raises the cluster version once all members support a higher one. See
//! `journal/decisions/format-versions.md`.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use liveshard_model::ClusterVersion;
use liveshard_shard_map::{Command, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Membership,
    identity::Identity,
    map_store::wait_for_map,
    metadata::{Refusal, Voter},
    stopped_upgrade::commit_minimum_version,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The response is whether the node accepts `version`.
#[derive(Serialize, Deserialize)]
struct ProposeVersion {
    version: ClusterVersion,
    /// Whether the node must first make its data directory unusable for releases without `version`.
    is_binding: bool,
}

impl Rpc for ProposeVersion {
    const NAME: &'static str = "cluster.propose_version";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = bool;
}

/// Returns the cluster version. No binding that precedes this request can still raise it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadFinalVersion;

impl Rpc for ReadFinalVersion {
    const NAME: &'static str = "cluster.read_final_version";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<ClusterVersion, Refusal>;
}

impl Voter {
    pub(crate) async fn read_final_version(&self) -> Result<ClusterVersion, Refusal> {
        if self.is_raising_version.load(SeqCst) {
            return Err(Refusal::new("it is raising the cluster version"));
        }
        // Decides the commands of earlier terms, and shows that no later term had begun.
        self.confirm_version().await?;
        Ok(self.membership.store.load_received_map().cluster_version)
    }
}

/// Runs on the metadata leader for one term, and never returns.
pub(crate) async fn drive_upgrade(voter: &Voter) {
    commit_minimum_version(voter).await;
    let store = &voter.membership.store;
    let mut maps = store.subscribe_received_map();
    loop {
        voter.is_raising_version.store(false, SeqCst);
        sleep(CHECK_INTERVAL).await;
        let is_outdated = |map: &ShardMap| map.cluster_version < ClusterVersion::LATEST;
        let map = wait_for_map(&mut maps, is_outdated).await;
        voter.is_raising_version.store(true, SeqCst);
        let Some(version) = voter.membership.bind_highest_version(&map).await else {
            continue;
        };
        // A node that has joined meanwhile may be unable to decode even a rejected command.
        let last_node_id = map.get_last_node_id();
        if store.load_received_map().get_last_node_id() == last_node_id {
            let command = Command::RaiseClusterVersion {
                version,
                last_node_id,
            };
            voter.commit_planned_command(command).await;
        }
    }
}

impl Membership {
    /// Returns the highest version above that of `map` that every member accepts, once all of them
    /// have made it binding.
    async fn bind_highest_version(&self, map: &ShardMap) -> Option<ClusterVersion> {
        let versions = (map.cluster_version.0 + 1..=ClusterVersion::LATEST.0).map(ClusterVersion);
        for version in versions.rev() {
            // No node loses its ability to downgrade unless all of them accept.
            if self.propose_version(map, version, false).await {
                let is_bound = self.propose_version(map, version, true).await;
                return is_bound.then_some(version);
            }
        }
        None
    }

    /// Returns whether every member accepts `version`.
    async fn propose_version(
        &self,
        map: &ShardMap,
        version: ClusterVersion,
        is_binding: bool,
    ) -> bool {
        let is_supported = map.nodes.keys().all(|&node_id| {
            let status = self.transport.get_peer_status(node_id);
            status.is_reachable && status.protocol_version >= Some(version)
        });
        let request = ProposeVersion {
            version,
            is_binding,
        };
        let calls = (map.nodes.keys())
            .map(|&node_id| timeout(REQUEST_TIMEOUT, self.transport.call(node_id, &request)));
        is_supported && (join_all(calls).await.iter()).all(|response| *response == Ok(Ok(true)))
    }

    /// Answers `ProposeVersion` until `exit` resolves. No write of the identity file is then in
    /// progress, so the caller may replace that file. Call it once.
    pub(crate) async fn accept_versions_until<T>(&self, exit: impl Future<Output = T>) -> T {
        let (sender, mut requests) = mpsc::channel(1);
        self.transport
            .register_handler(move |_, request: ProposeVersion| {
                let (response_sender, response) = oneshot::channel();
                let _ = sender.try_send((request, response_sender));
                async move { response.await.unwrap_or(false) }
            });
        tokio::pin!(exit);
        // An earlier process may have accepted a binding.
        let (mut may_be_bound, mut release_time) = (true, Instant::now() + CHECK_INTERVAL);
        loop {
            may_be_bound &= self.runtime.get_cluster_version() < ClusterVersion::LATEST;
            tokio::select! {
                biased;
                output = &mut exit => return output,
                Some((request, response_sender)) = requests.recv() => {
                    may_be_bound |= request.is_binding;
                    let _ = response_sender.send(self.accept_version(request).await);
                }
                () = sleep_until(release_time), if may_be_bound => {
                    may_be_bound = !self.release_binding().await;
                    release_time = Instant::now() + CHECK_INTERVAL / 2;
                }
            }
        }
    }

    /// Returns the data directory to the cluster version after a failed attempt to raise that
    /// version. No binding may be accepted meanwhile. Returns whether it succeeded.
    async fn release_binding(&self) -> bool {
        let map = self.store.load_received_map();
        let voter_ids = map.metadata_group.voters.iter().map(|voter| voter.node_id);
        let calls =
            voter_ids.map(async |id| self.transport.call(id, &ReadFinalVersion).await.ok()?.ok());
        let mut versions = FuturesUnordered::from_iter(calls).filter_map(std::future::ready);
        let Ok(Some(version)) = timeout(CHECK_INTERVAL, versions.next()).await else {
            return false;
        };
        let version = version.max(self.runtime.get_cluster_version());
        (Identity::lower_file_version(&self.runtime, version).await).is_ok()
    }

    async fn accept_version(&self, request: ProposeVersion) -> bool {
        let version = request.version;
        if request.is_binding {
            self.runtime.pass_failpoint("cluster.bind_version").await;
        }
        version <= self.options.max_cluster_version
            && (!request.is_binding
                || Identity::raise_file_version(&self.runtime, version)
                    .await
                    .inspect_err(|error| tracing::warn!(%error, %version, "cannot raise the version of the data directory"))
                    .is_ok())
    }
}
