use liveshard_model::*;
use qdrant_client::qdrant as proto;
use serde_json::json;
use tonic::Code;

use crate::{
    harness::{Harness, assert_status},
    recording_service::Call,
};

async fn fetch_grpc_info(harness: &mut Harness) -> proto::CollectionInfo {
    let response = harness
        .collections
        .get(proto::GetCollectionInfoRequest::from("c"))
        .await;
    response.unwrap().into_inner().result.unwrap()
}

#[tokio::test]
async fn vectors_keep_their_form_and_tuning_across_protocols() {
    let mut harness = Harness::new().await;
    for (distance, quantization) in [
        (
            "Cosine",
            json!({"scalar": {"type": "int8", "quantile": 0.99}}),
        ),
        (
            "Dot",
            json!({"product": {"compression": "x16", "always_ram": true}}),
        ),
        (
            "Euclid",
            json!({"binary": {"encoding": "two_bits", "query_encoding": "binary"}}),
        ),
        ("Manhattan", json!({"turbo": {"bits": "bits1_5"}})),
    ] {
        let params = json!({
            "size": 4, "distance": distance, "on_disk": true, "datatype": "float32",
            "hnsw_config": {"m": 0, "memory": "cold"}, "quantization_config": quantization,
        });
        for vectors in [
            json!({}),
            json!({"": params}),
            json!({"size": params}),
            params,
        ] {
            harness
                .fetch_result("PUT C", json!({"vectors": vectors, "sparse_vectors": {}}))
                .await;
            let info = harness.fetch_result("GET C", "").await;
            assert_eq!(info["config"]["params"]["vectors"], vectors);
            assert_eq!(info["config"].get("metadata"), None);

            let config = fetch_grpc_info(&mut harness).await.config.unwrap();
            assert_eq!(harness.fetch_result("DELETE C", "").await, true);
            let request = proto::CreateCollectionBuilder::new("c")
                .vectors_config(config.params.unwrap().vectors_config.unwrap());
            harness.collections.create(request.build()).await.unwrap();
            assert_eq!(harness.fetch_result("GET C", "").await, info);
        }
    }
}

#[tokio::test]
async fn updates_merge_tuning_and_replace_quantization() {
    let mut harness = Harness::new().await;
    assert_eq!(
        harness.fetch_result("GET C/exists", "").await["exists"],
        false
    );
    let creation = json!({
        "vectors": {"size": 4, "distance": "Dot"}, "shard_number": 6,
        "hnsw_config": {"m": 32, "payload_m": null},
        "optimizers_config": {"default_segment_number": 2, "max_optimization_threads": 4},
        "quantization_config": {"scalar": {"type": "int8"}},
        "metadata": {"owner": "a", "obsolete": 1},
    });
    harness.fetch_result("PUT C", creation).await;
    assert_eq!(
        harness.fetch_result("GET C/exists", "").await["exists"],
        true
    );
    let optimizers = proto::OptimizersConfigDiffBuilder::default().indexing_threshold(0);
    let request = proto::UpdateCollectionBuilder::new("c").optimizers_config(optimizers);
    harness.collections.update(request.build()).await.unwrap();
    let patch = json!({
        "params": {"replication_factor": 2}, "vectors": {"": {"on_disk": true}},
        "optimizers_config": {"max_optimization_threads": "auto", "indexing_threshold": null},
        "quantization_config": {"binary": {}}, "metadata": {"obsolete": null},
    });
    harness.fetch_result("PATCH C", patch).await;
    let expected = json!({
        "status": "yellow", "optimizer_status": "ok", "points_count": 5,
        "indexed_vectors_count": 0, "segments_count": 0, "payload_schema": {},
        "estimated_recall": {"": 0.96875},
        "config": {
            "params": {
                "vectors": {"size": 4, "distance": "Dot", "on_disk": true}, "shard_number": 6,
                "replication_factor": 2, "write_consistency_factor": 1, "on_disk_payload": true,
            },
            "hnsw_config": {
                "m": 32, "ef_construct": 100, "full_scan_threshold": 10000,
                "max_indexing_threads": 0,
            },
            "optimizer_config": {
                "deleted_threshold": 0.2, "vacuum_min_vector_number": 1000,
                "default_segment_number": 2, "indexing_threshold": 0, "flush_interval_sec": 5,
            },
            "wal_config": {"wal_capacity_mb": 32, "wal_segments_ahead": 0, "wal_retain_closed": 1},
            "quantization_config": {"binary": {}},
            "metadata": {"owner": "a"},
        },
    });
    assert_eq!(harness.fetch_result("GET C", "").await, expected);

    harness
        .fetch_result("PATCH C", json!({"quantization_config": "Disabled"}))
        .await;
    let config = fetch_grpc_info(&mut harness).await.config.unwrap();
    assert_eq!(config.quantization_config, None);
    assert_eq!(config.hnsw_config.unwrap().m, Some(32));
    let (status, _) = harness
        .send_request("PATCH C", json!({"vectors": {"unknown": {}}}))
        .await;
    assert_eq!(status, 400);
}

