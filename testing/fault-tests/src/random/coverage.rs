//! Records the code paths that a run reaches during its faults, so that a test can require them.

use std::{cell::RefCell, collections::BTreeSet};

use liveshard_runtime::Failpoint;
use strum::VariantArray;

use super::{COLLECTION_NAME, Run};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum CoveredPath {
    /// The parts of wide reads shared a read barrier, as those of one frame do.
    SharedFrame,
    DelegatedSearch,
    /// A search read its hits in a separate round.
    SecondPhase,
    BudgetedSearch,
    Split,
    /// The points of a restore to a time were checked. This includes the restores after the faults.
    TimeRestore,
    /// An index change was acknowledged.
    IndexChange,
    /// A vector name was added, written and removed.
    VectorNameChange,
    /// A node refused a write of a flood.
    RefusedWrite,
    StoreFault,
    ClockJump,
}

#[derive(Default)]
pub(super) struct Coverage(RefCell<BTreeSet<CoveredPath>>);

impl Coverage {
    pub fn record_path(&self, path: CoveredPath) {
        self.0.borrow_mut().insert(path);
    }

    pub fn take_paths(&self) -> BTreeSet<CoveredPath> {
        self.0.take()
    }
}

impl Run {
    /// Runs `faults`, and records the paths that only failpoints and the map show.
    pub(super) async fn record_node_paths(&self, faults: impl Future) {
        let hosts = self.cluster.list_hosts();
        let create_counters = |name| -> Vec<Failpoint> {
            let hosts = hosts.iter().filter(|_| self.scenario.checks_searches);
            (hosts.map(|host| host.machine.get_failpoints().count_hits(name))).collect()
        };
        let counters = [
            "node.load_views",
            "node.read_views",
            "node.delegated_search",
            "node.rescore_candidates",
        ]
        .map(create_counters);
        faults.await;
        let [load_count, part_count, delegated_count, second_phase_count] =
            counters.map(|counters| counters.iter().map(Failpoint::get_hit_count).sum::<u64>());
        let collection = self.cluster.get_collection(COLLECTION_NAME);
        let has_wide_reads = self.scenario.read_options.min_wide_node_count == 0;
        for (path, is_covered) in [
            (
                CoveredPath::SharedFrame,
                has_wide_reads && part_count > load_count,
            ),
            (CoveredPath::DelegatedSearch, delegated_count > 0),
            (CoveredPath::SecondPhase, second_phase_count > 0),
            (
                CoveredPath::Split,
                collection.config.shard_count > self.scenario.shard_count,
            ),
        ] {
            if is_covered {
                self.coverage.record_path(path);
            }
        }
    }
}
