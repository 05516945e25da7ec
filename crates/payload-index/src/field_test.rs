//! Translation of a predicate into tests on the keys of one field index.

use std::{borrow::Cow, cell::OnceCell, collections::BTreeSet, convert::identity, sync::OnceLock};

use liveshard_model::{
    ExactNumber, FieldType, MAX_EXACT_FLOAT_INTEGER, MatchValue, Predicate, Range, TextMode,
    normalize_uuid,
};
use liveshard_rows::RowSet;

use crate::{
    FieldIndex, ValueRules,
    expression::Expression,
    field_values::{Key, Term, decode_float, decode_integer},
    geo_keys::cover_geo_area,
    keyword_prefixes::iterate_indexed_prefixes,
    pair_tree::KeyRange,
    phrases::compile_phrase,
    row_test::{FieldFlag, RowTest},
};

/// Terms and ranges are sorted.
#[derive(Debug)]
pub(crate) enum FieldTest {
    AnyTerm(TermSet),
    OtherTerm(TermSet),
    Ranges(Vec<KeyRange>),
    IsPopulated,
    IsNull,
    /// The terms of the row may differ from those that these rules give.
    IsIncompatible(ValueRules),
}

#[derive(Debug)]
pub(crate) struct TermSet {
    terms: Vec<Term>,
    /// For all shards in which no term has a hash collision.
    shared_ranges: OnceLock<Vec<KeyRange>>,
}

impl TermSet {
    fn new(terms: Vec<Term>) -> Self {
        Self {
            terms,
            shared_ranges: OnceLock::new(),
        }
    }

    fn get_ranges(
        &self,
        index: &FieldIndex,
        build_ranges: impl Fn(&mut dyn Iterator<Item = Key>) -> Vec<KeyRange>,
    ) -> Cow<'_, [KeyRange]> {
        if self.terms.iter().any(|&term| index.has_collision(term)) {
            let terms = self
                .terms
                .iter()
                .filter(|&&term| !index.has_collision(term));
            return build_ranges(&mut terms.map(|term| term.key)).into();
        }
        let mut keys = self.terms.iter().map(|term| term.key);
        self.shared_ranges
            .get_or_init(|| build_ranges(&mut keys))
            .into()
    }
}

