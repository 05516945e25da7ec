//! Calls, messages and failure detection between two simulated nodes.

use std::{collections::BTreeMap, future::poll_fn, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use liveshard_model::{ClusterId, ClusterVersion, NodeId};
use liveshard_runtime::MemoryConsumer;
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation, wait_until};
use liveshard_transport::{
    CallGroup, FrameBudget, Message, Rpc, RpcError, TrafficClass, Transport, parse_traffic_class,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

const CALLER_ID: NodeId = NodeId(1);
const CALLEE_ID: NodeId = NodeId(2);
const ONE_SECOND: Duration = Duration::from_secs(1);

/// The handler sleeps for the duration and returns the caller's id.
#[derive(Serialize, Deserialize)]
struct Sleep(Duration);

impl Rpc for Sleep {
    const NAME: &'static str = "test.sleep";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = NodeId;
}

#[derive(Serialize, Deserialize)]
struct Sequence(u32);

impl Message for Sequence {
    const NAME: &'static str = "test.sequence";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

#[derive(Serialize, Deserialize)]
struct Block(u32, Vec<u8>);

impl Message for Block {
    const NAME: &'static str = "test.block";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

struct Endpoint {
    node: SimulatedNode,
    transport: Transport,
    /// The registered handler holds one reference, and each running handler another.
    handler_token: Arc<()>,
}

async fn start_endpoint(node: SimulatedNode, node_id: NodeId) -> Endpoint {
    let transport = Transport::start(node.get_runtime(), &format!("{}:1", node.get_name()))
        .await
        .unwrap();
    let handler_token = Arc::new(());
    let token = handler_token.clone();
    transport.register_handler(move |from, Sleep(duration)| {
        let token = token.clone();
        async move {
            sleep(duration).await;
            drop(token);
            from
        }
    });
    transport.set_identity(ClusterId(7), node_id);
    transport.set_peers(BTreeMap::from([
        (CALLER_ID, "a:1".into()),
        (CALLEE_ID, "b:1".into()),
    ]));
    Endpoint {
        node,
        transport,
        handler_token,
    }
}

fn run_with_endpoints(test: impl AsyncFn(Simulation, Endpoint, Endpoint)) {
    for seed in 0..20 {
        run_simulation(seed, async |simulation| {
            let caller = start_endpoint(simulation.add_node("a"), CALLER_ID).await;
            let callee = start_endpoint(simulation.add_node("b"), CALLEE_ID).await;
            sleep(Duration::from_millis(
                simulation.generate_in_range(300..400),
            ))
            .await;
            assert!(caller.transport.get_peer_status(CALLEE_ID).is_reachable);
            test(simulation, caller, callee).await;
        });
    }
}

#[test]
fn call_reaches_remote_and_local_handlers() {
    run_with_endpoints(async |_, caller, _callee| {
        for node_id in [CALLER_ID, CALLEE_ID] {
            assert_eq!(
                caller.transport.call(node_id, &Sleep(ONE_SECOND)).await,
                Ok(CALLER_ID)
            );
        }
    });
}

#[test]
fn stalled_class_delays_only_its_own_calls() {
    run_with_endpoints(async |simulation, caller, callee| {
        let network = simulation.get_network();
        for stalled_class in [Sleep::CLASS, TrafficClass::Replication] {
            let check_call = async {
                let call = caller.transport.call(CALLEE_ID, &Sleep(Duration::ZERO));
                let expected = (stalled_class != Sleep::CLASS).then_some(Ok(CALLER_ID));
                assert_eq!(timeout(ONE_SECOND / 4, call).await.ok(), expected);
                assert!(caller.transport.get_peer_status(CALLEE_ID).is_reachable);
            };
            let filter = move |frame: &[u8]| parse_traffic_class(frame) == Some(stalled_class);
            network
                .stall_connections(&callee.node, &caller.node, filter, check_call)
                .await;
        }
    });
}

#[test]
fn messages_arrive_in_order() {
    run_with_endpoints(async |_, caller, callee| {
        let received = Arc::new(Mutex::new(Vec::new()));
        let sink = received.clone();
        callee
            .transport
            .register_message_handler(move |_, Sequence(number)| sink.lock().push(number));
        for number in 0..1000 {
            caller.transport.send_message(CALLEE_ID, &Sequence(number));
        }
        sleep(ONE_SECOND).await;
        assert_eq!(*received.lock(), Vec::from_iter(0..1000));
    });
}

/// The blocks fill the socket's window, so direct, partial and queued writes alternate.
#[test]
fn replies_to_messages_of_all_sizes_arrive_in_order() {
    run_with_endpoints(async |simulation, caller, callee| {
        let (sender, mut replies) = tokio::sync::mpsc::unbounded_channel();
        (caller.transport)
            .register_message_handler(move |_, Sequence(number)| sender.send(number).unwrap());
        (callee.transport).register_replying_handler(|Block(number, bytes)| {
            assert!(bytes.iter().all(|&byte| byte == number as u8));
            Sequence(number)
        });
        for first_number in (0..200).step_by(10) {
            let numbers = first_number..first_number + 10;
            for number in numbers.clone() {
                let bytes = vec![number as u8; simulation.generate_in_range(0..70_000)];
                caller
                    .transport
                    .send_message(CALLEE_ID, &Block(number, bytes));
            }
            for number in numbers {
                assert_eq!(timeout(ONE_SECOND, replies.recv()).await, Ok(Some(number)));
            }
        }
    });
}

/// The handler returns the length.
#[derive(Serialize, Deserialize)]
struct Upload(Vec<u8>);

impl Rpc for Upload {
    const NAME: &'static str = "test.upload";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = usize;
}

#[test]
fn large_request_is_refused_while_incomplete_ones_fill_their_memory() {
    const BYTE_COUNT: usize = 200_000;
    run_with_endpoints(async |_, caller, callee| {
        (callee.transport).register_handler(async |_, Upload(bytes)| bytes.len());
        let upload = async |byte_count| {
            caller
                .transport
                .call(CALLEE_ID, &Upload(vec![0; byte_count]))
                .await
        };
        let account = callee.node.get_runtime().get_memory_account().clone();
        let consumer = MemoryConsumer::IncompleteRequests;
        let other_requests =
            account.charge_consumer(consumer, account.get_consumer_limit_bytes(consumer) + 1);
        assert_eq!(upload(BYTE_COUNT).await, Err(RpcError::Overloaded));
        assert_eq!(upload(100).await, Ok(100));
        drop(other_requests);
        assert_eq!(upload(BYTE_COUNT).await, Ok(BYTE_COUNT));
        assert_eq!(account.get_consumer_bytes(consumer), 0);
    });
}

/// The handler returns that many bytes.
#[derive(Serialize, Deserialize)]
struct Download(usize);

impl Rpc for Download {
    const NAME: &'static str = "test.download";
    const CLASS: TrafficClass = Upload::CLASS;
    type Response = Bytes;
}

/// The frames of cancelled calls stay queued, and no request is charged for them.
#[test]
fn cancelled_calls_on_a_slow_link_fill_no_more_than_the_memory_of_the_send_queues() {
    const FRAME_BYTES: usize = 1 << 20;
    for is_upload in [true, false] {
        run_simulation(0, async |simulation| {
            let caller = start_endpoint(simulation.add_node("a"), CALLER_ID).await;
            let callee = start_endpoint(simulation.add_node("b"), CALLEE_ID).await;
            (callee.transport).register_handler(async |_, Upload(bytes)| bytes.len());
            (callee.transport).register_handler(async |_, Download(len)| vec![0; len].into());
            sleep(ONE_SECOND).await;
            let sender = if is_upload {
                &caller.node
            } else {
                &callee.node
            };
            sender.set_memory_limit_bytes(64 << 20);
            (simulation.get_network()).set_bandwidth(sender, Some(4 << 20));
            let send_request = async || match is_upload {
                true => {
                    (caller
                        .transport
                        .call(CALLEE_ID, &Upload(vec![0; FRAME_BYTES])))
                    .await
                }
                false => (caller
                    .transport
                    .call(CALLEE_ID, &Download(FRAME_BYTES))
                    .await)
                    .map(|bytes| bytes.len()),
            };
            let (account, mut max_bytes) = (sender.get_runtime().get_memory_account().clone(), 0);
            for _ in 0..40 {
                timeout(ONE_SECOND / 50, send_request()).await.unwrap_err();
                max_bytes = max_bytes.max(account.get_consumer_bytes(MemoryConsumer::SendQueues));
            }
            assert!((8 << 20..14 << 20).contains(&max_bytes), "{max_bytes}");
            (simulation.get_network()).set_bandwidth(sender, None);
            assert_eq!(send_request().await, Ok(FRAME_BYTES));
        });
    }
}

#[test]
fn dropped_call_aborts_its_handler() {
    run_with_endpoints(async |_, caller, callee| {
        let request = Sleep(100 * ONE_SECOND);
        let mut call = Box::pin(caller.transport.call(CALLEE_ID, &request));
        assert!(timeout(ONE_SECOND, &mut call).await.is_err());
        assert_eq!(Arc::strong_count(&callee.handler_token), 3);
        drop(call);
        wait_until(ONE_SECOND, || Arc::strong_count(&callee.handler_token) == 2).await;
    });
}

#[test]
fn crash_is_detected_by_the_refused_reconnect() {
    run_with_endpoints(async |_, caller, callee| {
        callee.node.kill_process();
        sleep(Duration::from_millis(20)).await;
        assert!(caller.transport.get_peer_status(CALLEE_ID).is_down);
        assert_eq!(
            caller.transport.call(CALLEE_ID, &Sleep(ONE_SECOND)).await,
            Err(RpcError::Unreachable)
        );
    });
}

#[test]
fn one_way_partition_fails_pending_calls_until_it_heals() {
    run_with_endpoints(async |simulation, caller, callee| {
        simulation
            .get_network()
            .block_link(&callee.node, &caller.node);
        let start_time = Instant::now();
        assert_eq!(
            caller.transport.call(CALLEE_ID, &Sleep(ONE_SECOND)).await,
            Err(RpcError::Disconnected)
        );
        assert!(start_time.elapsed() < Duration::from_millis(450));
        wait_until(ONE_SECOND, || {
            callee.transport.get_peer_status(CALLER_ID).is_down
        })
        .await;
        simulation.get_network().heal_partitions();
        wait_until(2 * ONE_SECOND, || {
            caller.transport.get_peer_status(CALLEE_ID).is_reachable
        })
        .await;
    });
}

#[test]
fn suspect_peer_receives_messages_and_cancellations() {
    run_with_endpoints(async |_, caller, callee| {
        let (sender, mut numbers) = tokio::sync::mpsc::unbounded_channel();
        (callee.transport)
            .register_message_handler(move |_, Sequence(number)| sender.send(number).unwrap());
        let call = caller.transport.call(CALLEE_ID, &Sleep(Duration::MAX));
        let pause_callee = async {
            sleep(ONE_SECOND / 10).await;
            callee.node.pause_process();
        };
        assert_eq!(
            tokio::join!(call, pause_callee).0,
            Err(RpcError::Disconnected)
        );
        caller.transport.send_message(CALLEE_ID, &Sequence(7));
        sleep(ONE_SECOND).await;
        callee.node.resume_process();
        assert_eq!(timeout(ONE_SECOND, numbers.recv()).await, Ok(Some(7)));
        wait_until(ONE_SECOND, || Arc::strong_count(&callee.handler_token) == 2).await;
    });
}

#[test]
fn peer_whose_round_trips_grow_gradually_fails_no_call() {
    run_with_endpoints(async |simulation, caller, _callee| {
        let call = caller.transport.call(CALLEE_ID, &Sleep(Duration::MAX));
        let raise_latency = async {
            for latency_ms in [20, 60, 120, 250] {
                (simulation.get_network()).set_latency_ms(latency_ms..=latency_ms);
                sleep(ONE_SECOND).await;
            }
        };
        tokio::select! {
            biased;
            result = call => panic!("the call ended with {result:?}"),
            () = raise_latency => {}
        }
    });
}

#[test]
fn connection_reset_advances_the_generation_without_a_failure() {
    run_with_endpoints(async |simulation, caller, callee| {
        let generation = caller
            .transport
            .get_peer_status(CALLEE_ID)
            .connection_generation;
        let mut changes = caller.transport.subscribe_peer_changes();
        simulation
            .get_network()
            .reset_connections(&caller.node, &callee.node);
        changes.changed().await.unwrap();
        let status = caller.transport.get_peer_status(CALLEE_ID);
        assert!(status.is_reachable);
        assert!(status.connection_generation > generation);
    });
}

#[test]
fn new_incarnation_at_the_same_address_is_not_the_old_peer() {
    run_with_endpoints(async |_, caller, callee| {
        callee.node.restart_process();
        let successor = start_endpoint(callee.node, NodeId(3)).await;
        successor
            .transport
            .register_join_handler(async |Sleep(_)| NodeId(3));
        sleep(3 * ONE_SECOND).await;
        assert!(caller.transport.get_peer_status(CALLEE_ID).is_down);
        assert_eq!(
            caller
                .transport
                .call_address("b:1", &Sleep(ONE_SECOND))
                .await,
            Ok(NodeId(3))
        );
    });
}

#[test]
fn stream_keeps_its_order_and_follows_earlier_messages() {
    run_with_endpoints(async |_, caller, callee| {
        let received = Arc::new(Mutex::new(Vec::new()));
        let sink = received.clone();
        (callee.transport).register_message_handler(move |_, Block(number, content)| {
            assert!(content.iter().all(|&byte| u32::from(byte) == number));
            sink.lock().push((number, content.len()));
        });
        let blocks = [
            (None, 100_000),
            (None, 100_000),
            (Some(1), 10),
            (Some(1), 900_000),
            (Some(1), 10),
            (Some(2), 70_000),
        ];
        for (number, (stream_id, byte_count)) in (0..).zip(blocks) {
            let block = Block(number, vec![number as u8; byte_count]);
            caller
                .transport
                .send_in_stream(CALLEE_ID, stream_id, &block);
        }
        sleep(ONE_SECOND).await;
        let expected = [0, 1, 2, 5, 3, 4].map(|number| (number, blocks[number as usize].1));
        assert_eq!(*received.lock(), expected);
    });
}

const BUDGET: FrameBudget = FrameBudget {
    flush_interval: Duration::from_millis(100),
    peer_count: 1,
};
/// The calls that an idle node sends at once under `BUDGET`.
const BURST_CALL_COUNT: usize = 9;

/// Returns the latency of a call whose handler sleeps for `duration`.
async fn call_in_batch(caller: &Endpoint, duration: Duration) -> Duration {
    let (start_time, request) = (Instant::now(), Sleep(duration));
    let call = caller
        .transport
        .call_in_batch(CALLEE_ID, &request, BUDGET, None);
    assert_eq!(call.await.unwrap().0, CALLER_ID);
    start_time.elapsed()
}

/// Afterwards, calls wait for a flush.
async fn exhaust_budget(caller: &Endpoint) {
    (caller.node.get_runtime()).raise_cluster_version(ClusterVersion::V4);
    join_all((0..BURST_CALL_COUNT).map(|_| call_in_batch(caller, Duration::ZERO))).await;
}

#[test]
fn calls_wait_for_a_flush_only_beyond_the_budget_and_from_cluster_version_4() {
    run_with_endpoints(async |_, caller, _callee| {
        for (version, expected_count) in [
            (ClusterVersion::V3, 200),
            (ClusterVersion::V4, BURST_CALL_COUNT),
            (ClusterVersion::V4, BURST_CALL_COUNT),
        ] {
            caller.node.get_runtime().raise_cluster_version(version);
            let latencies =
                join_all((0..200).map(|_| call_in_batch(&caller, Duration::ZERO))).await;
            let is_immediate = |latency: &&Duration| **latency < BUDGET.flush_interval;
            assert_eq!(
                latencies.iter().filter(is_immediate).count(),
                expected_count
            );
            assert!(
                latencies
                    .iter()
                    .all(|&latency| latency < 2 * BUDGET.flush_interval)
            );
            sleep(ONE_SECOND).await;
        }
    });
}

#[test]
fn responses_of_a_batch_wait_for_blocked_calls_only_briefly() {
    // The blocked calls among 10, and the bounds of the others' latency in flush intervals.
    for (blocked_count, interval_counts) in [(1, 0.5..1.5), (9, 1.5..2.5)] {
        run_with_endpoints(async |_, caller, _callee| {
            exhaust_budget(&caller).await;
            let calls = (0..10)
                .map(|index| call_in_batch(&caller, ONE_SECOND * u32::from(index < blocked_count)));
            for latency in &join_all(calls).await[blocked_count..] {
                let interval_count = latency.div_duration_f64(BUDGET.flush_interval);
                assert!(interval_counts.contains(&interval_count), "{latency:?}");
            }
        });
    }
}

/// The handler sleeps for `seconds`, and responds with `has_failed`.
#[derive(Serialize, Deserialize)]
struct Attempt {
    seconds: u32,
    has_failed: bool,
}

impl Rpc for Attempt {
    const NAME: &'static str = "test.attempt";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = bool;

    fn is_failure(encoded_response: &[u8]) -> bool {
        encoded_response == [1]
    }
}

#[test]
fn group_wakes_its_caller_only_for_a_failure_and_for_the_last_response() {
    for (failing_call, defers_wakeups, expected_poll_times) in [
        (None, true, vec![0, 4]),
        (Some(2), true, vec![0, 2, 4]),
        (None, false, vec![0, 1, 2, 3, 4]),
    ] {
        run_with_endpoints(async |_, caller, callee| {
            (callee.transport).register_handler(async |_, attempt: Attempt| {
                sleep(attempt.seconds * ONE_SECOND).await;
                attempt.has_failed
            });
            let (group, start_time) = (CallGroup::default(), Instant::now());
            if !defers_wakeups {
                group.stop_deferring_wakeups();
            }
            let mut calls = pin!(join_all((1..=4).map(async |seconds| {
                let has_failed = failing_call == Some(seconds);
                let request = Attempt {
                    seconds,
                    has_failed,
                };
                let call =
                    (caller.transport).call_in_batch(CALLEE_ID, &request, BUDGET, Some(&group));
                (call.await.unwrap().1 - start_time).as_secs()
            })));
            let mut poll_times = Vec::new();
            let arrival_times = poll_fn(|context| {
                poll_times.push(start_time.elapsed().as_secs());
                calls.poll_unpin(context)
            });
            assert_eq!(arrival_times.await, [1, 2, 3, 4]);
            assert_eq!(poll_times, expected_poll_times);
        });
    }
}

#[test]
fn disconnected_call_does_not_wait_for_its_group() {
    run_with_endpoints(async |simulation, caller, callee| {
        let other_caller = start_endpoint(simulation.add_node("c"), NodeId(3)).await;
        let (group, request) = (CallGroup::default(), Sleep(100 * ONE_SECOND));
        let [mut call, mut other_call] = [&caller, &other_caller].map(|endpoint| {
            Box::pin((endpoint.transport).call_in_batch(CALLEE_ID, &request, BUDGET, Some(&group)))
        });
        let calls = futures::future::select(&mut call, &mut other_call);
        assert!(timeout(ONE_SECOND, calls).await.is_err());
        let start_time = Instant::now();
        (simulation.get_network()).reset_connections(&caller.node, &callee.node);
        assert_eq!(call.await, Err(RpcError::Disconnected));
        assert!(start_time.elapsed() < ONE_SECOND);
    });
}

/// The handler occupies its thread for a millisecond, and then never finishes.
#[derive(Serialize, Deserialize)]
struct Compute;

impl Rpc for Compute {
    const NAME: &'static str = "test.compute";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

#[test]
fn slow_calls_leave_their_batch() {
    run_with_endpoints(async |_, caller, callee| {
        callee.transport.register_handler(async |_, Compute| {
            tokio::time::advance(Duration::from_millis(1)).now_or_never();
            std::future::pending().await
        });
        exhaust_budget(&caller).await;
        let slow_calls = (0..9).map(|_| {
            caller
                .transport
                .call_in_batch(CALLEE_ID, &Compute, BUDGET, None)
        });
        tokio::select! {
            biased;
            _ = join_all(slow_calls) => unreachable!("the handlers do not finish"),
            latency = call_in_batch(&caller, Duration::from_millis(20)) => {
                assert!(latency < BUDGET.flush_interval * 3 / 2, "{latency:?}");
            }
        }
    });
}

/// The handler occupies its thread for the duration, and then responds.
#[derive(Serialize, Deserialize)]
struct Scan(Duration);

impl Rpc for Scan {
    const NAME: &'static str = "test.scan";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

#[test]
fn batch_is_split_only_after_half_of_a_flush_interval() {
    for (duration_ms, is_split) in [(5, false), (20, true)] {
        run_with_endpoints(async |_, caller, callee| {
            callee
                .transport
                .register_handler(async |_, Scan(duration)| {
                    tokio::time::advance(duration).now_or_never();
                });
            exhaust_budget(&caller).await;
            let request = Scan(Duration::from_millis(duration_ms));
            let calls = (0..9).map(async |_| {
                let call = caller
                    .transport
                    .call_in_batch(CALLEE_ID, &request, BUDGET, None);
                call.await.unwrap();
                Instant::now()
            });
            let end_times = join_all(calls).await;
            assert_eq!(end_times[8] - end_times[0] >= request.0, is_split);
        });
    }
}

#[test]
fn dropped_call_of_a_batch_aborts_only_its_handler() {
    run_with_endpoints(async |_, caller, callee| {
        let count_handlers = || Arc::strong_count(&callee.handler_token) - 2;
        exhaust_budget(&caller).await;
        let mut calls =
            Vec::from_iter((0..3).map(|_| Box::pin(call_in_batch(&caller, 5 * ONE_SECOND))));
        assert!(join_all(&mut calls).now_or_never().is_none());
        // The first call is dropped before its flush, and the second one after it.
        for expected_count in [2, 1] {
            calls.pop();
            sleep(ONE_SECOND).await;
            assert_eq!(count_handlers(), expected_count);
        }
        join_all(calls).await;
    });
}

#[test]
fn closed_connection_fails_and_aborts_the_calls_of_a_batch() {
    run_with_endpoints(async |simulation, caller, callee| {
        exhaust_budget(&caller).await;
        let request = Sleep(100 * ONE_SECOND);
        let mut calls = join_all((0..3).map(|_| {
            caller
                .transport
                .call_in_batch(CALLEE_ID, &request, BUDGET, None)
        }));
        assert!(timeout(ONE_SECOND, &mut calls).await.is_err());
        (simulation.get_network()).reset_connections(&caller.node, &callee.node);
        assert_eq!(calls.await, vec![Err(RpcError::Disconnected); 3]);
        wait_until(ONE_SECOND, || Arc::strong_count(&callee.handler_token) == 2).await;
    });
}
