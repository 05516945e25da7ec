//! Datetime strings in payloads and range bounds. The effect of log entries and the content of
//! stored indexes depend on exactly which strings each function accepts.

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime};

/// With an offset, without one, and without seconds.
type Formats = [&'static str; 3];

const T_FORMATS: Formats = [
    "%Y-%m-%dT%H:%M:%S%.f%#z",
    "%Y-%m-%dT%H:%M:%S%.f",
    "%Y-%m-%dT%H:%M",
];
/// A space in a format matches any whitespace, or none.
const SPACE_FORMATS: Formats = [
    "%Y-%m-%d %H:%M:%S%.f%#z",
    "%Y-%m-%d %H:%M:%S%.f",
    "%Y-%m-%d %H:%M",
];

/// Returns microseconds since the Unix epoch. Accepts the forms that Qdrant does: RFC 3339, the
/// zone `UTC`, an offset without a colon or minutes, no offset (UTC), no seconds, or a date alone.
pub fn parse_datetime(text: &str) -> Option<i64> {
    parse_datetime_v1(text)
        .or_else(|| {
            Some(
                text.parse::<DateTime<FixedOffset>>()
                    .ok()?
                    .timestamp_micros(),
            )
        })
        .or_else(|| parse_with_formats(text, T_FORMATS))
        .or_else(|| parse_with_formats(text, SPACE_FORMATS))
}

/// Accepts only the forms of release 0.1.0.
pub fn parse_datetime_v1(text: &str) -> Option<i64> {
    match DateTime::parse_from_rfc3339(text) {
        Ok(datetime) => Some(datetime.timestamp_micros()),
        Err(_) => parse_with_formats(&text.replacen([' ', 'T'], "T", 1), T_FORMATS),
    }
}

/// Also accepts a date alone.
fn parse_with_formats(
    text: &str,
    [offset_format, second_format, minute_format]: Formats,
) -> Option<i64> {
    DateTime::parse_from_str(text, offset_format)
        .map(|datetime| datetime.naive_utc())
        .or_else(|_| NaiveDateTime::parse_from_str(text, second_format))
        .or_else(|_| NaiveDateTime::parse_from_str(text, minute_format))
        .or_else(|_| {
            NaiveDate::parse_from_str(text, "%Y-%m-%d").map(|date| date.and_time(NaiveTime::MIN))
        })
        .ok()
        .map(|datetime| datetime.and_utc().timestamp_micros())
}
