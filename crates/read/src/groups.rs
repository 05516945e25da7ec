//! Grouped queries. Each round repeats the query with a filter that admits only the points that can
//! still change the result. See `journal/decisions/application-features.md`.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use liveshard_model::{
    Condition, Distance, FieldType, GroupRequest, JsonPath, MatchValue, PayloadSelector,
    PointGroup, PointId, Predicate, QueryRequest, QueryTarget, Result, ScoredRecord,
    flatten_values,
    limits::{self, ResultSize},
};
use liveshard_query::{compare_ordered_records, compare_scored_records, reserve_parsing_memory};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::request_scope::{get_reserved_bytes, reserve_memory};

use crate::{
    prefetch::ScoreCeilings,
    queries::{execute_prefetches, execute_queries, resolve_inputs},
    query_executor::QueryExecutor,
    request_memory::release_memory_above,
};

/// The number of hits per round, and the limit of a prefetch, double while they are below this.
const MAX_DOUBLED_HIT_COUNT: usize = 1_024;

pub async fn query_groups(
    executor: &QueryExecutor,
    resolved: ResolvedCollection,
    mut request: GroupRequest,
) -> CollectionResult<Vec<PointGroup>> {
    let config = &resolved.collection.config;
    config.prepare_groups(&mut request)?;
    resolve_inputs(
        executor,
        &resolved,
        &mut request.query,
        &ResultSize::default(),
    )
    .await?;
    let mut grouping = Grouping {
        normalizes_uuids: (config.payload_schema.get(&request.key))
            .is_some_and(|schema| schema.field_type == FieldType::Uuid),
        ..Grouping::default()
    };
    match request.query.prefetches.is_empty() {
        true => grouping.run_rounds(executor, &resolved, &request).await?,
        false => {
            grouping
                .run_prefetch_passes(executor, &resolved, &mut request)
                .await?
        }
    }
    Ok(grouping.into_groups(|left, right| compare_hits(&resolved, &request.query, left, right)))
}

fn compare_hits(
    resolved: &ResolvedCollection,
    query: &QueryRequest,
    left: &ScoredRecord,
    right: &ScoredRecord,
) -> Ordering {
    let distance = match &query.target {
        QueryTarget::IdOrder => return left.record.id.cmp(&right.record.id),
        QueryTarget::FieldOrder(order_by) => {
            return compare_ordered_records(order_by, &left.record, &right.record);
        }
        QueryTarget::RandomOrder => return Ordering::Equal,
        QueryTarget::Examples(_)
        | QueryTarget::Fusion(_)
        | QueryTarget::Formula(_)
        | QueryTarget::Text(_) => Distance::Dot,
        QueryTarget::Nearest(_) | QueryTarget::Recommend { .. } | QueryTarget::Mmr { .. } => {
            resolved.collection.config.vectors[&query.vector_name].distance
        }
    };
    compare_scored_records(distance, left, right)
}

fn double_hit_count(hit_count: &mut usize) {
    if *hit_count < MAX_DOUBLED_HIT_COUNT {
        *hit_count *= 2;
    }
}

fn double_prefetch_limits(query: &mut QueryRequest) {
    for prefetch in &mut query.prefetches {
        double_hit_count(&mut prefetch.limit);
        double_prefetch_limits(prefetch);
    }
}

#[derive(Default)]
struct Grouping {
    /// Whether the keys of `groups` are normalized. A group has the spelling of its first hit.
    normalizes_uuids: bool,
    groups: BTreeMap<MatchValue, PointGroup>,
    /// The hits that a later round's condition on the group key might admit again.
    excluded_ids: BTreeSet<PointId>,
    ungroupable_hit_count: usize,
    /// Counts a hit once for each of its groups.
    result_size: ResultSize,
}

impl Grouping {
    /// Groups the hits of the prefetches, and repeats them while groups are missing or incomplete.
    /// They inherit the filter of a round. See `journal/decisions/grouped-prefetch-passes.md`.
    async fn run_prefetch_passes(
        &mut self,
        executor: &QueryExecutor,
        resolved: &ResolvedCollection,
        request: &mut GroupRequest,
    ) -> CollectionResult<()> {
        let initial_bytes = get_reserved_bytes();
        let mut ceilings = ScoreCeilings::default();
        while let Some(mut query) = self.plan_round(request, request.query.limit) {
            let previous_count = self.excluded_ids.len();
            if let Some(hits) =
                execute_prefetches(executor, resolved, &mut query, &mut ceilings).await?
            {
                self.add_hits(request, hits).await?;
            } else {
                let rescoring = GroupRequest {
                    query: QueryRequest {
                        projection: request.query.projection.clone(),
                        ..query
                    },
                    key: request.key.clone(),
                    group_size: request.group_size,
                };
                self.run_rounds(executor, resolved, &rescoring).await?;
            }
            release_memory_above(initial_bytes + self.result_size.get_memory_bytes());
            if self.excluded_ids.len() == previous_count {
                break;
            }
            double_prefetch_limits(&mut request.query);
        }
        Ok(())
    }

