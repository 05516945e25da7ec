//! Tracks what the next checkpoint must save, and when it is due.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_model::{JsonPath, SpaceLevel};
use roaring::RoaringBitmap;
use tokio::{sync::oneshot, time::Instant};

use super::table_space::TableSpace;
use crate::{
    Checkpoint, SpaceClaim, StorageContext, View,
    records::{Layout, LayoutSnapshot},
    state::State,
};

/// Without a cut of a vector log, a checkpoint is due after this many checkpoint intervals.
const MAX_INTERVAL_COUNT: u64 = 4;
/// An idle replica is checkpointed after this many times `StorageOptions::idle_delay`.
const IDLE_DELAY_FACTOR: u32 = 10;
/// A replica that is not idle is checkpointed at that interval once its obsolete files exceed its live
/// records divided by this.
const OBSOLETE_BYTES_DIVISOR: u64 = 4;
const MIN_INDEX_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_INDEX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub(crate) struct RowChanges {
    /// Rows that were added, updated or removed.
    pub point_rows: RoaringBitmap,
    /// Rows that were added, reindexed or removed.
    pub vector_rows: RoaringBitmap,
    /// Fields whose index was built, which makes all their earlier files obsolete.
    pub built_fields: BTreeSet<JsonPath>,
    /// Whether the preceding checkpoint has `omitted_tables`.
    pub has_omitted_tables: bool,
}

impl RowChanges {
    fn has_index_changes(&self) -> bool {
        !self.vector_rows.is_empty() || !self.built_fields.is_empty() || self.has_omitted_tables
    }
}

/// Exists while the last checkpoint lacks indexes that did not fit on the disk.
struct IndexDeferral {
    /// The free disk space in which they did not fit.
    free_bytes: u64,
    /// The end of the first of the consecutive checkpoints that deferred indexes.
    start_time: Instant,
    retry_time: Instant,
    /// Whether the checkpoint keeps files whose snapshots may have been deleted since.
    has_shared_files: bool,
    /// Keeps new points from taking the space of the indexes.
    _space_claim: SpaceClaim,
}

pub(crate) struct CheckpointRequest {
    pub log_index: u64,
    pub replication_state: Bytes,
    /// Its active buffers are empty.
    pub view: Arc<View>,
    pub layouts: Vec<LayoutSnapshot>,
    /// The differences between `view` and the preceding checkpoint.
    pub changes: RowChanges,
    /// The result of `TableSpace::get_written_row_count` at the time of `view`.
    pub written_row_count: u64,
    pub waiters: Vec<oneshot::Sender<Arc<Checkpoint>>>,
}

impl CheckpointRequest {
    /// Returns a copy without waiters, whose view lacks the field indexes of `paths`.
    pub fn omit_fields(&self, paths: &BTreeSet<JsonPath>) -> Self {
        let mut view = View::clone(&self.view);
        (view.field_indexes).retain(|(path, _)| !paths.contains(&**path));
        Self {
            log_index: self.log_index,
            replication_state: self.replication_state.clone(),
            view: Arc::new(view),
            layouts: self.layouts.clone(),
            changes: self.changes.clone(),
            written_row_count: self.written_row_count,
            waiters: Vec::new(),
        }
    }
}

pub(crate) struct CheckpointQueue {
    /// Since the last request.
    pub changes: RowChanges,
    /// Whether a write was applied since the last request.
    pub has_new_writes: bool,
    /// Whether a checkpoint at low disk space would collect row files.
    pub has_collectible_rows: bool,
    /// The size of the files that compaction has dropped since the last request, which may reference them.
    pub obsolete_bytes: u64,
    last_request_time: Instant,
    /// Fields whose files have outdated rows, which every start would convert again.
    pub converted_fields: BTreeSet<JsonPath>,
    /// The request that has not started yet. A later one supersedes it.
    pub request: Option<CheckpointRequest>,
    pub is_running: bool,
    pub table_space: TableSpace,
    index_deferral: Option<IndexDeferral>,
    pub is_interval_reached: bool,
    unsaved_bytes: u64,
    /// Up to a quarter below the configured interval, so that replicas take turns.
    interval_bytes: u64,
}

impl CheckpointQueue {
    pub fn new(context: &StorageContext) -> Self {
        let interval_bytes = context.options.checkpoint_interval_bytes;
        Self {
            changes: RowChanges::default(),
            has_new_writes: false,
            obsolete_bytes: 0,
            last_request_time: Instant::now(),
            has_collectible_rows: false,
            converted_fields: BTreeSet::new(),
            request: None,
            is_running: false,
            table_space: TableSpace::new(context.unsaved_table_bytes.clone()),
            index_deferral: None,
            unsaved_bytes: 0,
            is_interval_reached: false,
            interval_bytes: interval_bytes
                - context.runtime.generate_random_u64() % (interval_bytes / 4 + 1),
        }
    }

    /// A checkpoint writes the buffered vectors to a file that the next cut rewrites, so the best
    /// time for one is just after a cut.
    pub fn add_unsaved_bytes(&mut self, size_bytes: usize, is_vector_log_cut: bool) {
        self.unsaved_bytes += size_bytes as u64;
        let interval_count = if is_vector_log_cut {
            1
        } else {
            MAX_INTERVAL_COUNT
        };
        self.is_interval_reached |= self.unsaved_bytes / interval_count >= self.interval_bytes;
    }

