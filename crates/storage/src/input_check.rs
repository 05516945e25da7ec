//! Reads the records that a write needs before it is logged. A logged write cannot be skipped, so one
//! that needs a record without an intact copy would block its shard.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use liveshard_model::Result;
use liveshard_runtime::Backoff;

use crate::{ReplicaStore, ShardWrite, View, store_transactions::StepPlan};

/// A record counts as corrupt once its read has failed for this long.
const READ_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(1));

impl ReplicaStore {
    /// Fails if a stored record on which `write` currently depends cannot be read.
    pub async fn check_write_inputs(&self, write: ShardWrite) -> Result<()> {
        let view = self.load_view();
        let transaction = self
            .create_transaction(view.clone(), view.get_log_index() + 1, write)
            .await;
        let mut item_index = 0;
        while let Some(plan) = self.plan_step(&view, &transaction, item_index) {
            if plan.rows.iter().any(Option::is_some) {
                let read = || self.read_step_inputs(&view, &plan);
                READ_BACKOFF.retry_operation(read, |_| true).await?;
            }
            item_index = plan.item_indexes.end;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn read_step_inputs(&self, view: &Arc<View>, plan: &Arc<StepPlan>) -> Result<()> {
        // The group of a closed store refuses the proposal, and the coordinator then retries it.
        let Ok(_reservation) = self.reserve_step(plan.size, false).await else {
            return Ok(());
        };
        let stored_rows: Vec<_> = plan.rows.iter().flatten().copied().collect();
        let payloads = view.read_payloads(&stored_rows).await?;
        if !plan.writes_vectors {
            return Ok(());
        }
        let Ok(step) = self.stage_points(plan, view.clone(), payloads).await else {
            return Ok(());
        };
        let mut reads = Vec::new();
        for (column_index, row) in step
            .mutations
            .iter()
            .flat_map(|staged| &staged.missing_vectors)
        {
            reads.push(view.columns[*column_index].read_vectors(std::slice::from_ref(row)));
        }
        try_join_all(reads).await.map(drop)
    }
}
