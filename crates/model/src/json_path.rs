//! Paths into a payload, such as `a.b`, `a[].b` and `a[1]`.

use serde::{Deserialize, Serialize};

/// Starts with a `PathStep::Key`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JsonPath {
    pub steps: Vec<PathStep>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PathStep {
    Key(String),
    Index(usize),
    EveryElement,
}
