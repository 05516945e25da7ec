//! The check that a cluster without faults reaches a stable, fully replicated state.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{Payload, PointId};
use liveshard_replica::ShardReplica;
use liveshard_shard_map::{ControllerPolicy, Observations, Planner, Shard, ShardMap};
use tokio::time::{Instant, sleep};

use crate::{Host, RECOVERY_TIMEOUT, TestCluster};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The id, version, payload and vector of each point, in id order.
type ReplicaContent = Vec<(PointId, u64, Payload, Vec<f32>)>;

/// Returns `Err` with the formatted reason unless the condition holds.
macro_rules! require {
    ($condition:expr, $($reason:tt)+) => {
        if !$condition {
            return Err(format!($($reason)+));
        }
    };
}

impl TestCluster {
    /// Waits until the running hosts are ready and share a map with no change in progress or due,
    /// all replicas run on these hosts with the map's voters, and no retired file remains. Clients
    /// may be running. Panics with the unmet condition after [`RECOVERY_TIMEOUT`].
    pub async fn wait_for_convergence(&self) {
        poll_condition(async || self.check_convergence()).await;
    }

    /// Waits until the replicas of each shard hold the same points. No client may be writing.
    pub async fn wait_for_equal_replicas(&self) {
        poll_condition(async || {
            for shard in self.load_latest_map().iter_shards() {
                self.compare_replicas(shard).await?;
            }
            Ok(())
        })
        .await;
    }

    fn check_convergence(&self) -> Result<(), String> {
        let (map, hosts) = (self.load_latest_map(), self.list_running_hosts());
        require!(
            map.metadata_group.change.is_none(),
            "unfinished change of {:?}",
            map.metadata_group
        );
        for shard in map.iter_shards() {
            self.check_shard(shard)?;
        }
        require!(
            map.queued_transfers.is_empty(),
            "G6: queued {:?}",
            map.queued_transfers
        );
        require!(
            map.pending_rebinds.is_empty(),
            "pending {:?}",
            map.pending_rebinds
        );
        require!(
            map.restores.is_empty(),
            "unfinished restores {:?}",
            Vec::from_iter(map.restores.keys())
        );
        require!(map.splits.is_empty(), "unfinished {:?}", map.splits);
        for (id, snapshot) in &map.snapshots {
            require!(snapshot.publication.is_some(), "unfinished snapshot {id}");
        }
        for host in &hosts {
            let (name, version) = (
                host.machine.get_name(),
                host.load_map().map(|map| map.version),
            );
            require!(host.is_ready(), "{name} is not ready");
            require!(
                version == Some(map.version),
                "{name} has {version:?}, expected {:?}",
                map.version
            );
            require!(
                map.nodes.contains_key(&host.get_node_id()),
                "{name} is not a member"
            );
            assert_eq!(
                host.load_map().as_ref(),
                Some(&map),
                "{name} has a divergent map"
            );
            check_files(host, &map)?;
        }
        let is_stopped = |id: &&_| hosts.iter().all(|host| host.get_node_id() != **id);
        let observations = Observations {
            unreachable_durations: map
                .nodes
                .keys()
                .filter(is_stopped)
                .map(|&id| (id, Duration::MAX))
                .collect(),
            ..Observations::default()
        };
        let planner = Planner {
            map: &map,
            observations: &observations,
            policy: ControllerPolicy::default(),
        };
        let commands = planner.plan_commands();
        require!(
            commands.is_empty(),
            "the controller has not submitted {commands:?}"
        );
        Ok(())
    }

    fn check_shard(&self, shard: &Shard) -> Result<(), String> {
        require!(
            shard.transfer.is_none(),
            "G6: unfinished {:?}",
            shard.transfer
        );
        let expected_ids: BTreeSet<_> = shard
            .replicas
            .iter()
            .map(|replica| replica.replica_id)
            .collect();
        for (host, replica) in self.list_replicas(shard)? {
            let status = replica.get_group().get_status();
            let members = status.effective_configuration.list_members();
            let member_ids: BTreeSet<_> = members.map(|member| member.replica_id).collect();
            require!(
                status.has_caught_up && status.leader.is_some() && member_ids == expected_ids,
                "shard {} with the replicas {expected_ids:?} has {status:?} on {}",
                shard.key,
                host.machine.get_name()
            );
        }
        Ok(())
    }

    fn list_replicas(&self, shard: &Shard) -> Result<Vec<(Host, Arc<ShardReplica>)>, String> {
        let find_replica = |node_id| {
            let host = self.find_host(node_id)?;
            host.find_replica(shard.key).map(|replica| (host, replica))
        };
        (shard.replicas.iter())
            .map(|replica| {
                find_replica(replica.node_id)
                    .ok_or_else(|| format!("{replica:?} is not running in {shard:?}"))
            })
            .collect()
    }

    async fn compare_replicas(&self, shard: &Shard) -> Result<(), String> {
        let mut first_content = None;
        for (host, replica) in self.list_replicas(shard)? {
            let content = host
                .run_request(|_| read_content(replica))
                .await
                .map_err(|error| error.to_string())?;
            let expected = first_content.get_or_insert_with(|| content.clone());
            let index = content
                .iter()
                .zip(&*expected)
                .take_while(|(left, right)| left == right)
                .count();
            require!(
                content == *expected,
                "shard {} has {:?} on {}, but {:?} on its first replica",
                shard.key,
                content.get(index),
                host.machine.get_name(),
                expected.get(index)
            );
        }
        Ok(())
    }
}

async fn poll_condition(check_condition: impl AsyncFn() -> Result<(), String>) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while let Err(reason) = check_condition().await {
        assert!(
            Instant::now() < deadline,
            "no convergence within {RECOVERY_TIMEOUT:?}: {reason}"
        );
        sleep(POLL_INTERVAL).await;
    }
}

fn check_files(host: &Host, map: &ShardMap) -> Result<(), String> {
    let live_directories: Vec<PathBuf> = map
        .iter_node_members(host.get_node_id())
        .map(|(_, _, replica)| Path::new("replicas").join(replica.replica_id.to_string()))
        .chain(
            map.snapshots
                .keys()
                .map(|id| Path::new("snapshots").join(id.to_string())),
        )
        .collect();
    for directory in ["outdated", "replicas", "snapshots", "staging", "trash"] {
        for path in host.machine.get_disk().list_files(directory) {
            require!(
                live_directories
                    .iter()
                    .any(|directory| path.starts_with(directory)),
                "{} has leaked {}",
                host.machine.get_name(),
                path.display()
            );
        }
    }
    Ok(())
}

async fn read_content(replica: Arc<ShardReplica>) -> liveshard_model::Result<ReplicaContent> {
    let view = replica.get_store().load_view();
    let (ids, rows): (Vec<_>, Vec<_>) = view.iterate_points(None).unzip();
    let versions = rows.iter().map(|&row| view.get_version(row));
    let payloads = view.read_payloads(&rows).await?;
    let mut vectors = vec![Vec::new(); rows.len()];
    for column in view.iterate_vector_columns() {
        let (indexes, rows): (Vec<_>, Vec<_>) = rows
            .iter()
            .copied()
            .enumerate()
            .filter(|&(_, row)| column.get_rows().contains(row))
            .unzip();
        for (index, vector) in indexes
            .into_iter()
            .zip(column.read_vectors(&rows).await?.iter())
        {
            vectors[index].extend_from_slice(vector);
        }
    }
    Ok(itertools::izip!(ids, versions, payloads, vectors).collect())
}
