//! The reference evaluation of filters. Payload indexes must agree with it on every point.

use std::{
    borrow::{Borrow, Cow},
    cell::LazyCell,
    collections::BTreeSet,
    convert::Infallible,
};

use futures::future::BoxFuture;
use serde_json::{Number, Value};
use uuid::Uuid;

use crate::{
    Condition, ExactNumber, Filter, GeoPoint, JsonObject, JsonPath, MAX_EXACT_FLOAT_INTEGER,
    MatchValue, PathStep, Payload, PointId, Predicate, Range, TextMode, TextParams, Tokenizer,
    YieldBudget, json_path::parse_elements, parse_datetime, parse_datetime_v1,
    yield_budget::run_steps,
};

/// The cost of a condition for a [`YieldBudget`], besides that of the values that it reads.
const CONDITION_COST: usize = 32;

/// The point that a filter tests.
#[derive(Clone, Copy)]
pub struct FilterInput<'a> {
    pub id: PointId,
    /// The payload or, within a nested condition, one element.
    pub payload: FilterPayload<'a>,
    /// The approximate size of `payload` as JSON. It only determines when an evaluation yields.
    pub payload_bytes: usize,
    /// Tells whether the point has the vector with the given name.
    pub has_vector: &'a (dyn Fn(&str) -> bool + Sync),
}

/// Both forms of an object give the same results.
#[derive(Clone, Copy)]
pub enum FilterPayload<'a> {
    Tree(&'a JsonObject),
    /// Each condition parses the text again, and holds one element at a time.
    Text(&'a str),
}

impl<'a> FilterPayload<'a> {
    pub fn from_unparsed(payload: &'a Payload) -> Self {
        Self::Text(payload.as_str())
    }

    /// Returns the objects at `path`, each with its share of `payload_bytes`.
    fn iterate_objects(
        self,
        path: &'a JsonPath,
        payload_bytes: usize,
    ) -> Box<dyn Iterator<Item = (Self, usize)> + Send + 'a> {
        match self {
            Self::Tree(object) => {
                let values = path.find_values(object);
                let element_bytes = payload_bytes / values.len().max(1);
                let objects = values.into_iter().filter_map(Value::as_object);
                Box::new(objects.map(move |object| (Self::Tree(object), element_bytes)))
            }
            Self::Text(text) => Box::new(
                (path.iterate_value_texts(text))
                    .filter(|text| text.starts_with('{'))
                    .map(|text| (Self::Text(text), text.len())),
            ),
        }
    }
}

/// Returns the lowercase, hyphenated form if `text` is a UUID, and otherwise `text`. The result is
/// owned exactly if it differs from `text`.
pub fn normalize_uuid(text: &str) -> Cow<'_, str> {
    let mut buffer = Uuid::encode_buffer();
    match Uuid::try_parse(text).map(|uuid| &*uuid.hyphenated().encode_lower(&mut buffer)) {
        Ok(normalized) if normalized != text => Cow::Owned(normalized.into()),
        _ => Cow::Borrowed(text),
    }
}

/// Returns the `MatchValue::Integer` operand that matches `number`. `2.0` equals `2`, because
/// some clients cannot distinguish them.
pub fn convert_to_integer(number: &Number) -> Option<i64> {
    number.as_i64().or_else(|| {
        let float = number.as_f64()?;
        (float.fract() == 0.0 && float.abs() <= MAX_EXACT_FLOAT_INTEGER as f64)
            .then_some(float as i64)
    })
}

/// Returns what predicates test in the result of `JsonPath::find_values`: the elements of each
/// array, nothing for a null, and every other value itself. Inner arrays are not flattened.
pub fn flatten_values<'a>(values: &[&'a Value]) -> impl Iterator<Item = &'a Value> {
    iterate_tree_values(values).flatten().flatten()
}

/// Returns `None` for each null, and the elements of every other value.
fn iterate_tree_values<'a>(
    values: &[&'a Value],
) -> impl Iterator<Item = Option<std::slice::Iter<'a, Value>>> + Send {
    values.iter().map(|&value| match value {
        Value::Null => None,
        Value::Array(elements) => Some(elements.iter()),
        _ => Some(std::slice::from_ref(value).iter()),
    })
}

/// Like `iterate_tree_values`, for the values at `path` in the JSON `text`.
fn iterate_text_values<'a>(
    path: &'a JsonPath,
    text: &'a str,
) -> impl Iterator<Item = Option<impl Iterator<Item = Value> + Send>> + Send {
    path.iterate_value_texts(text).map(parse_elements)
}

