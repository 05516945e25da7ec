//! Handshakes with a peer of another release, whose frames are written out byte by byte.

use liveshard_model::{ClusterId, ClusterVersion, NodeId};
use liveshard_runtime::Connection;
use liveshard_simulator::run_simulation;
use liveshard_transport::{Rpc, RpcError, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const JOIN_HELLO: u8 = 1;
const ACCEPTING_REPLY: u8 = 0;

#[derive(Serialize, Deserialize)]
struct Ping;

impl Rpc for Ping {
    const NAME: &'static str = "test.ping";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// `content` is the lowest version, the highest version and the body. Returns the received frame.
async fn exchange_frames<const N: usize>(
    connection: &mut Box<dyn Connection>,
    content: [u8; N],
) -> Vec<u8> {
    connection.write_u32(content.len() as u32).await.unwrap();
    connection.write_all(&content).await.unwrap();
    let mut frame = vec![0; connection.read_u32().await.unwrap() as usize];
    connection.read_exact(&mut frame).await.unwrap();
    frame
}

#[test]
fn caller_is_accepted_only_with_a_common_version() {
    run_simulation(0, async |simulation| {
        let callee_runtime = simulation.add_node("b").get_runtime();
        let _callee = Transport::start(callee_runtime.clone(), "b:1")
            .await
            .unwrap();
        let runtime = simulation.add_node("a").get_runtime();
        let send_hello = async |min_version, max_version| {
            let mut connection = runtime.get_network().connect("b:1").await.unwrap();
            let frame =
                exchange_frames(&mut connection, [min_version, max_version, JOIN_HELLO]).await;
            let reply = postcard::from_bytes::<Result<(), String>>(&frame[2..]).unwrap();
            ([frame[0], frame[1]], reply)
        };
        for (min_version, max_version) in [(1, 3), (3, 3), (3, 4), (4, 5), (5, 6)] {
            assert_eq!(send_hello(min_version, max_version).await, ([3, 5], Ok(())));
        }
        for (min_version, max_version) in [(1, 1), (1, 2), (2, 2)] {
            let reason = send_hello(min_version, max_version).await.1.unwrap_err();
            let expected_text = format!("a node at cluster version {max_version} cannot run");
            assert!(reason.contains(&expected_text), "{reason}");
        }
        callee_runtime.raise_cluster_version(ClusterVersion::V4);
        assert_eq!(send_hello(3, 4).await, ([4, 5], Ok(())));
        for (min_version, max_version) in [(1, 3), (3, 3), (6, 7)] {
            let reason = send_hello(min_version, max_version).await.1.unwrap_err();
            let expected_text = format!("4..=5 and the other side {min_version}..={max_version}");
            assert!(reason.contains(&expected_text), "{reason}");
        }
    });
}

#[test]
fn member_below_the_minimum_version_is_refused() {
    run_simulation(0, async |simulation| {
        let callee_runtime = simulation.add_node("b").get_runtime();
        let callee = Transport::start(callee_runtime, "b:1").await.unwrap();
        callee.set_identity(ClusterId(7), NodeId(1));
        let runtime = simulation.add_node("a").get_runtime();
        for (version, is_accepted) in [(1, false), (2, false), (3, true)] {
            let mut connection = runtime.get_network().connect("b:1").await.unwrap();
            // `Hello::Member` from node 2 to node 1 of cluster 7.
            let frame = exchange_frames(&mut connection, [version, 3, 0, 2, 7, 1, 0]).await;
            assert_eq!(
                frame[2] == ACCEPTING_REPLY,
                is_accepted,
                "version {version}"
            );
        }
    });
}

#[test]
fn caller_names_the_versions_of_an_incompatible_callee() {
    check_refused_callee([6, 7], "3..=5 and the other side 6..=7");
    check_refused_callee([1, 1], "a node at cluster version 1 cannot run");
    check_refused_callee([2, 3], "a node at cluster version 2 cannot run");
}

fn check_refused_callee([min_version, max_version]: [u8; 2], expected_text: &str) {
    run_simulation(0, async |simulation| {
        let caller_runtime = simulation.add_node("a").get_runtime();
        let caller = Transport::start(caller_runtime, "a:1").await.unwrap();
        let runtime = simulation.add_node("b").get_runtime();
        let mut listener = runtime.get_network().listen("b:1").await.unwrap();
        let send_reply = async {
            let mut connection = listener.accept().await.unwrap();
            exchange_frames(&mut connection, [min_version, max_version, ACCEPTING_REPLY]).await;
            connection
        };
        let (result, _connection) = tokio::join!(caller.call_address("b:1", &Ping), send_reply);
        assert!(
            matches!(&result, Err(RpcError::Protocol(reason)) if reason.contains(expected_text)),
            "{result:?}"
        );
    });
}

#[test]
fn outdated_caller_is_accepted_only_while_a_removed_node_connects() {
    run_simulation(0, async |simulation| {
        let callee_runtime = simulation.add_node("b").get_runtime();
        let callee = Transport::start(callee_runtime, "b:1").await.unwrap();
        callee.set_identity(ClusterId(7), NodeId(1));
        callee.set_last_node_id(NodeId(2));
        let runtime = simulation.add_node("a").get_runtime();
        let connect = async || runtime.get_network().connect("b:1").await.unwrap();
        let is_accepted = async || {
            exchange_frames(&mut connect().await, [2, 2, JOIN_HELLO]).await
                == [2, 2, ACCEPTING_REPLY]
        };
        for (node_id, is_removed) in [(3, false), (2, true)] {
            // `Hello::Member` to node 1 of cluster 7.
            exchange_frames(&mut connect().await, [2, 2, 0, node_id, 7, 1, 0]).await;
            assert_eq!(is_accepted().await, is_removed);
        }
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        assert!(!is_accepted().await);
    });
}
