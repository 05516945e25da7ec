//! The REST client of the operator commands.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use liveshard_api::read_pem_file;
use liveshard_model::RESERVED_KEY;
use liveshard_runtime::Backoff;
use reqwest::{
    Certificate, Client, Method, RequestBuilder, StatusCode, Url, header::AUTHORIZATION,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{arguments::validate_secret, terminal::escape_text};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the server's own timeouts, whose errors name the cause.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
const REQUEST_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(4));

/// The options that every operator command shares.
#[derive(clap::Args)]
pub struct ClientOptions {
    /// REST address of any running node
    #[arg(
        long,
        global = true,
        env = "LIVESHARD_URL",
        default_value = "http://127.0.0.1:6333"
    )]
    url: Url,
    /// API key of the cluster
    #[arg(long, global = true, value_name = "KEY", allow_hyphen_values = true)]
    #[arg(env = "LIVESHARD_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// Certificates in PEM format to trust for an https:// --url, instead of the system's
    #[arg(long, global = true, value_name = "FILE", env = "LIVESHARD_CA_CERT")]
    ca_cert: Option<PathBuf>,
}

impl ClientOptions {
    pub fn run_command(self, command: impl AsyncFnOnce(RestClient) -> Result<()>) -> Result<()> {
        let client = RestClient::new(self.url, self.api_key, self.ca_cert)?;
        tokio::runtime::Runtime::new()?.block_on(command(client))
    }
}

#[derive(Clone)]
pub struct RestClient {
    client: Client,
    base_url: Url,
}

impl RestClient {
    pub fn new(
        base_url: Url,
        api_key: Option<String>,
        ca_cert_path: Option<PathBuf>,
    ) -> Result<Self> {
        let mut builder = Client::builder();
        if let Some(key) = api_key {
            let origin = base_url.origin().ascii_serialization();
            validate_secret(&key).with_context(|| format!("invalid API key for {origin}"))?;
            let value = format!("Bearer {key}")
                .parse()
                .context("the API key has a character that HTTP headers do not allow")?;
            builder = builder.default_headers([(AUTHORIZATION, value)].into_iter().collect());
        }
        if let Some(path) = &ca_cert_path {
            let content = read_pem_file(path)
                .with_context(|| format!("cannot read the CA certificate {path:?}"))?;
            let certificates = Certificate::from_pem_bundle(&content).unwrap_or_default();
            ensure!(
                !certificates.is_empty(),
                "cannot load the CA certificate {path:?}: expected PEM format, as ASCII or UTF-8"
            );
            builder = builder.tls_certs_only(certificates);
        } else if base_url.scheme() == "http" {
            // The system may have no certificates.
            builder = builder.tls_certs_only([]);
        }
        let client = builder
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(RESPONSE_TIMEOUT)
            .build()?;
        Ok(Self { client, base_url })
    }

    /// Returns a client of another server, with the same API key and certificates.
    pub fn with_base_url(&self, base_url: Url) -> Self {
        Self {
            client: self.client.clone(),
            base_url,
        }
    }

    /// The scheme, host and port, without any credentials of the URL.
    pub fn get_origin(&self) -> String {
        self.base_url.origin().ascii_serialization()
    }

    /// Escapes `path_segments` and `query_pairs`.
    pub fn build_request(
        &self,
        method: Method,
        path_segments: &[&str],
        query_pairs: &[(&str, String)],
    ) -> Result<RequestBuilder> {
        let mut url = self.base_url.clone();
        url.path_segments_mut()
            .map_err(|()| anyhow!("--url is invalid, expected http://HOST:PORT"))?
            .pop_if_empty()
            .extend(path_segments);
        url.query_pairs_mut().extend_pairs(query_pairs);
        Ok(self.client.request(method, url))
    }

    /// Returns the `result` field of the response, or fails with the server's error message.
    pub async fn send_request<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        self.fetch_body(request).await.map(Envelope::into_result)
    }

    async fn fetch_body<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let describe_failure = || format!("no response from {}", self.get_origin());
        let response = request.send().await.with_context(describe_failure)?;
        let status = response.status();
        let content = response.bytes().await.with_context(describe_failure)?;
        if !status.is_success() {
            let body: Value = serde_json::from_slice(&content).unwrap_or_default();
            let message = escape_text(
                body["status"]["error"]
                    .as_str()
                    .unwrap_or("the request failed"),
            );
            return Err(ServerError { status, message }.into());
        }
        parse_response(&content)
            .with_context(|| format!("cannot parse the response of {}", self.get_origin()))
    }

    /// Like `send_request`, but retries after a connection error or a temporary refusal.
    pub async fn send_idempotent_request<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T> {
        self.send_with_retries(request, is_temporary)
            .await
            .map(Envelope::into_result)
    }

    /// Like `send_request`, but retries while the server, which may be starting, does not listen.
    pub async fn send_request_once_connected<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T> {
        self.send_with_retries(request, |error| {
            error.downcast_ref().is_some_and(reqwest::Error::is_connect)
        })
        .await
        .map(Envelope::into_result)
    }

    async fn send_with_retries<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        is_retryable: fn(&anyhow::Error) -> bool,
    ) -> Result<T> {
        let send_attempt = || async {
            let attempt = request.try_clone().context("cannot build the request")?;
            self.fetch_body(attempt).await
        };
        REQUEST_BACKOFF
            .retry_operation(send_attempt, is_retryable)
            .await
    }

    pub async fn fetch_resource<T: DeserializeOwned>(&self, path_segments: &[&str]) -> Result<T> {
        self.send_idempotent_request(self.build_request(Method::GET, path_segments, &[])?)
            .await
    }

    /// Distinguishes liveshard from Qdrant, which has the same protocol and default address.
    pub async fn is_liveshard(&self) -> Result<bool> {
        let request = self.build_request(Method::GET, &[""], &[])?;
        let body: Value = self.send_with_retries(request, is_temporary).await?;
        Ok(body["liveshard_version"].is_string())
    }

    pub async fn has_collection(&self, name: &str) -> Result<bool> {
        let result: Value = self
            .fetch_resource(&["collections", name, "exists"])
            .await?;
        Ok(result["exists"] == true)
    }
}

/// `serde_json` replaces an object that starts with `RESERVED_KEY` by the JSON text of its value. With
/// a prefix, the key is parsed like any other, and liveshard's validation still refuses it.
fn parse_response<T: DeserializeOwned>(content: &[u8]) -> Result<T> {
    let [object_start, replacement] = ["", "_"].map(|prefix| format!("{{\"{prefix}{RESERVED_KEY}"));
    Ok(serde_json::from_str(
        &str::from_utf8(content)?.replace(&object_start, &replacement),
    )?)
}

#[derive(Deserialize)]
struct Envelope<T> {
    result: T,
}

impl<T> Envelope<T> {
    fn into_result(self) -> T {
        self.result
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{message} ({status})")]
pub struct ServerError {
    pub status: StatusCode,
    pub message: String,
}

pub fn is_temporary(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<ServerError>() {
        // Qdrant's error for a replica that has timed out or is unreachable.
        Some(error) if error.status == 500 => error.message.contains("read operations failed"),
        Some(error) => matches!(error.status.as_u16(), 408 | 429 | 502..=504),
        None => error.is::<reqwest::Error>(),
    }
}
