//! Divides the wide reads of a shard among its replicas. See `journal/decisions/read-routing.md`.
//!
//! In a large cluster, one coordinator has too few reads pending on a node to infer its load. The
//! choice is random, because all coordinators see the same reports and would pick the same node.

use itertools::Itertools;

/// A node whose utilization is 10% above that of another gets half as many reads.
const CPU_EXPONENT: i32 = 8;
/// The bounds on a utilization relative to the median. The lower one keeps the idle node of a new
/// replica from receiving most reads until its report catches up.
const MIN_CPU_RATIO: f64 = 0.93;
const MAX_CPU_RATIO: f64 = 1.25;
/// Differences below this utilization are noise.
const MIN_CPU_PERMILLE: u16 = 50;
const LATENCY_EXPONENT: i32 = 3;
const PENDING_READ_EXPONENT: i32 = 2;
/// Replaces a lower share, so that the load decides among nodes without one.
pub(crate) const MIN_SHARE: f64 = 1e-3;

/// What a coordinator knows of the node of one replica.
#[derive(Clone, Copy)]
pub(crate) struct LoadSignals {
    /// The weight that the `CoverPlan` gives the node.
    pub share: f64,
    pub cpu_permille: u16,
    pub pending_read_count: u32,
    /// The node's recent latency divided by the mean of all nodes.
    pub latency_ratio: f64,
}

/// Returns an index into `candidates`, unless it is empty. `sample` is uniform in `0.0..1.0`.
pub(crate) fn choose_candidate(candidates: &[LoadSignals], sample: f64) -> Option<usize> {
    let get_cpu = |signals: &LoadSignals| signals.cpu_permille.max(MIN_CPU_PERMILLE);
    let median_cpu = (candidates.iter().map(get_cpu).sorted()).nth(candidates.len() / 2)?;
    let weights = candidates.iter().map(|signals| {
        let cpu_ratio = f64::from(get_cpu(signals)) / f64::from(median_cpu);
        let cost = (cpu_ratio.clamp(MIN_CPU_RATIO, MAX_CPU_RATIO)).powi(CPU_EXPONENT)
            * signals.latency_ratio.max(1.0).powi(LATENCY_EXPONENT)
            * f64::from(1 + signals.pending_read_count).powi(PENDING_READ_EXPONENT);
        signals.share.max(MIN_SHARE) / cost
    });
    draw_index(weights, sample)
}

/// Returns an index into `weights` with a probability in proportion to its weight.
pub(crate) fn draw_index(
    mut weights: impl Iterator<Item = f64> + Clone,
    sample: f64,
) -> Option<usize> {
    let (threshold, mut cumulative_weight) = (sample * weights.clone().sum::<f64>(), 0.0);
    weights.position(|weight| {
        cumulative_weight += weight;
        cumulative_weight >= threshold
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TYPICAL: LoadSignals = LoadSignals {
        share: 1.0,
        cpu_permille: 500,
        pending_read_count: 0,
        latency_ratio: 1.0,
    };

    /// Returns the share of the reads that a node gets beside two typical ones.
    fn compute_percentage(cpu_permille: u16, pending_read_count: u32, latency_ratio: f64) -> usize {
        let signals = LoadSignals {
            cpu_permille,
            pending_read_count,
            latency_ratio,
            ..TYPICAL
        };
        (0..100)
            .map(|index| (f64::from(index) + 0.5) / 100.0)
            .filter(|&sample| choose_candidate(&[signals, TYPICAL, TYPICAL], sample) == Some(0))
            .count()
    }

    #[test]
    fn busy_or_slow_nodes_get_fewer_reads() {
        assert_eq!(compute_percentage(500, 0, 1.0), 33);
        assert_eq!(compute_percentage(550, 0, 1.0), 19);
        assert_eq!(compute_percentage(500, 1, 1.0), 11);
        assert_eq!(compute_percentage(500, 0, 2.0), 6);
    }

    #[test]
    fn an_idle_node_gets_less_than_half_of_the_reads_and_few_if_it_is_slow() {
        assert_eq!(compute_percentage(0, 0, 0.1), 47);
        assert_eq!(compute_percentage(0, 0, 4.0), 1);
    }
}
