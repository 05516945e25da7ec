//! Parses and validates the argument values that several commands accept.

use std::time::Duration;

use anyhow::{Result, ensure};

/// 100 years. A deadline after a much longer duration would overflow `Instant`.
const MAX_DURATION: Duration = Duration::from_hours(100 * 8_766);

/// Reduces a longer duration to `MAX_DURATION`. The errors of `humantime` would quote parts of `text`.
pub fn parse_duration(text: &str) -> Result<humantime::Duration, &'static str> {
    let duration = humantime::parse_duration(text)
        .map_err(|_| "expected a duration with a unit, such as 30s, 5m or 12h")?;
    Ok(duration.min(MAX_DURATION).into())
}

/// Rejects the non-printing characters that a secret gets from the file in which it was saved.
pub fn validate_secret(secret: &str) -> Result<()> {
    ensure!(
        !secret.contains('\u{feff}'),
        "the value contains a byte order mark (U+FEFF); save its file as UTF-8 without one"
    );
    ensure!(
        !secret.contains(['\r', '\n']),
        "the value contains a line ending (CR or LF); save its file without CRLF or a final newline"
    );
    Ok(())
}
