//! Bursts of filtered approximate searches beside payload updates, with the methods of large clusters.

use std::{cell::Cell, time::Duration};

use futures::future::{join, join_all};
use liveshard_model::*;
use tokio::time::{sleep, timeout};

use super::{COLLECTION_NAME, CoveredPath, Run, Scenario, TRAINED_POINT_COUNT};
use crate::{
    TestCluster, Workload,
    points::{UPDATE_ID_FIELD, UPSERT_ID_FIELD},
    workload::RecallCounts,
};

const BURST_INTERVAL: Duration = Duration::from_millis(100);
/// The searches of a burst have one coordinator, so that their parts share frames.
const MAX_BURST_SEARCH_COUNT: usize = 4;
/// A node with little memory, or an old cluster version, may never publish a probe budget.
const CALIBRATION_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RECALL: f64 = 0.95;
/// The misses above `MIN_RECALL` that a run with few searches may have by chance.
const MAX_EXCESS_MISS_COUNT: f64 = 20.0;

fn has_probe_budget(cluster: &TestCluster) -> bool {
    !(cluster.get_collection(COLLECTION_NAME).probe_budgets).is_empty()
}

/// Indexes most of the filtered fields, and may train the codebook before the first fault.
pub(super) async fn prepare_searches(
    cluster: &TestCluster,
    workload: &Workload,
    scenario: &Scenario,
) {
    if !scenario.checks_searches {
        return;
    }
    for field in [UPSERT_ID_FIELD, UPDATE_ID_FIELD] {
        if cluster.simulation.generate_bool(0.8) {
            let creation = cluster.retry_request(|node| async move {
                let schema = FieldSchema {
                    field_type: FieldType::Integer,
                    tuning: Payload::default(),
                };
                (node.set_payload_index(COLLECTION_NAME, field.parse()?, Some(schema))).await
            });
            creation.await;
        }
    }
    if scenario.trains_before_faults {
        workload.load_static_points(TRAINED_POINT_COUNT).await;
        let calibration = async {
            while !has_probe_budget(cluster) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(CALIBRATION_TIMEOUT, calibration).await;
    }
}

impl Run {
    /// Sends searches for `duration`, open loop, and checks their hits and their recall.
    pub(super) async fn check_searches(&self, duration: Duration) {
        if !self.scenario.checks_searches {
            return;
        }
        let total_counts = Cell::new(RecallCounts::default());
        let burst_count = duration.div_duration_f64(BURST_INTERVAL) as u32;
        let bursts = (0..burst_count).map(async |index| {
            sleep(index * BURST_INTERVAL).await;
            let update = async {
                (self.workload)
                    .update_static_point(&self.cluster.choose_host())
                    .await
            };
            join(update, self.send_search_burst(&total_counts)).await
        });
        join_all(bursts).await;
        let counts = total_counts.get();
        tracing::info!(?counts, "the searches have ended");
        assert!(
            counts.miss_count as f64
                <= (1.0 - MIN_RECALL) * counts.hit_count as f64 + MAX_EXCESS_MISS_COUNT,
            "the recall is below {MIN_RECALL}: {counts:?}"
        );
    }

    async fn send_search_burst(&self, total_counts: &Cell<RecallCounts>) {
        let (host, has_budget) = (self.cluster.choose_host(), has_probe_budget(&self.cluster));
        let search_count = (self.simulation).generate_in_range(1..=MAX_BURST_SEARCH_COUNT);
        let searches = (0..search_count).map(|_| self.workload.check_filtered_search(&host));
        for counts in join_all(searches).await.into_iter().flatten() {
            total_counts.update(|total| RecallCounts {
                hit_count: total.hit_count + counts.hit_count,
                miss_count: total.miss_count + counts.miss_count,
            });
            if has_budget && self.is_active() {
                self.coverage.record_path(CoveredPath::BudgetedSearch);
            }
        }
    }
}
