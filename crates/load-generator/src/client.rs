//! gRPC connections to all nodes, with the benchmark's retry policy.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use qdrant_client::qdrant::HealthCheckRequest;
use qdrant_client::qdrant::points_client::PointsClient;
use qdrant_client::qdrant::qdrant_client::QdrantClient;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::interceptor::{InterceptedService, Interceptor};
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Status};

/// A node with a pending request gets a health check once it has not responded for this long.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A node that responds to nothing for this many intervals after a health check is silent. A pause
/// of this process consumes only one interval.
const SILENCE_INTERVAL_COUNT: u32 = 3;
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const BULK_REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(200);

type KeyedChannel = InterceptedService<Channel, ApiKeyInterceptor>;

#[derive(Clone)]
pub struct ApiKeyInterceptor(Option<AsciiMetadataValue>);

impl Interceptor for ApiKeyInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(key) = &self.0 {
            request.metadata_mut().insert("api-key", key.clone());
        }
        Ok(request)
    }
}

struct Connection {
    channel: KeyedChannel,
    /// Set from a connection error, silence or a timeout until the node answers a health check.
    is_excluded: AtomicBool,
    is_health_check_pending: AtomicBool,
    last_response_time: Mutex<Instant>,
}

impl Connection {
    /// Repeats a health check in the background until the node answers it.
    fn start_health_check(self: &Arc<Self>) {
        if self.is_health_check_pending.swap(true, Ordering::SeqCst) {
            return;
        }
        let connection = self.clone();
        tokio::spawn(async move {
            let mut client = QdrantClient::new(connection.channel.clone());
            while client.health_check(HealthCheckRequest {}).await.is_err() {
                tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            }
            *connection.last_response_time.lock() = Instant::now();
            (connection.is_health_check_pending).store(false, Ordering::SeqCst);
            connection.is_excluded.store(false, Ordering::SeqCst);
        });
    }

    fn exclude_until_healthy(self: &Arc<Self>) {
        self.is_excluded.store(true, Ordering::SeqCst);
        self.start_health_check();
    }

    fn has_recent_response(&self) -> bool {
        self.last_response_time.lock().elapsed() < HEALTH_CHECK_INTERVAL
    }

    async fn wait_until_silent(self: &Arc<Self>) {
        let mut silent_interval_count = 0;
        while silent_interval_count <= SILENCE_INTERVAL_COUNT {
            let start_time = Instant::now();
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            if *self.last_response_time.lock() > start_time {
                silent_interval_count = 0;
            } else {
                silent_interval_count += 1;
                self.start_health_check();
            }
        }
    }

    /// Returns the server's response, or as the outer error a failure of the connection.
    async fn send_attempt<T, F>(
        &self,
        send: impl Fn(PointsClient<KeyedChannel>) -> F,
    ) -> Result<Result<T, Status>, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let client = PointsClient::new(self.channel.clone());
        match send(client.max_decoding_message_size(MAX_RESPONSE_BYTES)).await {
            // Only a status that tonic derived from a transport error has a source.
            Err(status) if status.source().is_some() => Err(status),
            result => {
                *self.last_response_time.lock() = Instant::now();
                Ok(result.map(Response::into_inner))
            }
        }
    }
}

pub struct Reply<T> {
    pub result: Result<T, Status>,
    pub is_retried: bool,
}

pub struct Client {
    connections: Vec<Arc<Connection>>,
    /// Node `index` is in rack `index % rack_count`. 0 if the racks are unknown.
    rack_count: usize,
    request_counter: AtomicUsize,
}

impl Client {
    pub fn new(grpc_urls: &[String], api_key: Option<&str>, rack_count: usize) -> Result<Self> {
        let api_key = api_key.map(str::parse).transpose();
        let interceptor = ApiKeyInterceptor(api_key.context("invalid --api-key")?);
        let connections = grpc_urls
            .iter()
            .map(|url| {
                let endpoint = Channel::from_shared(url.clone())
                    .with_context(|| format!("invalid gRPC URL {url:?}"))?;
                Ok(Arc::new(Connection {
                    channel: InterceptedService::new(endpoint.connect_lazy(), interceptor.clone()),
                    is_excluded: false.into(),
                    is_health_check_pending: false.into(),
                    last_response_time: Instant::now().into(),
                }))
            })
            .collect::<Result<_>>()?;
        Ok(Self {
            connections,
            rack_count,
            request_counter: 0.into(),
        })
    }

