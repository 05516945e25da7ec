//! The handle through which a node reads and changes the shard map.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::{Error, GlobalShardId, MapVersion, NodeId, Result};
use liveshard_replication::{Group, Replication};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Command, ShardMap, WorkingReplicas, check_size_limits};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    Membership, ReplicaReport,
    identity::Predecessor,
    lost_nodes::RemovalRequests,
    majority_delegation::MajorityDelegation,
    majority_probes::run_majority_probes,
    map_store::wait_for_map,
    metadata::{Client, METADATA_TIMEOUT, ReplicaHost},
    reports,
    restrictions::StopProgress,
    unknown_voters::CurrentMap,
};

/// One per node. Clones are cheap and share all state.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) membership: Arc<Membership>,
    pub(crate) client: Arc<Client>,
    pub(crate) removal_requests: Arc<RemovalRequests>,
    /// When this node began to verify the replicas that each unfinished removal keeps.
    pub(crate) verification_times: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    pub(crate) stop_progress: Arc<StopProgress>,
    majority_delegation: Arc<MajorityDelegation>,
    pub(crate) clock: Arc<crate::ClusterClock>,
}

/// Why the node cannot continue under its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The node must stop. The text is for the operator.
    Removed(String),
    /// The node's disk is outdated, or it has founded a second cluster (G8). When it is started
    /// again with the same arguments, it joins as a new incarnation.
    Rejoin,
}

impl Cluster {
    /// Starts the tasks of the metadata group, which run until the node stops. Waits for no peer.
    pub fn start(membership: Membership, replication: Replication) -> Self {
        let membership = Arc::new(membership);
        let removal_requests = Arc::<RemovalRequests>::default();
        replication.set_map_evidence(CurrentMap {
            membership: membership.clone(),
            removal_requests: removal_requests.clone(),
        });
        let client = Arc::new(Client::new(membership.clone(), replication));
        let cluster = Self {
            membership: membership.clone(),
            client: client.clone(),
            removal_requests,
            verification_times: Arc::default(),
            stop_progress: Arc::default(),
            majority_delegation: MajorityDelegation::start(&membership),
            clock: crate::ClusterClock::start(&membership),
        };
        cluster.identify_earlier_replicas();
        let runtime = &membership.runtime;
        runtime
            .spawn_task(ReplicaHost::new(client.clone()).run_replicas())
            .detach();
        runtime.spawn_task(client.serve_read_batches()).detach();
        runtime
            .spawn_task(run_majority_probes(membership.clone()))
            .detach();
        runtime
            .spawn_task(cluster.clone().reclaim_outdated_files())
            .detach();
        runtime
            .spawn_task(cluster.clone().search_for_unknown_members())
            .detach();
        if let Some(markers) = membership.options.peer_markers.clone() {
            runtime
                .spawn_task(cluster.clone().mark_first_peers(markers))
                .detach();
        }
        runtime
            .spawn_task(cluster.clone().maintain_restrictions())
            .detach();
        runtime
            .spawn_task(cluster.clone().resume_announced_removals())
            .detach();
        runtime
            .spawn_task(cluster.clone().rejoin_after_fork())
            .detach();
        runtime
            .spawn_task(cluster.clone().replace_outdated_log())
            .detach();
        runtime
            .spawn_task(cluster.clone().verify_ignored_peers())
            .detach();
        runtime
            .spawn_task(cluster.clone().record_last_peers())
            .detach();
        cluster.register_logged_map_handler();
        cluster.register_log_damage_handler();
        cluster.register_recovery_handlers();
        cluster.register_configuration_handler();
        cluster.register_removal_handler();
        cluster.register_description_handler();
        cluster.register_disk_wait_handler();
        let server = cluster.clone();
        membership
            .transport
            .register_join_handler(move |request| server.clone().admit_node(request));
        cluster
    }

    pub fn get_node_id(&self) -> NodeId {
        self.membership.node_id
    }

    /// Returns the node's published map, which may be stale. Never blocks.
    pub fn load_map(&self) -> Arc<ShardMap> {
        self.membership.load_map()
    }

    /// Follows `load_map`. A receiver can skip versions.
    pub fn subscribe_map(&self) -> watch::Receiver<Arc<ShardMap>> {
        self.membership.store.subscribe_map()
    }

