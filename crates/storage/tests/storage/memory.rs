//! The memory of a node does not grow with the number of its replicas or the terms of their rows.

use std::{ops::Range, path::Path, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures::future::{join, join_all};
use liveshard_model::{
    Condition, Distance, FieldType, Filter, Payload, PayloadUpdate, Point, PointChange, PointId,
    Predicate, TextMode, TextParams, Tokenizer, VectorParams,
};
use liveshard_payload_index::CompiledFilter;
use liveshard_runtime::{MemoryConsumer, Pool};
use liveshard_simulator::{SimulatedNode, run_simulation};
use liveshard_storage::{
    IndexTargets, ReplicaStore, ShardWrite, StorageContext, StorageOptions, WriteOutcome,
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{harness::*, workload::*};

const MEMORY_BYTES: u64 = 32 << 20;

fn create_merge(point_count: u64, values: Value) -> ShardWrite {
    let (payload, key) = (create_payload(values), None);
    let change = PointChange::UpdatePayload(PayloadUpdate::Merge { payload, key });
    create_change(0..point_count, change)
}

async fn create_stores(
    node: &SimulatedNode,
    store_count: u64,
    point_count: u64,
) -> Vec<ReplicaStore> {
    create_stores_with_memory(node, MEMORY_BYTES, store_count, point_count).await
}

async fn create_stores_with_memory(
    node: &SimulatedNode,
    memory_bytes: u64,
    store_count: u64,
    point_count: u64,
) -> Vec<ReplicaStore> {
    node.set_available_memory_bytes(memory_bytes);
    let context = StorageContext::open(node.get_runtime(), StorageOptions::default())
        .await
        .unwrap();
    let stores = (0..store_count).map(async |index| {
        let path = Path::new("replicas").join(index.to_string());
        let store = ReplicaStore::create(&context, &path, &create_schema(), Bytes::new())
            .await
            .unwrap();
        let upsert = Workload::new(index).generate_upsert(0..point_count, None);
        store.apply_write(1, upsert).await.unwrap();
        store
    });
    join_all(stores).await
}

/// Writes four times `MEMORY_BYTES`, to 128 replicas at once. Returns whether that completed.
async fn write_to_all_stores(node: &SimulatedNode) -> bool {
    write_to_stores(&create_stores(node, 128, 4).await).await
}

async fn write_to_stores(stores: &[ReplicaStore]) -> bool {
    let write = create_merge(4, json!({"text": "x".repeat(256 << 10)}));
    let writes = stores.iter().map(async |store| {
        assert_eq!(
            store.apply_write(2, write.clone()).await,
            Ok(WriteOutcome::Applied)
        );
    });
    timeout(Duration::from_secs(60), join_all(writes))
        .await
        .is_ok()
}

/// The result includes the content of the simulated disk.
fn measure_peak_bytes(test: impl AsyncFnOnce(SimulatedNode)) -> u64 {
    let run_test = || run_simulation(1, async |simulation| test(simulation.add_node("a")).await);
    allocation_counter::measure(run_test).bytes_max
}

#[test]
fn concurrent_large_writes_wait_for_flushes_within_the_memory_of_the_node() {
    let peak_bytes = measure_peak_bytes(async |node| {
        let _failpoint = node.get_failpoints().hold_failpoint("storage.flush");
        assert!(!write_to_all_stores(&node).await);
    });
    assert!(
        (MEMORY_BYTES / 8..MEMORY_BYTES).contains(&peak_bytes),
        "{peak_bytes}"
    );
}

#[test]
fn writes_stay_within_a_memory_limit_that_was_lowered_after_the_start() {
    let peak_bytes = measure_peak_bytes(async |node| {
        let _failpoint = node.get_failpoints().hold_failpoint("storage.flush");
        let stores = create_stores_with_memory(&node, 64 << 30, 128, 4).await;
        node.set_memory_limit_bytes(MEMORY_BYTES);
        assert!(!write_to_stores(&stores).await);
    });
    assert!(
        (MEMORY_BYTES / 8..MEMORY_BYTES).contains(&peak_bytes),
        "{peak_bytes}"
    );
}

#[test]
fn limit_of_the_points_follows_the_memory_limit() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        node.set_available_memory_bytes(64 << 30);
        let account = node.get_runtime().get_memory_account().clone();
        for limit_gib in [8, 2, 4] {
            node.set_memory_limit_bytes(limit_gib << 30);
            assert_eq!(account.get_point_limit_bytes(), (limit_gib << 30) / 64 * 36);
        }
    });
}

