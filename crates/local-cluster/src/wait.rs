//! Waiting for conditions and for termination signals.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Calls `is_met` every `poll_interval` until it returns true. Its first error ends the wait.
/// `description` completes the sentence "timed out waiting for".
pub async fn wait_until(
    description: &str,
    timeout: Duration,
    poll_interval: Duration,
    mut is_met: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let polling = async {
        while !is_met().await? {
            tokio::time::sleep(poll_interval).await;
        }
        Ok(())
    };
    tokio::time::timeout(timeout, polling)
        .await
        .with_context(|| format!("timed out after {timeout:?} waiting for {description}"))?
}

/// Returns the output of `future`, or drops it and returns `None` on SIGINT, SIGTERM or SIGHUP.
/// Dropping it runs the destructors that stop processes and delete temporary directories.
pub async fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        output = future => output.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
        _ = hangup.recv() => Ok(None),
    }
}
