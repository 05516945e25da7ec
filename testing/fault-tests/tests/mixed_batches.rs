//! Batches that mix operations by filter with others.

use liveshard_fault_tests::{Host, TestCluster, Workload, create_point};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation};
use serde_json::{Value, json};

const NAME: &str = "products";
const POINT_COUNT: u64 = 16;

fn to_payload(value: Value) -> Payload {
    Payload::from_object(value.as_object().unwrap())
}

fn match_ids(keys: &[u64]) -> Filter {
    Condition::HasId(keys.iter().copied().map(PointId::Integer).collect()).into()
}

fn select_ids(keys: &[u64]) -> PointSelector {
    PointSelector::Ids(keys.iter().copied().map(PointId::Integer).collect())
}

fn select_all() -> PointSelector {
    PointSelector::Filter(Filter::default())
}

fn delete_matches(filter: Filter) -> WriteRequest {
    WriteRequest::Change {
        selector: PointSelector::Filter(filter),
        change: PointChange::Delete,
    }
}

fn set_payload(selector: PointSelector, value: Value, key: Option<&str>) -> WriteRequest {
    let change = PointChange::UpdatePayload(PayloadUpdate::Merge {
        payload: to_payload(value),
        key: key.map(|key| key.parse().unwrap()),
    });
    WriteRequest::Change { selector, change }
}

fn update_vector(key: u64) -> WriteRequest {
    WriteRequest::UpdateVectors {
        points: vec![create_point(key, 1)],
        filter: Some(Filter::default()),
    }
}

fn add_offers(selector: PointSelector) -> WriteRequest {
    set_payload(selector, json!({"offers": vec![json!({}); 1_600]}), None)
}

/// Exceeds `limits::MERGED_PAYLOAD_VALUE_COUNT` after `add_offers`.
fn add_stores(selector: PointSelector) -> WriteRequest {
    set_payload(selector, json!({"stores": vec![0; 700]}), Some("offers[]"))
}

async fn write_batch(host: &Host, operations: Vec<WriteRequest>) -> Result<u64> {
    let request = WriteRequest::Batch(operations);
    host.run_request(async |node| node.write_points(NAME, request).await)
        .await
}

async fn read_points(host: &Host) -> Vec<Record> {
    let request = ScrollRequest {
        filter: Filter::default(),
        start_id: None,
        limit: 100,
        projection: Projection {
            payload: PayloadSelector::All,
            vectors: VectorSelector::All,
        },
    };
    let scroll = host.run_request(async |node| node.scroll_points(NAME, request).await);
    scroll.await.unwrap().records
}

async fn start_host(simulation: &Simulation) -> Host {
    let cluster = TestCluster::start(simulation, 3).await;
    Workload::create_collection(&cluster, NAME, 2, 1).await;
    cluster.wait_for_convergence().await;
    let (host, points) = (
        cluster.get_host(0),
        (0..POINT_COUNT).map(|key| create_point(key, 0)),
    );
    (write_batch(&host, vec![WriteRequest::Upsert(points.collect())]).await).unwrap();
    host
}

async fn get_atomic_error(host: &Host, operations: Vec<WriteRequest>) -> Error {
    let expected_points = read_points(host).await;
    let error = write_batch(host, operations).await.unwrap_err();
    assert!(read_points(host).await == expected_points, "{error}");
    error
}

#[test]
fn update_of_an_id_that_an_earlier_filter_deletes_changes_nothing() {
    run_simulation(1, async |simulation| {
        let host = start_host(&simulation).await;
        let set_price = set_payload(select_ids(&[5]), json!({"price": 1}), None);
        for update in [update_vector(5), set_price] {
            let operations = vec![delete_matches(match_ids(&[5, 6])), update];
            assert_eq!(
                get_atomic_error(&host, operations).await,
                Error::from_unknown_point(PointId::Integer(5))
            );
        }
    });
}

#[test]
fn update_of_a_deleted_id_fails_after_too_many_filters_for_a_dry_run() {
    run_simulation(2, async |simulation| {
        let host = start_host(&simulation).await;
        let mut operations = vec![delete_matches(match_ids(&[5])); 101];
        operations.push(update_vector(5));
        let result = write_batch(&host, operations).await;
        assert!(
            matches!(&result, Err(Error::NotFound(text)) if text.contains("may have been applied")),
            "{result:?}"
        );
    });
}

#[test]
#[should_panic(expected = "may have been applied")]
fn failed_batch_with_over_100_filters_changes_nothing() {
    run_simulation(2, async |simulation| {
        let mut operations = vec![delete_matches(match_ids(&[5])); 101];
        operations.push(update_vector(5));
        get_atomic_error(&start_host(&simulation).await, operations).await;
    });
}

#[test]
fn later_operation_beyond_a_payload_limit_changes_nothing() {
    run_simulation(3, async |simulation| {
        let host = start_host(&simulation).await;
        let select_by_filter = || PointSelector::Filter(match_ids(&[5]));
        let set_values =
            |selector, key: &str| set_payload(selector, json!({key: vec![0; 600_000]}), None);
        for operations in [
            [add_offers(select_by_filter()), add_stores(select_ids(&[5]))],
            [add_offers(select_ids(&[5])), add_stores(select_all())],
            [add_offers(select_by_filter()), add_stores(select_all())],
            [
                set_values(select_by_filter(), "first"),
                set_values(select_by_filter(), "second"),
            ],
        ] {
            let error = get_atomic_error(&host, operations.into()).await;
            assert!(matches!(error, Error::OutOfRange(_)), "{error:?}");
        }
    });
}

#[test]
fn batch_that_an_earlier_operation_makes_valid_succeeds() {
    run_simulation(4, async |simulation| {
        let host = start_host(&simulation).await;
        let upsert = || WriteRequest::Upsert(vec![create_point(5, 2)]);
        let delete = || delete_matches(match_ids(&[5]));
        for operations in [
            vec![delete(), upsert(), update_vector(5), update_vector(6)],
            vec![upsert(), add_stores(select_all())],
            vec![delete(), add_stores(select_all())],
        ] {
            (write_batch(&host, vec![add_offers(select_ids(&[5]))]).await).unwrap();
            write_batch(&host, operations).await.unwrap();
        }
    });
}
