//! Deletes the directories and the WAL groups of retired replicas, or moves them to `orphaned/`.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_cluster::{ORPHAN_DIRECTORY, OriginFiles, move_durably};
use liveshard_model::{GlobalShardId, MapVersion, ReplicaId, Result};
use liveshard_runtime::{Backoff, FileFormat};
use liveshard_shard_map::{Replica, ReplicaOrigin, ShardMap, TransferCause};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    context::Context,
    staging::{Staging, list_stored_replicas},
};

/// Holds the version of the newest map by which this node deleted a log and a vote. If the cached
/// map is damaged, an older one would show such a replica as one that is yet to be created.
const DELETION_VERSION_PATH: &str = "deletion-version";
const DELETION_VERSION_FORMAT: FileFormat = FileFormat {
    magic: *b"LSDELVER",
    version: 1,
};
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// How long the verification that a transfer has made permits the deletion of its losing replica.
const MAX_TRANSFER_AGE: Duration = Duration::from_secs(60);
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// What the supervisor of a retired replica has seen.
#[derive(Clone, Default)]
pub(crate) struct Retirement {
    /// From the last map that had the replica. Cluster version 3 stores none.
    origin: Option<ReplicaOrigin>,
    /// When a map last had a transfer in which the replica has taken part. The target of a move verifies what
    /// it copies, and a drop verifies the replicas that it keeps.
    transfer_time: Option<Instant>,
}

/// Returns once the map has retired `member`.
pub(crate) async fn wait_for_retirement(
    context: &Context,
    global_shard_id: GlobalShardId,
    member: Replica,
) -> Retirement {
    let cluster = &context.cluster;
    let (mut map, mut retirement, mut witnessed_id) =
        (cluster.load_map(), Retirement::default(), None);
    loop {
        if let Some(origin) = map.describe_origin(global_shard_id, member) {
            let transfer =
                (map.get_shard(global_shard_id)).and_then(|shard| shard.transfer.as_ref());
            // A returning node publishes cached and replayed maps of any age, but its replica has no leader.
            // A paused one may still have one, but is replaced by a rebuild.
            let has_leader = (context.find_replica(global_shard_id))
                .is_some_and(|replica| replica.get_group().get_status().leader.is_some());
            witnessed_id = (transfer.filter(|transfer| transfer.cause != TransferCause::Rebuild))
                .map(|transfer| transfer.id)
                .filter(|&id| has_leader || witnessed_id == Some(id));
            retirement = Retirement {
                origin: Some(origin),
                transfer_time: witnessed_id.map(|_| Instant::now()),
            };
        } else if (map.iter_preparing_founders()).all(|(.., founder)| founder != member) {
            return retirement;
        }
        let next_version = MapVersion(map.version.0 + 1);
        drop(map);
        map = cluster.wait_for_version(next_version).await;
    }
}

/// The next step for the directory of a retired replica.
enum Disposal {
    /// It is gone, or has moved to `orphaned/`.
    Done,
    /// A transfer has verified its shard, which has no reachable majority.
    Wait,
    /// It is redundant once these shards are verified.
    Verify(BTreeSet<GlobalShardId>),
}

/// Paces the requests for the verifications that retired replicas await.
struct VerificationWait {
    start_time: Instant,
    poll_time: Instant,
    warning_time: Instant,
}

/// The reconciler starts no supervisor by a map older than `map`.
pub(crate) struct Supervision {
    pub map: Arc<ShardMap>,
    pub replica_ids: BTreeSet<ReplicaId>,
}

async fn read_deletion_version(context: &Context) -> io::Result<MapVersion> {
    let path = Path::new(DELETION_VERSION_PATH);
    let version = DELETION_VERSION_FORMAT.read_file(&context.runtime, path);
    Ok(version.await?.unwrap_or_default())
}

/// Returns a map in which every replica that this node has deleted is retired (F18).
pub(crate) async fn wait_for_deletion_version(context: &Context) -> Result<Arc<ShardMap>> {
    match read_deletion_version(context).await {
        Ok(version) => Ok(context.cluster.wait_for_version(version).await),
        Err(error) => {
            tracing::warn!(%error, "cannot read the deletion version; reading the latest map");
            context.cluster.read_linearizable_map().await
        }
    }
}

