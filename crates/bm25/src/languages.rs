//! The stemmer and the stop words of each language. The stop words are those of NLTK.

use std::{collections::BTreeSet, sync::LazyLock};

use liveshard_model::{Error, Result};
use qdrant_rust_stemmers::Algorithm::{self, *};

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

static LANGUAGES: LazyLock<Vec<Language>> = LazyLock::new(|| {
    let languages = DEFINITIONS.iter().map(|&(name, code, stemmer)| Language {
        names: [name, code],
        stemmer,
        // Qdrant has no list for Tamil, and a vector must not depend on the server that computed it.
        stop_words: (stop_words::lookup(code).or(stop_words::lookup(name)))
            .filter(|_| name != "tamil")
            .map(|words| words.iter().copied().collect()),
    });
    languages.collect()
});

pub(crate) struct Language {
    names: [&'static str; 2],
    pub stemmer: Option<Algorithm>,
    pub stop_words: Option<BTreeSet<&'static str>>,
}

pub(crate) fn find_language(name: &str) -> Result<&'static Language> {
    let mut languages = LANGUAGES.iter();
    languages
        .find(|language| language.names.contains(&name))
        .ok_or_else(|| {
            Error::Unsupported(format!(
                "liveshard does not support the language {name:?} in BM25 options"
            ))
        })
}