    /// Waits without a deadline for a published map that satisfies `is_expected`.
    pub async fn wait_for_map(&self, is_expected: impl Fn(&ShardMap) -> bool) -> Arc<ShardMap> {
        let map = self.load_map();
        if is_expected(&map) {
            return map;
        }
        drop(map);
        wait_for_map(&mut self.subscribe_map(), is_expected).await
    }

    /// Waits without a deadline for a published map of `version` or later.
    pub async fn wait_for_version(&self, version: MapVersion) -> Arc<ShardMap> {
        self.wait_for_map(|map| map.version >= version).await
    }

    /// Waits without a deadline until the disk has every map version that has been received.
    pub async fn wait_until_map_is_cached(&self) {
        self.membership.store.wait_until_cached().await;
    }

    /// Returns a published map that includes every change committed before this call. Concurrent
    /// calls share one request. Fails with `Error::Unavailable` without a metadata quorum.
    pub async fn read_linearizable_map(&self) -> Result<Arc<ShardMap>> {
        let version = self.client.read_version().await?.version;
        self.wait_for_committed_version(version)
            .await
            .map_err(Error::Unavailable)
    }

    /// Commits `command` at most once, across retries and failovers, and returns its version. On
    /// success, and if `apply_command` rejects it, `load_map` is at least that recent afterwards.
    ///
    /// Except for membership commands, it calls `require_node_majority`.
    pub async fn submit_command(&self, command: Command) -> Result<MapVersion> {
        // An operator has given these nodes up, whichever shard needs them.
        let is_unconditional = matches!(
            command,
            Command::RemoveNode { force: true, .. } | Command::RemoveLostNodes(_)
        );
        let guard = (!is_unconditional).then(WorkingReplicas::default);
        self.submit_with_guard(command, guard).await
    }

    /// With a `guard`, submits a `Command::Guarded`.
    pub(crate) async fn submit_with_guard(
        &self,
        command: Command,
        guard: Option<WorkingReplicas>,
    ) -> Result<MapVersion> {
        let is_membership_command = matches!(
            command,
            Command::JoinNode(_)
                | Command::SetNodeLocation { .. }
                | Command::RemoveNode { .. }
                | Command::RemoveLostNodes(_)
                | Command::RecoverShard { .. }
        );
        if !is_membership_command {
            self.require_node_majority().await?;
        }
        check_size_limits(&self.load_map(), &command)?;
        let command = match guard {
            Some(guard) => command.with_guard(guard),
            None => command,
        };
        let outcome = self.client.submit_command(command).await?;
        let publication = self.wait_for_committed_version(outcome.version).await;
        outcome.result?;
        publication.map_err(Error::UnknownOutcome)?;
        Ok(outcome.version)
    }

    /// The reachable node with the lowest id does the work that belongs to no particular node.
    pub fn find_first_reachable_node(&self, map: &ShardMap) -> NodeId {
        let mut lower_ids = map.nodes.range(..self.get_node_id()).map(|(&id, _)| id);
        (lower_ids.find(|&id| self.membership.transport.get_peer_status(id).is_reachable))
            .unwrap_or(self.get_node_id())
    }

    pub fn is_first_reachable_node(&self, map: &ShardMap) -> bool {
        self.find_first_reachable_node(map) == self.get_node_id()
    }

    async fn wait_for_committed_version(
        &self,
        version: MapVersion,
    ) -> Result<Arc<ShardMap>, String> {
        timeout(METADATA_TIMEOUT, self.wait_for_version(version))
            .await
            .map_err(|_| {
                let node_id = self.get_node_id();
                format!(
                    "Peer {node_id} did not receive the committed map version {version} within \
                 {METADATA_TIMEOUT:?}"
                )
            })
    }

    /// Returns the running metadata replica of this node.
    pub(crate) fn find_metadata_group(&self) -> Option<Group> {
        let map = self.membership.store.load_received_map();
        let member = map.metadata_group.find_member(self.get_node_id())?;
        self.client.replication.find_group(member.replica_id)
    }

    pub fn is_node_reachable(&self, node_id: NodeId) -> bool {
        self.membership.is_reachable(node_id)
    }

