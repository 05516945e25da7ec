//! The values behind `golden.txt`. Adjacent fields of one type differ, so that a swap changes the bytes.

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc, time::Duration};

use imbl::OrdMap;
use liveshard_model::*;

use crate::{map::LastIds, node_majority::MajorityChange, *};

const COLLECTION_ID: CollectionId = CollectionId(11);
const SHARD_ID: GlobalShardId = GlobalShardId {
    collection_id: COLLECTION_ID,
    shard_id: ShardId(12),
};
const NODE_ID: NodeId = NodeId(13);
const TRANSFER_ID: TransferId = TransferId(14);
const VERSION: MapVersion = MapVersion(300);
const CODEBOOK: CodebookInfo = CodebookInfo {
    hash: ContentHash([0xab; 32]),
    byte_count: 15,
    trained_vector_count: 16,
    source_node_id: NODE_ID,
};
const REQUEST: TransferRequest = TransferRequest {
    global_shard_id: SHARD_ID,
    added_node_id: Some(NodeId(1)),
    removed_node_id: Some(NodeId(2)),
    source_node_id: Some(NodeId(3)),
    cause: TransferCause::Drain,
};

pub fn create_replica(id: u64) -> Replica {
    Replica {
        replica_id: ReplicaId(id),
        node_id: NodeId(id + 32),
    }
}

fn create_location() -> NodeLocation {
    NodeLocation {
        peer_address: "host:1".into(),
        rack: "rack".into(),
    }
}

fn create_payload() -> Payload {
    Payload::from_object(&JsonObject::from_iter([("k".into(), 1.into())]))
}

fn create_field_schema(field_type: FieldType) -> FieldSchema {
    FieldSchema {
        field_type,
        tuning: create_payload(),
    }
}

fn create_config() -> CollectionConfig {
    use Distance::*;
    use FieldType::*;
    let create_text_type = |tokenizer| {
        Text(TextParams {
            tokenizer,
            lowercase: true,
            min_token_length: Some(2),
            max_token_length: Some(3),
            analysis: None,
        })
    };
    let field_types = [Keyword, Integer, Float, Bool, Datetime, Uuid, Geo]
        .into_iter()
        .chain([Tokenizer::Word, Tokenizer::Whitespace, Tokenizer::Prefix].map(create_text_type));
    let keys = (0..).map(|index| format!("a[{index}][]").parse().unwrap());
    let vectors =
        [Cosine, Dot, Euclid, Manhattan].map(|distance| VectorParams::from_dense(768, distance));
    CollectionConfig {
        vectors: ('a'..).map(String::from).zip(vectors).collect(),
        shard_count: 4,
        replication_factor: 5,
        payload_schema: keys.zip(field_types.map(create_field_schema)).collect(),
        tuning: create_payload(),
    }
}

fn create_shard(stage: TransferStage) -> Arc<Shard> {
    Arc::new(Shard {
        key: SHARD_ID,
        first_hash: 1 << 63,
        replicas: vec![create_replica(1)],
        founding_replicas: vec![create_replica(2)],
        restored_version: Some(VERSION),
        replica_count_override: Some(6),
        pinned_node_ids: [NODE_ID].into(),
        transfer: Some(Transfer {
            id: TRANSFER_ID,
            global_shard_id: SHARD_ID,
            started_version: VERSION,
            old_replicas: vec![create_replica(3)],
            added: Some(create_replica(4)),
            removed: Some(create_replica(5)),
            source_node_id: Some(NODE_ID),
            cause: TransferCause::Operator,
            stage,
        }),
    })
}

fn create_scope() -> SnapshotScope {
    SnapshotScope {
        collection_name: "scope".into(),
        shard_id: Some(ShardId(7)),
    }
}

fn create_contents() -> SnapshotContents {
    SnapshotContents {
        index: "index".into(),
        location: FileLocation::Backup {
            name: "backup".into(),
        },
    }
}

