//! Bounds the waits for a file system that hangs, such as a hard NFS mount without its server.
//!
//! A request may still take effect after its timeout, as with any other object store.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use object_store::{Error, MultipartUpload, PutPayload, PutResult, Result, UploadPart};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::spawn_blocking,
    time::timeout,
};

pub const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Includes the sync of a whole file.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_READ_BYTES: usize = 1 << 20;
/// A quarter of the blocking threads of a tokio runtime, which also convert large client requests.
const MAX_THREAD_COUNT: usize = 128;

pub fn create_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic {
        store: "directory",
        source: source.into(),
    }
}

async fn apply_timeout<T>(
    duration: Duration,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(duration, request).await.map_err(create_error)?
}

/// Bounds the threads of one store. A request keeps its permit after a timeout, until its thread returns.
#[derive(Clone, Debug)]
pub struct ThreadPermits(Arc<Semaphore>);

impl Default for ThreadPermits {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_THREAD_COUNT)))
    }
}

impl ThreadPermits {
    pub async fn acquire_permit(&self, duration: Duration) -> Result<OwnedSemaphorePermit> {
        apply_timeout(
            duration,
            self.0.clone().acquire_owned().map_err(create_error),
        )
        .await
    }

    /// `request` uses one blocking thread at a time.
    pub async fn run_request<T: Send + 'static>(
        &self,
        duration: Duration,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        apply_timeout(duration, async {
            let permit = self.acquire_permit(Duration::MAX).await?;
            tokio::spawn(request.inspect(|_| drop(permit))).await?
        })
        .await
    }

    pub async fn run_blocking<T: Send + 'static>(
        &self,
        duration: Duration,
        job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T> {
        let request = async { spawn_blocking(job).await?.map_err(create_error) };
        self.run_request(duration, request).await
    }

    pub fn stream_range(&self, file: File, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let (permits, file, end_offset) = (self.clone(), Arc::new(file), range.end);
        let reads = stream::iter(range.step_by(MAX_READ_BYTES)).then(move |offset| {
            let (permits, file) = (permits.clone(), file.clone());
            let read_range = move || {
                let mut buffer = vec![0; MAX_READ_BYTES.min((end_offset - offset) as usize)];
                file.read_exact_at(&mut buffer, offset)?;
                Ok(buffer.into())
            };
            async move { permits.run_blocking(READ_TIMEOUT, read_range).await }
        });
        reads.boxed()
    }
}

/// Its creation needs one of the `ThreadPermits`, so a hung store accumulates no uploads.
#[derive(Debug)]
pub struct UploadWithTimeout(pub Box<dyn MultipartUpload>);

#[async_trait]
impl MultipartUpload for UploadWithTimeout {
    fn put_part(&mut self, payload: PutPayload) -> UploadPart {
        apply_timeout(WRITE_TIMEOUT, self.0.put_part(payload)).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        apply_timeout(WRITE_TIMEOUT, self.0.complete()).await
    }

    async fn abort(&mut self) -> Result<()> {
        apply_timeout(READ_TIMEOUT, self.0.abort()).await
    }
}
