//! Tokenization for text indexes and `qdrant/bm25` documents. Lengths count characters.

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
};

use itertools::{Either, Itertools};

use crate::{
    TextMode, TextParams, Tokenizer,
    text_analysis::{ARABIC_SCRIPT_LANGUAGES, has_arabic_script, segment_words},
};

/// A longer word is cut before a stemmer, whose time is quadratic, and in a `qdrant/bm25` document.
const MAX_WORD_LENGTH: usize = 1_024;

/// Bounds the prefixes of one word, whose total size is quadratic in the length of the longest.
const MAX_PREFIX_LENGTH: usize = 255;

/// Amortizes the setup of a substring search for a short phrase.
const MIN_WINDOW_BYTES: usize = 1 << 10;

impl TextParams {
    /// Calls `visit_token` for each token of a stored string. Tokens may repeat.
    pub fn visit_document_tokens(&self, text: &str, mut visit_token: impl FnMut(&str)) {
        for word in self.iterate_words(text, self.get_max_word_length(), true) {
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
        // A stop word can be the prefix of another word.
        let drops_stop_words = self.tokenizer != Tokenizer::Prefix;
        let words = self.iterate_words(text, self.get_max_word_length(), drops_stop_words);
        tokens.extend(words.filter_map(|word| Some(self.find_longest_token(word)?.into_owned())));
        tokens
    }

    /// Returns the tokens of a `qdrant/bm25` document, in order.
    pub fn iterate_bm25_tokens(&self, text: &str) -> impl Iterator<Item = String> {
        let words = self.iterate_words(text, Some(MAX_WORD_LENGTH), true);
        words.filter_map(|word| Some(self.find_longest_token(word)?.into_owned()))
    }

    /// Returns these parameters with the latest analyzer, or `None` if that would change no token.
    pub fn to_latest_version(&self) -> Option<Self> {
        let analysis = self.analysis.as_ref()?.to_latest_version(self.lowercase)?;
        Some(Self {
            analysis: Some(analysis.into()),
            ..self.clone()
        })
    }

    /// Calls `visit_token` for the tokens of a `qdrant/bm25` query, given parameters of `AnalyzerVersion::V1`.
    /// A stored vector cannot be recomputed, so each word has its tokens of all analyzers, and those of Qdrant.
    pub fn visit_bm25_query_tokens<E>(
        &self,
        text: &str,
        mut visit_token: impl FnMut(&str) -> Result<(), E>,
    ) -> Result<(), E> {
        let latest_params = self.to_latest_version();
        let language_count = match self.is_multilingual() && has_arabic_script(text) {
            true => ARABIC_SCRIPT_LANGUAGES.len(),
            false => 1,
        };
        for language in &ARABIC_SCRIPT_LANGUAGES[..language_count] {
            for word in self.split_words(text, language) {
                // The stop words of the latest analyzer apply to all.
                let words = (latest_params.iter().chain([self])).map_while(|params| {
                    params.analyze_word(word.clone(), Some(MAX_WORD_LENGTH), true)
                });
                for token in words.filter_map(|word| self.find_longest_token(word)) {
                    visit_token(&token)?;
                }
            }
        }
        Ok(())
    }

    /// Returns `phrase` without its stop words, if `tokenize_query` would require them. A phrase
    /// ignores them, and no document has them.
    pub(crate) fn remove_required_stop_words(&self, phrase: &str) -> Option<String> {
        (self.tokenizer == Tokenizer::Prefix && self.analysis.is_some()).then(|| {
            let max_length = self.get_max_word_length();
            (self.split_words(phrase, ARABIC_SCRIPT_LANGUAGES[0]))
                .filter(|word| self.analyze_word(word.clone(), max_length, true).is_some())
                .join(" ")
        })
    }

    pub(crate) fn ends_with_stop_word(&self, phrase: &str) -> bool {
        let last_word = self.split_words(phrase, ARABIC_SCRIPT_LANGUAGES[0]).last();
        last_word.is_some_and(|word| {
            (self.analyze_word(word, self.get_max_word_length(), true)).is_none()
        })
    }

    fn is_multilingual(&self) -> bool {
        (self.analysis.as_ref()).is_some_and(|analysis| analysis.is_multilingual)
    }

    pub fn is_scored(&self) -> bool {
        (self.analysis.as_ref()).is_some_and(|analysis| analysis.is_scored)
    }

    pub fn has_token_pairs(&self) -> bool {
        (self.analysis.as_ref()).is_some_and(|analysis| analysis.has_token_pairs)
    }

    /// Whether consecutive words of `document` have the tokens of `phrase`.
    /// Memory is bounded by `phrase` and the longest word, not by the length of `document`.
    pub(crate) fn compile_phrase(&self, phrase: &str, mode: TextMode) -> impl Fn(&str) -> bool {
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

    /// Returns the tokens that a phrase is compared with, in order.
    pub fn iterate_longest_tokens<'a>(&self, text: &'a str) -> impl Iterator<Item = Cow<'a, str>> {
        let words = self.iterate_words(text, self.get_max_word_length(), true);
        words.filter_map(|word| self.find_longest_token(word))
    }

