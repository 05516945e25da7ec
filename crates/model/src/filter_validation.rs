//! Validation of filters.

use crate::{
    CollectionConfig, Condition, Error, ExactNumber, Filter, JsonPath, MinShould, Predicate, Range,
    Result, Slice, limits,
};

impl CollectionConfig {
    /// Validates `filter` and binds its predicates.
    pub fn prepare_filter(&self, filter: &mut Filter) -> Result<()> {
        validate_filter(filter, 1, &mut 0)?;
        limits::FILTER_TERM_COUNT.check_value(filter.count_terms())?;
        filter.bind_predicates(&self.payload_schema);
        check_stop_word_bytes(filter, &mut 0)
    }
}

fn check_stop_word_bytes(filter: &Filter, byte_count: &mut usize) -> Result<()> {
    for condition in filter.iterate_conditions() {
        match condition {
            Condition::Field {
                predicate:
                    Predicate::MatchText {
                        params: Some(params),
                        ..
                    },
                ..
            } if let Some(analysis) = &params.analysis => {
                *byte_count += analysis.count_custom_stop_word_bytes();
                limits::FILTER_STOP_WORD_BYTE_COUNT.check_value(*byte_count)?;
            }
            Condition::Nested { filter, .. } | Condition::Filter(filter) => {
                check_stop_word_bytes(filter, byte_count)?;
            }
            _ => {}
        }
    }
    Ok(())
}

fn validate_filter(filter: &Filter, depth: usize, condition_count: &mut usize) -> Result<()> {
    limits::FILTER_DEPTH.check_value(depth)?;
    if let Some(MinShould { min_count: 0, .. }) = filter.min_should {
        return Err(Error::OutOfRange(
            "min_count must be 1 or larger, got 0".into(),
        ));
    }
    for condition in filter.iterate_conditions() {
        *condition_count += 1;
        match condition {
            Condition::Field { key, predicate } => {
                key.validate()?;
                match predicate {
                    Predicate::MatchText { text, .. } => {
                        limits::MATCH_TEXT_BYTE_COUNT.check_value(text.len())?
                    }
                    Predicate::Geo(area) => area.validate()?,
                    Predicate::Range(range) => validate_range(key, *range)?,
                    Predicate::ExactRange(range) => {
                        validate_range(key, range.map_bounds(ExactNumber::round_to_float))?
                    }
                    _ => {}
                }
            }
            Condition::Slice(Slice { count, index }) if index >= count => {
                return Err(Error::OutOfRange(format!(
                    "slice.index must be below slice.total ({count}), got {index}"
                )));
            }
            Condition::HasId(_) | Condition::HasVector(_) | Condition::Slice(_) => {}
            Condition::Nested { key, filter } => {
                key.validate()?;
                validate_filter(filter, depth + 1, condition_count)?;
            }
            Condition::Filter(filter) => validate_filter(filter, depth + 1, condition_count)?,
        }
    }
    limits::FILTER_CONDITION_COUNT.check_value(*condition_count)
}

fn validate_range(key: &JsonPath, range: Range<f64>) -> Result<()> {
    if range.iterate_bounds().any(f64::is_nan) {
        return Err(Error::InvalidInput(format!(
            "a range bound of `{key}` must be a number, got NaN"
        )));
    }
    Ok(())
}