impl MatchValue {
    /// Returns the operand that matches `value`, if there is one.
    pub fn from_json(value: &Value) -> Option<Self> {
        match value {
            Value::Bool(boolean) => Some(Self::Bool(*boolean)),
            Value::Number(number) => convert_to_integer(number).map(Self::Integer),
            Value::String(text) => Some(Self::Keyword(text.clone())),
            _ => None,
        }
    }

    /// Applies [`normalize_uuid`] to a keyword.
    pub fn normalize_uuid(self) -> Self {
        if let Self::Keyword(text) = &self
            && let Cow::Owned(normalized) = normalize_uuid(text)
        {
            return Self::Keyword(normalized);
        }
        self
    }
}

impl Filter {
    /// Whether the filter has no clause, and so matches every point.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Like [`Self::evaluate_point`], without yielding.
    pub fn matches_point(
        &self,
        id: PointId,
        payload: &JsonObject,
        has_vector: &(dyn Fn(&str) -> bool + Sync),
    ) -> bool {
        self.matches_input(FilterInput {
            id,
            payload: FilterPayload::Tree(payload),
            payload_bytes: 0,
            has_vector,
        })
    }

    /// Like [`Self::matches_point`], for either form of a payload.
    pub fn matches_input(&self, input: FilterInput) -> bool {
        let yield_budget = &mut YieldBudget::default();
        let Ok(is_match) = run_steps(self.evaluate_point(input, yield_budget), || {
            Ok::<_, Infallible>(())
        });
        is_match
    }

    /// Returns whether `input` matches. The cost is the product of the sizes of the filter and the
    /// payload, which can be minutes, so the evaluation yields through `yield_budget`.
    pub async fn evaluate_point(
        &self,
        input: FilterInput<'_>,
        yield_budget: &mut YieldBudget,
    ) -> bool {
        let (optional_conditions, min_count) = match &self.min_should {
            Some(clause) => (&clause.conditions[..], clause.min_count),
            None => (&[][..], 0),
        };
        // Each clause requires a number of its conditions to have one result.
        let clauses = [
            (&self.must[..], true, self.must.len()),
            (&self.should[..], true, self.should.len().min(1)),
            (&self.must_not[..], false, self.must_not.len()),
            (optional_conditions, true, min_count),
        ];
        for (mut conditions, expected, mut missing_count) in clauses {
            while missing_count > 0 {
                if conditions.len() < missing_count {
                    return false;
                }
                let is_match = conditions[0].evaluate_point(input, yield_budget).await;
                missing_count -= usize::from(is_match == expected);
                conditions = &conditions[1..];
            }
        }
        true
    }

    fn evaluate_recursively<'a>(
        &'a self,
        input: FilterInput<'a>,
        yield_budget: &'a mut YieldBudget,
    ) -> BoxFuture<'a, bool> {
        Box::pin(self.evaluate_point(input, yield_budget))
    }

    /// The number of conditions, ids, match values, words and vertices, which determines the cost
    /// of preparing the filter for an index.
    pub fn count_terms(&self) -> usize {
        let count_operands = |condition: &Condition| match condition {
            Condition::Field { predicate, .. } => match predicate {
                Predicate::MatchAny(operands)
                | Predicate::MatchExcept(operands)
                | Predicate::MatchAnyUuid(operands)
                | Predicate::MatchExceptUuid(operands) => operands.len(),
                Predicate::MatchText { text, .. } => text.split_whitespace().count(),
                Predicate::Geo(area) => area.count_vertices(),
                _ => 0,
            },
            Condition::HasId(ids) => ids.len(),
            Condition::HasVector(_) | Condition::Slice(_) => 0,
            Condition::Nested { filter, .. } | Condition::Filter(filter) => filter.count_terms(),
        };
        self.iterate_conditions()
            .map(|condition| 1 + count_operands(condition))
            .sum()
    }

    /// The most passes that `matches_point` makes over the values of a payload. A set of ids or
    /// match values needs only a lookup per value.
    pub fn count_passes(&self) -> usize {
        let count_condition_passes = |condition: &Condition| match condition {
            Condition::Field { predicate, .. } => match predicate {
                Predicate::MatchText { text, .. } => 1 + text.split_whitespace().count(),
                Predicate::Geo(area) => 1 + area.count_vertices(),
                _ => 1,
            },
            Condition::HasId(_) | Condition::HasVector(_) | Condition::Slice(_) => 1,
            Condition::Nested { filter, .. } | Condition::Filter(filter) => {
                1 + filter.count_passes()
            }
        };
        self.iterate_conditions().map(count_condition_passes).sum()
    }

    /// Whether the result depends on the vectors that a point has.
    pub(crate) fn has_vector_condition(&self) -> bool {
        self.iterate_conditions().any(|condition| match condition {
            Condition::HasVector(_) => true,
            Condition::Nested { filter, .. } | Condition::Filter(filter) => {
                filter.has_vector_condition()
            }
            Condition::Field { .. } | Condition::HasId(_) | Condition::Slice(_) => false,
        })
    }

    pub fn iterate_conditions(&self) -> impl Iterator<Item = &Condition> {
        [&self.must, &self.should, &self.must_not]
            .into_iter()
            .chain(self.min_should.as_ref().map(|clause| &clause.conditions))
            .flatten()
    }

    pub(crate) fn iterate_conditions_mut(&mut self) -> impl Iterator<Item = &mut Condition> {
        [&mut self.must, &mut self.should, &mut self.must_not]
            .into_iter()
            .chain(
                self.min_should
                    .as_mut()
                    .map(|clause| &mut clause.conditions),
            )
            .flatten()
    }
}

