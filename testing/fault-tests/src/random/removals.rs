//! Concurrent removals of running nodes, beside a move and the creation of a collection. Any of
//! them may be refused, and none may take a shard's majority.

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::Service;
use liveshard_simulator::wait_until;

use super::{Run, operator::Operation};
use crate::{RECOVERY_TIMEOUT, create_collection_request};

const CREATED_NAME: &str = "created-during-removals";
/// About the duration of a move.
const MAX_REQUEST_DELAY_MS: u64 = 200;

impl Run {
    pub(super) async fn check_concurrent_removals(&self) {
        let map = self.cluster.load_latest_map();
        self.workload.start_clients(1);
        let wait = || self.cluster.sleep_random_duration(MAX_REQUEST_DELAY_MS);
        let node_ids = (map.nodes.keys().copied())
            .sorted_by_cached_key(|_| self.simulation.generate_in_range(0..u32::MAX))
            .take(self.simulation.generate_in_range(1..map.nodes.len()));
        let removals = node_ids.map(async |node_id| {
            wait().await;
            let force = self.simulation.generate_bool(0.8);
            self.removed_node_ids.borrow_mut().insert(node_id);
            let removal =
                self.send_request(async move |node| node.remove_node(node_id, force).await);
            let result = removal.await;
            tracing::info!(%node_id, force, ?result, "requested a concurrent removal");
        });
        let change = async {
            let operation = self.choose_element(&[Operation::Move, Operation::DropReplica]);
            drop(self.run_operation(operation).await);
        };
        let creation = async {
            wait().await;
            let request = create_collection_request(3, self.simulation.generate_in_range(1..=3));
            drop(
                self.send_request(async |node| node.create_collection(CREATED_NAME, request).await)
                    .await,
            );
        };
        tokio::join!(join_all(removals), change, creation);
        // The supervisor restarts each removed node with an empty disk.
        wait_until(RECOVERY_TIMEOUT, || {
            let map = self.cluster.load_latest_map();
            (self.cluster.list_hosts().iter())
                .all(|host| host.find_node_id().is_some_and(|id| map.is_staying(id)))
        })
        .await;
        self.finish_step().await;
    }
}
