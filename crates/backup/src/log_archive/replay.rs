//! Selects and reads the archived commands that take a backup to a later time.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{
    ArchiveId, ConfigRecord, Error, Result, SegmentId, ShardId, ShardSchema, format_unix_time,
};
use liveshard_replica::CommandKind;
use liveshard_runtime::{Backoff, Executor, Runtime};
use liveshard_transfer::ArchivedLog;
use serde::{Deserialize, Serialize};

use super::{Chain, ChainLink, PARALLEL_CHAIN_COUNT, SegmentKey, SegmentKind};
use crate::{BackupPlan, BackupStore, SnapshotIndex};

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
    /// Indexed by `ShardId`. The last segment is fixed, so that all founders read the same fork.
    ranges: Vec<(ChainLink, SegmentId)>,
}

impl BackupStore {
    /// Returns the index of the scheduled backup `plan` as of `time`, or `None` if a shard's chain
    /// does not reach that time.
    pub async fn plan_replay(
        &self,
        plan: BackupPlan,
        time: Duration,
    ) -> Result<Option<SnapshotIndex>> {
        let (base, base_record) = plan
            .base
            .zip(plan.config_record)
            .ok_or_else(|| Error::Internal(format!("Backup `{}` has no log archive", plan.name)))?;
        let shard_plans = stream::iter(base.links).map(|link| async move {
            let chain = Chain::from_store(self, base.archive_id, link).await?;
            let Some(path) = chain.select_path(link, time) else {
                return Ok::<_, Error>(None);
            };
            let last_id = path.last().map_or(link.start_id, |key| key.id);
            let record = self.find_config_record(path, time).await?;
            Ok(Some(((link, last_id), record)))
        });
        let mut shard_plans = shard_plans.buffered(PARALLEL_CHAIN_COUNT);
        let (mut record, mut ranges) = (base_record.clone(), Vec::new());
        while let Some(shard_plan) = shard_plans.try_next().await? {
            let Some((range, shard_record)) = shard_plan else {
                return Ok(None);
            };
            ranges.push(range);
            if let Some(later) = shard_record.filter(|later| later.map_version > record.map_version)
            {
                record = later;
            }
        }

        let mut index = plan.index;
        index.codebooks.retain(|name, _| {
            let [base_version, version] = [&base_record, &record].map(|record| {
                let schema = record.shard_schema.as_ref();
                (schema.map(|schema| schema.get_added_version(name))).unwrap_or_default()
            });
            record.config.vectors.contains_key(name) && version == base_version
        });
        index.config = record.config;
        index.replay = Some(LogReplay {
            archive_id: base.archive_id,
            end_time: time,
            shard_schema: record.shard_schema,
            ranges,
        });
        Ok(Some(index))
    }

    /// Returns the record of the latest map among those from `time` or earlier.
    async fn find_config_record(
        &self,
        path: Vec<SegmentKey>,
        time: Duration,
    ) -> Result<Option<ConfigRecord>> {
        let mut latest = None::<ConfigRecord>;
        for key in path {
            if key.kind != SegmentKind::Config {
                continue;
            }
            for logged in self.read_segment(key).await? {
                if let CommandKind::ConfigChange(record) =
                    CommandKind::from_command(&logged.command)
                    && record.time <= time
                    && (latest.as_ref()).is_none_or(|other| other.map_version < record.map_version)
                {
                    latest = Some(*record);
                }
            }
        }
        Ok(latest)
    }

    pub(crate) async fn open_log(
        &self,
        runtime: &Runtime,
        replay: LogReplay,
        shard_id: ShardId,
    ) -> Result<ArchivedLog> {
        let create_error = || {
            Error::NotFound(format!(
                "The log archive has lost a segment of shard {shard_id} before {}",
                format_unix_time(replay.end_time)
            ))
        };
        let &(link, last_id) = (replay.ranges.get(shard_id.0 as usize)).ok_or_else(create_error)?;
        let chain = Chain::from_store(self, replay.archive_id, link).await?;
        let path = chain.trace_path(link, last_id).ok_or_else(create_error)?;
        let (store, runtime) = (self.clone(), runtime.clone());
        // Tasks keep reading while the caller applies a segment.
        let reads = stream::iter(path).map(move |key| {
            let store = store.clone();
            runtime.spawn_task_on(Executor::Bulk, async move {
                let is_transient = |error: &Error| matches!(error, Error::Unavailable(_));
                (READ_BACKOFF.retry_operation(|| store.read_segment(key), is_transient)).await
            })
        });
        let segment_bytes = chain.max_segment_bytes.max(1);
        let segment_count = (READ_AHEAD_BYTES / segment_bytes).clamp(1, MAX_PARALLEL_SEGMENT_COUNT);
        Ok(ArchivedLog {
            // The segment that is being applied is held both encoded and decoded.
            memory_bytes: (segment_count + 2) * segment_bytes,
            end_time: replay.end_time,
            shard_schema: replay.shard_schema,
            segments: reads.buffered(segment_count as usize).boxed(),
        })
    }
}
