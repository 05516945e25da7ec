//! One node's connection to the backup store, with injected faults.

use std::{
    fmt,
    future::{pending, ready},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use liveshard_node::BackupStore;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, path::Path,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Host;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A write takes effect and fails.
    LostWriteResponse,
    RefusedWrite,
    /// Writes wait until the fault ends.
    HungWrite,
    /// Reads of the content fail, and those of the metadata succeed.
    UnreadableContent,
    /// Reads report that the object does not exist.
    MissingObject,
    /// Reads of an object that does not exist are forbidden, as on S3 without the right to list the bucket.
    HiddenAbsence,
    IncompleteListing,
    /// Reads never return.
    HungRead,
    /// Each response fails after this many bytes of content.
    InterruptedRead(usize),
    /// Reads of the content wait for this duration.
    SlowRead(Duration),
    SlowWrite(Duration),
}

#[derive(Debug)]
pub struct FaultyStore {
    objects: Arc<dyn ObjectStore>,
    fault: Mutex<Option<(Fault, Path)>>,
    read_paths: Mutex<Vec<Path>>,
    misses_idle_segment: Arc<Mutex<bool>>,
}

impl FaultyStore {
    /// Gives `host` a new connection to `objects`, from its next start.
    pub fn configure_host(host: &Host, objects: Arc<dyn ObjectStore>, url: &str) -> Arc<Self> {
        let store = Arc::new(Self {
            objects,
            fault: Mutex::default(),
            read_paths: Mutex::default(),
            misses_idle_segment: Arc::default(),
        });
        host.update_options(|options| {
            options.backup.store = Some(BackupStore::new(store.clone(), url))
        });
        store
    }

    /// Applies `fault` to the objects at or below `prefix`.
    pub fn set_fault(&self, fault: Fault, prefix: &str) {
        *self.fault.lock() = Some((fault, prefix.into()));
    }

    /// The next listing of an idle segment omits it, as that of a directory can while it is replaced.
    pub fn miss_next_idle_segment(&self) {
        *self.misses_idle_segment.lock() = true;
    }

    pub fn clear_fault(&self) {
        *self.fault.lock() = None;
    }

    /// Returns the object of each read of content below `prefix` since the last call.
    pub fn take_read_paths(&self, prefix: &str) -> Vec<Path> {
        let mut paths = std::mem::take(&mut *self.read_paths.lock());
        paths.retain(|path| path.prefix_matches(&prefix.into()));
        paths
    }

    fn find_prefix(&self, fault: Fault) -> Option<Path> {
        let (current_fault, prefix) = self.fault.lock().clone()?;
        (current_fault == fault).then_some(prefix)
    }

    fn inject_fault(&self, fault: Fault, path: &Path) -> Result<()> {
        if !(self.find_prefix(fault)).is_some_and(|prefix| path.prefix_matches(&prefix)) {
            return Ok(());
        }
        Err(create_error(fault, path))
    }
}

fn create_error(fault: Fault, path: &Path) -> Error {
    let (path, source) = (path.to_string(), format!("{fault:?}").into());
    match fault {
        Fault::MissingObject => Error::NotFound { path, source },
        Fault::HiddenAbsence => Error::PermissionDenied { path, source },
        _ => Error::Generic {
            store: "FaultyStore",
            source,
        },
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.objects, formatter)
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.inject_fault(Fault::RefusedWrite, path)?;
        while self.inject_fault(Fault::HungWrite, path).is_err() {
            sleep(Duration::from_secs(1)).await;
        }
        let fault = self.fault.lock().clone();
        if let Some((Fault::SlowWrite(duration), prefix)) = fault
            && path.prefix_matches(&prefix)
        {
            sleep(duration).await;
        }
        let result = self.objects.put_opts(path, payload, options).await;
        self.inject_fault(Fault::LostWriteResponse, path)
            .and(result)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if self.inject_fault(Fault::HungRead, path).is_err() {
            return pending().await;
        }
        self.inject_fault(Fault::MissingObject, path)?;
        if let Err(error) = self.inject_fault(Fault::HiddenAbsence, path)
            && self.objects.head(path).await.is_err()
        {
            return Err(error);
        }
        if options.head {
            return self.objects.get_opts(path, options).await;
        }
        self.read_paths.lock().push(path.clone());
        self.inject_fault(Fault::UnreadableContent, path)?;
        let mut result = self.objects.get_opts(path, options).await?;
        let fault = self.fault.lock().clone();
        match fault.filter(|(_, prefix)| path.prefix_matches(prefix)) {
            Some((Fault::SlowRead(duration), _)) => sleep(duration).await,
            Some((fault @ Fault::InterruptedRead(byte_count), _))
                if result.range.end - result.range.start > byte_count as u64 =>
            {
                let content = self.objects.get_range(path, result.range.clone()).await?;
                let error = create_error(fault, path);
                let parts = [Ok(content.slice(..byte_count)), Err(error)];
                result.payload = GetResultPayload::Stream(stream::iter(parts).boxed());
            }
            _ => {}
        }
        Ok(result)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let omitted_prefix = self.find_prefix(Fault::IncompleteListing);
        let misses_idle_segment = self.misses_idle_segment.clone();
        let is_listed = move |object: &ObjectMeta| {
            if object.location.extension() == Some("idle")
                && std::mem::take(&mut *misses_idle_segment.lock())
            {
                return ready(false);
            }
            ready(
                (omitted_prefix.as_ref())
                    .is_none_or(|prefix| !object.location.prefix_matches(prefix)),
            )
        };
        self.objects.list(prefix).try_filter(is_listed).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
