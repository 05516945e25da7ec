//! Both servers on ephemeral loopback ports, with clients.

use std::{io, sync::Arc};

use liveshard_api::{Server, ServerOptions, serve_grpc, serve_rest};
use liveshard_runtime::Runtime;
use qdrant_client::qdrant::{collections_client::CollectionsClient, points_client::PointsClient};
use serde_json::Value;
use tokio::{net::TcpListener, task::JoinSet};
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

use crate::recording_service::{Call, RecordingService};

pub struct Harness {
    pub service: Arc<RecordingService>,
    pub server: Arc<Server>,
    pub runtime: Runtime,
    pub channel: Channel,
    pub points: PointsClient<Channel>,
    pub collections: CollectionsClient<Channel>,
    pub shutdown: CancellationToken,
    pub servers: JoinSet<io::Result<()>>,
    pub rest_url: String,
    pub grpc_url: String,
    pub http_client: reqwest::Client,
}

impl Harness {
    pub async fn new() -> Self {
        Self::from_options(ServerOptions::default()).await
    }

    pub async fn from_options(options: ServerOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self::from_runtime(Runtime::from_host(directory.path()).unwrap(), options).await
    }

    pub async fn from_runtime(runtime: Runtime, options: ServerOptions) -> Self {
        let server = Server::new(runtime.clone(), options);
        let rest_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let grpc_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let rest_url = format!("http://{}", rest_listener.local_addr().unwrap());
        let grpc_url = format!("http://{}", grpc_listener.local_addr().unwrap());
        let service = Arc::new(RecordingService::default());
        let shutdown = CancellationToken::new();
        let mut servers = JoinSet::new();
        servers.spawn(serve_rest(
            rest_listener,
            service.clone(),
            server.clone(),
            shutdown.clone(),
        ));
        servers.spawn(serve_grpc(
            grpc_listener,
            service.clone(),
            server.clone(),
            shutdown.clone(),
        ));
        let channel = Channel::from_shared(grpc_url.clone())
            .unwrap()
            .connect_lazy();
        Self {
            service,
            server,
            runtime,
            points: PointsClient::new(channel.clone()),
            collections: CollectionsClient::new(channel.clone()),
            channel,
            shutdown,
            servers,
            rest_url,
            grpc_url,
            http_client: reqwest::Client::builder()
                .no_proxy()
                .no_gzip()
                .build()
                .unwrap(),
        }
    }

    /// `route` is a method and a path. A leading `C` in the path stands for `/collections/c`.
    pub fn build_request(&self, route: &str) -> reqwest::RequestBuilder {
        let route = route.replace(" C", " /collections/c");
        let (method, path) = route.split_once(' ').unwrap();
        self.http_client
            .request(method.parse().unwrap(), format!("{}{path}", self.rest_url))
    }

    /// Sends no `Content-Type`, which is optional.
    pub async fn send_request(&self, route: &str, body: impl ToString) -> (u16, Value) {
        let response = self
            .build_request(route)
            .body(body.to_string())
            .send()
            .await
            .unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    pub async fn fetch_result(&self, route: &str, body: impl ToString) -> Value {
        let (status, mut envelope) = self.send_request(route, body).await;
        assert_eq!(status, 200, "{route}: {envelope}");
        assert_eq!(envelope["status"], "ok");
        assert!(envelope["time"].is_f64());
        envelope["result"].take()
    }

    /// Returns the last service call of a successful request.
    pub async fn record_request(&self, route: &str, body: impl ToString) -> Call {
        self.fetch_result(route, body).await;
        self.take_call()
    }

    pub fn take_call(&self) -> Call {
        std::mem::take(&mut *self.service.calls.lock())
            .pop()
            .unwrap()
    }

    /// Asserts a 400 response that contains `expected_text`, and that the service was not called.
    pub async fn assert_rejection(&self, route: &str, body: impl ToString, expected_text: &str) {
        self.service.calls.lock().clear();
        let (status, envelope) = self.send_request(route, body).await;
        assert_eq!(
            status, 400,
            "{route}, expected {expected_text:?}: {envelope}"
        );
        let text = envelope["status"]["error"].as_str().unwrap();
        assert!(
            text.contains(expected_text),
            "expected {expected_text:?} in {text:?}"
        );
        assert_eq!(*self.service.calls.lock(), []);
    }
}

#[track_caller]
pub fn assert_status<T: std::fmt::Debug>(
    result: tonic::Result<T>,
    code: tonic::Code,
    expected_text: &str,
) {
    let status = result.unwrap_err();
    assert_eq!(status.code(), code, "{status}");
    assert!(status.message().contains(expected_text), "{status}");
}
