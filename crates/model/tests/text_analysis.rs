//! The tokens of a text index with a `TextAnalysis`. Stored indexes depend on them.

use std::collections::BTreeSet;

use liveshard_model::*;
use serde_json::json;

fn create_params(analysis: TextAnalysis) -> TextParams {
    TextParams {
        tokenizer: Tokenizer::Word,
        lowercase: true,
        min_token_length: None,
        max_token_length: None,
        analysis: Some(analysis.into()),
    }
}

fn create_multilingual_params() -> TextParams {
    create_params(TextAnalysis {
        is_multilingual: true,
        ..Default::default()
    })
}

#[test]
fn update_of_a_library_changes_no_token() {
    let english = "english".parse().unwrap();
    let english_params = create_params(TextAnalysis {
        folds_to_ascii: true,
        stemmer_language: Some(english),
        stop_word_languages: [english].into(),
        ..Default::default()
    });
    for (params, text, expected) in [
        (
            english_params,
            "The runners' œuvres are generously Straße",
            "runner oeuvr generous strass",
        ),
        (
            create_multilingual_params(),
            "Crème 3.14 x200 我在北京 ภาษาไทย",
            "creme x200 我 在 北京 ภาษาไทย",
        ),
    ] {
        let mut tokens = Vec::new();
        params.visit_document_tokens(text, |token| tokens.push(token.to_owned()));
        assert_eq!(tokens.join(" "), expected);
    }
}

#[test]
fn memory_of_the_multilingual_tokenizer_is_independent_of_the_text() {
    let (params, text) = (create_multilingual_params(), "我在北京".repeat(100_000));
    // This loads the dictionary.
    params.tokenize_query("北京");
    let mut character_count = 0;
    let allocations = allocation_counter::measure(|| {
        params.visit_document_tokens(&text, |token| character_count += token.chars().count());
    });
    assert_eq!(character_count, 400_000);
    assert!(allocations.bytes_max < 8 << 20, "{allocations:?}");
}

fn create_config(params: TextParams, cluster_version: ClusterVersion) -> CollectionConfig {
    let mut schema = FieldSchema {
        field_type: FieldType::Text(params),
        tuning: TuningParams::default(),
    };
    schema.adapt_to_version(cluster_version);
    assert!(schema.get_min_cluster_version() <= cluster_version);
    CollectionConfig {
        vectors: VectorSchema::new(),
        shard_count: 1,
        replication_factor: 1,
        payload_schema: [("title".parse().unwrap(), schema)].into(),
        tuning: TuningParams::default(),
    }
}

fn create_condition(text: &str, mode: TextMode) -> Condition {
    Condition::Field {
        key: "title".parse().unwrap(),
        predicate: Predicate::from_text(text.into(), mode),
    }
}

fn is_match(config: &CollectionConfig, text: &str, mode: TextMode, title: &str) -> bool {
    let mut filter = Filter::from(create_condition(text, mode));
    config.prepare_filter(&mut filter).unwrap();
    let filter: Filter = postcard::from_bytes(&postcard::to_stdvec(&filter).unwrap()).unwrap();
    let payload = json!({"title": title});
    filter.matches_point(PointId::Integer(1), payload.as_object().unwrap(), &|_| true)
}

#[test]
fn phrase_with_a_stop_word_matches_itself_under_the_prefix_tokenizer() {
    let params = TextParams {
        tokenizer: Tokenizer::Prefix,
        ..create_params(TextAnalysis {
            stop_word_languages: ["english".parse().unwrap()].into(),
            ..Default::default()
        })
    };
    let config = create_config(params, ClusterVersion::V4);
    for (phrase, title, is_expected) in [
        ("Lord of the Rings", "Lord of the Rings", true),
        ("Lord of the Ri", "The Lord of the Rings poster", true),
        ("Lord of the Rings", "Rings of the Lord", false),
        ("of the", "official theme", false),
        ("sold out", "Tickets sold out", true),
        ("sold out", "Toy soldier", false),
        ("toy sold", "Toy soldier", true),
    ] {
        let is_actual = is_match(&config, phrase, TextMode::Phrase, title);
        assert_eq!(is_actual, is_expected, "{phrase} in {title}");
    }
}

