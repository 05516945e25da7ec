//! Releases the memory of a request's intermediate results.

use liveshard_runtime::request_scope::{get_reserved_bytes, release_memory};

/// Ends a step whose intermediate results have been dropped.
pub fn release_memory_above(byte_count: usize) {
    release_memory(get_reserved_bytes().saturating_sub(byte_count));
}
