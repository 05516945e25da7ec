//! Translation of a filter into tests on index keys.

use std::{cell::OnceCell, collections::BTreeSet};

use liveshard_model::{
    Condition, FieldType, Filter, JsonPath, MatchValue, PathStep, PointId, Predicate, Range,
    TextMode, VectorName, extend_nested_prefix,
};
use liveshard_rows::RowSet;

use crate::{
    BoundFilter, FieldIndex, RowSource,
    expression::Expression,
    field_values::{Key, Term, decode_float, decode_integer},
    geo_keys::cover_geo_area,
    pair_tree::KeyRange,
    row_test::RowTest,
};

/// A filter with its operands hashed and encoded, independent of any shard.
#[derive(Debug)]
pub struct CompiledFilter(Expression<Test>);

#[derive(Debug)]
enum Test {
    Field {
        path: JsonPath,
        field_type: FieldType,
        expression: Expression<FieldTest>,
    },
    HasId(BTreeSet<PointId>),
    HasVector(VectorName),
}

/// Terms and ranges are sorted.
#[derive(Debug)]
enum FieldTest {
    AnyTerm(Vec<Term>),
    OtherTerm(Vec<Term>),
    Ranges(Vec<KeyRange>),
    IsPopulated,
    IsNull,
}

type GetFieldType<'a> = &'a dyn Fn(&JsonPath) -> Option<FieldType>;

impl CompiledFilter {
    /// `get_field_type` returns the type of a field's index. A shard whose index is missing or has
    /// another type leaves that field's conditions undecided.
    pub fn new(filter: &Filter, get_field_type: GetFieldType) -> Self {
        Self(compile_filter(filter, get_field_type))
    }

    pub fn bind_to_shard<'a>(&'a self, source: &'a dyn RowSource) -> BoundFilter<'a> {
        BoundFilter::new(self.0.bind_to_shard(source), source.get_live_rows())
    }

    /// Puts the required conditions that are most selective in `sample` first, so that the
    /// evaluation on other shards rarely needs to count the rows of the later ones.
    pub fn sort_conditions(&mut self, sample: &dyn RowSource) {
        if let Expression::AtLeast {
            min_count,
            operands,
        } = &mut self.0
            && *min_count == operands.len()
        {
            operands.sort_by_cached_key(|operand| operand.bind_to_shard(sample).get_sort_key());
        }
    }
}

impl Expression<Test> {
    fn bind_to_shard<'a>(&'a self, source: &'a dyn RowSource) -> Expression<RowTest<'a>> {
        self.replace_leaves(&|test| match test {
            Test::Field {
                path,
                field_type,
                expression,
            } => match source.get_field_index(path) {
                Some(index) if index.get_field_type() == *field_type => {
                    expression.replace_leaves(&|test| test.bind_to_index(index))
                }
                _ => Expression::UNKNOWN,
            },
            Test::HasId(ids) => Expression::Leaf(RowTest::Ids { ids, source }),
            Test::HasVector(name) => source
                .get_vector_rows(name)
                .map_or(Expression::FALSE, bind_rows),
        })
    }
}

fn compile_filter(filter: &Filter, get_field_type: GetFieldType) -> Expression<Test> {
    let compile_clause = |conditions: &[Condition]| -> Vec<_> {
        conditions
            .iter()
            .map(|condition| compile_condition(condition, get_field_type))
            .collect()
    };
    let mut operands = compile_clause(&filter.must);
    if !filter.should.is_empty() {
        operands.push(Expression::require_count(1, compile_clause(&filter.should)));
    }
    if let Some(clause) = &filter.min_should {
        operands.push(Expression::require_count(
            clause.min_count,
            compile_clause(&clause.conditions),
        ));
    }
    operands.extend(
        compile_clause(&filter.must_not)
            .into_iter()
            .map(|operand| !operand),
    );
    Expression::require_all(operands)
}

fn compile_condition(condition: &Condition, get_field_type: GetFieldType) -> Expression<Test> {
    let compile_field = |path: JsonPath, predicate| match get_field_type(&path) {
        Some(field_type) => Expression::Leaf(Test::Field {
            path,
            field_type,
            expression: compile_predicate(predicate, field_type),
        }),
        None => Expression::UNKNOWN,
    };
    match condition {
        Condition::Field { key, predicate } => compile_field(key.clone(), predicate),
        Condition::HasId(ids) => Expression::Leaf(Test::HasId(ids.clone())),
        Condition::HasVector(name) => Expression::Leaf(Test::HasVector(name.clone())),
        Condition::Slice(_) => Expression::UNKNOWN,
        Condition::Filter(filter) => compile_filter(filter, get_field_type),
        // An index on `key[].field` holds the values of all elements together, so it can only rule
        // out the rows in which no element has a required value.
        Condition::Nested { key, filter } => {
            let prefix: Vec<PathStep> = extend_nested_prefix(&[], key);
            let operands = filter.must.iter().filter_map(|condition| match condition {
                Condition::Field {
                    predicate: Predicate::IsEmpty | Predicate::ValuesCount(_),
                    ..
                } => None,
                Condition::Field { key, predicate } => {
                    let steps = [prefix.as_slice(), &key.steps].concat();
                    Some(compile_field(JsonPath { steps }, predicate))
                }
                _ => None,
            });
            Expression::require_all(operands.collect()).into_precondition()
        }
    }
}

