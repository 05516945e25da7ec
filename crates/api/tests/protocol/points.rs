use liveshard_model::*;
use qdrant_client::qdrant as proto;
use serde_json::{Value, json};
use tonic::Code;

use crate::{
    harness::{Harness, assert_status},
    recording_service::{Call, STORED_PAYLOAD, UUID},
};

fn build_payload(json: &Value) -> Payload {
    Payload::from_object(json.as_object().unwrap())
}

fn build_grpc_payload(json: &Value) -> qdrant_client::Payload {
    json.clone().try_into().unwrap()
}

fn build_query(target: QueryTarget) -> QueryRequest {
    QueryRequest::new(target, 10)
}

#[tokio::test]
#[expect(deprecated, reason = "older clients send `Vector::data`")]
async fn all_upsert_forms_give_the_same_points() {
    let mut harness = Harness::new().await;
    let id = UUID.replace('-', "").to_uppercase();
    let components = vec![0.1, -2.0, 3.0];
    let vector = json!([0.1, -2, 3]);
    let payload = json!({"a": [i64::MAX, 2.0, null], "b": {"c": "é"}});
    let legacy_vector = proto::Vector {
        data: components.clone(),
        ..Default::default()
    };
    let named_vectors = proto::NamedVectors::default().add_vector("v", components.clone());
    let cases: [(_, _, _, proto::Vectors); _] = [
        (
            "",
            json!(vector),
            json!([vector]),
            components.clone().into(),
        ),
        (
            "",
            json!({"": vector}),
            json!({"": [vector]}),
            legacy_vector.into(),
        ),
        (
            "v",
            json!({"v": vector}),
            json!({"v": [vector]}),
            named_vectors.into(),
        ),
    ];
    for (name, row_vectors, column_vectors, grpc_vectors) in cases {
        let expected = Call::Write(WriteRequest::Upsert(vec![Point {
            id: PointId::Uuid(UUID.parse().unwrap()),
            vectors: [(name.into(), components.clone().into())].into(),
            payload: build_payload(&payload),
        }]));
        for body in [
            json!({"points": [{"id": id, "vector": row_vectors, "payload": payload}]}),
            json!({"batch": {"ids": [id], "vectors": column_vectors, "payloads": [payload]}}),
        ] {
            assert_eq!(harness.record_request("PUT C/points", body).await, expected);
        }
        let point = proto::PointStruct::new(id.clone(), grpc_vectors, build_grpc_payload(&payload));
        harness
            .points
            .upsert(proto::UpsertPointsBuilder::new("c", [point]).build())
            .await
            .unwrap();
        assert_eq!(harness.take_call(), expected);
    }
}

