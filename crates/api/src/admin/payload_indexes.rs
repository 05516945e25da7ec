//! Payload index schemas. `FieldSchema::tuning` holds the JSON form of the index parameters, or an
//! empty object if the client gave only a type.

use liveshard_model::{
    Error, FieldSchema, FieldType, JsonPath, Language, Result, Service, TextAnalysis, TextParams,
    Tokenizer, TuningParams,
};
use qdrant_client::qdrant::{
    self as proto, payload_index_params::IndexParams, stemming_algorithm::StemmingParams,
};
use serde_json::{Value, json};

use super::{
    json_form::{JsonEnum, JsonForm, build_object, build_type_error, map_messages},
    json_messages::MEMORY,
    tuning::{decode_tuning, encode_tuning},
};
use crate::errors::{build_unsupported_error, reject_feature, require_field};
use crate::strict_mode::{Request, admit_request};

pub const FIELD_TYPE: &[&str] = &[
    "keyword", "integer", "float", "geo", "text", "bool", "datetime", "uuid",
];
const TOKENIZER: &[&str] = &["", "prefix", "whitespace", "word", "multilingual", "code"];

map_messages! {
    proto::KeywordIndexParams { is_tenant, on_disk, enable_hnsw, memory in MEMORY, nested }
    proto::IntegerIndexParams {
        lookup, range, is_principal, on_disk, enable_hnsw, memory in MEMORY, nested,
    }
    proto::FloatIndexParams { is_principal, on_disk, enable_hnsw, memory in MEMORY, nested }
    proto::GeoIndexParams { on_disk, enable_hnsw, memory in MEMORY, nested }
    proto::TextIndexParams {
        tokenizer in TOKENIZER, lowercase, min_token_len, max_token_len, ascii_folding,
        phrase_matching, stopwords, stemmer, on_disk, enable_hnsw, memory in MEMORY, nested,
    }
    proto::BoolIndexParams { on_disk, enable_hnsw, memory in MEMORY, nested }
    proto::DatetimeIndexParams { is_principal, on_disk, enable_hnsw, memory in MEMORY, nested }
    proto::UuidIndexParams { is_tenant, on_disk, enable_hnsw, memory in MEMORY, nested }
}

fn get_field_type(params: &IndexParams) -> proto::FieldType {
    match params {
        IndexParams::KeywordIndexParams(_) => proto::FieldType::Keyword,
        IndexParams::IntegerIndexParams(_) => proto::FieldType::Integer,
        IndexParams::FloatIndexParams(_) => proto::FieldType::Float,
        IndexParams::GeoIndexParams(_) => proto::FieldType::Geo,
        IndexParams::TextIndexParams(_) => proto::FieldType::Text,
        IndexParams::BoolIndexParams(_) => proto::FieldType::Bool,
        IndexParams::DatetimeIndexParams(_) => proto::FieldType::Datetime,
        IndexParams::UuidIndexParams(_) => proto::FieldType::Uuid,
    }
}

fn add_default_tokenizer(mut params: Value) -> Value {
    if params["tokenizer"].is_null() {
        params["tokenizer"] = "word".into();
    }
    params
}

impl JsonForm for IndexParams {
    fn to_json(&self) -> Option<Value> {
        let mut json = match self {
            Self::KeywordIndexParams(params) => {
                let mut json = params.to_json()?;
                if params.prefix.is_some() {
                    json["prefix"] = true.into();
                }
                json
            }
            Self::IntegerIndexParams(params) => params.to_json()?,
            Self::FloatIndexParams(params) => params.to_json()?,
            Self::GeoIndexParams(params) => params.to_json()?,
            Self::TextIndexParams(params) => {
                let mut json = add_default_tokenizer(params.to_json()?);
                if params.scoring.is_some() {
                    json["scoring"] = json!({"type": "bm25"});
                }
                json
            }
            Self::BoolIndexParams(params) => params.to_json()?,
            Self::DatetimeIndexParams(params) => params.to_json()?,
            Self::UuidIndexParams(params) => params.to_json()?,
        };
        json["type"] = i32::from(get_field_type(self)).to_json_name(FIELD_TYPE)?;
        Some(json)
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        use proto::FieldType::*;

        let number = i32::from_json_name(&value["type"], &format!("{path}.type"), FIELD_TYPE)?;
        Ok(
            match number
                .try_into()
                .expect("FIELD_TYPE lists the variants of FieldType")
            {
                Keyword => Self::KeywordIndexParams(proto::KeywordIndexParams {
                    prefix: read_presence(&value["prefix"]),
                    ..JsonForm::from_json(value, path)?
                }),
                Integer => Self::IntegerIndexParams(JsonForm::from_json(value, path)?),
                Float => Self::FloatIndexParams(JsonForm::from_json(value, path)?),
                Geo => Self::GeoIndexParams(JsonForm::from_json(value, path)?),
                Text => Self::TextIndexParams(proto::TextIndexParams {
                    scoring: read_scoring(&value["scoring"], &format!("{path}.scoring"))?,
                    ..JsonForm::from_json(&add_default_tokenizer(value.clone()), path)?
                }),
                Bool => Self::BoolIndexParams(JsonForm::from_json(value, path)?),
                Datetime => Self::DatetimeIndexParams(JsonForm::from_json(value, path)?),
                Uuid => Self::UuidIndexParams(JsonForm::from_json(value, path)?),
            },
        )
    }
}

