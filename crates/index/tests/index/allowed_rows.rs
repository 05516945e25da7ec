//! The form of the allowed rows affects only the time of a search.

use liveshard_index::{AllowedRows, CandidateRequest, find_candidates};
use liveshard_model::SearchEffort;
use liveshard_rows::Bitset;

use super::fixture::{Fixture, create_request};

#[test]
fn each_form_of_the_allowed_rows_gives_the_same_candidates() {
    let fixture = Fixture::from_clusters();
    for step in [3, 37, 1001, 20_001] {
        // The last ids are in no segment.
        let bitsets = fixture
            .index
            .to_row_sets(&Vec::from_iter((0..100_000).step_by(step)));
        let row_sets = Vec::from_iter(bitsets.iter().map(Bitset::to_row_set));
        let row_lists = Vec::from_iter(row_sets.iter().map(|rows| Vec::from_iter(rows.iter())));
        let [flat, mut shared, mut listed] =
            [(); 3].map(|()| fixture.index.list_postings(&bitsets));
        for index in 0..flat.len() {
            shared[index].allowed_rows = AllowedRows::Shared(&row_sets[index]);
            listed[index].allowed_rows = AllowedRows::Listed(&row_lists[index]);
        }
        for query in &fixture.dataset.queries[..20] {
            for effort in [SearchEffort::Default, SearchEffort::Exact] {
                let request = CandidateRequest {
                    effort,
                    ..create_request(query, 10)
                };
                let [expected, from_shared, from_listed] = [&flat, &shared, &listed]
                    .map(|shards| find_candidates(&fixture.codebook, &request, shards));
                assert!(!expected.is_empty());
                assert_eq!(from_shared, expected, "step {step}");
                assert_eq!(from_listed, expected, "step {step}");
            }
        }
    }
}
