//! The stored layouts of the shard map and its commands; see `liveshard_model::format`. The other types
//! within them derive their encodings, which `golden.txt` freezes.

mod command;
mod map;
mod records;
#[cfg(test)]
pub(crate) mod samples;
#[cfg(test)]
mod tests;
