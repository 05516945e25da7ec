//! Estimates the memory of a filter before it is copied, compiled or bound.

use liveshard_model::{
    Condition, Filter, GeoArea, GeoPoint, JsonPath, MatchValue, PathStep, Predicate,
};

use crate::{geo_keys::count_geo_ranges, pair_tree::KeyRange};

/// For an id or a match value in a set, and for a term with its key range.
const OPERAND_BYTES: usize = 40;
/// For the test of a condition or of a token.
const COMPILED_TEST_BYTES: usize = 192;
const BOUND_TEST_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, Default)]
pub struct FilterSize {
    /// One copy of the `Filter`.
    pub decoded_bytes: usize,
    /// Its `CompiledFilter`.
    pub compiled_bytes: usize,
    /// Its `BoundFilter` on one shard.
    pub bound_bytes: usize,
}

impl FilterSize {
    pub fn from_filter(filter: &Filter) -> Self {
        let mut size = Self::default();
        size.add_filter(filter, 0);
        size
    }

    /// Each test in a `nested` condition copies its path, which has `prefix_bytes`.
    fn add_filter(&mut self, filter: &Filter, prefix_bytes: usize) {
        let clauses = [&filter.must, &filter.should, &filter.must_not].into_iter();
        let min_should = filter.min_should.as_ref().map(|clause| &clause.conditions);
        for condition in clauses.chain(min_should).flatten() {
            self.decoded_bytes += size_of::<Condition>();
            self.add_tests(1);
            match condition {
                Condition::Field { key, predicate } => {
                    let path_bytes = estimate_path_bytes(key);
                    self.decoded_bytes += path_bytes;
                    self.compiled_bytes += prefix_bytes + path_bytes;
                    self.add_predicate(predicate);
                }
                Condition::HasId(ids) => self.add_operands(ids.len()),
                Condition::HasVector(name) => self.decoded_bytes += name.len(),
                Condition::Nested { key, filter } => {
                    let path_bytes = estimate_path_bytes(key);
                    self.decoded_bytes += path_bytes;
                    self.add_filter(filter, path_bytes);
                }
                Condition::Filter(filter) => self.add_filter(filter, 0),
                Condition::Slice(_) => {}
            }
        }
    }

    fn add_predicate(&mut self, predicate: &Predicate) {
        match predicate {
            Predicate::MatchAny(operands)
            | Predicate::MatchExcept(operands)
            | Predicate::MatchAnyUuid(operands)
            | Predicate::MatchExceptUuid(operands) => {
                self.add_operands(operands.len());
                for operand in operands {
                    if let MatchValue::Keyword(text) = operand {
                        self.decoded_bytes += text.len();
                    }
                }
            }
            Predicate::MatchText { text, params, .. } => {
                self.decoded_bytes += text.len();
                let analysis = params
                    .as_ref()
                    .and_then(|params| params.analysis.as_deref());
                if let Some(analysis) = analysis {
                    self.decoded_bytes += analysis.count_custom_stop_word_bytes()
                        + analysis.custom_stop_words.len() * 2 * size_of::<String>();
                }
                // This bounds the tokens of every tokenizer.
                let is_multilingual = analysis.is_some_and(|analysis| analysis.is_multilingual);
                let words = text.split(|character: char| {
                    !character.is_alphanumeric() || (is_multilingual && !character.is_ascii())
                });
                self.add_tests(params.as_ref().map_or(0, |_| words.count()));
            }
            Predicate::MatchPrefix(text) | Predicate::MatchSubstring(text) => {
                self.decoded_bytes += text.len();
            }
            Predicate::Geo(area) => {
                if let GeoArea::Polygon {
                    exterior,
                    interiors,
                } = area
                {
                    let vertex_counts = interiors.iter().chain([exterior]).map(Vec::len);
                    self.decoded_bytes += vertex_counts.sum::<usize>() * size_of::<GeoPoint>();
                }
                self.compiled_bytes += count_geo_ranges(area) * size_of::<KeyRange>();
            }
            _ => {}
        }
    }

    fn add_operands(&mut self, operand_count: usize) {
        self.decoded_bytes += operand_count * OPERAND_BYTES;
        self.compiled_bytes += operand_count * OPERAND_BYTES;
    }

    fn add_tests(&mut self, test_count: usize) {
        self.compiled_bytes += test_count * COMPILED_TEST_BYTES;
        self.bound_bytes += test_count * BOUND_TEST_BYTES;
    }
}

pub fn estimate_path_bytes(path: &JsonPath) -> usize {
    let step_sizes = path.steps.iter().map(|step| match step {
        PathStep::Key(key) => size_of_val(step) + key.len().max(size_of::<usize>()),
        _ => size_of_val(step),
    });
    size_of_val(path) + step_sizes.sum::<usize>()
}
