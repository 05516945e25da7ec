//! A plan only saves work: it never changes the candidates or their estimates.

use liveshard_index::{CandidateRequest, ProbePlan, get_row_as_id, try_find_candidates};
use liveshard_model::{ProbeBudget, ProbeRound, SearchEffort};

use super::fixture::{DISTANCES, Fixture, create_request};
use super::*;

#[test]
fn serialized_plan_of_any_length_replaces_the_query() {
    for distance in DISTANCES {
        let dataset = generate_dataset(Distribution::Unnormalized, distance, 90_000, 64);
        let fixture = Fixture::new(dataset, 15_000);
        let (codebook, row_sets) = (
            &fixture.codebook,
            fixture.index.to_row_sets(&fixture.all_ids),
        );
        let shards = fixture.index.list_postings(&row_sets);
        let search_index = |request| {
            try_find_candidates(codebook, &request, &shards, &get_row_as_id, None, u64::MAX)
        };
        let plans = Vec::from_iter(fixture.dataset.queries.iter().flat_map(|query| {
            [0, 30, 2_000].map(|list_count| {
                let bytes = postcard::to_stdvec(&codebook.plan_list_count(
                    query,
                    list_count,
                    liveshard_model::ClusterVersion::LATEST,
                ));
                (
                    query,
                    postcard::from_bytes::<ProbePlan>(&bytes.unwrap()).unwrap(),
                )
            })
        }));
        let budget = ProbeBudget {
            list_count: 60,
            round: ProbeRound::All,
        };
        for (query, plan) in &plans {
            assert!(codebook.accepts_plan(plan));
            for effort in [SearchEffort::Default, SearchEffort::Budgeted(100, budget)] {
                let create_request = |query, probe_plan| CandidateRequest {
                    effort,
                    probe_plan,
                    ..create_request(query, 10)
                };
                assert_eq!(
                    search_index(create_request(&[], Some(plan))),
                    search_index(create_request(query, None)),
                    "{distance:?}, {effort:?}"
                );
            }
        }
    }
}

#[test]
fn plan_is_compact_and_only_its_codebook_accepts_it() {
    let [fixture, other] = [384, 64].map(|dimension| {
        Fixture::new(
            generate_dataset(Distribution::Clustered, Distance::Cosine, 4000, dimension),
            4000,
        )
    });
    for query in &fixture.dataset.queries {
        let plan = fixture.codebook.plan_probes(query);
        let byte_count = postcard::to_stdvec(&plan).unwrap().len();
        assert!(byte_count <= 1000, "the plan has {byte_count} bytes");
        assert!(!other.codebook.accepts_plan(&plan));
    }
}
