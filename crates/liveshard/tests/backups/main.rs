//! Snapshots, backups and restores of real server processes, through their REST interface.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod harness;
mod locations;
mod outages;
mod snapshots;
mod stores;
mod time_restores;