pub(crate) async fn collect_garbage(
    context: Arc<Context>,
    mut supervisions: watch::Receiver<Arc<Supervision>>,
) {
    let (mut backoff, mut waits) = (Backoff::for_background(), BTreeMap::new());
    while supervisions.changed().await.is_ok() {
        let supervision = supervisions.borrow_and_update().clone();
        match delete_retired_replicas(&context, &supervision, &mut waits).await {
            Ok(true) => backoff.record_success(),
            Ok(false) => supervisions.mark_changed(),
            Err(error) => {
                tracing::warn!(%error, "cannot delete the retired replicas");
                supervisions.mark_changed();
                backoff.wait_for_retry().await;
            }
        }
        sleep(MIN_SCAN_INTERVAL).await;
    }
}

/// Returns false if a deletion awaits the other replicas of its shard.
async fn delete_retired_replicas(
    context: &Context,
    supervision: &Supervision,
    waits: &mut BTreeMap<ReplicaId, VerificationWait>,
) -> Result<bool> {
    let Context {
        runtime,
        replication,
        ..
    } = context;
    let Supervision { map, replica_ids } = supervision;
    let requeued_ids: BTreeSet<_> = (map.iter_requeued_transfers())
        .map(|requeued| requeued.staged_replica.replica_id)
        .collect();
    let mut retired_ids = list_stored_replicas(runtime, &requeued_ids).await?;
    retired_ids.extend(replication.list_stored_groups());
    retired_ids.retain(|id| !replica_ids.contains(id) && map.is_replica_retired(*id));
    (context.retirements.lock()).retain(|id, _| {
        retired_ids.contains(id) || replica_ids.contains(id) || !map.is_replica_retired(*id)
    });
    waits.retain(|id, _| retired_ids.contains(id));
    let is_continuous = map.is_continuous_since(MapVersion::default())
        || map.is_continuous_since(read_deletion_version(context).await.unwrap_or_default());
    // The end of each supervisor starts another scan.
    if (is_continuous && retired_ids.is_empty())
        || (!is_continuous && replica_ids.iter().any(|id| map.is_replica_retired(*id)))
    {
        return Ok(true);
    }
    // A full disk cannot store the map until the directories are gone. Until its WAL group is
    // destroyed, a replica is not mistaken for a new one.
    let cache_result = context.cluster.wait_for_durable_map(map.version).await;
    runtime.pass_failpoint("transfer.delete_files").await;
    let (mut removed_ids, mut unverified_replicas) = (Vec::new(), BTreeMap::new());
    for &replica_id in &retired_ids {
        if !requeued_ids.contains(&replica_id) {
            (Staging::new(runtime.clone(), replica_id).discard_files()).await?;
        }
        match remove_directory(context, map, replica_id, is_continuous).await? {
            Disposal::Done => removed_ids.push(replica_id),
            Disposal::Wait => {}
            Disposal::Verify(ids) => _ = unverified_replicas.insert(replica_id, ids),
        }
    }
    for replica_id in poll_verifications(context, map, unverified_replicas, waits).await {
        delete_directory(context, replica_id).await?;
        removed_ids.push(replica_id);
    }
    cache_result?;
    if is_continuous && removed_ids.is_empty() {
        return Ok(false);
    }
    for &replica_id in &removed_ids {
        let files = OriginFiles::new(runtime, Path::new(""), replica_id);
        let directory = format_orphan_path(replica_id);
        if runtime.get_disk().has_path(&directory).await? {
            replication.export_log(replica_id, &directory).await?;
            (files.move_origin(&OriginFiles::new(runtime, &directory, replica_id))).await?;
        }
        files.remove_files().await?;
    }
    // The stored version must not decrease when `map` is a cached one.
    let current_map = wait_for_deletion_version(context).await?;
    if !current_map.is_continuous_since(map.version) {
        // The scan of that map needs the earlier deletion version.
        return Ok(true);
    }
    let path = Path::new(DELETION_VERSION_PATH);
    DELETION_VERSION_FORMAT
        .write_file(runtime, path, &current_map.version)
        .await?;
    runtime.pass_failpoint("transfer.delete_log").await;
    join_all(removed_ids.iter().map(|&id| replication.destroy_group(id))).await;
    Ok(removed_ids.len() == retired_ids.len())
}

