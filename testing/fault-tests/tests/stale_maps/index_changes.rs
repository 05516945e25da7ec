use std::{ops::Range, time::Duration};

use liveshard_fault_tests::{Host, TestCluster, Workload, create_point};
use liveshard_model::*;
use liveshard_runtime::Failpoint;
use liveshard_shard_map::Command;
use liveshard_simulator::{Simulation, run_simulation};
use serde_json::json;
use tokio::time::sleep;

const NAME: &str = "products";
const FIELD: &str = "title";
const UUID: &str = "550e8400-e29b-41d4-a716-44665544abcd";
const PREFIX_TYPE: FieldType = FieldType::Text(TextParams {
    tokenizer: Tokenizer::Prefix,
    lowercase: true,
    min_token_length: None,
    max_token_length: None,
    analysis: None,
});

/// Returns a host for the index changes, and another one.
async fn start_hosts(
    simulation: &Simulation,
    cluster_version: ClusterVersion,
    field_type: FieldType,
) -> (Host, Host) {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.cluster.max_cluster_version = cluster_version;
    })
    .await;
    Workload::create_collection(&cluster, NAME, 2, 3).await;
    set_index(&cluster.get_host(0), Some(field_type)).await;
    cluster.wait_for_convergence().await;
    (cluster.get_host(0), cluster.get_host(2))
}

async fn set_index(host: &Host, field_type: Option<FieldType>) {
    let schema = field_type.map(|field_type| FieldSchema {
        field_type,
        tuning: Payload::default(),
    });
    let key = FIELD.parse().unwrap();
    host.run_request(async |node| node.set_payload_index(NAME, key, schema).await)
        .await
        .unwrap();
}

/// The effect of a request whose coordinator crashes after its metadata command.
async fn drop_index_without_fence(host: &Host) {
    let command = Command::SetPayloadIndex {
        collection_id: host.load_map().unwrap().collection_names[NAME],
        key: FIELD.parse().unwrap(),
        schema: None,
    };
    host.run_request(async |node| node.get_cluster().unwrap().submit_command(command).await)
        .await
        .unwrap();
}

fn create_points(keys: Range<u64>, value: &str) -> Vec<Point> {
    let payload = Payload::from_object(json!({FIELD: value}).as_object().unwrap());
    keys.map(|key| Point {
        payload: payload.clone(),
        ..create_point(key, 0)
    })
    .collect()
}

fn create_filter(predicate: Predicate) -> Filter {
    let key = FIELD.parse().unwrap();
    Filter::from(Condition::Field { key, predicate })
}

fn create_text_filter(text: &str) -> Filter {
    create_filter(Predicate::from_text(text.into(), TextMode::AllTokens))
}

fn create_deletion(filter: Filter) -> WriteRequest {
    WriteRequest::Change {
        selector: PointSelector::Filter(filter),
        change: PointChange::Delete,
    }
}

async fn write_points(host: &Host, request: WriteRequest) {
    host.run_request(async |node| node.write_points(NAME, request).await)
        .await
        .unwrap();
}

async fn upsert_points(host: &Host, keys: Range<u64>, value: &str) {
    write_points(host, WriteRequest::Upsert(create_points(keys, value))).await;
}

async fn count_points(host: &Host, filter: Filter) -> u64 {
    host.run_request(async |node| node.count_points(NAME, filter).await)
        .await
        .unwrap()
}

pub fn hold_map(host: &Host) -> Failpoint {
    (host.machine.get_failpoints()).hold_failpoint("cluster.publish_map")
}

/// Releases `failpoint` after `request` has begun.
pub async fn run_with_stale_map<T>(failpoint: Failpoint, request: impl Future<Output = T>) -> T {
    let release_map = async move {
        sleep(Duration::from_millis(500)).await;
        drop(failpoint);
    };
    tokio::join!(request, release_map).0
}

#[test]
fn refused_write_is_not_repeated_with_the_dropped_tokenizer() {
    let conditional_upsert = WriteRequest::ConditionalUpsert {
        points: create_points(0..20, "dog"),
        condition: UpsertCondition {
            allows_insert: false,
            update_filter: Some(create_text_filter("cat")),
        },
    };
    for request in [
        create_deletion(create_text_filter("cat")),
        conditional_upsert,
    ] {
        run_simulation(1, async move |simulation| {
            let (host, stale_host) =
                start_hosts(&simulation, ClusterVersion::LATEST, PREFIX_TYPE).await;
            upsert_points(&host, 0..10, "cat").await;
            upsert_points(&host, 10..20, "category").await;
            let failpoint = hold_map(&stale_host);
            set_index(&host, None).await;
            run_with_stale_map(failpoint, write_points(&stale_host, request)).await;
            assert_eq!(count_points(&host, create_text_filter("cat")).await, 0);
            assert_eq!(
                count_points(&host, create_text_filter("category")).await,
                10
            );
        });
    }
}

