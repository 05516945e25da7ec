//! Admits client requests and dispatches them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use liveshard_model::*;
use liveshard_read::{
    count_facets, count_points, measure_collection, query_groups, query_points,
    resolve_confirmed_collection, retrieve_points, scroll_points,
};
use liveshard_routing::{
    find_in_recent_map, read_current_map, require_collection, resolve_current_collection,
};
use liveshard_write::write_points;

use crate::{
    catalog,
    node::{Node, Phase},
    readiness, status,
};

impl Node {
    pub(crate) async fn run_write(
        &self,
        name: &str,
        request: WriteRequest,
        token: Option<MigrationToken>,
    ) -> Result<u64> {
        let (name, admission) = (name.to_owned(), self.filtered_write_admission.clone());
        self.run_to_completion(|components| async move {
            let is_filtered = request.count_filtered_operations() > 0;
            let write = write_points(&components.writer, &name, request, token);
            match is_filtered {
                true => admission.run_request(write).await,
                false => write.await,
            }
        })
        .await
    }
}

#[async_trait]
impl Service for Node {
    fn check_readiness(&self) -> Result<(), readiness::Reason> {
        let phase = *self.phase.lock();
        match phase {
            Phase::Starting(reason) => Err(reason),
            Phase::Started => readiness::check_serving(
                &self
                    .components
                    .get()
                    .expect("the node has started")
                    .readiness,
            ),
            Phase::Stopping => Err("it is stopping"),
        }
    }

    async fn list_collections(&self) -> Result<Vec<String>> {
        let (components, _permit) = self.admit_request()?;
        Ok(read_current_map(&components.cluster)
            .await?
            .collection_names
            .keys()
            .cloned()
            .collect())
    }

    async fn create_collection(&self, name: &str, mut request: CreateCollection) -> Result<()> {
        let (components, _permit) = self.admit_request()?;
        validate_name(name)?;
        request.validate()?;
        let cluster_version = components.cluster.load_map().cluster_version;
        check_strict_mode_support(&request.tuning, cluster_version)?;
        request.adapt_to_version(cluster_version);
        let admit_placement = |placement| {
            components
                .replica_admission
                .reserve_replicas(name, placement)
        };
        (components
            .cluster
            .create_collection(name, request, admit_placement))
        .await
    }

    async fn update_collection(&self, name: &str, request: UpdateCollection) -> Result<()> {
        let (components, _permit) = self.admit_request()?;
        catalog::update_collection(&components.catalog, name, request).await
    }

    async fn delete_collection(&self, name: &str, force: bool) -> Result<bool> {
        let name = name.to_owned();
        self.run_to_completion(|components| async move {
            liveshard_snapshot::flush_archive(&components.snapshots, &name).await?;
            catalog::delete_collection(&components.catalog, &name, force).await
        })
        .await
    }

    async fn get_collection_config(&self, name: &str) -> Result<CollectionConfig> {
        let (components, _permit) = self.admit_request()?;
        Ok(resolve_confirmed_collection(&components.reader, name)
            .await?
            .collection
            .config
            .clone())
    }

    fn find_limited_collection(
        &self,
        name: &str,
        token: Option<MigrationToken>,
    ) -> Option<Arc<dyn CollectionView>> {
        let map = self.get_cluster()?.load_map();
        let collection = map.resolve_name(name)?;
        let lock = map.get_migration_lock(collection.id);
        (lock.is_none_or(|lock| Some(lock.token) != token)).then(|| collection.clone() as _)
    }

    async fn measure_collection(&self, name: &str) -> Result<CollectionSize> {
        self.run_read(name, |components, target| {
            measure_collection(&components.reader, target)
        })
        .await
    }

    async fn get_collection_info(&self, name: &str) -> Result<CollectionInfo> {
        let (components, _permit) = self.admit_request()?;
        status::get_collection_info(&components.status, name).await
    }

    async fn set_payload_index(
        &self,
        name: &str,
        key: JsonPath,
        schema: Option<FieldSchema>,
    ) -> Result<()> {
        let name = name.to_owned();
        self.run_to_completion(|components| async move {
            catalog::set_payload_index(&components.catalog, &name, key, schema, None).await
        })
        .await
    }

    async fn change_vector_name(&self, name: &str, change: VectorNameChange) -> Result<()> {
        let name = name.to_owned();
        self.run_to_completion(|components| async move {
            crate::vector_names::change_vector_name(&components.catalog, &name, change).await
        })
        .await
    }