#[test]
fn concurrent_large_writes_complete() {
    run_simulation(1, async |simulation| {
        assert!(write_to_all_stores(&simulation.add_node("a")).await);
    });
}

#[test]
fn writes_complete_while_background_jobs_occupy_their_threads() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let stores = create_stores(&node, 128, 4).await;
        node.block_pool(Pool::Background);
        assert!(write_to_stores(&stores).await);
    });
}

#[test]
fn flushed_records_stay_charged_while_the_published_view_has_them() {
    const TEXT_BYTES: u64 = 400_000;
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let store = create_stores(&node, 1, 200).await.remove(0);
        let write = |point_count| {
            create_merge(
                point_count,
                json!({"text": "x".repeat(TEXT_BYTES as usize)}),
            )
        };
        store.apply_write(2, write(4)).await.unwrap();
        store.publish_view();
        node.get_disk().set_latency_ms(20..=20);
        let account = node.get_runtime().get_memory_account().clone();
        let measure_paused_write = async {
            sleep(Duration::from_millis(500)).await;
            // No flush is running at this failpoint, so none has borrowed memory.
            let failpoint = node.get_failpoints().hold_failpoint("storage.flush");
            sleep(Duration::from_secs(10)).await;
            assert!(failpoint.get_hit_count() > 0);
            account.get_borrowed_bytes()
        };
        let (result, borrowed_bytes) =
            join(store.apply_write(3, write(200)), measure_paused_write).await;
        assert_eq!(result, Ok(WriteOutcome::Applied));
        assert!(
            (4 * TEXT_BYTES..5 * TEXT_BYTES).contains(&borrowed_bytes),
            "{borrowed_bytes}"
        );
        sleep(Duration::from_secs(10)).await;
        store.publish_view();
        assert_eq!(account.get_borrowed_bytes(), 0);
    });
}

#[test]
fn replica_counts_toward_the_points_while_it_is_loaded() {
    run_simulation(1, async |simulation| {
        let mut replica =
            create_indexed_replica(simulation.add_node("a"), StorageOptions::default(), 100).await;
        replica.node.set_memory_limit_bytes(MEMORY_BYTES);
        let runtime = replica.node.restart_process();
        let account = runtime.get_memory_account().clone();
        replica.context = StorageContext::open(runtime, StorageOptions::default())
            .await
            .unwrap();
        let mut other_points = account.create_point_memory();
        while !account.is_overfull(true) {
            other_points.set_byte_count(other_points.get_byte_count() + 1_000);
        }
        other_points.set_byte_count(other_points.get_byte_count() - 10_000);
        replica.node.block_pool(Pool::Background);
        let mut load = Box::pin(ReplicaStore::open(&replica.context, DIRECTORY.as_ref()));
        assert!(timeout(Duration::from_secs(5), &mut load).await.is_err());
        assert!(account.is_overfull(true) && !account.is_overfull(false));
    });
}

#[test]
fn replicas_with_one_point_allocate_no_full_buffer_block() {
    let peak_bytes = measure_peak_bytes(async |node| drop(create_stores(&node, 500, 1).await));
    assert!(
        (1 << 20..MEMORY_BYTES).contains(&peak_bytes),
        "{peak_bytes}"
    );
}

async fn create_indexed_replica(
    node: SimulatedNode,
    options: StorageOptions,
    term_count: u64,
) -> TestReplica {
    let mut replica = TestReplica::create_with(node, options, &create_schema()).await;
    let targets = create_targets(None, &[("price", FieldType::Integer)]);
    replica.store.set_index_targets(targets);
    replica
        .apply_write(Workload::new(1).generate_upsert(0..120, None))
        .await;
    let prices = Vec::from_iter(0..term_count);
    replica
        .apply_write(create_merge(120, json!({"price": prices})))
        .await;
    replica.take_final_checkpoint().await;
    replica
}

