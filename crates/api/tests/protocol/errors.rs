use liveshard_model::Error;
use qdrant_client::qdrant::{self as proto, snapshots_client::SnapshotsClient};
use serde_json::json;
use tonic::Code;

use crate::harness::{Harness, assert_status};

#[tokio::test]
async fn service_errors_map_to_status_codes() {
    let mut harness = Harness::new().await;
    let cases = [
        (
            Error::InvalidInput as fn(String) -> Error,
            400,
            Code::InvalidArgument,
        ),
        (Error::OutOfRange, 422, Code::InvalidArgument),
        (Error::Unsupported, 400, Code::Unimplemented),
        (Error::NotFound, 404, Code::NotFound),
        (Error::AlreadyExists, 409, Code::AlreadyExists),
        (Error::Overloaded, 429, Code::ResourceExhausted),
        (Error::Unavailable, 503, Code::Unavailable),
        (Error::UnknownOutcome, 504, Code::DeadlineExceeded),
        (Error::Internal, 500, Code::Internal),
        (Error::DiskFull, 507, Code::ResourceExhausted),
    ];
    for (build_error, http_status, code) in cases {
        *harness.service.error.lock() = Some(build_error("cause".into()));
        let response = harness
            .build_request("GET /collections")
            .send()
            .await
            .unwrap();
        assert_eq!(response.status(), http_status);
        assert_eq!(
            response.headers().contains_key("retry-after"),
            http_status == 429
        );
        let envelope: serde_json::Value = response.json().await.unwrap();
        assert_eq!(envelope["status"], json!({"error": "cause"}));

        let status = harness
            .collections
            .list(proto::ListCollectionsRequest {})
            .await
            .unwrap_err();
        assert_eq!((status.code(), status.message()), (code, "cause"));
        assert_eq!(
            status.metadata().contains_key("retry-after"),
            http_status == 429
        );
    }
}

#[tokio::test]
async fn duplicate_collection_error_has_the_text_that_frameworks_match() {
    let harness = Harness::new().await;
    *harness.service.error.lock() = Some(Error::AlreadyExists("duplicate".into()));
    let (status, envelope) = harness.send_request("PUT C", "{}").await;
    assert_eq!(status, 409);
    assert!(envelope.to_string().contains("`c` already exists!"));
}

#[tokio::test]
async fn unavailable_collection_is_not_reported_as_absent() {
    let harness = Harness::new().await;
    *harness.service.error.lock() = Some(Error::Unavailable("no quorum".into()));
    assert_eq!(harness.send_request("GET C/exists", "").await.0, 503);
}

#[tokio::test]
async fn rest_names_unsupported_features() {
    let harness = Harness::new().await;
    let cases = r#"
        PUT C | {"sparse_vectors":{"s":{"index":{"datatype":"turbo4"}}}} | a `datatype`
        PUT C | {"sharding_method":"custom"} | shard keys
        PUT C | {"vectors":{"size":1,"distance":"Dot","datatype":"turbo8"}} | a `datatype`
        PUT C/index | {"field_name":"a","field_schema":{"type":"text","tokenizer":"code"}} | a `tokenizer`
        PUT C/index | {"field_name":"a","field_schema":{"type":"bool","nested":"b"}} | `nested`
        PUT C/points | {"points":[{"id":1,"vector":{"text":"a","model":"m"}}]} | server-side
        POST C/points/delete | {"filter":{},"shard_key":"a"} | shard keys
        PUT C/points/payload | {"points":[1],"payload":{},"key":"a"} | `key`
        POST C/points/query | {"with_prefetch_scores":true} | `with_prefetch_scores`
        POST C/points/query/batch | {"searches":[],"on_error":"fail_query"} | an `on_error`
        POST C/cluster | {"start_resharding":{}} | resharding
        POST C/cluster | {"finish_migrating_points":{}} | resharding
        POST C/cluster | {"commit_read_hash_ring":{}} | resharding
        POST C/cluster | {"commit_write_hash_ring":{}} | resharding
        POST C/cluster | {"finish_resharding":{}} | resharding
        POST /snapshots | {} | whole-node snapshots
        GET C/shards/0/snapshot | {} | unnamed shard snapshots
    "#;
    for case in cases.trim().lines() {
        let fields: Vec<_> = case.trim().split(" | ").collect();
        let expected_text = format!("liveshard does not support {}", fields[2]);
        harness
            .assert_rejection(fields[0], fields[1], &expected_text)
            .await;
    }
}

#[tokio::test]
async fn grpc_names_unsupported_features() {
    let mut harness = Harness::new().await;
    let query =
        proto::QueryPointsBuilder::new("c").shard_key_selector(proto::ShardKeySelector::default());
    let result = harness.points.query(query.build()).await;
    assert_status(result, Code::Unimplemented, "shard keys");
    let result = SnapshotsClient::new(harness.channel.clone())
        .list_full(proto::ListFullSnapshotsRequest {})
        .await;
    assert_status(result, Code::Unimplemented, "snapshots");
    assert_eq!(*harness.service.calls.lock(), []);
}

#[tokio::test]
async fn unknown_routes_and_long_inputs_have_short_messages() {
    let harness = Harness::new().await;
    for (route, expected_status, expected_text) in [
        ("GET /nothing", 404, "GET /nothing: unknown path"),
        ("PATCH C/points", 405, "does not accept this method"),
        (
            "POST C/points",
            400,
            "expected an unsigned integer or a UUID",
        ),
    ] {
        let body = json!({"ids": ["é".repeat(1 << 20)]});
        let (status, envelope) = harness.send_request(route, body).await;
        let text = envelope["status"]["error"].as_str().unwrap();
        assert_eq!(status, expected_status);
        assert!(text.contains(expected_text) && text.len() < 2048, "{text}");
    }
}

/// The recording service checks no limit, so these errors come from the parsers.
#[tokio::test]
async fn long_lists_of_queries_are_refused_by_the_parsers() {
    let mut harness = Harness::new().await;
    let searches = vec![json!({}); 20_000];
    harness
        .assert_rejection(
            "POST C/points/search/batch",
            json!({"searches": searches}),
            "must be 10000 or smaller, got 20000",
        )
        .await;
    let prefetches = vec![json!({"prefetch": searches[..40]}); 2];
    harness
        .assert_rejection(
            "POST C/points/query",
            json!({"prefetch": prefetches}),
            "must be 64 or smaller, got 82",
        )
        .await;
    let operations = vec![proto::PointsUpdateOperation::default(); 200_000];
    let request = proto::UpdateBatchPointsBuilder::new("c", operations).build();
    let result = harness.points.update_batch(request).await;
    assert_status(
        result,
        Code::InvalidArgument,
        "operations in a batch must be 100000 or smaller",
    );
}
