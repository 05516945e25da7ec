//! Changes of collections and names, beside coordinators that have not received them.

mod descriptions;
mod forced_rebinds;
mod index_changes;
mod migration_locks;
