//! Tests of both servers over loopback sockets, in front of a service that records its calls.
#![allow(clippy::disallowed_methods)]

mod administration;
mod anonymous_clients;
mod errors;
mod filters;
mod harness;
mod introspection;
mod limits;
mod lookups;
mod memory;
mod monitoring;
mod points;
mod recording_service;
mod security;
mod snapshot_service;
mod timeouts;
mod tokens;
mod transport;