#[test]
fn field_files_are_limited_by_their_terms_and_stay_unmerged_after_a_restart() {
    run_simulation(1, async |simulation| {
        let options = StorageOptions::with_tiny_thresholds();
        let mut replica = create_indexed_replica(simulation.add_node("a"), options, 100).await;
        let paths = replica.find_files(b"LSFIELDS");
        for path in &paths {
            assert!(
                replica
                    .node
                    .get_disk()
                    .get_file_content(path)
                    .unwrap()
                    .len()
                    < 8 << 10
            );
        }
        replica.restart_node().await;
        replica.apply_write(create_price_update([0], 7)).await;
        replica.take_final_checkpoint().await;
        assert!(paths.len() > 1 && paths.is_subset(&replica.find_files(b"LSFIELDS")));
    });
}

#[test]
fn field_file_without_a_limit_on_terms_is_loaded() {
    run_simulation(1, async |simulation| {
        let options = StorageOptions {
            max_row_file_rows: 1 << 30,
            ..StorageOptions::default()
        };
        let mut replica = create_indexed_replica(simulation.add_node("a"), options, 10_000).await;
        assert_eq!(replica.find_files(b"LSFIELDS").len(), 1);
        replica.restart_node().await;
        let view = replica.store.load_view();
        let index = view.get_field_index(&"price".parse().unwrap()).unwrap();
        assert!(
            view.get_live_rows()
                .iter()
                .all(|row| index.get_key_count(row) == 10_000)
        );
    });
}

#[test]
fn ordinary_write_does_not_wait_for_a_large_step_of_another_replica() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let stores = create_stores(&node, 2, 1).await;
        let write = create_merge(1, json!({"text": "x".repeat(1 << 20)}));
        stores[0].apply_write(2, write.clone()).await.unwrap();
        stores[0].start_checkpoint(2, Bytes::new()).await.unwrap();
        node.get_disk().set_latency_ms(60_000..=60_000);
        let small_write = create_merge(1, json!({"text": "x".repeat(50_000)}));
        tokio::select! {
            biased;
            _ = stores[0].apply_write(3, write) => panic!("the small write waited for the large one"),
            result = stores[1].apply_write(2, small_write) => assert!(result.is_ok()),
        }
    });
}

#[test]
fn steps_with_long_texts_run_concurrently_unlike_those_with_many_values() {
    for (value, is_concurrent) in [
        (json!("x".repeat(100_000)), true),
        (json!(vec![0; 50_000]), false),
    ] {
        run_simulation(1, async |simulation| {
            let node = simulation.add_node("a");
            let stores = create_stores(&node, 4, 1).await;
            for store in &stores {
                store.set_index_targets(create_targets(None, &[("price", FieldType::Integer)]));
            }
            sleep(Duration::from_secs(5)).await;
            let ShardWrite::Upsert(mut points) = Workload::new(1).generate_upsert(0..1, None)
            else {
                unreachable!("the write is an upsert");
            };
            points[0].payload = create_payload(json!({"price": value}));
            let write = ShardWrite::Upsert(points);
            let failpoint = node.get_failpoints().hold_failpoint("storage.apply_step");
            let writes = join_all(
                stores
                    .iter()
                    .map(|store| store.apply_write(2, write.clone())),
            );
            assert!(timeout(Duration::from_secs(1), writes).await.is_err());
            assert_eq!(failpoint.get_hit_count() > 1, is_concurrent);
        });
    }
}

#[test]
fn operations_on_one_point_are_divided_into_jobs() {
    run_simulation(1, async |simulation| {
        let store = create_stores(&simulation.add_node("a"), 1, 1)
            .await
            .remove(0);
        let merges =
            (0..1_000).map(|index| create_merge(1, json!({index.to_string(): "x".repeat(100)})));
        let progress = store.get_write_progress_counter();
        let initial_count = progress.load(Relaxed);
        store
            .apply_write(2, ShardWrite::Batch(merges.collect()))
            .await
            .unwrap();
        assert!(progress.load(Relaxed) > initial_count + 20);
        store.publish_view();
        let view = store.load_view();
        let rows = Vec::from_iter(view.get_live_rows().iter());
        let object = view.read_payloads(&rows).await.unwrap()[0].to_object();
        assert!((0..1_000).all(|index| object.contains_key(&index.to_string())));
    });
}

