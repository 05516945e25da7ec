//! A pass succeeds only for the servers, the collection and the parameters that were requested.

use serde_json::{Value, json};

use super::{
    foreign_writes::interrupt_copy, format_command, mock_qdrant::MockQdrant, run_pass, start_proxy,
};
use crate::Harness;

#[tokio::test]
async fn qdrant_is_refused_as_the_target() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let target_url = MockQdrant::new(&[20])
        .serve_requests(Box::new(|_, endpoint| {
            assert_eq!(endpoint, "");
            None
        }))
        .await;
    for flag in ["--update", "--verify", "--dry-run"] {
        let command = format!(
            "{} {flag} --url {target_url}",
            format_command(&harness.get_url())
        );
        harness
            .assert_command_fails(&command, "is not a liveshard server")
            .await;
    }
}

#[tokio::test]
async fn collection_is_not_compared_with_itself_through_an_alias_or_another_url() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let action = json!({"create_alias": {"collection_name": "products", "alias_name": "copy"}});
    harness
        .fetch_result("POST /collections/aliases", json!({"actions": [action]}))
        .await;
    let command = format_command(&start_proxy(harness.get_url(), |_| true).await) + " --verify";
    harness
        .assert_command_fails(&command, "the source and the target are both")
        .await;
}

#[tokio::test]
async fn copy_does_not_resume_in_a_recreated_target() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy(&harness, "").await;
    harness
        .fetch_result("DELETE /collections/copy", Value::Null)
        .await;
    harness
        .fetch_result(
            "PUT /collections/copy",
            json!({"vectors": {"size": 2, "distance": "Dot"}}),
        )
        .await;
    harness.assert_command_fails(&command, "exists").await;
    assert_eq!(
        run_pass(&harness, &format!("{command} --update")).await,
        [0, 50, 0, 0]
    );
}

#[tokio::test]
async fn flag_that_contradicts_the_existing_target_is_refused() {
    let harness = Harness::start_cluster(1).await;
    let command = interrupt_copy(&harness, "").await;
    for (flag, expected_text) in [
        ("--shards 12", "has shard_number 1"),
        ("--replication-factor 5", "has replication_factor 3"),
    ] {
        harness
            .assert_command_fails(&format!("{command} {flag}"), expected_text)
            .await;
    }
    assert_eq!(
        run_pass(
            &harness,
            &format!("{command} --shards 1 --replication-factor 3")
        )
        .await,
        [0, 50, 0, 0]
    );
}

#[tokio::test]
async fn unwritable_state_file_leaves_no_target() {
    let harness = Harness::start_cluster(1).await;
    let command = MockQdrant::new(&[20]).start_server().await;
    harness
        .assert_command_fails(
            &format!("{command} --state-file missing/state.json"),
            "cannot write --state-file",
        )
        .await;
    assert_eq!(run_pass(&harness, &command).await, [0, 20, 0, 0]);
}
