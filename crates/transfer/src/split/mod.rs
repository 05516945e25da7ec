//! Runs online splits. See `journal/decisions/online-split.md`.

mod child_builder;
mod cutover;
mod driver;
mod recovered_parent;
mod reports;

pub(crate) use child_builder::ChildBuilder;
pub(crate) use cutover::complete_cutover;
pub(crate) use driver::drive_splits;
pub(crate) use reports::{ChildReport, describe_split, register_handler};
