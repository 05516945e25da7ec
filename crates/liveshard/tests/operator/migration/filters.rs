//! A pass with `--filter` writes only into a target that has stayed locked, and unlocks only an equal copy.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use serde_json::{Value, json};
use tokio::{runtime::Handle, task::block_in_place};

use super::{
    assert_collections_are_equal, format_command,
    locks::{UNLOCK_COMMAND, assert_lock_error, fetch_status},
    mock_qdrant::MockQdrant,
    run_pass, start_proxy,
};
use crate::Harness;

const FILTER_FLAGS: &str = r#"--update --filter={"must":[{"key":"updated_at","range":{"gte":1}}]}"#;
const LOCK_ERROR: &str = "has stayed locked since a full pass";
const TARGET_DELETION: &str = "POST /collections/copy/points/delete";

/// Copies 100 points, and returns the command of a full and of a filtered pass.
async fn copy_and_keep_lock(harness: &Harness) -> (String, String) {
    harness.create_products().await;
    let command = format_command(&harness.get_url());
    harness.run_command(&format!("{command} --keep-lock")).await;
    (
        format!("{command} --update"),
        format!("{command} {FILTER_FLAGS}"),
    )
}

async fn upsert_source_points(
    harness: &Harness,
    ids: impl IntoIterator<Item = u64>,
    updated_at: u64,
) {
    let create_point =
        |id| json!({"id": id, "vector": [7, updated_at], "payload": {"updated_at": updated_at}});
    let points = Vec::from_iter(ids.into_iter().map(create_point));
    (harness.fetch_result(
        "PUT /collections/products/points",
        json!({"points": points}),
    ))
    .await;
}

async fn assert_target_is_locked(harness: &Harness) {
    assert_lock_error(
        fetch_status(&harness.get_url(), TARGET_DELETION, json!({"points": [1]})).await,
    );
}

#[tokio::test]
async fn filtered_passes_read_only_matches_unless_points_were_deleted() {
    let harness = Harness::start_cluster(1).await;
    let (full_command, filtered_command) = copy_and_keep_lock(&harness).await;
    assert_target_is_locked(&harness).await;
    upsert_source_points(&harness, (0..25).chain(200..203), 1).await;
    let scan_count = Arc::new(AtomicUsize::new(0));
    let counter = scan_count.clone();
    let count_scans = move |body: &mut Value| {
        counter.fetch_add(body["limit"].is_number().into(), Relaxed);
        true
    };
    let target_url = start_proxy(harness.get_url(), count_scans).await;
    let command = format!("{filtered_command} --keep-lock --url {target_url}");
    assert_eq!(run_pass(&harness, &command).await, [0, 3, 25, 0]);
    assert_eq!(scan_count.load(Relaxed), 0);
    assert_collections_are_equal(&harness).await;
    assert_target_is_locked(&harness).await;

    // The source keeps its point count.
    upsert_source_points(&harness, 300..313, 2).await;
    let deleted_ids = Vec::from_iter((50..61).chain([0, 202]));
    (harness.fetch_result(
        "POST /collections/products/points/delete",
        json!({"points": deleted_ids}),
    ))
    .await;
    assert_eq!(run_pass(&harness, &command).await, [26, 13, 0, 13]);
    assert_collections_are_equal(&harness).await;
    assert_eq!(run_pass(&harness, &filtered_command).await, [103, 0, 0, 0]);

    // The digest has followed the filtered passes, and the last one has released the lock.
    upsert_source_points(&harness, [70], 0).await;
    assert_eq!(run_pass(&harness, &full_command).await, [102, 0, 1, 0]);
    harness
        .assert_command_fails(&filtered_command, LOCK_ERROR)
        .await;
}

