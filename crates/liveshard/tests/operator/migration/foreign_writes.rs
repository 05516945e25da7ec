//! A pass replaces only what `migrate` has written, unless it has `--overwrite`.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::http::StatusCode;
use serde_json::{Value, json};

use super::{format_command, mock_qdrant::MockQdrant, run_pass, start_proxy};
use crate::Harness;

const REFUSAL: &str = "has writes that this migration has not recorded";

/// Copies 20 of 50 points, and returns the command without `flags`.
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
async fn update_keeps_a_foreign_write_that_follows_its_comparison() {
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
        upsert_foreign_point(&harness, 2).await;
        response_sender.send(()).unwrap();
    };
    tokio::join!(harness.assert_command_fails(&command, REFUSAL), write_point);
    assert_eq!(
        read_target(&harness).await["points"][2]["vector"],
        json!([7.0, 7.0])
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

    // The same target and state, as release 0.2.0 leaves them.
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
