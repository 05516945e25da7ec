//! The cost of operations other than a single gRPC search, in a closed loop. Only the number of
//! returned points is checked. The writes bypass the ledger, so no check can follow them.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_load_generator::COLLECTION_NAME;
use liveshard_load_generator::catalog::{FilterKind, Product, Stream, create_rng};
use liveshard_load_generator::ingest::wait_until_green;
use liveshard_load_generator::queries::QueryKey;
use liveshard_load_generator::requests::SearchEffort;
use qdrant_client::Payload;
use qdrant_client::qdrant::{
    Condition, CountPoints, DeletePoints, Filter, QueryBatchPoints, ScrollPoints,
};
use rand::Rng;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};

use crate::benchmark::Benchmark;

const CONCURRENT_REQUEST_COUNT: usize = 16;
const PAGE_LEN: u64 = 100;
const QUERY_BATCH_LEN: u64 = 16;
const LARGE_PAYLOAD_BYTES: usize = 64 << 10;

#[derive(Serialize)]
pub struct OperationReport {
    name: &'static str,
    request_count: usize,
    mean_latency_ms: f64,
    requests_per_cpu_second: f64,
}

impl fmt::Display for OperationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:32} {:10.2} per server CPU-second, mean latency {:.2} ms",
            self.name, self.requests_per_cpu_second, self.mean_latency_ms
        )
    }
}

/// Sends `$request` with the gRPC method `$method` to the next node.
macro_rules! call_grpc {
    ($meter:expr, $method:ident, $request:expr) => {{
        let request = &$request;
        let client = &$meter.benchmark.workload.client;
        client
            .send_bulk_request(|mut points| async move { points.$method(request.clone()).await })
            .await?
    }};
}

pub async fn measure_operations(
    benchmark: &Benchmark,
    effort: SearchEffort,
    duration: Duration,
) -> Result<Vec<OperationReport>> {
    let meter = Meter {
        benchmark,
        duration,
        request_counter: AtomicU64::new(0),
    };
    let mut reports = meter.measure_grpc_reads(effort).await?;
    reports.extend(meter.measure_rest_reads(effort).await?);
    reports.extend(meter.measure_bulk_changes().await?);
    reports.extend(meter.measure_writes().await?);
    Ok(reports)
}

struct Meter<'a> {
    benchmark: &'a Benchmark,
    duration: Duration,
    /// Gives each request a distinct seed.
    request_counter: AtomicU64,
}

