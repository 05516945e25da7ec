//! Searches by examples, and random samples.

use liveshard_model::*;
use liveshard_query::*;

use crate::{run_test, split_views};

#[test]
fn indexed_search_by_examples_finds_the_scores_of_an_exact_one() {
    for distance in [Distance::Cosine, Distance::Euclid] {
        run_test(distance, 2, async |mut collection| {
            collection.upsert_points(0..6_000).await;
            collection.train_codebook().await;
            collection.build_indexes().await;
            let [target, first, second, negative] =
                [0, 1, 2, 3].map(|category| collection.generate_vector(category));
            for (scoring, target, negative_count) in [
                (ExampleScoring::BestScore, None, 1),
                (ExampleScoring::SumScores, None, 1),
                (ExampleScoring::SumScores, None, 3),
                (ExampleScoring::Pairs, Some(target), 2),
                (ExampleScoring::Pairs, None, 2),
            ] {
                let mut scores = Vec::new();
                for effort in [SearchEffort::Default, SearchEffort::Exact] {
                    let request = ExampleRequest {
                        examples: Examples {
                            scoring,
                            target: target.clone(),
                            positive: vec![first.clone(), second.clone()],
                            negative: vec![negative.clone(); negative_count],
                        },
                        vector_name: String::new(),
                        distance,
                        filter: Filter::default(),
                        limit: 10,
                        score_threshold: None,
                        effort,
                        projection: Projection::default(),
                    };
                    let views = collection.load_views();
                    let hits = search_by_examples(&collection.runtime, &views, &request).await;
                    scores.push(Vec::from_iter(hits.unwrap().iter().map(|hit| hit.score)));
                }
                assert!(
                    scores[0][7] >= scores[1][9],
                    "recall below 0.8 for {scoring:?}: {scores:?}"
                );
            }
        });
    }
}

/// The few points that satisfy many pairs, or avoid many negative examples, are near no example.
#[test]
fn recall_holds_for_any_number_of_examples() {
    for distance in [
        Distance::Cosine,
        Distance::Dot,
        Distance::Euclid,
        Distance::Manhattan,
    ] {
        run_test(distance, 2, async |mut collection| {
            collection.upsert_points(0..30_000).await;
            collection.train_codebook().await;
            collection.build_indexes().await;
            let views = collection.load_views();
            for (scoring, has_target, positive_count, negative_count) in [
                (ExampleScoring::Pairs, true, 1, 1),
                (ExampleScoring::Pairs, true, 8, 8),
                (ExampleScoring::Pairs, true, 16, 16),
                (ExampleScoring::Pairs, false, 2, 2),
                (ExampleScoring::Pairs, false, 16, 16),
                (ExampleScoring::BestScore, false, 3, 1),
                (ExampleScoring::BestScore, false, 1, 30),
                (ExampleScoring::SumScores, false, 6, 5),
            ] {
                let mut found_count = 0;
                for category in 0..4 {
                    let mut generate_vectors = |count| {
                        Vec::from_iter((0..count).map(|_| collection.generate_vector(category)))
                    };
                    let mut request = ExampleRequest {
                        examples: Examples {
                            scoring,
                            target: generate_vectors(usize::from(has_target)).pop(),
                            positive: generate_vectors(positive_count),
                            negative: generate_vectors(negative_count),
                        },
                        vector_name: String::new(),
                        distance,
                        filter: Filter::default(),
                        limit: 10,
                        score_threshold: None,
                        effort: SearchEffort::Exact,
                        projection: Projection::default(),
                    };
                    let expected = search_by_examples(&collection.runtime, &views, &request).await;
                    let min_score = expected.unwrap()[9].score;
                    request.effort = SearchEffort::Default;
                    let hits = search_by_examples(&collection.runtime, &views, &request).await;
                    found_count += hits.unwrap().partition_point(|hit| hit.score >= min_score);
                }
                assert!(
                    found_count >= 38,
                    "{found_count} of 40 hits for {distance:?}, {scoring:?}, {positive_count} \
                     positive examples, has_target {has_target}"
                );
            }
        });
    }
}

#[test]
fn samples_are_uniform_although_nodes_differ_in_size() {
    run_test(Distance::Dot, 8, async |mut collection| {
        collection.upsert_points(0..40).await;
        let request = SampleRequest {
            filter: Filter::default(),
            limit: 4,
            projection: Projection::default(),
        };
        let mut ids = Vec::new();
        for _ in 0..2_000 {
            let mut samples = Vec::new();
            for views in split_views(&collection.load_views()) {
                samples.push(
                    sample_points(&collection.runtime, &views, &request)
                        .await
                        .unwrap(),
                );
            }
            let records = merge_samples(&collection.runtime, samples, request.limit);
            ids.extend(records.iter().map(|record| record.id));
        }
        // The expected count is 200, with a standard deviation of 13.4.
        for id in collection.points.keys() {
            let count = ids.iter().filter(|other| *other == id).count();
            assert!(
                (135..265).contains(&count),
                "point {id} was drawn {count} times"
            );
        }
    });
}
