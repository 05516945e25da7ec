//! Compares `order_by` and facets with a sort and a count of the matching records.

use std::cmp::Reverse;

use itertools::Itertools;
use liveshard_model::*;
use liveshard_query::*;

use crate::{collection::Collection, split_views};

fn read_field(record: &Record, key: &str) -> serde_json::Value {
    let mut object = record.payload.as_ref().unwrap().to_object();
    object.remove(key).unwrap_or_default()
}

pub async fn check_field_order(
    collection: &Collection,
    views: &Views,
    filter: &Filter,
    records: &[Record],
) {
    for (key, field_type, is_descending, start, limit) in [
        ("price", FieldType::Float, false, None, 3),
        ("price", FieldType::Float, true, Some(50.0), 200),
        ("number", FieldType::Integer, false, Some(2.5), 20),
        ("number", FieldType::Integer, true, Some(2_500.5), 20),
    ] {
        let sign = if is_descending { -1.0 } else { 1.0 };
        let expected = records
            .iter()
            .filter_map(|record| Some((record.id, read_field(record, key).as_f64()?)))
            .filter(|(_, value)| start.is_none_or(|start| sign * value >= sign * start))
            .sorted_by(|left, right| f64::total_cmp(&(sign * left.1), &(sign * right.1)))
            .take(limit)
            .map(|(id, value)| match field_type {
                FieldType::Float => (id, OrderValue::Float(value)),
                _ => (id, OrderValue::Integer(value as i64)),
            });
        let request = OrderRequest {
            order_by: OrderBy {
                key: key.parse().unwrap(),
                is_descending,
                start_value: start.map(OrderValue::Float),
            },
            field_type: field_type.clone(),
            filter: filter.clone(),
            limit,
            projection: Projection::default(),
        };
        let mut results = Vec::new();
        for views in split_views(views) {
            results.push(
                order_points(&collection.runtime, &views, &request)
                    .await
                    .unwrap(),
            );
        }
        let actual = merge_ordered_records(results, &request.order_by, limit)
            .into_iter()
            .map(|record| (record.id, record.order_value.unwrap()));
        assert_eq!(actual.collect_vec(), expected.collect_vec(), "{request:?}");
    }
}

pub async fn check_facets(
    collection: &Collection,
    views: &Views,
    filter: &Filter,
    records: &[Record],
) {
    const LIMIT: usize = 5;
    for (key, field_type) in [
        ("category", FieldType::Keyword),
        ("number", FieldType::Integer),
    ] {
        let expected = records
            .iter()
            .filter_map(|record| MatchValue::from_json(&read_field(record, key)))
            .sorted()
            .dedup_with_count()
            .sorted_by_key(|(count, _)| Reverse(*count))
            .take(LIMIT)
            .map(|(count, value)| FacetHit {
                value,
                point_count: count as u64,
            });
        let (path, expected) = (key.parse().unwrap(), expected.collect_vec());
        let fixed_counts = [1, LIMIT, LIMIT + 2, 10 * LIMIT, usize::MAX].map(|count| count..=count);
        for read_counts in fixed_counts.into_iter().chain([LIMIT..=usize::MAX]) {
            let mut results = Vec::new();
            for views in split_views(views) {
                let counts = count_frequent_values(
                    &collection.runtime,
                    &views,
                    filter,
                    &path,
                    field_type.clone(),
                    ValueRules::V2,
                    read_counts.clone(),
                );
                results.push(counts.await.unwrap());
            }
            match merge_facet_counts(results, LIMIT).unwrap() {
                Some(hits) => assert_eq!(hits, expected, "{filter:?}"),
                None => assert!(*read_counts.start() < usize::MAX),
            }
        }
    }
}
