//! Bounds the waits for a file system that hangs, such as a hard NFS mount without its server.
//!
//! A request may still take effect after its timeout, as with any other object store.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use object_store::{Error, MultipartUpload, PutPayload, PutResult, Result, UploadPart};
use tokio::{task::spawn_blocking, time::timeout};

pub const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Includes the sync of a whole file.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_READ_BYTES: usize = 1 << 20;

pub fn create_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic {
        store: "directory",
        source: source.into(),
    }
}

pub async fn apply_timeout<T>(
    duration: Duration,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(duration, request).await.map_err(create_error)?
}

pub async fn run_blocking<T: Send + 'static>(
    duration: Duration,
    job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> Result<T> {
    apply_timeout(duration, async {
        spawn_blocking(job).await?.map_err(create_error)
    })
    .await
}

pub fn stream_range(file: File, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
    let (file, end_offset) = (Arc::new(file), range.end);
    let reads = stream::iter(range.step_by(MAX_READ_BYTES)).then(move |offset| {
        let file = file.clone();
        run_blocking(READ_TIMEOUT, move || {
            let mut buffer = vec![0; MAX_READ_BYTES.min((end_offset - offset) as usize)];
            file.read_exact_at(&mut buffer, offset)?;
            Ok(buffer.into())
        })
    });
    reads.boxed()
}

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
