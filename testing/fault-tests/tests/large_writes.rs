//! Writes whose effect or whose filter is far larger than one log entry should be.

use std::ops::Range;

use futures::future::{join, join_all, join3};
use liveshard_fault_tests::{Host, TestCluster, create_collection_request, create_point};
use liveshard_model::*;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation, wait_until};
use serde_json::json;
use tokio::time::{Duration, Instant, sleep};

const NAME: &str = "products";
const POINT_COUNT: u64 = 10_000;
const FILTER_VALUE_COUNT: i64 = 100_000;

async fn write_points(host: &Host, request: WriteRequest) -> Result<u64> {
    host.run_request(|node| async move { node.write_points(NAME, request).await })
        .await
}

/// The field `upsert_id` of each point equals its id.
async fn start_cluster(simulation: &Simulation, host_count: usize) -> TestCluster {
    let cluster = TestCluster::start(simulation, host_count).await;
    let host = cluster.get_host(0);
    let request = create_collection_request(1, host_count as u32);
    host.run_request(|node| async move { node.create_collection(NAME, request).await })
        .await
        .unwrap();
    let points = (0..POINT_COUNT).map(|key| create_point(key, key));
    (write_points(&host, WriteRequest::Upsert(points.collect())).await).unwrap();
    cluster
}

#[test]
fn large_filter_is_logged_only_for_points_that_change_during_the_write() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, 1).await.get_host(0);
        let filter = Filter::from(Condition::Field {
            key: "upsert_id".parse().unwrap(),
            predicate: Predicate::MatchAny(
                (0..FILTER_VALUE_COUNT).map(MatchValue::Integer).collect(),
            ),
        });
        let deletion = WriteRequest::Change {
            selector: PointSelector::Filter(filter),
            change: PointChange::Delete,
        };
        let count_written_bytes = || host.machine.get_disk().get_byte_count(DiskOperation::Write);
        let initial_bytes = count_written_bytes();
        let steps = host
            .machine
            .get_failpoints()
            .count_hits("storage.apply_step");
        let (matching_key, other_key) = (POINT_COUNT - 1, POINT_COUNT - 2);
        let change_points = async {
            steps.wait_for_hits(1).await;
            let points = vec![
                create_point(matching_key, 0),
                create_point(other_key, 1 << 30),
            ];
            write_points(&host, WriteRequest::Upsert(points)).await
        };
        let (deletion_index, change_index) =
            tokio::try_join!(write_points(&host, deletion), change_points).unwrap();
        assert!(change_index < deletion_index);
        // Two copies of the filter and their mirrors: a value takes 3 bytes, and the WAL first fills its
        // file with zeros.
        let byte_count = count_written_bytes() - initial_bytes;
        assert!(
            byte_count < (4 + 2) * 3 * FILTER_VALUE_COUNT as u64,
            "{byte_count} bytes"
        );

        let map = host.load_map().unwrap();
        let replica = host.find_replica(map.resolve_name(NAME).unwrap().shards[0].key);
        let view = replica.unwrap().get_store().load_view();
        let ids = Vec::from_iter(view.iterate_points(None).map(|(id, _)| id));
        assert_eq!(ids, [PointId::Integer(other_key)]);
    });
}

#[test]
fn payload_for_too_many_listed_points_is_refused_before_it_is_proposed() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, 1).await.get_host(0);
        // The initial upsert is deferred, and its release is applied after its response.
        let key = host.load_map().unwrap().resolve_name(NAME).unwrap().shards[0].key;
        let group = host.find_replica(key).unwrap().get_group().clone();
        let last_index = group.get_progress().last_index;
        wait_until(Duration::from_secs(1), || {
            group.get_applied_index() == last_index
        })
        .await;
        let payload =
            Payload::from_object(json!({"text": "x".repeat(30_000)}).as_object().unwrap());
        let request = WriteRequest::Change {
            selector: PointSelector::Ids((0..POINT_COUNT).map(PointId::Integer).collect()),
            change: PointChange::UpdatePayload(PayloadUpdate::Replace(payload)),
        };
        let batches = host
            .machine
            .get_failpoints()
            .count_hits("replication.apply_batch");
        let error = write_points(&host, request).await.unwrap_err();
        assert!(
            error
                .to_string()
                .contains(limits::COPIED_PAYLOAD_BYTE_COUNT.name),
            "{error}"
        );
        assert_eq!(batches.get_hit_count(), 0);
    });
}

