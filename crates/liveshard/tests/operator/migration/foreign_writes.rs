//! A pass replaces only what `migrate` has written, unless it has `--overwrite`.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::http::StatusCode;
use serde_json::{Value, json};

use super::{
    format_command,
    locks::{UNLOCK_COMMAND, assert_lock_error, fetch_status},
    mock_qdrant::MockQdrant,
    run_pass, start_proxy,
};
use crate::Harness;

const REFUSAL: &str = "has writes that this migration has not recorded";

/// Copies 20 of 50 points, unlocks the target, and returns the command without `flags`.
pub async fn interrupt_copy(harness: &Harness, flags: &str) -> String {
    let mut scroll_count = 0;
    let command = MockQdrant::new(&[50])
        .start_server_with_hook(Box::new(move |_, endpoint| {
            scroll_count += u32::from(endpoint == "scroll");
            (endpoint == "scroll" && scroll_count == 3).then_some(StatusCode::BAD_REQUEST)
        }))
        .await
        + " --concurrency 1";
    harness
        .assert_command_fails(
            &format!("{command}{flags}"),
            "cannot read points from the source",
        )
        .await;
    harness.run_command(UNLOCK_COMMAND).await;
    command
}

async fn read_target(harness: &Harness) -> Value {
    harness
        .fetch_result(
            "POST /collections/copy/points/scroll",
            json!({"limit": 1000, "with_vector": true}),
        )
        .await
}

async fn assert_refusal(harness: &Harness, command: &str, expected_text: &str) {
    let expected_points = read_target(harness).await;
    harness.assert_command_fails(command, expected_text).await;
    assert_eq!(read_target(harness).await, expected_points);
}

async fn upsert_foreign_point(harness: &Harness, id: u64) {
    harness
        .fetch_result(
            "PUT /collections/copy/points",
            json!({"points": [{"id": id, "vector": [7, 7]}]}),
        )
        .await;
}

/// Leaves the target and the state file as release 0.2.0 does.
async fn convert_to_format_version_1(harness: &Harness) {
    harness
        .fetch_result(
            "PATCH /collections/copy",
            json!({"metadata": {"liveshard_migration": null}}),
        )
        .await;
    let path = harness.directory.path().join("liveshard-migrate.json");
    let mut state: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    (state.as_object_mut().unwrap())
        .retain(|key, _| ["source", "target", "next_offset", "summary"].contains(&key.as_str()));
    state["format_version"] = 1.into();
    std::fs::write(path, state.to_string()).unwrap();
}

async fn delete_point(harness: &Harness, collection_name: &str, id: u64) {
    let line = format!("POST /collections/{collection_name}/points/delete");
    harness.fetch_result(&line, json!({"points": [id]})).await;
}

/// Copies all 100 points, fails before it ends the pass, unlocks the target, and returns the command.
/// `pending.json` is the state file as it was during the last upsert.
async fn interrupt_copy_after_last_upsert(harness: &Harness) -> String {
    harness.create_products().await;
    let has_failed = Arc::new(AtomicBool::new(false));
    let directory = harness.directory.path().to_owned();
    let intercept_request = move |body: &mut Value| {
        if body.pointer("/points/9/id") == Some(&json!(99)) {
            std::fs::copy(
                directory.join("liveshard-migrate.json"),
                directory.join("pending.json"),
            )
            .unwrap();
        }
        body.pointer("/metadata/liveshard_migration/pass_id") != Some(&Value::Null)
            || has_failed.swap(true, Relaxed)
    };
    let target_url = start_proxy(harness.get_url(), intercept_request).await;
    let command = format!("{} --url {target_url}", format_command(&harness.get_url()));
    harness.assert_command_fails(&command, "500").await;
    harness.run_command(&format!("{command} --verify")).await;
    harness.run_command(UNLOCK_COMMAND).await;
    command
}