impl Meter<'_> {
    async fn measure_grpc_reads(&self, effort: SearchEffort) -> Result<Vec<OperationReport>> {
        let workload = &self.benchmark.workload;
        let create_key = |seed: u64, filter_kind| QueryKey {
            row: seed as usize % workload.queries.get_row_count(),
            filter_kind,
            limit: effort.limit,
        };
        let create_filter = |seed, kind| {
            let query = workload.queries.get_query(create_key(seed, kind));
            query.filter.to_grpc_filter()
        };
        let retrieve_points = async |seed, point_count| {
            let request = workload
                .requests
                .build_retrieve(self.draw_ids(seed, point_count));
            let live_count = self.count_live_points(self.draw_ids(seed, point_count));
            check_len(call_grpc!(self, get, request).result.len(), live_count)
        };
        let scroll_points = async |seed| {
            let request = ScrollPoints {
                collection_name: COLLECTION_NAME.into(),
                filter: create_filter(seed, FilterKind::Category),
                offset: Some((self.draw_ids(seed, 1).start / 2).into()),
                limit: Some(PAGE_LEN as u32),
                with_payload: Some(true.into()),
                ..ScrollPoints::default()
            };
            check_len(call_grpc!(self, scroll, request).result.len(), PAGE_LEN)
        };
        let count_points = async |seed| {
            let request = CountPoints {
                collection_name: COLLECTION_NAME.into(),
                filter: create_filter(seed, FilterKind::Price),
                exact: Some(true),
                ..CountPoints::default()
            };
            call_grpc!(self, count, request);
            Ok(())
        };
        let query_batch = async |seed: u64| {
            let build_search = |index| {
                let key = create_key(seed * QUERY_BATCH_LEN + index, FilterKind::None);
                workload
                    .requests
                    .build_search(&workload.queries, key, effort)
            };
            let request = QueryBatchPoints {
                collection_name: COLLECTION_NAME.into(),
                query_points: (0..QUERY_BATCH_LEN).map(build_search).collect(),
                ..QueryBatchPoints::default()
            };
            check_len(
                call_grpc!(self, query_batch, request).result.len(),
                QUERY_BATCH_LEN,
            )
        };
        Ok(vec![
            self.measure_loop("gRPC retrieve 1", async |seed| {
                retrieve_points(seed, 1).await
            })
            .await?,
            self.measure_loop("gRPC retrieve 100", async |seed| {
                retrieve_points(seed, PAGE_LEN).await
            })
            .await?,
            self.measure_loop("gRPC scroll 100 by category", scroll_points)
                .await?,
            self.measure_loop("gRPC count by price", count_points)
                .await?,
            self.measure_loop("gRPC batch of 16 searches", query_batch)
                .await?,
        ])
    }

    async fn measure_rest_reads(&self, effort: SearchEffort) -> Result<Vec<OperationReport>> {
        let queries = &self.benchmark.workload.queries;
        let get_len = |points: &Value| points.as_array().map_or(0, Vec::len);
        let search_points = async |seed: u64| {
            let body = json!({
                "query": queries.get_vector(seed as usize % queries.get_row_count()).to_vec(),
                "limit": effort.limit,
                "with_payload": true,
                "params": {
                    "hnsw_ef": effort.hnsw_ef,
                    "quantization": { "rescore": true, "oversampling": effort.oversampling },
                },
            });
            let result = self.call_rest(seed, Method::POST, "/points/query", body);
            check_len(get_len(&result.await?["points"]), effort.limit as u64)
        };
        let retrieve_points = async |seed| {
            let ids = self.draw_ids(seed, PAGE_LEN).collect_vec();
            let body = json!({ "ids": ids, "with_vector": true });
            let result = self.call_rest(seed, Method::POST, "/points", body);
            let live_count = self.count_live_points(self.draw_ids(seed, PAGE_LEN));
            check_len(get_len(&result.await?), live_count)
        };
        let scroll_points = async |seed| {
            let body = json!({ "offset": self.draw_ids(seed, 1).start / 2, "limit": PAGE_LEN });
            let result = self.call_rest(seed, Method::POST, "/points/scroll", body);
            check_len(get_len(&result.await?["points"]), PAGE_LEN)
        };
        Ok(vec![
            self.measure_loop("REST search", search_points).await?,
            self.measure_loop("REST retrieve 100", retrieve_points)
                .await?,
            self.measure_loop("REST scroll 100", scroll_points).await?,
        ])
    }

    async fn measure_bulk_changes(&self) -> Result<Vec<OperationReport>> {
        let create_index = async {
            let body = json!({ "field_name": "version", "field_schema": "integer" });
            self.call_rest(0, Method::PUT, "/index?wait=true", body)
                .await
                .map(drop)
        };
        let delete_points = async {
            let request = DeletePoints {
                points: Some(Filter::must([Condition::matches("brand_id", 0)]).into()),
                ..self.benchmark.workload.requests.build_delete(0)
            };
            call_grpc!(self, delete, request);
            Ok(())
        };
        Ok(vec![
            self.measure_change("REST create integer index", create_index)
                .await?,
            self.measure_change("gRPC delete 1% by filter", delete_points)
                .await?,
        ])
    }

    async fn measure_writes(&self) -> Result<Vec<OperationReport>> {
        let workload = &self.benchmark.workload;
        let (catalog, requests) = (&workload.catalog, &workload.requests);
        // These ids follow the catalog's, so no earlier write has deleted them.
        let get_new_id = |seed| catalog.point_count + seed % (10 * PAGE_LEN);
        let mut request = requests.build_upsert(catalog, self.draw_ids(0, 10 * PAGE_LEN), 0);
        for (point, seed) in request.points.iter_mut().zip(0..) {
            point.id = Some(get_new_id(seed).into());
        }
        call_grpc!(self, upsert, request);

        let set_payload = async |seed| {
            let request = requests.build_set_payload(get_new_id(seed), seed as u32);
            call_grpc!(self, set_payload, request);
            Ok(())
        };
        let upsert_points = async |seed, point_count| {
            let request = requests.build_upsert(catalog, self.draw_ids(seed, point_count), 1);
            call_grpc!(self, upsert, request);
            Ok(())
        };
        let text: String = create_rng(Stream::Payload, &[])
            .sample_iter(rand::distr::Alphanumeric)
            .take(LARGE_PAYLOAD_BYTES)
            .map(char::from)
            .collect();
        let upsert_large_payload = async |seed| {
            let mut request = requests.build_upsert(catalog, self.draw_ids(seed, 1), 1);
            request.points[0]
                .payload
                .insert("text".into(), text.clone().into());
            call_grpc!(self, upsert, request);
            Ok(())
        };
        let upsert_json = async |seed| {
            let build_point = |id| {
                let payload = Payload::from(Product::new(id, 1).to_payload());
                let vector = catalog.generate_vector(id, 1).to_vec();
                json!({ "id": id, "vector": vector, "payload": payload })
            };
            let points = self.draw_ids(seed, PAGE_LEN).map(build_point).collect_vec();
            let body = json!({ "points": points });
            self.call_rest(seed, Method::PUT, "/points?wait=true", body)
                .await
                .map(drop)
        };
        Ok(vec![
            self.measure_loop("gRPC set payload of 1", set_payload)
                .await?,
            self.measure_loop("gRPC upsert 1", async |seed| upsert_points(seed, 1).await)
                .await?,
            self.measure_loop("gRPC upsert 1 with 64 KiB", upsert_large_payload)
                .await?,
            self.measure_loop("REST upsert 100", upsert_json).await?,
            self.measure_loop("gRPC upsert 100", async |seed| {
                upsert_points(seed, PAGE_LEN).await
            })
            .await?,
        ])
    }

    /// Repeats `send_request` with distinct seeds for `self.duration`.
    async fn measure_loop(
        &self,
        name: &'static str,
        send_request: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<OperationReport> {
        let deadline = Instant::now() + self.duration;
        let run_client = async || {
            let mut latencies = Vec::new();
            while let sent_at = Instant::now()
                && sent_at < deadline
            {
                send_request(self.request_counter.fetch_add(1, Ordering::Relaxed)).await?;
                latencies.push(sent_at.elapsed());
            }
            anyhow::Ok(latencies)
        };
        let clients = (0..CONCURRENT_REQUEST_COUNT).map(|_| run_client());
        self.measure_cost(name, async { Ok(try_join_all(clients).await?.concat()) })
            .await
    }

    /// Measures `change` and the background work that follows it.
    async fn measure_change(
        &self,
        name: &'static str,
        change: impl Future<Output = Result<()>>,
    ) -> Result<OperationReport> {
        let apply_change = async {
            let started_at = Instant::now();
            change.await?;
            Ok(vec![
                wait_until_green(&self.benchmark.deployment.admins).await? - started_at,
            ])
        };
        self.measure_cost(name, apply_change).await
    }

    /// `requests` returns the latency of each request.
    async fn measure_cost(
        &self,
        name: &'static str,
        requests: impl Future<Output = Result<Vec<Duration>>>,
    ) -> Result<OperationReport> {
        let read_cpu_time = || {
            let usage = self.benchmark.deployment.read_resource_usage()?;
            anyhow::Ok(usage.context("the servers' CPU time is unknown")?.cpu_time)
        };
        let initial_cpu_time = read_cpu_time()?;
        let latencies = requests.await.context(name)?;
        let cpu_time = read_cpu_time()? - initial_cpu_time;
        let request_count = latencies.len();
        let total_latency: Duration = latencies.into_iter().sum();
        let report = OperationReport {
            name,
            request_count,
            mean_latency_ms: 1e3 * total_latency.as_secs_f64() / request_count as f64,
            requests_per_cpu_second: request_count as f64 / cpu_time.as_secs_f64(),
        };
        eprintln!("{report}");
        Ok(report)
    }

    async fn call_rest(&self, seed: u64, method: Method, path: &str, body: Value) -> Result<Value> {
        let admins = &self.benchmark.deployment.admins;
        let admin = &admins[seed as usize % admins.len()];
        admin
            .send_collection_request(method, path, Some(body))
            .await
    }

    fn count_live_points(&self, ids: Range<u64>) -> u64 {
        let (ledger, now) = (self.benchmark.workload.ledger.read(), Instant::now());
        let is_live = |&id: &u64| !ledger.list_allowed_states(id, &(now..now))[0].is_deleted;
        ids.filter(is_live).count() as u64
    }

    /// Returns `id_count` consecutive ids, or all ids of a smaller catalog.
    fn draw_ids(&self, seed: u64, id_count: u64) -> Range<u64> {
        let point_count = self.benchmark.workload.catalog.point_count;
        let max_start = point_count.saturating_sub(id_count);
        let start = create_rng(Stream::Requests, &[seed]).random_range(0..=max_start);
        start..point_count.min(start + id_count)
    }
}

fn check_len(actual_len: usize, expected_len: u64) -> Result<()> {
    ensure!(
        actual_len as u64 == expected_len,
        "the response has {actual_len} results, expected {expected_len}"
    );
    Ok(())
}
