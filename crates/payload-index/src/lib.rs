//! Copy-on-write indexes of payload fields, and filter evaluation on them. There is no I/O.

mod field_index;
mod field_values;
mod pair_tree;

pub use field_index::FieldIndex;
pub use field_values::{FieldValues, extract_values};
