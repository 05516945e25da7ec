//! Keeps the snapshots of one collection from exhausting the limits that all collections and backups
//! share. See `journal/bugs/backups/snapshots-blocked-other-backups.md`.

use liveshard_model::{Error, Result, limits};

use crate::{ShardMap, Snapshot, count_serialized_bytes};

/// Includes the unpublished snapshots of running backups and uploads.
pub(crate) const MAX_SNAPSHOT_COUNT: usize = 4096;
/// The part of `MAX_SNAPSHOT_COUNT` that no collection gets.
const RESERVED_SNAPSHOT_COUNT: usize = 256;
/// A collection may use this many times the unused part of a limit.
const QUOTA_FACTOR: usize = 3;

impl ShardMap {
    fn iterate_snapshots_of(&self, collection_name: &str) -> impl Iterator<Item = &Snapshot> {
        let snapshots = self.snapshots.values().map(|snapshot| &**snapshot);
        snapshots.filter(move |snapshot| match &snapshot.publication {
            Some(publication) => publication.scope.collection_name == collection_name,
            None => snapshot.pending_collection_name.as_deref() == Some(collection_name),
        })
    }

    /// Fails unless the collection may begin another snapshot.
    pub fn check_snapshot_count(&self, collection_name: &str) -> Result<()> {
        let (count, total_count) = (
            self.iterate_snapshots_of(collection_name).count(),
            self.snapshots.len(),
        );
        let unused_count =
            (MAX_SNAPSHOT_COUNT - RESERVED_SNAPSHOT_COUNT).saturating_sub(total_count);
        match count < QUOTA_FACTOR * unused_count {
            true => Ok(()),
            false => Err(Error::InvalidInput(format!(
                "Collection `{collection_name}` is at its limit of {count} snapshots, beside {} others in \
                 the cluster. Delete snapshots",
                total_count - count
            ))),
        }
    }

    /// Fails if the collection's snapshots exceed their share of the map, which has `map_bytes`.
    pub(crate) fn check_snapshot_bytes(
        &self,
        collection_name: &str,
        map_bytes: usize,
    ) -> Result<()> {
        let snapshots = self.iterate_snapshots_of(collection_name);
        let byte_count: usize = snapshots.map(count_serialized_bytes).sum();
        let max_bytes = QUOTA_FACTOR * limits::CATALOG_BYTE_COUNT.max.saturating_sub(map_bytes);
        match byte_count <= max_bytes {
            true => Ok(()),
            false => Err(Error::OutOfRange(format!(
                "The definitions of the snapshots of collection `{collection_name}` would have {byte_count} \
                 bytes, expected at most {max_bytes}. Delete snapshots"
            ))),
        }
    }
}
