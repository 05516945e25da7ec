//! Tokenization for `match.text` on a field with a text index. Lengths count characters.

use std::{borrow::Cow, collections::BTreeSet};

use crate::{TextMode, TextParams, Tokenizer};

/// Bounds the prefixes of one word, whose total size is quadratic in the length of the longest.
const MAX_PREFIX_LENGTH: usize = 255;

impl TextParams {
    /// Calls `visit_token` for each token of a stored string. Tokens may repeat.
    pub fn visit_document_tokens(&self, text: &str, mut visit_token: impl FnMut(&str)) {
        for word in self.split_words(text) {
            if self.tokenizer == Tokenizer::Prefix {
                self.iterate_prefixes(&word).for_each(&mut visit_token);
            } else if self.is_length_accepted(word.chars().count()) {
                visit_token(&word);
            }
        }
    }

    /// Returns the tokens that a field must contain to match the query `text`.
    pub fn tokenize_query(&self, text: &str) -> BTreeSet<String> {
        self.list_longest_tokens(text).into_iter().collect()
    }

    /// Whether consecutive words of `document` have the tokens of `phrase`.
    pub(crate) fn compile_phrase(self, phrase: &str, mode: TextMode) -> impl Fn(&str) -> bool {
        let expected_tokens = self.list_longest_tokens(phrase);
        let is_prefix = self.tokenizer == Tokenizer::Prefix;
        // No token has a space, and a substring search takes linear time.
        let terminator = if is_prefix { "" } else { " " };
        let pattern = format!(" {}{terminator}", expected_tokens.join(" "));
        move |document| {
            let tokens = self.list_longest_tokens(document);
            if expected_tokens.is_empty() {
                false
            } else if is_prefix && mode == TextMode::PhraseV1 {
                tokens.windows(expected_tokens.len()).any(|tokens| {
                    (tokens.iter().zip(&expected_tokens))
                        .all(|(token, prefix)| token.starts_with(prefix))
                })
            } else {
                format!(" {} ", tokens.join(" ")).contains(&pattern)
            }
        }
    }

    /// Whether `TextMode::PhraseV1` matches more strings for `phrase` than `TextMode::Phrase`.
    pub(crate) fn is_phrase_ambiguous(&self, phrase: &str) -> bool {
        self.tokenizer == Tokenizer::Prefix && self.list_longest_tokens(phrase).len() > 1
    }

    fn list_longest_tokens(&self, text: &str) -> Vec<String> {
        self.split_words(text)
            .filter_map(|word| match self.tokenizer {
                Tokenizer::Prefix => self.iterate_prefixes(&word).last().map(str::to_owned),
                Tokenizer::Word | Tokenizer::Whitespace => self
                    .is_length_accepted(word.chars().count())
                    .then(|| word.into_owned()),
            })
            .collect()
    }

    fn split_words(self, text: &str) -> impl Iterator<Item = Cow<'_, str>> {
        text.split(move |character: char| match self.tokenizer {
            Tokenizer::Whitespace => character.is_whitespace(),
            Tokenizer::Word | Tokenizer::Prefix => !character.is_alphanumeric(),
        })
        .filter(|word| !word.is_empty())
        .map(move |word| {
            if self.lowercase {
                word.to_lowercase().into()
            } else {
                word.into()
            }
        })
    }

    fn iterate_prefixes(self, word: &str) -> impl Iterator<Item = &str> {
        (1..=MAX_PREFIX_LENGTH)
            .zip(word.char_indices())
            .filter(move |(length, _)| self.is_length_accepted(*length))
            .map(|(_, (offset, character))| &word[..offset + character.len_utf8()])
    }

    fn is_length_accepted(self, length: usize) -> bool {
        self.min_token_length.is_none_or(|min| length >= min)
            && self.max_token_length.is_none_or(|max| length <= max)
    }
}
