//! Observes the effect of faults that something other than the benchmark injects.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::join_all;
use liveshard_load_generator::admin::AdminClient;
use liveshard_load_generator::changes::CollectionChanger;
use liveshard_load_generator::options::CollectionOptions;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout, timeout_at};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

/// A node reports a silent peer within this time.
const DETECTION_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RedundancyHistory {
    /// Alternately, the earliest time at which redundancy may have been lost, and the latest
    /// at which it may have been restored.
    pub transition_times: Vec<Instant>,
    /// For each poll that showed a running transfer, the time since the previous poll.
    pub transfer_intervals: Vec<Range<Instant>>,
    pub max_transfer_count: usize,
    pub collection_change_ms: Vec<f64>,
}

impl RedundancyHistory {
    fn has_recovered_for(&self, duration: Duration) -> bool {
        self.transition_times.len().is_multiple_of(2)
            && (self.transition_times.last()).is_some_and(|time| time.elapsed() >= duration)
    }
}

/// The observation ends at `deadline`, or `recovery_duration` after redundancy was restored.
pub struct EndCondition {
    pub deadline: Instant,
    pub recovery_duration: Option<Duration>,
    /// Signals the end, without waiting for a pending collection change.
    pub sender: oneshot::Sender<()>,
}

pub async fn observe_redundancy(
    admins: &[AdminClient],
    collection: &CollectionOptions,
    end: EndCondition,
    status: &RefCell<String>,
) -> RedundancyHistory {
    let changer = &CollectionChanger::new(admins);
    let mut history = RedundancyHistory::default();
    let poll_placements = async {
        let (mut admin_index, mut redundant_at) = (0, Instant::now());
        let mut previous_missing_count = 0;
        while !(end.recovery_duration).is_some_and(|duration| history.has_recovered_for(duration)) {
            let previous_poll_time = Instant::now();
            sleep(POLL_INTERVAL).await;
            let sent_at = Instant::now();
            let Ok(Ok(placement)) =
                timeout(POLL_TIMEOUT, admins[admin_index].get_placement()).await
            else {
                admin_index = (admin_index + 1) % admins.len();
                continue;
            };
            let missing_count = placement.count_missing_replicas(collection, &[]);
            let transfer_count = (placement.shard_transfers.iter())
                .filter(|transfer| !transfer.is_queued())
                .count();
            if std::mem::replace(&mut previous_missing_count, missing_count) < missing_count {
                let mut live_admins = changer.live_admins.lock().await;
                *live_admins = list_live_admins(admins).await;
            }
            if transfer_count > 0 {
                changer.work_started.notify_one();
                (history.transfer_intervals).push(previous_poll_time..Instant::now());
            }
            history.max_transfer_count = history.max_transfer_count.max(transfer_count);
            status.replace(format!(
                "{missing_count} replicas missing, {transfer_count} transfers"
            ));
            let was_redundant = history.transition_times.len().is_multiple_of(2);
            if missing_count + transfer_count == 0 {
                redundant_at = if was_redundant {
                    redundant_at.max(sent_at - DETECTION_DELAY)
                } else {
                    Instant::now()
                };
            }
            if was_redundant != (missing_count + transfer_count == 0) {
                history.transition_times.push(redundant_at);
            }
        }
    };
    let poll_until_end = async {
        timeout_at(end.deadline.into(), poll_placements).await.ok();
        end.sender.send(()).ok();
    };
    let ((), collection_change_ms) = changer.measure_changes_during(poll_until_end).await;
    RedundancyHistory {
        collection_change_ms,
        ..history
    }
}

async fn list_live_admins(admins: &[AdminClient]) -> BTreeMap<usize, AdminClient> {
    let checks = admins.iter().enumerate().map(async |(index, admin)| {
        let response = timeout(POLL_TIMEOUT, admin.list_peer_ids()).await;
        matches!(response, Ok(Ok(_))).then(|| (index, admin.clone()))
    });
    join_all(checks).await.into_iter().flatten().collect()
}
