//! Writes that take effect exactly once, across retries and failovers (G1).

mod filtered;
mod flush_pressure;
mod limit_check;
mod planning;
mod proposal;
mod requests;
mod serving;

use std::sync::Arc;

pub(crate) use proposal::{LeaderHints, propose_to_shard};
pub(crate) use requests::write_points;

use crate::{context::Context, read::register_operation};

pub(crate) fn register_handlers(context: &Arc<Context>) {
    context.register_handler(serving::serve_proposal);
    register_operation::<limit_check::CheckLimits>(context);
}
