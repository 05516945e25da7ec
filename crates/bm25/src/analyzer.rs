//! Splits a text into words, then folds, lowercases, filters and stems each.

use std::{borrow::Cow, collections::BTreeSet};

use liveshard_model::{Error, Result};
use qdrant_rust_stemmers::Stemmer;

use crate::{
    languages::{Language, find_language},
    options::{Options, StemmerOptions, StopWords},
};

/// A longer word is cut to this many characters.
const MAX_WORD_LENGTH: usize = 1_024;

pub(crate) struct Analyzer<'a> {
    options: &'a Options,
    is_separator: fn(char) -> bool,
    stemmer: Option<Stemmer>,
    stop_word_lists: Vec<&'static BTreeSet<&'static str>>,
    custom_stop_words: BTreeSet<String>,
}

impl<'a> Analyzer<'a> {
    pub fn new(options: &'a Options) -> Result<Self> {
        let is_separator: fn(char) -> bool = match &*options.tokenizer {
            "word" => |character| !character.is_alphanumeric(),
            "whitespace" => char::is_whitespace,
            name => {
                return Err(Error::Unsupported(format!(
                    "liveshard does not support a BM25 `tokenizer` other than word and whitespace, got {name:?}"
                )));
            }
        };
        // A default that the request overrides is never looked up.
        let find_default = |name| (name != "none").then(|| find_language(name)).transpose();
        let algorithm = match &options.stemmer {
            None => find_default(&options.language)?.and_then(|language| language.stemmer),
            Some(StemmerOptions::None) => None,
            Some(StemmerOptions::Snowball { language }) => {
                Some(require_resource(language, "stemmer", |language| {
                    language.stemmer
                })?)
            }
        };
        let (mut stop_word_lists, mut custom_stop_words) = (Vec::new(), BTreeSet::new());
        let mut names = BTreeSet::new();
        match &options.stopwords {
            None => stop_word_lists.extend(
                find_default(&options.language)?.and_then(|language| language.stop_words.as_ref()),
            ),
            Some(StopWords::Language(name)) => names.extend([name]),
            Some(StopWords::Lists { languages, custom }) => {
                names.extend(languages.iter().flatten());
                custom_stop_words.extend(custom.iter().flatten().map(
                    |word| match options.lowercase {
                        true => word.to_lowercase(),
                        false => word.clone(),
                    },
                ));
            }
        }
        for name in names {
            stop_word_lists.push(require_resource(name, "stop words", |language| {
                language.stop_words.as_ref()
            })?);
        }
        Ok(Self {
            options,
            is_separator,
            stemmer: algorithm.map(Stemmer::create),
            stop_word_lists,
            custom_stop_words,
        })
    }

    pub fn iterate_tokens(&self, text: &str) -> impl Iterator<Item = String> {
        (text.split(self.is_separator)).filter_map(|word| self.convert_word(word))
    }

    fn convert_word(&self, word: &str) -> Option<String> {
        let end_offset = word.char_indices().nth(MAX_WORD_LENGTH);
        let word = &word[..end_offset.map_or(word.len(), |(offset, _)| offset)];
        let mut word = match self.options.ascii_folding {
            true => fold_to_ascii(word),
            false => word.to_owned(),
        };
        if self.options.lowercase {
            word = word.to_lowercase();
        }
        if word.is_empty()
            || self.custom_stop_words.contains(&word)
            || self
                .stop_word_lists
                .iter()
                .any(|list| list.contains(&*word))
        {
            return None;
        }
        if let Some(stemmer) = &self.stemmer {
            word = stemmer.stem_cow(Cow::Owned(word)).into_owned();
        }
        let lengths = self.options.min_token_len..=self.options.max_token_len;
        lengths.contains(&word.chars().count()).then_some(word)
    }
}

fn require_resource<T>(
    name: &str,
    resource: &str,
    get_resource: fn(&'static Language) -> Option<T>,
) -> Result<T> {
    get_resource(find_language(name)?)
        .ok_or_else(|| Error::InvalidInput(format!("the language {name:?} has no {resource}")))
}

/// Folds only variants of Latin characters: `deunicode` would also transliterate other scripts.
fn fold_to_ascii(word: &str) -> String {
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
