//! An operator who splits the collection, and cancels some of the splits. Any request may fail.

use liveshard_model::SplitService;

use super::{COLLECTION_NAME, Run};

const MAX_REQUEST_GAP_MS: u64 = 3000;
const MAX_SHARD_COUNT: u32 = 12;

impl Run {
    pub(super) async fn split_shards(&self) {
        while self.scenario.splits_shards && self.is_active() {
            self.cluster.sleep_random_duration(MAX_REQUEST_GAP_MS).await;
            let current_count = self
                .cluster
                .get_collection(COLLECTION_NAME)
                .config
                .shard_count;
            let shard_count = current_count * self.simulation.generate_in_range(2..=3);
            if shard_count > MAX_SHARD_COUNT {
                continue;
            }
            let split = self.send_request(|node| async move {
                node.split_collection(COLLECTION_NAME, shard_count, false)
                    .await
            });
            let result = split.await.map(|plan| plan.split_id);
            tracing::info!(shard_count, ?result, "split");
            if self.simulation.generate_bool(0.2) {
                self.cluster.sleep_random_duration(1000).await;
                let cancellation = self
                    .send_request(|node| async move { node.cancel_split(COLLECTION_NAME).await });
                let result = cancellation.await;
                tracing::info!(?result, "cancel split");
            }
        }
    }
}