    /// Whether this node has heard from a majority of the cluster's members in the last two
    /// seconds (G7). Cheap enough for every write.
    pub fn has_node_majority(&self) -> bool {
        self.membership.has_node_majority()
    }

    /// Returns whether `has_node_majority` becomes true within `max_duration`.
    pub async fn wait_for_node_majority(&self, max_duration: Duration) -> bool {
        poll_until(max_duration, || self.has_node_majority()).await
    }

    /// Fails with `Error::Unavailable` unless the node majority answers heartbeats that are sent after
    /// this call (G7). Retries while `has_node_majority` holds. A node that has just started or
    /// resumed gets a few heartbeat intervals to establish that. Afterwards, a pause of this machine
    /// does not make the cluster's time earlier than this call.
    pub async fn require_node_majority(&self) -> Result<()> {
        const GRACE_PERIOD: Duration = Duration::from_millis(400);
        const CHECK_INTERVAL: Duration = Duration::from_millis(100);
        let confirm_majority = async {
            let mut backoff = Backoff::for_foreground().with_timeout(METADATA_TIMEOUT);
            while !backoff.is_expired() && self.wait_for_node_majority(GRACE_PERIOD).await {
                if let Some(round) = self.majority_delegation.confirm_majority().await {
                    self.clock.compare_peer_times(&round.unix_times);
                    return true;
                }
                backoff.wait_for_retry().await;
            }
            false
        };
        // Rounds that are running when the heartbeats expire must not postpone the grace period.
        let wait_for_expiry = async {
            loop {
                sleep(CHECK_INTERVAL).await;
                if !self.wait_for_node_majority(GRACE_PERIOD).await {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            is_confirmed = confirm_majority => if is_confirmed { return Ok(()) },
            () = wait_for_expiry => {}
        }
        Err(Error::Unavailable(format!(
            "Peer {} refuses writes: it cannot reach a majority of the cluster's peers",
            self.get_node_id()
        )))
    }

    /// Supplies a report of each running replica. Call it once. Both functions run every few seconds
    /// and must not block. `estimate_replica_memory` has an entry for each replica that is charged.
    pub fn set_report_source(
        &self,
        describe_replicas: impl Fn() -> BTreeMap<GlobalShardId, ReplicaReport> + Send + Sync + 'static,
        estimate_replica_memory: impl Fn() -> BTreeMap<GlobalShardId, u64> + Send + Sync + 'static,
    ) {
        let Membership {
            runtime, transport, ..
        } = &*self.membership;
        reports::register_handler(
            runtime,
            transport,
            describe_replicas,
            estimate_replica_memory,
        );
    }

    /// Resolves when the node must stop or restart. Exactly one task awaits it.
    pub async fn wait_for_exit(&self) -> Exit {
        let cause = self.wait_for_exit_cause();
        match self.membership.accept_versions_until(cause).await {
            Ok(predecessor) => {
                self.membership.replace_identity(predecessor).await;
                Exit::Rejoin
            }
            Err(message) => Exit::Removed(message),
        }
    }

    /// Returns the predecessor of the node's next incarnation, or why it can have none.
    async fn wait_for_exit_cause(&self) -> Result<Predecessor, String> {
        let node_id = self.get_node_id();
        tokio::select! {
                    biased;
                    _ = self.wait_for_map(|map| map.is_node_removed(node_id)) => {
                        if !self.membership.has_displaced_successor().await {
                            return Err(format!(
                                "Peer {node_id} has been removed from its cluster, or replaced by a node \
                                 with the same address. To join as a new peer, start with an empty data \
                                 directory"
                            ));
                        }
                    }
                    () = self.client.replication.wait_for_rollback_detection() => {}
                    message = self.maintain_location() => return Err(message),
                    predecessor = self.resolve_conflicts() => return Ok(predecessor),
        }
        Ok(self.membership.create_predecessor())
    }
}

/// Returns whether `condition` held within `max_duration`.
pub(crate) async fn poll_until(max_duration: Duration, condition: impl Fn() -> bool) -> bool {
    const POLL_INTERVAL: Duration = Duration::from_millis(10);
    for _ in 0..max_duration.as_millis() / POLL_INTERVAL.as_millis() {
        if condition() {
            return true;
        }
        sleep(POLL_INTERVAL).await;
    }
    condition()
}