#[test]
fn large_update_filter_on_a_large_payload_is_refused_before_it_is_proposed() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, 1).await.get_host(0);
        let large_point = create_text_point(0, "x".repeat(1 << 20));
        (write_points(&host, WriteRequest::Upsert(vec![large_point])).await).unwrap();
        let (key, predicate) = ("text".parse().unwrap(), Predicate::IsNull);
        let filter = Some(Filter {
            should: vec![Condition::Field { key, predicate }; 2_048],
            ..Filter::default()
        });
        let batches = (host.machine.get_failpoints()).count_hits("replication.apply_batch");
        for (key, is_refused) in [(0, true), (1, false)] {
            let points = vec![create_point(key, key)];
            let upsert = WriteRequest::ConditionalUpsert {
                points: points.clone(),
                condition: UpsertCondition {
                    allows_insert: true,
                    update_filter: filter.clone(),
                },
            };
            let filter = filter.clone();
            for request in [upsert, WriteRequest::UpdateVectors { points, filter }] {
                let result = write_points(&host, request).await;
                let limit_name = limits::UPDATE_FILTER_SCAN_BYTE_COUNT.name;
                match is_refused {
                    true => assert!(result.unwrap_err().to_string().contains(limit_name)),
                    false => assert!(result.is_ok(), "{result:?}"),
                }
                assert_eq!(batches.get_hit_count() == 0, is_refused);
            }
        }
    });
}

#[test]
fn leader_that_makes_progress_on_a_long_write_acknowledges_it() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let leader = &cluster.list_first_shard_hosts(NAME)[0];
        let deletion = WriteRequest::Change {
            selector: PointSelector::Ids((0..2_000).map(PointId::Integer).collect()),
            change: PointChange::Delete,
        };
        let delay_steps = async {
            loop {
                let _failpoint = leader
                    .machine
                    .get_failpoints()
                    .hold_failpoint("storage.apply_step");
                sleep(Duration::from_millis(500)).await;
            }
        };
        let start_time = Instant::now();
        tokio::select! {
            biased;
            () = delay_steps => {}
            result = write_points(leader, deletion) => assert!(result.is_ok(), "{result:?}"),
        }
        assert!(start_time.elapsed() > Duration::from_secs(20));
    });
}

async fn count_points(host: &Host, filter: Filter) -> Result<u64> {
    host.run_request(async |node| node.count_points(NAME, filter).await)
        .await
}

async fn delay_apply_steps(host: &Host, delay: Duration) {
    loop {
        let _failpoint = (host.machine.get_failpoints()).hold_failpoint("storage.apply_step");
        sleep(delay).await;
    }
}

/// Deletes `deleted_count` points while every replica delays each step of that write. Returns its
/// result, and that of a concurrent count through each of `hosts`.
async fn count_during_slow_deletion(
    hosts: &[Host],
    deleted_count: u64,
) -> (Result<u64>, Vec<Result<u64>>) {
    let deletion = WriteRequest::Change {
        selector: PointSelector::Ids((0..deleted_count).map(PointId::Integer).collect()),
        change: PointChange::Delete,
    };
    let delay_steps =
        join_all((hosts.iter()).map(|host| delay_apply_steps(host, Duration::from_millis(500))));
    let reads = join_all(hosts.iter().map(async |host| {
        sleep(Duration::from_secs(1)).await;
        count_points(host, Filter::default()).await
    }));
    tokio::select! {
        biased;
        _ = delay_steps => unreachable!(),
        results = join(write_points(&hosts[0], deletion), reads) => results,
    }
}

#[test]
fn reads_outlast_a_long_write_on_all_replicas() {
    for host_count in [1, 3] {
        run_simulation(1, async |simulation| {
            let hosts = start_cluster(&simulation, host_count).await.list_hosts();
            let start_time = Instant::now();
            let (result, counts) = count_during_slow_deletion(&hosts, 2_000).await;
            result.unwrap();
            assert_eq!(counts, vec![Ok(POINT_COUNT - 2_000); host_count]);
            assert!(start_time.elapsed() > Duration::from_secs(20));
        });
    }
}

#[test]
fn reads_succeed_during_a_write_that_exceeds_their_timeout() {
    run_simulation(1, async |simulation| {
        let hosts = start_cluster(&simulation, 3).await.list_hosts();
        let (_, counts) = count_during_slow_deletion(&hosts, POINT_COUNT).await;
        for count in counts {
            let count = count.expect("a count failed behind the write");
            assert!([0, POINT_COUNT].contains(&count), "counted {count} points");
        }
    });
}

