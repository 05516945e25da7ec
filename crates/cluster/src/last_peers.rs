//! Records which peers were up when the disk was last written (G8). Only those can know a later log
//! position, so only they can show that the disk is an old copy. See
//! `journal/bugs/rollback-detection/undetected-rollback-after-removal.md`.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use liveshard_model::{ClusterVersion, NodeId};
use liveshard_runtime::FileFormat;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Cluster, Membership};

pub(crate) const LAST_PEERS_PATH: &str = "last-peers";
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSLPEERS",
    version: 1,
};
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the last peers of the previous process while the disk is unconfirmed, and otherwise none.
/// Since protocol version 5.
#[derive(Serialize, Deserialize)]
struct FetchLastPeers;

impl Rpc for FetchLastPeers {
    const NAME: &'static str = "cluster.fetch_last_peers";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = BTreeSet<NodeId>;
}

impl Membership {
    /// Returns the peers that ran beside `node_id` at the end of its disk's history, if the disk may be an
    /// old copy and none of them has returned. Returns `None` if the node does not answer.
    pub(crate) async fn fetch_last_peers(&self, node_id: NodeId) -> Option<BTreeSet<NodeId>> {
        if !self.supports_version(node_id, ClusterVersion::V5) {
            return Some(BTreeSet::new());
        }
        let call = self.transport.call(node_id, &FetchLastPeers);
        timeout(CALL_TIMEOUT, call).await.ok()?.ok()
    }
}

impl Cluster {
    pub(crate) async fn record_last_peers(self) {
        let (runtime, transport) = (&self.membership.runtime, &self.membership.transport);
        let mut stored_ids: BTreeSet<NodeId> = (FORMAT
            .read_optional_file(runtime, Path::new(LAST_PEERS_PATH))
            .await)
            .unwrap_or_default();
        let is_recording = Arc::new(AtomicBool::new(false));
        let (cluster, previous_ids, has_ended_wait) =
            (self.clone(), stored_ids.clone(), is_recording.clone());
        transport.register_handler(move |_, FetchLastPeers| {
            let is_unconfirmed = !has_ended_wait.load(Ordering::SeqCst)
                && cluster.is_disk_unconfirmed(&previous_ids);
            std::future::ready(match is_unconfirmed {
                true => previous_ids.clone(),
                false => BTreeSet::new(),
            })
        });
        // Until then, the next process needs the same record.
        while self.is_disk_unconfirmed(&stored_ids) {
            sleep(UPDATE_INTERVAL).await;
        }
        is_recording.store(true, Ordering::SeqCst);
        loop {
            sleep(UPDATE_INTERVAL).await;
            let mut peer_ids = BTreeSet::from_iter(transport.list_peers());
            peer_ids.retain(|&id| self.is_node_reachable(id));
            if peer_ids != stored_ids {
                match FORMAT
                    .write_file(runtime, Path::new(LAST_PEERS_PATH), &peer_ids)
                    .await
                {
                    Ok(()) => stored_ids = peer_ids,
                    Err(error) => tracing::debug!(%error, "cannot write {LAST_PEERS_PATH}"),
                }
            }
        }
    }

    /// A peer that returns rejects the log position of an old disk. One that is removed never will.
    fn is_disk_unconfirmed(&self, last_peer_ids: &BTreeSet<NodeId>) -> bool {
        let map = self.load_map();
        !self.client.replication.has_intact_replica()
            && !last_peer_ids.iter().any(|&id| self.is_node_reachable(id))
            && last_peer_ids.iter().any(|&id| map.is_staying(id))
    }
}
