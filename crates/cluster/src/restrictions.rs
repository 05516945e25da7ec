//! Records the restrictions of the local shard replicas in the shard map, and releases them there (G8).
//! See `journal/decisions/old-disks.md`.

use std::time::Duration;

use itertools::Itertools;
use liveshard_model::{GlobalShardId, Result};
use liveshard_replication::Group;
use liveshard_shard_map::{Command, ShardMap};
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};

use crate::{Cluster, cluster::poll_until, map_store::wait_for_map};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// With fewer nodes, a dead one and a restarting one leave no metadata quorum to consult.
const MIN_NODE_COUNT: usize = 4;
/// How long a cutover waits for a restriction, which a full disk cannot store.
const CUTOVER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct StopProgress {
    requested: SetOnce<()>,
    finished: SetOnce<()>,
}

fn records_restrictions(map: &ShardMap) -> bool {
    map.nodes.len() >= MIN_NODE_COUNT
}

/// Whether the restriction of a voter of `global_shard_id` needs the report of a member that is no voter.
fn has_outdated_recipient(map: &ShardMap, global_shard_id: GlobalShardId) -> bool {
    map.get_shard(global_shard_id).is_some_and(|shard| {
        let losing_replicas = shard
            .iter_members()
            .filter(|member| !shard.replicas.contains(member));
        (losing_replicas.cartesian_product(&shard.replicas)).any(|(losing, voter)| {
            (map.get_restriction_record(voter.node_id)
                .restrictions
                .get(&voter.replica_id))
            .is_some_and(|restriction| restriction.recipient_ids.contains(&losing.replica_id))
        })
    })
}

impl Cluster {
    /// Waits up to `CUTOVER_TIMEOUT` until `group` can survive a power loss beside a dead voter.
    pub async fn wait_for_restriction(&self, group: &Group) {
        let is_recorded =
            || !records_restrictions(&self.load_map()) || !group.lacks_recorded_restriction();
        poll_until(CUTOVER_TIMEOUT, is_recorded).await;
    }

    /// Waits until no voter of `global_shard_id` would need the losing replica of its decided transfer
    /// after a power loss. Returns false after `CUTOVER_TIMEOUT`.
    pub async fn wait_for_current_recipients(&self, global_shard_id: GlobalShardId) -> bool {
        let update = self.wait_for_map(|map| !has_outdated_recipient(map, global_shard_id));
        timeout(CUTOVER_TIMEOUT, update).await.is_ok()
    }

    /// Lets the next process continue without a dead peer, also after a reboot. The local shard
    /// replicas acknowledge nothing afterwards. Has no deadline.
    pub async fn record_orderly_stop(&self) {
        if records_restrictions(&self.load_map()) {
            let _ = self.stop_progress.requested.set(());
            self.stop_progress.finished.wait().await;
        }
    }

    /// The only task that changes restrictions, so that each confirmation belongs to the latest plan.
    pub(crate) async fn maintain_restrictions(self) {
        loop {
            let is_stopping = self.stop_progress.requested.initialized();
            let result = self.synchronize_restrictions(is_stopping).await;
            if let Err(error) = &result {
                tracing::debug!(%error, "cannot record the restrictions of the local replicas");
            }
            if is_stopping && !matches!(result, Ok(false)) {
                let _ = self.stop_progress.finished.set(());
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns false if a restriction is not durable yet, and so not recorded.
    async fn synchronize_restrictions(&self, is_stopping: bool) -> Result<bool> {
        let replication = &self.client.replication;
        let mut groups = replication.list_groups();
        groups.retain(|group| replication.is_shard_replica(group.get_member()));
        if records_restrictions(&self.load_map())
            && groups
                .iter()
                .any(|group| group.needs_restriction(is_stopping))
        {
            // Without a metadata quorum, a restriction could be neither recorded nor released.
            self.client.read_version().await?;
            groups
                .iter()
                .for_each(|group| group.add_restriction(is_stopping));
        }
        let are_restrictions_durable = groups.iter().all(Group::has_durable_restrictions);
        self.commit_restrictions(&groups, is_stopping).await?;
        Ok(are_restrictions_durable)
    }

    async fn commit_restrictions(&self, groups: &[Group], is_stopping: bool) -> Result<()> {
        let (node_id, store) = (self.get_node_id(), &self.membership.store);
        let map = store.load_received_map();
        let record = map.get_restriction_record(node_id);
        let get_id = |group: &Group| group.get_member().replica_id;
        let plans = (groups.iter())
            .map(|group| {
                group.plan_restriction(record.restrictions.get(&get_id(group)), is_stopping)
            })
            .collect_vec();
        // A replica that is still opening keeps its restriction.
        let mut restrictions = record.restrictions.clone();
        restrictions.retain(|&id, _| {
            groups.iter().all(|group| get_id(group) != id) && !map.is_replica_retired(id)
        });
        for (group, plan) in groups.iter().zip(&plans) {
            restrictions.extend(
                plan.restriction
                    .clone()
                    .map(|restriction| (get_id(group), restriction)),
            );
        }
        if restrictions == record.restrictions && !plans.iter().any(|plan| plan.needs_commit) {
            return Ok(());
        }

        let mut maps = store.subscribe_received_map();
        tracing::debug!(
            ?restrictions,
            "recording the restrictions of the local replicas"
        );
        let command = Command::SetRestrictions {
            node_id,
            expected_version: record.version,
            restrictions,
        };
        let runtime = &self.membership.runtime;
        runtime.pass_failpoint("cluster.submit_restrictions").await;
        let outcome = self.client.submit_command(command).await?;
        wait_for_map(&mut maps, |map| map.version >= outcome.version).await;
        outcome.result?;
        for (group, plan) in groups.iter().zip(plans) {
            group.confirm_restriction(plan.restriction);
        }
        Ok(())
    }
}
