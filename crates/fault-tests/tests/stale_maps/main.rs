//! Changes of indexes and names, beside coordinators that have not received them.

mod forced_rebinds;
mod index_changes;
