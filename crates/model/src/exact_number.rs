//! Comparison of integers and floats without rounding.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Every integer up to this magnitude is exactly representable as an `f64`.
pub const MAX_EXACT_FLOAT_INTEGER: u64 = 1 << 53;

/// Compares by mathematical value, also across variants.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ExactNumber {
    Integer(i128),
    Float(f64),
}

impl ExactNumber {
    pub fn from_json(value: &Value) -> Option<Self> {
        let number = value.as_number()?;
        (number.as_i128().map(Self::Integer)).or_else(|| number.as_f64().map(Self::Float))
    }

    pub fn round_to_float(self) -> f64 {
        match self {
            Self::Integer(integer) => integer as f64,
            Self::Float(float) => float,
        }
    }

    /// Whether several 64-bit integers round to the same float as this number. Otherwise rounding
    /// changes no comparison with it.
    pub fn is_ambiguous_as_float(self) -> bool {
        (MAX_EXACT_FLOAT_INTEGER as f64..=u64::MAX as f64).contains(&self.round_to_float().abs())
    }

    fn truncate_to_integer(self) -> i128 {
        match self {
            Self::Integer(integer) => integer,
            Self::Float(float) => float as i128,
        }
    }
}

impl Default for ExactNumber {
    fn default() -> Self {
        Self::Integer(0)
    }
}

impl PartialOrd for ExactNumber {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        // Rounding is monotonic, and distinct numbers that round to one float are both integral.
        let ordering = self.round_to_float().partial_cmp(&other.round_to_float())?;
        Some(ordering.then_with(|| self.truncate_to_integer().cmp(&other.truncate_to_integer())))
    }
}

impl PartialEq for ExactNumber {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}
