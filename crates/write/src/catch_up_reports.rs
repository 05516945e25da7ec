//! Tells the voters of a shard how far a lagging one has applied the log, and how their leader paces it.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{GlobalShardId, NodeId};
use liveshard_transport::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Replaces the sender's previous report. Needs cluster version 5.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CatchUpReport {
    /// The sender's voters with an announced lag.
    pub lagging_voters: BTreeMap<GlobalShardId, VoterProgress>,
    /// `Pacer::get_cost_rate_limit` of the shards that the sender leads beside a lagging voter.
    pub cost_rate_limits: BTreeMap<GlobalShardId, Option<f64>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VoterProgress {
    pub applied_index: u64,
    /// Whether the voter has lagged ever since its start.
    pub is_starting: bool,
}

impl Message for CatchUpReport {
    const NAME: &'static str = "write.catch_up_report";
    const CLASS: TrafficClass = TrafficClass::Control;
}

/// The latest report of each peer, and the time of its arrival.
#[derive(Default)]
pub(crate) struct CatchUpReports(Mutex<BTreeMap<NodeId, (CatchUpReport, Instant)>>);

impl CatchUpReports {
    pub fn record_report(&self, node_id: NodeId, report: CatchUpReport) {
        self.0.lock().insert(node_id, (report, Instant::now()));
    }

    /// Returns the voter of each reported shard with the lowest applied index.
    pub fn find_slowest_voters(&self) -> BTreeMap<GlobalShardId, (NodeId, VoterProgress)> {
        let (mut reports, mut voters) = (self.0.lock(), BTreeMap::new());
        reports.retain(|_, (_, time)| time.elapsed() < REPORT_TIMEOUT);
        for (&node_id, (report, _)) in &*reports {
            for (&key, &progress) in &report.lagging_voters {
                let slowest = voters.entry(key).or_insert((node_id, progress));
                if progress.applied_index < slowest.1.applied_index {
                    *slowest = (node_id, progress);
                }
            }
        }
        voters
    }

    /// Returns `None` unless `leader_id` has reported its decision for the shard.
    pub fn find_cost_rate_limit(
        &self,
        leader_id: NodeId,
        key: GlobalShardId,
    ) -> Option<Option<f64>> {
        (self.0.lock().get(&leader_id)?.0.cost_rate_limits.get(&key)).copied()
    }
}
