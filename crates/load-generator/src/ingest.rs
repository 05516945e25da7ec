//! Creates and fills the collection, and reads all of it back at the end.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use liveshard_local_cluster::wait_until;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::admin::{AdminClient, POLL_INTERVAL};
use crate::catalog::{INDEXED_FIELDS, SPARSE_VECTOR_NAME};
use crate::checker::{Violations, check_retrieval};
use crate::options::{CollectionOptions, TrafficOptions};
use crate::workload::Workload;

const BATCH_BYTES: usize = 2 << 20;
const CONCURRENT_BATCH_COUNT: usize = 12;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const INDEXING_TIMEOUT: Duration = Duration::from_secs(4 * 3600);
/// A collection can be green for an instant between two background tasks.
const MIN_GREEN_DURATION: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct IngestReport {
    pub upload_seconds: f64,
    /// From the first upsert until every node reports the status `green`.
    pub seconds_until_green: f64,
    pub server_cpu_seconds: Option<f64>,
}

/// Uploads all points, awaits `start_indexing`, and waits until the collection is green.
pub async fn ingest_catalog(
    admins: &[AdminClient],
    workload: &Arc<Workload>,
    start_indexing: impl Future<Output = Result<()>>,
) -> Result<IngestReport> {
    let started_at = Instant::now();
    upload_points(workload).await?;
    let upload_seconds = started_at.elapsed().as_secs_f64();

    eprintln!("Waiting for indexing to finish");
    start_indexing.await?;
    let green_at = wait_until_green(admins).await?;
    Ok(IngestReport {
        upload_seconds,
        seconds_until_green: (green_at - started_at).as_secs_f64(),
        server_cpu_seconds: None,
    })
}

/// Writes version 0 of every point.
pub async fn upload_points(workload: &Arc<Workload>) -> Result<()> {
    process_batches("Loaded", workload, |workload, ids| async move {
        let (workload, ids) = (&workload, &ids);
        let upsert = workload.client.send_bulk_request(|mut points| async move {
            points
                .upsert(
                    workload
                        .requests
                        .build_upsert(&workload.catalog, ids.clone(), 0),
                )
                .await
        });
        upsert
            .await
            .with_context(|| format!("cannot upsert points {ids:?}"))
            .map(drop)
    })
    .await?;
    Ok(())
}

/// Returns the time since which every node has reported the status `green`.
pub async fn wait_until_green(admins: &[AdminClient]) -> Result<Instant> {
    let mut green_since = None;
    wait_until(
        "the status green on all nodes",
        INDEXING_TIMEOUT,
        5 * POLL_INTERVAL,
        async || {
            let infos =
                try_join_all(admins.iter().map(|admin| admin.get_collection_info())).await?;
            if infos.iter().any(|info| info["status"] != "green") {
                green_since = None;
                return Ok(false);
            }
            Ok(green_since.get_or_insert_with(Instant::now).elapsed() >= MIN_GREEN_DURATION)
        },
    )
    .await?;
    Ok(green_since.expect("the wait ends only when green"))
}

/// `system_settings` are added to the request, unless `collection.collection_config` replaces them.
pub async fn create_collection(
    admin: &AdminClient,
    dimension: usize,
    collection: &CollectionOptions,
    traffic: &TrafficOptions,
    system_settings: Map<String, Value>,
) -> Result<()> {
    let mut config = Map::from_iter([
        (
            "vectors".into(),
            json!({ "size": dimension, "distance": "Cosine" }),
        ),
        ("shard_number".into(), json!(collection.shard_count)),
        (
            "replication_factor".into(),
            json!(collection.replication_factor),
        ),
    ]);
    if collection.is_hybrid {
        let params = json!({ SPARSE_VECTOR_NAME: { "modifier": "idf" } });
        config.insert("sparse_vectors".into(), params);
    }
    if traffic.is_strongly_consistent {
        config.insert(
            "write_consistency_factor".into(),
            json!(collection.replication_factor.get() / 2 + 1),
        );
    }
    config.extend(system_settings);
    config.extend(collection.collection_config.clone());

    admin
        .send_collection_request(Method::PUT, "?timeout=100", Some(config.into()))
        .await?;
    for (name, schema) in INDEXED_FIELDS {
        let body = json!({ "field_name": name, "field_schema": schema });
        admin
            .send_collection_request(Method::PUT, "/index?wait=true", Some(body))
            .await?;
    }
    Ok(())
}

/// Retrieves every id of the catalog, and compares its payload and vector with the ledger.
pub async fn verify_catalog(workload: &Arc<Workload>) -> Result<Violations> {
    let violations = process_batches("Verified", workload, |workload, ids| async move {
        let request = &workload.requests.build_retrieve(ids.clone());
        let sent_at = Instant::now();
        let retrieval = workload
            .client
            .send_bulk_request(|mut points| async move { points.get(request.clone()).await });
        let response = retrieval
            .await
            .with_context(|| format!("cannot retrieve points {ids:?}"))?;
        let interval = sent_at..Instant::now();
        Ok(check_retrieval(
            &workload.catalog,
            &workload.ledger.read(),
            ids,
            &interval,
            &response.result,
        ))
    });
    Ok(violations.await?.into_iter().sum())
}

/// Runs `process_batch` over all ids in parallel tasks, and prints progress after `progress_verb`.
async fn process_batches<T, F>(
    progress_verb: &str,
    workload: &Arc<Workload>,
    process_batch: impl Fn(Arc<Workload>, Range<u64>) -> F,
) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let batches = workload
        .partition
        .select_items(workload.catalog.split_ids(BATCH_BYTES));
    let batch_count = batches.len();
    let mut results = futures::stream::iter(batches)
        .map(|ids| tokio::spawn(process_batch(workload.clone(), ids)))
        .buffer_unordered(CONCURRENT_BATCH_COUNT);
    let mut outputs = Vec::new();
    let mut printed_at = Instant::now();
    while let Some(result) = results.try_next().await? {
        outputs.push(result?);
        if printed_at.elapsed() >= PROGRESS_INTERVAL || outputs.len() == batch_count {
            let percentage = 100 * outputs.len() / batch_count;
            eprintln!(
                "{progress_verb} {percentage}% of {} points",
                workload.catalog.point_count
            );
            printed_at = Instant::now();
        }
    }
    Ok(outputs)
}
