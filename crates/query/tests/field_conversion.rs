//! Reads a replica that release 0.1.0 wrote, at each step of the conversion of its field indexes.
//! `tests/python/value_cases.py` lists its 60 payloads.

use std::{collections::BTreeMap, fs, path::Path, process::Command, time::Duration};

use liveshard_model::*;
use liveshard_query::*;
use liveshard_runtime::Runtime;
use liveshard_simulator::run_simulation;
use liveshard_storage::{ReplicaStore, StorageContext, StorageOptions, View};

const DIRECTORY: &str = "replicas/2";
const OWNER: &str = "550e8400-e29b-41d4-a716-44665544000a";

async fn copy_replica_files(runtime: &Runtime) {
    let fixture_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/value_rules/0.1.0.tar.xz"
    );
    let output_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    command
        .args(["-xf", fixture_path])
        .current_dir(&output_directory);
    assert!(command.status().unwrap().success());
    let disk = runtime.get_disk();
    disk.create_directory(DIRECTORY.as_ref()).await.unwrap();
    let node_directory = output_directory.path().join("cluster/node-0");
    for entry in fs::read_dir(node_directory.join(DIRECTORY))
        .unwrap()
        .map(Result::unwrap)
    {
        let path = Path::new(DIRECTORY).join(entry.file_name());
        let content = fs::read(entry.path()).unwrap();
        disk.write_atomically(&path, content.into()).await.unwrap();
    }
}

async fn open_store(runtime: &Runtime) -> ReplicaStore {
    let options = StorageOptions {
        batch_rows: 16,
        ..StorageOptions::default()
    };
    let context = StorageContext::open(runtime.clone(), options)
        .await
        .unwrap();
    ReplicaStore::open(&context, DIRECTORY.as_ref())
        .await
        .unwrap()
}

async fn check_filters(runtime: &Runtime, views: &Views) {
    let owner = || [MatchValue::Keyword(OWNER.into())].into();
    let datetimes = Range {
        gte: parse_datetime("2024-01-01"),
        ..Range::default()
    };
    let numbers = Range {
        gt: Some(ExactNumber::Integer(1 << 53)),
        lt: Some(ExactNumber::Integer(u64::MAX.into())),
        ..Range::default()
    };
    for (key, predicate, expected_count) in [
        ("datetime", Predicate::DatetimeRange(datetimes), 45),
        ("datetime", Predicate::DatetimeRangeV1(datetimes), 15),
        ("uuid", Predicate::MatchAnyUuid(owner()), 36),
        ("uuid", Predicate::MatchAny(owner()), 12),
        ("uuid", Predicate::MatchExceptUuid(owner()), 24),
        ("uuid", Predicate::MatchExcept(owner()), 48),
        ("integer", Predicate::from_range(numbers), 20),
        ("float", Predicate::from_range(numbers), 30),
        (
            "float",
            Predicate::Range(numbers.map_bounds(ExactNumber::round_to_float)),
            0,
        ),
    ] {
        let key = key.parse().unwrap();
        let filter = Filter::from(Condition::Field { key, predicate });
        let count = count_points(runtime, views, &filter).await;
        assert_eq!(count, Ok(expected_count), "{filter:?}");
    }
}

async fn check_facets(runtime: &Runtime, views: &Views) {
    let (filter, key) = (Filter::default(), "uuid".parse().unwrap());
    for (rules, expected) in [(ValueRules::V1, &[12; 5][..]), (ValueRules::V2, &[36, 12])] {
        let counts = count_facet_values(runtime, views, &filter, &key, FieldType::Uuid, rules);
        assert_eq!(
            Vec::from_iter(counts.await.unwrap().into_values()),
            expected
        );
    }
}

async fn check_field_order(runtime: &Runtime, views: &Views) {
    for (key, field_type, value_count) in [
        ("datetime", FieldType::Datetime, 75),
        ("integer", FieldType::Integer, 60),
        ("float", FieldType::Float, 60),
    ] {
        let request = OrderRequest {
            order_by: OrderBy {
                key: key.parse().unwrap(),
                is_descending: false,
                start_value: None,
            },
            field_type,
            filter: Filter::default(),
            limit: 100,
            projection: Projection::default(),
        };
        let records = order_points(runtime, views, &request).await.unwrap();
        assert_eq!(records.len(), value_count, "{key}");
        assert!(records.is_sorted_by_key(|record| (record.order_value, record.id)));
    }
}

#[test]
fn reads_do_not_depend_on_the_progress_of_the_conversion() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("node");
        let runtime = node.get_runtime();
        copy_replica_files(&runtime).await;
        let store = open_store(&runtime).await;
        let count_outdated_rows = |view: &View| {
            let index = view.get_field_index(&"uuid".parse().unwrap()).unwrap();
            index.get_outdated_rows().len()
        };
        node.get_disk().set_latency_ms(10..=10);
        let mut views = BTreeMap::new();
        while !views.contains_key(&0) {
            let view = store.load_view();
            views.insert(count_outdated_rows(&view), view);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(Vec::from_iter(views.keys().copied()), [0, 12, 28, 44, 60]);
        for view in views.values() {
            let views = Views::from([view.clone()]);
            check_filters(&runtime, &views).await;
            check_facets(&runtime, &views).await;
            check_field_order(&runtime, &views).await;
        }
    });
}

#[test]
fn idle_replica_rewrites_its_converted_files_once() {
    run_simulation(2, async |simulation| {
        let node = simulation.add_node("node");
        let has_v1_file = || {
            let disk = node.get_disk();
            (disk.list_files(DIRECTORY).iter()).any(|path| {
                disk.get_file_content(path)
                    .unwrap()
                    .starts_with(b"LSFIELDS\x01")
            })
        };
        copy_replica_files(&node.get_runtime()).await;
        let store = open_store(&node.get_runtime()).await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert!(has_v1_file() && store.is_checkpoint_due());
        let manifest = store.get_checkpoint().get_manifest().clone();
        let state = manifest.get_replication_state().clone();
        store
            .start_checkpoint(manifest.get_log_index(), state)
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert!(!store.is_checkpoint_due());

        let view = open_store(&node.restart_process()).await.load_view();
        assert!(!has_v1_file());
        let index = view.get_field_index(&"uuid".parse().unwrap()).unwrap();
        assert!(index.get_outdated_rows().is_empty());
    });
}
