//! Bounds the request bytes that a coordinator's wide reads have in flight.
//!
//! Without it, overload fills the network's queues until heartbeats fail, and no request completes
//! from which admission could detect the overload.

use std::{pin::pin, time::Duration};

use tokio::{sync::Semaphore, time::timeout};

const MAX_IN_FLIGHT_BYTES: usize = 16 << 20;
/// Stands for the headers and the response of a part.
const PART_OVERHEAD_BYTES: usize = 512;
/// A slower read waits for memory or for a failover, and must not block the others.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(250);

pub(crate) struct InFlightLimit(Semaphore);

impl InFlightLimit {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_IN_FLIGHT_BYTES))
    }

    /// Polls `read` once its `part_count` requests of `request_bytes` each fit.
    pub async fn run_read<T>(
        &self,
        part_count: usize,
        request_bytes: usize,
        read: impl Future<Output = T>,
    ) -> T {
        let byte_count = part_count * (request_bytes + PART_OVERHEAD_BYTES);
        let permit_count = byte_count.min(MAX_IN_FLIGHT_BYTES / 8) as u32;
        let (permits, mut read) = (self.0.acquire_many(permit_count).await, pin!(read));
        if let Ok(output) = timeout(MAX_HOLD_DURATION, &mut read).await {
            return output;
        }
        drop(permits);
        read.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use itertools::Itertools;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn burst_waits_for_earlier_reads_but_not_for_stalled_ones() {
        for (duration_ms, delay_ms) in [(100, 100), (60_000, 250)] {
            let (limit, start_time) = (InFlightLimit::new(), Instant::now());
            let read = async || {
                let delay = start_time.elapsed();
                sleep(Duration::from_millis(duration_ms)).await;
                delay.as_millis()
            };
            let reads = (0..100).map(|_| limit.run_read(32, 8192 - PART_OVERHEAD_BYTES, read()));
            let delays = join_all(reads)
                .await
                .into_iter()
                .sorted()
                .dedup_with_count();
            itertools::assert_equal(delays, [(64, 0), (36, delay_ms)]);
        }
    }
}
