//! Incremental backups in an object store. The protocol needs no lock and no clock, only a store
//! whose reads and listings show all completed writes.
//!
//! - `plans/<name>` lists every object that the backup needs. It is written before any of them.
//! - `files/<name>/<hash>` is a file that the backup uploaded. A backup that shares it reads it, and
//!   writes the same content again if it is damaged.
//! - `completed/<name>` is written after the last file. From cluster version 4 it holds a summary of
//!   the plan. Earlier releases leave it empty, and never read it.
//! - `deleted/<name>` is a permanent tombstone, which overrides the other objects.
//! - `damaged/<name>` records a failed read in a backup that needs files of `name`. A reader may end
//!   at its first error, so all those files are suspect, and no later backup shares one. It is empty
//!   unless the read was one of the backup `name` itself.
//!
//! A backup shares files only with its parent, and only if the parent has no tombstone after the
//! backup's own plan is written. A deletion writes its tombstone before it reads the plans. So
//! either the backup sees the tombstone, or the deletion sees the plan. A file that no plan needs
//! is never needed again, which makes a delayed removal harmless. See `journal/decisions/backup-store.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use liveshard_model::{
    ArchiveId, BackupInfo, ByteStream, ClusterId, ContentHash, Error, Result, limits::Limit,
};
use liveshard_storage::FileDescriptor;
use liveshard_transfer::ChunkSource;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload, path::Path};
use tokio::time::error::Elapsed;

use crate::{BackupPlan, BackupSummary, object_stream::stream_object};

const PLANS_PREFIX: &str = "plans";
const FILES_PREFIX: &str = "files";
const COMPLETED_PREFIX: &str = "completed";
const DELETED_PREFIX: &str = "deleted";
const DAMAGED_PREFIX: &str = "damaged";

/// A directory store uses the encoded name as a file name.
const NAME_BYTE_COUNT: Limit = Limit {
    name: "the size in bytes of a percent-encoded backup name",
    min: 1,
    max: 255,
};
/// Bounds the memory of one upload. S3 requires at least 5 MiB.
const PART_BYTES: usize = 8 << 20;
const PARALLEL_REQUEST_COUNT: usize = 16;
/// The decoded plan of a 40 TB backup takes about 60 MB.
const PARALLEL_PLAN_COUNT: usize = 2;
const MAX_SCAN_ATTEMPT_COUNT: u32 = 10;

/// What the markers show of one backup, in the order in which a restore prefers backups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    #[default]
    None,
    /// A read of a backup that shares some of its files has failed.
    Suspected,
    /// One of its own reads has failed.
    Found,
}

/// Several clusters may share one store. Clones are cheap.
#[derive(Clone, Debug)]
pub struct BackupStore {
    pub(crate) objects: Arc<dyn ObjectStore>,
    url: Arc<str>,
}

impl BackupStore {
    pub const PLANS_PREFIX: &str = PLANS_PREFIX;
    pub const FILES_PREFIX: &str = FILES_PREFIX;
    pub const DELETED_PREFIX: &str = DELETED_PREFIX;

    /// `url` names the root of `objects` in the `location` of a restore.
    pub fn new(objects: Arc<dyn ObjectStore>, url: &str) -> Self {
        Self {
            objects,
            url: url.trim_end_matches('/').into(),
        }
    }

