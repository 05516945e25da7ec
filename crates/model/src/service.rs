//! The interface between the protocol servers and a node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;

use crate::*;

/// If a name has equal bindings at two times, it resolved to the same collection in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NameBinding {
    pub collection_id: CollectionId,
    pub minimum_map_version: MapVersion,
    /// Present if the name could be unbound without a change of `minimum_map_version`.
    pub map_version: Option<MapVersion>,
}

/// Every operation that a client can request. `name` is a collection name or an alias.
///
/// The implementation validates each request completely, whichever protocol carried it. A write
/// returns once it is durable on a majority, and every read is linearizable.
#[async_trait]
pub trait Service:
    MigrationService + OperatorService + SnapshotService + SplitService + Send + Sync + 'static
{
    /// Fails unless the node should receive requests. Clients without a key may read the reason.
    fn check_readiness(&self) -> Result<(), &'static str>;

    fn is_ready(&self) -> bool {
        self.check_readiness().is_ok()
    }

    async fn list_collections(&self) -> Result<Vec<String>>;
    async fn create_collection(&self, name: &str, request: CreateCollection) -> Result<()>;
    async fn update_collection(&self, name: &str, request: UpdateCollection) -> Result<()>;
    /// Returns whether the collection existed. Without `force`, each of its shards needs a quorum.
    async fn delete_collection(&self, name: &str, force: bool) -> Result<bool>;
    async fn get_collection_config(&self, name: &str) -> Result<CollectionConfig>;
    /// Resolves `name` in the node's own map, which may be stale. Omits a collection whose migration
    /// lock has `token`, because strict mode does not apply to that migration.
    fn find_limited_collection(
        &self,
        name: &str,
        token: Option<MigrationToken>,
    ) -> Option<Arc<dyn CollectionView>>;
    async fn measure_collection(&self, name: &str) -> Result<CollectionSize>;
    async fn get_collection_info(&self, name: &str) -> Result<CollectionInfo>;
    /// Creates or replaces the payload index of `key`, or deletes it if `schema` is `None`.
    async fn set_payload_index(
        &self,
        name: &str,
        key: JsonPath,
        schema: Option<FieldSchema>,
    ) -> Result<()>;
    /// Succeeds without a change if the name already has these parameters, or is already absent.
    async fn change_vector_name(&self, name: &str, change: VectorNameChange) -> Result<()>;

    async fn list_aliases(&self) -> Result<Vec<Alias>>;
    /// Resolves `names` in the node's own map, which may be stale, and omits unknown ones.
    fn get_name_bindings(&self, names: &BTreeSet<String>) -> BTreeMap<String, NameBinding>;
    /// Applies all `operations` or none. Without `force`, each shard of a collection that loses an
    /// alias needs a quorum.
    async fn update_aliases(&self, operations: Vec<AliasOperation>, force: bool) -> Result<()>;

    /// Returns the highest log index that the write received, which clients see as `operation_id`.
    async fn write_points(&self, name: &str, request: WriteRequest) -> Result<u64>;
    /// Keeps the order of `ids`, and drops duplicate and unknown ids.
    async fn retrieve_points(
        &self,
        name: &str,
        ids: Vec<PointId>,
        projection: Projection,
    ) -> Result<Vec<Record>>;
    async fn scroll_points(&self, name: &str, request: ScrollRequest) -> Result<ScrollPage>;
    async fn count_points(&self, name: &str, filter: Filter) -> Result<u64>;
    /// Returns one result list per request, best match first.
    async fn query_points(
        &self,
        name: &str,
        requests: Vec<QueryRequest>,
    ) -> Result<Vec<Vec<ScoredRecord>>>;
    /// Returns the groups in the order of their best hits.
    async fn query_groups(&self, name: &str, request: GroupRequest) -> Result<Vec<PointGroup>>;
    /// Returns exact counts, by descending count and then by value.
    async fn count_facets(&self, name: &str, request: FacetRequest) -> Result<Vec<FacetHit>>;

    async fn get_cluster_info(&self) -> Result<ClusterInfo>;
    async fn get_collection_cluster_info(&self, name: &str) -> Result<CollectionClusterInfo>;
    /// Returns once the operation is committed; its transfer continues in the background.
    async fn change_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        operation: ShardOperation,
    ) -> Result<()>;
    /// A draining node receives no replicas, and the controller moves its replicas away.
    async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()>;
    /// Without `force`, fails while the node holds replicas.
    async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()>;

    /// Continues a shard that has lost its majority from its surviving replicas, or empty if it
    /// has none. Without `accepts_data_loss`, it fails with a description of the effects.
    /// `source_node_id` selects the survivor, and is required if their logs have conflicting writes.
    async fn recover_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        source_node_id: Option<NodeId>,
        accepts_data_loss: bool,
    ) -> Result<RecoveryOutcome>;

    /// Removes a lost node although a shard or the node majority needs it, which `remove_node` refuses.
    async fn recover_without_node(&self, node_id: NodeId, accepts_data_loss: bool) -> Result<()>;

    /// Like `recover_shard`, for the metadata group. It removes every unreachable node.
    async fn recover_metadata(&self, accepts_data_loss: bool) -> Result<RecoveryOutcome>;
}
