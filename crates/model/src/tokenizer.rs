//! Tokenization for `match.text` on a field with a text index. Lengths count characters.

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
};

use crate::{TextMode, TextParams, Tokenizer};

/// Bounds the prefixes of one word, whose total size is quadratic in the length of the longest.
const MAX_PREFIX_LENGTH: usize = 255;

/// Amortizes the setup of a substring search for a short phrase.
const MIN_WINDOW_BYTES: usize = 1 << 10;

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
        // `collect` would buffer all repetitions of a token.
        let mut tokens = BTreeSet::new();
        tokens.extend(self.iterate_longest_tokens(text).map(Cow::into_owned));
        tokens
    }

    /// Whether consecutive words of `document` have the tokens of `phrase`.
    /// Memory is bounded by `phrase` and the longest word, not by the length of `document`.
    pub(crate) fn compile_phrase(self, phrase: &str, mode: TextMode) -> impl Fn(&str) -> bool {
        let is_prefix = self.tokenizer == Tokenizer::Prefix;
        // No token has a space, so a phrase is a substring of the space-separated tokens.
        let mut pattern = String::new();
        for token in self.iterate_longest_tokens(phrase) {
            pattern.extend([" ", &token]);
        }
        let has_tokens = !pattern.is_empty();
        let prefixes: Option<Vec<String>> = (is_prefix && mode == TextMode::PhraseV1)
            .then(|| pattern.split(' ').skip(1).map(str::to_owned).collect());
        if !is_prefix {
            pattern.push(' ');
        }
        move |document| {
            let tokens = self.iterate_longest_tokens(document);
            has_tokens
                && match &prefixes {
                    Some(prefixes) => contains_prefix_sequence(tokens, prefixes),
                    None => contains_joined_tokens(tokens, &pattern),
                }
        }
    }

    fn iterate_longest_tokens(self, text: &str) -> impl Iterator<Item = Cow<'_, str>> {
        self.split_words(text)
            .filter_map(move |word| match self.tokenizer {
                Tokenizer::Prefix => {
                    (self.iterate_prefixes(&word).last()).map(|prefix| prefix.to_owned().into())
                }
                Tokenizer::Word | Tokenizer::Whitespace => self
                    .is_length_accepted(word.chars().count())
                    .then_some(word),
            })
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

/// Whether `tokens`, each between spaces, contain `pattern`. Takes linear time.
fn contains_joined_tokens<'a>(tokens: impl Iterator<Item = Cow<'a, str>>, pattern: &str) -> bool {
    let mut window = String::from(" ");
    for token in tokens {
        window.extend([&token, " "]);
        if window.len() >= MIN_WINDOW_BYTES.max(2 * pattern.len()) {
            if window.contains(pattern) {
                return true;
            }
            // A later match starts in the last `pattern.len()` bytes, or after them.
            window.drain(..window.floor_char_boundary(window.len() - pattern.len()));
        }
    }
    window.contains(pattern)
}

/// Whether consecutive `tokens` start with the respective `prefixes`, which must not be empty.
fn contains_prefix_sequence<'a>(
    mut tokens: impl Iterator<Item = Cow<'a, str>>,
    prefixes: &[String],
) -> bool {
    let mut window = VecDeque::new();
    tokens.any(|token| {
        if window.len() == prefixes.len() {
            window.pop_front();
        }
        window.push_back(token);
        window.len() == prefixes.len()
            && (window.iter().zip(prefixes)).all(|(token, prefix)| token.starts_with(prefix))
    })
}
