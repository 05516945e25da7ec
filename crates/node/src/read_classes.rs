//! Separates the admission of ordinary and expensive reads.

use std::{future::poll_fn, pin::Pin, task::Poll};

use liveshard_model::{Error, Result};
use liveshard_runtime::request_scope::is_request_expensive;
use tokio::sync::Semaphore;

use crate::queue_wait::QueueWaitLimit;

/// A quarter of the node's concurrent requests, so that ordinary ones keep the rest.
const MAX_EXPENSIVE_READ_COUNT: usize = 4_096;

/// Admits ordinary and expensive reads separately, so that the latency and the backlog of expensive
/// ones cause no refusal of ordinary ones.
pub(crate) struct ReadAdmission {
    ordinary_reads: QueueWaitLimit,
    expensive_reads: QueueWaitLimit,
    expensive_permits: Semaphore,
}

impl Default for ReadAdmission {
    fn default() -> Self {
        Self {
            ordinary_reads: QueueWaitLimit::default(),
            expensive_reads: QueueWaitLimit::default(),
            expensive_permits: Semaphore::new(MAX_EXPENSIVE_READ_COUNT),
        }
    }
}

impl ReadAdmission {
    /// Admits `read` again when it becomes expensive.
    pub(crate) async fn run_read<T>(
        &self,
        mut read: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        if !is_request_expensive() {
            let run_while_ordinary = poll_fn(|context| match is_request_expensive() {
                true => Poll::Ready(Err(None)),
                false => read.as_mut().poll(context).map_err(Some),
            });
            match self.ordinary_reads.run_request(run_while_ordinary).await {
                Ok(output) => return Ok(output),
                Err(Some(error)) => return Err(error),
                Err(None) => {}
            }
        }
        let _permit = self.expensive_permits.try_acquire().map_err(|_| {
            Error::Overloaded(format!(
                "The peer is at its limit of {MAX_EXPENSIVE_READ_COUNT} concurrent expensive reads"
            ))
        })?;
        self.expensive_reads.run_request(read).await
    }
}