#[test]
fn only_a_new_index_has_the_second_analyzer() {
    let stop_words = TextAnalysis {
        stop_word_languages: ["german".parse().unwrap()].into(),
        custom_stop_words: ["qualité".into()].into(),
        ..Default::default()
    };
    let folding = TextAnalysis {
        folds_to_ascii: true,
        ..stop_words.clone()
    };
    let multilingual = TextAnalysis {
        is_multilingual: true,
        ..stop_words
    };
    for (analysis, text, title) in [
        (&folding, "für Schuhe", "Schuhe"),
        (&multilingual, "für Schuhe", "Schuhe"),
        (&folding, "chaise qualité", "chaise"),
        (&multilingual, "chaise qualité", "chaise"),
        (&folding, "m2 qahva", "m² qəhvə"),
    ] {
        let configs = [ClusterVersion::V4, ClusterVersion::V5]
            .map(|version| create_config(create_params(analysis.clone()), version));
        let matches =
            (configs.each_ref()).map(|config| is_match(config, text, TextMode::AllTokens, title));
        assert_eq!(matches, [false, true], "{text}");
        let [old_type, new_type] =
            configs.map(|mut config| config.payload_schema.pop_first().unwrap().1.field_type);
        assert!(old_type.is_equivalent(&new_type));
    }
}

#[test]
fn conditions_share_their_stop_words_and_have_a_limit() {
    let params = create_params(TextAnalysis {
        custom_stop_words: BTreeSet::from_iter((0..3_000).map(|number| number.to_string())),
        ..Default::default()
    });
    let config = create_config(params, ClusterVersion::LATEST);
    let prepare_filter = |condition_count| {
        let mut filter = Filter {
            should: vec![create_condition("shoe", TextMode::AllTokens); condition_count],
            ..Default::default()
        };
        config.prepare_filter(&mut filter).map(|()| filter)
    };
    let content = postcard::to_stdvec(&prepare_filter(200).unwrap()).unwrap();
    let allocations = allocation_counter::measure(|| {
        postcard::from_bytes::<Filter>(&content).unwrap();
    });
    assert!(allocations.bytes_max < 1 << 20, "{allocations:?}");
    let error = prepare_filter(8_000).unwrap_err().to_string();
    assert!(
        error.contains("custom stop words of all text conditions"),
        "{error}"
    );
}

/// Two builds that differ here would apply a logged filter to different points. Never change a hash.
#[test]
fn tokens_of_all_characters_and_stop_words_are_frozen() {
    let languages = Vec::from_iter(Language::iterate_all());
    let mut text = String::new();
    for character in '\0'..=char::MAX {
        text.extend(['a', character, 'b', ' ']);
    }
    let hash_tokens = |analysis: TextAnalysis, text: &str| {
        let (params, mut hasher) = (create_params(analysis), blake3::Hasher::new());
        for params in [params.to_latest_version().unwrap_or(params.clone()), params] {
            params.visit_document_tokens(text, |token| {
                _ = hasher.update(token.as_bytes()).update(b" ")
            });
        }
        hasher.finalize().to_hex()[..12].to_owned()
    };
    let folding = TextAnalysis {
        folds_to_ascii: true,
        ..Default::default()
    };
    let multilingual = TextAnalysis {
        is_multilingual: true,
        ..Default::default()
    };
    let character_hashes = [
        TextAnalysis::default(),
        folding.clone(),
        multilingual.clone(),
    ]
    .map(|analysis| hash_tokens(analysis, &text));
    let mut language_hashes = String::new();
    for &language in &languages {
        let words = Vec::from_iter(language.get_stop_words().iter().copied()).join(" ");
        language_hashes += &words;
        for analysis in [
            TextAnalysis::default(),
            folding.clone(),
            multilingual.clone(),
        ] {
            let stems = TextAnalysis {
                stemmer_language: Some(language),
                ..analysis.clone()
            };
            let stop_words = TextAnalysis {
                stop_word_languages: [language].into(),
                ..analysis
            };
            language_hashes
                .extend([stems, stop_words].map(|analysis| hash_tokens(analysis, &words)));
        }
    }
    let language_hash = &blake3::hash(language_hashes.as_bytes()).to_hex()[..12];
    assert_eq!(
        (
            character_hashes.each_ref().map(String::as_str),
            language_hash
        ),
        (
            ["05de85b046a3", "99ca8169b16b", "1db85534011c"],
            "896548be2568"
        )
    );
}
