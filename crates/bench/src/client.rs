//! gRPC connections to all nodes, with the benchmark's retry policy.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use qdrant_client::qdrant::HealthCheckRequest;
use qdrant_client::qdrant::points_client::PointsClient;
use qdrant_client::qdrant::qdrant_client::QdrantClient;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::interceptor::{InterceptedService, Interceptor};
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Status};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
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
    /// Set from a connection error or a timeout until the node answers a health check.
    is_excluded: AtomicBool,
}

impl Connection {
    fn exclude_until_healthy(self: Arc<Self>) {
        if self.is_excluded.swap(true, Ordering::Relaxed) {
            return;
        }
        tokio::spawn(async move {
            let mut client = QdrantClient::new(self.channel.clone());
            while client.health_check(HealthCheckRequest {}).await.is_err() {
                tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            }
            self.is_excluded.store(false, Ordering::Relaxed);
        });
    }

    fn create_points_client(&self) -> PointsClient<KeyedChannel> {
        PointsClient::new(self.channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }
}

pub struct Reply<T> {
    pub result: Result<T, Status>,
    pub is_retried: bool,
}

pub struct Client {
    connections: Vec<Arc<Connection>>,
    request_counter: AtomicUsize,
}

impl Client {
    pub fn new(grpc_urls: &[String], api_key: Option<&str>) -> Result<Self> {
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
                }))
            })
            .collect::<Result<_>>()?;
        Ok(Self {
            connections,
            request_counter: 0.into(),
        })
    }

    /// Sends a measured request. After a connection error or `timeout` it is retried once, on
    /// another node. An error response from a server is final.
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
            let status = match tokio::time::timeout(
                timeout,
                send(connection.create_points_client()),
            )
            .await
            {
                Err(_) => Status::deadline_exceeded(format!("no response within {timeout:?}")),
                // Only a status that tonic derived from a transport error has a source.
                Ok(Err(status)) if status.source().is_some() => status,
                Ok(result) => {
                    return Reply {
                        result: result.map(Response::into_inner),
                        is_retried,
                    };
                }
            };
            connection.clone().exclude_until_healthy();
            if is_retried {
                return Reply {
                    result: Err(status),
                    is_retried,
                };
            }
            failed_index = Some(index);
        }
    }

    /// Sends an unmeasured request of a closed loop, and repeats it while the server reports overload.
    pub async fn send_bulk_request<T, F>(
        &self,
        send: impl Fn(PointsClient<KeyedChannel>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let attempts = async {
            loop {
                match send(self.connections[self.select_node(None)].create_points_client()).await {
                    Err(status) if status.code() == Code::ResourceExhausted => {}
                    result => return Ok(result?.into_inner()),
                }
                tokio::time::sleep(OVERLOAD_BACKOFF).await;
            }
        };
        tokio::time::timeout(BULK_REQUEST_TIMEOUT, attempts)
            .await
            .with_context(|| format!("request was not accepted within {BULK_REQUEST_TIMEOUT:?}"))?
    }

    /// Round robin over the nodes that are not excluded, or over all nodes if there is none.
    fn select_node(&self, failed_index: Option<usize>) -> usize {
        let counter = self.request_counter.fetch_add(1, Ordering::Relaxed);
        let available: Vec<usize> = (0..self.connections.len())
            .filter(|&index| Some(index) != failed_index)
            .filter(|&index| !self.connections[index].is_excluded.load(Ordering::Relaxed))
            .collect();
        counter
            .checked_rem(available.len())
            .map_or(counter % self.connections.len(), |position| {
                available[position]
            })
    }
}

#[cfg(test)]
mod tests {
    use qdrant_client::qdrant::CountPoints;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    async fn send_count(address: std::net::SocketAddr, timeout: Duration) -> (Code, bool) {
        let client = Client::new(&vec![format!("http://{address}"); 2], None).unwrap();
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

        let client = Client::new(&[format!("http://{address}")], None).unwrap();
        let reply: Reply<()> = client
            .send_request(BULK_REQUEST_TIMEOUT, |_| async {
                Err(Status::unavailable("no quorum"))
            })
            .await;
        assert!(reply.result.is_err() && !reply.is_retried);
    }
}
