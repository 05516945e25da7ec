//! Searches with a probe budget for each kind of filter that excludes the neighborhood of the query,
//! in partitioned postings with columns.

use liveshard_index::SearchScope;
use liveshard_storage::StorageOptions;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::*;

const POINT_COUNT: u64 = 60_000;
const DIMENSION: usize = 8;
const QUERY_COUNT: usize = 40;
const TEXT_PARAMS: TextParams = TextParams {
    tokenizer: Tokenizer::Word,
    lowercase: true,
    min_token_length: None,
    max_token_length: None,
    analysis: None,
};

/// Apparel surrounds the other department.
fn generate_vector(is_apparel: bool, random: &mut ChaCha8Rng) -> Vector {
    let vector = Vec::from_iter((0..DIMENSION).map(|_| random.random_range(-1.0..1.0_f32)));
    let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    let factor = if is_apparel { 4.0 / length } else { 1.0 };
    vector.iter().map(|value| factor * value).collect()
}

fn generate_point(number: u64, random: &mut ChaCha8Rng) -> Point {
    let is_apparel = number.is_multiple_of(3);
    let payload = match is_apparel {
        true => json!({
            "department": "apparel",
            "sizes": ["S", "M", "L"],
            "title": "red shirt",
            "location": {"lon": 10.0, "lat": 50.0},
        }),
        false => json!({
            "department": "tools",
            "title": "red hammer",
            "location": {"lon": -70.0, "lat": 40.0},
        }),
    };
    Point {
        id: create_id(number),
        vectors: [(String::new(), generate_vector(is_apparel, random))].into(),
        payload: Payload::from_object(payload.as_object().unwrap()),
    }
}

/// Each filter selects apparel.
fn list_filters() -> Vec<(&'static str, Filter)> {
    let create_condition = |key: &str, predicate| Condition::Field {
        key: key.parse().unwrap(),
        predicate,
    };
    let match_keywords = |key, values: &[&str]| {
        let values = values
            .iter()
            .map(|&value| MatchValue::Keyword(value.into()));
        create_condition(key, Predicate::MatchAny(values.collect()))
    };
    let department = match_keywords("department", &["apparel"]);
    let text = Predicate::MatchText {
        text: "red shirt".into(),
        params: Some(TEXT_PARAMS),
        mode: TextMode::AllTokens,
    };
    let area = GeoArea::Circle {
        center: GeoPoint {
            longitude: 10.0,
            latitude: 50.0,
        },
        radius_meters: 1_000.0,
    };
    let correlated = Filter {
        must: ["S", "M", "L"]
            .map(|size| match_keywords("sizes", &[size]))
            .into(),
        ..Filter::default()
    };
    vec![
        ("keyword", department.into()),
        (
            "overestimated",
            match_keywords("sizes", &["S", "M", "L"]).into(),
        ),
        ("underestimated", correlated),
        ("text", create_condition("title", text).into()),
        (
            "geo",
            create_condition("location", Predicate::Geo(area)).into(),
        ),
    ]
}

#[test]
fn each_kind_of_filter_has_its_recall_and_its_limit_in_each_round() {
    run_simulation(1, async |simulation| {
        let runtime = simulation.add_node("node").get_runtime();
        let options = StorageOptions {
            max_segment_rows: 4_096,
            ..StorageOptions::default()
        };
        let mut collection =
            Collection::with_options(runtime, Distance::Euclid, 2, DIMENSION, options).await;
        collection.indexed_fields = vec![
            ("department", FieldType::Keyword),
            ("sizes", FieldType::Keyword),
            ("title", FieldType::Text(TEXT_PARAMS)),
            ("location", FieldType::Geo),
        ];
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for number in 0..POINT_COUNT {
            collection
                .upsert_point(generate_point(number, random))
                .await;
        }
        collection.train_codebook().await;
        collection.build_indexes().await;
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;

        let (views, filters) = (collection.load_views(), list_filters());
        let records = collection.find_expected_records(&filters[0].1);
        let searches = Vec::from_iter((0..QUERY_COUNT).map(|_| {
            let request = SearchRequest {
                vector: generate_vector(false, random),
                ..create_search(&mut collection, 0, &Filter::default())
            };
            let max_distance = rank_records(&records, &request)[request.limit - 1].score;
            (request, max_distance)
        }));
        // As one of 2,000 groups, the shards have a limit of 5,000 codes in the converging round.
        let scope = Some(SearchScope {
            shard_count: 4_000,
            limit: 10,
        });
        let mut violations = Vec::new();
        for (name, filter) in filters {
            for (round, scope) in [(ProbeRound::All, None), (ProbeRound::Converging, scope)] {
                let budget = ProbeBudget {
                    list_count: 8,
                    round,
                };
                let (mut hit_count, mut found_count) = (0, 0);
                for (request, max_distance) in &searches {
                    let request = SearchRequest {
                        filter: filter.clone(),
                        effort: SearchEffort::Budgeted(100, budget),
                        scope,
                        ..request.clone()
                    };
                    let hits = run_search(&collection, &views, &request).await;
                    hit_count += hits.len();
                    found_count += hits.iter().filter(|hit| hit.score <= *max_distance).count();
                }
                let recall = found_count as f32 / (10 * QUERY_COUNT) as f32;
                if hit_count < 10 * QUERY_COUNT || recall < 0.95 {
                    violations.push(format!(
                        "{name} in {round:?}: {hit_count} hits, recall {recall}"
                    ));
                }
            }
        }
        assert!(violations.is_empty(), "{violations:#?}");
    });
}
