//! Charges the buffers of client connections, and closes idle ones that do not fit. `anonymous.rs` bounds
//! the connections without a key. See `journal/bugs/memory/idle-connection-memory.md`.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use liveshard_runtime::{MemoryAccount, MemoryCharge, MemoryConsumer};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const CONSUMER: MemoryConsumer = MemoryConsumer::Connections;
/// The size of a connection that has received nothing, only small requests, or a large one. The
/// HTTP library never shrinks its read buffer.
const UNUSED_CONNECTION_BYTES: u64 = 16 << 10;
const SMALL_CONNECTION_BYTES: u64 = 64 << 10;
const LARGE_CONNECTION_BYTES: u64 = 192 << 10;
/// A read of this size fills the initial buffer, which then grows.
const MIN_LARGE_READ_BYTES: usize = 8 << 10;
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct ConnectionTable {
    account: Arc<MemoryAccount>,
    last_id: AtomicU64,
    connections: Mutex<BTreeMap<u64, Weak<ConnectionMemory>>>,
}

/// Dropping it releases the charge.
pub(super) struct ConnectionMemory {
    table: Arc<ConnectionTable>,
    id: u64,
    /// Closes the connection after its unfinished requests.
    close: CancellationToken,
    usage: Mutex<Usage>,
}

struct Usage {
    charge: MemoryCharge,
    buffer_bytes: u64,
    last_read_time: Instant,
}

impl ConnectionTable {
    pub fn new(account: Arc<MemoryAccount>) -> Arc<Self> {
        Arc::new(Self {
            account,
            last_id: AtomicU64::new(0),
            connections: Mutex::default(),
        })
    }

    pub fn register_connection(
        self: &Arc<Self>,
        close: CancellationToken,
    ) -> Arc<ConnectionMemory> {
        let connection = Arc::new(ConnectionMemory {
            table: self.clone(),
            id: self.last_id.fetch_add(1, Relaxed),
            close,
            usage: Mutex::new(Usage {
                charge: self.account.charge_consumer(CONSUMER, 0),
                buffer_bytes: UNUSED_CONNECTION_BYTES,
                last_read_time: Instant::now(),
            }),
        });
        (self.connections.lock()).insert(connection.id, Arc::downgrade(&connection));
        connection
    }

    fn get_limit_bytes(&self) -> u64 {
        match self.account.is_exhausted() {
            true => 0,
            false => self.account.get_consumer_limit_bytes(CONSUMER),
        }
    }

    /// If not, an HTTP/1 connection ends with its response, which races with no request.
    pub fn allows_keep_alive(&self) -> bool {
        self.account.get_consumer_bytes(CONSUMER) <= self.get_limit_bytes()
    }

    /// Fails with the limit if the connections exceed it by half, as only active ones can.
    pub fn check_capacity(&self) -> Result<(), u64> {
        let limit_bytes = self.account.get_consumer_limit_bytes(CONSUMER) / 2 * 3;
        match self.account.get_consumer_bytes(CONSUMER) <= limit_bytes {
            true => Ok(()),
            false => Err(limit_bytes),
        }
    }

    /// Closes the connections that have been idle longest, until a quarter of the limit is free for active ones.
    pub async fn evict_idle_connections(self: Arc<Self>) {
        loop {
            sleep(EVICTION_INTERVAL).await;
            let (used_bytes, limit_bytes) = (
                self.account.get_consumer_bytes(CONSUMER),
                self.get_limit_bytes(),
            );
            if used_bytes <= limit_bytes / 8 * 7 {
                continue;
            }
            let connections = Vec::from_iter(self.connections.lock().values().cloned());
            let mut connections = Vec::from_iter(connections.iter().filter_map(Weak::upgrade));
            // Connections that are already closing come first, so that they count as freed.
            connections.sort_by_cached_key(|connection| {
                (
                    !connection.close.is_cancelled(),
                    connection.usage.lock().last_read_time,
                )
            });
            let mut excess_bytes = used_bytes - limit_bytes / 4 * 3;
            for connection in connections {
                let usage = connection.usage.lock();
                let byte_count = usage.charge.get_byte_count();
                if excess_bytes > 0
                    && byte_count > 0
                    && usage.last_read_time.elapsed() >= MIN_IDLE_DURATION
                {
                    excess_bytes = excess_bytes.saturating_sub(byte_count);
                    connection.close.cancel();
                }
            }
        }
    }
}

impl ConnectionMemory {
    /// Charges nothing while the connection `is_anonymous`.
    pub fn record_read(&self, byte_count: usize, is_anonymous: bool) {
        let usage = &mut *self.usage.lock();
        usage.last_read_time = Instant::now();
        usage.buffer_bytes = usage.buffer_bytes.max(match byte_count {
            0 => UNUSED_CONNECTION_BYTES,
            1..MIN_LARGE_READ_BYTES => SMALL_CONNECTION_BYTES,
            _ => LARGE_CONNECTION_BYTES,
        });
        if !is_anonymous && usage.charge.get_byte_count() != usage.buffer_bytes {
            usage.charge.set_byte_count(usage.buffer_bytes);
        }
    }
}

impl Drop for ConnectionMemory {
    fn drop(&mut self) {
        self.table.connections.lock().remove(&self.id);
    }
}