async fn set_index(
    harness: &Harness,
    collection_name: &str,
    field_name: &str,
    schema: Option<&str>,
) {
    let line = match schema {
        Some(_) => format!("PUT /collections/{collection_name}/index"),
        None => format!("DELETE /collections/{collection_name}/index/{field_name}"),
    };
    let body = json!({"field_name": field_name, "field_schema": schema});
    harness.fetch_result(&line, body).await;
}

#[tokio::test]
async fn update_reverts_a_foreign_write_only_with_overwrite() {
    let harness = Harness::start_cluster(1).await;
    let command = MockQdrant::new(&[30]).start_server().await + " --update";
    harness.run_command(&command).await;
    for (line, body, expected_counts) in [
        (
            "PUT /collections/copy/points",
            json!({"points": [{"id": 99, "vector": [1, 1]}]}),
            [30, 0, 0, 1],
        ),
        (
            "PUT /collections/copy/points",
            json!({"points": [{"id": 5, "vector": [1, 1]}]}),
            [29, 0, 1, 0],
        ),
        (
            "POST /collections/copy/points/payload",
            json!({"points": [15], "payload": {"a": 1}}),
            [29, 0, 1, 0],
        ),
        (
            "POST /collections/copy/points/delete",
            json!({"points": [25]}),
            [29, 1, 0, 0],
        ),
        (
            "POST /collections/copy/points/delete",
            json!({"filter": {}}),
            [0, 30, 0, 0],
        ),
    ] {
        harness.fetch_result(line, body).await;
        assert_refusal(&harness, &command, REFUSAL).await;
        assert_eq!(
            run_pass(&harness, &format!("{command} --overwrite")).await,
            expected_counts
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn foreign_write_that_follows_the_comparison_is_refused() {
    let harness = Harness::start_cluster(1).await;
    harness
        .run_command(&MockQdrant::new(&[5]).start_server().await)
        .await;
    let (request_sender, mut request_receiver) = tokio::sync::mpsc::unbounded_channel();
    let (response_sender, response_receiver) = std::sync::mpsc::channel();
    let state_path = harness.directory.path().join("liveshard-migrate.json");
    let command = MockQdrant::new(&[6])
        .start_server_with_hook(Box::new(move |_, endpoint| {
            if endpoint == "scroll" && state_path.exists() {
                request_sender.send(()).unwrap();
                tokio::task::block_in_place(|| response_receiver.recv().unwrap());
            }
            None
        }))
        .await
        + " --update";
    let write_point = async {
        request_receiver.recv().await;
        let body = json!({"points": [{"id": 2, "vector": [7, 7]}]});
        let status = fetch_status(&harness.get_url(), "PUT /collections/copy/points", body).await;
        response_sender.send(()).unwrap();
        assert_lock_error(status);
    };
    assert_eq!(
        tokio::join!(run_pass(&harness, &command), write_point).0,
        [5, 1, 0, 0]
    );
}

#[tokio::test]
async fn state_file_is_invalid_after_another_pass() {
    for flags in ["", " --update"] {
        let harness = Harness::start_cluster(1).await;
        let command = interrupt_copy(&harness, flags).await;
        let path = harness.directory.path();
        std::fs::copy(path.join("liveshard-migrate.json"), path.join("other.json")).unwrap();
        harness
            .run_command(&format!("{command} --update --state-file other.json"))
            .await;
        upsert_foreign_point(&harness, 45).await;
        assert_refusal(&harness, &command, "exists").await;
        assert_refusal(&harness, &format!("{command} --update"), REFUSAL).await;
    }
}

#[tokio::test]
async fn resumed_copy_keeps_a_foreign_write() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy(&harness, "").await;
    upsert_foreign_point(&harness, 45).await;
    assert_refusal(&harness, &command, REFUSAL).await;

    convert_to_format_version_1(&harness).await;
    assert_refusal(&harness, &command, REFUSAL).await;
}

#[tokio::test]
async fn partly_written_range_is_not_taken_for_a_foreign_write() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let accepts_upserts = Arc::new(AtomicBool::new(true));
    let flag = accepts_upserts.clone();
    let intercept_request =
        move |body: &mut Value| flag.load(Relaxed) || !body["points"][0].is_object();
    let target_url = start_proxy(harness.get_url(), intercept_request).await;
    let command = format!(
        "{} --update --url {target_url}",
        format_command(&harness.get_url())
    );
    harness.run_command(&command).await;
    harness
        .fetch_result(
            "POST /collections/products/points/delete",
            json!({"points": [3]}),
        )
        .await;
    let body = json!({"points": [4], "payload": {"z": 1e300, "a": [u64::MAX, -0.0]}});
    harness
        .fetch_result("POST /collections/products/points/payload", body)
        .await;

    accepts_upserts.store(false, Relaxed);
    harness
        .assert_command_fails(&command, "a request to the target failed")
        .await;
    accepts_upserts.store(true, Relaxed);
    assert_eq!(run_pass(&harness, &command).await, [98, 0, 1, 0]);
    harness
        .fetch_result(
            "POST /collections/products/points/delete",
            json!({"points": [5]}),
        )
        .await;
    assert_eq!(run_pass(&harness, &command).await, [98, 0, 0, 1]);
}

#[tokio::test]
async fn resumed_copy_changes_nothing_after_foreign_writes_that_keep_the_point_count() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy_after_last_upsert(&harness).await;
    delete_point(&harness, "copy", 0).await;
    upsert_foreign_point(&harness, 100).await;
    for flags in ["", " --state-file pending.json"] {
        assert_refusal(&harness, &format!("{command}{flags}"), REFUSAL).await;
    }
}

