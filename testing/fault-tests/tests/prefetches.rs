//! A write between the reads of a query with prefetches.

use liveshard_fault_tests::{TestCluster, Workload, create_point};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::run_simulation;

const NAME: &str = "products";

fn build_query(upsert_id: Option<i64>, prefetches: Vec<QueryRequest>) -> QueryRequest {
    let vector = create_point(0, 0).vectors[""].clone();
    let mut query = QueryRequest::new(QueryTarget::Nearest(VectorInput::Vector(vector)), 10);
    query.prefetches = prefetches;
    query
        .filter
        .must
        .extend(upsert_id.map(|id| Condition::Field {
            key: "upsert_id".parse().unwrap(),
            predicate: Predicate::MatchAny([MatchValue::Integer(id)].into()),
        }));
    query
}

#[test]
fn rescored_hits_match_the_filter_of_their_prefetch() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 1).await;
        let host = cluster.get_host(0);
        let prefetches = Vec::from([1, 2].map(|id| build_query(Some(id), Vec::new())));
        let mut fusion = build_query(None, prefetches.clone());
        fusion.target = QueryTarget::Fusion(Fusion {
            method: FusionMethod::ScoreDistribution,
            weights: None,
        });
        for prefetches in [prefetches, vec![fusion]] {
            for (keys, upsert_id) in [([0, 1], 1), ([2, 3], 2)] {
                let upsert = workload.write_keys(&host, &keys, Write::Upsert(upsert_id));
                upsert.await.unwrap();
            }
            let requests = vec![build_query(None, prefetches)];
            let query =
                host.run_request(|node| async move { node.query_points(NAME, requests).await });
            // The prefetches reach this after they have loaded their view.
            let failpoint = (host.machine.get_failpoints()).hold_failpoint("node.read_views");
            let replace_points = async {
                failpoint.wait_for_hits(1).await;
                let upsert = workload.write_keys(&host, &[1, 3], Write::Upsert(3));
                upsert.await.unwrap();
                drop(failpoint);
            };
            let (results, ()) = tokio::join!(query, replace_points);
            let mut ids = Vec::from_iter(results.unwrap()[0].iter().map(|hit| hit.record.id));
            ids.sort_unstable();
            assert_eq!(ids, [0, 2].map(PointId::Integer));
        }
    });
}
