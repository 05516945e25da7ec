//! Runs the production driver, WAL and transport in the simulator.

mod cluster;
mod entry_memory;
mod failover;
mod list_machine;
mod membership;
mod old_disk;
mod random_faults;
mod reads;
mod retention;
mod stored_log;
