//! Backup schedules and restores to a time, as clients see them. All times are since the Unix epoch.

use std::{fmt, time::Duration};

use chrono::{DateTime, SecondsFormat, Utc};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, Error, RestoreId, Result};

const MIN_INTERVAL: Duration = Duration::from_secs(10);
const MAX_DURATION: Duration = Duration::from_hours(24 * 3660);
/// Each retained backup adds a hash to every manifest of its collection.
const MAX_RETAINED_BACKUP_COUNT: u32 = 4096;
const MIN_REPORTED_LAG_SECONDS: u64 = 30;

/// It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPolicy {
    /// The time between two backups.
    pub interval: Duration,
    /// How far back a restore can go.
    pub retention: Duration,
}

impl BackupPolicy {
    pub fn validate(self) -> Result<()> {
        let max_retention =
            MAX_DURATION.min(self.interval.saturating_mul(MAX_RETAINED_BACKUP_COUNT));
        for (name, value, max_value) in [
            ("interval", self.interval, MAX_DURATION),
            ("retention", self.retention, max_retention),
        ] {
            if !(MIN_INTERVAL..=max_value).contains(&value) {
                return Err(Error::InvalidInput(format!(
                    "The {name} is {} s, expected {} to {} s. A schedule retains at most {MAX_RETAINED_BACKUP_COUNT} backups",
                    value.as_secs(),
                    MIN_INTERVAL.as_secs(),
                    max_value.as_secs()
                )));
            }
        }
        Ok(())
    }
}

/// The times to which a collection can be restored. It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreWindow {
    pub start_time: Duration,
    pub end_time: Duration,
}

impl RestoreWindow {
    pub fn contains_time(self, time: Duration) -> bool {
        (self.start_time..=self.end_time).contains(&time)
    }
}

impl fmt::Display for RestoreWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [start, end] = [self.start_time, self.end_time].map(format_unix_time);
        write!(formatter, "{start} to {end}")
    }
}

/// The JSON form of a `RestoreWindow`, with RFC 3339 times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowOverview {
    pub start_time: String,
    pub end_time: String,
}

impl From<RestoreWindow> for WindowOverview {
    fn from(window: RestoreWindow) -> Self {
        Self {
            start_time: format_unix_time(window.start_time),
            end_time: format_unix_time(window.end_time),
        }
    }
}

/// Part of the `ClusterOverview`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleOverview {
    pub collection_name: String,
    pub interval_seconds: u64,
    pub retention_seconds: u64,
    /// Absent while the store has no backup of the schedule.
    pub backup_age_seconds: Option<u64>,
    /// How far the last window ends before the present. Absent with `needs_backup`, or if a shard has
    /// reported no archive.
    pub archive_lag_seconds: Option<u64>,
    /// The present is in a gap, which the next backup ends.
    pub needs_backup: bool,
    /// The latest time at which another history of the cluster, from copied or older disks, has written
    /// the archive. No backup expires while it is present.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork_time: Option<String>,
    /// Oldest first. No restore reaches a time between two windows.
    pub windows: Vec<WindowOverview>,
}

impl ScheduleOverview {
    /// A backup has had one whole interval to complete.
    pub fn is_overdue(&self) -> bool {
        self.backup_age_seconds > Some(2 * self.interval_seconds)
    }

    pub fn find_problem(&self) -> Option<String> {
        let problem = match (self.archive_lag_seconds, self.backup_age_seconds) {
            _ if self.needs_backup => {
                "cannot be restored to the present until its next backup is complete".into()
            }
            (None, _) => "has a shard that reports no log archive".into(),
            (Some(lag_seconds @ MIN_REPORTED_LAG_SECONDS..), _) => format!(
                "has not been archived for {lag_seconds} s. Its replicas retain their logs meanwhile"
            ),
            (_, Some(age_seconds)) if self.is_overdue() => format!(
                "has had no backup for {age_seconds} s, expected one every {} s",
                self.interval_seconds
            ),
            _ => format!(
                "expires no backup that another history may need. A copy of this cluster, or the cluster \
                 before its return to old disks, wrote its log archive until {}. Give a copy another backup store",
                self.fork_time.as_ref()?
            ),
        };
        Some(format!("collection `{}` {problem}", self.collection_name))
    }
}

/// Selects the scheduled backups of one collection name in one cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveSource {
    /// The collection need not exist. An alias of this cluster also serves.
    pub collection_name: String,
    /// Defaults to this cluster, or else to the only one that has archived the name.
    pub cluster_id: Option<ClusterId>,
    /// Limits the source to this backup and its log, which selects one of several histories.
    pub backup_name: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeRestore {
    pub source: ArchiveSource,
    pub target_name: String,
    /// `None` selects the end of the last window.
    pub time: Option<Duration>,
    pub is_dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeRestoreInfo {
    /// `None` for a dry run.
    pub id: Option<RestoreId>,
    pub time: Duration,
    /// The backup at which the replay begins.
    pub backup_name: String,
}

/// Returns the RFC 3339 form of `time` in UTC, with microseconds.
pub fn format_unix_time(time: Duration) -> String {
    let micros = i64::try_from(time.as_micros()).unwrap_or(i64::MAX);
    let time = DateTime::from_timestamp_micros(micros).unwrap_or(DateTime::<Utc>::MAX_UTC);
    time.to_rfc3339_opts(SecondsFormat::Micros, true)
}

/// Unlike `parse_datetime`, it requires an offset, because the caller's time zone is unknown.
pub fn parse_unix_time(text: &str) -> Result<Duration> {
    let micros = DateTime::parse_from_rfc3339(text).map(|time| time.timestamp_micros());
    let micros = micros.ok().and_then(|micros| u64::try_from(micros).ok());
    micros.map(Duration::from_micros).ok_or_else(|| {
        Error::InvalidInput(format!(
            "The time is {text:?}, expected an RFC 3339 time from 1970 on with an offset, such as 2027-01-10T04:30:00Z"
        ))
    })
}
