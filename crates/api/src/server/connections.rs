//! Accepts client connections and serves HTTP/1 and HTTP/2 on them.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{HeaderValue, Version, header::CONNECTION},
    response::IntoResponse,
    serve::Listener,
};
use futures::{FutureExt, TryFutureExt};
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use liveshard_runtime::Runtime;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_util::{either::Either, sync::CancellationToken, task::TaskTracker};

use super::{
    LIVENESS_TEXT, Protocol, Server,
    anonymous::{AnonymousRequest, ClientConnection},
    api_keys::Authentication,
    connection_memory::ConnectionMemory,
    corking::CorkedStream,
    guard::Refusal,
    metered_reader::MeteredReader,
    response_body::attach_reservation,
    unsent_responses::UnsentResponses,
};

const REFUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Limits the request line and the headers.
const MAX_HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// A client that stops reading could otherwise keep 4 MiB in its socket, which cgroup v2 charges to the node.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;

/// The calls that may be opened and cancelled before the server polls any. More close the
/// connection, with all its other calls.
const MAX_BURST_STREAM_COUNT: u32 = 4 * MAX_STREAMS_PER_CONNECTION;
/// `h2` counts each small unread message as 256 bytes, and closes the connection at half its window.
const CONNECTION_WINDOW_BYTES: u32 = 2 * 256 * MAX_BURST_STREAM_COUNT;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// The bodies that wait for memory must leave a part of their connection's window to the other streams.
pub(super) const MAX_WAITING_STREAM_COUNT: usize =
    (CONNECTION_WINDOW_BYTES / STREAM_WINDOW_BYTES * 3 / 4) as usize;

/// Returns when `shutdown` is cancelled and the requests in flight have finished.
pub(crate) async fn serve_connections(
    mut listener: TcpListener,
    protocol: Protocol,
    router: Router,
    server: Arc<Server>,
    shutdown: CancellationToken,
) {
    // This builds the service of each route once, instead of per request.
    let router = router.with_state(());
    let (runtime, tasks) = (&server.runtime, TaskTracker::new());
    let refusal_permits = Arc::new(Semaphore::new(server.options.max_refused_connections));
    while let Some((socket, _)) = shutdown
        .run_until_cancelled(Listener::accept(&mut listener))
        .await
    {
        let (server, close) = (server.clone(), shutdown.child_token());
        let permit = acquire_connection_permit(&server).await;
        let is_refused = permit.is_none();
        let Some(permit) = permit.or_else(|| refusal_permits.clone().try_acquire_owned().ok())
        else {
            continue;
        };
        let client = (server.anonymous_clients)
            .register_connection(!server.options.api_keys.is_empty(), is_refused);
        let connection = Connection {
            socket,
            protocol,
            client: client.clone(),
            server,
            close,
        };
        let router = router.clone();
        let serve = async move {
            match is_refused {
                true => Box::pin(refuse_connection(connection)).await,
                false => Box::pin(serve_connection(connection, router)).await,
            }
        };
        let task = tasks.track_future(async move {
            client.run_protocol(serve).await;
            drop(permit);
        });
        runtime.spawn_task(task).detach();
    }
    drop(listener);
    tasks.close();
    tasks.wait().await;
}

/// At the limit, an anonymous connection gives up its permit.
async fn acquire_connection_permit(server: &Server) -> Option<OwnedSemaphorePermit> {
    let permits = &server.connection_permits;
    match permits.clone().try_acquire_owned() {
        Err(_) if server.anonymous_clients.evict_oldest_connection() => {
            // The other listener may take the freed permit.
            timeout(EVICTION_TIMEOUT, permits.clone().acquire_owned())
                .await
                .ok()?
                .ok()
        }
        result => result.ok(),
    }
}

/// Runs the streams of an HTTP/2 connection.
#[derive(Clone)]
struct StreamExecutor(Runtime);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, future: F) {
        self.0.spawn_task(future).detach();
    }
}

struct Connection {
    socket: TcpStream,
    protocol: Protocol,
    client: Arc<ClientConnection>,
    server: Arc<Server>,
    close: CancellationToken,
}

async fn refuse_connection(connection: Connection) {
    let refusal = Refusal::Connections(connection.server.options.max_connections.get());
    let router = Router::new().fallback({
        let (protocol, close) = (connection.protocol, connection.close.clone());
        move |request: Request| {
            close.cancel();
            async move {
                // A failed liveness probe would make the supervisor kill the process.
                if let "/livez" | "/healthz" = request.uri().path() {
                    return LIVENESS_TEXT.into_response();
                }
                protocol
                    .refuse_request(refusal, request.version(), request.into_body())
                    .await
            }
        }
    });
    let connection = serve_connection(connection, router);
    let _ = timeout(REFUSED_CONNECTION_TIMEOUT, connection).await;
}

/// An extension of a request without a proven credential. It lives until the response has been sent.
pub(super) struct UnauthenticatedRequest {
    client: Arc<ClientConnection>,
    memory: Arc<ConnectionMemory>,
    _anonymous_request: AnonymousRequest,
}

impl UnauthenticatedRequest {
    pub fn complete_authentication(&self) {
        authenticate_connection(&self.client, &self.memory);
    }
}

