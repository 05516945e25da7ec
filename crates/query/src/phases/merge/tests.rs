use liveshard_model::{Distance, NodeId, PointId, ProbeBudget, SearchEffort};

use super::{super::ExactValues, *};

/// Returns the scan of a group with more hits than the ranking's depth. Those of the deeper ranking are
/// late until its converging round.
fn create_scan(ranking: &RankingQuery) -> RankingScan {
    let is_late = ranking.depth > 10 && ranking.round != Some(ProbeRound::Converging);
    let candidates = (1..=4 * ranking.depth as u64).map(|id| {
        let score = (id as f32).recip();
        let estimate = postcard::to_allocvec(&(score, 0.01_f32, 0.01_f32, is_late, false)).unwrap();
        ScanCandidate {
            id: PointId::Integer(id),
            version: 1,
            group_index: 0,
            estimate: Some(postcard::from_bytes(&estimate).unwrap()),
            exact: Some(ExactValues::from_score(score)),
        }
    });
    RankingScan {
        candidates: candidates.collect(),
        group_limits: vec![ranking.depth],
    }
}

/// An exhaustive ranking can have other hits, so the second page would disagree with the first.
#[test]
fn rounds_of_a_deeper_ranking_do_not_make_the_first_one_exhaustive() {
    let budget = ProbeBudget {
        list_count: 8,
        round: ProbeRound::All,
    };
    let requests = [10, 30].map(|limit| SearchRequest {
        vector: vec![1.0].into(),
        vector_name: String::new(),
        distance: Distance::Dot,
        filter: Default::default(),
        limit,
        score_threshold: None,
        effort: SearchEffort::Budgeted(100, budget),
        probe_plan: None,
        scope: None,
        projection: Default::default(),
    });
    let mut merge = PageMerge::new(&requests, 1, None, false, ClusterVersion::LATEST);
    merge.sends_vector = false;
    let mut round_count = 0;
    while let Some((scanned_origin, request)) = merge.plan_round().pop() {
        round_count += 1;
        let rankings = &request.query.rankings;
        assert!(!rankings[0].is_exhaustive, "in round {round_count}");
        // Like a group that has too many rows without a code.
        let outcome = match request.vector {
            None => PageOutcome::NeedsVector,
            Some(_) => PageOutcome::Scanned {
                scans: rankings.iter().map(create_scan).collect(),
                used_list_count: 0,
            },
        };
        let origin = Arc::new(ViewOrigin {
            node_id: NodeId(1),
            shards: Vec::new(),
        });
        (merge.add_outputs(scanned_origin.as_ref(), vec![(origin, PageOutput(outcome))])).unwrap();
    }
    assert_eq!(round_count, 6);
}
