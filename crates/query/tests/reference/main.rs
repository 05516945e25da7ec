//! Compares every read with brute force, in each state that the indexes can be in.

mod collection;
mod distant_filters;
mod fields;
mod isolation;
mod manhattan;
mod merge_states;
mod projected_tails;
mod rankings;

use std::{collections::BTreeSet, ops::Bound, pin::pin};

use collection::{CATEGORY_COUNT, Collection, create_id, rank_records};
use liveshard_model::*;
use liveshard_query::*;
use liveshard_simulator::run_simulation;

const ALL_PARTS: Projection = Projection {
    payload: PayloadSelector::All,
    vectors: VectorSelector::All,
};

fn run_test(distance: Distance, shard_count: usize, test: impl AsyncFnOnce(Collection)) {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("node");
        test(Collection::new(node.get_runtime(), distance, shard_count).await).await;
    });
}

fn create_filters() -> Vec<Filter> {
    let require_all = |must| Filter {
        must,
        ..Filter::default()
    };
    let require_below = |key: &str, bound| Condition::Field {
        key: key.parse().unwrap(),
        predicate: Predicate::Range(Range {
            lt: Some(bound),
            ..Range::default()
        }),
    };
    let category = Condition::Field {
        key: "category".parse().unwrap(),
        predicate: Predicate::MatchAny([MatchValue::Keyword("category-3".into())].into()),
    };
    // No index decides a text match on a keyword field, and its matches are far from most queries.
    let category_text = Condition::Field {
        key: "category".parse().unwrap(),
        predicate: Predicate::from_text("-1".into(), TextMode::AllTokens),
    };
    let ids = Condition::HasId((0..30).map(|number| create_id(number * 131)).collect());
    vec![
        Filter::default(),
        require_all(vec![category.clone()]),
        require_all(vec![category_text]),
        require_all(vec![require_below("price", 80.0)]),
        require_all(vec![require_below("number", 6.0)]),
        require_all(vec![require_below("number", 0.0)]),
        require_all(vec![require_below("stock", 60.0)]),
        require_all(vec![require_below("stock", 10.0)]),
        require_all(vec![require_below("stock", 0.0)]),
        require_all(vec![
            require_below("price", 50.0),
            require_below("stock", 1.0),
        ]),
        require_all(vec![category.clone(), require_below("price", 50.0)]),
        require_all(vec![ids.clone()]),
        Filter {
            must_not: vec![ids],
            ..Filter::default()
        },
        Filter {
            must_not: vec![require_below("number", 2_000.0)],
            ..Filter::default()
        },
        Filter {
            should: vec![
                category,
                Condition::HasVector("image".into()),
                require_below("stock", 5.0),
            ],
            ..Filter::default()
        },
    ]
}

fn create_search(collection: &mut Collection, category: usize, filter: &Filter) -> SearchRequest {
    SearchRequest {
        vector: collection.generate_vector(category),
        vector_name: String::new(),
        distance: collection.distance,
        filter: filter.clone(),
        limit: 10,
        score_threshold: None,
        effort: SearchEffort::Default,
        probe_plan: None,
        scope: None,
        projection: ALL_PARTS,
    }
}

/// Divides the shards between two nodes.
fn split_views(views: &Views) -> [Views; 2] {
    [views[..1].into(), views[1..].into()]
}

/// Runs the search as a task, as a node does.
async fn run_search(
    collection: &Collection,
    views: &Views,
    request: &SearchRequest,
) -> Vec<ScoredRecord> {
    let (runtime, views, request) = (collection.runtime.clone(), views.clone(), request.clone());
    collection
        .runtime
        .spawn_task(async move { search_points(&runtime, &views, request).await })
        .await
        .unwrap()
}

async fn check_reads(collection: &mut Collection) {
    let views = collection.load_views();
    assert_eq!(
        collect_statistics(&views).point_count,
        collection.points.len() as u64
    );
    for filter in create_filters() {
        let records = collection.find_expected_records(&filter);
        let count = count_points(&collection.runtime, &views, &filter).await;
        assert_eq!(count, Ok(records.len() as u64), "{filter:?}");
        check_scroll(collection, &views, &filter, &records).await;
        fields::check_field_order(collection, &views, &filter, &records).await;
        fields::check_facets(collection, &views, &filter, &records).await;
        check_exact_search(collection, &views, &filter, &records).await;
        check_approximate_search(collection, &views, &filter, &records).await;
    }
}

