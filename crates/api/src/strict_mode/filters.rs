//! The limits on filters and formulas.

use std::{collections::HashSet, mem::discriminant};

use liveshard_model::{
    Condition, Conversion, Expression, FieldType, Filter, JsonPath, MatchValue, PathStep,
    Predicate, Result, Variable, extend_nested_prefix,
};

use super::{Checker, build_violation, check_limit};

impl Checker<'_> {
    /// Returns the number of conditions, without the groups. `allows_unindexed` is one of the two such limits.
    pub(super) fn check_filter(
        &self,
        filter: &Filter,
        allows_unindexed: Option<bool>,
    ) -> Result<usize> {
        let count = self.check_conditions(filter, &[], allows_unindexed == Some(false))?;
        check_limit(
            "Filter conditions",
            count,
            self.limits.filter_max_conditions,
        )?;
        Ok(count)
    }

    fn check_conditions(
        &self,
        filter: &Filter,
        prefix: &[PathStep],
        requires_index: bool,
    ) -> Result<usize> {
        let mut count = 0;
        for condition in filter.iterate_conditions() {
            count += usize::from(!matches!(
                condition,
                Condition::Nested { .. } | Condition::Filter(_)
            ));
            let mut operand_count = 0;
            match condition {
                Condition::Field { key, predicate } => {
                    let key = JsonPath {
                        steps: [prefix, &key.steps].concat(),
                    };
                    match predicate {
                        Predicate::MatchSubstring(_) => {
                            return Err(build_violation(
                                format_args!(
                                    "Substring matching is not allowed, since no index of \"{key}\" can serve it"
                                ),
                                "Use `match.prefix` or `match.text`",
                            ));
                        }
                        Predicate::MatchAny(operands) | Predicate::MatchExcept(operands) => {
                            operand_count = operands.len()
                        }
                        _ => {}
                    }
                    if requires_index {
                        self.require_index(&key, list_index_types(predicate), "filter")?;
                    }
                }
                Condition::HasId(ids) => operand_count = ids.len(),
                Condition::Nested { key, filter } => {
                    count += self.check_conditions(
                        filter,
                        &extend_nested_prefix(prefix, key),
                        requires_index,
                    )?;
                }
                Condition::Filter(filter) => {
                    let inner_count = self.check_conditions(filter, prefix, requires_index)?;
                    count += if is_field_condition(filter) {
                        1
                    } else {
                        inner_count
                    };
                }
                Condition::HasVector(_) | Condition::Slice(_) => {}
            }
            check_limit(
                "Condition size",
                operand_count,
                self.limits.condition_max_size,
            )?;
        }
        Ok(count)
    }

    pub(super) fn check_expression(&self, expression: &Expression) -> Result<()> {
        let allows_unindexed = self.limits.unindexed_filtering_retrieve;
        match expression {
            Expression::Variable(Variable::Field(key), conversion)
                if allows_unindexed == Some(false) =>
            {
                let types: &[_] = match conversion {
                    Conversion::Number => &["integer", "float"],
                    Conversion::Datetime => &["datetime"],
                    Conversion::GeoDistance(_) => &["geo"],
                };
                self.require_index(key, types, "formula expression")
            }
            Expression::Constant(_) | Expression::Variable(..) => Ok(()),
            Expression::Condition(filter) => self.check_filter(filter, allows_unindexed).map(drop),
            Expression::Operation(_, operands) => {
                (operands.iter()).try_for_each(|operand| self.check_expression(operand))
            }
        }
    }

    /// Empty `types` accept every index.
    pub(super) fn require_index(&self, key: &JsonPath, types: &[&str], usage: &str) -> Result<()> {
        let served_types: &[_] =
            match (self.config.payload_schema.get(key)).map(|schema| &schema.field_type) {
                None => &[],
                Some(FieldType::Keyword) => &["keyword"],
                Some(FieldType::PrefixKeyword) => &["keyword", PREFIX_TYPE],
                Some(FieldType::Integer) => &["integer"],
                Some(FieldType::Float) => &["float"],
                Some(FieldType::Bool) => &["bool"],
                Some(FieldType::Datetime) => &["datetime"],
                Some(FieldType::Uuid) => &["uuid"],
                Some(FieldType::Text(_)) => &["text"],
                Some(FieldType::Geo) => &["geo"],
            };
        if served_types
            .iter()
            .any(|name| types.is_empty() || types.contains(name))
        {
            return Ok(());
        }
        let types = match types {
            [] => String::new(),
            _ => format!(" of one of the following types: [{}]", types.join(", ")),
        };
        Err(build_violation(
            format_args!("Index required but not found for \"{key}\"{types}"),
            format_args!("Create an index for this key, or use another {usage}"),
        ))
    }

    /// Without an index that has `is_tenant`, every filter passes.
    pub(super) fn check_tenant_filter(&self, filter: &Filter) -> Result<()> {
        if self.limits.require_tenant_filter != Some(true) {
            return Ok(());
        }
        let indexes = self.config.payload_schema.iter();
        let tenant_indexes = indexes.filter(|(_, schema)| {
            schema.tuning.find_value_texts(&["is_tenant"])[0] == Some("true")
        });
        let keys = Vec::from_iter(tenant_indexes.map(|(key, _)| key));
        let selects_tenants = |condition: &Condition| matches!(condition, Condition::Field { key, predicate: Predicate::MatchAny(_) } if keys.contains(&key));
        if keys.is_empty() || filter.must.iter().any(selects_tenants) {
            return Ok(());
        }
        let keys = Vec::from_iter(keys.iter().map(ToString::to_string));
        Err(build_violation(
            "The request is not restricted to tenants",
            format_args!("Match one of the keys {keys:?} in the top-level `must` of its filter"),
        ))
    }
}

