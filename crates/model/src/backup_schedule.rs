//! Backup schedules and restores to a time, as clients see them. All times are since the Unix epoch.

use std::{fmt, time::Duration};

use chrono::{DateTime, SecondsFormat, Utc};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const MIN_INTERVAL: Duration = Duration::from_secs(10);
const MAX_DURATION: Duration = Duration::from_hours(24 * 3660);
/// Each retained backup adds a hash to every manifest of its collection.
const MAX_RETAINED_BACKUP_COUNT: u32 = 4096;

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

impl fmt::Display for RestoreWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [start, end] = [self.start_time, self.end_time].map(format_unix_time);
        write!(formatter, "{start} to {end}")
    }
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
