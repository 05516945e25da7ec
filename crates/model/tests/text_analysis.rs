//! The tokens of a text index with a `TextAnalysis`. Stored indexes depend on them.

use liveshard_model::{TextAnalysis, TextParams, Tokenizer};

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
