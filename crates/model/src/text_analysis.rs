//! The optional steps from a text to its tokens. Text indexes and `qdrant/bm25` documents share them.
//!
//! Stored indexes, vectors and logged filters depend on the tokens, so those of an `AnalyzerVersion`
//! never change. See `journal/decisions/analyzer-versions.md`.

use std::{
    borrow::Cow,
    collections::BTreeSet,
    sync::{
        Arc, LazyLock, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use charabia::{Script, Segment, normalizer::NormalizerOption};
use itertools::Itertools;
use qdrant_rust_stemmers::Stemmer;
use serde::{Deserialize, Serialize};

use crate::{Language, Result, language::LANGUAGE_COUNT};

/// Bounds the memory of the segmenter, which is a multiple of its input.
const MAX_CHUNK_BYTES: usize = 64 << 10;

const _: () = assert!(
    matches!(char::UNICODE_VERSION, (17, 0, 0)),
    "The tokens of stored indexes and logged filters are those of Unicode 17. Build with Rust 1.95"
);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnalyzerVersion {
    /// Folds with `deunicode`, and compares normalized words with stop words as they are listed.
    #[default]
    V1,
    /// Folds with Lucene's table, and also normalizes the stop words. Since cluster version 5.
    V2,
}

impl AnalyzerVersion {
    fn is_first(&self) -> bool {
        *self == Self::V1
    }
}

/// The options of a text index since cluster version 4. The default has no effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TextAnalysis {
    /// Replaces the word boundaries of `Tokenizer::Word`.
    pub is_multilingual: bool,
    pub folds_to_ascii: bool,
    pub stemmer_language: Option<Language>,
    pub stop_word_languages: BTreeSet<Language>,
    /// In lowercase, if the tokens are. From `AnalyzerVersion::V2`, normalized like them too.
    pub custom_stop_words: BTreeSet<String>,
    /// Whether the index has the frequencies and lengths that a text query needs.
    pub is_scored: bool,
    /// Whether the index has a term for each pair of adjacent tokens. Never with `Tokenizer::Prefix`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_token_pairs: bool,
    #[serde(skip_serializing_if = "AnalyzerVersion::is_first")]
    pub version: AnalyzerVersion,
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

    /// Returns these options with the latest analyzer, or `None` if that would change no token.
    pub(crate) fn to_latest_version(&self, lowercase: bool) -> Option<Self> {
        let has_stop_words =
            !self.stop_word_languages.is_empty() || !self.custom_stop_words.is_empty();
        let has_other_tokens = self.folds_to_ascii
            || (self.is_multilingual && has_stop_words)
            || (self.stop_word_languages.iter())
                .any(|language| !language.get_added_stop_words().is_empty());
        if !has_other_tokens || self.version == AnalyzerVersion::V2 {
            return None;
        }
        let words = self.custom_stop_words.iter().map(|word| {
            let word = self.normalize_stop_word(word);
            match lowercase {
                true => word.to_lowercase(),
                false => word,
            }
        });
        Some(Self {
            version: AnalyzerVersion::V2,
            custom_stop_words: words.collect(),
            ..self.clone()
        })
    }

    /// Returns the form in which `AnalyzerVersion::V2` looks up the word.
    fn normalize_stop_word(&self, word: &str) -> String {
        let segmented_word = (self.is_multilingual).then(|| {
            segment_words(word, ARABIC_SCRIPT_LANGUAGES[0])
                .exactly_one()
                .ok()
        });
        let word = segmented_word.flatten().unwrap_or(word.into());
        match self.folds_to_ascii {
            true => asciifolding::fold_to_ascii(&word),
            false => word.into_owned(),
        }
    }

    pub(crate) fn is_stop_word(&self, word: &str) -> bool {
        let is_listed = |&language: &Language| match self.version {
            AnalyzerVersion::V1 => language.get_stop_words().contains(word),
            AnalyzerVersion::V2 => self.get_normalized_stop_words(language).contains(word),
        };
        self.custom_stop_words.contains(word) || self.stop_word_languages.iter().any(is_listed)
    }

    fn get_normalized_stop_words(&self, language: Language) -> &'static BTreeSet<String> {
        /// By language, `is_multilingual` and `folds_to_ascii`.
        static LISTS: [[[OnceLock<BTreeSet<String>>; 2]; 2]; LANGUAGE_COUNT] =
            [const { [const { [const { OnceLock::new() }; 2] }; 2] }; LANGUAGE_COUNT];
        let lists = &LISTS[language.get_index()][usize::from(self.is_multilingual)];
        lists[usize::from(self.folds_to_ascii)].get_or_init(|| {
            (language.get_stop_words().iter())
                .chain(language.get_added_stop_words())
                .map(|word| self.normalize_stop_word(word))
                .collect()
        })
    }

    pub(crate) fn fold_word<'a>(&self, word: Cow<'a, str>) -> Cow<'a, str> {
        match self.version {
            _ if !self.folds_to_ascii || word.is_ascii() => word,
            AnalyzerVersion::V1 => fold_latin_characters(&word).into(),
            AnalyzerVersion::V2 => asciifolding::fold_to_ascii(&word).into(),
        }
    }

    pub(crate) fn stem_word<'a>(&self, word: Cow<'a, str>) -> Cow<'a, str> {
        match self.stemmer_language.and_then(Language::find_stemmer) {
            Some(algorithm) => Stemmer::create(algorithm).stem_cow(word),
            None => word,
        }
    }
}

/// Each has its own words for a text in the Arabic script. A stored text has those of the first, whereas
/// Qdrant detects the language of each text.
pub(crate) const ARABIC_SCRIPT_LANGUAGES: [&[charabia::Language]; 3] = [
    &[charabia::Language::Ara],
    &[charabia::Language::Pes],
    &[charabia::Language::Urd],
];

pub(crate) fn has_arabic_script(text: &str) -> bool {
    (text.chars()).any(|character| Script::from(character) == Script::Arabic)
}

static IS_CHINESE_DICTIONARY_LOADED: AtomicBool = AtomicBool::new(false);

/// Returns the memory of the dictionaries that the process has loaded. They are never freed.
pub fn get_dictionary_bytes() -> u64 {
    const CHINESE_DICTIONARY_BYTES: u64 = 70 << 20;
    u64::from(IS_CHINESE_DICTIONARY_LOADED.load(Relaxed)) * CHINESE_DICTIONARY_BYTES
}

/// Returns the words that have a letter, in lowercase and without diacritics.
pub(crate) fn segment_words<'a>(
    text: &'a str,
    arabic_script_language: &'static [charabia::Language],
) -> impl Iterator<Item = Cow<'a, str>> {
    static NORMALIZATION: LazyLock<NormalizerOption> = LazyLock::new(|| NormalizerOption {
        lossy: true,
        ..Default::default()
    });
    let tokens = (text.split_whitespace().flat_map(split_chunks)).flat_map(move |chunk| {
        // A detected language would depend on the context, which a query lacks.
        let languages = match has_arabic_script(chunk) {
            true => arabic_script_language,
            false => &[charabia::Language::Cmn],
        };
        chunk
            .segment_with_option(None, Some(languages))
            .normalize(&NORMALIZATION)
    });
    let tokens = tokens.inspect(|token| {
        if token.script == Script::Cj && get_dictionary_bytes() == 0 {
            IS_CHINESE_DICTIONARY_LOADED.store(true, Relaxed);
        }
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
fn fold_latin_characters(word: &str) -> String {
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
