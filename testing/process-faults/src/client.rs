//! REST requests to one node, without retries.

use std::{sync::Arc, time::Duration};

use reqwest::{Method, StatusCode};
use serde_json::Value;
use tokio::sync::{RwLock, RwLockWriteGuard};

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error("not connected")]
    NotConnected,
    #[error("no response")]
    NoResponse,
    #[error("status {0}: {1}")]
    Status(StatusCode, Value),
}

pub type Response = Result<Value, RequestError>;

#[derive(Clone)]
pub struct NodeClient {
    pub url: String,
    http: reqwest::Client,
    timeout: Duration,
    /// Each request in flight holds a read guard.
    suspension_lock: Arc<RwLock<()>>,
}

impl NodeClient {
    pub fn new(url: String) -> reqwest::Result<Self> {
        Ok(Self {
            url,
            http: reqwest::Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .build()?,
            timeout: Duration::from_secs(5),
            suspension_lock: Arc::default(),
        })
    }

    /// Returns a client for requests that process many points.
    pub fn with_long_timeout(&self) -> Self {
        Self {
            timeout: Duration::from_secs(30),
            ..self.clone()
        }
    }

    /// Waits for the requests in flight, and delays later ones until the guard is dropped. The node
    /// then has no clients, as after its removal from a load balancer.
    pub async fn suspend_requests(&self) -> RwLockWriteGuard<'_, ()> {
        self.suspension_lock.write().await
    }

    pub async fn get_result(&self, path: &str) -> Response {
        self.send_request(Method::GET, path, &Value::Null).await
    }

    /// Returns the `result` field of the response. A null `body` is omitted.
    pub async fn send_request(&self, method: Method, path: &str, body: &Value) -> Response {
        let _guard = self.suspension_lock.read().await;
        let mut request = self.http.request(method, format!("{}{path}", self.url));
        if !body.is_null() {
            request = request.json(body);
        }
        let convert_error = |error: reqwest::Error| match error.is_connect() {
            true => RequestError::NotConnected,
            false => RequestError::NoResponse,
        };
        let response = request.timeout(self.timeout).send().await;
        let response = response.map_err(convert_error)?;
        let status = response.status();
        let mut body: Value = response.json().await.map_err(convert_error)?;
        match status.is_success() {
            true => Ok(body["result"].take()),
            false => Err(RequestError::Status(status, body["status"].take())),
        }
    }
}
