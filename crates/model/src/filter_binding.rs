//! The coordinator copies into a filter all that its result depends on: the payload schema.
//! The filter then has the same result on every replica, and in every replay.

use std::{collections::BTreeSet, mem};

use crate::{
    Condition, FieldSchema, FieldType, Filter, JsonPath, MatchValue, PathStep, PayloadSchema,
    Predicate, Range, TextMode, TextParams, Tokenizer, extend_nested_prefix,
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
        self.bind_conditions(&[], schema);
    }

    fn bind_conditions(&mut self, prefix: &[PathStep], schema: &PayloadSchema) {
        for condition in self.iterate_conditions_mut() {
            match condition {
                Condition::Field { key, predicate } => {
                    let field_schema = match prefix.is_empty() {
                        true => schema.get(key),
                        false => schema.get(&JsonPath {
                            steps: [prefix, &key.steps].concat(),
                        }),
                    };
                    predicate.bind_to_field(field_schema);
                    if let Some(further_predicate) = predicate.rewrite_prefix_phrase() {
                        let (key, predicate) = (key.clone(), further_predicate);
                        let must = vec![condition.clone(), Condition::Field { key, predicate }];
                        *condition = Condition::Filter(Self {
                            must,
                            ..Self::default()
                        });
                    }
                }
                Condition::Nested { key, filter } => {
                    filter.bind_conditions(&extend_nested_prefix(prefix, key), schema);
                }
                Condition::Filter(filter) => filter.bind_conditions(prefix, schema),
                Condition::HasId(_) | Condition::HasVector(_) | Condition::Slice(_) => {}
            }
        }
    }
}

impl Predicate {
    /// Removes the stop words from a phrase under the prefix tokenizer. A logged filter keeps its
    /// result, so its text changes instead of its evaluation. If the last word is one, this returns
    /// a further predicate, which requires the preceding word to be complete.
    fn rewrite_prefix_phrase(&mut self) -> Option<Self> {
        let Self::MatchText {
            text,
            params: Some(params),
            mode: mode @ TextMode::Phrase,
        } = self
        else {
            return None;
        };
        let phrase = params.remove_required_stop_words(text)?;
        let original_text = mem::replace(text, phrase);
        (params.ends_with_stop_word(&original_text)).then(|| Self::MatchText {
            text: original_text,
            params: Some(TextParams {
                tokenizer: Tokenizer::Word,
                max_token_length: None,
                ..params.clone()
            }),
            mode: *mode,
        })
    }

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
            Self::MatchText { params, .. } => {
                *params = schema.and_then(FieldSchema::get_text_params);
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
