//! Validation of queries. A `prepare_*` method also normalizes the query vectors and prepares the
//! filters of its request.

use crate::{
    CollectionConfig, Conversion, Error, ExampleScoring, Expression, Fusion, FusionMethod,
    GroupRequest, JsonPath, OrderValue, QueryRequest, QueryTarget, Result, TextParams, TextQuery,
    VectorInput, limits,
};

impl CollectionConfig {
    pub fn prepare_queries(&self, requests: &mut [QueryRequest]) -> Result<()> {
        limits::BATCH_QUERY_COUNT.check_value(requests.len())?;
        let prefetch_counts = requests.iter().map(QueryRequest::count_prefetches);
        limits::BATCH_PREFETCH_COUNT.check_value(prefetch_counts.sum())?;
        requests
            .iter_mut()
            .try_for_each(|request| self.prepare_query(request))?;
        let result_counts = requests
            .iter()
            .map(|request| request.sum_stages(|stage| stage.limit + stage.offset));
        limits::BATCH_RESULT_COUNT.check_value(result_counts.sum())
    }

    pub fn prepare_groups(&self, request: &mut GroupRequest) -> Result<()> {
        assert_eq!(request.query.offset, 0, "a grouped query has no offset");
        if matches!(request.query.target, QueryTarget::Mmr { .. }) {
            return Err(Error::Unsupported(
                "liveshard does not support `mmr` in grouped queries".into(),
            ));
        }
        request.key.validate()?;
        let group_count = request.query.limit;
        limits::GROUP_COUNT.check_value(group_count)?;
        limits::GROUP_SIZE.check_value(request.group_size)?;
        limits::GROUP_HIT_COUNT.check_value(group_count * request.group_size)?;
        scale_prefetch_limits(&mut request.query, request.group_size);
        self.prepare_queries(std::slice::from_mut(&mut request.query))
    }

    /// Returns the key and the parameters of the text index that `using` names.
    pub fn get_scored_index(&self, using: &str) -> Result<(JsonPath, TextParams)> {
        if using.is_empty() {
            return Err(Error::InvalidInput(
                "a text query needs `using`, the key of a text index".into(),
            ));
        }
        let key: JsonPath = using.parse()?;
        let problem =
            match (self.payload_schema.get(&key)).and_then(|schema| schema.get_text_params()) {
                Some(params) if params.is_scored() => return Ok((key, params)),
                Some(_) => "whose index does not score. Create it with `scoring`",
                None => "which has none",
            };
        Err(Error::InvalidInput(format!(
            "a text query needs a text index of `{key}`, {problem}"
        )))
    }

    fn prepare_query(&self, request: &mut QueryRequest) -> Result<()> {
        limits::RESULT_COUNT.check_value(request.limit)?;
        limits::RESULT_OFFSET.check_value(request.offset)?;
        if request.score_threshold.is_some_and(f32::is_nan) {
            return Err(Error::InvalidInput(
                "score_threshold must be a number, got NaN".into(),
            ));
        }
        validate_parameter_combination(request)?;
        if !request.prefetches.is_empty() {
            self.prepare_prefetches(request)?;
        }
        self.prepare_target(request)?;
        self.prepare_sparse_parameters(request)?;
        self.validate_projection(&request.projection)?;
        self.prepare_filter(&mut request.filter)
    }

    fn prepare_sparse_parameters(&self, request: &mut QueryRequest) -> Result<()> {
        let name = &request.vector_name;
        let params = (self.vectors.get(name).and_then(|params| params.sparse))
            .filter(|_| !matches!(request.target, QueryTarget::Text(_)));
        if matches!(request.target, QueryTarget::Examples(_))
            && params.is_some_and(|params| params.has_idf)
        {
            return Err(Error::Unsupported(format!(
                "liveshard does not support `best_score`, `sum_scores`, `discover` or `context` with the sparse vector {name:?}, which has the `idf` modifier"
            )));
        }
        match &mut request.idf_corpus {
            None => Ok(()),
            Some(corpus) if params.is_some_and(|params| params.has_idf) => {
                self.prepare_filter(corpus)
            }
            Some(_) => Err(Error::InvalidInput(format!(
                "`params.idf` needs a sparse vector with the `idf` modifier, got vector {name:?}"
            ))),
        }
    }

    fn prepare_prefetches(&self, request: &mut QueryRequest) -> Result<()> {
        let prefetch_count = request.count_prefetches();
        limits::PREFETCH_COUNT.check_value(prefetch_count)?;
        limits::INHERITED_TERM_COUNT.check_value(prefetch_count * request.filter.count_terms())?;
        self.prepare_queries(&mut request.prefetches)
    }

