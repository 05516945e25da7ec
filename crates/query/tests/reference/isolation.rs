//! Compares the allocations of concurrent reads with the memory budget, and checks that long reads
//! yield.

use std::{collections::BTreeMap, future::poll_fn, pin::pin, time::Duration};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::*;
use liveshard_query::*;
use liveshard_runtime::{RequestScope, Runtime};
use liveshard_simulator::{DiskOperation, SimulatedNode, run_simulation};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::collection::Collection;

/// The lowest budget of a node.
const BUDGET_BYTES: usize = 64 << 20;

/// The point with the integer id `index` gets the payload at `index`. `number` is indexed.
fn run_test(
    payloads: impl IntoIterator<Item = Value>,
    test: impl AsyncFnOnce(&SimulatedNode, &Runtime, &Views),
) {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("node");
        let mut collection = Collection::new(node.get_runtime(), Distance::Dot, 4).await;
        for (payload, id) in payloads.into_iter().zip(0..) {
            let point = Point {
                id: PointId::Integer(id),
                vectors: NamedVectors::new(),
                payload: Payload::from_object(payload.as_object().unwrap()),
            };
            collection.upsert_point(point).await;
        }
        collection.build_indexes().await;
        collection.save_checkpoints().await;
        node.get_disk().set_latency_ms(1..=1);
        node.set_available_memory_bytes(2 * BUDGET_BYTES as u64);
        test(&node, &collection.runtime, &collection.load_views()).await;
    });
}

/// Runs `request_count` concurrent reads, each in its own scope.
async fn assert_within_budget(node: &SimulatedNode, request_count: usize, read: impl AsyncFn()) {
    let runtime = &node.get_runtime();
    let count_read_bytes = || node.get_disk().get_byte_count(DiskOperation::Read);
    // A simulated disk allocates a buffer only when its read ends. All reads have one latency, so
    // those of one instant would have held their buffers together on a real disk.
    let mut read_bytes_by_time = BTreeMap::<Instant, u64>::new();
    let mut reads = pin!(join_all((0..request_count).map(async |_| {
        RequestScope::new(runtime).run_inline(read()).await;
    })));
    let (mut current_bytes, mut peak_bytes) = (0, 0);
    poll_fn(|context| {
        let (mut poll, initial_bytes) = (None, count_read_bytes());
        let usage = allocation_counter::measure(|| poll = Some(reads.as_mut().poll(context)));
        peak_bytes = peak_bytes.max(current_bytes + usage.bytes_max as i64);
        current_bytes += usage.bytes_current;
        *read_bytes_by_time.entry(Instant::now()).or_default() +=
            count_read_bytes() - initial_bytes;
        poll.unwrap()
    })
    .await;
    assert!(peak_bytes < BUDGET_BYTES as i64, "{peak_bytes}");
    let buffer_bytes = read_bytes_by_time.into_values().max().unwrap();
    assert!(buffer_bytes < BUDGET_BYTES as u64, "{buffer_bytes}");
    assert_eq!(runtime.get_reserved_memory_bytes(), 0);
}

fn require_integer(key: &str, integer: i64) -> Condition {
    Condition::Field {
        key: key.parse().unwrap(),
        predicate: Predicate::MatchAny([MatchValue::Integer(integer)].into()),
    }
}

fn create_large_payloads() -> impl Iterator<Item = Value> {
    (0..24).map(|stock| json!({"text": "x".repeat(100_000), "stock": stock}))
}

#[test]
fn concurrent_payload_scans_stay_within_the_budget() {
    run_test(create_large_payloads(), async |node, runtime, views| {
        let filter = require_integer("stock", 3).into();
        let count = async || assert_eq!(count_points(runtime, views, &filter).await, Ok(1));
        assert_within_budget(node, 100, count).await;
    });
}

/// A write by filter has one scan per shard.
#[test]
fn scans_of_one_request_share_its_buffers() {
    run_test(create_large_payloads(), async |node, runtime, views| {
        let filter = require_integer("stock", 3).into();
        assert_within_budget(node, 1, async || {
            let counts = join_all((0..100).map(|_| count_points(runtime, views, &filter))).await;
            assert_eq!(counts, vec![Ok(1); 100]);
        })
        .await;
    });
}

