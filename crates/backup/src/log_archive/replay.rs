//! Selects and reads the archived commands that take a backup to a later time.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use liveshard_model::{
    ArchiveId, ConfigRecord, Error, Result, SegmentId, ShardId, ShardSchema, format_unix_time,
};
use liveshard_replica::CommandKind;
use liveshard_runtime::{Backoff, Executor};
use liveshard_shard_map::{MAX_SHARD_COUNT, Shard};
use liveshard_transfer::{ArchivedLog, ShardLog};
use serde::{Deserialize, Serialize};

use super::{ChainLink, PARALLEL_CHAIN_COUNT, SegmentKey, SegmentKind, ShardPath};
use crate::{BackupPlan, Repository, SnapshotIndex};

const MAX_PARALLEL_SEGMENT_COUNT: u64 = 16;
/// Bounds the segments that one replay reads at once, unless a single one is larger.
const READ_AHEAD_BYTES: u64 = 16 << 20;
/// After an error, a replay begins again at its backup.
const READ_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_secs(120));

/// The commands that each founder of a restore applies to its shard of the backup. It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogReplay {
    archive_id: ArchiveId,
    end_time: Duration,
    shard_schema: Option<ShardSchema>,
    /// Indexed by the `ShardId` of the target. Each range but the first follows a split.
    ranges: Vec<Vec<ChainRange>>,
}

/// It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ChainRange {
    link: ChainLink,
    /// It is fixed, so that all founders read the same fork.
    last_id: SegmentId,
    /// That of the collection whose shard has logged the range.
    shard_count: u32,
}

/// The ranges that take one shard of a backup to a time.
struct ShardPlan {
    /// One path for each shard that has descended from it by that time, in the order of their hash ranges.
    paths: Vec<Vec<ChainRange>>,
    record: Option<ConfigRecord>,
}

/// Returns the record of the later state. The parent of a split keeps its parameters in later maps.
fn select_later_record(records: [Option<ConfigRecord>; 2]) -> Option<ConfigRecord> {
    (records.into_iter().flatten())
        .max_by_key(|record| (record.config.shard_count, record.map_version))
}

fn get_shard_count(path: &[ChainRange]) -> u32 {
    path.last().expect("a path has a range").shard_count
}

impl Repository {
    /// Returns the index of the scheduled backup `plan` as of `time`, or `None` if a segment of
    /// `shard_paths` is missing.
    pub async fn plan_replay(
        &self,
        plan: BackupPlan,
        shard_paths: Vec<ShardPath>,
        time: Duration,
    ) -> Result<Option<SnapshotIndex>> {
        let (base, base_record) = plan
            .base
            .zip(plan.config_record)
            .ok_or_else(|| Error::Internal(format!("Backup `{}` has no log archive", plan.name)))?;
        let base_shard_count = base.links.len() as u32;
        let shards = self.plan_shards(base.archive_id, shard_paths, base_shard_count, time);
        let Some(ShardPlan { paths, record }) = shards.await? else {
            return Ok(None);
        };
        let mut record = select_later_record([Some(base_record.clone()), record])
            .expect("the backup has a record");
        // Around a cutover, only some shards need their children.
        let shard_count = paths.iter().map(|path| get_shard_count(path)).max();
        let shard_count = shard_count.unwrap_or_default();
        let ranges = Vec::from_iter(paths.into_iter().flat_map(|path| {
            let copy_count = shard_count / get_shard_count(&path);
            std::iter::repeat_n(path, copy_count as usize)
        }));
        record.config.shard_count = shard_count;

        let mut index = plan.index;
        index.codebooks.retain(|name, _| {
            let [base_version, version] = [&base_record, &record].map(|record| {
                let schema = record.shard_schema.as_ref();
                (schema.map(|schema| schema.get_added_version(name))).unwrap_or_default()
            });
            record.config.vectors.contains_key(name) && version == base_version
        });
        let copy_count = shard_count / base_shard_count.max(1);
        let manifests = (0..shard_count).map(|id| {
            let file = index.require_manifest_file(ShardId(id / copy_count))?;
            Ok((ShardId(id), file.clone()))
        });
        index.manifests = manifests.collect::<Result<_>>()?;
        index.config = record.config;
        index.replay = Some(LogReplay {
            archive_id: base.archive_id,
            end_time: time,
            shard_schema: record.shard_schema,
            ranges,
        });
        Ok(Some(index))
    }

