//! The `options` of a document.

use std::sync::Arc;

use liveshard_model::{Error, JsonObject, Language, Result, TextAnalysis, TextParams, Tokenizer};
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
#[serde(default)]
pub(crate) struct Options {
    pub k: f64,
    pub b: f64,
    pub avg_len: f64,
    pub tokenizer: String,
    /// Selects the default `stopwords` and `stemmer`.
    pub language: String,
    pub lowercase: bool,
    pub ascii_folding: bool,
    pub stopwords: Option<StopWords>,
    pub stemmer: Option<StemmerOptions>,
    pub min_token_len: usize,
    pub max_token_len: usize,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "a language, or an object with `languages` and `custom`"
)]
pub(crate) enum StopWords {
    Language(String),
    Lists {
        languages: Option<Vec<String>>,
        custom: Option<Vec<String>>,
    },
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum StemmerOptions {
    Snowball { language: String },
    None,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            k: 1.2,
            b: 0.75,
            avg_len: 256.0,
            tokenizer: "word".into(),
            language: "english".into(),
            lowercase: true,
            ascii_folding: false,
            stopwords: None,
            stemmer: None,
            min_token_len: 0,
            max_token_len: usize::MAX,
        }
    }
}

impl Options {
    pub fn from_json(mut object: JsonObject) -> Result<Self> {
        object.retain(|_, value| !value.is_null());
        let options: Self = serde_path_to_error::deserialize(Value::Object(object))
            .map_err(|error| Error::InvalidInput(format!("invalid BM25 option: {error}")))?;
        let Self { k, b, avg_len, .. } = options;
        for (name, value, is_valid, expected) in [
            ("k", k, k >= 0.0, "at least 0"),
            ("b", b, (0.0..=1.0).contains(&b), "from 0 to 1"),
            ("avg_len", avg_len, avg_len > 0.0, "above 0"),
        ] {
            if !is_valid {
                return Err(Error::InvalidInput(format!(
                    "the BM25 option `{name}` must be {expected}, got {value}"
                )));
            }
        }
        Ok(options)
    }

    pub fn to_text_params(&self) -> Result<TextParams> {
        let tokenizer = match &*self.tokenizer {
            "word" | "multilingual" => Tokenizer::Word,
            "whitespace" => Tokenizer::Whitespace,
            name => {
                return Err(Error::Unsupported(format!(
                    "liveshard does not support a BM25 `tokenizer` other than word, whitespace and multilingual, got {name:?}"
                )));
            }
        };
        // A default that the request overrides is never looked up.
        let find_default = || {
            (self.language != "none")
                .then(|| self.language.parse())
                .transpose()
        };
        let mut analysis = TextAnalysis {
            is_multilingual: self.tokenizer == "multilingual",
            folds_to_ascii: self.ascii_folding,
            stemmer_language: match &self.stemmer {
                None => find_default()?,
                Some(StemmerOptions::None) => None,
                Some(StemmerOptions::Snowball { language }) => {
                    Some(Language::from_stemmer_name(language)?)
                }
            },
            ..Default::default()
        };
        match &self.stopwords {
            None => analysis.stop_word_languages.extend(find_default()?),
            Some(StopWords::Language(name)) => {
                analysis.add_stop_words([name], [], self.lowercase)?
            }
            Some(StopWords::Lists { languages, custom }) => analysis.add_stop_words(
                languages.iter().flatten(),
                custom.iter().flatten(),
                self.lowercase,
            )?,
        }
        Ok(TextParams {
            tokenizer,
            lowercase: self.lowercase,
            min_token_length: Some(self.min_token_len),
            max_token_length: Some(self.max_token_len),
            analysis: Some(Arc::new(analysis)),
        })
    }
}