#[tokio::test]
async fn undocumented_aliases_of_parameters_are_read() {
    let harness = Harness::new().await;
    let quantization = json!({"binary": {}});
    let mut body = json!({
        "vectors": {"a": {"size": 4, "distance": "Dot", "quantization": quantization}},
        "quantization": quantization, "hnsw_config": {"full_scan_threshold_kb": 11},
    });
    for (route, size) in [("PUT C", 12), ("PATCH C", 13)] {
        let keys = ["max_segment_size", "memmap_threshold", "indexing_threshold"];
        body["optimizer_config"] = keys.iter().map(|key| (format!("{key}_kb"), size)).collect();
        harness.fetch_result(route, &body).await;
        let config = &harness.fetch_result("GET C", "").await["config"];
        assert_eq!(
            keys.map(|key| config["optimizer_config"][key].clone()),
            [size; 3]
        );
        assert_eq!(config["hnsw_config"]["full_scan_threshold"], 11);
        assert_eq!(config["quantization_config"], quantization);
        assert_eq!(
            config["params"]["vectors"]["a"]["quantization_config"],
            quantization
        );
    }
}

#[tokio::test]
async fn write_consistency_above_a_majority_is_stored_with_a_warning() {
    let harness = Harness::new().await;
    let creation = json!({"replication_factor": 3, "write_consistency_factor": 3});
    let build_update = |key: &str, value: u32| json!({"params": {key: value}});
    for (route, body, expected_factor, expected_counts) in [
        ("PUT C", creation, 3, Some("2 of 3")),
        ("PATCH C", build_update("replication_factor", 5), 3, None),
        (
            "PATCH C",
            build_update("write_consistency_factor", 4),
            4,
            Some("3 of 5"),
        ),
        ("PATCH C", build_update("replication_factor", 2), 4, None),
    ] {
        harness.fetch_result(route, &body).await;
        let info = harness.fetch_result("GET C", "").await;
        let params = &info["config"]["params"];
        assert_eq!(params["write_consistency_factor"], expected_factor);
        let message = info["warnings"][0]["message"].as_str();
        match expected_counts {
            Some(counts) => assert!(message.is_some_and(|text| text.contains(counts)), "{info}"),
            None => assert_eq!(info.get("warnings"), None),
        }
    }
}

#[tokio::test]
async fn tuning_that_cannot_be_returned_is_not_stored() {
    let mut harness = Harness::new().await;
    let request = proto::CreateCollectionBuilder::new("c")
        .quantization_config(proto::ScalarQuantization::default());
    assert_status(
        harness.collections.create(request.build()).await,
        Code::InvalidArgument,
        "scalar.type",
    );
    assert_eq!(*harness.service.calls.lock(), []);
}

