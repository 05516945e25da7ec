//! Deletes the backups and segments that the retention of a schedule no longer needs.

use std::time::Duration;

use liveshard_backup::{Coverage, Damage, Forks, ScheduledBackup};
use liveshard_model::{ArchiveId, BackupPolicy, CollectionId, MAX_CLOCK_LEAD, Result};
use liveshard_shard_map::{FileLocation, ShardMap};

use crate::SnapshotCoordinator;

/// By then, the store shows whether this node belongs to a copy of a running cluster.
const MIN_UPTIME: Duration = Duration::from_secs(60);
/// Nothing expires for this time, or for the retention period, after another history has written the archive.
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
    /// Returns the time of the last intact backup from before the retention period.
    ///
    /// The period counts only the times that can be restored. A jump of the clock is a gap, or else an
    /// implausible time between two backups, so it expires nothing.
    fn find_first_retained_time(&self, policy: BackupPolicy, now: Duration) -> Option<Duration> {
        let (mut age, mut next_time) = (Duration::ZERO, now);
        let backups = self.complete_backups.iter().zip(self.coverages);
        for (backup, coverage) in backups.take(self.current_index + 1).rev() {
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

    fn is_expired(&self, backup: &ScheduledBackup, policy: BackupPolicy, now: Duration) -> bool {
        // An incomplete backup that precedes a complete one has lost its coordinator.
        let min_time = match backup.is_complete {
            true => self.find_first_retained_time(policy, now),
            false => Some(self.complete_backups[self.current_index].base.time),
        };
        Some(backup.base.time) < min_time
            && find_recent_fork_time(self.coverages, policy, now).is_none()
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
                let schedule = (map.find_backup_schedule(collection_id))
                    .filter(|schedule| schedule.archive_id == self.archive_id);
                if !schedule.is_some_and(|schedule| {
                    self.is_expired(backup, schedule.policy, time.unix_time)
                }) {
                    break;
                }
                if !is_being_restored(&map, &backup.name) {
                    deleted_names.push(backup.name.clone());
                    store.delete_backup(&backup.name).await?;
                    tracing::info!(name = backup.name, "deleted an expired backup");
                }
            }
        }
        match deleted_names.is_empty() {
            true => Ok(()),
            false => store.expire_archive(self.archive_id).await,
        }
    }
}

fn is_being_restored(map: &ShardMap, backup_name: &str) -> bool {
    map.restores.values().any(|restore| {
        matches!(&restore.contents.location, FileLocation::Backup { name } if name == backup_name)
    })
}
