//! Relays, name resolution and reconnection among four simulated nodes.

use std::time::Duration;

use liveshard_model::{ClusterId, NodeId};
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation, wait_until};
use liveshard_transport::{PeerStatus, Rpc, RpcError, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

const NODE_COUNT: u64 = 4;
const ONE_SECOND: Duration = Duration::from_secs(1);

async fn start_transport(node: &SimulatedNode, node_id: u64) -> Transport {
    let address = format!("{}:1", node.get_name());
    let transport = Transport::start(node.get_runtime(), &address)
        .await
        .unwrap();
    transport.set_identity(ClusterId(7), NodeId(node_id));
    transport.set_peers(
        (1..=NODE_COUNT)
            .map(|id| (NodeId(id), format!("node{id}:1")))
            .collect(),
    );
    transport
}

async fn start_nodes(simulation: &Simulation) -> (Vec<SimulatedNode>, Vec<Transport>) {
    let nodes =
        Vec::from_iter((1..=NODE_COUNT).map(|id| simulation.add_node(&format!("node{id}"))));
    let mut transports = Vec::new();
    for (node, node_id) in nodes.iter().zip(1..) {
        transports.push(start_transport(node, node_id).await);
    }
    sleep(Duration::from_millis(
        simulation.generate_in_range(300..400),
    ))
    .await;
    (nodes, transports)
}

/// `test` receives the nodes, and a function that returns the first one's status of the second.
fn run_with_nodes(test: impl AsyncFn(&Simulation, &[SimulatedNode], &dyn Fn() -> PeerStatus)) {
    for seed in 0..10 {
        run_simulation(seed, async |simulation| {
            let (nodes, transports) = start_nodes(&simulation).await;
            test(&simulation, &nodes, &|| {
                transports[0].get_peer_status(NodeId(2))
            })
            .await;
        });
    }
}

#[test]
fn failed_relay_is_replaced_and_the_direct_link_returns() {
    run_with_nodes(async |simulation, nodes, get_status| {
        let find_relay = || get_status().relay_id.filter(|_| get_status().is_reachable);
        simulation.get_network().block_link(&nodes[0], &nodes[1]);
        wait_until(ONE_SECOND / 2, || find_relay().is_some()).await;
        let first_id = find_relay().unwrap();
        nodes[first_id.0 as usize - 1].cut_power();
        wait_until(ONE_SECOND / 2, || {
            find_relay().is_some_and(|id| id != first_id)
        })
        .await;
        simulation.get_network().heal_partitions();
        wait_until(5 * ONE_SECOND, || {
            assert!(get_status().is_reachable);
            get_status().relay_id.is_none()
        })
        .await;
    });
}

#[test]
fn crash_behind_a_relay_is_detected_without_a_timeout() {
    run_with_nodes(async |simulation, nodes, get_status| {
        simulation.get_network().block_link(&nodes[0], &nodes[1]);
        sleep(ONE_SECOND).await;
        assert!(get_status().is_reachable);
        nodes[1].kill_process();
        wait_until(ONE_SECOND / 20, || get_status().is_down).await;
    });
}

#[test]
fn late_heartbeats_cause_no_handshake_and_no_relay() {
    run_with_nodes(async |simulation, nodes, get_status| {
        let network = simulation.get_network();
        let attempt_count = network.get_connection_attempt_count();
        for pause_ms in [450, 700, 1500] {
            nodes[1].pause_process();
            sleep(Duration::from_millis(pause_ms)).await;
            assert!(get_status().is_down && get_status().is_suspect);
            nodes[1].resume_process();
            wait_until(ONE_SECOND / 20, || get_status().is_reachable).await;
            sleep(ONE_SECOND / 2).await;
        }
        assert_eq!(network.get_connection_attempt_count(), attempt_count);
        nodes[1].pause_process();
        sleep(3 * ONE_SECOND).await;
        assert!(get_status().is_down && !get_status().is_suspect);
    });
}

#[test]
fn successor_of_a_suspect_process_is_reconnected_at_once() {
    run_with_nodes(async |_, nodes, get_status| {
        nodes[1].cut_power();
        wait_until(ONE_SECOND / 2, || get_status().is_suspect).await;
        nodes[1].restart_process();
        let _transport = start_transport(&nodes[1], 2).await;
        wait_until(ONE_SECOND / 20, || get_status().is_reachable).await;
        assert_eq!(get_status().process_count, 2);
    });
}

#[test]
fn flapping_link_stays_unused() {
    run_with_nodes(async |simulation, nodes, get_status| {
        for round_index in 0..5 {
            simulation.get_network().block_link(&nodes[0], &nodes[1]);
            sleep(2 * ONE_SECOND).await;
            simulation.get_network().heal_partitions();
            sleep(8 * ONE_SECOND).await;
            assert_eq!(get_status().relay_id.is_some(), round_index >= 2);
        }
    });
}

#[test]
fn restarted_peer_reconnects_without_waiting_for_a_lookup_or_the_backoff() {
    for latency in [
        Some(Duration::from_millis(1200)),
        Some(30 * ONE_SECOND),
        None,
    ] {
        run_with_nodes(async |simulation, nodes, get_status| {
            let network = simulation.get_network();
            nodes[1].kill_process();
            sleep(20 * ONE_SECOND).await;
            nodes[1].restart_process();
            let _transport = start_transport(&nodes[1], 2).await;
            wait_until(ONE_SECOND / 20, || get_status().is_reachable).await;

            network.set_lookup_latency(latency);
            let failure_time = get_status().last_failure_time;
            network.reset_connections(&nodes[0], &nodes[1]);
            sleep(2 * ONE_SECOND).await;
            assert_eq!(get_status().last_failure_time, failure_time);
        });
    }
}

#[test]
fn slow_lookup_finds_a_peer_at_its_new_address() {
    run_with_nodes(async |simulation, nodes, get_status| {
        let (network, new_node) = (simulation.get_network(), simulation.add_node("new"));
        network.set_lookup_latency(Some(3 * ONE_SECOND));
        nodes[1].cut_power();
        wait_until(ONE_SECOND, || get_status().is_down).await;
        network.set_alias("node2", &new_node);
        let _transport = start_transport(&new_node, 2).await;
        wait_until(5 * ONE_SECOND, || get_status().is_reachable).await;
    });
}

#[derive(Serialize, Deserialize)]
struct UnhandledQuery;

impl Rpc for UnhandledQuery {
    const NAME: &'static str = "test.unhandled_query";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

#[test]
fn relay_that_cannot_open_connections_is_replaced_by_the_recovered_direct_link() {
    for seed in 0..10 {
        run_simulation(seed, async |simulation| {
            let (nodes, transports) = start_nodes(&simulation).await;
            let (network, caller) = (simulation.get_network(), &transports[0]);
            network.block_link(&nodes[0], &nodes[1]);
            sleep(ONE_SECOND).await;
            let relay_id = caller.get_peer_status(NodeId(2)).relay_id.unwrap();
            network.heal_partitions();
            network.set_link_refusing(&nodes[relay_id.0 as usize - 1], &nodes[1], true);
            for expected_error in [RpcError::Disconnected, RpcError::NoHandler] {
                let result = caller.call(NodeId(2), &UnhandledQuery).await;
                assert_eq!(result, Err(expected_error));
                sleep(ONE_SECOND / 10).await;
            }
        });
    }
}