fn create_publication() -> SnapshotPublication {
    SnapshotPublication {
        scope: create_scope(),
        info: SnapshotInfo {
            name: "info".into(),
            creation_time: Duration::new(8, 9),
            size_bytes: 10,
            checksum: "checksum".into(),
        },
        contents: SnapshotContents {
            location: FileLocation::Snapshot {
                id: VERSION,
                holder_ids: [(ShardId(1), NODE_ID)].into(),
            },
            ..create_contents()
        },
    }
}

fn create_restrictions() -> BTreeMap<ReplicaId, QuorumRestriction> {
    let recipient_ids = [ReplicaId(3)].into();
    [(
        ReplicaId(1),
        QuorumRestriction {
            id: 2,
            recipient_ids,
        },
    )]
    .into()
}

/// Sets every field of cluster version 3. The map violates the invariants.
pub fn create_map(cluster_version: ClusterVersion) -> ShardMap {
    use TransferCause::*;
    let mut map = ShardMap::new(ClusterId(17), JoinToken(18), create_location());
    map.cluster_version = cluster_version;
    map.version = VERSION;
    let nodes = [NodeState::Active, NodeState::Draining, NodeState::Leaving].map(|state| Node {
        id: NODE_ID,
        join_token: JoinToken(18),
        location: create_location(),
        location_version: VERSION,
        state,
        is_counted_in_majority: true,
        is_fill_pending: false,
        max_maintenance_downtime: Some(Duration::new(19, 20)),
    });
    map.nodes = (1..).map(NodeId).zip(nodes).collect();
    map.removed_addresses.push_back("host:2".into());
    map.metadata_group = MetadataGroup {
        voters: vec![create_replica(1)],
        change: Some(VoterChange {
            id: TRANSFER_ID,
            started_version: VERSION,
            old_voters: vec![create_replica(2)],
            added: vec![create_replica(3)],
            removed: Some(create_replica(4)),
            stage: TransferStage::Running,
        }),
    };
    let outcomes = [
        TransferOutcome::Completed,
        TransferOutcome::Aborted {
            reason: "reason".into(),
        },
    ];
    let stages = outcomes
        .into_iter()
        .map(|outcome| TransferStage::Finishing {
            outcome,
            decided_version: VERSION,
        });
    let collection = Collection {
        id: COLLECTION_ID,
        name: "name".into(),
        created_version: VERSION,
        config: create_config(),
        shards: stages
            .chain([TransferStage::Running])
            .map(create_shard)
            .collect(),
        codebooks: [("a".into(), CODEBOOK)].into(),
        vector_changes: None,
        probe_budgets: Default::default(),
        backup_schedule: None,
        split_origin: None,
    };
    map.collections = OrdMap::unit(COLLECTION_ID, collection.into());
    map.collection_names = OrdMap::unit("name".into(), COLLECTION_ID);
    map.aliases = OrdMap::unit("alias".into(), COLLECTION_ID);
    let collection_ids = [COLLECTION_ID].into();
    map.pending_rebinds = OrdMap::unit(VERSION, Rebind { collection_ids });
    let requests = [Rebuild, ReplicationFactor, Operator, Drain, Rebalance]
        .map(|cause| TransferRequest { cause, ..REQUEST });
    map.queued_transfers = (1..).map(TransferId).zip(requests).collect();
    let snapshot = Snapshot {
        name: "snapshot".into(),
        owner_node_id: NODE_ID,
        publication: Some(create_publication()),
        pending_collection_name: None,
    };
    map.snapshots = OrdMap::unit(VERSION, snapshot.into());
    let restore = Restore {
        id: VERSION,
        collection_id: COLLECTION_ID,
        scope: create_scope(),
        contents: create_contents(),
        replicas: [(ShardId(1), vec![create_replica(2)])].into(),
    };
    map.restores = OrdMap::unit(VERSION, restore.into());
    let restores = [Ok(()), Err(Error::NotFound("error".into()))].map(|outcome| FinishedRestore {
        scope: create_scope(),
        outcome,
        preserves_matches: false,
    });
    map.finished_restores = (1..).map(MapVersion).zip(restores).collect();
    map.throttle_bytes_per_second = NonZeroU64::new(21);
    map.last_ids = LastIds {
        node: 22,
        collection: 23,
        replica: 24,
        transfer: 25,
    };
    if cluster_version >= ClusterVersion::V2 {
        let transfer = RequeuedTransfer {
            id: TRANSFER_ID,
            request: REQUEST,
            staged_replica: create_replica(1),
        };
        let record = RestrictionRecord {
            version: VERSION,
            restrictions: create_restrictions(),
        };
        map.upgrade_version = MapVersion(26);
        map.requeued_transfers = OrdMap::unit(SHARD_ID, transfer);
        map.restriction_records = OrdMap::unit(NODE_ID, record.into());
    }
    if cluster_version >= ClusterVersion::V3 {
        map.minimum_map_versions = OrdMap::unit(COLLECTION_ID, VERSION);
        map.first_restore_id = Some(MapVersion(27));
        map.blocked_transfer_ids = [TRANSFER_ID].into();
        map.majority_change = Some(MajorityChange {
            started_version: VERSION,
            node_ids: [NODE_ID].into(),
        });
    }
    map
}

