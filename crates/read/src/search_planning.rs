//! Decides which searches run in phases, and does their work that is the same for all shards.

use std::sync::Arc;

use liveshard_index::{MAX_PLANNED_LIST_COUNT, ScoreScale, count_planned_lists};
use liveshard_model::{
    ClusterVersion, Condition, Distance, FieldType, Filter, PayloadSchema, Predicate, ProbeBudget,
    ProbeRound, Result, SearchEffort, Vector,
};
use liveshard_query::{
    CodebookPlan, PageMerge, PlanUsage, RoundPlanner, SearchRequest, estimate_match_count,
    round_query_vector,
};
use liveshard_routing::{get_codebook, get_local_replica};
use liveshard_runtime::{Stage, request_scope::announce_cost};
use liveshard_shard_map::Collection;
use liveshard_storage::StoredCodebook;

use crate::{
    plan_lengths::{PlanLengths, SearchClass},
    query_executor::QueryExecutor,
    shard_groups::has_group_count,
};

const MIN_RELEASED_PLAN_GROUP_COUNT: usize = 3;

/// The approximate cost of one probe plan.
const PLANNING_COST_NS: f64 = 100_000.0;

/// Gives the searches of one page the published probe budget of `collection`, and samples them.
pub(crate) fn apply_probe_budget(
    executor: &QueryExecutor,
    collection: &Collection,
    requests: &mut [SearchRequest],
) {
    let request = &requests[0];
    let runtime = &executor.reader.runtime;
    let version = runtime.get_cluster_version();
    let find_list_count =
        |filter: &Filter| collection.find_probe_list_count(&request.vector_name, filter, version);
    let (SearchEffort::Default | SearchEffort::Scaled(_), Some(mut list_count)) =
        (request.effort, find_list_count(&request.filter))
    else {
        return;
    };
    let (percent, round) = (request.effort.get_percent(), ProbeRound::All);
    // Calibration repeats each sampled search, which must therefore scan no payloads.
    if uses_indexes(
        &request.filter,
        &collection.config.payload_schema,
        is_served_by_index,
    ) {
        if percent == 100 {
            (executor.query_samples).record_search(runtime, collection.id, request);
        }
    } else if version >= ClusterVersion::V5 {
        // The index ranks rows without such conditions, and the filtered budget is not calibrated for that.
        let unfiltered_count = find_list_count(&Filter::default());
        list_count = list_count.max(unfiltered_count.unwrap_or(0));
    }
    for request in requests {
        request.effort = SearchEffort::Budgeted(percent, ProbeBudget { list_count, round });
    }
}

/// Whether the index's estimates can select the hits of `request` among several groups. The two kinds
/// of search may find different hits, so this depends on neither the coordinator nor the page.
pub(crate) fn has_phases(
    executor: &QueryExecutor,
    collection: &Collection,
    request: &SearchRequest,
) -> bool {
    request.effort != SearchEffort::Exact
        && request.distance != Distance::Manhattan
        && collection.codebooks.contains_key(&request.vector_name)
        && has_group_count(collection, 2)
        && executor.reader.runtime.get_cluster_version() >= ClusterVersion::V4
        && is_indexed(&request.filter, &collection.config.payload_schema)
        && ScoreScale::new(request.distance, &request.vector).is_monotonic()
}

/// `requests` are the searches of one page, by ascending depth.
pub(crate) async fn plan_page(
    executor: &QueryExecutor,
    collection: &Collection,
    requests: &[SearchRequest],
) -> Result<PageMerge> {
    let _timer = executor.reader.runtime.start_stage(Stage::Planning);
    let deepest = requests.last().expect("a page has a search");
    let node_count = (executor.reader.read_router).estimate_node_count(&collection.config);
    let mut planner = create_planner(executor, collection, deepest).await?;
    let probe_plan = planner.as_mut().map(ProbePlanner::plan_probes);
    let sends_vector = node_count <= executor.reader.options.max_single_phase_node_count;
    let version = executor.reader.runtime.get_cluster_version();
    let merge = PageMerge::new(
        requests,
        collection.shards.len(),
        probe_plan,
        sends_vector,
        version,
    );
    Ok(merge.with_planner(planner.map(|planner| Box::new(planner) as _)))
}

