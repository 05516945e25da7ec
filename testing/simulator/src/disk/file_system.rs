//! An in-memory file system that tracks which changes a power loss can undo.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    mem,
    path::{Path, PathBuf},
};

use liveshard_runtime::{DirectoryEntry, OpenMode};

use super::file_content::{Change, FileContent};
use crate::environment::Environment;

type Result<T> = std::result::Result<T, ErrorKind>;

pub(super) type InodeId = u64;

const ROOT_ID: InodeId = 0;

/// A directory and a name in it.
type EntryKey = (InodeId, String);
type Entries = BTreeMap<EntryKey, InodeId>;

/// Updates of directory entries that survive a power loss together or not at all.
#[derive(Clone)]
struct Transaction {
    change_number: u64,
    updates: Vec<(EntryKey, Option<InodeId>)>,
}

impl Transaction {
    fn apply_to(&self, entries: &mut Entries) {
        for (key, inode_id) in &self.updates {
            match inode_id {
                Some(inode_id) => entries.insert(key.clone(), *inode_id),
                None => entries.remove(key),
            };
        }
    }
}

#[derive(Clone, Default)]
struct FileInode {
    content: FileContent,
    handle_count: usize,
}

#[derive(Clone, Default)]
pub(super) struct FileSystem {
    /// An inode that is not in this map is a directory.
    files: BTreeMap<InodeId, FileInode>,
    /// Equals `durable_entries` with `unsynced_transactions` applied.
    entries: Entries,
    durable_entries: Entries,
    unsynced_transactions: Vec<Transaction>,
    last_inode_id: InodeId,
    last_change_number: u64,
    /// The size of `files` after the last garbage collection.
    live_file_count: usize,
}

impl FileSystem {
    /// A sync covers the changes up to the number that this returned when the sync started.
    pub fn get_last_change_number(&self) -> u64 {
        self.last_change_number
    }

    pub fn resolve_path(&self, path: &Path) -> Result<InodeId> {
        if path.file_name().is_none() {
            Ok(ROOT_ID)
        } else {
            self.get_inode_id(&self.resolve_key(path)?)
        }
    }

    pub fn resolve_file(&self, path: &Path) -> Result<InodeId> {
        Some(self.resolve_path(path)?)
            .filter(|id| !self.is_directory(*id))
            .ok_or(ErrorKind::IsADirectory)
    }

    pub fn open_file(&mut self, path: &Path, mode: OpenMode) -> Result<InodeId> {
        if mode == OpenMode::Create {
            match self.remove_file(path) {
                Ok(()) | Err(ErrorKind::NotFound) => {}
                Err(error) => return Err(error),
            }
            self.collect_garbage();
            let inode_id = self.create_inode(path)?;
            self.files.insert(inode_id, FileInode::default());
        }
        let inode_id = self.resolve_file(path)?;
        self.get_file_mut(inode_id).handle_count += 1;
        Ok(inode_id)
    }

    pub fn close_file(&mut self, inode_id: InodeId) {
        self.get_file_mut(inode_id).handle_count -= 1;
    }

    pub fn close_files(&mut self) {
        self.files
            .values_mut()
            .for_each(|file| file.handle_count = 0);
    }

    pub fn get_link_count(&self, inode_id: InodeId) -> u64 {
        self.entries.values().filter(|id| **id == inode_id).count() as u64
    }

    pub fn is_last_reference(&self, inode_id: InodeId) -> bool {
        self.files[&inode_id].handle_count == 1 && self.entries.values().all(|id| *id != inode_id)
    }

    pub fn get_content(&self, inode_id: InodeId) -> &[u8] {
        self.files[&inode_id].content.as_slice()
    }

    pub fn get_content_mut(&mut self, inode_id: InodeId) -> &mut FileContent {
        &mut self.get_file_mut(inode_id).content
    }