/// Returns those of `replicas` whose shards have been verified since their waits began.
async fn poll_verifications(
    context: &Context,
    map: &ShardMap,
    mut replicas: BTreeMap<ReplicaId, BTreeSet<GlobalShardId>>,
    waits: &mut BTreeMap<ReplicaId, VerificationWait>,
) -> Vec<ReplicaId> {
    let now = Instant::now();
    let mut required_ids_by_time = BTreeMap::<_, BTreeSet<_>>::new();
    replicas.retain(|&replica_id, global_shard_ids| {
        let wait = waits.entry(replica_id).or_insert(VerificationWait {
            start_time: now,
            poll_time: now,
            warning_time: now + WARNING_INTERVAL,
        });
        if now >= wait.warning_time {
            wait.warning_time = now + WARNING_INTERVAL;
            tracing::warn!(%replica_id, "keeping a retired replica until its shard has an intact majority with a verified replica");
        }
        let is_due = now >= wait.poll_time;
        if is_due {
            wait.poll_time = now + VERIFICATION_POLL_INTERVAL;
            (required_ids_by_time.entry(wait.start_time).or_default()).extend(global_shard_ids.iter());
        }
        is_due
    });
    let polls = (required_ids_by_time.into_iter()).map(async |(start_time, ids)| {
        (
            start_time,
            context
                .cluster
                .list_verified_shards(map, ids, start_time)
                .await,
        )
    });
    let verified_ids = BTreeMap::from_iter(join_all(polls).await);
    replicas.retain(|replica_id, ids| ids.is_subset(&verified_ids[&waits[replica_id].start_time]));
    replicas.into_keys().collect()
}

/// Moves the directory of `replica_id` to `orphaned/` unless it is redundant. Deletes a redundant one
/// if it needs no further verification.
///
/// `is_continuous` says that no recovery or gap separates `map` from the last completed scan, so that
/// a committed command has retired the replica. That proof needs no origin.
async fn remove_directory(
    context: &Context,
    map: &ShardMap,
    replica_id: ReplicaId,
    is_continuous: bool,
) -> io::Result<Disposal> {
    let runtime = &context.runtime;
    let staging = Staging::new(runtime.clone(), replica_id);
    let directory = staging.get_replica_directory();
    if !runtime.get_disk().has_path(directory).await? {
        return Ok(Disposal::Done);
    }
    let files = OriginFiles::new(runtime, Path::new(""), replica_id);
    let (origin, is_only_voter) = (files.read_origin().await, files.is_only_voter().await?);
    let retirement = (context.retirements.lock().get(&replica_id).cloned()).unwrap_or_default();
    let successor_ids = (origin.as_ref().or(retirement.origin.as_ref()))
        .map(|origin| map.list_successor_shards(origin));
    let is_redundant = match &origin {
        Some(origin) => {
            (is_continuous && !is_only_voter) || map.proves_redundancy(origin, is_only_voter)
        }
        // Without a tombstone, only the absence of the shard shows the deletion of its collection.
        None => {
            is_continuous && !(is_only_voter && successor_ids.iter().any(|ids| !ids.is_empty()))
        }
    };
    let is_recreated = (origin.as_ref().or(retirement.origin.as_ref()))
        .is_some_and(|origin| map.has_recreated_shard(origin));
    if !is_redundant || is_recreated {
        let target = format_orphan_path(replica_id);
        tracing::warn!(%replica_id, "a retired replica may hold the last copy of writes; moving it to {}", target.display());
        move_durably(runtime, directory, &target).await?;
        return Ok(Disposal::Done);
    }
    let is_reachable = |node_id| context.cluster.is_node_reachable(node_id);
    let successor_ids = successor_ids.unwrap_or_default();
    if !successor_ids.is_empty()
        && (retirement.transfer_time).is_none_or(|time| time.elapsed() > MAX_TRANSFER_AGE)
    {
        // The next process must wait for the same shards. A full disk must not block the deletion.
        if let (None, Some(origin)) = (origin, &retirement.origin)
            && let Err(error) = files.write_origin(origin).await
        {
            tracing::debug!(%replica_id, %error, "cannot record the origin of a retired replica");
        }
        return Ok(Disposal::Verify(successor_ids.into_iter().collect()));
    }
    if (successor_ids.iter()).any(|&id| map.lacks_majority(id, is_reachable)) {
        return Ok(Disposal::Wait);
    }
    delete_directory(context, replica_id).await?;
    Ok(Disposal::Done)
}

async fn delete_directory(context: &Context, replica_id: ReplicaId) -> io::Result<()> {
    tracing::info!(%replica_id, "deleting a retired replica");
    let staging = Staging::new(context.runtime.clone(), replica_id);
    (context.runtime.get_reclaimer())
        .move_to_trash(staging.get_replica_directory())
        .await
}

pub(crate) fn format_orphan_path(replica_id: ReplicaId) -> PathBuf {
    Path::new(ORPHAN_DIRECTORY).join(replica_id.to_string())
}
