//! The Raft protocol as a state machine without I/O.
#![allow(unused)]

mod configuration;

pub use configuration::{Change, ChangeStep, Configuration, Decision, Member, Origin, Stage};
