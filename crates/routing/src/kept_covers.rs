//! Lets a coordinator use the same nodes for consecutive wide reads, so that their parts share
//! frames. See `journal/decisions/read-frames.md`.
//!
//! Each coordinator passes a constant sample to [`choose_candidate`], and the samples of all
//! coordinators are spread evenly. A replica thus gets the share of the coordinators that its weight
//! demands, and a change of the weights moves only the coordinators near a threshold.

use std::{collections::BTreeMap, f64::consts::GOLDEN_RATIO, time::Duration};

use liveshard_model::NodeId;
use tokio::time::Instant;

use crate::replica_weights::{LoadSignals, choose_candidate};

/// The weights are constant for this long, which bounds how often a cover changes.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
/// The number of reads over which the latency of one node is averaged. It spans several frames.
const NODE_WINDOW_READ_COUNT: f64 = 32.0;
/// Bounds the effect of one stall on a node's mean.
const MAX_LATENCY_RATIO: f64 = 4.0;
/// A lower latency ratio is noise.
const MAX_TYPICAL_LATENCY_RATIO: f64 = 1.25;
/// A coordinator leaves a node with this latency ratio whatever its sample is.
const SLOW_LATENCY_RATIO: f64 = 2.0;
/// A node that is not used yields no latencies, so its ratio returns to 1 with this half-life.
const LATENCY_HALF_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct KeptCovers {
    /// The recent latency of each node divided by the mean of all nodes, if that differs from 1.
    latency_ratios: BTreeMap<NodeId, f64>,
    /// The CPU permille and the latency ratio of each node at its first use since `snapshot_time`.
    snapshots: BTreeMap<NodeId, (u16, f64)>,
    snapshot_time: Option<Instant>,
}

impl KeptCovers {
    pub fn record_latency_ratio(&mut self, node_id: NodeId, ratio: f64) {
        let mean = self.latency_ratios.entry(node_id).or_insert(1.0);
        *mean += (ratio.min(MAX_LATENCY_RATIO) - *mean) / NODE_WINDOW_READ_COUNT;
    }

    /// Ignores `cpu_permille` if the current snapshot has the node.
    pub fn get_signals(&mut self, node_id: NodeId, cpu_permille: u16, share: f64) -> LoadSignals {
        let get_ratio = || self.latency_ratios.get(&node_id).copied().unwrap_or(1.0);
        let (cpu_permille, latency_ratio) =
            *(self.snapshots.entry(node_id)).or_insert_with(|| (cpu_permille, get_ratio()));
        LoadSignals {
            share,
            cpu_permille,
            pending_read_count: 0,
            latency_ratio: latency_ratio / MAX_TYPICAL_LATENCY_RATIO,
        }
    }

    /// Starts a new snapshot if the current one has expired.
    pub fn refresh_snapshot(&mut self, now: Instant) {
        let age = now - *self.snapshot_time.get_or_insert(now);
        if age >= SNAPSHOT_INTERVAL {
            self.snapshot_time = Some(now);
            self.snapshots.clear();
            let factor = 0.5_f64.powf(age.div_duration_f64(LATENCY_HALF_LIFE));
            self.latency_ratios.retain(|_, ratio| {
                *ratio = 1.0 + (*ratio - 1.0) * factor;
                (*ratio - 1.0).abs() > 0.01
            });
        }
    }

    /// Chooses among `nodes`, which are a shard's usable replicas with their CPU permille and share.
    pub fn choose_node(
        &mut self,
        own_id: NodeId,
        nodes: impl Iterator<Item = (NodeId, u16, f64)>,
    ) -> Option<NodeId> {
        let mut nodes =
            Vec::from_iter(nodes.map(|(id, cpu, share)| (id, self.get_signals(id, cpu, share))));
        // The offset keeps one coordinator from being near a threshold for all shards.
        let offset = nodes.first()?.0.0 as f64 * std::f64::consts::SQRT_2;
        let is_fast = |(_, signals): &(NodeId, LoadSignals)| {
            signals.latency_ratio < SLOW_LATENCY_RATIO / MAX_TYPICAL_LATENCY_RATIO
        };
        if nodes.iter().any(is_fast) {
            nodes.retain(is_fast);
        }
        let (node_ids, candidates): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
        if node_ids.contains(&own_id) {
            return Some(own_id);
        }
        let sample = (own_id.0 as f64 * GOLDEN_RATIO + offset).fract();
        choose_candidate(&candidates, sample).map(|index| node_ids[index])
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const REPLICA_IDS: [NodeId; 3] = [NodeId(7), NodeId(47), NodeId(87)];

    fn choose_replica(covers: &mut KeptCovers, own_id: u64, cpu_permilles: [u16; 3]) -> NodeId {
        let nodes = itertools::izip!(REPLICA_IDS, cpu_permilles, [1.0; 3]);
        covers.choose_node(NodeId(own_id), nodes).unwrap()
    }

    /// Returns the choice of each of 120 coordinators.
    fn list_choices(cpu_permilles: [u16; 3]) -> Vec<NodeId> {
        let choose = |own_id| choose_replica(&mut KeptCovers::default(), own_id, cpu_permilles);
        (1..=120).map(choose).collect()
    }

    #[test]
    fn coordinators_are_divided_evenly_and_few_move_to_relieve_a_busy_node() {
        let (even_choices, choices) = (list_choices([500; 3]), list_choices([500, 550, 500]));
        let counts = even_choices.iter().counts();
        assert!(
            (counts.values()).all(|count| (38..=42).contains(count)),
            "{counts:?}"
        );
        let busy_count = choices.iter().counts()[&REPLICA_IDS[1]];
        assert!((21..=25).contains(&busy_count), "{busy_count}");
        for (old_id, new_id) in even_choices.into_iter().zip(choices) {
            assert!(old_id == new_id || old_id == REPLICA_IDS[1]);
        }
    }

    #[test]
    fn coordinator_leaves_a_slow_node_at_the_next_snapshot_and_returns_later() {
        for own_id in 1..=120 {
            let (mut covers, start_time) = (KeptCovers::default(), Instant::now());
            covers.refresh_snapshot(start_time);
            let node_id = choose_replica(&mut covers, own_id, [500; 3]);
            (0..32).for_each(|_| covers.record_latency_ratio(node_id, 3.0));
            for (elapsed_ms, is_kept) in [(249, true), (250, false), (10_000, true)] {
                covers.refresh_snapshot(start_time + Duration::from_millis(elapsed_ms));
                let chosen_id = choose_replica(&mut covers, own_id, [500; 3]);
                assert_eq!(
                    chosen_id == node_id,
                    is_kept,
                    "{own_id} after {elapsed_ms} ms"
                );
            }
        }
    }
}
