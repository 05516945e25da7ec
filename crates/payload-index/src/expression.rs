//! Boolean expressions in Kleene's three-valued logic.

use std::ops::Not;

/// The result of a filter for one row, as far as the indexes decide it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Truth {
    False,
    /// Only the payload decides.
    Unknown,
    True,
}

impl Not for Truth {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::False => Self::True,
            Self::Unknown => Self::Unknown,
            Self::True => Self::False,
        }
    }
}

/// Leaves are two-valued; only a constant is `Truth::Unknown`. The constructors fold constants.
#[derive(Debug)]
pub(crate) enum Expression<L> {
    Constant(Truth),
    Leaf(L),
    Not(Box<Self>),
    /// A conjunction if `min_count` is the number of operands, and a disjunction if it is 1.
    AtLeast {
        min_count: usize,
        operands: Vec<Self>,
    },
}

impl<L> Not for Expression<L> {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Constant(truth) => Self::Constant(!truth),
            Self::Not(operand) => *operand,
            _ => Self::Not(Box::new(self)),
        }
    }
}

impl<L> Expression<L> {
    pub const FALSE: Self = Self::Constant(Truth::False);
    pub const UNKNOWN: Self = Self::Constant(Truth::Unknown);

    pub fn require_all(operands: Vec<Self>) -> Self {
        Self::require_count(operands.len(), operands)
    }

    pub fn require_count(mut min_count: usize, mut operands: Vec<Self>) -> Self {
        operands.retain(|operand| match operand {
            Self::Constant(Truth::True) => {
                min_count = min_count.saturating_sub(1);
                false
            }
            Self::Constant(Truth::False) => false,
            _ => true,
        });
        match (min_count, operands.len()) {
            (0, _) => Self::Constant(Truth::True),
            (1, 1) => operands.remove(0),
            (_, operand_count) if operand_count < min_count => Self::FALSE,
            _ => Self::AtLeast {
                min_count,
                operands,
            },
        }
    }

    /// Returns an expression that is false where `self` is, and unknown elsewhere.
    pub fn into_precondition(self) -> Self {
        Self::require_all(vec![self, Self::UNKNOWN])
    }

    /// Returns an expression that is unknown where `create_mask()` is true, and `self` elsewhere.
    pub fn mask_as_unknown(self, create_mask: impl Fn() -> Self) -> Self {
        let unmasked = Self::require_all(vec![self, !create_mask()]);
        Self::require_count(1, vec![unmasked, create_mask().into_precondition()])
    }

    pub fn replace_leaves<'a, M>(
        &'a self,
        replace_leaf: &impl Fn(&'a L) -> Expression<M>,
    ) -> Expression<M> {
        match self {
            Self::Constant(truth) => Expression::Constant(*truth),
            Self::Leaf(leaf) => replace_leaf(leaf),
            Self::Not(operand) => !operand.replace_leaves(replace_leaf),
            Self::AtLeast {
                min_count,
                operands,
            } => Expression::require_count(
                *min_count,
                operands
                    .iter()
                    .map(|operand| operand.replace_leaves(replace_leaf))
                    .collect(),
            ),
        }
    }

    /// Whether the expression is never `Truth::Unknown`.
    pub fn is_exact(&self) -> bool {
        match self {
            Self::Constant(truth) => *truth != Truth::Unknown,
            Self::Leaf(_) => true,
            Self::Not(operand) => operand.is_exact(),
            Self::AtLeast { operands, .. } => operands.iter().all(Self::is_exact),
        }
    }

    pub fn meets_threshold(&self, threshold: Threshold, test_leaf: &impl Fn(&L) -> bool) -> bool {
        match self {
            Self::Constant(truth) => threshold.is_met_by(*truth),
            Self::Leaf(leaf) => test_leaf(leaf),
            Self::Not(operand) => !operand.meets_threshold(!threshold, test_leaf),
            Self::AtLeast {
                min_count,
                operands,
            } => {
                let mut missing_count = *min_count;
                for (index, operand) in operands.iter().enumerate() {
                    if missing_count == 0 || missing_count > operands.len() - index {
                        break;
                    }
                    missing_count -= usize::from(operand.meets_threshold(threshold, test_leaf));
                }
                missing_count == 0
            }
        }
    }
}

/// Reduces three-valued logic to two values. A negation exchanges the thresholds: `!x` is
/// possible exactly where `x` is not certain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Threshold {
    Possible,
    Certain,
}

impl Threshold {
    pub fn is_met_by(self, truth: Truth) -> bool {
        truth == Truth::True || (truth == Truth::Unknown && self == Self::Possible)
    }
}

impl Not for Threshold {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Possible => Self::Certain,
            Self::Certain => Self::Possible,
        }
    }
}