#[tokio::test]
async fn payload_indexes_convert_identically_in_both_protocols() {
    let mut harness = Harness::new().await;
    harness.fetch_result("PUT C", "{}").await;
    let word = TextParams {
        tokenizer: Tokenizer::Word,
        lowercase: true,
        min_token_length: None,
        max_token_length: None,
        analysis: None,
    };
    let prefix = TextParams {
        tokenizer: Tokenizer::Prefix,
        min_token_length: Some(2),
        ..word.clone()
    };
    for (schema, grpc_type, field_type) in [
        (json!("uuid"), proto::FieldType::Uuid, FieldType::Uuid),
        (json!("text"), proto::FieldType::Text, FieldType::Text(word)),
        (
            json!({"type": "keyword", "is_tenant": true}),
            proto::FieldType::Keyword,
            FieldType::Keyword,
        ),
        (
            json!({"type": "integer", "range": false}),
            proto::FieldType::Integer,
            FieldType::Integer,
        ),
        (
            json!({"type": "text", "tokenizer": "prefix", "min_token_len": 2}),
            proto::FieldType::Text,
            FieldType::Text(prefix),
        ),
    ] {
        let call = harness
            .record_request(
                "PUT C/index",
                json!({"field_name": "a", "field_schema": schema}),
            )
            .await;
        assert!(matches!(&call, Call::SetIndex(_, Some(index)) if index.field_type == field_type));
        let expected = match schema.get("type") {
            Some(data_type) => json!({"data_type": data_type, "params": schema, "points": 4}),
            None => json!({"data_type": schema, "points": 4}),
        };
        assert_eq!(
            harness.fetch_result("GET C", "").await["payload_schema"]["a"],
            expected
        );

        let mut request =
            proto::CreateFieldIndexCollectionBuilder::new("c", "a", grpc_type).build();
        request.field_index_params = fetch_grpc_info(&mut harness).await.payload_schema["a"]
            .params
            .clone();
        harness.points.create_field_index(request).await.unwrap();
        assert_eq!(harness.take_call(), call);
    }
    let call = harness.record_request("DELETE C/index/a%5B%5D.b", "").await;
    assert_eq!(call, Call::SetIndex("a[].b".parse().unwrap(), None));
}

#[tokio::test]
async fn aliases_are_listed_and_changed_in_one_call() {
    let harness = Harness::new().await;
    let body = json!({"actions": [
        {"delete_alias": {"alias_name": "a"}},
        {"create_alias": {"alias_name": "a", "collection_name": "c"}},
        {"rename_alias": {"old_alias_name": "a", "new_alias_name": "b"}},
    ]});
    let expected = Call::UpdateAliases(vec![
        AliasOperation::Delete {
            alias_name: "a".into(),
        },
        AliasOperation::Create(Alias {
            alias_name: "a".into(),
            collection_name: "c".into(),
        }),
        AliasOperation::Rename {
            old_alias_name: "a".into(),
            new_alias_name: "b".into(),
        },
    ]);
    assert_eq!(
        harness
            .record_request("POST /collections/aliases", body)
            .await,
        expected
    );
    assert_eq!(
        harness.fetch_result("GET C/aliases", "").await,
        json!({"aliases": [{"alias_name": "c_alias", "collection_name": "c"}]})
    );
    let (_, envelope) = harness.send_request("GET /collections/aliases", "").await;
    assert_eq!(envelope["status"]["error"], "no collection `aliases`");
}

