//! The controller loop on the metadata leader. It gathers observations, and proposes the commands
//! that `Planner` derives from them. A new leader starts it with no state.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_model::{GlobalShardId, MapVersion, NodeId, ShardHealth, TransferId};
use liveshard_runtime::Pool;
use liveshard_shard_map::{Command, NodeState, Observations, Planner, ShardMap};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Membership, crash_loops::CrashLoopDetector, majority_changes::collect_durable_versions,
    map_store::wait_for_map, metadata::Voter, reports::collect_reports,
    slow_replicas::SlowReplicaDetector, slow_transfers::SlowTransferDetector,
};

const PLAN_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
const STARTING_REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// After this node regains the majority, the other peers get this long to reconnect before their
/// downtime counts, because the outage may have been its own.
const RECONNECT_GRACE_PERIOD: Duration = Duration::from_millis(1500);
/// A rebind that is pending for this long is assumed to have lost its initiator.
const REBIND_TIMEOUT: Duration = Duration::from_secs(30);
/// A transfer is blocked once its shard has been unavailable for this long. It exceeds the age of a report.
const BLOCKED_TRANSFER_DELAY: Duration = Duration::from_secs(5);
const MIN_RACK_REPAIR_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// The failures of a shard without a transfer are discarded this long after its last backoff.
const FAILURE_RETENTION: Duration = Duration::from_secs(600);

pub(crate) async fn run_controller(voter: &Voter) {
    let membership = &*voter.membership;
    while voter.confirm_version().await.is_err() {
        sleep(PLAN_INTERVAL).await;
    }
    let collect_all_reports = || {
        let node_ids = membership.load_map().nodes.keys().copied().collect();
        collect_reports(membership, node_ids)
    };
    let reports = Mutex::new(collect_all_reports().await);
    let refresh_reports = async {
        loop {
            let _ = timeout(
                REPORT_INTERVAL,
                follow_starting_replicas(membership, &reports),
            )
            .await;
            *reports.lock() = collect_all_reports().await;
        }
    };
    let durable_versions = Mutex::default();
    tokio::join!(
        refresh_reports,
        collect_durable_versions(membership, &durable_versions),
        execute_plans(voter, &reports, &durable_versions)
    );
}

/// Refreshes the reports of the nodes on which a replica is starting, because drops wait for it.
async fn follow_starting_replicas(membership: &Membership, reports: &Mutex<Observations>) {
    loop {
        sleep(STARTING_REPORT_INTERVAL).await;
        let mut node_ids = reports.lock().list_starting_nodes(&membership.load_map());
        node_ids.retain(|&node_id| membership.is_healthy(node_id));
        let update = collect_reports(membership, node_ids).await;
        let mut reports = reports.lock();
        (reports.timed_out_node_ids).retain(|id| !update.replica_conditions.contains_key(id));
        reports.timed_out_node_ids.extend(update.timed_out_node_ids);
        reports.replica_conditions.extend(update.replica_conditions);
    }
}

async fn execute_plans(
    voter: &Voter,
    reports: &Mutex<Observations>,
    durable_versions: &Mutex<BTreeMap<NodeId, MapVersion>>,
) {
    let store = &voter.membership.store;
    let mut maps = store.subscribe_received_map();
    let mut controller = Controller::new(&voter.membership);
    loop {
        let map = store.load_received_map();
        let mut observations = reports.lock().clone();
        observations.map_versions = (map.nodes.keys())
            .map(|id| {
                (
                    *id,
                    durable_versions.lock().get(id).copied().unwrap_or_default(),
                )
            })
            .collect();
        observations.uncounted_node_id = *voter.uncounted_node_id.lock();
        let commands = controller.plan_commands(map.clone(), observations).await;
        let proposals = commands
            .into_iter()
            .map(|command| voter.commit_planned_command(command));
        join_all(proposals).await;
        let next_map = wait_for_map(&mut maps, |next_map| next_map.version > map.version);
        let _ = timeout(PLAN_INTERVAL, next_map).await;
    }
}

struct TargetFailures {
    consecutive_count: u32,
    retry_time: Instant,
}

