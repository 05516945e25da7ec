//! Errors that both protocols report with the same text.

use std::fmt::Display;

use liveshard_model::{Error, Result};

/// The delay suggested with `Error::Overloaded`. Clients accept only whole seconds.
pub const RETRY_AFTER_SECONDS: u32 = 1;

pub const SPARSE_VECTORS: &str = "sparse vectors";
pub const MULTI_VECTORS: &str = "multi-vectors";
pub const INFERENCE: &str = "server-side inference";
pub const SHARD_KEYS: &str = "shard keys";
pub const RECOMMEND_STRATEGIES: &str = "a `recommend` strategy other than average_vector";
pub const LEGACY_RECOMMEND: &str = "`recommend` outside the query endpoint";
pub const LEGACY_GROUPS: &str = "groups outside the query endpoint";
pub const GEO_CONDITIONS: &str = "geo conditions";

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
