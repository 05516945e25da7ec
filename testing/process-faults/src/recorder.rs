//! Sends requests on points, and records them in a history.

use std::{ops::Range, time::Instant};

use anyhow::Result;
use liveshard_history::{History, Interval, Key, Outcome, Write};
use parking_lot::Mutex;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::{
    client::{NodeClient, RequestError, Response},
    points::*,
    report::Report,
};

pub const COLLECTION_PATH: &str = "/collections/process-faults";
const SCAN_PAGE_POINT_COUNT: usize = 1000;

pub struct Recorder {
    start_time: Instant,
    history: Mutex<History>,
    report: Mutex<Report>,
}

impl Recorder {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            history: Mutex::default(),
            report: Mutex::default(),
        }
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub fn get_success_count(&self, operation: &str) -> u64 {
        self.report.lock().get_success_count(operation)
    }

    /// No write may be in flight.
    pub fn check_history(&self) -> Report {
        let (history, mut report) = (self.history.lock(), self.report.lock().clone());
        report.key_operation_count = history.get_operation_count();
        let violations = history.find_violations();
        report
            .violations
            .splice(..0, violations.iter().map(ToString::to_string));
        report
    }

    pub fn record_violation(&self, description: String) {
        let violation = format!("at {} us: {description}", self.get_time_us());
        self.report.lock().violations.push(violation);
    }

    pub fn count_response(&self, operation: &'static str, response: &Response) {
        let outcome = match response {
            Ok(_) => "ok".to_owned(),
            Err(RequestError::Status(status, _)) => status.as_str().to_owned(),
            Err(error) => error.to_string(),
        };
        let counts = &mut self.report.lock().request_counts;
        *counts
            .entry(operation)
            .or_default()
            .entry(outcome)
            .or_default() += 1;
    }

    pub async fn measure_interval<T>(&self, future: impl Future<Output = T>) -> (Interval, T) {
        let call_time = self.get_time_us();
        let output = future.await;
        let return_time = self.get_time_us();
        (
            Interval {
                call_time,
                return_time,
            },
            output,
        )
    }

    /// Applies `write` to the distinct `keys`. The future must not be dropped, or the history lacks
    /// the write.
    pub async fn write_keys(&self, node: &NodeClient, keys: &[Key], write: Write) -> Outcome {
        let (method, path, body) = create_write_request(keys, write);
        let operation = match write {
            Write::Upsert(_) => "upsert",
            Write::Update(_) => "update",
            Write::Delete => "delete",
            Write::UpdateIf { .. } => "update by filter",
            Write::DeleteIf { .. } => "delete by filter",
        };
        let (interval, response) = self.send_request(node, operation, method, path, body).await;
        let mut history = self.history.lock();
        let outcome = match response {
            Ok(_) => Outcome::Acknowledged,
            Err(RequestError::NotConnected) => Outcome::Refused,
            Err(RequestError::NoResponse) => Outcome::Unknown,
            Err(RequestError::Status(status, _)) => match (status, keys) {
                (StatusCode::NOT_FOUND, &[key]) => {
                    history.record_read(interval, [key], []);
                    Outcome::Refused
                }
                (StatusCode::SERVICE_UNAVAILABLE, _) | (StatusCode::TOO_MANY_REQUESTS, [_]) => {
                    Outcome::Refused
                }
                _ => Outcome::Unknown,
            },
        };
        for &key in keys {
            history.record_write(interval, key, write, outcome);
        }
        outcome
    }

    pub async fn retrieve_keys(&self, node: &NodeClient, keys: &[Key]) {
        let body = add_projection(json!({"ids": keys}));
        if let Some((interval, points)) = self.send_read(node, "retrieve", "points", body).await {
            self.record_points(interval, keys.iter().copied(), &points);
        }
    }

    /// More than `limit` points must exist from `start_key` on.
    pub async fn scroll_keys(&self, node: &NodeClient, start_key: Key, limit: usize) {
        let body = add_projection(json!({"offset": start_key, "limit": limit}));
        let Some((interval, page)) = self.send_read(node, "scroll", "points/scroll", body).await
        else {
            return;
        };
        match page["next_page_offset"].as_u64() {
            Some(end_key) => self.record_points(interval, start_key..end_key, &page["points"]),
            None => self.record_violation(format!("G9: a scroll ended early with {page}")),
        }
    }

    /// An exact search, filtered to `keys`, which must return all of them that exist.
    pub async fn search_keys(&self, node: &NodeClient, keys: &[Key]) {
        let body = json!({
            "query": create_vector(keys[0], INITIAL_WRITE_IDS.start),
            "filter": {"must": [{"has_id": keys}]},
            "params": {"exact": true},
            "limit": keys.len() + 1,
        });
        self.send_query(node, "exact search", body, keys).await;
    }

    pub async fn search_neighbors(&self, node: &NodeClient, vector: Vec<f32>) {
        self.send_query(node, "search", json!({"query": vector}), &[])
            .await;
    }

    pub async fn count_keys(&self, node: &NodeClient, keys: &[Key]) {
        if let Some((interval, count)) = self.send_count(node, json!({"has_id": keys})).await {
            self.history
                .lock()
                .record_count(interval, keys.to_vec(), count);
        }
    }

    /// Every shard has initial points, so a missing or repeated shard changes their count.
    pub async fn count_initial_points(&self, node: &NodeClient, expected_count: u64) {
        let condition = json!({"key": "upsert_id", "range": {"lt": INITIAL_WRITE_IDS.end}});
        if let Some((_, count)) = self.send_count(node, condition).await
            && count != expected_count
        {
            self.record_violation(format!(
                "G5, G9: {} counted {count} initial points, expected {expected_count}",
                node.url
            ));
        }
    }

    /// Records that, of `covered_keys`, exactly those in `points` existed during `interval`.
    pub fn record_points(
        &self,
        interval: Interval,
        covered_keys: impl IntoIterator<Item = Key>,
        points: &Value,
    ) {
        match parse_points(points) {
            Ok(points) => self
                .history
                .lock()
                .record_read(interval, covered_keys, points),
            Err(error) => self.record_violation(format!("invalid points: {error}")),
        }
    }

    async fn send_query(
        &self,
        node: &NodeClient,
        operation: &'static str,
        body: Value,
        covered_keys: &[Key],
    ) {
        let read = self.send_read(node, operation, "points/query", add_projection(body));
        if let Some((interval, result)) = read.await {
            self.record_points(interval, covered_keys.iter().copied(), &result["points"]);
        }
    }

    async fn send_count(&self, node: &NodeClient, condition: Value) -> Option<(Interval, u64)> {
        let body = json!({"filter": {"must": [condition]}});
        let (interval, result) = self.send_read(node, "count", "points/count", body).await?;
        Some((
            interval,
            result["count"].as_u64().expect("`count` is an integer"),
        ))
    }

    async fn send_read(
        &self,
        node: &NodeClient,
        operation: &'static str,
        path: &str,
        body: Value,
    ) -> Option<(Interval, Value)> {
        let (interval, response) = self
            .send_request(node, operation, Method::POST, path, body)
            .await;
        Some((interval, response.ok()?))
    }

    async fn send_request(
        &self,
        node: &NodeClient,
        operation: &'static str,
        method: Method,
        path: &str,
        body: Value,
    ) -> (Interval, Response) {
        let path = format!("{COLLECTION_PATH}/{path}");
        let request = node.send_request(method, &path, &body);
        let (interval, response) = self.measure_interval(request).await;
        self.count_response(operation, &response);
        if let Err(error) = &response {
            let description = format!("{operation} on {} failed with {error}", node.url);
            let status_code = match error {
                RequestError::Status(status, _) => Some(status.as_u16()),
                _ => None,
            };
            match (status_code, operation) {
                // The point does not exist, which the history checks.
                (Some(404), "update") => {}
                (None | Some(429 | 503 | 504), _) => {
                    let failure = format!("at {} us: {description}", interval.return_time);
                    self.report.lock().failures.push(failure);
                }
                // No fault makes a request invalid, removes the collection or corrupts a file.
                _ => self.record_violation(description),
            }
        }
        (interval, response)
    }
}

/// Returns the points of a collection from `keys.start` on, in pages with the keys that each covers.
pub async fn scan_collection(
    node: &NodeClient,
    collection_path: &str,
    mut keys: Range<Key>,
) -> Result<Vec<(Range<Key>, Value)>, RequestError> {
    let (path, mut pages) = (format!("{collection_path}/points/scroll"), Vec::new());
    let node = node.with_long_timeout();
    loop {
        let body = add_projection(json!({"offset": keys.start, "limit": SCAN_PAGE_POINT_COUNT}));
        let mut page = node.send_request(Method::POST, &path, &body).await?;
        let next_key = page["next_page_offset"].as_u64();
        pages.push((
            keys.start..next_key.unwrap_or(keys.end),
            page["points"].take(),
        ));
        match next_key {
            Some(key) => keys.start = key,
            None => return Ok(pages),
        }
    }
}

fn add_projection(mut body: Value) -> Value {
    body["with_payload"] = true.into();
    body["with_vector"] = true.into();
    body
}