/// Whether `filter` is the form that `build_field_condition` gives several tests of one key.
fn is_field_condition(filter: &Filter) -> bool {
    let (mut first_key, mut test_kinds) = (None, HashSet::new());
    let has_only_should = filter.should.len() == filter.iterate_conditions().count().max(1);
    has_only_should
        && filter.should.iter().all(|condition| {
            let test = match condition {
                Condition::Filter(negation) if negation.iterate_conditions().count() == 1 => {
                    negation.must_not.first()
                }
                _ => Some(condition),
            };
            let Some(Condition::Field { key, predicate }) = test else {
                return false;
            };
            let area_kind = match predicate {
                Predicate::Geo(area) => Some(discriminant(area)),
                _ => None,
            };
            *first_key.get_or_insert(key) == key
                && test_kinds.insert((discriminant(predicate), area_kind))
        })
}

const PREFIX_TYPE: &str = "keyword (with prefix: true)";

/// Returns the types of index that serve `predicate`, or none if all do.
fn list_index_types(predicate: &Predicate) -> &'static [&'static str] {
    use Predicate::*;
    match predicate {
        MatchAny(operands)
        | MatchExcept(operands)
        | MatchAnyUuid(operands)
        | MatchExceptUuid(operands) => match operands.first() {
            None => &[],
            Some(MatchValue::Bool(_)) => &["bool"],
            Some(MatchValue::Integer(_)) => &["integer", "float"],
            Some(MatchValue::Keyword(_)) => &["keyword", "uuid"],
        },
        MatchText { .. } => &["text"],
        MatchPrefix(_) | MatchSubstring(_) => &[PREFIX_TYPE],
        Range(range) if *range == Default::default() => &["integer", "float", "datetime"],
        Range(_) | ExactRange(_) => &["integer", "float"],
        DatetimeRange(_) | DatetimeRangeV1(_) => &["datetime"],
        Geo(_) => &["geo"],
        ValuesCount(_) | IsEmpty | IsNull => &[],
    }
}