#[test]
fn change_of_a_uuid_index_is_fenced() {
    run_simulation(2, async |simulation| {
        let (host, stale_host) =
            start_hosts(&simulation, ClusterVersion::MINIMUM, FieldType::Uuid).await;
        upsert_points(&host, 0..10, UUID).await;
        upsert_points(&host, 10..20, &UUID.to_uppercase()).await;
        let failpoint = hold_map(&stale_host);
        set_index(&host, None).await;
        let filter = create_filter(Predicate::MatchAny(
            [MatchValue::Keyword(UUID.into())].into(),
        ));
        run_with_stale_map(
            failpoint,
            write_points(&stale_host, create_deletion(filter)),
        )
        .await;
        assert_eq!(count_points(&host, Filter::default()).await, 10);
    });
}

#[test]
fn change_of_an_index_type_is_fenced() {
    run_simulation(3, async |simulation| {
        let (host, stale_host) =
            start_hosts(&simulation, ClusterVersion::MINIMUM, FieldType::Integer).await;
        upsert_points(&host, 0..10, "XL").await;
        let failpoint = hold_map(&stale_host);
        set_index(&host, Some(FieldType::Keyword)).await;
        let request = FacetRequest {
            key: FIELD.parse().unwrap(),
            filter: Filter::default(),
            limit: 10,
        };
        let facets = stale_host.run_request(async |node| node.count_facets(NAME, request).await);
        let expected_hit = FacetHit {
            value: MatchValue::Keyword("XL".into()),
            point_count: 10,
        };
        assert_eq!(
            run_with_stale_map(failpoint, facets).await,
            Ok(vec![expected_hit])
        );
    });
}

/// `complete_change` must make the shards refuse the map from before an interrupted change.
fn check_interrupted_change(
    cluster_version: ClusterVersion,
    complete_change: impl AsyncFnOnce(&Host),
) {
    run_simulation(4, async move |simulation| {
        let (host, stale_host) = start_hosts(&simulation, cluster_version, PREFIX_TYPE).await;
        upsert_points(&host, 0..10, "category").await;
        let failpoint = hold_map(&stale_host);
        drop_index_without_fence(&host).await;
        complete_change(&host).await;
        let count = count_points(&stale_host, create_text_filter("cat"));
        assert_eq!(run_with_stale_map(failpoint, count).await, 0);
    });
}

#[test]
fn retry_completes_the_fence_of_an_interrupted_change() {
    check_interrupted_change(ClusterVersion::MINIMUM, async |host| {
        set_index(host, None).await
    });
}

#[test]
fn shard_leaders_complete_the_fence_of_an_interrupted_change() {
    check_interrupted_change(ClusterVersion::LATEST, async |_| {
        sleep(Duration::from_secs(1)).await
    });
}

#[test]
fn partly_applied_write_continues_with_the_new_schema() {
    // With the longer exclusion list, entries name point versions and omit the filter.
    for excluded_id_count in [0, 5000] {
        run_simulation(5, async move |simulation| {
            let (host, coordinator) =
                start_hosts(&simulation, ClusterVersion::LATEST, PREFIX_TYPE).await;
            upsert_points(&host, 0..10, "cat").await;
            upsert_points(&host, 10..20, "category").await;
            let mut filter = create_text_filter("cat");
            filter.exclude_ids(
                (100..)
                    .take(excluded_id_count)
                    .map(PointId::Integer)
                    .collect(),
            );
            let batch = WriteRequest::Batch(vec![
                WriteRequest::Upsert(create_points(20..30, "first")),
                create_deletion(filter),
                WriteRequest::Upsert(create_points(30..40, "last")),
            ]);
            let reads = (coordinator.machine.get_failpoints()).hold_failpoint("node.read_views");
            let change_index = async {
                reads.wait_for_hits(2).await;
                set_index(&host, None).await;
                upsert_points(&host, 20..30, "category").await;
                drop(reads);
            };
            tokio::join!(write_points(&coordinator, batch), change_index);
            for (text, expected_count) in [("cat", 0), ("category", 20), ("last", 10)] {
                let point_count = count_points(&host, create_text_filter(text)).await;
                assert_eq!(point_count, expected_count, "{text}");
            }
        });
    }
}

#[test]
fn request_that_changes_no_index_refuses_no_map() {
    run_simulation(6, async |simulation| {
        let (host, stale_host) =
            start_hosts(&simulation, ClusterVersion::LATEST, PREFIX_TYPE).await;
        let _failpoint = hold_map(&stale_host);
        set_index(&host, Some(PREFIX_TYPE)).await;
        sleep(Duration::from_secs(1)).await;
        upsert_points(&stale_host, 0..10, "cat").await;
    });
}