    /// Returns the name in `location` if that is `<url of the store>/<name>`.
    pub fn parse_location<'a>(&self, location: &'a str) -> Option<&'a str> {
        let name = location.strip_prefix(&*self.url)?.strip_prefix('/')?;
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        (name.bytes().all(is_allowed) && name.starts_with(char::is_alphanumeric)).then_some(name)
    }

    /// Streams an archive that an operator has put in the root of the store.
    pub async fn read_archive(&self, name: &str) -> Result<ByteStream> {
        check_name_length(name)?;
        let result = stream_object(&self.objects, &Path::from_iter([name])).await;
        let (_, content) = result.map_err(convert_error)?;
        Ok(content.map_err(convert_error).boxed())
    }

    /// Includes incomplete backups, and reads no plan.
    pub async fn list_backup_names(&self) -> Result<BTreeSet<String>> {
        self.list_names(PLANS_PREFIX).await
    }

    pub fn is_directory(&self) -> bool {
        self.url.starts_with("file://")
    }

    /// A directory whose file system is not mounted is a store without backups.
    pub async fn has_complete_backup(&self) -> Result<bool> {
        Ok((self.stream_objects(COMPLETED_PREFIX).try_next().await?).is_some())
    }

    /// Omits a backup that has neither a valid summary nor a valid plan.
    pub async fn list_backups(&self) -> Result<Vec<BackupInfo>> {
        let mut backups = Vec::new();
        for (summary, is_complete) in self.list_summaries().await? {
            let mut info = summary.into_info(is_complete);
            if !is_complete {
                let prefix = Path::from_iter([FILES_PREFIX, &info.name]);
                let mut objects = self.objects.list(Some(&prefix));
                while let Some(object) = objects.try_next().await.map_err(convert_error)? {
                    info.remaining_bytes = info.remaining_bytes.saturating_sub(object.size);
                }
            }
            backups.push(info);
        }
        Ok(backups)
    }

    /// Returns the latest complete backup of a collection. If `cluster_id` has made none, that of
    /// another cluster serves, because the collection may have been restored from it.
    ///
    /// A full backup takes precedence over an increment that began while it ran, so no later backup
    /// shares the objects that it has replaced.
    pub async fn find_latest_plan(
        &self,
        cluster_id: ClusterId,
        collection_name: &str,
    ) -> Result<Option<BackupPlan>> {
        let mut summaries = self.list_summaries().await?;
        summaries.retain(|(summary, is_complete)| {
            *is_complete && summary.collection_name == collection_name
        });
        summaries.sort_by_cached_key(|(summary, _)| {
            (
                summary.cluster_id == cluster_id,
                summary.oldest_upload_time.clone(),
            )
        });
        for (summary, _) in summaries.iter().rev() {
            if let Some(plan) = self.read_valid_plan(&summary.name).await? {
                return Ok(Some(plan));
            }
        }
        Ok(None)
    }

    pub async fn read_complete_plan(&self, name: &str) -> Result<BackupPlan> {
        check_name_length(name)?;
        if !self.has_object(PLANS_PREFIX, name).await?
            || self.has_object(DELETED_PREFIX, name).await?
        {
            return Err(build_not_found_error(name));
        }
        if !self.has_object(COMPLETED_PREFIX, name).await? {
            return Err(Error::InvalidInput(format!(
                "Backup `{name}` is incomplete"
            )));
        }
        self.read_plan(name).await
    }

    /// Fills `plan.files` with `files`, sharing those of `parent` that are not known to be damaged.
    /// Writes nothing.
    pub async fn assign_files(
        &self,
        plan: &mut BackupPlan,
        files: Vec<FileDescriptor>,
        parent: Option<&BackupPlan>,
    ) -> Result<()> {
        let (name, markers) = (&plan.name, &self.list_damage_markers().await?);
        let entries = stream::iter(files).map(|file| async move {
            let uploader = match parent.and_then(|parent| parent.files.get(&file.hash)) {
                Some((_, uploader))
                    if self
                        .is_file_usable(uploader, file.hash, file.size_bytes, markers)
                        .await? =>
                {
                    uploader
                }
                _ => name,
            };
            Ok::<_, Error>((file.hash, (file.size_bytes, uploader.clone())))
        });
        plan.files = entries
            .buffered(PARALLEL_REQUEST_COUNT)
            .try_collect()
            .await?;
        Ok(())
    }

    /// Like `assign_files`, and stores the plan.
    pub async fn begin_backup(
        &self,
        plan: &mut BackupPlan,
        files: Vec<FileDescriptor>,
        parent: Option<&BackupPlan>,
    ) -> Result<()> {
        self.write_plan(plan, files.clone(), parent).await?;
        if let Some(parent) = parent
            && self.has_object(DELETED_PREFIX, &parent.name).await?
        {
            // The deletion may have missed the plan. A new name keeps a delayed duplicate of the
            // first write from replacing the second plan.
            self.delete_backup(&plan.name).await?;
            plan.name += "-full";
            self.write_plan(plan, files, None).await?;
        }
        Ok(())
    }

    /// Fails if an object of `plan` is missing, has another size, or is known to be damaged.
    pub async fn check_files(&self, plan: &BackupPlan) -> Result<()> {
        let markers = &self.list_damage_markers().await?;
        let checks = stream::iter(plan.files.clone()).map(|(hash, (size_bytes, uploader))| async move {
            if self.is_file_usable(&uploader, hash, size_bytes, markers).await? {
                return Ok(());
            }
            self.require_no_tombstone(&plan.name).await?;
            Err(Error::Internal(format!(
                "Object {} of backup `{}` is missing or damaged. Repeat the backup, which uploads it again",
                get_file_path(&uploader, hash),
                plan.name
            )))
        });
        checks.buffered(PARALLEL_REQUEST_COUNT).try_collect().await
    }

    /// Call it after `check_files`. It is idempotent, and the backup may be complete after an error.
    pub async fn complete_backup(&self, name: &str, summary: Option<&BackupSummary>) -> Result<()> {
        let content = summary.map(BackupSummary::to_bytes).unwrap_or_default();
        self.write_object(COMPLETED_PREFIX, name, content).await?;
        let result = self.require_no_tombstone(name).await;
        if matches!(result, Err(Error::NotFound(_))) {
            // Removes the objects that were written after the operator's deletion.
            self.delete_backup(name).await?;
        }
        result
    }

    /// Also cancels a running backup, and finishes all earlier deletions that were interrupted.
    pub async fn delete_backup(&self, name: &str) -> Result<()> {
        check_name_length(name)?;
        if !self.has_object(PLANS_PREFIX, name).await?
            && !self.has_object(COMPLETED_PREFIX, name).await?
            && !self.has_object(DELETED_PREFIX, name).await?
        {
            return Err(build_not_found_error(name));
        }
        self.write_object(DELETED_PREFIX, name, Bytes::new())
            .await?;
        for _ in 0..MAX_SCAN_ATTEMPT_COUNT {
            if let Some(paths) = self.find_garbage().await? {
                return self.delete_objects(paths).await;
            }
        }
        Err(Error::Overloaded(format!(
            "Backup `{name}` is deleted, but concurrent deletions delayed the removal of its files"
        )))
    }

    pub(crate) async fn delete_objects(&self, paths: BTreeSet<Path>) -> Result<()> {
        let mut results = (self.objects).delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            ignore_not_found(result.map_err(convert_error))?;
        }
        Ok(())
    }

    /// Returns `None` unless `name` is a scheduled backup with a valid plan.
    pub async fn find_archive_id(&self, name: &str) -> Option<ArchiveId> {
        check_name_length(name).ok()?;
        Some(self.read_plan(name).await.ok()?.base?.archive_id)
    }

    pub(crate) async fn open_backup(&self, name: &str) -> Result<Arc<BackupSource>> {
        let plan = self.read_complete_plan(name).await?;
        Ok(Arc::new(BackupSource {
            store: self.clone(),
            plan,
        }))
    }

    pub(crate) async fn has_file(&self, uploader: &str, file: &FileDescriptor) -> Result<bool> {
        let size_bytes = self
            .find_object_size(&get_file_path(uploader, file.hash))
            .await?;
        Ok(size_bytes == Some(file.size_bytes))
    }

    pub(crate) async fn upload_file(
        &self,
        name: &str,
        file: &FileDescriptor,
        chunks: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        self.require_no_tombstone(name).await?;
        self.write_file(name, file, chunks).await
    }

    /// Reads the object of `uploader` that the plan of backup `name` shares, and replaces it with the
    /// result of `open_chunks` unless it is intact.
    pub(crate) async fn repair_shared_file<S: Stream<Item = Result<Bytes>> + Unpin>(
        &self,
        name: &str,
        uploader: &str,
        file: &FileDescriptor,
        open_chunks: impl FnOnce() -> S,
    ) -> Result<()> {
        self.require_no_tombstone(name).await?;
        let path = get_file_path(uploader, file.hash);
        let Err(error) = self.verify_object(uploader, file).await else {
            return Ok(());
        };
        self.require_no_tombstone(name).await?;
        tracing::warn!(%path, %error, "replacing a damaged object in the backup store");
        let repair = async {
            self.write_file(uploader, file, open_chunks()).await?;
            self.verify_object(uploader, file).await
        };
        let result = repair.await;
        if result.is_err() {
            // The store may forbid overwrites, so the next backup must use another key.
            self.write_object(DAMAGED_PREFIX, uploader, Bytes::new())
                .await?;
        }
        result
    }

    /// Records no damage.
    pub(crate) async fn verify_object(&self, uploader: &str, file: &FileDescriptor) -> Result<()> {
        let path = get_file_path(uploader, file.hash);
        let result = self.compare_object(&path, file).await;
        result.map_err(convert_error)?
    }

    /// The outer error is that of the store, and the inner one describes a difference from `file`.
    async fn compare_object(
        &self,
        path: &Path,
        file: &FileDescriptor,
    ) -> object_store::Result<Result<()>> {
        let (size_bytes, content) = stream_object(&self.objects, path).await?;
        if size_bytes != file.size_bytes {
            return Ok(Err(create_size_error(path, size_bytes, file)));
        }
        let actual = FileDescriptor::from_stream(content, file.chunk_bytes).await?;
        Ok(match actual == *file {
            true => Ok(()),
            false => Err(Error::Internal(format!(
                "Object {path} is corrupt: its hash or its checksums differ from those in the manifest"
            ))),
        })
    }

    async fn write_file(
        &self,
        uploader: &str,
        file: &FileDescriptor,
        mut chunks: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        let path = get_file_path(uploader, file.hash);
        let mut part = read_part(&mut chunks).await?;
        if part.content_length() as u64 == file.size_bytes {
            return self
                .objects
                .put(&path, part)
                .await
                .map(drop)
                .map_err(convert_error);
        }
        let mut upload = self
            .objects
            .put_multipart(&path)
            .await
            .map_err(convert_error)?;
        let upload_parts = async {
            while part.content_length() > 0 {
                let (result, next_part) =
                    futures::join!(upload.put_part(part), read_part(&mut chunks));
                result.map_err(convert_error)?;
                part = next_part?;
            }
            match upload.complete().await.map_err(convert_error) {
                // The response was lost, and the repeated request has found no running upload.
                Err(Error::NotFound(cause)) => match self.has_file(uploader, file).await? {
                    true => Ok(()),
                    false => Err(Error::NotFound(cause)),
                },
                result => result.map(drop),
            }
        };
        let result = upload_parts.await;
        if result.is_err()
            && let Err(error) = upload.abort().await
        {
            tracing::warn!(%path, %error, "cannot abort a multipart upload");
        }
        result
    }

    /// `markers` is the result of `list_damage_markers`.
    async fn is_file_usable(
        &self,
        uploader: &str,
        hash: ContentHash,
        size_bytes: u64,
        markers: &BTreeSet<Path>,
    ) -> Result<bool> {
        Ok(!markers.contains(&get_marker_path(uploader))
            && self
                .find_object_size(&get_file_path(uploader, hash))
                .await?
                == Some(size_bytes))
    }

    async fn list_damage_markers(&self) -> Result<BTreeSet<Path>> {
        let paths = self.stream_objects(DAMAGED_PREFIX).map_ok(|(_, path)| path);
        paths.try_collect().await
    }

    async fn write_damage_markers(&self, plan: &BackupPlan) -> Result<()> {
        let uploaders = (plan.files.values()).map(|(_, name)| (name.clone(), Damage::Suspected));
        let mut damages = BTreeMap::from_iter(uploaders);
        // Only a restore to a time chooses among backups.
        damages.extend((plan.base.as_ref()).map(|_| (plan.name.clone(), Damage::Found)));
        let stored_damages = self.list_damages().await?;
        damages.retain(|name, damage| stored_damages.get(name) < Some(&*damage));
        let writes = stream::iter(damages).map(|(name, damage)| async move {
            let content = if damage == Damage::Found { "found" } else { "" };
            (self.write_object(DAMAGED_PREFIX, &name, content.into())).await
        });
        writes.buffered(PARALLEL_REQUEST_COUNT).try_collect().await
    }

    pub(crate) async fn list_damages(&self) -> Result<BTreeMap<String, Damage>> {
        let markers = self.objects.list(Some(&DAMAGED_PREFIX.into()));
        let damages = markers.map_ok(|marker| {
            let name = marker.location.filename().unwrap_or_default().to_owned();
            match marker.size {
                0 => (name, Damage::Suspected),
                _ => (name, Damage::Found),
            }
        });
        damages.try_collect().await.map_err(convert_error)
    }

    /// Returns `read_error`, extended with the remedy if a marker cannot be written.
    async fn record_damage(&self, plan: &BackupPlan, read_error: Error) -> Error {
        let Err(write_error) = self.write_damage_markers(plan).await else {
            return read_error;
        };
        let message = format!(
            "{read_error}. Take the next backup with full=true, because {DAMAGED_PREFIX}/ cannot be written: {write_error}"
        );
        match read_error {
            Error::Unavailable(_) => Error::Unavailable(message),
            _ => Error::Internal(message),
        }
    }

    async fn write_plan(
        &self,
        plan: &mut BackupPlan,
        files: Vec<FileDescriptor>,
        parent: Option<&BackupPlan>,
    ) -> Result<()> {
        self.assign_files(plan, files, parent).await?;
        self.write_object(PLANS_PREFIX, &plan.name, plan.to_bytes())
            .await
    }

    /// Returns the objects that only deleted backups need, or `None` if another deletion began
    /// during the scan. A listing is not atomic, so it could miss both a new plan and its parent.
    async fn find_garbage(&self) -> Result<Option<BTreeSet<Path>>> {
        let deleted_names = self.list_names(DELETED_PREFIX).await?;
        let mut garbage_paths = BTreeSet::new();
        let mut needed_names = BTreeSet::new();
        for prefix in [FILES_PREFIX, DAMAGED_PREFIX, COMPLETED_PREFIX, PLANS_PREFIX] {
            let mut objects = self.stream_objects(prefix);
            while let Some((name, path)) = objects.try_next().await? {
                if deleted_names.contains(&name) {
                    garbage_paths.insert(path);
                } else if [COMPLETED_PREFIX, PLANS_PREFIX].contains(&prefix) {
                    // Either object shows that a backup exists, so one incomplete listing loses no file.
                    needed_names.insert(name);
                }
            }
        }
        let reads = stream::iter(needed_names).map(|name| async move {
            // A corrupt or missing plan may need any file, so it blocks the removal until its
            // backup is deleted too.
            ignore_not_found(self.read_plan(&name).await)?.ok_or_else(|| {
                Error::Internal(format!(
                    "No file was removed, because the plan of backup `{name}` is missing. Repeat \
                     the deletion. If this error remains, delete that backup too"
                ))
            })
        });
        let scan = reads.buffered(PARALLEL_PLAN_COUNT).try_for_each(|plan| {
            for (hash, (_, uploader)) in plan.files {
                if deleted_names.contains(&uploader) {
                    garbage_paths.remove(&get_file_path(&uploader, hash));
                    garbage_paths.remove(&get_marker_path(&uploader));
                }
            }
            ready(Ok(()))
        });
        let result = scan.await;
        if self.list_names(DELETED_PREFIX).await? != deleted_names {
            return Ok(None);
        }
        result?;
        Ok(Some(garbage_paths))
    }

    /// Returns each summary with whether its backup is complete, oldest first.
    pub(crate) async fn list_summaries(&self) -> Result<Vec<(BackupSummary, bool)>> {
        let completed_names = &self.list_names(COMPLETED_PREFIX).await?;
        let plan_names = self.list_names(PLANS_PREFIX).await?;
        let deleted_names = self.list_names(DELETED_PREFIX).await?;
        let mut names = &plan_names - &deleted_names;
        // Either object shows that a backup exists, so one incomplete listing hides none.
        for name in &(completed_names - &plan_names) - &deleted_names {
            if self.has_object(PLANS_PREFIX, &name).await? {
                names.insert(name);
            }
        }
        // The plan replaces a summary that is missing, corrupt or unreadable.
        let reads = stream::iter(&names & completed_names).map(|name| async move {
            let content = self.read_object(COMPLETED_PREFIX, &name).await.ok()?;
            Some((name, BackupSummary::from_bytes(&content).ok()?))
        });
        let stored_summaries: Vec<_> = reads.buffered(PARALLEL_REQUEST_COUNT).collect().await;
        let mut summaries = BTreeMap::from_iter(stored_summaries.into_iter().flatten());
        let mut remaining_names = names;
        remaining_names.retain(|name| !summaries.contains_key(name));
        let reads = stream::iter(remaining_names).map(|name| async move {
            let plan = self.read_valid_plan(&name).await?;
            Ok::<_, Error>(plan.map(|plan| (name, BackupSummary::from_plan(&plan))))
        });
        let derived_summaries: Vec<_> = reads.buffered(PARALLEL_PLAN_COUNT).try_collect().await?;
        summaries.extend(derived_summaries.into_iter().flatten());
        let mut summaries: Vec<_> = (summaries.into_iter())
            .map(|(name, summary)| (summary, completed_names.contains(&name)))
            .collect();
        summaries.sort_by_key(|(summary, _)| summary.creation_time);
        Ok(summaries)
    }

    /// Returns `None` if the plan is missing or corrupt.
    async fn read_valid_plan(&self, name: &str) -> Result<Option<BackupPlan>> {
        match self.read_plan(name).await {
            Ok(plan) => Ok(Some(plan)),
            Err(Error::Unavailable(cause)) => Err(Error::Unavailable(format!(
                "Cannot read the plan of backup `{name}`. {cause}"
            ))),
            Err(error) => {
                tracing::warn!(%error, "ignoring a backup");
                Ok(None)
            }
        }
    }

    async fn read_plan(&self, name: &str) -> Result<BackupPlan> {
        let plan = BackupPlan::from_bytes(&self.read_object(PLANS_PREFIX, name).await?);
        plan.map_err(|error| {
            Error::Internal(format!(
                "Cannot decode the plan of backup `{name}`: {error}"
            ))
        })
    }

    pub async fn require_no_tombstone(&self, name: &str) -> Result<()> {
        if self.has_object(DELETED_PREFIX, name).await? {
            return Err(Error::NotFound(format!(
                "Backup `{name}` was deleted while it ran"
            )));
        }
        Ok(())
    }

    async fn list_names(&self, prefix: &str) -> Result<BTreeSet<String>> {
        let names = self.stream_objects(prefix).map_ok(|(name, _)| name);
        names.try_collect().await
    }

    /// Returns each object below `prefix` with the name of the backup that wrote it.
    fn stream_objects(&self, prefix: &str) -> BoxStream<'static, Result<(String, Path)>> {
        let objects = self
            .objects
            .list(Some(&prefix.into()))
            .try_filter_map(|object| {
                let name = object
                    .location
                    .parts()
                    .nth(1)
                    .map(|part| part.as_ref().to_owned());
                ready(Ok(name.map(|name| (name, object.location))))
            });
        objects.map_err(convert_error).boxed()
    }

    async fn read_object(&self, prefix: &str, name: &str) -> Result<Bytes> {
        let path = Path::from_iter([prefix, name]);
        let read = async { self.objects.get(&path).await?.bytes().await };
        read.await.map_err(convert_error)
    }

    pub(crate) async fn has_object(&self, prefix: &str, name: &str) -> Result<bool> {
        Ok(self
            .find_object_size(&Path::from_iter([prefix, name]))
            .await?
            .is_some())
    }

    async fn find_object_size(&self, path: &Path) -> Result<Option<u64>> {
        match self.objects.head(path).await {
            // S3 hides the absence of a key from a caller that may not list the whole bucket.
            Err(object_store::Error::PermissionDenied { .. })
                if self.is_listed(path).await == Ok(false) =>
            {
                Ok(None)
            }
            result => ignore_not_found(result.map(|object| object.size).map_err(convert_error)),
        }
    }

    /// Requires a store whose listings are sorted, as those of S3 are.
    async fn is_listed(&self, path: &Path) -> Result<bool> {
        let parent = path.parent().unwrap_or_default();
        let mut offset = path.to_string();
        offset.pop();
        let offset = Path::parse(offset).unwrap_or_else(|_| parent.clone());
        let objects = self.objects.list_with_offset(Some(&parent), &offset);
        let mut objects = objects.try_skip_while(|object| ready(Ok(object.location < *path)));
        let object = objects.try_next().await.map_err(convert_error)?;
        Ok(object.is_some_and(|object| object.location == *path))
    }

    pub(crate) async fn write_object(
        &self,
        prefix: &str,
        name: &str,
        content: Bytes,
    ) -> Result<()> {
        let result = self
            .objects
            .put(&Path::from_iter([prefix, name]), content.into())
            .await;
        result.map(drop).map_err(convert_error)
    }
}