struct Controller<'a> {
    membership: &'a Membership,
    previous_map: Arc<ShardMap>,
    /// The start of the current period with a node majority.
    majority_time: Instant,
    /// When this controller first saw each node and each pending rebind in the map.
    node_times: BTreeMap<NodeId, Instant>,
    rebind_times: BTreeMap<MapVersion, Instant>,
    /// The racks of the healthy nodes.
    racks: BTreeMap<NodeId, String>,
    /// The time of the latest change of `racks` or plan of a rack repair.
    rack_check_time: Instant,
    failures: BTreeMap<(GlobalShardId, NodeId), TargetFailures>,
    crash_loops: CrashLoopDetector,
    slow_replicas: SlowReplicaDetector,
    slow_transfers: SlowTransferDetector,
    /// Since when the shard of each running transfer has been unavailable.
    outage_times: BTreeMap<TransferId, Instant>,
}

impl<'a> Controller<'a> {
    fn new(membership: &'a Membership) -> Self {
        Self {
            membership,
            previous_map: membership.store.load_received_map(),
            majority_time: Instant::now(),
            node_times: BTreeMap::new(),
            rebind_times: BTreeMap::new(),
            racks: BTreeMap::new(),
            rack_check_time: Instant::now(),
            failures: BTreeMap::new(),
            crash_loops: CrashLoopDetector::new(membership.options.policy.rebuild_delay),
            slow_replicas: SlowReplicaDetector::new(membership.options.policy.rebuild_delay),
            slow_transfers: SlowTransferDetector::default(),
            outage_times: BTreeMap::new(),
        }
    }

    async fn plan_commands(
        &mut self,
        map: Arc<ShardMap>,
        mut observations: Observations,
    ) -> Vec<Command> {
        let has_majority = self.membership.has_node_majority();
        if !has_majority {
            self.majority_time = Instant::now();
        }
        update_first_seen_times(&mut self.node_times, map.nodes.keys());
        update_first_seen_times(&mut self.rebind_times, map.pending_rebinds.keys());
        self.record_failures(&map);
        observations.unreachable_durations = self.measure_downtimes(&map, &observations);
        observations.blocked_transfer_ids = self.list_blocked_transfers(&map, &observations);
        let get_lag = |replica_id| self.membership.transport.get_replica_lag(replica_id);
        observations.slow_replicas = self.slow_replicas.list_slow_replicas(&map, get_lag);
        observations.overdue_transfer_ids =
            (self.slow_transfers).list_overdue_transfers(&map, &observations.shard_byte_counts);
        observations.time_since_last_join =
            (self.node_times.values().max()).map_or(Duration::ZERO, Instant::elapsed);
        for (&key, failures) in &self.failures {
            let failure_counts = match Instant::now() < failures.retry_time {
                true => &mut observations.backoff_failure_counts,
                false => &mut observations.expired_failure_counts,
            };
            failure_counts.insert(key, failures.consecutive_count);
        }

        let policy = self.membership.options.policy;
        let is_rack_repair_due = self.poll_rack_repair(&map, &observations);
        let plan = move || {
            let planner = Planner {
                map: &map,
                observations: &observations,
                policy,
            };
            if has_majority {
                let mut commands = planner.plan_commands();
                if commands.is_empty() && is_rack_repair_due {
                    commands.extend(planner.plan_rack_repair());
                }
                return commands;
            }
            let mut commands = Vec::from_iter(planner.plan_majority_change_end());
            // An operator's removal of a node is exempt from G7.
            if (map.nodes.values()).any(|node| node.state == NodeState::Leaving) {
                commands.extend(planner.plan_voter_change());
            }
            commands
        };
        // A repair must not wait behind the index builds of the background pool.
        let mut commands = self
            .membership
            .runtime
            .run_blocking(Pool::Query, plan)
            .await;
        let expired_rebinds = (self.rebind_times.iter())
            .filter(|(_, start_time)| has_majority && start_time.elapsed() >= REBIND_TIMEOUT);
        commands.extend(
            expired_rebinds.map(|(&rebind_version, _)| Command::AbortRebind { rebind_version }),
        );
        commands
    }

    /// Returns true once per rebuild delay in which no node has failed, returned or changed its
    /// rack, so that the nodes of a rack are planned together.
    fn poll_rack_repair(&mut self, map: &ShardMap, observations: &Observations) -> bool {
        let racks = (map.nodes.values())
            .filter(|node| !observations.unreachable_durations.contains_key(&node.id))
            .map(|node| (node.id, node.location.get_rack().to_owned()));
        let is_changed = std::mem::replace(&mut self.racks, racks.collect()) != self.racks;
        let interval = MIN_RACK_REPAIR_INTERVAL.max(self.membership.options.policy.rebuild_delay);
        let is_due = self.rack_check_time.elapsed() >= interval;
        if is_changed || is_due {
            self.rack_check_time = Instant::now();
        }
        is_due && !is_changed
    }

