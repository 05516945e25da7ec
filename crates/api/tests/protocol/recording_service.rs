//! A service that records its calls, stores one collection configuration and returns fixed points.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use liveshard_model::*;
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};

pub const UUID: &str = "550e8400-e29b-41d4-a716-446655440000";
pub const STORED_PAYLOAD: &str = r#"{"z":2.0,"a":9223372036854775807}"#;

#[derive(Debug, PartialEq)]
pub enum Call {
    Read,
    Configure,
    ChangeVectorName(VectorNameChange),
    SetIndex(JsonPath, Option<FieldSchema>),
    UpdateAliases(Vec<AliasOperation>),
    Write(WriteRequest),
    Retrieve(Vec<PointId>, Projection),
    Scroll(ScrollRequest),
    Count(Filter),
    Query(Vec<QueryRequest>),
    QueryGroups(GroupRequest),
    CountFacets(FacetRequest),
    ChangeShard(ShardId, ShardOperation),
    SetDraining(NodeId, bool),
    RemoveNode(NodeId, bool),
    RecoverShard(ShardId, Option<NodeId>, bool),
    RecoverMetadata(bool),
    RecoverWithoutNode(NodeId, bool),
}

#[derive(Default)]
pub struct RecordingService {
    pub is_ready: Mutex<bool>,
    pub calls: Mutex<Vec<Call>>,
    /// Returned by every call while it is set.
    pub error: Mutex<Option<Error>>,
    /// Notified when a call has been recorded.
    pub call_started: Notify,
    /// A write guard holds every call after it has been recorded.
    pub failpoint: RwLock<()>,
    /// The number of calls after which the binding of every name changes.
    pub rebind_call_count: Mutex<Option<usize>>,
    config: Mutex<Option<CollectionConfig>>,
}

impl RecordingService {
    async fn record_call(&self, call: Call) -> Result<()> {
        self.calls.lock().push(call);
        self.call_started.notify_one();
        drop(self.failpoint.read().await);
        self.error.lock().clone().map_or(Ok(()), Err)
    }

    async fn record_collection_call(&self, name: &str, call: Call) -> Result<()> {
        if name != "c" {
            return Err(Error::NotFound(format!("no collection `{name}`")));
        }
        self.record_call(call).await
    }
}

fn build_records() -> Vec<Record> {
    let build_vectors = |name: &str| Some([(name.into(), vec![0.1, 2.0].into())].into());
    vec![
        Record {
            order_value: None,
            id: PointId::Integer(u64::MAX),
            version: 7,
            payload: Some(Payload::from_stored_bytes(STORED_PAYLOAD.into())),
            vectors: build_vectors(""),
        },
        Record {
            order_value: None,
            id: PointId::Uuid(UUID.parse().unwrap()),
            version: 8,
            payload: None,
            vectors: build_vectors("image"),
        },
    ]
}

/// RFC 7386.
fn apply_merge_patch(target: &mut JsonObject, patch: JsonObject) {
    for (key, value) in patch {
        let previous = target.remove(&key);
        if let serde_json::Value::Object(inner_patch) = value {
            let mut inner = previous
                .and_then(|value| value.as_object().cloned())
                .unwrap_or_default();
            apply_merge_patch(&mut inner, inner_patch);
            target.insert(key, inner.into());
        } else if !value.is_null() {
            target.insert(key, value);
        }
    }
}

