//! Checks answers against the catalog and the ledger.

mod points;
mod searches;
#[cfg(test)]
mod tests;
mod violations;

pub use self::points::check_retrieval;
pub use self::searches::{Recall, SearchAnswer, check_searches};
pub use self::violations::Violations;
