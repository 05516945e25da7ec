//! The steps of a scripted move of one replica.

use liveshard_fault_tests::Host;
use liveshard_model::{Result, ShardOperation};
use liveshard_shard_map::{TransferOutcome, TransferStage};

use super::{Probe, Scenario, wait_for_condition};

pub struct Move<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) shard_index: usize,
    pub source: Host,
    pub target: Host,
}

impl Move<'_> {
    pub async fn request_transfer(&self) -> Result<()> {
        let (from_node_id, to_node_id) = (self.source.get_node_id(), self.target.get_node_id());
        let operation = ShardOperation::Move {
            from_node_id,
            to_node_id,
        };
        self.scenario
            .change_shard(self.shard_index, operation)
            .await
    }

    pub async fn start_transfer(&self) {
        self.request_transfer().await.unwrap();
    }

    /// Returns once the transfer is suspended at the failpoint `name`.
    pub async fn start_and_hold(&self, name: &'static str) -> Probe {
        let probe = self.scenario.hold_on_all_hosts(name);
        self.start_transfer().await;
        probe.wait_for_hits(1).await;
        probe
    }

    pub async fn start_and_await_abort_reason(&self) -> String {
        let _probe = self.start_and_hold("transfer.retire").await;
        let transfer = self.scenario.get_shard(self.shard_index).transfer.clone();
        match transfer.unwrap().stage {
            TransferStage::Finishing {
                outcome: TransferOutcome::Aborted { reason },
                ..
            } => reason,
            stage => panic!("the transfer is in stage {stage:?}, expected an abort"),
        }
    }

    pub async fn abort_transfer(&self) {
        let (from_node_id, to_node_id) = (self.source.get_node_id(), self.target.get_node_id());
        let operation = ShardOperation::AbortTransfer {
            from_node_id,
            to_node_id,
        };
        self.scenario
            .change_shard(self.shard_index, operation)
            .await
            .unwrap();
    }

    pub fn is_in_progress(&self) -> bool {
        let shard = self.scenario.get_shard(self.shard_index);
        let map = self.scenario.load_latest_map();
        shard.transfer.is_some() || map.iter_undecided_transfers(shard.key).next().is_some()
    }

    /// Waits until the transfer is retired, and returns whether the replica has moved.
    pub async fn wait_for_outcome(&self) -> bool {
        wait_for_condition(|| !self.is_in_progress()).await;
        let shard = self.scenario.get_shard(self.shard_index);
        (self.target.find_node_id()).is_some_and(|id| shard.find_replica(id).is_some())
    }

    pub async fn assert_completion(&self) {
        assert!(self.wait_for_outcome().await, "the transfer was aborted");
    }

    pub async fn assert_abort(&self) {
        assert!(!self.wait_for_outcome().await, "the transfer completed");
    }

    pub async fn run_to_completion(&self) {
        self.start_transfer().await;
        self.assert_completion().await;
    }
}