#[async_trait]
impl Service for RecordingService {
    fn check_readiness(&self) -> Result<(), &'static str> {
        self.is_ready.lock().then_some(()).ok_or("it is starting")
    }

    async fn list_collections(&self) -> Result<Vec<String>> {
        self.record_call(Call::Read).await?;
        Ok(vec!["c".into()])
    }

    async fn create_collection(&self, name: &str, request: CreateCollection) -> Result<()> {
        self.record_collection_call(name, Call::Configure).await?;
        *self.config.lock() = Some(CollectionConfig {
            vectors: request.vectors,
            shard_count: request.shard_count.unwrap_or(1),
            replication_factor: request.replication_factor.unwrap_or(3),
            payload_schema: PayloadSchema::new(),
            tuning: request.tuning,
        });
        Ok(())
    }

    async fn update_collection(&self, name: &str, request: UpdateCollection) -> Result<()> {
        self.record_collection_call(name, Call::Configure).await?;
        let mut config = self.config.lock();
        let config = config.as_mut().unwrap();
        let mut tuning = config.tuning.to_object();
        apply_merge_patch(&mut tuning, request.tuning_patch.to_object());
        config.tuning = Payload::from_object(&tuning);
        config.replication_factor = request
            .replication_factor
            .unwrap_or(config.replication_factor);
        Ok(())
    }

    async fn delete_collection(&self, name: &str, _force: bool) -> Result<bool> {
        self.record_collection_call(name, Call::Configure).await?;
        Ok(self.config.lock().take().is_some())
    }

    async fn get_collection_config(&self, name: &str) -> Result<CollectionConfig> {
        self.record_collection_call(name, Call::Read).await?;
        self.config
            .lock()
            .clone()
            .ok_or(Error::NotFound(name.into()))
    }

    fn find_limited_collection(
        &self,
        _: &str,
        _: Option<MigrationToken>,
    ) -> Option<std::sync::Arc<dyn CollectionView>> {
        None
    }

    async fn measure_collection(&self, _: &str) -> Result<CollectionSize> {
        unreachable!("no collection has strict mode")
    }

    async fn get_collection_info(&self, name: &str) -> Result<CollectionInfo> {
        let config = self.get_collection_config(name).await?;
        let statistics = Statistics {
            point_count: 5,
            indexed_point_counts: config
                .payload_schema
                .keys()
                .map(|key| (key.clone(), 4))
                .collect(),
            ..Statistics::default()
        };
        Ok(CollectionInfo {
            estimated_recalls: [(String::new(), 0.96875)].into(),
            status: CollectionStatus::Yellow,
            config,
            statistics: Some(statistics),
        })
    }

    async fn set_payload_index(
        &self,
        name: &str,
        key: JsonPath,
        schema: Option<FieldSchema>,
    ) -> Result<()> {
        if let (Some(config), Some(schema)) = (&mut *self.config.lock(), &schema) {
            config.payload_schema.insert(key.clone(), schema.clone());
        }
        self.record_collection_call(name, Call::SetIndex(key, schema))
            .await
    }

    fn get_name_bindings(&self, names: &BTreeSet<String>) -> BTreeMap<String, NameBinding> {
        let is_rebound =
            (self.rebind_call_count.lock()).is_some_and(|count| self.calls.lock().len() >= count);
        let binding = NameBinding {
            collection_id: CollectionId(is_rebound.into()),
            minimum_map_version: MapVersion::default(),
            map_version: None,
        };
        names.iter().map(|name| (name.clone(), binding)).collect()
    }

    async fn change_vector_name(&self, name: &str, change: VectorNameChange) -> Result<()> {
        self.record_collection_call(name, Call::ChangeVectorName(change))
            .await
    }

    async fn list_aliases(&self) -> Result<Vec<Alias>> {
        let build_alias = |name| Alias {
            alias_name: format!("{name}_alias"),
            collection_name: String::from(name),
        };
        Ok(["c", "d"].map(build_alias).into())
    }

    async fn update_aliases(&self, operations: Vec<AliasOperation>, _force: bool) -> Result<()> {
        self.record_call(Call::UpdateAliases(operations)).await
    }

    async fn write_points(&self, name: &str, request: WriteRequest) -> Result<u64> {
        self.record_collection_call(name, Call::Write(request))
            .await?;
        Ok(42)
    }

    async fn retrieve_points(
        &self,
        name: &str,
        ids: Vec<PointId>,
        projection: Projection,
    ) -> Result<Vec<Record>> {
        let mut records = build_records();
        records.retain(|record| ids.contains(&record.id));
        self.record_collection_call(name, Call::Retrieve(ids, projection))
            .await?;
        Ok(records)
    }

    async fn scroll_points(&self, name: &str, request: ScrollRequest) -> Result<ScrollPage> {
        let next_start_id = request.start_id;
        self.record_collection_call(name, Call::Scroll(request))
            .await?;
        Ok(ScrollPage {
            records: build_records(),
            next_start_id,
        })
    }

    async fn count_points(&self, name: &str, filter: Filter) -> Result<u64> {
        self.record_collection_call(name, Call::Count(filter))
            .await?;
        Ok(5)
    }

    async fn query_points(
        &self,
        name: &str,
        requests: Vec<QueryRequest>,
    ) -> Result<Vec<Vec<ScoredRecord>>> {
        let records = build_records()
            .into_iter()
            .map(|record| ScoredRecord { score: 0.5, record });
        let results = vec![records.collect(); requests.len()];
        self.record_collection_call(name, Call::Query(requests))
            .await?;
        Ok(results)
    }

    async fn query_groups(&self, name: &str, request: GroupRequest) -> Result<Vec<PointGroup>> {
        self.record_collection_call(name, Call::QueryGroups(request))
            .await?;
        Ok(Vec::new())
    }

    async fn count_facets(&self, name: &str, request: FacetRequest) -> Result<Vec<FacetHit>> {
        self.record_collection_call(name, Call::CountFacets(request))
            .await?;
        Ok(Vec::new())
    }

    async fn get_cluster_info(&self) -> Result<ClusterInfo> {
        let node = NodeInfo {
            node_id: NodeId(1),
            peer_address: "127.0.0.1:6335".into(),
            rack: "r1".into(),
            is_metadata_voter: true,
            is_reachable: true,
            is_draining: false,
        };
        Ok(ClusterInfo {
            node_id: NodeId(1),
            map_version: MapVersion(9),
            metadata_term: 2,
            metadata_leader: Some(NodeId(1)),
            nodes: vec![node],
        })
    }

    async fn get_collection_cluster_info(&self, _: &str) -> Result<CollectionClusterInfo> {
        let build_replica = |node_id, state, point_count| ReplicaInfo {
            shard_id: ShardId(0),
            node_id: NodeId(node_id),
            state,
            point_count,
        };
        Ok(CollectionClusterInfo {
            node_id: NodeId(1),
            shard_count: 1,
            replicas: vec![
                build_replica(1, ReplicaState::Active, Some(5)),
                build_replica(2, ReplicaState::Recovery, None),
            ],
            transfers: vec![TransferInfo {
                transfer_id: TransferId(3),
                shard_id: ShardId(0),
                from_node_id: NodeId(1),
                to_node_id: NodeId(2),
                is_move: true,
                stage: "staging".into(),
                progress: TransferProgress {
                    staged_byte_count: 10,
                    total_byte_count: 40,
                },
            }],
        })
    }

    async fn change_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        operation: ShardOperation,
    ) -> Result<()> {
        self.record_collection_call(name, Call::ChangeShard(shard_id, operation))
            .await
    }

    async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        self.record_call(Call::SetDraining(node_id, is_draining))
            .await
    }

    async fn recover_shard(
        &self,
        name: &str,
        shard_id: ShardId,
        source_node_id: Option<NodeId>,
        accepts_data_loss: bool,
    ) -> Result<RecoveryOutcome> {
        self.record_collection_call(
            name,
            Call::RecoverShard(shard_id, source_node_id, accepts_data_loss),
        )
        .await?;
        Ok(RecoveryOutcome::default())
    }

    async fn recover_without_node(&self, node_id: NodeId, accepts_data_loss: bool) -> Result<()> {
        self.record_call(Call::RecoverWithoutNode(node_id, accepts_data_loss))
            .await
    }

    async fn recover_metadata(&self, accepts_data_loss: bool) -> Result<RecoveryOutcome> {
        self.record_call(Call::RecoverMetadata(accepts_data_loss))
            .await?;
        Ok(RecoveryOutcome::default())
    }

    async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()> {
        self.record_call(Call::RemoveNode(node_id, force)).await
    }
}
