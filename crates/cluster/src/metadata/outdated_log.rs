//! Handles an only metadata voter whose log lacks a committed version. See
//! `journal/accepted-truncation-lost-node.md`.

use liveshard_runtime::Backoff;

use super::recovery::RecoveryCause;
use crate::{Cluster, log_damage::LogDamage, map_store::wait_for_map};

impl Cluster {
    pub(crate) fn is_outdated_sole_voter(&self) -> bool {
        let map = self.membership.store.load_received_map();
        *self.membership.metadata_damage.borrow() == Some(LogDamage::OutdatedMetadataLog)
            && (map.metadata_group.voters.iter().map(|voter| voter.node_id))
                .eq([self.get_node_id()])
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
            _ = rejoin_condition => return replication.mark_as_behind(),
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
