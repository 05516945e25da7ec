//! Bounds what clients without an API key hold on a node. A connection is anonymous until one of its
//! requests has a valid key. See `journal/bugs/security/clients-without-a-key.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    ops::Range,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::ready,
    time::Duration,
};

use liveshard_runtime::{MemoryAccount, MemoryCharge, MemoryShare, Pool, Runtime};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};
use tokio_util::sync::{CancellationToken, PollSemaphore};

/// Of unfinished requests without a key: on anonymous connections, and on those of proxies, which
/// also carry requests with a key.
pub(super) const MAX_ANONYMOUS_REQUEST_COUNT: usize = 2_048;
/// The buffers of a connection with unfinished headers.
const CONNECTION_MEMORY_BYTES: u64 = 192 << 10;
/// A client with a key may not have sent its request yet. So a few young connections stay.
const PROTECTED_CONNECTION_COUNT: usize = 256;
const PROTECTION_DURATION: Duration = Duration::from_secs(1);
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct AnonymousClients {
    connections: Mutex<Connections>,
    account: Arc<MemoryAccount>,
    /// Returns the numbers of connections that have sent data, at which a further one borrows its memory.
    get_borrowing_range: fn(&MemoryAccount) -> Range<usize>,
    /// Lets one connection at a time poll for capacity.
    activation_permit: Semaphore,
    proxied_request_permits: Arc<Semaphore>,
    /// Limits the threads that run TLS handshakes and parse frames of anonymous connections.
    poll_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Connections {
    last_id: u64,
    entries: BTreeMap<u64, Entry>,
    /// The request count and the id of each entry.
    request_counts: BTreeSet<(usize, u64)>,
    total_request_count: usize,
    /// The activation time and the id of each entry that has one.
    activations: BTreeSet<(Instant, u64)>,
}

struct Entry {
    accept_time: Instant,
    /// When the connection received its buffers.
    activation_time: Option<Instant>,
    borrowed_memory: Option<MemoryCharge>,
    /// Whether the connection is above `max_connections`, so that closing it would admit no other.
    is_refused: bool,
    request_count: usize,
    eviction: CancellationToken,
}

impl Connections {
    fn insert_entry(&mut self, id: u64, entry: Entry) {
        self.total_request_count += entry.request_count;
        self.request_counts.insert((entry.request_count, id));
        self.activations
            .extend(entry.activation_time.map(|time| (time, id)));
        self.entries.insert(id, entry);
    }

    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.total_request_count -= entry.request_count;
        self.request_counts.remove(&(entry.request_count, id));
        if let Some(time) = entry.activation_time {
            self.activations.remove(&(time, id));
        }
        Some(entry)
    }

    fn add_requests(&mut self, id: u64, count: isize) {
        if let Some(mut entry) = self.remove_entry(id) {
            entry.request_count = entry.request_count.strict_add_signed(count);
            self.insert_entry(id, entry);
        }
    }

    fn evict_connection(&mut self, id: u64) {
        if let Some(entry) = self.remove_entry(id) {
            entry.eviction.cancel();
        }
    }
}

impl AnonymousClients {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        let thread_count = runtime.get_thread_count(Pool::Query).div_ceil(4);
        Arc::new(Self {
            connections: Mutex::default(),
            account: runtime.get_memory_account().clone(),
            get_borrowing_range: |account| {
                let share = MemoryShare::AnonymousConnections;
                let count_connections = |byte_count| {
                    PROTECTED_CONNECTION_COUNT.max((byte_count / CONNECTION_MEMORY_BYTES) as usize)
                };
                count_connections(account.get_share_bytes(share))
                    ..count_connections(account.get_max_share_bytes(share))
            },
            activation_permit: Semaphore::new(1),
            proxied_request_permits: Arc::new(Semaphore::new(MAX_ANONYMOUS_REQUEST_COUNT)),
            poll_permits: Arc::new(Semaphore::new(thread_count)),
        })
    }

    /// Closes the oldest anonymous connection, unless it is protected. Returns whether it did.
    pub fn evict_oldest_connection(&self) -> bool {
        let mut connections = self.connections.lock();
        let oldest = connections
            .entries
            .iter()
            .find(|(_, entry)| !entry.is_refused);
        let oldest = oldest.filter(|(_, entry)| {
            connections.entries.len() >= PROTECTED_CONNECTION_COUNT
                || entry.accept_time.elapsed() >= PROTECTION_DURATION
        });
        let id = oldest.map(|(&id, _)| id);
        id.inspect(|&id| connections.evict_connection(id)).is_some()
    }

    /// Closes no young connection, because a client may open all its connections before it sends a
    /// request.
    fn try_activate_connection(&self, id: u64) -> bool {
        let mut connections = self.connections.lock();
        let active_count = connections.activations.len();
        let borrowing_range = (self.get_borrowing_range)(&self.account);
        let mut borrowed_memory = borrowing_range
            .contains(&active_count)
            .then(|| self.account.try_borrow_bytes(CONNECTION_MEMORY_BYTES))
            .flatten();
        if active_count >= borrowing_range.start
            && borrowed_memory.is_none()
            && let Some(&(time, oldest_id)) = connections.activations.first()
        {
            if time.elapsed() < PROTECTION_DURATION {
                return false;
            }
            let oldest = connections.entries.get_mut(&oldest_id);
            borrowed_memory = oldest.and_then(|entry| entry.borrowed_memory.take());
            connections.evict_connection(oldest_id);
        }
        if let Some(mut entry) = connections.remove_entry(id) {
            entry.activation_time = Some(Instant::now());
            entry.borrowed_memory = borrowed_memory;
            connections.insert_entry(id, entry);
        }
        true
    }

    /// On a server without keys, no connection `is_anonymous`.
    pub fn register_connection(
        self: &Arc<Self>,
        is_anonymous: bool,
        is_refused: bool,
    ) -> Arc<ClientConnection> {
        let mut connections = self.connections.lock();
        connections.last_id += 1;
        let (id, eviction) = (connections.last_id, CancellationToken::new());
        if is_anonymous {
            let entry = Entry {
                accept_time: Instant::now(),
                activation_time: None,
                borrowed_memory: None,
                is_refused,
                request_count: 0,
                eviction: eviction.clone(),
            };
            connections.insert_entry(id, entry);
        }
        Arc::new(ClientConnection {
            clients: self.clone(),
            id,
            is_anonymous: is_anonymous.into(),
            eviction,
        })
    }
}

