//! Changes of indexes and names, beside coordinators that have not received them.

mod descriptions;
mod forced_rebinds;
mod index_changes;