/// Returns the steps from the payload's root to the elements that a `Condition::Nested` on `key`
/// tests, where `prefix` is that of the enclosing nested condition, or empty.
pub fn extend_nested_prefix(prefix: &[PathStep], key: &JsonPath) -> Vec<PathStep> {
    let steps = key
        .steps
        .strip_suffix(&[PathStep::EveryElement])
        .unwrap_or(&key.steps);
    [prefix, steps, &[PathStep::EveryElement]].concat()
}

impl Condition {
    async fn evaluate_point(&self, input: FilterInput<'_>, yield_budget: &mut YieldBudget) -> bool {
        let scanned_bytes = match self {
            Self::Field { .. } | Self::Nested { .. } => input.payload_bytes,
            _ => 0,
        };
        yield_budget.add_cost(CONDITION_COST + scanned_bytes).await;
        match self {
            Self::Field { key, predicate } => match input.payload {
                FilterPayload::Tree(object) => {
                    let values = key.find_values(object);
                    (predicate.evaluate_values(iterate_tree_values(&values), yield_budget)).await
                }
                FilterPayload::Text(text) => {
                    (predicate.evaluate_values(iterate_text_values(key, text), yield_budget)).await
                }
            },
            Self::HasId(ids) => ids.contains(&input.id),
            Self::Slice(slice) => slice.contains_id(input.id),
            Self::HasVector(name) => (input.has_vector)(name),
            Self::Nested { key, filter } => {
                let steps = extend_nested_prefix(&[], key);
                let path = JsonPath { steps };
                for (payload, payload_bytes) in
                    input.payload.iterate_objects(&path, input.payload_bytes)
                {
                    let input = FilterInput {
                        payload,
                        payload_bytes,
                        ..input
                    };
                    if filter.evaluate_recursively(input, yield_budget).await {
                        return true;
                    }
                }
                false
            }
            Self::Filter(filter) => filter.evaluate_recursively(input, yield_budget).await,
        }
    }
}

