//! The optional steps from a text to its tokens. Text indexes and `qdrant/bm25` documents share them.
//!
//! Stored indexes, vectors and logged filters depend on the tokens, so they must never change.

use std::{
    borrow::Cow,
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use charabia::{Script, Segment, normalizer::NormalizerOption};
use qdrant_rust_stemmers::Stemmer;
use serde::{Deserialize, Serialize};

use crate::{Language, Result};

/// Bounds the memory of the segmenter, which is a multiple of its input.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// The options of a text index since cluster version 4. The default has no effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TextAnalysis {
    /// Replaces the word boundaries of `Tokenizer::Word`.
    pub is_multilingual: bool,
    pub folds_to_ascii: bool,
    pub stemmer_language: Option<Language>,
    pub stop_word_languages: BTreeSet<Language>,
    /// In lowercase, if the tokens are.
    pub custom_stop_words: BTreeSet<String>,
    /// Whether the index has the frequencies and lengths that a text query needs.
    pub is_scored: bool,
    /// Whether the index has a term for each pair of adjacent tokens. Never with `Tokenizer::Prefix`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_token_pairs: bool,
}

impl TextAnalysis {
    /// Returns the value for `TextParams::analysis`.
    pub fn into_option(self) -> Option<Arc<Self>> {
        (self != Self::default()).then(|| Arc::new(self))
    }

    /// `lowercase` is that of the `TextParams`.
    pub fn add_stop_words<'a>(
        &mut self,
        language_names: impl IntoIterator<Item = &'a String>,
        custom_words: impl IntoIterator<Item = &'a String>,
        lowercase: bool,
    ) -> Result<()> {
        for name in language_names {
            (self.stop_word_languages).insert(Language::from_stop_words_name(name)?);
        }
        (self.custom_stop_words).extend(custom_words.into_iter().map(|word| match lowercase {
            true => word.to_lowercase(),
            false => word.clone(),
        }));
        Ok(())
    }

    pub fn count_custom_stop_word_bytes(&self) -> usize {
        self.custom_stop_words
            .iter()
            .map(|word| word.len() + 1)
            .sum()
    }

    pub(crate) fn is_stop_word(&self, word: &str) -> bool {
        self.custom_stop_words.contains(word)
            || (self.stop_word_languages.iter())
                .any(|language| language.get_stop_words().contains(word))
    }

    pub(crate) fn stem_word<'a>(&self, word: Cow<'a, str>) -> Cow<'a, str> {
        match self.stemmer_language.and_then(Language::find_stemmer) {
            Some(algorithm) => Stemmer::create(algorithm).stem_cow(word),
            None => word,
        }
    }
}

/// Returns the words that have a letter, in lowercase and without diacritics.
pub(crate) fn segment_words(text: &str) -> impl Iterator<Item = Cow<'_, str>> {
    static NORMALIZATION: LazyLock<NormalizerOption> = LazyLock::new(|| NormalizerOption {
        lossy: true,
        ..Default::default()
    });
    let tokens = (text.split_whitespace().flat_map(split_chunks)).flat_map(|chunk| {
        // A detected language would depend on the context, which a query lacks.
        let languages = match chunk
            .chars()
            .any(|character| Script::from(character) == Script::Arabic)
        {
            true => &[charabia::Language::Ara],
            false => &[charabia::Language::Cmn],
        };
        chunk
            .segment_with_option(None, Some(languages))
            .normalize(&NORMALIZATION)
    });
    (tokens.map(|token| token.lemma)).filter(|word| word.chars().any(char::is_alphabetic))
}

fn split_chunks(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let chunk;
        (chunk, text) = text.split_at(text.floor_char_boundary(MAX_CHUNK_BYTES));
        (!chunk.is_empty()).then_some(chunk)
    })
}

/// Folds only variants of Latin characters: `deunicode` would also transliterate other scripts.
pub(crate) fn fold_to_ascii(word: &str) -> String {
    let mut folded = String::with_capacity(word.len());
    for character in word.chars() {
        let is_latin = matches!(
            character,
            '\u{c0}'..='\u{2af}' | '\u{1e00}'..='\u{1eff}' | '\u{2010}'..='\u{2094}' | '\u{fb00}'..='\u{fb06}' | '\u{ff01}'..='\u{ff5e}'
        ) && !matches!(character, '×' | '÷');
        match deunicode::deunicode_char(character).filter(|_| is_latin) {
            Some(replacement) => folded.push_str(replacement),
            None => folded.push(character),
        }
    }
    folded
}