#[tokio::test]
async fn vector_components_parse_without_loss() {
    let harness = Harness::new().await;
    let components: Vec<_> = (0..u32::MAX)
        .step_by(100_003)
        .map(f32::from_bits)
        .filter(|value| value.is_finite())
        .collect();
    let widened: Vec<_> = components.iter().copied().map(f64::from).collect();
    let expected = Call::Query(vec![build_query(QueryTarget::from_vector(
        components.clone().into(),
    ))]);
    for text in [format!("{components:?}"), format!("{widened:?}")] {
        let call = harness
            .record_request("POST C/points/query", format!(r#"{{"query":{text}}}"#))
            .await;
        assert!(call == expected);
    }
}

#[tokio::test]
async fn point_changes_convert_identically_in_both_protocols() {
    let mut harness = Harness::new().await;
    let payload = json!({"a": null});
    let key: JsonPath = "k.l".parse().unwrap();
    let ids = [proto::PointId::from(1)];
    let set_request = proto::SetPayloadPointsBuilder::new("c", build_grpc_payload(&payload))
        .points_selector(ids.clone());
    let client = &mut harness.points;
    client
        .delete(
            proto::DeletePointsBuilder::new("c")
                .points(ids.clone())
                .build(),
        )
        .await
        .unwrap();
    client
        .set_payload(set_request.clone().key("k.l").build())
        .await
        .unwrap();
    client.overwrite_payload(set_request.build()).await.unwrap();
    let delete_request = proto::DeletePayloadPointsBuilder::new("c", ["k.l".to_owned()]);
    client
        .delete_payload(delete_request.points_selector(ids.clone()).build())
        .await
        .unwrap();
    client
        .clear_payload(
            proto::ClearPayloadPointsBuilder::new("c")
                .points(ids)
                .build(),
        )
        .await
        .unwrap();
    let grpc_calls = std::mem::take(&mut *harness.service.calls.lock());

    for (route, mut body) in [
        ("POST C/points/delete", json!({"filter": null})),
        (
            "POST C/points/payload",
            json!({"payload": payload, "key": "k.l"}),
        ),
        ("PUT C/points/payload", json!({"payload": payload})),
        ("POST C/points/payload/delete", json!({"keys": ["k.l"]})),
        ("POST C/points/payload/clear", json!({})),
    ] {
        body["points"] = json!([1]);
        harness.fetch_result(route, body).await;
    }
    let expected = [
        PointChange::Delete,
        PointChange::UpdatePayload(PayloadUpdate::Merge {
            payload: build_payload(&payload),
            key: Some(key.clone()),
        }),
        PointChange::UpdatePayload(PayloadUpdate::Replace(build_payload(&payload))),
        PointChange::UpdatePayload(PayloadUpdate::DeleteKeys(vec![key])),
        PointChange::UpdatePayload(PayloadUpdate::Replace(Payload::default())),
    ]
    .map(|change| {
        Call::Write(WriteRequest::Change {
            selector: PointSelector::Ids(vec![PointId::Integer(1)]),
            change,
        })
    });
    assert_eq!(*harness.service.calls.lock(), expected);
    assert_eq!(grpc_calls, expected);
}

#[tokio::test]
async fn wait_selects_the_reported_status() {
    let harness = Harness::new().await;
    let body = r#"{"filter":{}}"#;
    for (query, status) in [
        ("", "acknowledged"),
        ("?wait=true&ordering=strong", "completed"),
    ] {
        let result = harness
            .fetch_result(&format!("POST C/points/delete{query}"), body)
            .await;
        assert_eq!(result, json!({"operation_id": 42, "status": status}));
    }
    harness
        .assert_rejection("POST C/points/delete?wait=1", body, "`wait`")
        .await;
}

#[tokio::test]
async fn query_targets_have_the_documented_defaults() {
    let mut harness = Harness::new().await;
    let vector = QueryTarget::from_vector(vec![1.0].into());
    let uuid = QueryTarget::Nearest(VectorInput::Point(PointId::Uuid(UUID.parse().unwrap())));
    let integer = QueryTarget::Nearest(VectorInput::Point(PointId::Integer(3)));
    let cases: [(_, Option<proto::Query>, _); _] = [
        (json!(null), None, QueryTarget::IdOrder),
        (json!([1]), Some(vec![1.0].into()), vector.clone()),
        (
            json!({"nearest": [1], "mmr": null}),
            Some(vec![1.0].into()),
            vector,
        ),
        (json!(3), Some(proto::PointId::from(3).into()), integer),
        (
            json!({"nearest": UUID}),
            Some(proto::PointId::from(UUID).into()),
            uuid,
        ),
    ];
    for (json, query, target) in cases {
        let expected = Call::Query(vec![build_query(target)]);
        let body = json!({"query": json, "prefetch": [], "limit": null, "shard_key": null});
        assert_eq!(
            harness.record_request("POST C/points/query", body).await,
            expected
        );
        let request = proto::QueryPoints {
            collection_name: "c".into(),
            query,
            ..Default::default()
        };
        harness.points.query(request).await.unwrap();
        assert_eq!(harness.take_call(), expected);
    }
}

#[tokio::test]
#[expect(deprecated, reason = "older clients call `SearchBatch`")]
async fn batches_and_legacy_searches_carry_every_option() {
    let mut harness = Harness::new().await;
    for (exact, effort) in [
        (false, SearchEffort::Scaled(64)),
        (true, SearchEffort::Exact),
    ] {
        let expected = Call::Query(vec![QueryRequest {
            vector_name: "v".into(),
            limit: 3,
            offset: 2,
            score_threshold: Some(0.5),
            effort,
            projection: Projection {
                payload: PayloadSelector::Include(vec!["a".parse().unwrap()]),
                vectors: VectorSelector::All,
            },
            ..build_query(QueryTarget::from_vector(vec![1.0].into()))
        }]);
        for (route, mut search) in [
            (
                "POST C/points/query/batch",
                json!({"query": [1], "using": "v"}),
            ),
            (
                "POST C/points/search/batch",
                json!({"vector": {"name": "v", "vector": [1]}}),
            ),
        ] {
            let options = json!({
                "limit": 3, "offset": 2, "score_threshold": 0.5,
                "with_payload": ["a"], "with_vector": true,
                "params": {"hnsw_ef": 64, "exact": exact, "quantization": {"rescore": true}},
            });
            search
                .as_object_mut()
                .unwrap()
                .extend(options.as_object().unwrap().clone());
            assert_eq!(
                harness
                    .record_request(route, json!({"searches": [search]}))
                    .await,
                expected
            );
        }
        let search = proto::SearchPointsBuilder::new("c", [1.0], 3)
            .vector_name("v")
            .offset(2)
            .score_threshold(0.5)
            .with_payload(proto::PayloadIncludeSelector::new(["a".to_owned()]))
            .with_vectors(true)
            .params(
                proto::SearchParamsBuilder::default()
                    .hnsw_ef(64)
                    .exact(exact),
            );
        harness
            .points
            .search_batch(proto::SearchBatchPointsBuilder::new("c", [search.build()]).build())
            .await
            .unwrap();
        assert_eq!(harness.take_call(), expected);
    }
}

#[tokio::test]
async fn only_scroll_returns_payloads_by_default() {
    let mut harness = Harness::new().await;
    let scroll = Call::Scroll(ScrollRequest {
        filter: Filter::default(),
        start_id: None,
        limit: 10,
        projection: Projection {
            payload: PayloadSelector::All,
            vectors: VectorSelector::None,
        },
    });
    assert_eq!(
        harness.record_request("POST C/points/scroll", "{}").await,
        scroll
    );
    harness
        .points
        .scroll(proto::ScrollPointsBuilder::new("c").build())
        .await
        .unwrap();
    assert_eq!(harness.take_call(), scroll);

    let retrieve = Call::Retrieve(vec![PointId::Integer(1)], Projection::default());
    assert_eq!(
        harness
            .record_request("POST C/points", json!({"ids": [1]}))
            .await,
        retrieve
    );
    harness
        .points
        .get(proto::GetPointsBuilder::new("c", [1.into()]).build())
        .await
        .unwrap();
    assert_eq!(harness.take_call(), retrieve);

    let body = json!({"ids": [], "with_payload": {"exclude": ["a"]}, "with_vector": ["v"]});
    let projection = Projection {
        payload: PayloadSelector::Exclude(vec!["a".parse().unwrap()]),
        vectors: VectorSelector::Include(vec!["v".into()]),
    };
    assert_eq!(
        harness.record_request("POST C/points", body).await,
        Call::Retrieve(vec![], projection)
    );
}

#[tokio::test]
async fn rest_responses_have_qdrant_shapes() {
    let harness = Harness::new().await;
    let payload: Value = STORED_PAYLOAD.parse().unwrap();
    let mut points = json!([
        {"id": u64::MAX, "payload": payload, "vector": [0.1, 2.0]},
        {"id": UUID, "vector": {"image": [0.1, 2.0]}},
    ]);
    for offset in [json!(null), json!(UUID)] {
        let page = harness
            .fetch_result("POST C/points/scroll", json!({"offset": offset}))
            .await;
        assert_eq!(page, json!({"points": points, "next_page_offset": offset}));
    }
    assert_eq!(
        harness
            .fetch_result(&format!("GET C/points/{UUID}"), "")
            .await,
        points[1]
    );
    assert_eq!(harness.send_request("GET C/points/1", "").await.0, 404);

    for (index, version) in [7, 8].into_iter().enumerate() {
        points[index]["version"] = version.into();
        points[index]["score"] = 0.5.into();
    }
    let search = json!({"vector": [1], "limit": 2});
    for (route, body, expected) in [
        ("POST C/points/query", json!({}), json!({"points": points})),
        (
            "POST C/points/query/batch",
            json!({"searches": [{}]}),
            json!([{"points": points}]),
        ),
        (
            "POST C/points/search/batch",
            json!({"searches": [search]}),
            json!([points]),
        ),
        ("POST C/points/search", search, points),
        ("POST C/points/count", json!({}), json!({"count": 5})),
    ] {
        assert_eq!(harness.fetch_result(route, body).await, expected);
    }
}

#[tokio::test]
async fn grpc_responses_keep_number_types_and_fill_dense_vectors() {
    use proto::{vector_output::Vector::Dense, vectors_output::VectorsOptions};

    let mut harness = Harness::new().await;
    let response = harness
        .points
        .query(proto::QueryPointsBuilder::new("c").build())
        .await;
    let [first, second] = response.unwrap().into_inner().result.try_into().unwrap();
    assert_eq!(
        (first.id, first.version, first.score),
        (Some(u64::MAX.into()), 7, 0.5)
    );
    assert_eq!(second.id, Some(UUID.into()));
    assert_eq!(
        first.payload,
        [("z".into(), 2.0.into()), ("a".into(), i64::MAX.into())].into()
    );
    let options =
        [first.vectors, second.vectors].map(|vectors| vectors.unwrap().vectors_options.unwrap());
    let [VectorsOptions::Vector(bare), VectorsOptions::Vectors(named)] = options else {
        panic!("unexpected vector forms: {options:?}");
    };
    assert_eq!(bare.vector, Some(Dense(vec![0.1, 2.0].into())));
    assert_eq!(named.vectors["image"], bare);
}

#[tokio::test]
async fn parse_errors_name_the_field() {
    let harness = Harness::new().await;
    for (point, expected_text) in [
        (r#"{"id":"31","vector":[1]}"#, "points[0].id"),
        (r#"{"id":-1,"vector":[1]}"#, "points[0].id"),
        (r#"{"id":1}"#, "missing field `vector`"),
        (r#"{"id":1,"vector":[1,null]}"#, "points[0].vector[1]"),
        (r#"{"id":1,"vector":[1e39]}"#, "points[0].vector[0]"),
        (r#"{"id":1,"vector":{},"payload":[]}"#, "points[0].payload"),
        (r#"{"id":1,"vector":{},"payload":{"a":1e999}}"#, "payload.a"),
    ] {
        harness
            .assert_rejection(
                "PUT C/points",
                format!(r#"{{"points":[{point}]}}"#),
                expected_text,
            )
            .await;
    }
    for (route, body, expected_text) in [
        (
            "PUT C/points",
            r#"{"batch":{"ids":[1,2],"vectors":[[1]]}}"#,
            "ids and vectors, got 2 and 1",
        ),
        ("POST C/points/search", r#"{"vector":[1]}"#, "`limit`"),
        ("POST C/points/query", "{} x", "trailing characters"),
        (
            "PUT C",
            r#"{"vectors":{"size":4,"distance":"L2"}}"#,
            "vectors.distance",
        ),
        ("PATCH C", r#"{"hnsw_config":{"m":"x"}}"#, "hnsw_config.m"),
    ] {
        harness.assert_rejection(route, body, expected_text).await;
    }
}

#[tokio::test]
async fn payloads_that_json_cannot_restore_are_rejected() {
    let mut harness = Harness::new().await;
    let reserved_key = "$serde_json::private::RawValue";
    for (value, expected_text) in [
        (proto::Value::from(f64::NAN), "finite"),
        (json!([{reserved_key: 1}]).into(), "reserved"),
    ] {
        let point = proto::PointStruct::new(1, vec![1.0], [("a", value)]);
        let result = harness
            .points
            .upsert(proto::UpsertPointsBuilder::new("c", [point]).build())
            .await;
        assert_status(result, Code::InvalidArgument, expected_text);
    }
    for body in [
        json!({"points": [1], "payload": {"a": {"b": 1, reserved_key: 1}}}),
        json!({"points": [1], "payload": {"a": {reserved_key: "[1]"}}}),
        json!({"points": [1], "payload": {"b": 1}, "key": format!("a.\"{reserved_key}\"")}),
    ] {
        harness
            .assert_rejection("POST C/points/payload", body, "reserved")
            .await;
    }
}
