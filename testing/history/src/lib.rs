//! What clients sent and received, and the check of that record against G1, G2 and G9.
//!
//! The crate knows neither the protocol nor the clock, so simulated and real clusters share it.
//! A request that names several keys is one [`Operation`] per key, all with the same [`Interval`].

mod counts;
mod history;
mod operation;
mod register;
mod violation;

pub use history::History;
pub use operation::{
    Action, Interval, Key, Observation, Operation, Outcome, Value, Write, WriteId,
};
pub use violation::Violation;