#[test]
fn slow_operation_holds_neither_a_thread_nor_the_memory_of_other_writes() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let stores = create_stores_with_memory(&node, 256 << 20, 2, 1).await;
        let create_text_merge =
            |byte_count| create_merge(1, json!({"text": "x".repeat(byte_count)}));
        (stores[0].apply_write(2, create_text_merge(1 << 20)).await).unwrap();
        let (key, predicate) = ("text".parse().unwrap(), Predicate::IsNull);
        let slow_write = ShardWrite::Change {
            ids: vec![PointId::Integer(0)],
            filter: Some(Filter {
                should: vec![Condition::Field { key, predicate }; 1_000],
                ..Filter::default()
            }),
            change: PointChange::Delete,
        };
        let failpoint = node
            .get_failpoints()
            .hold_failpoint("storage.slow_operation");
        let write_other_store = async {
            failpoint.wait_for_hits(1).await;
            stores[1].apply_write(2, create_text_merge(8 << 20)).await
        };
        tokio::select! {
            biased;
            _ = stores[0].apply_write(3, slow_write) => panic!("the operation did not use `Pool::SlowApply`"),
            result = write_other_store => assert!(result.is_ok()),
        }
    });
}

#[test]
fn large_write_leaves_text_postings_to_a_background_job() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let store = create_stores(&node, 1, 500).await.remove(0);
        let params = TextParams {
            tokenizer: Tokenizer::Word,
            lowercase: true,
            min_token_length: None,
            max_token_length: None,
            analysis: None,
        };
        store.set_index_targets(create_targets(
            None,
            &[("text", FieldType::Text(params.clone()))],
        ));
        sleep(Duration::from_secs(5)).await;
        let index_params = params.clone();
        let count_matches = |text: &str| {
            let (text, params, mode) = (text.into(), Some(params.clone()), TextMode::AllTokens);
            let (key, predicate) = (
                "text".parse().unwrap(),
                Predicate::MatchText { text, params, mode },
            );
            let filter = Condition::Field { key, predicate }.into();
            let filter =
                CompiledFilter::new(&filter, &|_| Some(FieldType::Text(index_params.clone())));
            filter
                .bind_to_shard(&*store.load_view())
                .find_matches()
                .possible_rows
                .len()
        };
        let has_stale_postings = || {
            let view = store.load_view();
            view.get_field_index(&"text".parse().unwrap())
                .unwrap()
                .has_stale_postings()
        };
        let words = Vec::from_iter((0..1_000).map(|index| format!("word{index}")));
        let writes = [
            create_merge(500, json!({"text": words.join(" ")})),
            create_change(100..500, PointChange::Delete),
            create_merge(90, json!({"text": words[1..].join(" ")})),
            create_merge(5, json!({"text": "word0"})),
        ];
        let failpoint = node
            .get_failpoints()
            .hold_failpoint("storage.purge_postings");
        for (log_index, write) in (2..).zip(writes) {
            store.apply_write(log_index, write).await.unwrap();
        }
        store.publish_view();
        assert!(has_stale_postings());
        assert_eq!(["word0", "word1"].map(count_matches), [15, 95]);
        drop(failpoint);
        sleep(Duration::from_secs(5)).await;
        assert!(!has_stale_postings());
        assert_eq!(["word0", "word1"].map(count_matches), [15, 95]);
    });
}