    async fn list_aliases(&self) -> Result<Vec<Alias>> {
        let (components, _permit) = self.admit_request()?;
        Ok(read_current_map(&components.cluster).await?.list_aliases())
    }

    fn get_name_bindings(&self, names: &BTreeSet<String>) -> BTreeMap<String, NameBinding> {
        let Some(map) = self.get_cluster().map(|cluster| cluster.load_map()) else {
            return BTreeMap::new();
        };
        (names.iter())
            .filter_map(|name| Some((name.clone(), map.find_name_binding(name)?)))
            .collect()
    }

    async fn update_aliases(&self, operations: Vec<AliasOperation>, force: bool) -> Result<()> {
        self.run_to_completion(|components| async move {
            catalog::update_aliases(&components.catalog, operations, force).await
        })
        .await
    }

    async fn write_points(&self, name: &str, request: WriteRequest) -> Result<u64> {
        self.run_write(name, request, None).await
    }

    async fn retrieve_points(
        &self,
        name: &str,
        ids: Vec<PointId>,
        projection: Projection,
    ) -> Result<Vec<Record>> {
        self.run_read(name, |components, target| {
            retrieve_points(&components.reader, target, &ids, &projection)
        })
        .await
    }

    async fn scroll_points(&self, name: &str, request: ScrollRequest) -> Result<ScrollPage> {
        self.run_read(name, |components, target| {
            scroll_points(&components.reader, target, request.clone())
        })
        .await
    }

    async fn count_points(&self, name: &str, filter: Filter) -> Result<u64> {
        self.run_read(name, |components, target| {
            count_points(&components.reader, target, filter.clone())
        })
        .await
    }

    async fn query_points(
        &self,
        name: &str,
        requests: Vec<QueryRequest>,
    ) -> Result<Vec<Vec<ScoredRecord>>> {
        self.run_read(name, |components, target| {
            query_points(&components.executor, target, requests.clone())
        })
        .await
    }

    async fn query_groups(&self, name: &str, request: GroupRequest) -> Result<Vec<PointGroup>> {
        self.run_read(name, |components, target| {
            query_groups(&components.executor, target, request.clone())
        })
        .await
    }

    async fn count_facets(&self, name: &str, request: FacetRequest) -> Result<Vec<FacetHit>> {
        self.run_read(name, |components, target| {
            count_facets(&components.reader, target, request.clone())
        })
        .await
    }

    async fn get_cluster_info(&self) -> Result<ClusterInfo> {
        let (components, _permit) = self.admit_operator_request()?;
        Ok(components.cluster.get_cluster_info().await)
    }

    async fn get_collection_cluster_info(&self, name: &str) -> Result<CollectionClusterInfo> {
        let (components, _permit) = self.admit_request()?;
        status::get_collection_cluster_info(&components.status, name).await
    }

    async fn change_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        operation: ShardOperation,
    ) -> Result<()> {
        let (components, _permit) = self.admit_request()?;
        let collection_id = resolve_current_collection(&components.cluster, name)
            .await?
            .collection
            .id;
        components
            .cluster
            .change_shard(
                GlobalShardId {
                    collection_id,
                    shard_id,
                },
                operation,
            )
            .await
    }

    async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let (components, _permit) = self.admit_request()?;
        components
            .cluster
            .set_node_draining(node_id, is_draining)
            .await
    }

    async fn recover_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        source_node_id: Option<NodeId>,
        accepts_data_loss: bool,
    ) -> Result<RecoveryOutcome> {
        let name = name.to_owned();
        self.run_to_completion(|components| async move {
            let collection_id = find_in_recent_map(&components.cluster, |map| {
                Ok(require_collection(map, &name)?.id)
            })
            .await?;
            let global_shard_id = GlobalShardId {
                collection_id,
                shard_id,
            };
            components
                .reconciler
                .recover_shard(global_shard_id, source_node_id, accepts_data_loss)
                .await
        })
        .await
    }

    async fn recover_without_node(&self, node_id: NodeId, accepts_data_loss: bool) -> Result<()> {
        let (components, _permit) = self.admit_operator_request()?;
        (components
            .cluster
            .recover_without_node(node_id, accepts_data_loss))
        .await
    }

    async fn recover_metadata(&self, accepts_data_loss: bool) -> Result<RecoveryOutcome> {
        let (components, _permit) = self.admit_operator_request()?;
        components.cluster.recover_metadata(accepts_data_loss).await
    }

    async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()> {
        let (components, _permit) = self.admit_operator_request()?;
        components.cluster.remove_node(node_id, force).await
    }
}
