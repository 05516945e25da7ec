//! Restores to a time. Each is a read of all keys that begins at its time, and that sees no write that
//! was sent later. The nodes must have the clock of this process.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use liveshard_history::{Interval, WriteId};
use rand::seq::IndexedRandom;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    Workload,
    client::RequestError,
    points::parse_points,
    recorder::{COLLECTION_PATH, scan_collection},
    retry::retry_until_success,
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const FINAL_RESTORE_COUNT: usize = 3;

struct TimeSample {
    time: String,
    /// Precedes `time`, on the clock of the history.
    history_time_us: u64,
    /// No write from this id on was sent until `time`.
    first_later_id: WriteId,
}

impl Workload {
    pub(crate) async fn schedule_backups(&self) -> Result<()> {
        let path = format!("{COLLECTION_PATH}/backups/schedule");
        let body = json!({"interval_seconds": 20, "retention_seconds": 3600});
        retry_until_success(|| async {
            let node = self.choose_node().with_long_timeout();
            node.send_request(Method::PUT, &path, &body).await?;
            Ok(())
        })
        .await
    }

    /// Restores to random earlier times until `faults` returns. Some more restores must then succeed,
    /// unless their time is in a reported gap.
    pub(crate) async fn restore_during(
        &self,
        faults: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut samples = Vec::new();
        let restore_repeatedly = async {
            for index in 0u64.. {
                samples.push(self.sample_time().await);
                sleep(SAMPLE_INTERVAL).await;
                let sample = samples
                    .choose(&mut rand::rng())
                    .expect("a sample was added");
                let _ = self
                    .restore_to_time(&format!("during-{index}"), sample)
                    .await;
            }
        };
        tokio::select! {
            result = faults => result?,
            () = restore_repeatedly => {}
        }
        self.wait_until_healthy().await?;
        let step = samples.len().div_ceil(FINAL_RESTORE_COUNT);
        for sample in samples.iter().rev().step_by(step) {
            retry_until_success(|| async {
                let suffix = format!("after-{}", rand::random::<u32>());
                let result = self.restore_to_time(&suffix, sample).await;
                match result.as_ref().map_err(|error| error.downcast_ref()) {
                    Err(Some(RequestError::Status(StatusCode::BAD_REQUEST, status)))
                        if status.to_string().contains("the store covers only") =>
                    {
                        Ok(())
                    }
                    _ => result,
                }
            })
            .await
            .with_context(|| format!("cannot restore to {}", sample.time))?;
        }
        retry_until_success(|| async {
            let suffix = format!("present-{}", rand::random::<u32>());
            self.restore_to_time(&suffix, &self.sample_time().await)
                .await
        })
        .await
        .context("cannot restore to the present")
    }

    async fn sample_time(&self) -> TimeSample {
        let history_time_us = self.recorder.get_time_us();
        // The text has whole microseconds.
        sleep(Duration::from_millis(1)).await;
        TimeSample {
            history_time_us,
            time: humantime::format_rfc3339_micros(SystemTime::now()).to_string(),
            first_later_id: self.get_next_write_id(),
        }
    }

    async fn restore_to_time(&self, suffix: &str, sample: &TimeSample) -> Result<()> {
        let target_path = format!("{COLLECTION_PATH}-{suffix}");
        let result = self.check_time_restore(&target_path, sample).await;
        self.delete_resource(&target_path).await?;
        result
    }

    async fn check_time_restore(&self, target_path: &str, sample: &TimeSample) -> Result<()> {
        let name = target_path.trim_start_matches("/collections/");
        let body = json!({"collection_name": name, "time": sample.time});
        let path = format!("{COLLECTION_PATH}/backups/restore");
        let node = self.choose_node().with_long_timeout();
        let response = node.send_request(Method::POST, &path, &body).await;
        self.recorder.count_response("restore to a time", &response);
        response?;
        // A write that was sent before the time can commit at any later one.
        let interval = Interval {
            call_time: sample.history_time_us,
            return_time: self.recorder.get_time_us(),
        };
        let pages = scan_collection(self.choose_node(), target_path, self.get_used_keys()).await?;
        (self.recorder).count_response("scan of a restore to a time", &Ok(Value::Null));
        for (keys, points) in pages {
            self.recorder.record_points(interval, keys, &points);
            for (key, observation) in parse_points(&points)? {
                let value = observation.value;
                if value.update_id.unwrap_or(0).max(value.upsert_id) >= sample.first_later_id {
                    self.recorder.record_violation(format!(
                        "the restore to {} has the later write {value:?} for key {key}",
                        sample.time
                    ));
                }
            }
        }
        Ok(())
    }
}
