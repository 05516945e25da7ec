//! Errors that both protocols report with the same text.

use std::fmt::Display;

use liveshard_model::{Error, Result};

/// The delay suggested with `Error::Overloaded`. Clients accept only whole seconds.
pub const RETRY_AFTER_SECONDS: u32 = 1;

pub const SPARSE_VECTORS: &str = "sparse vectors";
pub const MULTI_VECTORS: &str = "multi-vectors";
pub const INFERENCE: &str = "server-side inference";
pub const SHARD_KEYS: &str = "shard keys";
pub const PREFETCH_SCORES: &str = "`with_prefetch_scores`";
pub const PARTIAL_BATCHES: &str = "an `on_error` other than fail_batch";

pub fn build_unsupported_error(feature: impl Display) -> Error {
    Error::Unsupported(format!("liveshard does not support {feature}"))
}

pub fn reject_feature(is_requested: bool, feature: &str) -> Result<()> {
    if is_requested {
        return Err(build_unsupported_error(feature));
    }
    Ok(())
}

pub fn require_field<T>(value: Option<T>, field_name: &str) -> Result<T> {
    value.ok_or_else(|| Error::InvalidInput(format!("missing field `{field_name}`")))
}
