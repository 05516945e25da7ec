//! An object store in a directory, whose listings are complete or fail, and whose requests time out.

mod directory;
#[cfg(test)]
mod tests;
mod timeouts;

use std::{
    fmt, io,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryFutureExt, TryStreamExt,
    stream::{self, BoxStream},
};
use liveshard_node::BackupStore;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    local::LocalFileSystem, path::Path,
};
use tokio::{runtime::Handle, task::spawn_blocking, time::timeout};

use self::{
    directory::Directory,
    timeouts::{READ_TIMEOUT, ThreadPermits, UploadWithTimeout, WRITE_TIMEOUT, create_error},
};

/// After this time, a node starts without its store.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(3);
const PARALLEL_DELETION_COUNT: usize = 10;
const LISTING_BUFFER_SIZE: usize = 1000;

#[derive(Clone, Debug)]
pub struct DirectoryStore {
    root: PathBuf,
    directory: Arc<OnceLock<Directory>>,
    permits: ThreadPermits,
}

impl DirectoryStore {
    /// Creates `root` if it is missing. If it does not respond, a later request opens it.
    pub fn open_directory(root: &std::path::Path) -> anyhow::Result<Self> {
        let store = Self {
            root: root.to_owned(),
            directory: Arc::default(),
            permits: ThreadPermits::default(),
        };
        let ((sender, receiver), opened_store) = (mpsc::channel(), store.clone());
        std::thread::spawn(move || sender.send(opened_store.open_blocking().map(drop)));
        receiver.recv_timeout(STARTUP_TIMEOUT).unwrap_or(Ok(()))?;
        Ok(store)
    }

    /// Waits for no other attempt, because that may hang on a mount that has been replaced.
    fn open_blocking(&self) -> anyhow::Result<&Directory> {
        if let Some(directory) = self.directory.get() {
            return Ok(directory);
        }
        let directory = Directory::open(&self.root)?;
        Ok(self.directory.get_or_init(|| directory))
    }

    async fn get_directory(&self) -> Result<&Directory> {
        if self.directory.get().is_none() {
            self.run_on_directory(READ_TIMEOUT, |_| Ok(())).await?;
        }
        Ok(self.directory.get().expect("the directory is open"))
    }

    async fn run_on_files<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        timeout: Duration,
        create_request: impl FnOnce(LocalFileSystem) -> F,
    ) -> Result<T> {
        let files = self.get_directory().await?.files.clone();
        self.permits
            .run_request(timeout, create_request(files))
            .await
    }

    async fn run_on_directory<T: Send + 'static>(
        &self,
        timeout: Duration,
        job: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let store = self.clone();
        (self.permits)
            .run_blocking(timeout, move || Ok(job(store.open_blocking()?)?))
            .await
    }
}

fn is_out_of_space(error: &Error) -> bool {
    let mut causes =
        anyhow::Chain::new(error).filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| {
        matches!(
            cause.kind(),
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
        )
    })
}

impl fmt::Display for DirectoryStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.root.display().fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for DirectoryStore {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    /// Holds a bounded number of objects, in any order.
    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, offset) = (self.clone(), offset.clone());
        let prefix = prefix.cloned().unwrap_or_default();
        let listing = async move {
            let (sender, receiver) = tokio::sync::mpsc::channel(LISTING_BUFFER_SIZE);
            let has_progress = Arc::new(AtomicBool::new(false));
            let flag = has_progress.clone();
            let permit = store.permits.acquire_permit(READ_TIMEOUT).await?;
            let task = spawn_blocking(move || {
                let _permit = permit;
                let send_object = |object| Ok(sender.blocking_send(object)?);
                (store.open_blocking()?).list_objects((&prefix, &offset), &flag, send_object)
            });
            Ok(stream::try_unfold(
                (receiver, task, has_progress),
                |mut state| async {
                    let (receiver, task, has_progress) = &mut state;
                    loop {
                        match timeout(READ_TIMEOUT, receiver.recv()).await {
                            Ok(Some(object)) => return Ok(Some((object, state))),
                            Ok(None) => return task.await?.map(|()| None).map_err(create_error),
                            Err(_) if has_progress.swap(false, Relaxed) => {}
                            Err(error) => return Err(create_error(error)),
                        }
                    }
                },
            ))
        };
        listing.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(Error::NotImplemented {
            operation: "list_with_delimiter".into(),
            implementer: self.to_string(),
        })
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if path.prefix_matches(&BackupStore::PLANS_PREFIX.into())
            && let Err(error) = self
                .run_on_directory(READ_TIMEOUT, Directory::create_reserve)
                .await
        {
            tracing::warn!(%error, "cannot reserve space for the deletion of backups");
        }
        let put_object = || {
            let (path, payload, options) = (path.clone(), payload.clone(), options.clone());
            self.run_on_files(WRITE_TIMEOUT, |files| async move {
                files.put_opts(&path, payload, options).await
            })
        };
        let result = put_object().await;
        if path.prefix_matches(&BackupStore::DELETED_PREFIX.into())
            && result.as_ref().is_err_and(is_out_of_space)
        {
            // A concurrent deletion may have released it.
            let _ = self
                .run_on_directory(WRITE_TIMEOUT, Directory::release_reserve)
                .await;
            return put_object().await;
        }
        result
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        // Unlike the other methods of `LocalFileSystem`, this one blocks its thread.
        let path = path.clone();
        let create_upload = move |directory: &Directory| {
            Ok(Handle::current().block_on(directory.files.put_multipart_opts(&path, options)))
        };
        let upload = self
            .run_on_directory(WRITE_TIMEOUT, create_upload)
            .await??;
        Ok(Box::new(UploadWithTimeout(upload)))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let path = path.clone();
        let get_object =
            |files: LocalFileSystem| async move { files.get_opts(&path, options).await };
        let mut result = self.run_on_files(READ_TIMEOUT, get_object).await?;
        if let GetResultPayload::File(file, _) = result.payload {
            result.payload =
                GetResultPayload::Stream(self.permits.stream_range(file, result.range.clone()));
        }
        Ok(result)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let deletions = paths.map_ok(move |path| {
            let store = store.clone();
            let delete_object =
                move |directory: &Directory| directory.delete_object(&path).map(|()| path);
            async move { store.run_on_directory(WRITE_TIMEOUT, delete_object).await }
        });
        deletions.try_buffered(PARALLEL_DELETION_COUNT).boxed()
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        let (from, to) = (from.clone(), to.clone());
        let copy_object =
            |files: LocalFileSystem| async move { files.copy_opts(&from, &to, options).await };
        self.run_on_files(WRITE_TIMEOUT, copy_object).await
    }
}