async fn check_scroll(collection: &Collection, views: &Views, filter: &Filter, records: &[Record]) {
    let middle_id = records.get(records.len() / 2).map(|record| record.id);
    for (start_id, limit) in [
        (None, 1),
        (None, records.len().max(1)),
        (middle_id, 7),
        (Some(PointId::Integer(1_000)), 300),
    ] {
        let request = ScrollRequest {
            filter: filter.clone(),
            start_id,
            limit,
            projection: ALL_PARTS,
        };
        let mut pages = Vec::new();
        for views in split_views(views) {
            pages.push(
                scroll_points(&collection.runtime, &views, &request)
                    .await
                    .unwrap(),
            );
        }
        let mut remaining = records.iter().filter(|record| Some(record.id) >= start_id);
        let expected = ScrollPage {
            records: remaining.by_ref().take(limit).cloned().collect(),
            next_start_id: remaining.next().map(|record| record.id),
        };
        assert_eq!(merge_scroll_pages(pages, limit), expected, "{request:?}");

        let start = start_id.map_or(Bound::Unbounded, Bound::Excluded);
        let ids = find_matching_ids(&collection.runtime, views, filter, start, limit).await;
        let expected_ids = records
            .iter()
            .map(|record| record.id)
            .filter(|&id| Some(id) > start_id);
        assert_eq!(ids, Ok(expected_ids.take(limit).collect()), "{request:?}");
    }
}

async fn check_exact_search(
    collection: &mut Collection,
    views: &Views,
    filter: &Filter,
    records: &[Record],
) {
    for vector_name in ["", "image"] {
        let mut request = SearchRequest {
            effort: SearchEffort::Exact,
            vector_name: vector_name.into(),
            ..create_search(collection, 0, filter)
        };
        let ranking = rank_records(records, &request);
        let mut results = Vec::new();
        for views in split_views(views) {
            results.push(run_search(collection, &views, &request).await);
        }
        let expected: Vec<_> = ranking.iter().skip(2).take(8).cloned().collect();
        assert_eq!(
            merge_search_results(results, request.distance, 2, 8),
            expected,
            "{filter:?}"
        );
        if let Some(fourth) = ranking.get(3) {
            request.score_threshold = Some(fourth.score);
            assert_eq!(
                run_search(collection, views, &request).await,
                ranking[..3],
                "{filter:?}"
            );
        }
    }
}

async fn check_approximate_search(
    collection: &mut Collection,
    views: &Views,
    filter: &Filter,
    records: &[Record],
) {
    let (mut found_count, mut expected_count) = (0, 0);
    for category in 0..CATEGORY_COUNT {
        let request = create_search(collection, category, filter);
        let ranking = rank_records(records, &request);
        let expected = &ranking[..request.limit.min(ranking.len())];
        let results = run_search(collection, views, &request).await;
        assert_eq!(results.len(), expected.len(), "{filter:?}");
        // A subsequence of the ranking is ordered, distinct, current and exactly scored.
        let mut remaining = ranking.iter();
        assert!(
            results
                .iter()
                .all(|result| remaining.any(|entry| entry == result)),
            "{filter:?}"
        );
        found_count += results
            .iter()
            .filter(|result| expected.contains(result))
            .count();
        expected_count += expected.len();
    }
    assert!(
        found_count * 100 >= expected_count * 90,
        "recall {found_count}/{expected_count} for {filter:?}"
    );
}

#[test]
fn reads_match_reference_without_vector_index() {
    run_test(Distance::Euclid, 4, async |mut collection| {
        check_reads(&mut collection).await;
        collection.upsert_points(0..1_000).await;
        collection.change_points(0..1_000).await;
        check_reads(&mut collection).await;
        collection.build_indexes().await;
        check_reads(&mut collection).await;
    });
}

#[test]
fn reads_match_reference_with_all_indexes_for_each_distance() {
    for distance in [
        Distance::Cosine,
        Distance::Dot,
        Distance::Euclid,
        Distance::Manhattan,
    ] {
        run_test(distance, 4, async |mut collection| {
            collection.upsert_points(0..4_000).await;
            collection.train_codebook().await;
            collection.build_indexes().await;
            collection.change_points(0..4_000).await;
            assert!(collect_statistics(&collection.load_views()).indexed_vector_count > 3_000);
            check_reads(&mut collection).await;
        });
    }
}

