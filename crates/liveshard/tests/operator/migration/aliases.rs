//! The source and the target are two clusters, because an alias name exists once per cluster.

use serde_json::{Value, json};

use super::format_command;
use crate::Harness;

async fn create_alias(harness: &Harness, alias: &str, collection_name: &str) {
    let names = json!({"alias_name": alias, "collection_name": collection_name});
    let body = json!({"actions": [{"create_alias": names}]});
    (harness.fetch_result("POST /collections/aliases", body)).await;
}

async fn list_aliases(harness: &Harness, collection_name: &str) -> Vec<Value> {
    let line = format!("GET /collections/{collection_name}/aliases");
    let result = harness.fetch_result(&line, Value::Null).await;
    let aliases = result["aliases"].as_array().unwrap().iter();
    aliases.map(|alias| alias["alias_name"].clone()).collect()
}

async fn count_missing_aliases(harness: &Harness, command: &str) -> Value {
    harness.run_json_command(command).await["missing_alias_count"].clone()
}

#[tokio::test]
async fn pass_creates_missing_aliases_and_changes_no_other_name() {
    let (source, target) = tokio::join!(Harness::start_cluster(1), Harness::start_cluster(1));
    tokio::join!(source.create_products(), target.create_products());
    let config = json!({"vectors": {}});
    (source.fetch_result("PUT /collections/other", config.clone())).await;
    (target.fetch_result("PUT /collections/collection", config)).await;
    for alias in ["shop", "bound", "collection", "copy"] {
        create_alias(&source, alias, "products").await;
    }
    create_alias(&source, "unrelated", "other").await;
    create_alias(&target, "bound", "products").await;

    let command = format_command(&source.get_url());
    let [dry_run, update, verification] =
        ["dry-run", "update", "verify"].map(|flag| format!("{command} --{flag}"));
    assert_eq!(count_missing_aliases(&target, &dry_run).await, 1);
    assert_eq!(count_missing_aliases(&target, &command).await, 1);
    assert_eq!(list_aliases(&target, "copy").await, ["shop"]);
    assert_eq!(count_missing_aliases(&target, &verification).await, 0);

    create_alias(&source, "added", "products").await;
    create_alias(&target, "own", "copy").await;
    (target.assert_command_fails(&verification, "the collections differ")).await;
    assert_eq!(count_missing_aliases(&target, &update).await, 1);
    assert_eq!(
        list_aliases(&target, "copy").await,
        ["added", "own", "shop"]
    );
    assert_eq!(list_aliases(&target, "products").await, ["bound"]);
    assert_eq!(count_missing_aliases(&target, &verification).await, 0);
}