#[test]
fn concurrent_partial_payload_reads_stay_within_the_budget() {
    run_test(create_large_payloads(), async |node, _, views| {
        let ids = (0..24).map(PointId::Integer).collect_vec();
        let projection = Projection {
            payload: PayloadSelector::Include(vec!["stock".parse().unwrap()]),
            ..Projection::default()
        };
        assert_within_budget(node, 100, async || {
            let records = retrieve_points(views, &ids, &projection).await;
            assert_eq!(records.unwrap().len(), ids.len());
        })
        .await;
    });
}

#[test]
fn reads_with_a_large_limit_stay_within_the_budget() {
    const LIMIT: usize = 20_000;
    run_test(vec![json!({}); LIMIT], async |node, runtime, views| {
        let scroll = ScrollRequest {
            filter: Filter::default(),
            start_id: None,
            limit: LIMIT,
            projection: Projection::default(),
        };
        assert_within_budget(node, 64, async || {
            let page = scroll_points(runtime, views, &scroll).await;
            assert_eq!(page.unwrap().records.len(), LIMIT);
        })
        .await;
    });
}

#[test]
fn order_by_an_array_field_stays_within_the_budget() {
    const VALUE_COUNT: i64 = 500;
    let numbers = (0..VALUE_COUNT).collect_vec();
    let payloads = (0..1_000).map(|id| json!({"number": numbers, "stock": id % 400}));
    run_test(payloads, async |node, runtime, views| {
        let request = OrderRequest {
            order_by: OrderBy {
                key: "number".parse().unwrap(),
                is_descending: false,
                start_value: None,
            },
            field_type: FieldType::Integer,
            filter: require_integer("stock", 7).into(),
            limit: 2_000,
            projection: Projection::default(),
        };
        let expected = (0..VALUE_COUNT).cartesian_product([7, 407, 807]);
        let expected = expected
            .map(|(value, id)| (Some(OrderValue::Integer(value)), PointId::Integer(id)))
            .collect_vec();
        assert_within_budget(node, 5, async || {
            let records = order_points(runtime, views, &request).await.unwrap();
            let actual = records.iter().map(|record| (record.order_value, record.id));
            assert_eq!(actual.collect_vec(), expected);
        })
        .await;
    });
}

/// The tree of the first payload would exceed the budget. No index has the terms of `stock` or of
/// `offers`, as if they were deferred.
#[test]
fn reads_of_a_large_array_need_no_tree() {
    let large_payload = json!({
        "stock": (0..400_000).map(|index| index % 50).collect_vec(),
        "offers": vec![json!({"size": 1}); 100_000],
    });
    let payloads = [large_payload, json!({"stock": [-1, 0]})];
    run_test(payloads, async |node, runtime, views| {
        let key: JsonPath = "stock".parse().unwrap();
        let field_type = FieldType::Integer;
        assert_within_budget(node, 1, async || {
            let require_size = |size| Condition::Nested {
                key: "offers".parse().unwrap(),
                filter: require_integer("size", size).into(),
            };
            for (condition, expected) in [
                (require_integer("stock", -1), 1),
                (require_integer("stock", 0), 2),
                (require_size(1), 1),
                (require_size(2), 0),
            ] {
                let count = count_points(runtime, views, &condition.into()).await;
                assert_eq!(count, Ok(expected));
            }

            let request = OrderRequest {
                order_by: OrderBy {
                    key: key.clone(),
                    is_descending: false,
                    start_value: None,
                },
                field_type: field_type.clone(),
                filter: Filter::default(),
                limit: 4,
                projection: Projection::default(),
            };
            let records = order_points(runtime, views, &request).await.unwrap();
            let actual = records.iter().map(|record| (record.order_value, record.id));
            let expected = [(-1, 1), (0, 0), (0, 1), (1, 0)]
                .map(|(value, id)| (Some(OrderValue::Integer(value)), PointId::Integer(id)));
            assert_eq!(actual.collect_vec(), expected);

            let (filter, rules) = (&request.filter, ValueRules::V2);
            let counts =
                count_facet_values(runtime, views, filter, &key, field_type.clone(), rules).await;
            let expected =
                (-1..50).map(|value| (MatchValue::Integer(value), 1 + u64::from(value == 0)));
            assert_eq!(counts, Ok(expected.collect()));
        })
        .await;
    });
}

