//! Bounds what clients without an API key hold on a node. A connection is anonymous until one of its
//! requests has a valid key. See `journal/clients-without-a-key.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::ready,
    time::Duration,
};

use liveshard_runtime::{Pool, Runtime};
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
    max_connection_count: usize,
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
}

struct Entry {
    accept_time: Instant,
    /// Whether the connection is above `max_connections`, so that closing it would admit no other.
    is_refused: bool,
    request_count: usize,
    eviction: CancellationToken,
}

impl Connections {
    fn insert_entry(&mut self, id: u64, entry: Entry) {
        self.total_request_count += entry.request_count;
        self.request_counts.insert((entry.request_count, id));
        self.entries.insert(id, entry);
    }

    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.total_request_count -= entry.request_count;
        self.request_counts.remove(&(entry.request_count, id));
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
        let connection_count = runtime.get_available_memory_bytes() / 8 / CONNECTION_MEMORY_BYTES;
        let thread_count = runtime.get_thread_count(Pool::Query).div_ceil(4);
        Arc::new(Self {
            connections: Mutex::default(),
            max_connection_count: PROTECTED_CONNECTION_COUNT.max(connection_count as usize),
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

    /// Makes room for one more anonymous connection. It closes no young one, because a client may open
    /// all its connections before it sends a request. New ones wait in the listen backlog meanwhile.
    pub async fn wait_for_capacity(&self) {
        while !self.try_free_capacity() {
            tokio::time::sleep(CAPACITY_POLL_INTERVAL).await;
        }
    }

    fn try_free_capacity(&self) -> bool {
        let mut connections = self.connections.lock();
        if connections.entries.len() >= self.max_connection_count
            && let Some((&id, oldest)) = connections.entries.first_key_value()
            && oldest.accept_time.elapsed() >= PROTECTION_DURATION
        {
            connections.evict_connection(id);
        }
        connections.entries.len() < self.max_connection_count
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
        let poll_in_turn = poll_fn(|context| {
            let mut _permit = None;
            if self.is_anonymous() {
                _permit = ready!(permits.poll_acquire(context));
            }
            protocol.as_mut().poll(context)
        });
        self.eviction.run_until_cancelled(poll_in_turn).await;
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
        Arc::get_mut(&mut clients).unwrap().max_connection_count = 300;
        let start_time = Instant::now();
        let connections =
            Vec::from_iter((0..300).map(|_| clients.register_connection(true, false)));
        clients.wait_for_capacity().await;
        assert!(start_time.elapsed() >= PROTECTION_DURATION);
        assert!(connections[0].eviction.is_cancelled() && !connections[1].eviction.is_cancelled());
    }
}
