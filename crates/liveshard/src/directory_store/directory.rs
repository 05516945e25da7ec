//! The blocking operations that `LocalFileSystem` lacks.

use std::{
    fs, io,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use liveshard_node::BackupStore;
use object_store::{ObjectMeta, local::LocalFileSystem, path::Path};
use walkdir::WalkDir;

/// A deletion frees space only after it has written a tombstone, for which this file keeps space.
const RESERVE_FILE_NAME: &str = ".reserve";
const RESERVE_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Directory {
    root: PathBuf,
    pub files: LocalFileSystem,
}

impl Directory {
    /// Creates `root` if it is missing.
    pub fn open(root: &std::path::Path) -> anyhow::Result<Self> {
        fs::create_dir_all(root)?;
        Ok(Self {
            root: root.canonicalize()?,
            files: LocalFileSystem::new_with_prefix(root)?.with_fsync(true),
        })
    }

    /// Passes each object after `offset` to `send_object`, until that fails. Sets `has_progress` for each
    /// entry. `LocalFileSystem::list` omits an entry after any error of `stat`, so a deletion would remove
    /// the files of a backup whose plan was omitted.
    pub fn list_objects(
        &self,
        (prefix, offset): (&Path, &Path),
        has_progress: &AtomicBool,
        mut send_object: impl FnMut(ObjectMeta) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // The deletion of a backup must also find its interrupted uploads.
        let includes_uploads = prefix.prefix_matches(&BackupStore::FILES_PREFIX.into());
        for entry in WalkDir::new(self.root.join(prefix.as_ref())).follow_links(true) {
            has_progress.store(true, Relaxed);
            let entry = match entry {
                Err(error) if is_entry_absent(&error) => continue,
                result => result?,
            };
            let location = Path::parse(entry.path().strip_prefix(&self.root)?.to_string_lossy())?;
            if location <= *offset {
                continue;
            }
            let metadata = match entry.metadata() {
                Err(error) if is_entry_absent(&error) => continue,
                result => result?,
            };
            // The temporary file of an upload has no valid location.
            if metadata.is_file()
                && (includes_uploads || self.files.path_to_filesystem(&location).is_ok())
            {
                send_object(ObjectMeta {
                    location,
                    last_modified: metadata.modified()?.into(),
                    size: metadata.len(),
                    e_tag: None,
                    version: None,
                })?;
            }
        }
        Ok(())
    }

    /// Also deletes the directories that become empty. `location` may be a temporary file, or missing.
    pub fn delete_object(&self, location: &Path) -> io::Result<()> {
        let path = self.root.join(location.as_ref());
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error);
        }
        let mut parents = path
            .ancestors()
            .skip(1)
            .take_while(|parent| *parent != self.root);
        let _ = parents.try_for_each(fs::remove_dir);
        Ok(())
    }

    pub fn create_reserve(&self) -> io::Result<()> {
        let path = self.root.join(RESERVE_FILE_NAME);
        if fs::metadata(&path).is_ok_and(|metadata| metadata.len() == RESERVE_BYTES as u64) {
            return Ok(());
        }
        fs::create_dir_all(self.root.join(BackupStore::DELETED_PREFIX))?;
        fs::write(path, vec![1; RESERVE_BYTES])
    }

    pub fn release_reserve(&self) -> io::Result<()> {
        fs::remove_file(self.root.join(RESERVE_FILE_NAME))
    }
}

/// The target of a dangling symbolic link may be on a file system that is not mounted.
fn is_entry_absent(error: &walkdir::Error) -> bool {
    error.io_error().map(io::Error::kind) == Some(io::ErrorKind::NotFound)
        && error.path().is_some_and(|path| !path.is_symlink())
}
