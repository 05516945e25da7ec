//! The stemmer and the stop words of each language. The stop words are those of NLTK.

use std::{collections::BTreeSet, str::FromStr, sync::LazyLock};

use qdrant_rust_stemmers::Algorithm::{self, *};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The name, the code and the stemmer of each language.
const DEFINITIONS: &[(&str, &str, Option<Algorithm>)] = &[
    ("arabic", "ar", Some(Arabic)),
    ("armenian", "hy", Some(Armenian)),
    ("azerbaijani", "az", None),
    ("basque", "eu", None),
    ("bengali", "bn", None),
    ("catalan", "ca", None),
    ("chinese", "zh", None),
    ("danish", "da", Some(Danish)),
    ("dutch", "nl", Some(Dutch)),
    ("english", "en", Some(English)),
    ("finnish", "fi", Some(Finnish)),
    ("french", "fr", Some(French)),
    ("german", "de", Some(German)),
    ("greek", "el", Some(Greek)),
    ("hebrew", "he", None),
    ("hinglish", "hi-en", None),
    ("hungarian", "hu", Some(Hungarian)),
    ("indonesian", "id", None),
    ("italian", "it", Some(Italian)),
    ("kazakh", "kk", None),
    ("nepali", "ne", None),
    ("norwegian", "no", Some(Norwegian)),
    ("portuguese", "pt", Some(Portuguese)),
    ("romanian", "ro", Some(Romanian)),
    ("russian", "ru", Some(Russian)),
    ("slovene", "sl", None),
    ("spanish", "es", Some(Spanish)),
    ("swedish", "sv", Some(Swedish)),
    ("tajik", "tg", None),
    ("tamil", "ta", Some(Tamil)),
    ("turkish", "tr", Some(Turkish)),
];

pub(crate) const LANGUAGE_COUNT: usize = DEFINITIONS.len();

/// One list for each of `DEFINITIONS`.
static STOP_WORDS: LazyLock<Vec<BTreeSet<&str>>> = LazyLock::new(|| {
    let lists = DEFINITIONS.iter().map(|&(name, code, _)| {
        // Qdrant has no list for Tamil, and a vector must not depend on the server that computed it.
        let words =
            (stop_words::lookup(code).or(stop_words::lookup(name))).filter(|_| name != "tamil");
        words.unwrap_or_default().iter().copied().collect()
    });
    lists.collect()
});

/// An index of `DEFINITIONS`. It is stored by name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Language(usize);

impl Language {
    /// Fails unless the language `name` has a stemmer.
    pub fn from_stemmer_name(name: &str) -> Result<Self> {
        Self::require_resource(name, "stemmer", |language| {
            language.find_stemmer().is_some()
        })
    }

    /// Fails unless the language `name` has stop words.
    pub fn from_stop_words_name(name: &str) -> Result<Self> {
        Self::require_resource(name, "stop words", |language| {
            !language.get_stop_words().is_empty()
        })
    }

    pub fn iterate_all() -> impl Iterator<Item = Self> {
        (0..LANGUAGE_COUNT).map(Self)
    }

    pub fn get_name(self) -> &'static str {
        DEFINITIONS[self.0].0
    }

    pub(crate) fn find_stemmer(self) -> Option<Algorithm> {
        DEFINITIONS[self.0].2
    }

    pub fn get_stop_words(self) -> &'static BTreeSet<&'static str> {
        &STOP_WORDS[self.0]
    }

    /// The words that Qdrant lists and NLTK does not, from `AnalyzerVersion::V2`.
    pub(crate) fn get_added_stop_words(self) -> &'static [&'static str] {
        match self.get_name() {
            "catalan" => &["d"],
            _ => &[],
        }
    }

    pub(crate) fn get_index(self) -> usize {
        self.0
    }

    fn require_resource(
        name: &str,
        resource: &str,
        has_resource: fn(Self) -> bool,
    ) -> Result<Self> {
        Some(name.parse()?)
            .filter(|&language| has_resource(language))
            .ok_or_else(|| Error::InvalidInput(format!("the language {name:?} has no {resource}")))
    }
}

impl FromStr for Language {
    type Err = Error;

    /// Accepts a name or a code.
    fn from_str(text: &str) -> Result<Self> {
        (DEFINITIONS.iter())
            .position(|&(name, code, _)| text == name || text == code)
            .map(Self)
            .ok_or_else(|| {
                Error::Unsupported(format!("liveshard does not support the language {text:?}"))
            })
    }
}

impl TryFrom<String> for Language {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        name.parse()
    }
}

impl From<Language> for String {
    fn from(language: Language) -> Self {
        language.get_name().into()
    }
}

impl std::fmt::Debug for Language {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(self.get_name())
    }
}