#[tokio::test]
async fn cluster_operations_reach_the_service() {
    let harness = Harness::new().await;
    let (from_node_id, to_node_id) = (NodeId(1), NodeId(2));
    let transfer = json!({"shard_id": 3, "from_peer_id": 1, "to_peer_id": 2, "method": "snapshot"});
    for (body, operation) in [
        (
            json!({"move_shard": transfer}),
            ShardOperation::Move {
                from_node_id,
                to_node_id,
            },
        ),
        (
            json!({"replicate_shard": transfer}),
            ShardOperation::Replicate {
                from_node_id,
                to_node_id,
            },
        ),
        (
            json!({"abort_transfer": transfer}),
            ShardOperation::AbortTransfer {
                from_node_id,
                to_node_id,
            },
        ),
        (
            json!({"drop_replica": {"shard_id": 3, "peer_id": 2}}),
            ShardOperation::DropReplica { node_id: NodeId(2) },
        ),
        (
            json!({"drop_replica": {"shard_id": 3, "peer_id": 2, "min_active": 4}}),
            ShardOperation::DropSurplusReplica {
                node_id: NodeId(2),
                min_active_count: 4,
            },
        ),
    ] {
        assert_eq!(
            harness.record_request("POST C/cluster", body).await,
            Call::ChangeShard(ShardId(3), operation)
        );
    }
    harness
        .assert_rejection(
            "POST C/cluster",
            json!({"drop_replica": {"peer_id": 2}}),
            "shard_id",
        )
        .await;
    for (route, expected) in [
        (
            "PUT /cluster/peer/2/drain",
            Call::SetDraining(NodeId(2), true),
        ),
        (
            "DELETE /cluster/peer/2/drain",
            Call::SetDraining(NodeId(2), false),
        ),
        (
            "POST /cluster/peer/2/recover-without",
            Call::RecoverWithoutNode(NodeId(2), false),
        ),
        (
            "POST /cluster/peer/2/recover-without?accept_data_loss=true",
            Call::RecoverWithoutNode(NodeId(2), true),
        ),
        (
            "POST /cluster/metadata/recover",
            Call::RecoverMetadata(false),
        ),
        (
            "POST /cluster/metadata/recover?accept_data_loss=true",
            Call::RecoverMetadata(true),
        ),
        (
            "POST C/shards/1/recover?accept_data_loss=true",
            Call::RecoverShard(ShardId(1), None, true),
        ),
        (
            "POST C/shards/1/recover?source_peer_id=2",
            Call::RecoverShard(ShardId(1), Some(NodeId(2)), false),
        ),
        ("DELETE /cluster/peer/2", Call::RemoveNode(NodeId(2), false)),
        (
            "DELETE /cluster/peer/2?force=true",
            Call::RemoveNode(NodeId(2), true),
        ),
    ] {
        assert_eq!(harness.record_request(route, "").await, expected);
    }
}

#[tokio::test]
async fn cluster_descriptions_include_peer_state_and_transfer_progress() {
    let mut harness = Harness::new().await;
    let cluster = harness.fetch_result("GET /cluster", "").await;
    assert_eq!(cluster["map_version"], 9);
    assert_eq!(cluster["raft_info"]["commit"], 9);
    let peer = json!({
        "uri": "http://127.0.0.1:6335/", "rack": "r1",
        "reachable": true, "draining": false, "is_voter": true,
    });
    assert_eq!(cluster["peers"], json!({"1": peer}));

    let expected = json!({
        "peer_id": 1, "shard_count": 1,
        "local_shards": [{"shard_id": 0, "points_count": 5, "state": "Active"}],
        "remote_shards": [{"shard_id": 0, "peer_id": 2, "state": "Recovery"}],
        "shard_transfers": [{
            "shard_id": 0, "from": 1, "to": 2, "sync": false, "transfer_id": 3,
            "stage": "staging", "staged_bytes": 10, "total_bytes": 40,
            "comment": "staging: 10 of 40 bytes staged",
        }],
    });
    assert_eq!(harness.fetch_result("GET C/cluster", "").await, expected);

    let request = proto::CollectionClusterInfoRequest::from("c");
    let info = harness
        .collections
        .collection_cluster_info(request)
        .await
        .unwrap()
        .into_inner();
    assert_eq!(info.local_shards[0].points_count, 5);
    assert_eq!(info.remote_shards[0].state(), proto::ReplicaState::Recovery);
    let transfer = info.shard_transfers[0];
    assert_eq!((transfer.from, transfer.to, transfer.sync), (1, 2, false));
}
