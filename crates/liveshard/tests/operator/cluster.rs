use std::time::Duration;

use liveshard_testkit::wait_until;
use serde_json::{Value, json};

use crate::Harness;

fn list_fields(rows: &Value, key: &str) -> Value {
    rows.as_array()
        .unwrap()
        .iter()
        .map(|row| row[key].clone())
        .collect()
}

async fn add_fourth_node(harness: &mut Harness) {
    harness.cluster.add_nodes(1, None).await.unwrap();
    let are_reachable = async || {
        let nodes = harness.run_json_command("nodes").await;
        Ok(list_fields(&nodes, "is_reachable") == json!([true, true, true, true]))
    };
    wait_until(
        "4 reachable nodes",
        Duration::from_secs(120),
        Duration::from_millis(100),
        are_reachable,
    )
    .await
    .unwrap();
}

#[tokio::test]
async fn rack_is_replaced_once_its_replicas_have_a_target() {
    let mut harness = Harness::start_cluster(3).await;
    harness.create_products().await;
    harness
        .assert_command_fails("status --api-key wrong", "401")
        .await;
    harness
        .assert_command_fails("drain 99", "Peer 99 does not exist")
        .await;
    harness
        .assert_command_fails(
            "drain --rack rack-2",
            "peers [1, 2, 3] already have a replica",
        )
        .await;
    harness
        .assert_command_fails(
            "replace-rack rack-2 rack-3",
            "no node is in rack \"rack-3\"",
        )
        .await;

    add_fourth_node(&mut harness).await;

    let plan = harness
        .run_json_command("replace-rack rack-2 rack-3 --dry-run")
        .await;
    assert_eq!(
        list_fields(&plan["transfers"], "added_peer_id"),
        json!([4, 4, 4, 4])
    );
    assert_eq!(
        harness.run_json_command("status").await["draining_node_count"],
        0
    );

    harness
        .run_command("replace-rack rack-2 rack-3 --remove")
        .await;
    let nodes = harness.run_json_command("nodes").await;
    assert_eq!(
        list_fields(&nodes, "rack"),
        json!(["rack-0", "rack-1", "rack-3"])
    );
    assert_eq!(list_fields(&nodes, "replica_count"), json!([4, 4, 4]));
    assert_eq!(
        harness
            .run_command("shards products")
            .await
            .matches("4 (rack-3")
            .count(),
        4
    );
}

#[tokio::test]
async fn throttled_rebalance_is_cancelled_and_then_completed() {
    let mut harness = Harness::start_cluster(3).await;
    harness.create_products().await;
    harness.run_command("transfers throttle 1").await;
    add_fourth_node(&mut harness).await;

    assert!(
        harness
            .run_command("rebalance --dry-run")
            .await
            .contains("Would run 3 transfers")
    );
    assert_eq!(harness.run_json_command("transfers").await, json!([]));

    harness.run_command("rebalance --no-wait").await;
    let transfers = harness.run_json_command("transfers").await;
    assert_eq!(list_fields(&transfers, "added_peer_id"), json!([4, 4, 4]));
    harness
        .assert_command_fails("rebalance", "3 transfers are queued or running")
        .await;
    harness
        .assert_command_fails("transfers cancel 9999", "neither queued nor running")
        .await;
    assert!(
        harness
            .run_command("transfers cancel --all")
            .await
            .contains("Cancelled 3 transfers")
    );
    harness.run_command("transfers watch").await;
    assert_eq!(
        list_fields(&harness.run_json_command("nodes").await, "replica_count"),
        json!([4, 4, 4, 0])
    );

    harness.run_command("rebalance --no-wait").await;
    harness.run_command("transfers throttle off").await;
    harness.run_command("transfers watch").await;
    assert_eq!(
        list_fields(&harness.run_json_command("nodes").await, "replica_count"),
        json!([3, 3, 3, 3])
    );
}

