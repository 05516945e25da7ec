//! The choice of the rows that a search scores exactly. It reads no file.

use std::{collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use liveshard_index::{
    AbandonReason, AllowedRows, Candidate, CandidateRequest, FilteredRows, LazyFilter,
    ScoreEstimate, SearchScope, ShardPostings, count_planned_lists, try_find_candidates,
};
use liveshard_model::SearchEffort;
use liveshard_payload_index::{PossibleRows, ROW_TEST_COST_NS};
use liveshard_rows::{Bitset, Row, RowSet};
use liveshard_runtime::request_scope::announce_cost;
use liveshard_storage::{PostingGroup, VectorColumn};

use crate::{
    CodebookPlan, SearchRequest,
    batch_reader::iterate_shard_rows,
    selection::{MAX_INLINE_COST_NS, Selection},
};

/// Approximate costs: of reading and scoring one vector, of scoring one code, and of an unfiltered
/// index search for 10 results at the default effort.
const RESCORING_COST_NS: f64 = 1_000.0;
const CODE_COST_NS: f64 = 25.0;
const PROBING_COST_NS: f64 = 150_000.0;

/// The index keeps about this many rows more than the limit. Keeping one takes lazy tests that cost
/// `LAZY_FILTER_COST_NS`, divided by the selectivity.
const SURPLUS_ROW_COUNT: f64 = 40.0;
const LAZY_FILTER_COST_NS: f64 = 540.0;

/// An unfiltered search for 10 results among `REFERENCE_ROW_COUNT` rows visits this many entries.
/// That grows with the fourth root of the rows, and falls with the cube root of the selectivity.
const VISITED_ENTRY_COUNT: f64 = 10_000.0;
const REFERENCE_ROW_COUNT: f64 = 200_000.0;
/// Approximate costs per visited entry: of testing it in the field indexes, of looking it up in a
/// bitset, and of scoring it although a lazy filter rejects it.
const EXACT_TEST_COST_NS: f64 = 30.0;
const BITSET_TEST_COST_NS: f64 = 0.8;
const REJECTED_CODE_COST_NS: f64 = 6.0;
/// The approximate costs of applying a filter to the columns of one shard, and of one list in it.
const SHARD_COLUMN_COST_NS: f64 = 4_500.0;
const RUN_COLUMN_COST_NS: f64 = 12.0;
/// From this mean length, a bitset is tested one run at a time, at the second cost per run.
const MIN_LONG_RUN_LEN: f64 = 8.0;
const RUN_BITSET_COST_NS: f64 = 25.0;

/// How a search applies its filter. The choice depends only on the points, like the result.
#[derive(Clone, Copy, PartialEq)]
enum FilterMethod {
    /// Finds the matches in the probed lists, through the columns of the postings.
    Columns,
    /// Tests the rows whose codes score well. Also stands for a search without a filter.
    Lazy,
    /// Computes all matches first.
    Materialized,
}

/// The index returns a few candidates per result, so it cannot narrow fewer matches than this.
const CANDIDATES_PER_RESULT: usize = 4;

/// The two parts are disjoint.
pub(crate) struct CandidateSet {
    /// Chosen by the vector index. Sorted and distinct.
    indexed: Vec<(Candidate, Option<ScoreEstimate>)>,
    /// Shard indexes with rows that are all scored. Bitsets bound the memory of a full scan.
    scanned: Vec<(usize, RowSet)>,
    /// Whether all rows are known to match the filter, without a test of their payloads.
    pub is_verified: bool,
}

impl CandidateSet {
    pub fn count_indexed_rows(&self) -> usize {
        self.indexed.len()
    }

    pub fn count_scanned_rows(&self) -> usize {
        self.scanned.iter().map(|(_, rows)| rows.len()).sum()
    }

    /// `index` is a position in `iterate_candidates`.
    pub fn get_estimate(&self, index: usize) -> Option<ScoreEstimate> {
        self.indexed.get(index)?.1
    }

    /// Yields the indexed rows first.
    pub fn iterate_candidates(&self) -> impl Iterator<Item = Candidate> + Send {
        let scanned = self
            .scanned
            .iter()
            .flat_map(|(shard_index, rows)| iterate_shard_rows(*shard_index, rows));
        (self.indexed.iter().map(|&(candidate, _)| candidate)).chain(scanned)
    }
}

/// Returns candidates for the best `limit` of `matching_rows` (one set per shard) or, without
/// those, of the rows that the payload indexes do not rule out. There are at least `limit`
/// candidates, unless they are all such rows.
pub(crate) async fn collect_candidates(
    selection: &Arc<Selection>,
    request: &Arc<SearchRequest>,
    probe_plan: Option<CodebookPlan>,
    matching_rows: Option<Arc<[RowSet]>>,
    limit: usize,
    scope: Option<SearchScope>,
    margin_factor: f32,
) -> CandidateSet {
    let (method, filter_cost_ns) = choose_filter_method(selection, request, limit);
    let mut cost_ns = estimate_probing_cost_ns(selection, request, limit) + filter_cost_ns;
    if let Some(rows) = &matching_rows {
        cost_ns += rows.iter().map(RowSet::len).sum::<usize>() as f64 * CODE_COST_NS;
    }
    let request = request.clone();
    let job = move |selection: &Selection, max_cost_ns| {
        let planner = Planner {
            selection,
            request: &request,
            probe_plan: probe_plan.as_ref(),
            limit,
            scope,
            margin_factor,
            max_cost_ns,
            columns: iterate_columns(selection, &request).collect(),
        };
        match &matching_rows {
            Some(rows) => {
                let rows = rows.iter().map(Bitset::from_row_set);
                planner.search_rows(&rows.map(PossibleRows::Flat).collect_vec())
            }
            None if method == FilterMethod::Columns => planner.search_columns(),
            None => match planner.search_lazily(method) {
                Err(AbandonReason::FilterTooSelective)
                    if selection.estimate.materialization_cost_ns <= max_cost_ns as f64 =>
                {
                    planner.search_rows(&selection.find_possible_rows())
                }
                result => result,
            },
        }
    };
    // `cost_ns` is that of a typical query. A much harder one restarts on the pool.
    if cost_ns <= MAX_INLINE_COST_NS
        && let Ok(candidates) = job(selection, 2 * MAX_INLINE_COST_NS as u64)
    {
        return candidates;
    }
    announce_cost(cost_ns).await;
    let result = selection.run_job(f64::INFINITY, move |selection| job(selection, u64::MAX));
    result
        .await
        .expect("a search of known matches without a cost limit completes")
}

/// The cost of `collect_candidates` and of rescoring its result.
pub(crate) fn estimate_ranking_cost_ns(
    selection: &Selection,
    request: &SearchRequest,
    limit: usize,
) -> f64 {
    let scanned_count = match request.effort {
        SearchEffort::Exact => selection.row_count,
        _ => iterate_columns(selection, request)
            .map(|(_, column)| column.get_unindexed_rows().len())
            .sum(),
    };
    let rescored_count =
        scanned_count as f64 * selection.get_selectivity() + (limit * CANDIDATES_PER_RESULT) as f64;
    estimate_probing_cost_ns(selection, request, limit) + rescored_count * RESCORING_COST_NS
}

fn estimate_probing_cost_ns(selection: &Selection, request: &SearchRequest, limit: usize) -> f64 {
    let unfiltered_cost_ns = PROBING_COST_NS * estimate_relative_work(request.effort, limit);
    // A selective filter needs more lists, but leaves fewer codes in each. `min` ignores the NaN of 0 / 0.
    let list_factor = selection.get_selectivity().cbrt().recip().min(3.0);
    (unfiltered_cost_ns * list_factor).min(selection.estimate.possible_count * CODE_COST_NS)
}

/// Returns the cheapest method, and its cost.
fn choose_filter_method(
    selection: &Selection,
    request: &SearchRequest,
    limit: usize,
) -> (FilterMethod, f64) {
    let estimate = selection.estimate;
    let materialized = (FilterMethod::Materialized, estimate.materialization_cost_ns);
    match (
        request.effort == SearchEffort::Exact,
        selection.filter.is_empty(),
    ) {
        (true, _) => return materialized,
        (false, true) => return (FilterMethod::Lazy, 0.0),
        (false, false) => {}
    }
    let (mut unindexed_count, mut run_count, mut is_changing_codebook) = (0, 0, false);
    let mut list_count = 1;
    for (_, column) in iterate_columns(selection, request) {
        unindexed_count += column.get_unindexed_rows().len();
        if let Some(group) = column.get_posting_groups().first() {
            list_count = group.get_codebook().get_codebook().get_list_count();
            run_count += list_count.min(2 * group.get_rows().len());
        }
        is_changing_codebook |= column.get_posting_groups().len() > 1;
    }
    let unindexed_cost_ns = (unindexed_count * ROW_TEST_COST_NS) as f64;
    let lazy_cost_ns = estimate_lazy_cost_ns(selection, limit) + unindexed_cost_ns;
    let (row_count, selectivity) = (selection.row_count as f64, selection.get_selectivity());
    let entry_count = match request.effort {
        SearchEffort::Budgeted(percent, budget) => {
            let base_count = budget.list_count as f32 * percent as f32 / 100.0;
            let depth = request.scope.map_or(limit, |scope| scope.limit);
            let probe_count = count_planned_lists(base_count, depth, selectivity as f32);
            2.0 * row_count * probe_count as f64 / list_count as f64
        }
        _ => {
            VISITED_ENTRY_COUNT
                * estimate_relative_work(request.effort, limit)
                * (row_count / REFERENCE_ROW_COUNT).powf(0.25)
                / selectivity.cbrt()
        }
    };
    let entry_count = entry_count.min(2.0 * row_count);
    let run_len = 2.0 * row_count / run_count as f64;
    let column_cost_ns = entry_count * estimate.undecided_count / row_count * EXACT_TEST_COST_NS
        + entry_count / run_len * RUN_COLUMN_COST_NS
        + selection.views.len() as f64 * SHARD_COLUMN_COST_NS
        + selection.binding_cost_ns
        + unindexed_cost_ns;
    // With few matches, a search scans all of them instead of probing.
    let run_cost_ns = f64::from(run_len >= MIN_LONG_RUN_LEN) * RUN_BITSET_COST_NS;
    let bitset_cost_ns = (entry_count * (BITSET_TEST_COST_NS + run_cost_ns / run_len))
        .min(estimate.possible_count * CODE_COST_NS);
    let rejection_cost_ns = entry_count * (1.0 - selectivity) * REJECTED_CODE_COST_NS;
    // The index would list the matches of an estimate this low, however many they are.
    let min_match_count = limit * CANDIDATES_PER_RESULT + selection.views.len();
    if column_cost_ns < (materialized.1 + bitset_cost_ns).min(lazy_cost_ns + rejection_cost_ns)
        && estimate.possible_count > min_match_count as f64
        && !is_changing_codebook
        && !selection.has_released_rules()
    {
        (FilterMethod::Columns, column_cost_ns)
    } else if lazy_cost_ns <= materialized.1 {
        (FilterMethod::Lazy, lazy_cost_ns)
    } else {
        materialized
    }
}

fn estimate_lazy_cost_ns(selection: &Selection, limit: usize) -> f64 {
    LAZY_FILTER_COST_NS * (limit as f64 + SURPLUS_ROW_COUNT) / selection.get_selectivity()
        + selection.binding_cost_ns
}

/// The work of an index search, relative to one for 10 results at the default effort.
fn estimate_relative_work(effort: SearchEffort, limit: usize) -> f64 {
    let effort_factor = match effort {
        SearchEffort::Default => 1.0,
        SearchEffort::Scaled(percent) | SearchEffort::Budgeted(percent, _) => {
            f64::from(percent) / 100.0
        }
        SearchEffort::Exact => 0.0,
    };
    effort_factor * (0.75 + limit as f64 / 40.0)
}

fn iterate_columns<'a>(
    selection: &'a Selection,
    request: &SearchRequest,
) -> impl Iterator<Item = (usize, &'a VectorColumn)> {
    let views = selection.views.iter().enumerate();
    views.filter_map(|(shard_index, view)| {
        Some((shard_index, view.get_vector_column(&request.vector_name)?))
    })
}

