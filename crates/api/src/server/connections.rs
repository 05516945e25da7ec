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
    extract::Request,
    http::{HeaderValue, Version, header::CONNECTION},
    response::IntoResponse,
    serve::Listener,
};
use futures::TryFutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{either::Either, sync::CancellationToken, task::TaskTracker};

use super::{LIVENESS_TEXT, Protocol, Server, corking::CorkedStream, guard::Refusal};

const REFUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;

/// The calls that may be opened and cancelled before the server polls any. More close the
/// connection, with all its other calls.
const MAX_BURST_STREAM_COUNT: u32 = 4 * MAX_STREAMS_PER_CONNECTION;
/// `h2` counts each small unread message as 256 bytes, and closes the connection at half its window.
const CONNECTION_WINDOW_BYTES: u32 = 2 * 256 * MAX_BURST_STREAM_COUNT;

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
    let tasks = TaskTracker::new();
    let refusal_permits = Arc::new(Semaphore::new(server.options.max_refused_connections));
    while let Some((socket, _)) = shutdown
        .run_until_cancelled(Listener::accept(&mut listener))
        .await
    {
        let (server, close) = (server.clone(), shutdown.child_token());
        if let Ok(permit) = server.connection_permits.clone().try_acquire_owned() {
            let router = router.clone();
            tasks.spawn(async move {
                serve_connection(socket, router, &server, close).await;
                drop(permit);
            });
        } else if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
            tasks.spawn(async move {
                refuse_connection(socket, protocol, &server, close).await;
                drop(permit);
            });
        }
    }
    drop(listener);
    tasks.close();
    tasks.wait().await;
}

async fn refuse_connection(
    socket: TcpStream,
    protocol: Protocol,
    server: &Arc<Server>,
    close: CancellationToken,
) {
    let refusal = Refusal::Connections(server.options.max_connections.get());
    let router = Router::new().fallback({
        let close = close.clone();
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
    let connection = serve_connection(socket, router, server, close);
    let _ = timeout(REFUSED_CONNECTION_TIMEOUT, connection).await;
}

/// Connection errors are the client's to report, so they are not logged.
async fn serve_connection(
    socket: TcpStream,
    router: Router,
    server: &Arc<Server>,
    close: CancellationToken,
) {
    let header_timeout = server.options.header_timeout;
    // This fails only for a connection that is already closed, which its first read reports.
    let _ = socket.set_nodelay(true);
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
            let handshake = timeout(header_timeout, tls.0.accept(socket));
            let Some(Ok(Ok(stream))) = close.run_until_cancelled(handshake).await else {
                return;
            };
            Either::Right(stream)
        }
    };

    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(header_timeout);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(header_timeout)
        .keep_alive_timeout(header_timeout)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_BURST_STREAM_COUNT as usize)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // This would count the late frames of expired calls over the connection's lifetime.
        .max_local_error_reset_streams(None);
    let (router, has_request) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|request: Request<_>| {
        has_request.store(true, Relaxed);
        let (server, is_http1) = (server.clone(), request.version() < Version::HTTP_2);
        router.call(request).map_ok(move |mut response| {
            if is_http1 && !server.is_keep_alive_enabled.load(Relaxed) {
                (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let stream = CorkedStream::new(stream);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream.clone()), service));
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
        }
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    });
    poll_fn(
        |context| match (serve.as_mut().poll(context), stream.poll_uncork(context)) {
            (_, Poll::Ready(Err(_))) => Poll::Ready(()),
            (status, _) => status,
        },
    )
    .await
}
