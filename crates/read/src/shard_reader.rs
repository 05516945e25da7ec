//! The state that all reads of a node share.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_model::CollectionConfig;
use liveshard_replication::Replication;
use liveshard_routing::ReadRouter;
use liveshard_runtime::Runtime;
use liveshard_transfer::Reconciler;
use liveshard_transport::{FrameBudget, Transport};

use crate::{
    collection_size::MeasureSize,
    flush_interval::FlushInterval,
    in_flight_limit::InFlightLimit,
    operations::{
        CollectStatistics, Count, CountFacets, CountFrequentFacets, CountUuidFacets, FindIds,
        FindVersions, OrderPoints, ReadOperation, Retrieve, Sample, Scroll, SearchByExamples,
    },
    options::ReadOptions,
    remote_part::{RemoteParts, register_part_handler},
    serving::ReadServer,
    sparse_search::SearchSparse,
    text_search::SearchText,
    utilization::report_utilization,
};

/// Runs a [`ReadOperation`] on one replica of each shard, and serves those of other nodes.
pub struct ShardReader {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    pub(crate) options: ReadOptions,
    pub read_router: ReadRouter,
    pub(crate) in_flight_limit: InFlightLimit,
    pub(crate) flush_interval: FlushInterval,
    pub(crate) server: Arc<ReadServer>,
    pub(crate) remote_parts: Arc<RemoteParts>,
}

impl ShardReader {
    /// Registers the peer handlers.
    pub fn start(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        replication: Replication,
        reconciler: Reconciler,
        options: ReadOptions,
    ) -> Arc<Self> {
        (runtime.spawn_task(report_utilization(transport.clone()))).detach();
        let reader = Arc::new(Self {
            read_router: ReadRouter::new(transport.clone(), options.min_wide_node_count),
            in_flight_limit: InFlightLimit::new(),
            flush_interval: FlushInterval::default(),
            server: ReadServer::new(runtime.clone(), cluster.clone(), replication, reconciler),
            remote_parts: RemoteParts::start(&runtime, &transport),
            runtime,
            transport,
            cluster,
            options,
        });
        reader.register_operation::<Retrieve>();
        reader.register_operation::<Scroll>();
        reader.register_operation::<Count>();
        reader.register_operation::<OrderPoints>();
        reader.register_operation::<CountFacets>();
        reader.register_operation::<CountFrequentFacets>();
        reader.register_operation::<CountUuidFacets>();
        reader.register_operation::<Sample>();
        reader.register_operation::<SearchByExamples>();
        reader.register_operation::<SearchSparse>();
        reader.register_operation::<SearchText>();
        reader.register_operation::<MeasureSize>();
        reader.register_operation::<FindIds>();
        reader.register_operation::<FindVersions>();
        reader.register_operation::<CollectStatistics>();
        reader
    }

    /// Returns `None` if reads of a collection with `config` contact too few nodes to be batched.
    pub(crate) fn get_frame_budget(&self, config: &CollectionConfig) -> Option<FrameBudget> {
        let peer_count = self.read_router.estimate_node_count(config) as u32;
        (self.read_router.has_wide_reads(config)).then(|| FrameBudget {
            flush_interval: self.flush_interval.get_interval(peer_count),
            peer_count,
        })
    }

    /// Lets other nodes run `O` on this node's replicas.
    pub fn register_operation<O: ReadOperation>(&self) {
        register_part_handler::<O>(&self.transport, self.server.clone());
    }
}
