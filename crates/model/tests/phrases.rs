//! Phrases under a prefix tokenizer, in each cluster version.

use liveshard_model::*;
use serde_json::json;

const TITLES: [&str; 6] = [
    "car seat",
    "a Car, seating",
    "cardboard seating",
    "cardigan seat",
    "car red seat",
    "seat car",
];

fn create_config() -> CollectionConfig {
    let field_type = FieldType::Text(TextParams {
        tokenizer: Tokenizer::Prefix,
        lowercase: true,
        min_token_length: Some(2),
        max_token_length: Some(4),
    });
    let tuning = Payload::default();
    CollectionConfig {
        vectors: VectorSchema::default(),
        shard_count: 1,
        replication_factor: 1,
        payload_schema: [("title".parse().unwrap(), FieldSchema { field_type, tuning })].into(),
        tuning: Payload::default(),
    }
}

fn create_filter(phrase: &str) -> Filter {
    Filter::from(Condition::Field {
        key: "title".parse().unwrap(),
        predicate: Predicate::from_text(phrase.into(), TextMode::Phrase),
    })
}

fn list_matches(phrase: &str, cluster_version: ClusterVersion) -> Vec<&'static str> {
    let mut filter = create_filter(phrase);
    create_config()
        .prepare_filter(&mut filter, cluster_version)
        .unwrap();
    let is_match = |title: &&str| {
        let payload = json!({"title": title});
        filter.matches_point(PointId::Integer(1), payload.as_object().unwrap(), &|_| true)
    };
    TITLES.into_iter().filter(is_match).collect()
}

#[test]
fn only_the_last_word_of_a_phrase_may_be_a_prefix() {
    assert_eq!(list_matches("car seat", ClusterVersion::V3), TITLES[..2]);
    assert_eq!(list_matches("car a se", ClusterVersion::V3), TITLES[..2]);
    assert_eq!(list_matches("cards se", ClusterVersion::V3), TITLES[2..4]);
    assert_eq!(list_matches("ca", ClusterVersion::V3), TITLES);
}

#[test]
fn logged_phrase_of_an_earlier_release_keeps_its_matches() {
    assert_eq!(list_matches("car seat", ClusterVersion::V2), TITLES[..4]);
}

#[test]
fn write_by_an_ambiguous_phrase_needs_cluster_version_3() {
    let prepare_deletion = |phrase, cluster_version| {
        let mut request = WriteRequest::Change {
            selector: PointSelector::Filter(Condition::Filter(create_filter(phrase)).into()),
            change: PointChange::Delete,
        };
        create_config().prepare_write(&mut request, cluster_version)
    };
    assert!(prepare_deletion("car seat", ClusterVersion::V2).is_err());
    assert_eq!(prepare_deletion("car", ClusterVersion::V2), Ok(()));
    assert_eq!(prepare_deletion("car seat", ClusterVersion::V3), Ok(()));
}

/// Comparing the phrase at each position, or tokenizing it for each string, would take minutes.
#[test]
fn long_phrase_on_repeated_words_ends() {
    let filter = create_filter(&("a ".repeat(30_000) + "b"));
    let text = "a ".repeat(2_000_000);
    for (title, expected) in [
        (json!(format!("b {text}")), false),
        (json!(format!("b {text}bc")), false),
        (json!(format!("{text}B")), true),
        (json!(vec!["b a"; 200_000]), false),
    ] {
        let payload = json!({"title": title});
        let payload = payload.as_object().unwrap();
        assert_eq!(
            filter.matches_point(PointId::Integer(1), payload, &|_| true),
            expected
        );
    }
}
