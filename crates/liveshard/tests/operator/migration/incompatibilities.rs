//! Sources with content that liveshard refuses or stores differently.

use axum::http::StatusCode;
use serde_json::{Value, json};

use super::{mock_qdrant::MockQdrant, run_pass};
use crate::Harness;

/// Asserts that `command` fails with one line for each pair of a subject and a cause.
async fn assert_incompatibilities(harness: &Harness, command: &str, expected: &[(&str, &str)]) {
    let output = harness.collect_output(command).await;
    let text = String::from_utf8(output.stderr).unwrap();
    let lines: Vec<_> = text
        .lines()
        .filter_map(|line| line.strip_prefix("Incompatible "))
        .collect();
    assert!(
        !output.status.success() && lines.len() == expected.len(),
        "{text}"
    );
    for (subject, cause) in expected {
        let is_match = |line: &&str| line.starts_with(subject) && line.contains(cause);
        assert!(lines.iter().any(is_match), "{subject}, {cause}: {text}");
    }
}

#[tokio::test]
async fn dry_run_lists_every_incompatibility() {
    let harness = Harness::start_cluster(1).await;
    let mut source = MockQdrant::new(&[0]);
    source.info["config"] = json!({
        "params": {
            "vectors": {
                "image": {"size": 2, "distance": "Dot"},
                "tokens": {"size": 2, "distance": "Dot", "datatype": "turbo4", "multivector_config": {"comparator": "max_sim"}},
            },
            "sparse_vectors": {"terms": {"index": {"datatype": "turbo4"}}},
            "sharding_method": "custom",
        },
    });
    let text_params = json!({"type": "text", "tokenizer": "code"});
    source.info["payload_schema"] = json!({
        "title": {"data_type": "text", "params": text_params},
        "price": {"data_type": "integer"},
    });
    let deep_payload = (0..70).fold(json!(1), |value, _| json!({"key": value}));
    for (id, component, payload) in [
        (1, 1.0, json!({})),
        (2, 1e30, json!({})),
        (3, 1.0, deep_payload),
    ] {
        let point = json!({"id": id, "vector": {"image": [component, 1]}, "payload": payload});
        source.replicas[0].insert(id, point);
    }
    let command = source.start_server().await + " --shards 5000";
    let mut expected = vec![
        ("vector \"tokens\"", "`datatype`"),
        ("vector \"terms\"", "`datatype`"),
        ("parameter", "shard keys"),
        ("parameter", "shard_number must be 4096 or smaller"),
        ("payload index \"title\"", "`tokenizer`"),
    ];
    assert_incompatibilities(&harness, &command, &expected).await;
    expected.extend([("point 2", "Euclidean norm"), ("point 3", "nesting depth")]);
    assert_incompatibilities(&harness, &format!("{command} --dry-run"), &expected).await;
    let result = harness
        .fetch_result("GET /collections/copy/exists", Value::Null)
        .await;
    assert_eq!(result["exists"], false);
}

#[tokio::test]
async fn source_with_shard_keys_is_copied_only_if_its_ids_are_unique() {
    let harness = Harness::start_cluster(1).await;
    let start_source = async |duplicate_ids| {
        let mut source = MockQdrant {
            duplicate_ids,
            ..MockQdrant::new(&[20])
        };
        source.info["config"]["params"]["sharding_method"] = "custom".into();
        source.start_server().await
    };
    let config = json!({"vectors": {"size": 2, "distance": "Dot"}});
    harness.fetch_result("PUT /collections/copy", config).await;
    let command = start_source(vec![13, 19]).await;
    let expected = [("point 13", "2 shard keys"), ("point 19", "2 shard keys")];
    for flag in ["--dry-run", "--update"] {
        assert_incompatibilities(&harness, &format!("{command} {flag}"), &expected).await;
    }
    // The next source has another URL, so it cannot take the lock of the failed pass.
    harness.run_command(super::locks::UNLOCK_COMMAND).await;
    let command = start_source(Vec::new()).await + " --state-file second.json";
    assert_eq!(
        run_pass(&harness, &format!("{command} --update")).await,
        [10, 10, 0, 0]
    );
}

#[tokio::test]
async fn cosine_vectors_without_unit_length_are_verified() {
    let harness = Harness::start_cluster(1).await;
    let start_source = async |vectors: [[f32; 2]; 3]| {
        let mut source = MockQdrant::new(&[3]);
        source.info["config"]["params"]["vectors"] =
            json!({"size": 2, "distance": "Cosine", "datatype": "float16"});
        for (point, vector) in source.replicas[0].values_mut().zip(vectors) {
            point["vector"] = json!(vector);
        }
        source.start_server().await
    };
    let mut vectors = [
        [0.600_097_66, 0.799_804_7],
        [0.000_100_016_594, 0.0],
        [0.0, 0.0],
    ];
    let command = start_source(vectors).await;
    harness.run_command(&command).await;
    assert_eq!(
        run_pass(&harness, &format!("{command} --verify")).await,
        [3, 0, 0, 0]
    );

    // The next float16 value.
    vectors[0][0] = 0.600_585_94;
    let command = start_source(vectors).await;
    assert_eq!(
        run_pass(&harness, &format!("{command} --update")).await,
        [2, 0, 1, 0]
    );
}

