//! The input of a handler.

use std::{fmt::Display, str::FromStr, sync::Arc};

use axum::{
    body::Body,
    extract::{FromRequestParts, Query, RawPathParams, Request},
    http::Uri,
};
use futures::TryStreamExt;
use liveshard_model::{Error, MigrationToken, Result, Service};
use liveshard_runtime::request_scope::reserve_memory;
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;

use super::parsed_size::estimate_parsed_bytes;
use crate::{
    BYTE_ORDER_MARK,
    admin::json_form::JsonForm,
    client_context::ClientContext,
    errors::build_parse_error,
    requests::{check_unparsed_keys, run_conversion},
    server::Access,
};

/// Applies after decompression.
pub const MAX_BODY_BYTES: usize = 32 << 20;

/// An oversized body is read and discarded up to this size. A client that sends its whole request
/// before it reads would otherwise see a closed connection instead of the error.
pub const MAX_DISCARDED_BODY_BYTES: usize = 256 << 20;

/// A larger body is parsed on a blocking thread.
const MAX_INLINE_BODY_BYTES: usize = 128 << 10;

/// The limit of `serde_json`.
const MAX_JSON_DEPTH: usize = 127;

pub struct Call {
    pub service: Arc<dyn Service>,
    path_params: RawPathParams,
    uri: Uri,
    body: Vec<u8>,
}

impl Call {
    pub async fn from_request(service: Arc<dyn Service>, request: Request) -> Result<Self> {
        let (mut parts, body) = request.into_parts();
        let path_params = RawPathParams::from_request_parts(&mut parts, &())
            .await
            .map_err(|rejection| Error::InvalidInput(rejection.body_text()))?;
        let body = read_body(body).await?;
        let call = Self {
            service,
            path_params,
            uri: parts.uri,
            body,
        };
        if let Some(token) = call.parse_migration_token()? {
            ClientContext::read_current(|client| *client.migration_token.get_or_init(|| token))?;
        }
        Ok(call)
    }

    pub fn find_path_param(&self, name: &str) -> Option<&str> {
        let param = self.path_params.iter().find(|(key, _)| *key == name);
        param.map(|(_, text)| text)
    }

    pub fn get_path_param(&self, name: &str) -> &str {
        self.find_path_param(name)
            .expect("the route declares the parameter")
    }

    pub fn get_collection_name(&self) -> &str {
        self.get_path_param("name")
    }

    pub fn parse_path_param<T: FromStr<Err: Display>>(&self, name: &str) -> Result<T> {
        parse_param(name, self.get_path_param(name))
    }

    pub fn find_query_param(&self, name: &str) -> Result<Option<String>> {
        let Query(params) = Query::<Vec<(String, String)>>::try_from_uri(&self.uri)
            .map_err(|rejection| Error::InvalidInput(rejection.body_text()))?;
        let param = params.into_iter().find(|(key, _)| key == name);
        Ok(param.map(|(_, text)| text))
    }

    pub fn parse_query_param<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>> {
        (self.find_query_param(name)?)
            .map(|text| parse_param(name, &text))
            .transpose()
    }

    /// A token is no secret, since the metadata of its collection has it. Its use therefore requires
    /// the access that takes a lock.
    pub fn parse_migration_token(&self) -> Result<Option<MigrationToken>> {
        let token = self.parse_query_param("migration_token")?;
        if token.is_some() {
            ClientContext::read_current(|client| client.grant.check_access(Access::Manage, None))??;
        }
        Ok(token)
    }

    /// Parses a boolean query parameter that defaults to false.
    pub fn parse_flag(&self, name: &str) -> Result<bool> {
        self.find_query_param(name)?.map_or(Ok(false), |text| {
            parse_param(name, &text.to_ascii_lowercase())
        })
    }

    pub async fn parse_body<T: DeserializeOwned + Send + 'static>(&mut self) -> Result<T> {
        let body = std::mem::take(&mut self.body);
        reserve_memory(estimate_parsed_bytes(&body)).await?;
        run_conversion(body.len() > MAX_INLINE_BODY_BYTES, move || {
            parse_json(&body)
        })
        .await
    }

    /// Parses the body as the JSON form of a protobuf message.
    pub async fn parse_message<T: JsonForm>(&mut self) -> Result<T> {
        T::from_json(&self.parse_body().await?, "body")
    }
}

pub async fn read_body(body: Body) -> Result<Vec<u8>> {
    let mut chunks = body
        .into_data_stream()
        .map_err(|error| Error::InvalidInput(format!("cannot read the request body: {error}")));
    let mut content = Vec::new();
    let mut byte_count = 0;
    while byte_count <= MAX_DISCARDED_BODY_BYTES
        && let Some(chunk) = chunks.try_next().await?
    {
        byte_count += chunk.len();
        if byte_count <= MAX_BODY_BYTES {
            content.extend_from_slice(&chunk);
        }
    }
    if byte_count > MAX_BODY_BYTES {
        return Err(Error::InvalidInput(format!(
            "the request body has at least {byte_count} bytes, but the limit is {MAX_BODY_BYTES}"
        )));
    }
    Ok(content)
}

fn parse_param<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.parse()
        .map_err(|error| Error::InvalidInput(format!("invalid `{name}` {text:?}: {error}")))
}

pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let text = str::from_utf8(body)
        .map_err(|error| Error::InvalidInput(format!("invalid JSON body: {error}")))?;
    let text = text.trim_start_matches(BYTE_ORDER_MARK);
    check_unparsed_keys(text)?;
    serde_json::from_str(text).map_err(|error| {
        // Path tracking costs time per vector component, so only a failed parse uses it.
        let tracked =
            serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_str(text));
        let is_known = |segment: &Segment| !matches!(segment, Segment::Unknown);
        let description = match tracked {
            Err(tracked) if tracked.path().iter().any(is_known) => {
                format!("invalid JSON body at `{}`: {error}", tracked.path())
            }
            _ => format!("invalid JSON body: {error}"),
        };
        build_parse_error(description, MAX_JSON_DEPTH)
    })
}
