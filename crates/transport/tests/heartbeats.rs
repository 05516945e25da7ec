//! The rate of heartbeats in a large cluster, and the detection of a silent node.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{ClusterId, ClusterVersion, NodeId};
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation};
use liveshard_transport::{Message, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, time::sleep};

const NODE_COUNT: u64 = 82;

#[derive(Serialize, Deserialize)]
struct Entry;

impl Message for Entry {
    const NAME: &'static str = "test.entry";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

#[derive(Serialize, Deserialize)]
struct Update(u32);

impl Message for Update {
    const NAME: &'static str = "test.update";
    const CLASS: TrafficClass = TrafficClass::Control;
}

/// The node at index `i` has the id `i + 1`.
async fn start_nodes(simulation: &Simulation, node_count: u64) -> Vec<(SimulatedNode, Transport)> {
    let addresses = (1..=node_count).map(|id| (NodeId(id), format!("node{id}:1")));
    let (addresses, mut nodes) = (BTreeMap::from_iter(addresses), Vec::new());
    for (node_id, address) in &addresses {
        let node = simulation.add_node(&format!("node{node_id}"));
        node.get_runtime().raise_cluster_version(ClusterVersion::V5);
        let transport = Transport::start(node.get_runtime(), address).await.unwrap();
        transport.register_message_handler(|_, Entry| {});
        transport.set_identity(ClusterId(7), *node_id);
        nodes.push((node, transport));
    }
    (nodes.iter()).for_each(|(_, transport)| transport.set_peers(addresses.clone()));
    sleep(Duration::from_secs(2)).await;
    nodes
}

#[test]
fn idle_pair_of_a_large_cluster_exchanges_one_heartbeat_each_way_per_1200_ms() {
    run_simulation(1, async |simulation| {
        let _nodes = start_nodes(&simulation, NODE_COUNT).await;
        sleep(Duration::from_millis(50)).await;
        let initial_count = simulation.get_network().get_write_count();
        sleep(Duration::from_millis(1200)).await;
        let write_count = simulation.get_network().get_write_count() - initial_count;
        assert_eq!(write_count, 2 * NODE_COUNT * (NODE_COUNT - 1));
    });
}

/// The sender's heartbeat follows within 100 ms, and its report after 150 ms. The others then need
/// 100 ms for their heartbeats, and 300 ms for the timeout. The idle heartbeats of the two silent
/// nodes are half an interval apart, so those cannot detect both in time.
#[test]
fn all_nodes_detect_silent_nodes_to_which_one_sends_messages() {
    run_simulation(1, async |simulation| {
        let mut nodes = start_nodes(&simulation, NODE_COUNT).await;
        let silent_ids = [6, 0].map(|index| {
            let (node, transport) = nodes.remove(index);
            node.cut_power();
            transport.get_node_id()
        });
        silent_ids
            .iter()
            .for_each(|id| nodes[0].1.send_message(*id, &Entry));
        sleep(Duration::from_millis(680)).await;
        for (_, transport) in &nodes {
            for status in silent_ids.map(|id| transport.get_peer_status(id)) {
                let outage_duration = status.outage_start_time.unwrap().elapsed();
                assert!(status.is_down && outage_duration < Duration::from_millis(800));
            }
        }
    });
}

#[test]
fn last_deferred_message_shares_the_write_of_a_heartbeat() {
    run_simulation(1, async |simulation| {
        let nodes = start_nodes(&simulation, 2).await;
        let (sender, mut updates) = mpsc::unbounded_channel();
        (nodes[1].1).register_message_handler(move |_, Update(value)| sender.send(value).unwrap());
        sleep(Duration::from_millis(50)).await;
        let initial_count = simulation.get_network().get_write_count();
        (1..=2).for_each(|value| nodes[0].1.send_with_heartbeat(NodeId(2), &Update(value)));
        sleep(Duration::from_millis(100)).await;
        assert_eq!(
            simulation.get_network().get_write_count(),
            initial_count + 4
        );
        assert_eq!((updates.try_recv().ok(), updates.len()), (Some(2), 0));
    });
}
