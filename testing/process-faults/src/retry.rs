//! Repeats a step until the cluster has recovered.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the first success of `attempt`, or its last error after `RECOVERY_TIMEOUT`.
pub async fn retry_until_success<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result.with_context(|| format!("failed for {RECOVERY_TIMEOUT:?}")),
        }
    }
}
