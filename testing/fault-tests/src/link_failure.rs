//! The ways in which the link between two hosts can fail.

use strum::VariantArray;

use crate::{Host, TestCluster};

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum LinkFailure {
    DroppedOneWay,
    DroppedBothWays,
    /// Established connections are reset.
    RefusedOneWay,
    RefusedBothWays,
    /// Established connections continue.
    NewConnectionsRefused,
}

impl TestCluster {
    /// Applies `failure` to the link from `source` to `target` until `period` completes.
    pub async fn fail_link(
        &self,
        source: &Host,
        target: &Host,
        failure: LinkFailure,
        period: impl Future<Output = ()>,
    ) {
        use LinkFailure::*;
        tracing::info!(
            source = source.index,
            target = target.index,
            ?failure,
            "link fails"
        );
        let (network, source, target) = (
            self.simulation.get_network(),
            &source.machine,
            &target.machine,
        );
        let direction_count = if matches!(failure, DroppedOneWay | RefusedOneWay) {
            1
        } else {
            2
        };
        let set_failed = |is_failed| {
            for (from, to) in &[(source, target), (target, source)][..direction_count] {
                match failure {
                    DroppedOneWay | DroppedBothWays if is_failed => network.block_link(from, to),
                    DroppedOneWay | DroppedBothWays => network.unblock_link(from, to),
                    _ => network.set_link_refusing(from, to, is_failed),
                }
            }
        };
        set_failed(true);
        if matches!(failure, RefusedOneWay | RefusedBothWays) {
            network.reset_connections(source, target);
        }
        period.await;
        set_failed(false);
    }
}
