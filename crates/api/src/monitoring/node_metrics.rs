//! The metrics of one node. A scrape reads only local state, so it works in any cluster state.

use liveshard_model::MapVersion;
use liveshard_runtime::StageTimings;
use prometheus::{IntGauge, Opts, Registry};

use super::{
    IntervalIndex, RequestHistory, collection_metrics::CollectionMetrics, encode_registry,
    register_metric, request_metrics::RequestMetrics,
};

/// The cluster as this node sees it.
pub struct NodeStatus {
    pub map_version: MapVersion,
    pub replica_count: usize,
    pub unreachable_peer_count: usize,
}

pub struct NodeMetrics {
    registry: Registry,
    pub(super) requests: RequestMetrics,
    pub(super) collections: CollectionMetrics,
    pub(crate) certificate_expiry_time: IntGauge,
    pub(crate) is_ready: IntGauge,
    pub(crate) connection_count: IntGauge,
    pub(crate) inflight_body_bytes: IntGauge,
    pub(crate) reserved_memory_bytes: IntGauge,
    pub(crate) borrowed_memory_bytes: IntGauge,
    pub(crate) point_memory_bytes: IntGauge,
    pub(crate) point_memory_limit_bytes: IntGauge,
    map_version: IntGauge,
    replica_count: IntGauge,
    unreachable_peer_count: IntGauge,
}

impl NodeMetrics {
    pub(crate) fn new(stage_timings: &StageTimings) -> Self {
        let registry = Registry::new();
        #[cfg(target_os = "linux")]
        registry
            .register(Box::new(
                prometheus::process_collector::ProcessCollector::for_self(),
            ))
            .expect("the registry is empty");
        let build_info = Opts::new("liveshard_build_info", "Always 1")
            .const_label("version", env!("CARGO_PKG_VERSION"));
        register_metric(&registry, IntGauge::with_opts(build_info)).set(1);
        register_metric(&registry, Ok(stage_timings.get_family().clone()));
        let register_gauge = |name, help| register_metric(&registry, IntGauge::new(name, help));
        Self {
            requests: RequestMetrics::new(&registry),
            collections: CollectionMetrics::new(&registry),
            certificate_expiry_time: register_gauge(
                "liveshard_tls_certificate_expiry_timestamp_seconds",
                "When the first certificate of --tls-cert expires, or 0 without TLS",
            ),
            is_ready: register_gauge("liveshard_ready", "1 if /readyz succeeds"),
            connection_count: register_gauge(
                "liveshard_client_connections",
                "Open REST and gRPC connections",
            ),
            inflight_body_bytes: register_gauge(
                "liveshard_inflight_body_bytes",
                "Body size of all unanswered requests",
            ),
            reserved_memory_bytes: register_gauge(
                "liveshard_reserved_memory_bytes",
                "Memory that requests and unsent responses hold in the memory budget",
            ),
            borrowed_memory_bytes: register_gauge(
                "liveshard_borrowed_memory_bytes",
                "Memory that connections, peers' writes and background work take from the share of requests",
            ),
            point_memory_bytes: register_gauge(
                "liveshard_point_memory_bytes",
                "Estimated memory of the ids and indexes of this node's points",
            ),
            point_memory_limit_bytes: register_gauge(
                "liveshard_point_memory_limit_bytes",
                "The value of liveshard_point_memory_bytes above which new points are refused",
            ),
            map_version: register_gauge(
                "liveshard_map_version",
                "Version of this node's shard map",
            ),
            replica_count: register_gauge(
                "liveshard_replicas",
                "Replicas that the shard map assigns to this node",
            ),
            unreachable_peer_count: register_gauge(
                "liveshard_unreachable_peers",
                "Peers that this node cannot reach",
            ),
            registry,
        }
    }

    pub fn set_status(&self, status: NodeStatus) {
        self.map_version.set(status.map_version.0 as i64);
        self.replica_count.set(status.replica_count as i64);
        self.unreachable_peer_count
            .set(status.unreachable_peer_count as i64);
    }

    /// Frees the labels of the collections for which `is_present` is false.
    pub fn retain_collections(&self, is_present: impl Fn(&str) -> bool) {
        self.collections.retain_collections(is_present);
    }

    pub(super) fn get_map_version(&self) -> MapVersion {
        MapVersion(self.map_version.get() as u64)
    }

    pub(crate) fn sample_requests(&self, history: &RequestHistory, interval_index: IntervalIndex) {
        history.record_totals(interval_index, self.requests.get_totals());
    }

    pub(crate) fn encode_text(&self) -> String {
        encode_registry(&self.registry)
    }
}
