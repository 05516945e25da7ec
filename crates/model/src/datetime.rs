//! Datetime strings in payloads and range bounds.

use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime};

/// Returns microseconds since the Unix epoch. Accepts RFC 3339 and its shorter forms: an offset
/// without a colon or minutes, no offset (UTC), no seconds, or a date alone.
pub fn parse_datetime(text: &str) -> Option<i64> {
    if let Ok(datetime) = DateTime::parse_from_rfc3339(text) {
        return Some(datetime.timestamp_micros());
    }
    // A space can also precede the offset.
    let text = text.replacen([' ', 'T'], "T", 1);
    DateTime::parse_from_str(&text, "%Y-%m-%dT%H:%M:%S%.f%#z")
        .map(|datetime| datetime.naive_utc())
        .or_else(|_| NaiveDateTime::parse_from_str(&text, "%Y-%m-%dT%H:%M:%S%.f"))
        .or_else(|_| NaiveDateTime::parse_from_str(&text, "%Y-%m-%dT%H:%M"))
        .or_else(|_| {
            NaiveDate::parse_from_str(&text, "%Y-%m-%d").map(|date| date.and_time(NaiveTime::MIN))
        })
        .ok()
        .map(|datetime| datetime.and_utc().timestamp_micros())
}