    pub fn change_file(&mut self, inode_id: InodeId, change: Change) {
        self.last_change_number += 1;
        let change_number = self.last_change_number;
        self.get_content_mut(inode_id)
            .apply_change(change_number, change);
    }

    pub fn create_directory(&mut self, path: &Path) -> Result<()> {
        let Some(parent) = path.parent() else {
            return Ok(());
        };
        self.create_directory(parent)?;
        match self.resolve_directory(path) {
            Err(ErrorKind::NotFound) => self.create_inode(path)?,
            result => result?,
        };
        let key = self.resolve_key(path)?;
        self.commit_transactions(|transaction| {
            transaction.updates.iter().any(|update| update.0 == key)
        });
        Ok(())
    }

    pub fn list_directory(&self, path: &Path) -> Result<Vec<DirectoryEntry>> {
        let id = self.resolve_directory(path)?;
        let children = self
            .entries
            .range((id, String::new())..(id + 1, String::new()));
        Ok(children
            .map(|((_, name), child_id)| DirectoryEntry {
                name: name.clone(),
                is_directory: self.is_directory(*child_id),
            })
            .collect())
    }

    /// Returns the paths of all files below `directory`, which may be missing.
    pub fn list_files(&self, directory: &Path) -> Vec<PathBuf> {
        let entries = self.list_directory(directory).unwrap_or_default();
        entries
            .into_iter()
            .flat_map(|entry| {
                let path = directory.join(entry.name);
                if entry.is_directory {
                    self.list_files(&path)
                } else {
                    vec![path]
                }
            })
            .collect()
    }

    pub fn rename_path(&mut self, source: &Path, target: &Path) -> Result<()> {
        let (source_key, target_key) = (self.resolve_key(source)?, self.resolve_key(target)?);
        let inode_id = self.get_inode_id(&source_key)?;
        match self.get_inode_id(&target_key) {
            Ok(target_id) if target_id == inode_id => return Ok(()),
            _ if target.starts_with(source) => return Err(ErrorKind::InvalidInput),
            Ok(_) if self.is_directory(inode_id) => self.check_empty_directory(target)?,
            Ok(target_id) if self.is_directory(target_id) => return Err(ErrorKind::IsADirectory),
            _ => {}
        }
        self.update_entries(vec![(source_key, None), (target_key, Some(inode_id))]);
        Ok(())
    }

    pub fn create_hard_link(&mut self, source: &Path, target: &Path) -> Result<()> {
        let (inode_id, key) = (self.resolve_file(source)?, self.resolve_key(target)?);
        if self.entries.contains_key(&key) {
            return Err(ErrorKind::AlreadyExists);
        }
        self.update_entries(vec![(key, Some(inode_id))]);
        Ok(())
    }

    pub fn remove_file(&mut self, path: &Path) -> Result<()> {
        self.resolve_file(path)?;
        self.update_entries(vec![(self.resolve_key(path)?, None)]);
        Ok(())
    }

    pub fn remove_directory(&mut self, path: &Path) -> Result<()> {
        self.check_empty_directory(path)?;
        self.update_entries(vec![(self.resolve_key(path)?, None)]);
        Ok(())
    }

    pub fn sync_directory(&mut self, path: &Path, last_change_number: u64) -> Result<()> {
        let directory_id = self.resolve_directory(path)?;
        self.commit_transactions(|transaction| {
            transaction.change_number <= last_change_number
                && transaction
                    .updates
                    .iter()
                    .any(|((id, _), _)| *id == directory_id)
        });
        Ok(())
    }

    pub fn lose_unsynced_changes(&mut self, environment: &Environment) {
        let survival_probability = [0.0, 0.5, 1.0][environment.generate_in_range(0..3usize)];
        self.commit_transactions(|_| environment.generate_bool(survival_probability));
        self.unsynced_transactions.clear();
        self.entries = self.durable_entries.clone();
        for file in self.files.values_mut() {
            file.content.lose_unsynced_changes(environment);
        }
    }