pub(crate) struct BackupSource {
    store: BackupStore,
    pub plan: BackupPlan,
}

impl BackupSource {
    pub async fn verify_file(&self, file: &FileDescriptor) -> Result<()> {
        let path = get_file_path(self.plan.require_uploader(file.hash)?, file.hash);
        let result = self.store.compare_object(&path, file).await;
        self.finish_read(&path, file, result).await
    }

    /// Records the damage that `result` shows. Its inner error is a difference from `file`.
    async fn finish_read<T>(
        &self,
        path: &Path,
        file: &FileDescriptor,
        result: object_store::Result<Result<T>>,
    ) -> Result<T> {
        let error = match result {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => error,
            // A request for the size would wait as long again.
            Err(error) if is_timeout(&error) => return Err(convert_error(error)),
            Err(error) => match self.store.find_object_size(path).await? {
                None if self
                    .store
                    .has_object(DELETED_PREFIX, &self.plan.name)
                    .await? =>
                {
                    return Err(convert_error(error));
                }
                // A range past the end of a truncated object would otherwise count as an outage.
                Some(size_bytes) if size_bytes != file.size_bytes => {
                    create_size_error(path, size_bytes, file)
                }
                // The store responds, so the object is lost or has a bad sector.
                _ => convert_error(error),
            },
        };
        Err(self.store.record_damage(&self.plan, error).await)
    }
}

