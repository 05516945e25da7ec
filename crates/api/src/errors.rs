//! Errors that both protocols report with the same text.

use std::fmt::Display;

use liveshard_model::{Error, Result};

/// The delay suggested with `Error::Overloaded`. Clients accept only whole seconds.
pub const RETRY_AFTER_SECONDS: u32 = 1;

/// A gRPC status message travels percent-encoded in a header, and clients limit headers to 8 KiB.
const MAX_MESSAGE_BYTES: usize = 2048;

pub const INFERENCE: &str = "server-side inference of images and objects";
pub const SHARD_KEYS: &str = "shard keys";
pub const NODE_SNAPSHOTS: &str = "whole-node snapshots";
pub const PREFETCH_SCORES: &str = "`with_prefetch_scores`";
pub const PARTIAL_BATCHES: &str = "an `on_error` other than fail_batch";

pub fn build_unsupported_error(feature: impl Display) -> Error {
    Error::Unsupported(format!("liveshard does not support {feature}"))
}

/// Removes the middle of a long message, which quotes the input. The cause is at either end.
pub fn abbreviate_message(mut message: String) -> String {
    if message.len() > MAX_MESSAGE_BYTES {
        let start = message.floor_char_boundary(MAX_MESSAGE_BYTES / 4);
        let end = message.floor_char_boundary(message.len() - MAX_MESSAGE_BYTES / 4);
        message.replace_range(start..end, " ... ");
    }
    message
}

/// `description` is that of a JSON or protobuf parser. Neither names its recursion limit, and
/// neither has an error variant for it.
pub fn build_parse_error(description: String, max_depth: usize) -> Error {
    Error::InvalidInput(if description.contains("recursion limit") {
        format!("the request exceeds the recursion limit of {max_depth} levels of nesting")
    } else {
        description
    })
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
