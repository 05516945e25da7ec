//! Measures how long a change of the collection takes to reach all live nodes (G4).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::FutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_local_cluster::wait_until;
use tokio::sync::{Mutex, Notify};

use crate::admin::AdminClient;
use crate::statistics::to_milliseconds;

/// A parameter whose small changes cause no work in either system.
const CHANGED_PARAMETER: &str = "vacuum_min_vector_number";
const FIRST_CHANGED_VALUE: u64 = 1_001;
const CHANGE_INTERVAL: Duration = Duration::from_secs(10);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct CollectionChanger {
    /// By node index. Locked during a change, so that no node is stopped while a change needs it.
    pub live_admins: Mutex<BTreeMap<usize, AdminClient>>,
    /// Starts the first change.
    pub work_started: Notify,
}

impl CollectionChanger {
    pub fn new(admins: &[AdminClient]) -> Self {
        Self {
            live_admins: Mutex::new(admins.iter().cloned().enumerate().collect()),
            work_started: Notify::new(),
        }
    }

    /// Changes the collection periodically until `future` completes. Returns the output of
    /// `future`, and the propagation time of each change in milliseconds.
    pub async fn measure_changes_during<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> (T, Vec<f64>) {
        let completed = Notify::new();
        let measure_changes = async {
            let mut durations_ms = Vec::new();
            loop {
                tokio::select! {
                    biased;
                    () = completed.notified() => return durations_ms,
                    () = self.work_started.notified(), if durations_ms.is_empty() => {}
                    () = tokio::time::sleep(CHANGE_INTERVAL), if !durations_ms.is_empty() => {}
                }
                durations_ms.push(match self.apply_change(durations_ms.len()).await {
                    Ok(duration) => to_milliseconds(duration),
                    Err(error) => {
                        eprintln!("collection change failed: {error:#}");
                        f64::INFINITY
                    }
                });
            }
        };
        tokio::join!(future.inspect(|_| completed.notify_one()), measure_changes)
    }

    /// Sends a change through one node, and returns the time until all nodes show it.
    async fn apply_change(&self, change_index: usize) -> Result<Duration> {
        let live_admins = self.live_admins.lock().await;
        let admins = live_admins.values().collect_vec();
        ensure!(!admins.is_empty(), "no node is reachable");
        let (started_at, value) = (Instant::now(), FIRST_CHANGED_VALUE + change_index as u64);
        admins[change_index % admins.len()]
            .set_optimizer_parameter(CHANGED_PARAMETER, value)
            .await?;
        let description = format!("{CHANGED_PARAMETER} to be {value}");
        let waits = admins.iter().map(|admin| {
            wait_until(
                &description,
                CHANGE_TIMEOUT,
                CHANGE_POLL_INTERVAL,
                async move || {
                    let info = admin.get_collection_info().await?;
                    Ok(info["config"]["optimizer_config"][CHANGED_PARAMETER] == value)
                },
            )
        });
        try_join_all(waits).await?;
        Ok(started_at.elapsed())
    }
}
