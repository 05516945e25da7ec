//! Runs the replica store on the simulator and compares it with an in-memory reference.

mod corrupt_records;
mod deferred_terms;
mod disk_usage;
mod files;
mod harness;
mod imports;
mod increments;
mod large_writes;
mod maintenance;
mod manifests;
mod memory;
mod recovery;
mod reference;
mod sparse_indexes;
mod workload;
