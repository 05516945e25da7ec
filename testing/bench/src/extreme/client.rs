//! Loads the datasets of extreme requests, sends the requests and classifies their outcomes.

use std::{collections::BTreeSet, sync::LazyLock, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use qdrant_client::qdrant::points_client::PointsClient;
use reqwest::{Method, RequestBuilder, header::ACCEPT_ENCODING};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tonic::{Code, transport::Channel};

use super::{ExtremeRequest, RequestKind, datasets::Dataset, requests::Message};

const REQUEST_TIMEOUT: Duration = Duration::from_mins(5);
/// How long the client of `RequestKind::UnreadScrolls` keeps a response without reading it.
const UNREAD_DURATION: Duration = Duration::from_secs(10);

/// Decoding a large response would delay the caller's other tasks, such as the measured searches.
static EXECUTOR: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(4)
        .enable_all()
        .build()
        .expect("the threads can be started")
});

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    Success,
    /// An error that names a limit or the request's timeout.
    Refusal(String),
    Failure(String),
}

impl Outcome {
    fn from_error(has_refusal_status: bool, message: String) -> Self {
        let phrases = [
            "limit of ",
            "limit is ",
            " or smaller",
            "admits only ",
            "timeout of ",
            "Timeout expired",
        ];
        match has_refusal_status && phrases.iter().any(|phrase| message.contains(phrase)) {
            true => Self::Refusal(message),
            false => Self::Failure(message),
        }
    }
}

pub struct ExtremeClient {
    http_client: reqwest::Client,
    /// The REST URL and the gRPC client of each node.
    nodes: Vec<(String, PointsClient<Channel>)>,
    unchanged_datasets: BTreeSet<Dataset>,
}

impl ExtremeClient {
    pub fn new(
        cluster: &liveshard_testkit::LocalCluster<impl liveshard_testkit::NodeEnvironment>,
    ) -> Result<Self> {
        let _context = EXECUTOR.enter();
        let nodes = cluster.get_nodes().iter().map(|node| {
            let client =
                PointsClient::new(Channel::from_shared(node.get_grpc_url())?.connect_lazy());
            Ok((
                node.get_http_url(),
                client.max_decoding_message_size(usize::MAX),
            ))
        });
        Ok(Self {
            http_client: reqwest::Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .no_gzip()
                .build()?,
            nodes: nodes.collect::<Result<_>>()?,
            unchanged_datasets: BTreeSet::new(),
        })
    }

    fn build_rest_request(
        &self,
        node_index: usize,
        method: Method,
        dataset: Dataset,
        path: &str,
    ) -> RequestBuilder {
        let (url, name) = (&self.nodes[node_index].0, dataset.get_collection_name());
        (self
            .http_client
            .request(method, format!("{url}/collections/{name}{path}")))
        .timeout(REQUEST_TIMEOUT)
    }

    /// Creates the collection of `request`, or replaces it after a write. With several nodes, none
    /// has all its shards.
    pub async fn load_dataset(&mut self, request: &ExtremeRequest) -> Result<()> {
        let dataset = request.dataset;
        let is_loaded = match request.kind.is_write() {
            true => self.unchanged_datasets.remove(&dataset),
            false => !self.unchanged_datasets.insert(dataset),
        };
        if is_loaded {
            return Ok(());
        }
        let send_request = async |method, path, body: Value| {
            let response = self
                .build_rest_request(0, method, dataset, path)
                .json(&body)
                .send()
                .await?;
            let mut envelope: Value = response.json().await?;
            ensure!(
                envelope["status"] == "ok",
                "cannot load {dataset:?}: {envelope}"
            );
            Ok(envelope["result"].take())
        };
        send_request(Method::DELETE, "", Value::Null).await?;
        let mut config = dataset.build_config();
        config["shard_number"] = self.nodes.len().into();
        config["replication_factor"] = (self.nodes.len() - 1).clamp(1, 3).into();
        send_request(Method::PUT, "", config).await?;
        for (name, schema) in dataset.list_indexes() {
            send_request(
                Method::PUT,
                "/index",
                json!({"field_name": name, "field_schema": schema}),
            )
            .await?;
        }
        let (point_count, batch_size) = dataset.get_point_counts();
        for first_id in (0..point_count).step_by(batch_size as usize) {
            let points = (first_id..first_id + batch_size).map(|id| dataset.generate_point(id));
            send_request(
                Method::PUT,
                "/points",
                json!({"points": Vec::from_iter(points)}),
            )
            .await?;
        }
        Ok(())
    }

    /// Sends all copies of `request` to one node at once.
    pub async fn send_copies(
        &self,
        request: &ExtremeRequest,
        node_index: usize,
    ) -> Result<Vec<Outcome>> {
        let tasks = (0..request.copy_count).map(|_| match &request.message {
            Message::Rest(method, path, body) => {
                let builder =
                    self.build_rest_request(node_index, method.clone(), request.dataset, path);
                let response = send_rest_request(builder.body(body.clone()), request.kind);
                EXECUTOR.spawn(async {
                    response
                        .await
                        .unwrap_or_else(|error| Outcome::Failure(format!("{error:?}")))
                })
            }
            Message::Grpc(call) => {
                let response = call(self.nodes[node_index].1.clone());
                EXECUTOR.spawn(async {
                    response
                        .await
                        .map_or_else(classify_status, |()| Outcome::Success)
                })
            }
        });
        Ok(try_join_all(tasks).await?)
    }
}

/// The client reports its own deadline as `Cancelled`.
fn classify_status(status: tonic::Status) -> Outcome {
    use Code::{Cancelled, DeadlineExceeded, InvalidArgument, ResourceExhausted};
    let is_refusal = matches!(
        status.code(),
        Cancelled | DeadlineExceeded | InvalidArgument | ResourceExhausted
    );
    Outcome::from_error(is_refusal, status.to_string())
}

async fn send_rest_request(
    mut builder: RequestBuilder,
    kind: RequestKind,
) -> reqwest::Result<Outcome> {
    if kind == RequestKind::GzipScrolls {
        builder = builder.header(ACCEPT_ENCODING, "gzip");
    }
    let mut response = builder.send().await?;
    let status = response.status();
    if !status.is_success() {
        return Ok(Outcome::from_error(
            status.is_client_error(),
            format!("{status}: {}", response.text().await?),
        ));
    } else if kind == RequestKind::UnreadScrolls {
        tokio::time::sleep(UNREAD_DURATION).await;
    } else {
        while response.chunk().await?.is_some() {}
    }
    Ok(Outcome::Success)
}
