//! Prometheus metrics and recent events.

mod cluster_metrics;
mod events;
mod node_metrics;
mod request_metrics;

use prometheus::{Registry, TextEncoder, core::Collector};

pub(crate) use self::{cluster_metrics::encode_cluster_metrics, request_metrics::RequestTimer};
pub use self::{
    events::{Event, EventLevel, EventLog},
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
