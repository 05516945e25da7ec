//! A backup schedule and restores to a time during faults. Such a restore is a read of all keys that
//! begins at its time, and that sees no write that was sent later.

use std::{sync::Arc, time::Duration};

use liveshard_history::{Interval, WriteId};
use liveshard_model::*;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::sleep;

use super::{COLLECTION_NAME, CoveredPath, Run};
use crate::{RECOVERY_TIMEOUT, TestCluster, faulty_store::FaultyStore, points::*};

const MAX_STEP_GAP_MS: u64 = 4000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const STORE_LATENCY: Duration = Duration::from_millis(5);
/// The resolution of simulated clocks.
const CLOCK_TICK: Duration = Duration::from_millis(1);
const POLICY: BackupPolicy = BackupPolicy {
    interval: Duration::from_secs(10),
    retention: Duration::from_hours(1),
};

#[derive(Clone, Copy, Debug)]
pub(super) struct TimeSample {
    time: Duration,
    /// Precedes `time`.
    interval: Interval,
    /// No write from this id on was sent until `time`.
    first_later_id: WriteId,
}

/// Gives each host its own connection to one store, and returns the connections by host index.
pub(super) fn connect_stores(cluster: &TestCluster) -> Vec<Arc<FaultyStore>> {
    let config = ThrottleConfig {
        wait_put_per_call: STORE_LATENCY,
        wait_get_per_call: STORE_LATENCY,
        wait_list_per_call: STORE_LATENCY,
        ..ThrottleConfig::default()
    };
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
    (cluster.list_hosts().iter())
        .map(|host| FaultyStore::configure_host(host, objects.clone(), "memory://backups"))
        .collect()
}

impl Run {
    /// Returns times from after the start of the schedule.
    pub(super) async fn restore_during_faults(&self) -> Vec<TimeSample> {
        let (mut samples, mut is_scheduled) = (Vec::new(), false);
        while self.scenario.restores_to_time && self.is_active() {
            if !is_scheduled {
                is_scheduled = self.set_schedule(Some(POLICY)).await.is_ok();
            }
            self.cluster.sleep_random_duration(MAX_STEP_GAP_MS).await;
            if !is_scheduled {
                continue;
            }
            samples.push(self.sample_time().await);
            if self.simulation.generate_bool(0.3) {
                let name = format!("during{}", samples.len());
                let result = self
                    .check_time_restore(&name, self.choose_element(&samples))
                    .await;
                tracing::info!(name, ?result, "restore to a time");
            }
        }
        samples
    }

    /// Each time must be restored, unless the store lists it in no window. Ends the schedule.
    pub(super) async fn check_time_samples(&self, samples: Vec<TimeSample>) {
        if !self.scenario.restores_to_time {
            return;
        }
        for (index, sample) in samples.into_iter().enumerate() {
            let result = self
                .check_time_restore(&format!("after{index}"), sample)
                .await;
            // The nodes of a flood may have no memory for a second collection.
            if let Err(error) = result
                && !(self.scenario.floods_writes && matches!(error, Error::OutOfRange(_)))
            {
                let windows = (self.cluster)
                    .retry_request(
                        |node| async move { node.list_restore_windows(get_source()).await },
                    )
                    .await;
                let has_time = |window: &RestoreWindow| {
                    (window.start_time..=window.end_time).contains(&sample.time)
                };
                assert!(
                    matches!(error, Error::InvalidInput(_)) && !windows.iter().any(has_time),
                    "cannot restore to {sample:?} in {windows:?}: {error}"
                );
                tracing::warn!(?sample, ?windows, "the time is in a reported gap");
            }
        }
        let removal = async {
            while (self.cluster.get_collection(COLLECTION_NAME).backup_schedule).is_some() {
                let _ = self.set_schedule(None).await;
                sleep(STORE_LATENCY).await;
            }
        };
        (tokio::time::timeout(RECOVERY_TIMEOUT, removal).await).expect("the schedule is removed");
        self.finish_step().await;
    }

    async fn set_schedule(&self, policy: Option<BackupPolicy>) -> Result<()> {
        self.send_request_with_timeout(REQUEST_TIMEOUT, |node| async move {
            node.set_backup_schedule(COLLECTION_NAME, policy).await
        })
        .await
    }

    async fn sample_time(&self) -> TimeSample {
        let (interval, ()) = self.cluster.measure_interval(async {}).await;
        let time = self.cluster.get_unix_time();
        sleep(CLOCK_TICK).await;
        TimeSample {
            time,
            interval,
            first_later_id: self.workload.allocate_write_id(),
        }
    }

    async fn check_time_restore(&self, target_name: &str, sample: TimeSample) -> Result<()> {
        let request = TimeRestore {
            source: get_source(),
            target_name: target_name.to_owned(),
            time: Some(sample.time),
            is_dry_run: false,
        };
        let options = RestoreOptions {
            replication_factor: Some(3),
            ..RestoreOptions::default()
        };
        let restore = self.send_request_with_timeout(REQUEST_TIMEOUT, |node| async move {
            node.restore_to_time(request, options).await
        });
        let (restore_interval, result) = self.cluster.measure_interval(restore).await;
        let result = match result {
            Ok(_) => {
                self.check_restored_points(target_name, sample, restore_interval)
                    .await
            }
            Err(error) => Err(error),
        };
        let name = target_name.to_owned();
        let _ = (self
            .send_request(|node| async move { node.delete_collection(&name, false).await }))
        .await;
        result
    }

    async fn check_restored_points(
        &self,
        target_name: &str,
        sample: TimeSample,
        restore_interval: Interval,
    ) -> Result<()> {
        let (name, keys) = (target_name.to_owned(), self.workload.list_keys(..));
        let ids = to_point_ids(&keys);
        let records = self.send_request(|node| async move {
            (node.retrieve_points(&name, ids, create_full_projection())).await
        });
        let records = records.await?;
        for (key, observation) in records.iter().map(parse_record) {
            let value = observation.value;
            assert!(
                value.update_id.unwrap_or(0).max(value.upsert_id) < sample.first_later_id,
                "the restore to {sample:?} has {value:?} for key {key}"
            );
        }
        // A write that was sent before the time can commit at any later one.
        let interval = Interval {
            call_time: sample.interval.call_time,
            return_time: restore_interval.return_time,
        };
        self.workload.record_snapshot(interval, &records);
        self.coverage.record_path(CoveredPath::TimeRestore);
        Ok(())
    }
}

fn get_source() -> ArchiveSource {
    ArchiveSource {
        collection_name: COLLECTION_NAME.into(),
        cluster_id: None,
        backup_name: None,
    }
}
