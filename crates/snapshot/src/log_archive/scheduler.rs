//! Takes and expires the backups of each schedule. One node does so, but two that overlap only take
//! one backup too many. Every pass starts from the store and the cursors, so a crash loses no state.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_backup::{Coverage, Damage, Forks, ScheduledBackup};
use liveshard_model::{
    ArchiveCursor, ArchiveId, ClusterVersion, CollectionId, Error, RestoreId, Result, Tagged,
};
use liveshard_runtime::{Backoff, Executor};
use liveshard_shard_map::{
    ArchiveRecord, BackupSchedule, Collection, Command, ScheduleCommand, ShardMap,
};
use liveshard_transfer::CursorReports;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    SPLIT_BACKOFF,
    cursors::sync_collection,
    expiry::{ArchiveBackups, find_recent_fork_time},
    has_schedule, is_split_finishing,
    permits::KeyedPermits,
    sources::{list_windows, read_coverages},
    start_passes,
    status::{compute_chain_digest, has_new_chain, iterate_scheduled},
};
use crate::{
    SnapshotCoordinator,
    backup::{BackupKind, run_backup},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Without another cause, a pass runs this often. It finds damage to the store, and expires backups.
const MAX_PASS_INTERVAL: Duration = Duration::from_hours(1);
const PASS_BACKOFF: Backoff = Backoff::new(POLL_INTERVAL, Duration::from_secs(60));
const MAX_DELEGATE_COUNT: usize = 3;
const EMPTY_STORE_TEXT: &str =
    "The backup store of this peer has no backup, so it may not be mounted";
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
        let mut failed_ids = BTreeSet::new();
        loop {
            if senders.is_empty() {
                cluster.wait_for_map(has_schedule).await;
            }
            sleep(POLL_INTERVAL).await;
            let map = cluster.load_map();
            let mut previous_senders = std::mem::take(&mut senders);
            let previous_ids = std::mem::replace(&mut failed_ids, list_damaged_restores(&map));
            if !cluster.is_first_reachable_node(&map) {
                continue;
            }
            if !previous_senders.is_empty() && !failed_ids.is_subset(&previous_ids) {
                start_passes(&self.snapshots, |_| true);
            }
            let reports = CursorReports::collect(&self.snapshots.transport, &map).await;
            let now = self.snapshots.read_time().await.unwrap_or_default();
            for collection in iterate_scheduled(&map) {
                let sender = previous_senders.remove(&collection.id).unwrap_or_else(|| {
                    let (sender, receiver) = watch::channel(true);
                    let passes = self.clone().repeat_passes(collection.id, receiver);
                    runtime.spawn_task_on(Executor::Bulk, passes).detach();
                    sender
                });
                let is_due = (collection.backup_schedule.iter()).any(|schedule| {
                    let time = (schedule.record.as_ref()).map(|record| record.last_backup_time);
                    time.is_none_or(|time| is_backup_due(schedule, time, now))
                });
                sender.send_replace(is_due || has_new_chain(&reports, collection));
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

    async fn run_pass(&self, id: CollectionId) -> Result<()> {
        let (_permit, snapshots) = (self.permits.acquire_permit(id).await, &self.snapshots);
        let map = snapshots.cluster.read_linearizable_map().await?;
        let collection = map.require_collection(id)?.clone();
        drop(map);
        let schedule = collection.require_backup_schedule()?;
        if let Some(result) = self.delegate_pass(id, schedule).await {
            return result;
        }
        let load_state = || ArchiveState::load(snapshots, &collection, schedule.archive_id);

        let (mut state, mut backoff) = (load_state().await?, SPLIT_BACKOFF);
        // The parents upload their last segments after the switch.
        while state.find_current_index().is_none()
            && is_split_finishing(&snapshots.cluster.load_map(), &collection.name)
            && !backoff.is_expired()
        {
            backoff.wait_for_retry().await;
            state = load_state().await?;
        }
        let base_time = state
            .find_sufficient_backup()
            .map(|backup| backup.base.time);
        let now = snapshots.read_time().await?;
        if base_time.is_none_or(|time| is_backup_due(schedule, time, now)) {
            // The backup can take hours, during which `status` must show whether the window is open.
            if base_time.is_none() && schedule.record.is_some() {
                state.read_all_coverages(snapshots).await?;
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
            state = load_state().await?;
        }
        state.read_all_coverages(snapshots).await?;
        if let Some(current_index) = state.find_current_index() {
            let backups = ArchiveBackups {
                archive_id: schedule.archive_id,
                complete_backups: &state.backups,
                coverages: &state.coverages,
                incomplete_backups: &state.incomplete_backups,
                current_index,
            };
            let mut deleted_names = Vec::new();
            if let Err(error) = backups
                .expire_backups(snapshots, id, &mut deleted_names)
                .await
            {
                tracing::warn!(collection_name = collection.name, %error, "cannot expire backups");
            }
            (state.backups, state.coverages) = (state.backups.into_iter().zip(state.coverages))
                .filter(|(backup, _)| !deleted_names.contains(&backup.name))
                .unzip();
        }
        self.record_state(&collection, &state).await
    }

    /// Makes another node run the pass if this one cannot write to the store, or finds it empty although
    /// the schedule has a backup. Returns `None` if this node must run it.
    async fn delegate_pass(
        &self,
        id: CollectionId,
        schedule: &BackupSchedule,
    ) -> Option<Result<()>> {
        let SnapshotCoordinator {
            cluster,
            repository,
            ..
        } = &*self.snapshots;
        let map = cluster.load_map();
        // A delegate has a higher id, so it delegates no further.
        let node_ids = map.nodes.keys().copied().filter(|&node_id| {
            node_id > cluster.get_node_id() && cluster.is_node_reachable(node_id)
        });
        let node_ids = Vec::from_iter(node_ids.take(MAX_DELEGATE_COUNT));
        let is_delegate = !cluster.is_first_reachable_node(&map);
        if node_ids.is_empty() && !is_delegate {
            return None;
        }
        drop(map);
        let check_store = async {
            let store = repository.require_store()?;
            store.write_probe().await?;
            let is_usable = schedule.record.is_none() || store.has_complete_backup().await?;
            if is_delegate && !is_usable {
                store.write_empty_marker(cluster.get_node_id()).await?;
            }
            Ok::<_, Error>(is_usable)
        };
        let store_result = check_store.await;
        if store_result == Ok(true) {
            return None;
        }
        let empty_error = Error::Unavailable(EMPTY_STORE_TEXT.into());
        let mut error = store_result.err().unwrap_or(empty_error.clone());
        tracing::warn!(%error, "this node cannot use the backup store, or finds no backup in it");
        if is_delegate {
            return Some(Err(error));
        }
        for &node_id in &node_ids {
            let response = repository
                .call_without_timeout(node_id, &RunSchedule(id))
                .await;
            match response.flatten() {
                Ok(()) => return Some(Ok(())),
                Err(other) if other != empty_error => error = other,
                Err(_) => {}
            }
        }
        if error != empty_error {
            return Some(Err(error));
        }
        // A store that is empty on all of these nodes is a new one, unless each has its own.
        let require_shared_store = async {
            for node_id in node_ids {
                if !(repository.require_store()?.has_empty_marker(node_id)).await? {
                    return Err(error);
                }
            }
            Ok(())
        };
        require_shared_store.await.err().map(Err)
    }

    /// `state` has all coverages.
    async fn record_state(&self, collection: &Collection, state: &ArchiveState) -> Result<()> {
        let (schedule, now) = (
            collection.require_backup_schedule()?,
            self.snapshots.read_time().await?,
        );
        let mut windows = list_windows(&state.coverages, now);
        let current_backup = (state.find_current_index()).map(|index| &state.backups[index]);
        if let Some((backup, last)) = current_backup.zip(windows.last_mut()) {
            // The cursors extend the last window.
            last.end_time = backup.base.time.max(last.start_time);
        }
        windows.drain(..windows.len().saturating_sub(MAX_RECORDED_WINDOW_COUNT));
        let fork_time = find_recent_fork_time(&state.coverages, schedule.policy, now);
        if fork_time.is_some() {
            tracing::warn!(
                collection_name = collection.name,
                "some backups do not expire, because another history of this cluster has written its log archive"
            );
        }
        let has_fork_time = self.snapshots.runtime.get_cluster_version() >= ClusterVersion::V5;
        let record = (current_backup.or(state.backups.last())).map(|backup| ArchiveRecord {
            last_backup_time: backup.base.time,
            windows,
            chain_digest: current_backup.map(|_| compute_chain_digest(&state.cursors)),
            fork_time: fork_time.filter(|_| has_fork_time),
        });
        let command = ScheduleCommand::Record(schedule.archive_id, record);
        let command = Command::Schedule(collection.id, Tagged(command));
        self.snapshots
            .cluster
            .submit_command(command)
            .await
            .map(drop)
    }
}

/// Returns the restores that may have failed on a missing or corrupt object, which any schedule can share.
fn list_damaged_restores(map: &ShardMap) -> BTreeSet<RestoreId> {
    let restores = (map.finished_restores.iter()).filter(|(_, restore)| {
        matches!(
            restore.outcome,
            Err(Error::Internal(_) | Error::NotFound(_))
        )
    });
    restores.map(|(&id, _)| id).collect()
}

fn is_backup_due(schedule: &BackupSchedule, last_backup_time: Duration, now: Duration) -> bool {
    now >= last_backup_time + schedule.policy.interval
}

struct ArchiveState {
    cursors: Vec<ArchiveCursor>,
    /// The complete ones, sorted by time.
    backups: Vec<ScheduledBackup>,
    incomplete_backups: Vec<ScheduledBackup>,
    /// Those of all `backups`, or only that of the last one.
    coverages: Vec<Coverage>,
}

impl ArchiveState {
    /// Lists the whole archive only if its last backup does not lead to the cursors.
    async fn load(
        snapshots: &SnapshotCoordinator,
        collection: &Collection,
        archive_id: ArchiveId,
    ) -> Result<Self> {
        let store = snapshots.repository.require_store()?;
        let (backups, incomplete_backups): (Vec<_>, _) = (store.list_scheduled_backups().await?)
            .into_iter()
            .filter(|backup| backup.base.archive_id == archive_id)
            .partition(|backup| backup.is_complete);
        let cursors = sync_collection(snapshots, collection, Duration::ZERO).await?;
        let last_backups = &backups[backups.len().saturating_sub(1)..];
        let mut state = Self {
            coverages: read_coverages(snapshots, last_backups, &cursors, None).await?,
            cursors,
            backups,
            incomplete_backups,
        };
        if state.find_current_index().is_none() {
            state.read_all_coverages(snapshots).await?;
        }
        Ok(state)
    }

    async fn read_all_coverages(&mut self, snapshots: &SnapshotCoordinator) -> Result<()> {
        if self.coverages.len() < self.backups.len() {
            self.coverages = read_coverages(snapshots, &self.backups, &self.cursors, None).await?;
        }
        Ok(())
    }

    /// Returns the index of the latest backup from which the store has every segment through `cursors`.
    fn find_current_index(&self) -> Option<usize> {
        let index = self.coverages.iter().rposition(Coverage::is_current)?;
        Some(self.backups.len() - self.coverages.len() + index)
    }

    /// Returns the current backup, unless the schedule must replace it before its interval ends.
    fn find_sufficient_backup(&self) -> Option<&ScheduledBackup> {
        let index = self.find_current_index()?;
        let coverages = &self.coverages[index + self.coverages.len() - self.backups.len()..][..1];
        Some(&self.backups[index]).filter(|backup| {
            // A restore through a split needs the memory of a whole parent for each child.
            backup.base.links.len() == self.cursors.len()
                && backup.damage == Damage::None
                // In the store alone, only a later backup identifies this history.
                && Forks::from_coverages(coverages, Duration::MAX).ambiguous_time.is_none()
        })
    }
}
