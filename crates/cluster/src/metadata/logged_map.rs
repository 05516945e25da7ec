//! Replays the metadata log of a survivor. Without a quorum, a restarted voter cannot tell which of
//! its entries are committed, so it applies none of them.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_model::{ClusterVersion, MapVersion, NodeId, Result};
use liveshard_replication::{LogId, LogSummary};
use liveshard_shard_map::{Command, ShardMap, apply_command};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Checkpoint, recovery::InspectLogs};
use crate::{Cluster, Membership};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the map that the whole metadata log produces, if it is above this version. Since protocol version 5.
#[derive(Serialize, Deserialize)]
struct FetchLoggedMap(MapVersion);

impl Rpc for FetchLoggedMap {
    const NAME: &'static str = "cluster.fetch_logged_map";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Option<Arc<ShardMap>>>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct LoggedMap {
    /// The entry that produced `map`.
    pub entry_id: LogId,
    pub map: Arc<ShardMap>,
}

/// The map of a checkpoint, and the entries that follow it.
struct StoredLog {
    map: Arc<ShardMap>,
    commands: Vec<(LogId, Command)>,
}

impl Membership {
    /// Returns the distinct maps above `map` that the logs of the reachable metadata replicas produce. Each
    /// committed command is in one of them. Returns `None` unless a majority of the voters has answered.
    pub(crate) async fn collect_logged_maps(
        &self,
        map: &Arc<ShardMap>,
    ) -> Option<Vec<Arc<ShardMap>>> {
        let mut members = Vec::from_iter(map.metadata_group.iter_members());
        members.retain(|member| self.is_reachable(member.node_id));
        let calls = (members.iter())
            .map(|member| timeout(CALL_TIMEOUT, self.fetch_logged_map(member.node_id, map)));
        let (mut logged_maps, mut voter_count) = (Vec::new(), 0);
        for (member, response) in members.iter().zip(join_all(calls).await) {
            if let Ok(Some(logged_map)) = response {
                voter_count += usize::from(map.metadata_group.voters.contains(member));
                logged_maps.extend(logged_map.filter(|map| !logged_maps.contains(map)));
            }
        }
        (2 * voter_count > map.metadata_group.voters.len()).then_some(logged_maps)
    }

    /// The outer `None` is a failure.
    async fn fetch_logged_map(
        &self,
        node_id: NodeId,
        map: &Arc<ShardMap>,
    ) -> Option<Option<Arc<ShardMap>>> {
        if self.supports_version(node_id, ClusterVersion::V5) {
            let request = FetchLoggedMap(map.version);
            return self.transport.call(node_id, &request).await.ok()?.ok();
        }
        let request = InspectLogs {
            committed_map: map.clone(),
            survivor_logs: Vec::new(),
        };
        let (_, logged_map) = self.transport.call(node_id, &request).await.ok()?.ok()?;
        Some(logged_map.map(|logged_map| logged_map.map))
    }
}

impl Cluster {
    pub(crate) fn register_logged_map_handler(&self) {
        let cluster = self.clone();
        (self.membership.transport).register_handler(move |_, FetchLoggedMap(version)| {
            let cluster = cluster.clone();
            async move { Ok((cluster.replay_whole_log().await?).filter(|map| map.version > version)) }
        });
    }

    /// Returns the last successor of `committed_map` that the local metadata log produces.
    pub(super) async fn read_logged_map(
        &self,
        committed_map: &ShardMap,
        survivor_ids: &BTreeSet<NodeId>,
        survivor_logs: &[LogSummary],
    ) -> io::Result<Option<LoggedMap>> {
        Ok(self
            .read_log()
            .await?
            .and_then(|StoredLog { map, commands }| {
                replay_commands(map, commands, committed_map, survivor_ids, survivor_logs)
            }))
    }