/// Below cluster version 4, gives `request` the plan that a coordinator of release 0.3.0 would send.
pub(crate) fn add_released_plan(
    executor: &QueryExecutor,
    collection: &Collection,
    request: &mut SearchRequest,
) {
    if executor.reader.runtime.get_cluster_version() < ClusterVersion::V4
        && request.effort != SearchEffort::Exact
        && has_group_count(collection, MIN_RELEASED_PLAN_GROUP_COUNT)
        && let Some(stored) = get_codebook(&executor.storage, collection, &request.vector_name)
    {
        let plan = stored.get_codebook().plan_released_probes(&request.vector);
        request.probe_plan = Some((stored.get_hash(), plan));
    }
}

/// At cluster version 4, rounds the vector of a wide search as a coordinator of release 0.4.0 does, so
/// that the pages of both agree. See `journal/bugs/search/rounded-query-scores.md`.
pub(crate) fn shorten_vector(
    executor: &QueryExecutor,
    collection: &Collection,
    request: &mut SearchRequest,
) {
    if executor.reader.runtime.get_cluster_version() < ClusterVersion::V5
        && matches!(request.distance, Distance::Cosine | Distance::Dot)
        && (executor.reader.read_router).has_wide_reads(&collection.config)
        && has_phases(executor, collection, request)
        && let Some(vector) = round_query_vector(&request.vector)
    {
        request.vector = vector;
    }
}

/// Returns `None` if this node lacks the codebook. A plan changes only the cost of a search.
async fn create_planner(
    executor: &QueryExecutor,
    collection: &Collection,
    request: &SearchRequest,
) -> Result<Option<ProbePlanner>> {
    let stored = get_codebook(&executor.storage, collection, &request.vector_name);
    let Some(stored) = stored.filter(|stored| stored.get_codebook().is_consistent()) else {
        return Ok(None);
    };
    announce_cost(PLANNING_COST_NS).await;
    let reader = &executor.reader;
    let own_id = reader.transport.get_node_id();
    let local_replica = (collection.shards.iter())
        .filter(|shard| shard.find_replica(own_id).is_some())
        .find_map(|shard| get_local_replica(&reader.server.reconciler, shard.key));
    let mut match_count = None;
    // Ids are hashed to shards, so one of them is a sample of all.
    if let Some(replica) = local_replica.filter(|_| !request.filter.is_empty()) {
        let view = replica.get_store().load_view();
        match_count = Some(estimate_match_count(&reader.runtime, view, &request.filter).await?);
    }
    // Only the groups know the selectivity of a filter, and whether they scan all its matches.
    let initial_list_count = (request.effort.get_budget()).map_or(0, |budget| {
        let base_count = budget.list_count as f32 * (request.effort.get_percent() as f32 / 100.0);
        let depth = request.scope.map_or(request.limit, |scope| scope.limit);
        count_planned_lists(base_count, depth, 1.0).min(MAX_PLANNED_LIST_COUNT)
    });
    Ok(Some(ProbePlanner {
        class: SearchClass::new(stored.get_hash(), request, match_count),
        lengths: executor.plan_lengths.clone(),
        codebook: stored,
        vector: request.vector.clone(),
        initial_list_count,
        difficulty: 1.0,
        cluster_version: reader.runtime.get_cluster_version(),
    }))
}

struct ProbePlanner {
    /// That of the latest plan.
    class: SearchClass,
    lengths: Arc<PlanLengths>,
    codebook: Arc<StoredCodebook>,
    vector: Vector,
    /// The length of the first plan of a class.
    initial_list_count: usize,
    /// The factor of the latest plan's lists that is due to the query. `lengths` excludes it.
    difficulty: f32,
    cluster_version: ClusterVersion,
}

