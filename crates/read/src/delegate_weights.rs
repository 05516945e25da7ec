//! Weighs the nodes as coordinators of wide searches. See `journal/decisions/search-delegation.md`.
//!
//! Scans stay with their replica set, but coordination can move to any node. So a node's weight falls
//! while it is busier than the average node, and rises again while it is not.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use liveshard_model::NodeId;
use liveshard_shard_map::ShardMap;
use liveshard_transport::Transport;
use tokio::time::Instant;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Below this utilization, a node's tasks hardly wait for a thread.
const MIN_TARGET_UTILIZATION: f64 = 0.6;
/// Added to the mean utilization, so that equally busy nodes keep their weights.
const UTILIZATION_MARGIN: f64 = 0.05;
/// A weight changes by this much per second for each halving or doubling of the idle time, relative to
/// the target. A heartbeat delivers the effect after about a second, so a higher gain would oscillate.
const WEIGHT_GAIN: f64 = 0.3;
/// A node whose heartbeats take this multiple of the median, plus the margin, coordinates nothing. Its
/// pauses would delay each round of a search, long before they show in its utilization.
const ROUND_TRIP_FACTOR: u32 = 2;
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(4);
/// Stands for the idle share of a saturated node.
const MIN_IDLE_SHARE: f64 = 0.02;

#[derive(Default)]
pub(crate) struct DelegateWeights {
    /// All nodes, in the order in which they become delegates, with weights from 0 to 1.
    pub nodes: Vec<(NodeId, f64)>,
    update_time: Option<Instant>,
}

impl DelegateWeights {
    /// Does nothing within `UPDATE_INTERVAL` of the previous update.
    pub fn refresh_weights(&mut self, transport: &Transport, map: &ShardMap) {
        let duration = self.update_time.map(|time| time.elapsed());
        if duration.is_some_and(|duration| duration < UPDATE_INTERVAL) {
            return;
        }
        self.update_time = Some(Instant::now());
        let get_round_trip = |&node_id| transport.get_peer_status(node_id).typical_round_trip_time;
        let mut round_trips = Vec::from_iter(map.nodes.keys().filter_map(get_round_trip));
        round_trips.sort_unstable();
        let max_round_trip = (round_trips.get(round_trips.len() / 2))
            .map(|&median| median * ROUND_TRIP_FACTOR + ROUND_TRIP_MARGIN);
        let utilizations = order_nodes(map).map(|node_id| {
            let status = transport.get_peer_status(node_id);
            let is_usable =
                status.is_responsive() && status.typical_round_trip_time <= max_round_trip;
            let utilization = f64::from(status.gauges.cpu_permille) / 1000.0;
            (node_id, is_usable.then_some(utilization))
        });
        self.update_weights(&Vec::from_iter(utilizations), duration.unwrap_or_default());
    }

    /// `utilizations` have lasted for `duration`, and are `None` for nodes that are slow or silent.
    fn update_weights(&mut self, utilizations: &[(NodeId, Option<f64>)], duration: Duration) {
        let values = utilizations.iter().filter_map(|node| node.1);
        let mean = values.clone().sum::<f64>() / values.count().max(1) as f64;
        let target = MIN_TARGET_UTILIZATION.max(mean + UTILIZATION_MARGIN);
        let get_idle_share = |utilization: f64| MIN_IDLE_SHARE.max(1.0 - utilization);
        let old_weights = BTreeMap::from_iter(self.nodes.drain(..));
        (self.nodes).extend(utilizations.iter().map(|&(node_id, utilization)| {
            let weight = utilization.map_or(0.0, |utilization| {
                let idle_ratio = get_idle_share(utilization) / get_idle_share(target);
                let change = WEIGHT_GAIN * idle_ratio.log2() * duration.as_secs_f64();
                old_weights.get(&node_id).unwrap_or(&1.0) + change
            });
            (node_id, weight.clamp(0.0, 1.0))
        }));
    }
}

/// Starts with the nodes that scan the fewest shards. A node without replicas cannot estimate the matches
/// of a filter, and the target of a transfer needs its link.
fn order_nodes(map: &ShardMap) -> impl Iterator<Item = NodeId> {
    let added_replicas = map.iter_transfers().filter_map(|transfer| transfer.added);
    let target_ids = BTreeSet::from_iter(added_replicas.map(|replica| replica.node_id));
    let mut nodes = Vec::from_iter(map.count_node_members());
    nodes.retain(|(node_id, _)| map.nodes.contains_key(node_id));
    nodes.sort_by_key(|&(node_id, member_count)| {
        let is_unsuitable = member_count == 0 || target_ids.contains(&node_id);
        // The oldest nodes usually vote in the metadata group. Consecutive ids have evenly spread covers.
        (is_unsuitable, member_count, Reverse(node_id))
    });
    nodes.into_iter().map(|(node_id, _)| node_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_falls_only_while_a_node_is_busy_and_busier_than_the_others() {
        let mut weights = DelegateWeights::default();
        for (utilizations, expected_percents) in [
            ([Some(0.5), Some(0.1), Some(0.1)], [100, 100, 100]),
            ([Some(0.95), Some(0.9), Some(0.9)], [100, 100, 100]),
            ([Some(0.8), Some(0.1), None], [70, 100, 0]),
            ([Some(1.0), Some(0.7), Some(0.7)], [0, 100, 30]),
            ([Some(0.2), Some(0.2), Some(0.2)], [30, 100, 60]),
        ] {
            let utilizations = Vec::from_iter((1..).map(NodeId).zip(utilizations));
            weights.update_weights(&utilizations, Duration::from_secs(1));
            let percents = (weights.nodes.iter()).map(|node| (100.0 * node.1).round() as u32);
            assert_eq!(Vec::from_iter(percents), expected_percents);
        }
    }
}
