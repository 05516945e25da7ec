//! An object store in a directory, whose listings are complete or fail.
//!
//! `LocalFileSystem::list` omits an entry after any error of `stat`. The deletion of a backup would
//! then remove the files of a backup whose plan was omitted.

use std::{fmt, io, path::PathBuf};

use async_trait::async_trait;
use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    local::LocalFileSystem, path::Path,
};
use walkdir::{DirEntry, WalkDir};

#[derive(Clone, Debug)]
pub struct DirectoryStore {
    root: PathBuf,
    files: LocalFileSystem,
}

impl DirectoryStore {
    /// Creates `root` if it is missing.
    pub fn open_directory(root: &std::path::Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(root)?;
        Ok(Self {
            root: root.canonicalize()?,
            files: LocalFileSystem::new_with_prefix(root)?
                .with_fsync(true)
                .with_automatic_cleanup(true),
        })
    }

    fn list_objects(&self, prefix: &Path) -> anyhow::Result<Vec<ObjectMeta>> {
        let mut objects = Vec::new();
        for entry in WalkDir::new(self.root.join(prefix.as_ref())).follow_links(true) {
            let read_metadata = |entry: DirEntry| Ok((entry.metadata()?, entry.into_path()));
            let (metadata, path) = match entry.and_then(read_metadata) {
                Err(error) if is_entry_absent(&error) => continue,
                result => result?,
            };
            let location = Path::parse(path.strip_prefix(&self.root)?.to_string_lossy())?;
            // The temporary file of an upload has no valid location.
            if metadata.is_file() && self.files.path_to_filesystem(&location).is_ok() {
                objects.push(ObjectMeta {
                    location,
                    last_modified: metadata.modified()?.into(),
                    size: metadata.len(),
                    e_tag: None,
                    version: None,
                });
            }
        }
        Ok(objects)
    }
}

/// The target of a dangling symbolic link may be on a file system that is not mounted.
fn is_entry_absent(error: &walkdir::Error) -> bool {
    error.io_error().map(io::Error::kind) == Some(io::ErrorKind::NotFound)
        && error.path().is_some_and(|path| !path.is_symlink())
}

impl fmt::Display for DirectoryStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.files.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for DirectoryStore {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, prefix) = (self.clone(), prefix.cloned().unwrap_or_default());
        let listing = async move {
            let result = tokio::task::spawn_blocking(move || store.list_objects(&prefix)).await?;
            let objects = result.map_err(|error| Error::Generic {
                store: "directory",
                source: error.into(),
            })?;
            Ok(stream::iter(objects).map(Ok))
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
        self.files.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.files.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(paths)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, options).await
    }
}
