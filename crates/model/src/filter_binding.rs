//! The coordinator copies into a filter all that its result depends on: the payload schema and the
//! cluster version. The filter then has the same result on every replica, and in every replay.

use std::{collections::BTreeSet, mem};

use crate::{
    ClusterVersion, Condition, ExactNumber, FieldSchema, FieldType, Filter, JsonPath, MatchValue,
    PathStep, PayloadSchema, Predicate, Range, TextMode, extend_nested_prefix,
};

impl FieldType {
    /// Whether requests treat all spellings of a UUID in the field as one value.
    pub fn normalizes_uuids(self, cluster_version: ClusterVersion) -> bool {
        self == Self::Uuid && cluster_version >= ClusterVersion::V2
    }
}

impl Filter {
    /// Applies the text, uuid and datetime indexes of `schema` to the predicates on their fields,
    /// and replaces the predicates that a node of `cluster_version` cannot decode.
    pub fn bind_predicates(&mut self, schema: &PayloadSchema, cluster_version: ClusterVersion) {
        self.visit_predicates(&[], &|path, predicate| {
            predicate.bind_to_field(schema.get(path), cluster_version);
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
    fn bind_to_field(&mut self, schema: Option<&FieldSchema>, cluster_version: ClusterVersion) {
        let is_v1 = cluster_version < ClusterVersion::V2;
        let is_uuid =
            schema.is_some_and(|schema| schema.field_type.normalizes_uuids(cluster_version));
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
            Self::MatchText { params, mode, .. } => {
                if *mode == TextMode::Phrase && cluster_version < ClusterVersion::V3 {
                    *mode = TextMode::PhraseV1;
                }
                *params = schema.and_then(FieldSchema::get_text_params);
                return;
            }
            Self::MatchAny(operands) if is_uuid => Self::MatchAnyUuid(normalize_operands(operands)),
            Self::MatchExcept(operands) if is_uuid => {
                Self::MatchExceptUuid(normalize_operands(operands))
            }
            Self::DatetimeRange(range) if is_v1 => Self::DatetimeRangeV1(*range),
            Self::ExactRange(range) if is_v1 => {
                Self::Range(range.map_bounds(ExactNumber::round_to_float))
            }
            _ => return,
        };
    }
}
