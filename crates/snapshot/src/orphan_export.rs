//! Converts a copy of a replica from `orphaned/` into a shard snapshot.

use std::path::Path;

use liveshard_backup::stream_checkpoint_archive;
use liveshard_cluster::OriginFiles;
use liveshard_model::{
    ByteStream, ClusterVersion, CollectionConfig, Error, ReplicaId, Result, ShardId,
    limits::DEFAULT_REPLICATION_FACTOR,
};
use liveshard_replica::{Replay, replay_log};
use liveshard_replication::OrphanLog;
use liveshard_runtime::Runtime;
use liveshard_shard_map::{MAX_SHARD_COUNT, Shard};
use liveshard_storage::{ReplicaStore, StorageContext, StorageOptions};
use liveshard_wal::{Wal, WalError, WalOptions};

pub struct OrphanExport {
    pub collection_name: Option<String>,
    pub shard_id: ShardId,
    pub shard_count: u32,
    pub point_count: u64,
    pub replayed_command_count: usize,
    /// If it is set, the snapshot lacks the logged writes from the damage on.
    pub wal_damage: Option<String>,
    pub archive: ByteStream,
}

/// Modifies the disk of `runtime`, which has copies of the replica's `directory`, and of the
/// `origins/` and the WAL that belong to it. `layout` is the shard id and the shard count, for a
/// replica without an origin.
pub async fn export_orphan(
    runtime: &Runtime,
    directory: &Path,
    replica_id: ReplicaId,
    layout: Option<(ShardId, u32)>,
) -> Result<OrphanExport> {
    // A cluster of any supported version can restore these formats.
    runtime.raise_cluster_version(ClusterVersion::V3);
    let origin = (OriginFiles::new(runtime, Path::new(""), replica_id).read_origin()).await;
    let recorded_layout = (origin.as_ref())
        .map(|origin| (origin.global_shard_id.shard_id, origin.config.shard_count));
    let (shard_id, shard_count) = select_layout(recorded_layout, layout)?;

    let (log, wal_damage) = match runtime.get_disk().has_path(Path::new("wal")).await? {
        true => (read_wal(runtime, replica_id).await)
            .map_err(|error| Error::Internal(error.to_string()))?,
        false => (OrphanLog::read_export(runtime, directory).await?, None),
    };
    // Opening the store deletes the exported log in `directory`.
    let storage = StorageContext::open(runtime.clone(), StorageOptions::default()).await?;
    let store = ReplicaStore::open(&storage, directory).await?;
    let unreadable_index =
        log.find_unreadable_index(store.get_checkpoint().get_manifest().get_log_index());
    let wal_damage = wal_damage
        .or(unreadable_index.map(|index| format!("entry {index} of the replica was unreadable")));
    let Replay {
        command_count,
        checkpoint,
        view,
    } = replay_log(store, log).await?;
    let hashes = Shard::compute_hash_range(shard_id, shard_count);
    if let Some((id, _)) =
        (view.iterate_points(None)).find(|(id, _)| !hashes.contains(&id.compute_hash()))
    {
        return Err(Error::InvalidInput(format!(
            "Point {id} does not belong to shard {shard_id} of {shard_count}"
        )));
    }

    let manifest = checkpoint.get_manifest();
    let (collection_name, config) =
        (origin.map(|origin| (origin.collection_name, origin.config))).unzip();
    let mut config = config.unwrap_or_else(|| CollectionConfig {
        vectors: Default::default(),
        shard_count,
        replication_factor: DEFAULT_REPLICATION_FACTOR,
        payload_schema: Default::default(),
        tuning: Default::default(),
    });
    // The origin has the vector names of the node's last map, whose changes the log may lack.
    config.vectors = manifest.get_schema().clone();
    let name = (collection_name.clone()).unwrap_or_else(|| format!("orphan-{replica_id}"));
    Ok(OrphanExport {
        collection_name,
        shard_id,
        shard_count,
        point_count: manifest.get_point_count(),
        replayed_command_count: command_count,
        wal_damage,
        archive: stream_checkpoint_archive(runtime, checkpoint, name, config, shard_id).await?,
    })
}

fn select_layout(
    recorded_layout: Option<(ShardId, u32)>,
    layout: Option<(ShardId, u32)>,
) -> Result<(ShardId, u32)> {
    let message = match recorded_layout.or(layout) {
        None => {
            "The replica has no readable origin file. Pass --shard-id and --shard-number".into()
        }
        Some((id, count)) if layout.is_some_and(|layout| layout != (id, count)) => format!(
            "The replica belongs to shard {id} of {count}. Omit --shard-id and --shard-number"
        ),
        Some((id, count)) if id.0 >= count || count > MAX_SHARD_COUNT => format!(
            "--shard-number must be above --shard-id {id} and at most {MAX_SHARD_COUNT}, got {count}"
        ),
        Some(layout) => return Ok(layout),
    };
    Err(Error::InvalidInput(message))
}

/// Salvages a corrupt WAL, and then also returns the description of its damage.
async fn read_wal(
    runtime: &Runtime,
    replica_id: ReplicaId,
) -> Result<(OrphanLog, Option<String>), WalError> {
    let (wal, damage) = match Wal::open(runtime, WalOptions::default()).await {
        Err(WalError::Corrupt(damage)) => {
            Wal::request_salvage(runtime).await?;
            (
                Wal::open(runtime, WalOptions::default()).await?,
                Some(damage),
            )
        }
        result => (result?, None),
    };
    Ok((OrphanLog::read_wal(&wal, replica_id).await, damage))
}
