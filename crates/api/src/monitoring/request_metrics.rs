//! Counts and durations of client requests.
//!
//! The series by protocol are resolved at startup, so no request can add one.

use std::{
    array,
    iter::zip,
    sync::Arc,
    time::{Instant, SystemTime},
};

use axum::{
    extract::{MatchedPath, Request},
    http::{Method, StatusCode},
    response::Response,
};
use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts, Registry, core::Metric,
};
use strum::{EnumCount, VariantNames};
use tonic::Code;

use super::{
    RequestTrace,
    deletions::Deletion,
    history::{OperationCounts, RequestCounts},
    register_metric,
    request_trace::RequestSummary,
    slow_requests::SlowRequest,
};
use crate::{Server, server::Protocol};

pub(super) const DURATION_BUCKETS_SECONDS: [f64; 20] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.1,
    0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 60.0,
];

/// The variants of `Operation` before `Other`.
pub(super) const POINT_OPERATION_NAMES: [&str; 3] = *Operation::VARIANTS.first_chunk().unwrap();

#[derive(Clone, Copy, EnumCount, VariantNames)]
#[strum(serialize_all = "snake_case")]
enum Operation {
    Search,
    Read,
    Write,
    /// Administration, health probes, monitoring and unknown routes.
    Other,
}

impl Operation {
    fn from_rest_route(method: &Method, route: &str) -> Self {
        let suffix = route
            .strip_prefix("/collections/{name}/")
            .unwrap_or_default();
        let mut segments = suffix.split('/');
        match (segments.next(), segments.next()) {
            (Some("points"), Some("discover" | "query" | "recommend" | "search")) => Self::Search,
            (Some("points"), None) if method == Method::PUT => Self::Write,
            (Some("points"), Some("batch" | "delete" | "payload" | "vectors")) => Self::Write,
            (Some("points"), None | Some("count" | "scroll" | "{id}")) | (Some("facet"), _) => {
                Self::Read
            }
            _ => Self::Other,
        }
    }

    fn from_grpc_path(path: &str) -> Self {
        match path.strip_prefix("/qdrant.Points/").unwrap_or_default() {
            "Discover" | "DiscoverBatch" | "Query" | "QueryBatch" | "QueryGroups" | "Recommend"
            | "RecommendBatch" | "RecommendGroups" | "Search" | "SearchBatch" | "SearchGroups" => {
                Self::Search
            }
            "Count" | "Facet" | "Get" | "Scroll" => Self::Read,
            "ClearPayload" | "Delete" | "DeletePayload" | "DeleteVectors" | "OverwritePayload"
            | "SetPayload" | "UpdateBatch" | "UpdateVectors" | "Upsert" => Self::Write,
            _ => Self::Other,
        }
    }
}

#[derive(Clone, Copy, EnumCount, VariantNames)]
#[strum(serialize_all = "snake_case")]
enum Outcome {
    Ok,
    ClientError,
    /// An overload or a full disk.
    Refused,
    ServerError,
    /// The client disconnected before the response, or its request timed out with status 408.
    Cancelled,
}

impl Outcome {
    fn from_response(response: &Response) -> Self {
        // A failed unary gRPC call has its status in the headers, not in trailers.
        if let Some(code) = response.headers().get(tonic::Status::GRPC_STATUS) {
            return match Code::from_bytes(code.as_bytes()) {
                Code::Ok => Self::Ok,
                Code::ResourceExhausted => Self::Refused,
                Code::DeadlineExceeded | Code::Internal | Code::Unavailable | Code::Unknown => {
                    Self::ServerError
                }
                _ => Self::ClientError,
            };
        }
        match response.status() {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::INSUFFICIENT_STORAGE => Self::Refused,
            StatusCode::REQUEST_TIMEOUT => Self::Cancelled,
            status if status.is_server_error() => Self::ServerError,
            status if status.is_client_error() => Self::ClientError,
            _ => Self::Ok,
        }
    }
}

struct OperationMetrics {
    duration: Histogram,
    counts_by_outcome: [IntCounter; Outcome::COUNT],
}

impl OperationMetrics {
    fn get_counts(&self) -> RequestCounts {
        let metric = self.duration.metric();
        let histogram = metric.get_histogram();
        let failures = [Outcome::Refused, Outcome::ServerError, Outcome::Cancelled];
        RequestCounts {
            bucket_counts: array::from_fn(|index| histogram.get_bucket()[index].cumulative_count()),
            request_count: histogram.get_sample_count(),
            failure_count: (failures.iter())
                .map(|&outcome| self.counts_by_outcome[outcome as usize].get())
                .sum(),
        }
    }
}

/// The series of one protocol or one collection.
pub(super) struct OperationSeries([OperationMetrics; Operation::COUNT]);

impl OperationSeries {
    fn record_request(&self, operation: Operation, outcome: Outcome, duration_seconds: f64) {
        let metrics = &self.0[operation as usize];
        metrics.duration.observe(duration_seconds);
        metrics.counts_by_outcome[outcome as usize].inc();
    }
}

