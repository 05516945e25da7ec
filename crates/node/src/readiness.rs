//! Decides whether a node reports itself as ready. See `journal/decisions/readiness.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_cluster::{Cluster, ConflictEffect};
use liveshard_model::{
    ClusterVersion, GlobalShardId, ReplicaId, ReplicaLag, ShardHealth, SpaceLevel, TransferId,
};
use liveshard_replication::Replication;
use liveshard_routing::{get_codebook, get_local_replica};
use liveshard_shard_map::{Planner, Replica, Shard};
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each check requests a report from every node.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After this many consecutive checks, an outage is no election and no reconnection.
const MIN_OUTAGE_CHECK_COUNT: usize = 10;
/// The controller repeats a rebuild without limit, also if no source has an intact copy of a file.
const MAX_REBUILD_ATTEMPT_COUNT: usize = 3;
/// Requests succeed without codebooks and peer statuses, but are slower and cost the peers more.
const WARMUP_TIMEOUT: Duration = Duration::from_secs(3);

/// The components whose state determines readiness.
pub(crate) struct ReadinessChecker {
    pub transport: Transport,
    pub cluster: Cluster,
    pub replication: Replication,
    pub storage: Arc<StorageContext>,
    pub reconciler: Reconciler,
}

/// Why a node is not ready. `/readyz` needs no key, so the text contains no name or address.
pub(crate) type Reason = &'static str;

/// Below `ClusterVersion::MINIMUM`, the shard map lacks the fields on which the guarantees rely.
pub(crate) fn check_cluster_version(cluster: &Cluster) -> Result<(), Reason> {
    if cluster.load_map().cluster_version < ClusterVersion::MINIMUM {
        return Err("it waits for a metadata quorum to raise the cluster version");
    }
    Ok(())
}

/// The conditions that apply during the whole life of the process, for load balancers.
pub(crate) fn check_serving(checker: &ReadinessChecker) -> Result<(), Reason> {
    let cluster = &checker.cluster;
    if !(checker.transport.get_peer_status(cluster.get_node_id())).is_healthy() {
        return Err("its disk does not respond");
    }
    if !cluster.has_node_majority() {
        return Err("it cannot reach a majority of the cluster's nodes");
    }
    check_cluster_version(&checker.cluster)?;
    match cluster.find_conflict(ConflictEffect::NotReady) {
        Some(_) => Err("another cluster lists its address"),
        None => Ok(()),
    }
}

