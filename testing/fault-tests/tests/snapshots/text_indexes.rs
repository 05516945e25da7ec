//! Scored text indexes, prefix indexes and strict mode through restarts, restores and upgrades.

use liveshard_fault_tests::*;
use liveshard_model::*;
use liveshard_simulator::run_simulation;
use serde_json::json;

use crate::fixture::*;

fn create_scored_type() -> FieldType {
    let analysis = TextAnalysis {
        stemmer_language: "english".parse().ok(),
        custom_stop_words: ["red".to_owned()].into(),
        is_scored: true,
        ..Default::default()
    };
    FieldType::Text(TextParams {
        tokenizer: Tokenizer::Word,
        lowercase: true,
        min_token_length: None,
        max_token_length: None,
        analysis: Some(analysis.into()),
    })
}

async fn set_index(host: &Host, key: &str, field_type: FieldType) -> Result<()> {
    let (key, tuning) = (key.parse().unwrap(), Payload::default());
    let schema = Some(FieldSchema { field_type, tuning });
    (host.run_request(async move |node| node.set_payload_index(SOURCE, key, schema).await)).await
}

async fn enable_strict_mode(host: &Host) -> Result<()> {
    let patch = json!({"strict_mode": {"enabled": true}});
    let update = UpdateCollection {
        replication_factor: None,
        tuning_patch: Payload::from_object(patch.as_object().unwrap()),
    };
    (host.run_request(async move |node| node.update_collection(SOURCE, update).await)).await
}

async fn rank_points(host: &Host, name: &'static str) -> Vec<(PointId, f32)> {
    let query = TextQuery {
        text: "running red".into(),
        k: 1.2,
        b: 0.75,
    };
    let request = QueryRequest {
        vector_name: "title".into(),
        filter: Filter::from(Condition::Field {
            key: "title".parse().unwrap(),
            predicate: Predicate::from_text("shoe".into(), TextMode::AllTokens),
        }),
        ..QueryRequest::new(QueryTarget::Text(query.into()), 100)
    };
    let results = host.run_request(async move |node| node.query_points(name, vec![request]).await);
    Vec::from_iter((results.await.unwrap()[0].iter()).map(|hit| (hit.record.id, hit.score)))
}

#[test]
fn scores_are_equal_before_the_build_and_after_restarts_and_restores() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 1).await;
        let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
        let points = Vec::from_iter((0..60).map(|key| {
            let title = "runs ".repeat(key % 6) + &"red shoes ".repeat(key % 5);
            let payload = json!({"title": title, "sku": format!("a-{key}")});
            Point {
                payload: Payload::from_object(payload.as_object().unwrap()),
                ..create_point(key as u64, 1)
            }
        }));
        let write = host.run_request(async |node| {
            node.write_points(SOURCE, WriteRequest::Upsert(points))
                .await
        });
        write.await.unwrap();
        let failpoints = fixture.hold_failpoints("storage.index_fields");
        set_index(&host, "title", create_scored_type())
            .await
            .unwrap();
        set_index(&host, "sku", FieldType::PrefixKeyword)
            .await
            .unwrap();
        enable_strict_mode(&host).await.unwrap();
        let expected = rank_points(&host, SOURCE).await;
        assert_eq!(expected.len(), 40);
        wait_for_hit(&failpoints).await;
        drop(failpoints);
        cluster.wait_for_convergence().await;
        assert_eq!(rank_points(&host, SOURCE).await, expected);

        let backup = create_backup(host.clone()).await.unwrap();
        let location = RestoreInput::Location(format!("{STORE_URL}/{}", backup.name));
        restore_target(host.clone(), location).await.unwrap();
        (cluster.list_hosts().iter()).for_each(|host| host.restart_process());
        cluster.wait_for_convergence().await;
        for name in [SOURCE, TARGET] {
            assert_eq!(rank_points(&host, name).await, expected);
            let config = &cluster.get_collection(name).config;
            assert!(find_strict_mode(&config.tuning).is_some());
            assert_eq!(
                config.payload_schema[&"sku".parse().unwrap()].field_type,
                FieldType::PrefixKeyword
            );
        }
    });
}

#[test]
fn analysis_and_strict_mode_need_cluster_version_4() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start_with_version(&simulation, 3, 1, ClusterVersion::V3).await;
        let host = fixture.cluster.get_host(0);
        let result = set_index(&host, "title", create_scored_type()).await;
        assert_invalid_input(result, "needs cluster version 4");
        assert_invalid_input(enable_strict_mode(&host).await, "needs cluster version 4");
        set_index(&host, "sku", FieldType::PrefixKeyword)
            .await
            .unwrap();
        let schema = &fixture.cluster.get_collection(SOURCE).config.payload_schema;
        assert_eq!(
            schema[&"sku".parse().unwrap()].field_type,
            FieldType::Keyword
        );
    });
}
