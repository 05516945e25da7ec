//! Tells every node which replicas lag. See `journal/decisions/replica-lag.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use liveshard_model::{ClusterVersion, NodeId, ReplicaId, ReplicaLag};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Message, TrafficClass, Transport};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// Ends the effect of a node that has stopped, or whose last announcement was lost.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);

type Lags = BTreeMap<ReplicaId, ReplicaLag>;

/// Replaces the sender's previous announcement. Cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceLags(Lags);

impl Message for AnnounceLags {
    const NAME: &'static str = "transport.announce_lags";
    const CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Default)]
pub(crate) struct LagTable {
    /// The lags that each peer has measured, with their arrival time.
    announcements: Mutex<BTreeMap<NodeId, (Instant, Lags)>>,
    /// When this node last sent an announcement, unless that was empty.
    send_time: Mutex<Option<Instant>>,
    /// The largest measurement of each replica.
    merged: ArcSwap<Lags>,
}

impl LagTable {
    pub fn record_announcement(&self, node_id: NodeId, AnnounceLags(lags): AnnounceLags) {
        (self.announcements.lock()).insert(node_id, (Instant::now(), lags));
    }

    fn merge_announcements(&self, mut merged: Lags) {
        let mut announcements = self.announcements.lock();
        announcements.retain(|_, (time, _)| time.elapsed() < ANNOUNCEMENT_TIMEOUT);
        for (&replica_id, &lag) in announcements.values().flat_map(|(_, lags)| lags) {
            let largest = merged.entry(replica_id).or_default();
            *largest = lag.max(*largest);
        }
        if **self.merged.load() != merged {
            self.merged.store(Arc::new(merged));
        }
    }

    /// A node that measures no lag sends one empty announcement, and then nothing.
    fn take_due_announcement(&self, lags: &Lags) -> Option<AnnounceLags> {
        let mut send_time = self.send_time.lock();
        let is_due = send_time.map_or(!lags.is_empty(), |time| {
            time.elapsed() >= ANNOUNCEMENT_INTERVAL
        });
        is_due.then(|| {
            *send_time = (!lags.is_empty()).then(Instant::now);
            AnnounceLags(lags.clone())
        })
    }
}

impl Transport {
    /// Publishes all lags that this node measures. Call it periodically, even if there are none:
    /// the announcements of the peers take effect and expire here.
    pub fn publish_replica_lags(&self, lags: impl IntoIterator<Item = (ReplicaId, ReplicaLag)>) {
        let lags = (lags.into_iter()).filter(|(_, lag)| *lag >= ReplicaLag::ANNOUNCED);
        let (table, lags) = (&self.0.lags, Lags::from_iter(lags));
        if self.0.runtime.get_cluster_version() >= ClusterVersion::V4
            && let Some(announcement) = table.take_due_announcement(&lags)
        {
            for node_id in self.list_peers() {
                if self.get_peer_status(node_id).is_reachable {
                    self.send_message(node_id, &announcement);
                }
            }
        }
        table.merge_announcements(lags);
    }

    /// Returns zero for a lag below `ReplicaLag::ANNOUNCED`. Takes no lock.
    pub fn get_replica_lag(&self, replica_id: ReplicaId) -> ReplicaLag {
        let lags = self.0.lags.merged.load();
        lags.get(&replica_id).copied().unwrap_or_default()
    }
}