#[test]
fn reads_match_reference_with_two_codebooks_and_unindexed_rows() {
    run_test(Distance::Cosine, 4, async |mut collection| {
        collection.build_indexes().await;
        collection.upsert_points(0..1_500).await;
        for numbers in [1_500..3_000, 3_000..4_500] {
            collection.train_codebook().await;
            collection.upsert_points(numbers).await;
        }
        collection.change_points(0..4_500).await;
        for view in collection.load_views().iter() {
            let column = view.get_vector_column("").unwrap();
            let hashes: BTreeSet<_> = column
                .get_posting_groups()
                .iter()
                .map(|group| group.get_codebook().get_hash())
                .collect();
            assert_eq!(hashes.len(), 2);
            assert!(!column.get_unindexed_rows().is_empty());
        }
        check_reads(&mut collection).await;
        collection.build_indexes().await;
        check_reads(&mut collection).await;
    });
}

/// Many shards make materialization expensive, so broad filters are evaluated lazily.
#[test]
fn reads_match_reference_on_many_shards() {
    run_test(Distance::Cosine, 256, async |mut collection| {
        collection.build_indexes().await;
        collection.upsert_points(0..4_000).await;
        collection.train_codebook().await;
        collection.upsert_points(200..4_000).await;
        collection.change_points(0..4_000).await;
        check_reads(&mut collection).await;
    });
}

#[test]
fn views_are_unaffected_by_later_writes_and_reindexing() {
    run_test(Distance::Dot, 4, async |mut collection| {
        collection.upsert_points(0..1_500).await;
        collection.train_codebook().await;
        collection.build_indexes().await;
        let filter = &create_filters()[3];
        let (views, records) = (
            collection.load_views(),
            collection.find_expected_records(filter),
        );
        collection.train_codebook().await;
        collection.upsert_points(0..1_000).await;
        collection.build_indexes().await;
        check_scroll(&collection, &views, filter, &records).await;
        check_approximate_search(&mut collection, &views, filter, &records).await;
    });
}

#[test]
fn equal_scores_are_ordered_by_id() {
    run_test(Distance::Dot, 4, async |mut collection| {
        let request = create_search(&mut collection, 0, &Filter::default());
        for id in (0..500).rev().map(PointId::Integer) {
            let vectors = [(String::new(), request.vector.clone())].into();
            collection
                .upsert_point(Point {
                    id,
                    vectors,
                    payload: Payload::default(),
                })
                .await;
        }
        let results = run_search(&collection, &collection.load_views(), &request).await;
        assert!(
            results
                .iter()
                .map(|result| result.record.id)
                .eq((0..10).map(PointId::Integer))
        );
    });
}

#[test]
fn retrieve_keeps_request_order_and_projects_records() {
    run_test(Distance::Dot, 4, async |mut collection| {
        collection.upsert_points(0..20).await;
        let ids: Vec<_> = (0..30).rev().chain(0..30).map(create_id).collect();
        let projection = Projection {
            payload: PayloadSelector::Include(vec!["number".parse().unwrap()]),
            vectors: VectorSelector::Include(vec!["image".into()]),
        };
        let views = collection.load_views();
        let mut results = Vec::new();
        for views in split_views(&views) {
            results.push(retrieve_points(&views, &ids, &projection).await.unwrap());
        }
        let records = merge_retrieved_records(results, &ids);
        assert_eq!(records.len(), 20);
        for (record, number) in records.into_iter().zip((0..20).rev()) {
            let mut vectors = collection.points[&create_id(number)].0.vectors.clone();
            vectors.remove("");
            assert_eq!(record.vectors, Some(vectors));
            assert_eq!(
                record.payload.unwrap().as_bytes(),
                format!(r#"{{"number":{number}}}"#).as_bytes()
            );
        }
        let records = retrieve_points(&views, &ids, &Projection::default())
            .await
            .unwrap();
        assert_eq!(records.len(), 20);
        assert!(
            records
                .iter()
                .all(|record| record.payload.is_none() && record.vectors.is_none())
        );
    });
}

#[test]
fn long_scan_of_memtable_yields_and_short_scan_does_not() {
    run_test(Distance::Dot, 4, async |mut collection| {
        for (point_count, is_ready) in [(100, true), (400, false)] {
            collection.upsert_points(0..point_count).await;
            let request = create_search(&mut collection, 0, &Filter::default());
            let views = collection.load_views();
            let search = pin!(search_points(&collection.runtime, &views, request));
            assert_eq!(futures::poll!(search).is_ready(), is_ready);
        }
    });
}
