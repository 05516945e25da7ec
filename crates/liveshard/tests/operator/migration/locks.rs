//! The target refuses the writes of other clients from the start of a pass to its end.

use std::sync::{Arc, Mutex};

use qdrant_client::{
    Qdrant,
    qdrant::{CreateFieldIndexCollectionBuilder, DeletePointsBuilder, FieldType},
};
use serde_json::{Value, json};
use tokio::{runtime::Handle, task::block_in_place};

use super::{assert_collections_are_equal, format_command, start_proxy};
use crate::{API_KEY, Harness, create_client};

pub const UNLOCK_COMMAND: &str = "migrate copy --unlock";
const DELETION: &str = "POST /collections/copy/points/delete";

/// `line` is a method and a path. Returns the `status` field of the response.
pub async fn fetch_status(server_url: &str, line: &str, body: Value) -> Value {
    let (method, path) = line.split_once(' ').unwrap();
    let request = create_client().request(method.parse().unwrap(), format!("{server_url}{path}"));
    let response = request.bearer_auth(API_KEY).json(&body).send().await;
    response.unwrap().json::<Value>().await.unwrap()["status"].take()
}

#[track_caller]
pub fn assert_lock_error(error: impl ToString) {
    let text = error.to_string();
    for expected_text in ["migration from http", "/collections/products", "--unlock"] {
        assert!(text.contains(expected_text), "{text}");
    }
}

/// Fails the first upsert of a copy, and returns the command that completes it.
async fn interrupt_empty_copy(harness: &Harness) -> String {
    harness.create_products().await;
    let target_url = start_proxy(harness.get_url(), |body| !body["points"].is_array()).await;
    let command = format_command(&harness.get_url());
    let failing_command = format!("{command} --url {target_url} --state-file lost.json");
    harness
        .assert_command_fails(&failing_command, "--unlock")
        .await;
    command + " --update"
}

#[tokio::test(flavor = "multi_thread")]
async fn write_between_a_read_and_a_write_of_the_pass_is_refused() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let statuses = Arc::new(Mutex::new(Vec::new()));
    let (url, recorded_statuses) = (harness.get_url(), statuses.clone());
    let write_before_pass = move |body: &mut Value| {
        if body["points"].is_array() {
            for (line, body) in [
                (
                    "PUT /collections/copy/points",
                    json!({"points": [{"id": 35, "vector": [7, 7]}]}),
                ),
                (DELETION, json!({"points": [99]})),
            ] {
                let request = fetch_status(&url, line, body);
                let status = block_in_place(|| Handle::current().block_on(request));
                recorded_statuses.lock().unwrap().push(status);
            }
        }
        true
    };
    let target_url = start_proxy(harness.get_url(), write_before_pass).await;
    let command = format!("{} --url {target_url}", format_command(&harness.get_url()));
    harness.run_command(&command).await;
    let body = json!({"points": [35], "payload": {"price": 1}});
    harness
        .fetch_result("POST /collections/products/points/payload", body)
        .await;
    harness.run_command(&format!("{command} --update")).await;

    let statuses = std::mem::take(&mut *statuses.lock().unwrap());
    assert_eq!(statuses.len(), 2 * 11);
    statuses.into_iter().for_each(assert_lock_error);
    assert_collections_are_equal(&harness).await;
    harness
        .fetch_result(DELETION, json!({"points": [99]}))
        .await;
}

#[tokio::test]
async fn interrupted_pass_keeps_its_lock_until_it_is_finished() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_empty_copy(&harness).await;
    let alias = json!({"create_alias": {"alias_name": "alias", "collection_name": "copy"}});
    harness
        .fetch_result("POST /collections/aliases", json!({"actions": [alias]}))
        .await;
    let location = create_snapshot(&harness, "products").await;
    for name in ["copy", "alias"] {
        for (method, subpath, body) in [
            ("POST", "points/delete", json!({"points": [1]})),
            ("POST", "points/delete", json!({"filter": {}})),
            (
                "POST",
                "points/batch",
                json!({"operations": [{"delete": {"points": [1]}}]}),
            ),
            (
                "PUT",
                "index",
                json!({"field_name": "price", "field_schema": "integer"}),
            ),
            ("DELETE", "index/price", Value::Null),
            ("PUT", "snapshots/recover", location.clone()),
            ("PUT", "shards/0/snapshots/recover", location.clone()),
        ] {
            let line = format!("{method} /collections/{name}/{subpath}");
            assert_lock_error(fetch_status(&harness.get_url(), &line, body).await);
        }
        let config = Qdrant::from_url(&harness.cluster.get_nodes()[0].get_grpc_url());
        let client = config
            .api_key(API_KEY)
            .skip_compatibility_check()
            .build()
            .unwrap();
        let deletion = DeletePointsBuilder::new(name).points([1]);
        assert_lock_error(client.delete_points(deletion).await.unwrap_err());
        let index = CreateFieldIndexCollectionBuilder::new(name, "price", FieldType::Integer);
        assert_lock_error(client.create_field_index(index).await.unwrap_err());
    }
    harness.run_command(&command).await;
    assert_collections_are_equal(&harness).await;
    harness.fetch_result(DELETION, json!({"points": [1]})).await;
}

/// Returns the body of a request that restores the snapshot.
async fn create_snapshot(harness: &Harness, collection_name: &str) -> Value {
    let path = format!("/collections/{collection_name}/snapshots");
    let snapshot = harness
        .fetch_result(&format!("POST {path}"), Value::Null)
        .await;
    let name = snapshot["name"].as_str().unwrap();
    json!({"location": format!("{}{path}/{name}", harness.get_url())})
}

#[tokio::test]
async fn restored_and_recreated_collections_are_unlocked() {
    let harness = Harness::start_cluster(1).await;
    interrupt_empty_copy(&harness).await;
    let location = create_snapshot(&harness, "copy").await;
    let fetch_lock = || harness.fetch_result("GET /collections/copy/migration", Value::Null);
    assert_eq!(
        fetch_lock().await["source"],
        harness.get_url() + "/collections/products"
    );
    harness
        .fetch_result("DELETE /collections/copy", Value::Null)
        .await;
    harness
        .fetch_result("PUT /collections/copy/snapshots/recover", location)
        .await;
    assert_eq!(fetch_lock().await, Value::Null);
    harness.fetch_result(DELETION, json!({"points": [1]})).await;
}
