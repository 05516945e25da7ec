//! Deletes files and frees large values away from the request path.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use crate::{
    Backoff, BulkClass, Disk, Executor, IoPriority, OpenMode, OpenOptions, Platform, Pool, Task,
    disk::ignore_not_found,
};

/// Everything in this directory is garbage, so a restart resumes its deletion.
const TRASH_DIRECTORY: &str = "trash";

/// A larger file is truncated in paced steps, because freeing its blocks at once stalls the device.
const MAX_UNPACED_BYTES: u64 = 8 << 20;

/// The deletion queue of a node. Other hard links and open handles of a removed file keep their
/// content.
#[derive(Clone)]
pub struct Reclaimer {
    trash: Trash,
    /// Bounded by the number of files in the data directory.
    requests: mpsc::UnboundedSender<Request>,
}

enum Request {
    Remove(PathBuf),
    Notify(oneshot::Sender<()>),
}

impl Reclaimer {
    pub(crate) fn new(platform: Arc<dyn Platform>, disk: Arc<dyn Disk>) -> Self {
        let trash = Trash { platform, disk };
        let (requests, receiver) = mpsc::unbounded_channel();
        Task::spawn(
            &*trash.platform,
            Executor::Bulk,
            trash.clone().serve_requests(receiver),
        )
        .detach();
        Self { trash, requests }
    }

    /// Deletes what earlier processes have left in `trash/`. Call it only once the data directory is
    /// known to belong to this node.
    pub fn resume_removals(&self) {
        self.enqueue_removal(TRASH_DIRECTORY.into());
    }

    /// Creates `trash/` in advance, because a full disk has no block or inode for it.
    pub async fn create_trash_directory(&self) -> io::Result<()> {
        (self.trash.disk.create_directory(Path::new(TRASH_DIRECTORY))).await
    }

    /// Removes a file or a directory tree later; callable from `Drop`. This process must never
    /// create `path` again. A crash discards the request. A missing path is ignored.
    pub fn enqueue_removal(&self, path: PathBuf) {
        // Sending fails only after the node has stopped.
        drop(self.requests.send(Request::Remove(path)));
    }

    /// Durably moves a file or a directory tree into `trash/`, where it is deleted later. `path`
    /// can be reused on return. A missing path is ignored.
    pub async fn move_to_trash(&self, path: &Path) -> io::Result<()> {
        // The rename may have happened when this call fails or is cancelled.
        let mut trash_path = scopeguard::guard(Some(TRASH_DIRECTORY.into()), |trash_path| {
            trash_path
                .into_iter()
                .for_each(|path| self.enqueue_removal(path));
        });
        *trash_path = match self.trash.insert_path(path).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        Ok(())
    }

    /// Drops `value` on a low-priority thread.
    pub fn enqueue_drop(&self, value: impl Send + 'static) {
        self.trash
            .platform
            .submit_job(Pool::Flush, Box::new(|| drop(value)));
    }

    /// Waits until all earlier removals have completed or failed.
    pub async fn wait_until_idle(&self) {
        let (sender, receiver) = oneshot::channel();
        drop(self.requests.send(Request::Notify(sender)));
        drop(receiver.await);
    }
}

#[derive(Clone)]
struct Trash {
    platform: Arc<dyn Platform>,
    disk: Arc<dyn Disk>,
}

impl Trash {
    async fn serve_requests(self, mut requests: mpsc::UnboundedReceiver<Request>) {
        let mut failed_paths = BTreeSet::new();
        let mut backoff = Backoff::for_bulk_io();
        let mut retry_time = Instant::now();
        loop {
            tokio::select! {
                            biased;
                            () = sleep_until(retry_time), if !failed_paths.is_empty() => {
                                for path in std::mem::take(&mut failed_paths) {
                                    self.attempt_removal(path, &mut failed_paths).await;
                                }
                                retry_time = Instant::now() + backoff.record_failure();
            if failed_paths.is_empty() { backoff.record_success(); }
                            }
                            request = requests.recv() => match request {
                                Some(Request::Remove(path)) => {
                                    self.attempt_removal(path, &mut failed_paths).await;
                                }
                                Some(Request::Notify(sender)) => drop(sender),
                                None => return,
                            },
                        }
        }
    }

    /// Removes `path`, or the content of `path` if it is `TRASH_DIRECTORY`.
    async fn attempt_removal(&self, path: PathBuf, failed_paths: &mut BTreeSet<PathBuf>) {
        let result = if path == Path::new(TRASH_DIRECTORY) {
            self.remove_content().await
        } else {
            self.remove_path(&path).await
        };
        if let Err(error) = ignore_not_found(result) {
            tracing::warn!(path = %path.display(), %error, "removal failed");
            // The failed attempt may have renamed `path`.
            failed_paths.extend([path, TRASH_DIRECTORY.into()]);
        }
    }

    async fn remove_content(&self) -> io::Result<()> {
        let directory = Path::new(TRASH_DIRECTORY);
        let entries = self.disk.list_directory(directory).await?;
        // The rename of an entry may not be durable yet.
        self.disk.sync_directory(directory).await?;
        let mut result = Ok(());
        for entry in entries {
            result = result.and(ignore_not_found(
                self.remove_path(&directory.join(entry.name)).await,
            ));
        }
        result
    }

    async fn remove_path(&self, path: &Path) -> io::Result<()> {
        match self.remove_file(path).await {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => {}
            result => return result,
        }
        if path.starts_with(TRASH_DIRECTORY) {
            return self.remove_tree(path).await;
        }
        // The rename keeps a crash from leaving a partly deleted tree under its original name.
        self.remove_tree(&self.insert_path(path).await?).await
    }

    async fn insert_path(&self, path: &Path) -> io::Result<PathBuf> {
        let directory = Path::new(TRASH_DIRECTORY);
        let trash_path = directory.join(format!("{:016x}", self.platform.generate_random_u64()));
        if !self.disk.has_path(directory).await? {
            self.disk.create_directory(directory).await?;
        }
        self.disk.rename_path(path, &trash_path).await?;
        self.disk.sync_directory(directory).await?;
        ignore_not_found(self.disk.sync_parent_directory(path).await)?;
        Ok(trash_path)
    }

    async fn remove_tree(&self, directory: &Path) -> io::Result<()> {
        for entry in self.disk.list_directory(directory).await? {
            let path = directory.join(entry.name);
            if entry.is_directory {
                Box::pin(self.remove_tree(&path)).await?;
            } else {
                self.remove_file(&path).await?;
            }
        }
        self.disk.remove_directory(directory).await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        let priority = IoPriority::Bulk(BulkClass::Deletion);
        let options = OpenOptions {
            mode: OpenMode::Write,
            is_direct: false,
            priority,
        };
        let file = self.disk.open_file_with(path, options).await?;
        // Unlink first: a file without a name cannot gain a link or a handle after the check.
        self.disk.remove_file(path).await?;
        if file.get_len().await? > MAX_UNPACED_BYTES && file.is_last_reference().await? {
            // Otherwise a power loss could restore the name with truncated content.
            self.disk.sync_parent_directory(path).await?;
            file.set_len(0).await?;
        }
        Ok(())
    }
}
