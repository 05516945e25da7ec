//! Applies archived commands to the staged files of a restored founder. All founders apply the same
//! commands to the same checkpoint, so they are as equal as the replicas of a running group. See
//! `journal/decisions/point-in-time-restore.md`.

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{TryStreamExt, stream::BoxStream};
use liveshard_model::{Error, MAX_CLOCK_LEAD, Result, ShardSchema, format_unix_time};
use liveshard_replica::{Replay, Replayer};
use liveshard_replication::{CommandFilter, LoggedCommand};
use liveshard_runtime::{Backoff, Runtime, SpacePurpose, SpaceReservation};
use liveshard_storage::{
    Checkpoint, FileDescriptor, MANIFEST_FILE_NAME, Manifest, ReplicaStore, StorageContext,
};
use tokio::time::timeout;

/// Outlasts the start delay of a compaction, and the rewrite of one record file.
const SPACE_TIMEOUT: Duration = Duration::from_secs(30);
const SPACE_BACKOFF: Backoff = Backoff::for_background().with_timeout(SPACE_TIMEOUT);

/// The commands that follow one shard of a backup.
pub struct ArchivedLog {
    /// The replay ends before the first command with a later time.
    pub end_time: Duration,
    /// The vector columns at `end_time`, if they had ever changed.
    pub shard_schema: Option<ShardSchema>,
    /// The approximate size of the buffers of one log.
    pub memory_bytes: u64,
    /// The id hashes of the restored shard.
    pub hashes: RangeInclusive<u64>,
    /// The log of the backup's shard, and then that of its child after each split.
    pub logs: Vec<ShardLog>,
}

pub struct ShardLog {
    pub hashes: RangeInclusive<u64>,
    /// All commands had been committed by this time.
    pub archived_time: Duration,
    pub segments: BoxStream<'static, Result<Vec<LoggedCommand>>>,
}

/// Applies `log` through `replay_in_staging`.
pub(crate) async fn replay_archived_log(
    storage: Arc<StorageContext>,
    staging_directory: PathBuf,
    manifest: Manifest,
    log: ArchivedLog,
) -> Result<Arc<Checkpoint>> {
    let runtime = storage.get_runtime().clone();
    let apply_commands =
        async move |replayer: &mut Replayer| apply_logs(&runtime, replayer, log).await;
    replay_in_staging(storage, staging_directory, manifest, apply_commands).await
}

/// Replaces the files of `manifest` in `staging_directory` with those of the returned checkpoint.
///
/// The store is opened in a subdirectory, because a manifest in `staging_directory` commits an install.
/// After an error, the next attempt to stage files removes that subdirectory.
pub(crate) async fn replay_in_staging(
    storage: Arc<StorageContext>,
    staging_directory: PathBuf,
    manifest: Manifest,
    apply_commands: impl AsyncFnOnce(&mut Replayer) -> Result<Replay>,
) -> Result<Arc<Checkpoint>> {
    let (runtime, staging_directory) = (storage.get_runtime(), staging_directory.as_path());
    let directory = staging_directory.join(format!("replay-{:x}", runtime.generate_random_u64()));
    let disk = runtime.get_disk();
    disk.create_directory(&directory).await?;
    move_files(runtime, manifest.get_files(), staging_directory, &directory).await?;
    (disk.write_atomically(&directory.join(MANIFEST_FILE_NAME), manifest.to_bytes())).await?;

    let mut replayer = Replayer::new(ReplicaStore::open(&storage, &directory).await?).await?;
    let result = apply_commands(&mut replayer).await;
    replayer.get_store().close_store().await;
    let Replay {
        command_count,
        checkpoint,
        ..
    } = result?;
    tracing::info!(command_count, "replayed the log");

    let files = checkpoint.get_manifest().get_files();
    move_files(runtime, files, &directory, staging_directory).await?;
    disk.sync_directory(staging_directory).await?;
    runtime.get_reclaimer().move_to_trash(&directory).await?;
    Ok(checkpoint)
}

