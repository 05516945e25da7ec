//! Opens the object store that `--backup-store` names.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use liveshard_node::BackupStore;
use liveshard_runtime::Backoff;
use object_store::{
    ClientConfigKey, ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
    path::Path,
    prefix::PrefixStore,
};

use crate::directory_store::DirectoryStore;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Applies to the wait for a response, which includes the upload of one part, and then to each
/// read of its body. An archive in the store is one response of unlimited duration.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Below the response timeout of the commands, so that they print the store's error.
const RETRY_TIMEOUT: Duration = Duration::from_secs(100);

/// The default connector follows redirects, to hosts that the operator did not configure (F25).
#[derive(Debug)]
struct NonRedirectingConnector {
    has_http_endpoint: bool,
}

impl HttpConnector for NonRedirectingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // Each credential provider has its own value.
        let allow_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let is_http_allowed = allow_http.as_deref() == Some("true");
        let mut builder = reqwest::Client::builder();
        if self.has_http_endpoint && is_http_allowed {
            // The system may have no certificates.
            builder = builder.tls_certs_only([]);
        }
        let client = builder
            .redirect(reqwest::redirect::Policy::none())
            .https_only(!is_http_allowed)
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(READ_TIMEOUT)
            .http1_only()
            .build()
            .map_err(|error| object_store::Error::Generic {
                store: "S3",
                source: error.into(),
            })?;
        Ok(HttpClient::new(RetryingClient {
            client: HttpClient::new(client),
            has_received_response: AtomicBool::new(false),
        }))
    }
}

/// Outlasts an outage of the store. `RetryConfig` would take as long to report a wrong endpoint.
#[derive(Debug)]
struct RetryingClient {
    client: HttpClient,
    has_received_response: AtomicBool,
}

#[async_trait]
impl HttpService for RetryingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut backoff = Backoff::for_bulk_io().with_timeout(RETRY_TIMEOUT);
        loop {
            let (result, is_transient) = self.send_request(request.clone()).await;
            if !is_transient || backoff.is_expired() {
                return result;
            }
            drop(result);
            backoff.wait_for_retry().await;
        }
    }
}

impl RetryingClient {
    /// Also returns whether the result is a transient failure. It reads the body of a listing, because
    /// `object_store` resumes only the body of an object.
    async fn send_request(&self, request: HttpRequest) -> (Result<HttpResponse, HttpError>, bool) {
        let is_listing = (request.uri().query()).is_some_and(|query| query.contains("list-type="));
        let result = self.client.execute(request).await;
        let is_reachable = self.has_received_response.fetch_or(result.is_ok(), Relaxed);
        let response = match result {
            Ok(response) => response,
            Err(error) => {
                let is_transient = is_reachable && error.kind() != HttpErrorKind::Decode;
                return (Err(error), is_transient);
            }
        };
        let status = response.status().as_u16();
        if status != 400 && !(status == 200 && is_listing) {
            return (Ok(response), matches!(status, 429 | 500 | 502..=504));
        }
        let (head, body) = response.into_parts();
        match body.bytes().await {
            Ok(body) => {
                let is_timeout = status == 400
                    && String::from_utf8_lossy(&body).contains("<Code>RequestTimeout</Code>");
                (Ok(HttpResponse::from_parts(head, body.into())), is_timeout)
            }
            Err(error) => (Err(error), true),
        }
    }
}

/// By default, the scheme of the endpoint decides.
fn is_http_allowed() -> Result<bool> {
    let value = std::env::var("AWS_ALLOW_HTTP").unwrap_or_default();
    match value.to_lowercase().as_str() {
        "" | "true" | "1" | "on" | "yes" | "y" => Ok(true),
        "false" | "0" | "off" | "no" | "n" => Ok(false),
        _ => bail!("AWS_ALLOW_HTTP is invalid, expected true or false"),
    }
}

fn open_bucket(bucket: &str) -> Result<AmazonS3> {
    let (builder, is_http_allowed) = (AmazonS3Builder::from_env(), is_http_allowed()?);
    let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| builder.get_config_value(key))
        .unwrap_or_default();
    let has_http_endpoint = endpoint.starts_with("http://");
    ensure!(
        is_http_allowed || !has_http_endpoint,
        "the S3 endpoint is {endpoint}, but AWS_ALLOW_HTTP is false"
    );
    Ok(builder
        .with_bucket_name(bucket)
        .with_allow_http(is_http_allowed)
        .with_http_connector(NonRedirectingConnector { has_http_endpoint })
        .with_retry(RetryConfig {
            retry_timeout: RETRY_TIMEOUT,
            ..RetryConfig::default()
        })
        .build()?)
}

