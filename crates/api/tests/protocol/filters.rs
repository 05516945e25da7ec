use liveshard_model::{
    Condition, Filter, MatchValue, MinShould, PointId, Predicate, Range, TextMode,
};
use qdrant_client::qdrant as proto;
use serde_json::json;
use tonic::Code;

use crate::{
    harness::{Harness, assert_status},
    recording_service::Call,
};

fn build_field(predicate: Predicate) -> Condition {
    Condition::Field {
        key: "a".parse().unwrap(),
        predicate,
    }
}

fn build_count(condition: proto::Condition) -> proto::CountPoints {
    proto::CountPoints {
        collection_name: "c".into(),
        filter: Some(proto::Filter::must([condition])),
        ..Default::default()
    }
}

#[tokio::test]
async fn conditions_convert_identically_in_both_protocols() {
    let negate_condition = |condition| {
        Condition::Filter(Filter {
            must_not: vec![condition],
            ..Filter::default()
        })
    };
    let cases = [
        (
            json!({"key": "a", "match": {"value": true}, "range": null, "unknown": 1}),
            proto::Condition::matches("a", true),
            build_field(Predicate::MatchAny([MatchValue::Bool(true)].into())),
        ),
        (
            json!({"key": "a", "match": {"any": [-1, 2]}}),
            proto::Condition::matches("a", vec![-1, 2]),
            build_field(Predicate::MatchAny([-1, 2].map(MatchValue::Integer).into())),
        ),
        (
            json!({"key": "a", "match": {"except": ["x"]}}),
            proto::Condition::matches("a", !proto::r#match::MatchValue::from(vec!["x".to_owned()])),
            build_field(Predicate::MatchExcept(
                [MatchValue::Keyword("x".into())].into(),
            )),
        ),
        (
            json!({"key": "a", "match": {"text": "x y"}}),
            proto::Condition::matches_text("a", "x y"),
            build_field(Predicate::from_text("x y".into(), TextMode::AllTokens)),
        ),
        (
            json!({"key": "a", "range": {"gt": -1, "gte": 2, "lt": 3.5, "lte": null}}),
            proto::Condition::range(
                "a",
                proto::Range {
                    gt: Some(-1.0),
                    gte: Some(2.0),
                    lt: Some(3.5),
                    lte: None,
                },
            ),
            build_field(Predicate::Range(Range {
                gt: Some(-1.0),
                gte: Some(2.0),
                lt: Some(3.5),
                lte: None,
            })),
        ),
        (
            json!({"key": "a", "range": {"lte": "1969-12-31T23:59:59.25Z"}}),
            proto::Condition::datetime_range(
                "a",
                proto::DatetimeRange {
                    lte: Some(proto::Timestamp {
                        seconds: -1,
                        nanos: 250_000_000,
                    }),
                    ..Default::default()
                },
            ),
            build_field(Predicate::DatetimeRange(Range {
                lte: Some(-750_000),
                ..Range::default()
            })),
        ),
        (
            json!({"key": "a", "values_count": {"gt": 1}, "is_null": false}),
            proto::FieldCondition {
                key: "a".into(),
                values_count: Some(proto::ValuesCount {
                    gt: Some(1),
                    ..Default::default()
                }),
                is_null: Some(false),
                ..Default::default()
            }
            .into(),
            Condition::Filter(Filter {
                should: vec![
                    build_field(Predicate::ValuesCount(Range {
                        gt: Some(1),
                        ..Range::default()
                    })),
                    negate_condition(build_field(Predicate::IsNull)),
                ],
                ..Filter::default()
            }),
        ),
        (
            json!({"is_empty": {"key": "a"}}),
            proto::Condition::is_empty("a"),
            build_field(Predicate::IsEmpty),
        ),
        (
            json!({"has_id": [3]}),
            proto::Condition::has_id([3]),
            Condition::HasId([PointId::Integer(3)].into()),
        ),
        (
            json!({"has_vector": "v"}),
            proto::Condition::has_vector("v"),
            Condition::HasVector("v".into()),
        ),
        (
            json!({"must_not": [{}], "must": null}),
            proto::Filter::must_not([proto::Filter::default().into()]).into(),
            negate_condition(Condition::Filter(Filter::default())),
        ),
        (
            json!({"nested": {"key": "b", "filter": {
                "min_should": {"min_count": 1, "conditions": [{"is_null": {"key": "a"}}]},
            }}}),
            proto::Condition::nested(
                "b",
                proto::Filter::min_should(1, [proto::Condition::is_null("a")]),
            ),
            Condition::Nested {
                key: "b".parse().unwrap(),
                filter: Filter {
                    min_should: Some(MinShould {
                        conditions: vec![build_field(Predicate::IsNull)],
                        min_count: 1,
                    }),
                    ..Filter::default()
                },
            },
        ),
    ];
    let mut harness = Harness::new().await;
    for (json, message, condition) in cases {
        let expected = Call::Count(Filter {
            must: vec![condition],
            ..Filter::default()
        });
        for clause in [json!([json]), json] {
            let body = json!({"filter": {"must": clause}});
            assert_eq!(
                harness.record_request("POST C/points/count", body).await,
                expected
            );
        }
        harness.points.count(build_count(message)).await.unwrap();
        assert_eq!(harness.take_call(), expected);
    }
}

#[tokio::test]
async fn malformed_rest_conditions_never_reach_a_delete() {
    let harness = Harness::new().await;
    for (condition, expected_text) in [
        (
            r#"{"key":"a","range":{"gt3":1}}"#,
            "filter.must[0].range.gt3",
        ),
        (r#"{"key":"a","values_count":{"min":1}}"#, "`min`"),
        (r#"{"key":"a","range":{"gt":1,"lt":"2020-01-01"}}"#, "mixes"),
        (r#"{"key":"a","range":{"gt":"soon"}}"#, "RFC 3339"),
        (r#"{"key":"a","mach":{"value":1}}"#, "has no test"),
        (r#"{"key":"a","match":{}}"#, "exactly one"),
        (r#"{"key":"a","match":{"value":1.5}}"#, "match.value"),
        (r#"{"key":"a b","match":{"value":1}}"#, "a b"),
        (r#"{"match":{"value":1}}"#, "`key`"),
        (r#"{"has_ids":[1]}"#, "`has_ids`"),
        (r#"{"has_id":null}"#, "`has_id`"),
        (r#"{"has_id":[1],"has_id":[2]}"#, "duplicate"),
        (r#"{"has_id":[1],"has_vector":""}"#, "several kinds"),
        (r#"{"has_id":[1],"must_not":[{}]}"#, "several kinds"),
        (r#"{"key":"a","geo_radius":{}}"#, "`center`"),
        (
            r#"{"key":"a","match":{"phrase":"x","text":"x"}}"#,
            "exactly one",
        ),
        (r#"{"slice":{"total":2}}"#, "`index`"),
        ("[]", "expected a condition"),
        ("null", "expected a condition"),
    ] {
        let body = format!(r#"{{"filter":{{"must":[{condition}]}}}}"#);
        harness
            .assert_rejection("POST C/points/delete", body, expected_text)
            .await;
    }
    for (body, expected_text) in [
        (r#"{"filter":{"mast":[]}}"#, "`mast`"),
        (r#"{"filter":[]}"#, "expected a filter"),
        (r#"{"filter":null}"#, "exactly one"),
        (r#"{"filter":{},"points":[1]}"#, "exactly one"),
    ] {
        harness
            .assert_rejection("POST C/points/delete", body, expected_text)
            .await;
    }
}

#[tokio::test]
async fn empty_grpc_conditions_are_rejected() {
    let mut harness = Harness::new().await;
    let build_condition = |r#match| {
        proto::FieldCondition {
            key: "a".into(),
            r#match,
            ..Default::default()
        }
        .into()
    };
    for (condition, expected_text) in [
        (proto::Condition::default(), "condition_one_of"),
        (build_condition(None), "has no test"),
        (
            build_condition(Some(proto::Match::default())),
            "match_value",
        ),
    ] {
        let result = harness.points.count(build_count(condition)).await;
        assert_status(result, Code::InvalidArgument, expected_text);
    }
}

#[tokio::test]
async fn deeply_nested_filters_are_rejected() {
    let mut harness = Harness::new().await;
    let body = format!(
        r#"{{"filter":{}{{}}{}}}"#,
        r#"{"must":"#.repeat(5000),
        "}".repeat(5000)
    );
    harness
        .assert_rejection("POST C/points/count", body, "recursion limit")
        .await;

    let condition = (0..200).fold(proto::Condition::has_id([1]), |inner, _| {
        proto::Filter::must([inner]).into()
    });
    let result = harness.points.count(build_count(condition)).await;
    assert_status(result, Code::InvalidArgument, "recursion limit of 100");
    assert_eq!(*harness.service.calls.lock(), []);
}
