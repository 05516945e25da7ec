//! Reports the lost or unreadable logs for which a running node needs an operator.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use liveshard_model::{ClusterVersion, NodeId, TransferId};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Cluster, metadata::to_member};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LogDamage {
    /// The operator has not accepted the loss of the last WAL records.
    TruncatedWal,
    UnreadableMetadataCheckpoint,
    /// As the metadata leader, the node has found that the log lacks a committed version.
    OutdatedMetadataLog,
    /// The target of this transfer may have the records that an only replica has lost.
    UncancelledTransfer(TransferId),
    /// The metadata group has overwritten committed entries of this voter. Since protocol version 5.
    OverwrittenMetadataLog,
}

/// Returns the nodes whose metadata replicas count toward no quorum, although they are reachable.
pub(crate) fn list_unusable_voters(damaged_ids: &BTreeMap<LogDamage, Vec<NodeId>>) -> Vec<NodeId> {
    [
        LogDamage::UnreadableMetadataCheckpoint,
        LogDamage::OverwrittenMetadataLog,
    ]
    .iter()
    .filter_map(|damage| damaged_ids.get(damage))
    .flatten()
    .copied()
    .collect()
}

#[derive(Serialize, Deserialize)]
struct FetchLogDamage;

impl Rpc for FetchLogDamage {
    const NAME: &'static str = "cluster.fetch_log_damage";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = Vec<LogDamage>;
}

impl Cluster {
    pub(crate) fn register_log_damage_handler(&self) {
        let cluster = self.clone();
        (self.membership.transport).register_handler(move |caller_id, FetchLogDamage| {
            let mut damages = Vec::from_iter(*cluster.membership.metadata_damage.borrow());
            if cluster.client.replication.needs_truncation_acceptance() {
                damages.push(LogDamage::TruncatedWal);
            }
            let transfer_ids = cluster.list_awaited_cancellations();
            damages.extend(transfer_ids.into_iter().map(LogDamage::UncancelledTransfer));
            if (cluster.find_metadata_group())
                .is_some_and(|group| group.get_status().has_overwritten_entries)
                && (cluster.membership).supports_version(caller_id, ClusterVersion::V5)
            {
                damages.push(LogDamage::OverwrittenMetadataLog);
            }
            std::future::ready(damages)
        });
    }

    fn list_awaited_cancellations(&self) -> Vec<TransferId> {
        let members = (self.client.replication).list_replicas_awaiting_cancellation();
        (self.load_map().iter_node_members(self.get_node_id()))
            .filter(|(_, _, replica)| members.contains(&to_member(*replica)))
            .filter_map(|(_, shard, _)| Some(shard.transfer.as_ref()?.id))
            .collect()
    }

    /// Returns the nodes that report each kind of damage.
    pub(crate) async fn collect_log_damage(&self) -> BTreeMap<LogDamage, Vec<NodeId>> {
        let calls =
            (self.membership.list_reachable_nodes().into_iter()).map(|node_id| async move {
                let call = self.membership.transport.call(node_id, &FetchLogDamage);
                Some((node_id, timeout(FETCH_TIMEOUT, call).await.ok()?.ok()?))
            });
        let mut node_ids = BTreeMap::<_, Vec<_>>::new();
        for (node_id, damages) in join_all(calls).await.into_iter().flatten() {
            for damage in damages {
                node_ids.entry(damage).or_default().push(node_id);
            }
        }
        node_ids
    }
}