/// `location` is `s3://BUCKET[/PREFIX]`, `file://DIR` or `DIR`. Sends no request.
pub fn open_backup_store(location: &str) -> Result<BackupStore> {
    if let Some(path) = location.strip_prefix("s3://") {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        return Ok(BackupStore::new(
            Arc::new(PrefixStore::new(open_bucket(bucket)?, Path::parse(prefix)?)),
            location,
        ));
    }
    let directory = location.strip_prefix("file://").unwrap_or(location);
    ensure!(
        !directory.contains("://"),
        "expected a directory or s3://BUCKET[/PREFIX]"
    );
    let directory = std::path::absolute(directory)?;
    Ok(BackupStore::new(
        Arc::new(DirectoryStore::open_directory(&directory)?),
        &format!("file://{}", directory.display()),
    ))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use object_store::client::HttpRequestBody;
    use reqwest::StatusCode;
    use tokio::time::Instant;

    use super::*;

    #[derive(Debug)]
    struct MockStore {
        outage_end_time: Instant,
        /// `None` refuses the connection.
        outage_status: Option<StatusCode>,
    }

    #[async_trait]
    impl HttpService for MockStore {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let mut response = HttpResponse::new(String::new().into());
            if Instant::now() < self.outage_end_time {
                let cause = std::io::Error::from(std::io::ErrorKind::ConnectionRefused);
                *response.status_mut() =
                    (self.outage_status).ok_or(HttpError::new(HttpErrorKind::Connect, cause))?;
            }
            Ok(response)
        }
    }

    /// A path above `PATH_MAX` makes `stat` fail for an entry that `readdir` returns.
    #[tokio::test]
    async fn directory_listing_fails_if_the_metadata_of_an_entry_is_unreadable() {
        let directory = tempfile::tempdir().unwrap();
        let (mut store_path, plans_path) =
            (directory.path().to_owned(), directory.path().join("plans"));
        while store_path.as_os_str().len() < 3900 {
            store_path.push("d".repeat(100));
        }
        let store = open_backup_store(store_path.to_str().unwrap()).unwrap();
        assert_eq!(store.list_backups().await, Ok(Vec::new()));

        std::fs::create_dir(&plans_path).unwrap();
        std::fs::write(plans_path.join("p".repeat(250)), "").unwrap();
        std::fs::rename(plans_path, store_path.join("plans")).unwrap();
        store.list_backups().await.unwrap_err();
    }

    /// Fails all requests before the given time with an error of the given kind.
    #[derive(Debug)]
    struct FailingConnection(Instant, HttpErrorKind);

    #[async_trait]
    impl HttpService for FailingConnection {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            match Instant::now() < self.0 {
                true => Err(HttpError::new(self.1, std::io::Error::other("no backend"))),
                false => Ok(HttpResponse::new(String::new().into())),
            }
        }
    }

    #[tokio::test]
    async fn listing_is_repeated_after_an_interrupted_body_or_a_request_timeout() {
        let timeout_body = "<Error><Code>RequestTimeout</Code></Error>";
        for (first_response, expected_body) in [
            ((200, "partial", 100), "complete"),
            ((400, timeout_body, timeout_body.len()), "complete"),
            ((400, "invalid", 7), "invalid"),
        ] {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let uri = format!("http://{}/?list-type=2", listener.local_addr().unwrap());
            std::thread::spawn(move || {
                for (status, body, length) in [first_response, (200, "complete", 8)] {
                    let (mut stream, _) = listener.accept().unwrap();
                    BufReader::new(&stream)
                        .lines()
                        .find(|line| line.as_ref().unwrap().is_empty());
                    let head = format!(
                        "HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {length}"
                    );
                    write!(stream, "{head}\r\n\r\n{body}").unwrap();
                }
            });
            let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
            let client = RetryingClient {
                client: HttpClient::new(client.build().unwrap()),
                has_received_response: true.into(),
            };
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.uri_mut() = uri.parse().unwrap();
            let response = client.call(request).await.unwrap();
            assert_eq!(response.into_body().bytes().await.unwrap(), expected_body);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_outlast_closed_connections_and_timeouts() {
        for kind in [
            HttpErrorKind::Request,
            HttpErrorKind::Interrupted,
            HttpErrorKind::Timeout,
        ] {
            let outage_end_time = Instant::now() + Duration::from_secs(90);
            let client = RetryingClient {
                client: HttpClient::new(FailingConnection(outage_end_time, kind)),
                has_received_response: true.into(),
            };
            let request = HttpRequest::new(HttpRequestBody::empty());
            client.call(request).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_outlast_an_outage_but_report_a_wrong_configuration() {
        for (outage_status, outage_seconds, has_received_response, is_success_expected) in [
            (Some(StatusCode::SERVICE_UNAVAILABLE), 90, false, true),
            (Some(StatusCode::SERVICE_UNAVAILABLE), 120, true, false),
            (Some(StatusCode::FORBIDDEN), 1, true, false),
            (None, 90, true, true),
            (None, 1, false, false),
        ] {
            let outage_end_time = Instant::now() + Duration::from_secs(outage_seconds);
            let client = RetryingClient {
                client: HttpClient::new(MockStore {
                    outage_end_time,
                    outage_status,
                }),
                has_received_response: has_received_response.into(),
            };
            let result = client
                .call(HttpRequest::new(HttpRequestBody::empty()))
                .await;
            let is_success = result.is_ok_and(|response| response.status().is_success());
            assert_eq!(is_success, is_success_expected, "{client:?}");
        }
    }
}
