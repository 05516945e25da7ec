//! Prometheus metrics, recent events, slow requests and the history of latencies.

mod cluster_metrics;
mod collection_metrics;
mod deletions;
mod events;
mod history;
mod node_metrics;
mod request_metrics;
mod request_shape;
mod request_trace;
mod slow_requests;

use prometheus::{Registry, TextEncoder, core::Collector};

pub(crate) use self::{
    cluster_metrics::{collect_collection_infos, encode_cluster_metrics},
    request_metrics::RequestTimer,
    request_trace::{RequestTrace, trace_request},
    slow_requests::SlowRequestLog,
};
pub use self::{
    events::{Event, EventLevel, EventLog, quote_name},
    history::{
        ClusterCounts, IntervalIndex, RequestHistory, RequestSample, SAMPLE_INTERVAL, get_unix_time,
    },
    node_metrics::{NodeMetrics, NodeStatus},
};

fn register_metric<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect("the metric's name and labels are valid");
    registry
        .register(Box::new(metric.clone()))
        .expect("the metric's name is unique");
    metric
}

fn encode_registry(registry: &Registry) -> String {
    TextEncoder
        .encode_to_string(&registry.gather())
        .expect("`gather` returns only named, non-empty families")
}