pub(super) struct ClientConnection {
    clients: Arc<AnonymousClients>,
    id: u64,
    is_anonymous: AtomicBool,
    eviction: CancellationToken,
}

impl ClientConnection {
    pub fn is_anonymous(&self) -> bool {
        self.is_anonymous.load(Relaxed)
    }

    /// Precedes the allocation of the connection's buffers.
    pub async fn wait_for_capacity(&self) {
        if self.is_anonymous() {
            let _permit = self.clients.activation_permit.acquire().await;
            while !self.clients.try_activate_connection(self.id) {
                tokio::time::sleep(CAPACITY_POLL_INTERVAL).await;
            }
        }
    }

    pub fn set_authenticated(&self) {
        if self.is_anonymous.swap(false, Relaxed) {
            self.clients.connections.lock().remove_entry(self.id);
        }
    }

    /// At the limit, this closes the anonymous connection with the most requests, so that a health
    /// probe is never refused. On an authenticated connection it returns `None` instead.
    pub fn begin_anonymous_request(self: &Arc<Self>) -> Option<AnonymousRequest> {
        let mut permit = None;
        if !self.is_anonymous() {
            permit = Some(
                self.clients
                    .proxied_request_permits
                    .clone()
                    .try_acquire_owned()
                    .ok()?,
            );
        }
        let mut connections = self.clients.connections.lock();
        connections.add_requests(self.id, 1);
        if connections.total_request_count > MAX_ANONYMOUS_REQUEST_COUNT
            && let Some(&(max_count, _)) = connections.request_counts.last()
            && let Some(&(_, oldest_id)) = connections.request_counts.range((max_count, 0)..).next()
        {
            connections.evict_connection(oldest_id);
        }
        Some(AnonymousRequest {
            connection: self.clone(),
            _permit: permit,
        })
    }

    /// Runs `protocol` until it ends, or the connection is evicted.
    pub async fn run_protocol(&self, protocol: impl Future<Output = ()>) {
        let mut protocol = pin!(protocol);
        let mut permits = PollSemaphore::new(self.clients.poll_permits.clone());
        let poll_serially = poll_fn(|context| {
            let mut _permit = None;
            if self.is_anonymous() {
                _permit = ready!(permits.poll_acquire(context));
            }
            protocol.as_mut().poll(context)
        });
        self.eviction.run_until_cancelled(poll_serially).await;
        self.clients.connections.lock().remove_entry(self.id);
    }
}

/// Counts a request until its response has been sent.
pub(super) struct AnonymousRequest {
    connection: Arc<ClientConnection>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Drop for AnonymousRequest {
    fn drop(&mut self) {
        let ClientConnection { clients, id, .. } = &*self.connection;
        clients.connections.lock().add_requests(*id, -1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn young_connections_are_not_closed_at_the_memory_limit() {
        let directory = tempfile::tempdir().unwrap();
        let mut clients = AnonymousClients::new(&Runtime::from_host(directory.path()).unwrap());
        Arc::get_mut(&mut clients).unwrap().get_borrowing_range = |_| 300..300;
        let start_time = Instant::now();
        let connections =
            Vec::from_iter((0..301).map(|_| clients.register_connection(true, false)));
        // These have sent nothing, and need no capacity.
        let idle_connections =
            Vec::from_iter((0..1000).map(|_| clients.register_connection(true, false)));
        for connection in &connections {
            connection.wait_for_capacity().await;
        }
        assert!(
            !idle_connections
                .iter()
                .any(|connection| connection.eviction.is_cancelled())
        );
        assert!(start_time.elapsed() >= PROTECTION_DURATION);
        assert!(connections[0].eviction.is_cancelled() && !connections[1].eviction.is_cancelled());
    }
}
