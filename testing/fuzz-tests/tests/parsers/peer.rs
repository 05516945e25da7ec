//! The handshake, the frames and the message bodies of the peer protocol.

use std::time::Duration;

use liveshard_model::{ClusterId, NodeId};
use liveshard_query::SearchRequest;
use liveshard_simulator::Simulation;
use liveshard_storage::ShardWrite;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{
    mutation::{Generator, mutate_bytes, run_seeds},
    sample::{create_search, create_upsert},
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Echo(ShardWrite, SearchRequest);

impl Rpc for Echo {
    const NAME: &'static str = "test.echo";
    /// Shares its connection with the heartbeats.
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = Self;
}

async fn start_transport(simulation: &Simulation, name: &str, node_id: NodeId) -> Transport {
    let runtime = simulation.add_node(name).get_runtime();
    let transport = Transport::start(runtime, &format!("{name}:1"))
        .await
        .unwrap();
    transport.register_handler(async |_, echo: Echo| echo);
    transport.register_join_handler(async |echo: Echo| echo);
    transport.set_identity(ClusterId(1), node_id);
    transport
}

/// Forwards one connection to node `b`, and mutates one chunk in either direction.
async fn run_relay(simulation: &Simulation, generator: &mut Generator) -> io::Result<()> {
    let runtime = simulation.add_node("relay").get_runtime();
    let mut caller = runtime
        .get_network()
        .listen("relay:1")
        .await?
        .accept()
        .await?;
    let mut callee = runtime.get_network().connect("b:1").await?;
    let mutated_index = generator.random_range(0..4);
    for chunk_index in 0..8 {
        let (mut request, mut response) = (Vec::with_capacity(4096), Vec::with_capacity(4096));
        let (chunk, target) = tokio::select! {
            Ok(1..) = caller.read_buf(&mut request) => (&mut request, &mut callee),
            Ok(1..) = callee.read_buf(&mut response) => (&mut response, &mut caller),
            else => break,
        };
        if chunk_index == mutated_index {
            mutate_bytes(chunk, generator);
        }
        target.write_all(chunk).await?;
    }
    Ok(())
}

#[test]
fn fuzz_peer_connection() {
    let echo = Echo(create_upsert(0..2), create_search(1));
    run_seeds(3000, async |simulation, generator| {
        let caller = start_transport(&simulation, "a", NodeId(1)).await;
        let _callee = start_transport(&simulation, "b", NodeId(2)).await;
        let (is_member, mut is_answered) = (generator.random(), false);
        let call = async {
            let result = if is_member {
                caller.set_peers([(NodeId(2), "relay:1".into())].into());
                caller.call(NodeId(2), &echo).await
            } else {
                caller.call_address("relay:1", &echo).await
            };
            is_answered = result.is_ok();
        };
        let exchange = futures::future::join(run_relay(&simulation, generator), call);
        let _ = timeout(Duration::from_secs(3), exchange).await;
        assert_eq!(caller.call_address("b:1", &echo).await.unwrap(), echo);
        is_answered
    });
}