/// The commands of cluster version 3 that contain a type of `define_format!`.
pub fn list_extensible_commands() -> Vec<Command> {
    use Command::*;
    use SnapshotCommand::*;
    let (collection_id, id) = (COLLECTION_ID, VERSION);
    vec![
        CreateCollection {
            name: "name".into(),
            config: create_config(),
            placement: vec![vec![NODE_ID]],
        },
        UpdateCollection {
            collection_id,
            update: liveshard_model::UpdateCollection {
                replication_factor: Some(2),
                tuning_patch: create_payload(),
            },
        },
        SetPayloadIndex {
            collection_id,
            key: "a".parse().unwrap(),
            schema: Some(create_field_schema(FieldType::Geo)),
        },
        RecoverShard {
            expected_shard: create_shard(TransferStage::Running),
            source: RecoverySource::Survivors(vec![create_replica(1)]),
        },
        RecoverShard {
            expected_shard: create_shard(TransferStage::Running),
            source: RecoverySource::Empty(NODE_ID),
        },
        Snapshot(CompleteRestore {
            id,
            payload_schema: create_config().payload_schema,
            codebooks: [("a".into(), CODEBOOK)].into(),
        }),
        Snapshot(BeginRestoreIntoNewCollection {
            name: "name".into(),
            config: create_config(),
            placement: vec![vec![NODE_ID]],
            contents: create_contents(),
        }),
        Snapshot(CompleteRestoreWithConfig {
            id,
            payload_schema: create_config().payload_schema,
            metadata: create_payload(),
            codebooks: [("a".into(), CODEBOOK)].into(),
        }),
    ]
}