pub(super) struct RequestFamilies {
    counts: IntCounterVec,
    durations: HistogramVec,
}

impl RequestFamilies {
    pub fn new(registry: &Registry, prefix: &str, label_name: &str) -> Self {
        let options = Opts::new("requests_total", "Finished client requests").namespace(prefix);
        let counts = IntCounterVec::new(options, &[label_name, "operation", "outcome"]);
        let options = HistogramOpts::new(
            "request_duration_seconds",
            "Time from the request headers to the response headers",
        )
        .namespace(prefix)
        .buckets(DURATION_BUCKETS_SECONDS.into());
        let durations = HistogramVec::new(options, &[label_name, "operation"]);
        Self {
            counts: register_metric(registry, counts),
            durations: register_metric(registry, durations),
        }
    }

    pub fn resolve_series(&self, label: &str) -> OperationSeries {
        OperationSeries(array::from_fn(|operation_index| {
            let operation = Operation::VARIANTS[operation_index];
            OperationMetrics {
                duration: self.durations.with_label_values(&[label, operation]),
                counts_by_outcome: array::from_fn(|index| {
                    (self.counts).with_label_values(&[label, operation, Outcome::VARIANTS[index]])
                }),
            }
        }))
    }

    /// Ignores series that do not exist.
    pub fn remove_series(&self, label: &str) {
        for operation in Operation::VARIANTS {
            let _ = self.durations.remove_label_values(&[label, operation]);
            for outcome in Outcome::VARIANTS {
                let _ = self
                    .counts
                    .remove_label_values(&[label, operation, outcome]);
            }
        }
    }
}

pub(super) struct RequestMetrics([OperationSeries; Protocol::COUNT]);

impl RequestMetrics {
    pub fn new(registry: &Registry) -> Self {
        let families = RequestFamilies::new(registry, "liveshard", "protocol");
        Self(array::from_fn(|index| {
            families.resolve_series(Protocol::VARIANTS[index])
        }))
    }

    /// Returns the sums over both protocols since the start.
    pub fn get_totals(&self) -> OperationCounts {
        let mut totals = OperationCounts::default();
        for series in &self.0 {
            for (total, metrics) in zip(&mut totals, &series.0) {
                total.combine_with(&metrics.get_counts(), u64::saturating_add);
            }
        }
        totals
    }
}

/// Records its request when it is dropped, which includes the cancellation of the handler.
pub(crate) struct RequestTimer<'a> {
    server: &'a Server,
    protocol: Protocol,
    operation: Operation,
    start_time: Instant,
    outcome: Outcome,
    pub trace: Option<Arc<RequestTrace>>,
}

impl<'a> RequestTimer<'a> {
    pub fn new(server: &'a Server, protocol: Protocol, request: &Request) -> Self {
        let operation = match protocol {
            Protocol::Rest => {
                let route = request.extensions().get().map_or("", MatchedPath::as_str);
                Operation::from_rest_route(request.method(), route)
            }
            Protocol::Grpc => Operation::from_grpc_path(request.uri().path()),
        };
        Self {
            server,
            protocol,
            operation,
            start_time: Instant::now(),
            outcome: Outcome::Cancelled,
            trace: None,
        }
    }

    pub fn record_response(mut self, response: Response) -> Response {
        self.outcome = Outcome::from_response(&response);
        response
    }

    fn record_deletion(&self, summary: &RequestSummary) {
        let time = SystemTime::now();
        let deletion = Deletion {
            collection_name: summary.collection.get_name().into(),
            shape: summary.shape.clone(),
            request_count: 1,
            first_time: time - self.start_time.elapsed(),
            last_time: time,
            map_version: self.server.metrics.get_map_version(),
        };
        if self.server.history.record_deletion(deletion.clone()) {
            tracing::info!(
                collection_name = deletion.collection_name,
                "{}",
                deletion.format_message()
            );
        }
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        let duration = self.start_time.elapsed();
        let record_request = |series: &OperationSeries| {
            series.record_request(self.operation, self.outcome, duration.as_secs_f64());
        };
        record_request(&self.server.metrics.requests.0[self.protocol as usize]);
        let Some((trace, summary)) =
            (self.trace.as_ref()).and_then(|trace| Some((trace, trace.summary.get()?)))
        else {
            return;
        };
        record_request(&summary.series);
        if duration >= self.server.get_slow_request_threshold() {
            let outcome = Outcome::VARIANTS[self.outcome as usize];
            (self.server.slow_requests)
                .record_request(SlowRequest::new(trace, summary, duration, outcome));
        }
        // After any other outcome, a part of the deletion may have taken effect.
        if summary.is_bulk_deletion && !matches!(self.outcome, Outcome::ClientError) {
            self.record_deletion(summary);
        }
    }
}