#[tokio::test]
async fn filter_that_misses_a_new_point_fails_and_keeps_the_lock() {
    let harness = Harness::start_cluster(1).await;
    let (_, filtered_command) = copy_and_keep_lock(&harness).await;
    let filtered_command = filtered_command + " --keep-lock";
    upsert_source_points(&harness, [200], 0).await;
    for _ in 0..2 {
        harness
            .assert_command_fails(&filtered_command, "lacks 1 points that --filter")
            .await;
        assert_target_is_locked(&harness).await;
    }
    let wider_command = filtered_command.replace(r#""gte":1"#, r#""gte":0"#);
    assert_eq!(run_pass(&harness, &wider_command).await, [0, 1, 0, 0]);
}

#[tokio::test]
async fn pass_that_unlocks_copies_the_changes_that_its_filter_misses() {
    let harness = Harness::start_cluster(1).await;
    let (_, filtered_command) = copy_and_keep_lock(&harness).await;
    // The source keeps its point count.
    upsert_source_points(&harness, [5, 200], 0).await;
    let deletion = "POST /collections/products/points/delete";
    harness.fetch_result(deletion, json!({"points": [7]})).await;
    assert_eq!(run_pass(&harness, &filtered_command).await, [98, 1, 1, 1]);
    assert_collections_are_equal(&harness).await;
}

#[tokio::test]
async fn unlock_after_a_filtered_pass_needs_consent_or_a_comparison_of_all_points() {
    for is_loss_accepted in [false, true] {
        let harness = Harness::start_cluster(1).await;
        let (full_command, filtered_command) = copy_and_keep_lock(&harness).await;
        upsert_source_points(&harness, [5], 0).await;
        let command = format!("{filtered_command} --keep-lock");
        assert_eq!(run_pass(&harness, &command).await, [0, 0, 0, 0]);
        (harness.assert_command_fails(UNLOCK_COMMAND, "--accept-data-loss")).await;
        assert_target_is_locked(&harness).await;
        if is_loss_accepted {
            (harness.run_command(&format!("{UNLOCK_COMMAND} --accept-data-loss"))).await;
        } else {
            let command = format!("{full_command} --keep-lock");
            assert_eq!(run_pass(&harness, &command).await, [99, 0, 1, 0]);
            harness.run_command(UNLOCK_COMMAND).await;
        }
        (harness.fetch_result(TARGET_DELETION, json!({"points": [1]}))).await;
    }
}

#[tokio::test]
async fn unlock_needs_consent_after_an_interrupted_pass_that_follows_a_filtered_one() {
    for has_filter in [true, false] {
        let harness = Harness::start_cluster(1).await;
        let (full_command, filtered_command) = copy_and_keep_lock(&harness).await;
        upsert_source_points(&harness, [20], 0).await;
        let command = format!("{filtered_command} --keep-lock");
        assert_eq!(run_pass(&harness, &command).await, [0, 0, 0, 0]);
        let target_url = start_proxy(harness.get_url(), |body| body["points"][0]["id"] != 20).await;
        let command = match has_filter {
            true => filtered_command,
            false => full_command,
        };
        (harness.assert_command_fails(&format!("{command} --url {target_url}"), "--unlock")).await;
        (harness.assert_command_fails(UNLOCK_COMMAND, "--accept-data-loss")).await;
        assert_target_is_locked(&harness).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn match_that_is_inserted_after_the_scan_is_copied() {
    let harness = Harness::start_cluster(1).await;
    let (_, filtered_command) = copy_and_keep_lock(&harness).await;
    let url = harness.get_url();
    // The target is first counted after the scan of the matches.
    let insert_before_count = move |body: &mut Value| {
        if body["exact"] == false {
            let point = json!({"id": 200, "vector": [1, 1], "payload": {"updated_at": 1}});
            let upsert = "PUT /collections/products/points";
            let request = fetch_status(&url, upsert, json!({"points": [point]}));
            block_in_place(|| Handle::current().block_on(request));
        }
        true
    };
    let deletion = "POST /collections/products/points/delete";
    harness.fetch_result(deletion, json!({"points": [7]})).await;
    let target_url = start_proxy(harness.get_url(), insert_before_count).await;
    let command = format!("{filtered_command} --keep-lock --url {target_url}");
    assert_eq!(run_pass(&harness, &command).await, [0, 1, 0, 1]);
    assert_collections_are_equal(&harness).await;
}

#[tokio::test]
async fn interrupted_filtered_pass_can_be_repeated() {
    for state_flag in ["", "--state-file lost.json"] {
        let harness = Harness::start_cluster(1).await;
        let (full_command, filtered_command) = copy_and_keep_lock(&harness).await;
        upsert_source_points(&harness, 0..30, 1).await;
        let target_url = start_proxy(harness.get_url(), |body| body["points"][0]["id"] != 20).await;
        let command = format!("{filtered_command} --keep-lock --concurrency 1 --url {target_url}");
        harness
            .assert_command_fails(format!("{command} {state_flag}").trim(), "--unlock")
            .await;
        // The state file names the URL of the target.
        let state_path = harness.directory.path().join("liveshard-migrate.json");
        if let Ok(state) = std::fs::read_to_string(&state_path) {
            std::fs::write(state_path, state.replace(&target_url, &harness.get_url())).unwrap();
        }
        let command = format!("{filtered_command} --keep-lock");
        assert_eq!(run_pass(&harness, &command).await, [20, 0, 10, 0]);
        assert_collections_are_equal(&harness).await;
        assert_eq!(run_pass(&harness, &filtered_command).await, [100, 0, 0, 0]);

        upsert_source_points(&harness, [70], 0).await;
        match state_flag {
            "" => assert_eq!(run_pass(&harness, &full_command).await, [99, 0, 1, 0]),
            _ => {
                harness
                    .assert_command_fails(&full_command, "has not recorded")
                    .await
            }
        }
    }
}

#[tokio::test]
async fn lock_of_an_unfinished_full_pass_allows_no_filter() {
    let harness = Harness::start_cluster(1).await;
    let (full_command, filtered_command) = copy_and_keep_lock(&harness).await;
    harness.run_command(UNLOCK_COMMAND).await;
    harness
        .assert_command_fails(&filtered_command, LOCK_ERROR)
        .await;

    upsert_source_points(&harness, [5], 1).await;
    let target_url = start_proxy(harness.get_url(), |body| !body["points"].is_array()).await;
    let command = format!("{full_command} --url {target_url} --state-file lost.json");
    harness.assert_command_fails(&command, "--unlock").await;
    harness
        .assert_command_fails(&filtered_command, LOCK_ERROR)
        .await;
}

#[tokio::test]
async fn full_pass_of_a_stale_source_allows_no_filter() {
    let harness = Harness::start_cluster(1).await;
    let command = MockQdrant::new(&[20, 30]).start_server().await + " --source-lag-timeout 0s";
    harness
        .assert_command_fails(&format!("{command} --keep-lock"), "replicas differ by 10")
        .await;
    harness
        .assert_command_fails(&format!("{command} {FILTER_FLAGS}"), LOCK_ERROR)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn release_just_before_the_takeover_fails_the_filtered_pass() {
    let harness = Harness::start_cluster(1).await;
    let (_, filtered_command) = copy_and_keep_lock(&harness).await;
    upsert_source_points(&harness, [5], 1).await;
    let url = harness.get_url();
    let release_lock = move |body: &mut Value| {
        if body["token"].is_string() {
            let request = fetch_status(&url, "DELETE /collections/copy/migration", Value::Null);
            block_in_place(|| Handle::current().block_on(request));
        }
        true
    };
    let target_url = start_proxy(harness.get_url(), release_lock).await;
    let command = format!("{filtered_command} --url {target_url}");
    harness
        .assert_command_fails(&command, "has lost the lock")
        .await;
    harness
        .fetch_result(TARGET_DELETION, json!({"points": [5]}))
        .await;
}