/// The other commands of cluster version 3.
pub fn list_fixed_commands() -> Vec<Command> {
    use Command::*;
    use OperationCommand::*;
    use SnapshotCommand::*;
    let (collection_id, node_id, transfer_id) = (COLLECTION_ID, NODE_ID, TRANSFER_ID);
    vec![
        JoinNode(crate::JoinNode {
            join_token: JoinToken(1),
            location: create_location(),
            predecessor_id: Some(node_id),
            observed_version: VERSION,
        }),
        SetNodeLocation {
            node_id,
            location: create_location(),
        },
        SetNodeDraining {
            node_id,
            is_draining: true,
        },
        SetNodeCounted {
            node_id,
            is_counted: true,
        },
        RemoveNode {
            node_id,
            force: true,
        },
        StartVoterChange {
            added_node_ids: vec![node_id],
            removed_node_id: Some(NodeId(2)),
        },
        AdvanceVoterChange {
            change_id: transfer_id,
            event: TransferEvent::Complete,
        },
        AdvanceVoterChange {
            change_id: transfer_id,
            event: TransferEvent::Retire,
        },
        SetCodebook {
            collection_id,
            vector_name: "a".into(),
            expected_hash: Some(ContentHash([0xcd; 32])),
            codebook: CODEBOOK,
        },
        BeginRebind {
            names: vec!["name".into()],
        },
        AbortRebind {
            rebind_version: VERSION,
        },
        DeleteCollection {
            collection_id,
            rebind_version: VERSION,
        },
        UpdateAliases {
            operations: vec![
                AliasOperation::Create(Alias {
                    alias_name: "a".into(),
                    collection_name: "b".into(),
                }),
                AliasOperation::Delete {
                    alias_name: "c".into(),
                },
                AliasOperation::Rename {
                    old_alias_name: "d".into(),
                    new_alias_name: "e".into(),
                },
            ],
            rebind_version: Some(VERSION),
        },
        QueueTransfer(REQUEST),
        StartTransfer {
            request: REQUEST,
            expected_node_ids: vec![node_id],
            queued_id: Some(transfer_id),
        },
        Command::abort_transfer(SHARD_ID, transfer_id, "reason"),
        Snapshot(BeginSnapshot {
            name: "name".into(),
            owner_node_id: node_id,
        }),
        Snapshot(PublishSnapshot {
            id: VERSION,
            publication: create_publication(),
        }),
        Snapshot(DeleteSnapshot {
            id: VERSION,
            is_published: true,
        }),
        Snapshot(BeginRestore {
            collection_id,
            shard_id: Some(ShardId(2)),
            contents: create_contents(),
        }),
        Snapshot(AbortRestore {
            id: VERSION,
            error: Error::Internal("error".into()),
        }),
        RemoveLostNodes(vec![node_id]),
        Operation(SetDraining {
            node_ids: [node_id].into(),
            is_draining: false,
        }),
        Operation(SetMaintenance {
            node_ids: [node_id].into(),
            max_downtime: Some(Duration::new(2, 3)),
        }),
        Operation(SetTransferThrottle(NonZeroU64::new(4))),
        Operation(QueueRebalance {
            requests: vec![REQUEST],
            clears_pins: true,
        }),
        Operation(EndFill(vec![node_id])),
        Operation(CancelTransfers([transfer_id].into())),
        Operation(RequeueTransfer {
            global_shard_id: SHARD_ID,
            transfer_id,
        }),
        Operation(SetBlockedTransfers([transfer_id].into())),
        Operation(BeginMajorityChange([node_id].into())),
        Operation(EndMajorityChange {
            started_version: VERSION,
            is_completed: true,
        }),
        Operation(CancelUndecidedTransfers([transfer_id].into())),
        RaiseClusterVersion {
            version: ClusterVersion::V3,
            last_node_id: node_id,
        },
        SetRestrictions {
            node_id,
            expected_version: VERSION,
            restrictions: create_restrictions(),
        },
        RemoveLostNodes(vec![node_id]).with_guard(serde_json::from_str("[5]").unwrap()),
        RecordCommittedVersion(VERSION),
        SkipVersions(VERSION),
    ]
}

pub fn create_lock() -> MigrationLock {
    MigrationLock {
        token: MigrationToken::from_u128(28),
        source: "source".into(),
    }
}

pub fn create_migration_index_command() -> Command {
    let command = MigrationCommand::SetPayloadIndex {
        token: create_lock().token,
        key: "a".parse().unwrap(),
        schema: Some(create_field_schema(FieldType::Geo)),
    };
    Command::Migration(COLLECTION_ID, command)
}

pub fn list_version_4_commands() -> Vec<Command> {
    use MigrationCommand::*;
    vec![
        Command::Migration(COLLECTION_ID, AcquireLock(Tagged(create_lock()))),
        Command::Migration(COLLECTION_ID, ReleaseLock(Some(create_lock().token))),
        create_migration_index_command(),
        Command::Operation(OperationCommand::QueueExclusiveTransfer {
            request: REQUEST,
            expected_replicas: vec![create_replica(1)],
        }),
    ]
}
