//! Bounds the recursion of decoders. postcard has no such limit, so forged input would overflow the stack.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, de::Error};

use crate::limits;

/// Leaves room for the filters and batches that a coordinator wraps around those of a request. Each
/// prefetch of a chain adds up to three levels.
pub const MAX_NESTING_DEPTH: usize = 2 * limits::FILTER_DEPTH.max + 3 * limits::PREFETCH_COUNT.max;

thread_local! {
    static NESTING_DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// `#[serde(deserialize_with)]` for a field through which a type contains itself.
pub fn deserialize_nested<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let depth = NESTING_DEPTH.get();
    if depth >= MAX_NESTING_DEPTH {
        return Err(D::Error::custom(format_args!(
            "the nesting depth exceeds {MAX_NESTING_DEPTH}"
        )));
    }
    NESTING_DEPTH.set(depth + 1);
    let result = T::deserialize(deserializer);
    NESTING_DEPTH.set(depth);
    result
}