/// Returns an empty message if `option` is enabled, for options whose contents are never used.
fn read_presence<T: Default>(option: &Value) -> Option<T> {
    let is_disabled = option.is_null() || option == false || option["type"] == "none";
    (!is_disabled).then(T::default)
}

fn read_scoring(option: &Value, path: &str) -> Result<Option<proto::TextScoringParams>> {
    match option {
        Value::Null | Value::Bool(false) => Ok(None),
        _ if option == true || option["type"] == "bm25" => Ok(Some(Default::default())),
        _ => Err(build_type_error(
            option,
            path,
            r#"a boolean or {"type": "bm25"}"#,
        )),
    }
}

impl JsonForm for proto::StopwordsSet {
    /// Qdrant returns a single language as a string.
    fn to_json(&self) -> Option<Value> {
        if let ([language], []) = (&*self.languages, &*self.custom) {
            return language.to_json();
        }
        let lists = [("languages", &self.languages), ("custom", &self.custom)];
        Some(build_object(lists.map(|(key, list)| {
            (key, list.to_json().filter(|_| !list.is_empty()))
        })))
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        let read_list = |key| {
            Option::from_json(&value[key], &format!("{path}.{key}")).map(Option::unwrap_or_default)
        };
        let (languages, custom) = match value {
            Value::String(language) => (vec![language.clone()], Vec::new()),
            Value::Object(_) => (read_list("languages")?, read_list("custom")?),
            _ => return Err(build_type_error(value, path, "a language or an object")),
        };
        Ok(Self { languages, custom })
    }
}

impl JsonForm for proto::StemmingAlgorithm {
    fn to_json(&self) -> Option<Value> {
        Some(match self.stemming_params.as_ref()? {
            StemmingParams::Snowball(params) => {
                json!({"type": "snowball", "language": params.language})
            }
            StemmingParams::Disabled(_) => json!({"type": "none"}),
        })
    }

    fn from_json(value: &Value, path: &str) -> Result<Self> {
        let params = match i32::from_json_name(
            &value["type"],
            &format!("{path}.type"),
            &["none", "snowball"],
        )? {
            0 => StemmingParams::Disabled(Default::default()),
            _ => StemmingParams::Snowball(proto::SnowballParams {
                language: String::from_json(&value["language"], &format!("{path}.language"))?,
            }),
        };
        Ok(Self {
            stemming_params: Some(params),
        })
    }
}

pub async fn create_index(
    service: &dyn Service,
    request: proto::CreateFieldIndexCollection,
) -> Result<()> {
    let name = request.collection_name.clone();
    let (key, schema) = convert_index(request)?;
    set_index(service, &name, key, Some(schema)).await
}

pub async fn set_index(
    service: &dyn Service,
    name: &str,
    key: JsonPath,
    schema: Option<FieldSchema>,
) -> Result<()> {
    let _admission = match schema {
        Some(_) => Some(admit_request(service, name, Request::IndexCreation(&key)).await?),
        None => None,
    };
    service.set_payload_index(name, key, schema).await
}