    fn find_longest_token<'a>(&self, word: Cow<'a, str>) -> Option<Cow<'a, str>> {
        match self.tokenizer {
            Tokenizer::Prefix => {
                (self.iterate_prefixes(&word).last()).map(|prefix| prefix.to_owned().into())
            }
            Tokenizer::Word | Tokenizer::Whitespace => self
                .is_length_accepted(word.chars().count())
                .then_some(word),
        }
    }

    fn get_max_word_length(&self) -> Option<usize> {
        (self.analysis.as_ref()?.stemmer_language).map(|_| MAX_WORD_LENGTH)
    }

    fn iterate_words<'a>(
        &self,
        text: &'a str,
        max_length: Option<usize>,
        drops_stop_words: bool,
    ) -> impl Iterator<Item = Cow<'a, str>> {
        (self.split_words(text, ARABIC_SCRIPT_LANGUAGES[0]))
            .filter_map(move |word| self.analyze_word(word, max_length, drops_stop_words))
    }

    /// Cuts, folds, lowercases, filters and stems `word`.
    fn analyze_word<'a>(
        &self,
        mut word: Cow<'a, str>,
        max_length: Option<usize>,
        drops_stop_words: bool,
    ) -> Option<Cow<'a, str>> {
        let analysis = self.analysis.as_deref();
        if let Some(length) = max_length.filter(|&length| word.len() > length) {
            word = word.chars().take(length).collect();
        }
        if let Some(analysis) = analysis {
            word = analysis.fold_word(word);
        }
        if self.lowercase {
            word = word.to_lowercase().into();
        }
        match analysis {
            _ if word.is_empty() => None,
            None => Some(word),
            Some(analysis) if drops_stop_words && analysis.is_stop_word(&word) => None,
            Some(analysis) => Some(analysis.stem_word(word)),
        }
    }

    fn split_words<'a>(
        &self,
        text: &'a str,
        arabic_script_language: &'static [charabia::Language],
    ) -> impl Iterator<Item = Cow<'a, str>> {
        if self.is_multilingual() {
            return Either::Left(segment_words(text, arabic_script_language));
        }
        let words = text.split(|character: char| match self.tokenizer {
            Tokenizer::Whitespace => character.is_whitespace(),
            Tokenizer::Word | Tokenizer::Prefix => !character.is_alphanumeric(),
        });
        Either::Right(words.filter(|word| !word.is_empty()).map(Cow::Borrowed))
    }

    fn iterate_prefixes<'a>(&self, word: &'a str) -> impl Iterator<Item = &'a str> {
        (1..=MAX_PREFIX_LENGTH)
            .zip(word.char_indices())
            .filter(move |(length, _)| self.is_length_accepted(*length))
            .map(|(_, (offset, character))| &word[..offset + character.len_utf8()])
    }

    fn is_length_accepted(&self, length: usize) -> bool {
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
