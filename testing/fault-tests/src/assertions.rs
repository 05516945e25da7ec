//! Assertions on the results of requests.

use std::fmt::Debug;

use liveshard_model::Result;

#[track_caller]
pub fn assert_error_contains(result: Result<impl Debug>, expected_text: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}