pub fn convert_index(
    request: proto::CreateFieldIndexCollection,
) -> Result<(JsonPath, FieldSchema)> {
    let params = request
        .field_index_params
        .and_then(|params| params.index_params);
    let declared_type = request
        .field_type
        .and_then(|number| proto::FieldType::try_from(number).ok());
    let index_type = require_field(
        params.as_ref().map(get_field_type).or(declared_type),
        "field_type",
    )?;
    if let Some(declared_type) = declared_type.filter(|declared_type| *declared_type != index_type)
    {
        return Err(Error::InvalidInput(format!(
            "`field_type` is {declared_type:?}, but `field_index_params` is for {index_type:?}"
        )));
    }
    let is_nested = params
        .to_json()
        .is_some_and(|json| json.get("nested").is_some());
    reject_feature(is_nested, "`nested` in a payload index")?;

    let tuning = params
        .as_ref()
        .map(encode_tuning)
        .transpose()?
        .unwrap_or_default();
    let field_type = match index_type {
        proto::FieldType::Keyword => match params {
            Some(IndexParams::KeywordIndexParams(params)) if params.prefix.is_some() => {
                FieldType::PrefixKeyword
            }
            _ => FieldType::Keyword,
        },
        proto::FieldType::Integer => FieldType::Integer,
        proto::FieldType::Float => FieldType::Float,
        proto::FieldType::Bool => FieldType::Bool,
        proto::FieldType::Datetime => FieldType::Datetime,
        proto::FieldType::Uuid => FieldType::Uuid,
        proto::FieldType::Geo => FieldType::Geo,
        proto::FieldType::Text => FieldType::Text(convert_text_params(match params {
            Some(IndexParams::TextIndexParams(params)) => params,
            _ => proto::TextIndexParams::default(),
        })?),
    };
    Ok((
        request.field_name.parse()?,
        FieldSchema { field_type, tuning },
    ))
}

fn convert_text_params(params: proto::TextIndexParams) -> Result<TextParams> {
    let lowercase = params.lowercase.unwrap_or(true);
    let mut analysis = TextAnalysis {
        is_multilingual: params.tokenizer() == proto::TokenizerType::Multilingual,
        folds_to_ascii: params.ascii_folding == Some(true),
        is_scored: params.scoring.is_some(),
        has_token_pairs: params.phrase_matching()
            && params.tokenizer() != proto::TokenizerType::Prefix,
        ..Default::default()
    };
    if let Some(StemmingParams::Snowball(stemmer)) =
        params.stemmer.and_then(|stemmer| stemmer.stemming_params)
    {
        analysis.stemmer_language = Some(Language::from_stemmer_name(&stemmer.language)?);
    }
    if let Some(stop_words) = &params.stopwords {
        analysis.add_stop_words(&stop_words.languages, &stop_words.custom, lowercase)?;
    }
    let tokenizer = match params.tokenizer.try_into() {
        Ok(
            proto::TokenizerType::Unknown
            | proto::TokenizerType::Word
            | proto::TokenizerType::Multilingual,
        ) => Tokenizer::Word,
        Ok(proto::TokenizerType::Whitespace) => Tokenizer::Whitespace,
        Ok(proto::TokenizerType::Prefix) => Tokenizer::Prefix,
        _ => {
            return Err(build_unsupported_error(
                "a `tokenizer` other than word, whitespace, prefix and multilingual",
            ));
        }
    };
    Ok(TextParams {
        tokenizer,
        lowercase,
        min_token_length: params.min_token_len.map(|length| length as usize),
        max_token_length: params.max_token_len.map(|length| length as usize),
        analysis: analysis.into_option(),
    })
}

pub fn describe_index(schema: &FieldSchema, point_count: u64) -> Result<proto::PayloadSchemaInfo> {
    let data_type = match schema.field_type {
        FieldType::Keyword | FieldType::PrefixKeyword => proto::PayloadSchemaType::Keyword,
        FieldType::Integer => proto::PayloadSchemaType::Integer,
        FieldType::Float => proto::PayloadSchemaType::Float,
        FieldType::Bool => proto::PayloadSchemaType::Bool,
        FieldType::Datetime => proto::PayloadSchemaType::Datetime,
        FieldType::Uuid => proto::PayloadSchemaType::Uuid,
        FieldType::Geo => proto::PayloadSchemaType::Geo,
        FieldType::Text(_) => proto::PayloadSchemaType::Text,
    };
    let has_params = schema.tuning != TuningParams::default();
    let mut params: Option<proto::PayloadIndexParams> =
        (has_params.then(|| decode_tuning(&schema.tuning))).transpose()?;
    params.iter_mut().for_each(replace_language_codes);
    Ok(proto::PayloadSchemaInfo {
        data_type: data_type.into(),
        params,
        points: Some(point_count),
    })
}

/// Qdrant's clients parse only the names of languages.
pub fn replace_language_codes(params: &mut proto::PayloadIndexParams) {
    let Some(IndexParams::TextIndexParams(params)) = &mut params.index_params else {
        return;
    };
    let stemmer = (params.stemmer.as_mut()).and_then(|stemmer| stemmer.stemming_params.as_mut());
    let stemmer_language = match stemmer {
        Some(StemmingParams::Snowball(stemmer)) => Some(&mut stemmer.language),
        _ => None,
    };
    let stop_word_languages = (params.stopwords.iter_mut()).flat_map(|set| &mut set.languages);
    for name in stop_word_languages.chain(stemmer_language) {
        if let Ok(language) = name.parse::<Language>() {
            *name = language.get_name().into();
        }
    }
}
