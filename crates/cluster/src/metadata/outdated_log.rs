//! Handles an only metadata voter whose log lacks a committed version. See
//! `journal/bugs/wal/accepted-truncation-lost-node.md`.

use std::sync::Arc;

use itertools::Itertools;
use liveshard_model::{Error, Result};
use liveshard_replication::is_log_forked;
use liveshard_runtime::Backoff;
use liveshard_shard_map::ShardMap;

use super::recovery::RecoveryCause;
use crate::{
    Cluster, inapplicable_commands::are_forks_compatible, log_damage::LogDamage,
    map_store::wait_for_map,
};

impl Cluster {
    pub(crate) fn is_outdated_sole_voter(&self) -> bool {
        let map = self.membership.store.load_received_map();
        *self.membership.metadata_damage.borrow() == Some(LogDamage::OutdatedMetadataLog)
            && (map.metadata_group.voters.iter().map(|voter| voter.node_id))
                .eq([self.get_node_id()])
    }

    /// Makes the node rejoin, and fails, if its log is forked and is incompatible with `maps`.
    pub(super) async fn check_forked_log(&self, mut maps: Vec<Arc<ShardMap>>) -> Result<()> {
        let Some(logged_map) = self.read_forked_map().await? else {
            return Ok(());
        };
        maps.push(logged_map);
        if (maps.iter().tuple_combinations()).all(|(map, other)| are_forks_compatible(map, other)) {
            return Ok(());
        }
        self.client.replication.mark_as_rolled_back();
        Err(Error::Unavailable(
            "The metadata log and a shard map have other voters, or give one id to two objects"
                .into(),
        ))
    }

    /// Returns the last map of the current metadata replica, if its log is forked.
    async fn read_forked_map(&self) -> Result<Option<Arc<ShardMap>>> {
        let map = self.membership.store.load_received_map();
        if let Some(replica) = map.metadata_group.find_member(self.get_node_id())
            && is_log_forked(&self.membership.runtime, replica.replica_id).await?
        {
            return Ok(self.replay_whole_log().await?);
        }
        Ok(None)
    }

    /// Compares each received map with a forked log, until a recovery has replaced that log.
    pub(crate) async fn monitor_forked_log(&self) {
        let mut maps = self.membership.store.subscribe_received_map();
        while !matches!(self.read_forked_map().await, Ok(None)) {
            let map = maps.borrow().clone();
            if let Err(error) = self.check_forked_log(vec![map.clone()]).await {
                tracing::error!(%error, "cannot continue with the forked metadata log");
            }
            wait_for_map(&mut maps, |next_map| next_map.version > map.version).await;
        }
    }

    /// Makes the node rejoin if other nodes have all its shards. Otherwise founds a new metadata
    /// group from the newest map, once an operator has accepted the loss of the WAL records.
    pub(crate) async fn replace_outdated_log(self) {
        let (store, replication) = (&self.membership.store, &self.client.replication);
        let mut damages = self.membership.metadata_damage.subscribe();
        while !self.is_outdated_sole_voter() {
            damages
                .changed()
                .await
                .expect("the cluster owns the sender");
        }
        let outdated_map = store.load_received_map();
        let (version, voters) = (outdated_map.version, &outdated_map.metadata_group.voters);
        tracing::error!(%version, "the log of the only metadata voter lacks a committed version");
        let mut maps = store.subscribe_received_map();
        let rejoin_condition = wait_for_map(&mut maps, |map| {
            map.nodes.len() > 1 && !replication.has_only_replica()
        });
        let acceptance = async {
            if replication.has_only_replica() {
                replication.request_truncation_acceptance().await;
            }
        };
        tokio::select! {
            biased;
            _ = rejoin_condition => return replication.mark_as_rolled_back(),
            () = acceptance => {}
        }
        let mut backoff = Backoff::for_background();
        while store.load_received_map().metadata_group.voters == *voters
            && let Err(error) = self.found_group(RecoveryCause::OutdatedLog).await
        {
            tracing::error!(%error, "cannot replace the outdated metadata log");
            backoff.wait_for_retry().await;
        }
    }
}