    /// Concatenates the plans of `shard_paths`, which are shards of a collection with `shard_count` shards.
    fn plan_shards(
        &self,
        archive_id: ArchiveId,
        shard_paths: Vec<ShardPath>,
        shard_count: u32,
        time: Duration,
    ) -> BoxFuture<'_, Result<Option<ShardPlan>>> {
        Box::pin(async move {
            let plans = stream::iter(shard_paths)
                .map(|path| self.plan_shard(archive_id, path, shard_count, time));
            let mut plans = plans.buffered(PARALLEL_CHAIN_COUNT);
            let (mut paths, mut record) = (Vec::new(), None);
            while let Some(plan) = plans.try_next().await? {
                let Some(plan) = plan else {
                    return Ok(None);
                };
                paths.extend(plan.paths);
                record = select_later_record([record, plan.record]);
            }
            Ok(Some(ShardPlan { paths, record }))
        })
    }

    async fn plan_shard(
        &self,
        archive_id: ArchiveId,
        ShardPath {
            link,
            last_id,
            children,
            ..
        }: ShardPath,
        shard_count: u32,
        time: Duration,
    ) -> Result<Option<ShardPlan>> {
        let chain = self.list_chain(archive_id, link, None).await?;
        let child_count = shard_count * children.len() as u32;
        let Some(keys) =
            (chain.trace_path(link, last_id)).filter(|_| child_count <= MAX_SHARD_COUNT)
        else {
            return Ok(None);
        };
        drop(chain);
        let range = ChainRange {
            link,
            last_id,
            shard_count,
        };
        let record = self.find_config_record(keys, time).await?;
        if children.is_empty() {
            let paths = vec![vec![range]];
            return Ok(Some(ShardPlan { paths, record }));
        }
        let plan = self.plan_shards(archive_id, children, child_count, time);
        Ok(plan.await?.map(|mut plan| {
            plan.paths.iter_mut().for_each(|path| path.insert(0, range));
            plan.record = select_later_record([record, plan.record]);
            plan
        }))
    }

    /// Returns the record of the latest map among those from `time` or earlier.
    async fn find_config_record(
        &self,
        path: Vec<SegmentKey>,
        time: Duration,
    ) -> Result<Option<ConfigRecord>> {
        let mut latest = None;
        for key in path {
            if !matches!(key.kind, SegmentKind::Config | SegmentKind::Split(_)) {
                continue;
            }
            for logged in self.require_store()?.read_segment(key).await? {
                if let CommandKind::ConfigChange(record) =
                    CommandKind::from_command(&logged.command)
                    && record.time <= time
                {
                    latest = select_later_record([latest, Some(*record)]);
                }
            }
        }
        Ok(latest)
    }

    pub(crate) async fn open_replay(
        &self,
        replay: LogReplay,
        shard_id: ShardId,
    ) -> Result<ArchivedLog> {
        let create_error = || {
            Error::NotFound(format!(
                "The log archive has lost a segment of shard {shard_id} before {}",
                format_unix_time(replay.end_time)
            ))
        };
        let ranges = (replay.ranges.get(shard_id.0 as usize)).ok_or_else(create_error)?;
        let target_count = replay.ranges.len() as u32;
        let (mut logs, mut memory_bytes) = (Vec::new(), 0);
        let now = self.cluster.get_clock().read_max_time().await?;
        for range in ranges {
            let chain = self.list_chain(replay.archive_id, range.link, None).await?;
            let keys = (chain.trace_path(range.link, range.last_id)).ok_or_else(|| {
                (chain.describe_corruption(range.link)).map_or_else(create_error, Error::Internal)
            })?;
            let segment_bytes = chain.get_max_segment_bytes().max(1);
            let segment_count =
                (READ_AHEAD_BYTES / segment_bytes).clamp(1, MAX_PARALLEL_SEGMENT_COUNT);
            // The segment that is being applied is held both encoded and decoded.
            memory_bytes = memory_bytes.max((segment_count + 2) * segment_bytes);
            let (store, runtime) = (self.require_store()?.clone(), self.runtime.clone());
            // Tasks keep reading while the caller applies a segment.
            let reads = stream::iter(keys).map(move |key| {
                let store = store.clone();
                runtime.spawn_task_on(Executor::Bulk, async move {
                    let is_transient = |error: &Error| matches!(error, Error::Unavailable(_));
                    (READ_BACKOFF.retry_operation(|| store.read_segment(key), is_transient)).await
                })
            });
            let ancestor_id = ShardId(shard_id.0 * range.shard_count / target_count);
            logs.push(ShardLog {
                hashes: Shard::compute_hash_range(ancestor_id, range.shard_count),
                archived_time: chain.find_later_time(range.last_id).unwrap_or(now),
                segments: reads.buffered(segment_count as usize).boxed(),
            });
        }
        Ok(ArchivedLog {
            memory_bytes,
            end_time: replay.end_time,
            shard_schema: replay.shard_schema,
            hashes: Shard::compute_hash_range(shard_id, target_count),
            logs,
        })
    }
}
