//! Splits training into jobs for the caller's thread pool.

use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;

/// Bounds the queue that other background work can find ahead of it.
pub const MAX_CONCURRENT_JOB_COUNT: usize = 16;

/// Executes the CPU-bound jobs of `train_codebook`.
pub trait JobRunner: Sync {
    fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}

/// Runs each job on the polling thread.
pub struct InlineRunner;

impl JobRunner for InlineRunner {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        job()
    }
}

/// Runs one job per `chunk_len` indexes of `0..item_count`, and concatenates the results in order.
pub async fn map_chunks<T: Send + 'static>(
    runner: &impl JobRunner,
    item_count: usize,
    chunk_len: usize,
    map_chunk: impl Fn(Range<usize>) -> Vec<T> + Send + Sync + 'static,
) -> Vec<T> {
    let map_chunk = Arc::new(map_chunk);
    let mut starts = (0..item_count).step_by(chunk_len);
    let mut jobs = FuturesOrdered::new();
    let mut results = Vec::new();
    loop {
        for start in starts.by_ref().take(MAX_CONCURRENT_JOB_COUNT - jobs.len()) {
            let map_chunk = map_chunk.clone();
            jobs.push_back(
                runner.run_job(move || map_chunk(start..item_count.min(start + chunk_len))),
            );
        }
        match jobs.next().await {
            Some(chunk_results) => results.extend(chunk_results),
            None => return results,
        }
    }
}
