//! What REST and gRPC share: connections, TLS, access control and limits.

mod access;
mod anonymous;
mod api_keys;
mod body;
mod browser;
mod connection_memory;
mod connections;
mod corking;
mod deadline;
mod grant;
mod guard;
mod memory_backstop;
mod metered_reader;
mod raw_body;
mod response_body;
mod tls;
mod token_check;
mod unsent_responses;

use std::{
    num::NonZeroUsize,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use liveshard_runtime::{Runtime, Task};
use tokio::sync::{Semaphore, watch};

use self::{anonymous::AnonymousClients, connection_memory::ConnectionTable};
pub use self::{
    api_keys::ApiKeys,
    tls::{TlsIdentity, read_pem_file},
};
pub(crate) use self::{
    body::MAX_PUBLIC_BODY_BYTES,
    connections::serve_connections,
    deadline::MessageTimeout,
    grant::{Access, Grant, Operation},
    guard::Protocol,
    raw_body::RawBody,
};
use crate::{
    EventLog, IntervalIndex, NodeMetrics, RequestHistory, monitoring::SlowRequestLog,
    strict_mode::UsageTable,
};

pub(crate) const LIVENESS_TEXT: &str = "healthz check passed";

#[derive(Clone)]
pub struct ServerOptions {
    pub api_keys: ApiKeys,
    pub tls: Option<TlsIdentity>,
    /// The host names that a server without keys answers to, besides `localhost` and IP addresses.
    /// `None` allows every name.
    pub allowed_host_names: Option<Vec<String>>,
    pub max_connections: NonZeroUsize,
    /// On each listener, this many connections above `max_connections` stay open briefly, to receive
    /// an error that names the limit. Further ones are closed at once.
    pub max_refused_connections: usize,
    /// The limit on the sum of the body sizes of all unanswered requests.
    pub max_inflight_body_bytes: NonZeroUsize,
    /// Applies to the TLS handshake and to request headers, so it also closes idle HTTP/1
    /// connections.
    pub header_timeout: Duration,
    /// Applies to a whole request body, and to each part of a streamed one or of a response.
    pub body_timeout: Duration,
    /// A gRPC connection gets `GOAWAY` after up to this time, so that its client can reach new nodes.
    pub max_connection_age: Duration,
    pub slow_request_threshold: Duration,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            api_keys: ApiKeys::default(),
            tls: None,
            allowed_host_names: Some(Vec::new()),
            max_connections: const { NonZeroUsize::new(10_000).unwrap() },
            max_refused_connections: 256,
            max_inflight_body_bytes: const { NonZeroUsize::new(1 << 30).unwrap() },
            // Longer than the idle timeouts of common connection pools and load balancers, whose
            // requests would otherwise race with the close.
            header_timeout: Duration::from_secs(120),
            body_timeout: Duration::from_secs(120),
            max_connection_age: Duration::from_secs(3600),
            slow_request_threshold: Duration::from_millis(500),
        }
    }
}

/// The state that the REST and gRPC listeners of a node share.
pub struct Server {
    pub metrics: NodeMetrics,
    pub events: EventLog,
    pub history: RequestHistory,
    pub(crate) slow_requests: SlowRequestLog,
    /// Each change sends `GOAWAY` on the open gRPC connections.
    reconnection_requests: watch::Sender<()>,
    runtime: Runtime,
    options: ServerOptions,
    tls_identity: watch::Sender<Option<TlsIdentity>>,
    is_keep_alive_enabled: AtomicBool,
    connection_permits: Arc<Semaphore>,
    body_byte_permits: Semaphore,
    waiting_stream_permits: Semaphore,
    anonymous_clients: Arc<AnonymousClients>,
    connection_table: Arc<ConnectionTable>,
    _connection_eviction: Task<()>,
    /// While the memory is exhausted, one read runs at a time.
    exhausted_read_permit: Semaphore,
    usage: Arc<UsageTable>,
}

impl Server {
    pub fn new(runtime: Runtime, mut options: ServerOptions) -> Arc<Self> {
        let create_semaphore = |limit| Semaphore::new(compute_permit_count(limit));
        let connection_table = ConnectionTable::new(runtime.get_memory_account().clone());
        Arc::new(Self {
            _connection_eviction: runtime
                .spawn_task(connection_table.clone().evict_idle_connections()),
            connection_table,
            exhausted_read_permit: Semaphore::new(1),
            connection_permits: Arc::new(create_semaphore(options.max_connections)),
            body_byte_permits: create_semaphore(options.max_inflight_body_bytes),
            waiting_stream_permits: Semaphore::new(connections::MAX_WAITING_STREAM_COUNT),
            anonymous_clients: AnonymousClients::new(&runtime),
            tls_identity: watch::Sender::new(options.tls.take()),
            is_keep_alive_enabled: AtomicBool::new(true),
            metrics: NodeMetrics::new(runtime.get_stage_timings()),
            events: EventLog::default(),
            history: RequestHistory::default(),
            slow_requests: SlowRequestLog::default(),
            reconnection_requests: watch::Sender::default(),
            usage: Arc::default(),
            runtime,
            options,
        })
    }

    /// Applies to new connections.
    pub fn set_tls_identity(&self, identity: TlsIdentity) {
        self.tls_identity.send_replace(Some(identity));
    }

    /// Ends each HTTP/1 connection with its next response. Closing an idle connection instead would
    /// race with the client's next request. HTTP/2 has `GOAWAY` for that.
    pub fn disable_keep_alive(&self) {
        self.is_keep_alive_enabled.store(false, Ordering::Relaxed);
    }

    /// Asks the gRPC clients to open new connections. Their calls in flight finish.
    pub fn request_reconnection(&self) {
        self.reconnection_requests.send_replace(());
    }

    /// Adds the requests since the previous call to this node's samples.
    pub fn sample_requests(&self, interval_index: IntervalIndex) {
        self.metrics.sample_requests(&self.history, interval_index);
    }

    pub(crate) fn get_slow_request_threshold(&self) -> Duration {
        self.options.slow_request_threshold
    }

    pub(crate) fn encode_metrics(&self, is_ready: bool) -> String {
        let count_acquired_permits = |semaphore: &Semaphore, limit| {
            (compute_permit_count(limit) - semaphore.available_permits()) as i64
        };
        let (metrics, options) = (&self.metrics, &self.options);
        let connection_count =
            count_acquired_permits(&self.connection_permits, options.max_connections);
        let body_bytes =
            count_acquired_permits(&self.body_byte_permits, options.max_inflight_body_bytes);
        let expiry_time = self
            .tls_identity
            .borrow()
            .as_ref()
            .map(|tls| tls.expiry_time);
        metrics
            .certificate_expiry_time
            .set(expiry_time.unwrap_or(0));
        metrics.is_ready.set(is_ready.into());
        metrics.connection_count.set(connection_count);
        metrics.inflight_body_bytes.set(body_bytes);
        (metrics.reserved_memory_bytes).set(self.runtime.get_reserved_memory_bytes() as i64);
        let account = self.runtime.get_memory_account();
        (metrics.borrowed_memory_bytes).set(account.get_borrowed_bytes() as i64);
        (metrics.point_memory_bytes).set(account.get_point_bytes() as i64);
        (metrics.point_memory_limit_bytes).set(account.get_point_limit_bytes() as i64);
        metrics.encode_text()
    }
}

fn compute_permit_count(limit: NonZeroUsize) -> usize {
    limit.get().min(Semaphore::MAX_PERMITS)
}
