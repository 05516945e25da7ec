//! A pass succeeds only if it has read every write that the source had acknowledged.

use axum::http::StatusCode;
use serde_json::json;

use super::{mock_qdrant::MockQdrant, run_pass};
use crate::Harness;

/// Each source has acknowledged 30 points. The text is the expected error.
fn build_stale_sources() -> [(MockQdrant, &'static str); 7] {
    let [
        mut queued,
        mut deferred,
        mut unreported,
        mut failed,
        mut degraded,
    ] = [(); 5].map(|()| MockQdrant::new(&[20]));
    queued.info["update_queue"]["length"] = 3.into();
    deferred.info["update_queue"]["deferred_points"] = 10.into();
    unreported.info["config"]["optimizer_config"]["prevent_unoptimized"] = false.into();
    unreported.info["status"] = "yellow".into();
    unreported.info["points_count"] = 30.into();
    failed.info["status"] = "red".into();
    degraded.has_dead_replica = true;
    [
        (queued, "the 3 operations in its update_queue"),
        (deferred, "hides 10 deferred points"),
        (unreported, "hides 10 deferred points"),
        (failed, "failed to apply an operation"),
        (degraded, "does not have enough active replicas"),
        (MockQdrant::new(&[20, 30]), "replicas differ by 10"),
        (MockQdrant::new(&[20, 30, 30]), "replicas differ by 10"),
    ]
}

async fn assert_all_passes_fail(harness: &Harness, source: MockQdrant, expected_text: &str) {
    let command = source.start_server().await;
    for flag in ["--update", "--verify", "--dry-run"] {
        let command = format!("{command} {flag} --source-lag-timeout 0s");
        harness.assert_command_fails(&command, expected_text).await;
    }
}

#[tokio::test]
async fn pass_fails_if_the_source_stays_stale() {
    let harness = Harness::start_cluster(1).await;
    for (source, expected_text) in build_stale_sources() {
        assert_all_passes_fail(&harness, source, expected_text).await;
    }
}

#[tokio::test]
async fn pass_waits_until_the_source_has_applied_its_writes() {
    let harness = Harness::start_cluster(1).await;
    for (source, description) in build_stale_sources() {
        let mut poll_count = 0;
        let command = source
            .start_server_with_hook(Box::new(move |source, endpoint| {
                poll_count += u32::from(endpoint == "products");
                if poll_count == 3 {
                    *source = MockQdrant::new(&[30]);
                }
                None
            }))
            .await;
        assert_eq!(
            run_pass(&harness, &command).await,
            [0, 30, 0, 0],
            "{description}"
        );
        harness
            .fetch_result("DELETE /collections/copy", json!({}))
            .await;
    }
}

#[tokio::test]
async fn verification_fails_if_a_write_is_queued_during_it() {
    let harness = Harness::start_cluster(1).await;
    let command = MockQdrant::new(&[20])
        .start_server_with_hook(Box::new(|source, endpoint| {
            if endpoint == "scroll" {
                source.info["update_queue"]["length"] = 1.into();
            }
            None
        }))
        .await;
    harness
        .run_command(&MockQdrant::new(&[20]).start_server().await)
        .await;
    harness
        .assert_command_fails(&format!("{command} --verify"), "update_queue")
        .await;
}

#[tokio::test]
async fn point_that_differs_between_replicas_is_reread_and_then_reported() {
    let harness = Harness::start_cluster(1).await;
    let build_source = || {
        let mut source = MockQdrant::new(&[20, 20]);
        source.replicas[1].get_mut(&7).unwrap()["payload"] = json!({"price": 5});
        source
    };
    let command = build_source().start_server().await;
    harness
        .assert_command_fails(&command, "differ in point 7.")
        .await;

    let mut retrieval_count = 0;
    let command = build_source()
        .start_server_with_hook(Box::new(move |source, endpoint| {
            retrieval_count += u32::from(endpoint == "points");
            if retrieval_count == 6 {
                source.replicas[0] = source.replicas[1].clone();
            }
            None
        }))
        .await;
    assert_eq!(
        run_pass(&harness, &format!("{command} --update")).await,
        [19, 0, 1, 0]
    );
}

#[tokio::test]
async fn timeout_of_the_source_is_retried() {
    let harness = Harness::start_cluster(1).await;
    for status in [
        StatusCode::REQUEST_TIMEOUT,
        StatusCode::INTERNAL_SERVER_ERROR,
    ] {
        let mut failing_endpoints =
            std::collections::BTreeSet::from(["products", "count", "scroll", "points"]);
        let command = MockQdrant::new(&[20])
            .start_server_with_hook(Box::new(move |_, endpoint| {
                failing_endpoints.remove(endpoint).then_some(status)
            }))
            .await;
        assert_eq!(run_pass(&harness, &command).await, [0, 20, 0, 0]);
        harness
            .fetch_result("DELETE /collections/copy", json!({}))
            .await;
    }
}

#[tokio::test]
async fn point_that_is_deleted_after_its_id_was_listed_is_not_copied() {
    let harness = Harness::start_cluster(1).await;
    let command = MockQdrant::new(&[20])
        .start_server_with_hook(Box::new(|source, endpoint| {
            source.replicas[0].retain(|&id, _| id != 3 || endpoint != "points");
            None
        }))
        .await;
    assert_eq!(run_pass(&harness, &command).await, [0, 19, 0, 0]);
}

#[tokio::test]
async fn update_covers_the_ids_before_the_position_of_an_interrupted_pass() {
    let harness = Harness::start_cluster(1).await;
    let mut scroll_count = 0;
    let command = MockQdrant::new(&[50])
        .start_server_with_hook(Box::new(move |source, endpoint| {
            scroll_count += u32::from(endpoint == "scroll");
            (scroll_count == 5 && source.replicas[0].remove(&0).is_some())
                .then_some(StatusCode::BAD_REQUEST)
        }))
        .await;
    let command = format!("{command} --update --concurrency 1");
    harness
        .assert_command_fails(&command, "cannot read points from the source")
        .await;
    assert_eq!(run_pass(&harness, &command).await, [39, 10, 0, 1]);
}

#[tokio::test]
async fn collection_is_not_compared_with_itself() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let command =
        super::format_command(&harness.get_url()).replace("--target-collection copy", "--verify");
    harness
        .assert_command_fails(&command, "the source and the target are both")
        .await;
}