fn compile_predicate(predicate: &Predicate, field_type: FieldType) -> Expression<FieldTest> {
    // Tokens, timestamps and geo keys do not identify the stored value.
    let is_lossless = !matches!(
        field_type,
        FieldType::Text(_) | FieldType::Datetime | FieldType::Geo
    );
    let test = match (predicate, field_type) {
        (Predicate::IsEmpty, _) => return !Expression::Leaf(FieldTest::IsPopulated),
        (Predicate::IsNull, _) => FieldTest::IsNull,
        (Predicate::ValuesCount(range), _) if range.contains_value(0) => {
            return Expression::UNKNOWN;
        }
        (Predicate::MatchAny(operands), _) if is_lossless => {
            FieldTest::AnyTerm(encode_operands(operands, field_type))
        }
        (Predicate::MatchExcept(operands), _) if is_lossless => {
            FieldTest::OtherTerm(encode_operands(operands, field_type))
        }
        (Predicate::Range(range), FieldType::Integer) => {
            encode_range(range, Key::MIN..=Key::MAX, |key| decode_integer(key) as f64)
        }
        (Predicate::Range(range), FieldType::Float) => encode_range(
            range,
            Term::from_float(f64::MIN).key..=Term::from_float(f64::MAX).key,
            decode_float,
        ),
        (Predicate::DatetimeRange(range), FieldType::Datetime) => {
            encode_range(range, Key::MIN..=Key::MAX, decode_integer)
        }
        (
            Predicate::MatchText {
                text,
                params: Some(params),
                mode,
            },
            FieldType::Text(index_params),
        ) if *params == index_params => {
            let tokens = params.tokenize_query(text);
            let operands = tokens
                .iter()
                .map(|token| Expression::Leaf(FieldTest::AnyTerm(vec![Term::from_string(token)])));
            let min_count = mode.count_required_tokens(tokens.len());
            let has_tokens = Expression::require_count(min_count, operands.collect());
            return match mode {
                TextMode::Phrase => has_tokens.into_precondition(),
                TextMode::AllTokens | TextMode::AnyToken => has_tokens,
            };
        }
        (Predicate::Geo(area), FieldType::Geo) => {
            return Expression::Leaf(FieldTest::Ranges(cover_geo_area(area))).into_precondition();
        }
        _ => return Expression::Leaf(FieldTest::IsPopulated).into_precondition(),
    };
    Expression::Leaf(test)
}

/// Omits the operands that can only match a value that the index does not represent.
fn encode_operands(operands: &BTreeSet<MatchValue>, field_type: FieldType) -> Vec<Term> {
    let mut terms: Vec<_> = operands
        .iter()
        .filter_map(|operand| match (operand, field_type) {
            (MatchValue::Keyword(string), FieldType::Keyword | FieldType::Uuid) => {
                Some(Term::from_string(string))
            }
            (MatchValue::Integer(integer), FieldType::Integer) => {
                Some(Term::from_integer(*integer))
            }
            (MatchValue::Integer(integer), FieldType::Float) => {
                Term::from_integer_as_float(*integer)
            }
            (MatchValue::Bool(boolean), FieldType::Bool) => {
                Some(Term::from_integer(i64::from(*boolean)))
            }
            _ => None,
        })
        .collect();
    terms.sort_unstable();
    terms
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
    fn bind_to_index<'a>(&self, index: &'a FieldIndex) -> Expression<RowTest<'a>> {
        let get_key = |term: &Term| (!index.has_collision(*term)).then_some(term.key);
        let ranges = match self {
            Self::IsPopulated => return bind_rows(&index.populated_rows),
            Self::IsNull => return bind_rows(&index.null_rows),
            Self::AnyTerm(terms) => terms
                .iter()
                .filter_map(get_key)
                .map(|key| key..=key)
                .collect(),
            Self::OtherTerm(terms) => complement_keys(terms.iter().filter_map(get_key)),
            Self::Ranges(ranges) => ranges.clone(),
        };
        let test = Expression::Leaf(RowTest::Keys {
            index,
            ranges,
            posting_count: OnceCell::new(),
        });
        if index.partial_rows.is_empty() {
            return test;
        }
        Expression::require_count(
            1,
            vec![test, bind_rows(&index.partial_rows).into_precondition()],
        )
    }
}

fn bind_rows(rows: &RowSet) -> Expression<RowTest<'_>> {
    Expression::Leaf(RowTest::Rows(rows))
}

fn complement_keys(sorted_keys: impl Iterator<Item = Key>) -> Vec<KeyRange> {
    let mut ranges = Vec::new();
    let mut next_start = Some(Key::MIN);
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