#[tokio::test]
async fn resumed_copy_restores_no_point_of_its_last_acknowledged_batch() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy_after_last_upsert(&harness).await;
    delete_point(&harness, "copy", 99).await;
    assert_refusal(&harness, &command, REFUSAL).await;
}

#[tokio::test]
async fn resumed_copy_keeps_its_applied_writes_unless_the_source_has_changed() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy_after_last_upsert(&harness).await + " --state-file pending.json";
    delete_point(&harness, "products", 95).await;
    let [equal_count, missing_count, changed_count, extra_count] =
        run_pass(&harness, &command).await;
    assert_eq!(
        [equal_count + missing_count, changed_count, extra_count],
        [99, 0, 1]
    );
    delete_point(&harness, "products", 96).await;
    assert_eq!(
        run_pass(&harness, &format!("{command} --update")).await,
        [98, 0, 0, 1]
    );
}

#[tokio::test]
async fn update_without_the_state_file_restores_no_point_of_a_verified_copy() {
    let harness = Harness::start_cluster(1).await;
    let command =
        interrupt_copy_after_last_upsert(&harness).await + " --update --state-file other.json";
    for body in [
        json!({"points": [99]}),
        json!({"points": [0]}),
        json!({"filter": {}}),
    ] {
        harness
            .fetch_result("POST /collections/copy/points/delete", body)
            .await;
        assert_refusal(&harness, &command, REFUSAL).await;
    }
    assert_eq!(
        run_pass(&harness, &format!("{command} --overwrite")).await,
        [0, 100, 0, 0]
    );
}

#[tokio::test]
async fn update_without_the_state_file_fills_no_gap_in_an_unfinished_copy() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy(&harness, "").await + " --update --state-file other.json";
    delete_point(&harness, "copy", 15).await;
    assert_refusal(&harness, &command, REFUSAL).await;
}

#[tokio::test]
async fn state_file_of_format_version_1_reverts_no_deletion_and_no_index() {
    for deleted_id in [Some(5), Some(35), None] {
        let harness = Harness::start_cluster(1).await;
        let command = interrupt_copy(&harness, "")
            .await
            .replace("--concurrency 1", "--concurrency 4");
        harness
            .run_command(&format!("{command} --update --state-file other.json"))
            .await;
        convert_to_format_version_1(&harness).await;
        match deleted_id {
            Some(id) => delete_point(&harness, "copy", id).await,
            None => set_index(&harness, "copy", "title", Some("text")).await,
        }
        assert_refusal(&harness, &command, REFUSAL).await;
    }
}