pub(crate) fn compile_predicate(
    predicate: &Predicate,
    field_type: &FieldType,
) -> Expression<FieldTest> {
    // Tokens, timestamps and geo keys do not identify the stored value.
    let is_lossless = !matches!(
        field_type,
        FieldType::Text(_) | FieldType::Datetime | FieldType::Geo
    );
    let has_term = |terms| Expression::Leaf(FieldTest::AnyTerm(TermSet::new(terms)));
    let has_other_value = |operands| {
        Expression::Leaf(FieldTest::OtherTerm(TermSet::new(encode_operands(
            operands, field_type,
        ))))
    };
    let has_v2_terms = || Expression::Leaf(FieldTest::IsIncompatible(ValueRules::V1));
    let is_outdated = || Expression::Leaf(FieldTest::IsIncompatible(ValueRules::V2));
    let test = match (predicate, field_type) {
        (Predicate::IsEmpty, _) => return !Expression::Leaf(FieldTest::IsPopulated),
        (Predicate::IsNull, _) => FieldTest::IsNull,
        (Predicate::ValuesCount(range), _) if range.contains_value(0) => {
            return Expression::UNKNOWN;
        }
        // A normalized UUID or a rounded integer does not identify the stored value either.
        (Predicate::MatchAny(operands), FieldType::Uuid | FieldType::Float) => {
            let lossy_terms = encode_lossy_operands(operands, field_type);
            return has_term(encode_operands(operands, field_type)).mask_as_unknown(|| {
                Expression::require_all(vec![has_v2_terms(), has_term(lossy_terms.clone())])
            });
        }
        (Predicate::MatchExcept(operands), FieldType::Uuid | FieldType::Float) => {
            return has_other_value(operands).mask_as_unknown(has_v2_terms);
        }
        (Predicate::MatchAnyUuid(operands), FieldType::Uuid) => {
            let test = has_term(encode_operands(operands, field_type));
            return Expression::require_count(1, vec![test, is_outdated().into_precondition()]);
        }
        (Predicate::MatchExceptUuid(operands), FieldType::Uuid) => {
            return has_other_value(operands).mask_as_unknown(is_outdated);
        }
        (Predicate::MatchAny(operands), _) if is_lossless => {
            return has_term(encode_operands(operands, field_type));
        }
        (Predicate::MatchExcept(operands), _) if is_lossless => return has_other_value(operands),
        (Predicate::Range(range), FieldType::Integer) => {
            encode_integer_range(range, |integer| integer as f64)
        }
        (Predicate::ExactRange(range), FieldType::Integer) => {
            encode_integer_range(range, |integer| ExactNumber::Integer(integer.into()))
        }
        (Predicate::Range(range), FieldType::Float) => encode_float_range(range),
        // An integer that rounds to the same float as a bound can be on either side of it.
        (Predicate::ExactRange(range), FieldType::Float) => {
            let bounds = range
                .iterate_bounds()
                .filter(|bound| bound.is_ambiguous_as_float());
            let terms = sort_terms(bounds.map(|bound| Term::from_float(bound.round_to_float())));
            let test = encode_float_range(&range.map_bounds(ExactNumber::round_to_float));
            return Expression::Leaf(test).mask_as_unknown(|| has_term(terms.clone()));
        }
        // A row that lacks a timestamp because it is outdated is also partial.
        (Predicate::DatetimeRange(range), FieldType::Datetime) => {
            encode_integer_range(range, identity)
        }
        // Release 0.2.0 kept all timestamps in version 1, so an outdated row can have any form too.
        (Predicate::DatetimeRangeV1(range), FieldType::Datetime) => {
            let has_v1_forms = Expression::require_all(vec![!has_v2_terms(), !is_outdated()]);
            return Expression::require_all(vec![
                Expression::Leaf(encode_integer_range(range, identity)),
                Expression::require_count(1, vec![has_v1_forms, Expression::UNKNOWN]),
            ]);
        }
        (
            Predicate::MatchText {
                text,
                params: Some(params),
                mode,
            },
            FieldType::Text(index_params),
        ) if params == index_params => {
            if *mode == TextMode::Phrase && params.has_token_pairs() {
                return compile_phrase(params, text, |term| has_term(vec![term]));
            }
            let tokens = params.tokenize_query(text);
            let operands = tokens
                .iter()
                .map(|token| has_term(vec![Term::from_string(token)]));
            let min_count = mode.count_required_tokens(tokens.len());
            let has_tokens = Expression::require_count(min_count, operands.collect());
            return match mode {
                TextMode::PhraseV1 | TextMode::Phrase => has_tokens.into_precondition(),
                TextMode::AllTokens | TextMode::AnyToken => has_tokens,
            };
        }
        (Predicate::MatchPrefix(prefix), FieldType::PrefixKeyword) if !prefix.is_empty() => {
            let indexed_prefix =
                (iterate_indexed_prefixes(prefix).last()).expect("the first character is indexed");
            let test = has_term(vec![Term::from_keyword_prefix(indexed_prefix)]);
            return match indexed_prefix == prefix {
                true => test,
                false => test.into_precondition(),
            };
        }
        (Predicate::Geo(area), FieldType::Geo) => {
            let cover = cover_geo_area(area);
            let [is_inside, is_on_boundary] =
                [cover.inner_ranges, cover.boundary_ranges].map(|ranges| match ranges.is_empty() {
                    true => Expression::FALSE,
                    false => Expression::Leaf(FieldTest::Ranges(ranges)),
                });
            return Expression::require_count(
                1,
                vec![is_inside, is_on_boundary.into_precondition()],
            );
        }
        _ => return Expression::Leaf(FieldTest::IsPopulated).into_precondition(),
    };
    Expression::Leaf(test)
}

/// Omits the operands that can only match a value that the index does not represent exactly.
fn encode_operands(operands: &BTreeSet<MatchValue>, field_type: &FieldType) -> Vec<Term> {
    let terms = operands
        .iter()
        .filter_map(|operand| match (operand, field_type) {
            (MatchValue::Keyword(string), FieldType::Keyword | FieldType::Uuid) => {
                Some(Term::from_string(string))
            }
            (MatchValue::Keyword(string), FieldType::PrefixKeyword) => {
                Some(Term::from_string(string).to_whole_keyword())
            }
            (MatchValue::Integer(integer), FieldType::Integer) => {
                Some(Term::from_integer(*integer))
            }
            (MatchValue::Integer(integer), FieldType::Float) => (integer.unsigned_abs()
                <= MAX_EXACT_FLOAT_INTEGER)
                .then(|| Term::from_float(*integer as f64)),
            (MatchValue::Bool(boolean), FieldType::Bool) => {
                Some(Term::from_integer(i64::from(*boolean)))
            }
            _ => None,
        });
    sort_terms(terms)
}