#[test]
fn reindexing_frees_the_previous_postings_as_it_proceeds() {
    run_simulation(1, async |simulation| {
        let params = VectorParams::from_dense(256, Distance::Euclid);
        let options = StorageOptions {
            max_segment_rows: 1024,
            batch_rows: 16,
            stagger_delay: Duration::from_millis(1),
            ..StorageOptions::default()
        };
        let (node, schema) = (simulation.add_node("a"), [(String::new(), params)].into());
        let mut replica = TestReplica::create_with(node.clone(), options, &schema).await;
        let mut workload = Workload::new(1);
        let points = (0..4000).map(|id| {
            let point = Point {
                id: PointId::Integer(id),
                vectors: [(String::new(), workload.generate_vector(params.dimension))].into(),
                payload: Payload::default(),
            };
            point.into()
        });
        (replica.apply_write(ShardWrite::Upsert(points.collect()))).await;
        replica.take_final_checkpoint().await;
        node.get_disk().set_latency_ms(20..=20);

        let account = node.get_runtime().get_memory_account().clone();
        let index_vectors = async |seed| {
            let (hash, codebook) = create_codebook(params, seed);
            let codebooks = replica.context.get_codebook_store();
            let _codebook = codebooks.save_codebook(codebook.to_bytes()).await.unwrap();
            replica.store.set_index_targets(IndexTargets {
                codebooks: [(String::new(), hash)].into(),
                ..IndexTargets::default()
            });
            let (initial_bytes, mut max_bytes) = (account.get_point_bytes(), 0);
            while replica.store.load_view().get_statistics().is_indexing {
                max_bytes = max_bytes.max(account.get_point_bytes());
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_secs(600)).await;
            max_bytes as f64 / initial_bytes as f64
        };
        index_vectors(1).await;
        let growth_factor = index_vectors(2).await;
        assert!((1.03..1.25).contains(&growth_factor), "{growth_factor}");
        replica.check_content().await;
    });
}

#[test]
fn merges_and_index_files_stay_within_the_available_memory() {
    const TOTAL_BYTES: u64 = 256 << 20;
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        node.set_available_memory_bytes(TOTAL_BYTES);
        let options = StorageOptions::default();
        let replica = TestReplica::create_with(node.clone(), options, &create_schema()).await;
        let (store, account) = (
            &replica.store,
            node.get_runtime().get_memory_account().clone(),
        );
        store.set_index_targets(create_targets(Some(0), &[]));
        assert_eq!(account.get_total_bytes(), TOTAL_BYTES);
        let (mut workload, mut log_index) = (Workload::new(1), 0);
        let mut count_segments = async |available_bytes, batch_count| {
            node.set_available_memory_bytes(available_bytes);
            sleep(Duration::from_secs(2)).await;
            assert!(!account.is_exhausted());
            for _ in 0..batch_count {
                log_index += 1;
                let ids = 5_000 * log_index..5_000 * (log_index + 1);
                let upsert = workload.generate_upsert(ids, Some(0));
                store.apply_write(log_index, upsert).await.unwrap();
                store.publish_view();
                sleep(Duration::from_secs(1)).await;
            }
            store
                .start_checkpoint(log_index, Bytes::new())
                .await
                .unwrap();
            sleep(Duration::from_secs(60)).await;
            store.load_view().get_statistics().segment_count / VECTOR_NAMES.len() as u64
        };
        // A merge of all 60,000 rows takes 12 MiB.
        assert!(count_segments(TOTAL_BYTES / 8, 12).await > 1);
        assert!(replica.find_files(b"LSPS").len() > VECTOR_NAMES.len());
        assert_eq!(count_segments(TOTAL_BYTES, 1).await, 1);
    });
}

#[test]
fn superseded_view_is_charged_with_the_memory_that_its_drop_frees() {
    const POINT_COUNT: u64 = 40_000;
    let create_upsert = |ids: Vec<u64>, seed| {
        let mut write = Workload::new(seed).generate_upsert(ids.clone(), None);
        let ShardWrite::Upsert(points) = &mut write else {
            unreachable!("`generate_upsert` returns an upsert");
        };
        for (point, id) in points.iter_mut().zip(ids) {
            let prices = Vec::from_iter(8 * id..8 * id + 8);
            point.payload = create_payload(json!({"price": prices, "sku": format_marker(id)}));
        }
        write
    };
    // All points, one in 50, and a range of a quarter.
    for (end_id, id_step) in [(POINT_COUNT, 1), (POINT_COUNT, 50), (POINT_COUNT / 4, 1)] {
        run_simulation(1, async |simulation| {
            let store = create_stores_with_memory(&simulation.add_node("a"), 8 << 30, 1, 0).await;
            let (store, account) = (&store[0], store[0].get_runtime().get_memory_account());
            let fields = [("price", FieldType::Integer), ("sku", FieldType::Keyword)];
            store.set_index_targets(create_targets(None, &fields));
            let apply_upsert = async |log_index, ids| {
                (store
                    .apply_write(log_index, create_upsert(ids, log_index))
                    .await)
                    .unwrap();
                store
                    .start_checkpoint(log_index, Bytes::new())
                    .await
                    .unwrap();
                wait_for_background_work().await;
            };
            apply_upsert(2, Vec::from_iter(0..POINT_COUNT)).await;
            let view = store.load_view();
            apply_upsert(3, Vec::from_iter((0..end_id).step_by(id_step))).await;
            let charged_bytes = account.get_consumer_bytes(MemoryConsumer::SupersededViews);
            timeout(Duration::ZERO, view.wait_for_expiry())
                .await
                .unwrap_err();
            let freed_bytes = -allocation_counter::measure(|| drop(view)).bytes_current;
            let ratio = charged_bytes as f64 / freed_bytes as f64;
            assert!(
                (0.7..1.3).contains(&ratio),
                "{charged_bytes} of {freed_bytes}"
            );
            assert_eq!(account.get_borrowed_bytes(), 0);
        });
    }
}

