//! The lists of a budgeted search follow the difficulty of its query.

use liveshard_index::{
    AllowedRows, CandidateRequest, ProbePlan, SearchScope, ShardPostings, choose_next_round,
    get_row_as_id, try_find_candidates,
};
use liveshard_model::{ClusterVersion, ProbeBudget, ProbeRound, SearchEffort};
use liveshard_rows::Bitset;

use super::fixture::{Fixture, create_request};
use super::*;

/// The first round of one query.
struct RoundOutput {
    ids: Vec<usize>,
    list_count: u32,
    next_round: Option<ProbeRound>,
}

fn run_first_round(
    fixture: &Fixture,
    shards: &[ShardPostings],
    plan: &ProbePlan,
    list_count: u32,
    cluster_version: ClusterVersion,
) -> RoundOutput {
    let round = ProbeRound::First;
    let request = CandidateRequest {
        effort: SearchEffort::Budgeted(100, ProbeBudget { list_count, round }),
        probe_plan: Some(plan),
        // A group with a small share of the shards probes all lists of the round.
        scope: Some(SearchScope {
            shard_count: 8 * shards.len(),
            limit: 10,
        }),
        cluster_version,
        ..create_request(&[], 10)
    };
    let codebook = &fixture.codebook;
    let found = try_find_candidates(codebook, &request, shards, &get_row_as_id, None, u64::MAX);
    let (candidates, estimates): (Vec<_>, Vec<_>) = found.unwrap().into_iter().unzip();
    RoundOutput {
        ids: fixture.index.to_ids(&candidates),
        list_count: plan.take_used_list_count(),
        next_round: choose_next_round(round, estimates.into_iter().flatten(), 10, cluster_version),
    }
}

/// Returns the rounds of all queries, and their recall.
fn run_first_rounds(
    fixture: &Fixture,
    list_count: u32,
    cluster_version: ClusterVersion,
) -> (Vec<RoundOutput>, f64) {
    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let rows = Vec::from_iter(row_sets.iter().map(Bitset::to_row_set));
    let mut shards = fixture.index.list_postings(&row_sets);
    for (shard, rows) in shards.iter_mut().zip(&rows) {
        shard.allowed_rows = AllowedRows::Live(rows);
    }
    let outputs = Vec::from_iter(fixture.dataset.queries.iter().map(|query| {
        let mut planned_count = 0;
        let plan =
            (fixture.codebook).plan_budgeted_lists(query, false, cluster_version, |factor| {
                planned_count = (factor * list_count as f32).ceil() as usize;
                planned_count
            });
        let output = run_first_round(fixture, &shards, &plan, list_count, cluster_version);
        assert!(output.list_count as usize <= planned_count.max(8));
        output
    }));
    let results = Vec::from_iter(outputs.iter().map(|output| output.ids.clone()));
    let recall = fixture.compute_recall(&results, &fixture.all_ids, 10);
    (outputs, recall)
}

fn count_rounds(outputs: &[RoundOutput], round: ProbeRound) -> usize {
    let has_round = |output: &&RoundOutput| output.next_round == Some(round);
    outputs.iter().filter(has_round).count()
}

fn create_fixture() -> Fixture {
    const VECTOR_COUNT: usize = 90_000;
    let vectors = generate_vectors(Distribution::Clustered, VECTOR_COUNT + 1000, 128, 1);
    Fixture::new(Dataset::new(Distance::Cosine, vectors, 1000), VECTOR_COUNT)
}

#[test]
fn equal_mean_list_count_gives_a_higher_recall_and_fewer_later_rounds_than_at_version_4() {
    let fixture = create_fixture();
    let (outputs, recall) = run_first_rounds(&fixture, 20, ClusterVersion::V5);
    let list_counts = outputs.iter().map(|output| output.list_count);
    let mean_count = list_counts.sum::<u32>().div_ceil(outputs.len() as u32);
    let (old_outputs, old_recall) = run_first_rounds(&fixture, mean_count, ClusterVersion::V4);
    let max_old_count = old_outputs.iter().map(|output| output.list_count).max();
    assert_eq!(max_old_count, Some(mean_count));
    let [later_count, old_later_count] = [&outputs, &old_outputs].map(|outputs| {
        count_rounds(outputs, ProbeRound::Second) + count_rounds(outputs, ProbeRound::Converging)
    });
    assert!(
        1.0 - recall < 0.9 * (1.0 - old_recall) && 2 * later_count < old_later_count,
        "{mean_count} lists give a recall of {recall} and {later_count} later rounds, \
         against {old_recall} and {old_later_count}"
    );
    // The smallest clusters have no centroid.
    let [converging_count, old_converging_count] =
        [&outputs, &old_outputs].map(|outputs| count_rounds(outputs, ProbeRound::Converging));
    assert!(
        3 * converging_count < old_converging_count,
        "{converging_count} queries converge, against {old_converging_count}"
    );
}