/// Returns the terms that a uuid or float index has for stored values that equal `operands`.
fn encode_lossy_operands(operands: &BTreeSet<MatchValue>, field_type: &FieldType) -> Vec<Term> {
    sort_terms(
        operands
            .iter()
            .filter_map(|operand| match (operand, field_type) {
                (MatchValue::Keyword(text), FieldType::Uuid) => {
                    Some(Term::from_string(&normalize_uuid(text)))
                }
                (MatchValue::Integer(integer), FieldType::Float) => {
                    Some(Term::from_float(*integer as f64))
                }
                _ => None,
            }),
    )
}

fn sort_terms(terms: impl Iterator<Item = Term>) -> Vec<Term> {
    let mut terms = Vec::from_iter(terms);
    terms.sort_unstable();
    terms.dedup();
    terms
}

fn encode_integer_range<T: Copy + PartialOrd>(
    range: &Range<T>,
    convert: impl Fn(i64) -> T,
) -> FieldTest {
    encode_range(range, Key::MIN..=Key::MAX, |key| {
        convert(decode_integer(key))
    })
}

fn encode_float_range(range: &Range<f64>) -> FieldTest {
    let domain = Term::from_float(f64::MIN).key..=Term::from_float(f64::MAX).key;
    encode_range(range, domain, decode_float)
}

/// Finds the keys of `domain` whose values are in `range`. `decode_key` must be monotonic. The
/// binary search applies the reference comparison, so rounding beyond 2^53 needs no special case.
fn encode_range<T: Copy + PartialOrd>(
    range: &Range<T>,
    domain: KeyRange,
    decode_key: impl Fn(Key) -> T,
) -> FieldTest {
    let find_partition_point = |is_before: &dyn Fn(T) -> bool| {
        let (mut low, mut high) = (u128::from(*domain.start()), u128::from(*domain.end()) + 1);
        while low < high {
            let middle = low.midpoint(high);
            if is_before(decode_key(middle as Key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    };
    let start = find_partition_point(&|value| !range.meets_lower_bounds(value));
    let end = find_partition_point(&|value| range.meets_upper_bounds(value));
    FieldTest::Ranges(Vec::from_iter(
        (start < end).then(|| start as Key..=(end - 1) as Key),
    ))
}

impl FieldTest {
    pub fn bind_to_index<'a>(&'a self, index: &'a FieldIndex) -> Expression<RowTest<'a>> {
        let bind_flag = |rows, flag| Expression::Leaf(RowTest::Rows(rows, Some((index, flag))));
        let ranges = match self {
            Self::IsPopulated => return bind_flag(&index.populated_rows, FieldFlag::Populated),
            Self::IsNull => return bind_rows(&index.null_rows),
            Self::IsIncompatible(rules) => {
                let rows = index.get_incompatible_rows(*rules);
                return if rows.is_empty() {
                    Expression::FALSE
                } else {
                    bind_rows(rows)
                };
            }
            Self::AnyTerm(terms) => {
                terms.get_ranges(index, |keys| keys.map(|key| key..=key).collect())
            }
            Self::OtherTerm(terms) => terms.get_ranges(index, |keys| {
                complement_keys(index.get_min_value_key(), keys)
            }),
            Self::Ranges(ranges) => ranges.into(),
        };
        let test = Expression::Leaf(RowTest::Keys {
            index,
            ranges,
            posting_count: OnceCell::new(),
        });
        if index.partial_rows.is_empty() {
            return test;
        }
        let is_partial = bind_flag(&index.partial_rows, FieldFlag::Partial);
        Expression::require_count(1, vec![test, is_partial.into_precondition()])
    }
}

pub(crate) fn bind_rows(rows: &RowSet) -> Expression<RowTest<'_>> {
    Expression::Leaf(RowTest::Rows(rows, None))
}

fn complement_keys(min_key: Key, sorted_keys: impl Iterator<Item = Key>) -> Vec<KeyRange> {
    let mut ranges = Vec::new();
    let mut next_start = Some(min_key);
    for key in sorted_keys {
        ranges.extend(
            next_start
                .filter(|&start| start < key)
                .map(|start| start..=key - 1),
        );
        next_start = key.checked_add(1);
    }
    ranges.extend(next_start.map(|start| start..=Key::MAX));
    ranges
}
