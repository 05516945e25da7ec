//! Admits client requests and dispatches them.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use liveshard_model::*;

use crate::{
    Node, catalog, node::Phase, read, readiness, status, target::require_collection, write,
};

impl Node {
    pub(crate) async fn run_write(
        &self,
        name: &str,
        request: WriteRequest,
        token: Option<MigrationToken>,
    ) -> Result<u64> {
        let is_delayed = self.has_write_limit(name);
        let name = name.to_owned();
        let write = self.run_to_completion(|context| async move {
            write::write_points(&context, &name, request, token).await
        });
        if is_delayed {
            // The admission would take the intended latency for an overload, and refuse writes.
            return write.await;
        }
        self.write_admission.run_request(write).await
    }
}

#[async_trait]
impl Service for Node {
    fn check_readiness(&self) -> Result<(), readiness::Reason> {
        let phase = *self.phase.lock();
        match phase {
            Phase::Starting(reason) => Err(reason),
            Phase::Started => {
                readiness::check_serving(self.context.get().expect("the node has started"))
            }
            Phase::Stopping => Err("it is stopping"),
        }
    }

    async fn list_collections(&self) -> Result<Vec<String>> {
        let (context, _permit) = self.admit_request()?;
        Ok(context
            .read_current_map()
            .await?
            .collection_names
            .keys()
            .cloned()
            .collect())
    }

    async fn create_collection(&self, name: &str, request: CreateCollection) -> Result<()> {
        let (context, _permit) = self.admit_request()?;
        validate_name(name)?;
        request.validate()?;
        context.cluster.create_collection(name, request).await
    }

    async fn update_collection(&self, name: &str, request: UpdateCollection) -> Result<()> {
        let (context, _permit) = self.admit_request()?;
        catalog::update_collection(context, name, request).await
    }

    async fn delete_collection(&self, name: &str, force: bool) -> Result<bool> {
        let name = name.to_owned();
        self.run_to_completion(|context| async move {
            catalog::delete_collection(&context, &name, force).await
        })
        .await
    }

    async fn get_collection_config(&self, name: &str) -> Result<CollectionConfig> {
        let (context, _permit) = self.admit_request()?;
        Ok(context
            .resolve_confirmed_target(name)
            .await?
            .collection
            .config
            .clone())
    }

    async fn get_collection_info(&self, name: &str) -> Result<CollectionInfo> {
        let (context, _permit) = self.admit_request()?;
        status::get_collection_info(context, name).await
    }

    async fn set_payload_index(
        &self,
        name: &str,
        key: JsonPath,
        schema: Option<FieldSchema>,
    ) -> Result<()> {
        let name = name.to_owned();
        self.run_to_completion(|context| async move {
            catalog::set_payload_index(&context, &name, key, schema, None).await
        })
        .await
    }

    async fn list_aliases(&self) -> Result<Vec<Alias>> {
        let (context, _permit) = self.admit_request()?;
        Ok(context.read_current_map().await?.list_aliases())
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
        self.run_to_completion(|context| async move {
            catalog::update_aliases(&context, operations, force).await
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
        self.run_read(name, |context, target| {
            read::retrieve_points(context, target, &ids, &projection)
        })
        .await
    }

    async fn scroll_points(&self, name: &str, request: ScrollRequest) -> Result<ScrollPage> {
        self.run_read(name, |context, target| {
            read::scroll_points(context, target, request.clone())
        })
        .await
    }

    async fn count_points(&self, name: &str, filter: Filter) -> Result<u64> {
        self.run_read(name, |context, target| {
            read::count_points(context, target, filter.clone())
        })
        .await
    }

    async fn query_points(
        &self,
        name: &str,
        requests: Vec<QueryRequest>,
    ) -> Result<Vec<Vec<ScoredRecord>>> {
        self.run_read(name, |context, target| {
            read::query_points(context, target, requests.clone())
        })
        .await
    }

    async fn query_groups(&self, name: &str, request: GroupRequest) -> Result<Vec<PointGroup>> {
        self.run_read(name, |context, target| {
            read::query_groups(context, target, request.clone())
        })
        .await
    }

    async fn count_facets(&self, name: &str, request: FacetRequest) -> Result<Vec<FacetHit>> {
        self.run_read(name, |context, target| {
            read::count_facets(context, target, request.clone())
        })
        .await
    }

    async fn get_cluster_info(&self) -> Result<ClusterInfo> {
        let (context, _permit) = self.admit_operator_request()?;
        Ok(context.cluster.get_cluster_info().await)
    }

    async fn get_collection_cluster_info(&self, name: &str) -> Result<CollectionClusterInfo> {
        let (context, _permit) = self.admit_request()?;
        status::get_collection_cluster_info(context, name).await
    }

    async fn change_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        operation: ShardOperation,
    ) -> Result<()> {
        let (context, _permit) = self.admit_request()?;
        let collection_id = context.resolve_current_target(name).await?.collection.id;
        context
            .cluster
            .change_shard(
                ShardKey {
                    collection_id,
                    shard_id,
                },
                operation,
            )
            .await
    }

    async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let (context, _permit) = self.admit_request()?;
        context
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
        self.run_to_completion(|context| async move {
            let collection_id = context
                .find_in_recent_map(|map| Ok(require_collection(map, &name)?.id))
                .await?;
            let shard_key = ShardKey {
                collection_id,
                shard_id,
            };
            context
                .reconciler
                .recover_shard(shard_key, source_node_id, accepts_data_loss)
                .await
        })
        .await
    }

    async fn recover_without_node(&self, node_id: NodeId, accepts_data_loss: bool) -> Result<()> {
        let (context, _permit) = self.admit_operator_request()?;
        (context
            .cluster
            .recover_without_node(node_id, accepts_data_loss))
        .await
    }

    async fn recover_metadata(&self, accepts_data_loss: bool) -> Result<RecoveryOutcome> {
        let (context, _permit) = self.admit_operator_request()?;
        context.cluster.recover_metadata(accepts_data_loss).await
    }

    async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()> {
        let (context, _permit) = self.admit_operator_request()?;
        context.cluster.remove_node(node_id, force).await
    }
}
