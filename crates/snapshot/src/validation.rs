//! Validates the content of an uploaded snapshot on the nodes that hold its files. An archive brings
//! its own checksums, so they show only that it arrived intact.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_backup::{SnapshotIndex, get_directory};
use liveshard_model::{ClusterVersion, ContentHash, Error, NodeId, Result, ShardId, SnapshotId};
use liveshard_shard_map::{FileLocation, Shard, SnapshotContents};
use liveshard_storage::validate_import;
use liveshard_transfer::{ShardSnapshot, SnapshotSources};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{restore_coordinator::RestoreCoordinator, server::SnapshotServer};

#[derive(Serialize, Deserialize)]
pub(crate) struct ValidateShard {
    snapshot_id: SnapshotId,
    contents: SnapshotContents,
    shard_id: ShardId,
}

impl Rpc for ValidateShard {
    const NAME: &'static str = "snapshot.validate_shard";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    /// The hashes of the shard's codebooks.
    type Response = Result<Vec<ContentHash>>;
}

pub(crate) async fn validate_shard(
    server: Arc<SnapshotServer>,
    ValidateShard {
        snapshot_id,
        contents,
        shard_id,
    }: ValidateShard,
) -> Result<Vec<ContentHash>> {
    let index = SnapshotIndex::from_bytes(&contents.index)?;
    let ShardSnapshot { manifest, .. } = server.repository.open_shard(&contents, shard_id).await?;
    let hashes = manifest
        .get_codebooks()
        .iter()
        .map(|file| file.hash)
        .collect();
    let current_codebooks = index.get_codebook_hashes();
    let (directory, id_hashes) = (
        get_directory(snapshot_id),
        Shard::compute_hash_range(shard_id, index.config.shard_count),
    );
    match validate_import(
        &server.storage,
        &directory,
        manifest,
        &current_codebooks,
        id_hashes,
    )
    .await
    {
        Err(Error::InvalidInput(cause)) => Err(Error::InvalidInput(format!(
            "Shard {shard_id} of the snapshot is invalid: {cause}"
        ))),
        result => result.map(|()| hashes),
    }
}

/// Returns the contents of a distributed archive, without the shards and the codebooks that no node
/// holds. Shards are validated one at a time, because each needs the memory of a replica.
pub(crate) async fn validate_upload(
    restores: &RestoreCoordinator,
    mut index: SnapshotIndex,
    snapshot_id: SnapshotId,
    holder_ids: BTreeMap<ShardId, NodeId>,
) -> Result<SnapshotContents> {
    index
        .manifests
        .retain(|shard_id, _| holder_ids.contains_key(shard_id));
    let mut contents = SnapshotContents {
        index: index.to_bytes(),
        location: FileLocation::Snapshot {
            id: snapshot_id,
            holder_ids: holder_ids.clone(),
        },
    };
    let mut codebook_hashes = BTreeSet::new();
    for (shard_id, holder_id) in holder_ids {
        let request = ValidateShard {
            snapshot_id,
            contents: contents.clone(),
            shard_id,
        };
        let repository = &restores.repository;
        // From version 4, `validate_import` times out once it makes no progress.
        let response = match restores.cluster.load_map().cluster_version >= ClusterVersion::V4 {
            true => repository.call_without_timeout(holder_id, &request).await,
            false => repository.call_holder(holder_id, &request).await,
        };
        codebook_hashes.extend(response??);
    }
    index
        .codebooks
        .retain(|_, codebook| codebook_hashes.contains(&codebook.hash));
    contents.index = index.to_bytes();
    Ok(contents)
}
