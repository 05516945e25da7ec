//! Records the fences of the local shard replicas in the shard map, and releases them there (G8).
//! See `journal/decisions/old-disks.md`.

use std::time::Duration;

use itertools::Itertools;
use liveshard_model::{Result, ShardKey};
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
/// How long a cutover waits for a fence, which a full disk cannot store.
const CUTOVER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct StopProgress {
    requested: SetOnce<()>,
    finished: SetOnce<()>,
}

fn records_fences(map: &ShardMap) -> bool {
    map.nodes.len() >= MIN_NODE_COUNT
}

/// Whether the fence of a voter of `shard_key` needs the report of a member that is no voter.
fn has_outdated_recipient(map: &ShardMap, shard_key: ShardKey) -> bool {
    map.get_shard(shard_key).is_some_and(|shard| {
        let losing_replicas = shard
            .iter_members()
            .filter(|member| !shard.replicas.contains(member));
        (losing_replicas.cartesian_product(&shard.replicas)).any(|(losing, voter)| {
            (map.get_fence_record(voter.node_id)
                .fences
                .get(&voter.replica_id))
            .is_some_and(|fence| fence.recipient_ids.contains(&losing.replica_id))
        })
    })
}

impl Cluster {
    /// Waits up to `CUTOVER_TIMEOUT` until `group` can survive a power loss beside a dead voter.
    pub async fn wait_for_fence(&self, group: &Group) {
        let is_recorded = || !records_fences(&self.load_map()) || !group.lacks_recorded_fence();
        poll_until(CUTOVER_TIMEOUT, is_recorded).await;
    }

    /// Waits until no voter of `shard_key` would need the losing replica of its decided transfer
    /// after a power loss. Returns false after `CUTOVER_TIMEOUT`.
    pub async fn wait_for_current_recipients(&self, shard_key: ShardKey) -> bool {
        let update = self.wait_for_map(|map| !has_outdated_recipient(map, shard_key));
        timeout(CUTOVER_TIMEOUT, update).await.is_ok()
    }

    /// Lets the next process continue without a dead peer, also after a reboot. The local shard
    /// replicas acknowledge nothing afterwards. Has no deadline.
    pub async fn record_orderly_stop(&self) {
        if records_fences(&self.load_map()) {
            let _ = self.stop_progress.requested.set(());
            self.stop_progress.finished.wait().await;
        }
    }

    /// The only task that changes fences, so that each confirmation belongs to the latest plan.
    pub(crate) async fn maintain_fences(self) {
        loop {
            let is_stopping = self.stop_progress.requested.initialized();
            let result = self.synchronize_fences(is_stopping).await;
            if let Err(error) = &result {
                tracing::debug!(%error, "cannot record the fences of the local replicas");
            }
            if is_stopping && !matches!(result, Ok(false)) {
                let _ = self.stop_progress.finished.set(());
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns false if a fence is not durable yet, and so not recorded.
    async fn synchronize_fences(&self, is_stopping: bool) -> Result<bool> {
        let replication = &self.client.replication;
        let mut groups = replication.list_groups();
        groups.retain(|group| replication.is_shard_replica(group.get_member()));
        if records_fences(&self.load_map())
            && groups.iter().any(|group| group.needs_fence(is_stopping))
        {
            // Without a metadata quorum, a fence could be neither recorded nor released.
            self.client.read_version().await?;
            groups.iter().for_each(|group| group.add_fence(is_stopping));
        }
        let are_fences_durable = groups.iter().all(Group::has_durable_fences);
        self.commit_fences(&groups, is_stopping).await?;
        Ok(are_fences_durable)
    }

    async fn commit_fences(&self, groups: &[Group], is_stopping: bool) -> Result<()> {
        let (node_id, store) = (self.get_node_id(), &self.membership.store);
        let map = store.load_received_map();
        let record = map.get_fence_record(node_id);
        let get_id = |group: &Group| group.get_member().replica_id;
        let plans = (groups.iter())
            .map(|group| group.plan_fence(record.fences.get(&get_id(group)), is_stopping))
            .collect_vec();
        // A replica that is still opening keeps its fence.
        let mut fences = record.fences.clone();
        fences.retain(|&id, _| {
            groups.iter().all(|group| get_id(group) != id) && !map.is_replica_retired(id)
        });
        for (group, plan) in groups.iter().zip(&plans) {
            fences.extend(plan.fence.clone().map(|fence| (get_id(group), fence)));
        }
        if fences == record.fences && !plans.iter().any(|plan| plan.needs_commit) {
            return Ok(());
        }

        let mut maps = store.subscribe_received_map();
        tracing::debug!(?fences, "recording the fences of the local replicas");
        let command = Command::SetFences {
            node_id,
            expected_version: record.version,
            fences,
        };
        let outcome = self.client.submit_command(command).await?;
        wait_for_map(&mut maps, |map| map.version >= outcome.version).await;
        outcome.result?;
        for (group, plan) in groups.iter().zip(plans) {
            group.confirm_fence(plan.fence);
        }
        Ok(())
    }
}
