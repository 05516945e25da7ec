//! Validation of filters.

use crate::{
    ClusterVersion, CollectionConfig, Condition, Error, ExactNumber, Filter, JsonPath, MinShould,
    Predicate, Range, Result, Slice, TextMode, limits,
};

impl CollectionConfig {
    /// Validates `filter` and binds its predicates.
    pub fn prepare_filter(
        &self,
        filter: &mut Filter,
        cluster_version: ClusterVersion,
    ) -> Result<()> {
        validate_filter(filter, 1, &mut 0)?;
        limits::FILTER_TERM_COUNT.check_value(filter.count_terms())?;
        filter.bind_predicates(&self.payload_schema, cluster_version);
        Ok(())
    }

    /// Like `prepare_filter`, for a filter that selects the points of a write.
    pub(crate) fn prepare_write_filter(
        &self,
        filter: &mut Filter,
        cluster_version: ClusterVersion,
    ) -> Result<()> {
        self.prepare_filter(filter, cluster_version)?;
        reject_ambiguous_phrases(filter)
    }
}

/// Fails if the bound `filter` would select other points than in cluster version 3.
fn reject_ambiguous_phrases(filter: &Filter) -> Result<()> {
    (filter.iterate_conditions()).try_for_each(|condition| match condition {
        Condition::Field {
            key,
            predicate:
                Predicate::MatchText {
                    text,
                    params: Some(params),
                    mode: TextMode::PhraseV1,
                },
        } if params.is_phrase_ambiguous(text) => Err(Error::Unsupported(format!(
            "a write with a `match.phrase` of several words under the prefix tokenizer of `{key}` \
             needs cluster version 3. Finish the upgrade, or select the points by id"
        ))),
        Condition::Nested { filter, .. } | Condition::Filter(filter) => {
            reject_ambiguous_phrases(filter)
        }
        _ => Ok(()),
    })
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
