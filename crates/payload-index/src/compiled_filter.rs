//! Translation of a filter into tests on index keys.

use std::collections::BTreeSet;

use liveshard_model::{
    Condition, FieldType, Filter, JsonPath, PathStep, PointId, Predicate, VectorName,
    extend_nested_prefix,
};

use crate::{
    BoundFilter, RowSource,
    expression::Expression,
    field_test::{FieldTest, bind_rows, compile_predicate},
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
            expression: compile_predicate(predicate, &field_type),
            field_type,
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