#[test]
fn scattered_writes_on_a_full_node_copy_little_of_the_index_that_a_view_keeps() {
    const POINT_COUNT: u64 = 10_000;
    const VALUE_COUNT: u64 = 30;
    let create_upsert = |ids: Range<u64>| {
        let mut write = Workload::new(1).generate_upsert(ids.clone(), None);
        let ShardWrite::Upsert(points) = &mut write else {
            unreachable!("`generate_upsert` returns an upsert");
        };
        for (point, id) in points.iter_mut().zip(ids) {
            let values = (VALUE_COUNT * id..VALUE_COUNT * (id + 1))
                .map(|index| index.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 24);
            point.payload = create_payload(json!({"values": Vec::from_iter(values)}));
        }
        write
    };
    let deletion = create_change((0..POINT_COUNT).step_by(20), PointChange::Delete);
    let upsert = create_upsert(POINT_COUNT..POINT_COUNT + 500);
    for (write, expected_count) in [(deletion, POINT_COUNT - 500), (upsert, POINT_COUNT + 500)] {
        run_simulation(1, async |simulation| {
            let node = simulation.add_node("a");
            let store = &create_stores(&node, 1, 0).await[0];
            store.set_index_targets(create_targets(None, &[("values", FieldType::Integer)]));
            wait_for_background_work().await;
            (store.apply_write(2, create_upsert(0..POINT_COUNT)).await).unwrap();
            store.start_checkpoint(2, Bytes::new()).await.unwrap();
            wait_for_background_work().await;
            let path = "values".parse().unwrap();
            let load_index = || store.load_view().get_field_index(&path).unwrap().clone();
            let (view, index) = (store.load_view(), load_index());
            let index_bytes = index.estimate_resident_bytes(POINT_COUNT as usize);
            node.set_available_memory_bytes(MEMORY_BYTES / 2);
            wait_for_background_work().await;
            assert!(!node.get_runtime().get_memory_account().is_exhausted());

            store.apply_write(3, write).await.unwrap();
            store.start_checkpoint(3, Bytes::new()).await.unwrap();
            wait_for_background_work().await;
            drop(view);
            let freed_bytes = -allocation_counter::measure(|| drop(index)).bytes_current;
            assert!(
                (1..index_bytes as i64 / 3).contains(&freed_bytes),
                "{freed_bytes} of {index_bytes}"
            );
            let count_values = || load_index().iterate_term_counts().count() as u64;
            assert!(load_index().may_have_patches());
            assert_eq!(count_values(), VALUE_COUNT * expected_count);
            wait_for_background_work().await;
            assert!(!load_index().may_have_patches());
            assert_eq!(count_values(), VALUE_COUNT * expected_count);
        });
    }
}

#[test]
fn writes_are_not_admitted_while_views_have_a_part_in_a_shortage() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let store = create_stores_with_memory(&node, 128 << 20, 1, 1)
            .await
            .remove(0);
        let account = store.get_runtime().get_memory_account();
        let charge = account.charge_consumer(MemoryConsumer::SupersededViews, 20 << 20);
        assert!(store.try_admit_write(0).is_some());
        node.set_available_memory_bytes(15 << 20);
        wait_for_background_work().await;
        assert!(!account.is_exhausted());
        assert!(store.try_admit_write(0).is_none());
        drop(charge);
        assert!(store.try_admit_write(0).is_some());
    });
}
