//! The limits on reads. Each check of a whole request returns its cost in tokens.

use liveshard_model::{Filter, JsonPath, QueryTarget, Result, SearchEffort, VectorInput};

use super::{Checker, build_violation, check_limit};
use crate::reads::Query;

impl Checker<'_> {
    pub(super) fn check_scan(&self, filter: &Filter, is_exact: bool) -> Result<usize> {
        self.check_exactness(is_exact)?;
        self.check_tenant_filter(filter)?;
        Ok(1 + self.check_read_filter(filter)?)
    }

    pub(super) fn check_query(&self, query: &Query) -> Result<usize> {
        self.check_tenant_filter(&query.request.filter)?;
        self.check_stage(query)
    }

    pub(super) fn check_groups(
        &self,
        query: &Query,
        key: &JsonPath,
        group_size: usize,
    ) -> Result<usize> {
        let hit_count = query.request.limit.saturating_mul(group_size);
        check_limit("limit", hit_count, self.limits.max_query_limit)?;
        if self.limits.unindexed_filtering_retrieve == Some(false) {
            self.require_index(key, &["keyword", "integer", "uuid", "bool"], "`group_by`")?;
        }
        self.check_query(query)
    }

    fn check_stage(&self, query: &Query) -> Result<usize> {
        let request = &query.request;
        check_limit("limit", request.limit, self.limits.max_query_limit)?;
        self.check_exactness(request.effort == SearchEffort::Exact)?;
        if let SearchEffort::Scaled(hnsw_ef) = request.effort {
            check_limit("hnsw_ef", hnsw_ef as usize, self.limits.search_max_hnsw_ef)?;
        }
        if let Some((value, limit)) = query.oversampling.zip(self.limits.search_max_oversampling)
            && value > limit
        {
            return Err(build_violation(
                format_args!("Limit exceeded {value} > {limit} for \"oversampling\""),
                "Reduce it",
            ));
        }
        if let Some(corpus) = &request.idf_corpus {
            self.check_read_filter(corpus)?;
        }
        if let QueryTarget::Formula(formula) = &request.target {
            self.check_expression(&formula.expression)?;
        }
        let prefetch_costs = query
            .prefetches
            .iter()
            .map(|prefetch| self.check_stage(prefetch));
        Ok(count_scored_vectors(&request.target).max(1)
            + self.check_read_filter(&request.filter)?
            + prefetch_costs.sum::<Result<usize>>()?)
    }

    fn check_read_filter(&self, filter: &Filter) -> Result<usize> {
        self.check_filter(filter, self.limits.unindexed_filtering_retrieve)
    }

    fn check_exactness(&self, is_exact: bool) -> Result<()> {
        match is_exact && self.limits.search_allow_exact == Some(false) {
            true => Err(build_violation(
                "Exact search is disabled",
                "Set `exact` to false",
            )),
            false => Ok(()),
        }
    }
}

fn count_scored_vectors(target: &QueryTarget) -> usize {
    let count_members = |input: &VectorInput| match input {
        VectorInput::Vector(vector) if vector.is_multi() => vector.iterate_members().len(),
        _ => 1,
    };
    match target {
        QueryTarget::Nearest(input) | QueryTarget::Mmr { input, .. } => count_members(input),
        QueryTarget::Examples(examples) => examples.iterate_inputs().map(count_members).sum(),
        _ => 1,
    }
}