#[async_trait]
impl ChunkSource for BackupSource {
    async fn read_chunk(&self, file: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        let path = get_file_path(self.plan.require_uploader(file.hash)?, file.hash);
        let range = file.get_chunk_range(chunk_index);
        let result = (self.store.objects.get_range(&path, range).await)
            .map(|chunk| file.verify_chunk(chunk_index, &chunk).map(|()| chunk));
        self.finish_read(&path, file, result).await
    }

    fn is_trusted(&self, file: &FileDescriptor) -> bool {
        !self.plan.files.contains_key(&file.hash)
    }
}

/// `Path::from_iter` escapes separators and `..` within a segment, so no name leaves its prefix.
fn get_file_path(uploader: &str, hash: ContentHash) -> Path {
    Path::from_iter([FILES_PREFIX, uploader, &hash.to_string()])
}

fn check_name_length(name: &str) -> Result<()> {
    NAME_BYTE_COUNT.check_value(Path::from_iter([name]).as_ref().len())
}

fn get_marker_path(uploader: &str) -> Path {
    Path::from_iter([DAMAGED_PREFIX, uploader])
}

/// The part is empty at the end of `chunks`.
async fn read_part(chunks: &mut (impl Stream<Item = Result<Bytes>> + Unpin)) -> Result<PutPayload> {
    let (mut part, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < PART_BYTES
        && let Some(chunk) = chunks.try_next().await?
    {
        size_bytes += chunk.len();
        part.push(chunk);
    }
    Ok(PutPayload::from_iter(part))
}

fn ignore_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::NotFound(_)) => Ok(None),
        result => result.map(Some),
    }
}

fn create_size_error(path: &Path, size_bytes: u64, file: &FileDescriptor) -> Error {
    Error::Internal(format!(
        "Object {path} has {size_bytes} bytes, expected {}",
        file.size_bytes
    ))
}

fn build_not_found_error(name: &str) -> Error {
    Error::NotFound(format!("Backup `{name}` does not exist"))
}

fn is_timeout(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::Generic { source, .. } if source.is::<Elapsed>())
}

pub(crate) fn convert_error(error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotFound { path, .. } => {
            Error::NotFound(format!("The backup store has no object {path}"))
        }
        error => Error::Unavailable(format!("The backup store failed: {error}")),
    }
}
