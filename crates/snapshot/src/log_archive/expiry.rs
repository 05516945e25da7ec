//! Deletes the backups and segments that the retention of a schedule no longer needs.

use std::time::Duration;

use itertools::Itertools;
use liveshard_backup::{Coverage, Damage, Forks, ScheduledBackup};
use liveshard_model::{ArchiveId, BackupPolicy, CollectionId, MAX_CLOCK_LEAD, Result};
use liveshard_shard_map::{FileLocation, ShardMap};

use crate::SnapshotCoordinator;

/// By then, the store shows whether this node belongs to a copy of a running cluster.
const MIN_UPTIME: Duration = Duration::from_secs(60);
/// What another history may need stays for this time, or for the retention period, after its last segment.
const MIN_FORK_RETENTION: Duration = Duration::from_hours(7 * 24);
/// By how much the time between two backups can exceed two intervals, unless a clock has jumped.
const MAX_BACKUP_DELAY: Duration = Duration::from_hours(1);

/// The backups of one archive, each list sorted by time.
pub(super) struct ArchiveBackups<'a> {
    pub archive_id: ArchiveId,
    pub complete_backups: &'a [ScheduledBackup],
    /// One for each of `complete_backups`.
    pub coverages: &'a [Coverage],
    pub incomplete_backups: &'a [ScheduledBackup],
    /// The index of the latest complete backup that leads to this cluster's cursors.
    pub current_index: usize,
}

/// Returns the latest time that another history has reached, while that suspends the expiry.
pub(super) fn find_recent_fork_time(
    coverages: &[Coverage],
    policy: BackupPolicy,
    now: Duration,
) -> Option<Duration> {
    let end_time = Forks::from_coverages(coverages, now + MAX_CLOCK_LEAD).end_time;
    end_time.filter(|&time| now < time + policy.retention.max(MIN_FORK_RETENTION))
}

impl ArchiveBackups<'_> {
    /// Returns the complete backups through the current one, each with its coverage.
    fn iterate_backups(&self) -> impl DoubleEndedIterator<Item = (&ScheduledBackup, &Coverage)> {
        (self.complete_backups.iter().zip(self.coverages)).take(self.current_index + 1)
    }

    fn is_expired(&self, backup: &ScheduledBackup, policy: BackupPolicy, now: Duration) -> bool {
        // An incomplete backup that precedes a complete one has lost its coordinator.
        let min_time = match backup.is_complete {
            true => find_first_retained_time(self.iterate_backups(), policy, now),
            false => Some(self.complete_backups[self.current_index].base.time),
        };
        Some(backup.base.time) < min_time
            && find_recent_fork_time(self.coverages, policy, now).is_none()
    }

    /// Beside another history, deletes the expired backups and logs that only this cluster continues.
    async fn expire_own_history(
        &self,
        snapshots: &SnapshotCoordinator,
        collection_id: CollectionId,
        now: Duration,
        deleted_names: &mut Vec<String>,
    ) -> Result<()> {
        let forks = Forks::from_coverages(self.coverages, now + MAX_CLOCK_LEAD);
        let backups = Vec::from_iter(
            self.iterate_backups()
                .filter(|(_, coverage)| coverage.is_current()),
        );
        for (&(backup, coverage), &(next_backup, _)) in backups.iter().tuple_windows() {
            let (base, next_base) = (&backup.base, &next_backup.base);
            if coverage.has_fork()
                || !base.has_same_chains(next_base)
                || !forks.is_range_redundant(base.time, next_base.time)
                || deleted_names.contains(&backup.name)
            {
                continue;
            }
            let map = snapshots.cluster.read_linearizable_map().await?;
            let min_time = (self.find_policy(&map, collection_id))
                .and_then(|policy| find_first_retained_time(backups.iter().copied(), policy, now));
            // A restore from an earlier backup can need these logs too.
            let is_read = (backups
                .iter()
                .take_while(|(other, _)| other.base.time <= base.time))
            .any(|(other, _)| is_being_restored(&map, &other.name));
            if Some(base.time) >= min_time || is_read {
                break;
            }
            delete_expired_backup(snapshots, backup, deleted_names).await?;
            (snapshots
                .repository
                .delete_segments_between(base, next_base))
            .await?;
        }
        Ok(())
    }

    fn find_policy(&self, map: &ShardMap, collection_id: CollectionId) -> Option<BackupPolicy> {
        let schedule = map.find_backup_schedule(collection_id)?;
        (schedule.archive_id == self.archive_id).then_some(schedule.policy)
    }

    /// Adds the name of each deleted backup to `deleted_names`.
    pub async fn expire_backups(
        &self,
        snapshots: &SnapshotCoordinator,
        collection_id: CollectionId,
        deleted_names: &mut Vec<String>,
    ) -> Result<()> {
        let store = snapshots.repository.require_store()?;
        let time = snapshots.cluster.get_clock().read_time().await?;
        if time.uptime < MIN_UPTIME {
            return Ok(());
        }
        for backups in [self.incomplete_backups, self.complete_backups] {
            for backup in backups {
                // The retention may have been raised during the backup, or during the previous deletion.
                let map = snapshots.cluster.read_linearizable_map().await?;
                let policy = self.find_policy(&map, collection_id);
                if !policy.is_some_and(|policy| self.is_expired(backup, policy, time.unix_time)) {
                    break;
                }
                if !is_being_restored(&map, &backup.name) {
                    delete_expired_backup(snapshots, backup, deleted_names).await?;
                }
            }
        }
        if !deleted_names.is_empty() {
            store.expire_archive(self.archive_id).await?;
        }
        (self.expire_own_history(snapshots, collection_id, time.unix_time, deleted_names)).await
    }
}

/// Returns the time of the last intact one of `backups` from before the retention period.
///
/// The period counts only the times that can be restored. A jump of the clock is a gap, or else an
/// implausible time between two backups, so it expires nothing.
fn find_first_retained_time<'a>(
    backups: impl DoubleEndedIterator<Item = (&'a ScheduledBackup, &'a Coverage)>,
    policy: BackupPolicy,
    now: Duration,
) -> Option<Duration> {
    let (mut age, mut next_time) = (Duration::ZERO, now);
    for (backup, coverage) in backups.rev() {
        let end_time = coverage.find_end_time().unwrap_or_default().min(next_time);
        age += match end_time.saturating_sub(backup.base.time) {
            duration if duration > 2 * policy.interval + MAX_BACKUP_DELAY => policy.interval,
            duration => duration,
        };
        if age >= policy.retention && backup.damage == Damage::None {
            return Some(backup.base.time);
        }
        next_time = backup.base.time;
    }
    None
}

async fn delete_expired_backup(
    snapshots: &SnapshotCoordinator,
    backup: &ScheduledBackup,
    deleted_names: &mut Vec<String>,
) -> Result<()> {
    deleted_names.push(backup.name.clone());
    (snapshots
        .repository
        .require_store()?
        .delete_backup(&backup.name))
    .await?;
    tracing::info!(name = backup.name, "deleted an expired backup");
    Ok(())
}

fn is_being_restored(map: &ShardMap, backup_name: &str) -> bool {
    map.restores.values().any(|restore| {
        matches!(&restore.contents.location, FileLocation::Backup { name } if name == backup_name)
    })
}
