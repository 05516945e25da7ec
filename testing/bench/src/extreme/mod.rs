//! Legal requests of extreme cost, for the `interference` scenario and the tests of limits.

mod client;
mod datasets;
mod requests;

pub use client::{ExtremeClient, Outcome};
pub use requests::{ExtremeRequest, RequestKind};
