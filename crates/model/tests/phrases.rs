//! Phrases under a prefix tokenizer, in the current mode and in that of old log entries.

use liveshard_model::*;
use proptest::prelude::*;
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
        analysis: None,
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

fn create_filter(phrase: &str, mode: TextMode) -> Filter {
    Filter::from(Condition::Field {
        key: "title".parse().unwrap(),
        predicate: Predicate::from_text(phrase.into(), mode),
    })
}

fn list_matches(phrase: &str, mode: TextMode) -> Vec<&'static str> {
    let mut filter = create_filter(phrase, mode);
    create_config().prepare_filter(&mut filter).unwrap();
    let is_match = |title: &&str| {
        let payload = json!({"title": title});
        filter.matches_point(PointId::Integer(1), payload.as_object().unwrap(), &|_| true)
    };
    TITLES.into_iter().filter(is_match).collect()
}

#[test]
fn only_the_last_word_of_a_phrase_may_be_a_prefix() {
    assert_eq!(list_matches("car seat", TextMode::Phrase), TITLES[..2]);
    assert_eq!(list_matches("car a se", TextMode::Phrase), TITLES[..2]);
    assert_eq!(list_matches("cards se", TextMode::Phrase), TITLES[2..4]);
    assert_eq!(list_matches("ca", TextMode::Phrase), TITLES);
}

#[test]
fn logged_phrase_of_an_earlier_release_keeps_its_matches() {
    assert_eq!(list_matches("car seat", TextMode::PhraseV1), TITLES[..4]);
}

/// Comparing the phrase at each position, or tokenizing it for each string, would take minutes.
#[test]
fn long_phrase_on_repeated_words_ends() {
    let filter = create_filter(&("a ".repeat(30_000) + "b"), TextMode::Phrase);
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

fn create_indexed_filter(phrase: &str, tokenizer: Tokenizer, mode: TextMode) -> Filter {
    let mut config = create_config();
    for schema in config.payload_schema.values_mut() {
        if let FieldType::Text(params) = &mut schema.field_type {
            params.tokenizer = tokenizer;
        }
    }
    let mut filter = create_filter(phrase, mode);
    config.prepare_filter(&mut filter).unwrap();
    filter
}

const VARIANTS: [(Tokenizer, TextMode); 4] = [
    (Tokenizer::Word, TextMode::PhraseV1),
    (Tokenizer::Whitespace, TextMode::Phrase),
    (Tokenizer::Prefix, TextMode::PhraseV1),
    (Tokenizer::Prefix, TextMode::Phrase),
];

#[test]
fn phrase_memory_does_not_grow_with_the_text() {
    let payload = json!({"title": "aa ".repeat(200_000) + "bb"});
    let payload = payload.as_object().unwrap();
    for (tokenizer, mode) in VARIANTS {
        let filter = create_indexed_filter("aa bb", tokenizer, mode);
        let allocations = allocation_counter::measure(|| {
            assert!(filter.matches_point(PointId::Integer(1), payload, &|_| true));
        });
        assert!(allocations.bytes_max < 16 << 10, "{allocations:?}");
    }
}

/// The phrase crosses the end of a search window at each of its bytes.
#[test]
fn phrase_matches_at_every_offset() {
    let filter = create_indexed_filter("éa 語語 bb", Tokenizer::Word, TextMode::Phrase);
    for word_count in 0..600 {
        for first_word in ["xx", "xxx", "xxxx", "éxxx", "ééxx"] {
            let title = format!("{first_word} {}éa 語語 bb xx", "éé ".repeat(word_count));
            let payload = json!({"title": title});
            assert!(filter.matches_point(
                PointId::Integer(1),
                payload.as_object().unwrap(),
                &|_| true
            ));
        }
    }
}

proptest! {
    #[test]
    fn phrase_agrees_with_a_comparison_of_word_lists(
        words in prop::collection::vec("[aé]{1,3}[b語]{0,2}", 0..600),
        phrase_words in prop::collection::vec("[aé]{1,3}b?", 0..4),
    ) {
        let payload = json!({"title": words.join(" ")});
        for (tokenizer, mode) in VARIANTS {
            let is_prefix = tokenizer == Tokenizer::Prefix;
            let list_tokens = |words: &[String]| -> Vec<String> {
                (words.iter())
                    .filter(|word| word.chars().count() >= 2)
                    .filter(|word| is_prefix || word.chars().count() <= 4)
                    .map(|word| word.chars().take(4).collect())
                    .collect()
            };
            let phrase = list_tokens(&phrase_words);
            let matches_token = |(index, token): (usize, &String)| {
                if is_prefix && (mode == TextMode::PhraseV1 || index + 1 == phrase.len()) {
                    token.starts_with(&phrase[index])
                } else {
                    *token == phrase[index]
                }
            };
            let expected = !phrase.is_empty()
                && (list_tokens(&words).windows(phrase.len()))
                    .any(|tokens| tokens.iter().enumerate().all(matches_token));
            let filter = create_indexed_filter(&phrase_words.join(" "), tokenizer, mode);
            prop_assert_eq!(
                filter.matches_point(PointId::Integer(1), payload.as_object().unwrap(), &|_| true),
                expected
            );
        }
    }
}
