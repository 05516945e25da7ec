//! Phrases on a text index that has an ordinary term for each pair of adjacent tokens of a string.

use itertools::Itertools;
use liveshard_model::TextParams;

use crate::{Term, expression::Expression, field_test::FieldTest};

/// The further pairs of a phrase would rule out few rows.
const MAX_PAIR_COUNT: usize = 8;

impl Term {
    pub(crate) fn from_token_pair((first, second): (Self, Self)) -> Self {
        let words = [first.key, first.fingerprint, second.key, second.fingerprint];
        Self::from_bytes(bytemuck::cast_slice(&words))
    }
}

/// The result is exact for up to two tokens. The pairs of a longer phrase can be apart in a row.
pub(crate) fn compile_phrase(
    params: &TextParams,
    phrase: &str,
    has_term: impl Fn(Term) -> Expression<FieldTest>,
) -> Expression<FieldTest> {
    let tokens = params
        .iterate_longest_tokens(phrase)
        .take(MAX_PAIR_COUNT + 1);
    match Vec::from_iter(tokens.map(|token| Term::from_string(&token)))[..] {
        [] => Expression::FALSE,
        [term] => has_term(term),
        [first, second] => has_term(Term::from_token_pair((first, second))),
        ref terms => {
            let pairs = terms
                .iter()
                .copied()
                .tuple_windows()
                .map(Term::from_token_pair);
            Expression::require_all(pairs.sorted().dedup().map(has_term).collect())
                .into_precondition()
        }
    }
}