/// Counts through random hosts until the deletion of all points has been visible for a while. No
/// count may show an older state than an earlier one. Returns the longest latency of a count.
async fn count_until_deleted(cluster: &TestCluster) -> Duration {
    let (mut max_latency, mut empty_count) = (Duration::ZERO, 0);
    while empty_count < 50 {
        let start_time = Instant::now();
        let result = count_points(&cluster.choose_host(), Filter::default()).await;
        max_latency = max_latency.max(start_time.elapsed());
        match result {
            Ok(0) => empty_count += 1,
            Ok(count) => assert_eq!((count, empty_count), (POINT_COUNT, 0)),
            Err(_) => {}
        }
        sleep(Duration::from_millis(10)).await;
    }
    max_latency
}

#[test]
fn long_write_becomes_visible_on_all_replicas_at_one_instant() {
    // A slow leader hands over to a follower that has finished.
    for step_delays_ms in [[20, 10, 30], [20, 20, 20], [500, 20, 20]] {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, 3).await;
            let hosts = cluster.list_first_shard_hosts(NAME);
            let delay_steps =
                join_all((hosts.iter().zip(step_delays_ms)).map(|(host, delay_ms)| {
                    delay_apply_steps(host, Duration::from_millis(delay_ms))
                }));
            let delete_points = async |keys| {
                let result = write_points(&hosts[1], create_change(keys, PointChange::Delete));
                result.await.unwrap();
            };
            // Its entry would make the reads wait.
            let send_later_write = async {
                sleep(Duration::from_secs(1)).await;
                delete_points(0..1).await;
                assert_eq!(count_points(&hosts[1], Filter::default()).await, Ok(0));
            };
            let start_time = Instant::now();
            let counts = async {
                let max_latency = count_until_deleted(&cluster).await;
                assert!(max_latency < Duration::from_secs(2), "{max_latency:?}");
                let duration = start_time.elapsed();
                // The fastest replica needs over 3 s, and the slowest up to 156 s.
                assert!((3..30).contains(&duration.as_secs()), "{duration:?}");
            };
            tokio::select! {
                biased;
                _ = delay_steps => unreachable!(),
                _ = join3(delete_points(0..POINT_COUNT), send_later_write, counts) => {}
            }
        });
    }
}

#[test]
fn long_write_stays_atomic_through_the_restart_of_a_replica() {
    for seed in 0..6 {
        run_simulation(seed, async |simulation| {
            let cluster = start_cluster(&simulation, 3).await;
            let hosts = cluster.list_first_shard_hosts(NAME);
            let generate_delay =
                |range_ms| Duration::from_millis(simulation.generate_in_range(range_ms));
            let delay_steps =
                join_all((hosts.iter()).map(|host| delay_apply_steps(host, generate_delay(2..10))));
            let restart_host = async {
                let host = &hosts[seed as usize % 2];
                sleep(generate_delay(1..2_000)).await;
                host.machine.kill_process();
                sleep(generate_delay(1..2_000)).await;
                host.restart_process();
            };
            let deletion = async {
                let request = create_change(0..POINT_COUNT, PointChange::Delete);
                write_points(&hosts[2], request).await.unwrap();
                assert_eq!(count_points(&hosts[2], Filter::default()).await, Ok(0));
            };
            tokio::select! {
                biased;
                _ = delay_steps => unreachable!(),
                _ = join3(deletion, restart_host, count_until_deleted(&cluster)) => {}
            }
            cluster.wait_for_convergence().await;
        });
    }
}

/// The voter that completes the quorum for the release of a long write may need a checkpoint first.
#[test]
fn checkpoint_of_an_unreleased_write_is_taken_and_stays_invisible() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let key = cluster.get_collection(NAME).shards[0].key;
        let get_group = || hosts[0].find_replica(key).unwrap().get_group().clone();
        let step = (hosts[0].machine.get_failpoints()).hold_failpoint("storage.apply_step");
        let interrupt_release = async {
            step.wait_for_hits(1).await;
            let index = get_group().get_progress().commit_index;
            for host in &hosts[1..] {
                host.machine.kill_process();
            }
            drop(step);
            let is_applied = || get_group().get_progress().applied_index == index;
            wait_until(Duration::from_secs(10), is_applied).await;
            assert_eq!(get_group().create_checkpoint().await, Some(index));
            hosts[0].machine.kill_process();
            hosts[0].restart_process();
            wait_until(Duration::from_secs(10), || {
                hosts[0].find_replica(key).is_some()
            })
            .await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(get_group().get_applied_index(), index - 1);
            for host in &hosts[1..] {
                host.restart_process();
            }
        };
        let deletion = write_points(
            &hosts[0],
            create_change(0..POINT_COUNT, PointChange::Delete),
        );
        join(deletion, interrupt_release).await.0.unwrap_err();
        cluster.wait_for_convergence().await;
        assert_eq!(count_points(&hosts[0], Filter::default()).await, Ok(0));
    });
}