impl ProbePlanner {
    fn plan_probes(&mut self) -> CodebookPlan {
        let list_count = self.lengths.get_list_count(self.class);
        let list_count = list_count.unwrap_or(self.initial_list_count);
        let (codebook, version) = (self.codebook.get_codebook(), self.cluster_version);
        self.difficulty = 1.0;
        let plan = match self.class.round {
            None | Some(ProbeRound::Converging) => {
                codebook.plan_list_count(&self.vector, list_count, version)
            }
            Some(_) => codebook.plan_budgeted_lists(
                &self.vector,
                self.class.has_filter,
                version,
                |difficulty| {
                    self.difficulty = difficulty;
                    MAX_PLANNED_LIST_COUNT.min((list_count as f32 * difficulty).ceil() as usize)
                },
            ),
        };
        Arc::new((self.codebook.get_hash(), plan))
    }
}

impl RoundPlanner for ProbePlanner {
    fn plan_round(&mut self, round: ProbeRound) -> CodebookPlan {
        self.class.round = Some(round);
        self.plan_probes()
    }

    fn record_usage(&mut self, mut usage: PlanUsage) {
        usage.list_count = (usage.list_count as f32 / self.difficulty).ceil() as usize;
        self.lengths.record_usage(self.class, usage);
    }
}

fn is_indexed(filter: &Filter, schema: &PayloadSchema) -> bool {
    uses_indexes(filter, schema, is_decided_by_index)
}

/// Whether each condition of `filter` is on ids, or on a field whose index passes `accepts_index`.
fn uses_indexes(
    filter: &Filter,
    schema: &PayloadSchema,
    accepts_index: fn(&Predicate, FieldType) -> bool,
) -> bool {
    let conditions = [&filter.must, &filter.should, &filter.must_not];
    filter.min_should.is_none()
        && conditions
            .into_iter()
            .flatten()
            .all(|condition| match condition {
                Condition::Field { key, predicate } => (schema.get(key))
                    .is_some_and(|field| accepts_index(predicate, field.field_type.clone())),
                Condition::HasId(_) => true,
                Condition::Filter(filter) => uses_indexes(filter, schema, accepts_index),
                _ => false,
            })
}

/// Whether the index leaves few rows to be verified in their payloads.
fn is_served_by_index(predicate: &Predicate, field_type: FieldType) -> bool {
    matches!(
        (predicate, &field_type),
        (Predicate::MatchText { .. }, FieldType::Text(_))
            | (Predicate::MatchPrefix(_), FieldType::PrefixKeyword)
            | (Predicate::Geo(_), FieldType::Geo)
    ) || is_decided_by_index(predicate, field_type)
}

fn is_decided_by_index(predicate: &Predicate, field_type: FieldType) -> bool {
    use {FieldType::*, Predicate::*};
    matches!(
        (predicate, field_type),
        (
            MatchAny(_),
            Keyword | PrefixKeyword | Integer | Float | Bool | Uuid
        ) | (MatchAnyUuid(_), Uuid)
            | (Range(_) | ExactRange(_), Integer | Float)
            | (DatetimeRange(_) | DatetimeRangeV1(_), Datetime)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_is_indexed_only_if_the_index_type_decides_it() {
        let key: liveshard_model::JsonPath = "field".parse().unwrap();
        let filter = Filter::from(Condition::Field {
            key: key.clone(),
            predicate: Predicate::MatchAny([].into()),
        });
        for (field_type, expected) in [(FieldType::Keyword, true), (FieldType::Datetime, false)] {
            let field = liveshard_model::FieldSchema {
                field_type,
                tuning: Default::default(),
            };
            let schema = PayloadSchema::from([(key.clone(), field)]);
            assert_eq!(is_indexed(&filter, &schema), expected);
        }
    }
}