struct Planner<'a> {
    selection: &'a Selection,
    request: &'a SearchRequest,
    /// The postings of its codebook need no `request.vector`.
    probe_plan: Option<&'a CodebookPlan>,
    limit: usize,
    scope: Option<SearchScope>,
    margin_factor: f32,
    max_cost_ns: u64,
    columns: Vec<(usize, &'a VectorColumn)>,
}

/// The allowed rows of one posting group.
struct GroupRows<'a> {
    shard_index: usize,
    group: &'a PostingGroup,
    rows: AllowedRows<'a>,
}

impl Planner<'_> {
    fn search_columns(&self) -> Result<CandidateSet, AbandonReason> {
        let Selection {
            estimate, views, ..
        } = self.selection;
        let filters = self.selection.bind_lazily();
        let groups = Vec::from_iter(self.iterate_groups().map(|(shard_index, group)| {
            let rows = FilteredRows::new(
                group.get_rows(),
                filters.get_filter(shard_index),
                self.selection.get_selectivity(),
                estimate.materialization_cost_ns / views.len() as f64,
                estimate.undecided_count / self.selection.row_count as f64 * EXACT_TEST_COST_NS,
            );
            (shard_index, group, rows)
        }));
        let groups = groups.iter().map(|(shard_index, group, rows)| GroupRows {
            shard_index: *shard_index,
            group,
            rows: AllowedRows::Filtered(rows),
        });
        let is_match = |shard_index, row| filters.get_filter(shard_index).is_possible_match(row);
        Ok(CandidateSet {
            indexed: self.search_groups(groups, None)?,
            scanned: self.select_unindexed_rows(is_match),
            is_verified: filters.is_known_exact(),
        })
    }

    /// Tests the filter only on rows whose codes score well.
    fn search_lazily(&self, method: FilterMethod) -> Result<CandidateSet, AbandonReason> {
        if method == FilterMethod::Materialized {
            return Err(AbandonReason::FilterTooSelective);
        }
        let is_filtered = !self.selection.filter.is_empty();
        let materialization_cost_ns = self.selection.estimate.materialization_cost_ns;
        let filters = is_filtered.then(|| self.selection.bind_lazily());
        let is_match = |shard_index, row| {
            filters
                .as_ref()
                .is_none_or(|filters| filters.get_filter(shard_index).is_possible_match(row))
        };
        let groups = self.iterate_groups().map(|(shard_index, group)| GroupRows {
            shard_index,
            group,
            rows: AllowedRows::Live(group.get_rows()),
        });
        let prefetch_row = |shard_index, row| {
            if let Some(filters) = &filters {
                filters.get_filter(shard_index).prefetch_row(row);
            }
        };
        let lazy_filter = LazyFilter {
            prefetch_row: &prefetch_row,
            is_match: &is_match,
            materialization_cost_ns: materialization_cost_ns as u64,
            selectivity: self.selection.get_selectivity() as f32,
        };
        let indexed = self.search_groups(groups, is_filtered.then_some(lazy_filter))?;
        Ok(CandidateSet {
            indexed,
            scanned: self.select_unindexed_rows(is_match),
            is_verified: !is_filtered,
        })
    }

    fn iterate_groups(&self) -> impl Iterator<Item = (usize, &PostingGroup)> {
        self.columns.iter().flat_map(|&(shard_index, column)| {
            (column.get_posting_groups().iter()).map(move |group| (shard_index, group))
        })
    }

    fn select_unindexed_rows(&self, is_match: impl Fn(usize, Row) -> bool) -> Vec<(usize, RowSet)> {
        let select_rows = |(shard_index, rows): (usize, &RowSet)| {
            let rows = match self.selection.filter.is_empty() {
                true => rows.clone(),
                false => rows
                    .iter()
                    .filter(|&row| is_match(shard_index, row))
                    .collect(),
            };
            (shard_index, rows)
        };
        self.iterate_unindexed_rows().map(select_rows).collect()
    }

    fn search_rows(&self, allowed_rows: &[PossibleRows]) -> Result<CandidateSet, AbandonReason> {
        let restrict_rows =
            |shard_index: usize, rows| allowed_rows[shard_index].select_members(rows);
        let has_few_rows = (allowed_rows.iter())
            .try_fold(self.limit * CANDIDATES_PER_RESULT, |count, rows| {
                rows.subtract_from(count)
            })
            .is_some();
        if self.request.effort == SearchEffort::Exact || has_few_rows {
            let scanned = self.columns.iter().map(|&(shard_index, column)| {
                (shard_index, restrict_rows(shard_index, column.get_rows()))
            });
            return Ok(CandidateSet {
                indexed: Vec::new(),
                scanned: scanned.collect(),
                is_verified: false,
            });
        }
        let mut groups = Vec::with_capacity(self.columns.len());
        for &(shard_index, column) in &self.columns {
            // A row that has moved is in the postings of two groups. Allowing it in both would
            // let it take two candidate positions.
            let is_restricted = column.get_posting_groups().len() > 1;
            groups.extend(column.get_posting_groups().iter().map(|group| {
                let rows = is_restricted.then(|| restrict_rows(shard_index, group.get_rows()));
                (shard_index, group, rows)
            }));
        }
        let groups = groups.iter().map(|(shard_index, group, rows)| GroupRows {
            shard_index: *shard_index,
            group,
            rows: (rows.as_ref()).map_or((&allowed_rows[*shard_index]).into(), AllowedRows::Shared),
        });
        Ok(CandidateSet {
            indexed: self.search_groups(groups, None)?,
            scanned: self
                .iterate_unindexed_rows()
                .map(|(shard_index, rows)| (shard_index, restrict_rows(shard_index, rows)))
                .collect(),
            is_verified: false,
        })
    }

    /// Runs one index search per codebook version, since their estimates are not comparable.
    fn search_groups<'a>(
        &self,
        groups: impl Iterator<Item = GroupRows<'a>>,
        lazy_filter: Option<LazyFilter>,
    ) -> Result<Vec<(Candidate, Option<ScoreEstimate>)>, AbandonReason> {
        let mut groups_by_codebook = BTreeMap::<_, Vec<_>>::new();
        for entry in groups {
            groups_by_codebook
                .entry(entry.group.get_codebook().get_hash())
                .or_default()
                .push(entry);
        }
        let mut candidates = Vec::new();
        for (hash, entries) in groups_by_codebook {
            let codebook = entries[0].group.get_codebook().get_codebook();
            let plan = (self.probe_plan.filter(|plan| plan.0 == hash)).map(|plan| &plan.1);
            let released_plan =
                (self.selection.has_released_rules() && plan.is_none()).then(|| {
                    let plan = (self.request.probe_plan.as_ref()).filter(|plan| plan.0 == hash);
                    codebook.plan_released_search(&self.request.vector, plan.map(|plan| &plan.1))
                });
            let request = CandidateRequest {
                query: &self.request.vector,
                limit: self.limit,
                effort: self.request.effort,
                scope: self.scope,
                margin_factor: self.margin_factor,
                probe_plan: plan.or(released_plan.as_ref()),
                cluster_version: self.selection.cluster_version,
            };
            let shards = entries
                .iter()
                .map(|entry| ShardPostings {
                    postings: entry.group.iterate_postings().collect(),
                    allowed_rows: entry.rows,
                    live_row_count: entry.group.get_rows().len(),
                })
                .collect_vec();
            let is_match = |entry_index: usize, row| {
                lazy_filter
                    .is_none_or(|filter| (filter.is_match)(entries[entry_index].shard_index, row))
            };
            let prefetch_row = |entry_index: usize, row| {
                if let Some(filter) = lazy_filter {
                    (filter.prefetch_row)(entries[entry_index].shard_index, row);
                }
            };
            let filter = lazy_filter.map(|filter| LazyFilter {
                prefetch_row: &prefetch_row,
                is_match: &is_match,
                ..filter
            });
            let get_point_id = |entry_index: usize, row| {
                self.selection.views[entries[entry_index].shard_index].get_id(row)
            };
            let found = try_find_candidates(
                codebook,
                &request,
                &shards,
                &get_point_id,
                filter,
                self.max_cost_ns,
            )?;
            candidates.extend(found.into_iter().map(|(mut candidate, estimate)| {
                candidate.shard_index = entries[candidate.shard_index].shard_index;
                (candidate, estimate)
            }));
        }
        candidates.sort_unstable_by_key(|&(candidate, _)| candidate);
        Ok(candidates)
    }

    fn iterate_unindexed_rows(&self) -> impl Iterator<Item = (usize, &RowSet)> {
        let columns = self.columns.iter();
        columns
            .map(|&(shard_index, column)| (shard_index, column.get_unindexed_rows()))
            .filter(|(_, rows)| !rows.is_empty())
    }
}
