//! What the commands of the binary share: the REST client, terminal output and argument parsers.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

pub mod arguments;
pub mod progress;
pub mod rest_client;
pub mod terminal;
