//! The running components of a node.

use std::sync::Arc;

use liveshard_backup::Repository;
use liveshard_cluster::Cluster;
use liveshard_model::ShardKey;
use liveshard_replica::ShardReplica;
use liveshard_replication::Replication;
use liveshard_runtime::Runtime;
use liveshard_shard_map::Collection;
use liveshard_storage::{StorageContext, StoredCodebook};
use liveshard_transfer::Reconciler;
use liveshard_transport::{Rpc, Transport};

use crate::{
    codebook::MeasuredRecalls,
    read::{DelegatePermits, ReadQueue, ReadRouter, RemoteParts, SearchCoalescer, SearchLoad},
    snapshot::{LeasedNames, ServedRestores},
    transfer_pacing::ReadLatencies,
    write::LeaderHints,
};

pub(crate) struct Context {
    pub runtime: Runtime,
    pub transport: Transport,
    pub replication: Replication,
    pub cluster: Cluster,
    pub storage: Arc<StorageContext>,
    pub reconciler: Reconciler,
    pub repository: Repository,
    pub leased_snapshot_names: LeasedNames,
    pub served_restores: ServedRestores,
    pub read_router: ReadRouter,
    pub read_queue: ReadQueue,
    pub remote_parts: RemoteParts,
    pub search_coalescer: SearchCoalescer,
    pub search_load: SearchLoad,
    pub delegate_permits: DelegatePermits,
    pub measured_recalls: MeasuredRecalls,
    pub leader_hints: LeaderHints,
    pub read_latencies: ReadLatencies,
}

impl Context {
    pub(crate) fn get_local_replica(&self, key: ShardKey) -> Option<Arc<ShardReplica>> {
        self.reconciler.load_table().get(&key).cloned()
    }

    /// Returns the current codebook of `vector_name`, if there is one and this node has it.
    pub(crate) fn get_codebook(
        &self,
        collection: &Collection,
        vector_name: &str,
    ) -> Option<Arc<StoredCodebook>> {
        self.storage
            .get_codebook_store()
            .get_codebook(collection.codebooks.get(vector_name)?.hash)
    }

    pub(crate) fn register_handler<R: Rpc, F>(self: &Arc<Self>, handler: fn(Arc<Self>, R) -> F)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let context = self.clone();
        self.transport
            .register_handler(move |_, request| handler(context.clone(), request));
    }
}
