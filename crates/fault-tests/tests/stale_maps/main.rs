//! Changes of indexes and names, beside coordinators that have not received them.

mod index_changes;