#[test]
fn facet_reads_only_the_values_of_frequent_terms() {
    let payloads = (0..40).map(|index| json!({"number": [index % 2, 100 + index]}));
    run_test(payloads, async |_, runtime, views| {
        let (filter, key) = (Filter::default(), "number".parse().unwrap());
        let count_values = async || {
            let facets = count_frequent_values(
                runtime,
                views,
                &filter,
                &key,
                FieldType::Integer,
                ValueRules::V2,
                3..=3,
            );
            let facets = facets.await.unwrap();
            assert_eq!(facets.term_counts.len(), 39);
            vec![facets]
        };
        let hits = merge_facet_counts(count_values().await, 2)
            .unwrap()
            .unwrap();
        let counts = hits.into_iter().map(|hit| (hit.value, hit.point_count));
        assert!(counts.eq([0, 1].map(|value| (MatchValue::Integer(value), 20))));
        // The third hit ties with the terms that were not read.
        assert_eq!(merge_facet_counts(count_values().await, 3), Ok(None));
    });
}

#[test]
fn facet_of_an_array_field_is_expensive_from_its_start() {
    let payloads = vec![json!({"number": (0..50_000).collect_vec()}); 12];
    run_test(payloads, async |_, runtime, views| {
        let (filter, key) = (Filter::default(), "number".parse().unwrap());
        let rules = ValueRules::V2;
        let facet = count_facet_values(runtime, views, &filter, &key, FieldType::Integer, rules);
        let scope = RequestScope::new(runtime);
        let mut facet = pin!(scope.run_inline(facet));
        let usage = allocation_counter::measure(|| {
            assert!(futures::FutureExt::now_or_never(&mut facet).is_none());
        });
        assert!(
            scope.is_expensive() && usage.bytes_total < 1 << 20,
            "{usage:?}"
        );
        let counts = tokio::time::timeout(Duration::from_secs(5), facet).await;
        assert!(counts.unwrap().unwrap().into_values().eq([12; 50_000]));
    });
}

/// A read is cancelled, and lets other requests run, only where it yields.
#[test]
fn large_filter_yields_within_one_payload() {
    const COUNT: usize = 5_000;
    let elements = vec![json!({"lat": 50, "lon": 50}); COUNT];
    run_test([json!({"a": elements})], async |_, runtime, views| {
        let require_any = |key| Filter {
            should: vec![require_integer(key, 0); COUNT],
            ..Filter::default()
        };
        let key: JsonPath = "a".parse().unwrap();
        let nested = Condition::Nested {
            key: key.clone(),
            filter: require_any("lat"),
        };
        let vertices = [(0.0, 0.0), (0.0, 1.0), (1.0, 1.0), (0.0, 0.0)].repeat(COUNT);
        let polygon = GeoArea::Polygon {
            exterior: Vec::from_iter(vertices.iter().map(|&(latitude, longitude)| GeoPoint {
                latitude,
                longitude,
            })),
            interiors: Vec::new(),
        };
        let predicate = Predicate::Geo(polygon);
        let geo = Condition::Field { key, predicate };
        for filter in [require_any("a[].lat"), nested.into(), geo.into()] {
            let (mut count, mut poll_count) = (pin!(count_points(runtime, views, &filter)), 0);
            let result = poll_fn(|context| {
                poll_count += 1;
                count.as_mut().poll(context)
            });
            assert_eq!(result.await, Ok(0));
            assert!(poll_count > 200, "{poll_count}");
        }
    });
}
