//! Decides whether a node whose WAL is corrupt gives up its id and is rebuilt. See
//! `journal/decisions/corruption-repair.md`.

use std::time::Duration;

use liveshard_model::{Error, Result};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Replica, ShardMap};

use crate::{
    Membership, lost_nodes::is_removal_committed, redundancy::Redundancy,
    unknown_voters::AwaitedPeer,
};

/// A waiting node answers heartbeats, which defers the rebuild of its replicas on other nodes.
const EVIDENCE_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(30));

/// Why the node keeps its id.
struct RejoinError {
    advice: String,
    /// Whether a newer map or a starting peer may remove the error.
    is_temporary: bool,
}

impl Membership {
    /// After `Ok`, the node must restart, as after `Exit::Rejoin`. An error changes nothing, and
    /// its text tells the operator how to proceed. `is_forced` accepts the loss of a majority.
    pub async fn abandon_corrupt_wal(&self, cause: &str, is_forced: bool) -> Result<()> {
        tracing::error!(cause, "the WAL is corrupt");
        let check = EVIDENCE_BACKOFF
            .retry_operation(|| self.check_rejoin(is_forced), |error| error.is_temporary);
        if let Err(RejoinError { advice, .. }) = check.await {
            return Err(Error::Internal(format!(
                "The WAL of peer {} is corrupt: {cause}. {advice}. Do not delete files in wal/: the \
                 peer would forget acknowledged writes",
                self.node_id
            )));
        }
        self.replace_identity(self.create_predecessor()).await;
        Ok(())
    }

    async fn check_rejoin(&self, is_forced: bool) -> Result<(), RejoinError> {
        // This node runs no replica, so a read also proves that the metadata group does not need it.
        let is_map_current = self.refresh_map_from_voters().await;
        let map = self.load_map();
        if let Some(subject) = self.find_only_copy(&map) {
            return Err(RejoinError {
                advice: format!(
                    "This peer has the only copy of {subject}, so it cannot be rebuilt from other \
                     peers. Start with --salvage-corrupt-wal to keep the writes that precede the \
                     damage. Or keep the data directory, start with an empty one, and restore a backup"
                ),
                is_temporary: !is_map_current
                    && (map.nodes.len() > 1 || !self.options.join_addresses.is_empty()),
            });
        }
        if is_forced {
            return Ok(());
        }
        let redundancy =
            Redundancy::collect_evidence(self, &map, is_map_current, [self.node_id].into()).await;
        let (reason, is_temporary) = if is_removal_committed(&map, self.node_id) {
            ("This peer has been removed from its cluster".into(), false)
        } else if !is_map_current && !self.is_blocking_metadata(&map, &redundancy) {
            let reason = "The metadata group has no quorum without this peer";
            (reason.into(), true)
        } else if let Some(shard) = map.find_dependent_shard(self.node_id, |_, _| true) {
            (format!("Without this peer, {shard} has no majority"), false)
        } else {
            let Some(shard) = redundancy.find_dependent_shard(self.node_id) else {
                return Ok(());
            };
            let reason = format!("The intact, running replicas of {shard} are no majority");
            (reason, true)
        };
        Err(RejoinError {
            advice: format!(
                "{reason}. If other peers are down, start them first. To join as a new peer anyway, \
                 start with --rejoin-if-wal-corrupt; a group without a majority then needs \
                 `liveshard recover`"
            ),
            is_temporary,
        })
    }

    /// Whether the other metadata voters are a majority, wait only for this node, and have no newer
    /// version than `map`.
    fn is_blocking_metadata(&self, map: &ShardMap, redundancy: &Redundancy) -> bool {
        let peer_waits = &redundancy.awaited_peers;
        let is_local = |peer: &AwaitedPeer| *peer == AwaitedPeer::Member(self.node_id);
        let voters = &map.metadata_group.voters;
        let other_ids = Vec::from_iter(
            voters
                .iter()
                .map(|voter| voter.node_id)
                .filter(|&id| id != self.node_id),
        );
        2 * other_ids.len() > voters.len()
            && other_ids.iter().all(|id| {
                (peer_waits.get(id)).is_some_and(|peers| peers.iter().all(is_local))
                    && self.transport.get_peer_status(*id).gauges.map_version <= map.version
            })
            && other_ids.iter().any(|id| !peer_waits[id].is_empty())
    }

    /// Whether a rejoin would lose a shard or the shard map.
    pub fn has_only_copy(&self) -> bool {
        self.find_only_copy(&self.load_map()).is_some()
    }

    fn find_only_copy(&self, map: &ShardMap) -> Option<String> {
        let is_local = |replica: &Replica| replica.node_id == self.node_id;
        let mut members = map.iter_node_members(self.node_id);
        match members.find(|(_, shard, _)| shard.replicas.iter().all(is_local)) {
            Some((collection, shard, _)) => Some(format!(
                "shard {} of collection `{}`",
                shard.key.shard_id, collection.name
            )),
            None => (map.nodes.keys().eq([&self.node_id])).then(|| "the shard map".into()),
        }
    }
}
