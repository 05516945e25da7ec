//! Changes the points of one shard that match a filter, in entries of bounded cost.

use std::{collections::VecDeque, ops::Bound, sync::Arc, time::Duration};

use liveshard_model::{Condition, Filter, PointChange, PointId, ShardId};
use liveshard_read::{CollectStatistics, FindIds, FindVersions, ShardReader, read_shards};
use liveshard_routing::{CollectionError, CollectionResult, ResolvedCollection};
use liveshard_shard_map::count_serialized_bytes;
use liveshard_storage::ShardWrite;
use tokio::{sync::Semaphore, time::Instant};

use crate::shard_writer::ShardWriter;

const MIN_BATCH_POINT_COUNT: usize = 16;
const INITIAL_BATCH_POINT_COUNT: usize = 64;
const MAX_BATCH_POINT_COUNT: usize = 512;
/// Bounds the payload values that one entry sets.
const MAX_BATCH_VALUE_BYTES: usize = 1 << 20;
/// Reads of a shard wait while it applies an entry.
const TARGET_APPLY_DURATION: Duration = Duration::from_millis(10);
/// Entries name the versions of the points that matched a larger filter, instead of repeating it.
const MAX_REPEATED_FILTER_BYTES: usize = 4 << 10;
/// Each search for matches prepares the filter again, so it returns one id per this many of its bytes.
const FILTER_BYTES_PER_MATCH: usize = 16;
/// The coordinator reserves the read buffer of each search for matches on a node that is short of memory.
const MAX_CONCURRENT_SEARCH_COUNT: usize = 32;

/// The parts of the request that all shards share.
pub(crate) struct FilteredChange {
    filter: Filter,
    /// The serialized size of `filter`.
    filter_bytes: usize,
    change: PointChange,
    search_permits: Semaphore,
}

impl FilteredChange {
    pub fn new(filter: Filter, change: PointChange) -> Arc<Self> {
        Arc::new(Self {
            filter_bytes: count_serialized_bytes(&filter),
            filter,
            change,
            search_permits: Semaphore::new(MAX_CONCURRENT_SEARCH_COUNT),
        })
    }

    /// Runs `read` with one of `search_permits`.
    async fn run_read<T>(
        &self,
        read: impl Future<Output = CollectionResult<T>>,
    ) -> CollectionResult<T> {
        let _permit = self.search_permits.acquire().await;
        let result = read.await;
        // The write fails anyway, and its unavailable shards must not time out one after another.
        if let Err(CollectionError::Failed(_)) = result {
            self.search_permits.close();
        }
        result
    }
}

/// The progress of one shard, from which a write continues after a stale map.
pub(crate) struct FilteredWrite {
    request: Arc<FilteredChange>,
    /// The matches below this bound are in `matches` or have been proposed.
    start: Option<Bound<PointId>>,
    /// Each with the version that matched and the log index of that read, or `None` if its entry
    /// must evaluate the filter.
    matches: VecDeque<(PointId, Option<(u64, u64)>)>,
}

impl FilteredWrite {
    pub fn new(request: Arc<FilteredChange>) -> Self {
        Self {
            request,
            start: Some(Bound::Unbounded),
            matches: VecDeque::new(),
        }
    }

    /// Continues `previous`, whose filter was bound to another schema or whose shard was split. Its matches are tested again.
    pub fn copy_progress(&mut self, previous: &Self) {
        self.start = previous.start;
        self.matches = previous.matches.iter().map(|&(id, _)| (id, None)).collect();
    }

    pub async fn change_matches(&mut self, writer: &ShardWriter<'_>) -> CollectionResult<()> {
        let max_point_count = MAX_BATCH_VALUE_BYTES / self.request.change.get_value_bytes().max(1);
        let (mut point_count, mut min_latency) = (INITIAL_BATCH_POINT_COUNT, Duration::MAX);
        loop {
            if self.matches.is_empty() {
                match self.start {
                    Some(start) => {
                        self.find_matches(writer.reader, writer.resolved, writer.shard_id, start)
                            .await?;
                        if start == Bound::Unbounded && self.matches.is_empty() {
                            // After a stale map, a restore may have added matches.
                            (Box::pin(self.mark_empty_shard(writer)).await)
                                .inspect_err(|_| self.start = Some(start))?;
                        }
                    }
                    None => return Ok(()),
                }
                continue;
            }
            let start_time = Instant::now();
            (self.propose_batch(writer, point_count.min(max_point_count).max(1))).await?;
            // The lowest latency bounds that of the network and the disks.
            let latency = start_time.elapsed();
            min_latency = min_latency.min(latency);
            point_count = match latency > TARGET_APPLY_DURATION.max(min_latency * 3 / 2) {
                true => (point_count / 2).max(MIN_BATCH_POINT_COUNT),
                false => (point_count * 5 / 4).min(MAX_BATCH_POINT_COUNT),
            };
        }
    }