    fn prepare_target(&self, request: &mut QueryRequest) -> Result<()> {
        match &mut request.target {
            // Every request has its own order, so an offset could only shorten the sample.
            QueryTarget::RandomOrder if request.prefetches.is_empty() => request.offset = 0,
            QueryTarget::Nearest(_) | QueryTarget::IdOrder | QueryTarget::RandomOrder => {}
            QueryTarget::Fusion(fusion) => validate_fusion(fusion, request.prefetches.len())?,
            QueryTarget::Text(query) => {
                query.validate()?;
                self.get_scored_index(&request.vector_name)?;
            }
            QueryTarget::Formula(formula) => {
                let hit_count: usize = request
                    .prefetches
                    .iter()
                    .map(|prefetch| prefetch.limit)
                    .sum();
                limits::FORMULA_EVALUATION_COUNT
                    .check_value(formula.expression.count_terms() * hit_count)?;
                self.prepare_expression(&mut formula.expression)?;
            }
            QueryTarget::Recommend { positive, negative } => {
                if positive.is_empty() {
                    return Err(Error::InvalidInput(
                        "average_vector needs at least 1 `positive` example, got 0".into(),
                    ));
                }
                limits::EXAMPLE_COUNT.check_value(positive.len() + negative.len())?;
            }
            QueryTarget::Examples(examples) => {
                let example_count = examples.iterate_inputs().count();
                if example_count == 0 && examples.scoring != ExampleScoring::Pairs {
                    return Err(Error::InvalidInput(
                        "`recommend` needs at least 1 example, got 0".into(),
                    ));
                }
                limits::EXAMPLE_COUNT.check_value(example_count)?;
            }
            QueryTarget::Mmr {
                diversity,
                candidate_count,
                ..
            } => {
                if !(0.0..=1.0).contains(diversity) {
                    return Err(Error::OutOfRange(format!(
                        "diversity must be from 0 to 1, got {diversity}"
                    )));
                }
                let result_count = request.limit + request.offset;
                let candidate_count = candidate_count.unwrap_or(request.limit);
                limits::MMR_CANDIDATE_COUNT.check_value(candidate_count)?;
                limits::MMR_COMPARISON_COUNT
                    .check_value(candidate_count * result_count.min(candidate_count))?;
            }
            QueryTarget::FieldOrder(order_by) => {
                self.get_order_type(order_by)?;
                if matches!(order_by.start_value, Some(OrderValue::Float(value)) if value.is_nan())
                {
                    return Err(Error::InvalidInput(
                        "start_from must be a number, got NaN".into(),
                    ));
                }
            }
        }
        // The examples of a recommendation are averaged as given, and only their mean is normalized.
        let is_averaged = matches!(request.target, QueryTarget::Recommend { .. });
        for input in request.target.iterate_inputs_mut() {
            let params = self.get_vector_params(&request.vector_name)?;
            if let VectorInput::Vector(vector) = input {
                let vector = if is_averaged {
                    &mut vector.clone()
                } else {
                    vector
                };
                params.prepare_query_vector(&request.vector_name, vector)?;
            }
        }
        Ok(())
    }

    fn prepare_expression(&self, expression: &mut Expression) -> Result<()> {
        match expression {
            Expression::Constant(value) if !value.is_finite() => Err(Error::InvalidInput(format!(
                "a constant in a formula must be finite, got {value}"
            ))),
            Expression::Variable(_, Conversion::GeoDistance(origin)) => origin.validate(),
            Expression::Constant(_) | Expression::Variable(..) => Ok(()),
            Expression::Condition(filter) => self.prepare_filter(filter),
            Expression::Operation(operator, operands) => {
                operator.validate(operands.len())?;
                operands
                    .iter_mut()
                    .try_for_each(|operand| self.prepare_expression(operand))
            }
        }
    }
}

impl TextQuery {
    fn validate(&self) -> Result<()> {
        for (name, value, max) in [("k", self.k, f32::MAX), ("b", self.b, 1.0)] {
            if !(0.0..=max).contains(&value) {
                return Err(Error::OutOfRange(format!(
                    "the BM25 parameter `{name}` must be from 0 to {max:e}, got {value}"
                )));
            }
        }
        limits::TEXT_QUERY_BYTE_COUNT.check_value(self.text.len())
    }
}

/// Rejects the parameters that have no meaning for the target of `request`.
fn validate_parameter_combination(request: &QueryRequest) -> Result<()> {
    use QueryTarget::{FieldOrder, Formula, Fusion, IdOrder, RandomOrder};
    let message = match request.target {
        IdOrder if !request.prefetches.is_empty() => {
            "`prefetch` needs a `query` that ranks its hits"
        }
        IdOrder | FieldOrder(_) | RandomOrder if request.score_threshold.is_some() => {
            "score_threshold needs a `query` that computes scores"
        }
        Fusion(_) | Formula(_) if request.prefetches.is_empty() => {
            "a fusion or a formula needs at least 1 `prefetch`, got 0"
        }
        Fusion(_) if !request.vector_name.is_empty() => {
            "a fusion cannot have `using`: set it in each `prefetch`"
        }
        _ => return Ok(()),
    };
    Err(Error::InvalidInput(message.into()))
}

fn validate_fusion(fusion: &Fusion, prefetch_count: usize) -> Result<()> {
    if let FusionMethod::ReciprocalRank { k } = fusion.method {
        limits::RANK_CONSTANT.check_value(k as usize)?;
    }
    let Some(weights) = &fusion.weights else {
        return Ok(());
    };
    if let Some(weight) = weights
        .iter()
        .find(|weight| !(0.0..=limits::MAX_FUSION_WEIGHT).contains(*weight))
    {
        return Err(Error::OutOfRange(format!(
            "fusion weights must be from 0 to {:e}, got {weight}",
            limits::MAX_FUSION_WEIGHT
        )));
    }
    if weights.len() != prefetch_count {
        return Err(Error::InvalidInput(format!(
            "the number of fusion weights must be that of the prefetches ({prefetch_count}), got {}",
            weights.len()
        )));
    }
    Ok(())
}

/// In a grouped query, the `limit` of a prefetch counts groups.
fn scale_prefetch_limits(request: &mut QueryRequest, group_size: usize) {
    for prefetch in &mut request.prefetches {
        prefetch.limit = prefetch.limit.saturating_mul(group_size);
        scale_prefetch_limits(prefetch, group_size);
    }
}