    /// Returns the map that the whole local metadata log produces.
    pub(super) async fn replay_whole_log(&self) -> io::Result<Option<Arc<ShardMap>>> {
        Ok(self.read_log().await?.map(|StoredLog { map, commands }| {
            (commands.iter()).fold(map, |map, (_, command)| {
                apply_command(&map, command).map_or(map, Arc::new)
            })
        }))
    }

    async fn read_log(&self) -> io::Result<Option<StoredLog>> {
        let Some(checkpoint) = Checkpoint::read_file(&self.membership.runtime).await? else {
            return Ok(None);
        };
        let entries = (self.client.replication)
            .read_stored_commands(checkpoint.replica.replica_id, checkpoint.to_initial_state())
            .await?;
        let commands = (entries.iter())
            .map(|(id, command)| Ok((*id, postcard::from_bytes(command)?)))
            .collect::<postcard::Result<Vec<_>>>()
            .map_err(io::Error::other)?;
        Ok(Some(StoredLog {
            map: checkpoint.map,
            commands,
        }))
    }
}

fn replay_commands(
    mut map: Arc<ShardMap>,
    commands: Vec<(LogId, Command)>,
    committed_map: &ShardMap,
    survivor_ids: &BTreeSet<NodeId>,
    survivor_logs: &[LogSummary],
) -> Option<LoggedMap> {
    let mut last_entry_id = None;
    let recorded_version = (commands.iter())
        .filter_map(|(_, command)| match command {
            Command::RecordCommittedVersion(version) => Some(*version),
            _ => None,
        })
        .fold(committed_map.version, Ord::max);
    for (entry_id, command) in commands {
        // A later leader has replaced this part of the log.
        if map.version == committed_map.version && *map != *committed_map {
            return None;
        }
        let Ok(next_map) = apply_command(&map, &command) else {
            continue;
        };
        // A survivor keeps its id, and with it the replicas that may be the only copies.
        if survivor_ids.iter().any(|&id| next_map.is_node_removed(id)) {
            break;
        }
        // A later leader may have overwritten a deletion and accepted writes, and a restarted
        // survivor cannot tell. The operator can repeat a deletion, but cannot undo it.
        if next_map.version > recorded_version
            && (next_map.collections.len() < map.collections.len()
                || survivor_logs.iter().any(|log| log.is_excluded(entry_id)))
        {
            tracing::warn!(
                ?entry_id,
                ?command,
                "the metadata replay ends before this command"
            );
            break;
        }
        (map, last_entry_id) = (Arc::new(next_map), Some(entry_id));
    }
    let entry_id = last_entry_id.filter(|_| map.version > committed_map.version)?;
    Some(LoggedMap { entry_id, map })
}

#[cfg(test)]
mod tests {
    use liveshard_model::ClusterId;
    use liveshard_shard_map::{JoinToken, NodeLocation};

    use super::*;

    fn create_location(rack: &str) -> NodeLocation {
        NodeLocation {
            peer_address: "host:7000".into(),
            rack: rack.into(),
        }
    }

    #[test]
    fn only_a_log_that_contains_the_committed_map_extends_it() {
        let node_id = NodeId(1);
        let base_map = Arc::new(ShardMap::new(
            ClusterId(1),
            JoinToken(1),
            create_location("a"),
        ));
        let create_command = |rack| Command::SetNodeLocation {
            node_id,
            location: create_location(rack),
        };
        let committed_map = apply_command(&base_map, &create_command("b")).unwrap();
        for (racks, expected_rack) in [
            (&["b", "c"][..], Some("c")),
            (&["b"], None),
            (&["x", "y", "z"], None),
        ] {
            let commands = (1..)
                .zip(racks)
                .map(|(index, &rack)| (LogId { term: 1, index }, create_command(rack)));
            let logged = replay_commands(
                base_map.clone(),
                commands.collect(),
                &committed_map,
                &[node_id].into(),
                &[],
            );
            let rack = logged.map(|logged| logged.map.nodes[&node_id].location.rack.clone());
            assert_eq!(rack.as_deref(), expected_rack);
        }
    }
}
