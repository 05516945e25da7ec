//! Golden bytes of shard logs, indexes, and the types in peer messages.
//!
//! Release 0.3.0 wrote the first section of `golden.txt`. Append a line for each new variant, and never
//! change a released one. Within a sample, fields of one type differ, so that a test fails if they swap.

mod filters;
mod golden;
mod indexes;
mod reads;
mod replication;
mod writes;
