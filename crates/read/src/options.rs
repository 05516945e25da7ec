//! The thresholds from which reads use the methods for large clusters.

/// The defaults suit every deployment. Tests lower them, so that small clusters use those methods.
#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// From this many nodes per read, messages and the slowest node matter more than scan time.
    pub min_wide_node_count: usize,
    /// Up to this many nodes read their likely hits in the first phase, which saves a round trip.
    pub max_single_phase_node_count: usize,
    /// A cluster with fewer searches per second is nearly idle, and a delegate would only answer later.
    pub min_delegated_search_rate: f64,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            min_wide_node_count: 8,
            max_single_phase_node_count: 4,
            min_delegated_search_rate: 400.0,
        }
    }
}
