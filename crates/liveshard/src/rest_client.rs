//! The REST client of the operator commands.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use reqwest::{Certificate, Client, Method, RequestBuilder, Url, header::AUTHORIZATION};
use serde_json::Value;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the server's own timeouts, whose errors name the cause.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);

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
        let mut builder = Client::builder();
        if let Some(key) = &self.api_key {
            let value = format!("Bearer {key}")
                .parse()
                .context("invalid --api-key")?;
            builder = builder.default_headers([(AUTHORIZATION, value)].into_iter().collect());
        }
        if let Some(path) = &self.ca_cert {
            let content =
                std::fs::read(path).with_context(|| format!("cannot read --ca-cert {path:?}"))?;
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(&content)?);
        }
        let client = builder
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(RESPONSE_TIMEOUT)
            .build()?;
        let executor = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        executor.block_on(command(RestClient {
            client,
            base_url: self.url,
        }))
    }
}

pub struct RestClient {
    client: Client,
    base_url: Url,
}

impl RestClient {
    /// Escapes `path_segments` and `query_pairs`.
    pub fn build_request(
        &self,
        method: Method,
        path_segments: &[&str],
        query_pairs: &[(&str, String)],
    ) -> Result<RequestBuilder> {
        let mut url = self.base_url.clone();
        url.path_segments_mut()
            .map_err(|()| anyhow!("--url is {}, expected http://HOST:PORT", self.base_url))?
            .pop_if_empty()
            .extend(path_segments);
        url.query_pairs_mut().extend_pairs(query_pairs);
        Ok(self.client.request(method, url))
    }

    /// Returns the `result` field of the response, or fails with the server's error message.
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Value> {
        let base_url = &self.base_url;
        let response = request
            .send()
            .await
            .with_context(|| format!("no response from --url {base_url}"))?;
        let status = response.status();
        let body: Value = response
            .json()
            .await
            .with_context(|| format!("{base_url} answered {status} without a JSON body"))?;
        if !status.is_success() {
            let message = body["status"]["error"].as_str();
            bail!("{} ({status})", message.unwrap_or("the request failed"));
        }
        Ok(body["result"].clone())
    }
}
