//! The source is a collection of the same liveshard cluster, or in the submodules a mock of Qdrant.

mod aliases;
mod filters;
mod foreign_writes;
mod identities;
mod incompatibilities;
mod locks;
mod mock_qdrant;
mod source_peers;
mod stale_sources;

use std::sync::{Arc, Mutex};

use axum::{
    Router,
    body::Bytes,
    http::{Method, StatusCode, Uri},
};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::{API_KEY, Harness, create_client};

fn format_command(source_url: &str) -> String {
    format!(
        "migrate products --target-collection copy --batch-size 10 --source-url {source_url} --source-api-key {API_KEY}"
    )
}

/// Returns the counts of equal, missing, changed and extra points.
async fn run_pass(harness: &Harness, command: &str) -> [u64; 4] {
    let summary = harness.run_json_command(command).await;
    ["equal", "missing", "changed", "extra"]
        .map(|kind| summary[format!("{kind}_point_count")].as_u64().unwrap())
}

async fn assert_collections_are_equal(harness: &Harness) {
    let read_collection = async |name| {
        let mut info = harness
            .fetch_result(&format!("GET /collections/{name}"), Value::Null)
            .await;
        let config = info["config"].as_object_mut().unwrap();
        let metadata = config.entry("metadata").or_insert(json!({}));
        metadata
            .as_object_mut()
            .unwrap()
            .remove("liveshard_migration");
        let page = harness
            .fetch_result(
                &format!("POST /collections/{name}/points/scroll"),
                json!({"limit": 1000, "with_vector": true}),
            )
            .await;
        let indexes = info["payload_schema"].as_object().unwrap().iter();
        let index_types: Value = indexes
            .map(|(field_name, index)| (field_name, index["data_type"].clone()))
            .collect();
        (info["config"].clone(), index_types, page)
    };
    assert_eq!(
        read_collection("copy").await,
        read_collection("products").await
    );
}

#[tokio::test]
async fn further_pass_copies_only_changes() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    harness
        .fetch_result(
            "PUT /collections/products/index",
            json!({"field_name": "price", "field_schema": "integer"}),
        )
        .await;
    let command = format_command(&harness.get_url());
    let dry_run_command = format!("{command} --dry-run");
    assert_eq!(run_pass(&harness, &dry_run_command).await, [0, 100, 0, 0]);
    assert_eq!(run_pass(&harness, &command).await, [0, 100, 0, 0]);
    assert_collections_are_equal(&harness).await;

    let points = json!([
        {"id": 5, "vector": [5, 1], "payload": {"price": 6}},
        {"id": 6, "vector": [1, 6], "payload": {"price": 6}},
        {"id": u64::MAX, "vector": {}},
        {"id": "00000000-0000-4000-8000-000000000001", "vector": [1, 2]},
    ]);
    let deleted_ids: Vec<_> = (20..55).chain([0, 99]).collect();
    let text_index =
        json!({"field_name": "title", "field_schema": {"type": "text", "tokenizer": "prefix"}});
    for (line, body) in [
        (
            "PUT /collections/products/points",
            json!({"points": points}),
        ),
        (
            "POST /collections/products/points/delete",
            json!({"points": deleted_ids}),
        ),
        ("DELETE /collections/products/index/price", Value::Null),
        ("PUT /collections/products/index", text_index),
    ] {
        harness.fetch_result(line, body).await;
    }
    harness
        .assert_command_fails(&command, "--update overwrites")
        .await;
    harness
        .assert_command_fails(&format!("{command} --verify"), "the collections differ")
        .await;
    assert_eq!(run_pass(&harness, &dry_run_command).await, [61, 2, 2, 37]);
    assert_eq!(
        run_pass(&harness, &format!("{command} --update")).await,
        [61, 2, 2, 37]
    );
    assert_collections_are_equal(&harness).await;
    assert_eq!(
        run_pass(&harness, &format!("{command} --verify")).await,
        [65, 0, 0, 0]
    );
}

/// Forwards requests to `server_url`. `intercept_request` can change the body of a request, and fails
/// the request by returning false.
async fn start_proxy(
    server_url: String,
    intercept_request: impl Fn(&mut Value) -> bool + Clone + Send + Sync + 'static,
) -> String {
    let forward_request = move |method: Method, uri: Uri, body: Bytes| async move {
        let mut body: Value = serde_json::from_slice(&body).unwrap_or_default();
        if !intercept_request(&mut body) {
            return (StatusCode::INTERNAL_SERVER_ERROR, Bytes::new());
        }
        let request = create_client().request(method, format!("{server_url}{uri}"));
        let response = request
            .bearer_auth(API_KEY)
            .json(&body)
            .send()
            .await
            .unwrap();
        (response.status(), response.bytes().await.unwrap())
    };
    serve_router(Router::new().fallback(forward_request)).await
}

/// Returns the URL of the server.
async fn serve_router(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test]
async fn interrupted_pass_resumes_at_its_last_page() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let read_offsets = Arc::new(Mutex::new(Vec::new()));
    let recorded_offsets = read_offsets.clone();
    let fail_first_read_at_30 = move |body: &mut Value| {
        if body["with_vector"] != true {
            return true;
        }
        let (mut offsets, offset) = (
            recorded_offsets.lock().unwrap(),
            body["ids"][0].as_u64().unwrap(),
        );
        let is_forwarded = offset != 30 || offsets.contains(&offset);
        offsets.push(offset);
        is_forwarded
    };
    let command = format_command(&start_proxy(harness.get_url(), fail_first_read_at_30).await);
    harness
        .assert_command_fails(&command, "cannot read points from the source")
        .await;
    harness
        .assert_command_fails(
            &format_command(&harness.get_url()),
            "records an unfinished pass",
        )
        .await;

    harness.run_command(&command).await;
    let mut early_offsets = read_offsets.lock().unwrap().clone();
    early_offsets.retain(|&offset| offset <= 30);
    early_offsets.sort();
    assert_eq!(early_offsets, [0, 10, 20, 30, 30]);
    assert_collections_are_equal(&harness).await;
    assert!(
        !harness
            .directory
            .path()
            .join("liveshard-migrate.json")
            .exists()
    );
}

/// The ranges of the source need not align with the pages of the target.
#[tokio::test]
async fn range_with_more_or_fewer_points_than_a_page_is_covered_once() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    for (range_size, expected_counts) in [(25, [0, 100, 0, 0]), (7, [100, 0, 0, 0])] {
        let resize_range = move |body: &mut Value| {
            if body["with_vector"] == false {
                body["limit"] = range_size.into();
            }
            true
        };
        let command = format_command(&start_proxy(harness.get_url(), resize_range).await);
        assert_eq!(
            run_pass(&harness, &format!("{command} --update")).await,
            expected_counts
        );
        assert_collections_are_equal(&harness).await;
    }
}
