//! The three forms of a copy of a collection: hard links on its nodes, a tar archive, and objects
//! in a backup store.
//!
//! Each form is one [`SnapshotIndex`] and the content-named files that it leads to, and each is
//! read through a `ChunkSource`. See `journal/decisions/snapshots-and-restores.md` and
//! `journal/decisions/backup-store.md`.

mod archive;
mod checkpoint_archive;
mod format;
mod index;
mod log_archive;
mod object_stream;
mod plan;
mod protocol;
mod reader;
mod repository;
mod store;
mod summary;
mod verification;

pub use archive::{ArchiveReader, compute_checksum, stream_archive};
pub use checkpoint_archive::stream_checkpoint_archive;
pub use index::{SnapshotFile, SnapshotIndex, list_files};
pub use log_archive::{
    ArchiveBase, ChainLink, Coverage, Forks, HistoryScope, LogReplay, ScheduledBackup, SegmentKey,
    SegmentKind, ShardPath, merge_windows,
};
pub use plan::BackupPlan;
pub use protocol::get_directory;
pub use reader::SnapshotReader;
pub use repository::Repository;
pub use store::{BackupStore, Damage};
pub use summary::BackupSummary;

#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Every node of a cluster must have the same store.
    pub store: Option<BackupStore>,
    /// New replicas read the files that the latest backup has from the store, which spares the
    /// disks of the surviving replicas. It is off by default, because a store can be slower than a
    /// peer and may charge for downloads. Turn it on if those disks limit rebuilds. See
    /// `journal/decisions/backup-store.md`.
    pub rebuilds_from_backup: bool,
}
