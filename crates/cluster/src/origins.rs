//! The files in `origins/`, which hold the arguments of `ShardMap::proves_redundancy` for each replica.
//!
//! They are outside the replica's directory, which an install replaces. `<id>` is its `ReplicaOrigin`,
//! since cluster version 4, or once it is retired. The empty file `<id>.only-voter` exists while its log has no other voter.
//! Release 0.3.0 writes neither, so below version 4 the empty file `<id>.tracked` shows that the absence of that marker is evidence.

use std::{
    io,
    path::{Path, PathBuf},
};

use liveshard_model::{ReplicaId, Tagged};
use liveshard_runtime::{FileFormat, Runtime};
use liveshard_shard_map::ReplicaOrigin;

pub const ORIGINS_DIRECTORY: &str = "origins";
/// Holds the replicas without a proof of redundancy. Only an operator deletes them.
pub const ORPHAN_DIRECTORY: &str = "orphaned";
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSORIGIN",
    version: 1,
};

pub struct OriginFiles {
    runtime: Runtime,
    directory: PathBuf,
    origin_path: PathBuf,
    marker_path: PathBuf,
    tracking_path: PathBuf,
}

impl OriginFiles {
    /// `parent_directory` contains `origins/`.
    pub fn new(runtime: &Runtime, parent_directory: &Path, replica_id: ReplicaId) -> Self {
        let directory = parent_directory.join(ORIGINS_DIRECTORY);
        let origin_path = directory.join(replica_id.to_string());
        Self {
            runtime: runtime.clone(),
            marker_path: origin_path.with_extension("only-voter"),
            tracking_path: origin_path.with_extension("tracked"),
            directory,
            origin_path,
        }
    }

    /// A corrupt or unreadable file counts as absent.
    pub async fn read_origin(&self) -> Option<ReplicaOrigin> {
        let Tagged(origin) = (FORMAT.read_optional_file(&self.runtime, &self.origin_path)).await?;
        Some(origin)
    }

    pub async fn write_origin(&self, origin: &ReplicaOrigin) -> io::Result<()> {
        (self.runtime.get_disk().create_directory(&self.directory)).await?;
        (FORMAT.write_file(&self.runtime, &self.origin_path, &Tagged(origin))).await
    }

    pub async fn is_only_voter(&self) -> io::Result<bool> {
        self.runtime.get_disk().has_path(&self.marker_path).await
    }

    pub async fn set_only_voter(&self, is_only_voter: bool) -> io::Result<()> {
        let disk = self.runtime.get_disk();
        match (self.is_only_voter().await?, is_only_voter) {
            (false, false) => return Ok(()),
            (false, true) => {
                disk.create_directory(&self.directory).await?;
                disk.create_file(&self.marker_path).await?;
            }
            (true, false) => disk.remove_file(&self.marker_path).await?,
            // After a process crash, the marker can be visible without being durable.
            (true, true) => {}
        }
        disk.sync_directory(&self.directory).await
    }

    /// Whether `set_only_voter` has been called for a replica that has no origin.
    pub async fn is_tracked(&self) -> io::Result<bool> {
        self.runtime.get_disk().has_path(&self.tracking_path).await
    }

    /// Call it after `set_only_voter`.
    pub async fn mark_as_tracked(&self) -> io::Result<()> {
        if !self.is_tracked().await? {
            let disk = self.runtime.get_disk();
            disk.create_directory(&self.directory).await?;
            disk.create_file(&self.tracking_path).await?;
            disk.sync_directory(&self.directory).await?;
        }
        Ok(())
    }

    /// Moves the origin, if it exists.
    pub async fn move_origin(&self, target: &Self) -> io::Result<()> {
        let disk = self.runtime.get_disk();
        if disk.has_path(&self.origin_path).await? {
            move_durably(&self.runtime, &self.origin_path, &target.origin_path).await?;
        }
        Ok(())
    }

    pub async fn remove_files(&self) -> io::Result<()> {
        let temporary_path = self.origin_path.with_added_extension("tmp");
        for path in [
            &self.origin_path,
            &self.marker_path,
            &self.tracking_path,
            &temporary_path,
        ] {
            self.runtime.get_reclaimer().move_to_trash(path).await?;
        }
        Ok(())
    }
}

/// Creates the parent directory of `target` if necessary.
pub async fn move_durably(runtime: &Runtime, source: &Path, target: &Path) -> io::Result<()> {
    let disk = runtime.get_disk();
    (disk.create_directory(target.parent().expect("`target` is in a directory"))).await?;
    disk.rename_path(source, target).await?;
    disk.sync_parent_directory(target).await?;
    disk.sync_parent_directory(source).await
}
