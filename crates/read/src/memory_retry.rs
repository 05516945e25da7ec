//! Restarts a read whose part has given up its wait for memory or its views, or whose repeated parts exceed the
//! limit per request. See `journal/bugs/memory/circular-memory-waits.md` and `journal/bugs/memory/hedged-read-memory.md`.

use std::time::Duration;

use liveshard_model::{Error, Result};
use liveshard_runtime::{RequestScope, request_scope::get_reserved_bytes};
use tokio::time::{Instant, sleep};

const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// Lets the other parts be cancelled, and the waiters take the released memory.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct MemoryRetry {
    start_time: Instant,
    initial_bytes: usize,
}

impl MemoryRetry {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            initial_bytes: get_reserved_bytes(),
        }
    }

    /// Releases the memory of the read and its position in the queue. After `RETRY_TIMEOUT`, fails
    /// with `cause`.
    pub async fn prepare_retry(&self, cause: &str) -> Result<()> {
        if self.start_time.elapsed() >= RETRY_TIMEOUT {
            return Err(Error::Overloaded(format!("{cause} for {RETRY_TIMEOUT:?}")));
        }
        let release_memory = || {
            if let Some(scope) = RequestScope::find_current() {
                scope.finish_reservation(self.initial_bytes);
            }
        };
        release_memory();
        sleep(RETRY_DELAY).await;
        // A cancelled part may have obtained a reservation meanwhile.
        release_memory();
        Ok(())
    }
}