fn authenticate_connection(client: &ClientConnection, memory: &ConnectionMemory) {
    client.set_authenticated();
    memory.record_read(0, false);
}

/// Connection errors are the client's to report, so they are not logged.
async fn serve_connection(connection: Connection, router: Router) {
    let Connection {
        socket,
        protocol,
        client,
        server,
        close,
    } = connection;
    let header_timeout = server.options.header_timeout;
    let memory = server.connection_table.register_connection(close.clone());
    memory.record_read(0, client.is_anonymous());
    if client.is_anonymous() {
        let first_data = timeout(header_timeout, async { socket.peek(&mut [0]).await });
        let Some(Ok(Ok(_))) = close.run_until_cancelled(first_data).await else {
            return;
        };
        client.wait_for_capacity().await;
    }
    // This fails only for a connection that is already closed, which its first read reports.
    let _ = socket.set_nodelay(true);
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    // Frees the buffered responses of a client that has stopped reading.
    let write_timeout_ms = server
        .options
        .body_timeout
        .as_millis()
        .min(i32::MAX as u128);
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&socket, write_timeout_ms as u32);
    let tls_identity = server.tls_identity.borrow().clone();
    let stream = match tls_identity {
        None => Either::Left(socket),
        Some(tls) => {
            let handshake = timeout(header_timeout, tls.acceptor.accept(socket));
            let Some(Ok(Ok(stream))) = close.run_until_cancelled(handshake).await else {
                return;
            };
            Either::Right(stream)
        }
    };

    let mut builder = Builder::new(StreamExecutor(server.runtime.clone()));
    builder
        .http1()
        .timer(TokioTimer::new())
        .max_buf_size(MAX_HTTP1_BUFFER_BYTES)
        .header_read_timeout(header_timeout);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(header_timeout)
        .keep_alive_timeout(header_timeout)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_BURST_STREAM_COUNT as usize)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        // This would count the late frames of expired calls over the connection's lifetime.
        .max_local_error_reset_streams(None);
    let (router, has_request) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let unsent_responses = UnsentResponses::default();
    let service = service_fn(|mut request: Request<_>| {
        has_request.store(true, Relaxed);
        let (server, is_http1) = (server.clone(), request.version() < Version::HTTP_2);
        let unauthenticated_request =
            match (server.options.api_keys).authenticate_request(request.headers()) {
                Authentication::Complete => {
                    authenticate_connection(&client, &memory);
                    None
                }
                // Behind a proxy, clients without a key must not use up the requests of tokens.
                Authentication::Pending if !client.is_anonymous() => None,
                Authentication::Pending | Authentication::Failed => {
                    let Some(anonymous_request) = client.begin_anonymous_request() else {
                        let (version, body) = (request.version(), Body::new(request.into_body()));
                        let refusal =
                            protocol.refuse_request(Refusal::AnonymousRequests, version, body);
                        return refusal.map(Ok).boxed().left_future();
                    };
                    let unauthenticated_request = Arc::new(UnauthenticatedRequest {
                        client: client.clone(),
                        memory: memory.clone(),
                        _anonymous_request: anonymous_request,
                    });
                    (request.extensions_mut()).insert(unauthenticated_request.clone());
                    Some(unauthenticated_request)
                }
            };
        let unsent_responses = unsent_responses.clone();
        let response = router.call(request).map_ok(move |mut response| {
            if !is_http1 {
                response = unsent_responses.track_response(response);
            } else if !server.is_keep_alive_enabled.load(Relaxed)
                || !server.connection_table.allows_keep_alive()
            {
                (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
            }
            match unauthenticated_request {
                Some(request) => attach_reservation(response, request),
                None => response,
            }
        });
        response.right_future()
    });
    let stream = CorkedStream::new(stream);
    let reader = MeteredReader::new(stream.clone(), client.clone(), memory.clone());
    let io = TokioIo::new(tokio::io::join(reader, stream.clone()));
    let mut connection = pin!(builder.serve_connection(io, service));
    // hyper's own timeouts start only when the first bytes have identified the HTTP version.
    let is_unused = async {
        sleep(header_timeout).await;
        !has_request.load(Relaxed)
    };
    let mut serve = pin!(async {
        tokio::select! {
            _ = &mut connection => return,
            true = is_unused => {}
            () = close.cancelled() => {}
            () = wait_for_reconnection(&server), if matches!(protocol, Protocol::Grpc) => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    });
    let serve =
        poll_fn(
            |context| match (serve.as_mut().poll(context), stream.poll_uncork(context)) {
                (_, Poll::Ready(Err(_))) => Poll::Ready(()),
                (status, _) => status,
            },
        );
    tokio::select! {
        biased;
        () = serve => {}
        () = unsent_responses.wait_for_timeout(server.options.body_timeout, &close) => {}
    }
}

/// A gRPC client keeps its connection for good, whatever the load balancer in between would choose.
async fn wait_for_reconnection(server: &Server) {
    // Connections that began together must not end together.
    let max_age = (server.options.max_connection_age).mul_f64(rand::random_range(0.8..1.0));
    let _ = timeout(max_age, server.reconnection_requests.subscribe().changed()).await;
}