impl Predicate {
    /// `values` has `None` for a null, and the elements of every other value.
    async fn evaluate_values<E: Borrow<Value>>(
        &self,
        values: impl Iterator<Item = Option<impl Iterator<Item = E>>>,
        yield_budget: &mut YieldBudget,
    ) -> bool {
        let is_uuid = matches!(self, Self::MatchAnyUuid(_) | Self::MatchExceptUuid(_));
        let contains_value = |operands: &BTreeSet<_>, element: &Value| {
            MatchValue::from_json(element)
                .map(|value| {
                    if is_uuid {
                        value.normalize_uuid()
                    } else {
                        value
                    }
                })
                .is_some_and(|value| operands.contains(&value))
        };
        match self {
            Self::MatchAny(operands) | Self::MatchAnyUuid(operands) => {
                has_element(values, |element| contains_value(operands, element))
            }
            Self::MatchExcept(operands) | Self::MatchExceptUuid(operands) => {
                has_element(values, |element| {
                    !element.is_null() && !contains_value(operands, element)
                })
            }
            Self::MatchText { text, params, mode } => {
                yield_budget.add_cost(text.len()).await;
                matches_text(params.as_ref(), *mode, text, values.flatten().flatten())
            }
            Self::MatchPrefix(prefix) => has_element(values, |element| {
                element
                    .as_str()
                    .is_some_and(|string| string.starts_with(prefix))
            }),
            Self::MatchSubstring(substring) => has_element(values, |element| {
                element
                    .as_str()
                    .is_some_and(|string| string.contains(substring))
            }),
            Self::Geo(area) => {
                let elements = values.flatten().flatten();
                for point in Vec::from_iter(
                    elements.filter_map(|element| GeoPoint::from_json(element.borrow())),
                ) {
                    yield_budget.add_cost(area.count_vertices()).await;
                    if area.contains_point(point) {
                        return true;
                    }
                }
                false
            }
            Self::Range(range) => range.contains_element(values, Value::as_f64),
            Self::ExactRange(range) => range.contains_element(values, ExactNumber::from_json),
            Self::DatetimeRangeV1(range) => {
                range.contains_element(values, |element| parse_datetime_v1(element.as_str()?))
            }
            Self::DatetimeRange(range) => {
                range.contains_element(values, |element| parse_datetime(element.as_str()?))
            }
            Self::ValuesCount(range) => {
                let mut counts = values.map(|elements| elements.map_or(0, Iterator::count) as u64);
                range.contains_value(counts.next().unwrap_or(0))
                    || counts.any(|count| range.contains_value(count))
            }
            Self::IsEmpty => !has_element(values, |_| true),
            Self::IsNull => values.into_iter().any(|elements| {
                elements
                    .is_none_or(|mut elements| elements.any(|element| element.borrow().is_null()))
            }),
        }
    }
}

fn has_element(
    values: impl Iterator<Item = Option<impl Iterator<Item = impl Borrow<Value>>>>,
    is_match: impl Fn(&Value) -> bool,
) -> bool {
    (values.flatten().flatten()).any(|element| is_match(element.borrow()))
}

static UNINDEXED_TEXT_PARAMS: TextParams = TextParams {
    tokenizer: Tokenizer::Word,
    lowercase: true,
    min_token_length: None,
    max_token_length: None,
    analysis: None,
};

/// A `query` without tokens matches nothing.
fn matches_text(
    index_params: Option<&TextParams>,
    mode: TextMode,
    query: &str,
    mut elements: impl Iterator<Item = impl Borrow<Value>>,
) -> bool {
    let params = index_params.unwrap_or(&UNINDEXED_TEXT_PARAMS);
    let tokens = params.tokenize_query(query);
    let mut found_tokens = BTreeSet::<&String>::new();
    let contains_phrase = LazyCell::new(|| params.compile_phrase(query, mode));
    elements.any(|element| {
        let Some(string) = element.borrow().as_str() else {
            return false;
        };
        if index_params.is_none() {
            found_tokens.clear();
        }
        params.visit_document_tokens(string, |token| found_tokens.extend(tokens.get(token)));
        found_tokens.len() >= mode.count_required_tokens(tokens.len())
            && match mode {
                TextMode::AllTokens | TextMode::AnyToken => true,
                TextMode::PhraseV1 | TextMode::Phrase => contains_phrase(string),
            }
    })
}

impl TextMode {
    /// The number of a query's distinct tokens that a matching field has at least.
    pub fn count_required_tokens(self, query_token_count: usize) -> usize {
        match self {
            Self::AllTokens | Self::PhraseV1 | Self::Phrase => query_token_count.max(1),
            Self::AnyToken => 1,
        }
    }
}

impl<T: Copy + PartialOrd> Range<T> {
    fn contains_element(
        &self,
        values: impl Iterator<Item = Option<impl Iterator<Item = impl Borrow<Value>>>>,
        convert_element: impl Fn(&Value) -> Option<T>,
    ) -> bool {
        has_element(values, |element| {
            convert_element(element).is_some_and(|value| self.contains_value(value))
        })
    }

    pub fn contains_value(&self, value: T) -> bool {
        self.meets_lower_bounds(value) && self.meets_upper_bounds(value)
    }

    pub fn meets_lower_bounds(&self, value: T) -> bool {
        self.gt.is_none_or(|bound| value > bound) && self.gte.is_none_or(|bound| value >= bound)
    }

    pub fn meets_upper_bounds(&self, value: T) -> bool {
        self.lt.is_none_or(|bound| value < bound) && self.lte.is_none_or(|bound| value <= bound)
    }
}
