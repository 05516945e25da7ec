//! Datetime strings in payloads and range bounds.

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime};

/// Returns microseconds since the Unix epoch. Accepts the forms that Qdrant does: RFC 3339, the
/// zone `UTC`, an offset without a colon or minutes, no offset (UTC), no seconds, or a date alone.
pub fn parse_datetime(text: &str) -> Option<i64> {
    parse_datetime_v1(text).or_else(|| {
        // A space in a format matches any whitespace, or none.
        text.parse::<DateTime<FixedOffset>>()
            .or_else(|_| DateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f%#z"))
            .map(|datetime| datetime.naive_utc())
            .or_else(|_| NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f"))
            .or_else(|_| NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M"))
            .ok()
            .map(|datetime| datetime.and_utc().timestamp_micros())
    })
}

/// Accepts only the forms of release 0.1.0. The effect of its log entries depends on them.
pub fn parse_datetime_v1(text: &str) -> Option<i64> {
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