    /// Sends a measured request. After a connection error, silence or `timeout` it is retried once,
    /// on another node. An error response from a server is final.
    pub async fn send_request<T, F>(
        &self,
        timeout: Duration,
        send: impl Fn(PointsClient<KeyedChannel>) -> F,
    ) -> Reply<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let mut failed_index = None;
        loop {
            let is_retried = failed_index.is_some();
            let index = self.select_node(failed_index);
            let connection = &self.connections[index];
            let outcome = tokio::select! {
                biased;
                outcome = connection.send_attempt(&send) => outcome,
                () = connection.wait_until_silent(), if !is_retried && self.connections.len() > 1 => {
                    Err(Status::unavailable("the node is silent"))
                }
                () = tokio::time::sleep(timeout) => {
                    Err(Status::deadline_exceeded(format!("no response within {timeout:?}")))
                }
            };
            if outcome.is_err() {
                connection.exclude_until_healthy();
            }
            if outcome.is_ok() || is_retried {
                let result = outcome.flatten();
                return Reply { result, is_retried };
            }
            failed_index = Some(index);
        }
    }

    /// Sends an unmeasured request of a closed loop, and repeats it while the server reports overload.
    /// It is not retried otherwise, because a first attempt could overwrite a later write.
    pub async fn send_bulk_request<T, F>(
        &self,
        send: impl Fn(PointsClient<KeyedChannel>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let attempts = async {
            loop {
                let connection = &self.connections[self.select_node(None)];
                match connection.send_attempt(&send).await? {
                    Err(status) if status.code() == Code::ResourceExhausted => {}
                    result => return Ok(result?),
                }
                tokio::time::sleep(OVERLOAD_BACKOFF).await;
            }
        };
        tokio::time::timeout(BULK_REQUEST_TIMEOUT, attempts)
            .await
            .with_context(|| format!("request was not accepted within {BULK_REQUEST_TIMEOUT:?}"))?
    }

    /// Excludes the nodes that do not answer a health check within `timeout`.
    pub async fn exclude_unreachable_nodes(&self, timeout: Duration) {
        let checks = self.connections.iter().map(async |connection| {
            let mut client = QdrantClient::new(connection.channel.clone());
            let check = tokio::time::timeout(timeout, client.health_check(HealthCheckRequest {}));
            if !matches!(check.await, Ok(Ok(_))) {
                connection.exclude_until_healthy();
            }
        });
        futures::future::join_all(checks).await;
    }

    /// Round robin over the nodes that are not excluded, or over all nodes if there is none. A retry
    /// prefers another rack, and then a node that has just responded: nodes often fail together.
    fn select_node(&self, failed_index: Option<usize>) -> usize {
        let get_rack = |index: usize| index.checked_rem(self.rack_count);
        let candidates = (0..self.connections.len()).min_set_by_key(|&index| {
            let connection = &self.connections[index];
            (
                Some(index) == failed_index,
                connection.is_excluded.load(Ordering::Relaxed),
                failed_index.is_some_and(|failed_index| get_rack(failed_index) == get_rack(index)),
                failed_index.is_some() && !connection.has_recent_response(),
            )
        });
        candidates[self.request_counter.fetch_add(1, Ordering::Relaxed) % candidates.len()]
    }
}

#[cfg(test)]
mod tests {
    use qdrant_client::qdrant::CountPoints;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    async fn send_count(address: std::net::SocketAddr, timeout: Duration) -> (Code, bool) {
        let client = Client::new(&vec![format!("http://{address}"); 2], None, 0).unwrap();
        let reply = client
            .send_request(timeout, |mut points| async move {
                points.count(CountPoints::default()).await
            })
            .await;
        assert!(
            client
                .connections
                .iter()
                .all(|connection| connection.is_excluded.load(Ordering::Relaxed))
        );
        (reply.result.unwrap_err().code(), reply.is_retried)
    }

    #[tokio::test]
    async fn refused_connection_is_retried_on_the_other_node() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let outcome = send_count(socket.local_addr().unwrap(), BULK_REQUEST_TIMEOUT).await;
        assert_eq!(outcome, (Code::Unavailable, true));
    }

    #[tokio::test]
    async fn timeout_is_retried_but_an_error_response_is_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        assert_eq!(
            send_count(address, Duration::from_millis(20)).await,
            (Code::DeadlineExceeded, true)
        );

        let client = Client::new(&[format!("http://{address}")], None, 0).unwrap();
        let reply: Reply<()> = client
            .send_request(BULK_REQUEST_TIMEOUT, |_| async {
                Err(Status::unavailable("no quorum"))
            })
            .await;
        assert!(reply.result.is_err() && !reply.is_retried);
    }

    #[tokio::test]
    async fn request_to_a_silent_node_is_retried_in_another_rack_before_its_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let client = Client::new(&vec![url; 6], None, 3).unwrap();
        let attempt_count = AtomicUsize::new(0);
        let reply = client
            .send_request(Duration::MAX, |_| async {
                match attempt_count.fetch_add(1, Ordering::Relaxed) {
                    0 => std::future::pending().await,
                    _ => Ok(Response::new(())),
                }
            })
            .await;
        assert!(reply.result.is_ok() && reply.is_retried);
        for connection in &client.connections {
            *connection.last_response_time.lock() -= HEALTH_CHECK_INTERVAL;
        }
        let retry_indexes = (0..4).map(|_| client.select_node(Some(0)));
        itertools::assert_equal(retry_indexes.sorted(), [1, 2, 4, 5]);
    }
}