fn create_text_point(key: u64, text: String) -> Point {
    Point {
        payload: Payload::from_object(&JsonObject::from_iter([("text".into(), text.into())])),
        ..create_point(key, key)
    }
}

#[test]
fn lagging_flush_refuses_writes_and_blocks_no_read() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, 1).await.get_host(0);
        let write_point = |key| {
            let point = create_text_point(key, "x".repeat(10_000));
            write_points(&host, WriteRequest::Upsert(vec![point]))
        };
        let failpoint = host
            .machine
            .get_failpoints()
            .hold_failpoint("storage.flush");
        let mut key = POINT_COUNT;
        let error = loop {
            match write_point(key).await {
                Ok(_) => key += 1,
                Err(error) => break error,
            }
        };
        assert!(matches!(error, Error::Overloaded(_)), "{error:?}");
        assert_eq!(count_points(&host, Filter::default()).await, Ok(key));
        drop(failpoint);
        write_point(key).await.unwrap();
    });
}

fn create_change(keys: Range<u64>, change: PointChange) -> WriteRequest {
    let selector = PointSelector::Ids(keys.map(PointId::Integer).collect());
    WriteRequest::Change { selector, change }
}

#[test]
fn deletion_passes_the_upserts_that_wait_for_a_flush() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, 1).await.get_host(0);
        let _failpoint = (host.machine.get_failpoints()).hold_failpoint("storage.flush");
        let upserts = join_all((POINT_COUNT..POINT_COUNT + 100).map(|key| {
            let point = create_text_point(key, "x".repeat(10_000));
            write_points(&host, WriteRequest::Upsert(vec![point]))
        }));
        let deletion = async {
            sleep(Duration::from_secs(5)).await;
            write_points(&host, create_change(0..10, PointChange::Delete)).await
        };
        tokio::select! {
            biased;
            _ = upserts => panic!("the deletion ended after all upserts"),
            result = deletion => assert!(result.is_ok(), "{result:?}"),
        }
    });
}

/// Reads wait for every committed entry, so the backlog of writes must stay out of the log.
#[test]
fn log_holds_two_unapplied_writes_that_are_small_and_expensive() {
    const BATCH_POINT_COUNT: u64 = 40;
    let create_points = |keys: Range<u64>| {
        Vec::from_iter(keys.map(|key| create_text_point(key, format!("word{key} ").repeat(8))))
    };
    let create_update = |keys| {
        let payload = Payload::from_object(json!({"price": 1}).as_object().unwrap());
        let update = PayloadUpdate::Merge { payload, key: None };
        create_change(keys, PointChange::UpdatePayload(update))
    };
    let create_deletion = |keys| create_change(keys, PointChange::Delete);
    let create_filtered_deletion = |keys: Range<u64>| WriteRequest::Change {
        selector: PointSelector::Filter(Filter::from(Condition::Field {
            key: "upsert_id".parse().unwrap(),
            predicate: Predicate::MatchAny(
                keys.map(|key| MatchValue::Integer(key as i64)).collect(),
            ),
        })),
        change: PointChange::Delete,
    };
    let request_kinds: [&dyn Fn(Range<u64>) -> WriteRequest; _] = [
        &create_deletion,
        &create_filtered_deletion,
        &create_update,
        &|keys| WriteRequest::Batch(vec![create_deletion(keys.clone()), create_deletion(keys)]),
        &|keys| create_change(keys, PointChange::DeleteVectors(vec![VectorName::new()])),
        &|keys| WriteRequest::UpdateVectors {
            points: create_points(keys),
            filter: None,
        },
        &|keys| WriteRequest::Upsert(create_points(keys)),
    ];
    for (kind_index, create_request) in request_kinds.into_iter().enumerate() {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, 1).await;
            let host = cluster.get_host(0);
            let replica = host.find_replica(cluster.get_collection(NAME).shards[0].key);
            let group = replica.unwrap().get_group().clone();
            sleep(Duration::from_secs(5)).await;
            let failpoints = host.machine.get_failpoints();
            let failpoint = failpoints.hold_failpoint("replication.apply_batch");
            let writes = join_all((0..16).map(|index| {
                let keys = index * BATCH_POINT_COUNT..(index + 1) * BATCH_POINT_COUNT;
                write_points(&host, create_request(keys))
            }));
            let count_entries = async {
                sleep(Duration::from_millis(500)).await;
                let progress = group.get_progress();
                drop(failpoint);
                progress.last_index - progress.applied_index
            };
            let (results, entry_count) = join(writes, count_entries).await;
            assert_eq!(entry_count, 2, "request kind {kind_index}");
            assert!(results.iter().all(Result::is_ok), "{results:?}");
        });
    }
}