    /// Downtime runs from the last heartbeat, so a change of the leader does not reset it.
    fn measure_downtimes(
        &mut self,
        map: &ShardMap,
        reports: &Observations,
    ) -> BTreeMap<NodeId, Duration> {
        let is_grace_period = self.majority_time.elapsed() < RECONNECT_GRACE_PERIOD;
        (self.crash_loops).retain_nodes(|id| !is_grace_period && map.nodes.contains_key(id));
        let downtimes = self
            .node_times
            .iter()
            .filter_map(|(&node_id, &first_seen_time)| {
                let status = self.membership.transport.get_peer_status(node_id);
                let downtime = if is_grace_period {
                    Duration::ZERO
                } else {
                    let is_loading = || reports.is_node_loading(map, node_id);
                    self.crash_loops.record_status(node_id, &status, is_loading);
                    (self.crash_loops.find_downtime(node_id))
                        .max(status.get_downtime())
                        .unwrap_or(first_seen_time.elapsed())
                };
                (!status.is_healthy()).then_some((node_id, downtime))
            });
        downtimes.collect()
    }

    fn list_blocked_transfers(
        &mut self,
        map: &ShardMap,
        observations: &Observations,
    ) -> BTreeSet<TransferId> {
        let planner = Planner {
            map,
            observations,
            policy: self.membership.options.policy,
        };
        let mut transfers = Vec::from_iter(map.iter_shards().filter_map(|shard| {
            shard.transfer.as_ref().filter(|transfer| {
                transfer.is_running() && planner.get_shard_health(shard) == ShardHealth::Unavailable
            })
        }));
        update_first_seen_times(
            &mut self.outage_times,
            transfers.iter().map(|transfer| &transfer.id),
        );
        transfers.retain(|transfer| {
            map.is_transfer_blocked(transfer)
                || self.outage_times[&transfer.id].elapsed() >= BLOCKED_TRANSFER_DELAY
        });
        transfers.iter().map(|transfer| transfer.id).collect()
    }

    /// Counts the transfers that have been retired without their target since the previous plan.
    fn record_failures(&mut self, map: &Arc<ShardMap>) {
        let previous_map = std::mem::replace(&mut self.previous_map, map.clone());
        for transfer in previous_map.iter_transfers() {
            let (Some(added), Some(shard)) =
                (transfer.added, map.get_shard(transfer.global_shard_id))
            else {
                continue;
            };
            if shard.replicas.contains(&added) {
                self.failures
                    .retain(|(global_shard_id, _), _| *global_shard_id != shard.key);
            } else if shard.find_member(added.node_id) != Some(added) {
                let key = (shard.key, added.node_id);
                let previous_count = self
                    .failures
                    .get(&key)
                    .map_or(0, |failures| failures.consecutive_count);
                let backoff = INITIAL_BACKOFF * (1 << previous_count.min(MAX_BACKOFF_EXPONENT));
                let failures = TargetFailures {
                    consecutive_count: previous_count + 1,
                    retry_time: Instant::now() + backoff,
                };
                self.failures.insert(key, failures);
            }
        }
        let retried_shards: BTreeSet<_> = (self.failures.iter())
            .filter(|(_, failures)| failures.retry_time.elapsed() < FAILURE_RETENTION)
            .map(|(&(global_shard_id, _), _)| global_shard_id)
            .collect();
        self.failures.retain(|(global_shard_id, node_id), _| {
            (map.get_shard(*global_shard_id)).is_some_and(|shard| {
                shard.transfer.is_some() || retried_shards.contains(&shard.key)
            }) && map.nodes.contains_key(node_id)
        });
    }
}

fn update_first_seen_times<'a, K: Ord + Copy + 'a>(
    times: &mut BTreeMap<K, Instant>,
    keys: impl Iterator<Item = &'a K>,
) {
    let now = Instant::now();
    *times = keys
        .map(|key| (*key, times.get(key).copied().unwrap_or(now)))
        .collect();
}
