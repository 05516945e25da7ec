//! The coordinator copies into a filter all that its result depends on: the payload schema.
//! The filter then has the same result on every replica, and in every replay.

use std::{collections::BTreeSet, mem};

use crate::{
    Condition, FieldSchema, FieldType, Filter, JsonPath, MatchValue, PathStep, PayloadSchema,
    Predicate, Range, TextMode, extend_nested_prefix,
};

impl FieldType {
    /// Whether [`Filter::bind_predicates`] applies an index of this type, so that it changes matches.
    pub fn changes_matches(&self) -> bool {
        matches!(self, Self::Text(_) | Self::Uuid | Self::Datetime)
    }
}

impl Filter {
    /// Applies the text, uuid and datetime indexes of `schema` to the predicates on their fields.
    pub fn bind_predicates(&mut self, schema: &PayloadSchema) {
        self.visit_predicates(&[], &|path, predicate| {
            predicate.bind_to_field(schema.get(path));
        });
    }

    fn visit_predicates(
        &mut self,
        prefix: &[PathStep],
        visit: &impl Fn(&JsonPath, &mut Predicate),
    ) {
        for condition in self.iterate_conditions_mut() {
            match condition {
                Condition::Field { key, predicate } if prefix.is_empty() => visit(key, predicate),
                Condition::Field { key, predicate } => {
                    let steps = [prefix, &key.steps].concat();
                    visit(&JsonPath { steps }, predicate);
                }
                Condition::Nested { key, filter } => {
                    filter.visit_predicates(&extend_nested_prefix(prefix, key), visit);
                }
                Condition::Filter(filter) => filter.visit_predicates(prefix, visit),
                Condition::HasId(_) | Condition::HasVector(_) | Condition::Slice(_) => {}
            }
        }
    }
}

impl Predicate {
    fn bind_to_field(&mut self, schema: Option<&FieldSchema>) {
        let is_uuid = schema.is_some_and(|schema| schema.field_type == FieldType::Uuid);
        // In REST, only the bounds distinguish a datetime range from a numeric one.
        if schema.is_some_and(|schema| schema.field_type == FieldType::Datetime)
            && *self == Self::Range(Range::default())
        {
            *self = Self::DatetimeRange(Range::default());
        }
        let normalize_operands = |operands: &mut BTreeSet<_>| {
            BTreeSet::from_iter(
                mem::take(operands)
                    .into_iter()
                    .map(MatchValue::normalize_uuid),
            )
        };
        *self = match self {
            Self::MatchText { text, params, mode } => {
                *params = schema.and_then(FieldSchema::get_text_params);
                // A logged filter keeps its result, so its text changes instead of its evaluation.
                if let (TextMode::Phrase, Some(params)) = (mode, params)
                    && let Some(phrase) = params.remove_required_stop_words(text)
                {
                    *text = phrase;
                }
                return;
            }
            Self::MatchAny(operands) if is_uuid => Self::MatchAnyUuid(normalize_operands(operands)),
            Self::MatchExcept(operands) if is_uuid => {
                Self::MatchExceptUuid(normalize_operands(operands))
            }
            _ => return,
        };
    }
}
