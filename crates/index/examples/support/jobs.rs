//! Divides work into jobs, and runs them on threads.

use std::ops::Range;

use liveshard_index::JobRunner;

pub struct TokioRunner;

impl JobRunner for TokioRunner {
    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(job)
            .await
            .expect("a training job panicked")
    }
}

#[allow(dead_code, reason = "not every example calls it")]
pub fn split_range(range: Range<usize>, part_len: usize) -> impl Iterator<Item = Range<usize>> {
    let end = range.end;
    range
        .step_by(part_len)
        .map(move |start| start..end.min(start + part_len))
}