#[tokio::test]
async fn reserved_key_is_incompatible_and_the_same_text_as_a_value_is_not() {
    let harness = Harness::start_cluster(1).await;
    let (mut source, key) = (MockQdrant::new(&[3]), liveshard_model::RESERVED_KEY);
    source.replicas[0].get_mut(&1).unwrap()["payload"] = json!({"a": {key: "[1]"}});
    source.replicas[0].get_mut(&2).unwrap()["payload"] =
        json!({"a": key, "b": format!("{key}\":")});
    let command = source.start_server().await;
    for flags in [" --dry-run", "", " --verify"] {
        assert_incompatibilities(
            &harness,
            &format!("{command}{flags}"),
            &[("point 1", "is reserved")],
        )
        .await;
    }
}

#[tokio::test]
async fn source_that_forbids_exact_counts_is_copied_and_verified() {
    let harness = Harness::start_cluster(1).await;
    let mut source = MockQdrant::new(&[25]);
    source.info["config"]["strict_mode_config"] =
        json!({"enabled": true, "search_allow_exact": false, "upsert_max_batchsize": 2});
    let limits = source.info["config"]["strict_mode_config"].clone();
    let command = source.start_server().await + " --source-lag-timeout 0s";
    assert_eq!(run_pass(&harness, &command).await, [0, 25, 0, 0]);
    let info = harness
        .fetch_result("GET /collections/copy", json!(null))
        .await;
    assert_eq!(info["config"]["strict_mode_config"], limits);
    assert_eq!(
        run_pass(&harness, &format!("{command} --verify")).await,
        [25, 0, 0, 0]
    );
}

#[tokio::test]
async fn copy_outlasts_the_rate_limit_of_the_source() {
    /// More than the attempts after any other temporary error.
    const REFUSAL_COUNT: u32 = 20;
    let harness = Harness::start_cluster(1).await;
    let mut scroll_count = 0;
    let command = MockQdrant::new(&[5])
        .start_server_with_hook(Box::new(move |_, endpoint| {
            scroll_count += u32::from(endpoint == "scroll");
            (endpoint == "scroll" && scroll_count <= REFUSAL_COUNT)
                .then_some(StatusCode::TOO_MANY_REQUESTS)
        }))
        .await;
    assert_eq!(run_pass(&harness, &command).await, [0, 5, 0, 0]);
}

#[tokio::test]
async fn write_consistency_above_a_majority_is_copied_with_a_warning() {
    let harness = Harness::start_cluster(1).await;
    let mut source = MockQdrant::new(&[1]);
    source.info["config"]["params"]["write_consistency_factor"] = 3.into();
    let command = source.start_server().await;
    for flags in [" --dry-run", ""] {
        let output = harness.collect_output(&format!("{command}{flags}")).await;
        let text = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.success() && text.contains("`write_consistency_factor` is 3"),
            "{text}"
        );
    }
    let info = harness
        .fetch_result("GET /collections/copy", Value::Null)
        .await;
    assert_eq!(info["config"]["params"]["write_consistency_factor"], 3);
}

#[tokio::test]
async fn sparse_vectors_are_copied_and_compared() {
    let harness = Harness::start_cluster(1).await;
    let build_vectors = |index: u32| json!({"": [1.0, 2.0], "terms": {"indices": [index, u32::MAX], "values": [0.5, -1.0]}});
    let start_source = async |indexes: [u32; 3]| {
        let mut source = MockQdrant::new(&[3]);
        source.info["config"]["params"]["sparse_vectors"] = json!({"terms": {"modifier": "idf"}});
        for (point, index) in source.replicas[0].values_mut().zip(indexes) {
            point["vector"] = build_vectors(index);
        }
        source.start_server().await
    };
    let command = start_source([1, 2, 3]).await;
    let config = json!({"vectors": {"size": 2, "distance": "Dot"}});
    harness.fetch_result("PUT /collections/copy", config).await;
    let expected = [("vectors", "terms")];
    assert_incompatibilities(&harness, &format!("{command} --update"), &expected).await;
    harness
        .fetch_result("DELETE /collections/copy", Value::Null)
        .await;

    assert_eq!(run_pass(&harness, &command).await, [0, 3, 0, 0]);
    let info = harness
        .fetch_result("GET /collections/copy", Value::Null)
        .await;
    assert_eq!(
        info["config"]["params"]["sparse_vectors"]["terms"]["modifier"],
        "idf"
    );
    harness.run_command(super::locks::UNLOCK_COMMAND).await;
    let command = start_source([1, 2, 4]).await + " --state-file second.json --update";
    assert_eq!(run_pass(&harness, &command).await, [2, 0, 1, 0]);
    let page = harness
        .fetch_result(
            "POST /collections/copy/points/scroll",
            json!({"with_vector": true}),
        )
        .await;
    assert_eq!(page["points"][2]["vector"], build_vectors(4));
}

#[tokio::test]
async fn index_equals_its_copy_in_every_form_of_its_stop_words() {
    let harness = Harness::start_cluster(1).await;
    let mut source = MockQdrant::new(&[5]);
    for (field_name, stop_words) in [
        ("title", json!({"languages": ["english"]})),
        ("summary", json!({"languages": [], "custom": ["a"]})),
    ] {
        let params = json!({"type": "text", "tokenizer": "word", "stopwords": stop_words});
        source.info["payload_schema"][field_name] = json!({"data_type": "text", "params": params});
    }
    let command = source.start_server().await;
    for flags in ["", " --update", " --verify"] {
        harness.run_command(&format!("{command}{flags}")).await;
    }
}