/// A parent is replayed with all its points, because any of them can decide the outcome of a write.
async fn apply_logs(
    runtime: &Runtime,
    replayer: &mut Replayer,
    log: ArchivedLog,
) -> Result<Replay> {
    let (mut filter, mut current_hashes) = (replayer.create_filter()?, None);
    for ShardLog {
        hashes,
        archived_time,
        segments,
    } in log.logs
    {
        if current_hashes.replace(hashes.clone()).is_some() {
            replayer.retain_range(hashes).await?;
            filter = replayer.enter_child().await?;
        }
        let replay = apply_segments(runtime, replayer, &mut filter, segments, log.end_time);
        if let Some(time) = replay.await? {
            if time > archived_time + MAX_CLOCK_LEAD {
                return Err(Error::Internal(format!(
                    "a wrong clock has dated a write {}, although it was archived by {}. Restore to a time before that write, or after the next backup",
                    format_unix_time(time),
                    format_unix_time(archived_time)
                )));
            }
            break;
        }
    }
    if current_hashes.as_ref() != Some(&log.hashes) {
        replayer.retain_range(log.hashes).await?;
    }
    // Shards log a change of the schema at different times.
    if let Some(schema) = &log.shard_schema {
        replayer.get_store().apply_schema(schema);
    }
    replayer.write_checkpoint().await
}

/// Returns the time of the first command after `end_time`, at which it stops.
async fn apply_segments(
    runtime: &Runtime,
    replayer: &mut Replayer,
    filter: &mut CommandFilter,
    mut segments: BoxStream<'static, Result<Vec<LoggedCommand>>>,
    end_time: Duration,
) -> Result<Option<Duration>> {
    while let Some(commands) = segments.try_next().await? {
        runtime.pass_failpoint("restore.replay_segment").await;
        // A write waits for disk space without a timeout, and takes the memory that it needs.
        let byte_count = commands.iter().map(|logged| logged.command.len() as u64);
        let _space = reserve_replay_space(runtime, replayer, byte_count.sum()).await?;
        if runtime.get_memory_account().is_full() {
            return Err(Error::OutOfRange(
                "the replayed points have reached their limit of the memory. Delete points, or add memory or peers".into(),
            ));
        }
        for logged in commands {
            if filter.admit_command(&logged)
                && let Some(time) =
                    (replayer.apply_archived_command(logged.index, logged.command, end_time))
                        .await?
            {
                return Ok(Some(time));
            }
            tokio::task::yield_now().await;
        }
        // A checkpoint releases the files that compaction has replaced.
        if replayer.get_store().is_checkpoint_due() {
            replayer.write_checkpoint().await?;
        }
    }
    Ok(None)
}

/// A replay overwrites points faster than compactions free their files. So it waits while the space grows.
async fn reserve_replay_space(
    runtime: &Runtime,
    replayer: &mut Replayer,
    byte_count: u64,
) -> Result<SpaceReservation> {
    let (mut backoff, mut max_available_bytes) = (SPACE_BACKOFF, 0);
    loop {
        let error = match (runtime.reserve_space("replay", SpacePurpose::Import, byte_count)).await
        {
            Err(error @ Error::DiskFull(_)) if !backoff.is_expired() => error,
            result => return result,
        };
        let available_bytes =
            (runtime.get_space_budget()).get_available_bytes(SpacePurpose::Replacement);
        if available_bytes > max_available_bytes {
            max_available_bytes = available_bytes;
            backoff.record_success();
        }
        // It flushes the buffers, and releases the files that compactions have replaced.
        (timeout(SPACE_TIMEOUT, replayer.write_checkpoint()).await).map_err(|_| error)??;
        backoff.wait_for_retry().await;
    }
}

async fn move_files(
    runtime: &Runtime,
    files: &[FileDescriptor],
    source_directory: &Path,
    target_directory: &Path,
) -> Result<()> {
    for name in files.iter().map(FileDescriptor::get_file_name) {
        let (source, target) = (source_directory.join(&name), target_directory.join(&name));
        runtime.get_disk().rename_path(&source, &target).await?;
    }
    Ok(())
}