    /// Whether only indexes differ from the last checkpoint, so that the store can save them
    /// under that checkpoint's log index.
    pub fn has_only_index_changes(&self) -> bool {
        self.changes.has_index_changes() && !self.has_new_writes && self.is_idle()
    }

    /// Whether deferred indexes can be saved only under a new log index.
    pub fn has_writes_after_deferral(&self) -> bool {
        self.index_deferral.is_some() && self.has_new_writes && self.is_idle()
    }

    /// A failed attempt can fill the disk briefly, so deferred indexes wait for 1/8 more space. Above
    /// the reserve they are also retried after a delay, because the shortage may have been transient.
    pub fn may_save_indexes(&self, free_bytes: u64, reserve_bytes: u64) -> bool {
        self.index_deferral.as_ref().is_none_or(|deferral| {
            free_bytes.saturating_sub(deferral.free_bytes) > deferral.free_bytes / 8
                || (free_bytes > reserve_bytes || deferral.has_shared_files)
                    && Instant::now() >= deferral.retry_time
        })
    }

    /// Makes a checkpoint due if it would free files. Returns whether one is due or in progress.
    pub fn request_file_release(&mut self) -> bool {
        self.is_interval_reached |= self.has_obsolete_files();
        self.has_obsolete_files() || !self.is_idle()
    }

    fn has_obsolete_files(&self) -> bool {
        self.obsolete_bytes > 0
    }

    fn is_idle(&self) -> bool {
        self.request.is_none() && !self.is_running
    }
}

impl State {
    pub fn is_checkpoint_due(&self) -> bool {
        let queue = &self.checkpoints;
        let idle_delay = self.context.options.idle_delay * IDLE_DELAY_FACTOR;
        queue.is_idle()
            && (queue.is_interval_reached
                || !queue.converted_fields.is_empty()
                || (queue.has_obsolete_files() || queue.has_collectible_rows)
                    && self.context.get_space_level() >= SpaceLevel::Low
                || (queue.has_new_writes || queue.has_obsolete_files())
                    && self.last_write_time.elapsed() >= idle_delay
                || self.exceeds_obsolete_limit() && queue.last_request_time.elapsed() >= idle_delay)
    }

    fn exceeds_obsolete_limit(&self) -> bool {
        let obsolete_bytes = self.checkpoints.obsolete_bytes;
        let live_bytes = self.layouts.iter().map(Layout::get_live_bytes);
        obsolete_bytes >= self.context.options.min_record_file_bytes
            && obsolete_bytes > live_bytes.sum::<u64>() / OBSOLETE_BYTES_DIVISOR
    }

    /// Leaves `deferred_changes`, which did not fit in `free_bytes`, to the next checkpoint. If they
    /// are empty, ends the deferral.
    pub fn update_index_deferral(
        &mut self,
        deferred_changes: RowChanges,
        free_bytes: u64,
        has_shared_files: bool,
    ) {
        let (queue, now) = (&mut self.checkpoints, Instant::now());
        let start_time =
            (queue.index_deferral.as_ref()).map_or(now, |deferral| deferral.start_time);
        let retry_delay = (now - start_time).clamp(MIN_INDEX_RETRY_DELAY, MAX_INDEX_RETRY_DELAY);
        queue.index_deferral = deferred_changes.has_index_changes().then(|| IndexDeferral {
            free_bytes,
            start_time,
            retry_time: now + retry_delay,
            has_shared_files,
            _space_claim: self.context.claim_space(),
        });
        // A pending request is the next checkpoint, and has already taken its changes.
        let changes = match &mut queue.request {
            Some(pending) => &mut pending.changes,
            None => &mut queue.changes,
        };
        changes.vector_rows |= deferred_changes.vector_rows;
        changes.built_fields.extend(deferred_changes.built_fields);
        changes.has_omitted_tables = deferred_changes.has_omitted_tables;
    }

    pub fn request_checkpoint(
        &mut self,
        log_index: u64,
        replication_state: Bytes,
    ) -> oneshot::Receiver<Arc<Checkpoint>> {
        assert!(
            !self.has_partial_write,
            "a checkpoint must have whole writes"
        );
        self.seal_buffers();
        let queue = &mut self.checkpoints;
        queue
            .changes
            .built_fields
            .append(&mut queue.converted_fields);
        (
            queue.unsaved_bytes,
            queue.is_interval_reached,
            queue.has_new_writes,
        ) = (0, false, false);
        (queue.obsolete_bytes, queue.last_request_time) = (0, Instant::now());
        let (sender, receiver) = oneshot::channel();
        let (mut changes, mut waiters) = (mem::take(&mut queue.changes), vec![sender]);
        if let Some(superseded) = queue.request.take() {
            changes.point_rows |= superseded.changes.point_rows;
            changes.vector_rows |= superseded.changes.vector_rows;
            changes.built_fields.extend(superseded.changes.built_fields);
            waiters.extend(
                superseded
                    .waiters
                    .into_iter()
                    .filter(|waiter| !waiter.is_closed()),
            );
        }
        queue.request = Some(CheckpointRequest {
            log_index,
            replication_state,
            view: self.view.clone(),
            layouts: self
                .layouts
                .iter()
                .map(|layout| layout.snapshot.clone())
                .collect(),
            changes,
            written_row_count: queue.table_space.get_written_row_count(),
            waiters,
        });
        receiver
    }
}