    /// An empty shard may be unwritten, and a restore would then add points that this write has missed.
    async fn mark_empty_shard(&self, writer: &ShardWriter<'_>) -> CollectionResult<()> {
        let (shard_ids, operation) = ([writer.shard_id], CollectStatistics(Vec::new()));
        let read = read_shards(writer.reader, writer.resolved, &shard_ids, operation);
        let outputs = self.request.run_read(read).await?;
        if outputs.iter().all(|statistics| statistics.point_count == 0) {
            writer.mark_as_written().await?;
        }
        Ok(())
    }

    /// Returns a cursor for `read_ids` over the points that match the filter of any of `writes`,
    /// which must not be empty.
    pub fn build_union_cursor(writes: &[&Self]) -> Self {
        if let [write] = writes {
            return Self::new(write.request.clone());
        }
        let conditions =
            (writes.iter()).map(|write| Condition::Filter(write.request.filter.clone()));
        let filter = Filter {
            should: conditions.collect(),
            ..Filter::default()
        };
        Self::new(FilteredChange::new(
            filter,
            writes[0].request.change.clone(),
        ))
    }

    /// Returns the next matches without changing them, or `None` after the last.
    pub async fn read_ids(
        &mut self,
        reader: &ShardReader,
        resolved: &ResolvedCollection,
        shard_id: ShardId,
    ) -> CollectionResult<Option<Vec<PointId>>> {
        let Some(start) = self.start else {
            return Ok(None);
        };
        self.find_matches(reader, resolved, shard_id, start).await?;
        Ok(Some(self.matches.drain(..).map(|(id, _)| id).collect()))
    }

    pub fn is_deletion(&self) -> bool {
        self.request.change == PointChange::Delete
    }

    pub fn build_filtered_write(&self, ids: Vec<PointId>) -> ShardWrite {
        ShardWrite::Change {
            ids,
            filter: Some(self.request.filter.clone()),
            change: self.request.change.clone(),
        }
    }

    pub fn build_unfiltered_write(&self, ids: Vec<PointId>) -> ShardWrite {
        ShardWrite::Change {
            ids,
            filter: None,
            change: self.request.change.clone(),
        }
    }

    async fn find_matches(
        &mut self,
        reader: &ShardReader,
        resolved: &ResolvedCollection,
        shard_id: ShardId,
        start: Bound<PointId>,
    ) -> CollectionResult<()> {
        let request = self.request.clone();
        let read = self.read_matches(reader, resolved, shard_id, start);
        request.run_read(Box::pin(read)).await
    }

    async fn read_matches(
        &mut self,
        reader: &ShardReader,
        resolved: &ResolvedCollection,
        shard_id: ShardId,
        start: Bound<PointId>,
    ) -> CollectionResult<()> {
        let shard_ids = [shard_id];
        let filter_bytes = self.request.filter_bytes;
        let limit = MAX_BATCH_POINT_COUNT.max(filter_bytes / FILTER_BYTES_PER_MATCH);
        let filter = self.request.filter.clone();
        let operation = FindIds {
            filter,
            start,
            limit,
        };
        self.matches = if filter_bytes > MAX_REPEATED_FILTER_BYTES {
            let parts = read_shards(reader, resolved, &shard_ids, FindVersions(operation)).await?;
            let points = parts.into_iter().flatten();
            points.map(|(id, read)| (id, Some(read))).collect()
        } else {
            let parts = read_shards(reader, resolved, &shard_ids, operation).await?;
            parts.into_iter().flatten().map(|id| (id, None)).collect()
        };
        self.start = (self.matches.get(limit - 1)).map(|&(id, _)| Bound::Excluded(id));
        Ok(())
    }

    async fn propose_batch(
        &mut self,
        writer: &ShardWriter<'_>,
        max_point_count: usize,
    ) -> CollectionResult<()> {
        let batch = self.matches.iter().take(max_point_count);
        let write = match self.matches[0] {
            (_, Some((_, read_index))) => ShardWrite::ChangeVersions {
                points: batch.map_while(|&(id, read)| Some((id, read?.0))).collect(),
                read_index,
                change: self.request.change.clone(),
            },
            (_, None) => self.build_filtered_write(batch.map(|&(id, _)| id).collect()),
        };
        let point_count = write.count_points();
        let skipped_ids = writer.propose_write(write).await?;
        self.matches.drain(..point_count);
        (self.matches).extend(skipped_ids.into_iter().map(|id| (id, None)));
        Ok(())
    }
}