    /// Returns the total length of the files that have a path or an open handle.
    pub fn get_used_bytes(&self) -> u64 {
        let paths = self.list_files(Path::new(""));
        let linked_ids: BTreeSet<_> = paths
            .iter()
            .flat_map(|path| self.resolve_path(path))
            .collect();
        self.files
            .iter()
            .filter(|(id, file)| file.handle_count > 0 || linked_ids.contains(id))
            .map(|(_, file)| file.content.as_slice().len() as u64)
            .sum()
    }

    fn is_directory(&self, inode_id: InodeId) -> bool {
        !self.files.contains_key(&inode_id)
    }

    fn get_file_mut(&mut self, inode_id: InodeId) -> &mut FileInode {
        self.files
            .get_mut(&inode_id)
            .expect("a referenced file is not collected")
    }

    fn get_inode_id(&self, key: &EntryKey) -> Result<InodeId> {
        self.entries.get(key).copied().ok_or(ErrorKind::NotFound)
    }

    fn resolve_directory(&self, path: &Path) -> Result<InodeId> {
        Some(self.resolve_path(path)?)
            .filter(|id| self.is_directory(*id))
            .ok_or(ErrorKind::NotADirectory)
    }

    fn resolve_key(&self, path: &Path) -> Result<EntryKey> {
        match (path.parent(), path.file_name()) {
            (Some(parent), Some(name)) if path.is_relative() => Ok((
                self.resolve_directory(parent)?,
                name.to_string_lossy().into_owned(),
            )),
            _ => Err(ErrorKind::InvalidInput),
        }
    }

    fn check_empty_directory(&self, path: &Path) -> Result<()> {
        if self.list_directory(path)?.is_empty() {
            Ok(())
        } else {
            Err(ErrorKind::DirectoryNotEmpty)
        }
    }

    fn create_inode(&mut self, path: &Path) -> Result<InodeId> {
        self.last_inode_id += 1;
        self.update_entries(vec![(self.resolve_key(path)?, Some(self.last_inode_id))]);
        Ok(self.last_inode_id)
    }

    fn update_entries(&mut self, updates: Vec<(EntryKey, Option<InodeId>)>) {
        self.last_change_number += 1;
        let transaction = Transaction {
            change_number: self.last_change_number,
            updates,
        };
        transaction.apply_to(&mut self.entries);
        self.unsynced_transactions.push(transaction);
    }

    /// Makes the selected transactions durable, with the earlier ones that update the same entries.
    fn commit_transactions(&mut self, mut is_selected: impl FnMut(&Transaction) -> bool) {
        let mut committed_keys = BTreeSet::new();
        let mut committed = Vec::new();
        for transaction in mem::take(&mut self.unsynced_transactions).into_iter().rev() {
            let keys = transaction.updates.iter().map(|(key, _)| key);
            if is_selected(&transaction) || keys.clone().any(|key| committed_keys.contains(key)) {
                committed_keys.extend(keys.cloned());
                committed.push(transaction);
            } else {
                self.unsynced_transactions.push(transaction);
            }
        }
        self.unsynced_transactions.reverse();
        for transaction in committed.iter().rev() {
            transaction.apply_to(&mut self.durable_entries);
        }
    }

    /// Frees the files that no power loss can restore, whenever the file count has doubled.
    fn collect_garbage(&mut self) {
        if self.files.len() <= 2 * self.live_file_count {
            return;
        }
        let updates = self
            .unsynced_transactions
            .iter()
            .flat_map(|transaction| &transaction.updates);
        let referenced_ids: BTreeSet<_> = updates
            .flat_map(|(_, id)| id)
            .chain(self.durable_entries.values())
            .collect();
        self.files
            .retain(|id, file| file.handle_count > 0 || referenced_ids.contains(id));
        self.live_file_count = self.files.len();
    }
}