    async fn run_rounds(
        &mut self,
        executor: &QueryExecutor,
        resolved: &ResolvedCollection,
        request: &GroupRequest,
    ) -> CollectionResult<()> {
        let mut hit_count = request.query.limit * request.group_size;
        let initial_bytes = get_reserved_bytes();
        // The first hit of a round joins a group or is counted as ungroupable, and both are bounded.
        while let Some(query) = self.plan_round(request, hit_count) {
            let hits = execute_queries(executor, resolved, vec![query], false)
                .await?
                .remove(0);
            let is_exhausted = hits.len() < hit_count;
            self.add_hits(request, hits).await?;
            release_memory_above(initial_bytes + self.result_size.get_memory_bytes());
            if is_exhausted {
                break;
            }
            double_hit_count(&mut hit_count);
        }
        Ok(())
    }

    async fn add_hits(&mut self, request: &GroupRequest, hits: Vec<ScoredRecord>) -> Result<()> {
        for hit in hits {
            let _parsing_memory = reserve_parsing_memory(&hit.record.payload).await?;
            let initial_bytes = self.result_size.get_memory_bytes();
            self.add_hit(request, hit)?;
            reserve_memory(self.result_size.get_memory_bytes() - initial_bytes).await?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// Returns `None` once the result has all its groups and each is full.
    fn plan_round(&self, request: &GroupRequest, hit_count: usize) -> Option<QueryRequest> {
        let (full_values, open_values): (BTreeSet<_>, BTreeSet<_>) = (self.groups.keys().cloned())
            .partition(|value| self.groups[value].hits.len() == request.group_size);
        let predicate = match (
            self.groups.len() < request.query.limit,
            self.normalizes_uuids,
        ) {
            (true, true) => Predicate::MatchExceptUuid(full_values),
            (true, false) => Predicate::MatchExcept(full_values),
            (false, _) if open_values.is_empty() => return None,
            (false, true) => Predicate::MatchAnyUuid(open_values),
            (false, false) => Predicate::MatchAny(open_values),
        };
        let mut query = request.query.clone();
        let key = request.key.clone();
        let top_level_key = JsonPath {
            steps: key.steps[..1].to_vec(),
        };
        query.limit = hit_count;
        query.filter.must.push(Condition::Field { key, predicate });
        query.filter.exclude_ids(self.excluded_ids.clone());
        query.projection.payload = match query.projection.payload {
            PayloadSelector::None => PayloadSelector::Include(vec![top_level_key]),
            _ => PayloadSelector::All,
        };
        Some(query)
    }

    fn add_hit(&mut self, request: &GroupRequest, mut hit: ScoredRecord) -> Result<()> {
        let id = hit.record.id;
        // An `order_by` query returns a point once per value.
        if self.excluded_ids.contains(&id) {
            return Ok(());
        }
        let payload = hit
            .record
            .payload
            .expect("each round selects the group key");
        hit.record.payload = request.query.projection.payload.project_payload(&payload);
        let values: BTreeSet<_> = flatten_values(&request.key.find_values(&payload.to_object()))
            .map(|value| MatchValue::from_json(value).filter(|_| !value.is_boolean()))
            .collect();
        if values.contains(&None) {
            self.excluded_ids.insert(id);
            self.ungroupable_hit_count += 1;
            return limits::UNGROUPABLE_HIT_COUNT.check_value(self.ungroupable_hit_count);
        }
        for value in values.into_iter().flatten() {
            let key = match self.normalizes_uuids {
                true => value.clone().normalize_uuid(),
                false => value.clone(),
            };
            if self.groups.len() < request.query.limit || self.groups.contains_key(&key) {
                let hits = Vec::new();
                let hits = &mut self
                    .groups
                    .entry(key)
                    .or_insert(PointGroup { value, hits })
                    .hits;
                // A point can have several spellings of one UUID.
                let is_member = hits.last().is_some_and(|hit| hit.record.id == id);
                if hits.len() < request.group_size && !is_member {
                    self.result_size.add_records([&hit.record])?;
                    hits.push(hit.clone());
                    self.excluded_ids.insert(id);
                }
            }
        }
        Ok(())
    }

    /// Sorts, because an approximate search or a concurrent write can give a later round a better hit.
    fn into_groups(
        self,
        compare: impl Fn(&ScoredRecord, &ScoredRecord) -> Ordering,
    ) -> Vec<PointGroup> {
        let mut groups = Vec::from_iter(self.groups.into_values());
        for group in &mut groups {
            group.hits.sort_by(&compare);
        }
        groups.sort_by(|left, right| compare(&left.hits[0], &right.hits[0]));
        groups
    }
}
