//! Limits on the results of requests, and backups of a collection that exceeds them.

use futures::future::join_all;
use liveshard_fault_tests::{Host, TestCluster};
use liveshard_model::*;
use liveshard_simulator::run_simulation;
use serde_json::json;

use crate::fixture::*;

async fn add_metadata(host: Host, key: String) -> Result<()> {
    let patch = json!({"metadata": {key: "x".repeat(400_000)}});
    let update = UpdateCollection {
        replication_factor: None,
        tuning_patch: Payload::from_object(patch.as_object().unwrap()),
    };
    host.run_request(async move |node| node.update_collection(SOURCE, update).await)
        .await
}

#[test]
fn concurrent_updates_do_not_exceed_the_metadata_limit() {
    run_simulation(1, async |simulation| {
        let cluster = Fixture::start(&simulation, 3, 10).await.cluster;
        let requests = (0..3).map(|index| add_metadata(cluster.get_host(index), index.to_string()));
        let errors = Vec::from_iter(join_all(requests).await.into_iter().filter_map(Result::err));
        assert!(matches!(errors[..], [Error::OutOfRange(_)]), "{errors:?}");
        create_backup(cluster.get_host(0)).await.unwrap();
    });
}

#[test]
fn metadata_limit_counts_a_replaced_key_once() {
    run_simulation(1, async |simulation| {
        let fixture =
            Fixture::start_with_version(&simulation, 3, 10, ClusterVersion::MINIMUM).await;
        let host = fixture.cluster.get_host(0);
        for key in ["a", "b", "b"] {
            add_metadata(host.clone(), key.into()).await.unwrap();
        }
        let result = add_metadata(host, "c".into()).await;
        assert!(matches!(result, Err(Error::OutOfRange(_))), "{result:?}");
    });
}

#[test]
fn collection_beyond_its_limits_is_backed_up_and_restored() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let host = fixture.cluster.get_host(0);
        let source = fixture.cluster.get_collection(SOURCE);
        let mut config = source.config.clone();
        let tuning = json!({"metadata": {"key": "x".repeat(limits::TUNING_BYTE_COUNT.max)}});
        config.tuning = Payload::from_object(tuning.as_object().unwrap());
        for index in 0..=limits::PAYLOAD_INDEX_COUNT.max {
            let (field_type, tuning) = (FieldType::Bool, Payload::default());
            let key = format!("field_{index}").parse().unwrap();
            (config.payload_schema).insert(key, FieldSchema { field_type, tuning });
        }
        let command = liveshard_shard_map::Command::CreateCollection {
            name: SOURCE.into(),
            config: config.clone(),
            placement: Vec::from_iter(source.shards.iter().map(|shard| shard.list_node_ids())),
        };
        let replace_source = host.run_request(async move |node| {
            node.delete_collection(SOURCE, false).await?;
            node.get_cluster().unwrap().submit_command(command).await
        });
        replace_source.await.unwrap();
        upsert_points(&host, SOURCE, 0..10).await.unwrap();

        let backup = create_backup(host.clone()).await.unwrap();
        let location = RestoreInput::Location(format!("{STORE_URL}/{}", backup.name));
        restore_target(host, location).await.unwrap();
        assert!(fixture.cluster.get_collection(TARGET).config == config);
        assert_eq!(fixture.read_points(TARGET).await.len(), 10);
    });
}

#[test]
fn entry_beyond_the_size_limit_is_refused() {
    run_simulation(1, async |simulation| {
        let host = TestCluster::start(&simulation, 1).await.get_host(0);
        let write_points = host.run_request(async |node| {
            let request = CreateCollection {
                vectors: VectorSchema::new(),
                shard_count: Some(1),
                replication_factor: None,
                tuning: Payload::default(),
            };
            node.create_collection(SOURCE, request).await.unwrap();
            let payload = json!({"text": "x".repeat(limits::ENTRY_BYTE_COUNT.max / 256)});
            let payload = Payload::from_object(payload.as_object().unwrap());
            let points = (0..256).map(|key| Point {
                id: PointId::Integer(key),
                vectors: NamedVectors::new(),
                payload: payload.clone(),
            });
            (node.write_points(SOURCE, WriteRequest::Upsert(points.collect()))).await
        });
        let message = write_points.await.unwrap_err().to_string();
        assert!(message.contains(limits::ENTRY_BYTE_COUNT.name), "{message}");
    });
}
