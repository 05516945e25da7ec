//! Serializes the work on each key.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(super) struct KeyedPermits<K>(Mutex<BTreeMap<K, Weak<Semaphore>>>);

impl<K: Ord> KeyedPermits<K> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub async fn acquire_permit(&self, key: K) -> OwnedSemaphorePermit {
        let semaphore = {
            let mut semaphores = self.0.lock();
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            let semaphore = semaphores.get(&key).and_then(Weak::upgrade);
            let semaphore = semaphore.unwrap_or_else(|| Arc::new(Semaphore::new(1)));
            semaphores.insert(key, Arc::downgrade(&semaphore));
            semaphore
        };
        (semaphore.acquire_owned().await).expect("the semaphore is never closed")
    }
}
