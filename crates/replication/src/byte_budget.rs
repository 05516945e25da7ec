//! A memory limit that one reservation may exceed.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use tokio::sync::{Mutex, Notify};

/// Grants reservations in the order of their requests, while the usage is within the limit. Unlike
/// with a semaphore, a large request does not wait for all holders, of which one may be blocked.
pub(crate) struct ByteBudget {
    get_limit_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    used_bytes: AtomicUsize,
    queue: Mutex<()>,
    released: Notify,
}

pub(crate) struct Reservation {
    budget: Arc<ByteBudget>,
    byte_count: usize,
}

impl ByteBudget {
    pub fn new(get_limit_bytes: impl Fn() -> usize + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            get_limit_bytes: Box::new(get_limit_bytes),
            used_bytes: AtomicUsize::new(0),
            queue: Mutex::default(),
            released: Notify::new(),
        })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(SeqCst)
    }

    /// Ignores the limit.
    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> Reservation {
        self.used_bytes.fetch_add(byte_count, SeqCst);
        Reservation {
            budget: self.clone(),
            byte_count,
        }
    }

    pub async fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> Reservation {
        let _guard = self.queue.lock().await;
        while self.get_used_bytes() > (self.get_limit_bytes)() {
            self.released.notified().await;
        }
        self.charge_bytes(byte_count)
    }
}

impl Reservation {
    pub fn set_byte_count(&mut self, byte_count: usize) {
        let old_byte_count = std::mem::replace(&mut self.byte_count, byte_count);
        if byte_count != old_byte_count {
            let increase_bytes = byte_count.wrapping_sub(old_byte_count);
            self.budget.used_bytes.fetch_add(increase_bytes, SeqCst);
            // A waiter may have seen a lower limit than the present one.
            if byte_count < old_byte_count {
                self.budget.released.notify_one();
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}