/// Returns once a rolling restart may stop the next node: each local replica has caught up and does
/// not lag, is on a full disk, or belongs to a group that is unavailable although this node has done its part.
/// Each replica of a predecessor is rebuilt, or cannot be.
pub(crate) async fn wait_until_started(checker: &ReadinessChecker, report_reason: impl Fn(Reason)) {
    let warmup_deadline = Instant::now() + WARMUP_TIMEOUT;
    let (mut outage, mut rebuild_outage) = (OutageDetector::default(), OutageDetector::default());
    let mut attempts = RebuildAttempts::default();
    loop {
        let check_startup = async {
            check_serving(checker)?;
            if !is_warm(checker) && Instant::now() < warmup_deadline {
                return Err("it is connecting to its peers and loading codebooks");
            }
            let has_quorum = checker.cluster.read_linearizable_map().await.is_ok();
            check_metadata(checker, has_quorum)?;
            check_rebuilds(checker, has_quorum, &mut attempts, &mut rebuild_outage).await?;
            check_replicas(checker, &mut outage).await
        };
        match check_startup.await {
            Ok(()) => return,
            Err(reason) => report_reason(reason),
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn is_warm(checker: &ReadinessChecker) -> bool {
    let map = checker.cluster.load_map();
    let mut statuses =
        (map.nodes.keys()).map(|&node_id| checker.transport.get_peer_status(node_id));
    statuses.all(|status| status.is_reachable || status.is_down)
        && map.collections.values().all(|collection| {
            (collection.codebooks.keys())
                .all(|name| get_codebook(&checker.storage, collection, name).is_some())
        })
}

const UNCONFIRMED_DISK: Reason = "its peers have not confirmed that its disk is current";

/// A cached map may lack local replicas, so it suffices only while there is no metadata quorum.
fn check_metadata(checker: &ReadinessChecker, has_quorum: bool) -> Result<(), Reason> {
    let cluster = &checker.cluster;
    let map = cluster.load_map();
    let mut voters = map.metadata_group.voters.iter();
    let voter = voters.find(|voter| voter.node_id == cluster.get_node_id());
    let group = voter.and_then(|voter| checker.replication.find_group(voter.replica_id));
    match group.map(|group| group.get_status()) {
        _ if cluster.may_have_rolled_back_map() => Err(UNCONFIRMED_DISK),
        Some(status) if status.is_recovering => Err(UNCONFIRMED_DISK),
        Some(status) if status.has_caught_up => Ok(()),
        _ if voter.is_some() && has_quorum => Err("its metadata replica is catching up"),
        _ => Ok(()),
    }
}

/// Until the replicas of a lost disk are rebuilt, the stop of another node takes their majority.
async fn check_rebuilds(
    checker: &ReadinessChecker,
    has_quorum: bool,
    attempts: &mut RebuildAttempts,
    outage: &mut OutageDetector,
) -> Result<(), Reason> {
    let map = checker.cluster.load_map();
    let has_predecessor = |replicas: &[Replica]| {
        (replicas.iter()).any(|replica| checker.cluster.is_predecessor(replica.node_id))
    };
    let shards = map
        .iter_shards()
        .filter(|shard| has_predecessor(&shard.replicas))
        .filter(|shard| attempts.record_transfer(shard) <= MAX_REBUILD_ATTEMPT_COUNT);
    let global_shard_ids = Vec::from_iter(shards.map(|shard| shard.key));
    let is_voter_lost = has_predecessor(&map.metadata_group.voters);
    if global_shard_ids.is_empty() && !is_voter_lost {
        return Ok(());
    }
    let is_outage = move |planner: Planner| {
        let can_replace_voter = is_voter_lost
            && (planner.map.metadata_group.change.is_some()
                || planner.plan_voter_change().is_some());
        let can_rebuild = |shard: &Arc<Shard>| {
            planner.get_shard_health(shard) != ShardHealth::Unavailable
                && planner.find_placement_problem(shard).is_none()
        };
        let mut shards = global_shard_ids
            .iter()
            .filter_map(|&key| planner.map.get_shard(key));
        !has_quorum || !(can_replace_voter || shards.any(can_rebuild))
    };
    match outage.has_lasted(checker, is_outage).await {
        true => Ok(()),
        false => Err("the replicas of a removed node are being rebuilt"),
    }
}

/// The transfers that were observed per replica set. A completed one changes the set, so all but
/// the last were aborted.
#[derive(Default)]
struct RebuildAttempts(BTreeMap<Vec<ReplicaId>, BTreeSet<TransferId>>);

impl RebuildAttempts {
    /// Records the transfer of `shard`, and returns the number of attempts to change its replicas.
    fn record_transfer(&mut self, shard: &Shard) -> usize {
        let replica_ids = shard.replicas.iter().map(|replica| replica.replica_id);
        let transfer_ids = self.0.entry(replica_ids.collect()).or_default();
        let transfer =
            (shard.transfer.iter()).filter(|transfer| transfer.old_replicas == shard.replicas);
        transfer_ids.extend(transfer.map(|transfer| transfer.id));
        transfer_ids.len()
    }
}

async fn check_replicas(
    checker: &ReadinessChecker,
    outage: &mut OutageDetector,
) -> Result<(), Reason> {
    let (map, node_id) = (checker.cluster.load_map(), checker.cluster.get_node_id());
    let (mut lagging_keys, mut is_recovering, mut has_serving_replica) = (Vec::new(), false, false);
    for shard in map.iter_visible_shards() {
        let Some(member) = shard.find_replica(node_id) else {
            continue;
        };
        let replica = get_local_replica(&checker.reconciler, shard.key);
        match replica.map(|replica| replica.get_group().get_status()) {
            None if !checker.reconciler.has_failed_to_open(member.replica_id) => {
                return Err("it is loading its replicas");
            }
            Some(status) if status.is_recovering => {
                is_recovering = true;
                lagging_keys.push(shard.key);
            }
            Some(status) if status.has_caught_up => {
                has_serving_replica = true;
                let lag = checker.transport.get_replica_lag(member.replica_id);
                lagging_keys.extend((lag >= ReplicaLag::UNHEALTHY).then_some(shard.key));
            }
            _ => lagging_keys.push(shard.key),
        }
    }
    if lagging_keys.is_empty() {
        return Ok(());
    }
    // The leaders send no upsert to a full disk, so its replicas cannot catch up.
    let is_disk_full = !is_recovering && checker.storage.get_space_level() == SpaceLevel::Exhausted;
    let is_outage = move |planner: Planner| {
        (is_disk_full || are_shards_unavailable(planner, &lagging_keys))
            && (!is_recovering || (has_serving_replica && is_every_node_impaired(planner)))
    };
    match outage.has_lasted(checker, is_outage).await {
        true => Ok(()),
        false if is_recovering => Err(UNCONFIRMED_DISK),
        false => Err("its replicas are catching up"),
    }
}

fn are_shards_unavailable(planner: Planner, global_shard_ids: &[GlobalShardId]) -> bool {
    (global_shard_ids
        .iter()
        .filter_map(|&key| planner.map.get_shard(key)))
    .all(|shard| planner.get_shard_health(shard) == ShardHealth::Unavailable)
}

/// Whether each reachable node has a replica that cannot vote, so that none might be ready.
fn is_every_node_impaired(planner: Planner) -> bool {
    let observations = planner.observations;
    observations.replica_conditions.keys().all(|&node_id| {
        (planner.map.iter_shards()).any(|shard| {
            shard.find_replica(node_id).is_some()
                && !observations.is_reported_operational(node_id, shard.key)
        })
    })
}

#[derive(Default)]
struct OutageDetector {
    check_time: Option<Instant>,
    consecutive_count: usize,
}

impl OutageDetector {
    async fn has_lasted(
        &mut self,
        checker: &ReadinessChecker,
        is_outage: impl FnOnce(Planner) -> bool + Send + 'static,
    ) -> bool {
        if self.check_time.get_or_insert_with(Instant::now).elapsed() >= OUTAGE_CHECK_INTERVAL {
            let cluster = &checker.cluster;
            match cluster
                .observe_and_plan(cluster.load_map(), is_outage)
                .await
            {
                true => self.consecutive_count += 1,
                false => self.consecutive_count = 0,
            }
            self.check_time = Some(Instant::now());
        }
        self.consecutive_count >= MIN_OUTAGE_CHECK_COUNT
    }
}
