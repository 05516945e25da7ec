//! Detects that reads of Qdrant can omit writes that it has acknowledged. See `journal/decisions/migration.md`.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::{collection::Consistency, source::Source};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum Staleness {
    #[error("the source has not applied the {0} operations in its update_queue")]
    QueuedOperations(u64),
    #[error("the source hides {0} deferred points until its optimizer has indexed them")]
    DeferredPoints(u64),
    #[error("the source has failed to apply an operation, and its status is red")]
    FailedOperation,
    #[error(
        "the point counts of the source's replicas differ by {0}. If that lasts, drop the outdated \
         replicas in Qdrant"
    )]
    LaggingReplicas(u64),
    #[error(
        "the source cannot compare its replicas: {0}. Recover or drop the replicas that are not Active"
    )]
    UnreadableReplicas(anyhow::Error),
}

/// Returns `None` once reads include all writes that `source` acknowledged before this call, or
/// the reason why they do not after `timeout` without progress.
pub async fn wait_for_current_source(
    source: &Source,
    timeout: Duration,
) -> Result<Option<Staleness>> {
    let (mut min_backlog, mut progress_time) = (None, Instant::now());
    loop {
        let poll_time = Instant::now();
        let Some(staleness) = detect_staleness(source).await? else {
            return Ok(None);
        };
        // A write passes through these stages from left to right.
        let backlog = match staleness {
            Staleness::FailedOperation | Staleness::UnreadableReplicas(_) => [u64::MAX; 3],
            Staleness::QueuedOperations(count) => [count, 0, 0],
            Staleness::DeferredPoints(count) => [0, count, 0],
            Staleness::LaggingReplicas(count) => [0, 0, count],
        };
        if min_backlog.is_none() && !timeout.is_zero() {
            eprintln!("Waiting, because {staleness}.");
        }
        if min_backlog.is_none_or(|min_backlog| backlog < min_backlog) {
            (min_backlog, progress_time) = (Some(backlog), Instant::now());
        }
        if progress_time.elapsed() >= timeout {
            return Ok(Some(staleness));
        }
        // Exact counts of a large collection are expensive for the source.
        sleep(POLL_INTERVAL.max(poll_time.elapsed())).await;
    }
}

async fn detect_staleness(source: &Source) -> Result<Option<Staleness>> {
    let info = source.collection.fetch_info().await?;
    Ok(
        if let Some(count @ 1..) = info["update_queue"]["length"].as_u64() {
            Some(Staleness::QueuedOperations(count))
        } else if let count @ 1.. = count_deferred_points(source, &info).await? {
            Some(Staleness::DeferredPoints(count))
        } else if info["status"] == "red" && info["optimizer_status"] == "ok" {
            Some(Staleness::FailedOperation)
        } else {
            // `info` describes only one replica of each shard.
            match measure_replica_lag(source).await {
                Ok(count) => (count > 0).then_some(Staleness::LaggingReplicas(count)),
                Err(error) => Some(Staleness::UnreadableReplicas(error)),
            }
        },
    )
}

async fn count_deferred_points(source: &Source, info: &Value) -> Result<u64> {
    // Once the option is turned off, Qdrant no longer reports the points that it still hides.
    if info["config"]["optimizer_config"]["prevent_unoptimized"] == false
        && info["status"] != "green"
    {
        let stored_count = info["points_count"].as_u64().unwrap_or(0);
        return Ok(stored_count.saturating_sub(source.count_points().await?));
    }
    Ok(info["update_queue"]["deferred_points"]
        .as_u64()
        .unwrap_or(0))
}

/// Returns how many points the smallest replicas lack. Their count is taken before and after the
/// others, so that concurrent writes do not appear as lag.
async fn measure_replica_lag(source: &Source) -> Result<u64> {
    let collection = &source.collection;
    if !source.allows_exact_counts {
        return match source.peers.is_empty() {
            true => Ok(0),
            false => (source.count_through_all_peers().await)
                .map(|(min_count, max_count)| max_count - min_count),
        };
    }
    let initial_min_count = collection.count_points(Consistency::All).await?;
    let (median_count, (_, max_count)) = tokio::try_join!(
        collection.count_points(Consistency::Majority),
        source.count_through_all_peers()
    )?;
    let min_count = initial_min_count.max(collection.count_points(Consistency::All).await?);
    Ok(median_count.max(max_count).saturating_sub(min_count))
}