#[tokio::test]
async fn update_reverts_a_foreign_index_change_only_with_overwrite() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    set_index(&harness, "products", "price", Some("integer")).await;
    let command = format_command(&harness.get_url()) + " --update";
    harness.run_command(&command).await;
    for (field_name, schema) in [
        ("title", Some("text")),
        ("price", Some("float")),
        ("price", None),
    ] {
        set_index(&harness, "copy", field_name, schema).await;
        assert_refusal(&harness, &command, REFUSAL).await;
        let summary = harness
            .run_json_command(&format!("{command} --overwrite"))
            .await;
        assert_eq!(summary["changed_index_count"], 1);
    }
}

#[tokio::test]
async fn partly_copied_indexes_are_not_taken_for_foreign_writes() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    set_index(&harness, "products", "price", Some("integer")).await;
    set_index(&harness, "products", "title", Some("text")).await;
    let target_url = start_proxy(harness.get_url(), |body| body["field_name"] != "title").await;
    let command = format!("{} --url {target_url}", format_command(&harness.get_url()));
    harness
        .assert_command_fails(&command, "cannot copy the payload index")
        .await;
    set_index(&harness, "products", "price", Some("float")).await;
    set_index(&harness, "products", "title", None).await;
    harness.run_command(&command).await;
    harness.run_command(&format!("{command} --verify")).await;
}

#[tokio::test]
async fn update_replaces_and_deletes_unchanged_points_with_any_payload() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let indexed_keys = [
        "keyword", "integer", "float", "bool", "text", "uuid", "datetime", "geo",
    ];
    for key in indexed_keys {
        let index = json!({"field_name": key, "field_schema": key});
        harness
            .fetch_result("PUT /collections/products/index", index)
            .await;
    }
    let values = json!([
        null, true, 0, -0.0, 1.0, 0.1, 5e-324, 1e300, 9007199254740994.0, i64::MIN, i64::MAX, u64::MAX, u64::MAX - 1,
        "", "Two \"Wörds\"\n", "x".repeat(65_536), "x".repeat(65_537), "2024-01-01T00:00:00Z",
        "ABCDEF00-0000-4000-8000-000000000001", [], {}, [null, [1, [], [null]], {"a": ["b", 1.5]}],
        {"lat": 1.5, "lon": 2}, Vec::from_iter(0..100), [[[[[[[[[[1]]]]]]]]]],
    ]);
    let keys = indexed_keys
        .into_iter()
        .chain(["", "0", "-", "a.b", "a[0]", "\"", "é"]);
    let payloads = keys.flat_map(|key| {
        values
            .as_array()
            .unwrap()
            .iter()
            .map(move |value| json!({key: value}))
    });
    let payloads = Vec::from_iter(payloads.chain([Value::Null]));
    let count = payloads.len() as u64;
    let command = format_command(&harness.get_url()) + " --update";
    for (vector, expected_counts) in [
        ([1, 0], [0, 100 + count, 0, 0]),
        ([0, 1], [100, 0, count, 0]),
    ] {
        let points = (100..)
            .zip(&payloads)
            .map(|(id, payload)| json!({"id": id, "vector": vector, "payload": payload}));
        let body = json!({"points": Vec::from_iter(points)});
        harness
            .fetch_result("PUT /collections/products/points", body)
            .await;
        assert_eq!(run_pass(&harness, &command).await, expected_counts);
    }
    let body = json!({"points": Vec::from_iter(100..100 + count)});
    harness
        .fetch_result("POST /collections/products/points/delete", body)
        .await;
    assert_eq!(run_pass(&harness, &command).await, [100, 0, 0, count]);
}
