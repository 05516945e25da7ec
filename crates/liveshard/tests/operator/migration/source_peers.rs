//! Content that only the peer with the replica shows.

use serde_json::{Value, json};

use super::{
    format_command,
    mock_qdrant::{MockQdrant, Replica},
};
use crate::Harness;

/// Returns the command for the first peer, and the same with the URLs of the others.
async fn start_peers(replicas: Vec<Replica>) -> (String, String) {
    let mut urls = Vec::new();
    for peer_id in 0..replicas.len() {
        let mut peer = MockQdrant {
            peer_id,
            replicas: replicas.clone(),
            ..MockQdrant::new(&[])
        };
        peer.replicas.rotate_left(peer_id);
        for point in peer.replicas[1..].iter_mut().flat_map(Replica::values_mut) {
            if point["payload"]["hash"] == u64::MAX {
                point["payload"]["hash"] = json!(u64::MAX as f64);
            }
        }
        urls.push(peer.serve_requests(Box::new(|_, _| None)).await);
    }
    let command = format_command(&urls[0]) + " --source-lag-timeout 0s";
    let complete_command = format!("{command} --source-peer-url {}", urls[1..].join(","));
    (command, complete_command)
}

#[tokio::test]
async fn verification_fails_for_a_point_on_a_minority_of_the_replicas() {
    let harness = Harness::start_cluster(1).await;
    let (command, complete_command) = start_peers(MockQdrant::new(&[20, 20, 20]).replicas).await;
    harness.run_command(&command).await;
    harness
        .run_command(&format!("{complete_command} --verify"))
        .await;

    let (command, complete_command) = start_peers(MockQdrant::new(&[20, 20, 21]).replicas).await;
    let report = harness.run_command(&format!("{command} --update")).await;
    assert!(!report.contains("are equal"), "{report}");
    harness
        .assert_command_fails(
            &format!("{command} --verify"),
            "--source-peer-url for each of Qdrant's peers [1, 2]",
        )
        .await;
    harness
        .assert_command_fails(
            &format!("{complete_command} --verify"),
            "replicas differ by 1",
        )
        .await;
}

#[tokio::test]
async fn integer_that_a_peer_has_rounded_is_read_from_its_replica() {
    let harness = Harness::start_cluster(1).await;
    let mut replicas = MockQdrant::new(&[3, 3]).replicas;
    replicas[0].get_mut(&1).unwrap()["payload"] = json!({"hash": u64::MAX as f64});
    replicas[1].get_mut(&1).unwrap()["payload"] = json!({"hash": u64::MAX});
    let (command, complete_command) = start_peers(replicas).await;
    harness
        .assert_command_fails(
            &command,
            "Incompatible point 1: its payload has a number from 2^63",
        )
        .await;
    harness.run_command(&complete_command).await;
    let point = harness
        .fetch_result("GET /collections/copy/points/1", Value::Null)
        .await;
    assert_eq!(point["payload"], json!({"hash": u64::MAX}));
}

#[tokio::test]
async fn replicas_that_differ_only_by_a_rounded_integer_are_equal() {
    let harness = Harness::start_cluster(1).await;
    let mut replicas = MockQdrant::new(&[3, 3]).replicas;
    replicas[0].get_mut(&1).unwrap()["payload"] = json!({"hash": u64::MAX});
    replicas[1].get_mut(&1).unwrap()["payload"] = json!({"hash": u64::MAX as f64});
    let (command, complete_command) = start_peers(replicas.clone()).await;
    harness.run_command(&complete_command).await;
    let point = harness
        .fetch_result("GET /collections/copy/points/1", Value::Null)
        .await;
    assert_eq!(point["payload"], json!({"hash": u64::MAX}));
    harness
        .assert_command_fails(&format!("{command} --verify"), "Pass --source-peer-url")
        .await;

    for (key, value) in [
        ("payload", json!({"hash": u64::MAX - 1})),
        ("payload", json!({"hash": u64::MAX as f64, "other": 1})),
        ("vector", json!([7, 7])),
    ] {
        let mut replicas = replicas.clone();
        replicas[1].get_mut(&1).unwrap()[key] = value;
        let (_, command) = start_peers(replicas).await;
        harness
            .assert_command_fails(&format!("{command} --verify"), "differ in point 1.")
            .await;
    }
}

#[tokio::test]
async fn each_integer_is_copied_from_the_replica_that_has_it() {
    let harness = Harness::start_cluster(1).await;
    let mut replicas = MockQdrant::new(&[3, 3]).replicas;
    let (integer, float) = (u64::MAX, u64::MAX as f64);
    replicas[0].get_mut(&1).unwrap()["payload"] = json!({"first": integer, "second": [float]});
    replicas[1].get_mut(&1).unwrap()["payload"] = json!({"first": float, "second": [integer]});
    let (_, command) = start_peers(replicas).await;
    harness.run_command(&command).await;
    let point = harness
        .fetch_result("GET /collections/copy/points/1", Value::Null)
        .await;
    assert_eq!(
        point["payload"],
        json!({"first": integer, "second": [integer]})
    );
}

#[tokio::test]
async fn verification_fails_while_the_source_has_a_read_fan_out() {
    let harness = Harness::start_cluster(1).await;
    for key in ["read_fan_out_factor", "read_fan_out_delay_ms"] {
        let start_source = |value: u64| {
            let mut source = MockQdrant::new(&[20, 20]);
            source.info["config"]["params"][key] = value.into();
            source.start_server()
        };
        let command = start_source(1).await;
        harness.run_command(&format!("{command} --update")).await;
        harness
            .assert_command_fails(&format!("{command} --verify"), key)
            .await;
        harness
            .run_command(&(start_source(0).await + " --verify"))
            .await;
    }
}
