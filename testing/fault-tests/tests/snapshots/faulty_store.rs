//! One node's connection to the backup store, with injected faults.

use std::{
    fmt,
    future::{pending, ready},
    sync::Arc,
};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use liveshard_fault_tests::Host;
use liveshard_node::BackupStore;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory,
    path::Path,
};
use parking_lot::Mutex;

use crate::fixture::{Fixture, STORE_URL};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A write takes effect and fails.
    LostWriteResponse,
    RefusedWrite,
    /// Reads of the content fail, and those of the metadata succeed.
    UnreadableContent,
    /// Reads report that the object does not exist.
    MissingObject,
    IncompleteListing,
    /// Reads never return.
    HungRead,
}

#[derive(Debug)]
pub struct FaultyStore {
    objects: Arc<InMemory>,
    fault: Mutex<Option<(Fault, Path)>>,
}

impl FaultyStore {
    /// Restarts `host` with a new connection.
    pub async fn connect_host(fixture: &Fixture, host: &Host) -> Arc<Self> {
        let store = Arc::new(Self {
            objects: fixture.objects.clone(),
            fault: Mutex::default(),
        });
        host.update_options(|options| {
            options.backup.store = Some(BackupStore::new(store.clone(), STORE_URL))
        });
        host.restart_process();
        fixture.cluster.wait_for_convergence().await;
        store
    }

    /// Applies `fault` to the objects at or below `prefix`.
    pub fn set_fault(&self, fault: Fault, prefix: &str) {
        *self.fault.lock() = Some((fault, prefix.into()));
    }

    pub fn clear_fault(&self) {
        *self.fault.lock() = None;
    }

    fn find_prefix(&self, fault: Fault) -> Option<Path> {
        let (current_fault, prefix) = self.fault.lock().clone()?;
        (current_fault == fault).then_some(prefix)
    }

    fn inject_fault(&self, fault: Fault, path: &Path) -> Result<()> {
        if !(self.find_prefix(fault)).is_some_and(|prefix| path.prefix_matches(&prefix)) {
            return Ok(());
        }
        let (path, source) = (path.to_string(), format!("{fault:?}").into());
        Err(match fault {
            Fault::MissingObject => Error::NotFound { path, source },
            _ => Error::Generic {
                store: "FaultyStore",
                source,
            },
        })
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.objects.fmt(formatter)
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
        if !options.head {
            self.inject_fault(Fault::UnreadableContent, path)?;
        }
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let omitted_prefix = self.find_prefix(Fault::IncompleteListing);
        let is_listed = move |object: &ObjectMeta| {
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
