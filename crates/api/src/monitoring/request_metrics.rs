//! Counts and durations of client requests.
//!
//! Every label is an enum, so no request can add a series. All series are resolved at startup,
//! and recording a request takes no lock.

use std::{array, time::Instant};

use axum::{
    extract::{MatchedPath, Request},
    http::{Method, StatusCode},
    response::Response,
};
use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts, Registry,
};
use strum::{EnumCount, VariantNames};
use tonic::Code;

use super::{NodeMetrics, register_metric};
use crate::server::Protocol;

const DURATION_BUCKETS_SECONDS: [f64; 20] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.1,
    0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 60.0,
];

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

pub(super) struct RequestMetrics([[OperationMetrics; Operation::COUNT]; Protocol::COUNT]);

impl RequestMetrics {
    pub fn new(registry: &Registry) -> Self {
        let options = Opts::new("liveshard_requests_total", "Finished client requests");
        let counts = register_metric(
            registry,
            IntCounterVec::new(options, &["protocol", "operation", "outcome"]),
        );
        let options = HistogramOpts::new(
            "liveshard_request_duration_seconds",
            "Time from the request headers to the response headers",
        )
        .buckets(DURATION_BUCKETS_SECONDS.into());
        let durations = register_metric(
            registry,
            HistogramVec::new(options, &["protocol", "operation"]),
        );
        let resolve_series = |protocol: &str, operation: &str| OperationMetrics {
            duration: durations.with_label_values(&[protocol, operation]),
            counts_by_outcome: array::from_fn(|index| {
                counts.with_label_values(&[protocol, operation, Outcome::VARIANTS[index]])
            }),
        };
        Self(array::from_fn(|protocol_index| {
            let protocol = Protocol::VARIANTS[protocol_index];
            array::from_fn(|index| resolve_series(protocol, Operation::VARIANTS[index]))
        }))
    }
}

/// Records its request when it is dropped, which includes the cancellation of the handler.
pub(crate) struct RequestTimer<'a> {
    metrics: &'a OperationMetrics,
    start_time: Instant,
    outcome: Outcome,
}

impl<'a> RequestTimer<'a> {
    pub fn new(metrics: &'a NodeMetrics, protocol: Protocol, request: &Request) -> Self {
        let operation = match protocol {
            Protocol::Rest => {
                let route = request.extensions().get().map_or("", MatchedPath::as_str);
                Operation::from_rest_route(request.method(), route)
            }
            Protocol::Grpc => Operation::from_grpc_path(request.uri().path()),
        };
        Self {
            metrics: &metrics.requests.0[protocol as usize][operation as usize],
            start_time: Instant::now(),
            outcome: Outcome::Cancelled,
        }
    }

    pub fn record_response(mut self, response: Response) -> Response {
        self.outcome = Outcome::from_response(&response);
        response
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        let duration = self.start_time.elapsed();
        self.metrics.duration.observe(duration.as_secs_f64());
        self.metrics.counts_by_outcome[self.outcome as usize].inc();
    }
}