#[tokio::test]
async fn maintenance_starts_and_ends() {
    let harness = Harness::start_cluster(1).await;
    harness
        .run_command("maintenance start --rack rack-0 --max-downtime 2h")
        .await;
    assert!(
        harness
            .run_command("nodes")
            .await
            .contains("up, maintenance (2h)")
    );
    harness.run_command("maintenance end 1").await;
    assert!(
        harness
            .run_command("status")
            .await
            .contains("0 in maintenance")
    );
}

#[tokio::test]
async fn backup_is_created_verified_restored_and_deleted() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let preview = harness
        .run_json_command("backup create products --dry-run")
        .await;
    assert_eq!(preview["points_count"], 100);
    assert_eq!(preview["remaining_bytes"], preview["size_bytes"]);
    assert_eq!(harness.run_json_command("backup list").await, json!([]));
    let backup = harness.run_json_command("backup create products").await;
    let name = backup["name"].as_str().unwrap();
    assert!(harness.run_command("backup list").await.contains(name));
    harness.run_command(&format!("backup verify {name}")).await;

    harness
        .run_command(&format!("restore {name} copy --dry-run"))
        .await;
    harness
        .assert_command_fails("shards copy", "no collection is named")
        .await;
    harness
        .assert_command_fails(&format!("restore {name} products"), "400")
        .await;
    harness
        .assert_command_fails(
            &format!("restore {name} products --dry-run"),
            "has 100 points",
        )
        .await;
    harness.run_command(&format!("restore {name} copy")).await;
    assert_eq!(
        harness
            .fetch_result("POST /collections/copy/points/count", json!({}))
            .await["count"],
        100
    );

    harness.run_command(&format!("backup delete {name}")).await;
    assert_eq!(harness.run_json_command("backup list").await, json!([]));
}

#[tokio::test]
async fn dry_run_refuses_the_arguments_that_a_restore_refuses() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let backup = harness.run_json_command("backup create products").await;
    let name = backup["name"].as_str().unwrap();
    let info = (harness.fetch_result("GET /collections/products", Value::Null)).await;
    let config = json!({"vectors": info["config"]["params"]["vectors"], "shard_number": 7});
    harness.fetch_result("PUT /collections/empty", config).await;
    for (arguments, expected) in [
        ("copy --replication-factor=0", "must be 1 or larger"),
        ("copy --replication-factor=65", "must be 64 or smaller"),
        ("a:b", "must not contain"),
        (&"a".repeat(256), "must be 255 or smaller"),
        ("empty", "expected 7 shards"),
    ] {
        for flag in ["", " --dry-run"] {
            let command = format!("restore {name} {arguments}{flag}");
            harness.assert_command_fails(&command, expected).await;
        }
    }
}

#[tokio::test]
async fn overlong_backup_name_is_refused_with_the_limit() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    harness.run_command("backup create products").await;
    // The store encodes each byte of the second name as three.
    for name in ["a".repeat(256), "é".repeat(43)] {
        for command in [
            "backup verify NAME",
            "backup delete NAME",
            "restore NAME copy",
        ] {
            (harness
                .assert_command_fails(&command.replace("NAME", &name), "must be 255 or smaller"))
            .await;
        }
    }
}

#[tokio::test]
async fn incomplete_backup_lists_its_remaining_bytes() {
    let harness = Harness::start_cluster(1).await;
    harness.create_products().await;
    let backup = harness.run_json_command("backup create products").await;
    assert_eq!(backup["remaining_bytes"], 0);

    let (store_path, name) = (
        harness.directory.path().join("backups"),
        backup["name"].as_str().unwrap(),
    );
    let mut files = store_path.join("files").join(name).read_dir().unwrap();
    let file = files.next().unwrap().unwrap();
    let size_bytes = file.metadata().unwrap().len();
    std::fs::remove_file(file.path()).unwrap();
    std::fs::remove_file(store_path.join("completed").join(name)).unwrap();
    let backups = harness.run_json_command("backup list").await;
    assert_eq!(
        list_fields(&backups, "remaining_bytes"),
        json!([size_bytes])
    );
}
