//! Pauses and resumes all transfers in turn. The paused intervals are a control that shares the
//! fault, and also every slow change of the machine's speed, with the running ones.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use liveshard_load_generator::admin::AdminClient;
use reqwest::Method;
use serde_json::json;

/// Not measured, because buffered chunks are still being written.
const SETTLING_DURATION: Duration = Duration::from_secs(1);
const MEASURED_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct TransferAlternation {
    pub running_intervals: Vec<Range<Instant>>,
    pub paused_intervals: Vec<Range<Instant>>,
    settled_at: Option<Instant>,
}

impl TransferAlternation {
    pub async fn switch_if_due(&mut self, admin: &AdminClient) -> Result<()> {
        let now = Instant::now();
        let settled_at = *self.settled_at.get_or_insert(now);
        if now < settled_at + MEASURED_DURATION {
            return Ok(());
        }
        let was_running = self.running_intervals.len() == self.paused_intervals.len();
        let body =
            json!({ "throttle_transfers": { "bytes_per_second": was_running.then_some(1) } });
        admin
            .send_request(Method::POST, "/cluster/operations", Some(body))
            .await?;
        match was_running {
            true => self.running_intervals.push(settled_at..now),
            false => self.paused_intervals.push(settled_at..now),
        }
        self.settled_at = Some(Instant::now() + SETTLING_DURATION);
        Ok(())
    }
}
