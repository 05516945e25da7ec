//! Copy-on-write containers indexed by row.
//!
//! A replica publishes an immutable view after every write. These containers make that cheap:
//! `clone` copies one pointer, and the next change copies one path of a shallow tree.

mod bitset;
mod prefetch;
mod row_set;
mod sampling;
mod shared_array;
mod vectorization;

pub use bitset::Bitset;
pub use prefetch::{
    CACHE_LINE_BYTES, PREFETCH_LINE_COUNT, prefetch_address, prefetch_ahead, prefetch_pages,
    prefetch_reference_count, prefetch_slice,
};
pub use row_set::RowSet;
pub use sampling::estimate_selected_bytes;
pub use shared_array::SharedArray;
pub use vectorization::{
    Appender, extend_branchless, extend_in_blocks, retain_branchless, run_vectorized,
};

/// The number of a point within one replica. Rows are dense, and are reused after deletion.
pub type Row = u32;
