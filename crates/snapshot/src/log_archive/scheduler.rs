//! Takes and expires the backups of each schedule. One node does so, but two that overlap only take
//! one backup too many. Every pass starts from the store and the cursors, so a crash loses no state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_backup::{
    ArchiveBase, BackupStore, ScheduledBackup, compute_windows, merge_windows, reaches_cursors,
};
use liveshard_model::{ArchiveCursor, ArchiveId, CollectionId, Result, Tagged};
use liveshard_runtime::{Backoff, Executor};
use liveshard_shard_map::{
    ArchiveRecord, BackupSchedule, Collection, Command, FileLocation, ScheduleCommand,
};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    SPLIT_BACKOFF,
    cursors::sync_collection,
    has_schedule, is_split_finishing,
    permits::KeyedPermits,
    status::{CursorReports, compute_chain_digest, iterate_scheduled},
};
use crate::{
    SnapshotCoordinator,
    backup::{BackupKind, run_backup},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Without another cause, a pass runs this often. It finds damage to the store, and expires backups.
const MAX_PASS_INTERVAL: Duration = Duration::from_hours(1);
const PASS_BACKOFF: Backoff = Backoff::new(POLL_INTERVAL, Duration::from_secs(60));
const MAX_RECORDED_WINDOW_COUNT: usize = 32;

/// Runs one pass of a collection's schedule. Afterwards a backup continues the current chains.
#[derive(Serialize, Deserialize)]
pub(super) struct RunSchedule(pub CollectionId);

impl Rpc for RunSchedule {
    const NAME: &'static str = "archive.run_schedule";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<()>;
}

pub(super) struct Scheduler {
    snapshots: Arc<SnapshotCoordinator>,
    permits: KeyedPermits<CollectionId>,
}

/// The pass continues if the caller fails.
pub(super) async fn run_schedule(scheduler: Arc<Scheduler>, request: RunSchedule) -> Result<()> {
    let (runtime, (sender, receiver)) = (
        scheduler.snapshots.runtime.clone(),
        tokio::sync::oneshot::channel(),
    );
    let pass = async move { sender.send(scheduler.run_pass(request.0).await) };
    runtime.spawn_task_on(Executor::Bulk, pass).detach();
    receiver
        .await
        .unwrap_or_else(|_| Err(crate::server::create_replica_error()))
}

impl Scheduler {
    pub fn new(snapshots: Arc<SnapshotCoordinator>) -> Arc<Self> {
        Arc::new(Self {
            snapshots,
            permits: KeyedPermits::new(),
        })
    }

    pub async fn run_schedules(self: Arc<Self>) {
        let SnapshotCoordinator {
            runtime, cluster, ..
        } = &*self.snapshots;
        // A task ends after its sender is dropped, but first finishes its pass.
        let mut senders = BTreeMap::<CollectionId, watch::Sender<bool>>::new();
        loop {
            if senders.is_empty() {
                cluster.wait_for_map(has_schedule).await;
            }
            sleep(POLL_INTERVAL).await;
            let map = cluster.load_map();
            let mut previous_senders = std::mem::take(&mut senders);
            if !cluster.is_first_reachable_node(&map) {
                continue;
            }
            let reports = CursorReports::collect(&self.snapshots, &map).await;
            for collection in iterate_scheduled(&map) {
                let sender = previous_senders.remove(&collection.id).unwrap_or_else(|| {
                    let (sender, receiver) = watch::channel(true);
                    let passes = self.clone().repeat_passes(collection.id, receiver);
                    runtime.spawn_task_on(Executor::Bulk, passes).detach();
                    sender
                });
                let is_due = (collection.backup_schedule.iter()).any(|schedule| {
                    let time = (schedule.record.as_ref()).map(|record| record.last_backup_time);
                    time.is_none_or(|time| self.is_backup_due(schedule, time))
                });
                sender.send_replace(is_due || reports.has_new_chain(collection));
                senders.insert(collection.id, sender);
            }
        }
    }

    /// `is_due` is updated once per poll.
    async fn repeat_passes(self: Arc<Self>, id: CollectionId, mut is_due: watch::Receiver<bool>) {
        let (mut backoff, mut next_time) = (PASS_BACKOFF, Instant::now());
        while is_due.changed().await.is_ok() {
            if !*is_due.borrow_and_update() && Instant::now() < next_time {
                continue;
            }
            match self.run_pass(id).await {
                Ok(()) => {
                    backoff.record_success();
                    next_time = Instant::now() + MAX_PASS_INTERVAL;
                }
                Err(error) => {
                    tracing::warn!(collection_id = %id, %error, "cannot run the backup schedule");
                    backoff.wait_for_retry().await;
                    next_time = Instant::now();
                }
            }
            is_due.mark_unchanged();
        }
    }

    fn is_backup_due(&self, schedule: &BackupSchedule, last_backup_time: Duration) -> bool {
        self.snapshots.runtime.get_unix_time() >= last_backup_time + schedule.policy.interval
    }

    async fn run_pass(&self, id: CollectionId) -> Result<()> {
        let (_permit, snapshots) = (self.permits.acquire_permit(id).await, &self.snapshots);
        let store = snapshots.repository.require_store()?;
        let map = snapshots.cluster.read_linearizable_map().await?;
        let collection = map.require_collection(id)?.clone();
        drop(map);
        let schedule = collection.require_backup_schedule()?;

        let mut state = ArchiveState::load(snapshots, &collection, schedule.archive_id).await?;
        let mut backoff = SPLIT_BACKOFF;
        // The parents upload their last segments after the switch.
        while state.current_base.is_none()
            && is_split_finishing(&snapshots.cluster.load_map(), &collection.name)
            && !backoff.is_expired()
        {
            backoff.wait_for_retry().await;
            state = ArchiveState::load(snapshots, &collection, schedule.archive_id).await?;
        }
        // A restore through a split needs the memory of a whole parent for each child.
        let base =
            (state.current_base.as_ref()).filter(|base| base.links.len() == state.cursors.len());
        if base.is_none_or(|base| self.is_backup_due(schedule, base.time)) {
            // The backup can take hours, during which `status` must show whether the window is open.
            if base.is_none() && schedule.record.is_some() {
                self.record_state(&collection, &state).await?;
            }
            let backup = run_backup(
                snapshots.clone(),
                collection.clone(),
                BackupKind::Scheduled,
                false,
            );
            let info = backup.await?;
            tracing::info!(
                name = info.name,
                collection_name = collection.name,
                "took a scheduled backup"
            );
            state = ArchiveState::load(snapshots, &collection, schedule.archive_id).await?;
        }
        let expiry = self.expire_backups(store, schedule, &mut state).await;
        if let Err(error) = expiry {
            tracing::warn!(collection_name = collection.name, %error, "cannot expire backups");
        }
        self.record_state(&collection, &state).await
    }

    /// Keeps the last backup from before the retention period, and all later ones.
    async fn expire_backups(
        &self,
        store: &BackupStore,
        schedule: &BackupSchedule,
        state: &mut ArchiveState,
    ) -> Result<()> {
        let Some(current_time) = state.current_base.as_ref().map(|base| base.time) else {
            return Ok(());
        };
        let now = self.snapshots.runtime.get_unix_time();
        let start_time = now
            .saturating_sub(schedule.policy.retention)
            .min(current_time);
        let complete_times = state.iterate_bases().map(|base| base.time);
        let first_time = complete_times.filter(|&time| time <= start_time).max();
        for backup in state.backups.clone() {
            // An incomplete backup that precedes a complete one has lost its coordinator.
            let min_time = if backup.is_complete {
                first_time
            } else {
                Some(current_time)
            };
            if Some(backup.base.time) < min_time && !self.is_being_restored(&backup.name) {
                state.backups.retain(|other| other.name != backup.name);
                store.delete_backup(&backup.name).await?;
                tracing::info!(name = backup.name, "deleted an expired backup");
            }
        }
        store
            .expire_archive(schedule.archive_id, &state.backups)
            .await
    }

    fn is_being_restored(&self, backup_name: &str) -> bool {
        (self.snapshots.cluster.load_map().restores.values()).any(|restore| {
            matches!(&restore.contents.location, FileLocation::Backup { name } if name == backup_name)
        })
    }

    async fn record_state(&self, collection: &Collection, state: &ArchiveState) -> Result<()> {
        let bases = Vec::from_iter(state.iterate_bases().cloned());
        let store = self.snapshots.repository.require_store()?;
        let mut windows = merge_windows(&compute_windows(store, &bases).await?);
        if let Some(base) = &state.current_base {
            // A clock that was ahead has dated anything later. The cursors extend the last window.
            windows.retain(|window| window.start_time <= base.time);
            if let Some(window) = windows.last_mut() {
                window.end_time = base.time;
            }
        }
        windows.drain(..windows.len().saturating_sub(MAX_RECORDED_WINDOW_COUNT));
        let last_base = state.current_base.as_ref().or(bases.last());
        let record = last_base.map(|base| ArchiveRecord {
            last_backup_time: base.time,
            windows,
            chain_digest: (state.current_base.is_some())
                .then(|| compute_chain_digest(&state.cursors)),
        });
        let archive_id = collection.require_backup_schedule()?.archive_id;
        let command = ScheduleCommand::Record(archive_id, record);
        let command = Command::Schedule(collection.id, Tagged(command));
        self.snapshots
            .cluster
            .submit_command(command)
            .await
            .map(drop)
    }
}

struct ArchiveState {
    cursors: Vec<ArchiveCursor>,
    /// Sorted by time.
    backups: Vec<ScheduledBackup>,
    /// The latest backup from which the store has every segment through `cursors`.
    current_base: Option<ArchiveBase>,
}

impl ArchiveState {
    async fn load(
        snapshots: &SnapshotCoordinator,
        collection: &Collection,
        archive_id: ArchiveId,
    ) -> Result<Self> {
        let store = snapshots.repository.require_store()?;
        let mut backups = store.list_scheduled_backups().await?;
        backups.retain(|backup| backup.base.archive_id == archive_id);
        let mut state = Self {
            cursors: sync_collection(snapshots, collection, Duration::ZERO).await?,
            backups,
            current_base: None,
        };
        let has_current_chains = |base: &&ArchiveBase| {
            let chain_ids = base.links.iter().map(|link| link.chain_id);
            chain_ids.eq(state.cursors.iter().map(|cursor| cursor.chain_id))
        };
        let base = state.iterate_bases().rfind(has_current_chains);
        let base = base.or(state.iterate_bases().next_back()).cloned();
        if let Some(base) = base
            && reaches_cursors(store, &base, &state.cursors).await?
        {
            state.current_base = Some(base);
        }
        Ok(state)
    }

    fn iterate_bases(&self) -> impl DoubleEndedIterator<Item = &ArchiveBase> {
        (self.backups.iter()).filter_map(|backup| backup.is_complete.then_some(&backup.base))
    }
}
